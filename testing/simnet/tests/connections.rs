//! The world keeps the promises that `hence_wire::Peer` makes of a connection.

use std::time::Duration;

use hence_simnet::{Fate, Host, Probe, World};
use hence_wire::message::invoke::{Invoke, Refusal};
use hence_wire::{Address, Io, Machine, Message, Moment, Peer, Table};

const MOMENT: Duration = Duration::from_millis(10);
const LONG: Duration = Duration::from_secs(6);

fn pair() -> (World, Address, Address) {
    let mut world = World::new(1);
    let (alice, bob) = (world.add_probe("alice"), world.add_probe("bob"));
    world.send(alice, Peer::At(bob), Invoke::Ping);
    world.run_for(MOMENT);
    assert_eq!(world.received(bob).len(), 1);
    (world, alice, bob)
}

#[test]
fn a_kill_is_heard_at_once_and_a_power_loss_only_by_its_silence() {
    let (mut world, alice, bob) = pair();
    world.kill(world.host_of(bob));
    world.run_for(MOMENT);
    assert_eq!(world.lost(alice), [Peer::At(bob)]);

    let (mut world, alice, bob) = pair();
    world.cut_power(world.host_of(bob));
    world.run_for(MOMENT);
    assert_eq!(world.lost(alice), []);
    world.run_for(LONG);
    assert_eq!(world.lost(alice), [Peer::At(bob)]);
}

#[test]
fn a_short_partition_delays_and_a_long_one_loses() {
    for (length, delivered) in [(MOMENT, 1), (LONG, 0)] {
        let (mut world, alice, bob) = pair();
        world.isolate(&[world.host_of(bob)]);
        world.send(alice, Peer::At(bob), Invoke::Ping);
        world.run_for(length);
        assert!(world.received(bob).is_empty());
        world.heal();
        world.run_for(LONG);
        assert_eq!(world.received(bob).len(), delivered);
        assert_eq!((world.lost(alice).len(), world.lost(bob).len()), (1 - delivered, 1 - delivered));
    }
}

#[test]
fn a_held_message_holds_up_those_behind_it() {
    let (mut world, alice, bob) = pair();
    world.set_filter(|sent| match sent.message {
        Message::Invoke(Invoke::Pong) => Fate::Hold,
        _ => Fate::Deliver,
    });
    for message in [Invoke::Ping, Invoke::Pong, Invoke::Ping] {
        world.send(alice, Peer::At(bob), message);
    }
    world.run_for(LONG);
    assert_eq!(world.received(bob).len(), 1);
    world.clear_filter();
    world.run_for(MOMENT);
    assert_eq!(world.received(bob).len(), 2);
}

#[test]
fn only_what_was_flushed_outlives_a_power_loss_at_the_flush() {
    let (mut world, alice, bob) = pair();
    world.cut_power_at_flush(world.host_of(alice), || {});
    world.drive(alice, |_: &mut Probe, io| {
        io.send(Peer::At(bob), Invoke::Ping.into());
        io.flush();
        io.send(Peer::At(bob), Invoke::Pong.into());
    });
    world.run_for(LONG);
    assert!(!world.is_up(world.host_of(alice)));
    assert!(world.received(bob).iter().all(|(_, sent)| matches!(sent, Message::Invoke(Invoke::Ping))));
}

/// Numbers what it sends on each connection, and insists that what it gets has no gap or repeat.
struct Counting {
    others: Vec<Address>,
    sent: Table<Peer, u64>,
    received: Table<Peer, u64>,
    next: Moment,
}

impl Counting {
    fn count(&mut self, to: Peer, io: &mut dyn Io) {
        let id = self.sent.entry(to).or_default();
        io.send(to, Invoke::Return { id: *id, returned: Err(Refusal::Unavailable) }.into());
        *id += 1;
    }
}

impl Machine for Counting {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        let expected = self.received.entry(from).or_default();
        assert!(matches!(message, Message::Invoke(Invoke::Return { id, .. }) if id == *expected));
        *expected += 1;
        if io.random().is_multiple_of(100) {
            io.close(from);
            self.lost(from, io);
        } else if let Peer::Caller(_) = from {
            self.count(from, io);
        }
    }

    fn lost(&mut self, peer: Peer, _: &mut dyn Io) {
        self.sent.remove(&peer);
        self.received.remove(&peer);
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        if io.now() >= self.next {
            self.others.clone().into_iter().for_each(|other| self.count(Peer::At(other), io));
            self.next = io.now() + MOMENT;
        }
        self.next
    }
}

fn storm(seed: u64) -> u64 {
    let mut world = World::new(seed);
    let hosts: Vec<Host> = (0..4).map(|n| world.add_host(format!("host-{n}"))).collect();
    let start = |world: &mut World, host: Host| {
        if !world.is_up(host) {
            let others = hosts.iter().map(|host| host.address(1)).collect();
            let machine =
                Counting { others, sent: Table::default(), received: Table::default(), next: Moment(0) };
            world.start(host, host.address(1), machine);
        }
    };
    for _ in 0..100 {
        let (host, other) = (world.random().pick(&hosts), world.random().pick(&hosts));
        match world.random().below(12) {
            0 => world.kill(host),
            1 => world.cut_power(host),
            2 => world.pause(host),
            3 | 4 => world.resume(host),
            5 => world.cut_one_way(&[host], &[other]),
            6 => world.heal(),
            7 => world.break_connections(host, other),
            8 => world.set_turn_time(host.address(1), Duration::ZERO..MOMENT),
            _ => start(&mut world, host),
        }
        let wait = world.random().millis(0..300);
        world.run_for(wait);
    }
    world.hash()
}

#[test]
fn connections_keep_order_through_any_faults_and_seeds_replay() {
    for seed in 0..30 {
        assert_eq!(storm(seed), storm(seed));
    }
    assert_ne!(storm(1), storm(2));
}
