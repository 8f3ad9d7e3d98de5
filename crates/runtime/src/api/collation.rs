//! `localeCompare`, in the root order of Unicode's collation, which is also English's. QuickJS goes by code points.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::LazyLock;

use icu_collator::options::CollatorOptions;
use icu_collator::{CollatorBorrowed, CollatorPreferences};
use icu_properties::CodePointSetData;
use icu_properties::props::GraphemeExtend;

use super::check::must_be;
use crate::quickjs::{Attempt, Characters, ErrorKind, Js, Ref, Vm};

static COLLATOR: LazyLock<CollatorBorrowed> = LazyLock::new(|| {
    CollatorBorrowed::try_new(CollatorPreferences::default(), CollatorOptions::default())
        .expect("the root order is compiled in")
});

/// The most combining marks in a row of a [stream-safe](https://unicode.org/reports/tr15/#Stream_Safe_Text_Format) text.
const MAX_MARKS: usize = 30;
const GRAPHEME_JOINER: u16 = 0x34f;

pub(super) fn locale_compare(vm: &Vm, this: Ref, other: Ref) -> Attempt<Js> {
    if this.is_nullish() {
        return Err(must_be(vm, ErrorKind::Type, "what localeCompare is called on", "a string"));
    }
    let order = vm.with_characters(this, |a| vm.with_characters(other, |b| collate(vm, a, b)))???;
    Ok(Js::number(f64::from(order as i8)))
}

fn collate(vm: &Vm, a: Characters, b: Characters) -> Attempt<Ordering> {
    use Characters::{Latin1, Utf16};
    // The most that the collator holds. One wide character may stand for eighteen.
    let weight = |text: &Characters| match text {
        Latin1(text) => text.len() * 32,
        Utf16(text) => text.len() * 256,
    };
    let bytes = weight(&a) + weight(&b);
    vm.charge(bytes)?;
    let order = match (a, b) {
        (Latin1(a), Latin1(b)) => COLLATOR.compare_latin1(a, b),
        (Latin1(a), Utf16(b)) => COLLATOR.compare_latin1_utf16(a, &stream_safe(b)),
        (Utf16(a), Latin1(b)) => COLLATOR.compare_latin1_utf16(b, &stream_safe(a)).reverse(),
        (Utf16(a), Utf16(b)) => COLLATOR.compare_utf16(&stream_safe(a), &stream_safe(b)),
    };
    vm.refund(bytes);
    Ok(order)
}

/// The collator cannot be interrupted, and takes quadratic time over a run of marks. So a character that counts for
/// nothing breaks up any run that is longer than a language needs.
fn stream_safe(text: &[u16]) -> Cow<'_, [u16]> {
    if text.len() <= MAX_MARKS {
        return text.into();
    }
    let all_marks = CodePointSetData::new::<GraphemeExtend>();
    let (mut safe, mut marks) = (Vec::with_capacity(text.len()), 0);
    for decoded in char::decode_utf16(text.iter().copied()) {
        marks = if decoded.as_ref().is_ok_and(|&it| all_marks.contains(it)) { marks + 1 } else { 0 };
        if marks > MAX_MARKS {
            safe.push(GRAPHEME_JOINER);
            marks = 1;
        }
        match decoded {
            Ok(character) => safe.extend_from_slice(character.encode_utf16(&mut [0; 2])),
            Err(lone) => safe.push(lone.unpaired_surrogate()),
        }
    }
    safe.into()
}
