//! How long the files that are kept for deleted ids stay.

use std::fs;
use std::path::Path;

use hence_causal::Time;
use hence_lattice::spans::Spans;
use hence_lattice::{Kind, Place, Span};

use super::disk::files;
use super::rows::{get, open, put, write};
use crate::engine::{Engine, RealDisk};

/// Values of this size have a block each.
const BLOCK: usize = 1500;
const BLOB: usize = 9000;

fn text(id: u32) -> String {
    format!("value of {id}.")
}

fn filled(folder: &Path, bytes: usize) -> Engine {
    let engine = open(&RealDisk(folder.into()));
    write(&engine, Kind::Register, (0..100).map(|id| put(id, &text(id), bytes)));
    engine
}

fn keep(engine: &Engine, id: u32, time: u64) {
    let place = Place::of(&id.to_string());
    engine.keep(&Spans::from(Span { first: place, last: place }), Time(time)).unwrap();
}

/// Returns once its files have been removed.
fn empty(engine: Engine) {
    engine.commit(|version| version.remove(&Span::ALL.into())).unwrap();
}

fn ids_in(folder: &Path) -> Vec<u32> {
    let bytes = Vec::from_iter(files(folder).iter().flat_map(|path| fs::read(path).unwrap()));
    let all = String::from_utf8_lossy(&bytes);
    (0..100).filter(|&id| all.contains(&text(id))).collect()
}

#[test]
fn kept_files_can_be_read_whole_until_they_are_removed_with_all_their_data() {
    for bytes in [BLOCK, BLOB] {
        let folder = tempfile::tempdir().unwrap();
        let engine = filled(folder.path(), bytes);
        [(7, 1), (9, 2)].into_iter().for_each(|(id, time)| keep(&engine, id, time));
        empty(engine);
        let remove_before = |time| open(&RealDisk(folder.path().into())).remove_kept(Time(time));

        remove_before(2);
        assert!(!folder.path().join("kept/1").exists());
        let kept = open(&RealDisk(folder.path().join("kept/2")));
        (0..100).for_each(|id| assert_eq!(get(kept.version().rows(), id).unwrap(), Some(text(id))));
        drop(kept);

        remove_before(3);
        assert!(ids_in(folder.path()).is_empty());
    }
}
