//! Damage to a disk may cost what it held, but never brings back what was void.

use hence_ledger::{Disk, MemoryDisk, Tuning};
use hence_wire::map::NodeId;
use hence_wire::message::append::Verdict;
use hence_wire::message::invoke::Outcome;

use crate::cluster::{millis, seconds};
use crate::losses::expect_refusal;
use crate::moves::begin_a_move;
use crate::restores::end_fork;
use crate::script::{Script, small};

const NO_PROBLEMS: [&str; 0] = [];
/// The request whose first attempt reaches one disk, and is then cut off.
const VOID: u64 = 1000;

/// Where a frame is, and how long.
struct Frame {
    file: String,
    offset: usize,
    length: usize,
}

impl Frame {
    fn all(mut disk: MemoryDisk) -> Vec<Frame> {
        let mut frames = Vec::new();
        for file in disk.list().unwrap() {
            let (bytes, mut offset) = (disk.read(&file, 0, usize::MAX).unwrap(), 0);
            while let Some(length) = bytes.get(offset..).and_then(<[u8]>::first_chunk) {
                let length = 16 + u32::from_le_bytes(*length) as usize;
                frames.push(Frame { file: file.clone(), offset, length });
                offset += length;
            }
        }
        frames
    }

    /// Flips a bit of its checksum.
    fn rot(&self, mut disk: MemoryDisk) {
        let at = self.offset as u64 + 8;
        let byte = disk.read(&self.file, at, 1).unwrap()[0];
        disk.commit(&self.file, at, &[byte ^ 1]).unwrap();
    }
}

/// Leaves a member whose log holds an entry that never counted, then the cut, then `later` entries.
/// It has copies and tables too, and the ledger cannot do without it.
fn cut_a_log(later: u64) -> (Script, NodeId) {
    let mut script = Script::new(4, small());
    (0..5).for_each(|key| _ = script.write(key));
    let [node, ..] = script.members();
    let (host, others) = (script.host(node), [&script.hosts[..], &[script.controller]].concat());
    let others: Vec<_> = others.into_iter().filter(|other| *other != host).collect();
    script.world.partition(&[host], &others);
    let attempt = script.attempt(VOID);
    script.submit(node, attempt);
    script.await_next_epoch();
    (5..10).for_each(|key| _ = script.write(key));
    script.world.heal();
    script.wait(millis(500));
    script.destroy(script.members()[2]);
    script.await_next_epoch();
    assert!(script.members().contains(&node));
    (10..10 + later).for_each(|key| _ = script.write(key));
    script.wait(millis(100));
    (script, node)
}

#[test]
fn whichever_frame_rots_a_restart_revives_nothing_that_was_cut() {
    for later in [0, 40] {
        let (script, node) = cut_a_log(later);
        let frames = Frame::all(script.disk(node).clone());
        assert!(
            later == 0
                || ["log", "copy", "receipts"]
                    .iter()
                    .all(|kind| frames.iter().any(|it| it.file.ends_with(kind)))
        );
        for frame in frames {
            let (mut script, node) = cut_a_log(later);
            script.kill(node);
            frame.rot(script.disk(node).clone());
            // The second start reads what the first wrote after the damage.
            for _ in 0..2 {
                script.kill(node);
                script.start(node);
                script.await_next_epoch();
                script.wait(millis(300));
            }
            // The audit shows that its records and receipts are those of the other two.
            assert_eq!(script.audit(), NO_PROBLEMS, "{} at {}", frame.file, frame.offset);
            assert_eq!(script.replay().keys, Vec::from_iter(0..10 + later));
            assert!(matches!(script.request(VOID), Verdict::Saved(_)));
        }
    }
}

#[test]
fn a_log_does_not_claim_an_unsaved_entry_that_has_rotted() {
    let mut script = Script::new(4, small());
    let stamp = script.write(1);
    let [leader, ..] = begin_a_move(&mut script, 2);
    let (host, hosts) = (script.host(leader), script.hosts.clone());
    script.world.cut_one_way(&[host], &hosts);
    // It fills its segment, so the frame that enters the next epoch begins another.
    let mut attempt = script.attempt(2);
    attempt.outcome = Outcome::Returned("7".repeat(4000).as_str().into());
    script.submit(leader, attempt);
    script.wait(millis(100));
    script.release();
    script.await_next_epoch();
    script.wait(millis(5));

    hosts.iter().for_each(|&host| script.world.cut_power(host));
    let disk = script.disk(leader).clone();
    Frame::all(disk.clone()).iter().find(|frame| frame.length > 4000).expect("it was synced").rot(disk);
    script.world.heal();
    (0..4).for_each(|node| script.start(node));
    script.expect_receipt(1, stamp);
    assert_eq!(script.audit(), NO_PROBLEMS);
}

