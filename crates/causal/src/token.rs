//! A [`View`] as the text that clients hold: a version, the cluster's latest [start](Starts), the snapshot, the references and a MAC.
//!
//! A view with too many references has its oldest traded for a higher snapshot. That holds records which the client has
//! not seen, so such a token has another version, and begins with the snapshot that it was traded from (rule 68).
//!
//! A snapshot just past the end of a log may hold a record that has been lost, or none at all. So a token also says how far the
//! ledgers had [come](Reached), and is good only in a history that has come as far.
//!
//! It also has the latest `ctx.now()` that its session was given, so that no gateway's clock takes that back (rule 1010).

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;

use crate::reached::MAX_AGE;
use crate::starts::Evidence;
use crate::{LISTED_LEDGERS, MAX_REFERENCES, Reached, Stamp, StartId, Starts, Time, View};

/// Plain, from a build whose stores did not mark the stamps that stand in for several inserts. A reference to one would
/// pass for having seen them all, so all its references are traded as it is read (rule 161).
const UNMARKED: u8 = 1;
const TRADED: u8 = 2;
const PLAIN: u8 = 3;
/// Is added to the version of a token that names a start.
const WITH_START: u8 = 4;
/// An earlier release added this, and named the newest record of any ledger.
const WITH_NEWEST: u8 = 8;
/// Is added if it names a frontier that is below its snapshot.
const WITH_FRONTIER: u8 = 16;
/// Is added if it ends with the ages of some ledgers' last entries, and a byte with a bit for each of those ledgers. Its frontier
/// is then its snapshot, unless it names another.
const WITH_AGES: u8 = 32;
/// Is added if the last thing before its MAC is the session's time, in milliseconds.
const WITH_TIME: u8 = 64;
const AGE_BYTES: usize = 3;
/// Is added to the byte that follows the ages if each has [`LONG_AGE_BYTES`].
const LONG_AGES: u8 = 128;
const LONG_AGE_BYTES: usize = 7;
const TIME_BYTES: usize = 6;
const MAC_BYTES: usize = 12;
const MAX_BYTES: usize = 1 + 8 * (4 + MAX_REFERENCES) + AGE_BYTES * LISTED_LEDGERS as usize + 1 + MAC_BYTES;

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
    /// The least that its next request's `ctx.now()` may be. It is zero if the view implies as much.
    pub time: Time,
}

/// Signs and checks tokens. A forged one could name a time that never comes.
#[derive(Clone)]
pub struct Signer {
    key: [u8; 32],
    starts: Option<Starts>,
    writes_long_ages: bool,
}

impl Signer {
    /// One that takes the tokens of any history.
    pub fn new(cluster_secret: &[u8; 32]) -> Signer {
        Signer {
            key: blake3::derive_key("hence session token", cluster_secret),
            starts: None,
            writes_long_ages: true,
        }
    }

    /// Has it sign for the latest of these starts, and take only their history's tokens.
    pub fn within(self, starts: Starts) -> Signer {
        Signer { starts: Some(starts), ..self }
    }

    /// Has it sign only what a build of level 1 can read. An age that is too great is then cut short, which errs towards a refusal.
    pub fn at_first_level(self) -> Signer {
        Signer { writes_long_ages: false, ..self }
    }

    /// Appends a token for `view` that says nothing of how far the ledgers had come.
    pub fn sign(&self, view: &View, token: &mut String) {
        self.sign_after(Reached::default(), view, Time::ZERO, token);
    }

    /// Appends the token for `view`, read at `time`: 48 characters, 4 for each listed ledger that has lately written, and 11 for each reference.
    pub fn sign_after(&self, mut reached: Reached, view: &View, time: Time, token: &mut String) {
        view.references().iter().for_each(|&stamp| reached.include(stamp));
        let mut view = view.clone();
        let seen_through = view.snapshot();
        view.fit(MAX_REFERENCES);
        self.write(view, seen_through, reached, time, token);
    }

    /// One token in place of the comma-separated ones in a header.
    pub fn join(&self, header: &[u8]) -> Result<String, BadToken> {
        let ((Session { view, seen, time, .. }, reached), mut token) =
            (self.read_all(header)?, String::new());
        self.write(view, seen.snapshot(), reached, time, &mut token);
        Ok(token)
    }

