//! Lets a growing fleet's new gateways ask for calls no faster than the stores can fill their caches.
//!
//! A user whom the balancer moves to a new machine misses every key there. A fleet that grows tenfold in a minute would thus
//! have nearly all its users cold at once. So a new gateway fails its health check until a controller says that it is its turn.
//!
//! Only growth waits: a machine that takes the place of one that has gone moves nobody who had not moved already. Each
//! controller decides from the same reports, and they need not agree. No answer depends on any of this.

use std::collections::BTreeSet;
use std::time::Duration;

use hence_wire::Moment;
use hence_wire::map::NodeId;
use hence_wire::message::control::Intake;

const PERIOD: Duration = Duration::from_millis(500);
/// A fleet may always be this large.
const SMALL_FLEET: f64 = 16.0;
/// Stores that are less busy than this serve so few users that all could move at once.
const IDLE_STORES: f64 = 0.1;
/// The stores are behind if more than this share of calls wait for reads.
const STRAINED: f64 = 0.05;
/// By what share of itself the fleet may grow in a second: tenfold in 47 s, or in 8 minutes while the stores are behind.
/// It never stops, as more caches may be what the stores need.
const GROWTH: f64 = 0.05;
const STRAINED_GROWTH: f64 = 0.005;
/// And by what share the room that nobody uses shrinks.
const DECAY: f64 = 0.01;
/// A controller that has just started cannot tell a fleet that is starting with it from one that grows.
const SETTLING: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Turnstile {
    /// How many gateways may be asking for calls.
    room: f64,
    /// Those whose turn has come. `None` if nobody need wait.
    invited: Option<BTreeSet<NodeId>>,
    began: Option<Moment>,
    reviewed: Moment,
}

impl Turnstile {
    pub fn invites(&self, gateway: NodeId) -> bool {
        self.invited.as_ref().is_none_or(|invited| invited.contains(&gateway))
    }

    pub fn is_due(&self, now: Moment) -> bool {
        now >= self.reviewed + PERIOD
    }

    /// Takes the latest report of each gateway that is up, and how busy the stores are on average.
    pub fn review(&mut self, gateways: impl Iterator<Item = (NodeId, Intake)>, stores: f64, now: Moment) {
        let seconds = now.since(std::mem::replace(&mut self.reviewed, now)).min(2 * PERIOD).as_secs_f64();
        let (mut waiting, mut open, mut all, mut slow) = (BTreeSet::new(), 0.0, 0.0, 0.0);
        for (gateway, intake) in gateways {
            match intake {
                Intake::Waiting => _ = waiting.insert(gateway),
                Intake::Open { calls, short_of_reads } => {
                    (open, all, slow) =
                        (open + 1.0, all + f64::from(calls), slow + f64::from(short_of_reads));
                }
            }
        }
        let (wanted, is_strained) = (open + waiting.len() as f64, slow > STRAINED * all);
        let is_settling = now < *self.began.get_or_insert(now) + SETTLING;
        let kept = (self.room * (1.0 - DECAY * seconds)).max(SMALL_FLEET);
        if is_settling || stores < IDLE_STORES || wanted < SMALL_FLEET {
            (self.room, self.invited) = (kept.max(wanted), None);
            return;
        }
        let growth = if is_strained { STRAINED_GROWTH } else { GROWTH };
        self.room = (self.room.max(open) * (1.0 + growth * seconds)).min(wanted).max(kept);
        // Those that were invited before come first, as they may have heard so already.
        let earlier = self.invited.take().unwrap_or_default();
        let in_turn = waiting.intersection(&earlier).chain(waiting.difference(&earlier));
        self.invited = Some(in_turn.take((self.room - open) as usize).copied().collect());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Fleet {
        turnstile: Turnstile,
        now: Moment,
        open: Vec<bool>,
        stores: f64,
        short_of_reads: u32,
    }

    impl Fleet {
        fn of(gateways: usize, stores: f64, short_of_reads: u32) -> Fleet {
            let (turnstile, open) = (Turnstile::default(), vec![false; gateways]);
            let mut fleet = Fleet { turnstile, now: Moment(0), open, stores, short_of_reads };
            assert_eq!(fleet.open_after(gateways, 1), gateways);
            fleet.open_after(gateways, 20);
            fleet
        }

        /// Starts or stops gateways, and lets time pass.
        fn open_after(&mut self, gateways: usize, seconds: u32) -> usize {
            self.open.resize(gateways, false);
            for _ in 0..2 * seconds {
                self.now = self.now + PERIOD;
                let open = Intake::Open { calls: 100, short_of_reads: self.short_of_reads };
                let reports = self.open.iter().map(|&is_open| if is_open { open } else { Intake::Waiting });
                self.turnstile.review((0..).zip(reports), self.stores, self.now);
                (0..).zip(&mut self.open).for_each(|(node, open)| *open |= self.turnstile.invites(node));
            }
            self.open.iter().filter(|&&open| open).count()
        }
    }

    #[test]
    fn a_loaded_fleet_grows_tenfold_within_a_minute_unless_its_stores_fall_behind() {
        let mut fleet = Fleet::of(300, 0.4, 0);
        assert!((450..500).contains(&fleet.open_after(3000, 10)));
        fleet.short_of_reads = 10;
        assert!((500..550).contains(&fleet.open_after(3000, 10)));
        fleet.short_of_reads = 0;
        assert_eq!(fleet.open_after(3000, 40), 3000);
    }

    #[test]
    fn nobody_waits_to_join_an_idle_fleet_or_a_small_one_or_to_replace_the_dead() {
        assert_eq!(Fleet::of(300, 0.02, 0).open_after(3000, 1), 3000);
        assert_eq!(Fleet::of(3, 0.9, 50).open_after(16, 1), 16);
        let mut fleet = Fleet::of(300, 0.9, 50);
        assert_eq!(fleet.open_after(100, 2), 100);
        assert!(fleet.open_after(300, 1) > 290);
    }
}
