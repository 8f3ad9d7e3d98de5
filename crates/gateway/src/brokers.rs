//! Which broker a gateway asks for its lease: see [`hence_wire::message::brokerage`].
//!
//! It keeps to one of three, each in another zone if it can, and turns to the next after a third of a lease with no renewal. Every broker
//! that it has lately asked waits for its floor, as do the controllers if it has asked those. So it tells them all, and has its
//! present broker tell them too, since it has left each for a link that failed. Safety rests on nothing here.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_wire::leasing::outlasting;
use hence_wire::level::Since;
use hence_wire::map::Map;
use hence_wire::message::brokerage::{Brokerage, Standing};
use hence_wire::{Address, Io, Moment, Peer};

use crate::lease_length::LeaseLength;

const CHOICES: usize = 3;
/// Brokers count as slow for this long after an answer has spent more than a period on its way there and back.
const SLOWNESS_LASTS: Duration = Duration::from_secs(30);
/// The next is spoken to this often, so that the way to it is open when it is needed.
const KEEP_WARM: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Brokers {
    /// Relays. It asks the first one's broker.
    choices: Vec<Address>,
    /// The brokers that those have referred it to.
    referrals: BTreeMap<Address, Address>,
    period: Duration,
    length: LeaseLength,
    /// Until when each counts this gateway among its clients.
    asked: BTreeMap<Address, Moment>,
    /// The same of the controllers that it has asked itself.
    asked_directly: BTreeMap<Address, Moment>,
    next_ask: Moment,
    next_warming: Moment,
    /// When a broker last renewed the lease, or else when it began to ask them.
    renewed: Option<Moment>,
    /// When it asked for that.
    granted: Option<Moment>,
    turned: Moment,
    slow_until: Moment,
}

impl Brokers {
    /// `holder` is random, which spreads gateways evenly. One keeps its broker while other relays come and go.
    pub fn choose(&mut self, map: &Map, own_zone: &str, holder: u64) {
        self.period = map.settings.broker_period();
        self.length.follow(&map.settings);
        let draw = |broker: Address| hence_lattice::Place::of(&format!("{holder} {broker}"));
        let mut ranked = Vec::new();
        for (zone, mut brokers) in map.brokers() {
            brokers.sort_by_cached_key(|&broker| draw(broker));
            ranked
                .extend((0..CHOICES).zip(brokers).map(|(place, at)| (place, zone != own_zone, draw(at), at)));
        }
        ranked.sort_unstable();
        let choices = Vec::from_iter(ranked.into_iter().take(CHOICES).map(|(.., broker)| broker));
        if choices.len() != self.choices.len() || choices.iter().any(|it| !self.choices.contains(it)) {
            self.referrals.retain(|relay, _| choices.contains(relay));
            self.choices = choices;
        }
    }

    pub fn refer(&mut self, relay: Address, broker: Address) {
        if self.choices.contains(&relay) && self.referrals.insert(relay, broker).is_none() {
            self.asked.remove(&relay);
            if self.choices[0] == relay {
                self.ask_now();
            }
        }
    }

    /// Whom to ask for the choice at this place: its relay, until that has named its broker.
    fn choice(&self, place: usize) -> Option<Address> {
        self.choices.get(place).map(|relay| *self.referrals.get(relay).unwrap_or(relay))
    }

    pub fn ask_now(&mut self) {
        self.next_ask = Moment(0);
    }

    /// Most controllers have granted the lease that it `asked` for then.
    pub fn note_renewal(&mut self, asked: Moment, now: Moment) {
        self.renewed = Some(now);
        if let Some(earlier) = self.granted.replace(asked) {
            self.length.note_need(now.since(earlier), now);
        }
    }

    /// Notes that a broker counts it for a lease of this `length`. If the request was held up, that is from long after it was sent.
    pub fn note_count(&mut self, broker: Address, length: Duration, now: Moment) {
        let until = self.asked.entry(broker).or_default();
        *until = (*until).max(now + outlasting(length) + self.period);
    }

