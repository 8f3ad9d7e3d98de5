//! What a node cannot read is kept and reported, and never passes for a shorter log.

use hence_ledger::{Chore, Damage, Disk, Tuning};
use hence_simnet::Random;
use hence_wire::map::NodeId;
use hence_wire::message::append::Verdict;

use crate::cluster::{millis, seconds};
use crate::script::{Script, small, stamp_of};

const NO_PROBLEMS: [&str; 0] = [];
const WRITES: u64 = 40;

/// Stops three nodes just after a write is acknowledged, so that it is the last frame of each log.
fn stopped_after_writes(tuning: Tuning) -> Script {
    let mut script = Script::new(3, tuning);
    (0..WRITES).for_each(|key| _ = script.write(key));
    (0..3).for_each(|node| script.kill(node));
    script
}

fn files(script: &Script, node: NodeId, extension: &str) -> Vec<String> {
    let names = script.disk(node).clone().list().unwrap();
    names.into_iter().filter(|name| name.ends_with(extension)).collect()
}

fn contents(script: &Script, node: NodeId, name: &str) -> Option<Vec<u8>> {
    script.disk(node).clone().read(name, 0, usize::MAX).ok()
}

/// Removes a file of a node that is not running.
fn remove(script: &Script, node: NodeId, name: &str) {
    let mut disk = script.disk(node).clone();
    disk.crash(1);
    disk.queue(Chore::Remove { name: name.into() });
    let done = disk.chores_finished();
    while disk.chores_done().unwrap() == done {}
}

fn is_kept(script: &Script, node: NodeId, bytes: &[u8]) -> bool {
    files(script, node, "").iter().any(|name| contents(script, node, name).as_deref() == Some(bytes))
}

#[test]
fn logs_that_do_not_decode_are_kept_and_the_ledger_waits() {
    let mut script = stopped_after_writes(Tuning::default());
    let mut harmed = Vec::new();
    for node in 0..3 {
        for name in files(&script, node, ".log") {
            // Each call harms one more frame, until all are.
            (0..200).for_each(|frame| script.disk(node).damage(&name, Damage::Undecodable, frame));
            harmed.push((node, contents(&script, node, &name).unwrap()));
        }
    }
    // The second start must still know what the first found.
    for _ in 0..2 {
        (0..3).for_each(|node| script.start(node));
        let verdict = script.request(0);
        assert!(matches!(verdict, Verdict::NotNow), "{verdict:?}");
        assert_ne!(script.audit(), NO_PROBLEMS);
        assert!(harmed.iter().all(|(node, bytes)| is_kept(&script, *node, bytes)));
        assert!((0..3).all(|node| script.warnings(node).len() == 1));
        (0..3).for_each(|node| script.kill(node));
    }
}

/// This is a third disk harmed, and more than is promised.
#[test]
fn the_last_copy_never_passes_for_a_shorter_log() {
    for damage in Damage::ALL {
        for frame in 0..8 {
            let mut script = stopped_after_writes(Tuning::default());
            let name = files(&script, 0, ".log").pop().unwrap();
            script.disk(0).damage(&name, damage, frame);
            [1, 2].into_iter().for_each(|node| script.destroy(node));
            (0..3).for_each(|node| script.start(node));
            for _ in 0..2 {
                let verdict = script.request(WRITES - 1);
                assert!(
                    matches!(verdict, Verdict::Earlier { .. } | Verdict::NotNow),
                    "{verdict:?} after {damage:?} at {frame}"
                );
                // Nor on an operator's word.
                script.order_recovery();
                script.wait(seconds(4));
            }
            assert_eq!(script.warnings(0).len(), 1);
        }
    }
}

#[test]
fn a_torn_last_write_is_no_damage_even_on_the_last_copy() {
    for draw in 0..40 {
        let mut script = Script::new(3, Tuning::default());
        let stamp = script.write(0);
        script.disk(0).fail(draw * 3);
        script.wait(millis(300));
        (0..3).for_each(|node| script.kill(node));
        [1, 2].into_iter().for_each(|node| script.destroy(node));
        (0..3).for_each(|node| script.start(node));
        script.recover_from_the_last_disk();
        script.expect_receipt(0, stamp);
        script.wait(seconds(1));
        assert_eq!(script.warnings(0), NO_PROBLEMS);
    }
}

