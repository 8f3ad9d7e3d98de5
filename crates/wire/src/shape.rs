//! A fingerprint of how a type is encoded, worked out from the type itself.
//!
//! Postcard writes no names or tags, so bytes from a build whose types differ may decode as
//! something else. Connections and data folders therefore carry a fingerprint of their types, which
//! changes whenever a field or variant is added, removed, renamed, moved or given another type.
//!
//! A type's `Deserialize` tells a deserializer what it expects next. So the type is a tree that can
//! be walked: a [`Probe`] follows a path of child numbers, notes what is asked for at its end, and
//! gives up. The walk cannot see inside a string of bytes, nor a change in what a value means.
//!
//! A type has a shape at each [level](crate::level). Fields and last variants that a later level adds are no part of it.

use std::any::type_name;

use serde::de::value::Error;
use serde::de::{
    self, DeserializeOwned, DeserializeSeed, Deserializer, Error as _, IntoDeserializer, Visitor,
};

use crate::level::Level;

/// A crate below this one cannot use [`Since`](crate::level::Since). It ends an enum's name with this and the level that added it.
const SINCE: &str = ", since level ";
/// The same for an enum that took an option's place. Its first two variants are encoded as that was.
const ONCE_AN_OPTION: &str = ", an option before level ";

/// Stands for a part that the walk could not reach.
const UNREACHABLE: &str = "<unreachable>";

/// Returns a hash of the shape of `T`, which is the same on every machine and with every compiler.
pub fn fingerprint<T: DeserializeOwned>() -> u64 {
    xxhash_rust::xxh3::xxh3_64(describe::<T>().as_bytes())
}

fn describe<T: DeserializeOwned>() -> String {
    walk::<T>(&mut Vec::new(), &mut Vec::new()).unwrap_or_default()
}

/// Describes the part of `T` at `path`, or nothing if it is absent. A type that was `seen` before is given by its number.
fn walk<T: DeserializeOwned>(path: &mut Vec<usize>, seen: &mut Vec<&'static str>) -> Option<String> {
    let mut found = None;
    _ = T::deserialize(Probe { path: Some(path), found: &mut found });
    let Some(Part { label, children, type_name }) = found else { return Some(UNREACHABLE.into()) };
    if let Some(number) = seen.iter().position(|&earlier| Some(earlier) == type_name) {
        return Some(format!("#{number} "));
    }
    seen.extend(type_name);
    let mut parts = Vec::with_capacity(children);
    for child in 0..children {
        path.push(child);
        parts.push(walk::<T>(path, seen));
        path.pop();
    }
    let label = match label {
        Label::Absent => return None,
        Label::Plain(label) => label.to_owned(),
        Label::Struct(fields) => {
            let present = fields.iter().zip(&parts).filter(|(_, part)| part.is_some());
            format!("struct{:?}", Vec::from_iter(present.map(|(field, _)| field)))
        }
        // A variant goes by its number, so one that is absent still counts if it comes before another.
        Label::Enum(variants) => {
            format!(
                "enum{:?}",
                &variants[..parts.iter().rposition(Option::is_some).map_or(0, |last| last + 1)]
            )
        }
    };
    Some(format!("{label}({})", String::from_iter(parts.into_iter().flatten())))
}

enum Label {
    Absent,
    Plain(&'static str),
    Struct(&'static [&'static str]),
    Enum(&'static [&'static str]),
}

/// One node of a type's tree.
struct Part {
    label: Label,
    children: usize,
    /// Identifies a struct or an enum within this build. It is no part of the fingerprint.
    type_name: Option<&'static str>,
}

/// A deserializer that looks for one part of a type.
struct Probe<'a> {
    /// The way from here to that part. A probe that is off the path makes the smallest value that
    /// it can, since a tuple asks for an element only once it has those before it.
    path: Option<&'a [usize]>,
    found: &'a mut Option<Part>,
}

