//! What compaction frees, when it does, and what it writes to do so.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_lattice::{Kind, Op, Place, Span};
use hence_simnet::Random;
use hence_wire::Space;

use super::rows::{NEVER, get, hashes, open, put, write};
use crate::compaction::{self, Collector, Limits};
use crate::engine::{Engine, MemoryDisk, RealDisk, Rows};

/// A store that folds once a second, and compacts in between.
struct Rig {
    disk: MemoryDisk,
    engine: Engine,
    collector: Collector,
    capacity: u64,
    purge_after: Duration,
    node: u32,
    /// The length of every file that it has had, by number.
    files: BTreeMap<u64, u64>,
}

impl Rig {
    fn new(purge_after: Duration) -> Rig {
        let disk = MemoryDisk::default();
        let mut engine = open(&disk);
        engine.sizes.table = 128 << 10;
        let (collector, files) = Default::default();
        Rig { disk, engine, collector, capacity: u64::MAX, purge_after, node: 1, files }
    }

    fn space(&self) -> Space {
        Space { used: self.engine.version().file_bytes, capacity: self.capacity, is_blocked: false }
    }

    fn written(&self) -> u64 {
        self.files.values().sum()
    }

    /// Folds some ops, takes every step that is due, and returns the bytes that those wrote.
    fn second(&mut self, kind: Kind, ops: impl IntoIterator<Item = (String, Op)>) -> u64 {
        write(&self.engine, kind, ops);
        self.note_files();
        let before = self.written();
        loop {
            let limits = Limits::new(u64::MAX, self.purge_after, Some(self.space()), self.node);
            if !compaction::step(&self.engine, limits, &mut self.collector).unwrap() {
                return self.written() - before;
            }
            self.note_files();
        }
    }

    fn note_files(&mut self) {
        let version = self.engine.version();
        let tables = version.slices().map(|slice| &slice.table);
        let files = tables.flat_map(|table| table.blob_files.iter().chain([&table.file]));
        self.files.extend(files.map(|file| (file.number(), file.handle.length())));
    }

    fn load(&mut self, ids: usize, ids_a_fold: usize, bytes: usize) {
        for first in (0..ids).step_by(ids_a_fold) {
            self.second(Kind::Register, (first..first + ids_a_fold).map(|id| put(id, "value", bytes)));
        }
    }

    /// Lets time pass with no writes, and returns what compaction wrote in each second.
    fn idle(&mut self, seconds: u64) -> Vec<u64> {
        (0..seconds).map(|_| self.second(Kind::Register, [])).collect()
    }
}

fn delete(id: impl ToString) -> (String, Op) {
    (id.to_string(), Op::Assign(None))
}

const DAY: u64 = 200;

#[test]
fn overwrites_never_fill_a_disk_that_live_data_does_not() {
    for (bytes, live_percent) in [(500, 25), (500, 50), (500, 65), (3000, 25), (3000, 50), (3000, 65)] {
        let (mut rig, mut random, ids) = (Rig::new(NEVER), Random::new(1), 6_000_000 / bytes);
        rig.load(ids, ids / 100, bytes);
        rig.capacity = rig.space().used * 100 / live_percent;
        let (before, mut fullest) = (rig.written(), 0f64);
        for _ in 0..400 {
            rig.second(Kind::Register, (0..ids / 200).map(|_| put(random.below(ids), "value", bytes)));
            fullest = fullest.max(rig.space().share());
        }
        let amplification = (rig.written() - before) as f64 / 12e6;
        println!(
            "{bytes} bytes, {live_percent}% live: at most {fullest:.2} full, {amplification:.1} written"
        );
        assert!(fullest < Space::FULL);
        // The less room there is, the less is freed by each rewrite. Blobs miss the goal of 15.
        let limit = match (live_percent, bytes) {
            (..=50, _) => 8.0,
            (_, 500) => 15.0,
            _ => 20.0,
        };
        assert!(amplification < limit);
    }
}

