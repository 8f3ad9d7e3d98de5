//! The nodes' copies of the map outlast whatever becomes of the registry.

use hence_causal::Time;
use hence_control::MapCopy;
use hence_lattice::Span;
use hence_registry::{Backend, Memory, Registry, Request, Response};
use hence_simnet::Fate;
use hence_wire::import::{ImportEdit, Phase};
use hence_wire::map::{Manifest, Map, Range};
use hence_wire::message::admin::Edit;
use hence_wire::message::append::{Append, Verdict};
use hence_wire::message::control::Control;
use hence_wire::{Message, Moment, Settings};

use crate::cluster::{deploy, ms};
use crate::deploys::{is_refused, mutation};
use crate::imports::rewrite;
use crate::machines::Machines;

/// Six machines, of which three have controllers. Since the snapshot there have been two deploys and a failover.
fn with_a_snapshot() -> (Machines, Memory, Map) {
    let mut machines = Machines::start(6, 3, 1);
    let (snapshot, leader) = (machines.registry.snapshot(), machines.members()[0]);
    machines.stop([leader]);
    machines.world.run_for(ms(2000));
    machines.boot([leader]);
    assert!(matches!(machines.write(0, 1), Some(Verdict::Saved(_))));
    ["second", "third"].into_iter().for_each(|code| machines.deploy(0, code).unwrap());
    let latest = machines.registry.map();
    (machines, snapshot, latest)
}

#[track_caller]
fn expect_nothing_undone(machines: &mut Machines, latest: &Map) {
    machines.expect_apps_of(latest, 0..3);
    assert!(matches!(machines.write(0, 1), Some(Verdict::Earlier { .. })));
}

#[test]
fn a_registry_that_is_restored_or_emptied_is_refilled_whether_or_not_the_nodes_stop() {
    for (is_emptied, stopped) in [(false, 0), (false, 6), (true, 0), (true, 6)] {
        let (mut machines, snapshot, latest) = with_a_snapshot();
        machines.stop(0..stopped);
        machines.registry.restore(&if is_emptied { Memory::default() } else { snapshot });
        machines.boot(0..stopped);
        expect_nothing_undone(&mut machines, &latest);
    }
}

/// A retry under another guard would miss its receipt. In the snapshot the name is free, a query's, or has any guard.
#[test]
fn no_restore_changes_the_guard_that_a_mutation_begins_under() {
    let mut query = mutation(None);
    query.functions.values_mut().for_each(|function| function.mutation = false);
    let guards = [None, Some("a"), Some("b")];
    for before in [Manifest::default(), query.clone()].into_iter().chain(guards.map(mutation)) {
        for guard in &guards[..2] {
            let mut machines = Machines::start(3, 3, 1);
            let to = Box::new(Settings { receipt_life: ms(10_000), ..Settings::default() });
            machines.edit(0, Edit::Settings { from: Box::default(), to }).unwrap();
            machines.edit(0, deploy("before", before.clone())).unwrap();
            let snapshot = machines.registry.snapshot();
            machines.deploy(0, "empty").unwrap();
            machines.world.run_for(ms(55_000));
            machines.edit(0, deploy("after", mutation(*guard))).unwrap();
            let mut latest = machines.registry.map();

            machines.stop(0..3);
            machines.registry.restore(&snapshot);
            (0..3).for_each(|index| machines.boot_with(index, MapCopy::in_memory));
            // The first of these comes before the controllers have been admitted.
            for other in guards.map(mutation).into_iter().chain([query.clone()]) {
                let is_other = other != mutation(*guard);
                if is_other && guard.is_none() && other != query {
                    // It may gain one, if its requests go on beginning under none.
                    machines.edit(0, deploy(&format!("{other:?}"), other)).unwrap();
                    // Its ledgers have then heard of the guard.
                    machines.world.run_for(ms(3000));
                    latest = machines.registry.map();
                    assert!(latest.apps.values().all(|app| app.retired.once_unguarded.len() == 1));
                } else {
                    assert!(!is_other || is_refused(machines.edit(0, deploy("other", other))));
                }
            }
            machines.world.run_for(ms(3000));
            machines.expect_apps_of(&latest, 0..3);
        }
    }
}

