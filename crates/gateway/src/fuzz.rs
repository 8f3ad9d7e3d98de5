//! The private decoders, for `hence-decoders`.

use crate::http::request::{MAX_BODY, Parsed, Parser, unescape};

/// A request gets one verdict, whether it comes whole or `step` bytes at a time.
pub fn request(bytes: &[u8], step: usize) {
    let verdict = |step| {
        let mut parser = Parser::default();
        let ends = (step..bytes.len()).step_by(step).chain([bytes.len()]);
        ends.map(|end| parser.parse(&bytes[..end])).find(|parsed| !matches!(parsed, Parsed::Partial { .. }))
    };
    let whole = verdict(usize::MAX);
    if let Some(Parsed::Whole(request, length)) = &whole {
        assert!(*length <= bytes.len() && request.body.len() <= MAX_BODY);
        unescape(request.path);
    }
    match (verdict(step), whole) {
        // A head is looked at again only when a line ends, so a refusal may have to wait for that.
        (None, Some(Parsed::Refused(..))) if !bytes.ends_with(b"\n") => {}
        (in_pieces, whole) => assert_eq!(in_pieces, whole),
    }
}

pub fn takes_arguments(text: &str) -> bool {
    crate::call::check_arguments(text).is_ok()
}