#[test]
fn a_damaged_member_is_refilled_unaided_and_keeps_what_it_could_not_read() {
    let names = files(&stopped_after_writes(small()), 0, "");
    for name in names.iter().filter(|name| name.ends_with(".log") || name.ends_with(".receipts")) {
        for damage in [Damage::Undecodable, Damage::Length, Damage::Zeroed] {
            let mut script = stopped_after_writes(small());
            let sound = contents(&script, 0, name);
            script.disk(0).damage(name, damage, 2);
            let harmed = contents(&script, 0, name);
            (0..3).for_each(|node| script.start(node));
            script.write(WRITES);
            script.wait(seconds(1));
            assert_eq!(script.audit(), NO_PROBLEMS, "{damage:?} in {name}");
            assert_eq!(script.replay().keys, Vec::from_iter(0..=WRITES));
            assert!(harmed == sound || is_kept(&script, 0, &harmed.unwrap()), "{damage:?} in {name}");
        }
    }
}

fn restart_with_sound_disks(script: &mut Script) {
    (0..3).for_each(|node| script.kill(node));
    (0..3).for_each(|node| script.disk(node).mend_reads());
    (0..3).for_each(|node| script.start(node));
    script.wait(seconds(2));
}

fn expect_every_write(script: &mut Script) {
    for key in 0..WRITES {
        let verdict = script.request(key);
        assert!(matches!(verdict, Verdict::Earlier { .. }), "a sound file is not read again: {verdict:?}");
    }
    script.wait(seconds(1));
    assert_eq!(script.audit(), NO_PROBLEMS);
    assert_eq!(script.replay().keys, Vec::from_iter(0..WRITES));
}

/// Starts the members while reads of the end of each log fail, and of its watermark. Returns what the logs hold.
fn start_without_watermarks(script: &mut Script, readable_percent: usize) -> Vec<(NodeId, Vec<u8>)> {
    let mut logs = Vec::new();
    for node in 0..3 {
        let watermark = files(script, node, ".synced").pop().unwrap();
        let log = watermark.replace(".synced", ".log");
        let bytes = contents(script, node, &log).unwrap();
        script.disk(node).fail_reads(&watermark, 0);
        script.disk(node).fail_reads(&log, bytes.len() * readable_percent / 100);
        logs.push((node, bytes));
    }
    (0..3).for_each(|node| script.start(node));
    logs
}

#[test]
fn rule_421_a_log_whose_watermark_cannot_be_read_either_is_kept_and_never_passes_for_a_shorter_one() {
    for readable_percent in [50, 0] {
        let mut script = stopped_after_writes(Tuning::default());
        let logs = start_without_watermarks(&mut script, readable_percent);
        let verdict = script.request(WRITES - 1);
        assert!(matches!(verdict, Verdict::NotNow), "{verdict:?}");
        (0..3).for_each(|node| script.disk(node).mend_reads());
        assert!(logs.iter().all(|(node, bytes)| is_kept(&script, *node, bytes)));
    }
}

/// As after a loss of power, since a watermark is never synced.
#[test]
fn rule_421_nor_does_one_whose_watermark_is_gone() {
    for readable_percent in [50, 0] {
        let mut script = stopped_after_writes(Tuning::default());
        for node in 0..3 {
            let (disk, name) = (script.disk(node), files(&script, node, ".synced").pop().unwrap());
            let log = name.replace(".synced", ".log");
            disk.fail_reads(&log, contents(&script, node, &log).unwrap().len() * readable_percent / 100);
            remove(&script, node, &name);
            script.start(node);
        }
        let verdict = script.request(WRITES - 1);
        assert!(matches!(verdict, Verdict::NotNow), "{verdict:?}");
    }
}

/// Starts the members while they can read none of their files of one kind.
fn started_without(extension: &str) -> Script {
    let mut script = stopped_after_writes(small());
    for node in 0..3 {
        files(&script, node, extension).iter().for_each(|name| script.disk(node).fail_reads(name, 0));
        script.start(node);
    }
    script.wait(seconds(2));
    script
}

/// Ledgers whose members have all started while the same files failed to read.
fn started_with_read_errors() -> Vec<Script> {
    let mut scripts = Vec::from([".log", ".receipts", ".epoch", "label"].map(started_without));
    for readable_percent in [50, 0] {
        let mut script = stopped_after_writes(Tuning::default());
        start_without_watermarks(&mut script, readable_percent);
        script.wait(seconds(2));
        scripts.push(script);
    }
    scripts
}

