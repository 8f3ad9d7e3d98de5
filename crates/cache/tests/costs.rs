//! What large values cost a cache, in the kernel's memory and in work.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::Mutex;
use std::time::Duration;

use hence_cache::{Cache, Limits};
use hence_causal::{Stamp, Time, View};
use hence_lattice::{Change, Family, Key, Kind, Op, Order, Origin, Selector, Value};
use hence_wire::message::read::{Fill, Want};
use hence_wire::message::watch::Changes;

const START: Time = Time(1);
static TURN: Mutex<()> = Mutex::new(());

thread_local!(static ALLOCATIONS: Cell<usize> = const { Cell::new(0) });

#[global_allocator]
static ALLOCATOR: Counting = Counting;

struct Counting;

// SAFETY: it leaves all to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        // SAFETY: the caller's contract is the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        // SAFETY: likewise.
        unsafe { System.dealloc(memory, layout) }
    }
}

fn cache(bytes: usize) -> Cache {
    let mut cache = Cache::new(1);
    cache.limits = Limits { bytes, unread_changes: u8::MAX };
    cache.reset(START);
    cache
}

fn only(key: &Key, change: Change) -> Changes {
    Changes::from_iter([(key.clone(), change)])
}

fn fill(cache: &mut Cache, key: &Key, value: Value) {
    cache.expect(key);
    cache.fill(key, Some((Fill { value, since: START, through: START }, START)));
}

/// That of every cache in the process, so the tests take [turns](TURN).
fn shared_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssShmem:")).unwrap();
    line.split_whitespace().next().unwrap().parse::<usize>().unwrap() << 10
}

#[test]
fn the_kernel_gives_it_little_more_than_its_limit_whatever_the_sizes_of_values() {
    const LIMIT: usize = 64 << 20;
    let _turn = TURN.lock();
    for large in [66_000, 132_000, 270_000] {
        let (mut cache, family) = (cache(LIMIT), Family::new("app", "documents", Kind::Register));
        let values =
            [large, 5000, 5000].map(|bytes| Value::Register(Some("1".repeat(bytes).as_str().into())));
        for (number, value) in values.iter().cycle().enumerate().take(30 * LIMIT / large) {
            fill(&mut cache, &Key { family, id: number.to_string().into() }, value.clone());
        }
        assert!(shared_bytes() < LIMIT / 4 * 5, "{} with values of {large}", shared_bytes());
    }
}

#[test]
fn a_large_map_is_dropped_if_it_would_be_written_again_in_each_tick() {
    let _turn = TURN.lock();
    let key = Key { family: Family::new("app", "catalogue", Kind::Map), id: "all".into() };
    let put = |field: &str, bytes| Op::AssignField(field.into(), Some("1".repeat(bytes).as_str().into()));
    let is_kept = |bytes, pause: Duration| {
        let (mut cache, mut value) = (cache(64 << 20), Value::empty(Kind::Map));
        (0..10_000).for_each(|field| value.apply(&put(&field.to_string(), 50), &origin(START)));
        fill(&mut cache, &key, value);
        for time in (1..=20).map(|step| START + pause * step) {
            cache.advance(time, only(&key, Change::new(&put("offer", bytes), &origin(time))).iter());
        }
        cache.answers(&Want { key: key.clone(), selector: Selector::Size }, cache.frontier())
    };
    let (tick, second) = (Duration::from_millis(50), Duration::from_secs(1));
    assert_eq!([is_kept(5000, tick), is_kept(5000, second), is_kept(50, tick)], [false, true, true]);
}

