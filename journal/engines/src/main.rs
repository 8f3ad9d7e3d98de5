//! What two libraries spend on a store's work, through their public interfaces:
//!
//! ```text
//! cargo run --release -- rocks|rocks-tiered|fjall appends|load FOLDER
//! ```
//!
//! Each is given its best case: batches are sorted beforehand, untimed, and ingested as files.

use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

const FEEDS: u64 = 250_000;
const APPENDS_A_FOLD: usize = 260_000;
const FOLDS: u64 = 60;
const ENTRY_BYTES: usize = 32;
const KEEP: usize = 200;
const POSTS_A_FOLD: u64 = 25_000;
const POST_BYTES: usize = 2000;
const CACHE_BYTES: usize = 256 << 20;

type Batch = Vec<(Vec<u8>, Vec<u8>)>;

trait Engine {
    fn append(&self, fold: u64, batch: Batch);
    fn newest(&self, key: &[u8], count: usize) -> usize;
    fn put(&self, batch: Batch);
    fn get_many(&self, keys: &[Vec<u8>]) -> usize;
}

struct Rocks(rocksdb::DB, rocksdb::Options, PathBuf);

impl Rocks {
    fn open(folder: &Path, tiered: bool) -> Rocks {
        let (mut options, mut table) = (rocksdb::Options::default(), rocksdb::BlockBasedOptions::default());
        table.set_block_cache(&rocksdb::Cache::new_lru_cache(CACHE_BYTES));
        table.set_bloom_filter(10.0, false);
        options.set_block_based_table_factory(&table);
        options.create_if_missing(true);
        options.set_compression_type(rocksdb::DBCompressionType::None);
        if tiered {
            options.set_compaction_style(rocksdb::DBCompactionStyle::Universal);
            options.set_level_zero_file_num_compaction_trigger(12);
        }
        options.set_merge_operator_associative("feed", |_, old, operands| {
            let mut feed = old.unwrap_or_default().to_vec();
            operands.iter().for_each(|operand| feed.extend_from_slice(operand));
            feed.drain(..feed.len().saturating_sub(KEEP * ENTRY_BYTES));
            Some(feed)
        });
        Rocks(rocksdb::DB::open(&options, folder).unwrap(), options, folder.join("ingested"))
    }

    fn ingest(&self, batch: Batch, merge: bool) {
        let mut writer = rocksdb::SstFileWriter::create(&self.1);
        writer.open(&self.2).unwrap();
        for (key, value) in batch {
            if merge { writer.merge(key, value) } else { writer.put(key, value) }.unwrap();
        }
        writer.finish().unwrap();
        let mut options = rocksdb::IngestExternalFileOptions::default();
        options.set_move_files(true);
        self.0.ingest_external_file_opts(&options, vec![&self.2]).unwrap();
    }
}

impl Engine for Rocks {
    fn append(&self, _fold: u64, batch: Batch) {
        self.ingest(batch, true);
    }

    fn newest(&self, key: &[u8], count: usize) -> usize {
        self.0.get_pinned(key).unwrap().map_or(0, |feed| count.min(feed.len() / ENTRY_BYTES))
    }

    fn put(&self, batch: Batch) {
        self.ingest(batch, false);
    }

    fn get_many(&self, keys: &[Vec<u8>]) -> usize {
        self.0.multi_get(keys).into_iter().flatten().flatten().count()
    }
}

