//! How the entries of an ordered feed compare, which is as `mergeNewest` ranks them with no `by`.

use std::cmp::Ordering;

/// Compares two entries, given as JSON. Strings are above numbers, and anything else is below both. Strings compare by
/// their UTF-8 bytes, numbers by value, and the rest by their JSON. Only identical entries are equal.
#[inline]
pub fn compare(a: &[u8], b: &[u8]) -> Ordering {
    if let ([b'"', a @ .., b'"'], [b'"', b @ .., b'"']) = (a, b) {
        // Up to its first escape, a string is its own JSON.
        let at = a.iter().zip(b).position(|(a, b)| a != b || *a == b'\\').unwrap_or(a.len().min(b.len()));
        if a.get(at) != Some(&b'\\') && b.get(at) != Some(&b'\\') {
            return a.get(at).cmp(&b.get(at));
        }
    }
    Rank::of(a).cmp(&Rank::of(b)).then_with(|| a.cmp(b))
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Other,
    /// Its bits, changed so that they sort as the numbers do.
    Number(u64),
    Text(String),
}

impl Rank {
    fn of(json: &[u8]) -> Rank {
        let text = |json| str::from_utf8(json).unwrap_or_default();
        match json {
            [b'"', inside @ .., b'"'] => Rank::Text(unescape(text(inside))),
            [b'-' | b'0'..=b'9', ..] => {
                text(json).parse().map_or(Rank::Other, |it| Rank::Number(sortable(it)))
            }
            _ => Rank::Other,
        }
    }
}

/// Bits that sort as the numbers do.
#[inline]
pub fn sortable(number: f64) -> u64 {
    if number.is_sign_negative() { !number.to_bits() } else { number.to_bits() | 1 << 63 }
}

/// The text that a string is ranked by, given what stands between its quotes. Functions may write half of a surrogate
/// pair, which `serde_json` refuses as a `String` but gives as bytes.
pub fn unescape(inside: &str) -> String {
    struct Lossy;
    impl serde::de::Visitor<'_> for Lossy {
        type Value = String;
        fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            f.write_str("a string")
        }
        fn visit_bytes<E>(self, bytes: &[u8]) -> Result<String, E> {
            Ok(String::from_utf8_lossy(bytes).into_owned())
        }
    }
    let json = format!("\"{inside}\"");
    serde::Deserializer::deserialize_bytes(&mut serde_json::Deserializer::from_str(&json), Lossy)
        .unwrap_or_default()
}

#[cfg(test)]
mod tests {
    #[test]
    fn entries_rank_by_class_and_then_by_value() {
        let rising = [
            "[1]",
            "null",
            "true",
            r#"{"a":1}"#,
            "-10",
            "-2",
            "0",
            "2",
            "10",
            "1e+21",
            r#""""#,
            r#""\n""#,
            r#""a""#,
            r#""a\u0000""#,
            r#""a b""#,
            r#""a\"""#,
            r##""a#""##,
            r#""a\\""#,
            r#""a\\b""#,
            r#""ab""#,
            r#""é""#,
            r#""\ud800""#,
            r#""\ud801""#,
            r#""😀""#,
        ];
        for (i, a) in rising.iter().enumerate() {
            for (j, b) in rising.iter().enumerate() {
                assert_eq!(super::compare(a.as_bytes(), b.as_bytes()), i.cmp(&j), "{a} {b}");
            }
        }
    }
}
