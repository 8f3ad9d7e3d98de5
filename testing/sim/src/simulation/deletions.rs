//! Rows are lost in a cluster with no backup, under load, and `hence storage delete` deletes their ids.
//!
//! It comes after the rest of a seed has been checked. Only what no disk can give may be listed as lost. Every checker
//! then judges the run again, with the deletion as one more write.

use std::sync::Arc;

use hence_causal::{Time, View};
use hence_lattice::Write;
use hence_store::Lost;
use hence_wire::Message;
use hence_wire::map::Role;
use hence_wire::message::append::{Append, Attempt, Claim, Issued, Purpose, Verdict};
use hence_wire::message::archive::{Archive, Held};
use hence_wire::message::replicate::{Part, Stretch};

use super::{AFTERMATH, LOOK_EVERY, Simulation, TO_CONVERGE, TO_REPAIR};
use crate::history::IMPORTS;
use crate::{Failure, check};

impl Simulation {
    pub(super) fn lose_rows_and_delete_them(&mut self) -> Result<(), Failure> {
        self.cluster.restore_all();
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;
        self.pass(AFTERMATH);
        self.workload.start(self.now());
        let length = self.random.millis(100..2500);
        self.pass(length);
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;

        // Three stores or more are damaged alike, or all but one of some range's.
        let mut harmed = self.cluster.nodes_with(Role::Store);
        self.random.shuffle(&mut harmed);
        let spared = harmed.split_off(harmed.len() - self.random.pick(&[0, 0, 1, 2]));
        let is_spared = |&id: &_| self.cluster.node_with_id(id).is_some_and(|it| spared.contains(&it));
        let mut sound = self.cluster.map().ranges;
        sound.retain(|range| range.replicas.iter().any(is_spared));
        self.damage_a_value(&harmed);
        if self.random.one_in(2) {
            self.wait(AFTERMATH);
            self.disturb(|this| drop(this.delete_lost()));
        }
        self.delete_all_damage()?;
        let deletions = self.cluster.history.borrow().deletions.clone();
        if let Some(range) =
            sound.iter().find(|range| deletions.values().any(|(it, _)| it.overlaps(range.span)))
        {
            return Err(Failure::new(
                "durability",
                format!("{range:?} had a good copy, and was listed as lost"),
            ));
        }
        if self.random.one_in(2) {
            self.disturb(|this| drop(this.delete_what_is_back()));
        }

        self.pass(AFTERMATH);
        self.workload.stop();
        let deadline = self.now() + TO_REPAIR;
        self.await_until(self.now() + TO_CONVERGE, Self::is_answered)?;
        self.await_until(self.now() + TO_CONVERGE, Self::takes_writes)?;
        for _ in 0..2 {
            self.await_until(deadline, Self::is_settled)?;
            self.await_until(deadline, |this| this.verify(true))?;
            self.await_until(self.now() + TO_CONVERGE, Self::inspect)?;
            // Machines that were taken for lost come back, with what has been deleted.
            self.cluster.bring_back();
            self.wait(AFTERMATH);
        }
        check::all(&self.cluster.history.borrow())
    }

    /// Flips a bit of one value on each of these stores, and sometimes more.
    fn damage_a_value(&mut self, harmed: &[usize]) {
        let runs = Vec::from_iter(self.cluster.history.borrow().records.values().copied());
        let Some(run) = runs.get(self.random.below(runs.len())) else { return };
        let (value, is_wide) = (format!("{}.{}.", run.request, run.nonce), self.random.one_in(3));
        self.cluster.world.note(format_args!("a loss: {value} (and more: {is_wide}) on {harmed:?}"));
        for &node in harmed {
            let disks = self.cluster.nodes[node].disks.clone().expect("it stores");
            disks.store.corrupt_text(value.as_bytes());
            if is_wide {
                disks.store.corrupt(self.random.bits());
            }
            if self.random.one_in(2) {
                self.cluster.kill(node);
            }
        }
    }

