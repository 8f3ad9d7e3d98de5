//! A leader keeps its links to its backups, and loses some or all of the others.

use std::cell::RefCell;
use std::rc::Rc;

use hence_causal::{Time, View};
use hence_lattice::Span;
use hence_ledger::Tuning;
use hence_simnet::{Fate, Host};
use hence_wire::level::Since;
use hence_wire::map::NodeId;
use hence_wire::message::append::{Append, Verdict};
use hence_wire::message::control::Control;
use hence_wire::message::publish::{Closure, Publish};
use hence_wire::message::replicate::{Replicate, Step};
use hence_wire::{Message, Peer};

use crate::client::{Client, History, attempt};
use crate::cluster::{Cluster, millis, seconds};
use crate::script::{Published, Script, small};

struct Island {
    cluster: Cluster,
    history: Rc<RefCell<History>>,
    clients: Vec<Host>,
    leader: Host,
    /// The ledger nodes that are no members of ledger 0.
    outsiders: Vec<Host>,
}

impl Island {
    fn new(nodes: u32, ledgers: usize) -> Island {
        let (mut cluster, history) = (Cluster::new(1, nodes, ledgers, Tuning::default()), Rc::default());
        let clients = Vec::from_iter((0..3).map(|_| Client::start(&mut cluster, &history)));
        cluster.world.run_for(seconds(1));
        let members = cluster.map().ledgers[0].members.clone();
        let outsiders = (0..nodes).filter(|&node| members.iter().all(|member| member.node != node));
        let outsiders = outsiders.map(|node| cluster.host(node)).collect();
        Island { leader: cluster.host(members[0].node), cluster, history, clients, outsiders }
    }

    fn epochs(&self) -> u64 {
        self.cluster.map().ledgers.iter().map(|epoch| epoch.number).sum()
    }

    /// Runs for so many seconds, at the end of each of which every follower must be up to date.
    #[track_caller]
    fn expect_followers_to_keep_up(&mut self, count: u64) {
        for _ in 0..count {
            self.cluster.world.run_for(seconds(1));
            let lag =
                (hence_simnet::GENESIS + self.cluster.world.now()).since(self.history.borrow().frontier());
            assert!(lag < seconds(1), "a follower is {lag:?} behind");
        }
    }

    /// Every follower must have been handed each acknowledged record once.
    fn heal_and_check(mut self) {
        self.cluster.world.heal();
        self.history.borrow_mut().stopped = true;
        self.cluster.world.run_for(seconds(10));
        self.history.borrow().check();
        let reports = &self.cluster.registry.borrow().reports;
        let gauges = reports.values().flat_map(|report| &report.gauges);
        let streams: f64 = gauges.filter(|(name, _)| &**name == "ledger_0_followers").map(|it| it.1).sum();
        assert_eq!(streams, 3.0, "detours have outlived the cut");
    }
}

#[test]
fn followers_that_cannot_reach_the_leader_follow_it_by_way_of_a_backup() {
    for cut in 1..=3 {
        let mut island = Island::new(6, 1);
        island
            .cluster
            .world
            .partition(&[island.leader], &[&island.clients[..cut], &island.outsiders].concat());
        island.cluster.world.run_for(seconds(2));
        island.expect_followers_to_keep_up(10);
        assert_eq!(island.epochs(), 1);
        island.heal_and_check();
    }
}

#[test]
fn a_leader_that_reaches_only_its_backups_is_replaced_for_good() {
    // The second has a ledger for each node to lead, so that balance is a reason to go back.
    for (nodes, ledgers) in [(6, 1), (3, 3)] {
        let mut island = Island::new(nodes, ledgers);
        let (leader, controller) = (island.cluster.map().ledgers[0].members[0], island.cluster.controller);
        let others = [&island.clients[..], &island.outsiders, &[controller]].concat();
        island.cluster.world.partition(&[island.leader], &others);
        island.cluster.world.run_for(seconds(6));
        assert_ne!(island.cluster.map().ledgers[0].members[0], leader, "the leader has kept its place");
        let epochs = island.epochs();
        island.expect_followers_to_keep_up(45);
        assert_eq!(island.epochs(), epochs);
        island.heal_and_check();
    }
}

#[test]
fn no_leader_is_replaced_because_the_controllers_or_the_followers_are_cut_off() {
    let mut island = Island::new(3, 3);
    for cut_off in [vec![island.cluster.controller], island.clients.clone()] {
        island.cluster.world.isolate(&cut_off);
        island.cluster.world.run_for(seconds(10));
        island.cluster.world.heal();
        island.cluster.world.run_for(seconds(10));
        assert_eq!(island.epochs(), 3);
    }
    island.heal_and_check();
}