    fn write(&self, mut view: View, seen_through: Time, reached: Reached, time: Time, token: &mut String) {
        let mut bytes = smallvec::SmallVec::<[u8; 256]>::new();
        let is_traded = seen_through != view.snapshot();
        bytes.push(WITH_AGES | if is_traded { TRADED } else { PLAIN });
        if let Some(start @ 1..) = self.starts.as_ref().map(Starts::latest) {
            bytes[0] |= WITH_START;
            bytes.extend_from_slice(&start.to_be_bytes());
        }
        if reached.frontier < view.snapshot() {
            bytes[0] |= WITH_FRONTIER;
            bytes.extend_from_slice(&reached.frontier.0.to_be_bytes());
        }
        if is_traded {
            bytes.extend_from_slice(&seen_through.0.to_be_bytes());
        }
        bytes.extend_from_slice(&view.snapshot().0.to_be_bytes());
        for number in view.numbers() {
            bytes.extend_from_slice(&number.to_be_bytes());
        }
        let ages = reached.ages(view.snapshot());
        let are_long = self.writes_long_ages && ages.iter().flatten().any(|&age| age >= MAX_AGE);
        let (mut listed, width, greatest) =
            if are_long { (LONG_AGES, LONG_AGE_BYTES, u64::MAX) } else { (0, AGE_BYTES, MAX_AGE - 1) };
        for (ledger, age) in ages.into_iter().enumerate() {
            if let Some(age) = age {
                listed |= 1 << ledger;
                bytes.extend_from_slice(&age.min(greatest).to_le_bytes()[..width]);
            }
        }
        bytes.push(listed);
        if time.as_millis() > view.ceiling().as_millis() {
            bytes[0] |= WITH_TIME;
            bytes.extend_from_slice(&time.as_millis().to_le_bytes()[..TIME_BYTES]);
        }
        // Only one that has been traded already, and lists most ledgers, can lack room for the time or for long ages.
        if bytes.len() + MAC_BYTES > MAX_BYTES {
            view.fit(view.references().len() - 1);
            return self.write(view, seen_through, reached, time, token);
        }
        let mac = blake3::keyed_hash(&self.key, &bytes);
        bytes.extend_from_slice(&mac.as_bytes()[..MAC_BYTES]);
        BASE64.encode_string(&bytes, token);
    }

    /// Reads the comma-separated tokens in a header.
    pub fn read(&self, header: &[u8]) -> Result<Session, BadToken> {
        Ok(self.read_all(header)?.0)
    }

