//! How a key's [`Life`] lies in rows, whatever its kind.
//!
//! Invariant: **a key's newest head has its life.** So a dated key has a head even if it holds nothing.

use hence_causal::{Time, rules};
use hence_lattice::{Effect, Life};

use super::Delta;
use crate::engine::{Cell, Reader, Result, RowKey, Sink};
use crate::history::UNSTAMPED;

/// Which expired keys a merge of all a span's rows leaves out.
#[derive(Default)]
pub enum Expired {
    #[default]
    Kept,
    /// Those that a reader finds empty at the rows' snapshot, which is this one. No record may follow such rows, as a
    /// late one could still renew a key.
    At(Time),
    /// Those that have [lapsed](Life::has_lapsed) at the rows' snapshot.
    LapsedAt(Time),
    /// Those that have lapsed at every snapshot that a store answers for, which are from the `oldest` on. It keeps any that has
    /// a head in the `newer` runs, which lie between the merged ones and the store's checkpoint. Such a head may be a renewal.
    Purged { oldest: Time, newer: Box<Reader> },
}

impl Expired {
    /// The life to give a key with this head, or `None` if the key is to be left out.
    pub fn life_of(&self, head: RowKey) -> Result<Option<Life>> {
        let life = head.life()?;
        let snapshot = match *self {
            Expired::Kept => return Ok(Some(life)),
            Expired::At(snapshot) if life.is_over(snapshot) => return Ok(None),
            Expired::At(snapshot) | Expired::LapsedAt(snapshot) => snapshot,
            Expired::Purged { oldest, ref newer } => {
                if life.settled(oldest) == life || newer.find(head)?.is_some() && rules::holds(923) {
                    return Ok(Some(life));
                }
                oldest
            }
        };
        Ok((!life.has_lapsed(snapshot)).then(|| life.settled(snapshot)))
    }
}

/// The bytes for [`RowKey::life`].
pub fn pack(life: Life) -> Vec<u8> {
    if life.is_undated() { Vec::new() } else { postcard::to_stdvec(&life).expect("a life serializes") }
}

/// Takes a key's next op. A store's own visits to a key are no writes, and leave its life alone.
pub fn take(life: &mut Life, Delta { op, origin }: Delta) -> Effect {
    if origin.stamp == UNSTAMPED { Effect::Applies } else { life.take(op, origin) }
}

/// Has `write` write a key's rows, and gives their head the life that `head` has. If it writes none, they get an empty one.
#[inline]
pub fn with_life<T>(head: RowKey, sink: &mut Sink, write: impl FnOnce(&mut Sink) -> Result<T>) -> Result<T> {
    if head.life.is_empty() {
        return write(sink);
    }
    let mut has_head = false;
    let outcome = write(&mut |key, cell| {
        has_head = true;
        sink(if key.part.is_none() { RowKey { life: head.life, ..key } } else { key }, cell)
    })?;
    if !has_head {
        sink(head, Cell::Tombstone)?;
    }
    Ok(outcome)
}
