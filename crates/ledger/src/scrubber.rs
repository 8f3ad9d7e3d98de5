//! Scrubbing every ledger's files in turn, slowly and for ever.
//!
//! A file that has rotted is a copy lost, and nothing else reads most files until they are the last
//! copy left. Former members scrub too: that is what they keep theirs for.

use std::io;
use std::time::Duration;

use hence_causal::{LedgerId, Time};
use hence_wire::Moment;

use crate::context::Context;
use crate::replica::{Progress, Replica, Scrub};

/// Commits share the disk.
const BYTES_A_SECOND: f64 = (4 << 20) as f64;
/// The rate once none of the node's ledgers has had a new entry for a while.
const IDLE_BYTES_A_SECOND: f64 = (32 << 20) as f64;
const HANDFUL_BYTES: u64 = 1 << 20;
/// How soon to look again at a chore that is under way.
const LOOK_AGAIN: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Scrubber {
    /// Whose turn it is.
    pub ledger: LedgerId,
    scrub: Option<Scrub>,
    /// The time of the latest entry, and when it first saw that.
    last_entry: (Time, Moment),
    pub due: Moment,
    pub passes: u64,
}

impl Scrubber {
    /// A node that has just started has read everything.
    pub fn first_due(due: Moment) -> Scrubber {
        Scrubber { due, ..Scrubber::default() }
    }

    /// `last` is the time of the latest entry in any of the node's logs.
    pub fn advance(&mut self, last: Time, replica: &mut Replica, cx: &mut Context) -> io::Result<()> {
        if last != self.last_entry.0 {
            self.last_entry = (last, cx.now());
        }
        let is_idle = cx.now().since(self.last_entry.1) > cx.tuning.calm;
        let rate = if is_idle { IDLE_BYTES_A_SECOND } else { BYTES_A_SECOND };
        let pause = match self
            .scrub
            .get_or_insert_with(|| Scrub::new(replica, HANDFUL_BYTES))
            .advance(replica, cx)?
        {
            Progress::Began(bytes) => Duration::from_secs_f64(bytes as f64 / rate),
            Progress::Reading => LOOK_AGAIN,
            Progress::Finished if usize::from(self.ledger) + 1 < cx.map.ledgers.len() => {
                (self.scrub, self.ledger) = (None, self.ledger + 1);
                Duration::ZERO
            }
            Progress::Finished => {
                cx.files.forget_removed()?;
                (self.scrub, self.ledger, self.passes) = (None, 0, self.passes + 1);
                cx.map.settings.scrub_rest
            }
        };
        self.due = cx.now() + pause;
        Ok(())
    }
}
