//! A simulated world for [`hence_wire::Machine`]s: hosts, clocks and connections, all from one seed.
//!
//! The same calls on the same seed give the same run, message for message. Time leaps from one
//! event to the next, so an idle minute costs only the turns taken in it.
//!
//! A [`Host`] is one process: its machines die, freeze and are cut off together. Connections behave
//! as [`hence_wire::Peer`] says and as TCP does: a partition holds messages back, and either heals, so
//! that they arrive late, or outlasts [`Config::timeout`], so that the connection is lost.
//!
//! Disks and the registry are not here. A test keeps a handle to each, and passes it to the machine
//! that it starts in a dead one's place.
//!
//! ```
//! # use std::time::Duration;
//! # use hence_wire::{Peer, message::invoke::Invoke};
//! let mut world = hence_simnet::World::new(7);
//! let (alice, bob) = (world.add_probe("alice"), world.add_probe("bob"));
//! world.send(alice, Peer::At(bob), Invoke::Ping);
//! world.run_for(Duration::from_millis(10));
//! assert_eq!(world.received(bob).len(), 1);
//! ```

mod cost;
mod faults;
mod host;
mod network;
mod offload;
mod outbox;
mod probe;
mod random;
mod schedule;
mod turn;

use std::any::Any;
use std::ops::Range;
use std::time::Duration;

use hence_causal::Time;
use hence_wire::{Address, Io, Machine, Message, Table, codec};

pub use cost::Meter;
pub use host::Host;
pub use network::{Envelope, Fate};
pub use outbox::Outbox;
pub use probe::Probe;
pub use random::Random;

use host::{HostState, Port};
use network::Network;
use schedule::{Event, Schedule};

/// What every wall clock reads when a world begins, unless it has been made to jump.
pub const GENESIS: Time = Time(1_800_000_000_000_000);

#[derive(Clone, Debug)]
pub struct Config {
    /// One way, drawn for each write.
    pub delay: Range<Duration>,
    /// What is added to that between different IP addresses.
    pub distance: Duration,
    /// How long a connection bears with a peer that cannot be reached.
    pub timeout: Range<Duration>,
    /// The most by which a host's clock runs fast or slow, in parts per million.
    pub drift: u64,
    /// A connection with more bytes than this waiting is broken.
    pub max_backlog: usize,
    /// The largest frame that may carry a message. Sending a larger one is a bug, and panics. A test
    /// may scale the limit down for the messages whose size it scales down.
    pub max_frame: fn(&Message) -> usize,
    /// Whether what arrives is decoded from its bytes, or is the sender's own value (faster).
    pub decode: bool,
    // Off by default, as it prints a great deal. Set `HENCE_TRACE`, or give `hence-sim --replay`, to follow one failing
    // seed. See journal/switches-without-a-figure.md.
    /// Whether to print every message and fault.
    pub trace: bool,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            delay: Duration::from_micros(100)..Duration::from_micros(600),
            distance: Duration::ZERO,
            timeout: Duration::from_secs(1)..Duration::from_secs(5),
            drift: 500,
            max_backlog: 128 << 20,
            max_frame: |_| codec::MAX_FRAME,
            decode: true,
            trace: std::env::var_os("HENCE_TRACE").is_some(),
        }
    }
}

pub struct World {
    config: Config,
    hosts: Vec<HostState>,
    /// One for each address that has ever been listened on, and the machine there now, if any.
    ports: Vec<Port>,
    machines: Vec<Option<Box<dyn Inspectable>>>,
    port_at: Table<Address, usize>,
    network: Network,
    schedule: Schedule,
    random: Random,
    halts: Vec<(Host, String)>,
    hash: u64,
    meter: Meter,
    cost: fn(&Message) -> Duration,
}

trait Inspectable: Machine + Any {}
impl<M: Machine + Any> Inspectable for M {}

impl World {
    pub fn new(seed: u64) -> World {
        World::with_config(seed, Config::default())
    }

