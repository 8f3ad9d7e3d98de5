//! How many of an app's runs may be under way at once.
//!
//! Their answers may all come in one turn. So a run takes more places the more [effort](super::effort) it has under way.

use std::time::Duration;

use hence_lattice::Text;
use hence_wire::SecretTable;

/// So many fit in a lane's queue, even while the app has no executor.
const PLACES: usize = 64;
const EFFORT_A_PLACE: Duration = Duration::from_micros(50);
const MAX_FOR_ONE: usize = 8;
/// A run that gets no answer for this long gives its places back, so that a slow function does not keep out the others.
/// A rerun keeps one, as nothing else bounds how many of those gather while the executors stall.
pub const STALL: Duration = Duration::from_millis(250);

/// Whose a wait is, as [`hence_wire::auth::Caller::scope`] tells.
pub type Owner = Option<Text>;

/// What a run holds of its app's places.
#[derive(Clone, Copy)]
pub struct Pass {
    pub effort: Duration,
    /// How many of its queries had been answered when it was last looked at.
    pub answered: usize,
}

#[derive(Default)]
pub struct Places {
    taken: usize,
    by_owner: SecretTable<Owner, usize>,
}

fn needed_for(effort: Duration) -> usize {
    (effort.div_duration_f32(EFFORT_A_PLACE) as usize).clamp(1, MAX_FOR_ONE)
}

impl Places {
    pub fn is_empty(&self) -> bool {
        self.taken == 0
    }

    pub fn is_full(&self) -> bool {
        self.taken >= PLACES
    }

    /// A user may have a quarter, and callers with no credential three.
    pub fn has_room_for(&self, owner: &Owner) -> bool {
        let quarters = owner.as_ref().map_or(4, |user| if user.is_empty() { 3 } else { 1 });
        !self.is_full() && self.by_owner.get(owner).is_none_or(|&taken| taken < PLACES * quarters / 4)
    }

    pub fn take(&mut self, owner: &Owner, effort: Duration) {
        self.taken += needed_for(effort);
        *self.by_owner.entry(owner.clone()).or_default() += needed_for(effort);
    }

    /// Undoes a [`Places::take`].
    pub fn give_back(&mut self, owner: &Owner, effort: Duration) {
        self.taken -= needed_for(effort);
        let left = self.by_owner.remove(owner).expect("it has taken some") - needed_for(effort);
        self.by_owner.extend((left > 0).then(|| (owner.clone(), left)));
    }
}
