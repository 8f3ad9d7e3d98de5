//! Does the heavy part of a backup: reads a stretch of a ledger's log or an image of a span, and stores that as objects.
//!
//! What it stores counts for nothing until the writer commits it. So a task may be lost, repeated or late at no cost but work.

mod image;
mod log;
mod task;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hence_wire::backup::Target;
use hence_wire::message::archive::{Archive, Outcome, Task, Work};
use hence_wire::{Address, Io, Machine, Message, Moment, Peer};
use image::ImageCopy;
use log::LogCopy;
use task::Copy;

use crate::failure::Failure;
use crate::format::{BackupId, Label};
use crate::reader::Objects;
use crate::storage::{OpenStorage, Storage};
use crate::uploads::Uploads;

/// A source that has lost its connection to the helper is told of it again after this long.
const OFFER_AGAIN: Duration = Duration::from_millis(200);
/// How often a task that waits for its uploads looks at them, and how often it says that it goes on.
const LOOK_AGAIN: Duration = Duration::from_millis(2);
const REPORT_AGAIN: Duration = Duration::from_millis(250);

/// Some tasks that are under way. It is a part of a machine.
#[derive(Default)]
pub(crate) struct Copier {
    /// By the task's id.
    copies: BTreeMap<u64, Copying>,
    reports: Vec<Report>,
}

struct Copying {
    source: Address,
    uploads: Uploads,
    copy: Box<dyn Copy>,
    held: Option<Held>,
    reported: Moment,
}

/// What waits for a task's uploads. The thread does not, so slow storage is not taken for a helper that hangs.
enum Held {
    Message(Box<Message>),
    Outcome(Outcome),
}

/// What has come of a task, or that it goes on.
pub(crate) struct Report {
    pub id: u64,
    pub source: Address,
    pub outcome: Result<Outcome, Failure>,
    /// With the last report. They have ended, but may have failed.
    pub uploads: Option<Uploads>,
}

impl Copier {
    pub fn begin(&mut self, task: &Task, storage: Arc<dyn Storage>, io: &mut dyn Io) {
        let label = Label { backup: BackupId(task.target.label), cluster: task.cluster };
        let copy: Box<dyn Copy> = match task.work {
            Work::Log(work) => Box::new(LogCopy::new(task, work, io.now())),
            Work::Image { span, snapshot, purpose } => {
                Box::new(ImageCopy::new(task, span, snapshot, purpose, io))
            }
        };
        let uploads = Uploads::new(Objects { storage, label }, task.time);
        self.copies
            .insert(task.id, Copying { source: task.source, uploads, copy, held: None, reported: io.now() });
    }

    pub fn cancel(&mut self, id: u64) {
        self.copies.remove(&id).into_iter().for_each(|it| it.uploads.discard());
    }

    pub fn receive(&mut self, message: Message, io: &mut dyn Io) {
        let expecting = self.copies.iter_mut().find(|(_, it)| it.held.is_none() && it.copy.expects(&message));
        if let Some((&id, copying)) = expecting {
            copying.held = Some(Held::Message(message.into()));
            self.release(id, io);
        }
    }

    pub fn lost(&mut self, peer: Peer) {
        let is_cut_off =
            |it: &Copying| Peer::At(it.source) == peer && !matches!(it.held, Some(Held::Outcome(_)));
        Vec::from_iter(self.copies.iter().filter(|(_, it)| is_cut_off(it)).map(|(&id, _)| id))
            .into_iter()
            .for_each(|id| self.report(id, Ok(Outcome::Silent)));
    }

