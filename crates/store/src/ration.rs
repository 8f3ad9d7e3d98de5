//! A limit on how fast a store gives large answers, which functions share equally.
//!
//! Every app's reads share one connection to each cache server, and its one thread. A large answer holds up
//! all those behind it, which are then hedged, and so is the large one. Small answers are never rationed.

use hence_wire::Moment;
use hence_wire::flow::Flow;

/// The most that an answer may hold without the ration, and with it.
pub const SMALL_BYTES: usize = 1 << 20;
pub const LARGE_BYTES: usize = hence_lattice::MAX_READ_BYTES;
const BYTES_A_SECOND: f64 = (32 << 20) as f64;

#[derive(Default)]
pub struct Ration {
    /// The bytes that each flow has had, and has not earned back yet. None is zero.
    debts: Vec<(Flow, usize)>,
    topped_up: Moment,
}

impl Ration {
    /// Whether a flow may have a large answer. One that owes nothing always may, whatever the others have had.
    pub fn allows(&mut self, flow: Flow, now: Moment) -> bool {
        self.top_up(now);
        self.debts.iter().map(|it| it.1).sum::<usize>() <= LARGE_BYTES
            || self.debts.iter().all(|it| it.0 != flow)
    }

    /// Counts a large answer.
    pub fn spend(&mut self, flow: Flow, bytes: usize, now: Moment) {
        self.top_up(now);
        match self.debts.iter_mut().find(|it| it.0 == flow) {
            Some((_, debt)) => *debt += bytes,
            None => self.debts.push((flow, bytes)),
        }
    }

    /// Pays equal parts of each debt. What the small ones do not need goes to the others.
    fn top_up(&mut self, now: Moment) {
        let passed = now.since(std::mem::replace(&mut self.topped_up, now));
        let mut earned = (passed.as_secs_f64() * BYTES_A_SECOND) as usize;
        self.debts.sort_by_key(|it| it.1);
        for (debtors, (_, debt)) in (1..=self.debts.len()).rev().zip(&mut self.debts) {
            let paid = (earned / debtors).min(*debt);
            (*debt, earned) = (*debt - paid, earned - paid);
        }
        self.debts.retain(|it| it.1 > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many answers of one size a function gets at a moment.
    fn answers(ration: &mut Ration, function: &str, millis: u64, bytes: usize) -> usize {
        let (flow, now) = (Flow::of("app", function), Moment(millis * 1000));
        std::iter::from_fn(|| ration.allows(flow, now).then(|| ration.spend(flow, bytes, now))).count()
    }

    #[test]
    fn only_what_is_used_is_spent_and_time_earns_it_back() {
        let ration = &mut Ration::default();
        assert_eq!(answers(ration, "one", 0, LARGE_BYTES), 2);
        assert_eq!(answers(ration, "one", 500, LARGE_BYTES), 0);
        assert_eq!(answers(ration, "one", 1000, LARGE_BYTES), 1);
        assert_eq!(answers(ration, "one", 60_000, 2 << 20), 17);
    }

    #[test]
    fn a_function_that_always_asks_first_leaves_another_its_share() {
        let (ration, mut megabytes) = (&mut Ration::default(), [0, 0]);
        for millis in (0..100_000).step_by(10) {
            megabytes[0] += 20 * answers(ration, "greedy", millis, 20 << 20);
            if millis % 100 == 0 {
                megabytes[1] += 2 * answers(ration, "modest", millis, 2 << 20).min(1);
            }
        }
        assert!(megabytes[1] >= 1000 && megabytes[0] + megabytes[1] <= 3300, "{megabytes:?}");
    }
}