/// It has no merge operands, so a fold's appends to a feed are a row. Nothing is trimmed.
struct Fjall(#[allow(dead_code)] fjall::Database, fjall::Keyspace);

impl Fjall {
    fn open(folder: &Path) -> Fjall {
        let database = fjall::Database::builder(folder).cache_size(CACHE_BYTES as u64).open().unwrap();
        let options = || {
            let plain = fjall::config::CompressionPolicy::all(fjall::CompressionType::None);
            fjall::KeyspaceCreateOptions::default().data_block_compression_policy(plain)
        };
        let keyspace = database.keyspace("rows", options).unwrap();
        Fjall(database, keyspace)
    }
}

impl Engine for Fjall {
    fn append(&self, fold: u64, mut batch: Batch) {
        batch.iter_mut().for_each(|(key, _)| key.extend((!fold).to_be_bytes()));
        self.put(batch);
    }

    fn newest(&self, key: &[u8], count: usize) -> usize {
        self.1.prefix(key).take(count).map(|row| row.value().unwrap().len() / ENTRY_BYTES).sum()
    }

    fn put(&self, batch: Batch) {
        let mut ingestion = self.1.start_ingestion().unwrap();
        batch.into_iter().for_each(|(key, value)| ingestion.write(key, value).unwrap());
        ingestion.finish().unwrap();
    }

    fn get_many(&self, keys: &[Vec<u8>]) -> usize {
        keys.iter().filter_map(|key| self.1.get(key).unwrap()).count()
    }
}

fn mix(number: u64) -> u64 {
    let number = (number ^ number >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (number ^ number >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

fn key(id: u64) -> Vec<u8> {
    [&mix(id).to_be_bytes()[..], b"a family", format!("u{id:06}").as_bytes()].concat()
}

/// The process's microseconds of CPU, and the bytes that it has written and read.
fn usage() -> [f64; 3] {
    // SAFETY: all zeroes is a valid `rusage`, and the call writes only to it.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage
    };
    let micros = |time: libc::timeval| (time.tv_sec * 1_000_000 + time.tv_usec) as f64;
    [
        micros(usage.ru_utime) + micros(usage.ru_stime),
        usage.ru_oublock as f64 * 512.0,
        usage.ru_inblock as f64 * 512.0,
    ]
}

fn await_compaction(pause: Duration) {
    let mut last = 0.0;
    while usage()[0] - std::mem::replace(&mut last, usage()[0]) > pause.as_micros() as f64 / 100.0 {
        std::thread::sleep(pause);
    }
}

fn measure(label: &str, count: f64, work: impl FnOnce()) {
    let before = usage();
    work();
    let [cpu, written, read] = [0, 1, 2].map(|at| (usage()[at] - before[at]) / count);
    println!("{label:24} {cpu:8.2} µs {written:8.0} B written {read:8.0} B read");
}

fn evict(folder: &Path) {
    for path in std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            evict(&path);
        } else if let Ok(file) = std::fs::File::open(path) {
            // SAFETY: the descriptor is open, and no memory is passed.
            unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
        }
    }
}

fn appends(engine: &dyn Engine) {
    let batch = |fold: u64| {
        let mut keys = Vec::from_iter((0..APPENDS_A_FOLD as u64).map(|at| key(mix(fold << 32 | at) % FEEDS)));
        keys.sort_unstable();
        keys.chunk_by(|a, b| a == b)
            .map(|same| (same[0].clone(), vec![7; same.len() * ENTRY_BYTES]))
            .collect()
    };
    let batches: Vec<Batch> = (0..FOLDS).map(batch).collect();
    measure("an append", (FOLDS as usize * APPENDS_A_FOLD) as f64, || {
        for (fold, batch) in (0..).zip(batches) {
            engine.append(fold, batch);
            await_compaction(Duration::from_millis(200));
        }
    });
    measure("the newest 25", 5e4, || {
        (0..50_000).for_each(|at| assert!(engine.newest(&key(mix(at) % FEEDS), 25) > 0))
    });
}

fn load(engine: &dyn Engine, folder: &Path) {
    const FOLDS: u64 = 80;
    measure("a 2 KB post, of 4 GB", (FOLDS * POSTS_A_FOLD) as f64, || {
        for fold in 0..FOLDS {
            let posts = (0..POSTS_A_FOLD).map(|at| (key(fold * POSTS_A_FOLD + at), vec![7; POST_BYTES]));
            let mut batch: Batch = posts.collect();
            batch.sort_unstable();
            engine.put(batch);
            await_compaction(Duration::from_millis(100));
        }
    });
    let pages = |first: u64| {
        for page in first..first + 2000 {
            let keys = Vec::from_iter((0..20).map(|at| key(mix(page << 8 | at) % (FOLDS * POSTS_A_FOLD))));
            assert_eq!(engine.get_many(&keys), 20);
        }
    };
    pages(0);
    evict(folder);
    measure("20 posts from the disk", 2000.0, || pages(2000));
}

fn main() {
    let [_, name, work, folder] = &Vec::from_iter(std::env::args())[..] else { panic!("see the header") };
    let folder = Path::new(folder);
    let engine: Box<dyn Engine> = match name.as_str() {
        "fjall" => Box::new(Fjall::open(folder)),
        _ => Box::new(Rocks::open(folder, name == "rocks-tiered")),
    };
    if work == "appends" { appends(&*engine) } else { load(&*engine, folder) }
}
