//! Holds the code of deploys that the backup has yet to take. The registry deletes code as soon as the map no longer names it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hence_wire::map::CodeId;
use hence_wire::message::invoke::Bundle;

use super::encoded_size;

/// It asks for no more once it holds this much.
const MAX_BYTES: usize = 512 << 20;

#[derive(Default)]
pub struct HeldCode {
    lacking: BTreeSet<CodeId>,
    /// Each with its size.
    held: BTreeMap<CodeId, (Arc<Bundle>, usize)>,
}

impl HeldCode {
    /// From now on it is to hold just this code.
    pub fn want(&mut self, mut wanted: BTreeSet<CodeId>) {
        self.held.retain(|id, _| wanted.remove(id));
        self.lacking = wanted;
    }

    /// Some code to ask a controller for.
    pub fn next(&self) -> Option<CodeId> {
        let has_room = || self.held.values().map(|(_, bytes)| bytes).sum::<usize>() < MAX_BYTES;
        self.lacking.first().copied().filter(|_| has_room())
    }

    /// Takes a controller's answer, and returns the code if either has it.
    pub fn hear(&mut self, id: CodeId, answer: Option<Arc<Bundle>>) -> Option<Arc<Bundle>> {
        if self.lacking.remove(&id) {
            self.held.extend(answer.iter().map(|bundle| (id, (bundle.clone(), encoded_size(bundle)))));
        }
        answer.or_else(|| Some(self.held.get(&id)?.0.clone()))
    }
}