/// The server's other apps wait meanwhile. To build a tree and drop it takes many times as long as to copy its bytes.
#[test]
fn a_large_collection_that_was_missed_is_received_cached_and_sent_on_without_being_taken_apart() {
    let _turn = TURN.lock();
    for kind in [Kind::Map, Kind::Set] {
        let key = Key { family: Family::new("app", "catalogue", kind), id: "all".into() };
        let add = |name: u32| match kind {
            Kind::Map => Op::AssignField(name.to_string().into(), Some("1".repeat(50).as_str().into())),
            _ => Op::Insert(name.to_string().into()),
        };
        let change = |name, time| only(&key, Change::new(&add(name), &origin(time)));
        let (mut cache, mut value) = (cache(256 << 20), Value::empty(kind));
        (0..200_000).for_each(|name| value.apply(&add(name), &origin(START)));
        let sent = postcard::to_stdvec(&value).unwrap();
        let want = Want { key: key.clone(), selector: Selector::Page { after: None, limit: 250_000 } };

        let before = ALLOCATIONS.get();
        // It changes while it is fetched, and again afterwards.
        cache.expect(&key);
        cache.advance(Time(2), change(200_000, Time(2)).iter());
        let fill = Fill { value: postcard::from_bytes(&sent).unwrap(), since: START, through: START };
        cache.fill(&key, Some((fill.clone(), START)));
        cache.advance(Time(3), change(200_001, Time(3)).iter());
        assert!(cache.answers(&want, Time(3)));
        let copy = postcard::to_stdvec(&cache.share(&want, Time(3)).unwrap().value).unwrap();
        let allocations = ALLOCATIONS.get() - before;
        assert!(allocations < 1000, "it took {allocations} allocations");

        (2..4).for_each(|time| value.apply(&add(199_998 + time as u32), &origin(Time(time))));
        let received: Value = postcard::from_bytes(&copy).unwrap();
        let selector = &want.selector;
        assert!(received.part(selector, &mut String::new()) == value.part(selector, &mut String::new()));
    }
}

#[test]
fn large_feeds_are_dropped_if_too_many_would_be_copied_in_each_tick() {
    let _turn = TURN.lock();
    let key =
        |id: usize| Key { family: Family::new("app", "threads", Kind::Feed), id: id.to_string().into() };
    // An entry that belongs below the top has its feed copied.
    let append = |bytes, order| Op::append(format!("\"{}\"", "a".repeat(bytes)).as_str().into(), 100, order);
    let kept_as = |order, capacity, feeds, bytes| {
        let (mut cache, mut value) = (cache(capacity), Value::empty(Kind::Feed));
        let Value::Feed(feed) = &mut value else { unreachable!() };
        feed.widen(100);
        value.apply(&append(bytes, order), &origin(START));
        (0..feeds).for_each(|id| fill(&mut cache, &key(id), value.clone()));
        for time in (1..=40).map(|tick| START + Duration::from_millis(25) * tick) {
            let change = |id| (key(id), Change::new(&append(1, order), &origin(time)));
            cache.advance(time, Changes::from_iter((0..feeds).map(change)).iter());
            (0..feeds).for_each(|id| _ = cache.share(&Want { key: key(id), selector: Selector::Size }, time));
        }
        cache.keys()
    };
    assert_eq!(kept_as(Order::Appended, 32 << 20, 10, 1_000_000), 10, "those on top are patches");
    let kept_in = |capacity, feeds, bytes| kept_as(Order::Ranked, capacity, feeds, bytes);
    let kept = |feeds, bytes| kept_in(32 << 20, feeds, bytes);
    assert_eq!([kept(1, 1_000_000), kept(200, 50_000)], [1, 200]);
    assert!(kept(10, 1_000_000) < 5);
    assert!(kept_in(512 << 20, 500, 200_000) < 250, "shorter feeds are copied without bound");
}

