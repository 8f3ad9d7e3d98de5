//! Streams whose receivers may have records that the cluster has lost. [`hence_wire::index`] has the design.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hence_causal::Time;
use hence_lattice::Text;
use hence_wire::index::Stream;
use hence_wire::level::{Level, Since};
use hence_wire::map::{App, Map};
use hence_wire::message::admin::Edit;
use itertools::Itertools;

use super::moved_streams::{IDS_A_LINE, Ids};
use super::{Closing, build};
use crate::cluster::{Cluster, app_named};
use crate::terminal::print;

/// What an operator says of a stream's receiver.
pub enum Receiver<'a> {
    HasNothingAbove(Time),
    HasIdsIn(&'a Path),
}

/// Those that any app has or has had.
pub fn all_streams(map: &Map) -> Vec<Stream> {
    let of_app = |(app, it): (&Text, &App)| {
        Vec::from_iter(it.streams().map(|name| Stream { app: app.clone(), name: name.into() }))
    };
    map.apps.iter().flat_map(of_app).collect()
}

/// Refuses the readers of streams whose receivers may have lost records above `version`. A map of level 1 has no room to say so.
pub fn stop(cluster: &Cluster, map: &Map, streams: Vec<Stream>, version: Time) -> Result<()> {
    if map.level >= Level(2) && !streams.is_empty() {
        cluster.edit(Edit::RewindStreams(Since((streams, version))))?;
    }
    Ok(())
}

/// Tells the operator what each of an app's rewound streams needs.
pub fn announce(name: &str, app: &App) {
    let streams = app.retired.rewound_streams.0.iter();
    for (stream, &version) in streams.filter(|(stream, _)| app.manifest.indexes.contains_key(*stream)) {
        advise(name, stream, version);
    }
}

/// Tells the operator how to mend a receiver that may have lost records above `version`.
pub fn advise(app: &str, stream: &str, Time(version): Time) {
    match version {
        0 => eprintln!(
            "The receiver of the stream {stream} of {app} may have ids that are lost. List its ids in a file, and then run \
             `hence changes {app} {stream} --ids FILE`"
        ),
        _ => eprintln!(
            "The stream {stream} of {app} may have gone back to a backup. If its receiver has records whose version \
             is above {version}, delete them. Then run `hence changes {app} {stream} --rewound {version}`"
        ),
    }
}

/// Puts every record in a stream, with every id that its `receiver` has, and lets its readers go on.
pub fn resume(cluster: &Cluster, stream: Stream, receiver: Receiver) -> Result<()> {
    let (map, Stream { app, name }) = (cluster.controllers_map()?, stream.clone());
    let deployed = app_named(&map, &app)?;
    ensure!(
        deployed.manifest.indexes.contains_key(&name) && deployed.streams().any(|it| it == name),
        "{app} has no stream of changes named {name}"
    );
    let rewound = deployed.retired.rewound_streams.0.get(&name).copied();
    match receiver {
        Receiver::HasNothingAbove(version) => {
            let Time(cut) = rewound.unwrap_or(version);
            ensure!(
                version.0 <= cut,
                "{name} has gone back to version {cut}, so delete the receiver's records above that"
            );
        }
        Receiver::HasIdsIn(path) => {
            // The lost history's clock may have been ahead, and its versions would then outrank the deletions.
            let Time(cut) = rewound.unwrap_or(Time::ZERO);
            ensure!(cut == 0, "{name} has been restored, so it needs `--rewound {cut}`");
            add_ids(cluster, &stream, path)
                .with_context(|| format!("cannot take the ids in {}", path.display()))?;
        }
    }
    // If this command ends early, the controllers build what it has closed.
    Closing::of(cluster, &map, &app, |index, _| *index == name)?.close(std::iter::empty())?;
    if rewound.is_some() {
        cluster.edit(Edit::ResumeStream(Since(stream)))?;
    }
    build(cluster, &app)?.into_iter().for_each(print);
    Ok(())
}

/// A reader gets each of these ids that has no record as a deletion.
fn add_ids(cluster: &Cluster, stream: &Stream, path: &Path) -> Result<()> {
    let mut file = BufReader::new(File::open(path)?);
    if file.fill_buf()?.starts_with("\u{feff}".as_bytes()) {
        file.consume('\u{feff}'.len_utf8());
    }
    let mut count = 0;
    for ids in &serde_json::Deserializer::from_reader(file).into_iter::<Text>().chunks(IDS_A_LINE) {
        let ids = ids.collect::<Result<Vec<_>, _>>().context("each must be a JSON string, in UTF-8")?;
        count += ids.len();
        Ids::maybe_gone(stream.name.clone(), ids).save(cluster, &stream.app)?;
    }
    ensure!(count > 0, "it has none. If the receiver is empty, give `--rewound 0`");
    Ok(())
}
