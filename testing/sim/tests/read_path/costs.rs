//! Reads and writes that are legal, and must neither fail nor keep a shared thread for long.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use hence_lattice::{Count, Key, Kind, Op, Place, Selector, Value, Write};
use hence_simnet::Fate;
use hence_wire::map::Role;
use hence_wire::message::read::{Read, Unable};
use hence_wire::{Message, codec};

use crate::cluster::{Cluster, key};

/// The CPU time of this thread, which runs the whole cluster. Tests only compare two of these, a long way apart.
fn cost(work: impl FnOnce()) -> Duration {
    let used =
        || Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime)).unwrap();
    let before = used();
    work();
    used() - before
}

/// Two words of each id cancel a part of XXH3's public key, so they are only added up. They may have a constant sum.
fn id(number: u32, collides: bool) -> String {
    let digits = [number % 60, number / 60 % 60, number / 3600];
    let spell =
        |code: &dyn Fn(u8) -> u8| String::from_iter(digits.map(|digit| char::from(code(digit as u8))));
    let (up, down) = (spell(&|digit| 48 + digit), spell(&|digit| if collides { 122 - digit } else { 100 }));
    let pad = |length| "a".repeat(length);
    format!("{}{up}\u{43417}\u{6c0}{}{down}\u{1df3}g\x1f{}", pad(16), pad(55), pad(160))
}

#[test]
fn ids_that_share_a_place_cost_about_as_much_as_others() {
    assert_eq!(Place::of(&id(1, true)), Place::of(&id(12_345, true)));
    let [plain, chosen] = [false, true].map(|collides| {
        let mut cluster = Cluster::found(1, &[("likes", Kind::Counter)]);
        let keys =
            Vec::from_iter((0..20_000).map(|number| key("likes", Kind::Counter, &id(number, collides))));
        let wants = Vec::from_iter(keys.iter().map(|key| (key, Selector::Whole)));
        let ids = keys.iter().map(|key| key.id.clone()).collect();
        cluster.read(&wants[..1]).unwrap();
        cost(|| {
            cluster.submit(vec![Write { family: keys[0].family, op: Op::Add(Count(1)), ids }]);
            cluster.world.run_for(Duration::from_millis(200));
            assert!(
                cluster.read(&wants).unwrap().iter().all(|value| *value == Some(Value::Counter(Count(1))))
            );
        })
    });
    assert!(chosen < 10 * plain, "{chosen:?} against {plain:?}");
}

#[test]
fn a_long_read_is_fetched_in_pieces() {
    let mut cluster = Cluster::found(1, &[("likes", Kind::Counter)]);
    let keys = Vec::from_iter((0..50_000).map(|number| key("likes", Kind::Counter, &number.to_string())));
    cluster.write(vec![(keys[49_999].clone(), Op::Add(Count(1)))]);
    cluster.world.run_for(Duration::from_millis(200));
    let longest = Rc::new(Cell::new(0));
    let seen = longest.clone();
    cluster.world.set_filter(move |envelope| {
        if let Message::Read(Read::Get { query, .. }) = envelope.message {
            seen.set(seen.get().max(query.wants.len()));
        }
        Fate::Deliver
    });
    let values = cluster.read(&Vec::from_iter(keys.iter().map(|key| (key, Selector::Whole)))).unwrap();
    assert_eq!(values.iter().flatten().count(), keys.len());
    assert_eq!(values[49_999], Some(Value::Counter(Count(1))));
    assert!(longest.get() < 5000, "{longest:?}");
}

#[test]
fn a_long_read_that_is_over_cancels_its_other_gets() {
    let mut cluster = Cluster::found(1, &[("likes", Kind::Counter)]);
    let keys = Vec::from_iter((0..2000).map(|number| key("likes", Kind::Counter, &number.to_string())));
    let (unanswered, mut silent) = (Rc::new(Cell::new(0)), None);
    let seen = unanswered.clone();
    cluster.world.set_filter(move |envelope| {
        match envelope.message {
            Message::Read(Read::Get { .. }) if *silent.get_or_insert(envelope.to) == envelope.to => {
                seen.update(|count| count + 1)
            }
            Message::Read(Read::Cancel(_)) if silent == Some(envelope.to) => seen.update(|count| count - 1),
            Message::Read(Read::Got { .. }) if silent == Some(envelope.from) => return Fate::Hold,
            _ => {}
        }
        Fate::Deliver
    });
    cluster.read(&Vec::from_iter(keys.iter().map(|key| (key, Selector::Whole)))).unwrap();
    cluster.world.run_for(Duration::from_millis(10));
    assert_eq!(unanswered.get(), 0);
}

#[test]
fn many_parts_of_one_set_cost_about_as_much_as_of_many() {
    let [many, one] = [200, 1].map(|sets| {
        let mut cluster = Cluster::found(1, &[("names", Kind::Set)]);
        let set = |number: u32| key("names", Kind::Set, &(number % sets).to_string());
        let name = |number: u32| format!("{number:05}").into();
        cluster.write((0..20_000).map(|number| (set(number), Op::Insert(name(number)))).collect());
        cluster.world.run_for(Duration::from_millis(200));
        let page = |number| (set(number), Selector::Page { after: Some(name(number)), limit: 1 });
        let pages: Vec<(Key, Selector)> = (0..20_000).step_by(7).map(page).collect();
        let wants = Vec::from_iter(pages.iter().map(|(key, selector)| (key, selector.clone())));
        cost(|| assert_eq!(cluster.read(&wants).unwrap().iter().flatten().count(), wants.len()))
    });
    assert!(one < 10 * many, "{one:?} against {many:?}");
}

