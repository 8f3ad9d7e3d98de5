//! Follows the issuers whose keys are at a URL. It runs beside each controller, and they take turns.
//!
//! The keys are in the map, so gateways never wait for an issuer, a short outage stops nobody's calls, and
//! neither a large fleet nor a flood of tokens with made-up `kid`s sends it any more requests.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use hence_lattice::Text;
use hence_wire::Address;
use hence_wire::auth::{Auth, PublicKey};
use hence_wire::map::{Map, NodeId, Role};
use hence_wire::message::admin::{Command, Edit, Reply};

use crate::cluster::{Cluster, ask, in_parallel};
use crate::key_sets;

/// One controller fetches each URL in each turn.
const TURN: Duration = Duration::from_secs(5);
/// An outage is noted in the map so many times before the keys are dropped, so restarts do not begin its count again.
const NOTES: u64 = 100;

struct Rotation {
    cluster: Cluster,
    node: NodeId,
    controller: Address,
    map: Option<Arc<Map>>,
    /// The apps whose last fetch failed, which has been logged, each with its [`Auth::revision`] and since when that has failed.
    failing: BTreeMap<Text, (u64, Instant)>,
}

/// Runs it on a thread of its own.
pub fn spawn(cluster: &Cluster, node: NodeId, controller: Address) -> Result<()> {
    let cluster = Cluster::open(&cluster.dir)?;
    let mut rotation = Rotation { cluster, node, controller, map: None, failing: BTreeMap::new() };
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
        for ((app, auth, _), result) in followed.into_iter().zip(results) {
            match result {
                Ok(()) if self.failing.remove(app).is_some() => {
                    tracing::info!("the keys of {app}'s issuer can be fetched again")
                }
                Ok(()) => {}
                Err(error) => self.count_failure(app, auth, &error),
            }
        }
    }

    /// Goes by elapsed time, so no wrong clock drops a key.
    fn count_failure(&mut self, app: &Text, auth: &Auth, error: &anyhow::Error) {
        let limit_s = auth.stale_after_s;
        let (revision, since) = self.failing.entry(app.clone()).or_insert_with(|| {
            tracing::warn!("cannot renew the keys of {app}'s issuer, which last {limit_s} s: {error:#}");
            (auth.revision, Instant::now())
        });
        if *revision != auth.revision {
            (*revision, *since) = (auth.revision, Instant::now());
        }
        let failed_s = since.elapsed().as_secs();
        if auth.keys.is_empty() || failed_s <= limit_s / NOTES {
            return;
        }
        // The first note drops nothing: a controller that can read the URL takes it back in its own turn.
        let unread_s = auth.unread_s + failed_s;
        let is_stale = auth.unread_s > 0 && unread_s >= limit_s;
        let keys = if is_stale { Vec::new() } else { auth.keys.clone() };
        if save(&self.cluster, app, auth, keys, unread_s).is_ok() && is_stale {
            tracing::error!("{app} takes no JWTs until its issuer's keys can be fetched again");
        }
    }
}

fn rotate(cluster: &Cluster, app: &Text, auth: &Auth, url: &str) -> Result<()> {
    let keys = key_sets::fetch(url)?;
    let (count, have_changed) = (keys.len(), keys != auth.keys);
    if have_changed || auth.unread_s > 0 {
        save(cluster, app, auth, keys, 0)?;
    }
    if have_changed {
        tracing::info!("{app}'s issuer has changed its keys, and now has {count} that can verify a token");
    }
    Ok(())
}

fn save(cluster: &Cluster, app: &Text, from: &Auth, keys: Vec<PublicKey>, unread_s: u64) -> Result<()> {
    cluster.edit(Edit::RotateKeys { app: app.clone(), from: Box::new(from.clone()), keys, unread_s })?;
    Ok(())
}
