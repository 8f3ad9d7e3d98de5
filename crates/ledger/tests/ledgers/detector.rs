//! When a late member is replaced, and when it is waited for. Times here are simulated, and so exact.

use std::collections::BTreeSet;
use std::time::Duration;

use hence_causal::Time;
use hence_ledger::Tuning;
use hence_wire::map::NodeId;
use hence_wire::message::append::Append;
use hence_wire::message::replicate::{Health, Replicate, Step};
use hence_wire::{Message, Peer};

use crate::cluster::{millis, seconds};
use crate::script::Script;

/// A ledger that is kept busy, one write after another.
struct Writer {
    script: Script,
    writes: u64,
}

impl Writer {
    fn new(nodes: u32) -> Writer {
        let mut writer = Writer { script: Script::new(nodes, Tuning::default()), writes: 0 };
        writer.write_for(seconds(1));
        writer
    }

    /// Returns the longest that any write waited.
    fn write_for(&mut self, span: Duration) -> Duration {
        let (end, mut longest) = (self.script.world.now() + span, Duration::ZERO);
        while self.script.world.now() < end {
            let began = self.script.world.now();
            self.writes += 1;
            self.script.write(self.writes);
            longest = longest.max(self.script.world.now() - began);
        }
        longest
    }

    /// Takes the cores from some nodes for a while, with a write under way.
    fn stall(&mut self, nodes: &[NodeId], span: Duration) {
        let hosts: Vec<_> = nodes.iter().map(|&node| self.script.host(node)).collect();
        self.writes += 1;
        let (leader, attempt) = (self.script.members()[0], self.script.attempt(self.writes));
        self.script.submit(leader, attempt);
        self.script.wait(Duration::from_micros(300));
        hosts.iter().for_each(|&host| self.script.world.pause(host));
        self.script.wait(span);
        for host in hosts {
            self.script.world.resume(host);
            self.script.wait(millis(3));
        }
    }

    /// A node syncs on its only thread, so a slow disk makes for long turns.
    fn slow_down(&mut self, node: NodeId, turn: Duration) {
        let address = self.script.address(node);
        self.script.world.set_turn_time(address, turn..turn + millis(1));
    }

    /// Stops each node that `is_stopped` at that many ms, while writes come every 10 ms.
    fn stutter(&mut self, span: Duration, is_stopped: impl Fn(NodeId, u32) -> bool) {
        for at in (0..span.as_millis() as u32).step_by(10) {
            for (node, host) in (0..).zip(self.script.hosts.clone()) {
                if is_stopped(node, at) {
                    self.script.world.pause(host)
                } else {
                    self.script.world.resume(host)
                }
            }
            self.writes += 1;
            let (leader, attempt) = (self.script.members()[0], self.script.attempt(self.writes));
            self.script.submit(leader, attempt);
            self.script.wait(millis(10));
        }
    }

    /// Replaces a backup, and keeps the newcomer from copying the history.
    fn begin_an_endless_copy(&mut self) {
        self.script.hold(|_, step| matches!(step, Step::Copy(..)));
        let backup = self.script.members()[2];
        self.script.kill(backup);
        self.write_for(seconds(3));
        assert_eq!(self.script.epoch().number, 2);
    }
}

#[test]
fn writes_resume_within_250_ms_of_a_freeze_or_a_very_slow_disk() {
    for (place, turn) in (0..3).flat_map(|place| [200, 600, 60_000].map(|turn| (place, millis(turn)))) {
        let mut writer = Writer::new(6);
        let victim = writer.script.members()[place];
        writer.slow_down(victim, turn);
        let longest = writer.write_for(seconds(3));
        assert!(longest < millis(250), "{longest:?}, with turns of {turn:?} at place {place}");
        assert!(!writer.script.members().contains(&victim));
    }
}

#[test]
fn false_suspicions_do_not_shelter_a_slow_disk() {
    for place in 0..3 {
        let mut writer = Writer::new(6);
        for _ in 0..6 {
            writer.stall(&[writer.script.members()[place]], millis(450));
            writer.write_for(millis(300));
        }
        writer.slow_down(writer.script.members()[place], millis(400));
        assert!(writer.write_for(seconds(3)) < millis(250));
    }
}

#[test]
fn a_stall_that_all_members_share_counts_against_none() {
    let mut writer = Writer::new(6);
    for _ in 0..20 {
        writer.stall(&writer.script.members(), millis(500));
        writer.write_for(millis(100));
    }
    assert_eq!(writer.script.epoch().number, 1);
}