impl<'a> Probe<'a> {
    /// Fails if this is the part that is sought. Otherwise it returns the child that the path goes
    /// through, if any, and a probe for that child.
    fn enter(
        self,
        label: Label,
        children: usize,
        type_name: Option<&'static str>,
    ) -> Result<(Option<usize>, Probe<'a>), Error> {
        match self.path {
            None => Ok((None, self)),
            Some([child, rest @ ..]) => Ok((Some(*child), Probe { path: Some(rest), ..self })),
            Some([]) => {
                *self.found = Some(Part { label, children, type_name });
                Err(Error::custom("found"))
            }
        }
    }

    fn fields<V: Visitor<'static>>(
        self,
        fields: &'static [&'static str],
        type_name: Option<&'static str>,
        visitor: V,
    ) -> Result<V::Value, Error> {
        match self.enter(Label::Struct(fields), fields.len(), type_name)? {
            (Some(field), probe) => visitor.visit_map(Field { name: fields[field], probe }),
            (None, probe) => visitor.visit_seq(Elements::new(fields.len(), None, probe)),
        }
    }
}

macro_rules! leaves {
    ($($method:ident => $visit:ident($($value:expr)?),)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            self.enter(Label::Plain(stringify!($visit)), 0, None)?;
            visitor.$visit($($value)?)
        }
    )*};
}

impl Deserializer<'static> for Probe<'_> {
    type Error = Error;

    leaves! {
        deserialize_bool => visit_bool(false),
        deserialize_i8 => visit_i8(1),
        deserialize_i16 => visit_i16(1),
        deserialize_i32 => visit_i32(1),
        deserialize_i64 => visit_i64(1),
        deserialize_i128 => visit_i128(1),
        deserialize_u8 => visit_u8(1),
        deserialize_u16 => visit_u16(1),
        deserialize_u32 => visit_u32(1),
        deserialize_u64 => visit_u64(1),
        deserialize_u128 => visit_u128(1),
        deserialize_f32 => visit_f32(1.0),
        deserialize_f64 => visit_f64(1.0),
        deserialize_char => visit_char('0'),
        deserialize_str => visit_borrowed_str("0"),
        deserialize_string => visit_borrowed_str("0"),
        deserialize_bytes => visit_borrowed_bytes(&[0]),
        deserialize_byte_buf => visit_borrowed_bytes(&[0]),
        deserialize_unit => visit_unit(),
    }

    fn deserialize_identifier<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_any(visitor)
    }

    fn deserialize_ignored_any<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_any(visitor)
    }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom("postcard cannot decode this type either"))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.enter(Label::Plain("option"), 1, None)? {
            (Some(_), probe) => visitor.visit_some(probe),
            (None, _) => visitor.visit_none(),
        }
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(self, name: &str, visitor: V) -> Result<V::Value, Error> {
        if name != crate::level::ABSENT {
            return self.deserialize_unit(visitor);
        }
        self.enter(Label::Absent, 0, None)?;
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self.enter(Label::Plain("newtype"), 1, Some(type_name::<V::Value>()))?.1)
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let (child, probe) = self.enter(Label::Plain("sequence"), 1, None)?;
        visitor.visit_seq(Elements::new(usize::from(child.is_some()), child, probe))
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let (child, probe) = self.enter(Label::Plain("map"), 2, None)?;
        visitor.visit_map(Elements::new(2 * usize::from(child.is_some()), child, probe))
    }

    fn deserialize_tuple<V: Visitor<'static>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        let (child, probe) = self.enter(Label::Plain("tuple"), length, None)?;
        visitor.visit_seq(Elements::new(length, child, probe))
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.fields(fields, Some(type_name::<V::Value>()), visitor)
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        name: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let is_later = |mark| {
            name.split_once(mark).and_then(|(_, level)| level.parse().ok()).map(Level)
                > Some(Level::in_force())
        };
        let (child, probe) = if is_later(SINCE) {
            self.enter(Label::Absent, 0, None)?
        } else if is_later(ONCE_AN_OPTION) {
            let (child, probe) = self.enter(Label::Plain("option"), 1, None)?;
            (child.and(Some(1)), probe)
        } else {
            self.enter(Label::Enum(variants), variants.len(), Some(type_name::<V::Value>()))?
        };
        visitor.visit_enum(Field { name: variants[child.unwrap_or(0)], probe })
    }
}

/// The elements of a tuple or sequence, or a map's key and value.
struct Elements<'a> {
    left: std::ops::Range<usize>,
    on_path: Option<usize>,
    probe: Probe<'a>,
}

