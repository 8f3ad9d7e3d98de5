//! An experiment: an executor that sends its misses straight to the stores.
//!
//! It wraps the executor and takes over its reads. The relay is only told which keys to watch, at the
//! same time as the stores are asked, and the executor gets its answer when both have replied.

use std::sync::Arc;

use causal::Time;
use wire::map::Map;
use wire::message::read::{Fill, Read, Unable};
use wire::message::watch::Watch;
use wire::{Io, Machine, Message, Moment, Peer, Table};

use crate::reads::{Reader, Reads, Site, Slot};

pub struct Direct<M> {
    executor: M,
    state: State,
}

#[derive(Default)]
struct State {
    map: Option<Arc<Map>>,
    node: u32,
    reads: Reads,
    halves: Table<(Peer, u64), Halves>,
}

#[derive(Default)]
struct Halves {
    watched_after: Option<Option<Time>>,
    results: Option<Vec<Result<Fill, Unable>>>,
}

struct Intercept<'a>(&'a mut State, &'a mut dyn Io);

impl Io for Intercept<'_> {
    fn send(&mut self, to: Peer, message: Message) {
        let Intercept(state, io) = self;
        match (message, &state.map) {
            (Message::Watch(Watch::Read { id, snapshot, wants }), Some(map)) => {
                io.send(
                    to,
                    Watch::Add { id, tags: wants.iter().map(|want| want.key.tag()).collect() }.into(),
                );
                state.halves.insert((to, id), Halves::default());
                let reader = Reader { peer: to, id, watched_after: None, shared_after: None };
                let slots = wants.iter().map(|_| Slot::new(None)).collect();
                state.reads.begin((reader, snapshot), wants, slots, Site { map, node: state.node }, *io);
            }
            (message, _) => io.send(to, message),
        }
    }
    fn now(&self) -> Moment {
        self.1.now()
    }
    fn wall(&self) -> Time {
        self.1.wall()
    }
    fn random(&mut self) -> u64 {
        self.1.random()
    }
    fn flush(&mut self) {
        self.1.flush()
    }
    fn backlog(&self, peer: Peer) -> usize {
        self.1.backlog(peer)
    }
    fn close(&mut self, peer: Peer) {
        self.1.close(peer)
    }
    fn halt(&mut self, reason: String) {
        self.1.halt(reason)
    }
}

impl<M: Machine> Direct<M> {
    pub fn new(executor: M) -> Self {
        Direct { executor, state: State::default() }
    }

    fn join(&mut self, (relay, id): (Peer, u64), add: impl FnOnce(&mut Halves), io: &mut dyn Io) {
        let Some(mut halves) = self.state.halves.remove(&(relay, id)) else { return };
        add(&mut halves);
        if let Halves { watched_after: Some(watched_after), results: Some(results) } = halves {
            let filled = Watch::Filled { id, watched_after, results };
            self.executor.receive(relay, filled.into(), &mut Intercept(&mut self.state, io));
        } else {
            self.state.halves.insert((relay, id), halves);
        }
    }
}

impl<M: Machine> Machine for Direct<M> {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        let state = &mut self.state;
        match (message, &state.map) {
            (Message::Watch(Watch::Map(node, map)), _) => (state.node, state.map) = (node, Some(map)),
            (Message::Watch(Watch::Added { id, after }), _) => {
                self.join((from, id), |halves| halves.watched_after = Some(after), io);
            }
            (Message::Read(Read::Got { id, results }), Some(map)) => {
                state.reads.got(id, results, Site { map, node: state.node }, io);
            }
            (message, _) => self.executor.receive(from, message, &mut Intercept(state, io)),
        }
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.state.halves.retain(|(relay, _), _| *relay != peer);
        if let Some(map) = &self.state.map {
            self.state.reads.lost(peer, Site { map, node: self.state.node }, io);
        }
        self.executor.lost(peer, &mut Intercept(&mut self.state, io));
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        for pending in std::mem::take(&mut self.state.reads.finished) {
            let results = pending.slots.into_iter().map(|slot| slot.result).collect();
            self.join((pending.reader.peer, pending.reader.id), |halves| halves.results = Some(results), io);
        }
        let next = self.executor.poll(&mut Intercept(&mut self.state, io));
        let Some(map) = &self.state.map else { return next };
        let hedge = self.state.reads.poll(Site { map, node: self.state.node }, io);
        if self.state.reads.finished.is_empty() { next.min(hedge) } else { io.now() }
    }
}
