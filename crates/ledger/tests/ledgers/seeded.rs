//! One seed picks a cluster, its tuning and a run of faults. Then all is mended, and every request
//! must have been applied exactly once, on three identical copies.
//!
//! `SEEDS=5000..6000` runs others than the usual ones.

use std::cell::RefCell;
use std::rc::Rc;

use hence_causal::Time;
use hence_ledger::{Image, Tuning};
use hence_simnet::{Fate, Host, Random};
use hence_wire::map::NodeId;
use hence_wire::message::oversee::Oversee;
use hence_wire::message::replicate::{Replicate, Step};
use hence_wire::{Message, Peer};

use crate::client::{Client, History};
use crate::cluster::{Cluster, millis, seconds};

/// How many disks may be wiped, rolled back or damaged before the ledgers have been whole again.
const DISKS_AT_RISK: u32 = 2;

struct Run {
    cluster: Cluster,
    history: Rc<RefCell<History>>,
    random: Random,
    everyone: Vec<Host>,
    old_disks: Vec<(NodeId, Image)>,
    disks_harmed: u32,
}

impl Run {
    fn new(seed: u64) -> Run {
        let mut random = Random::new(seed);
        let (nodes, ledgers) = (random.within(3..8) as u32, 1 + random.below(3));
        let mut cluster = Cluster::new(seed, nodes, ledgers, Tuning::drawn(random.bits()));
        let history = Rc::default();
        let mut everyone = [&cluster.hosts[..], &[cluster.controller]].concat();
        everyone.extend([(); 2].map(|()| Client::start(&mut cluster, &history)));
        Run { cluster, history, random, everyone, old_disks: Vec::new(), disks_harmed: 0 }
    }

    fn nodes(&self) -> std::ops::Range<NodeId> {
        0..self.cluster.hosts.len() as NodeId
    }

    fn wait(&mut self, span: std::time::Duration) {
        self.cluster.world.run_for(span);
        self.cluster.registry.borrow_mut().trim = self.history.borrow().frontier();
    }

    fn fault(&mut self) {
        let node = self.random.below(self.cluster.hosts.len()) as NodeId;
        let (host, disk, draw) =
            (self.cluster.host(node), self.cluster.disk(node).clone(), self.random.bits());
        let (some, others): (Vec<Host>, Vec<Host>) =
            self.everyone.iter().partition(|_| self.random.one_in(3));
        let world = &mut self.cluster.world;
        match self.random.below(22) {
            0 => world.kill(host),
            1 => world.cut_power(host),
            2 => disk.fail(draw),
            3 => world.pause(host),
            4 => world.partition(&some, &others),
            5 => world.cut_one_way(&some, &others),
            6 => world.cut_one_way(&[host], &[self.random.pick(&self.everyone)]),
            7 => world.break_connections(host, self.random.pick(&self.everyone)),
            8 => world.set_delay(host, self.random.pick(&self.everyone), millis(20)..millis(400)),
            9 => self.old_disks.push((node, disk.image())),
            10 | 11 => self.harm_disk(node),
            12 => {
                self.cluster.kill(node);
                self.cluster.start(node);
            }
            13 if self.random.one_in(3) => {
                self.cluster.hosts.iter().for_each(|&host| world.cut_power(host));
            }
            14 => {
                self.cluster.edit(|map| map.nodes.get_mut(&node).expect("it is in the map").draining ^= true)
            }
            15 | 16 => world.heal(),
            17..20 => self.revive(node),
            _ => self.nodes().for_each(|node| self.revive(node)),
        }
    }

    /// Moves are rare among faults, and over in a moment. Here one is begun among sound nodes, and
    /// the registry hears of it late, so that faults fall in the middle.
    fn begin_a_slow_move(&mut self) {
        let node = self.random.pick(&self.cluster.map().ledgers[0].members).node;
        self.cluster.edit(|map| map.nodes.iter_mut().for_each(|(id, it)| it.draining = *id == node));
        self.cluster.registry.borrow_mut().down = true;
        self.wait(seconds(5));
    }

    /// Until the next call, stops some of the connections between nodes at a random message. It is
    /// likeliest just after an unseal request or a claim, so that an epoch is left half way to going on.
    fn stall_at_random(&mut self) {
        let (mut random, mut delicate) = (self.random.fork(), 0_u32);
        let odds = random.pick(&[5, 100, 100_000, 100_000]);
        self.cluster.world.set_filter(move |envelope| {
            let Message::Replicate(Replicate { step, .. }) = envelope.message else { return Fate::Deliver };
            delicate =
                if let Step::Resume { .. } | Step::Claim(_) = step { 25 } else { delicate.saturating_sub(1) };
            match random.one_in(if delicate > 0 { 15 } else { odds }) {
                true => random.pick(&[Fate::Hold, Fate::Hold, Fate::Hold, Fate::Break]),
                false => Fate::Deliver,
            }
        });
    }

