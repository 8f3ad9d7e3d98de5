//! How long a node bears with another's silence.
//!
//! A false suspicion is safe, but costs a pause and perhaps a copy, and on a starved host those
//! bring on the next one. So each time that a suspect turns out to be alive, the node waits longer.

use std::collections::BTreeMap;
use std::time::Duration;

use wire::Moment;
use wire::map::NodeId;

/// A suspect that speaks within this long was slow, not gone.
const ALIBI: Duration = Duration::from_secs(2);
/// Each adds half the usual wait. With this many, writes still resume within 1.5 s.
const MAX_MISTAKES: u32 = 4;
const FORGET_ONE_AFTER: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Patience {
    suspects: BTreeMap<NodeId, Moment>,
    mistakes: u32,
    last_mistake: Moment,
    /// The nodes that the controllers call down, and when that last changed.
    down: Vec<NodeId>,
    down_changed: Option<Moment>,
}

impl Patience {
    pub fn of(&self, usual: Duration, now: Moment) -> Duration {
        usual * (2 + self.mistakes(now)) / 2
    }

    fn mistakes(&self, now: Moment) -> u32 {
        self.mistakes.saturating_sub(now.since(self.last_mistake).div_duration_f32(FORGET_ONE_AFTER) as u32)
    }

    pub fn suspect(&mut self, silent: &[NodeId], now: Moment) {
        self.suspects.extend(silent.iter().map(|&node| (node, now)));
    }

    pub fn heard(&mut self, node: NodeId, now: Moment) {
        if self.suspects.remove(&node).is_some_and(|suspected| now.since(suspected) < ALIBI) {
            (self.mistakes, self.last_mistake) = (MAX_MISTAKES.min(self.mistakes(now) + 1), now);
        }
    }

    pub fn note_down(&mut self, down: &[NodeId], now: Moment) {
        if self.down != down {
            (self.down, self.down_changed) = (down.to_vec(), Some(now));
        }
    }

    /// Whether no node has gone down or come back for this long.
    pub fn is_settled(&self, span: Duration, now: Moment) -> bool {
        self.down_changed.is_none_or(|changed| now.since(changed) >= span)
    }

    /// Whether the network or the hosts have lately been too erratic to move anything by choice.
    pub fn is_troubled(&self, now: Moment) -> bool {
        self.mistakes > 0 && now.since(self.last_mistake) < FORGET_ONE_AFTER
    }
}
