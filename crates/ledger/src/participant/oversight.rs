//! What a participant tells operators and controllers, and the one command that it takes from them.

use std::io;

use hence_causal::Time;
use hence_wire::advice::{END_A_FORK, WAYS_ON};
use hence_wire::map::Epoch;
use hence_wire::message::control::{LedgerReport, Report};
use hence_wire::message::oversee::Description;

use super::{Duty, Participant};
use crate::context::Context;
use crate::expiry;
use crate::recovery::Recovery;

impl Participant {
    /// An operator says that the nodes which this epoch waits for will never come.
    pub fn force(&mut self, number: u64, cx: &mut Context) -> io::Result<()> {
        if self.epoch.is_none() && !self.has_diverged(cx) {
            // A registry that was restored from an old copy may have given the members' ids to other nodes.
            self.learn(&Epoch { members: Vec::new(), ..self.replica.entered.clone() }, cx)?;
        }
        let is_meant = |epoch: &Epoch| epoch.number == number || epoch.members.is_empty();
        let Some(epoch) = self.epoch.clone().filter(is_meant) else { return Ok(()) };
        if epoch.members.is_empty() && !matches!(self.duty, Duty::Sealed(_)) {
            self.duty = Duty::Sealed(Box::new(Recovery::new(&epoch, cx.now(), Vec::new())));
        }
        if let Duty::Sealed(recovery) = &mut self.duty {
            self.promises.sealed_for_good = true;
            recovery.force(cx.now());
        }
        Ok(())
    }

    pub fn describe(&mut self, cx: &Context) -> Description {
        let marks = self.replica.marks();
        Description {
            epoch: self.epoch.clone().unwrap_or_default(),
            whole: self.is_whole(cx),
            saved: marks.saved,
            horizon: marks.horizon,
        }
    }

    /// Adds to what the node tells the controllers, and returns its line for this ledger if any.
    pub fn report(&mut self, report: &mut Report, cx: &Context) -> Option<LedgerReport> {
        let ledger = cx.ledger;
        let mut closed = Time::ZERO;
        let claim = self.replica.fan_outs.claim(cx.now());
        report.claims.extend((claim > 0).then_some((ledger, claim)));
        report.waiting_for.extend(self.forgotten_epoch(cx).map(|epoch| {
            format!(
                "ledger {ledger} is at epoch {}, which the registry has lost; if that lasts, restart every ledger \
                 node and run `hence ledger recover {ledger}`",
                epoch.number
            )
        }));
        if let Duty::Sealed(recovery) = &mut self.duty {
            recovery.log_delay(&self.replica.entered, cx);
        }
        match &self.duty {
            Duty::Aside { .. } if self.has_diverged(cx) => report.waiting_for.push(format!(
                "ledger {ledger} has forked, and is stopped: it went on without writes that this disk knows of. \
                 {END_A_FORK}"
            )),
            Duty::Aside { .. } if self.epoch.is_none() => report.waiting_for.push(format!(
                "ledger {ledger} is at epoch {} on this disk, which the registry has not reached; if \
                 that was restored from an old copy, start every ledger node and run `hence ledger recover {ledger}`",
                self.replica.entered.number
            )),
            Duty::Aside { .. } | Duty::Learner { .. } | Duty::Candidate | Duty::JointMember => return None,
            Duty::Sealed(recovery) => report.waiting_for.extend(recovery.waiting_for(&self.replica.entered, cx)),
            Duty::Backing(_) | Duty::LeaderElect { .. } | Duty::Unsealing(_) => {}
            Duty::Leading(leader) => {
                closed = leader.closed;
                report.leading.push(leader.ownership.report(closed, &mut self.replica, cx));
                let mut gauge =
                    |name: &str, value| report.gauges.push((format!("ledger_{ledger}_{name}").into(), value));
                gauge("commit_seconds", leader.typical_round().as_secs_f64());
                gauge("followers", leader.publisher.followers() as f64);
                gauge("receipt_steps", self.replica.receipts.steps() as f64);
                report.waiting_for.extend(self.backfill.is_stuck().then(|| {
                    format!(
                        "ledger {ledger} needs records or receipts that no running node has; start its \
                         former members. If this lasts and no disk can read them, the ledger is lost: {WAYS_ON}"
                    )
                }));
            }
        }
        Some(LedgerReport {
            ledger,
            epoch: self.replica.log.epoch,
            closed,
            last: self.replica.log.last,
            whole: self.is_whole(cx),
            is_sealed: matches!(self.duty, Duty::Sealed(_)),
            refusal: self.refusal(cx),
            has_forked: self.has_diverged(cx)
                || matches!(&self.duty, Duty::Sealed(recovery) if recovery.epoch_check.has_forked()),
        })
    }

    /// Why it turns writes away, if it leads and does.
    fn refusal(&mut self, cx: &Context) -> Option<String> {
        if let Some(node) = self.leader()?.short_of_room().and_then(|node| cx.map.nodes.get(&node)) {
            return Some(format!("the disk of {} is full; make room on it, or add storage", node.name));
        }
        if cx.uplink.pulse().room != hence_wire::Room::Ample {
            return Some("the stores are full".into());
        }
        if !self.replica.has_all_receipts() {
            return Some("it is copying the receipts that it lacks".into());
        }
        let seconds = expiry::dates_repeat_for(&self.replica.marks().horizon, cx)?.as_secs() + 1;
        Some(format!(
            "for {seconds} s more, the wall clocks show dates that expired keys have had, so a UUIDv7 key dated \
             by them gets 410. Other keys work. Check whether the clocks have been set back"
        ))
    }

    pub(super) fn is_whole(&mut self, cx: &Context) -> bool {
        self.is_at_work() && self.replica.health(cx).whole
    }
}
