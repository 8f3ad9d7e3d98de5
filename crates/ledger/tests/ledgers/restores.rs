//! The registry has gone back in time, by an operator's hand or with its machines' disks (rules 70 to 72).

use hence_causal::Time;
use hence_ledger::{Disk, Tuning};
use hence_wire::map::{Epoch, Map, Node, NodeId, Role};
use hence_wire::message::append::Verdict;
use hence_wire::message::control::Report;
use hence_wire::message::replicate::Step;

use crate::cluster::{millis, seconds};
use crate::losses::{dated, expect_refusal};
use crate::script::{Script, stamp_of};

fn nodes(script: &Script) -> std::ops::Range<NodeId> {
    0..script.hosts.len() as NodeId
}

fn others(script: &Script, some: &[NodeId]) -> Vec<NodeId> {
    nodes(script).filter(|node| !some.contains(node)).collect()
}

fn start(script: &mut Script, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| script.start(node));
}

/// Stops every node, and puts an old map back.
fn restore(script: &mut Script, snapshot: Map) {
    nodes(script).for_each(|node| script.kill(node));
    script.edit(|map| *map = snapshot);
}

/// Drains nodes, and waits until they have dropped their copies.
fn drain(script: &mut Script, nodes: &[NodeId]) {
    script.edit(|map| map.nodes.iter_mut().for_each(|(id, node)| node.draining = nodes.contains(id)));
    script.wait(seconds(45));
    for node in nodes {
        assert!(files(script, *node).iter().all(|name| !name.ends_with(".log")));
    }
}

fn files(script: &Script, node: NodeId) -> Vec<String> {
    script.disk(node).clone().list().unwrap()
}

#[track_caller]
fn expect_to_wait(script: &mut Script, reason: &str) {
    let epoch = script.epoch().number;
    script.wait(seconds(20));
    assert!(matches!(script.request(99), Verdict::NotNow));
    assert_eq!(script.epoch().number, epoch);
    let waiting_for = script.waiting_for();
    let says_why = |it: &String| it.contains(reason) && it.contains("`hence ledger recover 0`");
    assert!(waiting_for.iter().any(says_why), "{waiting_for:?}");
}

/// Does as a ledger that has forked advises.
pub fn end_fork(script: &mut Script, knowing: &[NodeId]) {
    nodes(script).for_each(|node| script.kill(node));
    knowing.iter().for_each(|&node| script.disk(node).wipe());
    nodes(script).for_each(|node| script.start(node));
    script.wait(seconds(2));
}

#[test]
fn rule_71_members_that_have_dropped_their_copies_do_not_go_on_from_nothing() {
    let mut script = Script::new(6, Tuning::default());
    let (snapshot, members) = (script.map(), script.members());
    drain(&mut script, &members);
    let stamp = script.write(1);
    restore(&mut script, snapshot);
    start(&mut script, &members);
    expect_to_wait(&mut script, "restored from an old copy");

    nodes(&script).for_each(|node| script.start(node));
    expect_to_wait(&mut script, "restored from an old copy");
    script.recover();
    script.expect_receipt(1, stamp);
    assert_eq!(script.replay().keys, [1]);
    stamp_of(dated(&mut script, 2, stamp.time()));
}

#[test]
fn two_members_that_died_and_one_that_moved_on_do_not_fork_the_log() {
    let mut script = Script::new(6, Tuning::default());
    script.write(1);
    let (snapshot, members) = (script.map(), script.members());
    members[1..].iter().for_each(|&node| script.kill(node));
    script.await_next_epoch();
    drain(&mut script, &members[..1]);
    let stamp = script.write(2);
    restore(&mut script, snapshot);
    start(&mut script, &members);
    expect_to_wait(&mut script, "restored from an old copy");

    nodes(&script).for_each(|node| script.start(node));
    script.wait(seconds(1));
    script.recover();
    script.expect_receipt(2, stamp);
    assert_eq!(script.replay().keys, [1, 2]);
}

