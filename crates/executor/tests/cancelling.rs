//! A call that is given up must stop all the way down, or retries multiply with each level.

use std::sync::Arc;
use std::time::Duration;

use causal::{Time, View};
use hence_executor::{Config, Executor};
use wire::map::CodeId;
use wire::message::invoke::{Bundle, Call, Invoke, Roster, Scope};
use wire::message::miss::Miss;
use wire::message::watch::Directory;
use wire::{Address, Io, Machine, Message, Moment, Peer};

const APP: &str = "import { query } from 'hence';
    export const down = query((ctx) => ctx.call(down, {}, { affinity: 'a' }));";
const CALLER: Peer = Peer::Caller(1);
const TICKET: u64 = 7;

fn address(port: u16) -> Address {
    ([10, 0, 0, 1], port).into()
}

/// Keeps what is sent, and delivers none of it.
#[derive(Default)]
struct Outbox {
    now: Moment,
    sent: Vec<(Peer, Invoke)>,
}

impl Io for Outbox {
    fn now(&self) -> Moment {
        self.now
    }
    fn wall(&self) -> Time {
        Time::ZERO
    }
    fn random(&mut self) -> u64 {
        0
    }
    fn send(&mut self, to: Peer, message: Message) {
        if let Message::Invoke(message) = message {
            self.sent.push((to, message));
        }
    }
    fn flush(&mut self) {}
    fn backlog(&self, _: Peer) -> usize {
        0
    }
    fn close(&mut self, _: Peer) {}
    fn halt(&mut self, reason: String) {
        panic!("{reason}")
    }
}

/// An executor in the middle of a chain, with the callee that it waits for and that call's id.
fn in_the_middle(io: &mut Outbox) -> (Executor, Peer, u64) {
    let (cache_server, bundle) = (address(1), Bundle::of(APP.to_owned()));
    let (region, mut cache) = (Arc::new(cache::Region::create(0, 0).unwrap()), cache::Cache::default());
    cache.add_region(0, region.clone());
    let mut executor = Executor::new(Config {
        app: "app".into(),
        address: address(2),
        region,
        cache_server,
        seed: [0; 32],
        limits: runtime::Limits::default(),
        slow_lane: None,
        log: Box::new(|_, _, line| panic!("{line}")),
    });
    let (code, frontier) = (CodeId(1), Time(1));
    let call = Call {
        id: TICKET,
        app: "app".into(),
        function: "down".into(),
        arguments: "{}".into(),
        scope: Scope {
            code,
            view: View::at(frontier),
            seen: View::default(),
            now: frontier,
            guard: None,
            roster: 1,
            traced: false,
        },
        writes: Vec::new(),
        depth: 1,
        may_write: false,
        time_left: Duration::from_secs(30),
    };
    let roster =
        Roster { app: "app".into(), version: 1, slots: (3..9).map(|port| Some(address(port))).collect() };
    cache.reset(frontier);
    for (from, message) in [
        (CALLER, Invoke::Code(code, Some(bundle.into())).into()),
        (CALLER, Invoke::Roster(roster.into()).into()),
        (CALLER, Invoke::Call(call).into()),
        (Peer::At(cache_server), Miss::Ready(Arc::new(Directory::default())).into()),
    ] {
        executor.receive(from, message, io);
        executor.poll(io);
    }
    match io.sent.pop() {
        Some((callee, Invoke::Call(call))) => (executor, callee, call.id),
        other => panic!("it sent {other:?}"),
    }
}

#[test]
fn giving_up_a_call_cancels_its_callee_and_tries_it_nowhere_else() {
    let cancel: fn(&mut Executor, &mut Outbox) =
        |executor, io| executor.receive(CALLER, Invoke::Cancel(TICKET).into(), io);
    for give_up in [cancel, |executor, io| executor.lost(CALLER, io)] {
        let io = &mut Outbox::default();
        let (mut executor, callee, id) = in_the_middle(io);
        io.sent.clear();
        give_up(&mut executor, io);
        for _ in 0..500 {
            executor.poll(io);
            io.now = io.now + Duration::from_millis(10);
        }
        assert!(
            matches!(io.sent[..], [(to, Invoke::Cancel(it))] if (to, it) == (callee, id)),
            "{:?}",
            io.sent
        );
        assert!(executor.is_idle());
    }
}

#[test]
fn only_its_own_caller_can_cancel_a_call() {
    let io = &mut Outbox::default();
    let (mut executor, ..) = in_the_middle(io);
    executor.receive(Peer::Caller(2), Invoke::Cancel(TICKET).into(), io);
    assert!(!executor.is_idle());
}
