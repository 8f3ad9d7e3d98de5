//! One form for all the spellings of a JSON value. Receipts keep hashes of it, so it is part of the disk format.
//!
//! Two texts have the same form just if `JSON.parse` gives equal values, whatever the order of their fields. `serde_json::Value`
//! will not do: it refuses half a surrogate pair, `1e999` and deep nesting, all of which a function can be called with.

use std::ops::Range;

/// A longer object is replaced by its hash, so that sorting those around it does not copy it again and again.
const MAX_OBJECT_BYTES: usize = 256;

/// `json` must be well-formed, and nested no deeper than the gateway allows.
pub fn form(json: &str) -> Vec<u8> {
    let mut writer = Writer { rest: json, form: Vec::with_capacity(2 * json.len()), fields: Vec::new() };
    writer.value();
    writer.form
}

struct Writer<'a> {
    rest: &'a str,
    form: Vec<u8>,
    /// Those of the objects that are open.
    fields: Vec<Field>,
}

/// Where a field's name is in the form, and where its value ends.
struct Field {
    name: Range<usize>,
    end: usize,
}

impl<'a> Writer<'a> {
    /// Writes the next value. Returns false if its array or object ends instead.
    fn value(&mut self) -> bool {
        self.rest = self.rest.trim_start_matches([' ', '\t', '\r', '\n', ',', ':']);
        let Some(first) = self.rest.bytes().next() else { return false };
        match first {
            b'"' => self.string(),
            b'[' => self.array(),
            b'{' => self.object(),
            b']' | b'}' => _ = self.take(1),
            _ => self.scalar(),
        }
        !matches!(first, b']' | b'}')
    }

    fn take(&mut self, length: usize) -> &'a str {
        let (taken, rest) = self.rest.split_at_checked(length).unwrap_or((self.rest, ""));
        self.rest = rest;
        taken
    }

    fn scalar(&mut self) {
        let text = self.take(self.rest.find([',', ']', '}']).unwrap_or(self.rest.len())).trim_end();
        match text.parse::<f64>() {
            Ok(number) => {
                self.form.push(b'#');
                // Adding zero makes one number of 0 and -0.
                self.form.extend((number + 0.0).to_le_bytes());
            }
            Err(_) => self.form.extend(text.as_bytes()),
        }
    }

    fn string(&mut self) {
        let mut strings = serde_json::Deserializer::from_str(self.rest).into_iter::<Unescaped>();
        let Some(Ok(Unescaped(bytes))) = strings.next() else { return self.rest = "" };
        self.take(strings.byte_offset());
        self.form.push(b'"');
        self.form.extend((bytes.len() as u32).to_le_bytes());
        self.form.extend(&*bytes);
    }

    fn array(&mut self) {
        self.take(1);
        self.form.push(b'[');
        while self.value() {}
        self.form.push(b']');
    }

    fn object(&mut self) {
        self.take(1);
        let (start, outer_fields) = (self.form.len(), self.fields.len());
        let mut end = start;
        while self.value() {
            let name = end..self.form.len();
            self.value();
            end = self.form.len();
            self.fields.push(Field { name, end });
        }

        let (form, fields) = (&mut self.form, &mut self.fields[outer_fields..]);
        fields.sort_by_key(|field| &form[field.name.clone()]);
        form.push(b'{');
        for (index, Field { name, end }) in fields.iter().enumerate() {
            // Of fields with one name, the last counts.
            if fields.get(index + 1).is_none_or(|next| form[next.name.clone()] != form[name.clone()]) {
                form.extend_from_within(name.start..*end);
            }
        }
        form.push(b'}');
        if form.len() - end > MAX_OBJECT_BYTES {
            let hash = blake3::hash(&form[end..]);
            form.truncate(start);
            form.push(b'=');
            form.extend(hash.as_bytes());
        } else {
            form.drain(start..end);
        }
        self.fields.truncate(outer_fields);
    }
}

/// As bytes, a string parses even if it is not valid Unicode.
#[derive(serde::Deserialize)]
struct Unescaped<'a>(#[serde(borrow, with = "serde_bytes")] std::borrow::Cow<'a, [u8]>);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn texts_have_one_form_just_if_they_are_one_value() {
        let (long, deep) = ("x".repeat(MAX_OBJECT_BYTES), |inner| "[".repeat(500) + inner + &"]".repeat(500));
        let values: &[&[&str]] = &[
            &["null", " null\r\n"],
            &[r#""null""#],
            &["true"],
            &["false"],
            &["0", "-0", "0.0e7", "1e-999"],
            &["5", "5.0", "50E-1", "0.5e+1 "],
            &["0.1", "0.10000000000000001"],
            &["0.1000000000000001"],
            &["1e999", "2e999"],
            &["-1e999"],
            &[r#""5""#],
            &[r#""é/😀\"""#, r#""\u00E9\/\ud83d\ude00\u0022""#],
            &[r#""\ud800""#, r#""\uD800""#],
            &[r#""\ud801""#],
            &[r#""\ufffd""#],
            &["[]", "[ ]"],
            &["{}", "{\n}"],
            &["[1,2]", "[ 1 , 2 ]"],
            &["[2,1]"],
            &["[[1],2]"],
            &["[[1,2]]"],
            &[r#"["a",1]"#],
            &[r#"["a,","b"]"#],
            &[r#"["a",",b"]"#],
            &[r#"{"a":1}"#, r#"{"a":2,"\u0061":1}"#],
            &[r#"{"a":{"b":1,"c":[true]},"d":2}"#, r#"{"d": 2, "a": {"c": [true ], "b": 1}}"#],
            &[r#"{"a":{"b":1,"c":[true],"d":2}}"#],
            &[&format!(r#"[{{"a":"{long}","b":1}}]"#), &format!(r#"[{{"b":1,"a":"{long}"}}]"#)],
            &[&format!(r#"[{{"a":"{long}","b":2}}]"#)],
            &[&deep("1"), &deep(" 1.0")],
            &[&deep("2")],
        ];
        let forms =
            (0..).zip(values).flat_map(|(value, texts)| texts.iter().map(move |it| (value, it, form(it))));
        let forms = Vec::from_iter(forms);
        for (value, text, form) in &forms {
            for (other_value, other_text, other_form) in &forms {
                assert_eq!(form == other_form, value == other_value, "{text} and {other_text}");
            }
        }
    }

    #[test]
    fn the_form_is_the_one_that_receipts_were_saved_with() {
        assert_eq!(form(r#"{"b":[null],"a":2}"#), b"{\"\x01\0\0\0a#\0\0\0\0\0\0\0\x40\"\x01\0\0\0b[null]}");
    }
}
