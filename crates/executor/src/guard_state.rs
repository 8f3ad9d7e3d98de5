//! How far a request has come with its guard: which [guards](crate::guards) it has been under, and where it is in that one's
//! [queue](crate::guard_queues). This outlasts its runs.

use std::time::Duration;

use hence_causal::View;
use hence_wire::Moment;

use crate::call::JobId;

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const MAX_PAUSE: Duration = Duration::from_secs(2);

/// A request's moves from one guard to another.
#[derive(Default)]
pub struct Moves {
    pub first: FirstGuard,
    /// How often a saved outcome has sent it to another guard.
    pub count: u32,
    /// The guards that it has been moved on from.
    pub visited: Vec<u128>,
    /// Whether its receipt is named by that count, as an earlier release has led it here.
    pub is_named_by_count: bool,
    /// Whether the first move of a [request for a route](crate::route_claim) has put it among strangers.
    pub is_strangers: bool,
    /// The guard that it last lacked, and how often that has changed.
    pub needed: Option<u128>,
    pub values: u8,
    /// When it saved the latest move, if it did.
    saved: Option<Moment>,
    pause: Duration,
    pub paused_until: Option<Moment>,
}

/// The guard under which a request begins.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum FirstGuard {
    /// The one that its function names, if any.
    #[default]
    Declared,
    /// A hash of its arguments, in place of the one that its function computes.
    StandIn,
    /// None, as its function has gained its guard since it was first deployed.
    Unguarded,
}

impl Moves {
    /// Notes a move. It pauses before its next run if it has a live rival.
    pub fn give_way(&mut self, is_own: bool, now: Moment) {
        let earlier = std::mem::replace(&mut self.saved, is_own.then_some(now));
        let Some(saved) = earlier.filter(|_| !is_own) else { return };
        self.pause = (2 * self.pause).clamp(FIRST_PAUSE, MAX_PAUSE);
        self.paused_until = Some(now + self.pause.max(now.since(saved)));
    }
}

/// A request's part in its guard's queue.
#[derive(Default)]
pub struct Place {
    pub standing: Standing,
    /// Its first id, by which it keeps its rank when it runs again.
    pub arrival: Option<JobId>,
    /// The run whose writes are the last of its scope's unsaved ones.
    pub follows: u64,
    pub next_reservation: Option<Moment>,
    /// Whether its view may have the references of a chain.
    pub is_chained: bool,
    /// Its gateway has chosen this executor for the guard.
    pub is_home: bool,
}

#[derive(Default)]
pub enum Standing {
    #[default]
    Outside,
    /// It has a receipt under its present guard, and so needs no turn.
    HasReceipt,
    /// It runs ahead of its turn, only to bring its keys into the cache. It then goes back to the view that it came with.
    Rehearsing { guard: u128, view: View },
    /// It waits, runs or has a link in the queue of this guard.
    Queued(u128),
}

impl Place {
    /// The guard in whose queue it is.
    pub fn guard(&self) -> Option<u128> {
        match self.standing {
            Standing::Rehearsing { guard, .. } | Standing::Queued(guard) => Some(guard),
            Standing::Outside | Standing::HasReceipt => None,
        }
    }
}
