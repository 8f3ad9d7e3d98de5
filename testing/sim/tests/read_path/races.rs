//! Races on the read path that are too narrow for seeds to meet often. Each holds up a few messages between real roles.

use std::time::Duration;

use hence_cache_server::CacheServer;
use hence_causal::{Stamp, View};
use hence_lattice::{Change, Count, Kind, Op, Origin, Selector, Value};
use hence_simnet::Fate;
use hence_wire::map::Role;
use hence_wire::message::publish::Publish;
use hence_wire::message::read::Read;
use hence_wire::message::watch::{Changes, Watch};
use hence_wire::shards::Shard;
use hence_wire::{Machine, Message, Peer, Settings};

use crate::cluster::{Cluster, key};

/// Two users like a post. Returns what the cache then says of its likes.
fn likes_after(relay_stands_in: bool) -> Option<Value> {
    let (register, counter, feed) = (Kind::Register, Kind::Counter, Kind::Feed);
    let mut cluster = Cluster::found(2, &[("posts", register), ("likes", counter), ("timelines", feed)]);
    let in_first_shard = |id: &String| Shard::of(key("posts", register, id).tag(), 2).index == 0;
    let ids = Vec::from_iter((0..).map(|id| id.to_string()).filter(in_first_shard).take(2));
    let (post, likes) = (key("posts", register, &ids[0]), key("likes", counter, &ids[0]));
    let (timeline, relay, millis) = (key("timelines", feed, &ids[0]), cluster.relay, Duration::from_millis);
    let publish = || {
        let append = Op::Append { entry: "1".into(), keep: 10 };
        vec![(post.clone(), Op::Assign(Some("1".into()))), (timeline.clone(), append)]
    };
    let like = || vec![(likes.clone(), Op::Add(Count(1)))];
    cluster.write(publish());
    cluster.world.run_for(millis(30));
    // The relay learns only now that a post's likes are read with it, so it does not have this one's.
    let (other_post, other_likes) = (key("posts", register, &ids[1]), key("likes", counter, &ids[1]));
    cluster.read(&[(&other_post, Selector::Whole), (&other_likes, Selector::Whole)]).unwrap();

    // Other traffic, so that the ledger sends a follower that has gone back more than one message.
    let text = "1".repeat(50 << 10);
    for _ in 0..3 {
        cluster.write(vec![(key("other", register, &ids[0]), Op::Assign(Some(text.as_str().into())))]);
    }
    let first_like = cluster.write(like());
    cluster.world.run_for(millis(30));
    cluster.read(&[(&timeline, Selector::Newest(10, hence_lattice::Order::Appended))]).unwrap();

    // The post is published again. The relay fetches its likes, to push them, and the stores are slow.
    let is_fetch = move |it: &hence_simnet::Envelope| {
        it.from == relay && matches!(it.message, Message::Read(Read::Get { .. }))
    };
    cluster.world.set_filter(move |it| if is_fetch(&it) { Fate::Hold } else { Fate::Deliver });
    cluster.write(publish());
    cluster.world.run_for(millis(30));
    cluster.write(like());
    cluster.world.run_for(millis(30));

    // Another cache asks the relay for the second shard. The stores answer before the relay has caught up.
    let stranger = cluster.world.add_probe("another cache");
    if relay_stands_in {
        let (span, after) = (Shard { index: 1, count: 2 }.span(), Some(cluster.reader.frontier()));
        cluster.world.send(stranger, Peer::At(relay), Watch::Subscribe { span, after, keys: 0 });
    }
    let is_late = move |it: &hence_simnet::Envelope| {
        let Message::Publish(Publish::Records { after, through, .. }) = it.message else { return false };
        it.to == relay && *after < first_like && first_like <= *through
    };
    cluster
        .world
        .set_filter(move |it| if is_fetch(&it) || is_late(&it) { Fate::Hold } else { Fate::Deliver });
    cluster.world.run_for(millis(5));
    cluster.world.set_filter(move |it| if is_late(&it) { Fate::Hold } else { Fate::Deliver });
    cluster.world.run_for(millis(5));
    cluster.world.clear_filter();

    cluster.world.run_for(Duration::from_secs(10));
    // This has the relay push what it holds.
    cluster.write(publish());
    cluster.world.run_for(millis(100));
    cluster.read(&[(&likes, Selector::Whole)]).unwrap().remove(0)
}

#[test]
fn a_relay_that_stays_put_pushes_every_like() {
    assert_eq!(likes_after(false), Some(Value::Counter(Count(2))));
}

/// What it had collected for a fetch lies in the future once it has gone back, and is not for the next fetch.
#[test]
fn a_relay_that_goes_back_pushes_every_like() {
    assert_eq!(likes_after(true), Some(Value::Counter(Count(2))));
}

