//! A queue in which callers take turns.

use std::collections::VecDeque;
use std::hash::Hash;

use hence_wire::SecretTable;

/// Each caller's items leave in the order in which they came, and one caller's backlog delays another's by one item.
pub struct Rota<Caller, Item> {
    /// Those who have items, the next first.
    callers: VecDeque<Caller>,
    items: SecretTable<Caller, VecDeque<Item>>,
}

impl<Caller, Item> Default for Rota<Caller, Item> {
    fn default() -> Self {
        Rota { callers: VecDeque::new(), items: SecretTable::default() }
    }
}

impl<Caller: Clone + Eq + Hash, Item> Rota<Caller, Item> {
    pub fn push(&mut self, caller: Caller, item: Item) {
        let items = self.items.entry(caller.clone()).or_default();
        self.callers.extend(items.is_empty().then_some(caller));
        items.push_back(item);
    }

    pub fn callers(&self) -> impl Iterator<Item = &Caller> {
        self.callers.iter()
    }

    /// The item whose turn it is.
    pub fn front(&self) -> Option<&Item> {
        self.items.get(self.callers.front()?)?.front()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Item> {
        self.callers.iter().flat_map(|caller| &self.items[caller])
    }

    /// Takes the oldest item of the first caller that may have a turn.
    pub fn pop(&mut self, may: impl Fn(&Caller) -> bool) -> Option<Item> {
        let caller = self.callers.remove(self.callers.iter().position(may)?)?;
        let items = self.items.get_mut(&caller).expect("a listed caller has items");
        let item = items.pop_front();
        if items.is_empty() {
            self.items.remove(&caller);
        } else {
            self.callers.push_back(caller);
        }
        item
    }
}
