//! Takes images: the pages of an ordinary copy, from any one replica, each installment at its own snapshot.
//!
//! Places that have no usable image get one as fast as the stores give them. After that it goes round all places in
//! order, at the pace that renews each in the time that the operator chose.
//!
//! An image is usable only if the log has all that was written since its snapshot. So none from before an import, or
//! from before a gap in the log, stays in the index (rule 553).

use std::collections::BTreeSet;
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::spans::Spans;
use hence_lattice::{Place, Span};
use hence_wire::map::{Map, Role};
use hence_wire::message::read::Unable;
use hence_wire::message::survey::{Content, Purpose, Survey};
use hence_wire::{Address, Io, Moment, Peer};

use super::Failure;
use super::catalog::Catalog;
use crate::format::{Contents, Image, ImageIndex, Rows};

const RETRY: Duration = Duration::from_millis(20);
/// How long a page may take. That doubles each time that it is not enough.
const MIN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT: Duration = Duration::from_secs(20);
/// After this many failures in a row it goes on to the next span, and comes back later.
const MAX_TRIES: u32 = 8;
/// A large index is written again only once there is a new image for every so many in it.
const IMAGES_A_REWRITE: usize = 256;

pub struct Images {
    object_bytes: usize,
    renew_after: Duration,
    /// As of the last commit.
    index: ImageIndex,
    /// Those that have been taken since, oldest first.
    pending: Vec<Image>,
    /// The places that have no image in either.
    lacking: Spans,
    /// When it last got a page, or lacked nothing.
    pub moved: Moment,
    /// Where it goes on, and at what time of the cluster's if nothing is lacking.
    next: Place,
    next_renewal: Time,
    /// The snapshot of the last try, if a store had yet to reach that.
    awaited: Option<Time>,
    tries: u32,
    /// The stores that have not answered. They are asked only if no other has the span.
    silent: BTreeSet<Address>,
    timeout: Duration,
    transfer: Option<Transfer>,
    due: Moment,
}

/// An image that is being taken.
struct Transfer {
    id: u64,
    store: Address,
    snapshot: Time,
    contents: Contents,
    /// What the store has of the span.
    spans: Spans,
    /// The frames that are not in an object yet.
    rows: Rows,
}

impl Images {
    pub fn new(index: ImageIndex, object_bytes: usize, renew_after: Duration, now: Moment) -> Images {
        let newest = index.images.iter().max_by_key(|image| image.snapshot).cloned();
        let mut images = Images {
            object_bytes,
            renew_after,
            lacking: uncovered(&index.images),
            index,
            pending: Vec::new(),
            moved: now,
            next: Place(0),
            next_renewal: Time::ZERO,
            awaited: None,
            tries: 0,
            silent: BTreeSet::new(),
            timeout: MIN_TIMEOUT,
            transfer: None,
            due: now,
        };
        newest.into_iter().for_each(|image| images.pass(image.span, image.snapshot));
        images
    }

    /// Whether every place has an image as of the last commit.
    pub fn is_complete(&self) -> bool {
        uncovered(&self.index.images).is_empty()
    }

    /// The share of the places that have.
    pub fn share(&self) -> f64 {
        self.index.images.iter().fold(0.0, |sum, image| sum + image.span.fraction())
    }

    /// Begins an image, if one is due. `frontier` is no earlier than any import that has been committed.
    pub fn poll(&mut self, map: &Map, frontier: Time, io: &mut dyn Io) -> Moment {
        let now = io.now();
        if self.lacking.is_empty() {
            self.moved = now;
        }
        if now < self.due {
            return self.due;
        }
        if let Some(transfer) = &self.transfer {
            self.timeout = (2 * self.timeout).min(MAX_TIMEOUT);
            io.close(Peer::At(transfer.store));
            self.lost(Peer::At(transfer.store), now);
            return self.due;
        }
        let onward = Span { first: self.next, ..Span::ALL };
        let wanted = self.lacking.within(onward).chain(self.lacking.iter()).next();
        let Some(wanted) = wanted.or((frontier >= self.next_renewal).then_some(onward)) else {
            return Moment::NEVER;
        };
        let Some(range) = map.range_of(wanted.first) else { return Moment::NEVER };
        let stores = range.replicas.iter().filter_map(|&node| map.address(node, Role::Store));
        let Some(store) = stores.min_by_key(|store| (self.silent.contains(store), io.random())) else {
            return Moment::NEVER;
        };
        let span = Span { last: wanted.last.min(range.span.last), ..wanted };
        let (id, snapshot) = (io.random(), self.awaited.take().unwrap_or(frontier));
        let begin = Survey::Begin { id, spans: vec![span], snapshot, purpose: Purpose::Copy };
        io.send(Peer::At(store), begin.into());
        let contents = Contents { span, store_format: 0, imports: Vec::new(), rows: Vec::new(), bytes: 0 };
        self.transfer =
            Some(Transfer { id, store, snapshot, contents, spans: span.into(), rows: Rows::default() });
        self.due = now + self.timeout;
        self.due
    }

