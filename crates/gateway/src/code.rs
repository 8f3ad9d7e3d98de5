//! Apps' code, fetched from controllers before executors ask for it, and kept for them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hence_wire::map::{CodeId, Map};
use hence_wire::message::invoke::{Bundle, Invoke};
use hence_wire::{Address, Io, Moment, Peer};

const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(400);
/// The controller that lacked it is a moment behind the one that sent the map.
const ASK_AFTER_A_NO: Duration = Duration::from_millis(10);

struct Wanted {
    by: Vec<Peer>,
    ask_at: Moment,
}

#[derive(Default)]
pub struct Code {
    bundles: BTreeMap<CodeId, Arc<Bundle>>,
    wanted: BTreeMap<CodeId, Wanted>,
    asks: usize,
}

fn is_deployed(map: &Map, code: CodeId) -> bool {
    map.apps.values().any(|app| app.code == code || app.earlier.iter().any(|earlier| earlier.code == code))
}

impl Code {
    /// Drops the code that neither the map nor a request names. A request keeps its code through any
    /// deploy or rollback, and may yet move to an executor that has not loaded it.
    pub fn follow(&mut self, map: &Map, in_use: impl Fn(CodeId) -> bool, io: &mut dyn Io) {
        let is_needed = |code| is_deployed(map, code) || in_use(code);
        self.bundles.retain(|&code, _| is_needed(code));
        for (code, wanted) in self.wanted.extract_if(.., |&code, _| !is_needed(code)) {
            wanted.by.into_iter().for_each(|peer| io.send(peer, Invoke::Code(code, None).into()));
        }
        for app in map.apps.values() {
            if !self.bundles.contains_key(&app.code) {
                self.want(app.code);
            }
        }
    }

    fn want(&mut self, code: CodeId) -> &mut Wanted {
        self.wanted.entry(code).or_insert(Wanted { by: Vec::new(), ask_at: Moment(0) })
    }

    pub fn ask(&mut self, from: Peer, code: CodeId, map: Option<&Arc<Map>>, io: &mut dyn Io) {
        match self.bundles.get(&code) {
            None if self.wanted.contains_key(&code) || map.is_some_and(|map| is_deployed(map, code)) => {
                let waiting = &mut self.want(code).by;
                if !waiting.contains(&from) {
                    waiting.push(from);
                }
            }
            bundle => io.send(from, Invoke::Code(code, bundle.cloned()).into()),
        }
    }

    pub fn receive(&mut self, code: CodeId, bundle: Option<Arc<Bundle>>, io: &mut dyn Io) {
        let Some(wanted) = self.wanted.get_mut(&code) else { return };
        let Some(bundle) = bundle else { return wanted.ask_at = io.now() + ASK_AFTER_A_NO };
        wanted.by.iter().for_each(|&peer| io.send(peer, Invoke::Code(code, Some(bundle.clone())).into()));
        self.wanted.remove(&code);
        self.bundles.insert(code, bundle);
    }

    pub fn poll(&mut self, controllers: &[Address], io: &mut dyn Io) -> Moment {
        let mut next = Moment::NEVER;
        for (&code, wanted) in &mut self.wanted {
            if io.now() >= wanted.ask_at && !controllers.is_empty() {
                self.asks += 1;
                io.send(Peer::At(controllers[self.asks % controllers.len()]), Invoke::AskCode(code).into());
                wanted.ask_at = io.now() + ASK_ANOTHER_AFTER;
            }
            next = next.min(wanted.ask_at);
        }
        next
    }
}
