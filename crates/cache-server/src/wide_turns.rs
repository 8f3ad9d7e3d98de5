//! Turns for fetches of very many keys.
//!
//! A gateway's window counts calls, and is never narrower than a few. A few wide reads from each gateway can be seconds of
//! work for the stores, so that none is answered in time, and every retry adds to that. **So each function fetches only so
//! many keys at once for wide reads, and begins no other while one of those is slow.** The rest wait, which costs nothing.

use std::collections::VecDeque;
use std::time::Duration;

use hence_causal::Time;
use hence_wire::flow::Flow;
use hence_wire::{Moment, Peer};

use crate::misses::{PIECE, Request};

/// A fetch of more keys than this is wide.
pub const NARROW_KEYS: usize = 256;
const MAX_KEYS: usize = 2 * PIECE;
/// A fetch is slow after this long, if the last one queued at the stores for half as long. They may otherwise just be far away.
const SLOW: Duration = Duration::from_millis(100);
/// After one that took this long, the reads that have waited for [`STALE`] are refused. Their callers may well have left.
const HOPELESS: Duration = Duration::from_millis(500);
pub const STALE: Duration = Duration::from_millis(250);
/// Those that wait are held back for so many times as long as the last queued at the stores, since one read from each machine
/// may be too many.
const PAUSE_FACTOR: u32 = 3;
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// Fewer may only be what a stall has left.
const MIN_WAITING_FOR_A_PAUSE: usize = 4;
const MAX_ENDED: usize = 8;

/// The wide fetches of one function.
struct Line {
    flow: Flow,
    running: Vec<Running>,
    paused_until: Moment,
    has_queued: bool,
    /// The executors and the snapshots of those that have just ended.
    ended: VecDeque<(Peer, Time)>,
}

struct Running {
    read: (Peer, u64),
    keys: usize,
    began: Moment,
}

#[derive(Default)]
pub struct WideTurns(Vec<Line>);

impl WideTurns {
    /// Whether a function may begin another.
    pub fn has_room(&self, flow: Flow, now: Moment) -> bool {
        self.0.iter().find(|line| line.flow == flow).is_none_or(
            |Line { running, paused_until, has_queued, .. }| {
                now >= *paused_until
                    && running.iter().map(|it| it.keys).sum::<usize>() + PIECE <= MAX_KEYS
                    && (!has_queued || running.iter().all(|it| now.since(it.began) < SLOW))
            },
        )
    }

    /// Whether a read that has just come seems to be of a call whose last fetch has just ended. To keep it waiting might
    /// waste that one. Each fetch lets one read pass so.
    pub fn takes_as_sequel(&mut self, Request { peer, query, .. }: &Request) -> bool {
        self.0.iter_mut().filter(|line| line.flow == query.flow).any(|Line { ended, .. }| {
            ended
                .iter()
                .position(|it| *it == (*peer, query.snapshot))
                .and_then(|at| ended.remove(at))
                .is_some()
        })
    }

    /// Notes a fetch of so many keys.
    pub fn begin(&mut self, Request { peer, id, query, .. }: &Request, keys: usize, now: Moment) {
        if keys <= NARROW_KEYS {
            return;
        }
        self.0.retain(|line| !line.running.is_empty() || now < line.paused_until || line.flow == query.flow);
        let at = self.0.iter().position(|line| line.flow == query.flow).unwrap_or_else(|| {
            self.0.push(Line {
                flow: query.flow,
                running: Vec::new(),
                paused_until: now,
                has_queued: false,
                ended: VecDeque::new(),
            });
            self.0.len() - 1
        });
        self.0[at].running.push(Running { read: (*peer, *id), keys, began: now });
    }

    /// Notes the end of a wide fetch, which has `queued` so long at the stores while so many reads are `waiting`. Returns
    /// whether the stale ones are to be refused.
    pub fn end(&mut self, request: &Request, queued: Duration, waiting: usize, now: Moment) -> bool {
        let Request { peer, id, query, .. } = request;
        let Some(line) = self.0.iter_mut().find(|line| line.flow == query.flow) else { return false };
        let Some(at) = line.running.iter().position(|it| it.read == (*peer, *id)) else { return false };
        line.has_queued = queued >= SLOW / 2;
        if line.has_queued && waiting >= MIN_WAITING_FOR_A_PAUSE {
            line.paused_until = now + MAX_PAUSE.min(PAUSE_FACTOR * queued);
        }
        line.ended.push_front((*peer, query.snapshot));
        line.ended.truncate(MAX_ENDED);
        now.since(line.running.swap_remove(at).began) >= HOPELESS
    }
}

#[cfg(test)]
mod tests {
    use hence_wire::message::read::Query;

    use super::*;

    fn request(id: u64) -> Request {
        let query = Query { flow: Flow::of("app", "flood"), ..Query::new(Time(id), []) };
        Request { peer: Peer::Caller(1), id, query, copies: false, arrived: Moment(0) }
    }

    fn at(millis: u64) -> Moment {
        Moment(1000 * millis)
    }

    #[test]
    fn a_function_waits_for_its_own_wide_fetches_if_they_are_many_or_slow() {
        let (mut wide, flow) = (WideTurns::default(), request(0).query.flow);
        (0..100).for_each(|id| wide.begin(&request(id), NARROW_KEYS, at(0)));
        wide.begin(&request(100), PIECE, at(0));
        assert!(wide.has_room(flow, at(400)));
        wide.begin(&request(101), PIECE, at(0));
        assert!(!wide.has_room(flow, at(0)) && wide.has_room(Flow::of("app", "other"), at(100)));

        assert!(!wide.end(&request(100), Duration::ZERO, 9, at(499)));
        assert!(wide.end(&request(101), Duration::from_millis(100), 9, at(500)));
        assert!(!wide.has_room(flow, at(799)) && wide.has_room(flow, at(800)));
        assert_eq!([101, 101, 102].map(|id| wide.takes_as_sequel(&request(id))), [true, false, false]);
        wide.begin(&request(102), PIECE, at(800));
        assert!(wide.has_room(flow, at(899)) && !wide.has_room(flow, at(900)));
    }
}
