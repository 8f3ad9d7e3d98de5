//! What a session's next token must carry over from its last ones, so that it still shows whether its history has been lost.
//!
//! A token forgets the references that it trades for a higher snapshot. For a [listed](Reached) ledger it still has the last
//! entry. For the others it keeps **stubs**: the newest traded reference to each, if that is above the frontier and the token has
//! no later one. A log that has that record has the earlier ones too.
//!
//! Without stubs, a snapshot above the frontier may stand for a record of any such ledger. The token is then sound only if they
//! all have an entry that late, which one that stopped early has not.

use smallvec::SmallVec;

use crate::{LISTED_LEDGERS, Reached, Stamp, Time, View};

pub(crate) type Stubs = SmallVec<[Stamp; 2]>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Pedigree {
    pub reached: Reached,
    /// The newest reference that the session has had to each ledger that is not listed.
    newest: Stubs,
    /// Trading the session's references may raise a snapshot this far.
    traded_through: Time,
    /// Up to here, it may have traded references that it has no stubs for.
    stubless_through: Time,
}

impl From<Reached> for Pedigree {
    fn from(reached: Reached) -> Pedigree {
        Pedigree { reached, ..Pedigree::default() }
    }
}

impl Pedigree {
    /// Adds how far the ledgers had come for a request of the session's.
    pub fn with(mut self, reached: Reached) -> Pedigree {
        self.reached = self.reached.join(reached);
        self
    }

    /// Notes a reference or a stub.
    pub(crate) fn include(&mut self, stamp: Stamp) {
        self.reached.include(stamp);
        self.traded_through = self.traded_through.max(stamp.time());
        match self.newest.iter_mut().find(|held| held.ledger() == stamp.ledger()) {
            Some(held) => *held = stamp.max(*held),
            None => self.newest.extend((stamp.ledger() >= LISTED_LEDGERS).then_some(stamp)),
        }
    }

    /// Notes the snapshot of a token, which has stubs for all that it has traded, or else none.
    pub(crate) fn include_snapshot(&mut self, snapshot: Time, has_stubs: bool) {
        let bound = if has_stubs { &mut self.traded_through } else { &mut self.stubless_through };
        *bound = snapshot.max(*bound);
    }

    /// Whether an answer's view is the session's own with a new record on top. Any other may hide records below its snapshot:
    /// those that the request has traded, or the one that a late retry was told of.
    pub(crate) fn explains(&self, view: &View) -> bool {
        view.snapshot() <= self.traded_through && self.traded_through < view.ceiling()
    }

    /// The stubs of a token for `view`. `None` if it needs none, or they are not all known.
    pub(crate) fn stubs(&self, view: &View) -> Option<Stubs> {
        let frontier = self.reached.frontier;
        let is_traded = |stamp: &Stamp| frontier < stamp.time() && stamp.time() <= view.snapshot();
        (view.snapshot() > frontier && self.stubless_through <= frontier)
            .then(|| self.newest.iter().copied().filter(is_traded).collect())
    }

    /// Trades references until the rest and the stubs fit into so many numbers. It trades none if that would not help.
    pub(crate) fn make_room(&self, view: &mut View, numbers: usize) {
        if self.newest.is_empty() {
            return;
        }
        let mut fitted = view.clone();
        let fits = (0..=numbers).rev().any(|for_references| {
            fitted.fit(for_references);
            self.stubs(&fitted).map_or(0, |stubs| stubs.len()) + fitted.numbers().count() <= numbers
        });
        if fits {
            *view = fitted;
        }
    }
}