/// One member dies, the ledger goes on, and then the two others lose what they had since, as does the registry.
fn two_members_forget(wiped: bool) {
    let mut script = Script::new(5, Tuning::default());
    script.write(0);
    let (snapshot, members) = (script.map(), script.members());
    let images = members.map(|node| script.disk(node).image());
    script.wait(millis(500));
    script.kill(members[2]);
    script.await_next_epoch();
    let stamp = script.write(1);
    restore(&mut script, snapshot);
    for place in 0..2 {
        script.disk(members[place]).restore(if wiped { Default::default() } else { images[place].clone() });
    }
    start(&mut script, &members);
    expect_to_wait(&mut script, "may know of a later epoch");

    nodes(&script).for_each(|node| script.start(node));
    expect_to_wait(&mut script, "has an epoch that the registry lacks");
    script.recover();
    script.expect_receipt(1, stamp);
    assert_eq!(script.replay().keys, [0, 1]);
}

#[test]
fn rule_70_two_old_disks_wait_for_the_nodes_that_know_better() {
    two_members_forget(false);
}

#[test]
fn rule_70_two_empty_disks_wait_for_the_nodes_that_know_better() {
    two_members_forget(true);
}

#[test]
fn rule_70_a_member_that_was_only_frozen_does_not_go_on_with_two_old_disks() {
    let mut script = Script::new(5, Tuning::default());
    script.write(0);
    let (mut snapshot, members) = (script.map(), script.members());
    let images = members.map(|node| script.disk(node).image());
    script.wait(millis(500));
    let (host, everyone) = (script.host(members[2]), [&script.hosts[..], &[script.controller]].concat());
    let rest: Vec<_> = everyone.into_iter().filter(|other| *other != host).collect();
    script.world.partition(&[host], &rest);
    script.await_next_epoch();
    script.write(1);
    for node in others(&script, &members[2..]) {
        let host = script.host(node);
        script.world.cut_power(host);
    }
    snapshot.version = script.map().version;
    script.edit(|map| *map = snapshot);
    rest.iter().for_each(|&other| script.world.break_connections(host, other));
    script.world.heal();
    (0..2).for_each(|place| script.disk(members[place]).restore(images[place].clone()));
    start(&mut script, &members);
    expect_to_wait(&mut script, "may know of a later epoch");
}

#[test]
fn members_that_have_all_restarted_go_on_without_any_two_nodes_or_with_their_disks_intact() {
    // How many nodes there are, and how many of them return, the members first. One may return empty.
    for (count, back, is_one_wiped) in [(5, 3, false), (5, 4, true), (9, 3, false)] {
        let mut script = Script::new(count, Tuning::default());
        let stamp = script.write(0);
        let members = script.members();
        stop_with_notes_as_they_would_be(&mut script);
        if is_one_wiped {
            script.disk(members[0]).wipe();
        }
        let order = [&members[..], &others(&script, &members)].concat();
        start(&mut script, &order[..back]);
        script.wait(seconds(6));
        script.expect_receipt(0, stamp);
    }
}

/// The log is empty, so the newcomers lack no entry. The power fails before their leader has sent them anything.
#[test]
fn rule_120_newcomers_to_an_empty_log_do_not_pass_for_old_disks() {
    let mut script = Script::new(5, Tuning::default());
    script.members()[1..].iter().for_each(|&node| script.destroy(node));
    script.await_next_epoch();
    let members = script.members();
    members.iter().for_each(|&node| script.kill(node));
    start(&mut script, &members);
    script.wait(seconds(6));
    script.write(0);
}

#[test]
fn rule_120_nor_do_the_first_members_of_an_added_ledger() {
    let mut script = Script::new(5, Tuning::default());
    script.write(0);
    script.hold(|_, step| matches!(step, Step::Batch(batch) if batch.after == Time::ZERO));
    script.edit(|map| map.grow_ledgers(2));
    let added = |script: &Script| script.map().ledgers[1].clone();
    let founded = (0..1000).find_map(|_| {
        script.wait(millis(5));
        Some(added(&script)).filter(|epoch| epoch.number == 1)
    });
    let members = Vec::from_iter(founded.unwrap().members.iter().map(|member| member.node));
    others(&script, &[]).into_iter().for_each(|node| script.kill(node));
    script.release();
    start(&mut script, &members);
    script.wait(seconds(8));
    assert!(added(&script).number > 1, "it waits for nodes that were never members");
}

