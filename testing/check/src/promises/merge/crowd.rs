//! Large sets and maps, which are stored and cached in pieces where small ones may be kept whole.
//! Each write adds an element of its own, and every third is removed by its writer a while later.

use super::readings;
use crate::judge::{Findings, Graph};
use crate::plan::{Look, Part, STAY, WRITERS};

pub fn check(graph: &Graph, findings: &mut Findings) {
    for reading in readings(graph) {
        let Look::Crowd { part, writer, number, limit } = reading.look else { continue };
        let written = reading.vector.0;
        let is_in = |&(writer, number): &(usize, u32)| {
            let has_left = number.is_multiple_of(3) && number + STAY <= written[writer];
            (1..=written[writer]).contains(&number) && !has_left
        };
        let after =
            |next| (if next == writer { number + 1 } else { 1 }..=written[next]).map(move |n| (next, n));
        let page = (writer..WRITERS).flat_map(after).filter(is_in).take(limit);
        let mark = |(writer, number)| reading.room.write(writer, number)?.mark();
        match part {
            Part::Size => {
                reading.must_be(
                    findings,
                    written.iter().map(|all| all - all.saturating_sub(STAY) / 3).sum::<u32>(),
                );
            }
            Part::Has => reading.must_be(findings, is_in(&(writer, number))),
            Part::Members => reading.must_be(findings, page.collect::<Vec<_>>()),
            Part::Field => reading.must_be(findings, Some((writer, number)).filter(is_in).and_then(mark)),
            Part::Entries => reading.must_be(findings, page.map(mark).collect::<Vec<_>>()),
        }
    }
}