/// As nodes do that join it before any controller has looked.
#[test]
fn a_restored_map_that_has_been_edited_past_the_newest_version_does_not_win() {
    for beyond in [0, 1, 50] {
        let (mut machines, snapshot, latest) = with_a_snapshot();
        machines.stop(0..6);
        machines.registry.restore(&Memory::new(Map { version: latest.version + beyond, ..snapshot.map() }));
        machines.boot(0..6);
        expect_nothing_undone(&mut machines, &latest);
    }
}

#[test]
fn controllers_that_replaced_most_of_a_snapshots_go_on_by_themselves() {
    let (mut machines, snapshot, latest) = with_a_snapshot();
    (0..2).for_each(|_| machines.add_controller(2));
    machines.stop([0, 1]);
    machines.world.run_for(ms(3000));
    [1, 2].into_iter().for_each(|node| machines.edit(2, Edit::Remove { node }).unwrap());
    machines.world.run_for(ms(100));
    machines.stop(2..6);
    machines.registry.restore(&snapshot);
    machines.boot(2..6);
    machines.expect_apps_of(&latest, 2..5);
    assert!(matches!(machines.write(2, 1), Some(Verdict::Earlier { .. })));
}

/// The one storage node that has the newest map starts last.
#[test]
fn rule_513_controllers_that_have_lost_their_copies_wait_for_every_storage_node() {
    let (mut machines, snapshot, latest) = with_a_snapshot();
    machines.world.run_for(ms(100));
    machines.stop(0..6);
    machines.registry.restore(&snapshot);
    machines.all.iter().for_each(|it| it.controllers_copy.restore(&Memory::default()));
    machines.all[..5].iter().for_each(|it| it.storage_copy.restore(&snapshot));
    machines.boot(0..5);
    assert_eq!(machines.registry.map(), snapshot.map());
    assert_eq!((machines.waits_for(0), machines.map(0)), (Some("m5".into()), None));
    machines.boot([5]);
    machines.world.run_for(ms(10_000));
    expect_nothing_undone(&mut machines, &latest);
}

/// An earlier build wrote no ballots, and kept no copies.
#[test]
fn the_first_start_after_an_upgrade_waits_only_for_the_storage_nodes_that_hold_data() {
    let mut machines = Machines::start(7, 3, 1);
    let (map, members) = (machines.registry.map(), machines.members());
    let dead = *machines.others(&members).last().unwrap();
    machines.stop(0..7);
    let ranges = vec![Range::new(Span::ALL, members.iter().map(|&it| it as u32 + 1).collect())];
    machines.registry.restore(&Memory::new(Map { ballot: Default::default(), ranges, ..map }));
    for machine in &machines.all {
        [&machine.controllers_copy, &machine.storage_copy]
            .iter()
            .for_each(|it| it.restore(&Memory::default()));
    }
    machines.boot(machines.others(&[dead]));
    assert!(matches!(machines.write(0, 0), Some(Verdict::Earlier { .. })));
}

/// Nothing shows the controllers that they have gone back, since the registry has too.
#[test]
fn rule_513_controllers_that_return_from_images_with_the_registry_take_the_map_of_the_storage_nodes() {
    let (mut machines, snapshot, latest) = with_a_snapshot();
    machines.world.run_for(ms(100));
    machines.stop(0..6);
    machines.registry.restore(&snapshot);
    for machine in &machines.all[..3] {
        [&machine.controllers_copy, &machine.storage_copy].iter().for_each(|copy| copy.restore(&snapshot));
    }
    (0..3).for_each(|index| machines.boot_with(index, MapCopy::in_memory));
    machines.world.run_for(ms(1000));
    machines.boot(3..6);
    expect_nothing_undone(&mut machines, &latest);
}

/// A disk whose writes never end.
struct Hung;

impl Registry for Hung {
    fn submit(&mut self, _: Request, _: Moment) {}

    fn next(&mut self, _: Moment) -> Option<Response> {
        None
    }
}

