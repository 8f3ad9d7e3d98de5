//! A crash before each operation that writes to the disk. These fail if any one sync is left out.
//!
//! A crash during a job must leave what was there before it or after it, and one after the job must leave
//! the latter. What a store finds when it opens its disk is reported as durable, so that must last too.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::spans::Spans;
use hence_lattice::{Kind, Place, Span};
use hence_simnet::Random;
use hence_wire::import::{Import, Phase, Position};
use hence_wire::map::Declaration;
use hence_wire::message::import::{Piece, Stage};
use hence_wire::{Io, Message, Moment, Peer};

use super::faults::seeds;
use super::jobs::{Held, Jobs};
use super::rows::{open, put, write};
use crate::engine::{Disk, MemoryDisk};
use crate::import::{Batch, Schema, Situation, Stager};
use crate::workers::{Done, Workers};

/// How many of the outcomes of each power cut are tried.
const DRAWS: usize = 3;

/// Runs `job`, and returns the disk as it was before each of its writes.
fn crash_points<T>(disk: &MemoryDisk, job: impl FnOnce() -> T) -> (T, Vec<MemoryDisk>) {
    let points = Arc::new(Mutex::new(Vec::new()));
    let (found, original) = (points.clone(), disk.clone());
    disk.before_each_operation(move |operation, _| {
        found.lock().unwrap().extend(operation.writes().then(|| original.fork()));
    });
    let outcome = job();
    disk.remove_hook();
    (outcome, std::mem::take(&mut points.lock().unwrap()))
}

fn check_power_cuts(disk: &MemoryDisk, allowed: &[&Held], random: &mut Random, why: &str) {
    for _ in 0..DRAWS {
        let disk = disk.fork();
        disk.cut_power(random.bits());
        assert!(allowed.contains(&&Held::by(&open(&disk))), "{why}");
    }
}

/// Checks the crash points of a job that took `disk` from `before` to `after`.
fn check(disk: &MemoryDisk, points: Vec<MemoryDisk>, [before, after]: [&Held; 2], random: &mut Random) {
    for point in points {
        check_power_cuts(&point, &[before, after], random, "a power cut left half of a job");
        // Only the process dies, and the power fails once the next one has opened the disk.
        let found = Held::by(&open(&point));
        assert!([before, after].contains(&&found), "a kill left half of a job");
        check_power_cuts(&point, &[&found], random, "a power cut undid what was found on opening");
    }
    check_power_cuts(disk, &[after], random, "a power cut undid a job that had ended");
}

#[test]
fn folds_copies_drops_and_merges_outlast_a_crash_at_any_operation() {
    let (mut had_blobs, mut had_merge) = (false, false);
    for seed in seeds(6) {
        println!("seed {seed}");
        let (disk, mut jobs) = (MemoryDisk::default(), Jobs::new(seed));
        let (engine, points) = crash_points(&disk, || open(&disk));
        let mut before = Held::by(&engine);
        check(&disk, points, [&before; 2], &mut jobs.random);
        for _ in 0..70 {
            let job = jobs.any();
            let ((), points) = crash_points(&disk, || job.run(&engine));
            let after = Held::by(&engine);
            check(&disk, points, [&before, &after], &mut jobs.random);
            before = after;
            had_blobs |= !engine.version().blob_usage().is_empty();
            had_merge |= !engine.version().merges.is_empty();
        }
    }
    assert!(had_blobs && had_merge, "the jobs must reach both");
}

#[test]
fn a_folder_that_was_set_aside_does_not_come_back() {
    let (disk, mut random) = (MemoryDisk::default(), Random::new(0));
    write(&open(&disk), Kind::Register, [put("key", "old", 10)]);
    disk.set_aside().unwrap();
    let engine = open(&disk);
    write(&engine, Kind::Register, [put("key", "new", 10)]);
    (0..10).for_each(|_| check_power_cuts(&disk, &[&Held::by(&engine)], &mut random, "it came back"));
}

/// All that a stager needs of the world.
struct Clock(Moment, Random);

impl Io for Clock {
    fn now(&self) -> Moment {
        self.0
    }

    fn wall(&self) -> Time {
        Time::ZERO
    }

    fn random(&mut self) -> u64 {
        self.1.bits()
    }

    fn send(&mut self, _to: Peer, _message: Message) {}

    fn flush(&mut self) {}

    fn backlog(&self, _peer: Peer) -> usize {
        0
    }

    fn close(&mut self, _peer: Peer) {}

    fn halt(&mut self, reason: String) {
        panic!("{reason}");
    }
}

#[test]
fn what_an_import_has_staged_and_prepared_outlasts_a_crash_at_any_operation() {
    const BATCHES: u32 = 12;
    let position = |batches| Position { batches, hash: batches.into() };
    let declaration = Declaration::of(Kind::Register);
    let import = Import {
        id: hence_simnet::GENESIS,
        app: "test".into(),
        name: "".into(),
        families: [("family".into(), declaration)].into(),
        ends: vec![Some(position(BATCHES))],
        phase: Phase::Staging,
        earlier: Vec::new(),
    };
    let (disk, all) = (MemoryDisk::default(), Spans::from(Span::ALL));
    let piece = |batch: u32| {
        let line = |id: u32| {
            let value = "x".repeat(if id.is_multiple_of(20) { 3000 } else { 100 });
            format!("{{\"family\":\"family\",\"id\":\"{id}\",\"value\":\"{value}\"}}\n")
        };
        let text = String::from_iter((20 * batch..20 * batch + 25).map(line));
        let lines =
            Batch::parse(text.as_bytes(), &Schema::of(&import, &import.app)).unwrap().piece(&all).into();
        let (from, to) = (position(batch), position(batch + 1));
        Stage::Piece(Piece { import: import.id, part: 0, from, to, spans: vec![Span::ALL], lines })
    };

    let (engine, mut stager, mut workers) = (Arc::new(open(&disk)), Stager::default(), Workers::simulated());
    let (mut io, mut before) = (Clock(Moment(0), Random::new(0)), Held::by(&engine));
    let (half, mut bytes_of_all) = (Span { last: Place(u64::MAX / 2), ..Span::ALL }, 0);
    for turn in 0..600 {
        // In the end the disk is full, and half of the spans move away.
        let is_full = turn >= 400;
        let held = Spans::from(if is_full { half } else { Span::ALL });
        if turn == 400 {
            assert_eq!(stager.vote(&engine).unwrap().spans, [Span::ALL]);
            bytes_of_all = disk.bytes();
        }
        // It passes over a piece that it has already, or cannot take yet.
        stager.receive(Peer::Caller(0), piece(turn / 4 % BATCHES), &held, &engine, &mut io);
        let store = Situation {
            import: Some(&import),
            memory_bytes: 1 << 20,
            needed: &held,
            held: &held,
            frontier: None,
            is_full,
        };
        stager.poll(store, &engine, &mut workers, io.0);
        workers.poll(&mut io);
        io.0 = io.0 + Duration::from_millis(70);
        if let (Some(done), points) = crash_points(&disk, || workers.finished(io.0)) {
            let Done::Staged(staged) = done.unwrap() else { panic!("a stager has no other jobs") };
            stager.finished(staged, &engine, &mut io);
            let after = Held::by(&engine);
            check(&disk, points, [&before, &after], &mut io.1);
            before = after;
        }
    }
    assert_eq!(stager.vote(&engine).unwrap().spans, [half]);
    assert!(disk.bytes() < bytes_of_all * 2 / 3, "{} of {bytes_of_all} bytes are left", disk.bytes());
}