    /// `verify` reads every row, and so finds what no client has come upon.
    fn delete_all_damage(&mut self) -> Result<(), Failure> {
        self.await_until(self.now() + 2 * TO_REPAIR, |this| {
            this.delete_lost()?;
            let status = this.status()?;
            let found = this.consult(hence_store::Verify::new(status), hence_store::Verify::outcome)?;
            if found.problems.is_empty() { this.is_settled() } else { Err(format!("{:?}", found.problems)) }
        })
    }

    /// Does what `hence storage lost | hence storage delete --spans -` does. Stores that are destroyed count as empty.
    fn delete_lost(&mut self) -> Result<(), String> {
        let (mut first, deadline) = (Lost::of(&self.status()?), self.now() + TO_REPAIR);
        let (status, spans) = loop {
            let status = self.status()?;
            let mut lost = Lost::of(&status);
            let is_gone =
                |&id: &_| self.cluster.node_with_id(id).is_none_or(|it| self.cluster.nodes[it].destroyed);
            if lost.unheard.iter().all(is_gone) && (first.recheck(&mut lost).is_none() || lost.is_empty()) {
                break (status, lost.told());
            } else if self.now() > deadline {
                return Err("the stores do not read their disks again".into());
            }
            self.wait(LOOK_EVERY);
        };
        if spans.is_empty() {
            return Ok(());
        }
        let write = match status.frontier.0.count_ones() % 2 {
            0 => Write::delete_spans(spans.iter().collect()),
            _ => Write::delete_spans_through(spans.iter().collect(), self.replayable_from()?),
        };
        let time = self.append(write, status.frontier)?;
        while Lost::left_by_deletion(&self.status()?, &spans, time).is_none() {
            if self.now() > deadline + TO_REPAIR {
                return Err("the stores do not empty what was deleted".into());
            }
            self.wait(LOOK_EVERY);
        }
        Ok(())
    }

    /// The time after which a deletion can spare all writes.
    fn replayable_from(&mut self) -> Result<Time, String> {
        let history = self.cluster.history.borrow();
        let imports = history.records.keys().filter(|it| it.ledger() == IMPORTS).map(|it| it.time());
        let mut from = history.deletions.values().map(|it| it.1).chain(imports).max().unwrap_or_default();
        drop(history);
        for ledger in 0..self.cluster.map().followed_ledgers() {
            let (id, stretch) = (self.random.bits(), Stretch { after: Time::ZERO, through: Time::ZERO });
            let read = Archive::Read { id, ledger, part: Part::Receipts, stretch, held: Held::default() };
            let trimmed = |answer| match answer {
                Message::Archive(Archive::Piece { id: its, answer: Ok(it), .. }) if its == id => {
                    Some(it.leader.horizon.trimmed)
                }
                _ => None,
            };
            from = from.max(self.ask(|map| map.leader(ledger), read, trimmed)?);
        }
        Ok(from)
    }

    /// The command was held up, and a range that it found lost can be read again by the time of its record.
    fn delete_what_is_back(&mut self) -> Result<Time, String> {
        let status = self.status()?;
        let span = status.map.ranges[self.random.below(status.map.ranges.len())].span;
        self.append(Write::delete_spans([span].into()), status.frontier)
    }

    /// Has the first ledger save a record of one write, and returns its time.
    fn append(&mut self, write: Write, after: Time) -> Result<Time, String> {
        self.cluster.world.note(format_args!("the operator saves {:?}", write.op));
        let (id, key) = (self.random.bits(), self.random.bits().into());
        let attempt = Arc::new(Attempt::new(
            Claim { key, fingerprint: 0, issued: Issued::After(after) },
            View::at(after),
            Purpose::barrier(vec![write]),
        ));
        let time = |answer| match answer {
            Message::Append(Append::Verdict { id: its, verdict, .. }) if its == id => match verdict {
                Verdict::Saved(stamp) => Some(stamp.time()),
                Verdict::Earlier { barrier, .. } => barrier,
                _ => None,
            },
            _ => None,
        };
        self.ask(|map| map.leader(0), Append::Submit { id, ledger: 0, attempt }, time)
    }
}
