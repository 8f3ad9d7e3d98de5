//! How the closed time that controllers hear keeps step with the records that stores are sent.

use hence_causal::Time;
use hence_lattice::{Op, Span};
use hence_ledger::Tuning;
use hence_wire::message::publish::{Publish, WINDOW_BYTES};
use hence_wire::{Address, Message, Peer};

use crate::cluster::{millis, seconds};
use crate::script::{Script, stamp_of};

/// A follower that never says that it has taken anything.
struct Listener {
    address: Address,
    closed: Time,
    records: usize,
}

impl Listener {
    fn new(script: &mut Script, name: &str, spans: &[Span]) -> Listener {
        let (address, leader) = (script.world.add_probe(name), script.address(script.members()[0]));
        let follow = Publish::Follow {
            ledger: 0,
            ledgers: 1,
            stream: 0,
            after: Some(Time::ZERO),
            spans: spans.to_vec(),
            epoch: 1,
        };
        script.world.send(address, Peer::At(leader), follow);
        Listener { address, closed: Time::ZERO, records: 0 }
    }

    fn listen(&mut self, script: &mut Script) -> Time {
        for (_, message) in script.world.received(self.address) {
            if let Message::Publish(Publish::Records { through, records, .. }) = message {
                (self.closed, self.records) = (through, self.records + records.len());
            }
        }
        self.closed
    }
}

fn stores(script: &mut Script, count: usize) -> Vec<Listener> {
    (0..count).map(|index| Listener::new(script, &format!("store{index}"), &[Span::ALL])).collect()
}

/// Fails if the controller ever hears of a time that some store has not been sent 20 ms later.
fn keep_step(script: &mut Script, controller: &mut Listener, stores: &mut [Listener], records: usize) {
    for _ in 0..1000 {
        let floor = controller.listen(script);
        script.wait(millis(20));
        assert!(stores.iter_mut().all(|store| store.listen(script) >= floor), "floors have passed a store");
    }
    assert!(stores.iter().all(|store| store.records == records));
    assert!(controller.listen(script) > script.wall() - seconds(1));
}

fn slow_down_the_leader(script: &mut Script) {
    let leader = script.address(script.members()[0]);
    script.world.set_turn_time(leader, millis(60)..millis(100));
}

#[test]
fn a_slow_leader_closes_no_faster_than_it_publishes() {
    let mut script = Script::new(3, Tuning { batch_bytes: 128, ..Tuning::default() });
    let (mut controller, mut stores) = (Listener::new(&mut script, "floors", &[]), stores(&mut script, 8));
    script.wait(millis(100));
    slow_down_the_leader(&mut script);
    for key in 0..60 {
        let (leader, attempt) = (script.members()[0], script.attempt(key));
        script.submit(leader, attempt);
    }
    keep_step(&mut script, &mut controller, &mut stores, 60);
}

#[test]
fn floors_wait_while_a_slow_leader_brings_its_stores_up_to_date() {
    let mut script = Script::new(3, Tuning { batch_bytes: 128, ..Tuning::default() });
    for key in 0..60 {
        script.write(key);
    }
    let mut controller = Listener::new(&mut script, "floors", &[]);
    slow_down_the_leader(&mut script);
    let mut stores = stores(&mut script, 8);
    script.wait(millis(300));
    let held = controller.listen(&mut script);
    script.wait(millis(300));
    assert!(stores.iter_mut().all(|store| store.listen(&mut script) < held));
    assert_eq!(controller.listen(&mut script), held);
    script.wait(seconds(3));
    keep_step(&mut script, &mut controller, &mut stores, 60);
}

#[test]
fn stores_that_take_nothing_hold_back_neither_floors_nor_writes() {
    let mut script = Script::new(3, Tuning::default());
    let (mut controller, mut stores) = (Listener::new(&mut script, "floors", &[]), stores(&mut script, 2));
    for key in 0..12 {
        let mut attempt = script.attempt(key);
        attempt.writes_mut()[0].op = Op::Assign(Some("7".repeat(WINDOW_BYTES / 8).as_str().into()));
        let stamp = stamp_of(script.ask(attempt));
        script.wait(millis(30));
        assert!(controller.listen(&mut script) >= stamp.time());
    }
    assert!(stores[0].listen(&mut script) < controller.closed);
}

#[test]
fn a_store_that_comes_back_takes_little_of_each_turn() {
    let mut script = Script::new(3, Tuning::default());
    let _current = stores(&mut script, 2);
    for key in 0..100 {
        let mut attempt = script.attempt(key);
        attempt.writes_mut()[0].op = Op::Assign(Some("7".repeat(4000).as_str().into()));
        stamp_of(script.ask(attempt));
    }
    script.wait(millis(100));
    let leader = script.address(script.members()[0]);
    script.world.set_turn_time(leader, millis(5)..millis(6));
    let mut returned = Listener::new(&mut script, "returned", &[Span::ALL]);
    for _ in 0..300 {
        let before = returned.records;
        script.wait(millis(1));
        returned.listen(&mut script);
        assert!(returned.records - before < 25, "{} records were sent at once", returned.records - before);
    }
    assert_eq!(returned.records, 100);
}

/// Without the rule the leader would commit all at once, and queue it for the sender without bound.
#[test]
fn rule_600_commits_and_floors_wait_for_a_slow_sender() {
    let mut script = Script::new(3, Tuning { batch_bytes: 128, ..Tuning::default() });
    let (mut controller, mut stores) = (Listener::new(&mut script, "floors", &[]), stores(&mut script, 8));
    script.wait(millis(100));
    let leader = script.members()[0];
    let address = script.address(leader);
    script.world.set_offload_time(address, millis(60)..millis(100));
    script.wait(seconds(3));
    assert!(stores[0].listen(&mut script) > script.wall() - seconds(1), "the sender's queue grows");
    for key in 0..60 {
        let attempt = script.attempt(key);
        script.submit(leader, attempt);
    }
    keep_step(&mut script, &mut controller, &mut stores, 60);
}

/// To read the log means to decode whole batches again, on the thread that commits, just when the cluster is behind.
#[test]
fn a_follower_that_is_a_second_behind_a_busy_ledger_is_served_from_memory() {
    let mut script = Script::new(3, Tuning::default());
    for key in 0..40 {
        let mut attempt = script.attempt(key);
        attempt.writes_mut()[0].op = Op::Assign(Some("7".repeat(100_000).as_str().into()));
        stamp_of(script.ask(attempt));
    }
    let reads_after = |script: &mut Script, wait, name| {
        script.wait(wait);
        let reads = |script: &Script| script.disk(script.members()[0]).counts().reads;
        let (before, mut follower) = (reads(script), Listener::new(script, name, &[Span::ALL]));
        script.wait(millis(200));
        follower.listen(script);
        assert_eq!(follower.records, 40);
        reads(script) - before
    };
    assert_eq!(reads_after(&mut script, seconds(1), "late"), 0);
    assert!(reads_after(&mut script, seconds(3), "much later") > 0, "a quiet ledger keeps the memory");
}