#[test]
fn steps_give_way_to_requests_only_while_the_disk_has_room() {
    let mut rig = Rig::new(NEVER);
    rig.load(100, 100, 500);
    for (used_percent, is_delayed) in [(25, true), (50, true), (60, false), (80, false)] {
        rig.capacity = rig.space().used * 100 / used_percent;
        let limits = Limits::new(u64::MAX, NEVER, Some(rig.space()), rig.node);
        assert_eq!(limits.max_delay(&rig.engine) > Duration::ZERO, is_delayed, "{used_percent}% full");
    }
}

/// The mean and the most runs of a store that folds half a table every `period` seconds, on a machine so full that each step is
/// delayed for as long as the budget allows. Merging a table takes half a second of work.
fn runs_on_a_full_machine(period: f64) -> (usize, usize) {
    const FOLDS: usize = 300;
    const HISTORY_SECONDS: f64 = 40.0;
    let (mut rig, mut now, mut counts) = (Rig::new(NEVER), 0.0, Vec::new());
    for fold in 0..FOLDS {
        write(&rig.engine, Kind::Register, (0..125).map(|id| put(125 * fold + id, "value", 500)));
        rig.note_files();
        counts.push(rig.engine.version().runs.len());
        let oldest_needed = rig.engine.version().folds.saturating_sub((HISTORY_SECONDS / period) as u64);
        let (limits, next_fold) =
            (Limits::new(oldest_needed, NEVER, None, rig.node), period * (fold + 1) as f64);
        while now < next_fold {
            let (delay, before) = (limits.max_delay(&rig.engine).as_secs_f64(), rig.written());
            let has_worked = compaction::step(&rig.engine, limits, &mut rig.collector).unwrap();
            rig.note_files();
            let work = 0.5 * (rig.written() - before) as f64 / rig.engine.sizes.table as f64;
            now = if has_worked { now + work.max(2.0 * (delay * work).sqrt()) } else { next_fold };
        }
    }
    (counts.iter().sum::<usize>() / FOLDS, counts.into_iter().max().unwrap())
}

#[test]
fn merges_that_give_way_all_they_may_keep_up_with_a_steady_load() {
    for period in [20.0, 5.0] {
        let (mean, most) = runs_on_a_full_machine(period);
        println!("with a fold every {period} s there are {mean} runs, and at most {most}");
        // At 24 no step is delayed any more, and at 48 folds would wait.
        assert!(most < 30);
    }
}

#[test]
fn a_full_disk_frees_one_large_key_that_is_deleted() {
    for (bytes, is_oldest) in [(1000, false), (1000, true), (20_000, false), (20_000, true)] {
        let mut rig = Rig::new(NEVER);
        let fields = |json: Option<String>| {
            (0..1_000_000 / bytes).map(move |field| {
                let value = json.as_deref().map(Into::into);
                ("large".to_string(), Op::AssignField(field.to_string().as_str().into(), value))
            })
        };
        let large = fields(Some(format!("\"{}\"", " ".repeat(bytes))));
        rig.second(Kind::Map, large.clone().filter(|_| is_oldest));
        rig.load(8000, 200, 500);
        rig.second(Kind::Map, large.filter(|_| !is_oldest));
        let before = rig.space().used;
        rig.capacity = before * 5 / 4;
        rig.second(Kind::Map, fields(None));
        rig.idle(3);
        assert!(rig.space().used < before - 900_000, "{:?} of {before} with {bytes}", rig.space());
    }
}

#[test]
fn files_of_large_values_are_joined_whatever_a_fold_brings() {
    for ids_a_fold in [1, 2, 5, 20, 50] {
        let mut rig = Rig::new(NEVER);
        rig.load(1500, ids_a_fold, 3000);
        let (files, used) = (rig.engine.version().blob_usage().len() as u64, rig.space().used);
        let amplification = rig.written() as f64 / used as f64;
        println!("{ids_a_fold} a fold: {files} files, {amplification:.1} written");
        assert!(files < 4 * used / rig.engine.sizes.table && amplification < 4.0);
    }
}

