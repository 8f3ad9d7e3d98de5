//! Turns records into the rows that they change. A key is read and written once, however many ops
//! it had, and keys are visited in the order in which they lie on disk.

use std::sync::Arc;

use lattice::{Adds, Family, Json, Kind, Place, Record};

use crate::engine::{Batch, Result, Rows};
use crate::layout::{self, Delta, Prefix, collection, feed, scalar};
use crate::spans::Spans;

/// The records, in order, that the rows in some spans lack. Their other writes are passed over.
pub struct Backlog {
    pub spans: Spans,
    pub records: Vec<Arc<Record>>,
}

/// Sorts as rows do, and then by stamp.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Touch<'a> {
    key: (Place, Family, u16, &'a str),
    delta: u32,
}

/// The backlogs' spans must not overlap.
pub fn fold(rows: &dyn Rows, backlogs: &[Backlog], batch: &mut Batch) -> Result<()> {
    let (mut all, mut touches) = (Vec::new(), Vec::new());
    for Backlog { spans, records } in backlogs {
        for record in records {
            for write in &record.writes {
                for id in layout::changed_ids(write) {
                    let place = Place::of(id);
                    if spans.contains(place) {
                        let key = (place, write.family, id.len() as u16, id);
                        touches.push(Touch { key, delta: all.len() as u32 });
                    }
                }
                all.push(Delta { op: &write.op, origin: &record.origin });
            }
        }
    }
    // Ids are scattered over the heap, and nearly always equal when all else is. So they are left
    // out of the first sort, and looked at only to check it.
    touches.sort_unstable_by_key(|touch| (touch.key.0, touch.key.1, touch.delta));

    let mut deltas = Vec::new();
    for alike in touches.chunk_by_mut(|a, b| (a.key.0, a.key.1) == (b.key.0, b.key.1)) {
        alike.sort_unstable();
        for touches in alike.chunk_by(|a, b| a.key == b.key) {
            let (place, family, _, id) = touches[0].key;
            let prefix = Prefix::new(place, family, id);
            deltas.clear();
            deltas.extend(touches.iter().map(|touch| all[touch.delta as usize]));
            match family.kind() {
                Kind::Set => collection::fold::<Adds>(rows, &prefix, &mut deltas, batch)?,
                Kind::Map => collection::fold::<Json>(rows, &prefix, &mut deltas, batch)?,
                Kind::Feed => feed::fold(rows, &prefix, &deltas, batch)?,
                kind => scalar::fold(rows, &prefix, kind, &deltas, batch)?,
            }
        }
    }
    Ok(())
}
