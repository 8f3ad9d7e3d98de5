//! Spells JSON as `JSON.stringify(JSON.parse(text))` does.
//!
//! Everything that a function writes is spelt so, and readers rely on that: they find a field, and tell whether two
//! entries are the same, by comparing text.

use std::ops::Range;

use hence_lattice::MAX_JSON_DEPTH;
use smallvec::SmallVec;

/// Every integer with up to this many digits is a JavaScript number, and is written as it stands.
const MAX_EXACT_DIGITS: usize = 15;
const FIRST_UNSAFE_INTEGER: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

/// Appends well-formed `json` to `out`, or says why no function could have written it.
///
/// A number that JavaScript cannot hold is refused. But if it `is_raw`, `JSON.rawJSON` may have written its numbers and strings,
/// so those stay as they are. Keys do not.
pub fn write(json: &str, is_raw: bool, out: &mut Vec<u8>) -> Result<(), String> {
    // Where in `out` the keys of all open objects are, and where those of each open object or array begin.
    let (mut keys, mut open) = (SmallVec::<[Range<usize>; 32]>::new(), SmallVec::<[usize; 16]>::new());
    let (bytes, mut at, mut last_string) = (json.as_bytes(), 0, 0);
    while let Some(&byte) = bytes.get(at) {
        match byte {
            b'"' => {
                last_string = out.len();
                let length = write_string(&json[at..], out);
                if is_raw && !json[at + length..].trim_start().starts_with(':') {
                    out.splice(last_string.., bytes[at..at + length].iter().copied());
                }
                at += length;
                continue;
            }
            b'-' | b'0'..=b'9' => {
                at += write_number(&json[at..], is_raw, out)?;
                continue;
            }
            b':' => keys.push(last_string..out.len()),
            b'{' | b'[' if open.len() == MAX_JSON_DEPTH => {
                return Err(format!("a value is nested more than {MAX_JSON_DEPTH} deep"));
            }
            b'{' | b'[' => open.push(keys.len()),
            b'}' | b']' => {
                let first = open.pop().unwrap_or_default();
                end_object(&mut keys[first..], out)?;
                keys.truncate(first);
            }
            _ => {}
        }
        if byte > b' ' {
            out.push(byte);
        }
        at += 1;
    }
    Ok(())
}

/// Checks and orders the members that end `out`, given where their keys are.
fn end_object(keys: &mut [Range<usize>], out: &mut Vec<u8>) -> Result<(), String> {
    // JavaScript lists array indexes first, in ascending order, and then the other keys as they came.
    let rank = |key: &Range<usize>| array_index(&out[key.start + 1..key.end - 1]).unwrap_or(u32::MAX);
    let ordered = (!keys.is_sorted_by_key(rank)).then(|| {
        let ends = keys[1..].iter().map(|next| next.start - 1).chain([out.len()]);
        let mut members = Vec::from_iter(keys.iter().zip(ends).map(|(key, end)| (key, &out[key.start..end])));
        members.sort_by_cached_key(|(key, _)| rank(key));
        Vec::from_iter(members.into_iter().map(|(_, member)| member)).join(&b',')
    });
    let text = |key: &Range<usize>| &out[key.clone()];
    keys.sort_unstable_by_key(|key| (key.len(), text(key)));
    if let Some(pair) = keys.windows(2).find(|pair| text(&pair[0]) == text(&pair[1])) {
        return Err(format!("an object has the key {} twice", String::from_utf8_lossy(text(&pair[0]))));
    }
    if let Some(ordered) = ordered {
        out.splice(out.len() - ordered.len().., ordered);
    }
    Ok(())
}

/// The number that a key spells, if it has no sign and no leading zero.
fn array_index(key: &[u8]) -> Option<u32> {
    match key {
        [b'0'] | [b'1'..=b'9', ..] => str::from_utf8(key).ok()?.parse().ok(),
        _ => None,
    }
}

/// Whether well-formed `json` has a number or a string that only `JSON.rawJSON` would spell so.
pub fn has_raw_value(mut json: &str) -> bool {
    let mut usual = Vec::new();
    while let Some(at) = json.bytes().position(|byte| matches!(byte, b'"' | b'-' | b'0'..=b'9')) {
        json = &json[at..];
        usual.clear();
        let length = match json.starts_with('"') {
            true => Ok(write_string(json, &mut usual)),
            false => write_number(json, false, &mut usual),
        };
        match length {
            Ok(length) if usual == json.as_bytes()[..length] => json = &json[length..],
            _ => return true,
        }
    }
    false
}

