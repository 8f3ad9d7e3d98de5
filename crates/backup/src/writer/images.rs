//! Decides which spans get new images, and from which stores. Each store gives one at a time.
//!
//! Places that have no usable image get one as fast as the stores give them. After that the range with the oldest image
//! is renewed, again and again, at the pace that gets round all places in the time that the operator chose.
//!
//! An image is usable only if the log has all that was written since its snapshot. So none from before a record that
//! cannot be replayed, or from before a gap in the log, stays in the index (rule 553).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::spans::Spans;
use hence_lattice::{Place, Span};
use hence_wire::map::{Map, Range, Role};
use hence_wire::message::archive::{Outcome, Work};
use hence_wire::message::read::Unable;
use hence_wire::message::survey::Purpose;
use hence_wire::{Address, Io, Moment};

use super::tasks::Tasks;
use crate::format::{Image, ImageIndex, Link};
use crate::uploads::Uploads;

/// The pause after a span's first failure. It grows with each of the next few.
const RETRY: Duration = Duration::from_millis(20);
const MAX_PAUSE: Duration = Duration::from_millis(160);
/// How long a page may take. That doubles each time that it is not enough.
const MIN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT: Duration = Duration::from_secs(20);
/// A large index is written again only once there is a new image for every so many in it.
const IMAGES_A_REWRITE: usize = 256;

pub struct Images {
    purpose: Purpose,

    renew_after: Duration,
    /// As of the last commit.
    index: ImageIndex,
    /// Those that have been taken since, oldest first.
    pending: Vec<Image>,
    /// The places that have no image in either.
    lacking: Spans,
    /// The places whose turn for a new one has come, and at what time of the cluster's the next one's will.
    stale: Spans,
    next_renewal: Time,
    /// When it last got a page, or lacked nothing.
    pub moved: Moment,
    /// By the task's id.
    transfers: BTreeMap<u64, Transfer>,
    /// By the first place of a span whose last transfer has failed.
    retries: BTreeMap<Place, Retry>,
    /// The stores that have not answered. They are asked only if no other has the span.
    silent: BTreeSet<Address>,
    timeout: Duration,
    /// When to look for transfers to begin.
    due: Moment,
}

/// An image that is being taken.
struct Transfer {
    store: Address,
    span: Span,
    snapshot: Time,
}

#[derive(Default)]
struct Retry {
    pause: Duration,
    due: Moment,
    /// That of the last try, if its store had yet to reach that.
    snapshot: Option<Time>,
}

impl Images {
    pub fn new(purpose: Purpose, index: ImageIndex, renew_after: Duration, now: Moment) -> Images {
        let turn_ends =
            index.images.iter().map(|image| image.snapshot + renew_after.mul_f64(image.span.fraction()));
        Images {
            purpose,
            renew_after,
            lacking: uncovered(&index.images),
            stale: Spans::default(),
            next_renewal: turn_ends.max().unwrap_or_default(),
            index,
            pending: Vec::new(),
            moved: now,
            transfers: BTreeMap::new(),
            retries: BTreeMap::new(),
            silent: BTreeSet::new(),
            timeout: MIN_TIMEOUT,
            due: now,
        }
    }

    /// Whether every place has an image as of the last commit.
    pub fn is_complete(&self) -> bool {
        uncovered(&self.index.images).is_empty()
    }

    /// The share of the places that have.
    pub fn share(&self) -> f64 {
        self.index.images.iter().fold(0.0, |sum, image| sum + image.span.fraction())
    }

    /// The oldest snapshot of the images that it has, or is taking.
    pub fn oldest(&self) -> Option<Time> {
        let taken = self.index.images.iter().chain(&self.pending).map(|image| image.snapshot);
        taken.chain(self.transfers.values().map(|transfer| transfer.snapshot)).min()
    }

    pub fn has_task(&self, id: u64) -> bool {
        self.transfers.contains_key(&id)
    }

    /// Begins the images that are due. `frontier` is no earlier than any import that has been committed.
    pub fn poll(
        &mut self,
        map: &Map,
        frontier: Time,
        tasks: &mut Tasks,
        uploads: &Uploads,
        io: &mut dyn Io,
    ) -> Moment {
        let now = io.now();
        if self.lacking.is_empty() {
            self.moved = now;
        }
        if now < self.due {
            return self.due;
        }
        self.due = now + MAX_PAUSE;
        self.mark_stale(map, frontier);
        let under_way = self.transfers.values().map(|transfer| transfer.span).collect();
        let wanted = self.lacking.union(&self.stale).difference(&under_way);
        // From anywhere, so that ranges which keep failing do not take all of a store's turns.
        let (last, first) = map.ranges.split_at(io.random() as usize % map.ranges.len().max(1));
        for range in first.iter().chain(last).take_while(|_| !wanted.is_empty()) {
            for span in wanted.within(range.span) {
                let retry = self.retries.get(&span.first);
                if let Some(retry) = retry.filter(|retry| now < retry.due) {
                    self.due = self.due.min(retry.due);
                } else if let Some(store) = self.choose_store(range, map, tasks, io) {
                    let snapshot = retry.and_then(|retry| retry.snapshot).unwrap_or(frontier);
                    let id = tasks.begin(
                        Work::Image { span, snapshot, purpose: self.purpose },
                        store,
                        self.timeout,
                        uploads,
                        io,
                    );
                    self.transfers.insert(id, Transfer { store, span, snapshot });
                }
            }
        }
        self.due
    }

