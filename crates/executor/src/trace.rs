//! The spans of a job that is being traced. Other jobs have none of this.

use std::time::Duration;

use hence_wire::message::span::{Activity, Span};
use hence_wire::{Address, Moment};

const MAX_SPANS: usize = 1000;
/// Marks a span that is still open.
const OPEN: Duration = Duration::MAX;

pub struct Trace {
    executor: Address,
    began: Moment,
    spans: Vec<Span>,
    /// The call, read or attempt that each span is of, unless it came from another executor.
    ids: Vec<Option<u64>>,
}

impl Trace {
    pub fn new(executor: Address, began: Moment) -> Box<Trace> {
        Box::new(Trace { executor, began, spans: Vec::new(), ids: Vec::new() })
    }

    fn index(&self, id: u64) -> Option<usize> {
        self.ids.iter().rposition(|&other| other == Some(id))
    }

    pub fn open(&mut self, id: u64, parent: Option<u64>, activity: Activity, now: Moment) {
        if self.spans.len() < MAX_SPANS && self.index(id).is_none() {
            let (parent, start) = (parent.and_then(|parent| self.index(parent)), now.since(self.began));
            self.spans.push(Span { activity, parent, executor: self.executor, start, end: OPEN });
            self.ids.push(Some(id));
        }
    }

    pub fn close(&mut self, id: u64, now: Moment) {
        if let Some(index) = self.index(id) {
            self.spans[index].end = now.since(self.began);
        }
    }

    /// Puts what another executor did for a call beneath that call.
    pub fn adopt(&mut self, call: u64, mut spans: Vec<Span>, sent: Moment, now: Moment) {
        let (Some(call), first) = (self.index(call), self.spans.len()) else { return };
        spans.truncate(MAX_SPANS - first);
        Span::align(&mut spans, sent.since(self.began), now.since(self.began));
        for span in spans {
            self.spans.push(Span { parent: Some(span.parent.map_or(call, |parent| first + parent)), ..span });
            self.ids.push(None);
        }
    }

    pub fn finish(mut self, now: Moment) -> Vec<Span> {
        self.spans.iter_mut().for_each(|span| span.end = span.end.min(now.since(self.began)));
        self.spans
    }
}
