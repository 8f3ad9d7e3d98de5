use std::time::Duration;

use hence_causal::Time;
use hence_lattice::{Place, Value};
use hence_wire::map::Role;
use hence_wire::message::admin::Status;
use hence_wire::message::read::{Query, Read, Unable, Want};
use hence_wire::{Address, Io, Machine, Message, Moment, Peer};

const SILENCE: Duration = Duration::from_secs(2);

/// Reads one key, from each of its stores in turn until one answers.
pub struct Lookup {
    snapshot: Time,
    want: Want,
    untried: Vec<Address>,
    due: Moment,
    outcome: Option<Result<Value, String>>,
}

impl Lookup {
    pub fn new(status: &Status, want: Want) -> Lookup {
        let range = status.map.range_of(Place::of(&want.key.id));
        let stores = range.into_iter().flat_map(|range| range.leaving.iter().chain(&range.replicas));
        let untried = stores.filter_map(|&node| status.map.address(node, Role::Store)).collect();
        Lookup { snapshot: status.frontier, want, untried, due: Moment(0), outcome: None }
    }

    pub fn outcome(&self) -> Option<Result<Value, String>> {
        self.outcome.clone()
    }
}

impl Machine for Lookup {
    fn receive(&mut self, _from: Peer, message: Message, _io: &mut dyn Io) {
        let Message::Read(Read::Got { mut results, .. }) = message else { return };
        match results.pop() {
            Some(Ok(fill)) => self.outcome = Some(Ok(fill.value)),
            Some(Err(Unable::TooLarge)) => {
                self.outcome = Some(Err("it is too large: ask for less of it".into()))
            }
            _ => self.due = Moment(0),
        }
    }

    fn lost(&mut self, _peer: Peer, _io: &mut dyn Io) {
        self.due = Moment(0);
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        if self.outcome.is_none() && io.now() >= self.due {
            let get = Read::Get {
                id: 0,
                query: Query::new(self.snapshot, [self.want.clone()]),
                time_left: SILENCE,
            };
            match self.untried.pop() {
                Some(store) => io.send(Peer::At(store), get.into()),
                None => self.outcome = Some(Err("none of its stores can answer: see `hence status`".into())),
            }
            self.due = io.now() + SILENCE;
        }
        if self.outcome.is_some() { Moment::NEVER } else { self.due }
    }
}
