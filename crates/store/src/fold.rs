//! Turns records into the rows that they change. A row is read and written once, however many ops
//! it had, and ids are visited in the order in which they lie on disk.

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

/// A write's part in one key.
struct Touch<'a> {
    place: Place,
    id: &'a str,
    /// Writes are numbered in the order to fold them.
    write: usize,
}

/// Adds to `batch`, in order. The backlogs' spans must not overlap.
pub fn fold(rows: &dyn Rows, backlogs: &[Backlog], batch: &mut Batch) -> Result<()> {
    let (mut writes, mut touches) = (Vec::<(Family, Delta)>::new(), Vec::new());
    for Backlog { spans, records } in backlogs {
        for record in records {
            for write in &record.writes {
                let ids = layout::changed_ids(write).map(|id| Touch {
                    place: Place::of(id),
                    id,
                    write: writes.len(),
                });
                touches.extend(ids.filter(|touch| spans.contains(touch.place)));
                writes.push((write.family, Delta { op: &write.op, origin: &record.origin }));
            }
        }
    }
    touches.sort_unstable_by_key(|touch| touch.place);

    let (family, delta) = (|touch: &Touch| writes[touch.write].0, |touch: &Touch| writes[touch.write].1);
    for touches in touches.chunk_by_mut(|a, b| a.place == b.place) {
        let first_row = batch.len();
        touches.sort_unstable_by_key(|touch| (family(touch), touch.write));
        // Two ids almost never share a place, so this nearly always finds them sorted.
        touches.sort_by_key(|touch| touch.id);
        for touches in touches.chunk_by(|a, b| a.id == b.id) {
            let Touch { place, id, .. } = touches[0];
            let keys = touches
                .chunk_by(|a, b| family(a) == family(b))
                .map(|key| (family(&key[0]), key.iter().map(delta)));
            let is_scalar = |family: Family| !matches!(family.kind(), Kind::Set | Kind::Map | Kind::Feed);
            scalar::fold(rows, (place, id), keys.clone().filter(|(family, _)| is_scalar(*family)), batch)?;
            for (family, deltas) in keys {
                let prefix = || Prefix::new(place, family, id);
                match family.kind() {
                    Kind::Set => collection::fold::<Adds>(rows, &prefix(), deltas.collect(), batch)?,
                    Kind::Map => collection::fold::<Json>(rows, &prefix(), deltas.collect(), batch)?,
                    Kind::Feed => feed::fold(rows, &prefix(), deltas, batch)?,
                    _ => {}
                }
            }
        }
        batch[first_row..].sort_by(|(a, _), (b, _)| a.cmp(b));
    }
    Ok(())
}
