//! The idempotency key of a request for a route, and [what else](RouteKey) its receipts are named by.

use hence_causal::Time;
use hence_lattice::Text;
use hence_wire::auth::Caller;
use hence_wire::level::{Level, Since};
use hence_wire::message::invoke::IdempotencyKey;
use hence_wire::route_key::RouteKey;
use uuid::Uuid;

use crate::call::Directory;
use crate::credentials::{self, Credential};

/// What an HTTP worker has made of a request that has a key, and may write.
#[derive(Clone, Copy, Debug)]
pub struct Sent<Part> {
    /// These four are as in a [`RouteKey`].
    pub sender: Option<Part>,
    pub request: u128,
    pub headers: u128,
    pub own_headers: u128,
    /// A credential that the route does not ask for, if it is good but perhaps for its dates. Otherwise this is empty.
    pub unasked: Part,
    /// What level 1 has in place of a stranger's key that could be guessed: a hash of the whole request.
    pub key_at_level_1: Option<Uuid>,
}

impl<Part> Sent<Part> {
    pub(crate) fn map<'a, Other>(&'a self, mut convert: impl FnMut(&'a Part) -> Other) -> Sent<Other> {
        let &Sent { ref sender, request, headers, own_headers, ref unasked, key_at_level_1 } = self;
        let (sender, unasked) = (sender.as_ref().map(&mut convert), convert(unasked));
        Sent { sender, request, headers, own_headers, unasked, key_at_level_1 }
    }
}

impl Directory {
    /// The key of a mutation of this `app`. `sent` is present if that is a route.
    pub(crate) fn client_key(
        &self,
        (app, key): (&str, &str),
        sent: Option<Sent<&str>>,
        caller: &Caller,
        date: Time,
    ) -> IdempotencyKey {
        let at_level_1 = sent.and_then(|sent| sent.key_at_level_1).map(|key| Text::from(key.to_string()));
        let (key, route) = match sent {
            Some(sent) if self.map.level >= Level(2) => {
                let is_checked = caller.scope() != Some("");
                let route = RouteKey {
                    sender: if is_checked { caller.scope() } else { sent.sender }.map(Text::from),
                    is_verified: is_checked || self.verifies(app, sent.unasked, date),
                    request: sent.request,
                    headers: sent.headers,
                    own_headers: sent.own_headers,
                    at_level_1: at_level_1.and_then(|key| self.salts.of(&key).map(|salt| (key, salt))),
                };
                (key.into(), Some(route.into()))
            }
            _ => (at_level_1.unwrap_or_else(|| key.into()), None),
        };
        let former = self.map.apps[app].retired.namespaces.clone();
        IdempotencyKey::Client {
            sent: Time::ZERO,
            former,
            salt: self.salts.of(&key),
            key,
            route: Since(route),
        }
    }

    fn verifies(&self, app: &str, bearer: &str, date: Time) -> bool {
        match self.keys.identify(app, None, bearer, credentials::hash(bearer)) {
            Ok(Credential::Key { app: owner, .. }) => owner == app,
            Ok(jwt @ Credential::Jwt(_)) => jwt.caller(None, date).is_ok(),
            Ok(Credential::None) | Err(_) => false,
        }
    }
}
