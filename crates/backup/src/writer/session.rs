//! A writer at work: it brings the log, the images and the maps to one cut, and commits that.
//!
//! A cut is the highest of the leaders' clocks, and its date is from before any of them was read. So it holds every
//! write that was acknowledged by its date.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Time, rules};
use hence_wire::backup::{Progress, Target};
use hence_wire::map::Map;
use hence_wire::message::archive::Bulk;
use hence_wire::message::invoke::Invoke;
use hence_wire::message::survey::Purpose;
use hence_wire::{Io, Message, Moment, Peer};

use super::catalog::Catalog;
use super::controllers::Controllers;
use super::expiry::Expiry;
use super::images::Images;
use super::import::ImportCopy;
use super::maps::{Change, Maps};
use super::tail::Tail;
use super::tasks::Tasks;
use super::tuning::{Tuning, next_tick};
use crate::failure::Failure;
use crate::format::{BackupId, Commit, ImageIndex, Label, Point, Prepared, ReceiptIndex, SavedMap, Window};
use crate::storage::Storage;

/// A session that has got nowhere for this long gives up. Another node's writer may reach what this one cannot.
const LOG_TIMEOUT: Duration = Duration::from_secs(3);
const IMAGES_TIMEOUT: Duration = Duration::from_secs(60);
/// After a step of condensing it rests for this many times as long, so that new writes come first.
const CONDENSING_REST: u32 = 3;

pub struct Session {
    pub target: Target,
    tuning: Tuning,
    catalog: Catalog,
    log_start: Time,
    tasks: Tasks,
    tails: Vec<Tail>,
    images: Images,
    import: Option<ImportCopy>,
    maps: Maps,
    expiry: Expiry,
    condensing_due: Moment,
    /// The end of the next commit, once that has been chosen, and when it is to be.
    cut: Option<Point>,
    cut_due: Moment,
    /// The moments of that cut, and of the last that it has committed.
    cut_moment: Moment,
    head_moment: Option<Moment>,
    /// When it last opened or committed.
    pub moved: Moment,
}

impl Session {
    /// Goes on from the last commit, if there is one.
    pub fn open(
        storage: Arc<dyn Storage>,
        target: &Target,
        tuning: Tuning,
        controllers: &Controllers,
        io: &mut dyn Io,
    ) -> Result<Session, Failure> {
        let map = controllers.map();
        let label = Label { backup: BackupId(target.label), cluster: Label::cluster_of(map) };
        let catalog = Catalog::open(storage, label)?;
        let last = catalog.draft();
        let index = catalog.objects.get_or_default(last.images.as_ref())?;
        let saved = last.maps.last().map(|(_, link)| catalog.objects.get::<SavedMap>(link)).transpose()?;
        let now = io.now();
        let tail = |(ledger, part)| Tail::new(ledger, last.log_start, now).resuming(part, last.end.time);
        let open =
            |it: Prepared| ImportCopy::open(it.import, it.images, &catalog.objects, target.renew_after, now);
        let import = last.prepared.map(open).transpose()?;
        let mut session = Session {
            target: target.clone(),
            tuning,
            catalog,
            log_start: last.log_start,
            tasks: Tasks::new(target.clone(), tuning.object_bytes),
            tails: (0..).zip(&last.ledgers).map(tail).collect(),
            images: Images::new(Purpose::Copy, index, target.renew_after, now),
            import,
            maps: saved.map(Maps::from).unwrap_or_default(),
            expiry: Expiry::default(),
            condensing_due: now,
            cut: None,
            cut_due: now,
            cut_moment: now,
            head_moment: None,
            moved: now,
        };
        session.adopt(controllers);
        if session.catalog.last().is_none() {
            session.start_log(controllers, now);
        }
        Ok(session)
    }

    /// Begins the log from now, with the receipts that the ledgers hold and new images.
    fn start_log(&mut self, controllers: &Controllers, now: Moment) {
        self.log_start = controllers.frontier.max(self.after_head());
        let ledgers = 0..controllers.map().followed_ledgers();
        self.tails = ledgers.map(|ledger| Tail::new(ledger, self.log_start, now)).collect();
        self.images = Images::new(Purpose::Copy, ImageIndex::default(), self.target.renew_after, now);
        self.import = None;
        self.cut = None;
    }

