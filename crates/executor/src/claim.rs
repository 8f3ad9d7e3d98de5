//! The hashes that name a mutation and its guard. Every executor must derive the same ones, now and
//! after an upgrade, so they are part of the disk format. A request for a route has [further ones](crate::route_claim).

use std::borrow::Cow;
use std::collections::BTreeMap;

use hence_causal::Time;
use hence_jobs::hash;
use hence_wire::auth::Caller;
use hence_wire::map::{COMPUTED_GUARD, USER_GUARD};
use hence_wire::message::append::{Claim, Issued};
use hence_wire::message::invoke::IdempotencyKey;
use hence_wire::route;
use hence_wire::salt::{SALTED, SALTED_NAME, Salt, name_of_arguments};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::guard_state::FirstGuard;
use crate::job::{Job, Root, RootKind};
use crate::route_claim::RouteClaim;
use crate::{canonical, owner};

const YEAR_2100_MILLIS: u64 = 4_102_444_800_000;

impl Root {
    /// Its arguments, less any part that may differ in a retry.
    pub(crate) fn lasting_arguments(&self) -> Cow<'_, str> {
        match route::parts(&self.function) {
            Some(_) => route::without_headers(&self.arguments).into(),
            None => Cow::Borrowed(&self.arguments),
        }
    }
}

pub fn claim(namespace: &str, key: &IdempotencyKey, job: &Job) -> Claim {
    match key {
        IdempotencyKey::Client { key, sent, salt, .. } => {
            let issued = uuid_v7_time(key).map_or(Issued::Undated { sent: *sent }, Issued::Dated);
            let name = name(namespace, key, job);
            let (mark, name) = match salt {
                Some(Salt(salt)) if is_named_by_arguments(job) => {
                    (SALTED_NAME, salted_name(namespace, key, hash(&[salt, &name.to_le_bytes()]), job))
                }
                Some(_) => (SALTED, name),
                None => (owner::MARK, name),
            };
            let secret = salt.as_ref().map_or(key.as_bytes(), |salt| &salt.0);
            owner::sign(mark, namespace, Claim { key: name, fingerprint: fingerprint(secret, job), issued })
        }
        IdempotencyKey::Gateway { nonce, floor } => {
            let Root { function, arguments, .. } = &job.root;
            Claim {
                key: if job.moves.count == 0 { *nonce } else { counted(*nonce, job.moves.count) },
                // Only a step's key can come with other arguments.
                fingerprint: unkeyed_fingerprint(
                    function,
                    if job.step.is_some() { arguments } else { "null" },
                ),
                issued: Issued::After(*floor),
            }
        }
    }
}

/// Names the receipt of a client's key under the job's present guard.
fn name(namespace: &str, key: &str, job: &Job) -> u128 {
    name_in_scope(namespace, key, job.scope.caller.scope(), job)
}

/// The same, among the keys of this [scope](Caller::scope).
pub fn name_in_scope(namespace: &str, key: &str, scope: Option<&str>, job: &Job) -> u128 {
    let name = first_name(namespace, job.scope.guard, key, scope);
    match job.earlier_visits() {
        Some(0) => name,
        Some(visits) => hash(&[&name.to_le_bytes(), b"visit", &visits.to_le_bytes()]),
        None => counted(name, job.moves.count),
    }
}

/// The name of a key's first receipt under a guard.
fn first_name(namespace: &str, guard: Option<u128>, key: &str, scope: Option<&str>) -> u128 {
    let (app, guard) = (namespace.as_bytes(), &guard.unwrap_or(0).to_le_bytes());
    match scope {
        Some(user) => hash(&[app, guard, key.as_bytes(), user.as_bytes()]),
        None => hash(&[app, guard, key.as_bytes()]),
    }
}

fn counted(name: u128, moves: u32) -> u128 {
    hash(&[&name.to_le_bytes(), &moves.to_le_bytes()[..if moves < 256 { 1 } else { 4 }]])
}

/// Whether the job is still under the guard that stands in for a computed one, which is a hash of its arguments.
fn is_named_by_arguments(job: &Job) -> bool {
    job.moves.count == 0 && job.moves.first == FirstGuard::StandIn
}

fn salted_name(namespace: &str, key: &str, arguments: u128, job: &Job) -> u128 {
    let user = job.scope.caller.scope().unwrap_or("");
    name_of_arguments(hash(&[namespace.as_bytes(), key.as_bytes(), user.as_bytes()]), arguments)
}

