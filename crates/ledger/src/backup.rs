//! A backup syncs the leader's batches, and watches for them to stop.

use std::io;
use std::time::Duration;

use hence_causal::{Time, rules};
use hence_wire::map::NodeId;
use hence_wire::message::replicate::{Batch, Step};
use hence_wire::{Moment, Peer};

use crate::canvass::Canvass;
use crate::context::Context;
use crate::replica::Replica;

/// The longest that a leader goes without sending a batch.
pub fn batch_interval(cx: &Context) -> Duration {
    cx.map.settings.suspect_after / 3
}

/// The longest that a leader goes without a word. It speaks more often while writes are likely to depend on
/// it, which is while its log's `last` entry is recent.
pub fn heartbeat_interval(last: Time, cx: &Context) -> Duration {
    batch_interval(cx) / if cx.time().since(last) < cx.tuning.calm { 5 } else { 1 }
}

/// A connection that breaks is made again. This many losses in a row mean that nobody is there.
pub const LOSSES: u32 = 3;
/// How long a leader may give no verdict on any of the attempts that a backup keeps passing on.
const NO_VERDICT: Duration = Duration::from_millis(2500);
/// Nor may it let this many batches go by after the last of them. However slow commits are, a verdict takes fewer
/// (rule 174).
const NO_VERDICT_BATCHES: u32 = 5;
/// An executor tries each member in turn, a second apart. After a longer pause it has been served, or has given up.
const DETOURS_ENDED: Duration = Duration::from_secs(5);
/// Controllers that stop or start are missed or heard by all members within this time of one another.
const CUT_OFF_ALONE: Duration = Duration::from_secs(3);

pub fn acknowledge(leader: Peer, batch: Batch, replica: &mut Replica, cx: &mut Context) -> io::Result<()> {
    let epoch = batch.epoch;
    let new = batch.entries.iter().filter(|entry| entry.time() > replica.log.last);
    replica.fan_outs.count(new.flat_map(|entry| &entry.record.writes), cx.now());
    replica.extend(batch, cx)?;
    let (last, reserved) = (replica.log.last, replica.marks().reserved);
    cx.reply(leader, Step::Synced { epoch, last, reserved, health: replica.health(cx) });
    Ok(())
}

pub struct Backup {
    /// The connection that batches come on.
    leader: Option<Peer>,
    heard: Moment,
    /// How long the leader has said that it may be silent for, and `suspect_after` then. That counts until the setting is lowered.
    timeout: Option<(Duration, Duration)>,
    /// It has found the leader overdue since it last heard from it.
    is_overdue: bool,
    pub canvass: Canvass,
    /// Connections with the leader that have broken or failed since its last batch.
    losses: u32,
    /// When it passed on the first and the last of the attempts since the leader's last verdict. The last stays
    /// once they are far enough apart.
    unanswered: Option<(Moment, Moment)>,
    /// How many batches it has synced since that last one.
    batches: u32,
    /// Since when the controllers have answered this node, which could lead, and not the leader.
    cut_off_since: Option<Moment>,
}

impl Backup {
    pub fn new(now: Moment) -> Backup {
        Backup {
            leader: None,
            heard: now,
            timeout: None,
            is_overdue: false,
            canvass: Canvass::default(),
            losses: 0,
            unanswered: None,
            batches: 0,
            cut_off_since: None,
        }
    }

    pub fn sync(
        &mut self,
        from: Peer,
        batch: Batch,
        replica: &mut Replica,
        cx: &mut Context,
    ) -> io::Result<()> {
        acknowledge(from, batch, replica, cx)?;
        *self = Backup {
            leader: Some(from),
            heard: cx.now(),
            is_overdue: false,
            canvass: Canvass::default(),
            losses: 0,
            batches: self.batches.saturating_add(1),
            ..*self
        };
        Ok(())
    }

