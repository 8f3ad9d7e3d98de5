//! Streams after a restore, whose receivers may have changes that the cluster has lost.

use anyhow::{Result, ensure};
use hence_backup::Backup;
use hence_causal::Time;
use hence_wire::index::Stream;
use hence_wire::level::{Level, Since};
use hence_wire::map::Map;
use hence_wire::message::admin::Edit;

use super::{Closing, build};
use crate::cluster::{Cluster, app_named};
use crate::terminal::print;

/// Adds the streams that the apps in the `map` of a `cut` have gained later, as their code may be deployed again.
pub fn add_later_ones(backup: &Backup, map: &mut Map, cut: Time) {
    let last = backup.last_map().inspect_err(|error| {
        eprintln!("Empty the receivers of any streams that were first deployed after that date. They are not known, as {error}")
    });
    for (name, later) in last.ok().flatten().iter().flat_map(|it| &it.apps) {
        let Some(app) = map.apps.get_mut(name) else { continue };
        later
            .streams()
            .for_each(|stream| _ = app.retired.rewound_streams.0.entry(stream.into()).or_insert(cut));
    }
}

/// Tells the operator what each one needs.
pub fn announce(map: &Map) {
    for (name, app) in &map.apps {
        let streams = app.retired.rewound_streams.0.iter();
        for (stream, Time(version)) in
            streams.filter(|(stream, _)| app.manifest.indexes.contains_key(*stream))
        {
            eprintln!(
                "The stream {stream} of {name} is stopped. Delete its receiver's records whose version is above {version}, \
                 and then run `hence changes {name} {stream} --rewound {version}`"
            );
        }
    }
}

/// Puts every record in a stream whose receiver has nothing above `version`, and lets its readers go on.
pub fn resume(cluster: &Cluster, stream: Stream, version: Time) -> Result<()> {
    let (map, Stream { app, name }) = (cluster.controllers_map()?, stream.clone());
    let deployed = app_named(&map, &app)?;
    ensure!(deployed.streams().any(|it| it == name), "{app} has no stream of changes named {name}");
    ensure!(map.level >= Level(2), "this needs `hence upgrade finalise` first");
    if let Some(&Time(cut)) = deployed.retired.rewound_streams.0.get(&name) {
        ensure!(
            version.0 <= cut,
            "{name} has gone back to version {cut}, so delete the receiver's records above that"
        );
    }
    // If this command ends early, the controllers build what it has closed.
    Closing::of(cluster, &map, &app, |index, _| *index == name)?.close(std::iter::empty())?;
    cluster.edit(Edit::ResumeStream(Since(stream)))?;
    build(cluster, &app)?.into_iter().for_each(print);
    Ok(())
}
