//! Carries a stream's deletions through an export and an import.
//!
//! An import builds a stream again from the records that it brings. But the stream's receiver may have others: those whose deletions had
//! yet to be read, and those that go before that build finds them. So an export lists every id that the receiver may have, in lines that
//! begin as its headers do. If the receiver may be ahead of the export, the import [rewinds](super::rewound) the stream.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write as _};
use std::path::Path;

use anyhow::Result;
use hence_causal::Time;
use hence_lattice::{Family, Kind, Op, Text, Write};
use hence_runtime::StreamEntry;
use hence_wire::index::{Stream, families_of, shards_in};
use hence_wire::map::{App, Manifest};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use super::rewound;
use crate::cluster::{Cluster, app_named};
use crate::commands::lost::append;

pub const IDS_A_LINE: usize = 1000;

/// Some ids of one stream.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ids {
    name: Text,
    /// The export has no value for these.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    gone: Vec<Text>,
    /// It has one for these, or another of its parts may.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    kept: Vec<Text>,
    /// The receiver may have other ids above this version.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    rewound: Option<Time>,
    /// If present, `rewound` is for every stream but these, as one that the export does not know may have been read after it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    except: Option<Vec<Text>>,
}

/// The names of an app's streams, each with its number of shards.
fn streams_in(manifest: &Manifest) -> impl Iterator<Item = (&str, u64)> {
    manifest.families.keys().filter_map(|family| shards_in(family))
}

/// The families that [`write`] needs the lines of, beside the app's own.
pub fn families(manifest: &Manifest, namespace: &str) -> BTreeMap<Family, Text> {
    let names = streams_in(manifest).flat_map(|(stream, _)| families_of(stream));
    names.map(|name| (Family::new(namespace, &name, Kind::Set), name)).collect()
}

/// Adds a file to an `export` with this `date`, if it needs one. `hidden` is a folder with the lines of the streams' [`families`].
/// The app may have had other streams after `lost_after`.
pub fn write(
    app: &App,
    lost_after: Option<Time>,
    hidden: &Path,
    export: &Path,
    date: u64,
    part: Option<u32>,
) -> Result<()> {
    #[derive(Deserialize)]
    struct Set {
        family: Text,
        id: Text,
        value: Vec<String>,
    }
    #[derive(Deserialize)]
    struct Record {
        family: Text,
        id: Text,
        #[serde(default, deserialize_with = "is_present")]
        value: bool,
    }
    fn is_present<'de, D: serde::Deserializer<'de>>(value: D) -> Result<bool, D::Error> {
        IgnoredAny::deserialize(value).map(|_| true)
    }

    let (manifest, mut lines) = (&app.manifest, Vec::new());
    for (stream, _) in streams_in(manifest) {
        let ([entries, records], source) = (families_of(stream), &manifest.indexes[stream].family);
        let (mut gone, mut kept) = (BTreeSet::new(), Vec::new());
        read_lines(hidden, |Set { family, id, value }| {
            if family == entries {
                gone.extend(value.iter().filter_map(|it| StreamEntry::id_of(it)).map(Text::from));
            } else if family == records {
                gone.insert(id);
            }
        })?;
        read_lines(export, |Record { family, id, value }| {
            if family == *source && value && gone.remove(&id) {
                kept.push(id);
            }
        })?;
        // Another part may have their values, so it is for the import's build to say which are gone.
        if part.is_some() {
            kept.extend(std::mem::take(&mut gone));
        }
        let of = || Ids { name: stream.into(), ..Ids::default() };
        lines.extend(Vec::from_iter(gone).chunks(IDS_A_LINE).map(|ids| Ids { gone: ids.into(), ..of() }));
        lines.extend(kept.chunks(IDS_A_LINE).map(|ids| Ids { kept: ids.into(), ..of() }));
        lines.extend(app.retired.rewound_streams.0.get(stream).map(|&it| Ids { rewound: Some(it), ..of() }));
    }
    if lost_after.is_some() && part.is_none_or(|part| part == 0) {
        let except = Some(streams_in(manifest).map(|(name, _)| name.into()).collect());
        lines.push(Ids { rewound: lost_after, except, ..Ids::default() });
    }
    if lines.is_empty() {
        return Ok(());
    }
    // The files of an export's parts may be gathered in one folder.
    let name = part.map_or("streams.jsonl".into(), |part| format!("streams-{part}.jsonl"));
    let mut file = BufWriter::new(File::create_new(export.join(name))?);
    for ids in lines {
        writeln!(file, r#"{{"exported":{date},"stream":{}}}"#, serde_json::to_string(&ids)?)?;
    }
    Ok(file.into_inner()?.sync_all()?)
}

/// Shows `take` each key's line in the files of a folder.
fn read_lines<T: DeserializeOwned>(folder: &Path, mut take: impl FnMut(T)) -> Result<()> {
    for entry in folder.read_dir()? {
        let path = Some(entry?.path()).filter(|path| path.is_file());
        for line in path.map(File::open).transpose()?.into_iter().flat_map(|it| BufReader::new(it).lines()) {
            let line = line?;
            if line.starts_with(r#"{"family""#) {
                take(serde_json::from_str(&line)?);
            }
        }
    }
    Ok(())
}

impl Ids {
    /// Those that have a record after all only reach the receiver once more.
    pub fn maybe_gone(stream: Text, ids: Vec<Text>) -> Ids {
        Ids { name: stream, gone: ids, ..Ids::default() }
    }

    /// Whether it stops readers, which an import that turns out to be a repeat must not.
    pub fn rewinds(&self) -> bool {
        self.rewound.is_some()
    }

    /// Whether it must wait for its import's records, as a build takes a line with no record for a deletion.
    pub fn needs_records(&self) -> bool {
        !self.kept.is_empty()
    }

    /// Gives each id its entry, as the stream's build may be over. One that is kept also gets a line, which its deletion's sweep goes by.
    pub fn save(&self, cluster: &Cluster, app: &str) -> Result<()> {
        let status = cluster.status()?;
        if let Some(version) = self.rewound {
            let is_meant = |name: &str| {
                self.except.as_ref().map_or(self.name == name, |it| it.iter().all(|it| it != name))
            };
            let names = app_named(&status.map, app)?.streams().filter(|name| is_meant(name));
            let streams = Vec::from_iter(names.map(|name| Stream { app: app.into(), name: name.into() }));
            streams.iter().for_each(|it| rewound::advise(app, &it.name, version));
            return rewound::stop(cluster, &status.map, streams, version);
        }
        let Some((_, shards)) =
            streams_in(&app_named(&status.map, app)?.manifest).find(|it| it.0 == self.name)
        else {
            eprintln!("{app} has no stream {}, so its waiting deletions are left out", self.name);
            return Ok(());
        };
        let [entries, records] =
            families_of(&self.name).map(|it| Family::new(status.map.namespace(app), &it, Kind::Set));
        let insert = |family, id: &str, member: String| Write {
            family,
            op: Op::Insert(member.into()),
            ids: [id.into()].into(),
        };
        let listed = self
            .gone
            .iter()
            .chain(&self.kept)
            .filter_map(|id| StreamEntry::of(id, shards))
            .map(|it| insert(entries, &it.shard, it.member));
        let kept =
            self.kept.iter().filter_map(|id| Some(insert(records, id, StreamEntry::of(id, shards)?.line)));
        append(cluster, 0, kept.chain(listed).collect(), status.frontier).map(drop)
    }
}
