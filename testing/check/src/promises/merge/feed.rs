//! Feeds. A page must hold the last few entries of each writer and no others, effects above causes.

use super::order::Order;
use super::{Reading, readings};
use crate::judge::{Findings, Graph, Write};
use crate::plan::{Cell, Family, Look, Mark, SHORT_KEEP, WRITERS};

pub fn check(graph: &Graph, findings: &mut Findings) {
    let mut order = Order::default();
    for reading in readings(graph) {
        match reading.look {
            Look::Length { id, short } => {
                let total = total(&reading, Family::Feed.key(id));
                let allowed = if short { total.min(SHORT_KEEP) } else { total }..=total;
                reading.require(
                    findings,
                    reading.parsed().is_some_and(|found| allowed.contains(&found)),
                    allowed,
                );
            }
            Look::Newest { id, limit, short } => {
                // Each of the two feeds may have an order of its own.
                let (cell, ordered) = (Family::Feed.key(id), Family::Feed.element(id, short.into()));
                let verdict =
                    check_page(&reading, cell, limit, |older, newer| order.note(ordered, older, newer));
                reading.require(findings, verdict.is_ok(), verdict.err().unwrap_or_default());
            }
            _ => {}
        }
    }
    order.check(findings);
}

fn total(reading: &Reading, cell: Cell) -> usize {
    (0..WRITERS).map(|writer| reading.room.steps(cell, writer, reading.vector).len()).sum()
}

/// The error says what was expected instead.
fn check_page(
    reading: &Reading,
    cell: Cell,
    limit: usize,
    mut ordered: impl FnMut(&Write, &Write),
) -> Result<(), String> {
    let length = limit.min(total(reading, cell));
    let page = reading.parsed::<Vec<Mark>>().filter(|page| page.len() == length);
    let mut unlisted: [_; WRITERS] =
        std::array::from_fn(|writer| reading.room.steps(cell, writer, reading.vector));
    for mark in page.ok_or_else(|| format!("{length} entries"))? {
        let next = |writer: usize| reading.room.write(writer, unlisted[writer].last()?.number);
        let candidates: Vec<&Write> = (0..WRITERS).filter_map(next).collect();
        let entry = *candidates
            .iter()
            .find(|write| write.mark() == Some(mark))
            .ok_or_else(|| format!("a page with a writer's next entry in place of {mark:?}"))?;
        if let Some(effect) = candidates.iter().find(|other| entry.is_in(other.saw)) {
            return Err(format!("a page with {effect} above its cause {mark:?}"));
        }
        candidates.iter().for_each(|older| ordered(older, entry));
        unlisted[entry.writer].split_off_last();
    }
    Ok(())
}
