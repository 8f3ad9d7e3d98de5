//! Holds a history against every promise, and prints the verdict and the outages.

mod bounds;
mod graph;
mod outage;
#[cfg(test)]
mod tests;
mod vector;

use std::collections::BTreeMap;
use std::fmt::Display;

pub use graph::{Graph, Observation, Room, Step, Write};
pub use vector::Vector;

use crate::history::{Attempt, History};
use crate::promises::PROMISES;

const EXAMPLES: usize = 3;

/// What one promise's checker found.
#[derive(Default)]
pub struct Findings {
    checked: u64,
    broken: u64,
    examples: Vec<String>,
}

impl Findings {
    /// Counts one test of the promise.
    pub fn require(&mut self, kept: bool, evidence: impl FnOnce() -> String) {
        self.checked += 1;
        self.broken += u64::from(!kept);
        if !kept && self.examples.len() < EXAMPLES {
            self.examples.push(evidence().chars().take(700).collect());
        }
    }
}

impl Display for Attempt {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Attempt { id, operation, gateway, .. } = self;
        let (sent, ended) = (self.sent as f64 / 1e6, self.ended as f64 / 1e6);
        write!(
            formatter,
            "attempt {id} of operation {operation} (gateway {gateway}, {sent:.4} to {ended:.4} s)"
        )
    }
}

fn findings(graph: &Graph) -> Vec<Findings> {
    let run = |check: fn(&Graph, &mut Findings)| {
        let mut findings = Findings::default();
        check(graph, &mut findings);
        findings
    };
    PROMISES.iter().map(|promise| run(promise.check)).collect()
}

/// Says whether every promise was kept.
pub fn judge(history: &History) -> bool {
    let graph = Graph::of(history);
    println!("\n{}", outage::table(&graph));
    print!("{}", bounds::table(&graph));
    let acknowledged =
        graph.rooms.values().flat_map(|room| room.writes.iter().flatten()).filter_map(Write::mark);
    let (operations, attempts) = (history.operations.len(), history.attempts.len());
    println!("{operations} operations, {attempts} attempts, {} writes acknowledged", acknowledged.count());
    let mut statuses = BTreeMap::<u16, usize>::new();
    history
        .attempts
        .iter()
        .for_each(|attempt| *statuses.entry(attempt.status.unwrap_or(0)).or_default() += 1);
    println!("{} imports; attempts by status, with 0 for no answer: {statuses:?}\n", history.imports.len());
    let all = findings(&graph);
    for (promise, Findings { checked, broken, examples }) in PROMISES.iter().zip(&all) {
        match broken {
            0 => println!("kept    {:<14}{checked:>10} checks", promise.name),
            _ => println!(
                "BROKEN  {:<14}{checked:>10} checks, {broken} failed. {}",
                promise.name, promise.text
            ),
        }
        examples.iter().for_each(|example| println!("        - {example}"));
    }
    let passed = all.iter().all(|findings| findings.broken == 0);
    println!("\n{}", if passed { "PASS" } else { "FAIL" });
    passed
}
