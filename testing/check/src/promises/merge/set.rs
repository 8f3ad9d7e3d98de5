//! Add-wins sets. A writer's later removes saw all that the earlier ones did, and whatever saw a
//! writer's later add saw the earlier ones, so each writer's last add and last remove decide.

use super::{Reading, elements_after, readings};
use crate::judge::{Findings, Graph};
use crate::plan::{Family, Look};

pub fn check(graph: &Graph, findings: &mut Findings) {
    for reading in readings(graph) {
        let members =
            |id, after| elements_after(after).filter(|&member| has(&reading, id, member)).collect::<Vec<_>>();
        match reading.look {
            Look::Has { id, member } => reading.must_be(findings, has(&reading, id, member)),
            Look::Size { id } => reading.must_be(findings, members(id, None).len()),
            Look::Members { id, after, limit } => {
                let mut page = members(id, after);
                page.truncate(limit);
                reading.must_be(findings, page);
            }
            _ => {}
        }
    }
}

fn has(reading: &Reading, id: u8, member: u8) -> bool {
    let cell = Family::Set.element(id, member);
    let removes = reading.latest(cell, |change| change.removes);
    let adds = reading.latest(cell, |change| !change.removes);
    adds.iter().any(|(add, _)| removes.iter().all(|(remove, _)| !add.is_in(remove.saw)))
}
