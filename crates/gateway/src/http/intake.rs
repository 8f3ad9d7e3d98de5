//! Which connections a worker reads from in a turn, when large requests come faster than it can take them.
//!
//! A request costs the gateway's threads about as much as it has bytes. So a turn takes in only so many, and after that each
//! connection gets just enough for a small request. One that has more waits here, with its bytes in its socket.
//!
//! Functions take turns, so a flood of uploads waits behind itself. Of one function's, the oldest goes first. They then arrive one
//! after another, and do not all hold memory side by side.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hence_lattice::Place;
use hence_wire::{Moment, Table};

/// So many bytes take a millisecond or two, on their way from a socket to an executor's link.
pub const BYTES_A_TURN: usize = 1 << 20;
/// Most requests fit in this, and most heads of the rest.
pub const SMALL_READ: usize = 4 << 10;
/// An upload whose turn comes later than this is refused.
pub const MAX_WAIT: Duration = Duration::from_secs(5);

/// What a connection's bytes are for. The default is for those of which that is not known.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Purpose(u64);

impl Purpose {
    /// The rest of a request that has been refused.
    pub const DISCARDING: Purpose = Purpose(1);

    pub fn of(app: &str, function: &str) -> Purpose {
        Purpose(Place::of(app).0.rotate_left(32) ^ Place::of(function).0)
    }
}

#[derive(Default)]
pub struct Intake {
    taken: usize,
    /// Those that have connections waiting, the next first.
    purposes: VecDeque<Purpose>,
    /// When each one's request began, and its slot.
    waiting: Table<Purpose, BTreeSet<(Moment, usize)>>,
}

impl Intake {
    /// Counts bytes that have been read, or handled.
    pub fn count(&mut self, bytes: usize) {
        self.taken += bytes;
    }

    pub fn end_turn(&mut self) {
        self.taken = 0;
    }

    pub fn is_empty(&self) -> bool {
        self.purposes.is_empty()
    }

    /// Whether a connection that does not wait here may read all that it has.
    pub fn has_room(&self) -> bool {
        self.taken < BYTES_A_TURN && self.is_empty()
    }

    pub fn push(&mut self, purpose: Purpose, since: Moment, slot: usize) {
        let waiting = self.waiting.entry(purpose).or_default();
        self.purposes.extend(waiting.is_empty().then_some(purpose));
        waiting.insert((since, slot));
    }

    /// Takes the slot that is to be read next, unless the turn has had enough.
    pub fn pop(&mut self) -> Option<usize> {
        let purpose = self.purposes.pop_front_if(|_| self.taken < BYTES_A_TURN)?;
        let waiting = self.waiting.get_mut(&purpose).expect("a listed purpose has connections");
        let (_, slot) = waiting.pop_first()?;
        if waiting.is_empty() {
            self.waiting.remove(&purpose);
        } else {
            self.purposes.push_back(purpose);
        }
        Some(slot)
    }
}