/// Restores the registry from before the founding, and starts the nodes that were never members.
fn restore_from_before_the_founding(script: &mut Script) -> Vec<NodeId> {
    let strangers = others(script, &script.members());
    let snapshot = Map { ledgers: vec![Epoch::default()], ..script.map() };
    restore(script, snapshot);
    strangers
}

#[test]
fn rule_71_nodes_that_were_never_members_do_not_found_a_ledger_again() {
    let mut script = Script::new(6, Tuning::default());
    let stamp = script.write(0);
    script.wait(seconds(1));
    let (members, all) = (script.members(), script.map().nodes);
    let strangers = restore_from_before_the_founding(&mut script);
    // The members have yet to join again.
    script.edit(|map| map.nodes.retain(|node, _| !members.contains(node)));
    start(&mut script, &strangers);
    script.try_to_found(20);
    assert_eq!(script.epoch().number, 0);

    script.edit(|map| map.nodes = all);
    start(&mut script, &members);
    script.wait(seconds(1));
    script.recover();
    script.expect_receipt(0, stamp);
}

#[test]
fn rule_70_empty_nodes_do_not_found_a_ledger_while_three_others_are_silent() {
    let mut script = Script::new(6, Tuning::default());
    script.write(0);
    let strangers = restore_from_before_the_founding(&mut script);
    strangers.iter().for_each(|&node| script.disk(node).wipe());
    start(&mut script, &strangers);
    script.try_to_found(20);
    assert_eq!(script.epoch().number, 0);
    assert!(script.waiting_for().iter().any(|it| it.contains("may know of a later epoch")));
}

#[test]
fn an_operator_loses_no_write_whose_members_had_yet_to_hear_of_the_last_epoch() {
    let mut script = Script::new(6, Tuning::default());
    let (snapshot, members) = (script.map(), script.members());
    // The backups have synced the write, and have not heard that it is saved.
    let stamp = script.write(0);
    script.registry.borrow_mut().shelf = Some(Vec::new());
    script.destroy(members[0]);
    script.wait(millis(600));
    members.iter().for_each(|&node| script.kill(node));
    let (_, epoch) = script.registry.borrow_mut().shelf.take().unwrap().pop().expect("one is proposed");
    let newcomer = epoch.members.iter().map(|it| it.node).find(|it| !members.contains(it)).unwrap();
    script.destroy(newcomer);
    script.edit(|map| map.ledgers[0] = epoch);
    script.wait(seconds(1));

    restore(&mut script, snapshot);
    nodes(&script).for_each(|node| script.start(node));
    expect_to_wait(&mut script, "restored from an old copy");
    script.recover();
    script.expect_receipt(0, stamp);
}

#[test]
fn an_operators_recovery_waits_for_a_node_that_is_running_but_slow() {
    let mut script = Script::new(6, Tuning::default());
    let (snapshot, first) = (script.map(), script.members());
    drain(&mut script, &first);
    let (stamp, members) = (script.write(0), script.members());
    restore(&mut script, snapshot);
    nodes(&script).for_each(|node| script.start(node));
    script.wait(seconds(1));
    script
        .hold(move |to, step| members.contains(&to) && matches!(step, Step::Seal { .. } | Step::Standing(_)));
    script.order_recovery();
    script.wait(seconds(10));
    script.release();
    script.wait(seconds(3));
    script.expect_receipt(0, stamp);
}

fn restart_every_node_that_is_up(script: &mut Script) {
    let up = Vec::from_iter(nodes(script).filter(|&node| script.world.is_up(script.host(node))));
    let epoch = script.epoch().number;
    up.iter().for_each(|&node| script.kill(node));
    start(script, &up);
    script.wait(seconds(2));
    assert!(script.epoch().number > epoch);
}

