//! Deploys and rollbacks, in every order and racing each other.

use std::time::Duration;

use lattice::Kind;
use wire::map::{Declaration, Function, Manifest};
use wire::message::admin::{Admin, Command, Declined, Edit};
use wire::{Message, Peer, Settings};

use crate::cluster::{Cluster, deploy, ms};

fn mutation(guard: Option<&str>) -> Manifest {
    let function = Function { mutation: true, barrier: false, guard: guard.map(Into::into) };
    Manifest { functions: [("f".into(), function)].into(), ..Manifest::default() }
}

fn family(kind: Kind, keeps: &[u64]) -> Manifest {
    let declaration = Declaration { kind, keeps: keeps.iter().copied().collect() };
    Manifest { families: [("x".into(), declaration)].into(), ..Manifest::default() }
}

fn roll_back(cluster: &mut Cluster) -> Result<(), Declined> {
    let from = cluster.registry.map().apps["app"].code;
    cluster.edit(0, Edit::Rollback { app: "app".into(), from, allow_loss: Vec::new() }).map(drop)
}

fn is_refused<T>(result: Result<T, Declined>) -> bool {
    matches!(result, Err(Declined::Invalid(_)))
}

#[test]
fn no_run_of_deploys_and_rollbacks_gets_round_a_refusal() {
    for (before, after) in [
        (mutation(None), mutation(Some("a"))),
        (mutation(Some("a")), mutation(None)),
        (mutation(Some("a")), mutation(Some("b"))),
        (family(Kind::Set, &[]), family(Kind::Counter, &[])),
        (family(Kind::Feed, &[u64::MAX]), family(Kind::Feed, &[1000])),
        (family(Kind::Feed, &[10]), family(Kind::Feed, &[5, 10])),
        (family(Kind::Feed, &[5, 10]), family(Kind::Feed, &[5])),
    ] {
        let mut cluster = Cluster::start();
        cluster.edit(0, deploy("empty", Manifest::default())).unwrap();
        cluster.edit(0, deploy("before", before.clone())).unwrap();
        roll_back(&mut cluster).unwrap();
        for between in 0..8 {
            assert!(is_refused(cluster.edit(between % 3, deploy("after", after.clone()))), "{after:?}");
            cluster.edit(0, deploy(&between.to_string(), Manifest::default())).unwrap();
        }
        cluster.edit(0, deploy("again", before)).unwrap();
    }
}

#[test]
fn of_two_racing_deploys_that_disagree_one_is_refused() {
    let mut cluster = Cluster::start();
    cluster.edit(0, deploy("empty", Manifest::default())).unwrap();
    for (index, kind) in [Kind::Set, Kind::Counter].into_iter().enumerate() {
        let command = Box::new(Command::Edit(deploy(&index.to_string(), family(kind, &[]))));
        cluster.world.send(
            cluster.client,
            Peer::At(cluster.controller(index)),
            Admin::Ask { id: 0, command },
        );
    }
    cluster.world.run_for(ms(2000));
    let replies = cluster.world.received(cluster.client).into_iter().map(|(_, message)| match message {
        Message::Admin(Admin::Answer { reply, .. }) => is_refused(reply),
        other => panic!("not an answer: {other:?}"),
    });
    let mut refused: Vec<bool> = replies.collect();
    refused.sort();
    assert_eq!(refused, [false, true]);
}

#[test]
fn a_dropped_mutations_name_is_free_after_its_receipts_whatever_the_wall_clocks_say() {
    let mut cluster = Cluster::start();
    let settings = Settings { receipt_life: Duration::from_secs(10), ..Settings::default() };
    cluster.edit(0, Edit::Settings(settings)).unwrap();
    cluster.edit(0, deploy("plain", mutation(None))).unwrap();
    cluster.edit(0, deploy("empty", Manifest::default())).unwrap();
    for host in cluster.controllers.into_iter().chain(cluster.agents) {
        cluster.world.set_wall_error(host, 86_400);
    }
    cluster.world.run_for(ms(45_000));
    assert!(is_refused(cluster.edit(0, deploy("guarded", mutation(Some("a"))))));
    cluster.world.run_for(ms(10_000));
    cluster.edit(0, deploy("guarded", mutation(Some("a")))).unwrap();

    roll_back(&mut cluster).unwrap();
    assert!(is_refused(roll_back(&mut cluster)), "the guarded one may now be retried");
}
