//! Which app a receipt belongs to, for an export. Its name does not say, so the upper half of its fingerprint does.
//!
//! This is part of the disk format.

use hence_jobs::hash;
use hence_wire::message::append::Claim;

/// The first bits of a fingerprint that names its owner. One of an earlier release has them only by chance.
const MARK: u64 = 0xa5c3;

fn upper_half(namespace: &str, key: u128) -> u64 {
    // With the key in it, no two apps are mistaken for each other throughout.
    MARK << 16 | u64::from(hash(&[namespace.as_bytes(), &key.to_le_bytes()]) as u16)
}

pub(crate) fn sign(namespace: &str, claim: Claim) -> Claim {
    Claim {
        fingerprint: upper_half(namespace, claim.key) << 32 | u64::from(claim.fingerprint as u32),
        ..claim
    }
}

/// False if the claim of a client's key says that it is another app's.
pub fn may_own(namespace: &str, claim: &Claim) -> bool {
    claim.fingerprint >> 48 != MARK || claim.fingerprint >> 32 == upper_half(namespace, claim.key)
}

#[cfg(test)]
mod tests {
    use hence_wire::message::append::Issued;

    use super::*;

    #[test]
    #[should_panic(expected = "is taken for another app's")]
    fn known_issue_an_export_lists_a_few_of_other_apps_keys() {
        let claim = |key| sign("shop", Claim { key, fingerprint: 1, issued: Issued::Unknown });
        assert!(
            !(0..1_000_000).any(|key| may_own("catalog", &claim(key))),
            "a key is taken for another app's"
        );
    }
}
