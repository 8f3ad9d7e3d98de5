//! Short keys, ready to be copied into JSON.

use std::cell::Cell;

use crate::quickjs::{Key, Vm};

const SLOTS: usize = 512;
const MAX_BYTES: usize = 27;

/// What precedes a property's value: `,"name":`.
#[derive(Clone, Copy)]
struct Label {
    key: Key,
    length: u8,
    /// It is padded, as copying a fixed number of bytes takes no call.
    text: [u8; MAX_BYTES],
}

/// A direct-mapped cache, so keys that are really data cannot fill it for good.
pub struct Labels(Box<[Cell<Label>; SLOTS]>);

impl Labels {
    pub fn new() -> Labels {
        let empty = Label { key: Key::NONE, length: 0, text: [0; MAX_BYTES] };
        Labels(Box::new(std::array::from_fn(|_| Cell::new(empty))))
    }

    /// Writes a key's label, and returns whether it had one.
    #[inline]
    pub fn write(&self, key: Key, out: &mut Vec<u8>) -> bool {
        let label = self.0[key.number() % SLOTS].get();
        if label.key == key {
            let end = out.len() + usize::from(label.length);
            out.extend_from_slice(&label.text);
            out.truncate(end);
        }
        label.key == key
    }

    /// Keeps a key's label, unless it is long.
    pub fn insert(&self, vm: &Vm, key: Key, text: &[u8]) {
        let mut label = Label { key, length: text.len() as u8, text: [0; MAX_BYTES] };
        if let Some(room) = label.text.get_mut(..text.len()) {
            room.copy_from_slice(text);
            vm.keep_key(key, self.0[key.number() % SLOTS].replace(label).key);
        }
    }
}
