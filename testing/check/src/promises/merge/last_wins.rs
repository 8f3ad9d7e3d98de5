//! Registers and the fields of maps. Any of the concurrent writes may be the last, but all readers
//! must agree on which.

use super::order::Order;
use super::{Reading, elements_after, readings};
use crate::judge::{Findings, Graph, Write};
use crate::plan::{Cell, Change, Family, Look, Mark};

pub fn registers(graph: &Graph, findings: &mut Findings) {
    let mut order = Order::default();
    for reading in readings(graph) {
        if let Look::Register { id } = reading.look {
            check_cell(&reading, Family::Register.key(id), reading.parsed(), &mut order, findings);
        }
    }
    order.check(findings);
}

pub fn maps(graph: &Graph, findings: &mut Findings) {
    let mut order = Order::default();
    for reading in readings(graph) {
        match reading.look {
            Look::Field { id, field } => {
                check_cell(&reading, Family::Map.element(id, field), reading.parsed(), &mut order, findings);
            }
            Look::Entries { id, after, limit } => {
                let Some(page) = reading.parsed::<Vec<(u8, Mark)>>() else {
                    reading.require(findings, false, "a list of entries");
                    continue;
                };
                let mut rest = page.as_slice();
                for field in elements_after(after) {
                    // A full page says nothing of the fields beyond it.
                    if page.len() - rest.len() == limit {
                        break;
                    }
                    let found = rest.first().filter(|(next, _)| *next == field).map(|&(_, mark)| mark);
                    rest = &rest[usize::from(found.is_some())..];
                    check_cell(&reading, Family::Map.element(id, field), Some(found), &mut order, findings);
                }
                reading.require(findings, rest.is_empty(), "a page in order and within its bounds");
            }
            _ => {}
        }
    }
    order.check(findings);
}

/// `found` is `None` if it could not be parsed, and `Some(None)` if the cell was absent.
fn check_cell(
    reading: &Reading,
    cell: Cell,
    found: Option<Option<Mark>>,
    order: &mut Order,
    findings: &mut Findings,
) {
    let value = |(write, change): &(&Write, Change)| write.mark().filter(|_| !change.removes);
    let concurrent = reading.concurrent(cell);
    let allowed: Vec<_> =
        if concurrent.is_empty() { vec![None] } else { concurrent.iter().map(value).collect() };
    reading.require(
        findings,
        found.is_some_and(|found| allowed.contains(&found)),
        (cell, "one of", &allowed),
    );
    // With two deletes among them, an absent value does not tell which won.
    if let [(winner, _)] = concurrent.iter().filter(|one| Some(value(one)) == found).collect::<Vec<_>>()[..] {
        concurrent.iter().for_each(|(loser, _)| order.note(cell, loser, winner));
    }
}
