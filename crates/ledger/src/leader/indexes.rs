//! Rule 991: only code with the indexes of the leader's map writes to an indexed family, or to an index.
//!
//! Earlier code, whose request has been held up, would leave its records without their entries.

use hence_lattice::{Family, Kind};
use hence_wire::map::Map;
use hence_wire::message::append::Attempt;
use hence_wire::{Table, index};

#[derive(Default)]
pub struct Indexes {
    map_version: u64,
    /// That of its app, for each family which is indexed or holds an index.
    digests: Table<Family, u64>,
}

impl Indexes {
    pub fn forbid(&mut self, attempt: &Attempt, map: &Map) -> bool {
        self.follow(map);
        let Some(own) = attempt.commit().and_then(|it| it.index_digest) else { return false };
        let differs = |family| self.digests.get(family).is_some_and(|&digest| digest != own);
        !self.digests.is_empty() && attempt.writes().iter().any(|write| differs(&write.family))
    }

    fn follow(&mut self, map: &Map) {
        if self.map_version == map.version {
            return;
        }
        *self = Indexes { map_version: map.version, digests: Table::default() };
        for (app, manifest) in map.apps.iter().map(|(name, app)| (name, &app.manifest)) {
            let hidden = manifest.indexes.keys().flat_map(|name| index::families_of(name));
            let hidden = hidden.map(|name| Family::new(manifest.namespace(app), &name, Kind::Set));
            let (families, digest) = (manifest.indexed_families(app).into_keys(), manifest.index_digest());
            self.digests.extend(families.chain(hidden).map(|family| (family, digest)));
        }
    }
}
