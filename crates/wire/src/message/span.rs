use std::time::Duration;

use hence_lattice::Text;
use serde::{Deserialize, Serialize};

use crate::Address;

/// A stretch of a traced request's work. Spans travel back with the answers, and only the gateway
/// knows the trace's id or asks a wall clock, so executors export nothing and need not agree on the time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub activity: Activity,
    /// The index of an earlier span in the same list, or `None` for the sender's own.
    pub parent: Option<usize>,
    pub executor: Address,
    /// Both since the request or call arrived.
    pub start: Duration,
    pub end: Duration,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Activity {
    Function(Text),
    Miss { keys: usize },
    Append { writes: usize },
}

impl Span {
    /// Moves another node's spans onto this one's clock, given when it was asked and when it
    /// answered. The way there is taken to be as long as the way back.
    pub fn align(spans: &mut [Span], asked: Duration, answered: Duration) {
        let worked = spans.iter().map(|span| span.end).max().unwrap_or_default();
        let shift = asked + answered.saturating_sub(asked + worked) / 2;
        spans.iter_mut().for_each(|span| (span.start, span.end) = (span.start + shift, span.end + shift));
    }
}
