//! Spells an index's entries as members of sets. This is part of the disk format.
//!
//! Invariant: **members sort by their bytes as entries do by `by`, then id, then field.**

use std::borrow::Cow;
use std::fmt::Write;

/// Ends a string, and sorts below all that one can hold.
const END: char = '\u{1}';
/// Stands before a digit, for a character up to itself.
const ESCAPE: char = '\u{2}';
/// Ends `by`, and sorts below any further part.
const END_OF_PARTS: char = '0';

/// A part of `by`. The kinds sort in this order.
pub enum Part<'a> {
    Null,
    Boolean(bool),
    Number(f64),
    Text(&'a str),
}

pub fn push_part(out: &mut String, part: Part) {
    match part {
        Part::Null => out.push('1'),
        Part::Boolean(flag) => out.push(if flag { '3' } else { '2' }),
        Part::Number(number) => {
            // The sum makes one number of the two zeros.
            let bits = (number + 0.0).to_bits();
            _ = write!(out, "4{:016x}", if bits >> 63 == 1 { !bits } else { bits | 1 << 63 });
        }
        Part::Text(text) => {
            out.push('5');
            push_text(out, text);
        }
    }
}

pub fn push_text(out: &mut String, text: &str) {
    for letter in text.chars() {
        match letter {
            ..=ESCAPE => out.extend([ESCAPE, char::from(b'0' + letter as u8)]),
            _ => out.push(letter),
        }
    }
    out.push(END);
}

/// Makes a member of an entry's parts.
pub fn push_record(out: &mut String, id: &str, field: &str) {
    out.push(END_OF_PARTS);
    push_text(out, id);
    push_text(out, field);
}

/// The string that [`push_text`] has put first, and the rest.
pub fn take_text(spelt: &str) -> Option<(Cow<'_, str>, &str)> {
    let first_mark = spelt.bytes().position(|byte| char::from(byte) <= ESCAPE)?;
    if let Some(rest) = spelt[first_mark..].strip_prefix(END) {
        return Some((spelt[..first_mark].into(), rest));
    }
    let (own, rest) = spelt.split_once(END)?;
    let mut pieces = own.split(ESCAPE);
    let mut text = String::from(pieces.next()?);
    for piece in pieces {
        text.push(char::from(piece.as_bytes().first()?.checked_sub(b'0')?));
        text += piece.get(1..)?;
    }
    Some((text.into(), rest))
}

/// A member's id and field.
pub fn record_of(mut member: &str) -> Option<(Cow<'_, str>, Cow<'_, str>)> {
    loop {
        member = match member.split_at_checked(1)? {
            ("0", rest) => {
                let (id, rest) = take_text(rest)?;
                return Some((id, take_text(rest)?.0));
            }
            ("4", rest) => rest.get(16..)?,
            ("5", rest) => rest.split_once(END)?.1,
            (_, rest) => rest,
        }
    }
}

/// Both bounds are exclusive.
pub fn is_between(member: &str, low: Option<&str>, high: Option<&str>) -> bool {
    low.is_none_or(|low| member > low) && high.is_none_or(|high| member < high)
}

/// The lowest string above all that begin with `prefix`, if there is one.
pub fn above(prefix: &str) -> Option<String> {
    let mut above = String::from(prefix.trim_end_matches(char::MAX));
    let next = (above.pop()?..=char::MAX).nth(1)?;
    above.push(next);
    Some(above)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    type Entry = (Vec<Result<i8, String>>, String, String);

    fn entries() -> impl Strategy<Value = Entry> {
        let text = || "[\\x00-\\x0305a\u{d7ff}\u{10ffff}]{0,3}";
        (prop::collection::vec(prop::result::maybe_ok(-3..3i8, text()), 0..3), text(), text())
    }

    fn member((by, id, field): &Entry) -> String {
        let mut out = String::new();
        for part in by {
            let number = |number: &i8| Part::Number(f64::from(*number) / 2.0);
            push_part(&mut out, part.as_ref().map_or_else(|text| Part::Text(text), number));
        }
        push_record(&mut out, id, field);
        out
    }

    proptest! {
        #[test]
        fn members_sort_as_their_entries_do(a in entries(), b in entries()) {
            prop_assert_eq!(member(&a).cmp(&member(&b)), a.cmp(&b));
            let spelt = member(&a);
            prop_assert_eq!(record_of(&spelt), Some((a.1.into(), a.2.into())));
        }

        #[test]
        fn a_prefix_is_a_range((_, prefix, text) in entries()) {
            let is_within = text >= prefix && above(&prefix).is_none_or(|above| text < above);
            prop_assert_eq!(is_within, text.starts_with(&prefix));
        }
    }
}