/// One record may have any number of ops on one element, and the element may be large.
#[test]
fn a_large_element_is_not_copied_for_each_op_of_a_change() {
    let _turn = TURN.lock();
    let origin = |time| Origin::new(Stamp::new(Time(time), 0), View::default());
    for kind in [Kind::Map, Kind::Set] {
        let key = Key { family: Family::new("app", "catalogue", kind), id: "all".into() };
        let put = |name: &str, digits| match kind {
            Kind::Map => Op::AssignField(name.into(), Some("1".repeat(digits).as_str().into())),
            _ => Op::Insert(name.into()),
        };
        // None of these inserts has seen another, so each member keeps them all.
        let (mut cache, mut value) = (cache(64 << 20), Value::empty(kind));
        for (time, name) in (2..2000).zip(["a", "b"].into_iter().cycle()) {
            value.apply(&put(name, 10_000), &origin(time));
        }
        fill(&mut cache, &key, value.clone());
        let mut change = Change::new(&put("c", 1), &origin(2000));
        (0..5000).for_each(|op| change.push(&put(["a", "b"][op % 2], 1), &origin(2000)));
        change.ops().for_each(|op| value.apply(op, &origin(2000)));

        let before = ALLOCATIONS.get();
        cache.advance(Time(2000), only(&key, change).iter());
        let allocations = ALLOCATIONS.get() - before;
        assert!(allocations < 1000, "a {kind:?} took {allocations} allocations");
        let want = Want { key, selector: Selector::Page { after: None, limit: 10 } };
        let elements = |value: &Value| match value {
            Value::Set(set) => format!("{:?}", Vec::from_iter(set.page(None, 10))),
            Value::Map(map) => format!("{:?}", Vec::from_iter(map.page(None, 10))),
            _ => unreachable!(),
        };
        assert!(elements(&cache.share(&want, Time(2000)).unwrap().value) == elements(&value));
    }
}

/// A store counts 8 bytes more for each entry, and gives 32 MiB at most.
#[test]
fn rule_400_a_feed_that_a_store_would_find_too_large_is_not_kept() {
    let _turn = TURN.lock();
    let key = Key { family: Family::new("app", "threads", Kind::Feed), id: "long".into() };
    for (entries, bytes, kept) in [(33_400, 1000, 0), (250_000, 127, 0), (26_000, 1000, 1)] {
        let newest = vec![hence_lattice::Json::from("1".repeat(bytes).as_str()); entries];
        let feed = hence_lattice::Feed::new(entries as u64, entries as u32, Default::default(), &newest);
        let mut cache = cache(2 << 30);
        fill(&mut cache, &key, Value::Feed(Box::new(feed)));
        assert_eq!(cache.keys(), kept, "{entries} entries");
    }
}

fn origin(time: Time) -> Origin {
    Origin::new(Stamp::new(time, 0), View::default())
}

#[test]
fn large_versions_are_dropped_if_they_would_be_written_again_in_each_tick() {
    let _turn = TURN.lock();
    let key = Key { family: Family::new("app", "drafts", Kind::Versions), id: "a".into() };
    let put = |bytes| Op::Revise("1".repeat(bytes).as_str().into());
    let is_kept = |bytes| {
        let (mut cache, mut value) = (cache(256 << 20), Value::empty(Kind::Versions));
        value.apply(&put(bytes), &origin(START));
        fill(&mut cache, &key, value);
        for time in (1..=20).map(|step| START + Duration::from_millis(10) * step) {
            cache.advance(time, only(&key, Change::new(&put(1), &origin(time))).iter());
        }
        cache.answers(&Want { key: key.clone(), selector: Selector::Whole }, cache.frontier())
    };
    assert_eq!([is_kept(1_000_000), is_kept(1000)], [false, true]);
}

#[test]
fn many_fills_of_one_map_do_not_each_go_through_a_bulk_put() {
    let _turn = TURN.lock();
    let (mut cache, time) = (cache(256 << 20), Time(2));
    let key = Key { family: Family::new("app", "prices", Kind::Map), id: "a".into() };
    let put = |field: u32| Op::AssignField(field.to_string().into(), Some("1".into()));
    let mut change = Change::new(&put(0), &origin(time));
    (1..10_000).for_each(|field| change.push(&put(field), &origin(time)));
    (0..200).for_each(|_| cache.expect(&key));
    cache.advance(time, only(&key, change).iter());
    let is_dear = |_: &u32| {
        let before = ALLOCATIONS.get();
        cache
            .fill(&key, Some((Fill { value: Value::empty(Kind::Map), since: START, through: START }, START)));
        ALLOCATIONS.get() - before > 20
    };
    let dear = (0..200).filter(is_dear).count();
    assert!((1..10).contains(&dear), "{dear} fills applied the change");
    assert!(cache.answers(&Want { key, selector: Selector::Size }, time));
}
