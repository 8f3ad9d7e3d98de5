//! The `Forget` messages that a relay may not have taken yet.

use std::collections::VecDeque;

use hence_lattice::Tag;

/// A relay that is more messages behind than this has all its pushes refused.
const MAX_REMEMBERED: usize = 32;

/// The latest `Forget` messages of one subscription.
#[derive(Default)]
pub struct Forgets {
    sent: u64,
    /// The newest first.
    latest: VecDeque<Box<[Tag]>>,
}

impl Forgets {
    /// Records the next message.
    pub fn note(&mut self, tags: &[Tag]) {
        self.sent += 1;
        self.latest.truncate(MAX_REMEMBERED - 1);
        self.latest.push_front(tags.into());
    }

    /// Whether a message after the first `taken` may have named this tag.
    pub fn may_have(&self, tag: Tag, taken: u64) -> bool {
        let crossed = self.sent.saturating_sub(taken) as usize;
        crossed > self.latest.len() || self.latest.iter().take(crossed).any(|tags| tags.contains(&tag))
    }
}
