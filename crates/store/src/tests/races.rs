//! Compaction has a thread of its own, so the replica's jobs may commit while one of its steps is under
//! way, and the other way round. These tests run the one job whole, before each file operation of the other.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::faults::seeds;
use super::jobs::{Held, Job, Jobs};
use super::rows::{compact, open};
use crate::engine::{MemoryDisk, Operation};

/// Runs `inner` before the operation of `outer` that has this index, on a fork of `disk`, and checks that
/// `expected` comes of it. Returns false if `outer` has no such operation.
fn interleave(disk: &MemoryDisk, outer: &Job, inner: &Job, index: usize, expected: &Held) -> bool {
    let disk = disk.fork();
    let (engine, has_run) = (Arc::new(open(&disk)), Arc::new(AtomicBool::new(false)));
    let (shared, inner, mut indices) = ((engine.clone(), has_run.clone()), inner.clone(), 0..);
    disk.before_each_operation(move |operation, name| {
        // The other operations are a commit's, for which the inner job's commit would wait.
        if name.ends_with(".data") && operation != Operation::Remove && indices.next() == Some(index) {
            inner.run(&shared.0);
            shared.1.store(true, Relaxed);
        }
    });
    outer.run(&engine);
    disk.remove_hook();
    if !has_run.load(Relaxed) {
        return false;
    }
    assert!(Held::by(&engine) == *expected, "wrong rows, with the other job before operation {index}");
    drop(engine);
    disk.cut_power(index as u64);
    let engine = open(&disk);
    compact(&engine, Duration::ZERO);
    assert!(Held::by(&engine) == *expected, "wrong rows in the end, with the other job before {index}");
    true
}

/// At each step of compaction in a random history, calls `race` with that step, with each kind of job that
/// the replica has, and with what that job leaves by itself.
fn at_each_step(race: impl Fn(&MemoryDisk, &Job, &Job, &Held)) {
    let mut steps_within_merges = 0;
    for seed in seeds(3) {
        println!("seed {seed}");
        let (disk, mut jobs) = (MemoryDisk::default(), Jobs::new(seed));
        let engine = open(&disk);
        for _ in 0..70 {
            let (job, before, was_merging) = (jobs.any(), disk.fork(), !engine.version().merges.is_empty());
            let written = disk.counts().manifest_bytes_written;
            job.run(&engine);
            if matches!(job, Job::Compact(_)) && disk.counts().manifest_bytes_written > written {
                steps_within_merges += usize::from(was_merging);
                for write in jobs.writes() {
                    let alone = open(&before.fork());
                    write.run(&alone);
                    race(&before, &job, &write, &Held::by(&alone));
                }
            }
        }
    }
    assert!(steps_within_merges > 0, "the jobs must reach the middle of a merge");
}

#[test]
fn a_fold_a_copy_or_a_drop_may_commit_at_any_point_of_a_step_of_compaction() {
    at_each_step(|disk, step, write, expected| {
        (0..).find(|&index| !interleave(disk, step, write, index, expected));
    });
}

#[test]
fn a_step_of_compaction_may_commit_at_any_point_of_a_fold_or_a_copy() {
    at_each_step(|disk, step, write, expected| {
        (0..).find(|&index| !interleave(disk, write, step, index, expected));
    });
}
