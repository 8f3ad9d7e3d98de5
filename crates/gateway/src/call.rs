//! What a client asks, and the checks that it must pass before any executor hears of it.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Session, Signer, Time, View};
use hence_lattice::{Json, Text};
use hence_wire::map::{App, Map};
use hence_wire::message::invoke::{IdempotencyKey, Outcome, Request, Stats};
use hence_wire::{Moment, Table};

use crate::Problem;

/// Deeper arguments would spend a function's stack before it ran.
const MAX_NESTING: usize = 512;

/// The caller's name for a call: below 2^56, and not used again.
pub type Ticket = u64;

/// `Part` is a `&str`, except while the call is on its way from another thread.
#[derive(Clone, Copy, Debug, Default)]
pub struct Call<Part> {
    pub app: Part,
    pub function: Part,
    /// The app's key.
    pub bearer: Part,
    /// JSON. Empty stands for `{}`.
    pub arguments: Part,
    /// Tokens, separated by commas.
    pub session: Option<Part>,
    /// The idempotency key.
    pub key: Option<Part>,
    pub affinity: Option<Part>,
    pub traceparent: Option<Part>,
    /// How long the client will wait. The cluster's own limit applies if that is shorter.
    pub timeout: Option<Duration>,
    /// Since when it may have been waiting, in a socket or a queue. `None` if it has only just come.
    pub waiting_since: Option<Moment>,
}

impl<Part> Call<Part> {
    pub(crate) fn map<'a, Other>(&'a self, mut convert: impl FnMut(&'a Part) -> Other) -> Call<Other> {
        Call {
            app: convert(&self.app),
            function: convert(&self.function),
            bearer: convert(&self.bearer),
            arguments: convert(&self.arguments),
            session: self.session.as_ref().map(&mut convert),
            key: self.key.as_ref().map(&mut convert),
            affinity: self.affinity.as_ref().map(&mut convert),
            traceparent: self.traceparent.as_ref().map(&mut convert),
            timeout: self.timeout,
            waiting_since: self.waiting_since,
        }
    }
}

impl Call<&str> {
    /// The size of all its parts.
    pub(crate) fn bytes(&self) -> usize {
        let mut bytes = 0;
        self.map(|part| bytes += part.len());
        bytes
    }
}

#[derive(Clone, Debug)]
pub struct Served {
    pub outcome: Outcome,
    pub token: String,
    pub stats: Stats,
}

pub type Response = Result<Served, Problem>;

/// The map, and what is worked out from it once so that calls need not.
pub(crate) struct Directory {
    pub map: Arc<Map>,
    pub signer: Signer,
    pub keys: Arc<Keys>,
}

/// All apps' keys.
#[derive(Default)]
pub(crate) struct Keys {
    pub map_version: u64,
    /// By the hash of a key.
    apps: Table<[u8; 32], Text>,
}

impl Keys {
    pub fn app(&self, bearer: &str) -> Option<&Text> {
        self.apps.get(blake3::hash(bearer.as_bytes()).as_bytes())
    }
}

impl Directory {
    pub fn new(map: Arc<Map>) -> Directory {
        let keys =
            map.apps.iter().flat_map(|(name, app)| app.keys.iter().map(|key| (key.hash, name.clone())));
        let keys = Arc::new(Keys { map_version: map.version, apps: keys.collect() });
        Directory { signer: Signer::new(&map.secret).within(map.starts.clone()), keys, map }
    }

    /// The app that a call is for, and its name, if the call has a key of that app.
    pub fn authorize(&self, call: &Call<&str>) -> Result<(&Text, &App), Problem> {
        let name = self.keys.app(call.bearer).ok_or(Problem::Unauthorized)?;
        let app = self.map.apps.get(call.app).ok_or(Problem::NoSuchApp)?;
        if name == call.app { Ok((name, app)) } else { Err(Problem::Forbidden) }
    }

    /// The request that a call stands for. `nonce` makes a key for a mutation that comes without one.
    pub fn check(
        &self,
        call: &Call<&str>,
        date: Time,
        nonce: impl FnOnce() -> u128,
    ) -> Result<Request, Problem> {
        let (name, app) = self.authorize(call)?;
        // A retry gets its outcome even if its function has gone since.
        let retired = app.retired.mutations.get(call.function).filter(|_| call.key.is_some());
        let is_mutation = match app.manifest.functions.get(call.function) {
            Some(function) => function.mutation,
            None => retired.map(|_| true).ok_or(Problem::NoSuchFunction)?,
        };
        if call.key.is_some_and(|key| key.trim_ascii().is_empty()) {
            return Err(Problem::BadRequest("Idempotency-Key is empty: give it a value, or leave it out"));
        }
        let arguments = check_arguments(call.arguments)?;
        // Rule 68: a join may hold records that none of the tokens does, which the client has not seen.
        let session = call.session.unwrap_or("").as_bytes();
        let Session { view: token, seen, maybe_seen } = self.signer.read(session)?;
        let request = Request {
            id: 0,
            app: name.clone(),
            code: app.code,
            function: call.function.into(),
            arguments,
            seen: if is_mutation { seen } else { View::default() },
            maybe_seen: if is_mutation { maybe_seen } else { Time::ZERO },
            token,
            key: is_mutation.then(|| match call.key {
                Some(key) => IdempotencyKey::Client { key: key.into(), sent: Time::ZERO },
                None => IdempotencyKey::Gateway { nonce: nonce(), floor: Time::ZERO },
            }),
            retired: retired.filter(|_| is_mutation).cloned(),
            date,
            roster: 0,
            time_left: self.map.settings.request_limit.min(call.timeout.unwrap_or(Duration::MAX)),
            traced: false,
        };
        if app.scale.max == 0 { Err(Problem::Stopped) } else { Ok(request) }
    }
}

pub(crate) fn check_arguments(text: &str) -> Result<Json, Problem> {
    if text.is_empty() {
        return Ok("{}".into());
    }
    serde_json::from_str::<serde::de::IgnoredAny>(text)
        .map_err(|error| Problem::BadJson(format!("the body is not JSON: {error}")))?;
    if text.len() > 2 * MAX_NESTING && Json::depth(text) > MAX_NESTING {
        return Err(Problem::BadJson(format!("the body is nested more than {MAX_NESTING} deep")));
    }
    Ok(text.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arguments_are_well_formed_and_not_too_deep() {
        let nested = |depth| "[".repeat(depth) + &"]".repeat(depth);
        for good in
            ["", " null ", r#"{"a": [1, "\"]"]}"#, &nested(MAX_NESTING), &format!("{:?}", nested(9999))]
        {
            assert!(check_arguments(good).is_ok(), "{good}");
        }
        for bad in [" ", "{", "{} {}", "{'a': 1}", "[1,]", "NaN", &nested(MAX_NESTING + 1), &nested(1 << 20)]
        {
            assert!(check_arguments(bad).is_err(), "{bad}");
        }
    }
}
