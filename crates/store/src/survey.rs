//! Answering surveys: a span's rows as a fold up to the snapshot would leave them, a page at a time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use causal::Time;
use lattice::Span;
use wire::message::read::Unable;
use wire::message::survey::{ByteBuf, Content, Purpose, Survey};
use wire::{Io, Moment, Peer};

use crate::engine::{Batch, Bytes, Result, Row, Rows};
use crate::fold::{Backlog, fold};
use crate::history::History;
use crate::layout;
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
    rows: Arc<dyn Rows>,
    /// The records up to the snapshot, until they have been made into `newer`.
    backlog: Option<Backlog>,
    newer: std::iter::Peekable<<Batch as IntoIterator>::IntoIter>,
    from: Bytes,
    to: Bytes,
    /// Rows of a copy that have been read but not sent, and whether they are the last.
    unsent: (VecDeque<Row>, bool),
    /// How much of the first of them has been sent.
    sent_bytes: usize,
}

pub struct Paged {
    asker: (Peer, u64),
    content: Content,
    /// `None` after the last page.
    walk: Option<Box<Walk>>,
}

#[derive(Default)]
pub struct Surveys {
    /// Those that wait for their asker, and since when.
    paused: BTreeMap<(Peer, u64), (Box<Walk>, Moment)>,
    running: usize,
}

impl Surveys {
    pub fn begin(
        &mut self,
        asker: (Peer, u64),
        (span, snapshot, purpose): (Span, Time, Purpose),
        history: &mut History,
        copy_bytes: usize,
        workers: &mut Workers,
        now: Moment,
    ) -> Result<(), Unable> {
        let generation = history.at(snapshot, span)?;
        if self.paused.len() + self.running >= MOST_SURVEYS {
            let idlest = self.paused.iter().min_by_key(|(_, (_, since))| *since);
            let (&idle, _) =
                idlest.filter(|(_, (_, since))| now.since(*since) > IDLE).ok_or(Unable::Behind)?;
            workers.discard(self.paused.remove(&idle));
        }
        let (from, to) = layout::bounds(span);
        let records = generation.records(generation.base, snapshot).to_vec();
        let walk = Walk {
            purpose,
            page_bytes: if purpose == Purpose::Copy {
                COPIED_PAGE_BYTES.min(copy_bytes)
            } else {
                PAGE_BYTES.min(copy_bytes)
            },
            rows: generation.rows.clone(),
            backlog: Some(Backlog { spans: span.into(), records }),
            newer: Batch::new().into_iter().peekable(),
            from,
            to,
            unsent: Default::default(),
            sent_bytes: 0,
        };
        self.run(asker, Box::new(walk), workers);
        Ok(())
    }

    pub fn next(&mut self, asker: (Peer, u64), workers: &mut Workers) -> Result<(), Unable> {
        let (walk, _) = self.paused.remove(&asker).ok_or(Unable::Expired)?;
        self.run(asker, walk, workers);
        Ok(())
    }

    fn run(&mut self, asker: (Peer, u64), mut walk: Box<Walk>, workers: &mut Workers) {
        self.running += 1;
        workers.run(Lane::Bulk, move || {
            let (content, last) = walk.page()?;
            Ok(Done::Paged(Paged { asker, content, walk: (!last).then_some(walk) }))
        });
    }

    pub fn paged(&mut self, Paged { asker, content, walk }: Paged, io: &mut dyn Io) {
        self.running -= 1;
        io.send(asker.0, Survey::Page { id: asker.1, content, last: walk.is_none() }.into());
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
        let (rows, last) = match std::mem::take(&mut self.unsent) {
            (rows, last) if !rows.is_empty() => (Vec::from(rows), last),
            _ => self.read_rows()?,
        };
        let keys = || rows.iter().flat_map(layout::keys_in);
        let content = match self.purpose {
            Purpose::Copy => return Ok(self.copied_page(rows.into(), last)),
            Purpose::Compare => {
                let hashes = rows.iter().map(layout::hash);
                Content::Digest { sum: hashes.fold(0, u128::wrapping_add), keys: keys().count() as u64 }
            }
            Purpose::List(wanted) => Content::Ids(
                keys().filter(|(family, _)| *family == wanted).map(|(_, id)| id.into()).collect(),
            ),
        };
        Ok((content, last))
    }

    /// A row may be larger than a frame, so its value is cut where the page is full.
    fn copied_page(&mut self, mut unsent: VecDeque<Row>, last: bool) -> (Content, bool) {
        let (mut rows, mut unfinished) = (Vec::new(), false);
        // A large row is in memory already, so small pages would only make it take longer.
        let first_bytes = unsent.front().map_or(0, |(_, value)| value.len());
        let mut room = self.page_bytes.max(COPIED_PAGE_BYTES.min(first_bytes / 16));
        while !unfinished && let Some((key, value)) = unsent.pop_front() {
            let rest = &value[std::mem::take(&mut self.sent_bytes)..];
            let (now, later) = rest.split_at(rest.len().min(room));
            rows.push((ByteBuf::from(&key[..]), ByteBuf::from(now)));
            room -= now.len();
            unfinished = !later.is_empty();
            if unfinished {
                self.sent_bytes = value.len() - later.len();
                unsent.push_front((key, value));
            }
        }
        self.unsent = (unsent, last);
        (Content::Rows { format: layout::FORMAT, rows, unfinished }, last && !unfinished)
    }

    /// The next rows, and whether they are the last.
    fn read_rows(&mut self) -> Result<(Vec<Row>, bool)> {
        if let Some(backlog) = self.backlog.take() {
            let mut batch = Batch::new();
            fold(&*self.rows, &[backlog], Time::ZERO, &mut batch)?;
            self.newer = batch.into_iter().peekable();
        }
        let mut stored = self.rows.scan(&self.from, &self.to);
        let mut older = stored.next().transpose()?;
        let (mut page, mut bytes) = (Vec::new(), 0);
        loop {
            let newer = self.newer.next_if(|(key, _)| older.as_ref().is_none_or(|(old, _)| key <= old));
            let Some((key, value)) = newer.or_else(|| older.clone().map(|(key, value)| (key, Some(value))))
            else {
                return Ok((page, true));
            };
            if older.as_ref().is_some_and(|(old, _)| *old == key) {
                older = stored.next().transpose()?;
            }
            let Some(value) = value else { continue };
            bytes += 16 + key.len() + value.len();
            page.push((key.clone(), value));
            if bytes >= self.page_bytes {
                self.from = layout::successor(&key);
                return Ok((page, false));
            }
        }
    }
}