#[test]
fn a_read_that_finds_too_much_for_one_answer_is_cut_short_and_does_not_fail() {
    let mut cluster = Cluster::found(1, &[("pages", Kind::Register)]);
    let keys = Vec::from_iter((0..70).map(|number| key("pages", Kind::Register, &number.to_string())));
    let (family, op) = (keys[0].family, Op::Assign(Some("1".repeat(1 << 20).as_str().into())));
    cluster.submit(vec![Write { family, op, ids: keys.iter().map(|key| key.id.clone()).collect() }]);
    cluster.world.run_for(Duration::from_millis(200));
    let mut wants = Vec::from_iter(keys.iter().map(|key| (key, Selector::Whole)));
    cluster.world.set_filter(|envelope| {
        let is_huge = matches!(envelope.message, Message::Miss(_)) && codec::size(envelope.message) > 8 << 20;
        assert!(!is_huge, "an executor would take its server for frozen while that message arrived");
        Fate::Deliver
    });
    while !wants.is_empty() {
        let (before, mut values) = (wants.len(), cluster.read(&wants).unwrap().into_iter());
        wants.retain(|_| values.next().unwrap().is_none());
        assert!((1..=60).contains(&(before - wants.len())), "{} of {before} are left", wants.len());
    }
}

#[test]
fn so_is_one_that_has_had_only_some_of_its_large_values_in_time() {
    let mut cluster = Cluster::found(1, &[("pages", Kind::Register)]);
    let keys = Vec::from_iter((0..200).map(|number| key("pages", Kind::Register, &number.to_string())));
    let (family, op) = (keys[0].family, Op::Assign(Some("1".repeat(1 << 20).as_str().into())));
    cluster.submit(vec![Write { family, op, ids: keys.iter().map(|key| key.id.clone()).collect() }]);
    cluster.world.run_for(Duration::from_millis(200));
    let mut has_deferred = false;
    cluster.world.set_filter(move |envelope| {
        let Message::Read(Read::Got { results, .. }) = envelope.message else { return Fate::Deliver };
        let fate = if has_deferred { Fate::Hold } else { Fate::Deliver };
        has_deferred |= results.iter().any(|result| matches!(result, Err(Unable::Deferred)));
        fate
    });
    let values = cluster.read(&Vec::from_iter(keys.iter().map(|key| (key, Selector::Whole)))).unwrap();
    assert!((1..60).contains(&values.iter().flatten().count()));
}

/// Neither within a piece, nor from one piece to the next.
#[test]
fn a_read_stops_fetching_once_it_has_an_answers_worth() {
    for (count, bytes) in [(300, 1 << 20), (40_000, 5 << 10)] {
        let mut cluster = Cluster::found(1, &[("pages", Kind::Register)]);
        let keys = Vec::from_iter((0..count).map(|number| key("pages", Kind::Register, &number.to_string())));
        let (family, op) = (keys[0].family, Op::Assign(Some("1".repeat(bytes).as_str().into())));
        cluster.submit(vec![Write { family, op, ids: keys.iter().map(|key| key.id.clone()).collect() }]);
        cluster.world.run_for(Duration::from_millis(200));
        let fetched = Rc::new(Cell::new(0));
        let seen = fetched.clone();
        cluster.world.set_filter(move |envelope| {
            if matches!(envelope.message, Message::Read(Read::Got { .. })) {
                seen.update(|bytes| bytes + codec::size(envelope.message));
            }
            Fate::Deliver
        });
        cluster.read(&Vec::from_iter(keys.iter().map(|key| (key, Selector::Whole)))).unwrap();
        assert!(fetched.get() < 130 << 20, "{fetched:?} of {count} values");
    }
}

/// While the stores are slow, a wide query reads its keys seldom. Were they dropped for that, the stores would stay slow.
#[test]
fn busy_keys_that_nobody_reads_are_kept_for_longer_while_misses_are_slow() {
    let are_kept = [0, 400].map(|stall| {
        let mut cluster = Cluster::found(1, &[("names", Kind::Register)]);
        let key = key("names", Kind::Register, "busy");
        let stores = Vec::from_iter(cluster.map.with_role(Role::Store).map(|(_, at)| at));
        let delay = Duration::from_millis(stall)..Duration::from_millis(stall + 1);
        let (world, (_, cache)) = (&mut cluster.world, cluster.map.with_role(Role::Cache).next().unwrap());
        stores.iter().for_each(|&it| world.set_delay(world.host_of(it), world.host_of(cache), delay.clone()));
        cluster.read(&[(&key, Selector::Whole)]).unwrap();
        for number in 0..100 {
            cluster.write(vec![(key.clone(), Op::Assign(Some(number.to_string().as_str().into())))]);
            cluster.world.run_for(Duration::from_millis(20));
        }
        let snapshot = cluster.reader.frontier();
        cluster.reader.value((key.tag(), key.family, &key.id), snapshot, None).is_some()
    });
    assert_eq!(are_kept, [false, true]);
}