    /// Begins to copy the ledgers that others have moved keys to. They have no record up to the last commit, which would
    /// else have had them.
    fn add_tails(&mut self, now: Moment) {
        let needed = self.tails.iter().map(|tail| tail.ledgers).max().filter(|_| rules::holds(744));
        for ledger in self.tails.len() as u16..needed.unwrap_or(0) {
            let tail = Tail::new(ledger, self.log_start, now);
            self.tails.push(match self.catalog.last().filter(|last| last.log_start == self.log_start) {
                Some(last) => tail.resuming(&Default::default(), last.end.time),
                None => tail,
            });
        }
    }

    /// The first time of which the backup says nothing.
    fn after_head(&self) -> Time {
        Time(self.catalog.last().map_or(0, |last| last.end.time.0) + 1)
    }

    /// Makes the next commit due.
    pub fn hurry(&mut self, now: Moment) {
        self.cut_due = self.cut_due.min(now);
        self.tails.iter_mut().for_each(|tail| tail.hurry(now));
    }

    /// See [`Tasks::imaging_since`].
    pub fn imaging_since(&self) -> Option<Moment> {
        self.tasks.imaging_since()
    }

    /// See [`Catalog::note_fork`].
    pub fn note_fork(&self, date: Time) -> Result<(), Failure> {
        self.catalog.note_fork(date.as_millis())
    }

    pub fn close(self, io: &mut dyn Io) {
        self.tasks.close(io);
        self.catalog.uploads.discard();
    }

    /// Takes the maps that are new to it. Another writer may have saved a later one than some that its node has heard of.
    pub fn adopt(&mut self, controllers: &Controllers) {
        let after_head = self.after_head();
        for change in controllers.changes.lock().since(after_head, self.maps.adopted) {
            self.maps.adopt(Change { from: change.from.max(after_head), ..change });
        }
    }

    pub fn receive(&mut self, message: Message, io: &mut dyn Io) -> Result<(), Failure> {
        match message {
            Message::Invoke(Invoke::Code(id, bundle)) => {
                return self.maps.receive(id, bundle.as_deref(), &mut self.catalog.uploads, io);
            }
            message => self.tasks.receive(message, &self.catalog.uploads, io),
        }
        Ok(())
    }

    pub fn lost(&mut self, peer: Peer, now: Moment) {
        self.tasks.lost(peer, now);
    }

    /// Gives what has come of each task to its owner.
    fn hear_tasks(&mut self, io: &mut dyn Io) -> Result<(), Failure> {
        self.tasks.poll(&mut self.catalog.uploads, io)?;
        for (id, outcome) in self.tasks.take_outcomes() {
            if let Some(tail) = self.tails.iter_mut().find(|tail| tail.has_task(id)) {
                tail.hear(outcome, io.now())?;
                self.add_tails(io.now());
                continue;
            }
            let of_import = self.import.as_mut().map(|it| &mut it.images).filter(|it| it.has_task(id));
            if of_import.unwrap_or(&mut self.images).hear(id, outcome, io.now()) {
                self.cut_due = self.cut_due.min(io.now());
            }
        }
        Ok(())
    }

    /// Asks for what is due. All timeouts are longer by `slack`.
    pub fn poll(
        &mut self,
        controllers: &mut Controllers,
        slack: Duration,
        io: &mut dyn Io,
    ) -> Result<Moment, Failure> {
        self.tasks.slack = slack;
        self.hear_tasks(io)?;
        let now = io.now();
        if rules::holds(832) && self.catalog.last().is_some_and(|it| !it.is_in_history_of(controllers.map()))
        {
            return Err(Failure::Diverged);
        }
        // Until every ledger has answered, this may be a backup of another history.
        let is_checked = self.tails.iter().all(|tail| tail.is_broken || tail.reading.is_some());
        if is_checked && self.tails.iter().any(|tail| tail.is_broken) {
            self.catalog.close_log()?;
            self.start_log(controllers, now);
        }
        self.cut = self.cut.or_else(|| self.choose_cut(controllers, io));
        let limit = self.cut.map_or(controllers.frontier, |cut| cut.time);
        if limit > controllers.frontier && self.tails.iter().all(|tail| tail.position == limit) {
            controllers.frontier = limit;
            controllers.hurry();
        }
        let time = controllers.frontier.max(self.after_head()).max(self.log_start);
        self.catalog.uploads.time = time;
        self.check_progress(slack, now)?;
        self.follow_import(controllers.map(), now)?;

        let (map, tasks, uploads) = (controllers.map(), &mut self.tasks, &mut self.catalog.uploads);
        let mut due = Moment::NEVER;
        for tail in &mut self.tails {
            due = due.min(tail.poll(self.cut.map(|cut| cut.time), map, tasks, uploads, io));
        }
        if is_checked {
            if let Some(import) = self.import.as_mut().filter(|it| Some(it.id) == ImportCopy::wanted(map)) {
                due = due.min(import.images.poll(map, time, tasks, uploads, io));
            }
            due = due.min(self.images.poll(map, time, tasks, uploads, io));
            due = due.min(self.maps.poll(|| controllers.addresses(), io));
        }
        Ok(due.min(tasks.poll(uploads, io)?))
    }

