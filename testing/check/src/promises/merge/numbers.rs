//! Counters and maxima.

use super::{Reading, readings};
use crate::judge::{Findings, Graph, Step};
use crate::plan::{Cell, Family, Look, WRITERS};

pub fn counters(graph: &Graph, findings: &mut Findings) {
    for reading in readings(graph) {
        if let Look::Counter { id } = reading.look {
            let sum: i64 = last_steps(&reading, Family::Counter.key(id)).map(|step| step.sum).sum();
            reading.must_be(findings, sum);
        }
    }
}

pub fn maxima(graph: &Graph, findings: &mut Findings) {
    for reading in readings(graph) {
        if let Look::Max { id } = reading.look {
            reading
                .must_be(findings, last_steps(&reading, Family::Max.key(id)).map(|step| step.highest).max());
        }
    }
}

fn last_steps(reading: &Reading, cell: Cell) -> impl Iterator<Item = Step> {
    (0..WRITERS).filter_map(move |writer| reading.room.steps(cell, writer, reading.vector).last().copied())
}
