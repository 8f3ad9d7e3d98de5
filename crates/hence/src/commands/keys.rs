//! Keys that may call an app. The cluster keeps only their hashes.

use anyhow::Result;
use hence_wire::map::{AppKey, Map};
use hence_wire::message::admin::Edit;

use crate::cluster::{Cluster, app_named, write_file};
use crate::terminal::{print, table};

const LABEL_LENGTH: usize = 11;

/// Prints a key that can call the app and do nothing else
#[derive(clap::Args)]
#[group(skip)]
pub struct Key {
    app: String,
    /// Make another, for a client that should be revocable alone. It is shown only this once
    #[arg(long, group = "action")]
    new: bool,
    /// List the app's keys by their labels, which are their first characters
    #[arg(long, group = "action")]
    list: bool,
    /// Stop the key with this label from working
    #[arg(long, group = "action", value_name = "LABEL")]
    revoke: Option<String>,
}

impl Key {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let map = cluster.status()?.map;
        let keys = &app_named(&map, &self.app)?.keys;
        if self.list {
            let row =
                |key: &AppKey| vec![key.label.to_string(), format!("made {}", super::logs::date(key.made))];
            table(&keys.iter().map(row).collect::<Vec<_>>());
        } else if let Some(label) = self.revoke {
            let label = label.get(..LABEL_LENGTH).unwrap_or(&label);
            cluster.edit(Edit::RevokeKey { app: self.app.into(), label: label.into() })?;
        } else {
            print(if self.new { make(cluster, &self.app)? } else { usual(cluster, &map, &self.app)? });
        }
        Ok(())
    }
}

/// The one that is kept in the cluster's folder, so that asking again does not grow the map.
pub fn usual(cluster: &Cluster, map: &Map, app: &str) -> Result<String> {
    if let Some(text) = kept(cluster, map, app)? {
        return Ok(text);
    }
    let text = make(cluster, app)?;
    // A read-only folder costs a new key each time.
    let _ = write_file(&path_of(cluster, app), &text);
    Ok(text)
}

/// One that may call any function. It is the twin of any key that the app has, so it costs none even in a read-only folder.
pub fn internal(cluster: &Cluster, map: &Map, app: &str) -> Result<String> {
    let hash = match (kept(cluster, map, app)?, app_named(map, app)?.keys.last()) {
        (None, Some(key)) => key.hash,
        _ => blake3::hash(usual(cluster, map, app)?.as_bytes()).into(),
    };
    Ok(hence_gateway::internal_key(map, &hash))
}

fn kept(cluster: &Cluster, map: &Map, app: &str) -> Result<Option<String>> {
    let keys = &app_named(map, app)?.keys;
    let works = |text: &String| keys.iter().any(|key| blake3::hash(text.as_bytes()) == key.hash);
    Ok(std::fs::read_to_string(path_of(cluster, app)).ok().filter(works))
}

fn path_of(cluster: &Cluster, app: &str) -> std::path::PathBuf {
    // Names that begin with a dot are kept for other keys, such as the console's.
    cluster.dir.join("keys").join(app.strip_prefix('.').map_or(app.into(), |rest| format!("%2E{rest}")))
}

fn make(cluster: &Cluster, app: &str) -> Result<String> {
    let text = format!("hk_{}", crate::random_hex::<20>());
    let hash = blake3::hash(text.as_bytes()).into();
    let key = AppKey { label: text[..LABEL_LENGTH].into(), hash, made: hence_net::wall() };
    cluster.edit(Edit::AddKey { app: app.into(), key })?;
    Ok(text)
}
