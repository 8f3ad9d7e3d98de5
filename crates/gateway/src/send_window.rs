//! How many of one app's requests to one origin may be on their way, if their responses are to be saved.
//!
//! A response must be saved before its claim runs out, or its request is sent again. How long that takes depends on its size,
//! which nothing foretells. So few requests leave at first, and each response that is saved promptly makes room for as many more as
//! would add up to the largest. Small ones thus open the window at once. A slow save halves it.

use std::time::Duration;

use hence_jobs::outgoing::MAX_BODY_BYTES;
use hence_wire::Moment;

const FIRST_LIMIT: usize = 4;
const LEAST_LIMIT: usize = 1;
/// That is a tenth of what a claim leaves for it.
const PROMPT: Duration = Duration::from_secs(2);

pub struct SendWindow {
    limit: usize,
    taken: usize,
    /// Responses that came before this say nothing of the present limit.
    narrowed: Moment,
}

impl Default for SendWindow {
    fn default() -> SendWindow {
        SendWindow { limit: FIRST_LIMIT, taken: 0, narrowed: Moment(0) }
    }
}

impl SendWindow {
    /// Takes a place, if there is one.
    pub fn enter(&mut self) -> bool {
        let has_room = self.taken < self.limit;
        self.taken += usize::from(has_room);
        has_room
    }

    pub fn leave(&mut self) {
        self.taken -= 1;
    }

    /// Notes that it is done with a response of so many bytes, which `came` then.
    pub fn saved(&mut self, bytes: usize, came: Moment, now: Moment) {
        if now.since(came) < PROMPT {
            self.limit = self.limit.max(self.taken + (MAX_BODY_BYTES / bytes.max(1)).max(1));
        } else if came >= self.narrowed {
            (self.limit, self.narrowed) = ((self.taken.min(self.limit) / 2).max(LEAST_LIMIT), now);
        }
    }
}
