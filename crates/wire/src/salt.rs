//! Keeps receipts from confirming guesses at a call's arguments, such as a password, to whoever reads a backup or an export.
//!
//! **Every hash of arguments in a receipt includes something that no backup has.** A random idempotency key is that, as it is
//! stored only hashed. Any other key could be guessed too, so its gateway adds a [`Salt`] that it makes from the cluster's secret.
//!
//! A restored or importing cluster has another secret, and cannot tell a retry with such a key from other arguments. It keeps
//! only that [the key is used](Desalter), and answers 410. All of this is part of the disk format.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::failure::Failure;
use crate::message::append::Claim;
use crate::message::replicate::Receipt;

/// The first 16 bits of a fingerprint that has a salt in it.
pub const SALTED: u64 = 0xa5c4;
/// The same if its receipt's name is [one of arguments](name_of_arguments) too.
pub const SALTED_NAME: u64 = 0xa5c5;
/// The fingerprint of an early release may begin with those bits by chance. Such a name has these as well.
const NAME_TAG: u128 = 0x5a17ed;
const ARGUMENT_BITS: u32 = 40;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Salt(pub [u8; 16]);

/// Makes one cluster's salts.
pub struct Salts([u8; 32]);

impl Salts {
    pub fn new(cluster_secret: &[u8; 32]) -> Salts {
        Salts(blake3::derive_key("hence receipt salt", cluster_secret))
    }

    /// `None` for a key that [is random](is_random).
    pub fn of(&self, key: &str) -> Option<Salt> {
        (!is_random(key))
            .then(|| Salt(blake3::keyed_hash(&self.0, key.as_bytes()).as_bytes().as_chunks().0[0]))
    }
}

/// Whether an idempotency key is a UUID of version 4 or 7, which nobody can guess.
pub fn is_random(key: &str) -> bool {
    let fits = |(at, byte): (usize, u8)| match at {
        8 | 13 | 18 | 23 => byte == b'-',
        14 => byte == b'4' || byte == b'7',
        _ => byte.is_ascii_hexdigit(),
    };
    key.len() == 36 && key.bytes().enumerate().all(fits)
}

/// Names the first receipt of a request that computes its guard, given a hash of its `key` and a salted one of its `arguments`.
/// With zero for those, it is the name that a cluster without the secret keeps.
pub fn name_of_arguments(key: u128, arguments: u128) -> u128 {
    key << 64 | NAME_TAG << ARGUMENT_BITS | (arguments % (1 << ARGUMENT_BITS))
}

impl Claim {
    pub fn is_salted(&self) -> bool {
        matches!(self.fingerprint >> 48, SALTED | SALTED_NAME)
    }

    fn has_salted_name(&self) -> bool {
        self.fingerprint >> 48 == SALTED_NAME && u128::from(self.key as u64) >> ARGUMENT_BITS == NAME_TAG
    }

    /// The name under which a cluster with another secret can look for it.
    pub fn without_secret(&self) -> u128 {
        if self.has_salted_name() { name_of_arguments(self.key >> 64, 0) } else { self.key }
    }
}

/// Turns one ledger's receipts, oldest first, into those that a restored cluster keeps.
#[derive(Default)]
pub struct Desalter {
    /// The salted name that each name without the secret stands for, or `None` if there are several.
    names: BTreeMap<u128, Option<u128>>,
}

impl Desalter {
    pub fn restore(&mut self, mut receipt: Receipt) -> Receipt {
        let (claim, key) = (receipt.claim, receipt.claim.without_secret());
        let is_ambiguous = claim.has_salted_name() && {
            let name = self.names.entry(key).or_insert(Some(claim.key));
            name.take_if(|name| *name != claim.key);
            name.is_none()
        };
        // A move has applied nothing, and is followed whatever its fingerprint.
        let is_move = matches!(Failure::of(&receipt.outcome), Some(Failure::Moved(_)));
        if claim.is_salted() {
            let fingerprint =
                if is_move && !is_ambiguous { claim.fingerprint } else { Claim::USED_ELSEWHERE };
            receipt.claim = Claim { key, fingerprint, ..claim };
        }
        receipt
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restore_keeps_a_first_move_only_while_its_key_has_had_no_other_arguments() {
        let mut desalter = Desalter::default();
        let kept = [1, 1, 2, 1].map(|arguments| {
            let (key, issued) = (name_of_arguments(9, arguments), crate::message::append::Issued::Unknown);
            let (claim, outcome) =
                (Claim { key, fingerprint: SALTED_NAME << 48, issued }, Failure::Moved(7).into());
            let (time, token) = Default::default();
            let claim =
                desalter.restore(Receipt { time, claim, guard: None, outcome, token, barrier: false }).claim;
            assert_eq!(claim.key, name_of_arguments(9, 0));
            claim.fingerprint != Claim::USED_ELSEWHERE
        });
        assert_eq!(kept, [true, true, false, false]);
    }

    #[test]
    fn only_a_random_uuid_goes_without_a_salt() {
        let [salts, others] = [1, 2].map(|secret| Salts::new(&[secret; 32]));
        for key in ["01901234-abcd-7000-8000-000000000000", "01901234-ABCD-4000-8000-000000000000"] {
            assert_eq!(salts.of(key), None);
        }
        for key in ["sign-up", "01901234-abcd-5000-8000-000000000000", "sign-ups-user-4000-8000-000000000000"]
        {
            assert!(salts.of(key).is_some() && salts.of(key) != others.of(key));
        }
    }
}
