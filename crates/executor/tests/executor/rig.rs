//! One executor, whose messages go nowhere.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Time, View};
use hence_executor::{Config, Executor, Log};
use hence_runtime::Limits;
use hence_wire::map::CodeId;
use hence_wire::message::append::Append;
use hence_wire::message::invoke::{Bundle, Call, Invoke, Request, Roster, Scope};
use hence_wire::message::miss::Miss;
use hence_wire::message::watch::Directory;
use hence_wire::{Address, Io, Machine, Message, Moment, Peer};

pub const CALLER: Peer = Peer::Caller(1);
pub const CODE: CodeId = CodeId(1);
pub const FRONTIER: Time = Time(1);

pub fn address(port: u16) -> Address {
    ([10, 0, 0, 1], port).into()
}

/// Keeps what is sent, and delivers none of it.
#[derive(Default)]
pub struct Outbox {
    pub now: Moment,
    /// How far the clock moves each time that it is read, so that work takes time.
    pub step: Duration,
    readings: Cell<u32>,
    pub sent: Vec<(Peer, Invoke)>,
    /// What was sent to the cache server.
    pub misses: Vec<(Peer, Miss)>,
    /// What was sent to ledgers.
    pub appends: Vec<Append>,
    /// What every link is said to hold.
    pub backlog: usize,
    /// That of the executor which was started last.
    pub region: Option<Arc<hence_cache::Region>>,
}

impl Io for Outbox {
    fn now(&self) -> Moment {
        self.now + self.step * self.readings.replace(self.readings.get() + 1)
    }
    fn wall(&self) -> Time {
        Time::ZERO
    }
    fn random(&mut self) -> u64 {
        0
    }
    fn send(&mut self, to: Peer, message: Message) {
        match message {
            Message::Invoke(message) => self.sent.push((to, message)),
            Message::Miss(message) => self.misses.push((to, message)),
            Message::Append(message) => self.appends.push(message),
            _ => {}
        }
    }
    fn flush(&mut self) {}
    fn backlog(&self, _: Peer) -> usize {
        self.backlog
    }
    fn close(&mut self, _: Peer) {}
    fn halt(&mut self, reason: String) {
        panic!("{reason}")
    }
}

/// An executor that has the code, a roster of others and a slow lane.
pub fn start(app: &str, limits: Limits, io: &mut Outbox) -> Executor {
    start_among(2, 3..9, app, limits, Box::new(|_, _, _| {}), io)
}

/// An executor at `port`, whose roster has those at the ports of `roster`.
pub fn start_among(
    port: u16,
    roster: Range<u16>,
    app: &str,
    limits: Limits,
    log: Log,
    io: &mut Outbox,
) -> Executor {
    start_at(FRONTIER, port, roster, app, limits, log, io)
}

/// Likewise, with a cache that is at `frontier`.
pub fn start_at(
    frontier: Time,
    port: u16,
    roster: Range<u16>,
    app: &str,
    limits: Limits,
    log: Log,
    io: &mut Outbox,
) -> Executor {
    let (cache_server, mut bundle) = (address(1), Bundle::of(app.to_owned()));
    // It may change the top level as an allowed package may, so that tests reach the drafts.
    bundle.modules.push(hence_runtime::allowing([String::new()]));
    let (region, mut cache) =
        (Arc::new(hence_cache::Region::create(0, 0).unwrap()), hence_cache::Cache::default());
    cache.add_region(0, region.clone());
    io.region = Some(region.clone());
    let mut executor = Executor::new(Config {
        app: "app".into(),
        address: address(port),
        region,
        cache_server,
        seed: [port as u8; 32],
        limits,
        slow_lane: Some(Box::new(|| Some(address(9)))),
        log,
    });
    let roster = Roster {
        app: "app".into(),
        version: 1,
        slots: roster.map(|port| Some(address(port))).collect(),
        ..Roster::default()
    };
    cache.reset(frontier);
    executor.receive(CALLER, Invoke::Code(CODE, Some(bundle.into())).into(), io);
    executor.receive(CALLER, Invoke::Roster(roster.into()).into(), io);
    executor
}

/// Lets an executor that has been given work ask for its cache, and has the cache's server answer.
pub fn connect_cache(executor: &mut Executor, io: &mut Outbox) {
    executor.poll(io);
    executor.receive(Peer::At(address(1)), Miss::Ready(Arc::new(Directory::default())).into(), io);
    executor.poll(io);
}

/// Hands the executor a request for a query.
pub fn request(executor: &mut Executor, id: u64, function: &str, io: &mut Outbox) {
    executor.receive(CALLER, Invoke::Request(query(id, function)).into(), io);
}

pub fn query(id: u64, function: &str) -> Request {
    Request {
        busy_guard: None,
        id,
        app: "app".into(),
        code: CODE,
        function: function.into(),
        arguments: "{}".into(),
        token: View::at(FRONTIER),
        seen: View::default(),
        maybe_seen: Default::default(),
        key: None,
        retired: None,
        begins_unguarded: false,
        name: None,
        step: None,
        date: Time::ZERO,
        session_time: Time::ZERO,
        roster: 1,
        time_left: Duration::from_secs(30),
        traced: false,
        live: None,
        caller: Default::default(),
        secrets: None,
    }
}

/// Hands the executor a call from another, which may write.
pub fn call(executor: &mut Executor, id: u64, function: &str, io: &mut Outbox) {
    call_at(View::at(FRONTIER), executor, id, function, io);
}

/// Likewise, from a request that reads `view`.
pub fn call_at(view: View, executor: &mut Executor, id: u64, function: &str, io: &mut Outbox) {
    executor.receive(CALLER, Invoke::Call(callee(view, id, function)).into(), io);
}

pub fn callee(view: View, id: u64, function: &str) -> Call {
    let seen = View::default();
    Call {
        id,
        app: "app".into(),
        function: function.into(),
        arguments: "{}".into(),
        scope: Scope {
            name: None,
            knows_secret: false,
            unsaved: Vec::new(),
            code: CODE,
            view,
            seen,
            maybe_seen: Default::default(),
            is_job: false,
            now: FRONTIER,
            guard: None,
            roster: 1,
            traced: false,
            live: None,
            is_mutation: Default::default(),
            caller: Default::default(),
            secrets: None,
        },
        writes: Vec::new(),
        depth: 1,
        may_write: true,
        time_left: Duration::from_secs(30),
    }
}
