//! What lies on the disk: damage to it, and how much of it there is.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::spans::Spans;
use hence_lattice::{Kind, Op, Place, Span};
use hence_simnet::Random;

use super::model::Model;
use super::rows::{NEVER, compact, exported, fold_into, get, hashes, open, put, write};
use crate::compaction::{self, Collector, Limits};
use crate::engine::{Disk, Engine, Fault, MemoryDisk, Pass, RealDisk};

pub fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    files.retain(|path| !path.ends_with(hence_disk::Ballast::NAME));
    files.sort();
    files
}

/// The spans that a whole scrub finds damaged, with any that were found before it.
fn scrub(engine: &Engine) -> Spans {
    let mut pass = Pass::default();
    while pass.step(engine).unwrap() {}
    engine.take_damage().iter().flat_map(|damage| damage.spans.iter()).collect()
}

#[test]
fn damage_to_any_file_is_noticed_or_harmless_and_a_flipped_bit_costs_one_block() {
    let folder = tempfile::tempdir().unwrap();
    let disk = RealDisk(folder.path().into());
    let mut random = Random::new(1);
    let mut model = Model::new(random.fork(), 200);
    let expected = {
        let engine = open(&disk);
        for first in [1, 41, 81] {
            fold_into(&engine, &Vec::from_iter((first..first + 40).map(|time| model.record(Time(time)))));
        }
        write(&engine, Kind::Register, [put("large", "a blob", 9000)]);
        exported(&engine, Span::ALL.into()).unwrap()
    };

    let sound: Vec<_> =
        files(folder.path()).into_iter().map(|path| (fs::read(&path).unwrap(), path)).collect();
    for _ in 0..1500 {
        let (mut bytes, path) = random.pick(&sound);
        // A table's index and footers are small, and at its end.
        let reach = random.pick(&[bytes.len(), bytes.len().min(500)]);
        let (at, harm) = (bytes.len() - 1 - random.below(reach), random.below(8));
        match harm {
            0 => fs::remove_file(&path),
            1 => fs::write(&path, &bytes[..at]),
            _ => {
                bytes[at] ^= 1 << random.below(8);
                fs::write(&path, bytes)
            }
        }
        .unwrap();
        match Engine::open(&disk, 0) {
            Ok(engine) => {
                let mut lost: Spans =
                    engine.take_damage().iter().flat_map(|damage| damage.spans.iter()).collect();
                let rows = loop {
                    match exported(&engine, lost.complement()) {
                        Err(Fault::Damaged(damage)) => lost = lost.union(&damage.spans),
                        rows => break rows.unwrap(),
                    }
                };
                assert!(
                    rows.iter().eq(expected.iter().filter(|row| !lost.contains(row.0))),
                    "{path:?} at {at}"
                );
                let places =
                    BTreeSet::from_iter(expected.iter().map(|row| row.0).filter(|&it| lost.contains(it)));
                assert!(harm < 2 || places.len() < 30, "{path:?} at {at} cost {} ids", places.len());
                assert!(harm < 2 || scrub(&engine) == lost, "{path:?} at {at}");
            }
            Err(fault) => {
                assert!(harm < 2 && matches!(fault, Fault::Unreadable(_)), "{path:?} at {at}: {fault}")
            }
        }
        sound.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    }
    disk.set_aside().unwrap();
    assert!(hashes(&open(&disk)).is_empty());
}

#[test]
fn a_scrub_passes_sound_tables_and_finds_damage_that_the_cache_hides() {
    let folder = tempfile::tempdir().unwrap();
    let engine = open(&RealDisk(folder.path().into()));
    // Compaction replaces tables under the scrubs.
    for round in 0..30 {
        write(&engine, Kind::Register, (0..100 * round).map(|id| put(id, &format!("{round}"), 1000)));
        let mut pass = Pass::default();
        while pass.step(&engine).unwrap() {
            compact(&engine, NEVER);
        }
        assert!(engine.take_damage().is_empty());
    }
    compact(&engine, Duration::ZERO);
    let rows = hashes(&engine);

    // The index is in memory, so no read would come upon this.
    assert_eq!(get(engine.version().rows(), 7).unwrap().unwrap(), "29");
    let table = engine.version().runs[0].slices[0].table.clone();
    let path = folder.path().join("rows-1").join(table.file.name());
    let mut bytes = fs::read(&path).unwrap();
    bytes[table.footer.segments[0].extent.start as usize + 20] ^= 1;
    fs::write(&path, &bytes).unwrap();
    assert!(scrub(&engine).is_empty() && table.is_damaged());
    compact(&engine, NEVER);
    assert!(hashes(&engine) == rows && !engine.version().slices().any(|slice| slice.table.is_damaged()));

    let path = folder.path().join("rows-1").join(engine.version().runs[0].slices[0].table.file.name());
    let mut bytes = fs::read(&path).unwrap();
    bytes[5000] ^= 1;
    fs::write(&path, &bytes).unwrap();
    assert_eq!(scrub(&engine).iter().count(), 1);
    fs::remove_file(&path).unwrap();
    assert!(scrub(&engine).iter().map(Span::fraction).sum::<f64>() > 0.01);
}

