//! Where an app's new waits queue for their first runs.
//!
//! A batch is answered only if all its queries are. If every batch began, an overloaded lane would refuse a query of each, and all
//! their work would be lost. So few begin at a time, users take turns, and the rest are refused before they have cost anything.

use std::time::Duration;

use hence_wire::Moment;

use super::effort::Effort;
use super::places::{Owner, Pass, Places};
use crate::Ticket;
use crate::generations::Generations;
use crate::rota::Rota;

/// A wait whose turn comes later than this is refused.
pub const MAX_WAIT: Duration = Duration::from_secs(5);
/// For how long a question is taken to read as many keys as when there was no room for them.
const TURNED_AWAY_FOR: Duration = Duration::from_secs(10);
const GENERATION: usize = 50_000;

#[derive(Default)]
pub struct Entrance {
    queue: Rota<Owner, Ticket>,
    places: Places,
    /// A moving average of what one of the app's queries takes.
    usual_effort: Duration,
    /// By a hash of each question that could not go to sleep, how many keys it had read and when.
    turned_away: Generations<u64, (usize, Moment), GENERATION>,
}

impl Entrance {
    pub fn enqueue(&mut self, ticket: Ticket, owner: &Owner) {
        self.queue.push(owner.clone(), ticket);
    }

    /// Takes the next that has room. It may have ended.
    pub fn dequeue(&mut self) -> Option<Ticket> {
        if self.places.is_full() { None } else { self.queue.pop(|owner| self.places.has_room_for(owner)) }
    }

    /// Counts a run that has so many queries under way at once.
    pub fn enter(&mut self, owner: &Owner, queries: usize) -> Pass {
        let effort =
            self.usual_effort.max(Effort { queries: 1, ..Effort::default() }.time()) * queries as u32;
        self.places.take(owner, effort);
        Pass { effort, answered: 0 }
    }

    pub fn leave(&mut self, owner: &Owner, pass: Pass) {
        self.places.give_back(owner, pass.effort);
    }

    /// Takes the effort of any run that has ended. Its bytes do not count, as a turn reads only so many from each executor.
    pub fn learn(&mut self, effort: Effort) {
        let effort = Effort { bytes: 0, ..effort };
        self.usual_effort = (3 * self.usual_effort + effort.time() / effort.queries.max(1) as u32) / 4;
    }

    pub fn turn_away(&mut self, question: u64, keys: usize, now: Moment) {
        self.turned_away.insert(question, (keys, now), 1);
    }

    /// How many keys a question is known to need room for. If there is still none, it need not run to find that out.
    pub fn keys_of(&self, question: impl FnOnce() -> u64, now: Moment) -> usize {
        let known = (!self.turned_away.is_empty()).then(|| self.turned_away.get(&question())).flatten();
        known.filter(|&&(_, at)| now.since(at) < TURNED_AWAY_FOR).map_or(0, |&(keys, _)| keys)
    }
}
