//! Races on the read path that are too narrow for seeds to meet often. Each holds up a few messages between real roles.

use std::sync::Arc;
use std::time::Duration;

use hence_cache_server::CacheServer;
use hence_causal::{Stamp, Time, View};
use hence_lattice::{Change, Count, Key, Kind, Op, Origin, Selector, Value};
use hence_simnet::Fate;
use hence_wire::loss::Loss;
use hence_wire::map::{Epoch, Role};
use hence_wire::message::control::Control;
use hence_wire::message::publish::Publish;
use hence_wire::message::read::Read;
use hence_wire::message::replicate::{Part, Stretch};
use hence_wire::message::watch::Watch;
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
    // The relay learns that a post's likes are read with it.
    let (other_post, other_likes) = (key("posts", register, &ids[1]), key("likes", counter, &ids[1]));
    cluster.read(&[(&other_post, Selector::Whole), (&other_likes, Selector::Whole)]).unwrap();

    cluster.write(publish());
    // Other traffic, so that the ledger sends a follower that has gone back more than one message.
    let text = "1".repeat(50 << 10);
    for _ in 0..3 {
        cluster.write(vec![(key("other", register, &ids[0]), Op::Assign(Some(text.as_str().into())))]);
    }
    let first_like = cluster.write(like());
    cluster.world.run_for(millis(30));
    cluster.read(&[(&timeline, Selector::Newest(10))]).unwrap();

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
        cluster.world.send(stranger, Peer::At(relay), Watch::Subscribe { span, after, losses: 0 });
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
    let origin = Origin { stamp: Stamp::new(frontier + Duration::from_secs(1), 0), view: View::default() };
    let changes = vec![Arc::new(Change::new(likes.clone(), &Op::Add(Count(1)), &origin))];
    let (Peer::At(server), relay) = (cluster.server, Peer::At(cluster.relay)) else { unreachable!() };
    let stray = Watch::Changes { frontier, changes };
    cluster.world.drive(server, |server: &mut CacheServer, io| server.receive(relay, stray.into(), io));
    cluster.world.run_for(Duration::from_secs(2));
    assert_eq!(cluster.read(&[(&likes, Selector::Whole)]), Ok(vec![Some(Value::Counter(Count(0)))]));
}

/// The first like waits for the other shard's frontier, and the second is replayed for another miss.
#[test]
fn a_slow_fetch_gets_every_change_while_another_shard_lags() {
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
    cluster.world.run_for(tick / 10);
    let first_like = cluster.write(vec![(likes.clone(), Op::Add(Count(1)))]);
    cluster.world.run_for(tick);
    cluster.write(vec![(likes.clone(), Op::Add(Count(1)))]);
    cluster.world.run_for(tick * 3 / 2);
    cluster.begin_read(first_like, &[(&likes, Selector::Whole)]);
    cluster.world.run_for(tick / 10);
    cluster.world.set_filter(move |it| if lags(&it) { Fate::Hold } else { Fate::Deliver });
    cluster.world.run_for(tick / 2);
    cluster.world.clear_filter();

    cluster.world.run_for(Duration::from_secs(1));
    cluster.world.received(cluster.executor);
    assert_eq!(cluster.read(&[(&likes, Selector::Whole)]), Ok(vec![Some(Value::Counter(Count(2)))]));
}

/// Caches a register, and then has the map say that its record lay in a hole. The map does not reach the `deaf` roles.
fn give_up_a_cached_write(deaf: &[Role]) -> (Cluster, Key) {
    recover_after_a_cached_write(deaf, |epoch, written| {
        let stretch = Stretch { after: written - Duration::from_millis(1), through: written };
        epoch.losses.push(Loss { part: Some(Part::Records), stretch, date: written });
    })
}

/// The same for any `recovery`, which is given the time of the record.
fn recover_after_a_cached_write(deaf: &[Role], recovery: impl Fn(&mut Epoch, Time)) -> (Cluster, Key) {
    let mut cluster = Cluster::found(1, &[("posts", Kind::Register)]);
    let post = key("posts", Kind::Register, "id");
    let written = cluster.write(vec![(post.clone(), Op::Assign(Some("1".into())))]);
    // The stores fold it meanwhile, so that the loss changes nothing in what they say.
    cluster.world.run_for(cluster.map.settings.history);
    cluster.read(&[(&post, Selector::Whole)]).unwrap();
    assert!(is_cached(&mut cluster, &post));

    let deaf = Vec::from_iter(deaf.iter().flat_map(|&role| cluster.map.with_role(role)).map(|it| it.1));
    cluster.world.set_filter(move |it| match it.message {
        Message::Control(Control::Map(_)) if deaf.contains(&it.to) => Fate::Hold,
        _ => Fate::Deliver,
    });
    let mut map = cluster.registry.map();
    recovery(&mut map.ledgers[0], written);
    map.version += 1;
    let swap = hence_registry::Request::Swap {
        expected: map.version - 1,
        map: Arc::new(map),
        new_code: None,
        deadline: None,
    };
    let mut client = cluster.registry.client();
    client.submit(swap, hence_wire::Moment(0));
    assert!(matches!(client.next(client.due()), Some(hence_registry::Response::Swap(_, Ok(true)))));
    (cluster, post)
}

