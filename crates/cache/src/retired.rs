use std::collections::VecDeque;

use causal::Time;
use lattice::{Family, Key, Tag, Value};
use wire::Table;

/// How many advances of the frontier a replaced value outlives.
const ADVANCES: usize = 8;

struct Version {
    key: Key,
    value: Value,
    since: Time,
    /// The time of the change that replaced it.
    until: Time,
}

/// The values that hot keys had a moment ago. Without them, every request that was under way when
/// a viral post's counter changed would go to the same three stores for it.
#[derive(Default)]
pub(crate) struct Retired {
    /// One table for each advance, the newest first.
    advances: VecDeque<Table<Tag, Version>>,
}

impl Retired {
    pub fn begin_advance(&mut self) {
        let mut table = if self.advances.len() == ADVANCES { self.advances.pop_back() } else { None };
        table.iter_mut().for_each(Table::clear);
        self.advances.push_front(table.unwrap_or_default());
    }

    pub fn keep(&mut self, tag: Tag, key: &Key, value: &Value, since: Time, until: Time) {
        self.advances[0].insert(tag, Version { key: key.clone(), value: value.clone(), since, until });
    }

    pub fn get(&self, tag: Tag, family: Family, id: &str, snapshot: Time) -> Option<&Value> {
        let mut versions = self.advances.iter().filter_map(|table| table.get(&tag));
        let found = versions.find(|version| (version.since..version.until).contains(&snapshot))?;
        (found.key.family == family && found.key.id == id).then_some(&found.value)
    }
}
