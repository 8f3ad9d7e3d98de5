//! What is due by the date, but not yet by cluster time. It is passed over, as jobs behind it may be due by both.

use std::time::Duration;

use hence_causal::Time;
use hence_jobs::queue::Field;
use hence_wire::Table;

use crate::agenda::{Agenda, Source};

/// A source is read again this much later for each further page that was passed over, which bounds the work.
const PAUSE_A_PAGE: Duration = Duration::from_millis(200);
/// Clocks that are corrected may make a job due sooner than it seemed.
const LOOK_AGAIN: Duration = Duration::from_secs(10);

struct Passed {
    first: Field,
    /// When the soonest is due.
    ripe: Time,
    not_before: Time,
}

#[derive(Default)]
pub struct Unripe(Table<Source, Passed>);

impl Unripe {
    /// Notes the fields of one page that was read at the snapshot `now`, each with the time at which it is due.
    pub fn pass_over(&mut self, source: &Source, fields: &[(Field, Time)], now: Time) {
        let least = |one: (Field, Time), other: (Field, Time)| (one.0.min(other.0), one.1.min(other.1));
        let Some((first, ripe)) = fields.iter().copied().reduce(least) else { return };
        let ripe = ripe.min(now + LOOK_AGAIN);
        let extend = |it: &mut Passed| {
            it.not_before = it.not_before + PAUSE_A_PAGE * u32::from(first > it.first);
            (it.first, it.ripe) = least((it.first, it.ripe), (first, ripe));
        };
        self.0.entry(source.clone()).and_modify(extend).or_insert(Passed { first, ripe, not_before: now });
    }

    /// Gives the agenda back what is due at the snapshot `now`. Returns how long it is until more is.
    pub fn release(&mut self, agenda: &mut Agenda, now: Time) -> Option<Duration> {
        let due = |it: &Passed| it.ripe.max(it.not_before);
        self.0.extract_if(|_, it| due(it) <= now).for_each(|(source, it)| agenda.rewind(&source, it.first));
        self.0.values().map(|it| due(it).since(now)).min()
    }
}
