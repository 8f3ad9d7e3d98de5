//! Which token a run is held to, when its request was sent with several, or with one that is too old.

use std::sync::Arc;

use hence_wire::map::CodeId;
use hence_wire::message::append::{Attempt, Claim, Issued, Purpose};
use hence_wire::message::invoke::{self, Refusal};

use super::*;
use crate::workload::program::{Change, Function, Part, Step};

const GATEWAY: u16 = 1;
const LEDGER: u16 = 3;
const EXECUTOR: u16 = 100;
const RUN: RunId = RunId { request: 0, nonce: 7 };

/// A token that has seen an add just above its snapshot.
fn newer() -> View {
    let mut token = older();
    token.include(Stamp::new(Time(15), 0));
    token
}

fn older() -> View {
    View::at(Time(10))
}

fn overhear(history: &mut History, from: u16, to: u16, message: Message) {
    let address = |port| Address::from(([127, 0, 0, 1], port));
    history.overhear(address(from), address(to), &message);
}

/// One request, sent with each token to that executor. A send's id is its index.
fn sent(sends: &[(View, u16)]) -> History {
    let mut history = History::new();
    let program =
        Program { function: Function::Mutation, request: 0, guard: None, shift: None, steps: Vec::new() };
    let arguments = serde_json::to_string(&program).unwrap();
    history.requests.push(Request { program, key: None, reuses_key: false, first_send: 0 });
    for (send, (token, executor)) in sends.iter().enumerate() {
        let (at, outcome) = (Duration::ZERO, Outcome::Threw(String::new()));
        history.answers.push(Answer {
            send,
            at,
            run: RUN,
            outcome,
            token: token.clone(),
            seen: token.clone(),
        });
        history.sends.push(Send { request: 0, at, answers_before: send, tokens: vec![send] });
        let request = invoke::Request {
            busy_guard: None,
            maybe_seen: Default::default(),
            id: send as u64,
            app: "steps".into(),
            code: CodeId(0),
            function: "Mutation".into(),
            arguments: arguments.as_str().into(),
            token: token.clone(),
            seen: token.clone(),
            key: None,
            retired: None,
            begins_unguarded: false,
            name: None,
            step: None,
            date: Time::ZERO,
            session_time: Default::default(),
            roster: 0,
            time_left: Duration::ZERO,
            traced: false,
            live: None,
            caller: Default::default(),
            secrets: None,
        };
        overhear(&mut history, GATEWAY, *executor, Message::Invoke(Invoke::Request(request)));
    }
    history
}

fn answer(history: &mut History, id: u64) {
    let reply = Invoke::Reply { id, reply: Err(Refusal::KeyExpired), load: Default::default() };
    overhear(history, EXECUTOR, GATEWAY, Message::Invoke(reply));
}

/// Submits a remove that covers this, and gives the token that the model will hold it to.
fn held_to(history: &mut History, covers: View) -> View {
    let op = Op::RemoveSeen("member".into(), Box::new(covers));
    let writes = vec![Write { family: Family::Set.stored(), op, ids: [Text::from("id")].into() }];
    submit(history, writes, Outcome::Threw("<0.7>".into()));
    history.runs[&RUN].seen.token.clone()
}

/// With no writes, it only asks for a receipt.
fn submit(history: &mut History, writes: Vec<Write>, outcome: Outcome) {
    let claim = Claim { key: 0, fingerprint: 0, issued: Issued::Unknown };
    let purpose = if writes.is_empty() { Purpose::Ask } else { Purpose::commit(writes) };
    let attempt = Attempt { outcome, ..Attempt::new(claim, View::at(Time(20)), purpose) };
    let submit = Append::Submit { id: 0, ledger: 0, attempt: Arc::new(attempt) };
    overhear(history, EXECUTOR, LEDGER, Message::Append(submit));
}

#[test]
fn a_retry_with_an_older_token_is_held_to_that_one() {
    for is_first_answered in [false, true] {
        let mut history = sent(&[(newer(), EXECUTOR), (older(), EXECUTOR)]);
        if is_first_answered {
            answer(&mut history, 0);
        }
        assert_eq!(held_to(&mut history, older()), older());
        answer(&mut history, 1);
        assert_eq!(held_to(&mut history, older()), older(), "it is submitted again");
        assert!(history.complaints.is_empty());
    }
}

#[test]
fn a_run_that_drops_a_reference_is_not_excused_by_another_sends_token() {
    let mut elsewhere = sent(&[(newer(), EXECUTOR), (older(), EXECUTOR + 1)]);
    assert_eq!(held_to(&mut elsewhere, older()), newer());

    let mut answered = sent(&[(older(), EXECUTOR), (newer(), EXECUTOR)]);
    answer(&mut answered, 0);
    assert_eq!(held_to(&mut answered, older()), newer());
}

#[test]
fn a_remove_that_covers_more_than_any_token_is_a_complaint() {
    let mut history = sent(&[(newer(), EXECUTOR), (older(), EXECUTOR)]);
    held_to(&mut history, View::at(Time(16)));
    assert_eq!(history.complaints.len(), 1);
}

/// A run puts to one of two empty keys with `onlySeen`, reads both, and is undecided.
fn judge_undecided(reads: Value, is_answered: bool) -> Result<(), String> {
    let (mut history, family) = (sent(&[(older(), EXECUTOR)]), Family::Versions);
    history.requests[0].program.steps = vec![
        Step::Write { family, ids: vec!["own".into()], change: Change::PutSeen, tag: 0 },
        Step::Read { family, ids: vec!["own".into(), "other".into()], part: Part::Whole },
    ];
    history.answers.retain(|_| is_answered);
    let result = serde_json::json!({ "request": RUN.request, "nonce": RUN.nonce, "reads": [reads] });
    submit(&mut history, Vec::new(), Outcome::Returned(result.to_string().as_str().into()));
    crate::check::values_alone(&history)
}

#[test]
fn only_a_refused_run_may_misread_and_only_its_undecided_key() {
    let (own, other) = (serde_json::json!([["guess"], []]), serde_json::json!([["0.7.0"], ["guess"]]));
    assert_eq!(judge_undecided(own.clone(), false), Ok(()));
    assert!(judge_undecided(own, true).is_err());
    assert!(judge_undecided(other, false).is_err());
}
