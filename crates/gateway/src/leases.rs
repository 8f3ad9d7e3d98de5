//! The gateway's half of a barrier.
//!
//! A gateway starts requests only while it holds leases from a majority of controllers, and never
//! below its *floor*. A controller calls a time *cleared* once every gateway that may hold one of
//! its leases has reported a floor at or above it; its later grants carry that floor too. A barrier
//! is answered once a majority has cleared its time. The two majorities share a controller, so
//! whichever gateway takes the next request has raised its floor already, or has no lease.
//!
//! A barrier waits for every gateway to learn a floor and then to report it. So controllers are asked
//! in turn, not together: each report then carries a floor that another has only just granted.
//!
//! Nothing here trusts two clocks to agree, only that they run at about the same rate.

use std::collections::BTreeMap;
use std::time::Duration;

use causal::Time;
use wire::map::{Map, Role};
use wire::message::control::Control;
use wire::{Address, Io, Moment, Peer};

/// Far more often than a lease needs, because a barrier waits for every gateway's next renewal.
/// With many gateways, both give way to [`Map::shortest_renewal`].
const RENEWAL: Duration = Duration::from_millis(30);
const RENEWAL_WHILE_WAITING: Duration = Duration::from_millis(10);
/// This part of a lease goes unused, in case this clock runs slower than the controller's.
const SLACK: u32 = 16;

#[derive(Default)]
struct Granted {
    /// When the last renewal was sent.
    asked: Option<Moment>,
    until: Moment,
    cleared: Time,
}

#[derive(Default)]
pub struct Leases {
    council: u64,
    length: Duration,
    shortest_renewal: Duration,
    controllers: BTreeMap<Address, Granted>,
    /// When a renewal was last sent to any controller. It is kept only to check leases against.
    last_asked: Moment,
    floor: Time,
    /// The two of these that a majority has granted.
    until: Moment,
    cleared: Time,
}

impl Leases {
    pub fn follow(&mut self, map: &Map) {
        self.length = map.settings.lease - map.settings.lease / SLACK;
        self.shortest_renewal = map.shortest_renewal();
        let controllers = || map.with_role(Role::Controller).map(|(_, address)| address);
        if self.council != map.council()
            || !controllers().all(|address| self.controllers.contains_key(&address))
        {
            self.controllers = controllers().map(|address| (address, Granted::default())).collect();
            (self.council, self.until) = (map.council(), Moment(0));
        }
    }

    pub fn grant(
        &mut self,
        from: Address,
        council: u64,
        asked: Moment,
        floor: Time,
        cleared: Time,
        now: Moment,
    ) {
        let Some(granted) = self.controllers.get_mut(&from).filter(|_| council == self.council) else {
            return;
        };
        if causal::rules::holds(15) {
            self.floor = self.floor.max(floor);
        }
        // A grant may have been long on its way, and the controller's count began before it left.
        let start = if causal::rules::holds(16) { asked } else { now };
        granted.until = granted.until.max(start + self.length);
        granted.cleared = granted.cleared.max(cleared);
        self.until = self.by_majority(|granted| granted.until);
        self.cleared = self.cleared.max(self.by_majority(|granted| granted.cleared));

        let keeps_to_cleared = self.floor >= self.cleared || !causal::rules::holds(15);
        assert!(keeps_to_cleared, "rule 15: this gateway's floor is below a time that was cleared");
        let runs_from_asking = start <= self.last_asked || !causal::rules::holds(16);
        assert!(runs_from_asking, "rule 16: a lease starts later than it was asked for");
    }

    /// The highest value that more than half of the controllers have reached.
    fn by_majority<T: Ord + Copy>(&self, value: impl Fn(&Granted) -> T) -> T {
        let mut values: Vec<T> = self.controllers.values().map(value).collect();
        values.sort_unstable();
        values[(values.len() - 1) / 2]
    }

    /// The floor for a request that starts now, if one may.
    pub fn floor(&self, now: Moment) -> Option<Time> {
        (now < self.until || !causal::rules::holds(causal::rules::CAUSALITY)).then_some(self.floor)
    }

    /// No gateway will start a request below this.
    pub fn cleared(&self) -> Time {
        self.cleared
    }

    /// Renews if that is due, and returns when it next is.
    pub fn poll(&mut self, holder: u64, barrier_waits: bool, io: &mut dyn Io) -> Moment {
        if !causal::rules::holds(causal::rules::CAUSALITY) {
            return Moment::NEVER;
        }
        let wanted = if barrier_waits { RENEWAL_WHILE_WAITING } else { RENEWAL };
        let period = wanted.max(self.shortest_renewal).as_micros() as u64;
        let (now, count, mut next) = (io.now(), self.controllers.len() as u64, Moment::NEVER);
        for (turn, (&controller, granted)) in (0..).zip(&mut self.controllers) {
            // `holder` is random, which keeps gateways out of step with each other.
            let phase = holder % period + turn * period / count;
            let turn_after = |moment: Moment| Moment(moment.0 + period - (moment.0 + phase) % period);
            if granted.asked.is_none_or(|asked| now >= turn_after(asked)) {
                granted.asked = Some(now);
                self.last_asked = now;
                let renew = Control::Renew { holder, council: self.council, asked: now, floor: self.floor };
                io.send(Peer::At(controller), renew.into());
            }
            next = next.min(turn_after(now));
        }
        next
    }
}