#[test]
fn a_leader_saves_nothing_until_its_own_map_has_its_epoch() {
    let mut script = Script::new(4, Tuning::default());
    script.write(0);
    let [first, second, third] = script.members();
    let deaf = [first, second].map(|node| script.address(node));
    script.world.set_filter(move |sent| {
        let is_map = matches!(sent.message, Message::Control(Control::Map(_)));
        if is_map && deaf.contains(&sent.to) { Fate::Hold } else { Fate::Deliver }
    });
    script.kill(third);
    script.await_next_epoch();
    let (leader, attempt) = (script.members()[0], script.attempt(1));
    script.tell(leader, Replicate { ledger: 0, from: third, step: Step::Epoch(script.epoch()) });
    script.wait(millis(20));
    script.submit(leader, attempt);
    script.wait(millis(500));
    assert!(script.verdicts().is_empty());
    script.release();
    script.wait(millis(500));
    assert!(matches!(script.verdicts()[..], [Verdict::Saved(_)]));
}

#[test]
fn a_leader_that_gets_pulses_but_no_map_is_replaced() {
    let mut script = Script::new(4, Tuning::default());
    script.write(0);
    let [first, _, third] = script.members();
    let mut old = script.map();
    script.kill(third);
    // It takes no map below this version.
    old.version += 1000;
    script.tell(first, Control::Map(old.into()));
    script.await_next_epoch();
    assert_eq!(script.members()[0], first);
    script.tell(first, Replicate { ledger: 0, from: third, step: Step::Epoch(script.epoch()) });
    script.wait(seconds(5));
    script.write(1);
}

#[test]
fn backups_that_hear_no_controller_do_not_keep_a_leader_from_being_drained() {
    for places in [1..2, 2..3, 1..3] {
        let mut island = Island::new(6, 1);
        let members = island.cluster.map().ledgers[0].members.clone();
        let backups = Vec::from_iter(members[places].iter().map(|it| island.cluster.host(it.node)));
        island.cluster.world.partition(&backups, &[island.cluster.controller]);
        island.cluster.world.run_for(seconds(5));
        island.cluster.edit(|map| map.nodes.get_mut(&members[0].node).unwrap().draining = true);
        island.cluster.world.run_for(seconds(20));
        assert!(!island.cluster.map().ledgers[0].members.contains(&members[0]), "it is still a member");
        assert_eq!(island.epochs(), 2);
        island.heal_and_check();
    }
}

#[test]
fn no_leader_is_replaced_for_hearing_no_controller_while_the_registry_is_down() {
    let mut island = Island::new(6, 1);
    island.cluster.registry.borrow_mut().down = true;
    let others = [&island.clients[..], &[island.cluster.controller]].concat();
    island.cluster.world.partition(&[island.leader], &others);
    island.cluster.world.run_for(seconds(2));
    island.expect_followers_to_keep_up(15);
    island.cluster.registry.borrow_mut().down = false;
    island.heal_and_check();
}

#[test]
fn a_write_is_saved_and_reaches_every_follower_though_none_of_them_reaches_the_leader() {
    let mut island = Island::new(6, 1);
    let backup = Peer::At(island.cluster.address(island.cluster.map().ledgers[0].members[1].node));
    let world = &mut island.cluster.world;
    let writer = world.add_probe("writer");
    let others = [&island.clients[..], &island.outsiders, &[world.host_of(writer)]].concat();
    world.partition(&[island.leader], &others);
    world.run_for(seconds(2));
    for key in (1..).step_by(5).take(30) {
        let attempt = attempt(key, key, None, View::default()).into();
        world.send(writer, backup, Append::Detour { id: key, ledger: 0, attempt });
        world.run_for(seconds(1));
        let [(_, Message::Append(Append::Verdict { verdict: Verdict::Saved(stamp), .. }))] =
            world.received(writer)[..]
        else {
            panic!("write {key} was not saved")
        };
        assert!(island.history.borrow().frontier() >= stamp.time(), "a follower lacks write {key}");
        island.history.borrow_mut().acknowledged.insert(key, stamp);
    }
    island.heal_and_check();
}