/// No receipt has the `secret`, without which nobody can test a guess at the arguments.
fn fingerprint(secret: &[u8], Job { root, .. }: &Job) -> u64 {
    hash(&[b"", root.function.as_bytes(), &canonical::form(&root.lasting_arguments()), secret]) as u64
}

/// See [`Attempt::marks`](hence_wire::message::append::Attempt::marks).
pub fn marks(namespace: &str, key: &IdempotencyKey, job: &Job) -> Vec<u128> {
    let has_salted_name =
        matches!(key, IdempotencyKey::Client { salt: Some(_), .. }) && is_named_by_arguments(job);
    let own = has_salted_name.then(|| names_without_salt(namespace, key, job));
    own.into_iter().flatten().chain(imported_marks(namespace, key, job)).collect()
}

/// Those of its marks that an import may have left. They are in every ledger.
pub fn imported_marks(namespace: &str, client: &IdempotencyKey, job: &Job) -> Vec<u128> {
    let IdempotencyKey::Client { key, former, .. } = client else { return Vec::new() };
    // An export does not say which mutations had gained their guards, and so began under none.
    let unguarded = |namespace: &str| {
        (job.moves.count == 0 && job.scope.guard.is_some())
            .then(|| first_name(namespace, None, key, job.scope.caller.scope()))
    };
    let names =
        former.iter().flat_map(|it| names_without_salt(it, client, job).into_iter().chain(unguarded(it)));
    names.map(|name| Claim::mark(namespace, name)).collect()
}

/// Its receipt as an earlier release has named it, and as a restore or an export does.
fn names_without_salt(namespace: &str, key: &IdempotencyKey, job: &Job) -> Vec<u128> {
    let IdempotencyKey::Client { key, salt, .. } = key else { return Vec::new() };
    let salted = (salt.is_some() && is_named_by_arguments(job)).then(|| salted_name(namespace, key, 0, job));
    [name(namespace, key, job)].into_iter().chain(salted).collect()
}

fn unkeyed_fingerprint(function: &str, arguments: &str) -> u64 {
    hash(&[b"", function.as_bytes(), &canonical::form(arguments)]) as u64
}

/// The fingerprints that earlier releases may have saved in place of this claim's, the latest first: with no salt, with no key
/// either, and with the arguments as they were spelt.
pub fn earlier_fingerprints(namespace: &str, claim: Claim, job: &Job) -> Vec<u64> {
    if let Some(route) = RouteClaim::of(job) {
        return route.other_fingerprints(namespace, claim.key);
    }
    let Root { function, arguments, kind, .. } = &job.root;
    let unsalted = match kind {
        RootKind::Request { key: Some(IdempotencyKey::Client { key, salt: Some(_), .. }), .. } => {
            let claim = Claim {
                key: name(namespace, key, job),
                fingerprint: fingerprint(key.as_bytes(), job),
                ..claim
            };
            Some(owner::sign(owner::MARK, namespace, claim).fingerprint)
        }
        _ => None,
    };
    let spelt = hash(&[function.as_bytes(), arguments.as_bytes()]) as u64;
    unsalted.into_iter().chain([unkeyed_fingerprint(function, arguments), spelt]).collect()
}

/// Names a guard within an app. Arguments that JavaScript reads as equal give the same name, however
/// they are spelt; a missing one counts as `null`.
pub fn guard(name: &str, arguments: &str, caller: &Caller) -> u128 {
    if name == USER_GUARD {
        let id = caller.user.as_ref().map(|user| user.id.as_str());
        return guard_with_value(name, &Value::from(id).to_string());
    }
    if name == COMPUTED_GUARD {
        return hash(&[
            name.as_bytes(),
            caller.scope().unwrap_or("").as_bytes(),
            &canonical::form(arguments),
        ]);
    }
    let fields: BTreeMap<Name, &RawValue> = serde_json::from_str(arguments).unwrap_or_default();
    guard_with_value(
        name,
        fields.get(serde_bytes::Bytes::new(name.as_bytes())).map_or("null", |value| value.get()),
    )
}

/// The same, given the value as JSON.
pub fn guard_with_value(name: &str, text: &str) -> u128 {
    // What cannot be parsed (half a surrogate pair, 1e999) shares one guard, which is safe.
    let mut value = serde_json::from_str(text).unwrap_or(Value::Null);
    normalize(&mut value);
    hash(&[name.as_bytes(), value.to_string().as_bytes()])
}

/// As bytes, a field's name parses even if it is not valid Unicode.
type Name = serde_bytes::ByteBuf;