    fn follow_import(&mut self, map: &Map, now: Moment) -> Result<(), Failure> {
        let head = self.catalog.last().map_or(Time::ZERO, |last| last.end.time);
        self.import.take_if(|import| import.is_obsolete(map, head, now));
        if let (None, Some(id)) = (&self.import, ImportCopy::wanted(map)) {
            self.import =
                Some(ImportCopy::open(id, None, &self.catalog.objects, self.target.renew_after, now)?);
        }
        Ok(())
    }

    /// The id of the import that it has all the rows of.
    fn copied_import(&self) -> Option<Time> {
        self.import.as_ref().filter(|import| import.images.is_complete()).map(|import| import.id)
    }

    fn choose_cut(&mut self, controllers: &Controllers, io: &dyn Io) -> Option<Point> {
        let (mut time, mut asked) =
            (controllers.frontier.max(self.after_head()).max(self.log_start), io.now());
        for tail in &self.tails {
            let reading = tail.reading.filter(|reading| reading.asked >= self.cut_due)?;
            time = time.max(reading.clock);
            asked = asked.min(reading.asked);
        }
        self.cut_due = next_tick(io.now(), self.tuning.interval);
        self.cut_moment = asked;
        Some(Point { time, date_ms: (controllers.date(io) - io.now().since(asked)).as_millis() })
    }

    fn check_progress(&self, slack: Duration, now: Moment) -> Result<(), Failure> {
        let is_late =
            |moved: Moment| now.since(moved.max(self.moved)) > self.tuning.interval + LOG_TIMEOUT + slack;
        let is_awaited = |tail: &&Tail| match self.cut {
            Some(cut) => tail.position < cut.time,
            None => tail.reading.is_none_or(|reading| reading.asked < self.cut_due),
        };
        // Each store gives one image at a time, and an import's come first.
        let copying = self.import.iter().filter(|it| !it.images.is_complete());
        let imaged = copying.map(|it| it.images.moved).fold(self.images.moved, Moment::max);
        match self.tails.iter().filter(is_awaited).min_by_key(|tail| (tail.is_broken, tail.moved)) {
            Some(tail) if is_late(tail.moved) => Err(Failure::NoLog(tail.ledger)),
            None if is_late(self.maps.moved) && self.tails.iter().all(|tail| is_late(tail.moved)) => {
                Err(Failure::NoMap)
            }
            _ if now.since(imaged) > IMAGES_TIMEOUT + slack => Err(Failure::NoRows),
            _ => Ok(()),
        }
    }

    /// Commits the cut, if all is there for that.
    pub fn commit(
        &mut self,
        controllers: &Controllers,
        io: &mut dyn Io,
    ) -> Result<Option<Progress>, Failure> {
        let is_ready = |cut: &mut Point| {
            self.tails.iter().all(|tail| tail.position == cut.time)
                && controllers.has_confirmed(cut.time)
                && self.maps.is_ready(cut.time)
        };
        let Some(end) = self.cut.take_if(is_ready) else { return Ok(None) };
        let draft = self.catalog.draft();
        let start = Some(controllers.map().starts.latest());
        let mut commit =
            self.complete(Commit { end, start, options: Some((&self.target).into()), ..draft.clone() }, io)?;
        let elapsed = self.head_moment.replace(self.cut_moment).map(|head| self.cut_moment.since(head));
        let is_steady = draft.previous.is_some() && commit.clocks.advance(draft.end, end, elapsed);
        commit.clocks.note_epochs(controllers.map().ledgers.iter().map(|it| it.number).sum(), end.time);
        let window = commit.window;
        commit.clocks.jumps.retain(|jump| window.is_some_and(|it| it.earliest.time <= jump.from.time));
        self.expiry
            .shorten(&mut commit, self.target.keep, || self.catalog.backup())
            .unwrap_or_else(warn_of_expiry);
        self.condense(&mut commit, io)?;
        let is_idle = is_steady
            && commit.condensed == draft.condensed
            && commit.ledgers.iter().all(|part| part.log.is_empty())
            && commit.window == window
            && commit.options == draft.options
            && commit.prepared == draft.prepared
            && (commit.start, commit.log_start, &commit.images, &commit.maps)
                == (draft.start, draft.log_start, &draft.images, &draft.maps);
        match (draft.is_restorable(), commit.is_restorable()) {
            _ if draft.previous.is_some() && commit.log_start != draft.log_start => tracing::warn!(
                "the ledgers did not hold their log until the backup had it, so the backup takes new images"
            ),
            (false, true) => tracing::info!("the backup has an image of every span, and is up to date"),
            (true, false) => tracing::info!("the backup needs new images before it can be restored to now"),
            _ => {}
        }
        let progress = Progress {
            head: end.time,
            map: self.maps.saved_through(),
            window_ms: commit.window.map(|it| (it.earliest.date_ms, it.latest.date_ms)),
            latest: commit.window.map_or(Time::ZERO, |it| it.latest.time),
            imaged: self.images.share(),
            import: self.import.as_ref().map(|it| (it.id, it.share())),
        };
        if is_idle { self.catalog.extend_to(end) } else { self.catalog.append(commit) }?;
        Ok(Some(progress))
    }