/// Has an operator go on from two old disks, without request `VOID`. Its only copy is on the node that is returned.
fn recover_without_a_copy() -> (Script, NodeId) {
    let mut script = Script::new(5, small());
    script.write(0);
    script.wait(millis(200));
    let [node, second, third] = script.members();
    let images = [second, third].map(|node| (node, script.disk(node).image()));
    (VOID..VOID + 40).for_each(|key| _ = script.write(key));
    script.wait(millis(200));
    [node, second, third].into_iter().for_each(|node| script.kill(node));
    for (node, image) in images {
        script.disk(node).restore(image);
        script.start(node);
    }
    script.wait(seconds(1));
    script.recover();
    script.write(1);
    (script, node)
}

/// Starts `node`, which stops the ledger. Once it is emptied, makes it a member and checks that it holds what the others do.
fn readmit(script: &mut Script, node: NodeId) {
    script.start(node);
    script.wait(seconds(1));
    expect_refusal(script, "has forked");
    assert!(script.disk(node).clone().list().unwrap().iter().all(|name| !name.ends_with(".damaged")));
    end_fork(script, &[node]);
    let kept: Vec<_> = script.members().into_iter().filter(|member| *member != node).take(2).collect();
    (0..5).filter(|other| *other != node && !kept.contains(other)).for_each(|other| script.kill(other));
    script.wait(seconds(3));
    assert!(script.members().contains(&node));
    assert_eq!(script.audit(), NO_PROBLEMS);
}

#[test]
fn a_copy_that_an_operator_left_out_stops_the_ledger_though_its_first_start_is_cut_short() {
    for moment in 0..40 {
        let (mut script, node) = recover_without_a_copy();
        let members = script.members();
        (0..5).filter(|other| !members[..2].contains(other)).for_each(|other| script.kill(other));
        script.wait(millis(500));
        script.start(node);
        script.wait(millis(moment));
        script.kill(node);
        readmit(&mut script, node);
    }
}

#[test]
fn a_copy_that_an_operator_left_out_stops_the_ledger_however_many_epochs_it_misses() {
    let (mut script, node) = recover_without_a_copy();
    for _ in 0..12 {
        let member = script.members()[2];
        script.kill(member);
        script.start(member);
        script.await_next_epoch();
        script.wait(millis(300));
    }
    readmit(&mut script, node);
}

#[test]
fn whichever_frame_rots_it_is_mended_unasked_and_the_disk_is_then_enough_by_itself() {
    let scrubbed = || {
        let (mut script, node) = cut_a_log(40);
        script.edit(|map| map.settings.scrub_rest = seconds(1));
        script.kill(node);
        script.start(node);
        script.await_next_epoch();
        script.wait(millis(500));
        (script, node)
    };
    let (script, node) = scrubbed();
    for frame in Frame::all(script.disk(node).clone()) {
        let (mut script, node) = scrubbed();
        frame.rot(script.disk(node).clone());
        script.wait(seconds(2));
        (0..4).for_each(|node| script.kill(node));
        (0..4).filter(|other| *other != node).for_each(|other| script.destroy(other));
        (0..4).for_each(|node| script.start(node));
        script.recover_from_the_last_disk();
        script.wait(seconds(1));
        assert_eq!(script.replay().keys, Vec::from_iter(0..50), "{} at {}", frame.file, frame.offset);
        assert!((0..50).all(|key| matches!(script.request(key), Verdict::Earlier { .. })));
    }
}