/// Makes the fork that cannot be prevented: the two disks were copied at the moment that the third member died.
/// Returns the nodes that know better, which are down, and the stamp of a write on the new branch.
fn fork(later_epochs: usize, epochs_since: usize) -> (Script, Vec<NodeId>, hence_causal::Stamp) {
    let fail_over = |script: &mut Script| {
        let backup = script.members()[2];
        script.kill(backup);
        script.start(backup);
        script.await_next_epoch();
        script.wait(millis(500));
    };
    let mut script = Script::new(5, Tuning::default());
    script.write(0);
    let (snapshot, members) = (script.map(), script.members());
    let images = members.map(|node| script.disk(node).image());
    script.kill(members[2]);
    script.await_next_epoch();
    script.write(1);
    (0..later_epochs).for_each(|_| fail_over(&mut script));
    script.wait(seconds(1));
    restore(&mut script, snapshot);
    (0..2).for_each(|place| script.disk(members[place]).restore(images[place].clone()));
    start(&mut script, &members);
    script.wait(seconds(6));
    let stamp = script.write(2);
    (0..epochs_since).for_each(|_| fail_over(&mut script));
    let knowing = others(&script, &members);
    (script, knowing, stamp)
}

#[test]
fn rule_72_a_node_from_another_branch_stops_the_ledger_and_keeps_its_files() {
    for (later_epochs, epochs_since) in [(0, 0), (3, 0), (0, 12)] {
        let (mut script, knowing, stamp) = fork(later_epochs, epochs_since);
        let logs = |script: &Script, end: &str| -> Vec<String> {
            let names = knowing.iter().flat_map(|&node| files(script, node));
            names.filter_map(|name| Some(name.strip_suffix(end)?.to_owned())).collect()
        };
        let before = logs(&script, ".log");
        assert!(!before.is_empty());
        start(&mut script, &knowing);
        script.wait(millis(500));
        expect_refusal(&mut script, "has forked");
        assert_eq!(logs(&script, ".log"), before);
        assert!(script.registry.borrow().reports.values().all(Report::has_forked));

        end_fork(&mut script, &knowing);
        assert_eq!(script.waiting_for(), [""; 0]);
        assert!(!script.registry.borrow().reports.values().any(Report::has_forked));
        script.expect_receipt(2, stamp);
        assert_eq!(script.replay().keys, [0, 2]);

        // They can be members again.
        script.members()[1..].iter().for_each(|&node| script.destroy(node));
        script.write(3);
        assert_eq!(script.audit(), [""; 0]);
    }
}

#[test]
fn rule_72_a_ledger_that_was_founded_twice_stops_when_a_first_member_joins_again() {
    let mut script = Script::new(6, Tuning::default());
    script.write(0);
    script.wait(seconds(1));
    let (members, all) = (script.members(), script.map().nodes);
    let strangers = restore_from_before_the_founding(&mut script);
    script.edit(|map| map.nodes.retain(|node, _| !members.contains(node)));
    strangers.iter().for_each(|&node| script.disk(node).wipe());
    start(&mut script, &strangers);
    script.try_to_found(5);
    assert_eq!(script.epoch().number, 1);

    script.edit(|map| map.nodes = all);
    script.start(members[0]);
    script.wait(millis(500));
    expect_refusal(&mut script, "has forked");
}

#[test]
fn an_epoch_that_has_rotted_is_written_again_before_it_is_needed() {
    let mut script = Script::new(6, Tuning::default());
    script.edit(|map| map.settings.scrub_rest = seconds(1));
    let strangers = others(&script, &script.members());
    for &node in &strangers {
        script.wait(millis(500));
        script.kill(node);
        script.start(node);
        script.wait(millis(200));
        script.disk(node).corrupt_one_of(|name| name == "0.epoch", 0);
    }
    script.wait(seconds(5));
    restore_from_before_the_founding(&mut script);
    script.edit(|map| map.nodes.retain(|node, _| strangers.contains(node) || *node == NodeId::MAX));
    start(&mut script, &strangers);
    script.try_to_found(10);
    assert_eq!(script.epoch().number, 0);
}