    pub fn with_config(seed: u64, config: Config) -> World {
        // Frames say whether the level is known, which would otherwise depend on what this process has run before.
        hence_wire::level::reach(hence_wire::level::Level::NEWEST);
        World {
            config,
            hosts: Vec::new(),
            ports: Vec::new(),
            machines: Vec::new(),
            port_at: Table::default(),
            network: Network::default(),
            schedule: Schedule::default(),
            random: Random::new(seed),
            halts: Vec::new(),
            hash: 0,
            meter: Meter::default(),
            cost: |_| Duration::ZERO,
        }
    }

    /// True time since the world began. No machine can read it.
    pub fn now(&self) -> Duration {
        Duration::from_micros(self.schedule.now)
    }

    pub fn random(&mut self) -> &mut Random {
        &mut self.random
    }

    /// Covers every message sent so far, with its time. Equal hashes mean an exact replay.
    pub fn hash(&self) -> u64 {
        self.hash
    }

    pub fn add_host(&mut self, name: impl Into<String>) -> Host {
        self.hosts.push(HostState::new(name.into(), self.config.drift, &mut self.random));
        Host(self.hosts.len() as u32 - 1)
    }

    /// Starts a machine, which gets its first turn at once. A dead host comes back to life.
    pub fn start(&mut self, host: Host, address: Address, machine: impl Machine + 'static) {
        let port = *self.port_at.entry(address).or_insert(self.ports.len());
        if port == self.ports.len() {
            self.ports.push(Port::new(host, address));
            self.machines.push(None);
        }
        assert!(self.machines[port].is_none(), "{address} is in use");
        self.revive(host);
        self.note(format_args!("{} starts {address}", self.name(host)));
        self.ports[port].host = host;
        self.hosts[host.index()].ports.push(port);
        self.machines[port] = Some(Box::new(machine));
        self.wake(port);
    }

    /// The machine at an address, unless it is dead. Panics if it is not an `M`.
    pub fn inspect<M: Machine + 'static>(&self, address: Address) -> Option<&M> {
        let machine: &dyn Any = self.machines[*self.port_at.get(&address)?].as_deref()?;
        Some(machine.downcast_ref().expect("the machine is of another type"))
    }

    /// Calls a machine from outside, as the start of its next turn. `None` if it is dead.
    pub fn drive<M: Machine + 'static, T>(
        &mut self,
        address: Address,
        call: impl FnOnce(&mut M, &mut dyn Io) -> T,
    ) -> Option<T> {
        let port = *self.port_at.get(&address)?;
        let result = self.with_machine(port, |machine, io| {
            call((machine as &mut dyn Any).downcast_mut().expect("the machine is of another type"), io)
        })?;
        self.wake(port);
        Some(result)
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.schedule.after(span);
        while self.step(end) {}
    }

    /// Runs until `done`, which is asked after every event. False if `limit` passes first.
    #[must_use]
    pub fn run_until(&mut self, limit: Duration, mut done: impl FnMut(&mut World) -> bool) -> bool {
        let end = self.schedule.after(limit);
        while !done(self) {
            if !self.step(end) {
                return false;
            }
        }
        true
    }

    /// The hosts that have stopped themselves since this was last asked, and why. They are dead.
    pub fn take_halts(&mut self) -> Vec<(Host, String)> {
        std::mem::take(&mut self.halts)
    }

    pub fn name(&self, host: Host) -> &str {
        &self.hosts[host.index()].name
    }

    /// Adds a line to the trace, if there is one.
    pub fn note(&self, line: std::fmt::Arguments) {
        if self.config.trace {
            println!("{:>10.6} {line}", self.now().as_secs_f64());
        }
    }

    fn step(&mut self, end: u64) -> bool {
        let Some(event) = self.schedule.next(end) else { return false };
        match event {
            Event::Arrival(pipe) => self.arrive(pipe),
            Event::Timeout(pipe) => self.time_out(pipe),
            Event::Timer(port) => self.timer(port),
            Event::TurnEnd(port) => self.resume_turn(port),
        }
        true
    }
}
