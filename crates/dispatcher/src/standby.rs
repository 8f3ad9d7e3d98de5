//! Which of a key's replicas starts its jobs.
//!
//! The first does. Another stands in once those ahead of it are down, or once something has been due for a while and *they
//! have made no progress*. Going by lateness alone would triple the load just when there is a backlog. It stands back as soon
//! as anyone else takes a step. Two at once cost only work.

use std::time::Duration;

use hence_wire::Moment;
use hence_wire::map::NodeId;

/// For each replica that is ahead, and not known to be down.
const TIMEOUT: Duration = Duration::from_secs(2);

/// A dispatcher's part in all the keys that have the same replicas ahead of it.
#[derive(Clone)]
pub struct Standby {
    pub ahead: Vec<NodeId>,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Watching,
    /// Something has been due since then, and nobody has taken a step.
    Stalled(Moment),
    StandingIn,
}

impl Standby {
    pub fn behind(ahead: &[NodeId]) -> Standby {
        Standby { ahead: ahead.into(), state: State::Watching }
    }

    /// How long it leaves a job to the others.
    pub fn timeout(&self, down: &[NodeId]) -> Duration {
        let up = self.ahead.iter().filter(|node| !down.contains(node));
        if self.state == State::StandingIn { Duration::ZERO } else { TIMEOUT * up.count() as u32 }
    }

    /// Whether it is to act now, given whether anything is due.
    pub fn may_act(&mut self, is_due: bool, down: &[NodeId], now: Moment) -> bool {
        self.state = match (self.state, is_due) {
            (State::Watching, true) => State::Stalled(now),
            (State::Stalled(_), false) => State::Watching,
            (state, _) => state,
        };
        let stalled = if let State::Stalled(since) = self.state { now.since(since) } else { Duration::ZERO };
        is_due && stalled >= self.timeout(down)
    }

    /// Another dispatcher is at work, or may be.
    pub fn stand_back(&mut self) {
        self.state = State::Watching;
    }

    /// This one was the first to ask for a step. Returns whether that is news.
    pub fn stand_in(&mut self) -> bool {
        std::mem::replace(&mut self.state, State::StandingIn) != State::StandingIn && !self.ahead.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn acts(standby: &mut Standby, down: &[NodeId], seconds: u64) -> bool {
        standby.may_act(true, down, Moment(seconds * 1_000_000))
    }

    #[test]
    fn it_waits_for_each_replica_ahead_that_is_up() {
        let first_act = |ahead: &[NodeId], down: &[NodeId]| {
            let mut standby = Standby::behind(ahead);
            (0..).find(|&seconds| acts(&mut standby, down, seconds)).unwrap()
        };
        assert_eq!([first_act(&[], &[]), first_act(&[1], &[]), first_act(&[1, 2], &[])], [0, 2, 4]);
        assert_eq!([first_act(&[1], &[1]), first_act(&[1, 2], &[1])], [0, 2]);
    }

    #[test]
    fn a_backlog_that_another_is_working_off_is_left_to_it() {
        let mut standby = Standby::behind(&[1]);
        for seconds in 0..100 {
            assert!(!acts(&mut standby, &[], seconds));
            standby.stand_back();
        }
        assert!(standby.stand_in() && acts(&mut standby, &[], 100));
    }
}