/// A relay that follows two shards may send a change that is none of its business, ahead of the key's own relay.
#[test]
fn a_change_from_another_shards_relay_is_ignored() {
    let mut cluster = Cluster::found(2, &[("likes", Kind::Counter)]);
    let mut keys = (0..).map(|id| key("likes", Kind::Counter, &id.to_string()));
    let likes = keys.find(|key| Shard::of(key.tag(), 2).index == 1).unwrap();
    cluster.read(&[(&likes, Selector::Whole)]).unwrap();
    cluster.world.run_for(Duration::from_secs(1));

    let frontier = cluster.reader.frontier();
    let origin = Origin::new(Stamp::new(frontier + Duration::from_secs(1), 0), View::default());
    let changes = Changes::from_iter([(likes.clone(), Change::new(&Op::Add(Count(1)), &origin))]);
    let (Peer::At(server), relay) = (cluster.server, Peer::At(cluster.relay)) else { unreachable!() };
    let stray = Watch::Changes { frontier, reached: Default::default(), changes };
    cluster.world.drive(server, |server: &mut CacheServer, io| server.receive(relay, stray.into(), io));
    cluster.world.run_for(Duration::from_secs(2));
    assert_eq!(cluster.read(&[(&likes, Selector::Whole)]), Ok(vec![Some(Value::Counter(Count(0)))]));
}

/// The first like waits for the other shard's frontier, and the second is replayed for another miss.
#[test]
fn a_slow_fetch_gets_every_change_while_another_shard_lags() {
    // A relay answers with its next tick, so the watches begin after the likes, or before them.
    let tick = Settings::default().tick;
    [tick / 10, tick * 2].into_iter().for_each(miss_twice_while_a_shard_lags);
}

fn miss_twice_while_a_shard_lags(pause_after_a_miss: Duration) {
    let mut cluster = Cluster::found(2, &[("likes", Kind::Counter)]);
    let mut keys = (0..).map(|id| key("likes", Kind::Counter, &id.to_string()));
    let likes = keys.find(|key| Shard::of(key.tag(), 2).index == 0).unwrap();
    let (relay, tick) = (cluster.relay, Settings::default().tick);
    let is_fetch = |it: &hence_simnet::Envelope| matches!(it.message, Message::Read(Read::Get { .. }));
    let lags = move |it: &hence_simnet::Envelope| {
        it.from != relay && matches!(it.message, Message::Watch(Watch::Changes { .. }))
    };
    cluster.world.set_filter(move |it| if is_fetch(&it) || lags(&it) { Fate::Hold } else { Fate::Deliver });

    cluster.begin_read(cluster.reader.frontier(), &[(&likes, Selector::Whole)]);
    cluster.world.run_for(pause_after_a_miss);
    let first_like = cluster.write(vec![(likes.clone(), Op::Add(Count(1)))]);
    cluster.world.run_for(tick);
    cluster.write(vec![(likes.clone(), Op::Add(Count(1)))]);
    cluster.world.run_for(tick * 3 / 2);
    cluster.begin_read(first_like, &[(&likes, Selector::Whole)]);
    cluster.world.run_for(pause_after_a_miss);
    cluster.world.set_filter(move |it| if lags(&it) { Fate::Hold } else { Fate::Deliver });
    cluster.world.run_for(tick / 2);
    cluster.world.clear_filter();

    cluster.world.run_for(Duration::from_secs(1));
    cluster.world.received(cluster.executor);
    assert_eq!(cluster.read(&[(&likes, Selector::Whole)]), Ok(vec![Some(Value::Counter(Count(2)))]));
}

/// With the registry down, the last time that the leader closes reaches the cache's relay, but no other node of the
/// `unreached` roles. If relays are among those, that one dies with the leader.
fn read_cold_after_the_leader_dies(unreached: &[Role]) {
    let mut cluster = Cluster::found(1, &[("posts", Kind::Register)]);
    let post = |id| key("posts", Kind::Register, id);
    cluster.read(&[(&post("warm"), Selector::Whole)]).unwrap();
    cluster.registry.set_down(true);

    let ports = Vec::from_iter(unreached.iter().flat_map(|&role| cluster.map.with_role(role)).map(|it| it.1));
    let (from, relay) = (cluster.map.leader(0).unwrap(), cluster.relay);
    cluster.world.set_filter(move |it| match it.message {
        Message::Publish(_) | Message::Replicate(_)
            if it.from == from && it.to != relay && ports.contains(&it.to) =>
        {
            Fate::Hold
        }
        _ => Fate::Deliver,
    });
    cluster.world.run_for(cluster.map.settings.tick * 2);
    cluster.world.cut_power(cluster.world.host_of(from));
    if unreached.contains(&Role::Relay) {
        cluster.world.cut_power(cluster.world.host_of(relay));
    }
    cluster.world.run_for(Duration::from_secs(5));

    cluster.read(&[(&post("warm"), Selector::Whole)]).unwrap();
    cluster.read(&[(&post("cold"), Selector::Whole)]).expect("a cold read is answered");
}

#[test]
fn cold_reads_go_on_if_a_leader_dies_between_relays_and_stores_without_the_registry() {
    read_cold_after_the_leader_dies(&[Role::Store]);
}

#[test]
fn cold_reads_go_on_if_a_leader_dies_unheard_by_its_backups_without_the_registry() {
    read_cold_after_the_leader_dies(&[Role::Store, Role::Ledger]);
}

#[test]
#[should_panic(expected = "a cold read is answered")]
fn known_issue_cold_reads_wait_if_the_only_relay_that_heard_a_leaders_last_word_dies_too() {
    read_cold_after_the_leader_dies(&[Role::Store, Role::Ledger, Role::Controller, Role::Relay]);
}
