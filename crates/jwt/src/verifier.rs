//! Checks a token against one app's issuer, audience and keys.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use hence_causal::Time;
use hence_wire::auth::{Auth, User};
use jsonwebtoken::{Algorithm, DecodingKey};
use serde::de::DeserializeOwned;
use serde_json::Value;
use serde_json::value::RawValue;

use crate::key_set::{algorithm, decoding_key};

const MAX_TOKEN_BYTES: usize = 16 << 10;
/// A token is often used the moment that it is made, by an issuer whose clock may be a little ahead.
const NOT_BEFORE_LEEWAY: Duration = Duration::from_secs(1);

/// Why a token is refused, in words for whoever sent it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadJwt {
    #[error("it is not a JWT of at most 16 KiB, signed with RS256, ES256 or EdDSA")]
    Malformed,
    #[error("the app takes no JWTs: see `hence auth`")]
    NoIssuer,
    #[error("the app has no public key with its `kid` and `alg`")]
    UnknownKey,
    #[error("its signature is wrong")]
    Signature,
    #[error("its issuer (`iss`) is not the app's")]
    Issuer,
    #[error("its audience (`aud`) is not the app's")]
    Audience,
    #[error("its subject (`sub`) must be a string of 1 to 1,024 bytes")]
    Subject,
    #[error("it must have an `exp`, and that and any `nbf` must be numbers")]
    Undated,
    #[error("it has expired (`exp`)")]
    Expired,
    #[error("it is not valid yet (`nbf`)")]
    Early,
}

/// `jsonwebtoken` cannot read a header with RFC 9864's name for EdDSA.
#[derive(serde::Deserialize)]
struct Header {
    alg: String,
    kid: Option<String>,
    /// Extensions that must be understood. None is.
    crit: Option<Value>,
}

fn decode<T: DeserializeOwned>(part: &str) -> Result<T, BadJwt> {
    let json = BASE64_URL_SAFE_NO_PAD.decode(part).map_err(|_| BadJwt::Malformed)?;
    serde_json::from_slice(&json).map_err(|_| BadJwt::Malformed)
}

/// Two ids that are no valid Unicode must not become one, so such an id counts as none.
fn subject(claims: &RawValue) -> Option<String> {
    let all: BTreeMap<String, &RawValue> = serde_json::from_str(claims.get()).ok()?;
    serde_json::from_str(all.get("sub")?.get()).ok()
}

/// Whose a token says that it is. Nothing of it is checked.
pub fn claimed_subject(token: &str) -> Option<String> {
    subject(&decode::<Box<RawValue>>(token.split('.').nth(1)?).ok()?)
}

/// Replaces what is no valid Unicode, as in a name that was cut in the middle of an emoji.
fn lossy(json: &RawValue, depth: u8) -> Option<Value> {
    const MAX_DEPTH: u8 = 8;
    let (text, inner) = (json.get(), |part| lossy(part, depth + 1));
    serde_json::from_str(text).ok().or_else(|| {
        match text.as_bytes().first().filter(|_| depth < MAX_DEPTH)? {
            b'[' => serde_json::from_str::<Vec<&RawValue>>(text).ok()?.into_iter().map(inner).collect(),
            b'{' => {
                let fields = serde_json::from_str::<BTreeMap<String, &RawValue>>(text).ok()?;
                fields.into_iter().map(|(name, value)| Some((name, inner(value)?))).collect()
            }
            _ => Some(
                String::from_utf8_lossy(&serde_json::from_str::<serde_bytes::ByteBuf>(text).ok()?).into(),
            ),
        }
    })
}

/// Whether a claim is that text, or a list that has it.
fn names(claim: &Value, wanted: &str) -> bool {
    claim == wanted || claim.as_array().is_some_and(|all| all.iter().any(|one| one == wanted))
}

/// A hash of all that a verdict depends on, besides the token.
pub(crate) type Fingerprint = [u8; 16];

fn fingerprint(grounds: &impl serde::Serialize) -> Fingerprint {
    blake3::hash(&serde_json::to_vec(grounds).expect("it is plain data")).as_bytes().as_chunks().0[0]
}