#[test]
fn an_operator_cannot_go_on_without_the_members_of_an_epoch_that_the_registry_has_lost() {
    let mut script = Script::new(6, Tuning::default());
    let (snapshot, first) = (script.map(), script.members());
    drain(&mut script, &first);
    let stamp = script.write(0);
    script.wait(seconds(1));
    let members = script.members();
    restore(&mut script, snapshot);
    start(&mut script, &first);
    script.wait(seconds(2));
    expect_refusal(&mut script, "no running node has a member's disk");
    start(&mut script, &members);
    script.wait(seconds(1));
    script.recover();
    script.expect_receipt(0, stamp);
}

#[test]
fn rule_102_a_fork_is_found_however_often_the_cluster_has_restarted_since() {
    let (mut script, knowing, _) = fork(0, 0);
    (0..20).for_each(|_| restart_every_node_that_is_up(&mut script));
    start(&mut script, &knowing);
    script.wait(millis(500));
    expect_refusal(&mut script, "has forked");

    end_fork(&mut script, &knowing);
    restart_every_node_that_is_up(&mut script);
    assert_eq!(script.epoch().branches.len(), 16, "the map keeps no more once every node has been heard");
}

#[test]
fn rule_72_a_recovery_for_another_reason_does_not_settle_a_fork() {
    let (mut script, knowing, _) = fork(0, 0);
    let members = script.members();
    members.iter().for_each(|&node| script.kill(node));
    script.add_node();
    script.add_node();
    start(&mut script, &members[..2]);
    expect_to_wait(&mut script, "cannot be sure");
    script.recover();

    start(&mut script, &knowing);
    script.wait(millis(500));
    expect_refusal(&mut script, "has forked");
}

/// Two members die, and the third goes on with the two other nodes. Then it and one of those lose their disks.
#[test]
fn rule_103_an_emptied_node_is_no_witness_though_it_was_no_member() {
    let mut script = Script::new(5, Tuning::default());
    let (snapshot, members) = (script.map(), script.members());
    let newcomers = others(&script, &members);
    members[1..].iter().for_each(|&node| script.kill(node));
    script.await_next_epoch();
    let stamp = script.write(1);
    script.wait(seconds(1));
    restore(&mut script, snapshot);
    [members[0], newcomers[0]].into_iter().for_each(|node| script.disk(node).wipe());
    start(&mut script, &[&members[..], &newcomers[..1]].concat());
    expect_to_wait(&mut script, "may know of a later epoch");

    script.start(newcomers[1]);
    script.wait(seconds(1));
    script.recover();
    script.expect_receipt(1, stamp);
}

/// A real node joins with a note on its disk, and keeps it until it has written an epoch.
/// These have none unless given one.
fn stop_with_notes_as_they_would_be(script: &mut Script) {
    for node in nodes(script) {
        script.kill(node);
        if !files(script, node).contains(&"0.epoch".to_owned()) {
            let (name, text) = hence_ledger::NEWCOMERS_NOTE;
            script.disk(node).clone().commit(name, 0, text).unwrap();
        }
    }
}

/// One member is emptied and another node is down, which is no more than may be lost.
#[test]
fn a_node_that_has_only_just_joined_is_not_taken_for_an_emptied_one() {
    let mut script = Script::new(5, Tuning::default());
    let (stamp, members) = (script.write(0), script.members());
    let stranger = others(&script, &members)[0];
    stop_with_notes_as_they_would_be(&mut script);
    script.disk(members[0]).wipe();
    script.add_node();
    script.kill(5);
    let (name, text) = hence_ledger::NEWCOMERS_NOTE;
    script.disk(5).clone().commit(name, 0, text).unwrap();
    start(&mut script, &[&members[..], &[stranger, 5]].concat());
    script.wait(seconds(6));
    script.expect_receipt(0, stamp);
    assert!(!files(&script, 5).contains(&name.to_owned()));
}