    fn harm_disk(&mut self, node: NodeId) {
        if self.disks_harmed == DISKS_AT_RISK {
            return;
        }
        self.disks_harmed += 1;
        match (self.random.below(3), self.old_disks.pop()) {
            (0, _) => self.cluster.disk(node).corrupt(self.random.bits()),
            (_, Some((node, image))) => {
                self.cluster.kill(node);
                self.cluster.disk(node).restore(image);
            }
            (_, None) => {
                self.cluster.kill(node);
                self.cluster.disk(node).wipe();
            }
        }
    }

    fn revive(&mut self, node: NodeId) {
        self.cluster.world.resume(self.cluster.host(node));
        self.cluster.start(node);
    }

    /// Ends every fault. A restart of each node finds whatever damage has not been read yet.
    fn mend(&mut self) {
        self.cluster.world.heal();
        for node in self.nodes() {
            self.cluster.kill(node);
            self.cluster.start(node);
            let pause = self.random.millis(0..300);
            self.wait(pause);
        }
        if self.disks_harmed == DISKS_AT_RISK {
            self.recover_last_disks();
        }
        // Moves may follow one another for a while, and a ledger is not whole during one.
        let mut audits = (0..5).map(|_| self.cluster.audit());
        let problems = audits.find(|problems| problems.iter().all(|problem| problem.contains("differ")));
        assert_eq!(problems, Some(Vec::new()), "{:?}", self.cluster.waiting_for());
        self.disks_harmed = 0;
    }

    /// Does what `hence status` advises, for each ledger that says that two of its disks are lost.
    fn recover_last_disks(&mut self) {
        self.wait(seconds(2));
        let (waiting_for, operator) =
            (self.cluster.waiting_for().concat(), self.cluster.world.add_probe("operator"));
        for (ledger, epoch) in (0..).zip(self.cluster.map().ledgers) {
            if waiting_for.contains(&format!("ledger {ledger} has lost the latest disks")) {
                for to in Vec::from_iter(self.nodes().map(|node| Peer::At(self.cluster.address(node)))) {
                    self.cluster.world.send(operator, to, Oversee::Recover { ledger, epoch: epoch.number });
                }
            }
        }
    }

    fn finish(mut self) {
        self.history.borrow_mut().stopped = true;
        let history = self.history.clone();
        let world = &mut self.cluster.world;
        assert!(world.run_until(seconds(10), |_| history.borrow().unanswered == 0), "requests are stuck");
        let last = history.borrow().acknowledged.values().max().map_or(Time::ZERO, |stamp| stamp.time());
        assert!(
            world.run_until(seconds(10), |_| history.borrow().frontier() >= last),
            "the frontier is stuck"
        );
        assert!(last > Time::ZERO, "nothing was written");
        history.borrow().check();
    }
}

fn run(seed: u64) {
    let mut run = Run::new(seed);
    let longest_pause = run.random.pick(&[30, 200, 800]);
    for _ in 0..2 {
        for _ in 0..25 {
            let pause = run.random.millis(0..longest_pause);
            run.wait(pause);
            run.fault();
        }
        run.mend();
    }
    run.finish();
}

fn run_with_moves(seed: u64) {
    let mut run = Run::new(seed);
    for _ in 0..3 {
        run.begin_a_slow_move();
        let lands_at = run.random.below(4);
        for step in 0..8 {
            if step == lands_at {
                run.cluster.registry.borrow_mut().down = false;
                let (registry, version) = (run.cluster.registry.clone(), run.cluster.map().version);
                let _ = run.cluster.world.run_until(millis(300), |_| registry.borrow().map.version > version);
            }
            let pause = run.random.millis(0..3);
            run.wait(pause);
            run.fault();
        }
        run.wait(seconds(1));
        run.mend();
    }
    run.finish();
}

