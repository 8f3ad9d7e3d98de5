//! Hands each task to the helper on its source's node, or else does it in the writer's own process.
//!
//! A helper may be absent, stuck, or unable to reach the storage, as when only controllers mount a folder. It is then
//! left alone for a while. The task that showed this ends as [`Outcome::NoHelper`], and its owner begins another.
//! The same goes for one whose objects the writer cannot find, as when its node has a copy of the backup at the same path.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_wire::backup::Target;
use hence_wire::message::archive::{Archive, Outcome, Task, Work};
use hence_wire::{Address, Io, Message, Moment, Peer};

use crate::copier::{Copier, Report};
use crate::failure::Failure;
use crate::uploads::Uploads;

/// How much longer than its source a helper may be silent. It stores an object meanwhile.
const HELPER_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_PATIENCE: Duration = Duration::from_secs(30);
const LEFT_ALONE_FOR: Duration = Duration::from_secs(10);
/// More would hold up the writer's commits.
const MAX_OWN_IMAGES: usize = 1;

pub struct Tasks {
    target: Target,
    object_bytes: usize,
    /// Slow storage makes every timeout longer by this.
    pub slack: Duration,
    /// Helpers get this much longer for images, as some that were given up have turned out to be merely slow.
    patience: Duration,
    own: Copier,
    /// What helpers have said since the last turn.
    unchecked: Vec<Word>,
    open: BTreeMap<u64, Open>,
    /// The sources whose helpers are not to be asked, and until when.
    unhelped: BTreeMap<Address, Moment>,
    /// The last image that each source's helper was too silent about, and when it had spoken of that.
    given_up: BTreeMap<Address, (u64, Moment)>,
    outcomes: Vec<(u64, Outcome)>,
}

struct Word {
    id: u64,
    outcome: Outcome,
    objects: Vec<String>,
    find_objects: Box<dyn FnOnce() -> crate::Result<()>>,
}

struct Open {
    began: Moment,
    source: Address,
    is_image: bool,
    timeout: Duration,
    /// When a helper last spoke of it, or was given it. `None` if it is done here.
    heard: Option<Moment>,
}

impl Tasks {
    pub fn new(target: Target, object_bytes: usize) -> Tasks {
        let (slack, patience, own, unchecked, open, unhelped, given_up, outcomes) = Default::default();
        Tasks { target, object_bytes, slack, patience, own, unchecked, open, unhelped, given_up, outcomes }
    }

    /// When the oldest of the images that are under way was begun.
    pub fn imaging_since(&self) -> Option<Moment> {
        self.open.values().filter(|open| open.is_image).map(|open| open.began).min()
    }

    /// Each store gives one image at a time.
    pub fn may_take_image(&self, store: Address) -> bool {
        let images = || self.open.values().filter(|open| open.is_image);
        images().all(|open| open.source != store)
            && (!self.unhelped.contains_key(&store)
                || images().filter(|it| it.heard.is_none()).count() < MAX_OWN_IMAGES)
    }

    /// Returns its id. The `source` may be silent for up to `timeout`.
    pub fn begin(
        &mut self,
        work: Work,
        source: Address,
        timeout: Duration,
        uploads: &Uploads,
        io: &mut dyn Io,
    ) -> u64 {
        let (id, time, timeout) = (io.random(), uploads.time, timeout + self.slack);
        let (target, cluster) = (self.target.clone(), uploads.objects.label.cluster);
        let task = Task { id, work, source, target, cluster, time, object_bytes: self.object_bytes, timeout };
        let is_trivial = matches!(work, Work::Log(log) if log.stretch.is_empty());
        let heard = (!is_trivial && !self.unhelped.contains_key(&source)).then(|| io.now());
        match heard {
            Some(_) => io.send(Peer::At(source), Archive::Task(Box::new(task)).into()),
            None => self.own.begin(&task, uploads.objects.storage.clone(), io),
        }
        self.open.insert(
            id,
            Open { began: io.now(), source, is_image: matches!(work, Work::Image { .. }), timeout, heard },
        );
        id
    }