#[test]
fn joining_small_files_that_span_every_place_takes_little_room() {
    let mut rig = Rig::new(Duration::from_secs(DAY));
    // As after an import, nothing has been merged.
    (0..200).for_each(|fold| {
        write(&rig.engine, Kind::Register, (0..8).map(|id| put(8 * fold + id, "value", 3000)))
    });
    let (before, mut most) = (rig.space().used, 0);
    let limits = Limits::new(u64::MAX, rig.purge_after, None, rig.node);
    while compaction::step(&rig.engine, limits, &mut rig.collector).unwrap() {
        most = most.max(rig.space().used);
    }
    assert!(most > 0 && most < before * 5 / 4, "{before} bytes grew to {most}");
}

#[test]
fn a_purge_rewrites_only_where_something_has_died() {
    for bytes in [500, 3000] {
        let mut rig = Rig::new(Duration::from_secs(DAY));
        rig.second(Kind::Register, [put("key", "secret", bytes)]);
        rig.load(10_000_000 / bytes, 100, bytes);
        rig.second(Kind::Counter, [("count".into(), Op::Add(hence_lattice::Count(1)))]);
        rig.second(Kind::Counter, [("count".into(), Op::Add(hence_lattice::Count(1)))]);
        let quiet: u64 = rig.idle(DAY).iter().sum();
        rig.second(Kind::Register, [delete("key")]);
        let purged: u64 = rig.idle(DAY).iter().sum();
        println!("{bytes} bytes: {quiet} written with nothing deleted, and {purged} after one delete");
        assert!(!rig.disk.holds(b"secret"));
        assert!(quiet < 200_000 && purged < 2_000_000);
    }
}

/// A store of 2,000 large values, in which every file of blobs has one that says `old`, and is about to be overwritten.
fn with_old_values() -> (Rig, Vec<(String, Op)>) {
    let mut rig = Rig::new(Duration::from_secs(DAY));
    let values =
        |first| (first..first + 100).map(|id| put(id, if id % 20 == 0 { "old" } else { "kept" }, 3000));
    (0..2000).step_by(100).for_each(|first| _ = rig.second(Kind::Register, values(first)));
    rig.idle(DAY);
    (rig, (0..2000).step_by(20).map(|id| put(id, "new", 3000)).collect())
}

#[track_caller]
fn assert_has(rows: Rows, text_of_a_twentieth: &str) {
    for id in 0..2000 {
        let text = if id % 20 == 0 { text_of_a_twentieth } else { "kept" };
        assert_eq!(get(rows.clone(), id).unwrap().as_deref(), Some(text));
    }
}

#[test]
fn overwritten_large_values_are_erased_where_they_lie_and_their_files_rewritten_only_after_a_restart() {
    for restarts in [false, true] {
        let (mut rig, overwrites) = with_old_values();
        let (size, mut written) = (rig.space().used, rig.second(Kind::Register, overwrites));
        for _ in 0..DAY {
            rig.collector = if restarts { Collector::default() } else { std::mem::take(&mut rig.collector) };
            written += rig.idle(1)[0];
        }
        println!("a purge wrote {written} bytes in a store of {size}");
        assert!(!rig.disk.holds(b"old"));
        assert!(if restarts { written > size / 2 } else { written < size / 10 });
        assert_has(open(&rig.disk.fork()).version().rows(), "new");

        // The same files add up again, with what has been erased.
        rig.second(Kind::Register, [put(1, "other", 3000)]);
        assert!(rig.idle(DAY).iter().sum::<u64>() < size / 10);
    }
}

