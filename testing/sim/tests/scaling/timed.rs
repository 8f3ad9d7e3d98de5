//! Times a controller's own code, without the network's. The figures are printed, and no test judges them.
#![allow(clippy::disallowed_methods)]

use std::time::{Duration, Instant};

use hence_control::Controller;
use hence_wire::{Io, Machine, Message, Moment, Peer};

pub struct Timed {
    controller: Controller,
    total: Duration,
    longest: Duration,
}

impl Timed {
    pub fn new(controller: Controller) -> Timed {
        Timed { controller, total: Duration::ZERO, longest: Duration::ZERO }
    }

    /// Returns the time that it has taken since the last call, and the longest step in that.
    pub fn take(&mut self) -> (Duration, Duration) {
        (std::mem::take(&mut self.total), std::mem::take(&mut self.longest))
    }

    fn time<T>(&mut self, step: impl FnOnce(&mut Controller) -> T) -> T {
        let began = Instant::now();
        let result = step(&mut self.controller);
        let taken = began.elapsed();
        (self.total, self.longest) = (self.total + taken, self.longest.max(taken));
        result
    }
}

impl Machine for Timed {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        self.time(|controller| controller.receive(from, message, io));
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.time(|controller| controller.lost(peer, io));
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        self.time(|controller| controller.poll(io))
    }
}
