//! Work that takes time, so that queues fill.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use hence_wire::Message;

use crate::World;

/// The CPU time of the turn that is being taken. The machine's clock runs on with it, and the turn
/// lasts that much longer.
#[derive(Clone, Default)]
pub struct Meter(Rc<Cell<Duration>>);

impl Meter {
    /// Charges the machine whose turn it is.
    pub fn spend(&self, time: Duration) {
        self.0.update(|spent| spent + time);
    }

    pub(crate) fn spent(&self) -> Duration {
        self.0.get()
    }

    pub(crate) fn take(&self) -> Duration {
        self.0.take()
    }
}

impl World {
    /// Returns the meter, for work that no message shows.
    pub fn meter(&self) -> Meter {
        self.meter.clone()
    }

    /// Charges every machine this much for each message that it receives.
    pub fn set_cost(&mut self, cost: fn(&Message) -> Duration) {
        self.cost = cost;
    }
}