impl<'a> Elements<'a> {
    fn new(count: usize, on_path: Option<usize>, probe: Probe<'a>) -> Elements<'a> {
        Elements { left: 0..count, on_path, probe }
    }
}

impl de::SeqAccess<'static> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'static>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        let Some(index) = self.left.next() else { return Ok(None) };
        let path = self.probe.path.filter(|_| self.on_path == Some(index));
        seed.deserialize(Probe { path, found: self.probe.found }).map(Some)
    }
}

impl de::MapAccess<'static> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'static>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<T: DeserializeSeed<'static>>(&mut self, seed: T) -> Result<T::Value, Error> {
        self.next_key_seed(seed)?.ok_or_else(|| Error::custom("a value without a key"))
    }
}

/// A struct's field or an enum's variant, offered by name so that no other has to be made first.
struct Field<'a> {
    name: &'static str,
    probe: Probe<'a>,
}

impl de::MapAccess<'static> for Field<'_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'static>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        seed.deserialize(self.name.into_deserializer()).map(Some)
    }

    fn next_value_seed<T: DeserializeSeed<'static>>(&mut self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(Probe { path: self.probe.path, found: self.probe.found })
    }
}

impl<'a> de::EnumAccess<'static> for Field<'a> {
    type Error = Error;
    type Variant = Probe<'a>;

    fn variant_seed<T: DeserializeSeed<'static>>(self, seed: T) -> Result<(T::Value, Probe<'a>), Error> {
        Ok((seed.deserialize(self.name.into_deserializer())?, self.probe))
    }
}

impl de::VariantAccess<'static> for Probe<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        de::Deserialize::deserialize(self)
    }

    fn newtype_variant_seed<T: DeserializeSeed<'static>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'static>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.fields(fields, None, visitor)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    /// The fingerprint of a message that has this enum deep inside it.
    macro_rules! around {
        ($($variants:tt)*) => {{
            #[derive(serde::Deserialize)]
            enum Inner { $($variants)* }
            #[derive(serde::Deserialize)]
            enum Outer {
                First,
                Second { id: u64, parts: (String, BTreeMap<u32, Vec<Option<Inner>>>), next: Box<Outer> },
            }
            fingerprint::<Outer>()
        }};
    }

    #[test]
    #[allow(dead_code)]
    fn any_change_deep_in_a_message_changes_the_fingerprint() {
        let fingerprints = [
            around!(A, B { x: u64, y: u64 }),
            around!(A, B { y: u64, x: u64 }),
            around!(A, B { x: u64, y: u32 }),
            around!(A, B { x: u64, y: Option<u64> }),
            around!(A, B { x: u64, y: u64, z: () }),
            around!(B { x: u64, y: u64 }, A),
            around!(A, B { x: u64, y: u64 }, C),
            around!(A(u8), B { x: u64, y: u64 }),
            around!(A(u8, u8), B { x: u64, y: u64 }),
            around!(A(u8, i8), B { x: u64, y: u64 }),
        ];
        assert_eq!(BTreeSet::from(fingerprints).len(), fingerprints.len());
        assert_eq!(fingerprints[0], around!(A, B { x: u64, y: u64 }));
    }

    #[test]
    #[allow(dead_code)]
    fn what_a_later_level_adds_is_no_part_of_an_earlier_shape() {
        use crate::level::{Level, Since};
        let earlier = around!(A, B { x: u64, y: u64 });
        let later = || around!(A, B { x: u64, new: Since<9, String>, y: u64 }, C(Since<9, u8>));
        assert_eq!(Level(8).apply(later), earlier);
        assert_ne!(Level(9).apply(later), earlier);
        assert_ne!(Level(8).apply(|| around!(A, C(Since<9, u8>), B { x: u64, y: u64 })), earlier);
    }

    /// This fails if a tuple's element or a map's key has a `Deserialize` that refuses the smallest
    /// value, which hides what follows it. Give the parts names instead.
    #[test]
    fn every_part_of_every_message_is_reached() {
        let description = describe::<crate::Message>();
        assert!(!description.contains(UNREACHABLE), "{description}");
    }
}
