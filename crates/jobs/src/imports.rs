//! Keeps an import of jobs from dropping an app's own, or from bringing back one that has run. An import replaces whole
//! ids, and unrelated jobs share one.
//!
//! Invariant: **no ledger that has heard of an import with an app's hidden families saves a write to them until it is
//! over.** So if they hold no job once every ledger has heard, they hold none when it takes effect. The import's command
//! checks that before it sends a line of theirs.
//!
//! Invariant: **an app has a [`mark`] from the first step of any of its jobs on.** A job that is done leaves no other
//! trace, so an app with a mark takes no jobs from an import.

use std::collections::BTreeMap;

use hence_lattice::{Family, Key, Kind, Op, Text, Write};
use hence_wire::import::Import;
use hence_wire::map::{App, Declaration, Map};

use crate::Hidden;

/// A max that has a value once the app has run a job. No manifest has its family, so it is neither exported nor imported.
pub fn mark(app: &str) -> Key {
    Key { family: Family::new(app, Hidden::Jobs.name(), Kind::Max), id: "$ran".into() }
}

pub(crate) fn write_mark(app: &str) -> Write {
    let Key { family, id } = mark(app);
    Write { family, op: Op::Raise(1.0), ids: [id].into() }
}

/// The families that an import may name. The hidden ones are left out unless the app is stopped, so that its jobs go on.
pub fn families_of(app: &App) -> BTreeMap<Text, Declaration> {
    let mut families = app.manifest.families.clone();
    families.retain(|name, _| app.scale.max == 0 || !Hidden::has_name(name));
    families
}

/// The import under way, if it may name its app's hidden families.
pub fn with_jobs(map: &Map) -> Option<&Import> {
    let has_jobs = |import: &Import| Hidden::ALL.iter().any(|it| import.families.contains_key(it.name()));
    map.import.as_ref().filter(|import| !import.is_over() && has_jobs(import))
}

/// Whether a ledger must put these writes off until an import is over.
pub fn must_wait(writes: &[Write], map: &Map) -> bool {
    with_jobs(map).is_some_and(|import| {
        let hidden = Hidden::ALL.map(|hidden| hidden.family(map.namespace(&import.app)));
        writes.iter().any(|write| hidden.contains(&write.family))
    })
}
