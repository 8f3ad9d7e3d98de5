//! Chains of calls on executors that take turns on one core at random, so that each is often silent for over 100 ms.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use hence_causal::Time;
use hence_executor::Executor;
use hence_wire::message::invoke::Invoke;
use hence_wire::message::miss::Miss;
use hence_wire::{Io, Machine, Message, Moment, Peer, Table};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::rig::{CALLER, Outbox, address, request, start_among};

const APP: &str = "import { query } from 'hence';
    export const link = query((ctx, { left = 10 }) => {
      console.log('ran');
      return left > 1 ? ctx.call(link, { left: left - 1 }, { affinity: ctx.uuid() }) : 0;
    });";
const CALL_TIME: Duration = Duration::from_millis(6);
const TURN_TIME: Duration = Duration::from_micros(50);
const CHAINS: u64 = 100;
const PORTS: std::ops::Range<u16> = 100..124;

/// The network, and the clock.
#[derive(Default)]
struct Core {
    now: Rc<Cell<Moment>>,
    /// The executor that has the core.
    port: u16,
    /// `None` stands for the loss of a connection.
    inboxes: Table<u16, Vec<(Peer, Option<Message>)>>,
    answered: u64,
}

impl Core {
    fn post(&mut self, to: Peer, message: Option<Message>) {
        let (port, from) = match to {
            Peer::At(callee) => (callee.port(), Peer::Caller(self.port.into())),
            Peer::Caller(caller) => (caller as u16, Peer::At(address(self.port))),
        };
        self.inboxes.entry(port).or_default().push((from, message));
    }
}

impl Io for Core {
    fn now(&self) -> Moment {
        self.now.get()
    }
    fn wall(&self) -> Time {
        Time::ZERO
    }
    fn random(&mut self) -> u64 {
        0
    }
    fn send(&mut self, to: Peer, message: Message) {
        match message {
            Message::Miss(_) => {
                let ready = Miss::Ready(Default::default()).into();
                self.inboxes.entry(self.port).or_default().push((to, Some(ready)));
            }
            Message::Invoke(Invoke::Reply { reply, .. }) if to == CALLER => {
                self.answered += u64::from(reply.is_ok())
            }
            _ => self.post(to, Some(message)),
        }
    }
    fn flush(&mut self) {}
    fn backlog(&self, _: Peer) -> usize {
        0
    }
    fn close(&mut self, peer: Peer) {
        self.post(peer, None);
    }
    fn halt(&mut self, reason: String) {
        panic!("{reason}")
    }
}

#[test]
fn executors_that_wait_for_a_core_do_not_run_chains_again() {
    let (mut core, runs, setup) = (Core::default(), Rc::new(Cell::new(0)), &mut Outbox::default());
    let mut random = StdRng::seed_from_u64(1);
    let start = |port| {
        let (now, runs) = (core.now.clone(), runs.clone());
        let log = Box::new(move |_: &str, _: &str, _: &str| {
            now.set(now.get() + CALL_TIME);
            runs.set(runs.get() + 1);
        });
        (port, start_among(port, PORTS, APP, hence_runtime::Limits::default(), log, setup))
    };
    let mut executors: Vec<(u16, Executor)> = PORTS.map(start).collect();
    for id in 0..CHAINS {
        request(&mut executors[random.next_u32() as usize % PORTS.len()].1, id, "link", setup);
    }
    while executors.iter().any(|(_, executor)| !executor.is_idle()) {
        let (port, executor) = &mut executors[random.next_u32() as usize % PORTS.len()];
        core.port = *port;
        for (from, message) in core.inboxes.remove(port).unwrap_or_default() {
            match message {
                Some(message) => executor.receive(from, message, &mut core),
                None => executor.lost(from, &mut core),
            }
        }
        executor.poll(&mut core);
        core.now.set(core.now() + TURN_TIME);
    }
    println!("{} chains were answered, for {} calls, by {:?}", core.answered, runs.get(), core.now());
    assert_eq!(core.answered, CHAINS);
    assert!(runs.get() <= 10 * CHAINS * 105 / 100);
}
