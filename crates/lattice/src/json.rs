use std::fmt;
use std::ops::Deref;

use serde::{Deserialize, Deserializer, Serialize, de};
use smol_str::SmolStr;

/// JSON text, cheap to clone. Only the function runtime looks inside.
///
/// Up to 23 bytes are held in place, so a feed of ids is one block of memory and not one for each.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
pub struct Json(SmolStr);

impl Json {
    /// How deeply well-formed JSON nests.
    pub fn depth(text: &str) -> usize {
        let (mut bytes, mut quoted, mut depth, mut deepest) = (text.bytes(), false, 0, 0);
        while let Some(byte) = bytes.next() {
            match byte {
                b'\\' => _ = bytes.next(),
                b'"' => quoted = !quoted,
                b'[' | b'{' if !quoted => (depth, deepest) = (depth + 1, deepest.max(depth + 1)),
                b']' | b'}' if !quoted => depth -= 1,
                _ => {}
            }
        }
        deepest
    }
}

impl From<&str> for Json {
    fn from(text: &str) -> Json {
        Json(text.into())
    }
}

impl Deref for Json {
    type Target = str;
    #[inline]
    fn deref(&self) -> &str {
        &self.0
    }
}

// The derived form would allocate a `String` first.
impl<'de> Deserialize<'de> for Json {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Json, D::Error> {
        struct Visitor;
        impl de::Visitor<'_> for Visitor {
            type Value = Json;
            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("JSON text")
            }
            fn visit_str<E>(self, text: &str) -> Result<Json, E> {
                Ok(text.into())
            }
            fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<Json, E> {
                simdutf8::basic::from_utf8(bytes).map(Json::from).map_err(E::custom)
            }
        }
        // Postcard spells bytes as it does text, which it would check at a fraction of this speed.
        match deserializer.is_human_readable() {
            true => deserializer.deserialize_str(Visitor),
            false => deserializer.deserialize_bytes(Visitor),
        }
    }
}
