//! One process sends all requests, so "began after the 200" is decided on a single clock.

use rustc_hash::FxHashMap;

use crate::history::Micros;
use crate::judge::{Findings, Graph, Room, Vector, Write};

pub fn check(graph: &Graph, findings: &mut Findings) {
    let owed: FxHashMap<_, _> =
        graph.rooms.iter().map(|(&name, room)| (name, owed_over_time(room))).collect();
    for observation in graph.live_observations() {
        let owed = &owed[observation.operation.plan.room.as_str()];
        let before = &owed[..owed.partition_point(|&(acknowledged, _)| acknowledged < observation.began)];
        if let Some(&(since, owed)) = before.last() {
            findings.require(observation.vector().covers(owed), || {
                let (attempt, vector, since) =
                    (observation.attempt, observation.vector(), since as f64 / 1e6);
                format!(
                    "{attempt} saw {vector:?}, though barriers {owed:?} were acknowledged by {since:.4} s"
                )
            });
        }
    }
}

/// At each acknowledgement of a barrier, all the barriers acknowledged so far.
fn owed_over_time(room: &Room) -> Vec<(Micros, Vector)> {
    let barriers = room.writes.iter().flatten().filter(|write| write.operation.is_barrier());
    let mut barriers: Vec<_> = barriers.filter_map(|write| Some((write.acknowledged?.0, write))).collect();
    barriers.sort_by_key(|&(acknowledged, _)| acknowledged);
    let mut owed = Vector::default();
    let add = |(acknowledged, write): (Micros, &Write)| {
        owed = owed.with(write.writer, write.number);
        (acknowledged, owed)
    };
    barriers.into_iter().map(add).collect()
}
