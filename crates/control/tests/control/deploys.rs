//! Deploys and rollbacks, in every order and racing each other.

use std::time::Duration;

use hence_control::code_id;
use hence_follow::Uplink;
use hence_lattice::Kind;
use hence_registry::Backend;
use hence_simnet::Host;
use hence_wire::keeps::Keeps;
use hence_wire::map::{CodeId, Declaration, Function, Manifest, Map, Member, Role};
use hence_wire::message::admin::{Admin, Command, Declined, Edit};
use hence_wire::message::invoke::Bundle;
use hence_wire::{Message, Peer, Settings};

use crate::cluster::{Cluster, deploy, ms, node};
use crate::stand_ins::Listener;

pub fn mutation(guard: Option<&str>) -> Manifest {
    let function =
        Function { mutation: true, barrier: false, guard: guard.map(Into::into), ..Function::default() };
    Manifest { functions: [("f".into(), function)].into(), ..Manifest::default() }
}

fn family(kind: Kind, keep: u64) -> Manifest {
    let declaration = Declaration { keep, ..Declaration::of(kind) };
    Manifest { families: [("x".into(), declaration)].into(), ..Manifest::default() }
}

fn roll_back(cluster: &mut Cluster) -> Result<(), Declined> {
    let from = cluster.registry.map().apps["app"].code;
    cluster.edit(0, Edit::Rollback { app: "app".into(), from, allow_loss: Vec::new() }).map(drop)
}

pub fn is_refused<T>(result: Result<T, Declined>) -> bool {
    matches!(result, Err(Declined::Invalid(_)))
}

/// The stand-in for the ledger takes no maps. This takes them in its name.
fn start_ledger_node(cluster: &mut Cluster) -> Host {
    let (host, uplink) = (cluster.world.add_host("member"), Uplink::new(cluster.identity(7), Role::Ledger));
    cluster.world.start(host, host.address(1), Listener { uplink, rosters: Vec::new() });
    host
}

#[test]
fn rule_311_a_deploy_that_raises_a_keep_is_not_done_until_the_ledgers_have_heard() {
    let mut cluster = Cluster::start();
    let member = start_ledger_node(&mut cluster);
    cluster.edit(0, deploy("few", family(Kind::Feed, 5))).unwrap();
    cluster.world.run_for(ms(1000));
    cluster.world.pause(member);
    cluster.edit(0, deploy("as few", family(Kind::Feed, 5))).unwrap();
    for controller in 0..2 {
        let outcome = cluster.edit(controller, deploy("many", family(Kind::Feed, 1000)));
        assert!(matches!(outcome, Err(Declined::NotNow(_))), "{:?}", outcome.map(drop));
    }
    cluster.edit(0, Edit::Scale { app: "app".into(), min: None, max: Some(1), idle: None }).unwrap();
    cluster.world.resume(member);
    cluster.edit(0, deploy("many", family(Kind::Feed, 1000))).unwrap();
}

/// A leader that had not heard would let a request of the old code, which was held up, cut what the new code has added.
#[test]
fn rule_311_code_that_keeps_more_is_not_live_until_the_ledgers_have_noted_that() {
    let with_consent = |code, manifest| {
        let bundle = Bundle::of(code).into();
        Edit::Deploy { app: "app".into(), bundle, manifest, allow_loss: vec!["x".into()] }
    };
    let (nothing, set) =
        (deploy("nothing", Manifest::default()), with_consent("set", family(Kind::Set, u64::MAX)));
    for between in [None, Some(nothing), Some(set)] {
        let mut cluster = Cluster::start();
        let member = start_ledger_node(&mut cluster);
        cluster.edit(0, deploy("few", family(Kind::Feed, 5))).unwrap();
        between.into_iter().for_each(|edit| drop(cluster.edit(0, edit).unwrap()));
        let old = cluster.registry.map().apps["app"].code;

        cluster.world.pause(member);
        for controller in 0..2 {
            let outcome = cluster.edit(controller, with_consent("many", family(Kind::Feed, 1000)));
            assert!(matches!(outcome, Err(Declined::NotNow(_))), "{:?}", outcome.map(drop));
            let app = &cluster.registry.map().apps["app"];
            assert_eq!(app.code, old, "the new code is live");
        }
        assert!(is_refused(cluster.edit(0, deploy("few", family(Kind::Feed, 5)))));
        cluster.world.resume(member);
        let map = cluster.edit(0, deploy("many", family(Kind::Feed, 1000))).unwrap();
        assert_eq!(map.apps["app"].manifest, family(Kind::Feed, 1000));
        assert!(map.apps["app"].retired.families.is_empty() && map.apps["app"].retired.announced.is_empty());
    }
}