#[test]
fn a_file_that_every_member_failed_to_read_is_read_again_after_a_restart() {
    for mut script in started_with_read_errors() {
        restart_with_sound_disks(&mut script);
        expect_every_write(&mut script);
    }
}

#[test]
fn a_file_that_every_member_failed_to_read_is_read_again_with_no_restart() {
    for mut script in started_with_read_errors() {
        script.wait(seconds(10));
        assert!((0..3).all(|node| files(&script, node, ".log.damaged").is_empty()), "nothing was copied");
        (0..3).for_each(|node| script.disk(node).mend_reads());
        script.wait(seconds(5));
        expect_every_write(&mut script);
    }
}

/// The first member returns on an old disk. The second cannot read its logs, and the third cannot either or is emptied.
#[test]
fn logs_that_fail_to_read_are_not_outvoted_by_one_old_disk() {
    for is_emptied in [false, true] {
        let mut script = Script::new(3, small());
        script.write(0);
        let old = script.disk(0).image();
        (1..WRITES).for_each(|key| _ = script.write(key));
        (0..3).for_each(|node| script.kill(node));
        script.disk(0).restore(old);
        if is_emptied {
            script.destroy(2);
        }
        start_without_the_logs_of(&mut script, 1..3);
        expect_a_wait_until_reads_work(&mut script, is_emptied);
    }
}

#[test]
fn nor_is_one_outvoted_by_two_old_disks() {
    let mut script = Script::new(3, small());
    script.write(0);
    let old = [0, 1].map(|node| script.disk(node).image());
    (1..WRITES).for_each(|key| _ = script.write(key));
    (0..3).for_each(|node| script.kill(node));
    (0..).zip(old).for_each(|(node, image)| script.disk(node).restore(image));
    start_without_the_logs_of(&mut script, 2..3);
    expect_a_wait_until_reads_work(&mut script, false);
}

fn expect_a_wait_until_reads_work(script: &mut Script, is_one_disk_left: bool) {
    let verdict = script.request(WRITES - 1);
    assert!(matches!(verdict, Verdict::NotNow), "an acknowledged write is lost: {verdict:?}");
    (0..3).for_each(|node| script.disk(node).mend_reads());
    script.wait(seconds(5));
    if is_one_disk_left {
        script.recover_from_the_last_disk();
    }
    expect_every_write(script);
}

#[test]
fn an_operator_may_go_on_from_one_disk_beside_two_that_never_read() {
    let mut script = stopped_after_writes(small());
    start_without_the_logs_of(&mut script, 1..3);
    assert!(script.waiting_for().iter().any(|it| it.contains("`hence ledger recover 0`")));
    script.recover();
    expect_every_write(&mut script);
}

fn start_without_the_logs_of(script: &mut Script, nodes: std::ops::Range<NodeId>) {
    for node in nodes {
        files(script, node, ".log").iter().for_each(|name| script.disk(node).fail_reads(name, 0));
    }
    (0..3).for_each(|node| script.start(node));
    script.wait(seconds(10));
}

/// These have the only two copies of a disk's id.
fn start_without_label_and_epoch(script: &mut Script, node: NodeId) {
    ["label", "0.epoch"].iter().for_each(|name| script.disk(node).fail_reads(name, 0));
    script.start(node);
    script.wait(seconds(2));
}

#[test]
fn members_that_can_read_no_copy_of_their_ids_stop_and_lose_nothing() {
    let mut script = stopped_after_writes(small());
    (0..3).for_each(|node| start_without_label_and_epoch(&mut script, node));
    let halts = script.world.take_halts();
    restart_with_sound_disks(&mut script);
    expect_every_write(&mut script);
    assert_eq!(halts.iter().filter(|(_, why)| why.contains("neither label nor 0.epoch")).count(), 3);
}

#[test]
fn a_member_whose_id_will_never_be_read_starts_once_those_files_are_moved_away() {
    let mut script = stopped_after_writes(small());
    start_without_label_and_epoch(&mut script, 0);
    assert_eq!(script.world.take_halts().len(), 1);
    ["label", "0.epoch"].iter().for_each(|name| remove(&script, 0, name));
    restart_with_sound_disks(&mut script);
    expect_every_write(&mut script);
}

