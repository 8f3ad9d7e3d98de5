//! Posts that vouch for themselves.
//!
//! A text is `NONCE FILLER`. The filler is the stretch of a fixed corpus that a hash of the nonce,
//! the author, the parent's id and the length picks. So whoever is shown a post can tell that it is
//! whole and has the right author and parent, without having heard of it. The nonce is unique to
//! one request, so two ids with one nonce are a request that was applied twice.

use std::sync::LazyLock;

use fastrand::Rng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::population::normal;

/// The run in the nonces of loaded posts. No real run has it.
pub const LOADED: u16 = 0;
const NONCE_DIGITS: usize = 16;
const MIN_FILLER: usize = 12;
const MAX_FILLER: usize = 1 << 20;
const STARTS: usize = 1 << 16;
/// Ends one post in eight, because escapes and wide characters take other paths through JSON.
const FLOURISH: &str = " \"ça\" 🌙";

static CORPUS: LazyLock<String> = LazyLock::new(|| {
    let mut rng = Rng::with_seed(0);
    (0..STARTS + MAX_FILLER).map(|_| if rng.u8(..6) == 0 { ' ' } else { rng.lowercase() }).collect()
});

/// Names the request that wrote a post. The top bits name the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Nonce(u64);

impl Nonce {
    pub fn new(run: u16, random: u64) -> Nonce {
        Nonce(u64::from(run) << 48 | random >> 16)
    }

    pub fn run(self) -> u16 {
        (self.0 >> 48) as u16
    }

    /// The inverse of [`Nonce::new`], but for the lowest 16 bits, which a nonce has no room for.
    pub fn random(self) -> u64 {
        self.0 << 16
    }

    /// What a text claims, unchecked.
    pub fn of(text: &str) -> Option<Nonce> {
        u64::from_str_radix(text.get(..NONCE_DIGITS)?, 16).ok().map(Nonce)
    }

    fn ending(self) -> &'static str {
        if self.0.is_multiple_of(8) { FLOURISH } else { "" }
    }
}

/// The text of a post, log-normal in length. `parent` is empty unless it is a reply.
pub fn compose(nonce: Nonce, author: &str, parent: &str, median_bytes: u32) -> String {
    let length = f64::from(median_bytes) * (normal(&mut Rng::with_seed(nonce.0)) * 0.5).exp();
    let length = (length as usize).saturating_sub(NONCE_DIGITS + 1).clamp(MIN_FILLER, MAX_FILLER);
    format!("{:016x} {}{}", nonce.0, filler(nonce, author, parent, length), nonce.ending())
}

/// The nonce, if this is exactly what [`compose`] made for this author and parent.
pub fn verify(text: &str, author: &str, parent: &str) -> Option<Nonce> {
    let nonce = Nonce::of(text)?;
    let found = text[NONCE_DIGITS..].strip_prefix(' ')?.strip_suffix(nonce.ending())?;
    let plausible = (MIN_FILLER..=MAX_FILLER).contains(&found.len());
    (plausible && found == filler(nonce, author, parent, found.len())).then_some(nonce)
}

fn filler(nonce: Nonce, author: &str, parent: &str, length: usize) -> &'static str {
    let hash = xxh3_64_with_seed(author.as_bytes(), nonce.0 ^ length as u64);
    let start = xxh3_64_with_seed(parent.as_bytes(), hash) as usize % STARTS;
    &CORPUS[start..start + length]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_fits_only_its_own_author_parent_and_length() {
        for serial in 0..64 {
            let nonce = Nonce::new(7, serial << 16);
            let text = compose(nonce, "ann", "p1", 120);
            assert_eq!(verify(&text, "ann", "p1"), Some(nonce));
            assert_eq!(verify(&text, "bob", "p1"), None);
            assert_eq!(verify(&text, "ann", ""), None);
            assert_eq!(verify(&text[..text.floor_char_boundary(text.len() - 1)], "ann", "p1"), None);
        }
    }
}