#[test]
fn a_change_of_kind_back_to_a_feed_says_what_its_keep_destroys() {
    let mut cluster = Cluster::start();
    start_ledger_node(&mut cluster);
    cluster.edit(0, deploy("many", family(Kind::Feed, 1000))).unwrap();
    let (bundle, manifest) = (Bundle::of("set").into(), family(Kind::Set, u64::MAX));
    let allow_loss = vec!["x".into()];
    cluster.edit(0, Edit::Deploy { app: "app".into(), bundle, manifest, allow_loss }).unwrap();
    for (keep, destroys) in [(5, true), (u64::MAX, false)] {
        let outcome = cluster.edit(0, deploy("back", family(Kind::Feed, keep)));
        let Err(Declined::Invalid(why)) = outcome else { panic!("it was not refused") };
        assert_eq!(why.contains("destroys"), destroys, "{why}");
    }
}

#[test]
fn an_operator_can_take_back_a_keep_that_was_only_announced() {
    let mut cluster = Cluster::start();
    let member = start_ledger_node(&mut cluster);
    cluster.edit(0, deploy("few", family(Kind::Feed, 5))).unwrap();
    cluster.world.pause(member);
    assert!(cluster.edit(0, deploy("many", family(Kind::Feed, 1000))).is_err());
    cluster.world.resume(member);
    let (bundle, manifest) = (Bundle::of("few").into(), family(Kind::Feed, 5));
    let map =
        cluster.edit(0, Edit::Deploy { app: "app".into(), bundle, manifest, allow_loss: vec!["x".into()] });
    assert_eq!(Vec::from_iter(Keeps::of(&map.unwrap()).feeds().map(|(_, keep)| keep)), [5]);
}

/// A leader that hears no controller goes on for some seconds, and would let old code cut the feed meanwhile.
#[test]
fn rule_311_a_deploy_that_raises_a_keep_waits_for_a_leader_that_seems_to_be_down() {
    let mut cluster = Cluster::start();
    let (leader, backup) = (start_ledger_node(&mut cluster), cluster.world.add_host("backup"));
    let mut map = Map::clone(
        &cluster.edit(0, Edit::Join(node("backup", &[(Role::Ledger, backup.address(1))]))).unwrap(),
    );
    let id = *map.nodes.keys().last().unwrap();
    let uplink = Uplink::new(cluster.identity(id), Role::Ledger);
    cluster.world.start(backup, backup.address(1), Listener { uplink, rosters: Vec::new() });
    map.ledgers[0].members.push(Member { node: id, disk: 0, run: 0 });
    map.version += 1;
    assert!(cluster.registry.swap(&map).unwrap());
    cluster.edit(0, deploy("few", family(Kind::Feed, 5))).unwrap();

    cluster.world.isolate(&[leader]);
    let outcome = cluster.edit(0, deploy("many", family(Kind::Feed, 1000)));
    assert!(matches!(outcome, Err(Declined::NotNow(_))), "{:?}", outcome.map(drop));
    let mut map = cluster.registry.map();
    map.ledgers[0].members.reverse();
    map.version += 1;
    assert!(cluster.registry.swap(&map).unwrap());
    cluster.edit(0, deploy("many", family(Kind::Feed, 1000))).unwrap();
}