/// Stops every node, empties a member, and starts all but `lost`. No operator may be needed.
#[track_caller]
fn expect_to_restart_without(script: &mut Script, lost: &[NodeId]) {
    let stamp = script.write(0);
    stop_with_notes_as_they_would_be(script);
    script.disk(script.members()[0]).wipe();
    start(script, &others(script, lost));
    script.wait(seconds(6));
    script.expect_receipt(0, stamp);
}

#[test]
fn a_node_that_was_emptied_while_the_ledger_worked_does_not_count_as_lost_for_ever() {
    for restarts in [true, false] {
        let mut script = Script::new(5, Tuning::default());
        let (members, strangers) = (script.members(), others(&script, &script.members()));
        script.destroy(strangers[0]);
        script.start(strangers[0]);
        script.wait(seconds(3));
        if restarts {
            expect_to_restart_without(&mut script, &strangers[1..]);
            continue;
        }
        [&members[..], &strangers[1..]].concat().into_iter().for_each(|node| script.kill(node));
        script.disk(members[0]).wipe();
        start(&mut script, &members);
        script.wait(seconds(6));
        script.write(0);
    }
}

#[test]
fn a_restart_needs_no_operator_for_the_loss_of_two_machines_that_have_several_nodes() {
    let mut script = Script::new(6, Tuning::default());
    let zone = script.map().nodes[&script.members()[1]].zone.clone();
    let (stranger, address) = (5, script.host(5).address(2));
    assert!(!script.members().contains(&stranger));
    script.edit(|map| {
        let first = map.nodes.get_mut(&stranger).unwrap();
        first.zone = zone;
        let second = Node { name: "second".into(), roles: [(Role::Ledger, address)].into(), ..first.clone() };
        map.nodes.insert(6, second);
    });
    expect_to_restart_without(&mut script, &[stranger]);
}

#[test]
fn rule_101_an_operator_gives_up_no_members_that_the_registry_cannot_show_to_be_down() {
    let mut script = Script::new(6, Tuning::default());
    let (mut snapshot, first) = (script.map(), script.members());
    snapshot.nodes.retain(|node, _| first.contains(node) || *node == NodeId::MAX);
    drain(&mut script, &first);
    let (stamp, all) = (script.write(0), script.map().nodes);
    restore(&mut script, snapshot);
    start(&mut script, &first);
    script.wait(seconds(2));
    expect_refusal(&mut script, "no running node has a member's disk");

    script.edit(|map| map.nodes = all);
    nodes(&script).for_each(|node| script.start(node));
    script.wait(seconds(1));
    script.recover();
    script.expect_receipt(0, stamp);
}

/// The order stands while there are too few nodes to carry it out.
#[test]
fn an_operators_recovery_gives_way_to_a_longer_log_that_comes_before_it_is_done() {
    let mut script = Script::new(6, Tuning::default());
    let members = script.members();
    let stamp = script.write(0);
    let strangers = others(&script, &members);
    [&members[..], &strangers[2..]].concat().into_iter().for_each(|node| script.kill(node));
    script.wait(seconds(2));
    script.order_recovery();
    script.wait(seconds(5));
    script.start(members[0]);
    script.wait(seconds(1));
    script.order_recovery();
    script.wait(seconds(3));
    script.expect_receipt(0, stamp);
}

#[test]
fn members_that_were_left_running_record_their_ledger_again() {
    let mut script = Script::new(6, Tuning::default());
    let (mut snapshot, first) = (script.map(), script.members());
    drain(&mut script, &first);
    let stamp = script.write(0);
    snapshot.version = script.map().version;
    script.edit(|map| *map = snapshot);
    script.wait(seconds(2));
    script.expect_receipt(0, stamp);
    script.write(1);
    assert_eq!(script.replay().keys, [0, 1]);
    assert_eq!(script.waiting_for(), [""; 0]);
}

#[test]
fn nodes_that_were_left_running_say_so_if_no_member_is_left_to_record_it() {
    let mut script = Script::new(6, Tuning::default());
    let (mut snapshot, first) = (script.map(), script.members());
    drain(&mut script, &first);
    let stamp = script.write(0);
    script.members().iter().for_each(|&node| script.kill(node));
    snapshot.version = script.map().version;
    script.edit(|map| *map = snapshot);
    expect_to_wait(&mut script, "restart every ledger node");

    nodes(&script).for_each(|node| script.kill(node));
    nodes(&script).for_each(|node| script.start(node));
    script.wait(seconds(1));
    script.recover();
    script.expect_receipt(0, stamp);
}

