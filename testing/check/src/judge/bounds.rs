//! The limits on time that are promised for single faults, as figures beside their limits.
//!
//! They are no part of the verdict, as a busy machine would fail them whatever Hence did.

use std::fmt::Write;

use super::Graph;
use crate::history::{Bound, Fault, Micros, Purpose};

/// Empty if the run had no such fault.
pub fn table(graph: &Graph) -> String {
    let mut out = String::new();
    let mut row = |name: &str, mut waits: Vec<Micros>, limits: [Option<Micros>; 2]| {
        waits.sort_unstable();
        let Some(worst) = waits.last() else { return };
        let cells = [50, 99].into_iter().zip(limits).map(|(percent, limit)| {
            let wait = waits[(waits.len() * percent).div_ceil(100) - 1] / 1000;
            let beside = limit.map(|limit| format!(" {} {limit}", if wait <= limit { "<=" } else { "OVER" }));
            format!("{:>18}", format!("{wait}{}", beside.unwrap_or_default()))
        });
        let cells: String = cells.collect();
        writeln!(out, "{name:<44}{:>8}{cells}{:>10}", waits.len(), worst / 1000)
            .expect("a string takes any write");
    };
    let each = |bound, purpose| {
        let faults = graph.history.faults.iter().filter(move |fault| fault.bound == Some(bound));
        faults.map(move |fault| waits(graph, fault, purpose))
    };
    let all = |bound, purpose| each(bound, purpose).flatten().collect();
    row("executors killed: a read", all(Bound::ExecutorKilled, Purpose::Read), [None, Some(20)]);
    row("executors killed: a write", all(Bound::ExecutorKilled, Purpose::Write), [None, Some(50)]);
    row("executors frozen: a read", all(Bound::ExecutorFrozen, Purpose::Read), [None, Some(250)]);
    row("a ledger's member fails: a read", all(Bound::MemberFailed, Purpose::Read), [None, None]);
    let outages = each(Bound::MemberFailed, Purpose::Write).filter_map(|waits| waits.into_iter().max());
    row("a ledger's member fails: its longest write", outages.collect(), [Some(1000), Some(1500)]);
    if out.is_empty() {
        return out;
    }
    format!(
        "{:<44}{:>8}{:>18}{:>18}{:>10}\n{out}\n",
        "Against the limits, ms", "samples", "median", "p99", "worst"
    )
}

/// Of the reads or the plain writes that were under way while the fault lasted.
fn waits(graph: &Graph, fault: &Fault, purpose: Purpose) -> Vec<Micros> {
    let operations = graph.history.operations.iter();
    let wanted = operations.filter(|operation| operation.purpose == purpose && !operation.is_barrier());
    let spans =
        wanted.filter_map(|operation| Some((operation.began, graph.outcomes.get(&operation.id)?.ended)));
    let during = spans.filter(|&(began, ended)| fault.began < ended && began < fault.healed);
    during.map(|(began, ended)| ended - began).collect()
}
