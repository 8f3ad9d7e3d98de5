//! Where a traced call's time went, step by step. Other calls have none of this.

use std::fmt::{self, Display};
use std::time::Duration;

use hence_wire::message::invoke::Answer;
use hence_wire::message::span::Activity;
use hence_wire::{Address, Moment};

/// The steps do not overlap, so they add up to the call's time in the gateway.
#[derive(Clone, Debug, Default)]
pub struct Steps {
    /// The time up to here has been counted.
    counted: Moment,
    /// Whether its latest attempt has answered, and not an earlier one or another copy of the call.
    is_answered: bool,
    /// Waiting for a lease, and for other machines' clocks to confirm it.
    lease: Duration,
    /// Until the attempt that answered was sent.
    queue: Duration,
    /// To the executor and back.
    hop: Duration,
    /// In the executor, until its function began.
    admission: Duration,
    compute: Duration,
    /// The first trip for misses, the second, and all later ones.
    misses: [Duration; 3],
    commit: Duration,
    /// The executor's other work, callees elsewhere, and waits for a turn between steps.
    other: Duration,
    barrier: Duration,
}

impl Steps {
    pub fn new(arrived: Moment) -> Box<Steps> {
        Box::new(Steps { counted: arrived, ..Steps::default() })
    }

    fn lap(&mut self, now: Moment) -> Duration {
        let earlier = self.counted;
        self.counted = earlier.max(now);
        now.since(earlier)
    }

    pub fn has_lease(&mut self, now: Moment) {
        let lap = self.lap(now);
        self.lease += lap;
    }

    /// Takes the time since the answer. If that was not its latest attempt's, nothing more is known of the wait.
    pub fn has_ended(&mut self, now: Moment) {
        let lap = self.lap(now);
        *(if self.is_answered { &mut self.lease } else { &mut self.queue }) += lap;
    }

    pub fn has_cleared_barrier(&mut self, now: Moment) {
        self.barrier = self.lap(now);
    }

    /// Takes the answer to an attempt that was `sent`, and that its executor `held` for so long. Its spans are not yet aligned.
    pub fn has_answer(&mut self, from: Address, answer: &Answer, sent: Moment, held: Duration, now: Moment) {
        (self.queue, self.is_answered) = (self.lap(sent), true);
        let away = self.lap(now);
        let mut left = held.min(away);
        self.hop = away - left;
        let mut take = |time: Duration| {
            let time = time.min(left);
            left -= time;
            time
        };
        self.admission = take(answer.spans.first().map_or(Duration::ZERO, |span| span.start));
        let mut trips = 0;
        for span in answer.spans.iter().filter(|span| span.executor == from) {
            let step = match span.activity {
                Activity::Function(_) => continue,
                Activity::Append { .. } => &mut self.commit,
                Activity::Miss { .. } => {
                    trips += 1;
                    &mut self.misses[trips.min(3) - 1]
                }
            };
            *step += take(span.end.saturating_sub(span.start));
        }
        self.compute = take(answer.stats.cpu);
        self.other = left;
    }
}

/// As a `Server-Timing` header has them.
impl Display for Steps {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let steps = [
            ("queue", self.queue),
            ("lease", self.lease),
            ("hop", self.hop),
            ("admission", self.admission),
            ("compute", self.compute),
            ("miss1", self.misses[0]),
            ("miss2", self.misses[1]),
            ("misses", self.misses[2]),
            ("commit", self.commit),
            ("other", self.other),
            ("barrier", self.barrier),
        ];
        let entries = steps.map(|(name, time)| format!("{name};dur={:.3}", time.as_secs_f64() * 1e3));
        out.write_str(&entries.join(", "))
    }
}

#[cfg(test)]
mod tests {
    use hence_wire::message::invoke::{Outcome, Stats};
    use hence_wire::message::span::Span;

    use super::*;

    #[test]
    fn each_millisecond_of_a_call_is_in_one_step() {
        let (ms, at) = (Duration::from_millis, |ms: u64| Moment(ms * 1000));
        let (own, callee): (Address, Address) = (([127, 0, 0, 1], 1).into(), ([127, 0, 0, 1], 2).into());
        let span = |activity, executor, start, end| Span {
            activity,
            parent: None,
            executor,
            start: ms(start),
            end: ms(end),
        };
        let answer = Answer {
            outcome: Outcome::Returned("null".into()),
            token: Default::default(),
            now: Default::default(),
            reached: Default::default(),
            barrier: None,
            time_left: Duration::ZERO,
            stats: Stats { cpu: ms(1), ..Stats::default() },
            spans: vec![
                span(Activity::Function("post".into()), own, 2, 20),
                span(Activity::Miss { keys: 1 }, own, 3, 8),
                span(Activity::Miss { keys: 1 }, callee, 9, 19),
                span(Activity::Append { writes: 1 }, own, 20, 27),
            ],
            reads: Default::default(),
        };
        let mut steps = Steps::new(at(100));
        steps.has_lease(at(103));
        steps.has_answer(own, &answer, at(107), ms(27), at(140));
        steps.has_cleared_barrier(at(150));
        steps.has_ended(at(151));
        let expected = "queue;dur=4.000, lease;dur=4.000, hop;dur=6.000, admission;dur=2.000, compute;dur=1.000, \
                        miss1;dur=5.000, miss2;dur=0.000, misses;dur=0.000, commit;dur=7.000, other;dur=12.000, \
                        barrier;dur=10.000";
        assert_eq!(steps.to_string(), expected);
    }

    #[test]
    fn a_wait_for_an_earlier_attempt_is_not_put_down_to_the_lease() {
        let mut steps = Steps::new(Moment(0));
        steps.has_ended(Moment(9000));
        assert!(steps.to_string().starts_with("queue;dur=9.000, lease;dur=0.000"));
    }
}
