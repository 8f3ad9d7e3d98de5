//! What stays in the files that are kept for deleted ids.

use std::fs;
use std::path::Path;

use hence_causal::Time;
use hence_lattice::spans::Spans;
use hence_lattice::{Kind, Op, Place, Span};

use super::disk::files;
use super::rows::{exported, get, open, put, write};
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
fn kept_files_come_to_have_only_the_ids_that_any_deletion_has_kept_them_for() {
    for bytes in [BLOCK, BLOB] {
        let folder = tempfile::tempdir().unwrap();
        let engine = filled(folder.path(), bytes);
        [(7, 1), (8, 1), (9, 2)].into_iter().for_each(|(id, time)| keep(&engine, id, time));
        drop(engine);
        drop(open(&RealDisk(folder.path().into())));
        assert_eq!(ids_in(&folder.path().join("rows-1")).len(), 100, "a file in use was sifted");
        empty(open(&RealDisk(folder.path().into())));
        assert_eq!(ids_in(folder.path()), [7, 8, 9]);

        let kept = open(&RealDisk(folder.path().join("kept/1")));
        for id in 0..100 {
            assert_eq!(get(kept.version().rows(), id).ok(), (7..=9).contains(&id).then(|| Some(text(id))));
        }
    }
}

#[test]
fn a_kept_file_with_another_link_is_sifted_by_the_first_start_without_that() {
    let folder = tempfile::tempdir().unwrap();
    let (engine, copy) = (filled(folder.path(), BLOB), folder.path().join("copy"));
    fs::create_dir(&copy).unwrap();
    for path in files(&folder.path().join("rows-1")) {
        fs::hard_link(&path, copy.join(path.file_name().unwrap())).unwrap();
    }
    keep(&engine, 7, 1);
    empty(engine);
    assert_eq!(ids_in(&copy).len(), 100);
    fs::remove_dir_all(copy).unwrap();
    drop(open(&RealDisk(folder.path().into())));
    assert_eq!(ids_in(folder.path()), [7]);
}

#[test]
fn a_kept_blob_stays_though_the_block_that_refers_to_it_is_damaged() {
    let folder = tempfile::tempdir().unwrap();
    let engine = filled(folder.path(), BLOB);
    let table = folder.path().join("rows-1").join(engine.version().runs[0].slices[0].table.file.name());
    let mut bytes = fs::read(&table).unwrap();
    let row = bytes.windows(8).position(|it| it == Place::of("7").0.to_le_bytes()).unwrap();
    bytes[row] ^= 1;
    fs::write(table, bytes).unwrap();
    keep(&engine, 7, 1);
    empty(engine);
    let left = ids_in(folder.path());
    assert!(left.contains(&7) && left.len() < 30, "{left:?}");
}

#[test]
#[should_panic(expected = "its neighbours stay")]
fn known_issue_erased_data_stays_in_a_block_that_is_kept_for_another_id() {
    let folder = tempfile::tempdir().unwrap();
    let engine = filled(folder.path(), 100);
    keep(&engine, 7, 1);
    empty(engine);
    assert_eq!(ids_in(folder.path()), [7], "its neighbours stay");
}

#[test]
fn a_kept_index_loses_the_members_of_other_ids_and_still_finds_its_own() {
    let folder = tempfile::tempdir().unwrap();
    let mut engine = open(&RealDisk(folder.path().into()));
    engine.sizes.segment = 100;
    let insert = |id: u32, member| (id.to_string(), Op::Insert(format!("{}{member:0100}", text(id)).into()));
    write(&engine, Kind::Set, (0..10).flat_map(|id| (0..1000).map(move |member: u32| insert(id, member))));
    assert!(engine.version().slices().any(|it| it.table.footer.segments.iter().any(|it| it.split.is_some())));
    let rows = |engine: &Engine, id| {
        exported(engine, Span { first: Place::of(id), last: Place::of(id) }.into()).ok()
    };
    let before = rows(&engine, "7");
    keep(&engine, 7, 1);
    empty(engine);
    assert_eq!(ids_in(folder.path()), [7]);
    let kept = open(&RealDisk(folder.path().join("kept/1")));
    assert!(!kept.version().slices().any(|it| it.table.is_damaged()), "a copy of a footer is spoilt");
    assert!(before.is_some() && rows(&kept, "7") == before && rows(&kept, "8").is_none());
}
