//! Apps' code. Every controller keeps what is deployed in memory, and can get it from another, so
//! that executors can start while the registry is down.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hence_registry::{Registry, Request};
use hence_wire::map::{CodeId, Map, Role};
use hence_wire::message::invoke::{Bundle, Invoke};
use hence_wire::{Io, Moment, Peer};

use crate::edits::code_id;

const ASK_AGAIN: Duration = Duration::from_millis(300);
/// How long code that no app runs is kept, or looked for.
const UNUSED_LIFE: Duration = Duration::from_secs(60);

struct Search {
    requesters: BTreeSet<Peer>,
    began: Moment,
    ask_again: Moment,
}

#[derive(Default)]
pub struct CodeCache {
    bundles: BTreeMap<CodeId, (Arc<Bundle>, Moment)>,
    searches: BTreeMap<CodeId, Search>,
    /// Asked of the registry and not yet answered.
    fetching: BTreeSet<CodeId>,
}

impl CodeCache {
    pub fn ask(&mut self, from: Peer, id: CodeId, registry: &mut dyn Registry, io: &mut dyn Io) {
        match self.bundles.get(&id) {
            Some((bundle, _)) => io.send(from, Invoke::Code(id, Some(bundle.clone())).into()),
            None => drop(self.search(id, registry, io.now()).requesters.insert(from)),
        }
    }

    pub fn add(&mut self, bundle: Arc<Bundle>, io: &mut dyn Io) -> CodeId {
        let id = code_id(&bundle);
        self.conclude(id, Some(&bundle), io);
        self.bundles.insert(id, (bundle, io.now()));
        id
    }

    pub fn fetched(&mut self, id: CodeId, result: io::Result<Option<Bundle>>, io: &mut dyn Io) {
        self.fetching.remove(&id);
        match result {
            Ok(Some(bundle)) => drop(self.add(Arc::new(bundle), io)),
            Ok(None) => self.conclude(id, None, io),
            Err(error) => tracing::debug!("cannot fetch code: {error}"),
        }
    }

    pub fn lost(&mut self, peer: Peer) {
        for search in self.searches.values_mut() {
            search.requesters.remove(&peer);
        }
    }

    /// Looks for deployed code that is not here, and drops what is no longer needed.
    pub fn tidy(&mut self, map: &Map, registry: &mut dyn Registry, io: &mut dyn Io) {
        let now = io.now();
        let deployed: BTreeSet<CodeId> = map.apps.values().map(|app| app.code).collect();
        self.bundles.retain(|id, (_, added)| deployed.contains(id) || now < *added + UNUSED_LIFE);
        self.searches.retain(|_, search| now < search.began + UNUSED_LIFE);
        for id in deployed {
            if !self.bundles.contains_key(&id) {
                self.search(id, registry, now);
            }
        }
        for (&id, search) in self.searches.iter_mut().filter(|(_, search)| now >= search.ask_again) {
            search.ask_again = now + ASK_AGAIN;
            if self.fetching.insert(id) {
                registry.submit(Request::GetCode(id), now);
            }
            for (_, controller) in map.with_role(Role::Controller) {
                io.send(Peer::At(controller), Invoke::AskCode(id).into());
            }
        }
    }

    fn search(&mut self, id: CodeId, registry: &mut dyn Registry, now: Moment) -> &mut Search {
        self.searches.entry(id).or_insert_with(|| {
            if self.fetching.insert(id) {
                registry.submit(Request::GetCode(id), now);
            }
            Search { requesters: BTreeSet::new(), began: now, ask_again: now + ASK_AGAIN }
        })
    }

    fn conclude(&mut self, id: CodeId, bundle: Option<&Arc<Bundle>>, io: &mut dyn Io) {
        for requester in self.searches.remove(&id).into_iter().flat_map(|search| search.requesters) {
            io.send(requester, Invoke::Code(id, bundle.cloned()).into());
        }
    }
}
