//! Reading everything on the disk, slowly and for ever, so that damage is found while the other
//! replicas are still sound. What then happens is what happens to any damage: see `Replica::damaged`.

use std::sync::Arc;
use std::time::Duration;

use hence_wire::Moment;

use crate::engine::{Engine, Pass};
use crate::workers::{Done, Lane, Workers};

/// Between steps of a megabyte. A disk is most in doubt after a start, so the first pass is quicker.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const PAUSE: Duration = Duration::from_millis(125);

/// Has a worker take the steps of one pass after another.
#[derive(Default)]
pub struct Scrub {
    /// `None` between passes, and while a worker has it.
    pass: Option<Box<Pass>>,
    due: Moment,
    pub passes: u64,
}

impl Scrub {
    /// Starts a step if one is due, and returns when one next is.
    pub fn poll(&mut self, engine: &Arc<Engine>, workers: &mut Workers, now: Moment) -> Moment {
        if now >= self.due {
            let (mut pass, engine) = (self.pass.take().unwrap_or_default(), engine.clone());
            self.due = Moment::NEVER;
            workers.run(Lane::Bulk, move || Ok(Done::Scrubbed(pass.step(&engine)?.then_some(pass))));
        }
        self.due
    }

    /// Ends any rest, since damage has been found and there may be more.
    pub fn hurry(&mut self, now: Moment) {
        if self.due != Moment::NEVER {
            self.due = now;
        }
    }

    /// `pass` is `None` if that step was the last.
    pub fn stepped(&mut self, pass: Option<Box<Pass>>, rest: Duration, now: Moment) {
        self.due = match &pass {
            None => now + rest,
            Some(pass) if pass.is_urgent() => now,
            Some(_) => now + if self.passes == 0 { FIRST_PAUSE } else { PAUSE },
        };
        self.passes += u64::from(pass.is_none());
        self.pass = pass;
    }
}
