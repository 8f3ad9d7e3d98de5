//! A multiset that knows its least value.

use std::collections::BTreeMap;

#[derive(Default)]
pub struct Tally<T>(BTreeMap<T, usize>);

impl<T: Ord + Copy> Tally<T> {
    pub fn add(&mut self, value: T) {
        *self.0.entry(value).or_default() += 1;
    }

    pub fn remove(&mut self, value: T) {
        let count = self.0.get_mut(&value).expect("it was added");
        *count -= 1;
        if *count == 0 {
            self.0.remove(&value);
        }
    }

    pub fn least(&self) -> Option<T> {
        self.0.keys().next().copied()
    }
}
