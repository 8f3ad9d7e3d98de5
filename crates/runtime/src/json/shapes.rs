//! The shapes of the objects that an app keeps reading and returning.
//!
//! For decoding they form a tree, with a key on each edge. The decoder walks it by comparing text,
//! and casts the object whole from the mould where it ends up, without looking up a single name.
//! For encoding, each shape has its keys ready as JSON. Objects that fit neither go the slow way.

use std::rc::Rc;

use wire::Table;

use crate::quickjs::{Attempt, Fields, Mould, Vm};

const MOST_SHAPES: usize = 1024;
/// Beyond these, keys are probably data, and will not come again.
const MOST_KEYS: usize = 32;
const MOST_BRANCHES: usize = 32;
const LONGEST_KEY: usize = 64;

pub type Labels = Rc<[Label]>;

/// What precedes a property's value: `,"name":`.
pub struct Label {
    text: Box<[u8]>,
    /// Its first bytes, padded. Copying a fixed number takes no call.
    head: [u8; 16],
}

impl Label {
    fn new(name: &str) -> Label {
        let mut text = vec![b','];
        super::encode::quote(&mut text, name.as_bytes());
        text.push(b':');
        Label { head: std::array::from_fn(|at| text.get(at).copied().unwrap_or(0)), text: text.into() }
    }

    pub fn len(&self) -> usize {
        self.text.len()
    }

    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        let end = out.len() + self.len();
        match self.len() <= self.head.len() {
            true => out.extend_from_slice(&self.head),
            false => out.extend_from_slice(&self.text),
        }
        out.truncate(end);
    }
}

/// A place in the tree: the keys read so far.
#[derive(Clone, Copy)]
pub struct Place(usize);

struct Node {
    mould: Mould,
    /// Each with its key, as `"name":`.
    branches: Vec<(Box<str>, Place)>,
}

pub struct Shapes {
    /// The first two are the roots: of objects that may change, and of frozen ones.
    tree: Vec<Node>,
    labels: Table<Mould, Labels>,
}

impl Shapes {
    pub fn new(vm: &Vm) -> Shapes {
        let root = || Node { mould: vm.empty_mould(), branches: Vec::new() };
        Shapes { tree: vec![root(), root()], labels: Table::default() }
    }

    pub fn root(frozen: bool) -> Place {
        Place(frozen.into())
    }

    pub fn mould(&self, place: Place) -> Mould {
        self.tree[place.0].mould
    }

    /// If `json` begins with a key that is known to come next: where that leads, and its length.
    #[inline]
    pub fn follow(&self, place: Place, json: &str) -> Option<(Place, usize)> {
        let branch = self.tree[place.0].branches.iter().find(|(label, _)| json.starts_with(&**label));
        branch.map(|(label, next)| (*next, label.len()))
    }

    /// Where `name`, which needs no escapes, leads. `None` if that is not worth knowing.
    pub fn grow(&mut self, vm: &Vm, place: Place, name: &str, frozen: bool) -> Attempt<Option<Place>> {
        let node = &self.tree[place.0];
        if name.len() > LONGEST_KEY || is_index(name) || node.mould.len() == MOST_KEYS {
            return Ok(None);
        }
        if node.branches.len() == MOST_BRANCHES || self.tree.len() == MOST_SHAPES {
            return Ok(None);
        }
        let label = format!("\"{name}\":");
        if let Some((known, _)) = self.follow(place, &label) {
            return Ok(Some(known));
        }
        let Some(mould) = vm.extend_mould(node.mould, &vm.atom(name)?, !frozen)? else { return Ok(None) };
        let next = Place(self.tree.len());
        self.tree.push(Node { mould, branches: Vec::new() });
        self.tree[place.0].branches.push((label.into(), next));
        Ok(Some(next))
    }

    /// `None` if the object has more than plain values under string keys in the order they were added.
    #[inline]
    pub fn labels(&mut self, vm: &Vm, fields: Fields) -> Attempt<Option<Labels>> {
        match self.labels.get(&fields.mould()) {
            Some(labels) => Ok(Some(labels.clone())),
            None => self.make_labels(vm, fields),
        }
    }

    fn make_labels(&mut self, vm: &Vm, fields: Fields) -> Attempt<Option<Labels>> {
        let mut labels = Vec::new();
        for index in 0..fields.len() {
            let Some(key) = fields.key(index) else { return Ok(None) };
            let name = vm.key_value(key)?;
            let Some(name) = vm.text(name.get())?.filter(|name| name != "toJSON" && !is_index(name)) else {
                return Ok(None);
            };
            labels.push(Label::new(&name));
        }
        let labels = Labels::from(labels);
        let small = labels.len() <= MOST_KEYS && labels.iter().all(|label| label.len() <= LONGEST_KEY);
        if let Some(mould) = (small && self.labels.len() < MOST_SHAPES).then(|| fields.pin()).flatten() {
            self.labels.insert(mould, labels.clone());
        }
        Ok(Some(labels))
    }
}

/// Keys that are array indexes are listed first, whenever they were added.
fn is_index(name: &str) -> bool {
    name.len() <= 10 && name.bytes().all(|byte| byte.is_ascii_digit())
}
