//! Reads the lines that `hence import` takes. `docs/guide/importing.md` describes them.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use hence_causal::Time;
use hence_lattice::{
    Count, Family, Key, Kind, Life, MAX_NAME_BYTES, MAX_WRITE_BYTES, Order, Text, max_value_bytes,
};
use hence_wire::import::Import;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::canonical;
use super::staged::put_keeping;
use crate::engine::Imports;
use crate::engine::pack::put_chunk;

/// There is room for the largest value and its names. A larger set, map or feed goes on several lines.
pub const MAX_LINE_BYTES: usize = MAX_WRITE_BYTES + (1 << 20);

/// The last that JavaScript has.
const MAX_DATE: u64 = 8_640_000_000_000_000;

/// Comes before the versions of a line that adds to the one before it. No JSON is empty.
pub(super) const GOES_ON: &[u8] = b"";

/// Is shown a map's id, and a field's name and value. It says what is wrong with them.
pub type FieldCheck = Arc<dyn Fn(&str, &str, &str) -> Result<(), String> + Send + Sync>;

/// The families that an import may name, and the reason for each that it may not.
#[derive(Clone, Default)]
pub struct Schema {
    families: BTreeMap<Text, Result<Declared, &'static str>>,
    /// The keys whose lines are checked, and then left out.
    pub kept: Vec<Key>,
    import: Time,
}

#[derive(Clone)]
struct Declared {
    family: Family,
    /// How many entries a feed keeps.
    keep: u64,
    order: Order,
    check: FieldCheck,
}

/// A string that is copied only if it has escapes.
#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct Name<'a>(#[serde(borrow)] Cow<'a, str>);

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
struct Fields<'a> {
    #[serde(borrow)]
    family: Name<'a>,
    #[serde(borrow)]
    id: Name<'a>,
    /// Only a line with a date, or of a retired key, may lack it.
    #[serde(borrow, default, deserialize_with = "even_if_null")]
    value: Option<&'a RawValue>,
    /// The key's date, in Unix milliseconds.
    expires: Option<u64>,
    #[serde(default)]
    retired: bool,
    /// How many of its key's versions are on the lines before it.
    #[serde(default)]
    after: u32,
    /// Whether its numbers and strings are meant as they are written.
    #[serde(default)]
    raw_numbers: bool,
}

fn even_if_null<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Option<&'a RawValue>, D::Error> {
    Deserialize::deserialize(deserializer).map(Some)
}

/// An object's fields as they come, with any repeats.
struct Entries<'a>(Vec<(Name<'a>, &'a RawValue)>);

impl<'a> Deserialize<'a> for Entries<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Entries(Vec::new()))
    }
}

impl<'a> Visitor<'a> for Entries<'a> {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(entry) = map.next_entry()? {
            self.0.push(entry);
        }
        Ok(self)
    }
}

impl Schema {
    /// The families of an import's app, which has that namespace.
    pub fn of(import: &Import, namespace: &str) -> Schema {
        let families = import.families.iter().map(|(name, declaration)| {
            let family = Family::new(namespace, name, declaration.kind);
            (
                name.clone(),
                Ok(Declared {
                    family,
                    keep: declaration.keep,
                    order: declaration.order,
                    check: Arc::new(|_, _, _| Ok(())),
                }),
            )
        });
        Schema { families: families.collect(), kept: Vec::new(), import: import.id }
    }

    /// Has a family's lines refused, for this reason.
    pub fn refuse(&mut self, family: &str, why: &'static str) {
        self.families.insert(family.into(), Err(why));
    }

    /// Has every field of a family of maps checked.
    pub fn check_fields(&mut self, family: &str, check: FieldCheck) {
        if let Some(Ok(declared)) = self.families.get_mut(family) {
            declared.check = check;
        }
    }

