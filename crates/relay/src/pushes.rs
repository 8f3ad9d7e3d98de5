//! Sends caches the rows that they are about to miss.
//!
//! A record that puts a few small registers is **offered** for a moment. Its rows and their companions are fetched
//! once, and unpacked once a tick, however many caches turn out to want them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Stamp, Time};
use hence_fetch::{Pending, Reads, Site};
use hence_lattice::{Key, Selector};
use hence_wire::message::read::{Query, Want};
use hence_wire::message::watch::Row;
use hence_wire::{Io, Table};
use smallvec::SmallVec;

use crate::audience::Audience;
use crate::companions::Companions;
use crate::hot::{Began, Hot, is_small};
use crate::watchers::Watchers;

const MAX_READS: usize = 1 << 16;
/// A row that is not wanted and fetched within this time is no longer worth pushing.
const TIMEOUT: Duration = Duration::from_secs(1);
/// A record that puts more registers than this is loading data, and its rows are not pushed.
pub const MAX_PUTS: usize = 8;

struct Offer {
    /// The registers, and once they are being fetched their companions too.
    wants: Vec<Want>,
    /// How many of the registers the record has put. Only those have their companions sent.
    put: usize,
    progress: Progress,
    /// The caches that want the rows, and have yet to be sent them.
    waiting: Audience,
}

enum Progress {
    Unwanted,
    Fetching,
    /// With the rows as they last were, and when that was.
    Fetched(Option<(Time, SmallVec<[Arc<Row>; 4]>)>),
}

/// What a read from the stores is for.
pub struct Fetch {
    offers: Vec<Stamp>,
    /// When the relay's own cache began to watch the keys.
    began: Began,
}

#[derive(Default)]
pub struct Pushes {
    pub companions: Companions,
    pub reads: Reads<Fetch>,
    offers: Table<Stamp, Offer>,
    oldest_first: VecDeque<Stamp>,
    /// The offers to fetch, and to send, at the end of this turn.
    to_fetch: Vec<Stamp>,
    to_send: Vec<Stamp>,
    /// How many rows caches have been sent.
    pub total: u64,
}

impl Pushes {
    /// Takes the registers that the next record has put, of those that anyone reads, and those that it refers to.
    pub fn offer<'a>(
        &mut self,
        stamp: Stamp,
        puts: impl ExactSizeIterator<Item = &'a Key>,
        referred: &'a [Key],
    ) {
        let put = puts.len();
        if put > MAX_PUTS || put + referred.len() == 0 {
            return;
        }
        while let Some(old) = self.oldest_first.pop_front_if(|old| old.time() + TIMEOUT < stamp.time()) {
            self.offers.remove(&old);
        }
        let wants =
            puts.chain(referred).map(|key| Want { key: key.clone(), selector: Selector::Whole }).collect();
        self.offers
            .insert(stamp, Offer { wants, put, progress: Progress::Unwanted, waiting: Audience::default() });
        self.oldest_first.push_back(stamp);
    }

    /// Has a record's rows sent to these caches, if it is offered. With no caches they are only fetched.
    pub fn want(&mut self, stamp: Stamp, audience: &Audience) {
        let Some(offer) = self.offers.get_mut(&stamp) else { return };
        offer.waiting.include(audience);
        match offer.progress {
            Progress::Unwanted => {
                let companions = Vec::from_iter(
                    offer.wants[..offer.put].iter().flat_map(|it| self.companions.predict(&it.key)),
                );
                offer.wants.extend(companions);
                offer.progress = Progress::Fetching;
                self.to_fetch.push(stamp);
            }
            Progress::Fetching => {}
            Progress::Fetched(_) => self.to_send.push(stamp),
        }
    }

    /// Drops every offer.
    pub fn withdraw(&mut self) {
        self.offers.clear();
        self.oldest_first.clear();
    }

    /// Begins to fetch the rows that have been wanted into the relay's own cache, unless it has them.
    pub fn fetch(&mut self, hot: &mut Hot, watchers: &mut Watchers, site: Site, io: &mut dyn Io) {
        let offers = std::mem::take(&mut self.to_fetch);
        let wanted = offers.iter().filter_map(|stamp| self.offers.get(stamp));
        let wants = Vec::from_iter(wanted.flat_map(|offer| offer.wants.iter().cloned()));
        if wants.is_empty() || self.reads.len() >= MAX_READS {
            return;
        }
        let (fetch, snapshot) = (Fetch { offers, began: hot.now() }, hot.frontier());
        let known = |want: &Want| hot.get(want, snapshot);
        let pending = Pending::new(fetch, Query::new(snapshot, wants), known, io.now(), TIMEOUT);
        pending.fetched().for_each(|(want, _)| hot.expect(&want.key, watchers));
        self.reads.begin(pending, site, io);
    }

    /// Sends the rows that are wanted and have come.
    pub fn send(&mut self, hot: &mut Hot, watchers: &mut Watchers, io: &mut dyn Io) {
        for pending in std::mem::take(&mut self.reads.finished) {
            for (want, result) in pending.fetched() {
                hot.fill(&want.key, result.clone().ok(), pending.purpose.began);
            }
            for stamp in pending.purpose.offers {
                self.offers.entry(stamp).and_modify(|offer| offer.progress = Progress::Fetched(None));
                self.to_send.push(stamp);
            }
        }
        if self.to_send.is_empty() {
            return;
        }
        for stamp in self.to_send.drain(..) {
            let offer = self.offers.get_mut(&stamp).filter(|offer| !offer.waiting.is_empty());
            let Some(Offer { wants, progress: Progress::Fetched(rows), waiting, .. }) = offer else {
                continue;
            };
            // The relay's own cache has added the changes that came since the stores were asked.
            let (frontier, audience) = (hot.frontier(), std::mem::take(waiting));
            let row = |want: &Want| {
                Some(Arc::new(Row { fill: hot.get(want, frontier).filter(is_small)?, key: want.key.clone() }))
            };
            rows.take_if(|(time, _)| *time != frontier);
            for row in &rows.get_or_insert_with(|| (frontier, wants.iter().filter_map(row).collect())).1 {
                self.total += watchers.queue_row(row, &audience);
            }
        }
        watchers.send_rows(io);
    }
}