/// Members stall and come back while proposals to replace them are on their way. Faults then fall
/// around the moment when the epoch goes on, and the moment when the first of those proposals lands.
fn run_with_reprieves(seed: u64) {
    let mut run = Run::new(seed);
    for _ in 0..3 {
        run.wait(seconds(1));
        run.cluster.hold_proposals();
        for stall in (0..1 + run.random.below(3)).rev() {
            let node = run.random.pick(&run.cluster.map().ledgers[0].members).node;
            let host = run.cluster.host(node);
            match run.random.one_in(2) {
                true => run.cluster.world.pause(host),
                false => run.cluster.world.cut_one_way(&[host], &[run.random.pick(&run.cluster.hosts)]),
            }
            let length = run.random.millis(300..1200);
            run.wait(length);
            run.cluster.world.heal();
            run.cluster.world.resume(host);
            if stall > 0 || run.random.one_in(3) {
                let pause = run.random.millis(0..1500);
                run.wait(pause);
            } else {
                run.cluster.await_unseal_request();
            }
        }
        let lands_at = run.random.below(6);
        for step in 0..6 {
            let pause = run.random.span(&(millis(0)..millis(2)));
            run.wait(pause);
            if step == lands_at {
                run.cluster.world.clear_filter();
            }
            if run.random.one_in(2) {
                run.fault();
            }
        }
        run.wait(seconds(1));
        run.mend();
    }
    run.finish();
}

#[test]
fn every_request_is_applied_once_through_faults_in_the_middle_of_reprieves() {
    for_each_seed(run_with_reprieves);
}

/// Every proposal that was ever made to end an epoch may be the one that lands, at any moment.
fn run_with_any_proposal(seed: u64) {
    let mut run = Run::new(seed);
    let (landings, faults) = (run.random.pick(&[2, 4, 10]), run.random.pick(&[4, 20, 1000]));
    run.cluster.registry.borrow_mut().shelf = Some(Vec::new());
    for _ in 0..60 {
        run.stall_at_random();
        let longest = run.random.pick(&[20, 700, 1500]);
        let pause = run.random.millis(0..longest);
        run.wait(pause);
        if run.random.one_in(landings) {
            run.cluster.registry.borrow_mut().land_any(&mut run.random);
            let pause = run.random.millis(0..400);
            run.wait(pause);
        }
        if run.random.one_in(faults) {
            run.fault();
        }
    }
    run.cluster.registry.borrow_mut().shelf = None;
    run.cluster.world.clear_filter();
    run.mend();
    run.finish();
}

/// The registry goes back to some moment among the faults, and the nodes then start in any order, some much later.
fn run_with_a_restore(seed: u64) {
    let mut run = Run::new(seed);
    let (taken_at, mut snapshot) = (run.random.below(20), run.cluster.map());
    for step in 0..25 {
        if step == taken_at {
            snapshot = run.cluster.map();
        }
        let pause = run.random.millis(0..800);
        run.wait(pause);
        run.fault();
    }
    run.nodes().for_each(|node| run.cluster.kill(node));
    run.cluster.world.heal();
    run.wait(seconds(1));
    run.cluster.edit(|map| map.ledgers = snapshot.ledgers);
    for _ in run.nodes() {
        let (node, pause) = (run.random.below(run.cluster.hosts.len()), run.random.millis(0..4000));
        run.revive(node as NodeId);
        run.wait(pause);
    }
    run.nodes().for_each(|node| run.revive(node));
    run.wait(seconds(3));
    let (operator, advice) = (run.cluster.world.add_probe("operator"), run.cluster.waiting_for().concat());
    for (ledger, epoch) in (0..).zip(run.cluster.map().ledgers) {
        for node in run.nodes().filter(|_| advice.contains(&format!("`hence ledger recover {ledger}`"))) {
            let to = Peer::At(run.cluster.address(node));
            run.cluster.world.send(operator, to, Oversee::Recover { ledger, epoch: epoch.number });
        }
    }
    run.wait(seconds(5));
    run.mend();
    run.finish();
}

#[test]
fn every_request_is_applied_once_through_a_restore_of_the_registry() {
    for_each_seed(run_with_a_restore);
}

#[test]
fn every_request_is_applied_once_whichever_proposal_lands() {
    for_each_seed(run_with_any_proposal);
}

#[test]
fn every_request_is_applied_once_through_any_faults() {
    for_each_seed(run);
}

#[test]
fn every_request_is_applied_once_through_faults_in_the_middle_of_moves() {
    for_each_seed(run_with_moves);
}

fn for_each_seed(run: fn(u64)) {
    let range = std::env::var("SEEDS").unwrap_or("0..100".into());
    let (first, end) = range.split_once("..").expect("SEEDS is FIRST..END");
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let failed: Vec<u64> = seeds.filter(|&seed| std::panic::catch_unwind(|| run(seed)).is_err()).collect();
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}
