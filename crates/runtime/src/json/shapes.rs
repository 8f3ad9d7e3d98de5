//! The shapes of the objects that an app keeps reading.
//!
//! They form a tree, with a key on each edge. The decoder walks it by comparing text, and casts the object
//! whole from the template where it ends up, without looking up a single name. Other objects get a property at a time.

use crate::quickjs::{Attempt, Template, Vm};

const MAX_SHAPES: usize = 1024;
/// Beyond these, keys are probably data, and will not come again.
const MAX_KEYS: usize = 32;
const MAX_BRANCHES: usize = 32;
const MAX_KEY_BYTES: usize = 64;

/// A place in the tree: the keys read so far.
#[derive(Clone, Copy)]
pub struct Place(usize);

struct Node {
    template: Template,
    /// Each with its key, as `"name":`.
    branches: Vec<(Box<str>, Place)>,
}

pub struct Shapes {
    /// The first two are the roots: of objects that may change, and of frozen ones.
    tree: Vec<Node>,
}

impl Shapes {
    pub fn new(vm: &Vm) -> Shapes {
        let root = || Node { template: vm.empty_template(), branches: Vec::new() };
        Shapes { tree: vec![root(), root()] }
    }

    pub fn root(frozen: bool) -> Place {
        Place(frozen.into())
    }

    pub fn template(&self, place: Place) -> Template {
        self.tree[place.0].template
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
        if name.len() > MAX_KEY_BYTES || is_index(name) || node.template.len() == MAX_KEYS {
            return Ok(None);
        }
        if node.branches.len() == MAX_BRANCHES || self.tree.len() == MAX_SHAPES {
            return Ok(None);
        }
        let label = format!("\"{name}\":");
        if let Some((known, _)) = self.follow(place, &label) {
            return Ok(Some(known));
        }
        let Some(template) = vm.extend_template(node.template, &vm.atom(name)?, !frozen)? else {
            return Ok(None);
        };
        let next = Place(self.tree.len());
        self.tree.push(Node { template, branches: Vec::new() });
        self.tree[place.0].branches.push((label.into(), next));
        Ok(Some(next))
    }
}

/// Keys that are array indexes are listed first, whenever they were added.
fn is_index(name: &str) -> bool {
    name.len() <= 10 && name.bytes().all(|byte| byte.is_ascii_digit())
}