    fn condense(&mut self, next: &mut Commit, io: &mut dyn Io) -> Result<(), Failure> {
        let (began, limit) = (io.now(), self.expiry.unneeded);
        let is_due = next.data_expired() < limit && began >= self.condensing_due;
        let Some(backup) = is_due.then(|| self.catalog.backup()).flatten() else { return Ok(()) };
        match super::condense::step(
            next,
            limit,
            &backup,
            self.tuning.object_bytes,
            &mut self.catalog.uploads,
            io,
        ) {
            Err(Failure::Unreadable(error)) => {
                warn_of_expiry(error);
                self.expiry.unneeded = Time::ZERO;
            }
            outcome => outcome?,
        }
        self.condensing_due = io.now() + CONDENSING_REST * io.now().since(began);
        Ok(())
    }

    /// Follows each commit, and removes some of what has expired.
    pub fn sweep(&mut self, io: &dyn Io) {
        let last = self.catalog.last().expect("a sweep follows a commit");
        self.expiry
            .sweep(last, &self.catalog.objects, || self.catalog.backup())
            .unwrap_or_else(warn_of_expiry);
        self.moved = io.now();
    }

    /// Stores all that has come up to the end of a draft, and adds it to that.
    fn complete(&mut self, mut commit: Commit, io: &mut dyn Io) -> Result<Commit, Failure> {
        let copied_import = self.copied_import();
        let (uploads, end) = (&mut self.catalog.uploads, commit.end);
        commit.ledgers = self.tails.iter_mut().map(Tail::take_part).collect();
        if commit.log_start != self.log_start {
            let ledgers =
                self.tails.iter_mut().map(|tail| std::mem::take(&mut tail.early_receipts)).collect();
            commit.receipts = Some(uploads.put(&ReceiptIndex { ledgers }, io)?);
            commit.log_start = self.log_start;
            commit.after = self.log_start;
            commit.images_from = self.log_start;
            commit.images = None;
        }
        commit.prepared = self.import.as_mut().map(|it| it.take(end.time, uploads, io)).transpose()?;
        let logged_from = commit.images_from.max(commit.data_expired()).max(self.expiry.unneeded);
        commit.deletions.retain(|&(_, time)| time > commit.expired);
        for (time, bulk) in self.tails.iter_mut().flat_map(|tail| tail.bulk.drain(..)) {
            match bulk {
                Bulk::Import(id) if copied_import == Some(id) => {}
                Bulk::Deletion(through) if through >= logged_from && commit.imports.is_empty() => {
                    commit.deletions.push((through, time))
                }
                _ => commit.imports.push(time),
            }
        }
        commit.imports.retain(|_| rules::holds(553));
        commit.images_from = commit.imports.iter().copied().fold(commit.images_from, Time::max);
        if let Some(index) = self.images.take(commit.images_from, end.time) {
            commit.images = Some(uploads.put(index, io)?);
        }
        commit.maps.extend(self.maps.take(end.time, uploads, io)?);
        if self.images.is_complete() {
            commit.window =
                Some(Window { earliest: commit.window.map_or(end, |it| it.earliest), latest: end });
        }
        Ok(commit)
    }
}

/// A backup that cannot drop its old end must still go on.
fn warn_of_expiry(error: crate::Error) {
    tracing::warn!("old parts of the backup do not expire: {error}");
}