fn is_cached(cluster: &mut Cluster, key: &Key) -> bool {
    cluster.world.run_for(Duration::from_millis(50));
    cluster.reader.peek((key.tag(), key.family, &key.id), cluster.reader.frontier()).is_some()
}

/// Relays start again too, but can replay from the cache's frontier, which is past the hole.
#[test]
fn rule_177_a_cache_keeps_nothing_once_a_hole_in_a_log_is_given_up() {
    expect_to_keep_nothing(give_up_a_cached_write(&[]));
}

/// The branch that goes on has lost nothing, so its epoch records no loss.
#[test]
fn rule_261_a_cache_keeps_nothing_once_an_operator_has_ended_a_fork() {
    expect_to_keep_nothing(recover_after_a_cached_write(&[], |epoch, written| {
        epoch.forced.push((epoch.number - 1, written));
    }));
}

#[track_caller]
fn expect_to_keep_nothing((mut cluster, post): (Cluster, Key)) {
    let before =
        (0..40).find_map(|_| Some(cluster.reader.frontier()).filter(|_| !is_cached(&mut cluster, &post)));
    let before = before.expect("it has a write that the stores may have lost");
    // It is fed again once a relay has the map too.
    cluster.world.run_for(Duration::from_millis(500));
    assert!(cluster.read(&[(&post, Selector::Whole)]).is_ok() && is_cached(&mut cluster, &post));
    let (name, now) = ((post.tag(), post.family, post.id.as_str()), cluster.reader.frontier());
    assert!(cluster.reader.find_unchanged(name, before, now).is_none(), "a memo of that write would be used");
}

/// The cache would carry the write past a barrier, or the relay push it into the emptied cache.
#[test]
fn rule_178_a_cache_is_not_fed_while_it_or_its_relay_has_yet_to_hear_of_a_loss() {
    for deaf in [Role::Cache, Role::Relay] {
        let (mut cluster, post) = give_up_a_cached_write(&[deaf]);
        cluster.world.run_for(Duration::from_secs(2));
        let later = cluster.write(vec![(key("posts", Kind::Register, "other"), Op::Assign(None))]);
        cluster.world.run_for(Duration::from_secs(1));
        assert!(cluster.reader.frontier() < later, "{deaf:?}");

        cluster.world.set_filter(|_| Fate::Deliver);
        cluster.world.run_for(Duration::from_secs(1));
        assert!(cluster.reader.frontier() >= later && !is_cached(&mut cluster, &post), "{deaf:?}");
    }
}

/// Their maps agree, so only the leader can tell.
#[test]
fn rule_211_a_cache_and_a_relay_that_both_miss_a_loss_are_not_fed() {
    let (mut cluster, post) = give_up_a_cached_write(&[Role::Cache, Role::Relay]);
    cluster.world.run_for(Duration::from_secs(2));
    let later = cluster.write(vec![(key("posts", Kind::Register, "other"), Op::Assign(None))]);
    cluster.world.run_for(Duration::from_secs(1));
    let is_carried = cluster.reader.frontier() >= later && is_cached(&mut cluster, &post);
    assert!(!is_carried, "the write is carried past the loss");

    cluster.world.set_filter(|_| Fate::Deliver);
    cluster.world.run_for(Duration::from_secs(1));
    assert!(cluster.reader.frontier() >= later && !is_cached(&mut cluster, &post));
}

/// With the registry down, the last time that the leader closes reaches the relays, but no node of the `unreached` roles.
fn read_cold_after_the_leader_dies(unreached: &[Role]) {
    let mut cluster = Cluster::found(1, &[("posts", Kind::Register)]);
    let post = |id| key("posts", Kind::Register, id);
    cluster.read(&[(&post("warm"), Selector::Whole)]).unwrap();
    cluster.registry.set_down(true);

    let ports = Vec::from_iter(unreached.iter().flat_map(|&role| cluster.map.with_role(role)).map(|it| it.1));
    let from = cluster.map.leader(0).unwrap();
    cluster.world.set_filter(move |it| match it.message {
        Message::Publish(_) | Message::Replicate(_) if it.from == from && ports.contains(&it.to) => {
            Fate::Hold
        }
        _ => Fate::Deliver,
    });
    cluster.world.run_for(cluster.map.settings.tick * 2);
    cluster.world.cut_power(cluster.world.host_of(from));
    cluster.world.run_for(Duration::from_secs(5));

    cluster.read(&[(&post("warm"), Selector::Whole)]).unwrap();
    cluster.read(&[(&post("cold"), Selector::Whole)]).expect("a cold read is answered");
}

#[test]
fn cold_reads_go_on_if_a_leader_dies_between_relays_and_stores_without_the_registry() {
    read_cold_after_the_leader_dies(&[Role::Store]);
}

#[test]
#[should_panic(expected = "a cold read is answered")]
fn known_issue_cold_reads_wait_if_a_leader_dies_unheard_by_its_backups_without_the_registry() {
    read_cold_after_the_leader_dies(&[Role::Store, Role::Ledger]);
}
