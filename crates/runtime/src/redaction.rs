//! Strikes an app's secrets out of logs and errors.

use std::ops::Range;

use base64::prelude::{BASE64_STANDARD_NO_PAD, BASE64_URL_SAFE_NO_PAD, Engine};
use hence_lattice::Text;
use hence_wire::SecretTable;
use hence_wire::auth::Secrets;

use crate::json::escaped;

/// A shorter secret would be found in ordinary words, and be given away by where it was struck out.
const MIN_WHOLE_BYTES: usize = 4;
/// So would a shorter part of one, such as the scheme of a URL.
const MIN_PART_BYTES: usize = 12;
/// A shorter one that stands by itself, such as `1` or `on`, is in most texts.
const MIN_WORD_BYTES: usize = 3;

/// An app's secrets, indexed so that the work for a text hardly depends on their size.
#[derive(Default)]
pub struct Index {
    secrets: Secrets,
    wholes: Vec<(Text, String)>,
    parts: SecretTable<[u8; MIN_PART_BYTES], Text>,
}

impl Index {
    pub fn of(secrets: &Secrets) -> Index {
        let mut index = Index { secrets: secrets.clone(), ..Index::default() };
        let plain = secrets.iter().map(|(name, secret)| (name, secret.expose().trim()));
        for (name, plain) in plain.filter(|(_, plain)| plain.len() >= MIN_WHOLE_BYTES) {
            for spelling in spellings(plain) {
                let parts = spelling.as_bytes().windows(MIN_PART_BYTES).flat_map(<[u8]>::first_chunk);
                index.parts.extend(parts.map(|part| (*part, name.clone())));
                index.wholes.push((name.clone(), spelling));
            }
        }
        index
    }

    pub fn update(&mut self, secrets: &Secrets) -> &Index {
        if self.secrets != *secrets {
            *self = Index::of(secrets);
        }
        self
    }
}

/// For a log. Parts of a secret go too, as libraries and the engine cut their messages short.
pub fn redact(text: String, index: &Index) -> String {
    strike(text, index, true)
}

/// For the strings in JSON that a client gets. Parts stay, or a client that can have its words quoted could
/// guess a secret letter by letter.
pub fn redact_data(json: String, index: &Index) -> String {
    let (mut clean, mut rest) = (String::new(), json.as_str());
    while let Some(start) = rest.find('"') {
        // As bytes, a string parses even if it has half a surrogate pair.
        let mut values =
            serde_json::Deserializer::from_str(&rest[start..]).into_iter::<serde_bytes::ByteBuf>();
        let Some(Ok(bytes)) = values.next() else { return "null".into() };
        let (text, end) = (String::from_utf8_lossy(&bytes), start + values.byte_offset());
        match strike(text.to_string(), index, false) {
            struck if struck == text => clean += &rest[..end],
            struck => clean += &format!("{}\"{}\"", &rest[..start], escaped(&struck)),
        }
        rest = &rest[end..];
    }
    clean + rest
}

fn strike(text: String, index: &Index, with_parts: bool) -> String {
    if index.secrets.is_empty() {
        return text;
    }
    let (decoded, offsets) = percent_decoded(&text);
    let readings = [Reading::of(text.as_bytes(), None), Reading::of(&decoded, Some(&offsets))];
    let mut finds = Vec::new();
    for reading in &readings {
        for (name, spelling) in &index.wholes {
            finds.extend(reading.find(spelling.as_bytes()).map(|range| (range, name, false)));
        }
        for (at, part) in reading.bytes.windows(MIN_PART_BYTES).enumerate().take_while(|_| with_parts) {
            finds.extend(index.parts.get(part).map(|name| (reading.range(at, MIN_PART_BYTES), name, true)));
        }
    }
    for (name, secret) in &index.secrets {
        let plain = secret.expose().trim();
        if with_parts {
            let words = words_of(plain, &text).map(|range| (range.clone(), name, range.len() < plain.len()));
            finds.extend(words);
        }
        if plain.len() < MIN_WHOLE_BYTES {
            continue;
        }
        let is_part =
            |range: &Range<usize>| range.len() >= MIN_WHOLE_BYTES && plain.contains(&text[range.clone()]);
        finds.extend(
            quoted(&text).take_while(|_| with_parts).filter(is_part).map(|range| (range, name, true)),
        );
    }
    // Finds that overlap go as one, under the name of the first and longest.
    finds.sort_by_key(|(range, _, is_part)| (range.start, std::cmp::Reverse(range.end), *is_part));
    let (mut clean, mut done) = (Vec::new(), 0);
    for (range, name, is_part) in finds {
        if range.start >= done {
            clean.extend(&text.as_bytes()[done..range.start]);
            clean.extend(format!("[{}secret {name}]", if is_part { "part of " } else { "" }).bytes());
        }
        done = done.max(range.end);
    }
    clean.extend(&text.as_bytes()[done..]);
    String::from_utf8_lossy(&clean).into()
}

