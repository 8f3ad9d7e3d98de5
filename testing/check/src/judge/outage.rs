//! What each fault cost the clients, in time.

use std::collections::BTreeMap;
use std::fmt::Write;

use super::Graph;
use crate::history::{Micros, Purpose, SECOND};

/// How long after its healing a fault is still blamed for a delay, unless another has begun.
const AFTERMATH: Micros = 10 * SECOND;
/// Without a list of faults, the run is cut into periods of this length.
const PERIOD: Micros = 10 * SECOND;

const READS: usize = 0;
const WRITES: usize = 1;
const BARRIERS: usize = 2;
const STALENESS: usize = 3;
const WHOLE: usize = 4;

struct Period {
    name: String,
    from: Micros,
    until: Micros,
    /// By column.
    delays: [Vec<Micros>; 5],
}

/// For each kind of fault, the longest delays in its median occurrence and in its worst.
pub fn table(graph: &Graph) -> String {
    let mut periods = periods(graph);
    let mut calm = Period { name: "(no fault)".into(), from: 0, until: 0, delays: Default::default() };
    let mut note = |column: usize, from: Micros, until: Micros| {
        let blamed = periods.iter_mut().rev().find(|period| period.from <= until && from < period.until);
        blamed.unwrap_or(&mut calm).delays[column].push(until - from);
    };
    for operation in &graph.history.operations {
        let column = match operation.purpose {
            Purpose::Read => READS,
            Purpose::Write if operation.is_barrier() => BARRIERS,
            Purpose::Write => WRITES,
            _ => continue,
        };
        if let Some(outcome) = graph.outcomes.get(&operation.id) {
            note(column, operation.began, outcome.ended);
        }
    }
    for observation in &graph.observations {
        if let Some((acknowledged, _)) = graph.room(observation).oldest_missing(observation.vector()) {
            note(STALENESS, acknowledged.min(observation.began), observation.began);
        }
    }
    for verification in &graph.history.verifications {
        let fault = periods.iter_mut().rev().find(|period| period.from < verification.healed);
        let fault = fault.filter(|fault| fault.until - AFTERMATH + SECOND > verification.healed);
        if let Some((fault, passed)) = fault.zip(verification.passed) {
            fault.delays[WHOLE].push(passed - verification.healed);
        }
    }
    for (period, fault) in periods.iter_mut().zip(&graph.history.faults) {
        period.delays[WHOLE].extend(graph.history.agreement_after(fault).map(|run| run.began - fault.healed));
    }

    let mut by_name = BTreeMap::<&str, Vec<&Period>>::new();
    for period in periods.iter().chain((!calm.delays[READS].is_empty()).then_some(&calm)) {
        by_name.entry(&period.name).or_default().push(period);
    }
    let mut out = format!("{:<34}{:>5}", "Longest wait, ms (median/worst)", "times");
    for heading in ["a read", "a write", "a barrier", "to be seen", "to verify"] {
        write!(out, "{heading:>14}").expect("a string takes any write");
    }
    for (name, periods) in by_name {
        let cells: String = (READS..=WHOLE).map(|column| format!("{:>14}", cell(&periods, column))).collect();
        write!(out, "\n{name:<34}{:>5}{cells}", periods.len()).expect("a string takes any write");
    }
    out + "\n"
}

fn cell(periods: &[&Period], column: usize) -> String {
    let mut longest: Vec<_> =
        periods.iter().filter_map(|period| period.delays[column].iter().max()).collect();
    longest.sort_unstable();
    match longest[..] {
        [] => "-".to_owned(),
        [only] => format!("{}", only / 1000),
        [.., worst] => format!("{}/{}", longest[(longest.len() - 1) / 2] / 1000, worst / 1000),
    }
}

fn periods(graph: &Graph) -> Vec<Period> {
    let period = |name, from, until| Period { name, from, until, delays: Default::default() };
    let faults = &graph.history.faults;
    if faults.is_empty() {
        let end = graph.history.attempts.last().map_or(0, |attempt| attempt.ended);
        let starts = (0..end).step_by(PERIOD as usize);
        return starts
            .map(|from| period(format!("from {:>5} s", from / SECOND), from, from + PERIOD))
            .collect();
    }
    faults.iter().map(|fault| period(fault.name.clone(), fault.began, fault.healed + AFTERMATH)).collect()
}
