//! Which of a deploy's indexes are the live ones.

use std::cell::LazyCell;
use std::sync::Arc;
use std::time::Duration;

use hence_wire::Message;
use hence_wire::level::Level;
use hence_wire::map::{CodeId, Manifest, Map};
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
    let walked = LazyCell::new(|| hence_bundler::indexes(&*fetch(cluster, map, live.code)?).ok());
    for (name, index) in &mut next.indexes {
        let Some(deployed) = live.manifest.indexes.get(name) else { continue };
        let is_in_doubt = deployed.definition == index.definition && deployed != index;
        if is_in_doubt && walked.as_ref().is_some_and(|walked| walked.get(name) == Some(index)) {
            index.reach = deployed.reach;
        }
    }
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
