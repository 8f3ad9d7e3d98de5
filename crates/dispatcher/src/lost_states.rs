//! Timers whose states have been deleted with lost ids. Their steps count from zero again, so they find old receipts and save
//! nothing.

use hence_causal::Time;
use hence_lattice::Text;
use hence_wire::Table;

/// More steps than a timer takes in a receipt's life.
const LEAP: u64 = 1 << 32;

/// For each timer, a step that is known to be saved, and a time by which it was, until the store shows another state.
#[derive(Default)]
pub struct LostStates(Table<Text, (u64, Time)>);

impl LostStates {
    pub fn note_saved(&mut self, function: &Text, number: u64, by: Time) {
        self.0.insert(function.clone(), (number, by));
    }

    pub fn note_state(&mut self, function: &Text) {
        self.0.remove(function);
    }

    /// A number to go on from, if a `snapshot` that must have the next step's record still shows so many `steps`.
    pub fn way_on(&self, function: &Text, steps: u64, snapshot: Time) -> Option<u64> {
        let &(number, by) = self.0.get(function)?;
        (number.checked_sub(steps)?.is_multiple_of(LEAP) && by <= snapshot)
            .then(|| number.checked_add(LEAP))?
    }
}