/// As it is, in a form, in JSON, in JSON within JSON, in hex and in base64.
fn spellings(plain: &str) -> Vec<String> {
    let hex = String::from_iter(
        plain
            .bytes()
            .flat_map(|byte| [byte >> 4, byte & 15])
            .flat_map(|digit| char::from_digit(digit.into(), 16)),
    );
    let mut all = vec![
        plain.into(),
        plain.replace(' ', "+"),
        escaped(plain),
        escaped(&escaped(plain)),
        hex.to_uppercase(),
        hex,
    ];
    // Other bytes may have been encoded before it, as in a `Basic` header.
    for skipped in 0..3.min(plain.len() + 1 - MIN_WHOLE_BYTES) {
        for code in [BASE64_STANDARD_NO_PAD, BASE64_URL_SAFE_NO_PAD] {
            let encoded = code.encode(&plain.as_bytes()[skipped..]);
            // Any that come after it change its last digit.
            all.extend([encoded[..(plain.len() - skipped) * 4 / 3].into(), encoded]);
        }
    }
    all.dedup();
    all
}

/// The secret, and its parts, where they are too short to be struck out within words but stand by themselves.
fn words_of<'a>(plain: &'a str, text: &'a str) -> impl Iterator<Item = Range<usize>> + 'a {
    let is_edge = |at: &usize| {
        text.split_at_checked(*at).is_some_and(|(before, after)| {
            !(before.ends_with(char::is_alphanumeric) && after.starts_with(char::is_alphanumeric))
        })
    };
    let is_telling = move |word: &str| match word == plain {
        true => word.len() >= MIN_WORD_BYTES || is_jumbled(word),
        false => word.len() >= MIN_WHOLE_BYTES && is_jumbled(word),
    };
    (0..text.len()).filter(is_edge).filter_map(move |start| {
        let ranges = (start + 1..start + MIN_PART_BYTES).filter(is_edge).map(|end| start..end);
        let parts = ranges.take_while(|range| plain.contains(&text[range.clone()]));
        parts.filter(|range| is_telling(&text[range.clone()])).last()
    })
}

/// Unlike ordinary words and numbers, it has a digit beside a letter, or a capital within a word.
fn is_jumbled(text: &str) -> bool {
    let has_small = text.contains(char::is_lowercase);
    text.chars().zip(text.chars().skip(1)).any(|(first, second)| {
        first.is_alphabetic() && (second.is_numeric() || has_small && second.is_uppercase())
            || first.is_numeric() && second.is_alphabetic()
    })
}

/// What follows each single quote, which is how the engine's errors give what they could not take.
fn quoted(text: &str) -> impl Iterator<Item = Range<usize>> {
    let quotes = text.match_indices('\'').map(|(at, _)| at);
    quotes.clone().zip(quotes.skip(1).chain([text.len()])).map(|(open, close)| open + 1..close)
}

/// Each part of a URL escapes other bytes, so it is the text that is decoded. Also returns where each byte began.
fn percent_decoded(text: &str) -> (Vec<u8>, Vec<usize>) {
    let (mut bytes, mut offsets) = (Vec::new(), vec![0]);
    let mut rest = if text.contains('%') { text.as_bytes() } else { &[] };
    while !rest.is_empty() {
        let mut next = percent_encoding::percent_decode(rest.get(..3).unwrap_or(&[]));
        let (byte, length) = match (next.next(), next.next()) {
            (Some(byte), None) => (byte, 3),
            _ => (rest[0], 1),
        };
        rest = &rest[length..];
        bytes.push(byte);
        offsets.push(text.len() - rest.len());
    }
    (bytes, offsets)
}

