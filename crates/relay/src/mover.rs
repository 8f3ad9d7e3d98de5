//! Feeds a cache that has come from another relay, until this one knows which keys it holds.
//!
//! The list of its keys may take a minute to arrive. Meanwhile the relay sends it the tags that are written, the cache says
//! which of those it holds, and the relay sends just their changes. So a move costs 8 bytes a write besides, whatever the
//! size of the cache, and loses no key. Where the relay has only the tags left, the cache drops those keys.
//!
//! Invariant: **a cache's frontier passes a stretch only after it has been sent the changes to every key that it holds, or
//! has been told to drop it** (rule 48).

use std::collections::VecDeque;
use std::sync::Arc;

use hence_causal::Time;
use hence_lattice::Tag;
use hence_wire::message::watch::Watch;

use crate::recent::Stretch;

/// So many tags take a cache about a millisecond to look up.
const TAGS_A_QUESTION: usize = 16 << 10;
/// No more is asked while the cache has this many to answer, so other messages do not queue behind them.
const MAX_UNANSWERED_TAGS: usize = 64 << 10;

/// The stretches of one [`Watch::Written`].
pub type Question = Vec<Arc<Stretch>>;

#[derive(Default)]
pub struct Mover {
    unasked: VecDeque<Arc<Stretch>>,
    asked: VecDeque<Question>,
    unanswered_tags: usize,
    /// The weight of the records that all those keep.
    pub bytes: usize,
    /// The end of the last stretch that was queued, and of the last that had no records.
    pub queued: Time,
    pub unreplayable: Time,
    /// Whether the relay has the whole list of the cache's keys.
    pub is_listed: bool,
}

impl Mover {
    /// For a cache that has every change up to `frontier`.
    pub fn new(frontier: Time) -> Mover {
        Mover { queued: frontier, ..Mover::default() }
    }

    /// Queues a stretch, unless it has had it. A relay that goes back meets some again.
    pub fn push(&mut self, stretch: &Arc<Stretch>) {
        if stretch.frontier > self.queued {
            self.queued = stretch.frontier;
            if !stretch.has_records() {
                self.unreplayable = stretch.frontier;
            }
            self.bytes += stretch.bytes();
            self.unasked.push_back(stretch.clone());
        }
    }

    /// The next message for the cache, if it has room for one.
    pub fn ask(&mut self) -> Option<Watch> {
        let are_replayed = self.unasked.front()?.has_records();
        if self.unanswered_tags >= MAX_UNANSWERED_TAGS {
            return None;
        }
        let (mut question, mut tags) = (Question::new(), Vec::new());
        while let Some(stretch) =
            self.unasked.pop_front_if(|it| it.has_records() == are_replayed && tags.len() < TAGS_A_QUESTION)
        {
            tags.extend_from_slice(&stretch.tags);
            question.push(stretch);
        }
        self.unanswered_tags += tags.len();
        self.asked.push_back(question);
        Some(Watch::Written { tags, are_replayed })
    }

    /// Takes the answer to the oldest question. Returns each of its stretches, with the tags that the cache holds.
    pub fn answer(&mut self, places: &[u32]) -> Vec<(Arc<Stretch>, Vec<Tag>)> {
        let (mut places, mut start) = (places.iter().map(|&place| place as usize).peekable(), 0);
        let held = |stretch: Arc<Stretch>| {
            let own = start..start + stretch.tags.len();
            let tags = std::iter::from_fn(|| places.next_if(|place| own.contains(place)));
            let tags = tags.map(|place| stretch.tags[place - own.start]).collect();
            self.unanswered_tags -= own.len();
            self.bytes -= stretch.bytes();
            start = own.end;
            (stretch, tags)
        };
        self.asked.pop_front().into_iter().flatten().map(held).collect()
    }

    /// Whether the relay can go on by its own table, with little to catch up on.
    pub fn has_arrived(&self) -> bool {
        self.is_listed && self.unasked.is_empty()
    }

    /// The stretches that the cache has yet to answer for.
    pub fn unanswered(self) -> impl Iterator<Item = Arc<Stretch>> {
        self.asked.into_iter().flatten()
    }
}
