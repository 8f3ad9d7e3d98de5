//! Finds the writes that lie above damage, which a deletion of lost ids would erase too.
//!
//! Until damage is noticed, writes to its ids are folded into newer runs, and the ledgers trim them.

use std::collections::BTreeSet;

use hence_lattice::spans::Spans;
use hence_lattice::{Span, Text};

use crate::engine::{Engine, Fault, Mode, Reader, Result, RowKey, Rows, Run, RunCursor};

const ENOUGH_IDS: usize = 10;

/// Some of the ids in `spans` that have a sound row in a newer run than one that cannot be read at their place.
pub fn find(engine: &Engine, spans: &Spans) -> Result<Vec<Text>> {
    let mut ids = BTreeSet::new();
    let version = engine.version();
    let mut note = |row: RowKey| {
        if ids.len() < ENOUGH_IDS {
            ids.insert(Text::from(&*String::from_utf8_lossy(row.id)));
        }
    };
    // An import that has taken effect since is still to be laid over them.
    for staging in version.staging.iter().filter(|it| version.imports.time_of(it.import).is_some()) {
        read_sound(&staging.prepared, spans, &mut note)?;
    }
    for kept in version.set_aside.iter().filter(|kept| kept.base.is_some()) {
        let (spans, mut lost) = (kept.spans.intersection(spans), Spans::default());
        for single in kept.each_run().rev().filter(|_| !spans.is_empty()) {
            let (runs, unopened) = engine.reopen(&single, &BTreeSet::new())?;
            let damaged = read_sound(&runs[0], &spans, |row| {
                if lost.contains(row.place) {
                    note(row);
                }
            })?;
            lost = lost.union(&damaged).union(&unopened.places);
        }
    }
    Ok(Vec::from_iter(ids))
}

/// Shows `take` the rows that can be read in `spans`, and returns the places that cannot.
fn read_sound(run: &Run, spans: &Spans, mut take: impl FnMut(RowKey)) -> Result<Spans> {
    let (reader, mut damaged, mut onward) =
        (Reader::new(Rows::default(), Mode::Scan), Spans::default(), Span::ALL);
    loop {
        let rest = Spans::from_iter(spans.difference(&damaged).within(onward));
        let read = RunCursor::new(run.within(&rest), &reader).and_then(|mut rows| {
            while let Some(row) = &rows.current {
                onward.first = row.place();
                if row.value(&reader)?.is_some() {
                    take(row.key());
                }
                rows.advance(&reader)?;
            }
            Ok(())
        });
        match read.map_err(|fault| fault.at(onward.first)) {
            Err(Fault::Damaged(damage)) => {
                let found = Some(damage.spans.intersection(&rest)).filter(|it| !it.is_empty());
                damaged = damaged.union(&found.unwrap_or(rest));
            }
            read => return read.map(|()| damaged),
        }
    }
}
