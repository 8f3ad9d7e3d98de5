//! What only the real engine can get wrong.

use std::fs;
use std::path::{Path, PathBuf};

use causal::Time;
use world::Random;

use super::model::Model;
use super::reads::{all_rows, fold_into};
use crate::engine::{Bytes, Disk, Engine, Fault, Folder, Result};

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    files.retain(|path| !path.ends_with(medium::Ballast::NAME));
    files.sort();
    files
}

#[test]
fn damage_to_any_file_is_noticed_or_harmless() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Folder(folder.path().into());
    let mut random = Random::new(1);
    let mut model = Model::new(random.fork(), 20);
    let expected = {
        let engine = disk.open(0).unwrap();
        for first in [1, 21, 41] {
            fold_into(&*engine, &Vec::from_iter((first..first + 20).map(|time| model.record(Time(time)))));
        }
        all_rows(&*engine).unwrap()
    };
    drop(disk.open(0).unwrap());

    let sound: Vec<_> =
        files(folder.path()).into_iter().map(|path| (fs::read(&path).unwrap(), path)).collect();
    for _ in 0..1500 {
        let (mut bytes, path) = random.pick(&sound);
        // A table's index and filter are small, and at its end.
        let reach = random.pick(&[bytes.len(), bytes.len().min(1500)]);
        let at = bytes.len() - 1 - random.below(reach);
        match random.below(8) {
            0 => fs::remove_file(&path),
            1 => fs::write(&path, &bytes[..at]),
            _ => {
                bytes[at] ^= 1 << random.below(8);
                fs::write(&path, bytes)
            }
        }
        .unwrap();
        let read = disk.open(0).and_then(|engine| {
            let rows = engine.rows();
            for (key, value) in &expected {
                assert!(rows.get(key)?.as_ref() == Some(value), "{path:?} at {at}");
            }
            all_rows(&*engine)
        });
        match read {
            Ok(rows) => assert!(rows == expected, "{path:?} at {at}"),
            Err(fault) => assert!(matches!(fault, Fault::Damaged(_)), "{path:?} at {at}: {fault}"),
        }
        sound.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    }
    disk.set_aside().unwrap();
    assert!(all_rows(&*disk.open(0).unwrap()).unwrap().is_empty());
}

fn scrub(engine: &dyn Engine) -> Result<()> {
    let mut pass = engine.pass();
    while pass.step()? {}
    Ok(())
}

#[test]
fn a_scrub_passes_sound_tables_and_finds_damage_that_the_cache_hides() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Folder(folder.path().into());
    let engine = disk.open(64 << 20).unwrap();
    // Compaction replaces tables under the scrubs.
    for round in 0..30 {
        let row = |key: u16| (Bytes::from(key.to_be_bytes()), Some(Bytes::from([round; 1000])));
        engine.commit((0..100 * u16::from(round)).map(row).collect()).unwrap();
        scrub(&*engine).unwrap();
    }
    drop(engine);

    let engine = disk.open(64 << 20).unwrap();
    scrub(&*engine).unwrap();
    let rows = all_rows(&*engine).unwrap();
    let table = files(folder.path()).into_iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&table).unwrap();
    bytes[5000] ^= 1;
    fs::write(table, bytes).unwrap();
    assert!(all_rows(&*engine).unwrap() == rows);
    assert!(matches!(scrub(&*engine), Err(Fault::Damaged(_))));
}

#[test]
fn overwritten_rows_do_not_pile_up_and_a_snapshot_keeps_its_own() {
    let folder = tempfile::tempdir().unwrap();
    let engine = Folder(folder.path().into()).open(0).unwrap();
    let write = |round: u8| {
        let row = |key: u16| (Bytes::from(key.to_be_bytes()), Some(Bytes::from([round; 1000])));
        engine.commit((0..100).map(row).collect()).unwrap();
    };
    write(0);
    let first = engine.rows();
    (1..=100).for_each(write);
    assert_eq!(first.get(&[0, 7]).unwrap().unwrap()[0], 0);
    assert_eq!(engine.rows().get(&[0, 7]).unwrap().unwrap()[0], 100);
    drop((first, engine));
    let bytes: u64 = files(folder.path()).iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!(bytes < 20 * 100_000, "{bytes} bytes");
}