/// Asks what the simulation does before it looks for rot: that the pass under way, and one more, end within 30 s.
fn expect_two_scrubs_of(receipt_megabytes: u64) {
    let mut script = Script::new(3, small());
    script.edit(|map| map.settings.scrub_rest = seconds(1));
    // A rest that has begun is not cut short.
    script.kill(0);
    script.start(0);
    script.await_next_epoch();
    for key in 0..receipt_megabytes * 4 {
        let mut attempt = script.attempt(key);
        attempt.outcome = Outcome::Returned("7".repeat(250_000).as_str().into());
        assert!(matches!(script.ask(attempt), Verdict::Saved(_)));
    }
    script.wait(seconds(5));
    script.registry.borrow_mut().trim = script.wall();
    let passes = |script: &Script| {
        let gauges = &script.registry.borrow().reports[&0].gauges;
        gauges.iter().find(|(name, _)| name == "scrubs").expect("it counts them").1
    };
    script.wait(seconds(5));
    let before = passes(&script);
    script.wait(seconds(30));
    assert!(passes(&script) > before, "its scrub has stopped");
    assert!(passes(&script) >= before + 2.0, "the second pass is late");
}

#[test]
fn a_small_ledger_is_scrubbed_twice_in_30_s() {
    expect_two_scrubs_of(20);
}

#[test]
fn a_large_ledger_that_is_idle_is_scrubbed_twice_in_30_s() {
    expect_two_scrubs_of(80);
}

/// A node that drops its copy writes its label again, which may be just as a scrub reads it.
#[test]
fn a_label_that_changes_under_a_scrub_is_not_taken_for_damaged() {
    let mut script = Script::new(6, Tuning { linger: millis(500), ..Tuning::default() });
    script.edit(|map| map.settings.scrub_rest = millis(1));
    script.write(0);
    for node in 0..6 {
        script.kill(node);
        script.start(node);
        script.wait(seconds(1));
    }
    for _ in 0..4 {
        let members = script.members();
        script.edit(|map| map.nodes.iter_mut().for_each(|(id, node)| node.draining = members.contains(id)));
        script.wait(seconds(20));
        for node in members {
            assert!(script.disk(node).clone().list().unwrap().iter().all(|name| !name.ends_with(".log")));
            assert_eq!(script.warnings(node), NO_PROBLEMS);
        }
    }
}

#[test]
fn a_former_member_keeps_no_deleted_data_for_longer_than_is_set() {
    let mut script = Script::new(4, Tuning::default());
    script.edit(|map| map.settings.purge_after = seconds(10));
    script.write(0);
    let [.., leaving] = script.members();
    script.edit(|map| map.nodes.get_mut(&leaving).expect("it is in the map").draining = true);
    script.await_next_epoch();
    script.wait(seconds(9));
    assert!(script.disk(leaving).clone().list().unwrap().iter().all(|name| !name.ends_with(".log")));
}

#[test]
fn a_log_is_purged_by_the_setting_of_now() {
    let mut script = Script::new(3, Tuning::default());
    script.write(0);
    let logs = |script: &mut Script| {
        let names = script.disk(0).clone().list().unwrap();
        Vec::from_iter(names.into_iter().filter(|name| name.ends_with(".log")))
    };
    let first = logs(&mut script);
    script.edit(|map| map.settings.purge_after = seconds(10));
    for _ in 0..10 {
        script.registry.borrow_mut().trim = script.wall();
        script.wait(seconds(1));
    }
    let last = logs(&mut script);
    assert!(!first.is_empty() && last.iter().all(|name| !first.contains(name)), "{first:?}, then {last:?}");
}

/// This is a third disk harmed, and more than is promised.
#[test]
fn the_last_copy_does_not_pass_for_a_shorter_log_because_one_frame_has_rotted() {
    let written = || {
        let mut script = Script::new(3, Tuning::default());
        (0..10).for_each(|key| _ = script.write(key));
        script.wait(millis(300));
        (0..3).for_each(|node| script.kill(node));
        script
    };
    for frame in Frame::all(written().disk(0).clone()) {
        let mut script = written();
        frame.rot(script.disk(0).clone());
        [1, 2].into_iter().for_each(|node| script.destroy(node));
        (0..3).for_each(|node| script.start(node));
        script.wait(seconds(2));
        script.order_recovery();
        script.wait(seconds(4));
        let verdict = script.request(9);
        assert!(
            matches!(verdict, Verdict::Earlier { .. } | Verdict::NotNow),
            "{verdict:?} at {}",
            frame.offset
        );
    }
}