    /// Returns the key and the date of a line, and appends its value to `items` as [`Line`](super::batch::Line) has it.
    pub(super) fn parse<'a>(
        &self,
        line: &'a [u8],
        items: &mut Vec<u8>,
    ) -> Result<(Family, Cow<'a, str>, Option<Time>), String> {
        if line.len() > MAX_LINE_BYTES {
            let limit = MAX_LINE_BYTES >> 20;
            return Err(format!(
                "it is over {limit} MiB; spread a large set, map or feed over several lines"
            ));
        }
        let line = str::from_utf8(line).map_err(|_| "it is not UTF-8")?;
        if !line.trim_start().starts_with('{') {
            return Err("it must be a JSON object with a family, an id and a value".into());
        }
        let Fields { family: Name(name), id, value, after, expires, retired, raw_numbers } =
            serde_json::from_str(line).map_err(explain)?;
        let declared =
            self.families.get(&*name).ok_or_else(|| format!("the app declares no family named {name:?}"))?;
        let &Declared { family, keep, order, ref check } = declared.as_ref().map_err(|why| *why)?;
        id.checked()?;
        if expires.is_some_and(|at| at > MAX_DATE) {
            return Err("`expires` must be a date in Unix milliseconds".into());
        }
        if retired && (value.is_some() || expires.is_some()) {
            return Err("a key that is `retired` has no `value` or `expires`".into());
        }
        let (kind, until) =
            (family.kind(), expires.map(Time::from_millis).or(retired.then_some(Life::RETIRED)));
        let Some(raw) = value else {
            until.ok_or("missing field `value`")?;
            if kind == Kind::Feed {
                put_keeping(items, keep, order);
            }
            return Ok((family, id.0, until));
        };
        let (value, mut json) = (raw.get(), Vec::new());
        let mut put_value = |items: &mut Vec<u8>, field: &str, value| {
            json.clear();
            write_value(value, raw_numbers, &id.0, field, &mut json).map(|()| put_chunk(items, &json))
        };
        let expected = |what| {
            move |_| {
                format!("{name:?} is a {}, so its value must be {what}", format!("{kind:?}").to_lowercase())
            }
        };
        if after > 0 && kind != Kind::Versions {
            return Err("only a line of versions may have the field `after`".into());
        }
        match kind {
            Kind::Register => write_value(raw, raw_numbers, &id.0, "", items)?,
            Kind::Counter => {
                let number = serde_json::from_str(value).map_err(expected("a number"))?;
                let count = match Count::from_decimal(value) {
                    Some(exact) => exact,
                    None => {
                        Count::from_number(number).map_err(|wanted| format!("a count must be {wanted}"))?
                    }
                };
                items.extend_from_slice(&count.0.to_le_bytes());
            }
            Kind::Max => {
                serde_json::from_str::<f64>(value).map_err(expected("a number"))?;
                items.extend_from_slice(&canonical::parse_number(value)?.to_le_bytes());
            }
            Kind::Versions | Kind::Feed => {
                let values: Vec<&RawValue> = serde_json::from_str(value).map_err(expected("an array"))?;
                if kind == Kind::Feed {
                    put_keeping(items, keep, order);
                } else if after as usize + values.len() > Imports::max_versions(self.import) {
                    return Err(format!(
                        "a key may be given up to {} versions",
                        Imports::max_versions(self.import)
                    ));
                } else if after > 0 {
                    put_chunk(items, GOES_ON);
                }
                for value in values {
                    put_value(items, "", value)?;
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
                let Entries(mut fields) = serde_json::from_str(value).map_err(expected("an object"))?;
                fields.sort_unstable_by(|(a, _), (b, _)| a.cmp(b));
                if let Some([(field, _), _]) = fields.array_windows().find(|[(a, _), (b, _)]| a == b) {
                    return Err(format!("an object has the key {:?} twice", field.0));
                }
                for (field, value) in &fields {
                    check(&id.0, &field.0, value.get())?;
                    put_chunk(items, field.checked()?);
                    put_value(items, &field.0, value)?;
                }
            }
        }
        Ok((family, id.0, until))
    }
}

impl Name<'_> {
    fn checked(&self) -> Result<&[u8], String> {
        if self.0.len() > MAX_NAME_BYTES {
            return Err(format!("an id, a member or a field's name is over {MAX_NAME_BYTES} bytes"));
        }
        Ok(self.0.as_bytes())
    }
}

/// The parser counts lines too, and to it each is the first.
fn explain(error: serde_json::Error) -> String {
    error.to_string().replace(" at line 1 column", " at column")
}

/// Appends a value as a function would have written it under this id and field, if one could have.
fn write_value(
    value: &RawValue,
    raw_numbers: bool,
    id: &str,
    field: &str,
    out: &mut Vec<u8>,
) -> Result<(), String> {
    let start = out.len();
    canonical::write(value.get(), raw_numbers, out)?;
    if out.len() - start > max_value_bytes(id, field) {
        return Err(format!(
            "a value is more than a request may write, which is {} MiB",
            MAX_WRITE_BYTES >> 20
        ));
    }
    Ok(())
}
