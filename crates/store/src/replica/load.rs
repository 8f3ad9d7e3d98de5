use std::time::Duration;

use hence_lattice::{Place, Span};
use hence_wire::Moment;

/// Rates are smoothed over about this long, so that a burst moves no range.
const SMOOTHING: Duration = Duration::from_secs(20);

/// How many keys are read and written in each of the store's ranges.
#[derive(Default)]
pub struct Load {
    meters: Vec<Meter>,
    sampled: Option<Moment>,
    /// The operations in all ranges, since the replica was opened.
    pub total: u64,
}

struct Meter {
    span: Span,
    count: u64,
    rate: f64,
}

impl Load {
    fn index(&self, place: Place) -> Option<usize> {
        let at = self.meters.partition_point(|meter| meter.span.last < place);
        self.meters.get(at).is_some_and(|meter| meter.span.first <= place).then_some(at)
    }

    /// Each half of a range that was split starts at half its rate.
    pub fn track(&mut self, spans: impl Iterator<Item = Span>) {
        let meter = |span: Span| {
            let old = self.index(span.first).map(|at| &self.meters[at]);
            Meter {
                span,
                count: 0,
                rate: old.map_or(0.0, |old| old.rate * span.fraction() / old.span.fraction()),
            }
        };
        self.meters = spans.map(meter).collect();
    }

    #[inline]
    pub fn count(&mut self, place: Place) {
        self.add(place, 1);
    }

    pub fn add(&mut self, place: Place, operations: u64) {
        if let Some(at) = self.index(place) {
            self.meters[at].count += operations;
            self.total += operations;
        }
    }

    /// Each range and its operations a second.
    pub fn sample(&mut self, now: Moment) -> impl Iterator<Item = (Span, u32)> {
        let elapsed = self.sampled.replace(now).map_or(Duration::ZERO, |then| now.since(then));
        let kept = 1.0 - elapsed.div_duration_f64(SMOOTHING).min(1.0);
        self.meters.iter_mut().map(move |meter| {
            meter.rate =
                meter.rate * kept + std::mem::take(&mut meter.count) as f64 / SMOOTHING.as_secs_f64();
            (meter.span, meter.rate as u32)
        })
    }
}
