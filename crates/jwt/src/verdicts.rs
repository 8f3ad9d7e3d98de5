//! Remembers tokens by their hashes.
//!
//! Invariant: a remembered verdict is used only if the verifier at hand would give it too. Each names what it rests on,
//! so nothing has to be forgotten when keys change, and a rotation costs nothing for the tokens whose key stays.

use std::sync::{RwLock, RwLockReadGuard};

use quick_cache::sync::Cache;
use ring::digest::{SHA256, digest};

use crate::good_tokens::GoodTokens;
use crate::verifier::Fingerprint;
use crate::{BadJwt, Verified, Verifier};

/// They are kept apart, so that forged tokens push no user's out.
const MAX_BAD_TOKENS: usize = 16_384;

pub type TokenHash = [u8; 32];

/// SHA-256, which processors have instructions for. On so little text BLAKE3 is slower.
pub fn hash(token: &str) -> TokenHash {
    digest(&SHA256, token.as_bytes()).as_ref().as_chunks().0[0]
}

/// One serves all of a gateway's apps and threads.
pub struct Verdicts {
    good: RwLock<GoodTokens>,
    bad: Cache<(TokenHash, Fingerprint), BadJwt>,
}

impl Default for Verdicts {
    fn default() -> Verdicts {
        Verdicts { good: RwLock::default(), bad: Cache::new(MAX_BAD_TOKENS) }
    }
}

impl Verdicts {
    fn good(&self) -> RwLockReadGuard<'_, GoodTokens> {
        self.good.read().expect("a panic ends the process")
    }

    /// Makes some tokens ready for a [`Verdicts::verify`] that follows soon, and keeps only those that seem to be new.
    /// Taken together, their waits for memory overlap.
    pub fn prefetch<T>(&self, tokens: &mut Vec<(TokenHash, T)>) {
        let good = self.good();
        tokens.retain(|(hash, _)| !good.prefetch(hash));
    }

    /// Checks all but the dates of a token, whose [`hash`] is given.
    pub fn verify(&self, verifier: &Verifier, token: &str, hash: TokenHash) -> Result<Verified, BadJwt> {
        let holds = |verified: &Verified| verifier.agrees_with(verified);
        if let Some(verified) = self.good().get_newer(&hash).filter(holds) {
            return Ok(verified);
        }
        if let Some(why) = self.bad.get(&(hash, verifier.fingerprint)) {
            return Err(why);
        }
        let older = self.good().get_older(&hash).filter(holds);
        let verdict = older.map_or_else(|| verifier.verify(token), Ok);
        match &verdict {
            Ok(verified) => self.good.write().expect("a panic ends the process").insert(&hash, verified),
            Err(why) => self.bad.insert((hash, verifier.fingerprint), *why),
        }
        verdict
    }
}
