//! What relays and caches do only when there are several shards: they wait for ticks, pace lists, and use sender threads.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use hence_lattice::{Count, Key, Kind, Op, Selector, Tag, Value};
use hence_simnet::{Fate, GENESIS};
use hence_wire::map::Role;
use hence_wire::message::watch::Watch;
use hence_wire::shards::Shard;
use hence_wire::{Address, Message, Peer};

use crate::cluster::{Cluster, key};

const FIRST: Shard = Shard { index: 0, count: 2 };
const MILLISECOND: Duration = Duration::from_millis(1);

fn cluster() -> Cluster {
    Cluster::found(2, &[("likes", Kind::Counter)])
}

fn keys_of_the_first_shard() -> impl Iterator<Item = Key> {
    (0..).map(|id| key("likes", Kind::Counter, &id.to_string())).filter(|key| FIRST.contains(key.tag()))
}

fn cached(cluster: &mut Cluster, key: &Key) -> Option<Value> {
    cluster.reader.value((key.tag(), key.family, &key.id), cluster.reader.frontier(), None)
}

/// A cache that the test plays, and that has just come over from another relay.
fn mover(cluster: &mut Cluster, name: &str) -> Address {
    let (cache, after) = (cluster.world.add_probe(name), Some(cluster.reader.frontier()));
    cluster.world.send(
        cache,
        Peer::At(cluster.relay),
        Watch::Subscribe { span: FIRST.span(), after, keys: 0 },
    );
    cache
}

#[test]
fn a_relays_answers_leave_with_its_ticks() {
    let (mut cluster, sent) = (cluster(), Rc::<RefCell<Vec<bool>>>::default());
    let (relay, seen) = (cluster.relay, sent.clone());
    cluster.world.set_filter(move |it| {
        if let Message::Watch(message @ (Watch::Added { .. } | Watch::Changes { .. })) = it.message {
            seen.borrow_mut().extend((it.from == relay).then_some(matches!(message, Watch::Changes { .. })));
        }
        Fate::Deliver
    });
    for key in keys_of_the_first_shard().take(300) {
        cluster.begin_read(cluster.reader.frontier(), &[(&key, Selector::Whole)]);
        cluster.world.run_for(MILLISECOND);
        assert_ne!(sent.take().last(), Some(&false), "an answer has left by itself");
    }
    cluster.world.run_for(100 * MILLISECOND);
    assert!(keys_of_the_first_shard().take(300).all(|key| cached(&mut cluster, &key).is_some()));
}

#[test]
fn a_quiet_cache_of_many_shards_asks_for_its_watches_ten_times_a_second_and_misses_no_change() {
    let (mut cluster, asked) =
        (Cluster::found(12, &[("likes", Kind::Counter)]), Rc::<RefCell<usize>>::default());
    let seen = asked.clone();
    cluster.world.set_filter(move |it| {
        *seen.borrow_mut() += usize::from(matches!(it.message, Message::Watch(Watch::Add { .. })));
        Fate::Deliver
    });
    let keys = Vec::from_iter((0..600).map(|id| key("likes", Kind::Counter, &id.to_string())));
    let began = cluster.world.now();
    for keys in keys.chunks(6) {
        cluster.read(&Vec::from_iter(keys.iter().map(|key| (key, Selector::Whole)))).unwrap();
        cluster.write(keys.iter().map(|key| (key.clone(), Op::Add(Count(1)))).collect());
    }
    let tenths = (cluster.world.now() - began).as_millis() as usize / 100;
    cluster.world.run_for(300 * MILLISECOND);
    assert!(asked.take() <= 12 * (tenths + 3));
    assert!(keys.iter().all(|key| cached(&mut cluster, key) == Some(Value::Counter(Count(1)))));
}

