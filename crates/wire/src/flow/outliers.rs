//! Outlier detection: which of several like peers is slow enough to leave, as in
//! [Envoy](https://www.envoyproxy.io/docs/envoy/latest/intro/arch_overview/upstream/outlier).
//!
//! Each peer has a **debt**: the time that it has lately kept its user waiting, beyond what a fellow needed for the same
//! task. So a slow link, a slow disk and a stolen core are one case, and the worse it is the sooner it is found.
//! A peer is **ejected** once its debt is more than a move is worth, and far more than its fellows'.
//!
//! - Load is no debt, as it would move with the work, and a move adds to it. So where a move is dear, callers note no delay
//!   while they or the peer are [busy](crate::Io::is_busy).
//! - One pause, however long, ejects nobody. That is for a failure detector.
//! - Peers that are all slow, or all erratic, are never told apart.
//! - No more than half are out at once.
//! - Each ejection makes the next harder for a while, in case it was load that made the peer slow, and the load has moved on.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Moment;

/// How long a peer stays out after it was last found slow.
pub const EJECTION: Duration = Duration::from_secs(30);
/// A delay below this is no debt.
const HARMLESS: Duration = Duration::from_millis(5);
const MAX_DELAY: Duration = Duration::from_millis(250);
/// The debt that a move is worth. With [`MEMORY`], a peer that wastes under 7.5% of the time never reaches it.
const WORTH_A_MOVE: Duration = Duration::from_millis(750);
/// The time constant with which debts decay.
const MEMORY: Duration = Duration::from_secs(10);
/// An ejection multiplies the debt that the next needs by this. That wears off over an [`EJECTION`].
const BACKOFF: f64 = 3.0;
/// In a larger group than this, it takes more ejections to do so.
const SMALL_GROUP: usize = 8;
/// In a larger group than this, no one peer moves the median, and on crowded hosts all may be in debt. So it is found only this often.
const LARGE_GROUP: usize = 32;
const SURVEY_EVERY: Duration = Duration::from_millis(250);

/// What one node has seen of the speed of a group of peers.
pub struct Outliers<K> {
    peers: BTreeMap<K, Record>,
    backs_off_until: Moment,
    /// The median debt, and when it was found.
    survey: Option<(Duration, Moment)>,
}

#[derive(Clone, Copy, Default)]
struct Record {
    debt: Duration,
    measured: Moment,
    ejected_until: Moment,
}

impl Record {
    fn debt_at(&self, now: Moment) -> Duration {
        self.debt.mul_f64((-now.since(self.measured).div_duration_f64(MEMORY)).exp())
    }
}

impl<K> Default for Outliers<K> {
    fn default() -> Outliers<K> {
        Outliers { peers: BTreeMap::new(), backs_off_until: Moment(0), survey: None }
    }
}

impl<K: Copy + Ord> Outliers<K> {
    /// Notes that a peer `took` so long over what a `fellow` did in so long. Returns whether that shows it to be slow.
    pub fn compare(&mut self, peer: K, took: Duration, fellow: Duration, now: Moment) -> bool {
        self.add_delay(peer, took.saturating_sub(fellow.saturating_add(fellow.max(HARMLESS))), now)
    }

    /// The same, for time that the peer has simply lost. Those that lose none must be noted too, as they are the fellows.
    pub fn add_delay(&mut self, peer: K, delay: Duration, now: Moment) -> bool {
        let record = self.peers.entry(peer).or_default();
        // Delays that overlap count once.
        let delay = delay.min(MAX_DELAY).min(now.since(record.measured));
        record.debt = record.debt_at(now) + delay;
        record.measured = now;
        let debt = record.debt;
        !delay.is_zero() && debt > WORTH_A_MOVE && self.judge(peer, debt, now)
    }

    /// Whether a peer is ejected.
    pub fn is_slow(&self, peer: K, now: Moment) -> bool {
        self.peers.get(&peer).is_some_and(|record| now < record.ejected_until)
    }

    /// Forgets the peers that are no longer in the group.
    pub fn retain(&mut self, is_in_group: impl Fn(K) -> bool) {
        self.peers.retain(|&peer, _| is_in_group(peer));
    }

    /// The median debt of a peer's fellows, if it has any.
    fn usual_debt(&mut self, peer: K, now: Moment) -> Option<Duration> {
        if let Some((usual, found)) = self.survey
            && self.peers.len() > LARGE_GROUP
            && now < found + SURVEY_EVERY
        {
            return Some(usual);
        }
        self.peers.retain(|_, record| now.since(record.measured) < EJECTION);
        let fellows = self.peers.iter().filter(|(other, _)| **other != peer);
        let mut debts = Vec::from_iter(fellows.map(|(_, record)| record.debt_at(now)));
        debts.sort_unstable();
        let usual = *debts.get(debts.len() / 2)?;
        self.survey = Some((usual, now));
        Some(usual)
    }

