//! The edits that begin and end imports.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use hence_causal::Time;
use hence_follow::Uplink;
use hence_lattice::Kind;
use hence_registry::Memory;
use hence_simnet::Fate;
use hence_wire::import::{Import, ImportEdit, Phase, Position};
use hence_wire::map::{Declaration, Manifest, Role};
use hence_wire::message::admin::{Declined, Edit};
use hence_wire::message::append::Append;
use hence_wire::{Message, Moment};

use crate::cluster::{Cluster, deploy, ms};
use crate::stand_ins::Listener;

/// Changes the import in the registry, past the controllers.
pub fn rewrite(registry: &Memory, change: impl FnOnce(&mut Import)) {
    let mut map = registry.map();
    map.version += 1;
    change(map.import.as_mut().unwrap());
    let swap = hence_registry::Request::Swap {
        expected: map.version - 1,
        map: Arc::new(map),
        new_code: None,
        deadline: None,
    };
    registry.client().submit(swap, Moment(0));
}

/// Stores tell imports' rows apart by the millisecond of their ids, and a command's edit may come late.
#[test]
fn no_two_imports_have_ids_in_one_millisecond() {
    let mut cluster = Cluster::start();
    cluster.edit(0, deploy("empty", Manifest::default())).unwrap();
    let follows = Some(Time(5_100));
    let begin =
        |id| ImportEdit::Begin { id: Time(id), app: "app".into(), name: "".into(), parts: 1, follows };
    let mut latest_after = |edit| {
        cluster.edit(0, Edit::Import(edit)).unwrap();
        cluster.registry.map().import.as_ref().unwrap().id
    };
    latest_after(begin(5_100));
    latest_after(ImportEdit::Abort { id: Time(5_100) });
    assert_eq!(latest_after(begin(5_900)), Time(5_100));
    assert_eq!(latest_after(begin(6_000)), Time(6_000));
}

#[test]
fn a_late_edit_of_another_part_does_not_undo_an_abort() {
    let mut cluster = Cluster::start();
    cluster.edit(0, deploy("empty", Manifest::default())).unwrap();
    let begin =
        |id, follows| ImportEdit::Begin { id, app: "app".into(), name: "it".into(), parts: 2, follows };
    let mut phase_after = |edit| {
        cluster.edit(0, Edit::Import(edit)).unwrap();
        cluster.registry.map().import.unwrap().phase
    };
    let (first, second) = (Time(5_000), Time(6_000));
    phase_after(begin(first, None));
    phase_after(ImportEdit::Abort { id: first });
    assert_eq!(phase_after(begin(second, None)), Phase::Aborted);
    assert_eq!(phase_after(begin(second, Some(first))), Phase::Staging);
}

#[test]
fn rule_360_the_next_import_keeps_how_the_last_one_ended() {
    let mut cluster = Cluster::start();
    cluster.edit(0, deploy("empty", Manifest::default())).unwrap();
    let begin = |id| {
        Edit::Import(ImportEdit::Begin { id, app: "app".into(), name: "".into(), parts: 1, follows: None })
    };
    let (id, end) = (Time(5_000), Position { batches: 1, hash: 1 });
    cluster.edit(0, begin(id)).unwrap();
    rewrite(&cluster.registry, |import| (import.phase, import.ends) = (Phase::Done(id), vec![Some(end)]));
    cluster.world.run_for(ms(3000));
    cluster.edit(0, begin(Time(6_000))).unwrap();
    cluster.edit(0, Edit::Import(ImportEdit::End { id, part: 0, end })).unwrap();
    let latest = cluster.registry.map().import.unwrap();
    assert_eq!(latest.state_of(id, 0), Some((Phase::Done(id), Some(end))));
    assert_eq!(latest.state_of(Time(6_000), 0), Some((Phase::Staging, None)));
}

#[test]
fn an_imports_record_is_not_sent_again_while_the_registry_is_down() {
    let mut cluster = Cluster::start();
    cluster.edit(0, deploy("empty", Manifest::default())).unwrap();
    let begin =
        ImportEdit::Begin { id: Time(5_000), app: "app".into(), name: "".into(), parts: 1, follows: None };
    cluster.edit(0, Edit::Import(begin)).unwrap();
    // The record waits for a heartbeat of the ledger's.
    let (host, uplink) = (cluster.world.add_host("reporter"), Uplink::new(cluster.identity(7), Role::Ledger));
    cluster.world.start(host, host.address(1), Listener { uplink, rosters: Vec::new() });
    let (sent, registry) = (Rc::new(Cell::new(0)), cluster.registry.clone());
    let counted = sent.clone();
    cluster.world.set_filter(move |envelope| {
        if matches!(envelope.message, Message::Append(Append::Submit { id: 5_000, .. })) {
            registry.set_down(true);
            counted.update(|count| count + 1);
        }
        Fate::Deliver
    });
    rewrite(&cluster.registry, |import| import.phase = Phase::Committing);
    cluster.world.run_for(ms(10_000));
    assert_eq!(sent.get(), 1);
}

#[test]
fn rule_270_no_family_changes_under_an_import() {
    let declaring =
        |kind| Manifest { families: [("x".into(), Declaration::of(kind))].into(), ..Manifest::default() };
    let assert_refused = |outcome: Result<_, Declined>| {
        let Err(Declined::Invalid(why)) = outcome else { panic!("it is not refused") };
        assert!(why.contains("family x") && why.contains("--abort"), "{why}");
    };
    let mut cluster = Cluster::start();
    cluster.edit(0, deploy("set", declaring(Kind::Set))).unwrap();
    let Edit::Deploy { app, bundle, manifest, .. } = deploy("map", declaring(Kind::Map)) else { panic!() };
    let allow_loss = vec!["x".into()];
    let change = Edit::Deploy { app: app.clone(), bundle, manifest, allow_loss: allow_loss.clone() };
    let from = cluster.edit(0, change).map(|_| cluster.registry.map().apps["app"].code).unwrap();
    let begin =
        ImportEdit::Begin { id: Time(5_000), app: app.clone(), name: "".into(), parts: 1, follows: None };
    cluster.edit(0, Edit::Import(begin.clone())).unwrap();
    let roll_back = Edit::Rollback { app, from, allow_loss };
    assert_refused(cluster.edit(0, roll_back.clone()));

    // An earlier build may have left it so.
    rewrite(&cluster.registry, |import| import.families = declaring(Kind::Counter).families);
    cluster.world.run_for(ms(3000));
    assert_refused(cluster.edit(0, Edit::Import(begin)));
    cluster.edit(0, Edit::Import(ImportEdit::Abort { id: Time(5_000) })).unwrap();
    cluster.edit(0, roll_back).unwrap();
}
