//! The registry goes back to a snapshot while other processes run on.

use hence_causal::Time;
use hence_registry::{Backend, Memory};
use hence_simnet::Fate;
use hence_wire::map::{AppKey, Map, Role};
use hence_wire::message::admin::{Command, Declined, Edit};
use hence_wire::message::control::Control;
use hence_wire::{Message, Moment};

use crate::cluster::{CONTROLLER, Cluster, deploy, ms, node};
use crate::commands::ticket;

/// Makes an edit as a command does, with a ticket of this `id`.
fn edit(cluster: &mut Cluster, id: u64, edit: Edit) -> Result<(), Declined> {
    let ticket = ticket(cluster, 0, id);
    cluster.command(cluster.controller(0), Command::EditOnce(edit, ticket)).map(drop)
}

fn add_key(number: u8) -> Edit {
    let key = AppKey { label: number.to_string().into(), hash: [number; 32], made: Time::ZERO };
    Edit::AddKey { app: "app".into(), key }
}

/// Returns a snapshot that has the key 1. Since then, so many more keys have been added.
fn cluster_with_a_snapshot(later_keys: u8) -> (Cluster, Map) {
    let mut cluster = Cluster::start();
    edit(&mut cluster, 100, deploy("one", Default::default())).unwrap();
    edit(&mut cluster, 1, add_key(1)).unwrap();
    let snapshot = cluster.registry.map();
    (2..2 + later_keys).for_each(|key| edit(&mut cluster, key.into(), add_key(key)).unwrap());
    (cluster, snapshot)
}

fn restore_and_restart_controllers(cluster: &mut Cluster, snapshot: Map) {
    cluster.controllers.into_iter().for_each(|host| cluster.world.kill(host));
    cluster.registry = Memory::new(snapshot);
    (0..3).for_each(|index| cluster.start_controller(index));
    cluster.world.run_for(ms(20));
}

fn revoke_first_key(cluster: &mut Cluster) {
    edit(cluster, 200, Edit::RevokeKey { app: "app".into(), label: "1".into() }).unwrap();
}

#[test]
fn a_key_that_is_revoked_after_a_restore_is_gone_from_gateways_that_ran_through_it() {
    for later_keys in [1, 2, 10] {
        let (mut cluster, snapshot) = cluster_with_a_snapshot(later_keys);
        restore_and_restart_controllers(&mut cluster, snapshot);
        revoke_first_key(&mut cluster);
        for gateway in 0..2 {
            assert_eq!(cluster.gateway(gateway).uplink.map().unwrap().apps["app"].keys, [], "{later_keys}");
        }
    }
}

/// Two of the snapshot's three have gone. The third cannot tell that from a partition, in which they may be serving.
#[test]
#[should_panic(expected = "it needs an operator")]
fn known_issue_controllers_that_replaced_most_of_a_snapshots_do_not_join_again_by_themselves() {
    let (mut cluster, snapshot) = cluster_with_a_snapshot(0);
    restore_and_restart_controllers(&mut cluster, snapshot);
    [0, 1].into_iter().for_each(|gone| cluster.world.kill(cluster.controllers[gone]));
    cluster.world.run_for(ms(5000));
    let later = node("c4", &[(Role::Controller, cluster.world.add_host("c4").address(CONTROLLER))]);
    cluster.edit(2, Edit::Join(later)).expect("it needs an operator");
}

#[test]
fn a_gateway_that_was_away_until_the_restored_map_had_overtaken_its_own_is_sent_that() {
    let (mut cluster, snapshot) = cluster_with_a_snapshot(3);
    let away = cluster.world.host_of(cluster.gateways[1]);
    cluster.world.pause(cluster.world.host_of(cluster.gateways[0]));
    cluster.world.pause(away);
    restore_and_restart_controllers(&mut cluster, snapshot);
    revoke_first_key(&mut cluster);
    (300..305).for_each(|id| edit(&mut cluster, id, Edit::Prune { app: "app".into() }).unwrap());
    cluster.world.resume(away);
    cluster.world.run_for(ms(2000));
    assert_eq!(cluster.gateway(1).uplink.map().unwrap().apps["app"].keys, []);
}