    /// Takes the leader's word for how long it may now be silent.
    pub fn expect_within(&mut self, timeout: Duration, cx: &Context) {
        self.heard = cx.now();
        (self.is_overdue, self.canvass) = (false, Canvass::default());
        self.timeout = Some((timeout, cx.map.settings.suspect_after));
    }

    /// Calls the leader back, to tell a broken connection from a dead process.
    pub fn lost(&mut self, peer: Peer, leader: NodeId, cx: &mut Context) {
        if self.leader == Some(peer) || cx.peer(leader) == Some(peer) {
            self.losses = self.losses.saturating_add(1);
            if !self.leader_is_gone() {
                cx.send(leader, Step::Probe);
            }
        }
    }

    /// Notes that it has passed an attempt on to the leader. One that `was_deaf` before gets no second long trial.
    pub fn passed_on(&mut self, now: Moment, was_deaf: bool) {
        let run = self.unanswered.filter(|&(_, last)| now.since(last) < DETOURS_ENDED);
        if run.is_none_or(|(first, last)| last.since(first) < NO_VERDICT) {
            let began =
                if was_deaf { Moment(now.0.saturating_sub(NO_VERDICT.as_micros() as u64)) } else { now };
            self.unanswered = Some((run.map_or(began, |(first, _)| first), now));
            self.batches = 0;
        }
    }

    pub fn heard_a_verdict(&mut self) {
        self.unanswered = None;
    }

    /// Whether attempts reach the leader neither from their executors nor from here.
    pub fn leader_is_deaf(&self) -> bool {
        self.unanswered.is_some_and(|(first, last)| last.since(first) >= NO_VERDICT)
            && self.batches >= NO_VERDICT_BATCHES
    }

    pub fn note_cut_off(&mut self, is_leader_alone: bool, now: Moment) {
        self.cut_off_since = is_leader_alone.then(|| self.cut_off_since.unwrap_or(now));
    }

    /// A leader that hears no controller learns of no trim, room or date, and can make no move.
    pub fn leader_is_cut_off(&self, now: Moment) -> bool {
        self.cut_off_since.is_some_and(|since| now.since(since) >= CUT_OFF_ALONE) && rules::holds(191)
    }

    pub fn leader_is_gone(&self) -> bool {
        self.losses >= LOSSES
    }

    /// Whether it has nothing against the leader but its silence.
    pub fn leader_is_only_late(&self, now: Moment) -> bool {
        !(self.leader_is_gone() || self.leader_is_deaf() || self.leader_is_cut_off(now))
    }

    /// When to give up on the leader. `default` holds until the leader has named a timeout.
    ///
    /// A backup that is itself that late has been frozen, perhaps with the leader, and begins its wait again (rule 231).
    pub fn deadline(&mut self, default: Duration, cx: &Context) -> Moment {
        let (now, deadline) = (cx.now(), self.end_of_wait(default, cx));
        if now >= deadline && !std::mem::replace(&mut self.is_overdue, true) && now.since(deadline) > default
        {
            self.heard = now;
        }
        self.end_of_wait(default, cx)
    }

    fn end_of_wait(&self, default: Duration, cx: &Context) -> Moment {
        let timeout = self.timeout.filter(|&(_, setting)| setting <= cx.map.settings.suspect_after);
        let silence = match timeout.map(|(timeout, _)| timeout) {
            _ if self.leader_is_gone() || self.leader_is_cut_off(self.heard) => self.heard,
            Some(timeout) if self.losses == 0 => self.heard + timeout,
            // A heartbeat may have been lost with the connection.
            timeout => self.heard + batch_interval(cx) + timeout.unwrap_or(default),
        };
        // The earlier attempts may only have been lost with a connection, so the last has its chance too.
        let deafness = self.unanswered.filter(|_| self.leader_is_deaf()).map(|(_, last)| last + default);
        silence.min(deafness.unwrap_or(Moment::NEVER))
    }
}
