//! Decoded values, kept beside the cached JSON that they came from.
//!
//! They are frozen, so every call can be handed the same objects. Strings, numbers and tiny objects
//! are not kept: decoding one costs about as much as fetching its memo from memory would.

use std::cell::Cell;
use std::fmt;
use std::rc::Weak;

use lattice::{Json, Value};

use crate::engine::Engine;
use crate::quickjs::{Attempt, Frozen, Js};

const SHORTEST_KEPT: usize = 32;

/// A slot for the JavaScript form of one [`Value`]. Its owner replaces it with an empty one whenever
/// that value changes. It may outlive the runtime that filled it, or be shown to another.
#[derive(Default)]
pub struct Memo(Cell<Option<Kept>>);

struct Kept {
    engine: Weak<Engine>,
    root: Frozen,
}

impl Drop for Kept {
    fn drop(&mut self) {
        if let Some(engine) = self.engine.upgrade() {
            engine.vm.release(self.root);
        }
    }
}

impl Memo {
    /// Roughly the bytes that a full memo of `value` holds.
    pub fn weight(value: &Value) -> usize {
        match value {
            Value::Register(json) => list_weight(json.iter()),
            Value::Versions(versions) => list_weight(versions.values()),
            Value::Feed(feed) => list_weight(feed.newest(u32::MAX)),
            _ => 0,
        }
    }

    #[inline]
    fn recall(&self, engine: &Engine) -> Option<Js> {
        let kept = self.0.take();
        let ours = kept.as_ref().filter(|kept| std::ptr::eq(kept.engine.as_ptr(), engine));
        let root = ours.map(|kept| engine.vm.frozen_root(kept.root));
        self.0.set(kept);
        root
    }

    fn fill(&self, engine: &Engine, make: impl FnOnce() -> Attempt<Js>) -> Attempt<Js> {
        let root = engine.vm.make_frozen(make)?;
        self.0.set(Some(Kept { engine: engine.this.clone(), root }));
        Ok(engine.vm.frozen_root(root))
    }
}

impl Engine {
    /// A register's value.
    #[inline]
    pub fn decode_one(&self, json: &Json, memo: Option<&Memo>) -> Attempt<Js> {
        let decode = || self.codec.decode_frozen(&self.vm, json);
        match memo.map(|memo| (memo, memo.recall(self))) {
            Some((_, Some(kept))) => Ok(kept),
            Some((memo, None)) if is_worth_keeping(json) => memo.fill(self, decode),
            _ => decode(),
        }
    }

    /// A new array, which its reader may sort, of the first of a value's entries.
    pub fn decode_list<'a>(
        &self,
        entries: impl ExactSizeIterator<Item = &'a Json>,
        memo: Option<&Memo>,
    ) -> Attempt<Js> {
        let (count, mut entries) = (entries.len(), entries.peekable());
        let memo = memo.filter(|_| entries.peek().is_some_and(|first| is_worth_keeping(first)));
        let decode = || self.vm.array_of(entries.map(|entry| self.codec.decode_frozen(&self.vm, entry)));
        let Some(memo) = memo else { return decode() };
        let enough = |kept: &Js| kept.get().elements().is_some_and(|elements| elements.len() >= count);
        let kept = memo.recall(self).filter(enough).map_or_else(|| memo.fill(self, decode), Ok)?;
        self.vm.array_of((0..count).map(|index| self.vm.element(kept.get(), index as u32)))
    }
}

#[inline]
fn is_worth_keeping(json: &Json) -> bool {
    json.len() >= SHORTEST_KEPT && json.starts_with(['{', '['])
}

fn list_weight<'a>(entries: impl Iterator<Item = &'a Json>) -> usize {
    // Punctuation inside strings is counted too, which errs on the safe side.
    let beyond_text = |byte| match byte {
        b'{' => 112,
        b'[' => 224,
        b',' => 32,
        b'"' => 8,
        _ => 0u32,
    };
    let weight = |json: &Json| json.len() + json.bytes().map(beyond_text).sum::<u32>() as usize;
    let mut entries = entries.peekable();
    if entries.peek().is_some_and(|first| is_worth_keeping(first)) { entries.map(weight).sum() } else { 0 }
}

/// A copy is empty: it goes with a copy of the value, which may then change.
impl Clone for Memo {
    fn clone(&self) -> Memo {
        Memo::default()
    }
}

impl fmt::Debug for Memo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Memo")
    }
}
