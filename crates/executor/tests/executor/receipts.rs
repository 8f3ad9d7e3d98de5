//! What receipts are named, and how a retry finds its own.

use std::sync::Arc;

use hence_causal::{Stamp, Time, View};
use hence_jobs::hash;
use hence_wire::failure::Failure;
use hence_wire::growth::Cutover;
use hence_wire::map::COMPUTED_GUARD;
use hence_wire::message::append::{Attempt, Purpose, Verdict};
use hence_wire::message::invoke::{Invoke, Outcome, Refusal};
use hence_wire::message::miss::Miss;
use hence_wire::message::watch::Directory;
use hence_wire::rerouting::Rerouting;
use hence_wire::salt::Salts;
use hence_wire::{Machine, Peer};

use crate::guards::{judge, with_call, with_key, with_salt};
use crate::rig::{Outbox, address};

pub const DATED: &str = "01901234-abcd-7000-8000-000000000000";

pub fn earlier(outcome: Outcome) -> Verdict {
    Verdict::Earlier { outcome, token: View::default(), barrier: None }
}

pub fn saved() -> Verdict {
    Verdict::Saved(Stamp::new(Time(9), 0))
}

#[test]
fn rule_672_a_retry_with_no_date_saves_a_move_again_before_it_follows_it() {
    let io = &mut Outbox::default();
    let executor = &mut with_key("order 7", "computed", "{}", io);
    let verdicts = [earlier(Failure::Moved(7).into()), saved(), saved()];
    let [first, renewal, next] = verdicts.map(|verdict| judge(executor, verdict, io));
    assert_eq!((renewal.claim, &renewal.outcome), (first.claim, &Failure::Moved(7).into()));
    assert!(matches!(renewal.purpose, Purpose::Renew) && next.guard != first.guard);
}

#[test]
fn a_saved_move_hides_its_guard_and_still_leads_each_attempt_there() {
    hence_wire::level::reach(hence_wire::level::Level(2));
    let io = &mut Outbox::default();
    let moves = [DATED, "01901234-abcd-7000-8000-000000000001"].map(|key| {
        let executor = &mut with_key(key, "computed", "{}", io);
        let [first, next] = [(); 2].map(|()| judge(executor, saved(), io));
        let retry = &mut with_key(key, "computed", "{}", io);
        judge(retry, earlier(first.outcome.clone()), io);
        assert_eq!(judge(retry, saved(), io).claim, next.claim);
        (first.outcome.clone(), next.guard)
    });
    assert_eq!(moves[0].1, moves[1].1);
    assert_ne!(moves[0].0, moves[1].0, "a guess at the guard's value would give this move");
}

#[test]
fn a_retry_gets_its_outcome_though_there_is_no_room_to_save_its_move_again() {
    let (io, outcome) = (&mut Outbox::default(), Outcome::Returned("7".into()));
    let executor = &mut with_key("order 7", "computed", "{}", io);
    for verdict in [earlier(Failure::Moved(7).into()), Verdict::StorageFull, earlier(outcome.clone())] {
        judge(executor, verdict, io);
    }
    let Some((_, Invoke::Reply { reply, .. })) = io.sent.pop() else { panic!("it has no answer") };
    assert_eq!(reply.unwrap().outcome, outcome);
}

#[test]
fn a_key_has_one_receipt_under_a_guard_after_any_number_of_moves_but_an_earlier_releases() {
    let name_after = |moves: &[Outcome]| {
        let io = &mut Outbox::default();
        let executor = &mut with_call("computed", "{}", io);
        moves.iter().for_each(|it| drop(judge(executor, earlier(it.clone()), io)));
        judge(executor, saved(), io).claim.key
    };
    let new = [6, 7].map(|guard| Failure::Moved(guard).into());
    let old = [6, 7].map(|guard| Outcome::Threw(format!("\0\0{guard}")));
    let direct = name_after(&new[1..]);
    assert_eq!([name_after(&new), name_after(&old[1..])], [direct; 2]);
    assert_eq!(name_after(&old), hash(&[&direct.to_le_bytes(), &[2]]));
}