/// The number that `json` begins with.
fn number_at(json: &str) -> &str {
    let in_number = |byte: &u8| matches!(byte, b'0'..=b'9' | b'-' | b'+' | b'.' | b'e' | b'E');
    &json[..json.bytes().take_while(in_number).count()]
}

/// Writes the number that `json` begins with, and returns its length there.
fn write_number(json: &str, is_raw: bool, out: &mut Vec<u8>) -> Result<usize, String> {
    let text = number_at(json);
    if is_raw || text.len() <= MAX_EXACT_DIGITS && text.bytes().all(|byte| byte.is_ascii_digit()) {
        out.extend_from_slice(text.as_bytes());
    } else {
        let number = parse_number(text)?;
        match long_power_of_two(number) {
            Some(long) => out.extend_from_slice(long.as_bytes()),
            None => out.extend_from_slice(ryu_js::Buffer::new().format(number).as_bytes()),
        }
    }
    Ok(text.len())
}

/// Reads a number as JavaScript does, unless that would change its whole part.
pub fn parse_number(text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number: &f64| number.is_finite());
    let number = number.ok_or("a number is too large for JavaScript")?;
    if number.abs() < FIRST_UNSAFE_INTEGER {
        return Ok(number);
    }
    let mut buffer = ryu_js::Buffer::new();
    let (given, kept) = (significant_digits(text), buffer.format(number));
    // Other programs print a float with more digits than it needs.
    let is_a_float = text.contains(['e', 'E'])
        && given == significant_digits(&format!("{number:.*e}", given.len().min(400) - 1));
    if is_a_float || given == significant_digits(kept) {
        return Ok(number);
    }
    Err(format!("JavaScript would round the number {text:.40} to {kept}: give it as a string"))
}

fn significant_digits(number: &str) -> String {
    let mantissa = number.chars().take_while(|it| !matches!(it, 'e' | 'E'));
    String::from_iter(mantissa.filter(char::is_ascii_digit)).trim_matches('0').into()
}

/// QuickJS shortens a number only by rounding it to the nearest. So it gives 17 digits to some powers of two,
/// which the standard writes with 16 by rounding up. All of those are written with an exponent.
fn long_power_of_two(number: f64) -> Option<String> {
    let is_power_of_two = number.to_bits().trailing_zeros() >= f64::MANTISSA_DIGITS - 1;
    if !is_power_of_two || (1e-6..1e21).contains(&number.abs()) {
        return None;
    }
    let is_long = format!("{number:.15e}").parse() != Ok(number);
    is_long.then(|| format!("{number:.16e}").replace('e', "e+").replace("+-", "-"))
}

/// Writes the string that `json` begins with, and returns its length there.
fn write_string(json: &str, out: &mut Vec<u8>) -> usize {
    let (bytes, mut copied, mut at) = (json.as_bytes(), 0, 1);
    loop {
        at += memchr::memchr2(b'"', b'\\', &bytes[at..]).expect("a well-formed string ends");
        if bytes[at] == b'"' {
            out.extend_from_slice(&bytes[copied..=at]);
            return at + 1;
        }
        if !matches!(bytes[at + 1], b'/' | b'u') {
            at += 2;
            continue;
        }
        out.extend_from_slice(&bytes[copied..at]);
        let unit =
            |start: usize| u16::from_str_radix(json.get(start..start + 6)?.strip_prefix("\\u")?, 16).ok();
        match char::decode_utf16([at, at + 6].into_iter().map_while(unit)).next() {
            None => {
                out.push(b'/');
                at += 2;
            }
            Some(Ok(character)) => {
                write_character(character, out);
                at += 6 * character.len_utf16();
            }
            Some(Err(lone)) => {
                write_code_unit(lone.unpaired_surrogate(), out);
                at += 6;
            }
        }
        copied = at;
    }
}

fn write_character(character: char, out: &mut Vec<u8>) {
    match character {
        '"' | '\\' => out.extend([b'\\', character as u8]),
        '\u{8}' => out.extend(b"\\b"),
        '\t' => out.extend(b"\\t"),
        '\n' => out.extend(b"\\n"),
        '\u{c}' => out.extend(b"\\f"),
        '\r' => out.extend(b"\\r"),
        ..' ' => write_code_unit(character as u16, out),
        _ => out.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes()),
    }
}

