//! Keeps writes from outrunning the stores.
//!
//! A ledger saves a record far more cheaply than a store takes it in, and a key cannot be read while all its stores are
//! behind. So while some keys have no store that keeps up, each family may write to them at one common rate. That is
//! halved while the lag grows, and rises once it is gone. The families that write most meet it first, and the rest go on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hence_lattice::spans::Spans;
use hence_lattice::{Family, Place, Span, Write};
use hence_wire::{Moment, Peer};

/// Stores report about this often.
const PERIOD: Duration = Duration::from_millis(200);
/// A store that has said nothing for this long serves nobody.
const STALE: Duration = Duration::from_millis(1500);
/// From the first of these lags writes are counted, and from the second they are limited.
const NOTABLE_LAG: Duration = Duration::from_millis(100);
const MAX_LAG: Duration = Duration::from_millis(250);
/// Rates are in keys a second. An op counts once more for each so many bytes.
const BYTES_A_KEY: usize = 512;
/// Each family may write this much, until the lag is grave. Then they share it, or many small ones could outrun any store.
const MIN_RATE: f64 = 1000.0;
const GRAVE_LAG: Duration = Duration::from_millis(750);
const GROWTH: f64 = 1.25;
/// So many of a fan-out's ids stand for all.
const SAMPLE: usize = 64;

struct Store {
    spans: Arc<[Span]>,
    lag: Duration,
    heard: Moment,
}

#[derive(Default)]
struct Writer {
    /// What it has written in this period.
    keys: f64,
    /// What the rate had yet to cover when it last asked.
    owed: f64,
    asked: Moment,
}

impl Writer {
    fn has_room(&mut self, rate: Option<f64>, now: Moment) -> bool {
        let rested = now.since(std::mem::replace(&mut self.asked, now)).as_secs_f64();
        self.owed = rate.map_or(0.0, |rate| (self.owed - rate * rested).max(0.0));
        rate.is_none_or(|rate| self.owed <= rate * PERIOD.as_secs_f64())
    }

    fn write(&mut self, keys: f64) {
        self.keys += keys;
        self.owed += keys;
    }
}

#[derive(Default)]
pub struct StorePace {
    stores: BTreeMap<Peer, Store>,
    /// The keys whose writes are counted. Usually there are none.
    behind: Spans,
    writers: BTreeMap<Family, Writer>,
    all: Writer,
    rate: Option<f64>,
    has_refused: bool,
    /// When this period began, and the lag then.
    began: Moment,
    lag: Duration,
}

impl StorePace {
    /// Takes a store's word for how far behind it is.
    pub fn hear(&mut self, peer: Peer, spans: Arc<[Span]>, lag: Duration, now: Moment) {
        self.stores.insert(peer, Store { spans, lag, heard: now });
        if now.since(self.began) >= PERIOD {
            self.end_period(now);
        }
    }

    /// The keys that have only stores which lag by this much or more.
    fn behind_by(&self, lag: Duration) -> Spans {
        let spans = |is_late: bool| -> Spans {
            let stores = self.stores.values().filter(|store| (store.lag >= lag) == is_late);
            stores.flat_map(|store| store.spans.iter().copied()).collect()
        };
        let late = spans(true);
        if late.is_empty() { late } else { late.difference(&spans(false)) }
    }

    fn end_period(&mut self, now: Moment) {
        self.stores.retain(|_, store| now.since(store.heard) < STALE);
        let mut lags =
            Vec::from_iter(self.stores.values().map(|it| it.lag).filter(|&lag| lag >= NOTABLE_LAG));
        lags.sort_unstable();
        let unserved = lags.partition_point(|&lag| !self.behind_by(lag).is_empty());
        let lag = lags[..unserved].last().copied().unwrap_or_default();

        let total = std::mem::take(&mut self.all.keys) / now.since(self.began).as_secs_f64();
        let most = self.writers.values_mut().map(|it| std::mem::take(&mut it.keys)).fold(0.0, f64::max);
        let highest = most / now.since(self.began).as_secs_f64();
        if lag.is_zero() {
            self.rate =
                self.rate.filter(|&rate| self.has_refused || rate < 4.0 * highest).map(|it| it * GROWTH);
            if self.rate.is_none() {
                (self.behind, self.writers) = Default::default();
            }
        } else {
            if lag >= MAX_LAG && lag > self.lag && highest > 0.0 {
                let shares = if lag < GRAVE_LAG { 1.0 } else { self.writers.len() as f64 };
                let least = (MIN_RATE / shares).min(self.rate.unwrap_or(MIN_RATE));
                let used = highest.min(total / shares);
                self.rate = Some((self.rate.unwrap_or(used).min(used) / 2.0).max(least));
            }
            self.behind = self.behind.union(&self.behind_by(NOTABLE_LAG));
        }
        (self.began, self.lag, self.has_refused) = (now, lag, false);
    }

