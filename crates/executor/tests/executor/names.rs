//! The hashes that name receipts are part of the disk format. `names.txt` has those of each kind of request, and a line of it
//! that a release has saved must never change. Those after its empty line are of routes at level 2.

use std::fmt::Write;
use std::sync::Arc;

use hence_causal::{Stamp, Time};
use hence_executor::Executor;
use hence_runtime::Limits;
use hence_wire::auth::{Caller, User};
use hence_wire::failure::Failure;
use hence_wire::level::Since;
use hence_wire::message::append::{Append, Attempt, Claim, Verdict};
use hence_wire::message::invoke::{IdempotencyKey, Invoke, Request};
use hence_wire::message::miss::Miss;
use hence_wire::message::watch::Directory;
use hence_wire::route_key::RouteKey;
use hence_wire::salt::{Salt, Salts, is_random};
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
const ROUTES: [&str; 3] = ["POST /plain/:id", "POST /named/:id", "POST /users/:id"];
const KEYS: [&str; 2] = ["01901234-abcd-7000-8000-000000000000", "order 7"];

fn callers() -> [(&'static str, Caller); 3] {
    [
        ("app", Caller::default()),
        ("ada", Caller { user: User::new("ada", "{}"), is_end_user: true }),
        ("anyone", Caller { user: None, is_end_user: true }),
    ]
}

/// A request with this key. It is one for a route at level 2 if it has a `route`.
fn request(function: &str, key: &str, caller: Caller, route: Option<RouteKey>) -> Request {
    let (salt, route) = (Salts::new(&[1; 32]).of(key), Since(route.map(Box::new)));
    let key = IdempotencyKey::Client { key: key.into(), sent: Time::ZERO, former: Vec::new(), salt, route };
    Request { key: Some(key), arguments: ARGUMENTS.into(), caller, ..query(1, function) }
}

fn route_key(caller: &Caller, key: &str) -> RouteKey {
    let is_verified = caller.scope() != Some("");
    let at_level_1 = (!is_verified && !is_random(key)).then(|| ("hashed".into(), Salt([2; 16])));
    RouteKey {
        sender: caller.scope().map(Into::into),
        is_verified,
        request: 3,
        headers: 4,
        own_headers: 4,
        at_level_1,
    }
}

fn begin(request: Request, io: &mut Outbox) -> Executor {
    let mut executor = start(APP, Limits::default(), io);
    executor.receive(CALLER, Invoke::Request(request).into(), io);
    executor.poll(io);
    let directory = Directory { ledgers: vec![vec![address(20)]], ..Directory::default() };
    executor.receive(Peer::At(address(1)), Miss::Ready(Arc::new(directory)).into(), io);
    executor
}

/// The attempts that a request makes if no ledger has heard of it.
fn attempts(request: Request) -> Vec<Arc<Attempt>> {
    let (io, mut attempts) = (&mut Outbox::default(), Vec::new());
    let executor = &mut begin(request, io);
    loop {
        (0..5).for_each(|_| _ = executor.poll(io));
        let verdict = match io.appends.last() {
            Some(Append::Submit { attempt, .. }) if attempt.only_asks() => Verdict::NoReceipt,
            Some(_) => Verdict::Saved(Stamp::new(Time(9), 0)),
            None => return attempts,
        };
        attempts.push(judge(executor, verdict, io));
    }
}

/// A line for each kind of request, with the name, the fingerprint and the choice of ledger of each receipt that it saves.
fn table(functions: &[&str], is_at_level_2: bool) -> String {
    let mut table = String::new();
    for function in functions {
        for (key, (who, caller)) in KEYS.into_iter().flat_map(|key| callers().map(|caller| (key, caller))) {
            write!(table, "{function}, {}, {who}:", &key[..5]).unwrap();
            let route = is_at_level_2.then(|| route_key(&caller, key));
            for attempt in attempts(request(function, key, caller, route)).iter().filter(|it| !it.only_asks())
            {
                let (claim, ledger) = (attempt.claim, attempt.routing_key());
                write!(table, " {:032x}/{:016x}/{ledger:032x}", claim.key, claim.fingerprint).unwrap();
            }
            table.push('\n');
        }
    }
    table
}

#[test]
fn no_change_renames_a_receipt() {
    let names =
        table(&[["plain", "named", "computed"], ROUTES].concat(), false) + "\n" + &table(&ROUTES, true);
    assert!(names == include_str!("names.txt"), "the names are now:\n{names}");
}

#[test]
fn a_request_for_a_route_meets_each_receipt_that_it_would_have_at_level_1() {
    for (function, key) in ROUTES.into_iter().flat_map(|function| KEYS.map(|key| (function, key))) {
        for (who, caller) in callers() {
            let route = route_key(&caller, key);
            let mut old = request(function, key, caller.clone(), None);
            if let (Some(IdempotencyKey::Client { key, salt, .. }), Some(hashed)) =
                (&mut old.key, &route.at_level_1)
            {
                (*key, *salt) = (hashed.0.clone(), Some(hashed.1));
            }
            let new = attempts(request(function, key, caller, Some(route)));
            for old in attempts(old) {
                let meets = |new: &Arc<Attempt>| {
                    new.routing_key() == old.routing_key()
                        && (new.claim.key == old.claim.key || new.marks.contains(&old.claim.key))
                };
                assert!(new.iter().any(meets), "{function}, {key}, {who}");
            }
        }
    }
}

#[test]
fn a_move_of_level_1_becomes_a_routes_first() {
    let (io, [.., (_, caller)]) = (&mut Outbox::default(), callers());
    let route = route_key(&caller, KEYS[0]);
    let executor = &mut begin(request(ROUTES[1], KEYS[0], caller, Some(route)), io);
    let moved =
        Verdict::Earlier { outcome: Failure::Moved(7).into(), token: Default::default(), barrier: None };
    let [question, first] = [moved, Verdict::NotNow].map(|verdict| judge(executor, verdict, io));
    assert!(question.only_asks() && !first.only_asks() && first.claim.key != question.claim.key);
    assert_eq!(first.outcome, Failure::strangers_move(7));
}

#[test]
fn a_guarded_route_looks_for_the_imported_mark_of_what_level_1_saved_under_no_guard() {
    for (function, key) in ROUTES.into_iter().flat_map(|function| KEYS.map(|key| (function, key))) {
        let [_, (_, ada), _] = callers();
        let unguarded = attempts(request(ROUTES[0], key, ada.clone(), None))[0].claim.key;
        let mut retry = request(function, key, ada.clone(), Some(route_key(&ada, key)));
        if let Some(IdempotencyKey::Client { former, .. }) = &mut retry.key {
            former.push("app".into());
        }
        assert!(attempts(retry)[0].marks.contains(&Claim::mark("app", unguarded)), "{function}, {key}");
    }
}

#[test]
#[should_panic(expected = "it is applied again")]
fn known_issue_a_routes_receipt_of_level_1_is_missed_once_the_route_has_gained_an_access() {
    let [_, (_, ada), (_, unchecked)] = callers();
    let first = attempts(request(ROUTES[0], KEYS[0], unchecked, None))[0].claim.key;
    let retry = attempts(request(ROUTES[0], KEYS[0], ada.clone(), Some(route_key(&ada, KEYS[0]))));
    assert!(retry.iter().any(|it| it.claim.key == first || it.marks.contains(&first)), "it is applied again");
}
