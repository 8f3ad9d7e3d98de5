//! Reads all the rows of some families from the stores, at one snapshot.
//!
//! One replica of every range is asked at the start, and holds on to that snapshot's files, so a scan may take far longer
//! than the history lasts. All the other stores hold it too, until they restart. If a store fails, they go on after the last
//! row that it gave. That works because a key's fully merged rows are the same on every replica.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hence_causal::{Time, rules};
use hence_lattice::spans::Spans;
use hence_lattice::{Key, Place, Span};
use hence_wire::map::{Map, NodeId, Role};
use hence_wire::message::admin::Status;
use hence_wire::message::survey::{Content, Digest, MAX_RANGES_A_SURVEY, Purpose, Selection, Survey};
use hence_wire::{Io, Machine, Message, Moment, Peer};

use super::errand::{Errand, Failure};
use crate::engine::pack::text;
use crate::engine::{Cell, FORMAT, Result, RowKey, RowKeyBuf, Sink};
use crate::export::read_page;
use crate::jsonl::Lines;
use crate::layout;
use crate::survey::add_to_digest;

/// Often enough that a store which is a little behind still has the snapshot in its history when it is next asked.
const HOLD_EVERY: Duration = Duration::from_secs(1);

/// See the module's header.
pub struct Scan {
    map: Arc<Map>,
    snapshot: Time,
    selection: Selection,
    /// The stores that are not to be asked, and why.
    failed: BTreeMap<NodeId, Failure>,
    /// What no store is being asked for.
    unassigned: Vec<Stream>,
    surveys: Vec<(NodeId, Errand, Stream)>,
    streams: usize,
    next_hold: Moment,
    pages: Vec<Page>,
    failure: Option<ScanFailure>,
}

/// Why a scan has ended early.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ScanFailure {
    /// A store has failed part way, and another that is sound no longer has the snapshot. It could give a later one.
    #[error("{0}")]
    Outlived(String),
    #[error("{0}")]
    Unable(String),
}

/// Some spans whose rows are handed out in order.
struct Stream {
    number: usize,
    spans: Spans,
    /// The last row that was handed out.
    handed: Option<RowKeyBuf>,
}

/// The next rows of one stream.
pub struct Page {
    /// Pages with the same number have their rows in order, and no key is in two streams.
    pub stream: usize,
    frame: Bytes,
    /// So many of its first rows have been in earlier pages.
    repeated: usize,
}

impl Scan {
    /// Reads at the frontier that `status` has.
    pub fn new(status: &Status, selection: Selection) -> Scan {
        let down = status.roles.iter().filter(|it| it.role == Role::Store && !it.up);
        Scan {
            map: status.map.clone(),
            snapshot: status.frontier,
            selection,
            failed: down.map(|it| (it.node, Failure::Down)).collect(),
            unassigned: vec![Stream::new(0, Span::ALL.into())],
            surveys: Vec::new(),
            streams: 1,
            next_hold: Moment(0),
            pages: Vec::new(),
            failure: status
                .map
                .ranges
                .is_empty()
                .then(|| ScanFailure::Unable("the cluster has no ranges yet".into())),
        }
    }

    /// The pages that have come. No store sends more than one further page between two turns.
    pub fn take_pages(&mut self) -> Vec<Page> {
        std::mem::take(&mut self.pages)
    }

    /// `None` while it goes on, or has pages to take.
    pub fn outcome(&self) -> Option<Result<(), ScanFailure>> {
        let is_done = self.unassigned.is_empty() && self.surveys.is_empty() && self.pages.is_empty();
        self.failure.clone().map(Err).or(is_done.then_some(Ok(())))
    }

    /// Shares the rest of a stream among stores. The part that begins where it has come to goes on as that stream.
    fn assign(&mut self, stream: Stream, io: &mut dyn Io) -> Result<(), ScanFailure> {
        let rest = stream.spans.intersection(&Span { first: stream.place(), ..Span::ALL }.into());
        let mut shares = BTreeMap::<NodeId, Vec<Span>>::new();
        for range in self.map.ranges.iter().filter(|range| rest.overlaps(range.span)) {
            let usable = range.replicas.iter().filter(|node| !self.failed.contains_key(node));
            let node = usable.min_by_key(|node| shares.get(node).map_or(0, Vec::len));
            let node = node.ok_or_else(|| self.explain(&range.replicas))?;
            shares.entry(*node).or_default().extend(rest.within(range.span));
        }
        for (node, share) in shares {
            let address = self
                .map
                .address(node, Role::Store)
                .ok_or_else(|| ScanFailure::Unable("a range's store is not in the map".into()))?;
            for spans in share.chunks(MAX_RANGES_A_SURVEY) {
                let mut part = Stream::new(self.streams, spans.iter().copied().collect());
                if rest.iter().next().is_some_and(|it| it.first == spans[0].first) {
                    part = Stream { number: stream.number, handed: stream.handed.clone(), ..part };
                } else {
                    self.streams += 1;
                }
                let errand =
                    Errand::new(address, spans.into(), self.snapshot, Purpose::Scan(self.selection), io);
                self.surveys.push((node, errand, part));
            }
        }
        Ok(())
    }

    /// Has every store keep the snapshot from the place that the last of the streams has come to.
    fn hold(&mut self, io: &mut dyn Io) {
        self.next_hold = io.now() + HOLD_EVERY;
        let place = |stream: &Stream| Some(stream.spans.iter().next()?.first.max(stream.place()));
        let Some(from) = self.surveys.iter().filter_map(|(_, _, stream)| place(stream)).min() else { return };
        for (_, store) in self.map.with_role(Role::Store).filter(|(node, _)| !self.failed.contains_key(node))
        {
            io.send(Peer::At(store), Survey::Hold { snapshot: self.snapshot, from }.into());
        }
    }

