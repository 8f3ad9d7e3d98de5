//! What a client asks, and the checks that it must pass before any executor hears of it.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Session, Signer, Time, View};
use hence_lattice::{Json, Text};
use hence_wire::auth::SecretsId;
use hence_wire::map::{App, Map};
use hence_wire::message::invoke::{IdempotencyKey, Outcome, Request, Stats};
use hence_wire::salt::Salts;
use hence_wire::{Moment, Table, route};
use uuid::fmt::Hyphenated;

use crate::credentials::{self, Credential, Keys};
use crate::route_key::Sent;
use crate::{Problem, secrets};

/// Deeper arguments would spend a function's stack before it ran.
const MAX_NESTING: usize = 512;

/// The caller's name for a call: below 2^56, and not used again.
pub type Ticket = u64;

/// `Part` is a `&str`, except while the call is on its way from another thread.
#[derive(Clone, Copy, Debug, Default)]
pub struct Call<Part> {
    pub app: Part,
    pub function: Part,
    /// The app's key or a user's JWT. It is empty if there is no `Authorization`.
    pub bearer: Part,
    /// Its hash, if it came through an HTTP worker.
    pub bearer_hash: Option<[u8; 32]>,
    /// Where it comes from, if it has no credential.
    pub source: Option<std::net::IpAddr>,
    /// Tells the connection that it came on from the gateway's others.
    pub connection: Option<u32>,
    /// The user that the app's key acts for.
    pub user: Option<Part>,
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
    /// What a load balancer says that its clock showed after the call came, and the address that says so.
    pub dated: Option<(std::net::IpAddr, hence_wire::message::probe::Reading)>,
    /// For how many milliseconds it may wait for another outcome than the one whose digest is `unless`.
    pub wait: Option<Part>,
    pub unless: Option<Part>,
    /// It names no function, and its arguments list the queries to watch.
    pub is_batch: bool,
    /// Present if it is a request for a route, whose arguments the gateway has made.
    pub route: Option<Routed<Part>>,
}

/// What a route was found by. The HTTP worker that found it has no lease, so its map may be old.
#[derive(Clone, Copy, Debug, Default)]
pub struct Routed<Part> {
    pub host: Part,
    pub method: Part,
    pub path: Part,
    pub map_version: u64,
    /// Whether the route left `Authorization` to its own code.
    pub is_unchecked: bool,
    /// Present if the request has a key, and may write.
    pub sent: Option<Sent<Part>>,
}

impl<Part> Call<Part> {
    pub(crate) fn map<'a, Other>(&'a self, mut convert: impl FnMut(&'a Part) -> Other) -> Call<Other> {
        Call {
            app: convert(&self.app),
            function: convert(&self.function),
            bearer: convert(&self.bearer),
            bearer_hash: self.bearer_hash,
            source: self.source,
            connection: self.connection,
            user: self.user.as_ref().map(&mut convert),
            arguments: convert(&self.arguments),
            session: self.session.as_ref().map(&mut convert),
            key: self.key.as_ref().map(&mut convert),
            affinity: self.affinity.as_ref().map(&mut convert),
            traceparent: self.traceparent.as_ref().map(&mut convert),
            timeout: self.timeout,
            waiting_since: self.waiting_since,
            dated: self.dated,
            wait: self.wait.as_ref().map(&mut convert),
            unless: self.unless.as_ref().map(&mut convert),
            is_batch: self.is_batch,
            route: self.route.as_ref().map(|route| Routed {
                host: convert(&route.host),
                method: convert(&route.method),
                path: convert(&route.path),
                map_version: route.map_version,
                is_unchecked: route.is_unchecked,
                sent: route.sent.as_ref().map(|sent| sent.map(&mut convert)),
            }),
        }
    }
}