#[test]
fn overwritten_rows_do_not_pile_up_and_a_snapshot_keeps_its_own() {
    let folder = tempfile::tempdir().unwrap();
    let engine = open(&RealDisk(folder.path().into()));
    let overwrite = |round: u8| {
        write(&engine, Kind::Register, (0..100).map(|id| put(id, &round.to_string(), 1000)));
        compact(&engine, NEVER);
    };
    overwrite(0);
    let first = engine.version().rows();
    (1..=100).for_each(overwrite);
    assert_eq!(get(first.clone(), 7).unwrap().unwrap(), "0");
    assert_eq!(get(engine.version().rows(), 7).unwrap().unwrap(), "100");
    drop((first, engine));
    let bytes: u64 = files(folder.path()).iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!(bytes < 3 * 100_000, "{bytes} bytes");
}

#[test]
fn merges_leave_large_values_where_they_are_until_they_are_mostly_dead() {
    let disk = MemoryDisk::default();
    let engine = open(&disk);
    let blob_files = || BTreeSet::from_iter(engine.version().blob_usage().into_keys());
    let mut written = BTreeSet::new();
    for round in 0..40 {
        write(&engine, Kind::Register, (0..4).map(|id| put(4 * round + id, "large", 3000)));
        written.extend(blob_files());
        compact(&engine, NEVER);
        assert_eq!(blob_files(), written);
    }
    assert!(engine.version().runs.len() < 12);

    write(
        &engine,
        Kind::Register,
        (0..160).filter(|id| id % 8 > 0).map(|id| (id.to_string(), Op::Assign(None))),
    );
    compact(&engine, NEVER);
    assert!(disk.bytes() < 40 * 3000, "{} bytes", disk.bytes());
    assert_eq!(get(engine.version().rows(), 8).unwrap().unwrap(), "large");
}

#[test]
fn a_purge_removes_all_that_was_deleted_overwritten_or_trimmed() {
    for bytes in [10, 3000] {
        let disk = MemoryDisk::default();
        let engine = open(&disk);
        let json = |text: &str| format!("\"{text}{}\"", " ".repeat(bytes)).as_str().into();
        let each = |kind, op: &dyn Fn(&str) -> Op| {
            let others = (0..50).map(|id| (id.to_string(), op("public")));
            write(&engine, kind, others.chain([("key".into(), op("secret"))]));
        };
        each(Kind::Register, &|text| Op::Assign(Some(json(text))));
        each(Kind::Versions, &|text| Op::Revise(json(text)));
        each(Kind::Set, &|text| Op::Insert((*json(text)).into()));
        each(Kind::Map, &|text| Op::AssignField("field".into(), Some(json(text))));
        each(Kind::Feed, &|text| Op::Append { entry: json(text), keep: 1 });
        write(&engine, Kind::Register, [put("moved", "secret", bytes)]);
        compact(&engine, Duration::ZERO);

        for (kind, op) in [
            (Kind::Register, Op::Assign(None)),
            (Kind::Versions, Op::Revise(json("new"))),
            (Kind::Set, Op::Remove((*json("secret")).into())),
            (Kind::Map, Op::AssignField("field".into(), None)),
            (Kind::Feed, Op::Append { entry: json("new"), keep: 1 }),
        ] {
            write(&engine, kind, [("key".into(), op)]);
        }
        let moved = Span { first: Place::of("moved"), last: Place::of("moved") };
        engine.commit(|version| version.remove(&moved.into())).unwrap();
        let rows = hashes(&engine);
        compact(&engine, NEVER);
        assert!(disk.holds(b"secret"));
        compact(&engine, Duration::ZERO);
        assert!(!disk.holds(b"secret") && hashes(&engine) == rows);
    }
}

#[test]
fn a_disk_that_is_three_quarters_full_frees_what_is_deleted_or_shed() {
    for bytes in [500, 3000] {
        let volume = hence_disk::Volume::default();
        let disk = MemoryDisk::on(volume.clone());
        let engine = open(&disk);
        for round in 0..30 {
            write(&engine, Kind::Register, (0..40).map(|id| put(40 * round + id, "value", bytes)));
            compact(&engine, NEVER);
        }
        let before = disk.bytes();
        volume.resize(before * 4 / 3);
        write(&engine, Kind::Register, (0..1200).step_by(4).map(|id| (id.to_string(), Op::Assign(None))));
        let third = Span { first: Place(0), last: Place(u64::MAX / 3) };
        engine.commit(|version| version.remove(&third.into())).unwrap();
        let limits = Limits::new(u64::MAX, NEVER, Some(hence_wire::Space::default()), 0);
        let mut collector = Collector::default();
        while compaction::step(&engine, limits, &mut collector).unwrap() {}
        assert!(disk.bytes() < before * 6 / 10, "{} of {before} bytes", disk.bytes());
    }
}
