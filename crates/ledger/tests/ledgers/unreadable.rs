//! What a node cannot read is kept and reported, and never passes for a shorter log.

use hence_ledger::{Damage, Disk, Tuning};
use wire::map::NodeId;
use wire::message::append::Verdict;

use crate::cluster::{millis, seconds};
use crate::script::{Script, small};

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
            let verdict = script.request(WRITES - 1);
            assert!(
                matches!(verdict, Verdict::Earlier { .. } | Verdict::NotNow),
                "{verdict:?} after {damage:?} at {frame}"
            );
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
