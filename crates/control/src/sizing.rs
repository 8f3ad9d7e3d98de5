//! How many machines the load wants. Controllers only publish the numbers, and `hence autoscale` or the operator's own
//! tools act on them.

use std::time::Duration;

use hence_wire::Moment;

/// Serving machines are wanted half idle. The rest absorbs a lost zone, and growth while new machines start. A fleet that
/// is full, whose CPU time no longer shows how much work is waiting, thus wants to double.
const SERVING: Band = Band { full: 0.5, roomy: 0.4 };
/// The serving machines' load is averaged over about this long.
const SMOOTHING: Duration = Duration::from_secs(3);

/// The shares of their capacity between which machines are neither added nor given up.
#[derive(Clone, Copy)]
pub struct Band {
    pub full: f64,
    pub roomy: f64,
}

impl Band {
    /// How many machines should carry a load that would fill `load` of them, if there are `present` now.
    pub fn wanted(self, load: f64, present: usize) -> usize {
        let at = |share: f64| (load / share).ceil() as usize;
        present.clamp(at(self.full), at(self.roomy))
    }
}

/// The load of the machines that run executors.
#[derive(Default)]
pub struct ServingLoad {
    /// How many machines it would fill.
    load: f64,
    present: usize,
    observed: Option<Moment>,
}

impl ServingLoad {
    /// Takes the share of its cores that each node has lately kept busy.
    pub fn observe(&mut self, shares: impl Iterator<Item = f32>, now: Moment) {
        let (present, load) =
            shares.fold((0, 0.0), |(count, sum), share| (count + 1, sum + f64::from(share)));
        let weight = self.observed.map_or(1.0, |then| now.since(then).div_duration_f64(SMOOTHING).min(1.0));
        *self = ServingLoad { load: self.load + weight * (load - self.load), present, observed: Some(now) };
    }

    /// `None` until every agent has had time to report.
    pub fn wanted(&self) -> Option<usize> {
        self.observed.map(|_| SERVING.wanted(self.load, self.present).max(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn machines_are_added_above_the_band_and_given_up_below_it() {
        let wanted = |load| SERVING.wanted(load, 100);
        assert_eq!([100.0, 51.0, 50.0, 45.0, 40.0, 20.0, 0.0].map(wanted), [200, 102, 100, 100, 100, 50, 0]);
    }
}
