//! A machine's turn. It runs at one instant, but may be made to last: what it has not flushed then
//! leaves at the end, if its host is still there, and what arrives meanwhile is batched for the next.

use std::time::Duration;

use hence_causal::Time;
use hence_wire::clock::Proof;
use hence_wire::{Io, Message, Moment, Peer};

use crate::host::{Ending, Life};
use crate::network::{Parcel, Pipe};
use crate::schedule::Event;
use crate::{GENESIS, Inspectable, World};

/// A machine that asks for a turn at once still lets this many microseconds pass.
const LEAST_WAIT: u64 = 20;

impl World {
    /// Gives the machine a turn as soon as it can take one.
    pub(crate) fn wake(&mut self, port: usize) {
        self.ports[port].due = self.schedule.now;
        self.set_timer(port);
    }

    pub(crate) fn timer(&mut self, port: usize) {
        if self.ports[port].timer == self.schedule.now {
            self.ports[port].timer = u64::MAX;
            self.offer_turn(port);
        }
    }

    pub(crate) fn resume_turn(&mut self, port: usize) {
        if self.is_running(port) {
            self.send_offloaded(port);
            if self.ports[port].busy_until.take_if(|end| *end <= self.schedule.now).is_some() {
                self.send_outbox(port);
            }
            self.offer_turn(port);
        }
    }

    pub(crate) fn offer_turn(&mut self, port: usize) {
        let state = &self.ports[port];
        if !self.is_running(port) || state.busy_until.is_some() {
            return;
        }
        if state.due <= self.schedule.now || !state.inbox.is_empty() {
            self.take_turn(port);
        }
        self.set_timer(port);
    }

    pub(crate) fn with_machine<T>(
        &mut self,
        port: usize,
        call: impl FnOnce(&mut dyn Inspectable, &mut Turn) -> T,
    ) -> Option<T> {
        let mut machine = self.machines[port].take()?;
        let result = call(&mut *machine, &mut Turn { world: self, port });
        self.machines[port] = Some(machine);
        Some(result)
    }

    fn is_running(&self, port: usize) -> bool {
        self.hosts[self.ports[port].host.index()].life == Life::Running
    }

    fn set_timer(&mut self, port: usize) {
        let state = &mut self.ports[port];
        if state.due < state.timer {
            state.timer = state.due.max(self.schedule.now);
            self.schedule.add(state.timer, Event::Timer(port));
        }
    }

    fn take_turn(&mut self, port: usize) {
        // A real read may end anywhere in what was written.
        let waiting = self.ports[port].inbox.len();
        let count = if waiting > 1 && self.random.one_in(16) { self.random.below(waiting) } else { waiting };
        let wanted = self.with_machine(port, |machine, turn| {
            for _ in 0..count {
                match turn.world.open_parcel(port) {
                    Some((peer, Some(message))) => {
                        turn.world.meter.spend((turn.world.cost)(&message));
                        machine.receive(peer, message, turn);
                    }
                    Some((peer, None)) => machine.lost(peer, turn),
                    None => {}
                }
            }
            machine.poll(turn)
        });
        let spent = self.meter.take();
        let Some(wanted) = wanted else { return };

        let state = &mut self.ports[port];
        let host = state.host;
        let due = if count < waiting { Some(0) } else { self.hosts[host.index()].clock.reaches(wanted) };
        state.due = due.unwrap_or(u64::MAX).max(self.schedule.now + LEAST_WAIT);
        match state.ending.take() {
            Some(Ending::PowerLoss) => self.cut_power(host),
            Some(Ending::Halt(reason)) => {
                self.note(format_args!("{} halts: {reason}", self.name(host)));
                self.halts.push((host, reason));
                self.kill(host);
            }
            None if state.turn_time.end.is_zero() && spent.is_zero() => self.send_outbox(port),
            None => {
                let end = self.schedule.after(spent + self.random.span(&state.turn_time));
                state.busy_until = Some(end);
                self.schedule.add(end, Event::TurnEnd(port));
            }
        }
    }
}

pub struct Turn<'a> {
    world: &'a mut World,
    port: usize,
}

impl Turn<'_> {
    fn host(&self) -> usize {
        self.world.ports[self.port].host.index()
    }

    fn pipe_to(&self, peer: Peer) -> Option<Pipe> {
        let port = &self.world.ports[self.port];
        match peer {
            Peer::At(address) => port.dialled.get(&address).copied(),
            Peer::Caller(number) => port.pipes.get(&Pipe::to_caller(number)?).copied(),
        }
    }
}

impl Io for Turn<'_> {
    fn now(&self) -> Moment {
        self.world.hosts[self.host()].clock.read(self.world.schedule.after(self.world.meter.spent()))
    }

    fn wall(&self) -> Time {
        let error = self.world.hosts[self.host()].wall_error;
        Time((GENESIS + self.world.now()).0.saturating_add_signed(error))
    }

    /// NTP vouches for any wall clock that is right.
    fn proof_of_date(&self) -> Proof {
        let host = &self.world.hosts[self.host()];
        match host.kept_date {
            Some((date, Some(since))) => Proof::Counted(date + (self.world.now() - since)),
            Some(_) if host.wall_error != 0 => Proof::Lacking,
            _ => Proof::Vouched,
        }
    }

    fn keep_date(&mut self, date: Time) {
        let (host, now) = (self.host(), self.world.now());
        self.world.hosts[host].kept_date = Some((date, Some(now)));
    }

    fn is_busy(&self) -> bool {
        self.world.ports[self.port].is_loaded
    }

    fn random(&mut self) -> u64 {
        self.world.random.bits()
    }

    fn send(&mut self, to: Peer, message: Message) {
        let pipe = match (self.pipe_to(to), to) {
            (Some(pipe), _) => pipe,
            (None, Peer::At(address)) => self.world.dial(self.port, address),
            (None, Peer::Caller(_)) => return,
        };
        let parcel = self.world.pack(pipe, message);
        self.world.ports[self.port].outbox.push((pipe, parcel));
    }

    fn flush(&mut self) {
        if self.world.ports[self.port].ending.is_some() {
            return;
        }
        self.world.send_outbox(self.port);
        let host = self.host();
        if let Some(stop_disks) = self.world.hosts[host].at_fatal_flush.take() {
            stop_disks();
            self.world.ports[self.port].ending = Some(Ending::PowerLoss);
        }
    }

    fn backlog(&self, peer: Peer) -> usize {
        self.pipe_to(peer).map_or(0, |pipe| self.world.network[pipe].backlog)
    }

    fn offload(&mut self, peer: Peer) {
        let pipe = self.pipe_to(peer);
        self.world.ports[self.port].offload.pipes.extend(pipe);
    }

    fn offload_lag(&self) -> Duration {
        self.world.ports[self.port].offload.lag(self.world.schedule.now)
    }

    fn close(&mut self, peer: Peer) {
        if let Some(pipe) = self.pipe_to(peer) {
            self.world.forget(pipe);
            // Whether what was queued for the peer still reaches it is not promised.
            if self.world.random.one_in(2) {
                self.world.ports[self.port].outbox.retain(|(other, _)| *other != pipe);
            }
            self.world.ports[self.port].outbox.push((pipe, Parcel::End));
        }
    }

    fn start_afresh(&mut self) {
        let host = self.host();
        self.world.hosts[host].wants_fresh_start = true;
    }

    fn halt(&mut self, reason: String) {
        self.world.ports[self.port].ending.get_or_insert(Ending::Halt(reason));
    }
}
