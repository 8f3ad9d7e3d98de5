//! A node's metrics, for Prometheus. `metrics.txt` says what each means.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use hence_wire::usage::{BOUNDS, Usage};
use prometheus::TextEncoder;
use prometheus::proto::{Bucket, Counter, Gauge, Histogram, LabelPair, Metric, MetricFamily, MetricType};

use super::Vitals;
use crate::node::role_name;

pub fn text(vitals: &Vitals) -> String {
    let mut families = Families::default();
    families.add("hence_ready", &[], vitals.unready().is_empty().into());
    let other_builds = vitals.heartbeats().filter_map(|(_, last)| Some(last?.1.report.other_builds.len()));
    families.add("hence_other_builds", &[], other_builds.max().unwrap_or(0) as f64);
    families.add_process();
    for (role, last) in vitals.heartbeats() {
        for (name, value) in last.into_iter().flat_map(|(_, heartbeat)| heartbeat.report.gauges) {
            let name = name.replace(|character: char| !character.is_ascii_alphanumeric(), "_");
            families.add(&format!("hence_{}_{name}", role_name(role)), &[], value);
        }
    }
    for (role, counters) in &vitals.roles {
        for (name, counter) in [
            ("hence_net_messages_sent_total", &counters.messages_sent),
            ("hence_net_messages_received_total", &counters.messages_received),
            ("hence_net_sent_bytes_total", &counters.bytes_sent),
            ("hence_net_received_bytes_total", &counters.bytes_received),
            ("hence_net_writes_total", &counters.writes),
            ("hence_net_turns_total", &counters.turns),
            ("hence_net_connections", &counters.connections),
        ] {
            families.add(name, &[("role", role_name(*role))], counter.load(Relaxed) as f64);
        }
    }
    let apps = vitals.usage.lock().expect("a panic aborts").clone();
    for (app, functions) in &apps {
        for (function, usage) in functions {
            families.add_function(&[("app", app), ("function", function)], usage);
        }
    }
    let families = Vec::from_iter(families.0.into_values());
    TextEncoder::new().encode_to_string(&families).expect("every family has a name and a metric")
}

type Labels<'a> = &'a [(&'a str, &'a str)];

#[derive(Default)]
struct Families(BTreeMap<String, MetricFamily>);

impl Families {
    /// A name that ends in `_total` is a counter's.
    fn add(&mut self, name: &str, labels: Labels, value: f64) {
        if name.ends_with("_total") {
            self.metric(name, MetricType::COUNTER, labels)
                .set_counter(made(|it: &mut Counter| it.set_value(value)));
        } else {
            self.metric(name, MetricType::GAUGE, labels)
                .set_gauge(made(|it: &mut Gauge| it.set_value(value)));
        }
    }

    fn add_function(&mut self, labels: Labels, usage: &Usage) {
        self.add("hence_function_calls_total", labels, usage.calls() as f64);
        self.add("hence_function_errors_total", labels, usage.errors as f64);
        self.add("hence_function_cpu_seconds_total", labels, usage.cpu.as_secs_f64());
        self.add("hence_function_misses_total", labels, usage.misses as f64);
        let bucket = |(index, bound)| {
            made(|bucket: &mut Bucket| {
                bucket.set_upper_bound(bound);
                bucket.set_cumulative_count(usage.buckets[..=index].iter().sum());
            })
        };
        self.metric("hence_function_seconds", MetricType::HISTOGRAM, labels).set_histogram(made(
            |it: &mut Histogram| {
                it.set_sample_count(usage.calls());
                it.set_sample_sum(usage.latency.as_secs_f64());
                it.set_bucket(BOUNDS.into_iter().enumerate().map(bucket).collect());
            },
        ));
    }

    fn add_process(&mut self) {
        let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        self.add("process_cpu_seconds_total", &[], cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9);
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let kilobytes = status
            .lines()
            .find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next()?.parse::<f64>().ok());
        self.add("process_resident_memory_bytes", &[], kilobytes.unwrap_or(0.0) * 1024.0);
    }

    /// Adds a metric that has no value yet.
    fn metric(&mut self, name: &str, kind: MetricType, labels: Labels) -> &mut Metric {
        let family = self.0.entry(name.into()).or_insert_with(|| {
            made(|family: &mut MetricFamily| {
                family.set_name(name.into());
                family.set_help(help(name).unwrap_or(name).into());
                family.set_field_type(kind);
            })
        });
        let label = |&(name, value): &(&str, &str)| {
            made(|label: &mut LabelPair| {
                label.set_name(name.into());
                label.set_value(value.into());
            })
        };
        family.mut_metric().push_mut(Metric::from_label(labels.iter().map(label).collect()))
    }
}

/// The library's types have only setters.
fn made<T: Default>(fill: impl FnOnce(&mut T)) -> T {
    let mut value = T::default();
    fill(&mut value);
    value
}

/// A number in a metric's name is listed as `N`.
fn help(name: &str) -> Option<&'static str> {
    let listed =
        Vec::from_iter(name.split('_').map(|word| word.parse::<u32>().map_or(word, |_| "N"))).join("_");
    include_str!("metrics.txt").lines().find_map(|line| line.strip_prefix(&listed)?.strip_prefix(' '))
}
