//! A [`View`] as the text that clients hold: a version, the cluster's latest [start](Starts), the snapshot, the references and a MAC.
//!
//! A view with too many references has its oldest traded for a higher snapshot. That holds records which the client has
//! not seen, so such a token has another version, and begins with the snapshot that it was traded from (rule 68).
//!
//! A snapshot just past the end of a log may hold a record that has been lost, or none at all. So a token also names the
//! **newest** record that was known to be saved when it was made, and is good only in a history that has that. One ledger may
//! have gone back further than that record's, so it names a frontier too, which every ledger must have reached.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;

use crate::{MAX_REFERENCES, Stamp, StartId, Starts, Time, View};

/// Plain, from a build whose stores did not mark the stamps that stand in for several inserts. A reference to one would
/// pass for having seen them all, so all its references are traded as it is read (rule 161).
const UNMARKED: u8 = 1;
const TRADED: u8 = 2;
const PLAIN: u8 = 3;
/// Is added to the version of a token that names a start.
const WITH_START: u8 = 4;
/// Likewise for one that names the newest record.
const WITH_NEWEST: u8 = 8;
/// And for one that names a frontier.
const WITH_FRONTIER: u8 = 16;
const MAC_BYTES: usize = 12;
const MAX_BYTES: usize = 1 + 8 * (5 + MAX_REFERENCES) + MAC_BYTES;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadToken {
    #[error("the session token was not issued by this cluster")]
    Foreign,
    /// It is from a lost history, unless the signer has yet to hear of this start.
    #[error("the session token is from a start that the cluster does not know of")]
    UnknownStart(StartId),
    #[error("the session token has seen what the cluster has lost")]
    Lost,
}

/// What some tokens say between them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Session {
    /// The least that its next request must see. It fits in a token.
    pub view: View,
    /// The part of that which its client has surely seen, however many references that takes.
    pub seen: View,
    /// It may also have seen any record up to here, as references to those were traded.
    pub maybe_seen: Time,
}

/// How far the ledgers were known to have come when a token was made. It tells which history the token is of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Reached {
    /// The latest record that was saved.
    pub newest: Stamp,
    /// A time that all had closed. A snapshot may be higher.
    pub frontier: Time,
}

impl Reached {
    pub fn join(self, other: Reached) -> Reached {
        Reached { newest: self.newest.max(other.newest), frontier: self.frontier.max(other.frontier) }
    }
}

/// Signs and checks tokens. A forged one could name a time that never comes.
#[derive(Clone)]
pub struct Signer {
    key: [u8; 32],
    starts: Option<Starts>,
}

impl Signer {
    /// One that takes the tokens of any history.
    pub fn new(cluster_secret: &[u8; 32]) -> Signer {
        Signer { key: blake3::derive_key("hence session token", cluster_secret), starts: None }
    }

    /// Has it sign for the latest of these starts, and take only their history's tokens.
    pub fn within(self, starts: Starts) -> Signer {
        Signer { starts: Some(starts), ..self }
    }

    /// Appends a token for `view` that names no newest record or frontier.
    pub fn sign(&self, view: &View, token: &mut String) {
        self.sign_after(Reached::default(), view, token);
    }

    /// Appends the token for `view`: 60 characters, and 11 for each reference.
    pub fn sign_after(&self, reached: Reached, view: &View, token: &mut String) {
        let mut view = view.clone();
        let seen_through = view.snapshot();
        view.fit(MAX_REFERENCES);
        self.write(&view, seen_through, reached, token);
    }

    /// One token in place of the comma-separated ones in a header.
    pub fn join(&self, header: &[u8]) -> Result<String, BadToken> {
        let ((Session { view, seen, .. }, reached), mut token) = (self.read_all(header)?, String::new());
        self.write(&view, seen.snapshot(), reached, &mut token);
        Ok(token)
    }

