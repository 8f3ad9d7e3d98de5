//! The calls of one function, by users who are either warm or cold: a window, and a queue behind it.
//!
//! Functions differ in cost and in what they wait for. With a lane each, writes that wait for a ledger
//! hold up no read, and a flood of one function is refused while the others are served.
//!
//! A user is **cold** until this gateway has had an answer for that affinity and function. Such a call
//! most likely misses everything. Its lane gives way to the warm one, so those who are cached go on
//! being served while the rest come in at the stores' pace.

use std::time::Duration;

use lattice::Text;
use wire::Moment;
use wire::flow::{Hop, Overloaded, Wait, Window};
use wire::message::invoke::Stats;

use crate::queue::Queue;

/// How long a queue may grow before it sheds. That is longer than any stall that should pass unnoticed.
const GRACE: Duration = Duration::from_secs(1);
/// Each cold call that is served makes its user warm, so that queue is likelier to end by itself.
const COLD_GRACE: Duration = Duration::from_secs(5);
/// A cold lane counts its waits this many times, and so narrows before the warm one does.
const COLD_WAIT_WEIGHT: f32 = 1.5;
/// An executor is not trusted to report a wait that arithmetic can bear.
const MAX_WAIT: Duration = Duration::from_secs(60);
const QUERY_INCREMENT: u32 = 4;
/// Ledgers commit in batches, so even a narrow window of mutations should fill one.
const MUTATION_INCREMENT: u32 = 16;
/// Calls that miss more keys than this get a narrower window, so that lanes share the stores by keys.
const ORDINARY_MISSES: f32 = 32.0;
const LOG_EVERY: Duration = Duration::from_secs(1);

pub struct Lane {
    pub function: Text,
    pub is_mutation: bool,
    is_cold: bool,
    pub window: Window,
    pub queue: Queue,
    /// It backs off while executors say that they are overloaded.
    hop: Hop,
    /// The calls that have come and have not been served.
    pub deficit: u64,
    /// What its calls last waited too long for.
    pub bottleneck: Option<Overloaded>,
    /// The refusals that have not been logged, and when they may be.
    unlogged: u64,
    log_at: Moment,
}

impl Lane {
    pub fn new(function: Text, is_mutation: bool, is_cold: bool, now: Moment) -> Lane {
        Lane {
            function,
            is_mutation,
            is_cold,
            window: Window::new(if is_mutation { MUTATION_INCREMENT } else { QUERY_INCREMENT }, now),
            queue: Queue::new(if is_cold { COLD_GRACE } else { GRACE }),
            hop: Hop::new(Duration::ZERO),
            deficit: 0,
            bottleneck: None,
            unlogged: 0,
            log_at: now,
        }
    }

    /// Whether another call may be sent.
    pub fn has_room(&mut self, now: Moment) -> bool {
        self.window.has_room(now) && self.hop.is_ready(now)
    }

    /// Takes what an answer reports, and when its call was sent.
    pub fn answered(&mut self, stats: &Stats, sent: Moment) {
        let weight = if self.is_cold { COLD_WAIT_WEIGHT } else { 1.0 };
        let wait = stats.wait.map(|wait| Wait { time: wait.time.min(MAX_WAIT).mul_f32(weight), ..wait });
        if let Some(wait) = wait.filter(|wait| wait.pressure() > 1.0 || self.bottleneck.is_none()) {
            self.bottleneck = Some(wait.cause());
        }
        self.window.answered(wait, stats.misses as f32 / ORDINARY_MISSES, sent);
        self.queue.answered();
        self.hop.succeed();
    }

    /// Takes an executor's refusal of a call that was sent at that moment.
    pub fn pushed_back(&mut self, cause: Overloaded, sent: Moment, now: Moment) {
        self.bottleneck = Some(cause);
        self.window.refused(sent, now);
        self.queue.answered();
        self.hop.fail(now);
    }

    /// A client has given up on a call that was queued. A cold one's retry may well find its user warm.
    pub fn outwaited(&mut self) {
        if !self.is_cold {
            self.queue.outwaited();
        }
    }

    /// Has this cold lane give way to the warm one. If that is shedding, cold calls would wait in vain.
    pub fn give_way_to(&mut self, warm: &Lane, now: Moment) {
        if !warm.queue.is_empty() {
            self.window.give_way();
            if warm.queue.is_shedding(now) {
                self.queue.shed(now);
            }
        }
    }

    /// Logs a refusal, together with any others since the last line.
    pub fn log_refusal(&mut self, app: &str, cause: Overloaded, now: Moment) {
        self.unlogged += 1;
        if now >= self.log_at {
            self.log_at = now + LOG_EVERY;
            tracing::warn!(
                "refused {} calls of {app}.{} by {} users, for want of {cause}; {} may run at once",
                std::mem::take(&mut self.unlogged),
                self.function,
                if self.is_cold { "cold" } else { "warm" },
                self.window.limit(),
            );
        }
    }
}

/// The pairs of affinity and function that have lately been answered, as a set-associative table of
/// fingerprints. Each set is in order of last use, so a crowd of newcomers pushes out those who have
/// left, and not those who keep calling. A mistake only puts a call in the other lane.
pub struct WarmUsers(Box<[[u16; 8]]>);

impl Default for WarmUsers {
    fn default() -> WarmUsers {
        WarmUsers(vec![[0; 8]; 1 << 18].into())
    }
}

impl WarmUsers {
    fn locate(&mut self, hash: u64) -> (&mut [u16; 8], u16) {
        (&mut self.0[hash as usize % self.0.len()], (hash >> 48) as u16 | 1)
    }

    /// Whether the user is warm. One who is counts as just seen.
    pub fn touch(&mut self, hash: u64) -> bool {
        let (set, fingerprint) = self.locate(hash);
        let place = set.iter().position(|&other| other == fingerprint);
        place.inspect(|&place| set[..=place].rotate_right(1)).is_some()
    }

    pub fn insert(&mut self, hash: u64) {
        if !self.touch(hash) {
            let (set, fingerprint) = self.locate(hash);
            set.rotate_right(1);
            set[0] = fingerprint;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_who_keeps_calling_outlasts_any_number_of_newcomers() {
        let (mut users, in_one_set) = (WarmUsers::default(), |user: u64| user << 49);
        users.insert(in_one_set(0));
        for newcomer in 1..100 {
            users.insert(in_one_set(newcomer));
            assert!(newcomer % 7 != 0 || users.touch(in_one_set(0)));
        }
        assert!(!users.touch(in_one_set(1)));
    }
}