/// A text, or its decoding, indexed for many searches.
struct Reading<'a> {
    bytes: &'a [u8],
    offsets: Option<&'a [usize]>,
    starts: SecretTable<&'a [u8], Vec<usize>>,
}

impl<'a> Reading<'a> {
    fn of(bytes: &'a [u8], offsets: Option<&'a [usize]>) -> Self {
        let mut starts = SecretTable::<_, Vec<_>>::default();
        bytes
            .windows(MIN_WHOLE_BYTES)
            .enumerate()
            .for_each(|(at, start)| starts.entry(start).or_default().push(at));
        Reading { bytes, offsets, starts }
    }

    /// Where those bytes are in the text.
    fn find(&self, wanted: &[u8]) -> impl Iterator<Item = Range<usize>> {
        let starts = self.starts.get(&wanted[..MIN_WHOLE_BYTES]).into_iter().flatten();
        starts
            .filter(|&&at| self.bytes[at..].starts_with(wanted))
            .map(move |&at| self.range(at, wanted.len()))
    }

    fn range(&self, at: usize, length: usize) -> Range<usize> {
        self.offsets.map_or(at..at + length, |offsets| offsets[at]..offsets[at + length])
    }
}

#[cfg(test)]
mod tests {
    use hence_wire::auth::Secret;

    use super::*;

    const TOKEN: &str = "EAA7f3c91d0b2e84a65c7d1f09b";

    fn only(value: &str) -> Index {
        Index::of(&[("S".into(), Secret::new(value.into()))].into())
    }

    #[test]
    fn a_secret_is_struck_out_when_it_is_cut_short_or_encoded() {
        for (secret, text, clean) in [
            (TOKEN, "token: 'EAA7f3", "token: '[part of secret S]"),
            (TOKEN, "é 7f3c91d0b2e84a65… é", "é [part of secret S]… é"),
            ("a b/c=", "?q=a%20b/c=&r=a+b%2Fc%3D 5%", "?q=[secret S]&r=[secret S] 5%"),
            ("50%41x", "50%41x 50%2541x", "[secret S] [secret S]"),
            ("hunter2", "68756e74657232 aHVudGVyMg==", "[secret S] [secret S]=="),
            ("hunter2", "Basic YWRhOmh1bnRlcjI=", "Basic YWRhOmh1[secret S]="),
            ("x7q", "pin x7q, not ax7q", "pin [secret S], not ax7q"),
            ("481", "pin=481 in 4812 ms", "pin=[secret S] in 4812 ms"),
            (TOKEN, "key EAA7f3…f09b", "key [part of secret S]…[part of secret S]"),
            ("sk_live_4eC39HqLyjWD", "live key=sk_live_4eC...", "live key=[part of secret S]..."),
            ("https://example.com/hook/1", "it's https://other.test/", "it's https://other.test/"),
        ] {
            assert_eq!(redact(text.into(), &only(secret)), clean);
        }
    }

    #[test]
    fn a_client_gets_no_secret_and_no_word_of_whether_a_guess_is_a_part_of_one() {
        let data = |first: &str| format!(r#"{{"z":"\"{first}","a":["'EAA7f3c91d0b2e8'",1e21]}}"#);
        assert_eq!(redact_data(data(TOKEN), &only(TOKEN)), data("[secret S]"));
        let after_half_an_emoji = |text: &str| format!(r#"["\ud83d","{text}"]"#);
        assert_eq!(redact_data(after_half_an_emoji(TOKEN), &only(TOKEN)), after_half_an_emoji("[secret S]"));
        assert_eq!(redact_data(r#""aHVudGVyMjo=""#.into(), &only("hunter2")), r#""[secret S]jo=""#);
    }

    #[test]
    fn an_index_is_built_again_only_for_other_secrets() {
        let mut index = only(TOKEN);
        let built = index.wholes.as_ptr();
        assert_eq!(index.update(&only(TOKEN).secrets).wholes.as_ptr(), built);
        assert_eq!(redact("hunter2".into(), index.update(&only("hunter2").secrets)), "[secret S]");
    }
}