    fn judge(&mut self, peer: K, debt: Duration, now: Moment) -> bool {
        let Some(usual) = self.usual_debt(peer, now) else { return false };
        let is_new = !self.is_slow(peer, now);
        let steps = if is_new { self.backs_off_until.since(now).div_duration_f64(EJECTION) } else { 0.0 };
        if debt <= WORTH_A_MOVE.mul_f64(BACKOFF.powf(steps)) + 2 * usual {
            return false;
        }
        if is_new {
            let groups = self.peers.len().div_ceil(SMALL_GROUP) as u32;
            self.backs_off_until = self.backs_off_until.max(now) + EJECTION / groups;
            self.make_room(now);
        }
        self.peers.entry(peer).or_default().ejected_until = now + EJECTION;
        true
    }

    /// Takes back the best of those that are out, if one more would be over half.
    fn make_room(&mut self, now: Moment) {
        let limit = self.peers.len() / 2;
        let ejected = Vec::from_iter(self.peers.values_mut().filter(|record| now < record.ejected_until));
        if ejected.len() >= limit
            && let Some(best) = ejected.into_iter().min_by_key(|record| record.debt_at(now))
        {
            best.ejected_until = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thousands_that_are_all_in_debt_are_surveyed_four_times_a_second_and_the_worst_is_still_found() {
        let (mut outliers, mut surveys) = (Outliers::default(), std::collections::BTreeSet::new());
        for report in 1..=60_000 {
            let (peer, now) = (report % 3000, Moment(report * 1_000_000 / 3000));
            outliers.add_delay(peer, Duration::from_millis(150), now);
            if report % 750 == 0 {
                outliers.add_delay(3000, MAX_DELAY, now);
            }
            surveys.extend(outliers.survey.map(|(_, found)| found));
        }
        assert!((40..=80).contains(&surveys.len()), "{}", surveys.len());
        assert_eq!(Vec::from_iter((0..=3000).filter(|&it| outliers.is_slow(it, Moment(20_000_000)))), [3000]);
    }

    /// Gives three peers a task every 10 ms or so for five minutes, which takes them so many ms by the time and by who is
    /// out. Returns each ejection's time in ms, and its peer.
    fn ejections(mut took: impl FnMut(u64, [bool; 3]) -> [u64; 3]) -> Vec<(u64, usize)> {
        let (mut outliers, mut millis, mut found) = (Outliers::default(), 0, Vec::new());
        while millis < 300_000 {
            let were_out = [0, 1, 2].map(|peer| outliers.is_slow(peer, Moment(1000 * millis)));
            assert!(were_out.iter().filter(|&&is_out| is_out).count() <= 1);
            let times = took(millis, were_out);
            millis += times.into_iter().fold(10, u64::max);
            for peer in 0..3 {
                let [own, one, other] = [0, 1, 2].map(|turn| Duration::from_millis(times[(peer + turn) % 3]));
                if outliers.compare(peer, own, one.max(other), Moment(1000 * millis)) && !were_out[peer] {
                    found.push((millis, peer));
                }
            }
        }
        found
    }

    /// Each of its calls takes 1 ms, but for one in so many, which takes 40 to 100.
    fn stalling(seed: u64) -> impl FnMut(u64) -> u64 {
        let mut random = fastrand::Rng::with_seed(seed);
        move |one_in| if random.u64(..one_in) == 0 { random.u64(40..100) } else { 1 }
    }

    #[test]
    fn the_slower_a_peer_is_the_sooner_it_is_ejected_and_it_stays_out() {
        assert!(matches!(ejections(|_, _| [1, 70, 1])[..], [(..1000, 1)]));
        assert!(matches!(ejections(|_, _| [1, 1, 9])[..], [(2000..4000, 2)]));
        let mut stall = stalling(1);
        assert!(matches!(ejections(|_, _| [30, 1000, 1000].map(&mut stall))[..], [(..15_000, 0)]));
    }

    #[test]
    fn a_single_pause_ejects_nobody() {
        assert_eq!(ejections(|millis, _| [1, if millis == 1000 { 60_000 } else { 1 }, 1]), []);
    }

    #[test]
    fn peers_that_are_alike_are_never_told_apart() {
        for one_in in [1, 2, 5, 10, 20, 50, 70, 100, 200, 1000] {
            for seed in 0..10 {
                let mut stall = stalling(seed);
                assert_eq!(ejections(|_, _| [one_in; 3].map(&mut stall)), [], "one in {one_in}, seed {seed}");
            }
        }
    }

    #[test]
    fn load_that_slows_whichever_peer_has_it_is_seldom_moved() {
        let mut loaded = 0;
        let found = ejections(|_, are_out| {
            loaded = (loaded + usize::from(are_out[loaded])) % 3;
            [0, 1, 2].map(|peer| if peer == loaded { 40 } else { 1 })
        });
        assert!(found.len() <= 13, "{found:?}");
    }
}