    fn choose_store(&self, range: &Range, map: &Map, tasks: &Tasks, io: &mut dyn Io) -> Option<Address> {
        let stores = || range.replicas.iter().filter_map(|&node| map.address(node, Role::Store));
        let all_are_silent = stores().all(|store| self.silent.contains(&store));
        let usable = stores().filter(|store| all_are_silent || !self.silent.contains(store));
        usable.filter(|&store| tasks.may_take_image(store)).min_by_key(|_| io.random())
    }

    /// Turns that were missed while images were lacking, or no writer ran, are not made up for.
    fn mark_stale(&mut self, map: &Map, frontier: Time) {
        if frontier < self.next_renewal || !self.lacking.is_empty() {
            return;
        }
        self.next_renewal = self.next_renewal.max(frontier - 2 * MAX_PAUSE);
        let renewed = Spans::from_iter(self.pending.iter().map(|image| image.span));
        while self.next_renewal <= frontier {
            let rest = self.stale.union(&renewed).complement();
            let oldest =
                self.index.images.iter().filter(|it| rest.overlaps(it.span)).min_by_key(|it| it.snapshot);
            let Some(range) = oldest.and_then(|it| map.range_of(rest.within(it.span).next()?.first)) else {
                return;
            };
            self.stale = self.stale.union(&range.span.into());
            self.next_renewal = self.next_renewal + self.renew_after.mul_f64(range.span.fraction());
        }
    }

    /// Takes word of a task. Returns whether that has completed the last image that was lacking.
    pub fn hear(&mut self, id: u64, outcome: Outcome, now: Moment) -> bool {
        let Some(transfer) = self.transfers.remove(&id) else { return false };
        let Transfer { store, span, snapshot } = transfer;
        let was_lacking = !self.lacking.is_empty();
        self.silent.remove(&store);
        match outcome {
            Outcome::Working => {
                self.transfers.insert(id, transfer);
                self.moved = now;
                return false;
            }
            Outcome::Image(Ok((spans, contents))) => {
                self.add(spans.into_iter().collect(), snapshot, contents);
                self.retries.remove(&span.first);
                self.timeout = MIN_TIMEOUT;
                self.moved = now;
            }
            failure => {
                if let Outcome::Silent = failure {
                    self.silent.insert(store);
                    self.timeout = (2 * self.timeout).min(MAX_TIMEOUT);
                }
                let retry = self.retries.entry(span.first).or_default();
                retry.pause = MAX_PAUSE.min(retry.pause + RETRY);
                retry.due = now + retry.pause;
                retry.snapshot = matches!(failure, Outcome::Image(Err(Unable::Behind))).then_some(snapshot);
                // The one that is silent may be the only one that has the span.
                if retry.pause == MAX_PAUSE && matches!(failure, Outcome::Image(Err(Unable::NotHere))) {
                    self.silent.clear();
                }
            }
        }
        self.due = now;
        was_lacking && self.lacking.is_empty()
    }

    fn add(&mut self, spans: Spans, snapshot: Time, contents: Link) {
        self.pending.extend(spans.iter().map(|span| Image { span, snapshot, contents: contents.clone() }));
        if !self.lacking.is_empty() {
            self.next_renewal =
                snapshot + self.renew_after.mul_f64(spans.iter().fold(0.0, |sum, it| sum + it.fraction()));
        }
        self.lacking = self.lacking.difference(&spans);
        self.stale = self.stale.difference(&spans);
        if self.lacking.is_empty() && self.stale.is_empty() {
            self.silent.clear();
            self.retries.clear();
        }
    }

    /// Brings the index up to a commit that has images from `from` to `end`. Returns it if it has changed.
    pub fn take(&mut self, from: Time, end: Time) -> Option<&ImageIndex> {
        let count = |images: &Images| images.index.images.len() + images.pending.len();
        let before = count(self);
        self.index.images.retain(|image| image.snapshot >= from);
        self.pending.retain(|image| image.snapshot >= from);
        self.retries.retain(|_, retry| retry.snapshot.is_none_or(|snapshot| snapshot >= from));
        self.transfers.retain(|_, transfer| transfer.snapshot >= from);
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
