//! Tells the waits that a machine's stutter causes from those of a queue.
//!
//! A thread whose host takes its core away for tens of milliseconds keeps calls waiting however few it is sent. A narrower
//! window does not shorten that wait. It only leaves the executor idle in between.
//!
//! A wait is known to be of that kind if answers paused for as long, and a later call got straight through the same executor.
//! Waits of that length are then **excused**, but only where calls keep getting straight through. A queue that stands counts in full.

use std::time::Duration;

use hence_wire::flow::{Resource, Wait};
use hence_wire::{Address, Moment, Table};

use crate::window::TARGET;

/// A shorter wait is none, and a shorter time between answers is no pause.
const BRIEF: Duration = Duration::from_millis(4);
/// A queue stands once no call has got straight through for this long. The calls that pile up in a few stalls take most of
/// that to clear, and a window that is cut for them leaves its executor idle. See journal/stutter.md.
const STANDING: Duration = Duration::from_millis(450);
const MAX_EXCUSED: Duration = Duration::from_millis(100);
/// What is excused loses one part in this many with each round.
const FADING: u32 = 32;

/// An executor's time since a call last got straight through it.
struct Spell {
    began: Moment,
    last_answer: Moment,
    /// The sum of the pauses between its answers.
    paused: Duration,
    /// The longest that a call has waited for CPU.
    longest: Duration,
}

/// What the answers of one function have shown.
#[derive(Default)]
pub struct Stutter {
    spells: Table<Address, Spell>,
    excused: Duration,
}

impl Stutter {
    /// Takes the wait that an executor's answer has met. Returns how much of such a wait is excused.
    pub fn excuse(&mut self, executor: Address, wait: Option<Wait>, now: Moment) -> Duration {
        let spell = self.spells.get_mut(&executor).filter(|spell| now.since(spell.began) < STANDING);
        let Some(wait) = wait.filter(|wait| wait.time >= BRIEF) else {
            let passed = spell.map(|spell| spell.longest.saturating_sub(TARGET).min(spell.paused));
            self.excused = self.excused.max(passed.unwrap_or_default().min(MAX_EXCUSED));
            let (paused, longest) = Default::default();
            self.spells.insert(executor, Spell { began: now, last_answer: now, paused, longest });
            return self.excused;
        };
        let Some(spell) = spell else { return Duration::ZERO };
        let gap = now.since(std::mem::replace(&mut spell.last_answer, now));
        if gap >= BRIEF {
            spell.paused += gap;
        }
        if wait.resource == Resource::Cpu {
            spell.longest = spell.longest.max(wait.time);
        }
        self.excused
    }

    /// Whether calls meet waits that pass, and so some executor has time to spare in between.
    pub fn is_present(&self) -> bool {
        self.excused >= BRIEF && !self.spells.is_empty()
    }

    pub fn end_round(&mut self, now: Moment) {
        self.spells.retain(|_, spell| now.since(spell.began) < STANDING);
        self.excused -= self.excused / FADING;
    }
}