#[test]
fn no_run_of_deploys_and_rollbacks_gets_round_a_refusal() {
    for (before, after) in [
        (mutation(Some("a")), mutation(None)),
        (mutation(Some("a")), mutation(Some("b"))),
        (family(Kind::Set, u64::MAX), family(Kind::Counter, u64::MAX)),
        (family(Kind::Feed, u64::MAX), family(Kind::Feed, 1000)),
        (family(Kind::Feed, 10), family(Kind::Feed, 5)),
    ] {
        let mut cluster = Cluster::start();
        start_ledger_node(&mut cluster);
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
        let command = Box::new(Command::Edit(deploy(&index.to_string(), family(kind, u64::MAX))));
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
    cluster.edit(0, Edit::Settings { from: Box::default(), to: settings.into() }).unwrap();
    cluster.edit(0, deploy("first", mutation(Some("b")))).unwrap();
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

#[test]
fn only_the_code_that_a_rollback_may_need_is_kept_by_count_and_by_bytes() {
    let mut cluster = Cluster::start();
    cluster.registry.put_code(CodeId(1), &Bundle::of("left by a controller that died")).unwrap();
    for version in 0..20 {
        cluster.edit(version % 3, deploy(&version.to_string(), Manifest::default())).unwrap();
    }
    cluster.world.run_for(ms(25_000));
    let newest = (14..20).map(|version| code_id(&Bundle::of(version.to_string()))).collect();
    assert_eq!(cluster.registry.stored_code().unwrap(), newest);

    for version in 0..4 {
        cluster.edit(0, deploy(&version.to_string().repeat(7 << 20), Manifest::default())).unwrap();
    }
    cluster.world.run_for(ms(100));
    assert_eq!(cluster.registry.stored_code().unwrap(), cluster.registry.map().named_code());
    assert_eq!(cluster.registry.map().apps["app"].earlier.len(), 2);
}

#[test]
fn a_deploy_whose_code_is_collected_under_it_stores_it_again() {
    let mut cluster = Cluster::start();
    let (code, registry) = (code_id(&Bundle::of("one")), cluster.registry.clone());
    let command = Box::new(Command::Edit(deploy("one", Manifest::default())));
    cluster.world.send(cluster.client, Peer::At(cluster.controller(0)), Admin::Ask { id: 0, command });
    assert!(cluster.world.run_until(ms(1000), |_| registry.code(code).unwrap().is_some()));
    registry.collect(&[code].into()).unwrap();
    assert_eq!(registry.code(code).unwrap(), None);
    cluster.world.run_for(ms(1000));
    assert_eq!(registry.map().apps["app"].code, code);
    assert!(registry.code(code).unwrap().is_some());
}

#[test]
fn a_deploy_may_not_make_the_map_too_large_for_etcd() {
    let mut cluster = Cluster::start();
    let functions = (0..6000).map(|number| (format!("f{number}").into(), Function::default())).collect();
    let wide = Manifest { functions, ..Manifest::default() };
    assert!((0..6).any(|version| is_refused(cluster.edit(0, deploy(&version.to_string(), wide.clone())))));
    assert!(hence_registry::document::encode(&cluster.registry.map()).len() <= 1 << 20);
    cluster.edit(0, Edit::Prune { app: "app".into() }).unwrap();
    cluster.edit(0, deploy("after pruning", wide)).unwrap();
}

#[test]
fn no_change_of_settings_moves_the_age_at_which_inserts_collapse() {
    let mut cluster = Cluster::start();
    let age = cluster.registry.map().settings.collapse_age();
    for seconds in [120, 35, 40, 600] {
        let settings = Settings { history: Duration::from_secs(seconds), ..Settings::default() };
        let from = cluster.registry.map().settings.into();
        cluster.edit(0, Edit::Settings { from, to: settings.into() }).unwrap();
        let settings = cluster.registry.map().settings;
        assert_eq!((settings.history.as_secs(), settings.collapse_age()), (seconds, age));
    }
}

#[test]
fn rule_311_a_rollback_waits_for_the_ledgers_only_if_it_may_raise_a_keep() {
    let mut cluster = Cluster::start();
    let member = start_ledger_node(&mut cluster);
    cluster.edit(0, deploy("many", family(Kind::Feed, 1000))).unwrap();
    cluster.world.pause(member);
    let mut more = family(Kind::Feed, 1000);
    more.families.insert("y".into(), more.families["x"].clone());
    cluster.edit(0, deploy("more", more)).unwrap();
    roll_back(&mut cluster).unwrap();

    cluster.world.resume(member);
    let mut fewer = deploy("few", family(Kind::Feed, 5));
    let Edit::Deploy { allow_loss, .. } = &mut fewer else { panic!() };
    allow_loss.push("x".into());
    cluster.edit(0, fewer).unwrap();
    cluster.world.pause(member);
    assert!(matches!(roll_back(&mut cluster), Err(Declined::NotNow(_))));
}
