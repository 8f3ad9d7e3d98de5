//! How a process becomes a node of the cluster's map.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use follow::Identity;
use serde::{Deserialize, Serialize};
use wire::Address;
use wire::map::{Map, Node, NodeId, Role};
use wire::message::admin::{Declined, Edit};

use crate::cluster::{Cluster, controllers_in, node_named, read_json, write_json};

/// Kept in a node's folder, so that it can start again while the registry is down.
#[derive(Serialize, Deserialize)]
struct Enrolment {
    cluster: String,
    id: NodeId,
    node: Node,
    controllers: Vec<Address>,
}

/// Waits for as long as it takes: machines may be started in any order.
pub fn enrol(cluster: &Cluster, node: &Node) -> Result<Identity> {
    let (path, pid) = (Path::new(&node.dir).join("node.json"), std::process::id());
    // One that is damaged costs only the shortcut.
    let before = read_json::<Enrolment>(&path).ok().flatten();
    if let Some(before) = &before {
        let advice = "give it its own folder";
        ensure!(
            before.cluster == cluster.description.name,
            "{} holds another cluster's data; {advice}",
            node.dir
        );
        ensure!(
            before.node.name == node.name,
            "{} holds the data of {}; {advice}",
            node.dir,
            before.node.name
        );
    }

    let mut pause = Duration::from_millis(50);
    loop {
        // A cluster that once had a map and now has none must not be given a new one.
        match enter(cluster, node, before.is_none() && cluster.controllers().is_empty()) {
            Ok(map) => {
                let (id, controllers) = (node_named(&map, &node.name)?, controllers_in(&map));
                let identity = Identity { node: id, pid, controllers: controllers.clone() };
                let name = cluster.description.name.clone();
                write_json(&path, &Enrolment { cluster: name, id, node: node.clone(), controllers })?;
                cluster.remember_controllers(&map);
                return Ok(identity);
            }
            Err(error) if matches!(error.downcast_ref(), Some(Declined::Invalid(_))) => return Err(error),
            Err(error) => match &before {
                Some(before) if before.node == *node => {
                    tracing::warn!("starting as before, without the registry: {error:#}");
                    return Ok(Identity { node: before.id, pid, controllers: before.controllers.clone() });
                }
                _ => tracing::warn!("waiting to join: {error:#}"),
            },
        }
        std::thread::sleep(pause.mul_f32(0.5 + f32::from(crate::random::<1>()[0]) / 256.0));
        pause = (2 * pause).min(Duration::from_secs(1));
    }
}

/// A map that has the node as it now is.
fn enter(cluster: &Cluster, node: &Node, may_found: bool) -> Result<Map> {
    let registry = cluster.registry()?;
    let is_controller = node.roles.contains_key(&Role::Controller);
    let Some(mut map) = registry.read().context("the registry does not answer")? else {
        ensure!(is_controller, "the registry has no map; start a controller, which makes it");
        ensure!(may_found, "the registry has lost this cluster's map; restore etcd from a snapshot");
        let map = cluster.first_map(vec![node.clone()])?;
        ensure!(registry.create(&map)?, "another controller made the map first");
        return Ok(map);
    };
    // Whether it is drained is the cluster's to say, and outlasts a restart.
    let listed = map.nodes.values().find(|listed| listed.name == node.name);
    let Node { draining, spare, .. } = *listed.unwrap_or(node);
    let node = Node { draining, spare, ..node.clone() };
    if listed == Some(&node) {
        return Ok(map);
    }
    // The first controllers have nobody to ask.
    if is_controller && control::join(&mut map, &node).is_ok() {
        map.version += 1;
        ensure!(registry.swap(&map)?, "the map changed meanwhile");
        return Ok(map);
    }
    Ok(Map::clone(&*cluster.edit(Edit::Join(node))?))
}