#[test]
fn a_backup_serves_what_its_dead_leader_had_closed_and_nothing_that_was_in_flight() {
    let mut script = Script::new(3, small());
    script.registry.borrow_mut().down = true;
    let [leader, second, third] = script.members();
    (0..50).for_each(|key| _ = script.write(key));
    script.wait(millis(20));
    script.hold(move |to, step| to == third && matches!(step, Step::Batch(_)));
    let attempt = script.attempt(50);
    script.submit(leader, attempt);
    let expected = script.replay();
    assert_eq!(expected.keys, Vec::from_iter(0..50));
    script.kill(leader);
    script.kill(third);

    let mut detour = |epoch| detour(&mut script, second, epoch, Time::ZERO);
    assert_eq!(detour(1), expected);
    assert_eq!(detour(2), Published::default(), "a later epoch may have given some of that up");
}

/// Opens a detour from `after`, and returns what comes of it in a second.
fn detour(script: &mut Script, backup: NodeId, epoch: u64, after: Time) -> Published {
    detour_having_heard(script, backup, epoch, after, Closure::default())
}

fn detour_having_heard(
    script: &mut Script,
    backup: NodeId,
    epoch: u64,
    after: Time,
    heard: Closure,
) -> Published {
    let (after, spans, heard) = (Some(after), vec![Span::ALL], Since(heard));
    script.tell(backup, Publish::Detour { ledger: 0, ledgers: 1, epoch, stream: epoch, after, spans, heard });
    script.wait(seconds(1));
    script.published()
}

#[test]
fn a_backup_that_missed_the_last_closed_time_takes_a_followers_word_for_it() {
    let mut script = Script::new(3, small());
    script.registry.borrow_mut().down = true;
    let [leader, backup, _] = script.members();
    let saved = script.write(0).time();
    script.hold(|_, step| matches!(step, Step::Closed { .. }));
    let expected = script.replay();
    let host = script.host(leader);
    script.world.cut_power(host);

    assert!(detour(&mut script, backup, 1, Time::ZERO).closed < expected.closed);
    let heard = Closure { through: expected.closed, saved };
    assert_eq!(detour_having_heard(&mut script, backup, 1, Time::ZERO, heard), expected);
}

/// The follower may have heard from a later epoch, which has dropped the entry in flight, or saved another.
#[test]
fn a_backup_takes_no_followers_word_that_its_log_contradicts() {
    let mut script = Script::new(3, small());
    script.registry.borrow_mut().down = true;
    let [leader, second, third] = script.members();
    let saved = script.write(0).time();
    script.wait(millis(20));
    script.hold(move |to, step| to == third && matches!(step, Step::Batch(_)));
    let attempt = script.attempt(1);
    script.submit(leader, attempt);
    let expected = script.replay();
    script.kill(leader);
    script.kill(third);

    let through = script.wall();
    for saved in [saved, through] {
        let heard = Closure { through, saved };
        assert_eq!(detour_having_heard(&mut script, second, 1, Time::ZERO, heard), expected);
    }
}

#[test]
fn a_backup_that_has_restarted_from_an_old_image_serves_nothing() {
    let mut script = Script::new(3, small());
    script.registry.borrow_mut().down = true;
    let backup = script.members()[1];
    let image = script.disk(backup).image();
    (0..50).for_each(|key| _ = script.write(key));
    // The leader goes on closing time, as far as it has reserved.
    script.hold(|_, step| matches!(step, Step::Seal { .. }));
    script.kill(backup);
    script.disk(backup).restore(image);
    script.start(backup);
    script.wait(seconds(1));
    assert_eq!(detour(&mut script, backup, 1, Time::ZERO), Published::default());
}

/// Any word from it would keep its follower from trying the other backup.
#[test]
fn a_newcomer_is_silent_on_a_detour_until_it_has_copied_the_next_records() {
    let mut script = Script::new(4, small());
    let first = script.write(0);
    (1..50).for_each(|key| _ = script.write(key));
    script.hold(|_, step| matches!(step, Step::Copy(..)));
    let [.., third] = script.members();
    script.kill(third);
    script.await_next_epoch();
    script.write(50);
    script.wait(millis(100));
    assert_eq!(detour(&mut script, 3, 2, first.time()), Published::default());

    script.release();
    script.wait(millis(500));
    assert_eq!(script.published().keys, Vec::from_iter(1..=50));
}

#[test]
fn a_running_clone_of_a_member_causes_no_failover() {
    for place in 0..3 {
        let mut script = Script::new(3, Tuning::default());
        script.write(0);
        let node = script.members()[place];
        script.start_clone(node);
        script.wait(seconds(10));
        assert_eq!(script.epoch().number, 1);

        script.kill((node + 1) % 3);
        script.start((node + 1) % 3);
        script.wait(seconds(20));
        let settled = script.epoch().number;
        script.write(1);
        script.wait(seconds(10));
        assert_eq!((script.epoch().number, script.replay().keys), (settled, vec![0, 1]));
    }
}
