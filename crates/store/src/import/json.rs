//! Reads the lines that `hence import` takes. `docs/reference.md` describes them.

use std::borrow::Cow;
use std::collections::BTreeMap;

use causal::Stamp;
use lattice::{Count, Family, Kind, MAX_NAME_BYTES, Text};
use serde::Deserialize;
use serde_json::value::RawValue;
use wire::import::Import;

use crate::engine::pack::{MAX_NUMBER, put_chunk, put_number};

/// A request may write no more than this either. A larger set, map or feed goes on several lines.
pub const MAX_LINE_BYTES: usize = 8 << 20;
/// Functions can read no value that is nested deeper.
const MAX_DEPTH: usize = 512;

/// The families that an import may name.
#[derive(Clone)]
pub struct Schema(BTreeMap<Text, Declared>);

#[derive(Clone, Copy)]
struct Declared {
    family: Family,
    /// How many entries a feed keeps.
    keep: u64,
}

/// A string that is copied only if it has escapes.
#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct Name<'a>(#[serde(borrow)] Cow<'a, str>);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields<'a> {
    #[serde(borrow)]
    family: Name<'a>,
    #[serde(borrow)]
    id: Name<'a>,
    #[serde(borrow)]
    value: &'a RawValue,
}

impl Schema {
    /// The families of an import's app.
    pub fn of(import: &Import) -> Schema {
        let families = import.families.iter().map(|(name, declaration)| {
            let family = Family::new(&import.app, name, declaration.kind);
            (name.clone(), Declared { family, keep: declaration.keeps.last().copied().unwrap_or(u64::MAX) })
        });
        Schema(families.collect())
    }

    /// Returns the key of a line, and appends its value to `items` as [`Line`](super::batch::Line) has it.
    pub(super) fn parse<'a>(
        &self,
        line: &'a [u8],
        items: &mut Vec<u8>,
    ) -> Result<(Family, Cow<'a, str>), String> {
        if line.len() > MAX_LINE_BYTES {
            return Err("it is over 8 MiB; spread a large set, map or feed over several lines".into());
        }
        let line = str::from_utf8(line).map_err(|_| "it is not UTF-8")?;
        if !line.trim_start().starts_with('{') {
            return Err("it must be a JSON object with a family, an id and a value".into());
        }
        let Fields { family: Name(name), id, value } = serde_json::from_str(line).map_err(explain)?;
        let Declared { family, keep } =
            *self.0.get(&*name).ok_or_else(|| format!("the app declares no family named {name:?}"))?;
        let (kind, value) = (family.kind(), value.get());
        let expected = |what| {
            move |_| {
                format!("{name:?} is a {}, so its value must be {what}", format!("{kind:?}").to_lowercase())
            }
        };
        match kind {
            Kind::Register => items.extend_from_slice(compact(value)?.as_bytes()),
            Kind::Counter => {
                let number = serde_json::from_str(value).map_err(expected("a number"))?;
                let count = match value.parse::<i64>() {
                    Ok(exact) => Count::from_integer(exact),
                    Err(_) => Count::from_number(number).ok_or("a counter holds up to 2^63")?,
                };
                items.extend_from_slice(&count.0.to_le_bytes());
            }
            Kind::Max => {
                serde_json::from_str::<f64>(value).map_err(expected("a number"))?;
                // The standard parser rounds as JavaScript does.
                let number: f64 = value.parse().map_err(|_| "the number cannot be read")?;
                items.extend_from_slice(&number.to_le_bytes());
            }
            Kind::Versions | Kind::Feed => {
                let values: Vec<&RawValue> = serde_json::from_str(value).map_err(expected("an array"))?;
                if kind == Kind::Feed {
                    put_number(items, keep.min(MAX_NUMBER));
                } else if values.len() > Stamp::MAX_LEDGERS {
                    return Err(format!("a key may be given up to {} versions", Stamp::MAX_LEDGERS));
                }
                for value in values {
                    put_chunk(items, compact(value.get())?.as_bytes());
                }
            }
            Kind::Set => {
                let members: Vec<Name> =
                    serde_json::from_str(value).map_err(expected("an array of strings"))?;
                for member in &members {
                    put_chunk(items, member.checked()?);
                }
            }
            Kind::Map => {
                let fields: BTreeMap<Name, &RawValue> =
                    serde_json::from_str(value).map_err(expected("an object"))?;
                for (field, value) in &fields {
                    put_chunk(items, field.checked()?);
                    put_chunk(items, compact(value.get())?.as_bytes());
                }
            }
        }
        id.checked()?;
        Ok((family, id.0))
    }
}

