//! Which app a receipt belongs to, for an export. Its name does not say, so the upper half of its fingerprint does.
//!
//! This is part of the disk format.

use hence_jobs::hash;
use hence_wire::message::append::{Claim, Issued};

/// The first bits of a fingerprint that names its owner. One of an earlier release has them only by chance. A
/// [salted](hence_wire::salt) one has others.
pub(crate) const MARK: u64 = 0xa5c3;

fn owner(namespace: &str, key: u128) -> u16 {
    // With the key in it, no two apps are mistaken for each other throughout.
    hash(&[namespace.as_bytes(), &key.to_le_bytes()]) as u16
}

pub(crate) fn sign(mark: u64, namespace: &str, claim: Claim) -> Claim {
    Claim {
        fingerprint: mark << 48
            | u64::from(owner(namespace, claim.key)) << 32
            | u64::from(claim.fingerprint as u32),
        ..claim
    }
}

/// The claims of clients' keys that do not say that they are another app's, of some that one ledger has saved in this order.
pub fn possibly_own(namespace: &str, claims: impl Iterator<Item = Claim>) -> impl Iterator<Item = Claim> {
    let is_a_clients =
        |it: &Claim| it.is_a_request() && matches!(it.issued, Issued::Dated(_) | Issued::Undated { .. });
    let claims = Vec::from_iter(claims.filter(is_a_clients));
    // Up to one past the last that lacks the mark, any that has it may have it by chance.
    let unsure = claims
        .iter()
        .rposition(|it| it.fingerprint >> 48 != MARK && !it.is_salted())
        .map_or(0, |last| last + 2);
    let may_own = move |(index, it): &(usize, Claim)| {
        *index < unsure || (it.fingerprint >> 32) as u16 == owner(namespace, it.key)
    };
    claims.into_iter().enumerate().filter(may_own).map(|(_, claim)| claim)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claim(key: u128, fingerprint: u64) -> Claim {
        Claim { key, fingerprint, issued: Issued::Undated { sent: Default::default() } }
    }

    #[test]
    fn an_earlier_releases_key_that_has_the_mark_by_chance_is_not_left_out() {
        let earlier = [claim(0, MARK << 48), claim(1, 1), claim(2, MARK << 48)];
        let later = [sign(MARK, "shop", claim(3, 1)), sign(MARK, "catalog", claim(4, 1))];
        assert!(possibly_own("catalog", earlier.into_iter().chain(later)).map(|it| it.key).eq([0, 1, 2, 4]));
    }
}