fn first_attempt(secret: u8, function: &str, password: &str) -> Arc<Attempt> {
    let (io, key) = (&mut Outbox::default(), ("sign-up", Salts::new(&[secret; 32]).of("sign-up")));
    judge(&mut with_salt(key, function, &format!(r#"{{"password":"{password}"}}"#), io), saved(), io)
}

#[test]
fn a_receipt_confirms_no_guess_at_its_key_and_its_arguments_without_the_clusters_secret() {
    let [saved, retried, guessed] = [1, 1, 2].map(|secret| first_attempt(secret, "byName", "a").claim);
    assert_eq!((saved, saved.key), (retried, guessed.key));
    assert_ne!(saved.fingerprint, guessed.fingerprint);
}

#[test]
fn nor_does_the_name_of_a_computed_guards_first_receipt() {
    let [saved, guessed, other] =
        [(1, "a"), (2, "a"), (1, "b")].map(|(secret, password)| first_attempt(secret, "computed", password));
    assert!(saved.claim.key != guessed.claim.key && saved.claim.key != other.claim.key);
    assert_eq!(saved.claim.without_secret(), other.claim.without_secret());
    assert!(guessed.marks.contains(&saved.claim.without_secret()));
}

#[test]
fn nor_does_the_ledger_that_saves_it() {
    let guard = |key: &str, salt, password: &str| {
        let io = &mut Outbox::default();
        let arguments = format!(r#"{{"password":"{password}"}}"#);
        judge(&mut with_salt((key, salt), "computed", &arguments, io), saved(), io).routing_key()
    };
    let [one, other] = [1, 2].map(|secret| Salts::new(&[secret; 32]).of("sign-up"));
    assert_eq!(guard("sign-up", one, "a"), guard("sign-up", other, "b"));
    assert_eq!(guard(DATED, None, "a"), guard(DATED, None, "b"));
    assert_ne!(guard(DATED, None, "a"), guard("sign-up", one, "a"));
}

/// The attempts of a call with a computed guard that get these verdicts after an upgrade, and its answer if it has one.
fn after_upgrade<const N: usize>(
    key: &str,
    rerouting: Rerouting,
    verdicts: [Verdict; N],
) -> ([Arc<Attempt>; N], Option<Result<Outcome, Refusal>>) {
    let io = &mut Outbox::default();
    let executor = &mut with_key(key, "computed", "{}", io);
    let directory =
        Directory { ledgers: vec![vec![address(20)]], rerouting: Some(rerouting), ..Directory::default() };
    executor.receive(Peer::At(address(1)), Miss::Ready(directory.into()).into(), io);
    let attempts = verdicts.map(|verdict| judge(executor, verdict, io));
    let answer = io.sent.drain(..).find_map(|(_, message)| match message {
        Invoke::Reply { reply, .. } => Some(reply.map(|answer| answer.outcome)),
        _ => None,
    });
    (attempts, answer)
}

/// The guard under which 6e8331e6 saved that call's first receipt.
fn former_guard() -> Option<u128> {
    let arguments = hash(&[COMPUTED_GUARD.as_bytes(), b"", b"{}"]);
    Some(hash(&[b"app", &arguments.to_le_bytes()]))
}

#[test]
fn rule_673_a_first_receipt_is_saved_only_once_the_earlier_releases_ledger_has_none() {
    let ([question, moved, wrote], _) =
        after_upgrade(DATED, Rerouting::default(), [Verdict::NoReceipt, saved(), saved()]);
    assert!(question.only_asks() && question.guard == former_guard());
    assert!(moved.commit().is_some() && moved.claim == question.claim && moved.guard != question.guard);
    assert_eq!(wrote.writes().len(), 1);

    let outcome = Outcome::Returned("7".into());
    let (_, answer) = after_upgrade(DATED, Rerouting::default(), [earlier(outcome.clone())]);
    assert_eq!(answer, Some(Ok(outcome)));
}

#[test]
fn a_move_that_is_found_there_is_saved_again_in_this_releases_ledger() {
    let verdicts = [earlier(Failure::Moved(7).into()), saved()];
    let ([question, renewal], _) = after_upgrade("order 7", Rerouting::default(), verdicts);
    assert!(matches!(renewal.purpose, Purpose::Renew) && renewal.outcome == Failure::Moved(7).into());
    let io = &mut Outbox::default();
    let usual = judge(&mut with_key("order 7", "computed", "{}", io), saved(), io);
    assert_eq!((question.guard, renewal.guard), (former_guard(), usual.guard));
}

#[test]
fn a_key_that_may_have_expired_there_is_only_asked_about() {
    let verdicts = [Verdict::KeyExpired, Verdict::NoReceipt, Verdict::NoReceipt];
    let (attempts, answer) = after_upgrade(DATED, Rerouting::default(), verdicts);
    assert!(attempts.iter().all(|attempt| attempt.only_asks()));
    assert_eq!(answer, Some(Err(Refusal::KeyExpired)));
}

#[test]
fn a_key_that_is_newer_than_the_upgrade_costs_no_question() {
    let cutover = Some(Cutover { time: Time(1), dates: Default::default() });
    let asks =
        |key, expired_by| after_upgrade(key, Rerouting { cutover, expired_by }, [saved()]).0[0].only_asks();
    assert_eq!([asks(DATED, None), asks("order 7", Some(Time::ZERO))], [false; 2]);
}

#[test]
fn a_retry_with_a_salt_finds_what_an_earlier_release_saved_without() {
    for function in ["byName", "computed"] {
        let io = &mut Outbox::default();
        let old = judge(&mut with_key("order 7", function, "{}", io), saved(), io).claim;
        let io = &mut Outbox::default();
        let executor = &mut with_salt(("order 7", Salts::new(&[1; 32]).of("order 7")), function, "{}", io);
        judge(executor, Verdict::KeyReused, io);
        let again = judge(executor, earlier(Outcome::Returned("7".into())), io);
        assert!(again.only_asks() && again.claim.fingerprint == old.fingerprint);
        assert!(again.claim.key == old.key || again.marks.contains(&old.key));
    }
}

#[test]
fn a_receipt_confirms_no_guess_at_its_arguments_without_its_key() {
    let [one, other] = ["one", "other"].map(|key| {
        let io = &mut Outbox::default();
        judge(&mut with_key(key, "byName", r#"{"password":"a"}"#, io), saved(), io).claim.fingerprint
    });
    assert_ne!(one, other);
}

#[test]
fn a_mutation_that_writes_nothing_hands_on_its_time() {
    let io = &mut Outbox::default();
    let attempt = judge(&mut with_call("idle", "{}", io), saved(), io);
    let Some((_, Invoke::Reply { reply, .. })) = io.sent.pop() else { panic!("it has no answer") };
    assert!(attempt.writes().is_empty() && attempt.now() > Time::ZERO);
    assert_eq!(reply.unwrap().now, attempt.now());
}

#[test]
#[should_panic(expected = "a guess gives the same")]
fn known_issue_a_receipt_confirms_a_guess_at_a_guards_value_if_its_key_is_guessed_too() {
    let [saved, guessed] = [1, 2].map(|secret| {
        let (io, key) = (&mut Outbox::default(), ("redeem", Salts::new(&[secret; 32]).of("redeem")));
        judge(&mut with_salt(key, "byName", r#"{"name":"4013"}"#, io), saved(), io).claim.key
    });
    assert_ne!(saved, guessed, "a guess gives the same name");
}
