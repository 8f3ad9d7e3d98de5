//! More harm than the promises allow, and the two commands with which an operator then gives data up.
//!
//! It comes after the rest of a seed has been checked. What had a copy left is noted from the true state of the
//! disks. What was given up is taken from the map and the command, and `check::losses` holds the two together.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Time, View};
use hence_lattice::spans::Spans;
use hence_lattice::{Span, Write};
use hence_store::{Lost, Unreadable};
use hence_wire::Message;
use hence_wire::loss::Settlement;
use hence_wire::map::{Map, Role};
use hence_wire::message::append::{Append, Attempt, Claim, Issued, Verdict};
use hence_wire::message::invoke::Outcome;
use hence_wire::message::oversee::Oversee;
use hence_wire::message::replicate::Stretch;

use super::commands::DISTURBANCE;
use super::{AFTERMATH, LOOK_EVERY, OPERATOR_ARRIVES, Simulation, TO_CONVERGE, TO_REPAIR};
use crate::cluster::Reach;
use crate::history::Portion;
use crate::nemesis::choose_victims;
use crate::workload::program::Family;
use crate::{Failure, check};

/// From an operator's order until a ledger goes on.
const ORDER_TAKES: Duration = Duration::from_secs(2);

impl Simulation {
    pub(super) fn lose_data(&mut self) -> Result<(), Failure> {
        self.cluster.restore_all();
        self.cluster.history.borrow_mut().losses.clocks_set = self.cluster.clocks.changed;
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;
        self.pass(AFTERMATH);
        self.workload.start(self.now());
        if self.random.one_in(2) {
            self.lose_a_log()?
        } else {
            self.lose_rows()?
        };

        if self.cluster.history.borrow().losses.has_salvages() {
            self.see_what_was_salvaged()?;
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
            // Machines that were taken for lost come back, with what has been given up.
            self.cluster.bring_back();
            self.wait(AFTERMATH);
        }
        check::after_losses(&self.cluster.history.borrow())
    }

    /// Only the stores know which keys a salvage has changed. So those are judged from an inspection on.
    fn see_what_was_salvaged(&mut self) -> Result<(), Failure> {
        self.workload.stop();
        self.await_until(self.now() + TO_CONVERGE, Self::is_answered)?;
        self.await_until(self.now() + TO_CONVERGE, |this| {
            let (snapshot, mut keys) = (this.audit()?, this.plan.habits.mix.keys());
            let marks = this.cluster.history.borrow().marks();
            keys.extend(marks.into_iter().map(|id| (Family::Marks, id)));
            this.cluster.history.borrow_mut().losses.settled = snapshot;
            this.cluster.inspect_replicas(&keys, snapshot)
        })?;
        self.workload.start(self.now());
        Ok(())
    }

