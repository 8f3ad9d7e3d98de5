//! What ledger nodes told one run of `verify`, by which a move is told from a lost copy.

use std::collections::BTreeMap;

use hence_causal::LedgerId;
use hence_wire::Address;

/// Whether each node that answered for a ledger ever said that it was whole.
#[derive(Default)]
pub struct Described(BTreeMap<(LedgerId, Address), bool>);

impl Described {
    pub fn note(&mut self, ledger: LedgerId, node: Address, whole: bool) {
        *self.0.entry((ledger, node)).or_default() |= whole;
    }

    /// The one finding that is excused, if the members were `before` when the run began, and are `after` now.
    /// It counts out only those that joined meanwhile, answered, and have yet to be whole.
    pub fn excused(&self, ledger: LedgerId, before: &[Address], after: &[Address]) -> Option<String> {
        let is_copying =
            |node: &Address| !before.contains(node) && self.0.get(&(ledger, *node)) == Some(&false);
        let copying = after.iter().filter(|node| is_copying(node)).count();
        (copying > 0).then(|| format!("ledger {ledger} has {} of its 3 copies", 3 - copying))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is excused after these answers, if node 4 has taken the place of node 1.
    fn excused(answers: &[(u16, bool)]) -> Option<String> {
        let node = |port| Address::from(([127, 0, 0, 1], port));
        let mut described = Described::default();
        answers.iter().for_each(|&(port, whole)| described.note(0, node(port), whole));
        described.excused(0, &[1, 2, 3].map(node), &[2, 3, 4].map(node))
    }

    #[test]
    fn a_newcomer_that_is_still_copying_excuses_its_own_copy_alone() {
        for is_another_whole in [true, false] {
            let found = excused(&[(2, true), (3, is_another_whole), (4, false)]);
            assert_eq!(found.as_deref(), Some("ledger 0 has 2 of its 3 copies"));
        }
    }

    #[test]
    fn no_other_missing_copy_is_excused() {
        assert_eq!(excused(&[(2, true), (3, false), (4, true)]), None, "an old member");
        assert_eq!(excused(&[(1, false), (2, true), (3, true), (4, true)]), None, "a former member");
        assert_eq!(excused(&[(2, true), (3, true)]), None, "a silent newcomer");
        assert_eq!(excused(&[(2, true), (3, true), (4, true), (4, false)]), None, "one that was whole");
    }
}
