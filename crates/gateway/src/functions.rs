//! What a gateway knows of each function's calls: their costs, and a line for those that were slow.
//!
//! Operators ask each gateway for these. They are in no heartbeat, so controllers pay nothing for them.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hence_lattice::Text;
use hence_wire::logs::Logs;
use hence_wire::map::Map;
use hence_wire::message::admin::{Command, Declined, LogLine, Reply};
use hence_wire::message::invoke::{Outcome, Request, RequestId, Stats};
use hence_wire::usage::AppUsage;
use hence_wire::{Io, Moment};

use crate::{Problem, Response, Served};

const SLOW: Duration = Duration::from_millis(500);
/// The least time between two lines about one function.
const LINE_EVERY: Duration = Duration::from_secs(1);

/// By app. The thread that serves metrics reads it too.
pub type SharedUsage = Arc<Mutex<BTreeMap<Text, AppUsage>>>;

#[derive(Default)]
pub struct Functions {
    pub usage: SharedUsage,
    slow_calls: Logs,
    next_line: BTreeMap<(Text, Text), Moment>,
}

impl Functions {
    /// Counts a call that was started, and so names a function that exists.
    pub fn record(&mut self, request: &Request, response: &Response, took: Duration, map: &Map, io: &dyn Io) {
        let Request { app, function, .. } = request;
        let mut all = self.usage.lock().expect("a panic aborts");
        let usage = all.entry(app.clone()).or_default().entry(function.clone()).or_default();
        usage.count_call(took);
        usage.errors += u64::from(!matches!(response, Ok(Served { outcome: Outcome::Returned(_), .. })));
        match response {
            Ok(Served { stats, .. }) => {
                usage.misses += u64::from(stats.misses);
                usage.cpu += stats.cpu;
            }
            Err(Problem::TooManyMisses(cpu)) => usage.cpu += *cpu,
            Err(_) => {}
        }
        drop(all);
        if took <= SLOW {
            return;
        }
        let next_line = self.next_line.entry((app.clone(), function.clone())).or_default();
        if io.now() >= *next_line {
            *next_line = io.now() + LINE_EVERY;
            let text = format!("{function}: slow call: {} ms, {}", took.as_millis(), explain(response));
            let text = RequestId::mark(request.name, &text);
            tracing::warn!("{app}: {text}");
            self.slow_calls.add(map.namespace(app).into(), LogLine { at: io.wall(), text });
        }
    }

    pub fn answer(&self, command: Command) -> Result<Reply, Declined> {
        match command {
            Command::Logs { app, after } => Ok(self.slow_calls.read(&app, after)),
            Command::Usage { app } => Ok(Reply::Usage(
                self.usage.lock().expect("a panic aborts").get(&app).cloned().unwrap_or_default(),
            )),
            _ => Err(Declined::Invalid("this is a gateway: ask a controller".into())),
        }
    }
}

fn explain(response: &Response) -> String {
    match response {
        Ok(Served { stats: Stats { cpu, misses, reruns, .. }, .. }) => {
            format!("cpu={:.1} ms, misses={misses}, reruns={reruns}", cpu.as_secs_f64() * 1e3)
        }
        Err(problem) => format!("ended as {}", problem.describe().1),
    }
}
