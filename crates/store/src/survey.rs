//! Answering surveys: some spans' rows as a fold up to the snapshot would leave them, a page at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use causal::Time;
use wire::message::read::Unable;
use wire::message::survey::{Content, Purpose, Survey};
use wire::{Io, Moment, Peer};

use crate::engine::pack::text;
use crate::engine::{Cell, Engine, FORMAT, Result, RowKey, Rows};
use crate::export::Export;
use crate::fold::Backlog;
use crate::history::History;
use crate::layout;
use crate::spans::Spans;
use crate::workers::{Done, Lane, Workers};

const MOST_SURVEYS: usize = 32;
/// A survey holds old tables on the disk, so one whose asker has gone quiet is ended.
const ABANDONED: Duration = Duration::from_secs(30);
/// A copy that begins again says nothing of its last survey, so one this quiet makes way for a new one.
const IDLE: Duration = Duration::from_secs(2);
/// How much one job reads. A copy sends all of it, in the way of the frontier on a slow network.
const COPIED_PAGE_BYTES: usize = 1 << 20;
const PAGE_BYTES: usize = 8 << 20;

/// How far a survey has come. It goes to a worker and back for each page.
struct Walk {
    purpose: Purpose,
    page_bytes: usize,
    engine: Arc<Engine>,
    /// What the export is to be made of, until the first page.
    start: Option<(Rows, Backlog)>,
    export: Option<Export>,
}

/// What came of reading a page.
pub struct Paged {
    asker: (Peer, u64),
    /// `None` if the rows were found damaged.
    content: Option<Content>,
    /// `None` after the last page.
    walk: Option<Box<Walk>>,
}

/// The surveys that a store is answering.
#[derive(Default)]
pub struct Surveys {
    /// Those that wait for their asker, and since when.
    paused: BTreeMap<(Peer, u64), (Box<Walk>, Moment)>,
    running: usize,
}

impl Surveys {
    /// Starts on the first page.
    pub fn begin(
        &mut self,
        asker: (Peer, u64),
        (spans, snapshot, purpose): (Spans, Time, Purpose),
        (engine, history): (&Arc<Engine>, &mut History),
        copy_bytes: usize,
        workers: &mut Workers,
        now: Moment,
    ) -> Result<(), Unable> {
        spans.iter().try_for_each(|span| history.at(snapshot, span).map(drop))?;
        let generation = history.covering(snapshot).filter(|_| !spans.is_empty()).ok_or(Unable::NotHere)?;
        if self.paused.len() + self.running >= MOST_SURVEYS {
            let idlest = self.paused.iter().min_by_key(|(_, (_, since))| *since);
            let (&idle, _) =
                idlest.filter(|(_, (_, since))| now.since(*since) > IDLE).ok_or(Unable::Behind)?;
            workers.discard(self.paused.remove(&idle));
        }
        let records = generation.records(generation.base, snapshot).to_vec();
        let walk = Walk {
            purpose,
            page_bytes: copy_bytes.min(if purpose == Purpose::Copy { COPIED_PAGE_BYTES } else { PAGE_BYTES }),
            engine: engine.clone(),
            start: Some((generation.rows.clone(), Backlog { spans, records })),
            export: None,
        };
        self.run(asker, Box::new(walk), workers);
        Ok(())
    }

    /// Starts on the next page.
    pub fn next(&mut self, asker: (Peer, u64), workers: &mut Workers) -> Result<(), Unable> {
        let (walk, _) = self.paused.remove(&asker).ok_or(Unable::Expired)?;
        self.run(asker, walk, workers);
        Ok(())
    }

    fn run(&mut self, asker: (Peer, u64), mut walk: Box<Walk>, workers: &mut Workers) {
        self.running += 1;
        workers.run(Lane::Bulk, move || {
            let page = walk.page();
            let (content, last) = walk.engine.unless_damaged(page)?.unzip();
            Ok(Done::Paged(Paged { asker, content, walk: (last == Some(false)).then_some(walk) }))
        });
    }

    /// Sends a page that a worker has read. `frontier` is the store's.
    pub fn paged(&mut self, Paged { asker, content, walk }: Paged, frontier: Time, io: &mut dyn Io) {
        self.running -= 1;
        let (id, last) = (asker.1, walk.is_none());
        let refusal = Survey::Refused { id, why: Unable::NotHere, frontier };
        io.send(asker.0, content.map_or(refusal, |content| Survey::Page { id, content, last }).into());
        self.paused.extend(walk.map(|walk| (asker, (walk, io.now()))));
    }

    /// Ends the surveys that have been abandoned, and those of a peer that is `lost`.
    pub fn prune(&mut self, lost: Option<Peer>, now: Moment, workers: &mut Workers) {
        let over = self
            .paused
            .extract_if(.., |asker, (_, since)| Some(asker.0) == lost || now.since(*since) > ABANDONED);
        over.for_each(|survey| workers.discard(survey));
    }
}

impl Walk {
    /// The next page, and whether it is the last.
    fn page(&mut self) -> Result<(Content, bool)> {
        if let Some((rows, backlog)) = self.start.take() {
            self.export = Some(Export::new(&self.engine, rows, backlog)?);
        }
        let export = self.export.as_mut().expect("it was made for the first page");
        let (mut sum, mut keys, mut ids) = (0u128, 0, Vec::new());
        let (mut bytes, mut has_more) = (0, true);
        let weigh = |key: RowKey, cell: Cell| 16 + key.id.len() + cell.length() as usize;
        let content = match self.purpose {
            Purpose::Copy => {
                let (frame, last) = export.page(self.page_bytes)?;
                let imports = if last { self.engine.version().imports.to_vec() } else { Vec::new() };
                return Ok((Content::Rows { format: FORMAT, frame: frame.into(), imports }, last));
            }
            Purpose::Compare => {
                while has_more && bytes < self.page_bytes {
                    has_more = export.step_inline(&mut |key, cell| {
                        bytes += weigh(key, cell);
                        sum = sum.wrapping_add(layout::hash(key, cell));
                        keys += u64::from(layout::is_key(key));
                        Ok(())
                    })?;
                }
                Content::Digest { sum, keys }
            }
            Purpose::List(family) => {
                while has_more && bytes < self.page_bytes {
                    has_more = export.step(&mut |key, cell| {
                        bytes += weigh(key, if let Cell::Blob(_) = cell { Cell::Tombstone } else { cell });
                        if key.family == family && layout::is_key(key) {
                            ids.push(text(key.id)?.into());
                        }
                        Ok(())
                    })?;
                }
                Content::Ids(ids)
            }
        };
        Ok((content, !has_more))
    }
}
