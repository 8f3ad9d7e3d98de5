//! Traces: a W3C `traceparent` comes in with a call, and its spans go out as OTLP.

use std::time::Duration;

use hence_causal::Time;
use hence_lattice::Text;
use hence_wire::message::span::{Activity, Span};
use serde_json::{Value, json};

/// Where in a caller's trace a call belongs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Parent {
    trace: u128,
    span: u64,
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
    pub(crate) parent: Parent,
    /// Random. The other spans' ids count on from it.
    pub(crate) id: u64,
    pub(crate) app: Text,
    pub(crate) function: Text,
    pub(crate) began: Time,
    pub(crate) took: Duration,
    pub(crate) status: u16,
    pub(crate) spans: Vec<Span>,
}

impl Trace {
    /// The body of an OTLP/HTTP export request, in its JSON form.
    pub fn export(traces: &[Trace]) -> String {
        let spans: Vec<Value> = traces.iter().flat_map(Trace::spans).collect();
        let resource = json!({"attributes": [text("service.name", "hence")]});
        json!({"resourceSpans": [{"resource": resource, "scopeSpans": [{"scope": {"name": "hence"}, "spans": spans}]}]}).to_string()
    }

    fn spans(&self) -> impl Iterator<Item = Value> {
        const INTERNAL: u8 = 1;
        const SERVER: u8 = 2;
        const ERROR: u8 = 2;
        let id = |index: Option<usize>| self.id.wrapping_add(index.map_or(0, |index| index as u64 + 1));
        let span = move |id: u64, parent: u64, name: String, start, end, attributes: Vec<Value>| {
            let nanos = |since: Duration| format!("{}000", (self.began + since).0);
            json!({
                "traceId": format!("{:032x}", self.parent.trace),
                "spanId": format!("{id:016x}"),
                "parentSpanId": format!("{parent:016x}"),
                "name": name,
                "kind": INTERNAL,
                "startTimeUnixNano": nanos(start),
                "endTimeUnixNano": nanos(end),
                "attributes": attributes,
            })
        };

        let name = format!("POST /v1/apps/{}/call/{}", self.app, self.function);
        let attributes =
            vec![text("hence.app", &self.app), number("http.response.status_code", self.status.into())];
        let mut whole = span(self.id, self.parent.span, name, Duration::ZERO, self.took, attributes);
        whole["kind"] = SERVER.into();
        if self.status != 200 {
            whole["status"] = json!({"code": ERROR});
        }
        let parts = self.spans.iter().enumerate().map(move |(index, part)| {
            let (name, detail) = match &part.activity {
                Activity::Function(name) => (name.as_str(), text("code.function.name", name)),
                Activity::Miss { keys } => ("miss", number("hence.keys", *keys)),
                Activity::Append { writes } => ("append", number("hence.writes", *writes)),
            };
            let attributes = vec![detail, text("hence.executor", &part.executor.to_string())];
            span(id(Some(index)), id(part.parent), name.into(), part.start, part.end, attributes)
        });
        std::iter::once(whole).chain(parts)
    }
}

fn text(key: &str, value: &str) -> Value {
    json!({"key": key, "value": {"stringValue": value}})
}

fn number(key: &str, value: usize) -> Value {
    json!({"key": key, "value": {"intValue": value.to_string()}})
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
