//! Who a call is from, and whether they may make it.

use std::sync::Arc;

use constant_time_eq::constant_time_eq;
use hence_causal::Time;
use hence_jwt::{BadJwt, Verdicts, Verified, Verifier};
use hence_lattice::Text;
use hence_wire::Table;
use hence_wire::auth::{Access, Auth, Caller, User};
use hence_wire::map::Map;

use crate::Problem;
use crate::call::Routed;
use crate::http::{Found, Sites};

/// What a call's `Authorization` has been found to be.
pub(crate) enum Credential<'a> {
    None,
    /// It is the key of this app, which need not be the one that is called.
    Key {
        app: &'a Text,
        is_internal: bool,
    },
    Jwt(Verified),
}

/// All that tells good credentials from bad, under one version of the map. HTTP workers share it.
#[derive(Default)]
pub(crate) struct Keys {
    map: Option<Arc<Map>>,
    /// By the hash of a key: its app, and whether it is [internal](internal_key).
    apps: Table<[u8; 32], (Text, bool)>,
    verifiers: Table<Text, Verifier>,
    verdicts: Arc<Verdicts>,
    /// They say which app and function a request is for, if its path does not.
    pub sites: Sites,
}

/// The twin of an app's key that may also call internal functions. It takes the cluster's secret to make, and is
/// revoked with that key.
pub fn internal_key(map: &Map, key_hash: &[u8; 32]) -> String {
    format!("hi_{}", blake3::keyed_hash(&blake3::derive_key("hence internal key", &map.secret), key_hash))
}

/// The name by which a key or a JWT is looked up.
pub(crate) fn hash(bearer: &str) -> [u8; 32] {
    if is_jwt(bearer) { hence_jwt::hash(bearer) } else { blake3::hash(bearer.as_bytes()).into() }
}

/// Gives the [`hash`] of each bearer. It remembers the last key, as an app's servers send the same one with every call.
#[derive(Default)]
pub(crate) struct Hasher(Option<(String, [u8; 32])>);

impl Hasher {
    pub fn hash(&mut self, bearer: &str) -> [u8; 32] {
        match &self.0 {
            Some((key, hash)) if constant_time_eq(key.as_bytes(), bearer.as_bytes()) => *hash,
            _ if is_jwt(bearer) => hash(bearer),
            _ => self.0.insert((bearer.into(), hash(bearer))).1,
        }
    }
}

/// No key has a dot.
pub(crate) fn is_jwt(bearer: &str) -> bool {
    bearer.contains('.')
}

impl Keys {
    /// It keeps what the `earlier` ones have learnt of JWTs.
    pub fn new(map: &Arc<Map>, earlier: Option<&Keys>) -> Keys {
        let (mut apps, mut verifiers) = (Table::default(), Table::default());
        for (name, app) in &map.apps {
            for key in &app.keys {
                apps.insert(key.hash, (name.clone(), false));
                apps.insert(hash(&internal_key(map, &key.hash)), (name.clone(), true));
            }
            verifiers.extend(app.auth.as_ref().map(|auth| (name.clone(), Verifier::new(auth))));
        }
        let verdicts = earlier.map(|keys| keys.verdicts.clone()).unwrap_or_default();
        Keys { map: Some(map.clone()), apps, verifiers, verdicts, sites: Sites::new(map) }
    }

    /// Those of a cluster whose only key is its app's name.
    #[cfg(test)]
    pub fn of_one_app(app: &str) -> Keys {
        Keys { apps: [(hash(app), (app.into(), false))].into_iter().collect(), ..Keys::default() }
    }

    pub fn map_version(&self) -> u64 {
        self.map.as_ref().map_or(0, |map| map.version)
    }

    /// Does the slow part of [`Keys::identify`] in advance, for JWTs that are each given as a hash, an app and a bearer.
    pub fn prepare(&self, mut jwts: Vec<([u8; 32], (&str, &str))>) {
        self.verdicts.prefetch(&mut jwts);
        for (hash, (app, bearer)) in jwts {
            _ = self.identify(app, None, bearer, hash);
        }
    }

