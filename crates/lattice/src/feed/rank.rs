//! How the entries of an ordered feed compare, which is as `mergeNewest` ranks them with no `by`.

use std::cmp::Ordering;

/// Compares two entries, given as JSON. Strings are above numbers, and anything else is below both. Strings compare by
/// their UTF-8 bytes, numbers by value, and the rest by their JSON. Only identical entries are equal.
#[inline]
pub fn compare(a: &[u8], b: &[u8]) -> Ordering {
    if let ([b'"', a @ .., b'"'], [b'"', b @ .., b'"']) = (a, b) {
        // Up to its first escape, a string is its own JSON.
        let at = plain_prefix(a, b);
        if a.get(at) != Some(&b'\\') && b.get(at) != Some(&b'\\') {
            return a.get(at).cmp(&b.get(at));
        }
    }
    // Scores and times are mostly whole numbers, which a double holds exactly, and JSON gives no leading zeroes.
    let is_whole = |json: &[u8]| (1..=15).contains(&json.len()) && json.iter().all(u8::is_ascii_digit);
    if is_whole(a) && is_whole(b) {
        return (a.len(), a).cmp(&(b.len(), b));
    }
    Rank::of(a).cmp(&Rank::of(b)).then_with(|| a.cmp(b))
}

/// How many bytes two texts begin with that are alike, and no backslash.
#[inline]
fn plain_prefix(a: &[u8], b: &[u8]) -> usize {
    const ONES: u64 = u64::MAX / 0xff;
    let mut at = 0;
    for (a, b) in a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0) {
        let (a, b) = (u64::from_le_bytes(*a), u64::from_le_bytes(*b));
        // The lowest bit that this sets is in the first byte that was a backslash.
        let others = a ^ (ONES * u64::from(b'\\'));
        let stops = (a ^ b) | (others.wrapping_sub(ONES) & !others & (ONES << 7));
        if stops != 0 {
            return at + stops.trailing_zeros() as usize / 8;
        }
        at += 8;
    }
    at + a[at..].iter().zip(&b[at..]).take_while(|(a, b)| a == b && **a != b'\\').count()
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

/// The start of an entry's rank, as one integer. If two entries' leads differ, the entries compare as those do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lead(u128);

impl Lead {
    /// How much of an entry's JSON [`Lead::of_start`] needs.
    pub const JSON_BYTES: usize = 24;
    /// That of all that is neither a number nor a string.
    pub const LEAST: Lead = Lead(0);

    #[inline]
    pub fn from_bits(bits: u128) -> Lead {
        Lead(bits)
    }

    pub fn to_bits(self) -> u128 {
        self.0
    }

    #[inline]
    pub fn of_number(number: f64) -> Lead {
        Lead(1 << 126 | u128::from(sortable(number)) << 62)
    }

    #[inline]
    pub fn of_text(text: &[u8]) -> Lead {
        let padded = || std::array::from_fn(|at| text.get(at).copied().unwrap_or(0));
        Lead(2 << 126 | u128::from_be_bytes(text.first_chunk().copied().unwrap_or_else(padded)) >> 2)
    }

    /// That of an entry of this `length`, if the start of its JSON is enough to tell.
    #[inline]
    pub fn of_start(start: &[u8; Lead::JSON_BYTES], length: usize) -> Option<Lead> {
        match start[0] {
            b'"' => {
                let has_escape = start[1..=16].iter().fold(false, |has, &byte| has | (byte == b'\\'));
                (!has_escape).then(|| Some(Lead::of_text(&start[1..=length.checked_sub(2)?.min(16)])))?
            }
            b'-' | b'0'..=b'9' => {
                str::from_utf8(start.get(..length)?).ok()?.parse().ok().map(Lead::of_number)
            }
            _ => Some(Lead::LEAST),
        }
    }
}

/// Bits that sort as the numbers do.
#[inline]
fn sortable(number: f64) -> u64 {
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
    fn strings_rank_by_their_text_wherever_they_differ_or_have_an_escape() {
        let pieces = ["", "a", "]", "\\n", "\\\\", "\\u0061", "é"];
        let texts = (0..20).flat_map(|length| pieces.map(|piece| "a".repeat(length) + piece));
        let texts = Vec::from_iter(texts.flat_map(|text| [text.clone() + "bbbbbbbbb", text]));
        for (a, b) in texts.iter().flat_map(|a| texts.iter().map(move |b| (a, b))) {
            let [json_a, json_b] = [a, b].map(|text| format!("\"{text}\""));
            let expected = (super::unescape(a), &json_a).cmp(&(super::unescape(b), &json_b));
            assert_eq!(super::compare(json_a.as_bytes(), json_b.as_bytes()), expected, "{a} {b}");
        }
    }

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
        let lead = |json: &str| {
            super::Lead::of_start(
                &std::array::from_fn(|at| json.as_bytes().get(at).copied().unwrap_or(0)),
                json.len(),
            )
        };
        for (i, a) in rising.iter().enumerate() {
            for (j, b) in rising.iter().enumerate() {
                if let Some((a, b)) = lead(a).zip(lead(b)).filter(|(a, b)| a != b) {
                    assert_eq!(a.cmp(&b), i.cmp(&j));
                }
                assert_eq!(super::compare(a.as_bytes(), b.as_bytes()), i.cmp(&j), "{a} {b}");
            }
        }
    }
}
