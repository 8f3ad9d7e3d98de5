//! Readers in other processes, frozen and killed in the middle of reads, while the writer reuses the
//! memory under them as fast as it can. No reader may ever see a torn or a wrong value.
//!
//! Key `k` changes at each time that is a multiple of its period, to text that depends on both.

#![allow(clippy::disallowed_methods, reason = "it runs real processes")]

use std::io::{BufRead, BufReader};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use hence_cache::{Cache, Limits, Reader, Region, RowHandle};
use hence_causal::{Stamp, Time, View};
use hence_lattice::{Change, Family, Json, Key, Kind, Op, Origin, Part, Selector, Value};
use hence_wire::message::read::Fill;
use hence_wire::message::watch::Changes;
use rustix::process::{Pid, Signal, kill_process};

const KEYS: u64 = 48;
const ROUNDS: usize = 150;
const IS_READER: &str = "HENCE_TEST_READER";

fn keys() -> Vec<Key> {
    let family = Family::new("app", "texts", Kind::Register);
    (0..KEYS).map(|k| Key { family, id: format!("key {k}").into() }).collect()
}

fn changed_at(k: u64, time: u64) -> u64 {
    time - time % (1 + k % 4)
}

/// A letter and how many of it.
fn truth(k: u64, time: u64) -> (u8, usize) {
    let time = changed_at(k, time);
    (b'a' + ((k + time) % 26) as u8, 1 + (k * 131 + time * 17) as usize % if k < 8 { 9000 } else { 40 })
}

fn json(k: u64, time: u64) -> Option<Json> {
    let (letter, length) = truth(k, time);
    Some(char::from(letter).to_string().repeat(length).as_str().into())
}

/// The body of a reader's process. Run as a test by itself, it does nothing.
#[test]
fn reader() {
    if std::env::var_os(IS_READER).is_none() {
        return;
    }
    let (mut reader, keys) =
        (Reader::new(Arc::new(Region::receive(std::io::stdin().as_fd()).unwrap())), keys());
    let (parent, mut hits) = (rustix::process::getppid(), 0);
    let mut row_handles = vec![(RowHandle::default(), 0); keys.len()];
    while rustix::process::getppid() == parent {
        for (k, key) in (0..).zip(&keys).cycle().take(10_000) {
            let snapshot = (reader.frontier().0 + 1).saturating_sub(fastrand::u64(..4));
            let name = (key.tag(), key.family, key.id.as_str());
            let (row_handle, then) = &mut row_handles[k as usize];
            if snapshot >= *then && reader.are_current([*row_handle], Time(snapshot)) {
                assert_eq!(changed_at(k, snapshot), changed_at(k, *then), "key {k} changed under a bookmark");
            } else if let Some(found) = reader.find_unchanged(name, Time(snapshot), Time(snapshot)) {
                (*row_handle, *then) = (found, snapshot);
            }
            let Some(hit) = reader.find(name, Time(snapshot), &Selector::Whole) else { continue };
            let Part::Json(text) = reader.part(hit, &Selector::Whole) else { panic!("key {k} is absent") };
            let (letter, length) = truth(k, snapshot);
            let is_right =
                text.len() == length && !text.bytes().fold(false, |bad, byte| bad | (byte != letter));
            assert!(is_right, "key {k} at {snapshot} is {text}");
            hits += 1;
            if hits == 1000 {
                println!("\nreading");
            }
        }
    }
}

fn start_reader(region: &Region) -> Child {
    let (ours, theirs) = UnixStream::pair().unwrap();
    region.send(ours.as_fd()).unwrap();
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", "reader", "--nocapture"]).env(IS_READER, "1");
    let mut child = command.stdin(OwnedFd::from(theirs)).stdout(Stdio::piped()).spawn().unwrap();
    let output = BufReader::new(child.stdout.as_mut().unwrap());
    assert!(output.lines().any(|line| line.unwrap() == "reading"), "a reader failed");
    child
}

fn tick(cache: &mut Cache, keys: &[Key], time: u64) {
    let origin = Origin::new(Stamp::new(Time(time), 0), View::default());
    let changed = (0..).zip(keys).filter(|(k, key)| changed_at(*k, time) == time && cache.watches(key.tag()));
    let changes: Changes =
        changed.map(|(k, key)| (key.clone(), Change::new(&Op::Assign(json(k, time)), &origin))).collect();
    cache.advance(Time(time), changes.iter());
    if time.is_multiple_of(500) {
        cache.reset(Time(time));
    }
    for (k, key) in (0..).zip(keys) {
        if !cache.watches(key.tag()) {
            let (value, since) = (Value::Register(json(k, time)), Time(changed_at(k, time)));
            cache.expect(key);
            cache.fill(key, Some((Fill { value, since, through: Time(time) }, Time(time))));
        }
    }
    cache.take_dropped();
}

#[test]
fn readers_that_are_frozen_and_killed_never_see_a_wrong_value() {
    let (region, keys) = (Arc::new(Region::create(1, 2).unwrap()), keys());
    let mut cache = Cache::default();
    cache.limits = Limits { bytes: 64 << 10, unread_changes: 20 };
    cache.add_region(0, region.clone());
    cache.add_family(0, keys[0].family);
    std::thread::scope(|scope| {
        let tormentor = scope.spawn(|| {
            let kill = |mut reader: Child| {
                reader.kill().unwrap();
                assert_eq!(reader.wait().unwrap().signal(), Some(Signal::KILL.as_raw()), "a reader failed");
            };
            let mut readers: Vec<_> = (0..3).map(|_| start_reader(&region)).collect();
            for round in 0..ROUNDS {
                for signal in [Signal::STOP, Signal::CONT] {
                    readers.iter().for_each(|reader| kill_process(Pid::from_child(reader), signal).unwrap());
                    std::thread::sleep(Duration::from_millis(3));
                }
                if round % 10 == 0 {
                    kill(readers.remove(0));
                    readers.push(start_reader(&region));
                }
            }
            readers.into_iter().for_each(kill);
        });
        (1..).take_while(|_| !tormentor.is_finished()).for_each(|time| tick(&mut cache, &keys, time));
    });
}

#[test]
fn a_reader_cannot_write_or_resize_what_it_is_handed() {
    use rustix::{fs, mm, net};
    let (ours, theirs) = UnixStream::pair().unwrap();
    Region::create(1, 2).unwrap().send(ours.as_fd()).unwrap();
    let mut space = [std::mem::MaybeUninit::uninit(); 64];
    let mut ancillary = net::RecvAncillaryBuffer::new(&mut space);
    net::recvmsg(
        &theirs,
        &mut [std::io::IoSliceMut::new(&mut [0])],
        &mut ancillary,
        net::RecvFlags::CMSG_CLOEXEC,
    )
    .unwrap();
    let Some(net::RecvAncillaryMessage::ScmRights(files)) = ancillary.drain().next() else {
        panic!("no files")
    };
    let files: Vec<OwnedFd> = files.collect();
    assert!(files.iter().all(|file| fs::ftruncate(file, 0).is_err()));
    assert!(rustix::io::write(&files[0], b"x").is_err());
    assert!(
        fs::fallocate(&files[0], fs::FallocateFlags::PUNCH_HOLE | fs::FallocateFlags::KEEP_SIZE, 0, 4096)
            .is_err()
    );
    // SAFETY: the kernel would pick an address that is not in use.
    let mapped = unsafe {
        mm::mmap(std::ptr::null_mut(), 4096, mm::ProtFlags::WRITE, mm::MapFlags::SHARED, &files[0], 0)
    };
    assert!(mapped.is_err());
}
