//! The least of a ledger, a gateway and a launcher that a controller can work with.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hence_causal::{Stamp, Time};
use hence_control::{Launch, Launched, Launcher};
use hence_follow::Uplink;
use hence_wire::message::append::{Append, Verdict};
use hence_wire::message::control::Report;
use hence_wire::message::invoke::{Invoke, Roster};
use hence_wire::message::publish::Publish;
use hence_wire::{Io, Machine, Message, Moment, Peer};

#[derive(Default)]
pub struct Ledger {
    pub closed: Time,
    /// It acts as a deposed leader that does not know it yet: it repeats an old time and saves nothing.
    pub deposed: bool,
    streams: BTreeMap<Peer, u64>,
    next_tick: Moment,
}

impl Machine for Ledger {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match message {
            Message::Publish(Publish::Follow { stream, .. }) => drop(self.streams.insert(from, stream)),
            Message::Append(Append::Submit { id, .. }) if !self.deposed => {
                let verdict = Verdict::Saved(Stamp::new(Time(self.closed.0 + 1), 0));
                io.send(from, Append::Verdict { id, verdict, commit_time: Default::default() }.into());
            }
            _ => {}
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        if io.now() >= self.next_tick {
            self.next_tick = io.now() + Duration::from_millis(10);
            let (after, through) = (self.closed, if self.deposed { self.closed } else { io.wall() });
            self.closed = through;
            for (&peer, &stream) in &self.streams {
                let after = after.min(Time(through.0 - 1));
                io.send(
                    peer,
                    Publish::Records {
                        ledger: 0,
                        stream,
                        after,
                        through,
                        saved: Time::ZERO,
                        records: Default::default(),
                    }
                    .into(),
                );
            }
        }
        self.next_tick
    }
}

/// Keeps the maps and rosters that its role is sent.
pub struct Listener {
    pub uplink: Uplink,
    pub rosters: Vec<Arc<Roster>>,
}

impl Machine for Listener {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match message {
            Message::Control(message) => drop(self.uplink.receive(from, message, io)),
            Message::Invoke(Invoke::Roster(roster)) => self.rosters.push(roster),
            Message::Invoke(Invoke::Revision(revision)) => {
                match self.rosters.last().and_then(|roster| roster.revised(&revision)) {
                    Some(roster) => self.rosters.push(roster.into()),
                    None => io.send(from, Invoke::AskRoster { app: revision.app.clone() }.into()),
                }
            }
            _ => {}
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        self.uplink.poll(io, Report::default)
    }
}

/// Its executors are ready at once, and answer no pings.
#[derive(Clone, Default)]
pub struct Pretend(pub Arc<Mutex<Pretended>>);

#[derive(Default)]
pub struct Pretended {
    pub running: BTreeMap<u64, (Launch, Duration)>,
    pub started: usize,
    pub machine_busy: f32,
    pub ports_in_use: Vec<u16>,
    /// Its executors never become ready.
    pub hangs: bool,
    /// Its executors use no CPU time.
    pub is_frozen: bool,
    /// Its executors end only if they are killed.
    pub ignores_drain: bool,
    events: VecDeque<Launched>,
}

impl Launcher for Pretend {
    fn start(&mut self, id: u64, launch: Launch) {
        let mut state = self.0.lock().unwrap();
        state.started += 1;
        if state.ports_in_use.contains(&launch.listen.port()) {
            return state.events.push_back(Launched::Exited { id });
        }
        let pid = state.started as u32;
        state.running.insert(id, (launch, Duration::ZERO));
        if state.hangs {
            return;
        }
        state.events.extend([Launched::Ready { id, pid }, Launched::Printed { id, line: "hello".into() }]);
    }

    fn drain(&mut self, id: u64) {
        if !self.0.lock().unwrap().ignores_drain {
            self.kill(id);
        }
    }

    fn kill(&mut self, id: u64) {
        let mut state = self.0.lock().unwrap();
        state.running.remove(&id);
        state.events.push_back(Launched::Exited { id });
    }

    fn cpu(&mut self, id: u64) -> Duration {
        let state = self.0.lock().unwrap();
        state.running.get(&id).filter(|_| !state.is_frozen).map_or(Duration::ZERO, |(_, cpu)| *cpu)
    }

    fn machine_busy(&mut self) -> f32 {
        self.0.lock().unwrap().machine_busy
    }

    fn next(&mut self) -> Option<Launched> {
        self.0.lock().unwrap().events.pop_front()
    }
}