#[test]
fn a_member_that_is_stopped_most_of_the_time_is_left_within_two_seconds_and_not_gone_back_to() {
    for (place, nodes) in (0..3).flat_map(|place| [(place, 4), (place, 6)]) {
        let mut writer = Writer::new(nodes);
        writer.write_for(seconds(2));
        let victim = writer.script.members()[place];
        for span in [2, 25] {
            writer.stutter(seconds(span), |node, at| node == victim && at % 100 < 80);
            assert!(!writer.script.members().contains(&victim), "at place {place} of {nodes}");
            assert_eq!(writer.script.epoch().number, 2);
        }
    }
}

#[test]
fn nobody_is_left_when_all_nodes_stutter_alike() {
    for (stopped, apart) in [(80, 0), (80, 30), (50, 20), (30, 30)] {
        let mut writer = Writer::new(6);
        writer.stutter(seconds(60), |node, at| (at + node * apart) % (100 + 10 * (node % 3)) < stopped);
        assert_eq!(writer.script.epoch().number, 1, "stopped for {stopped} ms, {apart} apart");
    }
}

#[test]
fn a_backup_whose_link_becomes_slow_is_left_but_not_one_that_has_always_been_far() {
    let mut writer = Writer::new(6);
    writer.write_for(seconds(2));
    let [leader, victim, _] = writer.script.members();
    for node in [victim, (victim + 3) % 6] {
        let (from, to) = (writer.script.host(leader), writer.script.host(node));
        writer.script.world.set_delay(from, to, millis(70)..millis(72));
    }
    for span in [2, 100] {
        writer.write_for(seconds(span));
        assert!(!writer.script.members().contains(&victim));
        assert_eq!(writer.script.epoch().number, 2);
    }
}

#[test]
fn a_member_that_is_late_by_less_than_writes_can_spare_is_not_left() {
    let mut writer = Writer::new(6);
    let [leader, victim, _] = writer.script.members();
    let (from, to) = (writer.script.host(leader), writer.script.host(victim));
    writer.script.world.set_delay(from, to, millis(7)..millis(8));
    writer.write_for(seconds(20));
    assert_eq!(writer.script.epoch().number, 1);
}

#[test]
fn a_member_that_lags_for_its_load_is_not_left() {
    for place in 0..3 {
        let mut writer = Writer::new(6);
        let victim = writer.script.members()[place];
        let address = writer.script.address(victim);
        writer.script.world.set_load(address, millis(30)..millis(31));
        writer.write_for(seconds(20));
        assert_eq!(writer.script.epoch().number, 1);

        writer.script.world.set_load(address, Default::default());
        writer.slow_down(victim, millis(30));
        writer.write_for(seconds(5));
        assert!(place == 0 || !writer.script.members().contains(&victim));
    }
}

#[test]
fn an_idle_leader_is_not_suspected() {
    let mut writer = Writer::new(6);
    for pause in (0..400).step_by(7) {
        writer.script.wait(millis(pause));
        writer.write_for(millis(1));
    }
    assert_eq!(writer.script.epoch().number, 1);
}

#[test]
fn a_leader_that_hears_nothing_is_replaced() {
    let mut writer = Writer::new(6);
    let leader = writer.script.host(writer.script.members()[0]);
    let mut others = writer.script.hosts.clone();
    others.retain(|&host| host != leader);
    others.push(writer.script.controller);
    writer.script.world.cut_one_way(&others, &[leader]);
    assert!(writer.write_for(seconds(1)) < millis(400));
}

#[test]
fn during_a_copy_one_late_round_is_forgiven_and_two_are_not() {
    for place in 0..2 {
        let mut writer = Writer::new(6);
        writer.begin_an_endless_copy();
        let victim = writer.script.members()[place];
        for _ in 0..5 {
            writer.stall(&[victim], millis(500));
            writer.write_for(millis(300));
        }
        assert_eq!(writer.script.epoch().number, 2);

        writer.slow_down(victim, millis(400));
        let longest = writer.write_for(seconds(3));
        assert!(longest < millis(750), "{longest:?} at place {place}");
        assert!(!writer.script.members().contains(&victim));
    }
}