    /// Checks the `bearer` of a call to `app`, whose [`hash`] is given. A JWT's dates are left for [`Credential::caller`].
    /// A call that has no bearer passes if anyone may call its `function`, or some function if it names none.
    pub fn identify(
        &self,
        app: &str,
        function: Option<&str>,
        bearer: &str,
        hash: [u8; 32],
    ) -> Result<Credential<'_>, Problem> {
        if let Some((app, is_internal)) = self.apps.get(&hash) {
            Ok(Credential::Key { app, is_internal: *is_internal })
        } else if is_jwt(bearer) {
            let verifier = self.verifiers.get(app).ok_or(BadJwt::NoIssuer)?;
            self.verdicts.verify(verifier, bearer, hash).map(Credential::Jwt).map_err(|why| {
                let auth = self.map.as_ref().and_then(|map| map.apps.get(app)?.auth.as_ref());
                if auth.is_some_and(Auth::is_stale) { Problem::IssuerUnreachable } else { why.into() }
            })
        } else if bearer.is_empty() && self.is_open(app, function) {
            Ok(Credential::None)
        } else {
            Err(Problem::Unauthorized)
        }
    }

    fn is_open(&self, app: &str, function: Option<&str>) -> bool {
        let Some(name) = function else {
            let app = self.map.as_ref().and_then(|map| map.apps.get(app));
            return app
                .is_some_and(|app| app.manifest.functions.values().any(|it| it.access == Access::Anyone));
        };
        matches!(self.access(app, name), Some(Access::Anyone | Access::Unchecked))
    }

    /// Whether a request that has been routed to this `function`, perhaps by another map, would be routed alike by this one.
    pub fn still_lead_to(&self, route: Routed<&str>, app: &str, function: &str) -> bool {
        let Routed { host, method, path, map_version, is_unchecked, sent } = route;
        let is_same = |found: Found| (found.app.as_str(), found.function.as_str()) == (app, function);
        map_version == self.map_version()
            || (self
                .sites
                .find(host, method, path, sent.is_some())
                .is_some_and(|found| found.is_ok_and(is_same))
                && self.is_unchecked(app, function) == is_unchecked)
    }

    /// Whether a route leaves `Authorization` to its own code.
    pub fn is_unchecked(&self, app: &str, route: &str) -> bool {
        self.access(app, route) == Some(Access::Unchecked)
    }

    /// That of a function, or of a mutation that has been retired.
    fn access(&self, app: &str, name: &str) -> Option<Access> {
        let app = self.map.as_ref()?.apps.get(app)?;
        app.manifest.functions.get(name).map(|it| it.access).or(app
            .retired
            .mutations
            .get(name)
            .map(|it| it.access))
    }
}

/// Whom a request's credential and `Hence-User` name, as [`Caller::scope`] spells that. Nothing is checked, so no map changes it.
pub(crate) fn claimed_scope(bearer: &str, user: Option<&str>) -> Option<String> {
    match bearer.split_once('_') {
        Some(("hk" | "hi", _)) => user.map(String::from),
        _ => Some(hence_jwt::claimed_subject(bearer).unwrap_or_default()),
    }
}

impl Credential<'_> {
    /// Whether it may call a function with this `access`. `names_user` is whether the call has `Hence-User`.
    pub fn check_access(&self, access: Access, names_user: bool) -> Result<(), Problem> {
        match self {
            Credential::None if names_user => Err(Problem::Unauthorized),
            Credential::None => check_caller(access, true, false),
            Credential::Key { is_internal: true, .. } => Ok(()),
            Credential::Key { .. } => check_caller(access, false, names_user),
            Credential::Jwt(_) if names_user && access != Access::Internal => {
                Err(Problem::Forbidden("only the app's key may send Hence-User"))
            }
            Credential::Jwt(_) => check_caller(access, true, true),
        }
    }

    /// On whose behalf a call runs that comes at this `date`, with `named` as its `Hence-User`.
    pub fn caller(&self, named: Option<&str>, date: Time) -> Result<Caller, Problem> {
        match self {
            Credential::None => Ok(Caller { user: None, is_end_user: true }),
            Credential::Key { .. } => {
                const BAD_ID: Problem = Problem::BadRequest("Hence-User must be an id of 1 to 1,024 bytes");
                let user = named.map(|id| User::new(id, "{}").ok_or(BAD_ID)).transpose()?;
                Ok(Caller { user, is_end_user: false })
            }
            // With no date, every token that ever expired would pass.
            Credential::Jwt(_) if date == Time::ZERO => Err(Problem::Starting),
            Credential::Jwt(verified) => {
                Ok(Caller { user: Some(verified.user_at(date)?), is_end_user: true })
            }
        }
    }
}

/// Fails unless a function with this `access` is open to a caller whose key, if it has one, is not [internal](internal_key).
pub fn check_caller(access: Access, is_end_user: bool, has_user: bool) -> Result<(), Problem> {
    match access {
        Access::Anyone | Access::Unchecked => Ok(()),
        _ if is_end_user && !has_user => Err(Problem::Unauthorized),
        Access::Internal => Err(Problem::NoSuchFunction),
        Access::User if !has_user => {
            Err(Problem::Forbidden("this function is for users: send a user's JWT, or add `Hence-User: ID`"))
        }
        Access::Key if is_end_user => Err(Problem::Forbidden(
            "this function needs the app's key: its `access` does not let users call it",
        )),
        Access::User | Access::Key => Ok(()),
    }
}

/// Whether a request that was let in under one `access` lacks what the other needs: a checked caller, or the credential as it was sent.
pub fn checks_otherwise(was: Access, is: Access) -> bool {
    (was == Access::Unchecked) != (is == Access::Unchecked)
}

/// Whether a bearer that has passed is an [internal key](internal_key).
pub fn is_internal(bearer: &str) -> bool {
    bearer.starts_with("hi_") && !is_jwt(bearer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_bearer_is_taken_for_the_one_before() {
        let mut hasher = Hasher::default();
        for bearer in ["", "hk_a", "hk_a", "hk_b", "hk_", "a.b.c", "hk_", "a.b.d", "", "hk_a"] {
            assert_eq!(hasher.hash(bearer), hash(bearer), "{bearer}");
        }
    }
}