impl Call<&str> {
    /// Whether it is a [live query](crate::live).
    pub(crate) fn is_live(&self) -> bool {
        self.wait.is_some() || self.unless.is_some() || self.is_batch
    }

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
    /// So that a client knows to run its live queries again.
    pub is_mutation: bool,
    /// Its result describes an HTTP response.
    pub is_route: bool,
    /// Its call had a credential, and that was checked.
    pub is_checked: bool,
    /// That of a live query's outcome.
    pub digest: Option<String>,
    /// A live query's time is up, and it has no outcome but the one that its client had.
    pub is_unchanged: bool,
    /// Where its time went, if it was traced.
    pub timing: Option<Box<str>>,
}

impl Served {
    /// An answer with nothing but a token.
    pub(crate) fn empty(token: String) -> Served {
        Served::new(Outcome::Returned("null".into()), token, Stats::default())
    }

    pub(crate) fn new(outcome: Outcome, token: String, stats: Stats) -> Served {
        Served {
            outcome,
            token,
            stats,
            is_mutation: false,
            is_route: false,
            is_checked: false,
            digest: None,
            is_unchanged: false,
            timing: None,
        }
    }
}

pub type Response = Result<Served, Problem>;

/// The map, and what is worked out from it once so that calls need not.
pub(crate) struct Directory {
    pub map: Arc<Map>,
    pub signer: Signer,
    pub keys: Arc<Keys>,
    pub salts: Salts,
    /// Of each app that has any.
    secrets: Table<Text, SecretsId>,
}

impl Directory {
    pub fn new(map: Arc<Map>, earlier: Option<&Directory>) -> Directory {
        let keys = Arc::new(Keys::new(&map, earlier.map(|directory| &*directory.keys)));
        let secrets = map
            .apps
            .iter()
            .filter_map(|(name, app)| Some((name.clone(), secrets::id_of(&map, app)?)))
            .collect();
        let signer = Signer::new(&map.secret).within(map.starts.clone());
        let signer =
            if map.level == hence_wire::level::Level::FIRST { signer.at_first_level() } else { signer };
        Directory { signer, keys, salts: Salts::new(&map.secret), secrets, map }
    }

    pub fn secrets_of(&self, app: &str) -> Option<SecretsId> {
        self.secrets.get(app).copied()
    }

    /// The app that a call is for, its name and the call's credential, unless that is no good for the app. `function`
    /// is `None` for a request that runs none.
    pub fn authenticate(
        &self,
        call: &Call<&str>,
        function: Option<&str>,
    ) -> Result<(&Text, &App, Credential<'_>), Problem> {
        let hash = call.bearer_hash.unwrap_or_else(|| credentials::hash(call.bearer));
        let credential = self.keys.identify(call.app, function, call.bearer, hash)?;
        let (name, app) = self.map.apps.get_key_value(call.app).ok_or(Problem::NoSuchApp)?;
        match credential {
            Credential::Key { app, .. } if app != name => {
                Err(Problem::Forbidden("this key is not for that app"))
            }
            _ => Ok((name, app, credential)),
        }
    }

    /// One token for all of a call's, if its credential is good.
    pub fn join_tokens(&self, call: &Call<&str>, date: Time) -> Result<String, Problem> {
        let (.., credential) = self.authenticate(call, None)?;
        credential.caller(None, date)?;
        Ok(self.signer.join(call.session.unwrap_or("").as_bytes())?)
    }

