//! Finding the parts of JSON without decoding it. The text must be as the encoder writes it: with no
//! white space, and no escape that is not needed.

use wide::u8x16;

use super::{Codec, chunk_at, plain_prefix};
use crate::quickjs::{Attempt, Js, Vm};

impl Codec {
    /// As [`Codec::decode_frozen`], but objects stay text until something looks into them.
    #[inline]
    pub fn decode_lazily(&self, vm: &Vm, json: &str) -> Attempt<Js> {
        match json.as_bytes().first() {
            Some(b'{') => vm.lazy(json),
            Some(b'[') => self.decode_array_lazily(vm, json),
            Some(b'n') => Ok(Js::NULL),
            _ => self.decode_frozen(vm, json),
        }
    }

    fn decode_array_lazily(&self, vm: &Vm, json: &str) -> Attempt<Js> {
        let (mut elements, mut at) = (Vec::new(), 1);
        while at + 1 < json.len() {
            let element = &json[at..end_of_value(json.as_bytes(), at)];
            elements.push(match element.starts_with('{') {
                true => vm.lazy(element)?,
                false => self.decode_frozen(vm, element)?,
            });
            at += element.len() + 1;
        }
        vm.frozen_array(elements.into_iter())
    }
}

/// The value of an object's field, whose name is given as it stands between its quotes.
#[inline]
pub fn field<'a>(object: &'a str, name: &str) -> Option<&'a str> {
    let (bytes, name) = (object.as_bytes(), name.as_bytes());
    if bytes.first() != Some(&b'{') {
        return None;
    }
    let start = search(bytes, name).unwrap_or_else(|| walk(bytes, name))? + name.len() + 3;
    object.get(start..end_of_value(bytes, start))
}

/// Whether `"name":` stands at `at`.
#[inline]
fn has_key(object: &[u8], at: usize, name: &[u8]) -> bool {
    let rest = object[at..].strip_prefix(b"\"").and_then(|rest| rest.strip_prefix(name));
    rest.is_some_and(|rest| rest.starts_with(b"\":"))
}

/// Where a field begins, if anywhere, found with no regard to strings and so 16 bytes at a time. It gives up if it finds what
/// may be that field after an inner `{`.
///
/// A quote after a comma is not escaped, so it begins or ends a string, and only punctuation follows one that ends.
/// Before the first inner object, `,"name":` can therefore be nothing but this object's key.
#[inline]
fn search(object: &[u8], name: &[u8]) -> Option<Option<usize>> {
    let initial = *name.first().filter(|byte| !matches!(byte, b',' | b':' | b']' | b'}'))?;
    let colon = name.len() + 2;
    let last = object.len().checked_sub(colon + 16).filter(|&last| last > 0)?;
    let is = |at: usize, byte| chunk_at(object, at).simd_eq(u8x16::splat(byte));
    let (mut at, mut may_be_inside) = (1, false);
    loop {
        let mut found =
            (is(at, b'{') | is(at, b'"') & is(at + 1, initial) & is(at + colon, b':')).to_bitmask();
        while found != 0 {
            let at = at + found.trailing_zeros() as usize;
            if object[at] == b'{' {
                may_be_inside = true;
            } else if (at == 1 || object[at - 1] == b',') && has_key(object, at, name) {
                return (!may_be_inside).then_some(Some(at));
            }
            found &= found - 1;
        }
        if at == last {
            return Some(None);
        }
        at = last.min(at + 16);
    }
}

/// Where a field begins, found by stepping over those before it.
fn walk(object: &[u8], name: &[u8]) -> Option<usize> {
    let mut at = 1;
    while object.get(at) == Some(&b'"') {
        let colon = end_of_string(object, at);
        if object.get(at + 1..colon - 1) == Some(name) {
            return Some(at);
        }
        at = end_of_value(object, colon + 1) + 1;
    }
    None
}

/// Where the string that begins at `start` ends, past its closing quote.
#[inline]
fn end_of_string(bytes: &[u8], start: usize) -> usize {
    let mut at = start + 1;
    loop {
        at += plain_prefix::<false>(bytes.get(at..).unwrap_or_default());
        match bytes.get(at) {
            Some(b'\\') => at += 2,
            _ => return at + 1,
        }
    }
}

/// Where the member or element that begins at `start` ends: at the comma or bracket that follows it.
#[inline]
fn end_of_value(bytes: &[u8], start: usize) -> usize {
    let (mut at, mut depth) = (start, 0);
    while let Some(byte) = bytes.get(at) {
        match byte {
            b'"' => at = end_of_string(bytes, at) - 1,
            b'{' | b'[' => depth += 1,
            b',' | b'}' | b']' if depth == 0 => break,
            b'}' | b']' => depth -= 1,
            _ => {}
        }
        at += 1;
    }
    at.min(bytes.len())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use serde_json::{Map, Value};

    /// Short, and made of what JSON is, so that keys recur and strings look like them.
    const NAME: &str = r#"[ab]{0,2}|[a,:"\\\]}é]{0,2}"#;
    const TEXT: &str = r#"[a,:"\\\]}]{0,3}|[a,:"\\\[{]{0,6}|x{0,40}"#;

    fn object(values: impl Strategy<Value = Value>) -> impl Strategy<Value = Value> {
        vec((NAME, values), 0..8).prop_map(|fields| Map::from_iter(fields).into())
    }

    fn value() -> impl Strategy<Value = Value> {
        let leaf =
            prop_oneof![4 => TEXT.prop_map(Value::from), 1 => any::<Option<i8>>().prop_map(Value::from)];
        leaf.prop_recursive(2, 8, 4, |inner| {
            prop_oneof![vec(inner.clone(), 0..4).prop_map(Value::from), object(inner)]
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn a_field_is_what_a_parser_finds(object in object(value()), others in vec(NAME, 8)) {
            let json = object.to_string();
            for name in object.as_object().unwrap().keys().chain(&others) {
                let (quoted, expected) = (Value::from(&**name).to_string(), object.get(name).map(Value::to_string));
                prop_assert_eq!(super::field(&json, &quoted[1..quoted.len() - 1]), expected.as_deref());
            }
        }
    }

    #[test]
    fn what_only_looks_like_a_key_is_passed() {
        for (decoy, name) in [(r#""b":{"c":0,"a":0}"#, "a"), (r#""b\"a":0"#, "a"), (r#""b":[",",":"]"#, ",")]
        {
            let json = format!(r#"{{{decoy},"{name}":1,"padding":"to sixteen bytes"}}"#);
            assert_eq!(super::field(&json, name), Some("1"), "{json}");
        }
    }
}
