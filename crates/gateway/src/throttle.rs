//! How many calls of one function may be under way at once.
//!
//! Executors say when they are busy, but not when a relay or a store is. Requests then pile up behind
//! their misses until all are answered too late, timeouts add work of their own, and nothing useful is
//! done. Wherever the bottleneck is, though, Little's law holds: what is under way is the rate of
//! answers times their delay. So when answers are slow, the limit is cut to what would make them
//! quick at the same rate. The bottleneck stays busy, and the rest wait at the gateway, where they
//! cost nothing and can be refused.
//!
//! Only slow *answers* cut it. Calls that are stuck, as on a ledger that is failing over, give none,
//! and the quick answers of the others raise the limit past them.

use std::time::Duration;

use wire::Moment;

/// The mean delay that is too slow. A mutation's includes a disk, which fewer calls would not speed up.
const SLOW_QUERY: Duration = Duration::from_millis(80);
const SLOW_MUTATION: Duration = Duration::from_millis(500);
/// The slowest answers take a few times the mean, and should still find their clients there.
const TAIL: u32 = 6;
/// Some functions are slow by nature, so this many times the quickest recent answer is never too slow.
const TIMES_QUICKEST: u32 = 3;
const RECENT: Duration = Duration::from_secs(60);

const LEAST: usize = 16;
/// Room for a burst after a quiet time.
const AT_REST: usize = 128;
/// The limit is reviewed this often, or sooner if a whole limit's worth has been answered.
const ROUND: Duration = Duration::from_millis(50);

#[derive(Default)]
struct Round {
    began: Moment,
    answers: u32,
    delays: Duration,
    most_running: usize,
}

pub struct Throttle {
    mutation: bool,
    /// How long its clients wait.
    pub patience: Duration,
    limit: usize,
    running: usize,
    round: Round,
    /// In the last period of `RECENT` and in this one.
    quickest: [Duration; 2],
    period_began: Moment,
}

impl Throttle {
    pub fn new(mutation: bool, now: Moment) -> Throttle {
        let round = Round { began: now, ..Round::default() };
        Throttle {
            mutation,
            patience: Duration::MAX,
            limit: AT_REST,
            running: 0,
            round,
            quickest: [Duration::MAX; 2],
            period_began: now,
        }
    }

    pub fn has_room(&mut self, now: Moment) -> bool {
        if now.since(self.round.began) >= ROUND || self.round.answers as usize >= self.limit {
            self.review(now);
        }
        self.running < self.limit
    }

    pub fn sent(&mut self) {
        self.running += 1;
        self.round.most_running = self.round.most_running.max(self.running);
    }

    /// A call is no longer under way, whether or not it was answered.
    pub fn release(&mut self) {
        self.running -= 1;
    }

    pub fn answered(&mut self, delay: Duration, now: Moment) {
        (self.round.answers, self.round.delays) = (self.round.answers + 1, self.round.delays + delay);
        let [before, lately] = self.quickest;
        (self.quickest, self.period_began) = match now.since(self.period_began) < RECENT {
            true => ([before, lately.min(delay)], self.period_began),
            false => ([lately, delay], now),
        };
    }

    fn too_slow(&self) -> Duration {
        let [before, lately] = self.quickest;
        let usual = if self.mutation { SLOW_MUTATION } else { SLOW_QUERY };
        usual.min(self.patience / TAIL).max(before.min(lately).saturating_mul(TIMES_QUICKEST))
    }

    fn review(&mut self, now: Moment) {
        let next = Round { began: now, most_running: self.running, ..Round::default() };
        let Round { began, answers, delays, most_running } = std::mem::replace(&mut self.round, next);
        let limit = self.limit;
        if answers == 0 {
            // Mutations wait for a ledger's failover on their executors, where they are not refused.
            if self.running >= limit {
                self.limit += if self.mutation { limit / 2 } else { 1 };
            }
            return;
        }
        let (delay, too_slow) = (delays / answers, self.too_slow());
        let enough = (f64::from(answers) * too_slow.div_duration_f64(now.since(began))) as usize;
        self.limit = if delay > too_slow {
            // By half at most, since a round that held a stall says little about the rate.
            enough.clamp(limit / 2, limit).max(LEAST)
        } else if most_running >= limit {
            (limit as f64 * too_slow.div_duration_f64(delay).min(2.0)) as usize
        } else {
            enough.max(2 * most_running).max(AT_REST).min(limit + limit / 8)
        };
    }
}
