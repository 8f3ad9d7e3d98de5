//! The one place where calls wait, and the one rule by which they are refused.
//!
//! A stall and an overload look alike at first, and a refusal costs a client far more than a wait. So a
//! queue takes everything until it has *kept growing* while answers came. A stall's queue stops growing
//! when the answers come back, and that of clients who each wait for an answer cannot grow past their number.
//!
//! While it is growing, the newest call goes first ([adaptive LIFO]). Whatever is answered is then answered
//! quickly, and the old calls get the room that is left over, or are refused if there is none. Once it
//! is *shedding*, the queue is kept short and in order, and arrivals that do not fit are refused at once.
//!
//! [adaptive LIFO]: https://queue.acm.org/detail.cfm?id=2839461

use std::collections::VecDeque;
use std::time::Duration;

use wire::Moment;

use crate::Ticket;

/// A queue whose oldest call has waited less than this is only a burst.
const SHORT_WAIT: Duration = Duration::from_millis(20);
/// How often a longer one is measured.
const INTERVAL: Duration = Duration::from_millis(250);
/// A queue goes on shedding for this long after a refusal, so that a lull does not begin it all again.
const SHEDDING_LASTS: Duration = Duration::from_secs(3);
/// For this long after it has grown, a queue serves the newest first.
const MEMORY: Duration = Duration::from_secs(1);
/// Answers that come at less than this share of their earlier rate show a stall, and not a surge.
const STALLED_BELOW: f32 = 0.75;

/// How many calls have come and have not been served. Those whose clients gave up still count, or a
/// queue in which clients give up would never seem to grow.
#[derive(Clone, Copy, Default)]
pub struct Deficit {
    pub lane: u64,
    /// Clients that wait for their answers may drift into one lane, but cannot make this grow.
    pub app: u64,
}

/// A queue that has been more than a burst, and has not been empty since.
struct Standing {
    last: Deficit,
    highest: Deficit,
    grew_at: Moment,
    /// The intervals in which it has reached a new height, less those in which it has shrunk.
    growth: u32,
    has_stalled: bool,
    has_been_outwaited: bool,
}

pub struct Queue {
    /// The calls, in order of arrival.
    calls: VecDeque<(Ticket, Moment)>,
    /// For how many intervals it may grow before it sheds.
    max_growth: u32,
    standing: Option<Standing>,
    shedding_until: Moment,
    /// The answers since `counted_since`.
    answers: u32,
    counted_since: Moment,
    /// Answers a second, in the last interval before it stood.
    usual_rate: f32,
}

impl Queue {
    /// Makes a queue that may grow for `grace` before it sheds.
    pub fn new(grace: Duration) -> Queue {
        let max_growth = grace.div_duration_f32(INTERVAL) as u32;
        Queue {
            calls: VecDeque::new(),
            max_growth,
            standing: None,
            shedding_until: Moment(0),
            answers: 0,
            counted_since: Moment(0),
            usual_rate: 0.0,
        }
    }

    pub fn len(&self) -> usize {
        self.calls.len()
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    fn longest_wait(&self, now: Moment) -> Duration {
        self.calls.front().map_or(Duration::ZERO, |&(_, arrived)| now.since(arrived))
    }

    pub fn is_shedding(&self, now: Moment) -> bool {
        now < self.shedding_until
    }

    /// Begins to shed, or goes on.
    pub fn shed(&mut self, now: Moment) {
        self.shedding_until = now + SHEDDING_LASTS;
        self.standing = None;
    }

    /// Whether a call that arrives now is taken. A window's worth takes about half of `SHORT_WAIT` to serve.
    pub fn admits(&mut self, window: u32, now: Moment) -> bool {
        let is_long = self.len() >= 2 * window as usize || self.longest_wait(now) >= SHORT_WAIT;
        let is_refused = self.is_shedding(now) && is_long;
        if is_refused {
            self.shed(now);
        }
        !is_refused
    }

    /// Adds a call. One that is to be sent again keeps its seniority.
    pub fn push(&mut self, ticket: Ticket, arrived: Moment) {
        let place = self.calls.partition_point(|&(_, other)| other <= arrived);
        self.calls.insert(place, (ticket, arrived));
    }

    /// Takes the call that is to be sent next.
    pub fn pop(&mut self, now: Moment) -> Option<Ticket> {
        let is_growing = self.standing.as_ref().is_some_and(|it| now.since(it.grew_at) < MEMORY);
        if is_growing { self.calls.pop_back() } else { self.calls.pop_front() }.map(|(ticket, _)| ticket)
    }

    /// Takes a call that is to be refused, as it has waited too long for a queue that is shedding.
    pub fn pop_stale(&mut self, now: Moment) -> Option<Ticket> {
        if !self.is_shedding(now) || self.longest_wait(now) < 3 * SHORT_WAIT {
            return None;
        }
        self.shed(now);
        self.calls.pop_front().map(|(ticket, _)| ticket)
    }

    /// Drops the calls that have ended some other way.
    pub fn retain(&mut self, is_pending: impl Fn(Ticket) -> bool) {
        self.calls.retain(|&(ticket, _)| is_pending(ticket));
    }

    /// Notes that an executor has replied. Growth without replies is an outage, which may soon be over.
    pub fn answered(&mut self) {
        self.answers += 1;
    }

    /// Notes that a client has given up on a call that was queued. Unless there has been a stall, the
    /// queue may grow no more: such clients connect again and retry, which only adds to the load.
    pub fn outwaited(&mut self) {
        if let Some(standing) = &mut self.standing {
            standing.has_been_outwaited = true;
        }
    }

    /// Forgets how it has grown, because the app has just been given more executors.
    pub fn forgive(&mut self) {
        if let Some(standing) = &mut self.standing {
            standing.growth = 0;
        }
    }

    /// Measures the queue, after all that there is room for has been sent.
    pub fn observe(&mut self, deficit: Deficit, now: Moment) {
        if self.is_empty() {
            self.standing = None;
        } else if self.standing.is_none() && self.longest_wait(now) >= SHORT_WAIT && !self.is_shedding(now) {
            self.standing = Some(Standing {
                last: deficit,
                highest: deficit,
                grew_at: now,
                growth: 0,
                has_stalled: false,
                has_been_outwaited: false,
            });
            self.answers = 0;
            self.counted_since = now;
        }
        let interval = now.since(self.counted_since);
        if interval < INTERVAL {
            return;
        }
        let rate = std::mem::take(&mut self.answers) as f32 / interval.as_secs_f32();
        self.counted_since = now;
        let Some(standing) = &mut self.standing else { return self.usual_rate = rate };
        standing.has_stalled |= rate <= STALLED_BELOW * self.usual_rate;
        let Standing { last, highest, .. } = *standing;
        if deficit.lane > highest.lane && deficit.app > highest.app {
            let is_urgent = standing.has_been_outwaited && !standing.has_stalled;
            standing.growth += if is_urgent { self.max_growth } else { u32::from(rate > 0.0) };
            standing.grew_at = now;
        } else if deficit.lane < last.lane {
            standing.growth = standing.growth.saturating_sub(1);
        }
        standing.highest =
            Deficit { lane: highest.lane.max(deficit.lane), app: highest.app.max(deficit.app) };
        standing.last = deficit;
        if standing.growth >= self.max_growth {
            self.shed(now);
        }
    }
}