#[test]
fn a_real_disk_erases_a_value_between_live_ones_unless_its_file_has_another_name() {
    for is_linked in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let (engine, mut collector) = (open(&RealDisk(folder.path().into())), Collector::default());
        let text = |id| if id == 7 { "secret" } else { "kept" };
        write(&engine, Kind::Register, (0..20).map(|id| put(id, text(id), 9001)));
        let name = format!("{:08}.data", engine.version().blob_usage().into_keys().next().unwrap());
        let (blobs, link) = (folder.path().join("rows-1").join(&name), folder.path().join(name));
        let reader = std::fs::File::open(&blobs).unwrap();
        is_linked.then(|| std::fs::hard_link(&blobs, link).unwrap());
        for second in 0..10 {
            write(&engine, Kind::Register, (second == 0).then(|| delete(7)));
            let limits = Limits::new(u64::MAX, Duration::from_secs(8), None, 1);
            while compaction::step(&engine, limits, &mut collector).unwrap() {}
        }
        let has_secret = std::io::read_to_string(reader).unwrap().contains("secret");
        let is_in_use =
            engine.version().blob_usage().keys().any(|number| blobs.ends_with(format!("{number:08}.data")));
        assert_eq!((has_secret, is_in_use), (is_linked, !is_linked));
        assert!((0..20).all(|id| get(engine.version().rows(), id).unwrap().as_deref() == (id != 7).then_some("kept")));
    }
}

#[test]
fn no_value_is_erased_while_an_earlier_snapshot_can_read_it() {
    let (mut rig, overwrites) = with_old_values();
    let (size, earlier) = (rig.space().used, rig.engine.version().rows());
    let mut written = rig.second(Kind::Register, overwrites);
    let is_waiting = |rig: &Rig| !rig.engine.version().purge.blob_files.is_empty();
    while !is_waiting(&rig) {
        written += rig.idle(1)[0];
    }
    written += rig.idle(DAY / 10).iter().sum::<u64>();
    assert_has(earlier, "old");
    written += rig.idle(1)[0];
    assert!(!rig.disk.holds(b"old") && written < size / 10);
    assert_has(rig.engine.version().rows(), "new");
}

#[test]
fn adding_to_a_set_or_a_map_is_no_death_but_removing_and_overwriting_are() {
    let field = |name: &str, json: Option<&str>| Op::AssignField(name.into(), json.map(Into::into));
    let deaths = [
        (Kind::Set, "secret", Op::Remove("secret".into())),
        (Kind::Map, "secret", field("secret", None)),
        (Kind::Map, "1234567", field("secret", Some("7654321"))),
    ];
    // The elements are in the head, or have moved out of it, or never were there.
    for (before, after) in [(1, 1), (1, 100), (100, 1)] {
        for (kind, dead, death) in deaths.clone() {
            let mut rig = Rig::new(Duration::from_secs(DAY));
            let add = |name: &str, json| {
                let op = if kind == Kind::Set { Op::Insert(name.into()) } else { field(name, Some(json)) };
                ("key".to_string(), op)
            };
            let others = |from, count| (from..from + count).map(|it: u32| add(&format!("{it:60}"), "0"));
            rig.second(kind, others(0, before).chain([add("secret", "1234567")]));
            rig.second(kind, others(before, after));
            let written: u64 = rig.idle(DAY).iter().sum();
            assert!(written == 0 || after > 1, "{written} bytes for a {kind:?} of {before}");
            assert!(rig.disk.holds(dead.as_bytes()));
            rig.second(kind, [("key".into(), death)]);
            rig.second(kind, others(1000, after));
            rig.idle(DAY - 1);
            assert!(!rig.disk.holds(dead.as_bytes()), "{dead} in a {kind:?} of {before} and {after}");
        }
    }
}

#[test]
fn purges_are_spread_over_time_and_stores_take_turns() {
    let busiest_second = |node| {
        let mut rig = Rig { node, ..Rig::new(Duration::from_secs(DAY)) };
        rig.load(10_000, 1000, 500);
        let before = rig.written();
        let mut delete_some =
            |second| rig.second(Kind::Register, (0..4).map(|id| delete(4 * second + id))) as f64 / 5e6;
        let seconds = Vec::from_iter((0..2 * DAY).map(&mut delete_some));
        let most = seconds.iter().copied().fold(0.0, f64::max);
        println!("{most:.2} in one second, and {:.1} a day", (rig.written() - before) as f64 / 1e7);
        assert!(most < 0.3);
        seconds.iter().map(|&share| share > 0.02).collect::<Vec<_>>()
    };
    let [a, b, c] = [1, 2, 3].map(busiest_second);
    let together = (0..a.len()).filter(|&at| a[at] && b[at] && c[at]).count();
    assert!(4 * together < a.iter().filter(|&&is_busy| is_busy).count(), "{together} seconds");
}

