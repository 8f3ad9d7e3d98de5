//! Apps' code. Every controller keeps what is deployed in memory, and can get it from another, so
//! that executors can start while the registry is down. Code that the registry has lost is found in the nodes' copies,
//! and stored again.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hence_registry::{Registry, Request};
use hence_wire::map::{CodeId, Map, Role};
use hence_wire::message::invoke::{Bundle, Invoke};
use hence_wire::{Io, Moment, Peer};

use crate::edits::code_id;
use crate::map_copy::{MapCopy, keepers};

const ASK_AGAIN: Duration = Duration::from_millis(300);
/// How long code that no app runs is kept, or looked for.
const UNUSED_LIFE: Duration = Duration::from_secs(60);

struct Search {
    requesters: BTreeSet<Peer>,
    began: Moment,
    ask_again: Moment,
    /// Whether the registry and the other controllers have had one try already.
    is_wide: bool,
}

#[derive(Default)]
pub struct CodeCache {
    bundles: BTreeMap<CodeId, (Arc<Bundle>, Moment)>,
    searches: BTreeMap<CodeId, Search>,
    /// Asked of the registry and not yet answered.
    fetching: BTreeSet<CodeId>,
    /// Named by the map, and to be stored in the registry, which lacks it.
    pub unstored: BTreeSet<CodeId>,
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

    pub fn get(&self, id: CodeId) -> Option<Arc<Bundle>> {
        self.bundles.get(&id).map(|(bundle, _)| bundle.clone())
    }

    /// Returns the code if it is here, and otherwise looks for it.
    pub fn find(&mut self, id: CodeId, registry: &mut dyn Registry, now: Moment) -> Option<Arc<Bundle>> {
        if !self.bundles.contains_key(&id) {
            self.search(id, registry, now);
        }
        self.get(id)
    }

    pub fn fetched(&mut self, id: CodeId, result: io::Result<Option<Bundle>>, map: &Map, io: &mut dyn Io) {
        self.fetching.remove(&id);
        match result {
            Ok(Some(bundle)) => drop(self.add(Arc::new(bundle), io)),
            Ok(None) if map.named_code().contains(&id) => {}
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
    pub fn tidy(
        &mut self,
        map: &Map,
        mut copy: Option<&mut MapCopy>,
        registry: &mut dyn Registry,
        io: &mut dyn Io,
    ) {
        let now = io.now();
        let deployed: BTreeSet<CodeId> = map.apps.values().map(|app| app.code).collect();
        self.bundles.retain(|id, (_, added)| deployed.contains(id) || now < *added + UNUSED_LIFE);
        self.searches.retain(|_, search| now < search.began + UNUSED_LIFE);
        for id in deployed {
            self.find(id, registry, now);
        }
        for id in &std::mem::take(&mut self.unstored) & &map.named_code() {
            match self.find(id, registry, now) {
                Some(bundle) => {
                    tracing::warn!("putting the code {:08x} back in the registry", id.0 >> 96);
                    registry.submit(Request::PutCode(id, bundle), now);
                }
                None => drop(self.unstored.insert(id)),
            }
        }
        for (&id, search) in self.searches.iter_mut().filter(|(_, search)| now >= search.ask_again) {
            search.ask_again = now + ASK_AGAIN;
            if self.fetching.insert(id) {
                registry.submit(Request::GetCode(id), now);
            }
            if copy.as_mut().is_some_and(|copy| copy.read_code(id, now)) {
                continue;
            }
            let mut sources = Vec::from_iter(map.with_role(Role::Controller).map(|(_, address)| address));
            if std::mem::replace(&mut search.is_wide, true) {
                let keeper = keepers(map).nth(io.random() as usize % keepers(map).count().max(1));
                sources.extend(keeper.and_then(|(node, role)| map.address(node, role)));
            }
            sources.into_iter().for_each(|source| io.send(Peer::At(source), Invoke::AskCode(id).into()));
        }
    }

    fn search(&mut self, id: CodeId, registry: &mut dyn Registry, now: Moment) -> &mut Search {
        self.searches.entry(id).or_insert_with(|| {
            if self.fetching.insert(id) {
                registry.submit(Request::GetCode(id), now);
            }
            Search { requesters: BTreeSet::new(), began: now, ask_again: now + ASK_AGAIN, is_wide: false }
        })
    }

    fn conclude(&mut self, id: CodeId, bundle: Option<&Arc<Bundle>>, io: &mut dyn Io) {
        for requester in self.searches.remove(&id).into_iter().flat_map(|search| search.requesters) {
            io.send(requester, Invoke::Code(id, bundle.cloned()).into());
        }
    }
}