/// A token that is good for as long as its dates say.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub struct Verified {
    pub(crate) user: Arc<User>,
    /// That of the key which verified it.
    pub(crate) key: Fingerprint,
    not_before: Time,
    expires: Time,
}

impl Verified {
    /// The first date at which it is no good.
    pub fn expires(&self) -> Time {
        self.expires
    }

    /// Its user, if it is valid at that date.
    pub fn user_at(&self, date: Time) -> Result<Arc<User>, BadJwt> {
        if date >= self.expires {
            Err(BadJwt::Expired)
        } else if date + NOT_BEFORE_LEEWAY < self.not_before {
            Err(BadJwt::Early)
        } else {
            Ok(self.user.clone())
        }
    }
}

struct Key {
    id: Option<String>,
    public: DecodingKey,
    algorithm: Algorithm,
    /// It covers the issuer and the audience too.
    fingerprint: Fingerprint,
}

/// An app's [`Auth`], ready for use.
pub struct Verifier {
    issuer: String,
    audience: String,
    keys: Vec<Key>,
    pub(crate) fingerprint: Fingerprint,
}

impl Verifier {
    pub fn new(auth: &Auth) -> Verifier {
        crate::signatures::install();
        let keys = auth.keys.iter().filter_map(|key| {
            let algorithm = algorithm(&key.parameters);
            let fingerprint = fingerprint(&(&auth.issuer, &auth.audience, key));
            Some(Key { id: key.id.clone(), public: decoding_key(&key.parameters)?, algorithm, fingerprint })
        });
        let (issuer, audience) = (auth.issuer.clone(), auth.audience.clone());
        Verifier { issuer, audience, keys: keys.collect(), fingerprint: fingerprint(auth) }
    }

    /// Whether it would verify a token that this or any other verifier has.
    pub(crate) fn agrees_with(&self, verified: &Verified) -> bool {
        self.keys.iter().any(|key| key.fingerprint == verified.key)
    }

    /// Checks all but the dates.
    pub(crate) fn verify(&self, token: &str) -> Result<Verified, BadJwt> {
        if token.len() > MAX_TOKEN_BYTES {
            return Err(BadJwt::Malformed);
        }
        let (message, signature) = token.rsplit_once('.').ok_or(BadJwt::Malformed)?;
        let (header, claims) = message.split_once('.').ok_or(BadJwt::Malformed)?;
        let Header { alg, kid, crit: None } = decode(header)? else { return Err(BadJwt::Malformed) };
        let algorithm =
            if alg == "Ed25519" { Algorithm::EdDSA } else { alg.parse().map_err(|_| BadJwt::Malformed)? };
        let fits =
            |key: &&Key| key.algorithm == algorithm && (key.id.is_none() || kid.is_none() || key.id == kid);
        let mut refusal = BadJwt::UnknownKey;
        for key in self.keys.iter().filter(fits) {
            match jsonwebtoken::crypto::verify(signature, message.as_bytes(), &key.public, key.algorithm) {
                Ok(true) => return self.check_claims(&decode::<Box<RawValue>>(claims)?, key),
                Ok(false) => refusal = BadJwt::Signature,
                Err(_) => return Err(BadJwt::Malformed),
            }
        }
        Err(refusal)
    }

    fn check_claims(&self, json: &RawValue, key: &Key) -> Result<Verified, BadJwt> {
        let claims = lossy(json, 0).ok_or(BadJwt::Malformed)?;
        if !names(&claims["iss"], &self.issuer) {
            return Err(BadJwt::Issuer);
        }
        if !names(&claims["aud"], &self.audience) {
            return Err(BadJwt::Audience);
        }
        let date =
            |claim: &Value| claim.as_f64().map(|seconds| Time((seconds * 1e6) as u64)).ok_or(BadJwt::Undated);
        let user = subject(json).and_then(|id| User::new(&id, &claims.to_string()));
        Ok(Verified {
            user: user.ok_or(BadJwt::Subject)?,
            key: key.fingerprint,
            not_before: claims.get("nbf").map_or(Ok(Time::ZERO), date)?,
            expires: date(&claims["exp"])?,
        })
    }
}