    fn write(&self, view: &View, seen_through: Time, reached: Reached, token: &mut String) {
        let (newest, frontier) = (reached.newest, reached.frontier.min(view.snapshot()));
        let mut bytes = smallvec::SmallVec::<[u8; 256]>::new();
        let is_traded = seen_through != view.snapshot();
        bytes.push(if is_traded { TRADED } else { PLAIN });
        if let Some(start @ 1..) = self.starts.as_ref().map(Starts::latest) {
            bytes[0] |= WITH_START;
            bytes.extend_from_slice(&start.to_be_bytes());
        }
        if newest != Stamp::default() {
            bytes[0] |= WITH_NEWEST;
            bytes.extend_from_slice(&newest.0.to_be_bytes());
        }
        if frontier != Time::ZERO {
            bytes[0] |= WITH_FRONTIER;
            bytes.extend_from_slice(&frontier.0.to_be_bytes());
        }
        if is_traded {
            bytes.extend_from_slice(&seen_through.0.to_be_bytes());
        }
        bytes.extend_from_slice(&view.snapshot().0.to_be_bytes());
        for number in view.numbers() {
            bytes.extend_from_slice(&number.to_be_bytes());
        }
        let mac = blake3::keyed_hash(&self.key, &bytes);
        bytes.extend_from_slice(&mac.as_bytes()[..MAC_BYTES]);
        BASE64.encode_string(&bytes, token);
    }

    /// Reads the comma-separated tokens in a header.
    pub fn read(&self, header: &[u8]) -> Result<Session, BadToken> {
        Ok(self.read_all(header)?.0)
    }

    /// The same, with the newest record and the highest frontier that any of them names.
    pub fn read_all(&self, header: &[u8]) -> Result<(Session, Reached), BadToken> {
        let (mut session, mut reached) = (Session::default(), Reached::default());
        // Of parallel requests, the last to be answered need not have seen the most.
        let wanted = if crate::rules::holds(13) { usize::MAX } else { 1 };
        for token in header.rsplit(|&byte| byte == b',').take(wanted).map(<[u8]>::trim_ascii) {
            if !token.is_empty() {
                let (Session { view, seen, maybe_seen }, named) = self.read_one(token)?;
                reached = reached.join(named);
                session.view.unite(&view);
                session.view.fit(MAX_REFERENCES);
                session.seen.unite(&seen);
                session.maybe_seen = session.maybe_seen.max(maybe_seen);
            }
        }
        Ok((session, reached))
    }