#[test]
fn rule_515_no_node_hears_of_a_failover_or_a_deploy_until_most_controllers_have_synced_it() {
    let mut machines = Machines::start(6, 3, 1);
    for index in [0, 1] {
        machines.stop([index]);
        machines.boot_with(index, |disk| MapCopy::open(Box::new(disk.clone()), |_| Box::new(Hung)).unwrap());
        machines.world.run_for(ms(3000));
    }
    let before = Map::clone(&machines.map(2).unwrap());
    assert_ne!(machines.registry.map().ledgers, before.ledgers, "the second restart has caused no failover");
    assert!(machines.deploy(2, "second").is_err());
    assert!(machines.all.iter().all(|it| it.storage_copy.map() == before));
}

#[test]
fn controllers_whose_disks_hang_go_on_in_the_end_but_call_no_deploy_done() {
    let mut machines = Machines::start(6, 3, 1);
    for index in [0, 1] {
        machines.stop([index]);
        machines.boot_with(index, |disk| MapCopy::open(Box::new(disk.clone()), |_| Box::new(Hung)).unwrap());
        machines.world.run_for(ms(3000));
    }
    machines.world.run_for(ms(15_000));
    let leader = machines.members()[0];
    machines.stop([leader]);
    machines.world.run_for(ms(2000));
    let other = (leader + 1) % 3;
    assert!(matches!(machines.write(other, 1), Some(Verdict::Saved(_))));
    assert!(
        machines.deploy(other, "second").unwrap_err().to_string().contains("too few nodes have saved it")
    );
}

#[test]
fn controllers_whose_disks_fail_go_on_but_call_no_deploy_done() {
    let mut machines = Machines::start(6, 3, 1);
    machines.all[..2].iter().for_each(|it| it.controllers_copy.set_down(true));
    assert!(machines.deploy(0, "second").unwrap_err().to_string().contains("too few nodes have saved it"));
    let leader = machines.members()[0];
    machines.stop([leader]);
    machines.world.run_for(ms(2000));
    assert!(matches!(machines.write((leader + 1) % 3, 1), Some(Verdict::Saved(_))));

    machines.all[..2].iter().for_each(|it| it.controllers_copy.set_down(false));
    machines.boot([leader]);
    machines.deploy(0, "second").unwrap();
    let code = machines.registry.map().named_code();
    assert!(machines.all[..3].iter().all(|it| it.controllers_copy.stored_code().unwrap() == code));
}

#[test]
fn controllers_whose_disks_fail_call_no_other_change_done() {
    let to = Box::new(Settings { receipt_life: ms(10_000), ..Settings::default() });
    let begin =
        ImportEdit::Begin { id: Time(5_000), app: "app".into(), name: "".into(), parts: 1, follows: None };
    let scale = Edit::Scale { app: "app".into(), min: None, max: Some(0), idle: None };
    for edit in [Edit::Import(begin), Edit::Settings { from: Box::default(), to }, scale] {
        let mut machines = Machines::start(3, 3, 1);
        machines.all[..2].iter().for_each(|it| it.controllers_copy.set_down(true));
        assert!(
            machines.edit(0, edit.clone()).unwrap_err().to_string().contains("too few nodes have saved it")
        );
        machines.all[1].controllers_copy.set_down(false);
        machines.edit(0, edit).unwrap();
    }
}

/// Otherwise a restored registry could have it staging, and let it be aborted, when its rows are in use.
#[test]
fn an_import_gets_no_record_until_most_controllers_have_saved_the_decision() {
    let mut machines = Machines::start(3, 3, 1);
    let Some(Verdict::Saved(stamp)) = machines.write(0, 1) else { panic!("the ledger takes no write") };
    let begin =
        ImportEdit::Begin { id: stamp.time(), app: "app".into(), name: "".into(), parts: 1, follows: None };
    machines.edit(0, Edit::Import(begin)).unwrap();
    machines.all[..2].iter().for_each(|it| it.controllers_copy.set_down(true));
    machines.world.set_filter(|sent| {
        let Message::Append(Append::Submit { attempt, .. }) = &sent.message else { return Fate::Deliver };
        assert!(attempt.writes().is_empty(), "the record is sent");
        Fate::Deliver
    });
    rewrite(&machines.registry, |import| import.phase = Phase::Committing);
    machines.world.run_for(ms(5000));
    let phase = |machines: &Machines| machines.map(0).unwrap().import.as_ref().unwrap().phase;
    assert_eq!(phase(&machines), Phase::Committing);
    assert!(machines.grant(0).is_some());

    machines.world.set_filter(|_| Fate::Deliver);
    machines.all[1].controllers_copy.set_down(false);
    machines.world.run_for(ms(5000));
    assert!(matches!(phase(&machines), Phase::Committed(_)));
}

