//! What each of an app's functions costs, added up over the gateways.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use hence_lattice::Text;
use hence_wire::map::Role;
use hence_wire::message::admin::{Command, Reply};
use hence_wire::usage::{AppUsage, Usage};
use serde::{Deserialize, Serialize};

use crate::cluster::{Cluster, Process, app_named};
use crate::terminal::{print, table};

/// Shows what each of an app's functions costs and how long its calls take, the dearest first
#[derive(clap::Args, Deserialize)]
pub struct Top {
    app: String,
    /// Watch for this long, and count only those calls [default: all since each gateway started]
    #[arg(long, value_name = "S", value_parser = clap::value_parser!(u32).range(1..))]
    seconds: Option<u32>,
    /// For programs
    #[arg(long)]
    #[serde(skip)]
    json: bool,
}

#[derive(Serialize)]
pub struct Costs {
    functions: Vec<Row>,
    /// The gateways whose calls are left out, as they did not answer.
    missing: Vec<String>,
}

#[derive(Serialize)]
struct Row {
    function: Text,
    calls: u64,
    errors: u64,
    cpu_seconds: f64,
    misses: u64,
    /// These are the bounds of a histogram's buckets. `None` is above the last.
    p50_seconds: Option<f64>,
    p99_seconds: Option<f64>,
}

impl Top {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let costs = self.read(cluster)?;
        if self.json {
            print(serde_json::to_string(&costs)?);
        } else if costs.functions.is_empty() {
            print("No calls.");
        } else {
            let head = ["FUNCTION", "CALLS", "ERRORS", "CPU", "CPU/CALL", "MISSES/CALL", "P50", "P99"]
                .map(String::from);
            table(&Vec::from_iter([head.into()].into_iter().chain(costs.functions.iter().map(Row::cells))));
        }
        if !costs.missing.is_empty() {
            eprintln!("The calls of these gateways are missing: {}", costs.missing.join(", "));
        }
        Ok(())
    }

    pub fn read(&self, cluster: &Cluster) -> Result<Costs> {
        let mut missing = Vec::new();
        let mut readings = self.ask_gateways(cluster, &mut missing)?;
        if let Some(seconds) = self.seconds {
            std::thread::sleep(Duration::from_secs(seconds.into()));
            let earlier = std::mem::replace(&mut readings, self.ask_gateways(cluster, &mut missing)?);
            readings.retain(|gateway, _| earlier.contains_key(gateway));
            for (gateway, functions) in &mut readings {
                for (function, before) in &earlier[gateway] {
                    functions.entry(function.clone()).and_modify(|usage| *usage = usage.since(before));
                }
            }
        }
        let mut sums = AppUsage::new();
        for (function, usage) in readings.into_values().flatten().filter(|(_, usage)| usage.calls() > 0) {
            *sums.entry(function).or_default() += usage;
        }
        let mut functions = Vec::from_iter(sums.into_iter().map(Row::new));
        functions.sort_by(|one, other| other.cpu_seconds.total_cmp(&one.cpu_seconds));
        missing.sort();
        missing.dedup();
        Ok(Costs { functions, missing })
    }

    fn ask_gateways(
        &self,
        cluster: &Cluster,
        missing: &mut Vec<String>,
    ) -> Result<BTreeMap<Process, AppUsage>> {
        let status = cluster.status()?;
        app_named(&status.map, &self.app)?;
        let mut readings = BTreeMap::new();
        for answer in
            cluster.ask_each(&status, &[Role::Gateway], |_| Command::Usage { app: self.app.as_str().into() })
        {
            match answer.reply {
                Some(Reply::Usage(usage)) => _ = readings.insert(answer.process, usage),
                _ => missing.push(answer.name),
            }
        }
        Ok(readings)
    }
}

impl Row {
    fn new((function, usage): (Text, Usage)) -> Row {
        Row {
            function,
            calls: usage.calls(),
            errors: usage.errors,
            cpu_seconds: usage.cpu.as_secs_f64(),
            misses: usage.misses,
            p50_seconds: usage.percentile(0.5),
            p99_seconds: usage.percentile(0.99),
        }
    }

    fn cells(&self) -> Vec<String> {
        let within =
            |bound: Option<f64>| bound.map_or("longer".into(), |seconds| format!("<{} ms", seconds * 1e3));
        vec![
            self.function.escape_debug().to_string(),
            self.calls.to_string(),
            self.errors.to_string(),
            format!("{:.2} s", self.cpu_seconds),
            format!("{:.3} ms", self.cpu_seconds * 1e3 / self.calls as f64),
            format!("{:.1}", self.misses as f64 / self.calls as f64),
            within(self.p50_seconds),
            within(self.p99_seconds),
        ]
    }
}
