use std::collections::BTreeSet;
use std::sync::Arc;

use hence_causal::Time;
use hence_lattice::{Family, Text};
use hence_wire::map::{Map, Role};
use hence_wire::message::admin::Status;
use hence_wire::message::survey::{Content, Purpose};
use hence_wire::{Io, Machine, Message, Moment, Peer};

use super::errand::{Errand, Failure};

const ATTEMPTS: usize = 6;

/// Finds up to `limit` ids of a family. No index leads to them, so it reads range after range.
pub struct List {
    map: Arc<Map>,
    snapshot: Time,
    family: Family,
    limit: usize,
    range: usize,
    attempt: usize,
    errand: Option<Errand>,
    ids: BTreeSet<Text>,
    failure: Option<String>,
}

impl List {
    pub fn new(status: &Status, family: Family, limit: usize) -> List {
        let (map, snapshot) = (status.map.clone(), status.frontier);
        List {
            map,
            snapshot,
            family,
            limit,
            range: 0,
            attempt: 0,
            errand: None,
            ids: BTreeSet::new(),
            failure: None,
        }
    }

    fn is_done(&self) -> bool {
        self.failure.is_some() || self.ids.len() >= self.limit || self.range == self.map.ranges.len()
    }

    /// In order.
    pub fn outcome(&self) -> Option<Result<Vec<Text>, String>> {
        let ids = || Ok(self.ids.iter().take(self.limit).cloned().collect());
        self.is_done().then(|| self.failure.clone().map_or_else(ids, Err))
    }
}

impl Machine for List {
    fn receive(&mut self, _from: Peer, message: Message, io: &mut dyn Io) {
        if let Some(Content::Ids(ids)) = self.errand.as_mut().and_then(|errand| errand.receive(&message, io))
        {
            self.ids.extend(ids.iter().cloned());
        }
    }

    fn lost(&mut self, peer: Peer, _io: &mut dyn Io) {
        self.errand.iter_mut().for_each(|errand| errand.lost(peer));
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        while !self.is_done() {
            let range = &self.map.ranges[self.range];
            let store = self.map.address(range.replicas[self.attempt % range.replicas.len()], Role::Store);
            let begin = |at| Errand::new(at, vec![range.span], self.snapshot, Purpose::List(self.family), io);
            self.errand = self.errand.take().or_else(|| store.map(begin));
            let next = self.errand.as_mut().map_or(Moment::NEVER, |errand| errand.poll(io));
            match self.errand.as_ref().map_or(Some(Err(Failure::Silent)), |errand| errand.end) {
                None => return next,
                Some(Ok(())) => (self.range, self.attempt) = (self.range + 1, 0),
                Some(Err(failure)) => {
                    if let Failure::Expired(frontier) = failure {
                        self.snapshot = self.snapshot.max(frontier);
                    }
                    self.attempt += 1;
                    self.failure = (self.attempt == ATTEMPTS).then(|| {
                        format!("a range cannot be read, as its store {failure}: see `hence status`")
                    });
                }
            }
            self.errand = None;
        }
        Moment::NEVER
    }
}