/// A storage node saves a change of a ledger's members only as it begins to use it.
#[test]
#[should_panic(expected = "the ledger does not go on")]
fn known_issue_an_epoch_is_lost_with_the_registry_and_every_controllers_disk() {
    let mut machines = Machines::start(5, 3, 1);
    let snapshot = machines.registry.snapshot();
    let saved = Vec::from_iter(machines.all.iter().map(|it| it.storage_copy.snapshot()));
    machines.stop([machines.members()[0]]);
    machines.world.run_for(ms(900));
    assert!(machines.registry.map().ledgers[0].number > snapshot.map().ledgers[0].number);

    machines.stop(0..5);
    machines.registry.restore(&snapshot);
    for (machine, saved) in machines.all.iter().zip(saved) {
        machine.controllers_copy.restore(&Default::default());
        machine.storage_copy.restore(&saved);
    }
    machines.boot(0..5);
    assert!(machines.grant(0).is_some(), "the ledger does not go on");
}

#[test]
fn storage_nodes_save_an_epoch_at_once_though_they_have_just_saved_another() {
    let mut machines = Machines::start(5, 5, 1);
    let mut stopped = Vec::new();
    for _ in 0..2 {
        let before = machines.registry.map().ledgers[0].number;
        stopped.push(machines.members()[1]);
        machines.stop([machines.members()[1]]);
        let has_failed_over = (0..200).any(|_| {
            machines.world.run_for(ms(10));
            machines.registry.map().ledgers[0].number > before
        });
        assert!(has_failed_over);
        machines.world.run_for(ms(150));
        for machine in (0..5).filter(|machine| !stopped.contains(machine)) {
            assert!(machines.all[machine].storage_copy.map().ledgers[0].number > before, "machine {machine}");
        }
    }
}

fn restart_as_the_registry_stops(machines: &mut Machines) {
    let registry = machines.registry.clone();
    machines.stop(0..3);
    machines.world.set_filter(move |sent| {
        if matches!(sent.message, Message::Control(Control::Gossip(gossip)) if gossip.is_proposing) {
            registry.set_down(true);
        }
        Fate::Deliver
    });
    machines.boot(0..3);
}

#[test]
fn a_registry_that_missed_a_start_is_not_taken_for_a_restored_one() {
    let mut machines = Machines::start(6, 3, 1);
    machines.stop([5]);
    machines.world.run_for(ms(2000));
    restart_as_the_registry_stops(&mut machines);
    machines.world.clear_filter();
    machines.stop(0..3);
    machines.registry.set_down(false);
    machines.boot(0..3);
    machines.world.run_for(ms(10_000));
    assert_eq!(machines.waits_for(0), None, "they wait for a dead storage node");
}

#[test]
fn a_cold_start_chooses_a_map_though_the_registry_stops_between_its_promises_and_its_write() {
    let mut machines = Machines::start(3, 3, 1);
    let before = machines.registry.map();
    restart_as_the_registry_stops(&mut machines);
    assert_eq!(machines.registry.map().version, before.version);
    assert!((0..3).all(|index| machines.map(index).is_some_and(|map| map.apps == before.apps)));

    machines.world.clear_filter();
    machines.registry.set_down(false);
    machines.world.run_for(ms(8000));
    assert!(matches!(machines.write(0, 0), Some(Verdict::Earlier { .. })));
    assert_eq!(machines.registry.map().rank(), machines.map(0).unwrap().rank());
}