    /// The same of a controller.
    pub fn note_direct_count(&mut self, controller: Address, length: Duration, now: Moment) {
        self.asked_directly.insert(controller, now + outlasting(length));
    }

    /// Takes the time that a renewal has taken, apart from its wait for the controllers.
    pub fn note_transit(&mut self, took: Duration, now: Moment) {
        if took > self.period {
            self.slow_until = now + SLOWNESS_LASTS;
        }
    }

    /// From when it should ask the controllers itself, with a lease that `ends` then.
    ///
    /// If the brokers' hosts are slow, that is before the lease ends. If they are not, it is more likely the controllers that
    /// have stalled, and a whole fleet's requests would be the last thing that those need.
    pub fn given_up(&self, ends: Moment, now: Moment) -> Moment {
        let failed = self.renewed.map_or(Moment::NEVER, |renewed| renewed + 2 * self.length.shortest());
        let reserve = (self.length.shortest() / 3).as_micros() as u64;
        if now < self.slow_until { failed.min(Moment(ends.0.saturating_sub(reserve))) } else { failed }
    }

    pub fn lost(&mut self, broker: Address, now: Moment) {
        // If all refuse connections, it must not go round them without a pause.
        if self.choice(0) == Some(broker) && now >= self.turned + self.period {
            self.turn(now);
        }
        self.referrals.retain(|_, referred| *referred != broker);
    }

    fn turn(&mut self, now: Moment) {
        let by = self.choices.len().min(1);
        self.choices.rotate_left(by);
        (self.turned, self.next_ask) = (now, now);
    }

    /// Whether `speak` is due. An answer brings the next request forward, so that it is in time for the broker's next cycle.
    pub fn due(&self, is_wanted: bool) -> Moment {
        if is_wanted || !self.asked.is_empty() { self.next_ask } else { Moment::NEVER }
    }

    /// Tells brokers how it stands, and asks one for a lease if that `is_wanted`.
    pub fn speak(&mut self, standing: Standing, is_wanted: bool, now: Moment, io: &mut dyn Io) {
        self.renewed = is_wanted.then(|| self.renewed.unwrap_or(now));
        // So the first lease after a cut is a long one, while connections are made again and the cache catches up.
        self.granted = self.granted.filter(|_| is_wanted);
        self.granted.into_iter().for_each(|asked| self.length.note_need(now.since(asked), now));
        let length = self.length.wanted();
        if self.renewed.is_some_and(|renewed| now >= renewed.max(self.turned) + length / 3) {
            self.turn(now);
        }
        self.next_ask = now + self.period * 3 / 2;
        self.asked.retain(|_, until| now < *until);
        self.asked_directly.retain(|_, until| now < *until);
        let chosen = self.choice(0).filter(|_| is_wanted);
        if let Some(broker) = chosen {
            self.note_count(broker, length, now);
            // A relay only refers it to a broker, and counts nobody.
            let former = self.asked.keys().filter(|&it| *it != broker && !self.choices.contains(it));
            let lenders = Since(former.chain(self.asked_directly.keys()).copied().collect());
            io.send(
                Peer::At(broker),
                Brokerage::Ask { standing, asked: now, length: Since(length), lenders }.into(),
            );
        }
        let standby = self.choice(1).filter(|_| is_wanted && now >= self.next_warming);
        if standby.is_some() {
            self.next_warming = now + KEEP_WARM;
        }
        for &broker in self.asked.keys().chain(&standby).filter(|&&broker| Some(broker) != chosen) {
            io.send(Peer::At(broker), Brokerage::Report(standing).into());
        }
    }

    pub fn give_back(&mut self, holder: u64, io: &mut dyn Io) {
        for broker in std::mem::take(self).asked.into_keys() {
            io.send(Peer::At(broker), Brokerage::GiveBack { holder }.into());
        }
    }
}
