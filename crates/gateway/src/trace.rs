//! Traces: a W3C `traceparent` comes in with a call, and its spans go out with the response.

use std::time::Duration;

use hence_causal::Time;
use hence_lattice::Text;
use hence_wire::message::span::Span;

/// Where in a caller's trace a call belongs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Parent {
    pub trace: u128,
    pub span: u64,
}

impl Parent {
    /// `None` if the header is malformed, or the caller is not recording this trace.
    pub fn read(header: &str) -> Option<Parent> {
        let mut fields = header.split('-');
        let mut hex = |digits: usize| {
            let field = fields.next().filter(|field| field.len() == digits && !field.starts_with('+'))?;
            u128::from_str_radix(field, 16).ok()
        };
        let (version, trace, span, flags) = (hex(2)?, hex(32)?, hex(16)? as u64, hex(2)?);
        (version != 0xff && trace != 0 && span != 0 && flags & 1 == 1).then_some(Parent { trace, span })
    }
}

/// One traced call, from its arrival to its response.
#[derive(Clone, Debug)]
pub struct Trace {
    pub parent: Parent,
    /// Random. The other spans' ids count on from it.
    pub id: u64,
    pub app: Text,
    pub function: Text,
    pub began: Time,
    pub took: Duration,
    pub status: u16,
    pub spans: Vec<Span>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_well_formed_and_sampled_parent_is_followed() {
        let header = "00-0000000000000000000000000000000a-000000000000000b-01";
        assert_eq!(Parent::read(header), Some(Parent { trace: 10, span: 11 }));
        for (from, to) in [("-01", "-00"), ("a-", "0-"), ("b-", "-"), ("b-", "x-"), ("00-0", "ff-0")] {
            assert_eq!(Parent::read(&header.replace(from, to)), None);
        }
    }
}
