//! The relay's own cache: what it has seen written, and what it pushes.

use hence_cache::{Cache, Limits};
use hence_causal::{Time, rules};
use hence_lattice::{Key, Kind, Op, Record};
use hence_wire::Settings;
use hence_wire::message::read::{Fill, Want};
use hence_wire::message::watch::Changes;

use crate::audience::Audience;
use crate::watchers::{OWN, Watchers};

/// A larger value moves only when it is asked for.
const SMALL_BYTES: usize = 8 << 10;

/// A cache that watches its keys like any other, in the slot [`OWN`].
pub struct Hot {
    cache: Cache,
    resets: u64,
}

/// When the relay's own cache began to watch a key.
#[derive(Clone, Copy)]
pub struct Began {
    after: Time,
    resets: u64,
}

/// The small registers that a record puts. Their rows must still be fetched, as a put does not say whether its key has a date.
pub fn small_puts(record: &Record) -> impl Iterator<Item = Key> {
    let registers = record.writes.iter().filter(|write| write.family.kind() == Kind::Register);
    let puts = registers.filter_map(|write| match (&write.op, &write.ids[..]) {
        (Op::Assign(Some(json)), [id]) => Some((Key { family: write.family, id: id.clone() }, json)),
        _ => None,
    });
    puts.filter(|(_, json)| json.len() <= SMALL_BYTES).map(|(key, _)| key)
}

pub fn is_small(fill: &Fill) -> bool {
    fill.value.weight() <= 2 * SMALL_BYTES
}

impl Hot {
    /// An empty cache, which has no room until it is [resized](Hot::resize).
    pub fn new(seed: u64) -> Hot {
        Hot { cache: Cache::new(seed), resets: 0 }
    }

    /// Gives it the limits in the settings.
    pub fn resize(&mut self, settings: &Settings) {
        let bytes = settings.relay_cache_bytes as usize;
        self.cache.limits = Limits { bytes, unread_changes: settings.push_limit };
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.cache.bytes()
    }

    /// It has had every change to its keys up to here.
    pub fn frontier(&self) -> Time {
        self.cache.frontier()
    }

    /// The beginning of any watch that begins now.
    pub fn now(&self) -> Began {
        Began { after: self.cache.frontier(), resets: self.resets }
    }

    /// What is wanted in `snapshot`, which may be some ticks behind the frontier.
    pub fn get(&self, want: &Want, snapshot: Time) -> Option<Fill> {
        self.cache.share(want, snapshot)
    }

    /// Watches a key whose value is on its way. Exactly one [`Hot::fill`] must follow.
    pub fn expect(&mut self, key: &Key, watchers: &mut Watchers) {
        watchers.watch(OWN, key.tag());
        self.cache.expect(key);
    }

    /// Takes an expected key's value, if there is one.
    pub fn fill(&mut self, key: &Key, fill: Option<Fill>, began: Began) {
        // A reset ends every watch.
        let fill = fill.filter(|_| began.resets == self.resets || !rules::holds(11));
        self.cache.fill(key, fill.map(|fill| (fill, began.after)));
    }

    /// Moves the frontier, and stops watching the keys that it has dropped.
    pub fn advance(
        &mut self,
        frontier: Time,
        changes: &Changes,
        audiences: &[Audience],
        watchers: &mut Watchers,
    ) {
        let own = changes.iter().zip(audiences).filter(|(_, audience)| audience.contains(OWN));
        self.cache.advance(frontier, own.map(|(changed, _)| changed));
        watchers.unwatch(OWN, &self.cache.take_dropped());
    }

    /// Starts again at `frontier` with no entries.
    pub fn reset(&mut self, frontier: Time, watchers: &mut Watchers) {
        self.cache.reset(frontier);
        self.resets += 1;
        watchers.sweep_own();
    }

    /// Takes one short step of clearing up after resets and departed caches. Returns false if none was left.
    pub fn clean_up(&mut self, watchers: &mut Watchers) -> bool {
        watchers.sweep(|tag| self.cache.watches(tag)) || self.cache.release()
    }
}