/// Or the gateway would take its map for a lost one, and its lease would never return.
#[test]
fn a_grant_names_an_edit_that_gateways_remember_however_many_did_not_concern_them() {
    let (mut cluster, _) = cluster_with_a_snapshot(0);
    for id in 300..370 {
        edit(&mut cluster, id, Edit::Drain { node: 4, draining: id % 2 == 0 }).unwrap();
    }
    cluster.world.run_for(ms(2000));
    let map = cluster.gateway(0).uplink.map().unwrap().clone();
    let renew = Control::Renew { holder: 1, council: map.council(), asked: Moment(0), floor: Time::MAX };
    let grant = cluster.exchange(cluster.controller(0), renew, ms(20));
    let Some(Message::Control(Control::Grant { map_version, last_edit, .. })) = grant else {
        panic!("{grant:?}")
    };
    assert!(map_version <= map.version);
    assert_eq!(map.recent_edits.last_by(map_version), last_edit);
}

#[test]
fn a_revocation_waits_for_a_gateway_that_runs_though_the_map_does_not_list_it() {
    let (mut cluster, _) = cluster_with_a_snapshot(0);
    edit(&mut cluster, 2, Edit::Remove { node: 9 }).unwrap();
    cluster.world.run_for(ms(500));
    cluster.world.pause(cluster.world.host_of(cluster.gateways[1]));
    let began = cluster.world.now();
    revoke_first_key(&mut cluster);
    assert!(cluster.world.now() - began > ms(500), "it was done while that gateway had the key");
}

/// Such a gateway goes on taking calls by its old map, for as long as its lease lasts.
#[test]
fn rule_266_a_revocation_outwaits_the_lease_of_a_gateway_that_is_cut_off() {
    let (mut cluster, before) = cluster_with_a_snapshot(0);
    let gateway = cluster.gateways[1];
    cluster
        .world
        .set_filter(move |it| if [it.from, it.to].contains(&gateway) { Fate::Break } else { Fate::Deliver });
    let began = cluster.world.now();
    revoke_first_key(&mut cluster);
    assert!(cluster.world.now() - began > before.settings.lease, "that gateway may still take the key");
}

#[test]
fn rule_266_a_revocation_that_cannot_outwait_a_long_lease_is_done_by_a_later_try() {
    let (mut cluster, mut map) = cluster_with_a_snapshot(0);
    map.settings.lease = ms(10_000);
    restore_and_restart_controllers(&mut cluster, map);
    cluster.world.isolate(&[cluster.world.host_of(cluster.gateways[1])]);
    let outcome = edit(&mut cluster, 200, Edit::RevokeKey { app: "app".into(), label: "1".into() });
    assert!(matches!(outcome, Err(Declined::NotNow(_))), "{outcome:?}");
    revoke_first_key(&mut cluster);
}

#[test]
fn controllers_that_ran_through_a_restore_say_so_and_bring_back_nothing() {
    let (mut cluster, snapshot) = cluster_with_a_snapshot(0);
    revoke_first_key(&mut cluster);
    assert!(cluster.registry.replace(snapshot.version + 1, &snapshot, None, None).unwrap());
    let refusal = edit(&mut cluster, 2, add_key(2));
    assert!(matches!(&refusal, Err(Declined::NotNow(why)) if why.contains("gone back")), "{refusal:?}");
    let complaints = cluster.status(0).roles.into_iter().flat_map(|role| role.report.waiting_for);
    assert_eq!(complaints.filter(|it| it.contains("stop all the controllers together")).count(), 3);
    assert_eq!(cluster.gateway(0).uplink.map().unwrap().apps["app"].keys, []);
}
