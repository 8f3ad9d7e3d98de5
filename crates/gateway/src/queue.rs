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
/// For this long after it has grown, a queue counts as growing, and after a stall as recovering.
const MEMORY: Duration = Duration::from_secs(1);
/// A longer gap between answers is a stall, in which clients may give up without any overload.
const STALL: Duration = Duration::from_millis(150);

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
    measured_at: Moment,
    last: Deficit,
    highest: Deficit,
    grew_at: Moment,
    /// The intervals in which it has reached a new height, less those in which it has shrunk.
    growth: u32,
    has_answered: bool,
}

pub struct Queue {
    /// The calls, in order of arrival.
    calls: VecDeque<(Ticket, Moment)>,
    /// For how many intervals it may grow before it sheds.
    max_growth: u32,
    standing: Option<Standing>,
    shedding_until: Moment,
    answered_at: Moment,
    /// When the last stall ended.
    resumed_at: Moment,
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
            answered_at: Moment(0),
            resumed_at: Moment(0),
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
    pub fn answered(&mut self, now: Moment) {
        if now.since(std::mem::replace(&mut self.answered_at, now)) > STALL {
            self.resumed_at = now;
        }
        if let Some(standing) = &mut self.standing {
            standing.has_answered = true;
        }
    }

    /// A client has given up on a call that was queued. Unless there has been a stall, the queue may
    /// grow no more: such clients connect again and retry, which only adds to the load.
    pub fn outwaited(&mut self, now: Moment) {
        let is_steady = now.since(self.answered_at) <= STALL && now.since(self.resumed_at) > MEMORY;
        if let Some(standing) = self.standing.as_mut().filter(|_| is_steady) {
            standing.growth = standing.growth.max(self.max_growth - 1);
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
            let (last, highest) = (deficit, deficit);
            self.standing = Some(Standing {
                measured_at: now,
                last,
                highest,
                grew_at: now,
                growth: 0,
                has_answered: false,
            });
        }
        let Some(standing) = self.standing.as_mut().filter(|it| now.since(it.measured_at) >= INTERVAL) else {
            return;
        };
        let Standing { last, highest, has_answered, .. } = *standing;
        if deficit.lane > highest.lane && deficit.app > highest.app {
            standing.growth += u32::from(has_answered);
            standing.grew_at = now;
        } else if deficit.lane < last.lane {
            standing.growth = standing.growth.saturating_sub(1);
        }
        standing.highest =
            Deficit { lane: highest.lane.max(deficit.lane), app: highest.app.max(deficit.app) };
        standing.last = deficit;
        standing.measured_at = now;
        standing.has_answered = false;
        if standing.growth >= self.max_growth {
            self.shed(now);
        }
    }
}
