//! A controller keeps on its disk how far each ledger's log had come, so that it can tell old disks even after everything has restarted.
//!
//! **Rule 913: a ledger whose disks all end before what a controller has kept goes on only on an operator's word.**
//! What is kept may lag, and may be lost. It only ever adds a reason to wait.
//!
//! No write waits for a controller, so the last entries before a crash go unnoted. But ledgers close time all along, and never beyond
//! what their disks have reserved. So the closed times show that disks are old even if no controller has heard of the writes that they lack.

use std::time::Duration;

use hence_follow::Follower;
use hence_wire::Moment;
use hence_wire::level::Level;
use hence_wire::map::Map;
use hence_wire::message::publish::Progress;

const LOOK_EVERY: Duration = Duration::from_millis(10);

type Save = Box<dyn FnMut(&Progress)>;

pub struct Witness {
    pub progress: Progress,
    save: Save,
    due: Moment,
}

impl Witness {
    /// It goes on from the `progress` that was last given to `save`, which must not wait for a disk.
    pub fn new(progress: Progress, save: impl FnMut(&Progress) + 'static) -> Witness {
        Witness { progress, save: Box::new(save), due: Moment(0) }
    }

    /// Keeps what `follower` has heard, if that is new.
    pub(crate) fn watch(&mut self, follower: &Follower, map: &Map, now: Moment) {
        if now >= self.due {
            self.due = now + LOOK_EVERY;
            let has_saved = self.progress.saved.note(&follower.saved().0, &map.ledgers);
            let has_closed =
                map.level > Level::FIRST && self.progress.closed.note(&follower.closed(), &map.ledgers);
            if has_saved || has_closed {
                (self.save)(&self.progress);
            }
        }
    }
}
