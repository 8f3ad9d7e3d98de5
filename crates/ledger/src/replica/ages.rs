//! How long ago a ledger's receipts were saved, at the least, across restarts and copies.
//!
//! Only the monotonic clock may age a receipt (rule 23), and that starts again with the process. So a replica
//! notes from time to time how far the log is saved, and keeps the ages of those notes in a file. It also hands
//! them on with its receipts. Time during which no node ran is not counted.
//!
//! Each age is a lower bound, so the file needs no sync: an old or a lost one only keeps receipts for longer.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use hence_causal::Time;
use hence_wire::Moment;
use hence_wire::message::replicate::Age;

use crate::context::Context;

/// With this many notes a receipt is taken for younger than it is by a sixteenth of the oldest's age, or less.
pub const MAX_NOTES: usize = 32;
/// A restart loses up to this share of a receipt's life.
const WRITES_PER_LIFE: u32 = 64;
const RAREST_WRITE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Ages {
    /// By how far the log was saved: an age, and the moment at which it had that.
    notes: BTreeMap<Time, (Duration, Moment)>,
    next_write: Moment,
}

impl Ages {
    /// For how long the entry at `time` has surely been saved.
    pub fn of(&self, time: Time, now: Moment) -> Duration {
        self.notes.range(time..).map(|(_, &(age, at))| age + now.since(at)).max().unwrap_or_default()
    }

    pub fn all(&self, now: Moment) -> Vec<Age> {
        self.notes.keys().map(|&saved| Age { saved, at_least: self.of(saved, now) }).collect()
    }

    pub fn learn(&mut self, ages: impl IntoIterator<Item = Age>, now: Moment) {
        for Age { saved, at_least } in ages {
            self.notes.insert(saved, (at_least.max(self.of(saved, now)), now));
            if self.notes.len() > MAX_NOTES {
                // The one whose neighbours are closest in age is missed least.
                let all = self.all(now);
                let least = all.windows(3).min_by_key(|three| three[0].at_least - three[2].at_least);
                self.notes.remove(&least.expect("there are many")[1].saved);
            }
        }
    }

    /// Notes that the log is saved so far, and writes the file, if it is time to.
    pub fn keep(&mut self, saved: Time, forgotten: Time, cx: &mut Context) -> io::Result<()> {
        let now = cx.now();
        if now < self.next_write || saved <= forgotten {
            return Ok(());
        }
        self.next_write = now + (cx.map.settings.receipt_life / WRITES_PER_LIFE).min(RAREST_WRITE);
        self.notes.retain(|&time, _| time > forgotten);
        self.learn([Age { saved, at_least: Duration::ZERO }], now);
        cx.files.write_ages(cx.ledger, &self.all(now))
    }
}
