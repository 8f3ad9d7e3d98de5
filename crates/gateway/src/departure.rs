//! How a gateway leaves in order. **It gives its lease back only after it has stopped taking calls.**

use std::time::Duration;

use hence_wire::Moment;

/// Time for the last answers, and the word to the controllers, to be written.
const LINGER: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq)]
pub enum Departure {
    Staying,
    /// It fails its health check, and serves whatever still comes.
    Announced {
        until: Moment,
    },
    /// It refuses new calls, and finishes the others.
    Finishing {
        until: Moment,
    },
    /// It has given its lease back. Clients that are still taking their answers put `until` off, up to the `limit`.
    Lingering {
        until: Moment,
        limit: Moment,
    },
    Gone,
}

impl Departure {
    pub fn takes_calls(self) -> bool {
        matches!(self, Departure::Staying | Departure::Announced { .. })
    }

    /// Notes that some answer has yet to reach its client.
    pub fn wait_for_clients(&mut self, now: Moment) {
        if let Departure::Lingering { until, limit } = self {
            *until = (now + LINGER).min(*limit);
        }
    }

    /// The next stage, if this one is over.
    pub fn next(self, is_idle: bool, request_limit: Duration, now: Moment) -> Option<Departure> {
        match self {
            Departure::Announced { until } if now >= until => {
                Some(Departure::Finishing { until: now + request_limit })
            }
            Departure::Finishing { until } if is_idle || now >= until => {
                Some(Departure::Lingering { until: now + LINGER, limit: until.max(now + LINGER) })
            }
            Departure::Lingering { until, .. } if now >= until => Some(Departure::Gone),
            _ => None,
        }
    }

    pub fn due(self) -> Moment {
        match self {
            Departure::Staying | Departure::Gone => Moment::NEVER,
            Departure::Announced { until }
            | Departure::Finishing { until }
            | Departure::Lingering { until, .. } => until,
        }
    }
}

/// What tells a gateway to leave, and ends its process.
pub trait Exit: Send {
    /// Once it is to leave: for how long it should first go on serving, while load balancers notice.
    fn notice(&self) -> Option<Duration>;

    fn has_left(&self);
}
