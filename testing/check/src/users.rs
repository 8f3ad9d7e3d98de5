//! What is recorded of end users: which JWTs were taken, and whose outcomes they got. The functions are in `app/witness/users.ts`.

#[path = "../../../crates/jwt/tests/tokens/issuer.rs"]
mod issuer;

pub use issuer::{SigningKey, key_set};
use serde::{Deserialize, Serialize};

use crate::history::Micros;

/// The app always trusts this key, and beside it one of the others at a time.
pub const STEADY_KEY: u8 = 0;
pub const ROTATING_KEYS: u8 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum UserEvent {
    /// `hence auth`, which has `succeeded` at that time or not at all.
    Rotation { key: u8, began: Micros, succeeded: Option<Micros> },
    /// A final answer to a call with a JWT for `user`.
    Visit { jwt: Jwt, user: String, sent: Micros, ended: Micros, status: u16, body: String },
    /// One of several callers who used one idempotency key at once. Each outcome names its user and its run.
    SharedKey { user: String, outcomes: [(String, String); 3], times_applied: i64 },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Jwt {
    SignedWith(u8),
    Expired,
    ForAnotherApp,
    /// It has the signature of a good one.
    Forged,
}