#[test]
fn rule_711_a_list_does_not_overtake_a_forget_that_waits_for_the_tick() {
    let (mut cluster, likes) = (cluster(), keys_of_the_first_shard().next().unwrap());
    let (cache, tags) = (mover(&mut cluster, "mover"), vec![likes.tag()]);
    for message in [Watch::Forget(tags.clone()), Watch::List { tags, is_last: true }] {
        cluster.world.send(cache, Peer::At(cluster.relay), message);
    }
    cluster.world.run_for(100 * MILLISECOND);
    cluster.write(vec![(likes, Op::Add(Count(1)))]);
    cluster.world.run_for(100 * MILLISECOND);
    let has_change =
        |it: &Message| matches!(it, Message::Watch(Watch::Changes { changes, .. }) if !changes.is_empty());
    assert!(cluster.world.received(cache).iter().any(|(_, message)| has_change(message)));
}

#[test]
fn a_dead_relays_caches_list_their_keys_at_a_steady_rate_though_one_of_them_freezes() {
    let mut cluster = cluster();
    let mut movers =
        Vec::from_iter((0..20).map(|number| (mover(&mut cluster, &format!("mover{number}")), 10)));
    let mut tags_by_step = Vec::new();
    for step in 0..1500 {
        cluster.world.run_for(MILLISECOND);
        let listed = tags_by_step.push_mut(0);
        for (cache, pieces) in movers.iter_mut().skip(usize::from(step > 10)) {
            for (_, message) in cluster.world.received(*cache) {
                if let Message::Watch(Watch::Subscribed { .. } | Watch::Listed) = message {
                    *pieces -= 1;
                    *listed += 8192;
                    let list = Watch::List { tags: vec![Tag(0); 8192], is_last: *pieces == 0 };
                    cluster.world.send(*cache, Peer::At(cluster.relay), list);
                }
            }
        }
    }
    assert!(movers[0].1 > 0 && movers[1..].iter().all(|&(_, pieces)| pieces == 0), "{movers:?}");
    // Each sends its first piece unasked.
    let most = tags_by_step[20..].windows(100).map(|steps| steps.iter().sum::<usize>()).max();
    assert!(most < Some(250_000), "{most:?} tags in 100 ms");
}

#[test]
fn rule_710_caches_keep_up_though_no_relays_sender_can_send_every_tick() {
    let (mut cluster, likes) = (cluster(), keys_of_the_first_shard().next().unwrap());
    cluster.read(&[(&likes, Selector::Whole)]).unwrap();
    for (_, relay) in cluster.map.with_role(Role::Relay) {
        cluster.world.set_offload_time(relay, 14 * MILLISECOND..16 * MILLISECOND);
        // No cache leaves a relay that is busy, which would empty its queue.
        cluster.world.set_load(relay, Duration::ZERO..MILLISECOND / 10);
    }
    for count in 1..=40 {
        cluster.write(vec![(likes.clone(), Op::Add(Count(1)))]);
        cluster.world.run_for(150 * MILLISECOND);
        let lag = (GENESIS + cluster.world.now()).since(cluster.reader.frontier());
        assert_eq!(cached(&mut cluster, &likes), Some(Value::Counter(Count(count))), "{lag:?} behind");
    }
}

#[test]
fn rule_712_a_cache_leaves_a_silent_relay_unless_its_own_sender_has_stalled() {
    for stall in [Duration::ZERO, 1000 * MILLISECOND] {
        let (mut cluster, moves) = (cluster(), Rc::<RefCell<usize>>::default());
        let (Peer::At(server), seen) = (cluster.server, moves.clone()) else { unreachable!() };
        cluster.world.set_offload_time(server, stall..stall * 2);
        let relay = cluster.relay;
        cluster.world.set_filter(move |it| {
            *seen.borrow_mut() += usize::from(matches!(it.message, Message::Watch(Watch::Subscribe { .. })));
            if it.from == relay && it.to == server && matches!(it.message, Message::Watch(_)) {
                Fate::Hold
            } else {
                Fate::Deliver
            }
        });
        cluster.world.run_for(900 * MILLISECOND);
        assert_eq!(moves.take() > 0, stall.is_zero());
    }
}