    fn explain(&self, replicas: &[NodeId]) -> ScanFailure {
        let told = |node: &NodeId| format!("{} {}", self.map.nodes[node].name, self.failed[node]);
        let why = format!("no store gives a range: {}", Vec::from_iter(replicas.iter().map(told)).join(", "));
        let failures = || replicas.iter().map(|node| self.failed[node]);
        let is_outlived = failures().any(|it| it == Failure::Silent)
            && failures().any(|it| matches!(it, Failure::Expired(_)));
        if is_outlived { ScanFailure::Outlived(why) } else { ScanFailure::Unable(why) }
    }
}

impl Stream {
    fn new(number: usize, spans: Spans) -> Stream {
        Stream { number, spans, handed: None }
    }

    /// The place that it has come to.
    fn place(&self) -> Place {
        self.handed.as_ref().map_or(Place(0), |row| row.get().place)
    }

    fn next_page(&mut self, frame: Bytes) -> Result<Page> {
        let mut repeated = 0;
        read_page(frame.clone(), &mut |row, _| {
            match self.handed.as_ref().is_some_and(|last| row <= last.get()) {
                true => repeated += usize::from(rules::holds(833)),
                false => self.handed.get_or_insert_default().set(row),
            }
            Ok(())
        })?;
        Ok(Page { stream: self.number, frame, repeated })
    }
}

impl Machine for Scan {
    fn receive(&mut self, _from: Peer, message: Message, io: &mut dyn Io) {
        for (_, errand, stream) in &mut self.surveys {
            let page = match errand.receive(&message, io) {
                Some(Content::Rows { format: FORMAT, frame, .. }) => {
                    stream.next_page(Bytes::copy_from_slice(frame)).ok()
                }
                Some(_) => None,
                None => continue,
            };
            match page {
                Some(page) => self.pages.push(page),
                None => {
                    self.failure =
                        Some(ScanFailure::Unable("a store has sent rows that cannot be read".into()))
                }
            }
        }
    }

    fn lost(&mut self, peer: Peer, _io: &mut dyn Io) {
        self.surveys.iter_mut().for_each(|(_, errand, _)| errand.lost(peer));
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        while let Some(stream) = self.unassigned.pop() {
            self.failure = self.failure.take().or_else(|| self.assign(stream, io).err());
        }
        if io.now() >= self.next_hold {
            self.hold(io);
        }
        let next = self.surveys.iter_mut().map(|(_, errand, _)| errand.poll(io)).min();
        for (node, errand, stream) in self.surveys.extract_if(.., |(_, errand, _)| errand.end.is_some()) {
            if let Some(Err(failure)) = errand.end {
                self.failed.insert(node, failure);
                self.unassigned.push(stream);
            }
        }
        if self.unassigned.is_empty() {
            next.map_or(Moment::NEVER, |next| next.min(self.next_hold))
        } else {
            io.now()
        }
    }
}

impl Page {
    fn rows(&self, sink: &mut Sink) -> Result<()> {
        let mut repeats = 0..self.repeated;
        read_page(self.frame.clone(), &mut |row, cell| {
            if repeats.next().is_some() { Ok(()) } else { sink(row, cell) }
        })
    }

    /// Each stream needs `lines` of its own.
    pub fn write_to(&self, lines: &mut Lines<impl std::io::Write>) -> Result<()> {
        self.rows(&mut |row, cell| lines.push(row, cell))
    }

    /// The keys that begin in it and hold something.
    pub fn keys(&self) -> Result<BTreeSet<Key>> {
        self.keys_where(layout::is_key)
    }

    /// Those, and the ones that have only a date.
    pub fn heads(&self) -> Result<BTreeSet<Key>> {
        self.keys_where(|row, _| row.part.is_none())
    }

    fn keys_where(&self, is_wanted: impl Fn(RowKey, Cell) -> bool) -> Result<BTreeSet<Key>> {
        let mut keys = BTreeSet::new();
        self.rows(&mut |row, cell| {
            if is_wanted(row, cell) {
                keys.insert(Key { family: row.family, id: text(row.id)?.into() });
            }
            Ok(())
        })?;
        Ok(keys)
    }

    /// Counts its rows as a comparison does.
    pub fn add_to(&self, digest: &mut Digest) -> Result<()> {
        self.rows(&mut |row, cell| {
            add_to_digest(digest, row, cell);
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use hence_lattice::Family;

    use super::*;
    use crate::engine::BlockEncoder;
    use crate::engine::pack::{begin_frame, end_frame};

    /// The families of the rows that a stream hands out of a page with a head in each of these, all of one id.
    fn handed_out(stream: &mut Stream, families: &[u64]) -> Vec<u64> {
        let (mut frame, mut encoder) = (Vec::new(), BlockEncoder::default());
        let start = begin_frame(&mut frame);
        for &family in families {
            encoder.push(&mut frame, RowKey::head(Place::of("id"), Family(family), "id"), Cell::Tombstone);
        }
        end_frame(&mut frame, start, 0);
        let heads = stream.next_page(frame.into()).unwrap().heads().unwrap();
        heads.into_iter().map(|key| key.family.0).collect()
    }

    #[test]
    fn a_replica_that_has_purged_a_key_goes_on_after_the_same_row() {
        let mut stream = Stream::new(0, Span::ALL.into());
        assert_eq!(handed_out(&mut stream, &[8, 16]), [8, 16]);
        assert_eq!(handed_out(&mut stream, &[16, 24, 32]), [24, 32]);
    }
}
