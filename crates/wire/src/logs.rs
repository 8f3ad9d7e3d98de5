//! The newest lines of each app's log. Agents keep what executors print, and gateways their lines on slow calls.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};

use hence_lattice::Text;

use crate::map::Map;
use crate::message::admin::{LogLine, Reply};

const BYTES_AN_APP: usize = 1 << 20;
/// How many bytes and lines are kept of a long message's start, and of its end, where an error has its place.
const HEAD: (usize, usize) = (3584, 90);
const TAIL: (usize, usize) = (512, 10);

/// Leaves out the middle of a long message, and says so.
pub fn shorten(message: &str) -> Cow<'_, str> {
    let head = &message[..message.floor_char_boundary(HEAD.0)];
    let tail = &message[message.ceil_char_boundary(message.len().saturating_sub(TAIL.0))..];
    let head = head.match_indices('\n').nth(HEAD.1 - 1).map_or(head, |(at, _)| &head[..=at]);
    let tail = tail.rmatch_indices('\n').nth(TAIL.1 - 1).map_or(tail, |(at, _)| &tail[at + 1..]);
    match message.len().saturating_sub(head.len() + tail.len()) {
        0 => message.into(),
        left_out => format!("{head} [{left_out} bytes left out] {tail}").into(),
    }
}

#[derive(Default)]
struct Log {
    lines: VecDeque<LogLine>,
    bytes: usize,
    dropped: u64,
}

/// By [namespace](crate::deletion), so that no app is shown the lines of an earlier one of its name.
#[derive(Default)]
pub struct Logs(BTreeMap<Text, Log>);

fn weight(line: &LogLine) -> usize {
    size_of::<LogLine>() + line.text.len()
}

impl Logs {
    pub fn add(&mut self, namespace: Text, line: LogLine) {
        let log = self.0.entry(namespace).or_default();
        log.bytes += weight(&line);
        log.lines.push_back(line);
        while let Some(oldest) = log.lines.pop_front_if(|_| log.bytes > BYTES_AN_APP) {
            (log.bytes, log.dropped) = (log.bytes - weight(&oldest), log.dropped + 1);
        }
    }

    /// Drops the lines of apps that have been deleted.
    pub fn follow(&mut self, map: &Map) {
        let is_current = |namespace: &str| {
            let app = namespace.rsplit_once('#').map_or(namespace, |(app, _)| app);
            map.deletions.namespace_for(app).is_none_or(|current| current == namespace)
        };
        self.0.retain(|namespace, _| is_current(namespace));
    }

    pub fn read(&self, namespace: &str, after: u64) -> Reply {
        let Some(log) = self.0.get(namespace) else { return Reply::Logs { lines: Vec::new(), next: 0 } };
        let next = log.dropped + log.lines.len() as u64;
        // A reader that is ahead was reading this agent before it restarted.
        let seen = if after > next { 0 } else { after.saturating_sub(log.dropped) };
        Reply::Logs { lines: log.lines.iter().skip(seen as usize).cloned().collect(), next }
    }
}
