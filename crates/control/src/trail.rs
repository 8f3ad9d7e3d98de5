//! How far a controller's floors trail the frontier.
//!
//! A request waits until its machine's cache has reached the floor, and the more caches there are, the later is the last. But a
//! barrier waits until every gateway's floor has passed it, and then for the lease of any that has died meanwhile.
//!
//! So a frontier becomes a floor in two steps. It is soon **offered**, and each gateway takes the offer as far as its own cache has
//! come. Only later does it become the **floor** that all must take. A barrier thus waits only for the caches that are late, and few
//! requests wait for those. See journal/floors-that-caches-have-reached.md.

use std::collections::VecDeque;
use std::time::Duration;

use hence_causal::Time;
use hence_wire::Moment;
use hence_wire::level::Level;
use hence_wire::map::Map;

use crate::rounds::MIN_GROUPS;

/// Even with few gateways, an offer is a snapshot that executors have already reached.
const TRAILING_TICKS: f32 = 2.0;
/// It trails by less for a barrier.
const TRAILING_TICKS_FOR_A_BARRIER: f32 = 0.5;
/// Both steps trail by this much more for each gateway beyond `MIN_GROUPS`, up to the next two.
const CACHE_LAG_A_GATEWAY: Duration = Duration::from_millis(12);
const MAX_LAG_OF_OFFERS: Duration = Duration::from_millis(40);
const MAX_LAG_OF_FLOORS: Duration = Duration::from_millis(200);

/// The floor is never above the offer, nor the offer above the frontier.
#[derive(Default)]
pub struct Trail {
    /// Frontiers that are too fresh to be offered, and when each came.
    fresh: VecDeque<(Moment, Time)>,
    offered: Time,
    /// Offers, and when each becomes the floor.
    ripening: VecDeque<(Moment, Time)>,
    floor: Time,
}

impl Trail {
    pub fn offered(&self) -> Time {
        self.offered
    }

    pub fn floor(&self) -> Time {
        self.floor
    }

    pub fn note_frontier(&mut self, frontier: Time, now: Moment) {
        self.fresh.push_back((now, frontier));
    }

    /// Every gateway has taken this offer, so those that come later must too.
    pub fn hold_to(&mut self, time: Time) {
        self.floor = self.floor.max(time);
    }

    /// Takes the steps that are due, with so many `gateways`. Returns when a barrier next needs one, given whether any `awaits_after` a time.
    pub fn advance(
        &mut self,
        map: &Map,
        gateways: usize,
        awaits_after: impl Fn(Time) -> bool,
        now: Moment,
    ) -> Moment {
        let cache_lag = CACHE_LAG_A_GATEWAY * gateways.saturating_sub(MIN_GROUPS) as u32;
        let lag_of_offers = cache_lag.min(MAX_LAG_OF_OFFERS);
        // No offer reaches a gateway before level 2.
        let lag_of_floors =
            if map.level >= Level(2) { cache_lag.min(MAX_LAG_OF_FLOORS) } else { lag_of_offers };
        let mut next = Moment::NEVER;
        while let Some(&(came, frontier)) = self.fresh.front() {
            let is_awaited = awaits_after(self.offered);
            let ticks = if is_awaited { TRAILING_TICKS_FOR_A_BARRIER } else { TRAILING_TICKS };
            let ripe = came + map.settings.tick.mul_f32(ticks) + lag_of_offers;
            if now < ripe {
                next = if is_awaited { ripe } else { next };
                break;
            }
            self.fresh.pop_front();
            self.offered = self.offered.max(frontier);
            self.ripening.push_back((ripe + (lag_of_floors - lag_of_offers), self.offered));
        }
        while let Some((_, offered)) = self.ripening.pop_front_if(|(ripe, _)| *ripe <= now) {
            self.hold_to(offered);
        }
        self.ripening.front().filter(|_| awaits_after(self.floor)).map_or(next, |&(ripe, _)| next.min(ripe))
    }
}