#[test]
fn a_restart_of_every_node_with_any_two_emptied_needs_an_operator_only_if_both_are_members() {
    for (count, added) in [(3, 0), (3, 3), (5, 0), (5, 3)] {
        for pair in (0..count as NodeId).flat_map(|one| (0..one).map(move |other| [one, other])) {
            let mut script = Script::new(count, Tuning::default());
            let stamp = script.write(0);
            nodes(&script).for_each(|node| script.kill(node));
            pair.iter().for_each(|&node| script.disk(node).wipe());
            (0..added).for_each(|_| script.add_node());
            (0..count as NodeId).for_each(|node| script.start(node));
            match pair.iter().all(|node| script.members().contains(node)) {
                true => script.recover_from_the_last_disk(),
                false => script.await_next_epoch(),
            }
            script.expect_receipt(0, stamp);
        }
    }
}

/// Each of the two is off, emptied or back from an image. One member alone on its own disk always waits.
#[test]
fn a_restart_of_every_node_loses_nothing_whatever_has_become_of_any_two() {
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Harm {
        Off,
        Emptied,
        Old,
    }
    let harms = [Harm::Off, Harm::Emptied, Harm::Old];
    let pairs = (0..5).flat_map(|one| (0..one).map(move |other| [one, other]));
    let both = || harms.into_iter().flat_map(|one| harms.map(|other| [one, other]));
    for (pair, harms) in pairs.flat_map(|pair| both().map(move |harms| (pair, harms))) {
        let mut script = Script::new(5, Tuning::default());
        script.edit(|map| map.settings.recover_after = seconds(2));
        let members = script.members();
        let is_member = pair.map(|node| members.contains(&node));
        if is_member == [true; 2] && harms.contains(&Harm::Off) && !harms.contains(&Harm::Old) {
            continue;
        }
        let images = pair.map(|node| script.disk(node).image());
        script.wait(seconds(1));
        let stamp = script.write(0);
        nodes(&script).for_each(|node| script.kill(node));
        let mut off = Vec::new();
        for ((node, harm), image) in pair.into_iter().zip(harms).zip(images) {
            match harm {
                Harm::Off => off.push(node),
                Harm::Emptied => script.disk(node).wipe(),
                Harm::Old => script.disk(node).restore(image),
            }
        }
        let rest = others(&script, &off);
        start(&mut script, &rest);
        script.wait(seconds(4));
        if is_member == [true; 2] && harms == [Harm::Emptied; 2] {
            script.recover_from_the_last_disk();
        }
        assert_eq!(script.epoch().number, 2, "{pair:?} {harms:?}: {:?}", script.waiting_for());
        script.expect_receipt(0, stamp);
    }
}

/// Starts the nodes that have a write, once the others have had time to go on without it.
#[track_caller]
fn expect_to_keep_a_write(script: &mut Script, knowing: &[NodeId], key: u64) {
    script.wait(seconds(20));
    start(script, knowing);
    script.wait(seconds(1));
    script.recover();
    script.write(9);
    assert!(script.replay().keys.contains(&key), "an acknowledged write is lost");
}

/// The scripted controller keeps no epochs, like one that is back from an image of the time before the founding.
#[test]
fn a_ledger_is_founded_again_only_if_no_store_has_followed_it_and_then_stops() {
    for is_followed in [true, false] {
        let mut script = Script::new(6, Tuning::default());
        let stamp = script.write(0);
        let (members, all) = (script.members(), script.map().nodes);
        let strangers = restore_from_before_the_founding(&mut script);
        script.registry.borrow_mut().closed = if is_followed { stamp.time() } else { Default::default() };
        script.edit(|map| map.nodes.retain(|node, _| !members.contains(node)));
        strangers.iter().for_each(|&node| script.disk(node).wipe());
        start(&mut script, &strangers);
        script.try_to_found(20);
        script.edit(|map| map.nodes = all);
        if is_followed {
            expect_to_keep_a_write(&mut script, &members, 0);
        } else {
            start(&mut script, &members);
            script.wait(seconds(1));
            expect_refusal(&mut script, "has forked");
        }
    }
}

