//! Remembers tokens by their hashes.
//!
//! Invariant: a remembered verdict is used only if the verifier at hand would give it too. Each names what it rests on,
//! so nothing has to be forgotten when keys change, and a rotation costs nothing for the tokens whose key stays.

use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::verifier::Fingerprint;
use crate::{BadJwt, Verified, Verifier};

/// That is some 350,000 tokens with 200 bytes of claims. It is taken only as they come.
const MAX_BYTES: u64 = 128 << 20;
/// What a good token takes, besides its id and its claims.
const ENTRY_BYTES: usize = 176;
const USUAL_CLAIMS_BYTES: usize = 200;
/// They are kept apart, so that forged tokens push no user's out.
const MAX_BAD_TOKENS: usize = 16_384;

type Hash = [u8; 32];

#[derive(Clone)]
struct Bytes;

impl Weighter<Hash, Verified> for Bytes {
    fn weight(&self, _: &Hash, Verified { user, .. }: &Verified) -> u64 {
        (ENTRY_BYTES + user.id.len() + user.claims.len()) as u64
    }
}

/// One serves all of a gateway's apps and threads.
pub struct Verdicts {
    good: Cache<Hash, Verified, Bytes>,
    bad: Cache<(Hash, Fingerprint), BadJwt>,
}

impl Default for Verdicts {
    fn default() -> Verdicts {
        let count = MAX_BYTES as usize / (ENTRY_BYTES + USUAL_CLAIMS_BYTES);
        Verdicts { good: Cache::with_weighter(count, MAX_BYTES, Bytes), bad: Cache::new(MAX_BAD_TOKENS) }
    }
}

impl Verdicts {
    /// Checks all but a token's dates. `hash` is its BLAKE3.
    pub fn verify(&self, verifier: &Verifier, token: &str, hash: Hash) -> Result<Verified, BadJwt> {
        if let Some(verified) = self.good.get(&hash).filter(|verified| verifier.agrees_with(verified)) {
            return Ok(verified);
        }
        if let Some(why) = self.bad.get(&(hash, verifier.fingerprint)) {
            return Err(why);
        }
        let verdict = verifier.verify(token);
        match &verdict {
            Ok(verified) => self.good.insert(hash, verified.clone()),
            Err(why) => self.bad.insert((hash, verifier.fingerprint), *why),
        }
        verdict
    }
}
