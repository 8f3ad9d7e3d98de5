//! The stored forms of the ledgers' entries and receipts, which stay as they are when the messages change.

use std::sync::Arc;

use hence_causal::{Time, View};
use hence_lattice::{Json, Record};
use hence_wire::failure::Failure;
use hence_wire::message::append::{Claim, Issued};
use hence_wire::message::invoke::Outcome;
use hence_wire::message::replicate::{Entry, Receipt};
use serde::{Deserialize, Serialize};

use super::{Encoding, Object};

/// Some consecutive entries of one ledger.
#[derive(Serialize, Deserialize)]
pub struct Entries(Vec<(Arc<Record>, Request)>);

impl Object for Entries {
    const FOLDER: &str = "log";
    const ENCODING: Encoding = Encoding::Packed;
}

impl FromIterator<Entry> for Entries {
    fn from_iter<I: IntoIterator<Item = Entry>>(entries: I) -> Entries {
        let stored =
            |Entry { record, claim, outcome, barrier, .. }| (record, Request::new(claim, outcome, barrier));
        Entries(entries.into_iter().map(stored).collect())
    }
}

impl Entries {
    /// Oldest first.
    pub fn unpack(self) -> impl Iterator<Item = Entry> {
        self.0.into_iter().map(|(record, request)| {
            let (claim, guard, outcome, barrier) = request.unpack();
            Entry { record, claim, guard, outcome, barrier }
        })
    }
}

/// Some consecutive receipts of one ledger, each with its time and its token.
#[derive(Serialize, Deserialize)]
pub struct Receipts(Vec<(Time, View, Request)>);

impl Object for Receipts {
    const FOLDER: &str = "receipts";
    const ENCODING: Encoding = Encoding::Packed;
}

impl FromIterator<Receipt> for Receipts {
    fn from_iter<I: IntoIterator<Item = Receipt>>(receipts: I) -> Receipts {
        let stored = |Receipt { time, claim, outcome, token, barrier, .. }| {
            (time, token, Request::new(claim, outcome, barrier))
        };
        Receipts(receipts.into_iter().map(stored).collect())
    }
}

impl Receipts {
    /// Oldest first.
    pub fn unpack(self) -> impl Iterator<Item = Receipt> {
        self.0.into_iter().map(|(time, token, request)| {
            let (claim, guard, outcome, barrier) = request.unpack();
            Receipt { time, claim, guard, outcome, token, barrier }
        })
    }
}

/// What it takes to answer a retry.
#[derive(Serialize, Deserialize)]
struct Request {
    key: [u8; 16],
    fingerprint: [u8; 8],
    age: KeyAge,
    /// Only earlier releases stored one. It is a plain hash, against which a reader could test guesses at the guard's value, and
    /// a restored cluster has no use for it: every view there holds all that the backup has.
    guard: Option<[u8; 16]>,
    outcome: Result<Json, String>,
    barrier: bool,
}

/// The stored form of [`Issued`].
#[derive(Serialize, Deserialize)]
enum KeyAge {
    Unknown,
    Dated(Time),
    After(Time),
    Undated(Time),
}

impl Request {
    fn new(claim: Claim, outcome: Outcome, barrier: bool) -> Request {
        // No retry of a key that a gateway made can reach a restored cluster, and the move's guard would confirm a guess.
        let outcome = match (claim.issued, Failure::of(&outcome)) {
            (Issued::After(_), Some(Failure::Moved(_))) => Failure::Moved(0).into(),
            _ => outcome,
        };
        Request {
            key: claim.key.to_le_bytes(),
            fingerprint: claim.fingerprint.to_le_bytes(),
            age: match claim.issued {
                Issued::Unknown => KeyAge::Unknown,
                Issued::Dated(date) => KeyAge::Dated(date),
                Issued::After(time) => KeyAge::After(time),
                Issued::Undated { sent } => KeyAge::Undated(sent),
            },
            guard: None,
            outcome: match outcome {
                Outcome::Returned(json) => Ok(json),
                Outcome::Threw(message) => Err(message),
            },
            barrier,
        }
    }

    fn unpack(self) -> (Claim, Option<u128>, Outcome, bool) {
        let claim = Claim {
            key: u128::from_le_bytes(self.key),
            fingerprint: u64::from_le_bytes(self.fingerprint),
            issued: match self.age {
                KeyAge::Unknown => Issued::Unknown,
                KeyAge::Dated(date) => Issued::Dated(date),
                KeyAge::After(time) => Issued::After(time),
                KeyAge::Undated(sent) => Issued::Undated { sent },
            },
        };
        let outcome = self.outcome.map_or_else(Outcome::Threw, Outcome::Returned);
        (claim, self.guard.map(u128::from_le_bytes), outcome, self.barrier)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_has_no_hash_of_the_guard_that_a_request_wrote_under() {
        let (claim, outcome) =
            (Claim { key: 1, fingerprint: 2, issued: Issued::Unknown }, Outcome::Returned("1".into()));
        let (time, token) = Default::default();
        let receipt = Receipt { time, claim, guard: Some(3), outcome, token, barrier: false };
        assert!(Receipts::from_iter([receipt]).unpack().map(|it| (it.claim, it.guard)).eq([(claim, None)]));
    }

    #[test]
    fn a_backup_has_no_guard_that_a_request_with_no_key_was_moved_to() {
        let (claim, (time, token)) =
            (Claim { key: 1, fingerprint: 2, issued: Issued::After(Time(1)) }, Default::default());
        let receipt =
            Receipt { time, claim, guard: None, outcome: Failure::Moved(7).into(), token, barrier: false };
        assert!(Receipts::from_iter([receipt]).unpack().map(|it| it.outcome).eq([Failure::Moved(0).into()]));
    }
}
