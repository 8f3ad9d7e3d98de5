//! Which branch of each ledger a store's rows come from (rule 72).
//!
//! If a ledger has forked, these rows may be the last copy of what the other branch saved. Folding the registry's
//! branch into them would spoil that, and a copy from a peer would replace it. So the store stays closed and tells the
//! ledger's members, who stop. Once an operator has given its branch up, it begins again in an empty folder.
//! If some range has no other copy, it sets its rows aside instead, for the operator to choose from (rule 140).

use causal::{LedgerId, Time, rules};
use serde::{Deserialize, Serialize};
use wire::map::{Branch, Epoch, Map};

/// The number, the branches and the unproven branches of each ledger's epoch. It is empty if an earlier build wrote the rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage(Vec<(u64, Vec<Branch>, Vec<Branch>)>);

impl Lineage {
    pub fn of(map: &Map) -> Lineage {
        Lineage(
            map.ledgers
                .iter()
                .map(|epoch| (epoch.number, epoch.branches.clone(), epoch.unproven.clone()))
                .collect(),
        )
    }

    /// Its epochs that are on other branches than the map's, as far as it knows them. They have stamped up to `base`.
    pub fn forks(&self, map: &Map, base: Time) -> Vec<(LedgerId, Epoch)> {
        let own = self.0.iter().cloned().map(|(number, branches, unproven)| Epoch {
            number,
            branches,
            unproven,
            start: base,
            ..Epoch::default()
        });
        let pairs = (0..).zip(own.zip(&map.ledgers));
        let forks = pairs.filter(|(_, (own, recorded))| own.has_diverged_from(recorded) && rules::holds(72));
        forks.map(|(ledger, (own, _))| (ledger, own)).collect()
    }
}
