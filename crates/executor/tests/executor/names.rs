//! The hashes that name receipts are part of the disk format. `names.txt` has those of each kind of request, and a line of it
//! that a release has saved must never change.

use std::fmt::Write;
use std::sync::Arc;

use hence_causal::{Stamp, Time};
use hence_runtime::Limits;
use hence_wire::auth::{Caller, User};
use hence_wire::failure::Failure;
use hence_wire::message::append::Verdict;
use hence_wire::message::invoke::{IdempotencyKey, Invoke, Request};
use hence_wire::message::miss::Miss;
use hence_wire::message::watch::Directory;
use hence_wire::salt::Salts;
use hence_wire::{Machine, Peer};

use crate::guards::judge;
use crate::rig::{CALLER, Outbox, address, query, start};

const APP: &str = "import { counter, mutation, route } from 'hence';
    const counts = counter('counts'), add = (ctx) => counts.add(ctx, 'a', 1);
    export const plain = mutation(add), named = mutation({ guard: 'id' }, add);
    export const computed = mutation({ guard: { name: 'id', value: () => 1 } }, add);
    export const a = route.post('/plain/:id', add), b = route.post('/named/:id', { guard: 'id' }, add);
    export const c = route.post('/users/:id', { guard: '$user' }, add);";
const ARGUMENTS: &str = r#"{"id":"7","params":{"id":"7"},"body":"","headers":{"host":"a.test"}}"#;
const KEYS: [&str; 2] = ["01901234-abcd-7000-8000-000000000000", "order 7"];

fn callers() -> [(&'static str, Caller); 3] {
    [
        ("app", Caller::default()),
        ("ada", Caller { user: User::new("ada", "{}"), is_end_user: true }),
        ("anyone", Caller { user: None, is_end_user: true }),
    ]
}

/// The name, the fingerprint and the choice of ledger of each attempt that a new request makes.
fn attempts(request: Request) -> String {
    let (io, mut line) = (&mut Outbox::default(), String::new());
    let executor = &mut start(APP, Limits::default(), io);
    executor.receive(CALLER, Invoke::Request(request).into(), io);
    executor.poll(io);
    let directory = Directory { ledgers: vec![vec![address(20)]], ..Directory::default() };
    executor.receive(Peer::At(address(1)), Miss::Ready(Arc::new(directory)).into(), io);
    loop {
        let attempt = judge(executor, Verdict::Saved(Stamp::new(Time(9), 0)), io);
        let (claim, ledger) = (attempt.claim, attempt.routing_key());
        write!(line, " {:032x}/{:016x}/{ledger:032x}", claim.key, claim.fingerprint).unwrap();
        if !matches!(Failure::of(&attempt.outcome), Some(Failure::Moved(_))) {
            return line;
        }
    }
}

#[test]
fn no_change_renames_a_receipt() {
    let mut table = String::new();
    for function in ["plain", "named", "computed", "POST /plain/:id", "POST /named/:id", "POST /users/:id"] {
        for (key, (who, caller)) in KEYS.into_iter().flat_map(|key| callers().map(|caller| (key, caller))) {
            let salt = Salts::new(&[1; 32]).of(key);
            let client = IdempotencyKey::Client { key: key.into(), sent: Time::ZERO, former: Vec::new(), salt };
            let request = Request { key: Some(client), arguments: ARGUMENTS.into(), caller, ..query(1, function) };
            writeln!(table, "{function}, {}, {who}:{}", &key[..5], attempts(request)).unwrap();
        }
    }
    assert!(table == include_str!("names.txt"), "the names are now:\n{table}");
}