#[test]
fn failovers_that_do_not_help_are_soon_given_up_and_later_tried_again() {
    let mut writer = Writer::new(6);
    for node in 0..6 {
        writer.slow_down(node, millis(130));
    }
    writer.script.wait(seconds(10));
    let epoch = writer.script.epoch().number;
    assert!(epoch <= 6, "{epoch}");
    writer.write_for(seconds(2));

    for node in 0..6 {
        writer.slow_down(node, Duration::ZERO);
    }
    writer.write_for(seconds(16));
    writer.slow_down(writer.script.members()[0], seconds(60));
    assert!(writer.write_for(seconds(1)) < millis(250));
}

#[test]
fn a_slow_disk_is_put_up_with_if_its_only_replacement_is_as_slow() {
    let mut writer = Writer::new(4);
    let members = writer.script.members();
    for node in (0..4).filter(|node| !members[..2].contains(node)) {
        writer.slow_down(node, millis(150));
    }
    writer.write_for(seconds(10));
    assert!(writer.script.epoch().number <= 8, "{:?}", writer.script.epoch());
}

#[test]
fn a_ledger_does_not_keep_moving_when_some_member_always_looks_slow() {
    let mut script = Writer::new(6).script;
    // Simulated syncs take no time, so the leader is told that its first backup's are slow.
    let health = Health { whole: true, sync: millis(40), ..Health::default() };
    for _ in 0..8000 {
        let ([leader, backup, _], epoch) = (script.members(), script.epoch().number);
        let step = Step::Synced { epoch, last: Time::ZERO, reserved: Time::ZERO, health };
        script.tell(leader, Replicate { ledger: 0, from: backup, step });
        script.wait(millis(5));
    }
    let moves = script.epoch().number - 1;
    assert!((2..=5).contains(&moves), "{moves} moves in 40 s");
}

#[test]
fn a_flood_of_fetches_costs_a_newcomer_only_a_few_reads() {
    let mut script = Script::new(4, Tuning::default());
    let stamps = Vec::from_iter((0..50).map(|key| script.write(key)));
    let [.., backup] = script.members();
    let newcomer = (0..4).find(|node| !script.members().contains(node)).unwrap();
    script.kill(backup);
    script.wait(seconds(2));
    assert!(script.members().contains(&newcomer));

    let (executor, host, to) =
        (script.world.add_probe("executor"), script.host(newcomer), script.address(newcomer));
    script.world.send(executor, Peer::At(to), Append::Fetch(stamps[0]));
    script.wait(millis(20));
    let reads = script.disk(newcomer).counts().reads;
    script.world.pause(host);
    for &stamp in stamps.iter().cycle().take(1000) {
        script.world.send(executor, Peer::At(to), Append::Fetch(stamp));
    }
    script.wait(millis(20));
    script.world.resume(host);
    script.wait(millis(100));

    let fetched = |(_, message)| match message {
        Message::Append(Append::Fetched(_, Some(record))) => record.stamp(),
        other => panic!("the executor got {other:?}"),
    };
    let answers = BTreeSet::from_iter(script.world.received(executor).into_iter().map(fetched));
    assert_eq!(answers, BTreeSet::from_iter(stamps));
    // They may arrive over several turns.
    let reads = script.disk(newcomer).counts().reads - reads;
    assert!((1..10).contains(&reads), "{reads} reads");
}

#[test]
fn backups_that_were_frozen_with_their_leader_give_it_time_to_wake_too() {
    for (later, epoch) in [(millis(60), 1), (millis(300), 2)] {
        let mut script = Writer::new(6).script;
        let [leader, backups @ ..] = script.members().map(|node| script.host(node));
        backups.into_iter().chain([leader]).for_each(|host| script.world.pause(host));
        script.wait(seconds(5));
        backups.into_iter().for_each(|host| script.world.resume(host));
        script.wait(later);
        script.world.resume(leader);
        script.wait(seconds(1));
        assert_eq!(script.epoch().number, epoch);
    }
}

#[test]
fn a_member_that_restarted_under_an_endless_suspect_after_is_replaced_once_that_is_put_back() {
    for place in 0..3 {
        let mut script = Script::new(4, Tuning::default());
        let usual = script.map().settings.suspect_after;
        script.edit(|map| map.settings.suspect_after = millis(4_294_967_294));
        script.wait(seconds(1));
        let stamp = script.write(0);
        // Its machine boots, so no connection is closed or refused.
        let (node, host) = (script.members()[place], script.host(script.members()[place]));
        script.world.cut_power(host);
        script.start(node);
        script.wait(seconds(5));
        script.edit(|map| map.settings.suspect_after = usual);
        script.wait(seconds(3));
        script.write(1);
        script.expect_receipt(0, stamp);
    }
}
