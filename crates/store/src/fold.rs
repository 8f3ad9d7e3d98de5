//! Turns records into the rows that they change. A row is read and written once, however many ops
//! it had, and ids are visited in the order in which they lie on disk.

use std::sync::Arc;

use causal::{Stamp, Time, View};
use lattice::{Adds, Family, Json, Kind, Op, Origin, Place, Record, Write};

use crate::engine::{Batch, Result, Rows};
use crate::layout::{self, Delta, Prefix, collection, feed, scalar};
use crate::leisure;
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

/// Set members that concurrent inserts have left with several stamps. Once `due` is older than any
/// remove can be, one stamp will do, and folding `record` sees to that.
pub struct Contested {
    pub due: Time,
    /// Removes that saw nothing. They change no answer, but make a fold visit the members.
    pub record: Arc<Record>,
}

/// Adds to `batch`, in order. The backlogs' spans must not overlap. Of the inserts up to `horizon`,
/// a member that is visited keeps one.
pub fn fold(
    rows: &dyn Rows,
    backlogs: &[Backlog],
    horizon: Time,
    batch: &mut Batch,
) -> Result<Option<Contested>> {
    let (mut writes, mut touches) = (Vec::<(Family, Delta)>::new(), Vec::new());
    for Backlog { spans, records } in backlogs {
        for record in records {
            leisure::pause();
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

    let (mut due, mut visits) = (Time::ZERO, Vec::new());
    let (family, delta) = (|touch: &Touch| writes[touch.write].0, |touch: &Touch| writes[touch.write].1);
    for touches in touches.chunk_by_mut(|a, b| a.place == b.place) {
        leisure::pause();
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
                    Kind::Set => {
                        for (member, later) in
                            collection::fold::<Adds>(rows, &prefix(), deltas.collect(), horizon, batch)?
                        {
                            due = due.max(later);
                            visits.push(Write { family, op: Op::Remove(member), ids: [id.into()].into() });
                        }
                    }
                    Kind::Map => {
                        _ = collection::fold::<Json>(rows, &prefix(), deltas.collect(), horizon, batch)?
                    }
                    Kind::Feed => feed::fold(rows, &prefix(), deltas, batch)?,
                    _ => {}
                }
            }
        }
        batch[first_row..].sort_by(|(a, _), (b, _)| a.cmp(b));
    }
    let origin = Origin { stamp: Stamp(0), view: View::default() };
    Ok((!visits.is_empty()).then(|| Contested { due, record: Arc::new(Record { origin, writes: visits }) }))
}