    /// Two machines or a zone are destroyed or wiped, and the other members of some ledger lose all or part of their logs.
    fn lose_a_log(&mut self) -> Result<(), Failure> {
        let stores = self.cluster.nodes_with(Role::Store);
        let images = Vec::from_iter(self.cluster.disks().map(|disks| disks.ledger.image()));
        let (imaged, imaged_at) = (self.cluster.map(), self.newest_record());
        // Stores that lag have different amounts of what is lost.
        for &store in &stores {
            let turn = self.random.pick(&[None, None, Some(30), Some(200)]);
            self.cluster.set_pace(store, turn.map(|turn| (Role::Store, Duration::from_millis(turn))));
        }
        let length = self.random.millis(100..2500);
        self.pass(length);
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;

        let (map, computers) = (self.cluster.map(), choose_victims(&mut self.random, &self.cluster));
        let mut victims = self.cluster.nodes_on(&computers);
        victims.retain(|node| stores.contains(node));
        let members = self.members(&map);
        let most =
            members.iter().max_by_key(|members| members.iter().filter(|it| victims.contains(it)).count());
        let others = Vec::from_iter(most.into_iter().flatten().copied().filter(|it| !victims.contains(it)));
        // With all three members present, an old disk would pass for the whole log.
        let stay_away = others.len() < 3 && !self.random.one_in(3);
        self.cluster
            .world
            .note(format_args!("a loss: {victims:?} (away: {stay_away}), and logs of {others:?}"));
        self.cluster.history.borrow_mut().losses.harmed = self.now();
        self.workload.receipts_lost = Some(Duration::MAX);

        // A store that is down while a loss is settled gives way to those that are up.
        let is_rough = self.random.one_in(3);
        let has_blank_rows =
            self.cluster.synced_rows(|_| true).iter().any(|it| it.stretch.through == Time::ZERO);
        let rows_of =
            |store| self.cluster.synced_rows(|node| node == store && !is_rough && !victims.contains(&node));
        let (rows, mut copies) =
            (Vec::from_iter(stores.iter().map(|&store| (store, rows_of(store)))), Vec::new());
        for (ledger, members) in (0..).zip(&members) {
            if members.iter().any(|node| !victims.contains(node) && !others.contains(node)) {
                copies.push(Portion { ledger: Some(ledger), ..Portion::until(Time::MAX) });
            }
        }
        for &node in victims.iter().chain(&others) {
            self.cluster.cut_power(node);
            let disks = self.cluster.nodes[node].disks.clone().expect("it stores");
            match (victims.contains(&node), self.random.below(4)) {
                (true, _) if stay_away => self.cluster.destroy(node),
                (true, 0) => disks.wipe(),
                (false, 0) => disks.make_unreadable(self.random.bits(), Reach::NotWatermarks),
                (false, 2) => disks.ledger.corrupt_one_of(|name| name.ends_with(".log"), self.random.bits()),
                (false, 1) if stay_away => {
                    disks.ledger.restore(images[stores.partition_point(|&it| it < node)].clone());
                    let had = (0..).zip(self.members(&imaged)).filter(|(_, members)| members.contains(&node));
                    copies
                        .extend(had.map(|(it, _)| Portion { ledger: Some(it), ..Portion::until(imaged_at) }));
                }
                _ => disks.ledger.wipe(),
            }
        }
        let has_damage = self.random.one_in(4);
        if has_damage {
            self.damage_a_value(&stores);
        }
        // Ledgers have trimmed the older writes of the ids that are damaged.
        let damaged = self.note_copies(rows);
        let copies = copies.into_iter().map(|it| Portion { spans: it.spans.difference(&damaged), ..it });
        self.cluster.history.borrow_mut().losses.copies.extend(copies);

        self.wait(OPERATOR_ARRIVES);
        self.cluster.recover_as_advised();
        if is_rough {
            self.wait(ORDER_TAKES);
            self.disturb(|this| this.wait(DISTURBANCE));
        }
        let loses_a_store = !is_rough && self.random.one_in(2) && self.lose_the_best_replica();
        let (overdue, brings_back) = (self.now() + TO_CONVERGE, self.random.one_in(2));
        self.await_until(self.now() + TO_REPAIR, |this| {
            if this.cluster.recover_as_advised() {
                return Err("a ledger asks for help".into());
            }
            // A range whose last replica is far behind waits for a better one, or for word that none will come.
            // So does one whose last replica had yet to make its first fold.
            let is_partial = |it: &Settlement| {
                (it.floor > Time(1) || has_blank_rows) && !it.spans(|_| true).covers(Span::ALL)
            };
            let waits = this.cluster.map().settlements.iter().any(is_partial);
            if this.now() > overdue && (loses_a_store || has_damage || waits) {
                if loses_a_store || has_damage || brings_back {
                    this.cluster.bring_back();
                }
                this.give_up_rows()?;
            }
            this.is_settled()
        })?;
        self.workload.receipts_lost = Some(self.now());
        self.cluster.heal();
        if has_damage { self.give_up_all_damage() } else { Ok(()) }
    }

    /// Wipes the store that has most of a loss as soon as that is settled, before the others can have copied from it.
    fn lose_the_best_replica(&mut self) -> bool {
        let (deadline, earlier) = (self.now() + 2 * ORDER_TAKES, self.cluster.map().settlements);
        while self.cluster.map().settlements == earlier {
            if self.now() > deadline {
                return false;
            }
            self.wait(Duration::from_millis(2));
        }
        let Some(store) = self.cluster.best_of_a_loss() else { return false };
        self.cluster.world.note(format_args!("a loss: the store of node {store}"));
        self.cluster.kill(store);
        self.cluster.nodes[store].disks.iter().for_each(|disks| disks.store.wipe());
        let losses = &mut self.cluster.history.borrow_mut().losses;
        losses.copies.clear();
        losses.sound_keys.clear();
        true
    }

    /// Three stores or more are damaged alike, or all but one of some range's.
    fn lose_rows(&mut self) -> Result<(), Failure> {
        let length = self.random.millis(100..2500);
        self.pass(length);
        self.await_until(self.now() + TO_REPAIR, Self::is_settled)?;
        let stores = self.cluster.nodes_with(Role::Store);
        let mut harmed = stores.clone();
        self.random.shuffle(&mut harmed);
        harmed.truncate(harmed.len() - self.random.pick(&[0, 0, 1, 2]));
        // The ledgers have whatever the rows lack.
        let rows_of = |store| {
            let rows = self.cluster.synced_rows(|node| node == store).into_iter();
            rows.map(|it| Portion { spans: it.spans, ..Portion::until(Time::MAX) }).collect()
        };
        let rows = Vec::from_iter(stores.iter().map(|&store| (store, rows_of(store))));
        self.damage_a_value(&harmed);
        self.note_copies(rows);

        if self.random.one_in(2) {
            self.wait(AFTERMATH);
            self.disturb(|this| drop(this.give_up_rows()));
        }
        self.give_up_all_damage()
    }

