//! Hash tables, for keys that the system makes and for keys that users choose.
//!
//! An id's [`Place`](hence_lattice::Place) and a key's [`Tag`](hence_lattice::Tag) must be the same on every machine, so
//! they have no secret, and anyone can make any number of ids that share one or any part of one. A table that
//! went by those alone would take quadratic time.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use hence_lattice::Family;

/// Hash tables whose order is the same in every run, as a replayed seed needs.
pub use rustc_hash::{FxHashMap as Table, FxHashSet as TableSet};

/// A table for keys that users can choose. Its hash has a secret seed, so nothing may depend on its order.
pub type SecretTable<K, V> = HashMap<K, V, RandomState>;

/// The same, with no values.
pub type SecretSet<K> = HashSet<K, RandomState>;

/// A hash of a key's whole name, with a seed that only this process knows. Nothing may depend on its value.
#[inline]
pub fn secret_hash(family: Family, id: &str) -> u64 {
    static SEED: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    SEED.hash_one((family, id))
}
