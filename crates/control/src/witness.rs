//! A controller keeps on its disk how far each ledger's log had come, so that it can tell old disks even after everything has restarted.
//!
//! **Rule 913: a ledger whose disks all end before an entry that a controller has kept goes on only on an operator's word.**
//! What is kept may lag, and may be lost. It only ever adds a reason to wait.

use std::time::Duration;

use hence_follow::Follower;
use hence_wire::Moment;
use hence_wire::map::Map;
use hence_wire::message::publish::KeptEnds;

const LOOK_EVERY: Duration = Duration::from_millis(10);

type Save = Box<dyn FnMut(&KeptEnds)>;

pub struct Witness {
    pub ends: KeptEnds,
    save: Save,
    due: Moment,
}

impl Witness {
    /// It goes on from the `ends` that were last given to `save`, which must not wait for a disk.
    pub fn new(ends: KeptEnds, save: impl FnMut(&KeptEnds) + 'static) -> Witness {
        Witness { ends, save: Box::new(save), due: Moment(0) }
    }

    /// Keeps what `follower` has heard, if that is new.
    pub(crate) fn watch(&mut self, follower: &Follower, map: &Map, now: Moment) {
        if now >= self.due {
            self.due = now + LOOK_EVERY;
            if self.ends.note(&follower.saved(), &map.ledgers) {
                (self.save)(&self.ends);
            }
        }
    }
}
