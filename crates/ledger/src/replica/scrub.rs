//! Reading back from the disk what a restart would read, and mending it.
//!
//! The files are read and judged by a chore, a handful at a time. Chores are done in order, so a file
//! that the replica had when the chore was queued has been written by then, and is still there.
//! Only the mending, which is rare, is done on the serving thread.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, OnceLock};

use hence_causal::Time;

use super::Replica;
use super::files::Ticket;
use super::frames::{Kind, Name};
use super::log::batches;
use super::table::Table;
use crate::context::Context;
use crate::disk::Inspection;

/// What it costs to open a file, as so many bytes of it.
const OPENING_BYTES: u64 = 16 << 10;

/// One pass over the files that a replica had when it began.
pub struct Scrub {
    left: VecDeque<Subject>,
    handful: Vec<(Subject, Arc<OnceLock<Finding>>)>,
    /// No more files are added to a handful this large: other chores wait behind it.
    handful_bytes: u64,
    ticket: Ticket,
    /// As they were when the handful was begun.
    label_writes: u64,
    /// What a restart would know to be saved, having read this far.
    saved: Time,
    pub found_damage: bool,
}

#[derive(Clone, Copy)]
enum Subject {
    Label,
    Epoch,
    /// A segment or a copy.
    Batches(Name),
    /// By the end of its stretch.
    Table(Time, Name),
}

#[derive(Clone, Copy, Default)]
struct Finding {
    /// Where a restart might stop reading, if that is too soon.
    damaged_at: Option<u64>,
    saved: Time,
}

pub enum Progress {
    /// It has just asked for this many bytes to be read.
    Began(u64),
    Reading,
    Finished,
}

impl Scrub {
    pub fn new(replica: &Replica, handful_bytes: u64) -> Scrub {
        let batches = replica.log.lengths().keys().map(|&name| Subject::Batches(name));
        let tables = replica.receipts.tables().map(|(end, name)| Subject::Table(end, name));
        Scrub {
            left: batches.chain(tables).chain([Subject::Label, Subject::Epoch]).collect(),
            handful: Vec::new(),
            handful_bytes,
            ticket: Ticket::default(),
            label_writes: 0,
            saved: Time::ZERO,
            found_damage: false,
        }
    }

    /// Acts on the last handful if it has been read, or else begins the next.
    pub fn advance(&mut self, replica: &mut Replica, cx: &mut Context) -> io::Result<Progress> {
        if self.handful.is_empty() {
            return Ok(self.begin_handful(replica, cx));
        }
        if cx.files.is_done(self.ticket) {
            for (subject, finding) in std::mem::take(&mut self.handful) {
                self.act_on(subject, *finding.get().expect("the chore is done"), replica, cx)?;
            }
        }
        Ok(if self.handful.is_empty() && self.left.is_empty() {
            Progress::Finished
        } else {
            Progress::Reading
        })
    }

    fn begin_handful(&mut self, replica: &Replica, cx: &mut Context) -> Progress {
        let (mut inspections, mut bytes) = (Vec::new(), 0);
        while bytes < self.handful_bytes
            && let Some(subject) = self.left.pop_front()
        {
            let finding = Arc::new(OnceLock::new());
            if let Some((inspection, size)) = subject.inspection(finding.clone(), replica, cx) {
                bytes += OPENING_BYTES + size;
                inspections.push(inspection);
                self.handful.push((subject, finding));
            }
        }
        (self.ticket, self.label_writes) = (cx.files.inspect(inspections), cx.files.label_writes);
        Progress::Began(bytes)
    }

    fn act_on(
        &mut self,
        subject: Subject,
        finding: Finding,
        replica: &mut Replica,
        cx: &mut Context,
    ) -> io::Result<()> {
        self.saved = self.saved.max(finding.saved);
        let Some(at) = finding.damaged_at else { return Ok(()) };
        match subject {
            Subject::Label if self.label_writes == cx.files.label_writes => {
                cx.files.replace_damaged_label()?
            }
            Subject::Epoch => {
                cx.files.set_epoch_aside(cx.ledger);
                replica.write_epoch(cx);
            }
            Subject::Batches(name) if replica.log.lengths().get(&name).is_some_and(|&length| at < length) => {
                replica.log.rescue(name, at, self.saved, cx)?;
                // The log was the only copy of these on the disk.
                replica.receipts.close(cx);
            }
            Subject::Table(end, name) if replica.receipts.size_of(end, name).is_some() => {
                replica.receipts.rescue(end, cx)?;
            }
            // It has gone or been written again meanwhile, or another pass has mended it.
            Subject::Label | Subject::Batches(_) | Subject::Table(..) => return Ok(()),
        }
        (self.found_damage, replica.last_copy) = (true, cx.files.last_ticket());
        Ok(())
    }
}

impl Subject {
    /// How to judge it, and about how large it is. `None` if it has gone since the pass began.
    fn inspection(
        self,
        finding: Arc<OnceLock<Finding>>,
        replica: &Replica,
        cx: &Context,
    ) -> Option<(Inspection, u64)> {
        let tell = move |found| _ = finding.set(found);
        let whole = |sound: bool| Finding { damaged_at: (!sound).then_some(0), ..Finding::default() };
        Some(match self {
            Subject::Label => (cx.files.label_inspection(move |sound| tell(whole(sound))), 0),
            Subject::Epoch => (cx.files.epoch_inspection(cx.ledger, move |sound| tell(whole(sound)))?, 0),
            Subject::Batches(name) => {
                let length = *replica.log.lengths().get(&name)?;
                (Inspection::new(name, length, move |bytes| tell(judge_batches(name, length, bytes))), length)
            }
            Subject::Table(end, name) => {
                let judge = move |bytes: &[u8]| tell(whole(Table::is_readable(name, bytes)));
                (Inspection::new(name, u64::MAX, judge), replica.receipts.size_of(end, name)?)
            }
        })
    }
}

fn judge_batches(name: Name, length: u64, bytes: &[u8]) -> Finding {
    let last = batches(name, bytes).last();
    let end = last.as_ref().map_or(0, |(range, _)| range.end);
    Finding {
        damaged_at: (end < length).then_some(end),
        saved: last.filter(|_| name.kind == Kind::Log).map_or(Time::ZERO, |(_, batch)| batch.marks.saved),
    }
}
