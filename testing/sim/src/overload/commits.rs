//! What does, and what does not, count as a queue for a ledger.

use hence_wire::message::append::Append;

use super::*;

const WRITES: [Traffic; 1] = [Traffic("react", 0.4 * CAPACITY, USERS)];

/// Stops one member of each ledger for 40 ms in every 100, as a crowded host does.
fn stutter(place: usize) {
    simulate(|round_trip| {
        let mut rig = Rig::warm(round_trip + MILLISECOND, USERS);
        let start = rig.cluster.world.now();
        for _ in 0..40 {
            let map = rig.cluster.map();
            let members = Vec::from_iter(
                map.ledgers.iter().filter_map(|it| map.address(it.members[place].node, Role::Ledger)),
            );
            let nodes =
                rig.cluster.nodes.iter().filter(|node| node.roles.values().any(|at| members.contains(at)));
            let hosts = Vec::from_iter(nodes.map(|node| node.host));
            hosts.iter().for_each(|&host| rig.cluster.world.pause(host));
            rig.offer(&WRITES, 40 * MILLISECOND);
            hosts.iter().for_each(|&host| rig.cluster.world.resume(host));
            rig.offer(&WRITES, 60 * MILLISECOND);
        }
        let span = start..rig.cluster.world.now();
        rig.finish(start);
        rig.all(&span).assert_within(150 * MILLISECOND);
    });
}

#[test]
fn a_leader_that_stutters_is_not_taken_for_a_queue() {
    stutter(0);
}

#[test]
fn a_backup_that_stutters_is_not_taken_for_a_queue() {
    stutter(1);
}

#[test]
fn the_distance_to_a_ledger_is_not_taken_for_a_queue() {
    simulate(|round_trip| {
        let mut rig = Rig::warm(round_trip, USERS);
        let hosts = |role| rig.cluster.nodes_with(role).into_iter().map(|node| rig.cluster.nodes[node].host);
        let ledgers = Vec::from_iter(hosts(Role::Ledger));
        let serving = Vec::from_iter((0..MACHINES).flat_map(|machine| rig.serving(machine)));
        for (&from, &to) in serving.iter().flat_map(|from| ledgers.iter().map(move |to| (from, to))) {
            rig.cluster.world.set_delay(from, to, 20 * MILLISECOND..21 * MILLISECOND);
        }
        let (onset, rest) = (rig.offer(&WRITES, 2 * SECOND), rig.offer(&WRITES, 2 * SECOND));
        rig.finish(onset.start);
        rig.all(&onset).assert_all_answered();
        rig.all(&rest).assert_within(100 * MILLISECOND);
    });
}

/// A leader takes a millisecond for each attempt, so two ledgers save at most 2,000 writes a second.
#[test]
fn a_refusal_names_the_ledger_that_is_short() {
    simulate(|round_trip| {
        let mut rig = Rig::warm(round_trip, USERS);
        rig.cluster.world.set_cost(|message| match message {
            Message::Append(Append::Submit { .. }) => MILLISECOND,
            _ => MESSAGE_COST,
        });
        let writes = [Traffic("react", 0.6 * CAPACITY, USERS)];
        let (onset, rest) = (rig.offer(&writes, 3 * SECOND), rig.offer(&writes, 3 * SECOND));
        rig.finish(onset.start);
        let right = rig.shortages.iter().filter(|cause| cause.resource == Resource::Commits).count();
        assert!(right > 1000 && right > rig.shortages.len() * 9 / 10, "{right} of {}", rig.shortages.len());
        assert!(rig.all(&rest).answered_a_second() > 1500.0, "{}", rig.all(&rest));
        assert!(rig.all(&rest).p99() < 400 * MILLISECOND, "{}", rig.all(&rest));
    });
}

/// Each way between two machines takes 1 to 25 ms, and a machine's host stops it for 20 ms at a time, an eighth of the time.
#[test]
fn crowded_hosts_and_uneven_links_are_not_taken_for_a_queue() {
    simulate(|round_trip| {
        let mut rig = Rig::warm(round_trip, USERS);
        let storage = rig.cluster.nodes_with(Role::Ledger).into_iter();
        let storage = storage.map(|node| vec![rig.cluster.nodes[node].host]);
        let machines = Vec::from_iter(storage.chain((0..MACHINES).map(|machine| rig.serving(machine))));
        for machine in &machines {
            for &to in machines.iter().flatten().filter(|host| !machine.contains(host)) {
                for &from in machine {
                    rig.cluster.world.set_delay(from, to, MILLISECOND..25 * MILLISECOND);
                }
            }
        }
        let (start, mut random) = (rig.offer(&WRITES, SECOND).end, hence_simnet::Random::new(1));
        for _ in 0..200 {
            let stopped = Vec::from_iter(machines.iter().filter(|_| random.below(8) == 0).flatten());
            stopped.iter().for_each(|&&host| rig.cluster.world.pause(host));
            rig.offer(&WRITES, 20 * MILLISECOND);
            stopped.iter().for_each(|&&host| rig.cluster.world.resume(host));
        }
        let span = start..rig.cluster.world.now();
        rig.finish(start);
        rig.all(&span).assert_within(200 * MILLISECOND);
    });
}

/// One of the two leaders takes a millisecond for each attempt, so half of all answers have met no queue.
#[test]
fn one_full_ledger_among_several_is_not_buried() {
    simulate(|round_trip| {
        let mut rig = Rig::warm(round_trip, USERS);
        rig.cluster.world.set_cost(|message| match message {
            Message::Append(Append::Submit { ledger: 0, .. }) => MILLISECOND,
            _ => MESSAGE_COST,
        });
        let writes = [Traffic("react", 0.6 * CAPACITY, USERS)];
        let (onset, rest) = (rig.offer(&writes, 2 * SECOND), rig.offer(&writes, 3 * SECOND));
        rig.finish(onset.start);
        assert!(rig.all(&rest).answered_a_second() > 1500.0, "{}", rig.all(&rest));
        assert!(rig.all(&rest).longest() < 500 * MILLISECOND, "{}", rig.all(&rest));
    });
}
