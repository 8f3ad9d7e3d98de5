//! Which of a deploy's or a rollback's indexes are the live ones.
//!
//! An index of level 1 has no reach, so its manifest does not tell. Its code is walked instead, and it is
//! [filled again](super::fill_those_of_level_1) as the upgrade is finalised, so that it has the entries of the code that is live.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hence_lattice::Text;
use hence_wire::Message;
use hence_wire::index::Index;
use hence_wire::level::Level;
use hence_wire::map::{App, CodeId, Manifest, Map};
use hence_wire::message::invoke::{Bundle, Invoke};

use crate::cluster::{Cluster, controllers_in};

const PATIENCE: Duration = Duration::from_secs(10);

/// Gives the live reach to each of the `next` indexes that can read just what the live one can, so that it is not built again.
/// Another release may have deployed that one, so its code is walked here too. If that fails, the index counts as changed.
pub fn keep_unchanged(cluster: &Cluster, map: &Map, app: &str, next: &mut Manifest) {
    if map.level < Level(2) {
        return next.indexes.values_mut().for_each(|index| index.reach.0 = 0);
    }
    let Some(live) = map.apps.get(app) else { return };
    let walked = LazyCell::new(|| walk(cluster, map, live.code));
    for (name, index) in &mut next.indexes {
        let Some(deployed) = live.manifest.indexes.get(name) else { continue };
        let is_in_doubt = deployed.definition == index.definition && deployed != index;
        if is_in_doubt && walked.as_ref().is_some_and(|walked| walked.get(name) == Some(index)) {
            index.reach = deployed.reach;
        }
    }
}

/// The indexes that a rollback would change although both manifests have them alike. If a walk fails, they count as changed.
pub fn changed_by_rollback(cluster: &Cluster, map: &Map, app: &App) -> Vec<Text> {
    let Some(earlier) = app.earlier.last().filter(|_| map.level >= Level(2)) else { return Vec::new() };
    let walks = LazyCell::new(|| walk(cluster, map, app.code).zip(walk(cluster, map, earlier.code)));
    let is_changed = |(name, index): &(&Text, &Index)| {
        earlier.manifest.indexes.get(*name) == Some(index)
            && walks.as_ref().is_none_or(|(live, earlier)| live.get(*name) != earlier.get(*name))
    };
    of_level_1(app).filter(is_changed).map(|(name, _)| name.clone()).collect()
}

/// Those of an app's indexes that have a function, and no reach.
pub fn of_level_1(app: &App) -> impl Iterator<Item = (&Text, &Index)> {
    app.manifest
        .indexes
        .iter()
        .filter(|(name, it)| it.reach.0 == 0 && app.streams().all(|stream| stream != *name))
}

fn walk(cluster: &Cluster, map: &Map, code: CodeId) -> Option<BTreeMap<Text, Index>> {
    hence_bundler::indexes(&*fetch(cluster, map, code)?).ok()
}

fn fetch(cluster: &Cluster, map: &Map, code: CodeId) -> Option<Arc<Bundle>> {
    controllers_in(map).into_iter().find_map(|address| {
        let mut controller = cluster.connect(address).ok()?;
        controller.send(Invoke::AskCode(code));
        loop {
            if let Message::Invoke(Invoke::Code(_, bundle)) = controller.receive(PATIENCE).ok()? {
                return bundle;
            }
        }
    })
}