#[test]
fn receipts_that_fail_to_read_on_every_running_member_are_waited_for_and_read_again() {
    let mut script = Script::new(3, small());
    let stamps = Vec::from_iter((0..WRITES).map(|key| script.write(key)));
    script.registry.borrow_mut().trim = script.wall() + seconds(3);
    script.wait(seconds(5));
    assert!(script.replay().trimmed);
    for node in 0..3 {
        files(&script, node, ".receipts").iter().for_each(|name| script.disk(node).fail_reads(name, 0));
    }
    assert!(matches!(script.request(0), Verdict::NotNow));
    assert!((0..3).all(|node| files(&script, node, ".damaged").is_empty()), "nothing was copied");
    script.disk(script.members()[2]).mend_reads();
    script.wait(seconds(5));
    (0..).zip(stamps).for_each(|(key, stamp)| script.expect_receipt(key, stamp));
    assert!(!files(&script, script.members()[0], ".receipts.damaged").is_empty());
}

/// A start drops the last batch of the segment before, as only the one that fails says that it was saved.
#[test]
fn the_batch_before_the_last_segments_of_an_epoch_comes_back_with_them() {
    let mut script = stopped_after_writes(small());
    let logs = [0, 1, 2].map(|node| files(&script, node, ".log"));
    restart_with_sound_disks(&mut script);
    for (node, logs) in (0..).zip(logs) {
        script.kill(node);
        logs[1..].iter().for_each(|name| script.disk(node).fail_reads(name, 0));
    }
    (0..3).for_each(|node| script.start(node));
    script.wait(seconds(5));
    (0..3).for_each(|node| script.disk(node).mend_reads());
    script.wait(seconds(5));
    expect_every_write(&mut script);
}

/// No byte ever changes, so nothing may be lost, however the errors fall among restarts, epochs and writes.
#[test]
fn read_errors_that_come_and_go_on_every_disk_lose_nothing() {
    for seed in 0..400 {
        let (mut random, trims) = (Random::new(seed), seed >= 300 && seed % 2 == 0);
        let nodes = random.pick(&[3, 5]);
        let mut script = Script::new(nodes, small());
        let mut saved = Vec::new();
        for round in 0..6 {
            for key in round * 10..round * 10 + 10 {
                match script.request(key) {
                    Verdict::NotNow => break,
                    verdict => saved.push((key, stamp_of(verdict))),
                }
            }
            if trims {
                script.registry.borrow_mut().trim = script.wall() + seconds(3);
            }
            let (restart_one_in, fail_one_in) = (random.pick(&[1, 1, 2]), random.pick(&[1, 2, 5]));
            for node in 0..nodes {
                if random.one_in(2) {
                    script.disk(node).mend_reads();
                }
                for name in files(&script, node, "").iter().filter(|name| name.starts_with("0-")) {
                    if random.one_in(fail_one_in) {
                        script.disk(node).fail_reads(name, random.pick(&[0, 0, 300, 1000]));
                    }
                }
                if random.one_in(restart_one_in) {
                    script.kill(node);
                }
            }
            (0..nodes).for_each(|node| script.start(node));
            script.wait(seconds(random.pick(&[0, 1, 5])));
        }
        (0..nodes).for_each(|node| script.disk(node).mend_reads());
        script.wait(seconds(20));
        assert_eq!(script.audit(), NO_PROBLEMS, "seed {seed}: {:?}", script.waiting_for());
        let replayed = script.replay().keys;
        assert!(replayed.is_sorted_by(|earlier, later| earlier < later), "seed {seed}: {replayed:?}");
        for (key, stamp) in saved {
            assert!(trims || replayed.contains(&key), "seed {seed} has lost {key}");
            script.expect_receipt(key, stamp);
        }
    }
}

#[test]
fn a_bad_sector_that_was_never_written_stops_nothing() {
    let mut script = stopped_after_writes(Tuning::default());
    for node in 0..3 {
        let (mut disk, log) = (script.disk(node).clone(), files(&script, node, ".log").pop().unwrap());
        let end = contents(&script, node, &log).unwrap().len();
        // A real segment is filled with zeroes before it is used.
        disk.commit(&log, end as u64, &[0; 1 << 16]).unwrap();
        disk.fail_reads(&log, end + (1 << 15));
        script.start(node);
    }
    assert!(!matches!(script.request(WRITES), Verdict::NotNow), "it waits for an operator");
    assert_eq!(script.replay().keys, Vec::from_iter(0..=WRITES));
}