#[test]
fn whatever_dies_whenever_it_does_leaves_the_disk_in_time() {
    const PURGE_AFTER: u64 = 40;
    for seed in 0..6 {
        let mut random = Random::new(seed);
        let mut rig = Rig { node: seed as u32, ..Rig::new(Duration::from_secs(PURGE_AFTER)) };
        rig.engine.sizes.table = random.pick(&[6000, 32 << 10]);
        let (mut live, mut dead) = (BTreeMap::<usize, String>::new(), BTreeMap::<u64, Vec<String>>::new());
        for second in 0..200 {
            let mut ops = BTreeMap::new();
            for _ in 0..if second < 10 { 50 } else { random.pick(&[0, 0, 0, 1, 3]) } {
                let (id, text) = (random.below(400), format!("<{second}/{}>", ops.len()));
                if ops.contains_key(&id) {
                    continue;
                }
                dead.entry(second).or_default().extend(live.remove(&id));
                if random.one_in(4) {
                    ops.insert(id, delete(id));
                } else {
                    ops.insert(id, put(id, &text, random.pick(&[10, 300, 3000])));
                    live.insert(id, text);
                }
            }
            if random.one_in(30) {
                let id = random.below(400);
                let place = Place::of(&id.to_string());
                rig.engine
                    .commit(|version| version.remove(&Span { first: place, last: place }.into()))
                    .unwrap();
                dead.entry(second).or_default().extend(live.remove(&id).filter(|_| !ops.contains_key(&id)));
                ops.remove(&id);
            }
            if random.one_in(20) {
                let sizes = rig.engine.sizes;
                rig = Rig {
                    engine: {
                        drop(rig.engine);
                        open(&rig.disk)
                    },
                    collector: Collector::default(),
                    ..rig
                };
                rig.engine.sizes = sizes;
            }
            rig.second(Kind::Register, ops.into_values());
            for text in
                second.checked_sub(PURGE_AFTER).and_then(|then| dead.remove(&then)).unwrap_or_default()
            {
                assert!(!rig.disk.holds(text.as_bytes()), "seed {seed}: {text} at {second}");
            }
        }
        assert!(
            live.iter()
                .all(|(id, text)| get(rig.engine.version().rows(), id).unwrap().as_ref() == Some(text))
        );
    }
}

/// The limit on open files is the whole process's, so this runs itself again under a low one.
#[test]
fn a_store_may_have_more_files_than_it_may_open() {
    const LIMIT: u64 = 64;
    if hence_disk::open_file_limit() > LIMIT {
        let name = std::thread::current().name().unwrap().to_string();
        let mut command = std::process::Command::new("sh");
        command.arg("-c").arg(format!("ulimit -n {LIMIT} && exec \"$0\" --exact {name}"));
        let output = command.arg(std::env::current_exe().unwrap()).output().unwrap();
        let [said, complaint] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
        return assert!(said.contains("1 passed"), "{said}{complaint}");
    }
    let folder = tempfile::tempdir().unwrap();
    let disk = RealDisk(folder.path().into());
    let mut engine = open(&disk);
    engine.sizes.table = 8 << 10;
    write(&engine, Kind::Register, (0..100).map(|id| put(id, &id.to_string(), 9000)));
    drop(engine);
    let engine = open(&disk);
    assert!((0..100).all(|id| get(engine.version().rows(), id).unwrap() == Some(id.to_string())));
    assert_eq!(engine.version().blob_usage().len(), 100);
    let mappings = std::fs::read_to_string("/proc/self/maps").unwrap().matches(".data").count();
    assert!(mappings as u64 <= LIMIT, "{mappings} mappings");
}

