//! Reads a JSON Web Key Set ([RFC 7517](https://www.rfc-editor.org/rfc/rfc7517)).

use hence_wire::auth::{KeyParameters, PublicKey};
use jsonwebtoken::jwk::{AlgorithmParameters, EllipticCurve, Jwk, KeyAlgorithm, PublicKeyUse};
use jsonwebtoken::{Algorithm, DecodingKey, DecodingKeyKind};
use serde_json::Value;

use crate::signatures::without_leading_zeros;

const MAX_KEYS: usize = 64;

#[derive(Debug, thiserror::Error)]
pub enum BadKeySet {
    /// It does not quote the text, which may be a private key.
    #[error(r#"it is not a JWKS, which is JSON in UTF-8 of the form {{"keys": [...]}}: see line {0}"#)]
    Malformed(usize),
    #[error("it has more than {MAX_KEYS} keys")]
    TooManyKeys,
}

/// Returns the public part of each key that can verify a token, in order. As the RFC asks, any other key is skipped.
pub fn read_key_set(json: &[u8]) -> Result<Vec<PublicKey>, BadKeySet> {
    #[derive(serde::Deserialize)]
    struct KeySet {
        keys: Vec<Value>,
    }
    let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json);
    let set: KeySet = serde_json::from_slice(json).map_err(|error| BadKeySet::Malformed(error.line()))?;
    let mut keys = Vec::from_iter(set.keys.into_iter().filter_map(public_key));
    keys.sort();
    keys.dedup();
    if keys.len() <= MAX_KEYS { Ok(keys) } else { Err(BadKeySet::TooManyKeys) }
}

fn public_key(jwk: Value) -> Option<PublicKey> {
    let Jwk { common, algorithm } = serde_json::from_value(jwk).ok()?;
    let is_for = |wanted| common.key_algorithm.is_none_or(|stated| stated == wanted);
    // RFC 7518 forbids padding, but some issuers have it.
    let bare = |number: String| number.trim_end_matches('=').to_owned();
    let parameters = match algorithm {
        AlgorithmParameters::RSA(key) if is_for(KeyAlgorithm::RS256) => {
            KeyParameters::Rsa { n: bare(key.n), e: bare(key.e) }
        }
        AlgorithmParameters::EllipticCurve(key)
            if key.curve == EllipticCurve::P256 && is_for(KeyAlgorithm::ES256) =>
        {
            KeyParameters::P256 { x: bare(key.x), y: bare(key.y) }
        }
        // Its `alg` is "EdDSA" or "Ed25519", by the age of what wrote it, and the curve has no other use.
        AlgorithmParameters::OctetKeyPair(key) if key.curve == EllipticCurve::Ed25519 => {
            KeyParameters::Ed25519 { x: bare(key.x) }
        }
        _ => return None,
    };
    let signs = common.public_key_use.is_none_or(|purpose| purpose == PublicKeyUse::Signature);
    (signs && decoding_key(&parameters).is_some()).then_some(PublicKey { id: common.key_id, parameters })
}

/// The only algorithm that a key is used with, whatever a token says.
pub(crate) fn algorithm(parameters: &KeyParameters) -> Algorithm {
    match parameters {
        KeyParameters::Rsa { .. } => Algorithm::RS256,
        KeyParameters::P256 { .. } => Algorithm::ES256,
        KeyParameters::Ed25519 { .. } => Algorithm::EdDSA,
    }
}

/// The `alg` of the tokens that a key verifies.
pub fn algorithm_name(key: &PublicKey) -> String {
    format!("{:?}", algorithm(&key.parameters))
}

/// `None` if the parameters are not base64url, or of a wrong size.
pub(crate) fn decoding_key(parameters: &KeyParameters) -> Option<DecodingKey> {
    let (key, sizes) = match parameters {
        KeyParameters::Rsa { n, e } => (DecodingKey::from_rsa_components(n, e), 256..=1024),
        KeyParameters::P256 { x, y } => (DecodingKey::from_ec_components(x, y), 65..=65),
        KeyParameters::Ed25519 { x } => (DecodingKey::from_ed_components(x), 32..=32),
    };
    key.ok().filter(|key| match key.kind() {
        DecodingKeyKind::RsaModulusExponent { n, .. } => sizes.contains(&without_leading_zeros(n).len()),
        DecodingKeyKind::SecretOrDer(point) => sizes.contains(&point.len()),
    })
}
