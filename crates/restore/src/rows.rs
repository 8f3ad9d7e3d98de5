//! From a backup's images and log to the rows at a cut.

use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};

use hence_backup::Plan;
use hence_backup::format::{Contents, Image};
use hence_lattice::spans::Spans;
use hence_lattice::{Place, Record, Span};
use hence_store::rebuild::{Fault, ImageRows, Parallelism, Rebuild};
use itertools::Itertools;

use crate::{Error, Result};

/// Records are read ahead in so many chunks of this weight, which is about what one fold takes.
const CHUNKS_AHEAD: usize = 32;
const CHUNK_BYTES: usize = 1 << 20;

/// Gives `rebuild` all the rows that `plan` is for.
pub fn rebuild_rows(plan: &Plan, rebuild: &mut Rebuild) -> Result<()> {
    for images in plan.images.chunks(rebuild.parallelism.ways) {
        let read = rebuild.parallelism.map(images, |image| read_image(plan, image, rebuild))?;
        for (image, (rows, contents)) in images.iter().zip(read) {
            rebuild.add_image(rows, image.snapshot, &contents.imports);
        }
    }
    let imaged = rebuild.whole().clone();
    replay(plan, rebuild)?;
    rebuild.fold()?;
    if *rebuild.whole() == imaged { Ok(()) } else { Err(Error::Unreplayable) }
}

/// Adds what the records since the oldest image write to the rebuilt places. With threads, those take turns at the commits,
/// as every part of a restore must decode the whole log.
fn replay(plan: &Plan, rebuild: &mut Rebuild) -> Result<()> {
    let oldest = plan.images.iter().map(|image| image.snapshot).min().unwrap_or(plan.cut);
    let (spans, Parallelism { ways, has_threads }) = (&rebuild.whole().clone(), rebuild.parallelism);
    let own = |record| within(record, spans);
    if !has_threads {
        return plan.records(oldest).filter_map_ok(own).try_for_each(|record| add(plan, record?, rebuild));
    }
    std::thread::scope(|scope| {
        // Each commit's chunks have a channel, and those wait in order. A thread ends when nothing receives from it.
        let (sender, commits) = sync_channel(ways);
        scope.spawn(move || {
            for log in plan.logs(oldest) {
                let (chunks, receiver) = sync_channel(CHUNKS_AHEAD.div_ceil(ways));
                if sender.send(receiver).is_err() {
                    break;
                }
                let records = [log].into_iter().flatten_ok().map(std::result::Result::flatten);
                scope.spawn(move || send_in_chunks(records.filter_map_ok(own), chunks));
            }
        });
        commits.into_iter().flatten().flatten().try_for_each(|record| add(plan, record?, rebuild))
    })
}

/// What a record writes to some spans, if anything.
fn within(record: Arc<Record>, spans: &Spans) -> Option<Arc<Record>> {
    if record.is_bulk() || spans.covers(Span::ALL) {
        return Some(record);
    }
    record.filtered(|_, id| spans.contains(Place::of(id))).map(Arc::new)
}

fn send_in_chunks<E>(
    records: impl Iterator<Item = std::result::Result<Arc<Record>, E>>,
    sender: SyncSender<Vec<std::result::Result<Arc<Record>, E>>>,
) {
    let mut bytes = 0;
    let chunks = records.chunk_by(|record| {
        bytes += record.as_ref().map_or(0, |record| record.weight());
        bytes / CHUNK_BYTES
    });
    _ = chunks.into_iter().try_for_each(|(_, chunk)| sender.send(Vec::from_iter(chunk)));
}

/// Adds a record, with all else that it takes if it is a bulk one.
fn add(plan: &Plan, record: Arc<Record>, rebuild: &mut Rebuild) -> Result<()> {
    let time = record.stamp().time();
    if let Some(id) = record.import() {
        let lacking = rebuild.lacking_import(id, time);
        let all = if lacking.is_empty() { Vec::new() } else { plan.imported(id, time)? };
        let mut parts = Vec::new();
        for images in
            Vec::from_iter(all.iter().flat_map(|it| it.within(&lacking))).chunks(rebuild.parallelism.ways)
        {
            parts.extend(
                rebuild.parallelism.map(images, |it| read_image(plan, it, rebuild).map(|(rows, _)| rows))?,
            );
        }
        return Ok(rebuild.add_import(id, time, parts)?);
    }
    let Some(spans) = record.deleted_spans() else { return Ok(rebuild.add_record(record)?) };
    if rebuild.add_deletion(&spans, record.deleted_through(), time)? {
        for spared in plan
            .records(record.deleted_through())
            .take_while(|it| !it.as_ref().is_ok_and(|it| it.stamp().time() > time))
        {
            add(plan, spared?, rebuild)?;
        }
    }
    Ok(())
}

fn read_image(plan: &Plan, image: &Image, rebuild: &Rebuild) -> Result<(ImageRows, Contents)> {
    let blame = |fault| match fault {
        Fault::Malformed => Error::UnreadableImage(image.contents.name.clone()),
        fault => Error::Scratch(fault),
    };
    let contents = plan.contents(image)?;
    let mut writer = rebuild.image_writer(image.span.into(), contents.store_format).map_err(blame)?;
    for frame in plan.frames(&contents) {
        writer.add(frame?).map_err(blame)?;
    }
    Ok((writer.finish()?, contents))
}
