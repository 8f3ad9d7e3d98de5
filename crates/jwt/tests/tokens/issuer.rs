//! Signs tokens for tests.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use ring::signature::{Ed25519KeyPair, KeyPair};
use serde_json::{Value, json};

/// An Ed25519 key, whose `kid` is its number.
#[derive(Clone, Copy)]
pub struct SigningKey(pub u8);

impl SigningKey {
    fn pair(self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&[self.0; 32]).unwrap()
    }

    pub fn jwk(self) -> Value {
        json!({ "kty": "OKP", "crv": "Ed25519", "kid": self.0.to_string(), "x": BASE64.encode(self.pair().public_key()) })
    }

    /// A token from "issuer" for "audience" that is good until 2100, with these `changes`. A null removes a claim.
    pub fn token(self, user: &str, changes: Value) -> String {
        self.token_with_header(json!({ "alg": "EdDSA", "kid": self.0.to_string() }), user, changes)
    }

    pub fn token_with_header(self, header: Value, user: &str, mut changes: Value) -> String {
        let mut claims = json!({ "iss": "issuer", "aud": "audience", "sub": user, "exp": 4_102_444_800u64 });
        let fields = claims.as_object_mut().unwrap();
        fields.append(changes.as_object_mut().unwrap());
        fields.retain(|_, value| !value.is_null());
        self.sign(&header.to_string(), &claims.to_string())
    }

    pub fn sign(self, header: &str, claims: &str) -> String {
        let signed = [header, claims].map(|part| BASE64.encode(part)).join(".");
        format!("{signed}.{}", BASE64.encode(self.pair().sign(signed.as_bytes())))
    }
}

pub fn key_set(keys: &[SigningKey]) -> String {
    json!({ "keys": Vec::from_iter(keys.iter().map(|key| key.jwk())) }).to_string()
}
