//! Who may call an app's functions, and what the app keeps from them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use hence_lattice::{Json, Text};
use serde::{Deserialize, Serialize};

/// Who may call a function through a gateway. Any function of the app may call it, whatever this says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// Whoever has one of the app's keys.
    #[default]
    Key,
    /// A user with a JWT, or a key that acts for one.
    User,
    Anyone,
    /// Only an operator.
    Internal,
    /// A route's default: anyone may call it, and only its own code reads `Authorization`.
    Unchecked,
}

/// Whose JWTs an app takes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Auth {
    pub issuer: String,
    pub audience: String,
    pub keys: Vec<PublicKey>,
    /// Where the keys are fetched again. `None` if they came from a file.
    pub url: Option<String>,
    /// Differs after every change, and every `hence auth`, so that no fetch from before one counts after it.
    #[serde(default)]
    pub revision: u64,
    /// For at least so long, no controller has been able to read the URL.
    #[serde(default)]
    pub unread_s: u64,
    /// Once that is this long the keys are dropped, as the issuer may have withdrawn them.
    #[serde(default = "ten_minutes_s")]
    pub stale_after_s: u64,
}

fn ten_minutes_s() -> u64 {
    600
}

impl Auth {
    /// Whether its keys have been dropped, as their URL has been unreadable for too long.
    pub fn is_stale(&self) -> bool {
        self.keys.is_empty() && self.unread_s > 0
    }

    /// With keys that are not fetched again.
    pub fn new(issuer: String, audience: String, keys: Vec<PublicKey>) -> Auth {
        Auth { issuer, audience, keys, url: None, revision: 0, unread_s: 0, stale_after_s: ten_minutes_s() }
    }
}

/// One of an issuer's keys.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublicKey {
    /// Its `kid`.
    pub id: Option<String>,
    pub parameters: KeyParameters,
}

/// In base64url, under the names that RFC 7518 and RFC 8037 give them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum KeyParameters {
    Rsa { n: String, e: String },
    P256 { x: String, y: String },
    Ed25519 { x: String },
}

/// On whose behalf a request runs. The default is the app itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Caller {
    pub user: Option<Arc<User>>,
    /// It has shown none of the app's keys, so it is not trusted with errors' messages.
    pub is_end_user: bool,
}

impl Caller {
    /// Names those who share idempotency keys and a place in queues: a user's id, or the empty string for all who have
    /// no credential. It is `None` for the app itself.
    pub fn scope(&self) -> Option<&str> {
        self.user.as_ref().map(|user| user.id.as_str()).or(self.is_end_user.then_some(""))
    }
}

/// What a function sees as `ctx.user`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct User {
    /// Never empty, and short enough to be a key's id.
    pub id: Text,
    /// An object.
    pub claims: Json,
}

impl User {
    /// `None` if no user can have that id.
    pub fn new(id: &str, claims: &str) -> Option<Arc<User>> {
        let is_valid = (1..=hence_lattice::MAX_NAME_BYTES).contains(&id.len());
        is_valid.then(|| Arc::new(User { id: id.into(), claims: claims.into() }))
    }
}

/// An app's secrets, by name.
pub type Secrets = BTreeMap<Text, Secret>;

/// Where an app may send requests, as in `https://example.com:8443`.
pub type Origins = BTreeSet<Text>;

/// What an operator has given an app's functions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Environment {
    pub secrets: Secrets,
    pub origins: Origins,
}

/// A keyed hash of an app's [`Environment`]. Requests carry this, and an executor asks once for what it stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SecretsId(pub u128);

/// Text that cannot be printed by mistake.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Secret(String);

impl Secret {
    pub const MAX_BYTES: usize = 16 << 10;

    pub fn new(text: String) -> Secret {
        Secret(text)
    }

    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("[secret]")
    }
}
