//! Each lattice's merge rule. A view's clocks say which writes it holds and the graph says which of
//! those saw each other, so the right value can be worked out from the reference's table alone.

pub mod crowd;
pub mod feed;
pub mod last_wins;
pub mod numbers;
mod order;
pub mod set;
pub mod versions;

use std::fmt::Debug;

use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use crate::judge::{Findings, Graph, Observation, Room, Vector, Write};
use crate::plan::{Cell, Change, ELEMENTS, Look, WRITERS};

/// One value that a function read.
struct Reading<'a> {
    observation: &'a Observation<'a>,
    room: &'a Room<'a>,
    vector: Vector,
    look: Look,
    value: &'a RawValue,
}

fn readings<'a>(graph: &'a Graph<'a>) -> impl Iterator<Item = Reading<'a>> {
    graph.known_views().flat_map(|(observation, room, view)| {
        let reading = move |&(look, value)| Reading { observation, room, vector: view.vector, look, value };
        view.values.iter().map(reading)
    })
}

impl<'a> Reading<'a> {
    fn parsed<T: DeserializeOwned>(&self) -> Option<T> {
        serde_json::from_str(self.value.get()).ok()
    }

    fn require(&self, findings: &mut Findings, right: bool, expected: impl Debug) {
        let Reading { observation, vector, look, value, .. } = self;
        findings.require(right, || {
            format!(
                "{} at {vector:?} read {look:?} as {:.300}, not {expected:?}",
                observation.attempt,
                value.get()
            )
        });
    }

    fn must_be<T: DeserializeOwned + PartialEq + Debug>(&self, findings: &mut Findings, expected: T) {
        self.require(findings, self.parsed::<T>().as_ref() == Some(&expected), &expected);
    }

    /// Each writer's last change to the cell that passes the filter.
    fn latest(&self, cell: Cell, filter: impl Fn(&Change) -> bool) -> Vec<(&'a Write<'a>, Change)> {
        let last = |writer| {
            let step =
                self.room.steps(cell, writer, self.vector).iter().rfind(|step| filter(&step.change))?;
            Some((self.room.write(writer, step.number)?, step.change))
        };
        (0..WRITERS).filter_map(last).collect()
    }

    /// The changes to the cell that no other change to it saw.
    fn concurrent(&self, cell: Cell) -> Vec<(&'a Write<'a>, Change)> {
        let latest = self.latest(cell, |_| true);
        let is_unseen =
            |(write, _): &(&Write, Change)| latest.iter().all(|(other, _)| !write.is_in(other.saw));
        latest.iter().copied().filter(is_unseen).collect()
    }
}

/// The members or fields that a page may hold, in order.
fn elements_after(after: Option<u8>) -> std::ops::Range<u8> {
    after.map_or(0, |after| after + 1)..ELEMENTS
}
