//! The registry goes back to a snapshot while other processes run on. These controllers keep no copies of the map, so when
//! they all restart it is as if an operator had released them without every node that had one.

use hence_causal::Time;
use hence_registry::{Backend, Memory};
use hence_simnet::Fate;
use hence_wire::map::{AppKey, Map};
use hence_wire::message::admin::{Command, Declined, Edit};

use crate::cluster::{Cluster, deploy, ms};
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
fn rule_514_a_key_that_is_revoked_after_a_restore_is_gone_from_gateways_that_ran_through_it() {
    for later_keys in [1, 2, 10] {
        let (mut cluster, snapshot) = cluster_with_a_snapshot(later_keys);
        restore_and_restart_controllers(&mut cluster, snapshot);
        revoke_first_key(&mut cluster);
        for gateway in 0..2 {
            assert_eq!(cluster.gateway(gateway).uplink.map().unwrap().apps["app"].keys, [], "{later_keys}");
        }
    }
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
    // The stand-in asks for no lease by itself.
    assert_eq!(cluster.granting(before.council(), &cluster.controllers.clone()), 3);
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
fn controllers_that_ran_through_a_restore_put_their_map_back_and_bring_back_no_key() {
    let (mut cluster, snapshot) = cluster_with_a_snapshot(0);
    revoke_first_key(&mut cluster);
    assert!(cluster.registry.replace(snapshot.version + 1, &snapshot, None, None).unwrap());
    edit(&mut cluster, 2, add_key(2)).unwrap();
    for map in [&cluster.registry.map(), cluster.gateway(0).uplink.map().unwrap()] {
        assert_eq!(Vec::from_iter(map.apps["app"].keys.iter().map(|key| &*key.label)), ["2"]);
    }
}