fn write_code_unit(unit: u16, out: &mut Vec<u8>) {
    out.extend_from_slice(format!("\\u{unit:04x}").as_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;

    fn canonical(json: &str) -> Result<String, String> {
        let mut out = Vec::new();
        write(json, false, &mut out).map(|()| String::from_utf8(out).unwrap())
    }

    #[test]
    fn values_are_spelt_as_javascript_spells_them() {
        for (given, expected) in [
            (
                r#"{ "a b": [1, "\" :" , {"a b": null}],	"c\\": {} }"#,
                r#"{"a b":[1,"\" :",{"a b":null}],"c\\":{}}"#,
            ),
            (r#"["\ud800"]"#, r#"["\ud800"]"#),
            (r#""\uD800\u0041\uDC00\uD83D\uDE00""#, r#""\ud800A\udc00😀""#),
            (
                r#""\u00e9\/\\u0041\u0022\u005C\u000a\u001F\u007f\u2028é""#,
                "\"é/\\\\u0041\\\"\\\\\\n\\u001f\u{7f}\u{2028}é\"",
            ),
            (
                "[2.0, -0, -0.0, 1E3, 1e20, 1e21, 1e-6, 1e-7, 1e-999]",
                "[2,0,0,1000,100000000000000000000,1e+21,0.000001,1e-7,0]",
            ),
            (
                "[5.684341886080802e-14, -6.189700196426902e26]",
                "[5.6843418860808015e-14,-6.1897001964269014e+26]",
            ),
            ("[true, false, -12, 0.10, 9007199254740992]", "[true,false,-12,0.1,9007199254740992]"),
            (r#"{"b":1,"10":{"1":0,"0":[]},"a":2,"\u0039":3}"#, r#"{"9":3,"10":{"0":[],"1":0},"b":1,"a":2}"#),
            (
                r#"{"01":0,"4294967295":0,"-1":0,"4294967294":0}"#,
                r#"{"4294967294":0,"01":0,"4294967295":0,"-1":0}"#,
            ),
        ] {
            assert_eq!(canonical(given).unwrap(), expected);
            assert_eq!(canonical(expected).unwrap(), expected);
        }
    }

    #[test]
    fn a_number_whose_whole_part_would_change_is_refused() {
        for number in [
            "9007199254740993",
            "-1541815603606036481",
            "1541815603606036481.0",
            "1.541815603606036481e18",
            "1152921504606846976",
        ] {
            assert!(canonical(number).unwrap_err().contains("would round"), "{number}");
        }
        for number in ["1541815603606036500", "0.10000000000000001", "1.000000000000000053e+300"] {
            assert!(canonical(number).is_ok(), "{number}");
        }
    }

    #[test]
    fn a_raw_value_is_found_and_kept() {
        assert!(!has_raw_value(r#"{"a\"1e999": ["\\", 1e+21, -0.1, "9007199254740993", "\u0001\ud800"]}"#));
        for raw in [
            r#"["\\",-1e999]"#,
            r#"{"id":9007199254740993,"n":2}"#,
            "-0",
            "[1.50]",
            "0.10000000000000001",
            r#"{"a":"\u0041\/"}"#,
        ] {
            let mut out = Vec::new();
            write(raw, true, &mut out).unwrap();
            assert!(has_raw_value(raw) && out == raw.as_bytes(), "{raw}");
        }
        let mut out = Vec::new();
        write(r#"{"\u0041" : 1.0}"#, true, &mut out).unwrap();
        assert_eq!(out, br#"{"A":1.0}"#);
    }

    #[test]
    fn values_that_no_function_could_write_are_refused() {
        assert!(canonical(r#"[{"a": 1, "b": {"a": 2}, "\u0061": 3}]"#).unwrap_err().contains("twice"));
        assert!(canonical("[1e999]").unwrap_err().contains("too large"));
        let nested = |depth| "[".repeat(depth) + &"]".repeat(depth);
        assert!(canonical(&nested(MAX_JSON_DEPTH)).is_ok());
        assert!(canonical(&nested(MAX_JSON_DEPTH + 1)).is_err());
    }
}
