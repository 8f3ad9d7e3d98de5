//! `TextEncoder` and `TextDecoder`, by the [Encoding Standard](https://encoding.spec.whatwg.org).

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};

use super::{Arguments, Group};
use crate::quickjs::{Attempt, ErrorKind, Js};

pub const GROUP: Group = Group {
    globals: &["TextEncoder", "TextDecoder"],
    script: include_str!("text.js"),
    natives: &[
        ("encode", |it| it.engine.vm.byte_array(it.text(0)?.as_bytes())),
        ("prefixWithin", |it| {
            let text = it.text(0)?;
            it.engine.vm.string(&text[..text.floor_char_boundary(it.count(1))])
        }),
        ("encodingOf", |it| it.engine.vm.string(&encoding(it)?.name().to_lowercase())),
        ("decode", decode),
    ],
};

fn encoding(arguments: &Arguments) -> Attempt<&'static Encoding> {
    let label = arguments.text(0)?;
    Encoding::for_label_no_replacement(label.as_bytes()).ok_or_else(|| {
        arguments.engine.vm.throw_new(ErrorKind::Range, format!("there is no encoding {label:?}"))
    })
}

/// `(encoding, held, bytes, isFatal, hasMore)` gives the text, and the bytes to hold until there are more.
fn decode(arguments: &Arguments) -> Attempt<Js> {
    let (vm, encoding) = (&arguments.engine.vm, encoding(arguments)?);
    let refuse = |problem| vm.throw_new(ErrorKind::Type, format!("{problem} {}", encoding.name()));
    let bytes = [arguments.bytes(1)?, arguments.bytes(2)?].concat();
    arguments.admit(3 * bytes.len())?;
    let held = match arguments.is_true(4) {
        true => unfinished(encoding, &bytes).ok_or_else(|| refuse("functions cannot stream"))?,
        false => 0,
    };
    let (whole, held) = bytes.split_at(bytes.len() - held);
    let (text, is_malformed) = encoding.decode_without_bom_handling(whole);
    if is_malformed && arguments.is_true(3) {
        return Err(refuse("the data is not valid"));
    }
    vm.array_of([vm.string(&text), vm.byte_array(held)])
}

/// How many of the last bytes begin a character. `None` if the end alone cannot tell.
fn unfinished(encoding: &'static Encoding, bytes: &[u8]) -> Option<usize> {
    if encoding == UTF_8 {
        let is_beginning = |count: &usize| {
            str::from_utf8(&bytes[bytes.len() - count..]).is_err_and(|error| error.error_len().is_none())
        };
        Some((1..=bytes.len().min(3)).find(is_beginning).unwrap_or(0))
    } else if encoding == UTF_16LE || encoding == UTF_16BE {
        let (units, odd) = bytes.as_chunks::<2>();
        let is_leading = units.last().is_some_and(|it| it[usize::from(encoding == UTF_16LE)] & 0xfc == 0xd8);
        Some(odd.len() + 2 * usize::from(is_leading))
    } else {
        encoding.is_single_byte().then_some(0)
    }
}
