//! Other machines' clocks confirm a lease: those of peers, and of a trusted balancer.

use std::net::IpAddr;
use std::time::Duration;

use hence_gateway::{Call, Gateway};
use hence_wire::message::probe::{Neighbour, Probe, Reading};
use hence_wire::{Address, Io, Machine, Message, Moment, Peer};

use crate::rig::{MILLISECOND, Rig, call};

const BALANCER: [u8; 4] = [192, 0, 2, 1];

/// Stands in for another gateway.
#[derive(Default)]
struct Echo {
    probes: usize,
    is_hung_up_on: bool,
}

impl Machine for Echo {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        if let Message::Probe(Probe::Ask { check, asked }) = message {
            self.probes += 1;
            let reading = Reading { clock: 1, shows: io.now() };
            io.send(from, Probe::Echo { check, asked, reading }.into());
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {
        self.is_hung_up_on = true;
    }

    fn poll(&mut self, _: &mut dyn Io) -> Moment {
        Moment::NEVER
    }
}

/// A rig whose gateway has a peer for each of `are_far`.
pub fn rig_with_peers(are_far: &[bool]) -> (Rig, Vec<Address>) {
    let (mut rig, mut peers) = (Rig::new(1, Duration::ZERO), Vec::new());
    for (number, &is_far) in are_far.iter().enumerate() {
        let host = rig.world.add_host(format!("peer{number}"));
        rig.world.start(host, host.address(1), Echo::default());
        peers.push(Neighbour { address: host.address(1), is_far });
    }
    rig.set(&[0, 1, 2], |controller| controller.peers.clone_from(&peers));
    rig.run(1000);
    (rig, peers.iter().map(|peer| peer.address).collect())
}

fn probes(rig: &Rig, peers: &[Address]) -> Vec<usize> {
    peers.iter().map(|&peer| rig.world.inspect::<Echo>(peer).unwrap().probes).collect()
}

fn cut_off_controllers(rig: &mut Rig) {
    rig.world.isolate(&Vec::from_iter(rig.controllers.iter().map(|&it| rig.world.host_of(it))));
}

/// Pauses the gateway and `others` for three seconds that their clocks miss. It hears no controller afterwards.
fn pause_unseen(rig: &mut Rig, others: &[Address]) {
    let hosts = Vec::from_iter(others.iter().chain([&rig.gateway]).map(|&it| rig.world.host_of(it)));
    cut_off_controllers(rig);
    hosts.iter().for_each(|&host| rig.world.pause(host));
    rig.world.run_for(3000 * MILLISECOND);
    hosts.iter().for_each(|&host| rig.world.resume_unaware(host));
}

/// A call that a balancer at this address has just dated.
fn dated(rig: &Rig, function: &'static str, from: [u8; 4]) -> Call<&'static str> {
    let reading = Reading { clock: 7, shows: Moment(rig.world.now().as_micros() as u64) };
    Call { dated: Some((IpAddr::from(from), reading)), ..call(function, None) }
}

fn rig_behind_balancer() -> Rig {
    let mut rig = Rig::new(1, Duration::ZERO);
    rig.world.drive(rig.gateway, |gateway: &mut Gateway, _| gateway.trust_balancers(&[BALANCER.into()]));
    for _ in 0..10 {
        rig.send(dated(&rig, "echo", BALANCER));
        rig.run(100);
    }
    rig
}

#[test]
fn the_first_peer_and_the_first_far_one_confirm_a_busy_gateways_calls_within_its_ration() {
    let (mut rig, peers) = rig_with_peers(&[false, false, true, true]);
    rig.world.drive(rig.gateway, |gateway: &mut Gateway, _| gateway.set_load(0.9, 1));
    let tickets = rig.offer(5, 800);
    rig.run(20);
    assert!(rig.slowest(tickets) <= 15 * MILLISECOND);
    let [first, second, far, last] = probes(&rig, &peers)[..] else { unreachable!() };
    assert!((95..=105).contains(&first) && first == far && second + last <= 4, "{:?}", probes(&rig, &peers));
}

#[test]
fn calls_go_on_without_controllers_or_any_two_peers_until_the_lease_ends() {
    let (mut rig, peers) = rig_with_peers(&[true, true, false, true]);
    cut_off_controllers(&mut rig);
    rig.world.pause(rig.world.host_of(peers[0]));
    rig.world.kill(rig.world.host_of(peers[1]));
    let tickets = rig.offer(1, 300);
    rig.run(20);
    assert!(rig.slowest(tickets) <= 25 * MILLISECOND);
}

#[test]
fn controllers_stand_in_for_silent_peers_and_the_peers_then_get_the_work_back() {
    let (mut rig, peers) = rig_with_peers(&[true, true]);
    peers.iter().for_each(|&peer| rig.world.pause(rig.world.host_of(peer)));
    let tickets = rig.offer(1, 1000);
    peers.iter().for_each(|&peer| rig.world.resume(rig.world.host_of(peer)));
    rig.offer(1, 200);
    assert!(rig.slowest(tickets) <= 30 * MILLISECOND);
    cut_off_controllers(&mut rig);
    let tickets = rig.offer(1, 200);
    rig.run(20);
    assert!(rig.slowest(tickets) <= 15 * MILLISECOND);
}

#[test]
fn rule_955_an_unseen_pause_reveals_nothing_though_a_far_peer_or_the_gateways_zone_shares_it() {
    for sharers in [0..0, 0..2, 2..3] {
        let (mut rig, peers) = rig_with_peers(&[false, false, true, true]);
        pause_unseen(&mut rig, &peers[sharers]);
        let stranger = Call { bearer: "wrong", ..call("echo", None) };
        let tickets = [call("echo", None), call("key", None), stranger].map(|call| rig.send(call));
        rig.run(2100);
        assert_eq!(tickets.map(|ticket| rig.calls[ticket].status), [Some(503); 3]);
        assert!(rig.seen(0).iter().all(|request| request.key.is_none()));
    }
}

#[test]
fn rule_956_a_reading_from_after_a_pause_does_not_time_a_lease_from_before_it() {
    let (mut rig, _) = rig_with_peers(&[true, true]);
    pause_unseen(&mut rig, &[]);
    let tickets = rig.offer(1, 500);
    rig.run(3000);
    assert!(rig.calls[tickets].iter().all(|call| call.status == Some(503)));
}

#[test]
fn only_a_trusted_balancers_clock_confirms_a_call_with_no_probe() {
    let mut rig = rig_behind_balancer();
    cut_off_controllers(&mut rig);
    let calls = [("echo", BALANCER), ("key", BALANCER), ("echo", [192, 0, 2, 2])];
    let tickets = calls.map(|(function, from)| rig.send(dated(&rig, function, from)));
    rig.run(100);
    assert_eq!(tickets.map(|ticket| rig.calls[ticket].status), [Some(200), Some(200), None]);
}

#[test]
fn a_gateway_whose_cluster_is_all_on_its_machine_asks_no_clock() {
    let (mut rig, peers) = rig_with_peers(&[true, true]);
    rig.world.drive(rig.gateway, |gateway: &mut Gateway, _| gateway.share_machine_with_cluster());
    rig.set(&[0, 1, 2], |controller| controller.map.version += 1);
    rig.run(1000);
    cut_off_controllers(&mut rig);
    let before = probes(&rig, &peers);
    let tickets = rig.offer(1, 100);
    rig.run(10);
    assert!(rig.slowest(tickets) <= 3 * MILLISECOND);
    assert_eq!(probes(&rig, &peers), before);
}

#[test]
fn a_balancers_clock_shows_an_unseen_pause() {
    let mut rig = rig_behind_balancer();
    pause_unseen(&mut rig, &[]);
    let first = rig.calls.len();
    for function in ["echo", "key"].repeat(5) {
        rig.send(dated(&rig, function, BALANCER));
        rig.run(50);
    }
    rig.run(3000);
    assert!(rig.calls[first..].iter().all(|call| call.status == Some(503)));
}

#[test]
fn a_balancer_is_not_timed_by_the_clock_of_another_that_has_its_name() {
    const SLOWER: [u8; 4] = [192, 0, 2, 2];
    let mut rig = rig_behind_balancer();
    let both = [BALANCER.into(), SLOWER.into()];
    rig.world.drive(rig.gateway, |gateway: &mut Gateway, _| gateway.trust_balancers(&both));
    let before_the_pause = dated(&rig, "echo", SLOWER);
    pause_unseen(&mut rig, &[]);
    let ticket = rig.send(before_the_pause);
    rig.run(3000);
    assert_eq!(rig.calls[ticket].status, Some(503));
}

/// It steps back by the length of the pause.
#[test]
fn a_balancers_wall_clock_confirms_nothing() {
    let by_wall = |rig: &Rig| {
        let reading = Reading { clock: 7, shows: Moment((hence_simnet::GENESIS + rig.world.now()).0) };
        Call { dated: Some((BALANCER.into(), reading)), ..call("echo", None) }
    };
    let mut rig = Rig::new(1, Duration::ZERO);
    rig.world.drive(rig.gateway, |gateway: &mut Gateway, _| gateway.trust_balancers(&[BALANCER.into()]));
    for _ in 0..10 {
        rig.send(by_wall(&rig));
        rig.run(100);
    }
    let stepped_back = by_wall(&rig);
    pause_unseen(&mut rig, &[]);
    let ticket = rig.send(stepped_back);
    rig.run(3000);
    assert_eq!(rig.calls[ticket].status, Some(503));
}

#[test]
fn the_link_to_a_gateway_that_is_no_longer_a_peer_is_closed() {
    let (mut rig, peers) = rig_with_peers(&[true, true, false]);
    rig.set(&[0, 1, 2], |controller| _ = controller.peers.remove(0));
    rig.run(1000);
    let is_closed = |&peer| rig.world.inspect::<Echo>(peer).unwrap().is_hung_up_on;
    assert_eq!(Vec::from_iter(peers.iter().map(is_closed)), [true, false, false]);
}