fn normalize(value: &mut Value) {
    match value {
        Value::Number(number) => *value = number.as_f64().map(|number| number + 0.0).into(),
        Value::Array(items) => items.iter_mut().for_each(normalize),
        Value::Object(fields) => {
            fields.sort_keys();
            fields.values_mut().for_each(normalize);
        }
        _ => {}
    }
}

/// A job's guard as the ledgers know it, apart from every other app's. It chooses the ledger, which a backup shows.
///
/// So the one that stands in for a computed guard follows from the key, and not from the arguments. Nothing is written
/// under it. It has no salt, as a restored cluster must find the same ledger.
pub fn ledgers_guard(namespace: &str, key: &IdempotencyKey, job: &Job) -> Option<u128> {
    let guard = match key {
        _ if !is_named_by_arguments(job) => job.scope.guard?,
        IdempotencyKey::Client { key, .. } => hash(&[
            COMPUTED_GUARD.as_bytes(),
            key.as_bytes(),
            job.scope.caller.scope().unwrap_or("").as_bytes(),
        ]),
        IdempotencyKey::Gateway { nonce, .. } => *nonce,
    };
    Some(app_guard(namespace, guard))
}

/// The guard that [earlier releases](hence_wire::rerouting) gave the ledgers in place of that, if it differs. Only a
/// client's key outlasts an upgrade.
pub fn former_guard(namespace: &str, job: &Job) -> Option<u128> {
    let is_a_clients =
        matches!(job.root.kind, RootKind::Request { key: Some(IdempotencyKey::Client { .. }), .. });
    job.scope.guard.filter(|_| is_a_clients && is_named_by_arguments(job)).map(|it| app_guard(namespace, it))
}

fn app_guard(app: &str, guard: u128) -> u128 {
    hash(&[app.as_bytes(), &guard.to_le_bytes()])
}

pub fn uuid_v7_time(key: &str) -> Option<Time> {
    let shaped = |(at, byte): (usize, u8)| match at {
        8 | 13 | 18 | 23 => byte == b'-',
        14 => byte == b'7',
        _ => byte.is_ascii_hexdigit(),
    };
    if key.len() != 36 || !key.bytes().enumerate().all(shaped) {
        return None;
    }
    let hex = |text| u64::from_str_radix(text, 16).ok();
    let millis = hex(&key[..8])? << 16 | hex(&key[9..13])?;
    // Without the variant bits it may be a hash. If a clock could have made it, it may be a careless generator's.
    let has_variant = b"89abAB".contains(&key.as_bytes()[19]);
    (has_variant || millis < YEAR_2100_MILLIS).then(|| Time::from_millis(millis))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guard_depends_on_the_value_and_not_its_spelling() {
        let same = |a, b| guard("g", a, &Caller::default()) == guard("g", b, &Caller::default());
        assert!(same(r#"{"g":"a","x":1}"#, r#"{ "\ud800": 2, "\u0067": "\u0061" }"#));
        assert!(same(r#"{"g":{"a":1,"b":-0.0}}"#, r#"{"g":{"b":0,"a":1e0}}"#));
        assert!(same(r#"{"g":"b","g":"a"}"#, r#"{"g":"a"}"#));
        assert!(!same(r#"{"g":"1"}"#, r#"{"g":1}"#));
        assert!(!same(r#"{"g":"a"}"#, r#"{"g":"b"}"#));
    }

    #[test]
    fn only_a_uuid_v7_has_a_time() {
        let time = Time::from_millis(0x0190_1234_abcd);
        assert_eq!(uuid_v7_time("01901234-abcd-7000-8000-000000000000"), Some(time));
        assert_eq!(uuid_v7_time("01901234-abcd-4000-8000-000000000000"), None);
        assert_eq!(uuid_v7_time("order 7"), None);
    }

    #[test]
    fn a_hash_that_is_no_uuid_v7_is_not_from_the_future() {
        assert_eq!(uuid_v7_time("c4ca4238-a0b9-7382-0dcc-509a6f75849b"), None);
        assert!(uuid_v7_time("c4ca4238-a0b9-7382-Bdcc-509a6f75849b").is_some());
        assert!(uuid_v7_time("01901234-abcd-7000-0000-000000000000").is_some());
    }

    #[test]
    #[should_panic(expected = "it is from the future")]
    fn known_issue_a_hash_with_every_bit_of_a_uuid_v7_is_dated() {
        assert_eq!(uuid_v7_time("c4ca4238-a0b9-7382-8dcc-509a6f75849b"), None, "it is from the future");
    }
}
