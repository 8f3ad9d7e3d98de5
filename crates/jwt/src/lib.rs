//! Users' JSON Web Tokens ([RFC 7519](https://www.rfc-editor.org/rfc/rfc7519)).
//!
//! [`read_key_set`] takes an issuer's public keys from its JWKS, and a [`Verifier`] checks tokens against them. A
//! signature costs more than all the rest of a call's way through a gateway, so [`Verdicts`] remembers each token.

mod good_tokens;
mod key_set;
mod signatures;
mod verdicts;
mod verifier;

pub use key_set::{BadKeySet, algorithm_name, read_key_set};
pub use verdicts::{TokenHash, Verdicts, hash};
pub use verifier::{BadJwt, Verified, Verifier, claimed_subject};