    /// Counts an attempt's writes, unless they must wait.
    pub fn admits(&mut self, writes: &[Write], now: Moment) -> bool {
        if self.behind.is_empty() {
            return true;
        }
        let mut counts = BTreeMap::<Family, f64>::new();
        for write in writes {
            let sample = &write.ids[..write.ids.len().min(SAMPLE)];
            let found = sample.iter().filter(|id| self.behind.contains(Place::of(id))).count();
            if found > 0 {
                let keys = found * write.ids.len() / sample.len() * (1 + write.op.weight() / BYTES_A_KEY);
                *counts.entry(write.family).or_default() += keys as f64;
            }
        }
        // Any family may make one attempt, however low the rate, and very many may do so at once.
        let total_rate = self.rate.filter(|_| self.lag >= GRAVE_LAG).map(|it| it * self.writers.len() as f64);
        let has_room = counts.keys().all(|&it| self.writers.entry(it).or_default().has_room(self.rate, now))
            && (counts.is_empty() || self.all.has_room(total_rate, now));
        if !has_room {
            self.has_refused = true;
            return false;
        }
        for (family, keys) in counts {
            self.writers.entry(family).or_default().write(keys);
            self.all.write(keys);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use hence_lattice::{Kind, Op};

    use super::*;

    /// For a minute, 100,000 keys a second are offered to stores that take in so many. Returns how many a second were
    /// admitted, and the quickest store's longest lag in the second half.
    fn offer(families: u64, speeds: [f64; 3]) -> (u64, f64) {
        let family = |turn| Family::new("app", &format!("followers{}", turn % families), Kind::Set);
        let mut writes = [Write {
            family: family(0),
            op: Op::Insert("a".into()),
            ids: (0..100).map(|id| id.to_string().into()).collect(),
        }];
        let (mut pace, mut lags, mut admitted, mut longest) = (StorePace::default(), [0f64; 3], 0, 0f64);
        for millis in 0..60_000 {
            let now = Moment(1000 * millis);
            writes[0].family = family(millis);
            let keys = 100 * u64::from(pace.admits(&writes, now));
            admitted += keys;
            for ((store, lag), speed) in (0..).zip(&mut lags).zip(speeds) {
                *lag = (*lag + keys as f64 / speed - 0.001).max(0.0);
                if millis % 200 == store {
                    pace.hear(Peer::Caller(store), [Span::ALL].into(), Duration::from_secs_f64(*lag), now);
                }
            }
            longest = if millis < 30_000 { 0.0 } else { longest.max(lags[0]) };
        }
        (admitted / 60, longest)
    }

    #[test]
    fn slow_stores_are_kept_busy_and_under_a_second_behind() {
        let (rate, lag) = offer(1, [20_000.0; 3]);
        assert!((15_000..21_000).contains(&rate) && lag < 1.0, "{rate} keys a second, {lag} s behind");
    }

    #[test]
    fn many_families_that_each_write_little_do_not_outrun_them() {
        for families in [100, 1000] {
            let (rate, lag) = offer(families, [20_000.0; 3]);
            assert!(rate > 12_000 && lag < 5.0, "{rate} keys a second, {lag} s behind");
        }
    }

    #[test]
    fn no_write_waits_while_one_replica_keeps_up() {
        assert_eq!(offer(1, [200_000.0, 1000.0, 1000.0]).0, 100_000);
    }
}
