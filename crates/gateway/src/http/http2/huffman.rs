//! Decodes the Huffman code of RFC 7541, appendix B. It is canonical, so the lengths of its codes define it.

/// In bits, for each byte. The code that ends a string comes after all these, and is never valid.
const LENGTHS: [u8; 256] = [
    13, 23, 28, 28, 28, 28, 28, 28, 28, 24, 30, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 30, 28, 28, 28,
    28, 28, 28, 28, 28, 28, 6, 10, 10, 12, 13, 6, 8, 11, 10, 10, 8, 11, 8, 6, 6, 6, 5, 5, 5, 6, 6, 6, 6, 6,
    6, 6, 7, 8, 15, 6, 12, 10, 13, 6, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 8, 7,
    8, 13, 19, 13, 14, 6, 15, 5, 6, 5, 6, 5, 6, 6, 6, 5, 7, 7, 6, 6, 6, 5, 6, 7, 6, 5, 5, 6, 7, 7, 7, 7, 7,
    15, 11, 14, 13, 28, 20, 22, 20, 20, 22, 22, 22, 23, 22, 23, 23, 23, 23, 23, 24, 23, 24, 24, 22, 23, 24,
    23, 23, 23, 23, 21, 22, 23, 22, 23, 23, 24, 22, 21, 20, 22, 22, 23, 23, 21, 23, 22, 22, 24, 21, 22, 23,
    23, 21, 21, 22, 21, 23, 22, 23, 23, 20, 22, 22, 22, 23, 22, 22, 23, 26, 26, 20, 19, 22, 23, 22, 25, 26,
    26, 26, 27, 27, 26, 24, 25, 19, 21, 26, 27, 27, 26, 27, 24, 21, 21, 26, 26, 28, 27, 27, 27, 20, 24, 20,
    21, 22, 21, 21, 23, 22, 22, 25, 25, 24, 24, 26, 23, 26, 27, 26, 26, 27, 27, 27, 27, 27, 28, 27, 27, 27,
    27, 27, 26,
];
/// Codes of up to this many bits are found in one step. That is every letter, digit and common mark.
const QUICK_BITS: u32 = 10;

#[derive(Clone, Copy, Default)]
struct Code {
    /// From the top down.
    bits: u32,
    length: u8,
    byte: u8,
}

struct Tables {
    ascending: Vec<Code>,
    /// A byte and its code's length, by the next bits. The length is zero if the code is longer than those.
    quick: [(u8, u8); 1 << QUICK_BITS],
}

static TABLES: std::sync::LazyLock<Tables> = std::sync::LazyLock::new(|| {
    let mut ascending =
        Vec::from_iter((0..=255).zip(LENGTHS).map(|(byte, length)| Code { bits: 0, length, byte }));
    ascending.sort_by_key(|code| code.length);
    let (mut next, mut quick) = (0, [(0, 0); _]);
    for code in &mut ascending {
        code.bits = next;
        next += 1 << (32 - code.length);
        if u32::from(code.length) <= QUICK_BITS {
            let [from, to] = [code.bits, next].map(|bits| (bits >> (32 - QUICK_BITS)) as usize);
            quick[from..to].fill((code.byte, code.length));
        }
    }
    Tables { ascending, quick }
});

/// Appends what `coded` stands for. `None` if it is not a whole string.
pub fn decode(mut coded: &[u8], text: &mut Vec<u8>) -> Option<()> {
    let Tables { ascending, quick } = &*TABLES;
    text.reserve(coded.len() * 8 / 5);
    // The top `count` bits have been read and not decoded. The rest are zero.
    let (mut bits, mut count) = (0u64, 0);
    loop {
        if count < 32 {
            let (first, rest) = coded.split_at(coded.len().min(4));
            for &byte in first {
                bits |= u64::from(byte) << (56 - count);
                count += 8;
            }
            coded = rest;
        }
        let (mut byte, mut length) = quick[(bits >> (64 - QUICK_BITS)) as usize];
        if length == 0 {
            let next = (bits >> 32) as u32;
            let code = ascending[ascending.partition_point(|code| code.bits <= next) - 1];
            ((next ^ code.bits) >> (32 - code.length) == 0).then_some(())?;
            (byte, length) = (code.byte, code.length);
        }
        if u32::from(length) > count {
            return (count < 8 && bits.leading_ones() == count).then_some(());
        }
        text.push(byte);
        bits <<= length;
        count -= u32::from(length);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_the_standards_example_and_only_right_padding() {
        let text = |coded: &[u8]| {
            let mut text = Vec::new();
            decode(coded, &mut text).map(|()| String::from_utf8(text).unwrap())
        };
        assert_eq!(text(b"\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff").unwrap(), "www.example.com");
        assert_eq!([text(b""), text(b"\x1f")], [Some("".into()), Some("a".into())]);
        assert_eq!([text(b"\x1e"), text(b"\x1f\xff"), text(b"\xff\xff\xff\xff")], [None, None, None]);
    }
}