    pub fn lost(&mut self, peer: Peer, now: Moment) {
        if let Some(transfer) = self.transfer.take_if(|it| Peer::At(it.store) == peer) {
            self.silent.insert(transfer.store);
            self.retry(&transfer, now);
        }
    }

    fn retry(&mut self, failed: &Transfer, now: Moment) {
        self.tries += 1;
        self.due = now + RETRY * self.tries;
        if self.tries >= MAX_TRIES {
            self.pass(failed.contents.span, failed.snapshot);
        }
    }

    /// Goes on to the places after `span`, whose turn came at `time`.
    fn pass(&mut self, span: Span, time: Time) {
        self.next = Place(span.last.0.wrapping_add(1));
        self.next_renewal = time + self.renew_after.mul_f64(span.fraction());
        self.tries = 0;
    }

    /// Takes a store's answer. Returns whether that has completed the last image that was lacking.
    pub fn receive(
        &mut self,
        message: Survey,
        catalog: &mut Catalog,
        io: &mut dyn Io,
    ) -> Result<bool, Failure> {
        let (Survey::Page { id, .. } | Survey::Refused { id, .. }) = message else { return Ok(false) };
        let Some(mut transfer) = self.transfer.take_if(|it| it.id == id) else { return Ok(false) };
        self.silent.remove(&transfer.store);
        let Survey::Page {
            content: Content::Rows { format, frame, lacking, stops_before, imports, .. },
            last,
            ..
        } = message
        else {
            let is_behind = matches!(message, Survey::Refused { why: Unable::Behind, .. });
            self.awaited = is_behind.then_some(transfer.snapshot);
            self.retry(&transfer, io.now());
            return Ok(false);
        };
        if !last {
            io.send(Peer::At(transfer.store), Survey::Next { id }.into());
            io.flush();
        }
        let unsent = lacking.into_iter().chain(stops_before.map(|first| Span { first, ..Span::ALL }));
        transfer.spans = transfer.spans.difference(&unsent.collect());
        transfer.contents.store_format = format;
        transfer.contents.imports = imports;
        transfer.contents.bytes += frame.len() as u64;
        transfer.rows.0.push(frame);
        if last || transfer.rows.0.iter().map(|frame| frame.len()).sum::<usize>() >= self.object_bytes {
            transfer.contents.rows.push(catalog.put(&std::mem::take(&mut transfer.rows), io)?);
        }
        self.moved = io.now();
        if !last {
            self.transfer = Some(transfer);
            self.due = io.now() + self.timeout;
            return Ok(false);
        }

        let Transfer { snapshot, mut contents, spans, .. } = transfer;
        contents.span.last = stops_before.map_or(contents.span.last, |place| Place(place.0 - 1));
        let link = catalog.put(&contents, io)?;
        self.pending.extend(spans.iter().map(|span| Image { span, snapshot, contents: link.clone() }));
        let was_lacking = !self.lacking.is_empty();
        self.lacking = self.lacking.difference(&spans);
        self.pass(contents.span, snapshot);
        self.timeout = MIN_TIMEOUT;
        self.due = io.now();
        if self.lacking.is_empty() {
            self.silent.clear();
        }
        Ok(was_lacking && self.lacking.is_empty())
    }

    /// Brings the index up to a commit that has images from `from` to `end`. Returns it if it has changed.
    pub fn take(&mut self, from: Time, end: Time) -> Option<&ImageIndex> {
        let count = |images: &Images| images.index.images.len() + images.pending.len();
        let before = count(self);
        self.index.images.retain(|image| image.snapshot >= from);
        self.pending.retain(|image| image.snapshot >= from);
        self.awaited.take_if(|snapshot| *snapshot < from);
        if self.transfer.take_if(|transfer| transfer.snapshot < from).is_some() {
            self.due = Moment(0);
        }
        let has_lost_some = count(self) < before;
        if has_lost_some {
            self.lacking = uncovered(self.index.images.iter().chain(&self.pending));
        }

        let ready = self.pending.iter().take_while(|image| image.snapshot <= end).count();
        let is_worth_it = ready * IMAGES_A_REWRITE > self.index.images.len()
            || (ready > 0 && self.lacking.is_empty() && !self.is_complete());
        if is_worth_it {
            let mut free = Spans::from(Span::ALL);
            let mut images = Vec::new();
            for image in self.pending.drain(..ready).rev() {
                images.extend(image.within(&free));
                free = free.difference(&image.span.into());
            }
            images.extend(self.index.images.iter().flat_map(|image| image.within(&free)));
            images.sort_by_key(|image| image.span);
            self.index = ImageIndex { images };
        }
        (is_worth_it || has_lost_some).then_some(&self.index)
    }
}

fn uncovered<'a>(images: impl IntoIterator<Item = &'a Image>) -> Spans {
    Spans::from_iter(images.into_iter().map(|image| image.span)).complement()
}
