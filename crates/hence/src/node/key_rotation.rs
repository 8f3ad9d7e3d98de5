//! Follows the issuers whose keys are at a URL. It runs beside each controller, and they take turns.
//!
//! The keys are in the map, so gateways never wait for an issuer, an issuer that is down stops nobody's calls, and
//! neither a large fleet nor a flood of tokens with made-up `kid`s sends it any more requests.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use hence_lattice::Text;
use hence_wire::Address;
use hence_wire::auth::Auth;
use hence_wire::map::{Map, NodeId, Role};
use hence_wire::message::admin::{Command, Edit, Reply};

use crate::cluster::{Cluster, ask, in_parallel};
use crate::key_sets;

/// One controller fetches each URL in each turn.
const TURN: Duration = Duration::from_secs(5);

struct Rotation {
    cluster: Cluster,
    node: NodeId,
    controller: Address,
    map: Option<Arc<Map>>,
    /// The apps whose last fetch failed, which has been logged.
    failing: BTreeSet<Text>,
}

/// Runs it on a thread of its own.
pub fn spawn(cluster: &Cluster, node: NodeId, controller: Address) -> Result<()> {
    let cluster = Cluster::open(&cluster.dir)?;
    let mut rotation = Rotation { cluster, node, controller, map: None, failing: BTreeSet::new() };
    std::thread::Builder::new().name("key-rotation".into()).spawn(move || {
        loop {
            let (now, length) = (hence_net::wall().as_millis(), TURN.as_millis() as u64);
            std::thread::sleep(Duration::from_millis(length - now % length));
            // If its controller does not answer, the others go on.
            if let Ok(Some(map)) = rotation.latest_map() {
                rotation.take_turn(&map, now / length);
            }
        }
    })?;
    Ok(())
}

impl Rotation {
    fn latest_map(&mut self) -> Result<Option<Arc<Map>>> {
        let command = Command::Map { newer_than: self.map.as_ref().map_or(0, |map| map.version) };
        let Reply::Map { newer, .. } = ask(&mut self.cluster.connect(self.controller)?, command, TURN)?
        else {
            bail!("the controller has no map yet")
        };
        self.map = newer.or(self.map.take());
        Ok(self.map.clone())
    }

    fn take_turn(&mut self, map: &Map, turn: u64) {
        let controllers = Vec::from_iter(map.with_role(Role::Controller).map(|(node, _)| node));
        if controllers.get(turn as usize % controllers.len().max(1)) != Some(&self.node) {
            return;
        }
        let auths = map.apps.iter().filter_map(|(name, app)| Some((name, app.auth.as_ref()?)));
        let followed =
            Vec::from_iter(auths.filter_map(|(app, auth)| Some((app, auth, auth.url.as_deref()?))));
        let results = in_parallel(&followed, |&(app, auth, url)| rotate(&self.cluster, app, auth, url));
        for ((app, ..), result) in followed.into_iter().zip(results) {
            match result {
                Ok(()) if self.failing.remove(app) => {
                    tracing::info!("the keys of {app}'s issuer can be fetched again")
                }
                Err(error) if self.failing.insert(app.clone()) => {
                    tracing::warn!(
                        "cannot renew the keys of {app}'s issuer, so the last ones stay: {error:#}"
                    )
                }
                _ => {}
            }
        }
    }
}

fn rotate(cluster: &Cluster, app: &Text, auth: &Auth, url: &str) -> Result<()> {
    let keys = key_sets::fetch(url)?;
    if keys != auth.keys {
        let count = keys.len();
        cluster.edit(Edit::RotateKeys { app: app.clone(), from: auth.clone(), keys })?;
        tracing::info!("{app}'s issuer has changed its keys, and now has {count}");
    }
    Ok(())
}
