//! Which apps' executors do not get going on this machine: they die young again and again, freeze at once, or hang.
//!
//! The fault may be the machine's or the app's. So it is judged for each app, and one that kills its own
//! executors moves no other's.

use std::collections::BTreeMap;

use hence_lattice::Text;
use hence_wire::Moment;
use hence_wire::message::fleet::Assignment;

use super::supervisor::{MAX_FAILURES, TRY_AGAIN};

#[derive(Default)]
pub struct StartFailures {
    /// By app and slot, how many executors in a row have ended before they were seen to work.
    in_a_row: BTreeMap<(Text, u32), u32>,
    /// The apps that are better off elsewhere, and until when.
    failing: BTreeMap<Text, Moment>,
}

impl StartFailures {
    pub fn failing_apps(&self) -> Vec<Text> {
        self.failing.keys().cloned().collect()
    }

    /// Notes the end of an executor that had not been sent away.
    pub fn ended(&mut self, app: &Text, slot: u32, was_proven: bool, now: Moment) {
        let count = self.in_a_row.entry((app.clone(), slot)).or_default();
        *count = if was_proven { 0 } else { *count + 1 };
        if *count > MAX_FAILURES {
            self.give_up(app, now);
        }
    }

    pub fn give_up(&mut self, app: &Text, now: Moment) {
        if self.failing.insert(app.clone(), now + TRY_AGAIN).is_none() {
            tracing::warn!(
                "executors of {app} do not get going here, so its slots go to any machine where they do"
            );
        }
    }

    /// Forgets the slots that have gone, and the apps that are due another try.
    pub fn forget(&mut self, assignment: &Assignment, now: Moment) {
        self.in_a_row.retain(|(app, slot), _| assignment.get(app).is_some_and(|slots| slots.contains(slot)));
        self.failing.retain(|_, until| now < *until);
    }
}