/// Every process that runs has just what it had in the cluster's first minute.
#[test]
fn rule_946_a_ledger_is_not_founded_again_though_the_controllers_have_gone_back_too() {
    let mut script = Script::new(6, Tuning::default());
    script.write(0);
    let members = script.members();
    let strangers = restore_from_before_the_founding(&mut script);
    script.registry.borrow_mut().closed = Default::default();
    script.edit(|map| map.nodes.retain(|node, _| !members.contains(node)));
    strangers.iter().for_each(|&node| script.disk(node).wipe());
    start(&mut script, &strangers);
    script.wait(seconds(20));
    assert_eq!(script.epoch().number, 0, "it is founded again");
    assert!(script.waiting_for().iter().any(|it| it.contains("`hence found`")));
    script.order_recovery();
    script.wait(seconds(20));
    assert_eq!(script.epoch().number, 0, "a recovery founds it");
}

/// As for rule 103, but the emptied node writes the restored registry's epoch to its disk, and restarts.
#[test]
fn rule_130_an_emptied_node_is_no_witness_after_it_has_restarted_again() {
    let mut script = Script::new(5, Tuning::default());
    let (snapshot, members) = (script.map(), script.members());
    let newcomers = others(&script, &members);
    members[1..].iter().for_each(|&node| script.kill(node));
    script.await_next_epoch();
    script.write(1);
    script.wait(seconds(1));
    restore(&mut script, snapshot);
    [members[0], newcomers[0]].into_iter().for_each(|node| script.disk(node).wipe());
    script.start(newcomers[0]);
    script.wait(seconds(1));
    script.kill(newcomers[0]);
    start(&mut script, &[&members[..], &newcomers[..1]].concat());
    expect_to_keep_a_write(&mut script, &newcomers[1..], 1);
}

/// Every node of the map returns from an image of one moment, so none is silent or harmed. The ledger had since
/// moved to others, which join again after so many restarts.
fn expect_to_find_a_fork_that_raised_no_doubt(restarts: usize) {
    let mut script = Script::new(6, Tuning::default());
    let (mut snapshot, first) = (script.map(), script.members());
    snapshot.nodes.retain(|node, _| first.contains(node) || *node == NodeId::MAX);
    let images = first.map(|node| script.disk(node).image());
    drain(&mut script, &first);
    script.write(0);
    let (all, knowing) = (script.map().nodes, script.members());
    restore(&mut script, snapshot);
    first.into_iter().zip(images).for_each(|(node, image)| script.disk(node).restore(image));
    start(&mut script, &first);
    script.wait(seconds(2));
    (0..restarts).for_each(|_| restart_every_node_that_is_up(&mut script));
    script.edit(|map| map.nodes.extend(all.into_iter().filter(|(node, _)| knowing.contains(node))));
    start(&mut script, &knowing);
    script.wait(seconds(5));
    assert!(script.waiting_for().iter().any(|it| it.contains("has forked")), "the fork is not found");
}

#[test]
fn a_fork_that_raised_no_doubt_is_found_for_16_branches() {
    expect_to_find_a_fork_that_raised_no_doubt(14);
}

/// A store that was not rolled back may have followed the same epoch further.
#[test]
fn members_that_have_all_restarted_record_how_far_their_epoch_can_have_gone() {
    let mut script = Script::new(3, Tuning::default());
    script.write(0);
    let ended = script.map().ledgers[0].number;
    (0..20).for_each(|_| restart_every_node_that_is_up(&mut script));
    let epoch = script.map().ledgers[0].clone();
    assert!(epoch.has_left_out(ended, epoch.start) && !epoch.has_left_out(epoch.number - 1, epoch.start));
}