    /// Notes what each store's disk can still give of its `rows`. Returns the places at which any is damaged.
    fn note_copies(&mut self, rows: Vec<(usize, Vec<Portion>)>) -> Spans {
        let disk = |node: usize| &self.cluster.nodes[node].disks.as_ref().expect("it stores").store;
        let damage = Vec::from_iter(rows.iter().map(|&(node, _)| Unreadable::on(disk(node))));
        for ((_, rows), own) in rows.into_iter().zip(&damage) {
            let keys = own.sound_keys.iter().map(|key| (key.0, key.2));
            self.cluster.history.borrow_mut().losses.note_copies(rows, &own.spans, &Vec::from_iter(keys));
        }
        damage.iter().flat_map(|it| it.spans.iter()).collect()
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
    fn give_up_all_damage(&mut self) -> Result<(), Failure> {
        self.await_until(self.now() + 2 * TO_REPAIR, |this| {
            this.give_up_rows()?;
            let status = this.status()?;
            let found = this.consult(hence_store::Verify::new(status), hence_store::Verify::outcome)?;
            if found.problems.is_empty() { this.is_settled() } else { Err(format!("{:?}", found.problems)) }
        })
    }

    /// Does what `hence storage recover --without-missing-files` does, with `--without-down-stores` for those destroyed.
    fn give_up_rows(&mut self) -> Result<(), String> {
        let (mut first, found) = (Lost::of(&self.status()?), self.newest_record());
        let deadline = self.now() + TO_REPAIR;
        let (status, lost) = loop {
            let status = self.status()?;
            let mut lost = Lost::of(&status);
            let is_gone =
                |&id: &_| self.cluster.node_with_id(id).is_none_or(|it| self.cluster.nodes[it].destroyed);
            if lost.unheard.iter().all(is_gone) && (first.recheck(&mut lost).is_none() || lost.is_empty()) {
                break (status, lost);
            } else if self.now() > deadline {
                return Err("the stores do not read their disks again".into());
            }
            self.wait(LOOK_EVERY);
        };
        if lost.is_empty() {
            return Ok(());
        }
        // What has been written since the damage was found must be kept.
        let since = Portion {
            stretch: Stretch { after: found, through: Time::MAX },
            spans: lost.spans().into_iter().collect(),
            ledger: None,
        };
        self.cluster.history.borrow_mut().losses.copies.push(since);
        let mut through = Time::ZERO;
        for ledger in 0..status.map.ledgers.len() as u16 {
            through = through.max(self.ask(
                |map| map.leader(ledger),
                Oversee::Describe(ledger),
                |it| match it {
                    Message::Oversee(Oversee::Described { description: it, .. }) => {
                        it.whole.then_some(it.horizon.trimmed)
                    }
                    _ => None,
                },
            )?);
        }
        let mut time = status.frontier;
        for write in lost.remedy(through).writes {
            time = self.append(write, time)?;
        }
        while lost.left_by_remedy(&self.status()?, time).is_none() {
            if self.now() > deadline + TO_REPAIR {
                return Err("the stores do not empty what was given up".into());
            }
            self.wait(LOOK_EVERY);
        }
        Ok(())
    }

    /// Has the first ledger save a record of one write, and returns its time.
    fn append(&mut self, write: Write, after: Time) -> Result<Time, String> {
        self.cluster.world.note(format_args!("the operator saves {:?}", write.op));
        let (id, key) = (self.random.bits(), self.random.bits().into());
        let attempt = Arc::new(Attempt {
            claim: Claim { key, fingerprint: 0, issued: Issued::After(after) },
            guard: None,
            view: View::at(after),
            writes: vec![write],
            outcome: Outcome::Returned("null".into()),
            barrier: true,
            only_asks: false,
            rerun_within: None,
        });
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

    /// The nodes of each ledger.
    fn members(&self, map: &Map) -> Vec<BTreeSet<usize>> {
        let node = |member: &hence_wire::map::Member| self.cluster.node_with_id(member.node);
        map.ledgers.iter().map(|epoch| epoch.members.iter().filter_map(node).collect()).collect()
    }

    fn newest_record(&self) -> Time {
        self.cluster.history.borrow().records.keys().next_back().map_or(Time::ZERO, |stamp| stamp.time())
    }
}
