//! What tells one request for a [route](crate::route) from another, beside its idempotency key.
//!
//! **All of it follows from what the client sent.** A deploy may give the same request another pattern, other parameters,
//! another guard or another `access`, and its retry must still find its receipt.

use hence_lattice::Text;
use serde::{Deserialize, Serialize};

use crate::salt::Salt;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RouteKey {
    /// Whom its credential names, as [`Caller::scope`](crate::auth::Caller::scope) would spell that. Anyone can claim this.
    pub sender: Option<Text>,
    /// Whether that credential is good, even if the route does not ask for one.
    pub is_verified: bool,
    /// A hash of its host, method, path, query and body.
    pub request: u128,
    /// A hash of its headers, but for those that only trace or frame it.
    pub headers: u128,
    /// The same without the values of [proxies' headers](crate::route::PROXY_HEADERS).
    pub own_headers: u128,
    /// The key that it has at level 1, if that is not the client's own.
    pub at_level_1: Option<(Text, Salt)>,
}
