//! Reading everything on the disk, slowly and for ever, so that damage is found while the other
//! replicas are still sound. What then happens is what happens to any damage: see `Store::start_afresh`.

use std::time::Duration;

use wire::Moment;

use crate::engine::{Engine, Pass};
use crate::workers::{Done, Lane, Workers};

/// Between steps of a megabyte. A disk is most in doubt after a start, so the first pass is quicker.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const PAUSE: Duration = Duration::from_millis(125);

#[derive(Default)]
pub struct Scrub {
    /// `None` between passes, and while a worker has it.
    pass: Option<Box<dyn Pass>>,
    due: Moment,
    pub passes: u64,
}

impl Scrub {
    pub fn poll(&mut self, engine: &dyn Engine, workers: &mut Workers, now: Moment) -> Moment {
        if now >= self.due {
            let mut pass = self.pass.take().unwrap_or_else(|| engine.pass());
            self.due = Moment::NEVER;
            workers.run(Lane::Bulk, move || Ok(Done::Scrubbed(pass.step()?.then_some(pass))));
        }
        self.due
    }

    /// `pass` is `None` if that step was the last.
    pub fn stepped(&mut self, pass: Option<Box<dyn Pass>>, rest: Duration, now: Moment) {
        let pause = if self.passes == 0 { FIRST_PAUSE } else { PAUSE };
        self.due = now + if pass.is_some() { pause } else { rest };
        self.passes += u64::from(pass.is_none());
        self.pass = pass;
    }
}
