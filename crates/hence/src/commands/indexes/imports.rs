//! Closes the indexes of the families that an import names. The controllers let it name no family with an open index.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::PathBuf;

use anyhow::Result;
use hence_lattice::Text;
use hence_store::import::MAX_LINE_BYTES;
use hence_wire::import;
use hence_wire::index::{Index, Phase};
use hence_wire::level::Level;
use hence_wire::map::{App, Map};
use serde::Deserialize;

use super::Closing;
use crate::cluster::{Cluster, app_named};
use crate::commands::export_date::LEDGERS_HEAR_WITHIN;
use crate::terminal::{spinner, wait};

/// Whether an app has indexes, and no import keeps them from being built.
pub fn allow_builds(map: &Map, app: &str) -> bool {
    map.apps.get(app).is_some_and(|it| !it.manifest.indexes.is_empty())
        && map.import.as_ref().is_none_or(|it| it.is_over() || it.app != app)
}

/// Comes before an import of this `name` begins or is resumed. With no `files`, which must be all its input, it closes every index of the app.
pub fn close(cluster: &Cluster, app: &str, name: Option<&str>, files: Option<&[PathBuf]>) -> Result<()> {
    let reads_nothing = |map: &Map| {
        map.import.as_ref().is_some_and(|last| {
            let is_same = last.app == app && last.name == name.unwrap_or_default();
            match last.phase {
                import::Phase::Staging => !is_same,
                import::Phase::Committing | import::Phase::Committed(_) => true,
                import::Phase::Done(_) => is_same && name.is_some(),
                import::Phase::Aborted => false,
            }
        })
    };
    let map = cluster.status()?.map;
    let deployed = app_named(&map, app)?;
    if deployed.manifest.indexes.is_empty() {
        return Ok(());
    }
    let unnamed =
        files.filter(|_| map.level >= Level(2)).and_then(|it| unnamed(deployed, it)).unwrap_or_default();
    // The parts of one import begin together, and may get in one another's way here.
    let close = || {
        let map = cluster.controllers_map()?;
        let deployed = app_named(&map, app)?;
        let is_named = |_: &Text, index: &Index| !unnamed.contains(&index.family);
        let is_closed = |name: &Text| matches!(deployed.index_phases.get(name), Some(Phase::Closed(_)));
        if reads_nothing(&map)
            || deployed.manifest.indexes.iter().all(|(name, it)| is_closed(name) || !is_named(name, it))
        {
            return Ok(());
        }
        Closing::of(cluster, &map, app, is_named)?.close(std::iter::empty())
    };
    wait("Closing the indexes", LEDGERS_HEAR_WITHIN, || Ok(close().err().map(|why| why.to_string())))
}

/// The indexed families that no line names. `None` if some line is bad, as it may be mended to name any.
fn unnamed(app: &App, files: &[PathBuf]) -> Option<BTreeSet<Text>> {
    #[derive(Deserialize)]
    struct Line {
        /// An export's headers have none.
        family: Option<Text>,
        /// It lists ids for the stream's next build, so it counts as naming the stream's register.
        stream: Option<Stream>,
    }
    #[derive(Deserialize)]
    struct Stream {
        name: Text,
    }
    let _spinner = spinner("Looking for indexed families");
    let mut unnamed = BTreeSet::from_iter(app.manifest.indexes.values().map(|index| index.family.clone()));
    let mut line = String::new();
    for path in files {
        let mut file = BufReader::with_capacity(1 << 20, File::open(path).ok()?);
        while !unnamed.is_empty()
            && file.by_ref().take(MAX_LINE_BYTES as u64 + 2).read_line(&mut line).ok()? > 0
        {
            let json = line.trim_start_matches('\u{feff}').trim();
            if !json.is_empty() {
                let Line { family, stream } = serde_json::from_str(json).ok()?;
                if let Some(family) = family {
                    app.manifest.families.get(&family)?;
                    unnamed.remove(&family);
                } else if let Some(index) = stream.and_then(|it| app.manifest.indexes.get(&it.name)) {
                    unnamed.remove(&index.family);
                }
            }
            line.clear();
        }
    }
    Some(unnamed)
}
