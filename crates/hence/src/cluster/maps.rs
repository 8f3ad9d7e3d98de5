//! Changing the map without a controller, in a registry that may have gone back in time.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use hence_control::MapCopy;
use hence_registry::Backend;
use hence_wire::map::{App, Map, Node};
use hence_wire::message::admin::Declined;

/// The copy of the map, and of its code, in a node's folder.
pub fn map_copy(node: &Node, role: &str) -> Box<dyn Backend> {
    hence_registry::open_copy(folder_of(node, role))
}

fn folder_of(node: &Node, role: &str) -> PathBuf {
    Path::new(&node.dir).join(format!("{role}-map"))
}

/// Where a node may have a copy.
pub fn folders_in(node: &Node) -> [PathBuf; 2] {
    [CONTROLLERS_COPY, STORAGE_COPY].map(|role| folder_of(node, role))
}

pub fn copies_in(node: &Node) -> [Box<dyn Backend>; 2] {
    folders_in(node).map(hence_registry::open_copy)
}

/// The folders are apart because a node may have both roles, and each copy has one writer.
pub const CONTROLLERS_COPY: &str = "controller";
pub const STORAGE_COPY: &str = "storage";

/// The newest map that is not damaged in these nodes' folders. It fails if one cannot be read, as that may be newer.
pub fn saved_map<'a>(nodes: impl IntoIterator<Item = &'a Node>) -> std::io::Result<Option<Map>> {
    let copies = nodes.into_iter().flat_map(copies_in);
    let maps = copies.map(|copy| MapCopy::read(&*copy)).collect::<std::io::Result<Vec<_>>>()?;
    Ok(maps.into_iter().flatten().max_by_key(Map::rank))
}

/// Whether a node's `saved` map is to be used in place of the registry's. Another cluster's map is never replaced.
pub fn supersedes(saved: &Map, stored: Option<&Map>) -> bool {
    stored.is_none_or(|stored| stored.secret == saved.secret && saved.rank() > stored.rank())
}

/// The newest map in the registry or in these nodes' folders. The registry need answer only if they have none.
pub fn newest(registry: &dyn Backend, nodes: &[Node]) -> std::io::Result<Option<Map>> {
    let stored = registry.read();
    let saved =
        saved_map(nodes)?.filter(|saved| supersedes(saved, stored.as_ref().ok().and_then(Option::as_ref)));
    saved.map_or(stored, |saved| Ok(Some(saved)))
}

/// Fails if an earlier release was refusing an app's mutations, after a restore of the registry had undone a deploy. This
/// one would take them, and apply a retry again.
pub fn check_no_app_is_held(map: &Map) -> Result<(), Declined> {
    let is_held = |app: &App| {
        app.retired
            .mutations
            .keys()
            .any(|name| app.manifest.functions.get(name).is_some_and(|it| it.mutation))
    };
    map.apps.iter().find(|(_, app)| is_held(app)).map_or(Ok(()), |(name, _)| {
        Err(Declined::Invalid(format!(
            "{name} has been held since a restore of etcd: run the earlier version, deploy it again, and then upgrade"
        )))
    })
}

/// Stores a node's saved map, if the registry has lost it. Controllers do that too, but one that has lost its disk as
/// well needs a map in order to start.
pub fn put_back(registry: &dyn Backend, node: &Node) -> std::io::Result<()> {
    let Some(saved) = saved_map([node])?.filter(|saved| registry.newer_than(saved.version).is_err()) else {
        return Ok(());
    };
    let stored = registry.read()?;
    if supersedes(&saved, stored.as_ref())
        && registry.replace(stored.map_or(0, |it| it.version), &saved, None, None)?
    {
        tracing::warn!(saved.version, "put this node's copy of the map back in the registry");
    }
    Ok(())
}

/// Stores a changed map under the next version, unless the registry has a later one than it was made from. The change
/// takes effect when the controllers vote on it, and is dropped if they have a later map than that.
pub fn try_swap_in(registry: &dyn Backend, map: &mut Map) -> std::io::Result<bool> {
    let stored = registry.read()?;
    if stored.as_ref().is_some_and(|stored| stored.secret != map.secret || stored.rank() > map.rank()) {
        return Ok(false);
    }
    let expected = stored.map_or(0, |stored| stored.version);
    map.version = map.version.max(expected) + 1;
    registry.replace(expected, map, None, None)
}

/// As [`try_swap_in`], but to lose is an error.
pub fn swap_in(registry: &dyn Backend, map: &mut Map) -> Result<()> {
    ensure!(try_swap_in(registry, map)?, "the map changed meanwhile");
    Ok(())
}
