//! Which branch of each ledger a store's rows come from.
//!
//! If a ledger has forked, these rows may be the last copy of what the other branch saved. Folding the registry's
//! branch into them would spoil that, and a copy from a peer would replace it. So the store stays closed and tells the
//! ledger's members, who stop. It stays so until an operator empties its folder, or those of the other branch.

use hence_causal::{LedgerId, Time, rules};
use hence_wire::map::{Branch, Epoch, Map};
use serde::{Deserialize, Serialize};

/// What the rows know of each ledger's epoch. What an earlier build did not write is empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    /// Its number and its branches.
    epochs: Vec<(u64, Vec<Branch>)>,
}

impl Lineage {
    /// The map's epochs, or its own where they have come from those: the registry may have been restored, and
    /// its ledger may yet go another way (rule 143).
    pub fn following(&self, map: &Map) -> Lineage {
        let mut known = self.epochs(Time::ZERO);
        let later = |recorded: &Epoch| {
            let is_later = |own: &Epoch| own.number > recorded.number && !own.has_diverged_from(recorded);
            known.next().filter(is_later).unwrap_or_else(|| recorded.clone())
        };
        let epochs = map.ledgers.iter().map(later);
        Lineage { epochs: epochs.map(|it| (it.number, it.branches)).collect() }
    }

    /// Its epochs that are on other branches than the map's, as far as it knows them. They have stamped up to `base`.
    pub fn forks(&self, map: &Map, base: Time) -> Vec<(LedgerId, Epoch)> {
        let pairs = (0..).zip(self.epochs(base).zip(&map.ledgers));
        let forks = pairs.filter(|(_, (own, recorded))| {
            (own.has_diverged_from(recorded) && rules::holds(72)) || recorded.has_left_out(own.number, base)
        });
        forks.map(|(ledger, (own, _))| (ledger, own)).collect()
    }

    fn epochs(&self, start: Time) -> impl Iterator<Item = Epoch> {
        self.epochs.iter().cloned().map(move |(number, branches)| Epoch {
            number,
            branches,
            start,
            ..Epoch::default()
        })
    }
}
