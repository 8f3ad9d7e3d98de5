//! A cache server that is behind takes long turns. The simulation's turns take no time, so this has a clock of its own.

use std::time::Duration;

use hence_cache::Cache;
use hence_causal::Time;
use hence_subscription::{Relays, Subscriptions};
use hence_wire::message::watch::{Changes, Watch};
use hence_wire::{Address, Io, Message, Moment, Peer, Settings};

const SHARDS: u8 = 21;

/// Links to relays that answer at once, and so always have a message waiting.
#[derive(Default)]
struct Links {
    now: Moment,
    subscribing: Vec<(Peer, Option<Time>)>,
    feeding: Vec<Peer>,
    closed: usize,
}

impl Io for Links {
    fn now(&self) -> Moment {
        self.now
    }
    fn wall(&self) -> Time {
        Time(self.now.0)
    }
    fn random(&mut self) -> u64 {
        0
    }
    fn send(&mut self, to: Peer, message: Message) {
        if let Message::Watch(Watch::Subscribe { after, .. }) = message {
            self.subscribing.push((to, after));
        }
    }
    fn flush(&mut self) {}
    fn backlog(&self, _: Peer) -> usize {
        0
    }
    fn close(&mut self, peer: Peer) {
        self.feeding.retain(|&relay| relay != peer);
        self.closed += 1;
    }
    fn halt(&mut self, _: String) {}
}

/// Takes 20 turns, each of which spends this long on other messages after it has heard from every relay.
fn relays_left(turn: Duration) -> usize {
    let (mut subscriptions, cache, links) =
        (Subscriptions::default(), &mut Cache::default(), &mut Links::default());
    let relays = (0..SHARDS).map(|shard| Relays {
        own: (0..3).map(|zone| Address::from(([10, 0, zone, shard], 1))).collect(),
        others: Vec::new(),
    });
    subscriptions.prefer(relays.collect(), &Settings::default(), cache, links);
    subscriptions.poll(true, cache, links);
    for _ in 0..20 {
        for (relay, after) in std::mem::take(&mut links.subscribing) {
            let answer =
                Watch::Subscribed { after: after.unwrap_or(links.wall()), replayed: after.is_some() };
            subscriptions.receive(relay, answer, cache, links);
            links.feeding.push(relay);
        }
        for relay in links.feeding.clone() {
            let tick = Watch::Changes {
                frontier: links.wall(),
                reached: Default::default(),
                changes: Changes::default(),
            };
            subscriptions.receive(relay, tick, cache, links);
        }
        assert!(links.closed > 0 || cache.frontier() == links.wall(), "the cache is not fed");
        links.now = links.now + turn;
        subscriptions.poll(true, cache, links);
    }
    links.closed
}

#[test]
fn a_cache_with_short_turns_keeps_its_relays() {
    assert_eq!(relays_left(Duration::from_millis(100)), 0);
}

#[test]
fn a_cache_with_long_turns_keeps_its_relays() {
    let left = relays_left(Duration::from_millis(160));
    assert!(left == 0, "{left} sound relays were left");
}
