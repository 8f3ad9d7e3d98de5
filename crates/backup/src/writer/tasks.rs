//! Hands each task to the helper on its source's node, or else does it in the writer's own process.
//!
//! A helper may be absent, stuck, or unable to reach the storage, as when only controllers mount a folder. It is then
//! left alone for a while. The task that showed this ends as [`Outcome::NoHelper`], and its owner begins another.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_wire::backup::Target;
use hence_wire::message::archive::{Archive, Outcome, Task, Work};
use hence_wire::{Address, Io, Message, Moment, Peer};

use super::Failure;
use crate::copier::{Copier, Report, Uploads};

/// How much longer than its source a helper may be silent. It stores an object meanwhile.
const HELPER_TIMEOUT: Duration = Duration::from_millis(1500);
const LEFT_ALONE_FOR: Duration = Duration::from_secs(10);
/// More would hold up the writer's commits.
const MAX_OWN_IMAGES: usize = 1;

pub struct Tasks {
    target: Target,
    object_bytes: usize,
    /// Slow storage makes every timeout longer by this.
    pub slack: Duration,
    own: Copier,
    open: BTreeMap<u64, Open>,
    /// The sources whose helpers are not to be asked, and until when.
    unhelped: BTreeMap<Address, Moment>,
    outcomes: Vec<(u64, Outcome)>,
}

struct Open {
    source: Address,
    is_image: bool,
    timeout: Duration,
    /// When a helper last spoke of it, or was given it. `None` if it is done here.
    heard: Option<Moment>,
}

impl Tasks {
    pub fn new(target: Target, object_bytes: usize) -> Tasks {
        let (slack, own, open, unhelped, outcomes) = Default::default();
        Tasks { target, object_bytes, slack, own, open, unhelped, outcomes }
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
        self.open.insert(id, Open { source, is_image: matches!(work, Work::Image { .. }), timeout, heard });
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

    /// The objects that helpers have stored are added to `uploads`.
    pub fn receive(&mut self, message: Message, uploads: &mut Uploads, io: &mut dyn Io) {
        let Message::Archive(Archive::Outcome { id, outcome, objects }) = message else {
            return self.own.receive(message, io);
        };
        if !self.open.contains_key(&id) {
            // It was given up. If they stay, they expire in their time.
            _ = uploads.objects.storage.remove_all(&objects);
            return;
        }
        uploads.names.extend(objects);
        self.note(id, outcome, io.now());
    }

    pub fn lost(&mut self, peer: Peer, now: Moment) {
        self.own.lost(peer);
        self.end_where(|open| open.heard.is_some() && Peer::At(open.source) == peer, Outcome::Silent, now);
    }

    /// Returns when it next needs a turn.
    pub fn poll(&mut self, uploads: &mut Uploads, io: &mut dyn Io) -> Result<Moment, Failure> {
        let (due, now) = (self.own.poll(io), io.now());
        for Report { id, outcome, uploads: own, .. } in self.own.take_reports() {
            own.into_iter().for_each(|own| uploads.adopt(own));
            self.note(id, outcome?, now);
        }
        let deadline =
            |open: &Open| open.heard.map_or(Moment::NEVER, |heard| heard + open.timeout + HELPER_TIMEOUT);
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
