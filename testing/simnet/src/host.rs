use std::collections::{BTreeSet, VecDeque};
use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::Duration;

use hence_causal::Time;
use hence_wire::{Address, Moment, Table};

use crate::Random;
use crate::network::{Parcel, Pipe};
use crate::offload::Offload;

/// A process, with the clocks and the network link of the computer that it runs on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Host(pub(crate) u32);

impl Host {
    /// An address that no other host makes.
    pub fn address(self, port: u16) -> Address {
        Address::new(Ipv4Addr::from_bits((10 << 24) + self.0).into(), port)
    }

    pub(crate) fn index(self) -> usize {
        self.0 as usize
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Life {
    Running,
    Paused,
    /// Its kernel still answers, so connections to it are refused at once.
    Killed,
    PoweredOff,
}

pub struct HostState {
    pub name: String,
    pub life: Life,
    pub ports: Vec<usize>,
    pub clock: Clock,
    /// How far ahead its wall clock is, in microseconds.
    pub wall_error: i64,
    /// The last date that it kept, and the true time at which it did. Nothing counts on from that once it has lost power.
    pub kept_date: Option<(Time, Option<Duration>)>,
    pub wants_fresh_start: bool,
    /// The true time at which it was last paused.
    pub paused_at: u64,
    /// Called at the next `flush`, which is the last thing that the host does.
    pub at_fatal_flush: Option<Box<dyn FnOnce()>>,
}

impl HostState {
    pub fn new(name: String, drift: u64, random: &mut Random) -> HostState {
        let clock = Clock { started: 0, origin: 0, rate: MILLION - drift + random.within(0..2 * drift) };
        HostState {
            name,
            life: Life::Killed,
            ports: Vec::new(),
            clock,
            wall_error: 0,
            kept_date: None,
            wants_fresh_start: false,
            paused_at: 0,
            at_fatal_flush: None,
        }
    }
}

const MILLION: u64 = 1_000_000;

/// A monotonic clock, which read `origin` at the true time `started`.
pub struct Clock {
    pub started: u64,
    pub origin: u64,
    /// Its microseconds in a true second.
    rate: u64,
}

impl Clock {
    pub fn read(&self, now: u64) -> Moment {
        Moment(self.origin + (now - self.started) * self.rate / MILLION)
    }

    /// Has it read now what it did `missed` microseconds ago.
    pub fn miss(&mut self, missed: u64, now: u64) {
        (self.origin, self.started) = (self.read(now - missed).0, now);
    }

    /// The first true time at which it reads `moment` or more.
    pub fn reaches(&self, moment: Moment) -> Option<u64> {
        Some(self.started + moment.0.saturating_sub(self.origin).checked_mul(MILLION)?.div_ceil(self.rate))
    }
}

/// What a driver keeps for one machine.
pub struct Port {
    pub host: Host,
    pub address: Address,
    /// The pipes that it sends into, one for each open connection.
    pub pipes: BTreeSet<Pipe>,
    pub dialled: Table<Address, Pipe>,
    /// What has arrived, by the pipe that it came through.
    pub inbox: VecDeque<(Pipe, Parcel)>,
    pub outbox: Vec<(Pipe, Parcel)>,
    pub offload: Offload,
    pub turn_time: Range<Duration>,
    pub is_loaded: bool,
    /// When the turn that it is taking ends.
    pub busy_until: Option<u64>,
    /// When it wants its next turn, and the earliest timer event that is on its way.
    pub due: u64,
    pub timer: u64,
    pub ending: Option<Ending>,
}

/// Why a host will not outlive the turn. Nothing more is sent.
pub enum Ending {
    Halt(String),
    PowerLoss,
}

impl Port {
    pub fn new(host: Host, address: Address) -> Port {
        Port {
            host,
            address,
            pipes: BTreeSet::new(),
            dialled: Table::default(),
            inbox: VecDeque::new(),
            outbox: Vec::new(),
            offload: Offload::default(),
            turn_time: Range::default(),
            is_loaded: false,
            busy_until: None,
            due: u64::MAX,
            timer: u64::MAX,
            ending: None,
        }
    }
}