    fn read_one(&self, token: &[u8]) -> Result<(Session, Reached), BadToken> {
        let mut buffer = [0; MAX_BYTES + 2];
        let length = BASE64.decode_slice(token, &mut buffer).map_err(|_| BadToken::Foreign)?;
        let (signed, mac) = buffer[..length].split_last_chunk::<MAC_BYTES>().ok_or(BadToken::Foreign)?;
        let expected = blake3::keyed_hash(&self.key, signed);
        let difference = mac.iter().zip(expected.as_bytes()).fold(0, |bits, (a, b)| bits | (a ^ b));
        let (0, [version @ 1..=31, numbers @ ..]) = (difference, signed) else {
            return Err(BadToken::Foreign);
        };

        let mut numbers = numbers.as_chunks().0.iter().map(|&bytes| u64::from_be_bytes(bytes));
        let mut next = || numbers.next().ok_or(BadToken::Foreign);
        let start = if version & WITH_START == 0 { 0 } else { next()? };
        let newest = Stamp(if version & WITH_NEWEST == 0 { 0 } else { next()? });
        let frontier = Time(if version & WITH_FRONTIER == 0 { 0 } else { next()? });
        let reached = Reached { newest, frontier };
        let first = Time(next()?);
        let snapshot = if version & !(WITH_START | WITH_NEWEST | WITH_FRONTIER) == TRADED {
            Time(next()?)
        } else {
            first
        };
        let mut seen = View::from_numbers(first, numbers);
        let mut view = seen.clone();
        view.raise(snapshot);
        if *version == UNMARKED {
            view.keep_references(0);
            seen = View::at(first);
        }
        match &self.starts {
            Some(starts) if !(starts.has_view(start, &view) && starts.has_reached(start, reached)) => {
                Err(if starts.knows(start) { BadToken::Lost } else { BadToken::UnknownStart(start) })
            }
            _ => Ok((Session { maybe_seen: view.snapshot(), view, seen }, reached)),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::view::tests::views;

    fn signed(secret: u8, view: &View) -> String {
        let mut token = String::new();
        let mut starts = Starts::default();
        starts.push(view.snapshot().0 % 2);
        Signer::new(&[secret; 32]).within(starts).sign(view, &mut token);
        token
    }

    /// The ledger's images end with a record from 20, and have reserved 25.
    #[test]
    fn a_snapshot_within_a_reservation_of_the_images_is_lost_just_if_it_has_a_later_record() {
        let mut starts = Starts::default();
        starts.push(1);
        let before = Signer::new(&[1; 32]).within(starts.clone());
        let [sound, lost] = [20, 22].map(|newest| {
            let mut token = String::new();
            let reached = Reached { newest: Stamp::new(Time(newest), 0), frontier: Time(23) };
            before.sign_after(reached, &View::at(Time(23)), &mut token);
            token
        });
        let joined = before.join(format!("{sound},{lost},{sound}").as_bytes()).unwrap();
        starts.push(2);
        starts.note_end(crate::LedgerEnd { ledger: 0, epoch: 1, last: Time(20), reserved: Time(25) }, 1);
        let after = Signer::new(&[1; 32]).within(starts);
        let refusals = [sound, lost, joined].map(|token| after.read(token.as_bytes()).err());
        assert_eq!(refusals, [None, Some(BadToken::Lost), Some(BadToken::Lost)]);
    }

    /// The first ledger's images have reserved 15, and the second's, which have the newest record, 25.
    #[test]
    fn a_token_whose_frontier_is_past_any_ledgers_images_is_lost() {
        let mut starts = Starts::default();
        starts.push(1);
        let before = Signer::new(&[1; 32]).within(starts.clone());
        let [sound, lost] = [15, 16].map(|frontier| {
            let reached = Reached { newest: Stamp::new(Time(20), 1), frontier: Time(frontier) };
            let mut token = String::new();
            before.sign_after(reached, &View::at(Time(23)), &mut token);
            token
        });
        let joined = before.join(format!("{sound},{lost},{sound}").as_bytes()).unwrap();
        starts.push(2);
        [15, 25].into_iter().for_each(|time| starts.bound_frontiers(Time(time)));
        let after = Signer::new(&[1; 32]).within(starts);
        let refusals = [sound, lost, joined].map(|token| after.read(token.as_bytes()).err());
        assert_eq!(refusals, [None, Some(BadToken::Lost), Some(BadToken::Lost)]);
    }

    #[test]
    fn the_longest_token_fits_and_is_read() {
        let (mut starts, mut view, mut token) = (Starts::default(), View::at(Time(5)), String::new());
        starts.push(1);
        for time in 1..100 {
            view.unite(&View::from_numbers(Time(5), [Stamp::new(Time(100 * time), 0).0].into_iter()));
        }
        let signer = Signer::new(&[1; 32]).within(starts);
        let reached = Reached { newest: Stamp::new(Time(3), 0), frontier: Time(4) };
        signer.sign_after(reached, &view, &mut token);
        assert_eq!((token.len(), signer.read_all(token.as_bytes()).unwrap().1), (242, reached));
    }

    proptest! {
        #[test]
        fn tokens_round_trip_and_join(mut a in views(Time::MAX.0), b in views(Time::MAX.0)) {
            prop_assert!(signed(1, &a).len() <= 256);
            let header = format!("{}, {}", signed(1, &a), signed(1, &b));
            a.join(&b);
            prop_assert_eq!(Signer::new(&[1; 32]).read(header.as_bytes()).unwrap().view, a);
        }

        #[test]
        fn one_token_for_many_has_seen_no_more_than_they_have(all in prop::collection::vec(views(1000), 1..5)) {
            let (signer, mut union, mut joined) = (Signer::new(&[1; 32]), View::default(), String::new());
            for view in &all {
                union.unite(view);
                joined = signer.join(format!("{joined},{}", signed(1, view)).as_bytes()).unwrap();
            }
            for token in [joined, signed(1, &union)] {
                let Session { view, seen, .. } = signer.read(token.as_bytes()).unwrap();
                prop_assert!(token.len() <= 256 && view.holds_all_of(&union) && union.holds_all_of(&seen));
                prop_assert_eq!((seen.snapshot(), seen.references()), (union.snapshot(), view.references()));
            }
        }

        #[test]
        fn forgeries_are_refused(view in views(1000), place: prop::sample::Index) {
            let signer = Signer::new(&[1; 32]);
            prop_assert_eq!(signer.read(signed(2, &view).as_bytes()), Err(BadToken::Foreign));
            let mut token = signed(1, &view).into_bytes();
            let byte = place.get_mut(&mut token);
            *byte = if *byte == b'A' { b'B' } else { b'A' };
            prop_assert_eq!(signer.read(&token), Err(BadToken::Foreign));
        }
    }
}