    pub fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let mut due = Moment::NEVER;
        for id in Vec::from_iter(self.copies.keys().copied()) {
            self.release(id, io);
            let Some(copying) = self.copies.get_mut(&id) else { continue };
            if copying.held.is_none() {
                match copying.copy.poll(io) {
                    Ok(next) => due = due.min(next),
                    Err(outcome) => self.report(id, Ok(outcome)),
                }
                continue;
            }
            due = due.min(io.now() + LOOK_AGAIN);
            if io.now() >= copying.reported + REPORT_AGAIN {
                copying.reported = io.now();
                self.report(id, Ok(Outcome::Working));
            }
        }
        due
    }

    pub fn take_reports(&mut self) -> Vec<Report> {
        std::mem::take(&mut self.reports)
    }

    /// Goes on with what a task holds, as far as its uploads allow.
    fn release(&mut self, id: u64, io: &mut dyn Io) {
        let Copying { uploads, copy, held, .. } = self.copies.get_mut(&id).expect("the task is under way");
        match held.take() {
            Some(Held::Message(message)) if uploads.has_room() => {
                match copy.receive(*message, uploads, io).transpose() {
                    Some(Ok(outcome)) if has_objects(&outcome) => {
                        *held = Some(Held::Outcome(outcome));
                        self.release(id, io);
                    }
                    Some(outcome) => self.report(id, outcome),
                    None => {}
                }
            }
            Some(Held::Outcome(outcome)) if uploads.have_ended() => self.report(id, Ok(outcome)),
            waiting => *held = waiting,
        }
    }

    fn report(&mut self, id: u64, outcome: Result<Outcome, Failure>) {
        let (source, goes_on) = (self.copies[&id].source, matches!(outcome, Ok(Outcome::Working)));
        let mut uploads = if goes_on { None } else { self.copies.remove(&id).map(|it| it.uploads) };
        if let Some(useless) = uploads.take_if(|_| !outcome.as_ref().is_ok_and(has_objects)) {
            useless.discard();
        }
        self.reports.push(Report { id, source, outcome, uploads });
    }
}

fn has_objects(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Log(Ok(_)) | Outcome::Image(Ok(_)))
}

/// Runs beside a storage node's ledgers and store, and does the tasks that they pass on from the writer. So data goes from
/// each node straight to the backup. It blocks on the storage, so it needs a thread of its own.
pub struct Helper {
    /// When each source is next to be told that it is there.
    offers: BTreeMap<Address, Moment>,
    open: OpenStorage,
    opened: Option<(Target, Arc<dyn Storage>)>,
    copier: Copier,
    /// Why it last failed, so that this is logged once.
    failure: Option<String>,
}

impl Helper {
    /// The helper of the roles at these addresses.
    pub fn new(sources: impl IntoIterator<Item = Address>, open: OpenStorage) -> Helper {
        let offers = sources.into_iter().map(|source| (source, Moment(0))).collect();
        Helper { offers, open, opened: None, copier: Copier::default(), failure: None }
    }

    fn storage(&mut self, target: &Target) -> Result<Arc<dyn Storage>, Failure> {
        let known = self.opened.take().filter(|(known, _)| known == target);
        let opened = known.map_or_else(|| Ok((target.clone(), (self.open)(target)?)), Ok);
        Ok(self.opened.insert(opened.map_err(Failure::Unwritable)?).1.clone())
    }

    /// Rule 836. The writer hears of an object only once it is stored.
    fn send(&mut self, Report { id, source, outcome, uploads }: Report, io: &mut dyn Io) {
        let stored =
            outcome.and_then(|outcome| Ok((outcome, uploads.map_or(Ok(Vec::new()), Uploads::finish)?)));
        let (outcome, objects) = stored.unwrap_or_else(|failure| {
            if self.failure.replace(failure.to_string()) != self.failure {
                tracing::info!("this node leaves its part of the backup to the controllers, as {failure}");
            }
            (Outcome::NoHelper, Vec::new())
        });
        io.send(Peer::At(source), Archive::Outcome { id, outcome, objects }.into());
    }
}

impl Machine for Helper {
    fn receive(&mut self, _: Peer, message: Message, io: &mut dyn Io) {
        let task = match message {
            Message::Archive(Archive::Task(task)) => task,
            Message::Archive(Archive::Cancel(id)) => return self.copier.cancel(id),
            message => return self.copier.receive(message, io),
        };
        match self.storage(&task.target) {
            Ok(storage) => self.copier.begin(&task, storage, io),
            Err(why) => {
                self.send(Report { id: task.id, source: task.source, outcome: Err(why), uploads: None }, io)
            }
        }
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.copier.lost(peer);
        if let Peer::At(source) = peer {
            self.offers.entry(source).and_modify(|due| *due = io.now() + OFFER_AGAIN);
        }
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let now = io.now();
        for (&source, due) in self.offers.iter_mut().filter(|(_, due)| **due <= now) {
            io.send(Peer::At(source), Archive::Offer.into());
            *due = Moment::NEVER;
        }
        let due = self.copier.poll(io);
        self.copier.take_reports().into_iter().for_each(|report| self.send(report, io));
        self.offers.values().copied().fold(due, Moment::min)
    }
}