impl Name<'_> {
    fn checked(&self) -> Result<&[u8], &'static str> {
        let fits = self.0.len() <= MAX_NAME_BYTES;
        if fits { Ok(self.0.as_bytes()) } else { Err("an id, a member or a field's name is over 16 KiB") }
    }
}

/// The parser counts lines too, and to it each is the first.
fn explain(error: serde_json::Error) -> String {
    error.to_string().replace(" at line 1 column", " at column")
}

/// Takes the white space out of well-formed JSON, and checks that a function could have written it.
fn compact(json: &str) -> Result<Cow<'_, str>, String> {
    let bytes = json.as_bytes();
    if !matches!(bytes.first(), Some(b'{' | b'[')) {
        return Ok(json.into());
    }
    let (mut compacted, mut copied) = (String::new(), 0);
    // The keys of all open objects, and where those of each open object or array begin.
    let (mut keys, mut open) = (Vec::<Cow<str>>::new(), Vec::new());
    let (mut at, mut last_string) = (0, "");
    while let Some(&byte) = bytes.get(at) {
        match byte {
            b'"' => {
                last_string = &json[at..string_end(bytes, at)];
                at += last_string.len() - 1;
            }
            b':' => keys.push(serde_json::from_str(last_string).map_or(last_string.into(), |Name(key)| key)),
            b'{' | b'[' if open.len() == MAX_DEPTH => {
                return Err(format!("a value is nested more than {MAX_DEPTH} deep"));
            }
            b'{' | b'[' => open.push(keys.len()),
            b'}' | b']' => {
                let first = open.pop().unwrap_or_default();
                keys[first..].sort_unstable();
                if let Some(pair) = keys[first..].windows(2).find(|pair| pair[0] == pair[1]) {
                    return Err(format!("an object has the key {:?} twice", pair[0]));
                }
                keys.truncate(first);
            }
            ..=b' ' => {
                compacted.push_str(&json[copied..at]);
                copied = at + 1;
            }
            _ => {}
        }
        at += 1;
    }
    Ok(if copied == 0 { json.into() } else { (compacted + &json[copied..]).into() })
}

/// Where the string that opens at `start` ends, its quote included.
fn string_end(bytes: &[u8], start: usize) -> usize {
    let mut at = start + 1;
    while let Some(found) = bytes.get(at..).and_then(|rest| memchr::memchr2(b'"', b'\\', rest)) {
        if bytes[at + found] == b'"' {
            return at + found + 1;
        }
        at += found + 2;
    }
    bytes.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_lose_their_white_space_and_nothing_else() {
        let spaced = r#"{ "a b": [1, "\" :" , {"a b": null}],	"c\\": {} }"#;
        assert_eq!(compact(spaced).unwrap(), r#"{"a b":[1,"\" :",{"a b":null}],"c\\":{}}"#);
        assert_eq!(compact(r#"["\ud800"]"#).unwrap(), r#"["\ud800"]"#);
    }

    #[test]
    fn values_that_no_function_could_read_are_refused() {
        assert!(compact(r#"[{"a": 1, "b": {"a": 2}, "\u0061": 3}]"#).unwrap_err().contains("twice"));
        let nested = |depth| "[".repeat(depth) + &"]".repeat(depth);
        assert!(compact(&nested(MAX_DEPTH)).is_ok());
        assert!(compact(&nested(MAX_DEPTH + 1)).is_err());
    }
}
