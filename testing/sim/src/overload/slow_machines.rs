//! A gateway asks to be taken out of the balancer only if its machine is slower than the others, and executors move only then too.

use hence_wire::map::Role;

use super::USERS;
use super::rig::{MACHINES, MILLISECOND, NEAR, Rig, SECOND, usual};
use crate::cluster::front::Front;

/// Stops these serving machines for 80 ms in every 100, under load. Returns those whose health checks then fail.
fn unhealthy_after(rig: &mut Rig, machines: &[usize], seconds: u32) -> Vec<usize> {
    for _ in 0..10 * seconds {
        let hosts = Vec::from_iter(machines.iter().flat_map(|&machine| rig.serving(machine)));
        hosts.iter().for_each(|&host| rig.cluster.world.pause(host));
        rig.offer(&usual(0.05, USERS), 80 * MILLISECOND);
        hosts.iter().for_each(|&host| rig.cluster.world.resume(host));
        rig.offer(&usual(0.05, USERS), 20 * MILLISECOND);
    }
    let gateways = rig.cluster.nodes_with(Role::Gateway);
    let is_unhealthy = |&machine: &usize| {
        let address = rig.cluster.nodes[gateways[machine]].roles[&Role::Gateway];
        rig.cluster
            .world
            .drive(address, |front: &mut Front, io| front.gateway.health(io.now()).is_err())
            .unwrap()
    };
    (0..MACHINES).filter(is_unhealthy).collect()
}

#[test]
fn a_slow_machine_is_out_within_two_seconds_and_until_it_has_been_well_for_a_while() {
    let mut rig = Rig::warm(NEAR, USERS);
    assert_eq!(unhealthy_after(&mut rig, &[1], 2), [1]);
    assert_eq!(unhealthy_after(&mut rig, &[1], 35), [1]);
    assert_eq!(unhealthy_after(&mut rig, &[], 32), [0; 0]);
}

#[test]
fn none_is_out_when_most_are_slow() {
    for machines in [&[0, 1, 2][..], &[0, 2]] {
        let mut rig = Rig::warm(NEAR, USERS);
        assert_eq!(unhealthy_after(&mut rig, machines, 15), [0; 0]);
    }
}

#[test]
fn executors_leave_a_late_cache_server_unless_it_is_busy() {
    for is_busy in [false, true] {
        let mut rig = Rig::warm(NEAR, USERS);
        let has_executor = |rig: &Rig| rig.cluster.executors().iter().any(|it| rig.serving(1).contains(it));
        assert!(has_executor(&rig));
        let turn = 50 * MILLISECOND..80 * MILLISECOND;
        let server = rig.cluster.nodes[rig.cluster.nodes_with(Role::Cache)[1]].roles[&Role::Cache];
        match is_busy {
            true => rig.cluster.world.set_load(server, turn),
            false => rig.cluster.world.set_turn_time(server, turn),
        }
        rig.offer(&usual(0.01, USERS), 15 * SECOND);
        assert_eq!(has_executor(&rig), is_busy);
    }
}