/// Compacts for a day, on a disk that is four fifths full.
fn purge_with_little_room(engine: &Engine, volume: &hence_disk::Volume) {
    volume.resize(volume.used() * 5 / 4);
    let (limits, mut collector) =
        (Limits::new(u64::MAX, Duration::from_secs(DAY), None, 0), Collector::default());
    for _ in 0..DAY {
        write(engine, Kind::Register, []);
        while compaction::step(engine, limits, &mut collector).is_ok_and(|has_worked| has_worked) {}
    }
}

/// One set is larger than the room that is left, and lies in enough runs to be due a merge.
#[test]
fn a_key_that_is_too_large_to_merge_does_not_stop_the_purging_of_others() {
    let volume = hence_disk::Volume::default();
    let disk = MemoryDisk::on(volume.clone());
    let mut engine = open(&disk);
    engine.sizes.table = 16 << 10;
    write(&engine, Kind::Register, (0..20).map(|id| put(id, "secret", 100)));
    for run in 0..8 {
        let insert = |member| ("large".into(), Op::Insert(format!("{run}/{member:0100}").into()));
        write(&engine, Kind::Set, (0..500).map(insert));
    }
    write(&engine, Kind::Register, (0..20).map(delete));
    purge_with_little_room(&engine, &volume);
    assert!(!disk.holds(b"secret"), "a deleted value stays on the disk");
}

/// Others are written, overwritten and deleted round it, and it loses members of its own. In the end there is room.
#[test]
fn a_key_that_was_passed_over_is_whole_and_is_purged_once_there_is_room() {
    let volume = hence_disk::Volume::default();
    let disk = MemoryDisk::on(volume.clone());
    let mut engine = open(&disk);
    engine.sizes.table = 16 << 10;
    let member = |run: u32, member: u32| format!("{run}/{member:0100}");
    for run in 0..8 {
        let members = (0..500).map(|it| ("large".into(), Op::Insert(member(run, it).into())));
        let neighbours = (0..20).map(|id| (format!("small {id}"), Op::Insert("secret".into())));
        write(&engine, Kind::Set, members.chain(neighbours));
        write(&engine, Kind::Register, (0..20).map(|id| put(id, "secret", 100)));
    }
    write(&engine, Kind::Set, [("large".into(), Op::Remove(member(3, 7).into()))]);
    write(&engine, Kind::Set, (0..20).map(|id| (format!("small {id}"), Op::Remove("secret".into()))));
    volume.resize(volume.used() * 5 / 4);
    let (limits, mut collector) =
        (Limits::new(u64::MAX, Duration::from_secs(DAY), None, 0), Collector::default());
    let mut pass_a_day = |day: u64| {
        for second in 0..DAY {
            write(&engine, Kind::Register, [put(second % 20, &format!("day {day}."), 100)]);
            let before = hashes(&engine);
            while compaction::step(&engine, limits, &mut collector).is_ok_and(|has_worked| has_worked) {}
            assert!(hashes(&engine) == before);
            assert!(engine.version().runs.len() < 36, "runs pile up at {second} of day {day}");
        }
    };
    (0..3).for_each(&mut pass_a_day);
    assert!(!disk.holds(b"secret") && !disk.holds(b"day 0."));
    volume.resize(volume.used() * 4);
    pass_a_day(3);
    assert!(engine.version().merges.is_empty() && !disk.holds(member(3, 7).as_bytes()));
}

/// A file is freed only as a whole, and this one has all of the set.
#[test]
#[should_panic(expected = "a deleted value stays")]
fn known_issue_a_key_that_is_too_large_to_rewrite_keeps_deleted_data_in_its_file() {
    let volume = hence_disk::Volume::default();
    let disk = MemoryDisk::on(volume.clone());
    let mut engine = open(&disk);
    engine.sizes.table = 16 << 10;
    let members = (0..4000).map(|member| ("large".into(), Op::Insert(format!("{member:<100}").into())));
    write(&engine, Kind::Set, members.chain([("large".into(), Op::Insert("secret".into()))]));
    write(&engine, Kind::Set, [("large".into(), Op::Remove("secret".into()))]);
    purge_with_little_room(&engine, &volume);
    assert!(!disk.holds(b"secret"), "a deleted value stays on the disk");
}