    /// The request that a call stands for. `nonce` makes a key for a mutation that comes without one.
    pub fn check(
        &self,
        call: &Call<&str>,
        date: Time,
        nonce: impl FnOnce() -> u128,
    ) -> Result<(Request, hence_causal::Reached), Problem> {
        if call.route.is_some_and(|route| !self.keys.still_lead_to(route, call.app, call.function)) {
            return Err(Problem::Unavailable);
        }
        let (name, app, credential) = self.authenticate(call, Some(call.function))?;
        let caller = credential.caller(call.user, date)?;
        if call.route.is_some() != route::parts(call.function).is_some() {
            return Err(Problem::NoSuchFunction);
        }
        // A retry gets its outcome even if its function has gone since.
        let retired = app.retired.mutations.get(call.function).filter(|_| call.key.is_some());
        let declared = app.manifest.functions.get(call.function);
        let (is_mutation, access) = match declared {
            Some(function) => (function.mutation, function.access),
            None => (true, retired.ok_or(Problem::NoSuchFunction)?.access),
        };
        credential.check_access(access, call.user.is_some())?;
        // Whoever could guess a key in this shared scope would get its outcome.
        if is_mutation
            && call.route.is_none()
            && matches!(credential, Credential::None)
            && call.key.is_some_and(|key| key.parse::<Hyphenated>().is_err())
        {
            return Err(Problem::BadRequest("with no Authorization, Idempotency-Key must be a random UUID"));
        }
        if call.key.is_some_and(|key| key.trim_ascii().is_empty()) {
            return Err(Problem::BadRequest("Idempotency-Key is empty: give it a value, or leave it out"));
        }
        let arguments =
            if call.route.is_some() { call.arguments.into() } else { check_arguments(call.arguments)? };
        check_stream(app, call)?;
        // Rule 68: a join may hold records that none of the tokens does, which the client has not seen.
        let session = call.session.unwrap_or("").as_bytes();
        let (Session { view: token, seen, maybe_seen, time }, reached) = self.signer.read_all(session)?;
        let key = is_mutation.then(|| match call.key {
            Some(key) => self.client_key((name, key), call.route.and_then(|it| it.sent), &caller, date),
            None => IdempotencyKey::Gateway { nonce: nonce(), floor: Time::ZERO },
        });
        let request = Request {
            busy_guard: None,
            id: 0,
            app: name.clone(),
            code: app.code,
            function: call.function.into(),
            arguments,
            caller,
            secrets: self.secrets_of(name),
            seen: if is_mutation { seen } else { View::default() },
            maybe_seen: if is_mutation { maybe_seen } else { Time::ZERO },
            token,
            key,
            retired: retired.filter(|_| is_mutation).cloned(),
            begins_unguarded: is_mutation && begins_unguarded(app, call.function),
            name: None,
            step: None,
            date,
            session_time: time,
            roster: 0,
            time_left: self.map.settings.request_limit.min(call.timeout.unwrap_or(Duration::MAX)),
            traced: false,
            live: None,
        };
        if app.scale.max == 0 { Err(Problem::Stopped) } else { Ok(request) }.map(|request| (request, reached))
    }
}

/// Whether a mutation begins under no guard. A later attempt may run code that has gained one since.
pub(crate) fn begins_unguarded(app: &App, mutation: &str) -> bool {
    app.manifest.functions.get(mutation).is_some_and(|it| it.guard.is_none())
        || app.retired.once_unguarded.contains(mutation)
}

/// Refuses the reader of a stream whose receiver may have records that the cluster has lost.
fn check_stream(app: &App, call: &Call<&str>) -> Result<(), Problem> {
    let rewound = &app.retired.rewound_streams.0;
    if rewound.is_empty() || call.function != hence_wire::index::READ_CHANGES {
        return Ok(());
    }
    let arguments = serde_json::from_str::<serde_json::Value>(call.arguments).unwrap_or_default();
    let version = arguments["name"].as_str().and_then(|name| rewound.get(name));
    version.map_or(Ok(()), |&version| Err(Problem::StreamRewound(version)))
}

pub(crate) fn check_arguments(text: &str) -> Result<Json, Problem> {
    if text.is_empty() {
        return Ok("{}".into());
    }
    serde_json::from_str::<serde::de::IgnoredAny>(text)
        .map_err(|error| Problem::BadJson(format!("the body is not JSON: {error}")))?;
    let has_many_brackets = || memchr::memchr2_iter(b'[', b'{', text.as_bytes()).nth(MAX_NESTING).is_some();
    if text.len() > 2 * MAX_NESTING && has_many_brackets() && Json::depth(text) > MAX_NESTING {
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
