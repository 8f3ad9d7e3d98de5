use anyhow::Result;
use hence_wire::{Io, Machine, Message, Moment, Peer};

use super::Cluster;

/// An outcome may depend on more than the machine.
const LOOK_EVERY: std::time::Duration = std::time::Duration::from_millis(100);

impl Cluster {
    /// Runs a machine that is a client of the cluster, until it has an outcome.
    pub fn run<M: Machine, T>(&self, machine: M, outcome: fn(&mut M) -> Option<T>) -> Result<T> {
        self.run_with(|_| machine, outcome)
    }

    /// The same for a machine that has threads, which call the waker when it needs a turn.
    pub fn run_with<M: Machine, T>(
        &self,
        make: impl FnOnce(hence_net::Waker) -> M,
        outcome: impl FnMut(&mut M) -> Option<T>,
    ) -> Result<T> {
        let mut driver = hence_net::Driver::new(None, self.membership())?;
        let machine = make(driver.waker());
        let mut errand = Errand { machine, outcome, done: None, waker: driver.waker() };
        driver.run(&mut errand)?;
        Ok(errand.done.expect("only an outcome stops the driver"))
    }
}

struct Errand<M, F, T> {
    machine: M,
    outcome: F,
    done: Option<T>,
    waker: hence_net::Waker,
}

impl<M: Machine, F: FnMut(&mut M) -> Option<T>, T> Machine for Errand<M, F, T> {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        self.machine.receive(from, message, io);
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.machine.lost(peer, io);
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let next = self.machine.poll(io);
        if let Some(outcome) = (self.outcome)(&mut self.machine) {
            self.done = Some(outcome);
            self.waker.stop();
        }
        next.min(io.now() + LOOK_EVERY)
    }
}