    /// Nothing more is heard of it.
    pub fn cancel(&mut self, id: u64, io: &mut dyn Io) {
        match self.open.remove(&id) {
            Some(Open { source, heard: Some(_), .. }) => {
                io.send(Peer::At(source), Archive::Cancel(id).into())
            }
            _ => self.own.cancel(id),
        }
    }

    pub fn close(mut self, io: &mut dyn Io) {
        Vec::from_iter(self.open.keys().copied()).into_iter().for_each(|id| self.cancel(id, io));
    }

    pub fn receive(&mut self, message: Message, uploads: &Uploads, io: &mut dyn Io) {
        let Message::Archive(Archive::Outcome { id, outcome, objects }) = message else {
            return self.own.receive(message, io);
        };
        if !self.open.contains_key(&id) {
            if let Some((_, heard)) = self.given_up.values().find(|(given_up, _)| *given_up == id) {
                self.patience = self.patience.max(2 * io.now().since(*heard)).min(MAX_PATIENCE);
            }
            // It was given up. If they stay, they expire in their time.
            _ = uploads.objects.storage.remove_all(&objects);
            return;
        }
        let find_objects = Box::new(uploads.objects.begin_find(&objects));
        self.unchecked.push(Word { id, outcome, objects, find_objects });
    }

    pub fn lost(&mut self, peer: Peer, now: Moment) {
        self.own.lost(peer);
        self.end_where(|open| open.heard.is_some() && Peer::At(open.source) == peer, Outcome::Silent, now);
    }

    /// Adds the objects of tasks that have ended to `uploads`. Returns when it next needs a turn.
    pub fn poll(&mut self, uploads: &mut Uploads, io: &mut dyn Io) -> Result<Moment, Failure> {
        for Word { id, outcome, objects, find_objects } in std::mem::take(&mut self.unchecked) {
            if find_objects().is_ok() {
                uploads.names.extend(objects);
                self.note(id, outcome, io.now());
            } else {
                self.note(id, Outcome::NoHelper, io.now());
            }
        }
        let (due, now) = (self.own.poll(io), io.now());
        for Report { id, outcome, uploads: own, .. } in self.own.take_reports() {
            own.into_iter().for_each(|own| uploads.adopt(own));
            self.note(id, outcome?, now);
        }
        let patience = self.patience;
        let deadline = |open: &Open| {
            let timeout =
                open.timeout + HELPER_TIMEOUT + if open.is_image { patience } else { Duration::ZERO };
            open.heard.map_or(Moment::NEVER, |heard| heard + timeout)
        };
        for (&id, open) in self.open.iter().filter(|(_, open)| open.is_image && now >= deadline(open)) {
            self.given_up.extend(open.heard.map(|heard| (open.source, (id, heard))));
        }
        self.end_where(|open| now >= deadline(open), Outcome::NoHelper, now);
        self.unhelped.retain(|_, until| now < *until);
        Ok(if self.outcomes.is_empty() {
            self.open.values().map(deadline).fold(due, Moment::min)
        } else {
            now
        })
    }

    /// What has been heard of each task, in order.
    pub fn take_outcomes(&mut self) -> Vec<(u64, Outcome)> {
        std::mem::take(&mut self.outcomes)
    }

    fn end_where(&mut self, has_ended: impl Fn(&Open) -> bool, outcome: Outcome, now: Moment) {
        let ended = Vec::from_iter(self.open.iter().filter(|(_, open)| has_ended(open)).map(|(&id, _)| id));
        ended.into_iter().for_each(|id| self.note(id, outcome.clone(), now));
    }

    fn note(&mut self, id: u64, outcome: Outcome, now: Moment) {
        let Some(open) = self.open.remove(&id) else { return };
        match outcome {
            Outcome::Working => _ = self.open.insert(id, Open { heard: open.heard.and(Some(now)), ..open }),
            Outcome::NoHelper => _ = self.unhelped.insert(open.source, now + LEFT_ALONE_FOR),
            _ => {}
        }
        self.outcomes.push((id, outcome));
    }
}
