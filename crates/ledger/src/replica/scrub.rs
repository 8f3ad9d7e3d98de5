//! Reading back from the disk what a restart would read, a piece at a time, and mending it.

use std::collections::VecDeque;
use std::io;

use causal::Time;

use super::Replica;
use super::files::{Kind, Name};
use super::log::batches;
use crate::context::Context;

const PIECE_BYTES: u64 = 256 << 10;

/// One pass over the files that a replica had when it began.
pub struct Scrub {
    files: VecDeque<(Name, u64)>,
    /// How far the first of them has been read.
    offset: u64,
    /// What a restart would know to be saved, having read this far.
    saved: Time,
    tables: Vec<Time>,
    label_checked: bool,
    pub found_damage: bool,
}

impl Scrub {
    pub fn new(replica: &Replica) -> Scrub {
        let files = replica.log.lengths().iter().map(|(&name, &length)| (name, length)).collect();
        Scrub {
            files,
            offset: 0,
            saved: Time::ZERO,
            tables: replica.receipts.ends(),
            label_checked: false,
            found_damage: false,
        }
    }

    /// Checks one piece. Returns false if there was none left.
    pub fn advance(&mut self, replica: &mut Replica, cx: &mut Context) -> io::Result<bool> {
        let sound = if let Some(&(name, length)) = self.files.front() {
            self.check_log(name, length, replica, cx)?
        } else if let Some(end) = self.tables.pop() {
            replica.receipts.check(end, cx)?
        } else {
            if !std::mem::replace(&mut self.label_checked, true) {
                cx.files.mend_label()?;
            }
            return Ok(false);
        };
        if !sound {
            self.found_damage = true;
            replica.last_copy = cx.files.last_ticket();
        }
        Ok(true)
    }

    fn check_log(
        &mut self,
        name: Name,
        length: u64,
        replica: &mut Replica,
        cx: &mut Context,
    ) -> io::Result<bool> {
        // It may have been trimmed or mended since the pass began.
        let length = replica.log.lengths().get(&name).map_or(0, |&now| now.min(length));
        let (start, mut end, mut piece) = (self.offset, self.offset, PIECE_BYTES);
        // A frame may be longer than a piece.
        while self.offset == start && end < length {
            (end, piece) = (length.min(start + piece), 4 * piece);
            for (range, batch) in batches(name, &cx.files.read(name, start..end)?) {
                self.offset = start + range.end;
                if name.kind == Kind::Log {
                    self.saved = self.saved.max(batch.marks.saved);
                }
            }
        }
        let damaged = self.offset == start && start < length;
        if damaged {
            replica.log.rescue(name, start, self.saved, cx)?;
            // The log was the only copy of these on the disk.
            replica.receipts.close(cx);
        }
        if damaged || self.offset >= length {
            self.files.pop_front();
            self.offset = 0;
        }
        Ok(!damaged)
    }
}