    /// The same, with how far any of them says that the ledgers had come.
    pub fn read_all(&self, header: &[u8]) -> Result<(Session, Reached), BadToken> {
        let (mut session, mut reached) = (Session::default(), Reached::default());
        // Of parallel requests, the last to be answered need not have seen the most.
        let wanted = if crate::rules::holds(13) { usize::MAX } else { 1 };
        for token in header.rsplit(|&byte| byte == b',').take(wanted).map(<[u8]>::trim_ascii) {
            if !token.is_empty() {
                let (Session { view, seen, maybe_seen, time }, named) = self.read_one(token)?;
                reached = reached.join(named);
                session.view.unite(&view);
                session.view.fit(MAX_REFERENCES);
                session.seen.unite(&seen);
                session.maybe_seen = session.maybe_seen.max(maybe_seen);
                session.time = session.time.max(time);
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
        let (0, [version @ 1..=127, rest @ ..]) = (difference, signed) else {
            return Err(BadToken::Foreign);
        };
        let (rest, millis) = match rest {
            &[ref rest @ .., a, b, c, d, e, f] if version & WITH_TIME != 0 => {
                (rest, [a, b, c, d, e, f, 0, 0])
            }
            _ => (rest, [0; 8]),
        };
        let time = Time::from_millis(u64::from_le_bytes(millis));
        let (numbers, listed) = match rest {
            [rest @ .., listed] if version & WITH_AGES != 0 => (rest, *listed),
            _ => (rest, 0),
        };
        let width = if listed & LONG_AGES == 0 { AGE_BYTES } else { LONG_AGE_BYTES };
        let length = numbers.len().checked_sub(width * (listed & !LONG_AGES).count_ones() as usize);
        let (numbers, ages) = numbers.split_at(length.ok_or(BadToken::Foreign)?);
        let mut ages =
            ages.chunks(width).map(|age| age.iter().rfold(0, |sum, &byte| sum << 8 | u64::from(byte)));
        let ages = std::array::from_fn(|ledger| (listed >> ledger & 1 == 1).then(|| ages.next()).flatten());

        let mut numbers = numbers.as_chunks().0.iter().map(|&bytes| u64::from_be_bytes(bytes));
        let mut next = || numbers.next().ok_or(BadToken::Foreign);
        let start = if version & WITH_START == 0 { 0 } else { next()? };
        let newest = Stamp(if version & WITH_NEWEST == 0 { 0 } else { next()? });
        let frontier = if version & WITH_FRONTIER == 0 { None } else { Some(Time(next()?)) };
        let first = Time(next()?);
        let snapshot = if version % WITH_START == TRADED { Time(next()?) } else { first };
        let has_ages = version & WITH_AGES != 0;
        let frontier = frontier.unwrap_or(if has_ages { snapshot } else { Time::ZERO });
        let mut reached = Reached::from_ages(frontier, snapshot, ages);
        let mut seen = View::from_numbers(first, numbers);
        let mut view = seen.clone();
        view.raise(snapshot);
        if *version == UNMARKED {
            view.keep_references(0);
            seen = View::at(first);
        }
        // The next token may trade these references.
        view.references().iter().chain([&newest]).for_each(|&stamp| reached.include(stamp));
        let is_sound = |starts: &Starts| {
            starts.has_view(start, &view)
                && starts.has_reached(start, reached)
                && if has_ages {
                    // A snapshot above the frontier may stand for a traded reference to any anchored ledger.
                    starts.has_entries_through(start, frontier.max(snapshot))
                } else {
                    let (evidence, seen_through) = match version {
                        _ if version & WITH_START == 0 => (Evidence::Nothing, snapshot),
                        _ if version & (WITH_NEWEST | WITH_FRONTIER) == 0 => (Evidence::Start, snapshot),
                        // The newest record is the newest up to the frontier.
                        _ if snapshot > frontier => (Evidence::NewestRecord, snapshot),
                        _ => (Evidence::NewestRecord, newest.time().min(snapshot)),
                    };
                    starts.has_record(start, newest) && starts.has_all_through(start, seen_through, evidence)
                }
        };
        match &self.starts {
            Some(starts) if !is_sound(starts) => {
                Err(if starts.knows(start) { BadToken::Lost } else { BadToken::UnknownStart(start) })
            }
            _ => Ok((Session { maybe_seen: view.snapshot(), view, seen, time }, reached)),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::starts::tests::restart;
    use crate::view::tests::views;

    fn signed(secret: u8, view: &View) -> String {
        let mut token = String::new();
        let mut starts = Starts::default();
        starts.push(view.snapshot().0 % 2);
        Signer::new(&[secret; 32]).within(starts).sign(view, &mut token);
        token
    }

    /// Whether tokens made of these are lost, alone and joined, after a start that found these last entries. Each ledger has
    /// reserved five more.
    fn are_lost(tokens: &[(Reached, View)], lasts: &[u64]) -> Vec<bool> {
        let mut starts = Starts::default();
        starts.push(1);
        let before = Signer::new(&[1; 32]).within(starts.clone());
        let mut texts = vec![String::new(); tokens.len()];
        texts
            .iter_mut()
            .zip(tokens)
            .for_each(|(text, (reached, view))| before.sign_after(*reached, view, Time::ZERO, text));
        texts.push(before.join(texts.join(",").as_bytes()).unwrap());
        starts.push(2);
        for (ledger, &last) in (0..).zip(lasts) {
            let end = crate::LedgerEnd { ledger, epoch: 1, last: Time(last), reserved: Time(last + 5) };
            starts.note_end(end, lasts.len());
            starts.bound_frontiers(ledger, end.last, end.reserved);
        }
        let after = Signer::new(&[1; 32]).within(starts);
        texts.iter().map(|text| after.read(text.as_bytes()) == Err(BadToken::Lost)).collect()
    }

    fn reader(frontier: u64, saved: &[u64]) -> (Reached, View) {
        let mut reached = Reached { frontier: Time(frontier), ..Reached::default() };
        (0..).zip(saved).for_each(|(ledger, &time)| reached.include(Stamp::new(Time(time), ledger)));
        (reached, View::at(Time(frontier)))
    }

    #[test]
    fn a_snapshot_within_a_reservation_of_the_images_is_lost_just_if_it_has_a_later_record() {
        assert_eq!(are_lost(&[reader(23, &[20]), reader(23, &[22])], &[20]), [false, true, true]);
    }

    /// The second reader has seen a lost record of the first ledger's. The newest is the second's, whose images are a moment later.
    #[test]
    fn a_view_from_between_two_ledgers_images_is_lost() {
        assert_eq!(are_lost(&[reader(14, &[10, 13]), reader(14, &[12, 13])], &[10, 20]), [false, true, true]);
    }

    #[test]
    fn a_token_whose_frontier_is_past_any_ledgers_images_is_lost() {
        let tokens = [15, 16].map(|frontier| (reader(frontier, &[10, 20]).0, View::at(Time(23))));
        assert_eq!(are_lost(&tokens, &[10, 20]), [false, true, true]);
    }

    #[test]
    fn a_frontier_past_the_last_entry_of_a_ledger_that_is_not_listed_is_lost() {
        let lasts = [20, 20, 20, 20, 20, 20, 20, 12];
        assert_eq!(are_lost(&[reader(12, &[]), reader(13, &[])], &lasts), [false, true, true]);
    }

    #[test]
    fn a_traded_reference_to_an_anchored_ledger_is_not_forgotten() {
        let (reached, mut view) = reader(8, &[]);
        view.extend([Stamp::new(Time(11), LISTED_LEDGERS)]);
        view.extend((1..20).map(|index| Stamp::new(Time(20 + 2 * index), 1)));
        let tokens = [(reached, view)];
        assert_eq!(are_lost(&tokens, &[90, 90, 90, 90, 90, 90, 10]), [true, true]);
        assert_eq!(are_lost(&tokens, &[90, 90, 90, 90, 90, 90, 30]), [false, false]);
    }

    #[test]
    #[should_panic(expected = "it is refused")]
    fn known_issue_a_sound_token_that_traded_past_a_stopped_anchored_ledger_is_refused() {
        let (reached, mut view) = reader(8, &[]);
        view.extend((1..20).map(|index| Stamp::new(Time(20 + 2 * index), 1)));
        assert!(!are_lost(&[(reached, view)], &[90, 90, 90, 90, 90, 90, 10])[0], "it is refused");
    }

    #[test]
    fn a_lost_reference_is_still_told_once_it_has_been_traded() {
        let writer = |first| {
            let (reached, mut view) = reader(8, &[]);
            view.extend([Stamp::new(Time(first), 0)]);
            view.extend((1..20).map(|index| Stamp::new(Time(20 + 2 * index), 1)));
            (reached, view)
        };
        assert_eq!(are_lost(&[writer(10), writer(11)], &[10, 90]), [false, true, true]);
    }

    const WITH_ALL_EARLIER: u8 = WITH_START | WITH_NEWEST | WITH_FRONTIER;

    fn read_earlier(signer: &Signer, with: u8, numbers: &[u64]) -> Result<View, BadToken> {
        let mut bytes = vec![PLAIN | with];
        bytes.extend(numbers.iter().copied().flat_map(u64::to_be_bytes));
        bytes.extend(&blake3::keyed_hash(&signer.key, &bytes).as_bytes()[..MAC_BYTES]);
        signer.read(BASE64.encode(bytes).as_bytes()).map(|session| session.view)
    }

    /// The first ledger's disks may be images from any moment after 95 s, and the second has saved a record at 98 s.
    #[test]
    fn an_earlier_releases_token_that_may_have_seen_a_lost_record_outlasts_only_the_upgrade() {
        let seconds = |it: u64| Time::from_millis(1000 * it);
        let are_served = |release| {
            let mut starts = Starts::default();
            restart(&mut starts, Evidence::Start, &[]);
            restart(&mut starts, release, &[(10, 100), (98, 100)]);
            restart(&mut starts, Evidence::LastEntries, &[(10, 101), (98, 101)]);
            let signer = Signer::new(&[1; 32]).within(starts);
            let (early, late, newest) = (seconds(95).0, seconds(99).0, |it| Stamp::new(seconds(it), 1).0);
            let tokens: [(u8, &[u64]); _] = [
                (0, &[late]),
                (WITH_START, &[1, early]),
                (WITH_START, &[1, late]),
                (WITH_ALL_EARLIER, &[1, newest(95), late, late]),
                (WITH_ALL_EARLIER, &[1, newest(98), late, late]),
                (WITH_ALL_EARLIER, &[1, newest(95), early, late]),
            ];
            tokens.map(|(with, numbers)| read_earlier(&signer, with, numbers).is_ok())
        };
        assert_eq!(are_served(Evidence::Start), [true, true, false, true, false, false]);
        assert_eq!(are_served(Evidence::NewestRecord), [true, true, true, true, false, false]);
        assert_eq!(are_served(Evidence::LastEntries), [true; 6]);
    }

    /// The first ledger stopped at 10. The second stopped 20 s later, and the session wrote to the third for as long again.
    #[test]
    fn a_session_that_has_written_on_long_after_some_ledgers_stopped_is_lost_just_if_their_entries_are() {
        let lasts = [10, 20_000_000, 40_000_000];
        let tokens = [(reader(12, &lasts).0, View::at(Time(lasts[2])))];
        assert_eq!(are_lost(&tokens, &lasts), [false, false]);
        assert_eq!(are_lost(&tokens, &[9, lasts[1], lasts[2]]), [true, true]);
        assert_eq!(are_lost(&tokens, &[10, lasts[1] - 1, lasts[2]]), [true, true]);
    }

    #[test]
    fn a_token_with_long_ages_is_no_longer_than_any_other() {
        let (reached, mut view) = (reader(12, &[10; 6]).0, View::at(Time(40_000_000)));
        (1..=20).for_each(|step| view.include(Stamp::new(Time(40_000_000 + step), 7)));
        let mut starts = Starts::default();
        starts.push(1);
        let (signer, mut token) = (Signer::new(&[1; 32]).within(starts), String::new());
        signer.sign_after(reached, &view, Time(50_000_000), &mut token);
        assert!(token.len() <= 256);
        let (session, listed) = signer.read_all(token.as_bytes()).unwrap();
        assert!(view.references().iter().all(|&stamp| session.view.contains(stamp)) && listed == reached);
    }

    #[test]
    fn a_snapshot_that_was_traded_across_a_leap_of_time_hides_no_lost_entry() {
        let leap = 60_000_000;
        let tokens = [(reader(14, &[12]).0, View::at(Time(leap)))];
        assert_eq!(are_lost(&tokens, &[10, leap]), [true, true]);
        assert_eq!(are_lost(&tokens, &[12, leap]), [false, false]);
    }

    /// These are as 6e8331e6 signed them: start 1, the newest record, a frontier of 23 and a snapshot of 23.
    #[test]
    fn an_earlier_releases_token_is_judged_by_its_newest_record() {
        let (mut starts, ledger) = (Starts::default(), LISTED_LEDGERS);
        [1, 2].into_iter().for_each(|id| starts.push(id));
        starts.note_end(crate::LedgerEnd { ledger, epoch: 1, last: Time(20), reserved: Time(25) }, 9);
        starts.bound_frontiers(ledger, Time(20), Time(25));
        let signer = Signer::new(&[1; 32]).within(starts);
        let [sound, lost] = [20, 22].map(|newest| {
            read_earlier(&signer, WITH_ALL_EARLIER, &[1, Stamp::new(Time(newest), ledger).0, 23, 23])
        });
        assert_eq!((sound, lost), (Ok(View::at(Time(23))), Err(BadToken::Lost)));
    }

    #[test]
    fn the_longest_token_fits_and_is_read() {
        let (mut starts, mut view, mut token) = (Starts::default(), View::at(Time(5)), String::new());
        starts.push(1);
        view.extend((1..100).map(|time| Stamp::new(Time(100 * time), LISTED_LEDGERS)));
        let (signer, (reached, _)) = (Signer::new(&[1; 32]).within(starts), reader(4, &[1, 2, 3, 1, 2, 3]));
        signer.sign_after(reached, &view, Time::ZERO, &mut token);
        assert_eq!((token.len(), signer.read_all(token.as_bytes()).unwrap().1), (256, reached));

        let (time, mut token) = (Time::from_millis(1 << 41), String::new());
        signer.sign_after(reached, &view, time, &mut token);
        let session = signer.read(token.as_bytes()).unwrap();
        assert!(token.len() <= 256 && session.time == time && session.view.holds_all_of(&view));
    }

    #[test]
    fn joined_tokens_keep_the_latest_time() {
        let (signer, mut header) = (Signer::new(&[1; 32]), String::new());
        for millis in [7, 9, 8] {
            signer.sign_after(Reached::default(), &View::at(Time(5)), Time::from_millis(millis), &mut header);
            header.push(',');
        }
        let joined = signer.join(header.as_bytes()).unwrap();
        assert_eq!(signer.read(joined.as_bytes()).unwrap().time, Time::from_millis(9));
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
