//! Which gateway a request goes to, chosen as a load balancer that hashes `Hence-Affinity` would.
//!
//! Each affinity ranks the gateways in an order of its own (rendezvous hashing), and takes the first
//! that is healthy, and neither down nor far busier than the rest. So a user stays where their data is cached, a
//! lost gateway's users spread over all the others, and no hot user or slow machine gathers a queue.
//!
//! Machines differ in speed, and the slowest would set everyone's p99. So each gateway has a weight,
//! which falls while it is under more strain than the others and rises while it is under less. Strain is the load that it
//! reports, or answers far slower than its fellows': a machine whose network is full has cores to spare.

use std::cell::Cell;
use std::time::{Duration, Instant};

use xxhash_rust::xxh3::xxh3_64;

/// A gateway is passed over when it owes this many answers more than twice the average.
const SLACK: usize = 4;
/// A gateway that is down gets one request after this long, to see whether it is back.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// A gateway is left once it has failed this many health checks in a row.
const FALL: u8 = 2;
const WEIGH_EVERY: Duration = Duration::from_secs(1);
/// Users who move find a cold cache, which adds load at first. So weights move slowly, and not at all
/// for a small difference or while every machine has room.
const GAIN: f64 = 0.15;
const CLOSE_ENOUGH: f64 = 0.08;
const ROOMY: f64 = 65.0;
/// Answers are slow past this many times those of the median gateway.
const SLOW: f64 = 1.4;
/// Fewer answers than this between weighings say nothing of its speed.
const ENOUGH_ANSWERS: u32 = 100;
/// While none is strained, weights go this far back towards even at each weighing.
const RECOVERY: f64 = 0.02;
const LIGHTEST: f64 = 0.3;
const HEAVIEST: f64 = 3.0;

struct Standing {
    weight: Cell<f64>,
    /// What it has reported since the last weighing.
    load: Cell<Option<u8>>,
    /// How many it has answered since then, and the sum of the logarithms of their times, which one slow call hardly moves.
    times: Cell<(u32, f64)>,
    name: u64,
    owed: Cell<usize>,
    answered: Cell<Option<Instant>>,
    down_until: Cell<Option<Instant>>,
    failed_checks: Cell<u8>,
}

pub struct Balancer {
    gateways: Vec<Standing>,
    owed: Cell<usize>,
    weighed: Cell<Instant>,
}

/// One request's way down its ranking.
pub struct Route {
    hash: u64,
    /// The score of the gateway that it tried last.
    tried: Option<u64>,
    /// It waits for its own gateway, however busy that is.
    is_patient: bool,
}

impl Route {
    /// Without an affinity, any gateway will do.
    pub fn of(affinity: &str) -> Route {
        let hash = if affinity.is_empty() { fastrand::u64(..) } else { xxh3_64(affinity.as_bytes()) };
        Route { hash, tried: None, is_patient: false }
    }

    /// For work that is not timed, which should leave the user's data in the user's own cache.
    pub fn patient(affinity: &str) -> Route {
        Route { is_patient: true, ..Route::of(affinity) }
    }

    pub fn any() -> Route {
        Route::of("")
    }

    /// A gateway's chance of the highest score is in proportion to its weight.
    fn score(&self, gateway: &Standing) -> u64 {
        let product = u128::from(self.hash ^ gateway.name) * 0x9e37_79b9_7f4a_7c15;
        let draw = (product as u64 ^ (product >> 64) as u64).wrapping_mul(0xd6e8_feb8_6659_fd93);
        // Positive floats sort as their bits do.
        (gateway.weight.get() / (u64::MAX as f64 / draw as f64).ln()).to_bits()
    }
}

/// An attempt that a gateway owes an answer to, until this is dropped.
pub struct Attempt<'a> {
    balancer: &'a Balancer,
    pub gateway: usize,
    began: Instant,
}

impl Balancer {
    pub fn new(urls: &[String]) -> Balancer {
        let standing = |url: &String| Standing {
            weight: Cell::new(1.0),
            load: Cell::new(None),
            times: Cell::default(),
            name: xxh3_64(url.as_bytes()),
            owed: Cell::new(0),
            answered: Cell::new(None),
            down_until: Cell::new(None),
            failed_checks: Cell::new(0),
        };
        Balancer {
            gateways: urls.iter().map(standing).collect(),
            owed: Cell::new(0),
            weighed: Cell::new(Instant::now()),
        }
    }

    fn weigh(&self) {
        let strains = self.strains();
        let mean = strains.iter().map(|(_, strain)| strain).sum::<f64>() / strains.len() as f64;
        for (gateway, strain) in strains {
            let room = mean - strain;
            if room.abs() > CLOSE_ENOUGH {
                gateway.weight.update(|weight| (weight * (room * GAIN).exp()).clamp(LIGHTEST, HEAVIEST));
            } else if mean == 0.0 {
                gateway.weight.update(|weight| weight.powf(1.0 - RECOVERY));
            }
        }
    }

    /// For each gateway heard from since the last weighing, the logarithm of how far it is over what is roomy, or slow.
    fn strains(&self) -> Vec<(&Standing, f64)> {
        let heard = Vec::from_iter(self.gateways.iter().filter_map(|gateway| {
            let (answers, sum) = gateway.times.take();
            let time = (answers >= ENOUGH_ANSWERS).then(|| (sum / f64::from(answers)).exp());
            Some((gateway, f64::from(gateway.load.take()?), time))
        }));
        let mut times = Vec::from_iter(heard.iter().filter_map(|&(.., time)| time));
        times.sort_by(f64::total_cmp);
        let slowness = |time: f64| time / (SLOW * times[(times.len() - 1) / 2]);
        let strain =
            |load: f64, time: Option<f64>| (load / ROOMY).max(time.map_or(0.0, slowness)).max(1.0).ln();
        heard.into_iter().map(|(gateway, load, time)| (gateway, strain(load, time))).collect()
    }

    /// Takes the result of a health check.
    pub fn checked(&self, gateway: usize, passed: bool) {
        self.gateways[gateway].failed_checks.update(|count| if passed { 0 } else { count.saturating_add(1) });
    }

    /// The gateway that an affinity ranks first.
    pub fn home(&self, affinity: &str) -> usize {
        let route = Route::of(affinity);
        (0..self.gateways.len())
            .max_by_key(|&index| route.score(&self.gateways[index]))
            .expect("there is a URL")
    }

    /// Each call with the same route goes further down its ranking, and in the end round again.
    pub fn choose(&self, route: &mut Route, now: Instant) -> Attempt<'_> {
        // The next run begins with even weights, so warming must not move users.
        if !route.is_patient && now >= self.weighed.get() + WEIGH_EVERY {
            self.weighed.set(now);
            self.weigh();
        }
        let most = 2 * self.owed.get() / self.gateways.len() + SLACK;
        let merit = |(_, gateway): &(usize, &Standing)| {
            let (score, is_up) =
                (route.score(gateway), gateway.down_until.get().is_none_or(|end| now >= end));
            let is_untried = route.tried.is_none_or(|tried| score < tried);
            (
                is_up,
                gateway.failed_checks.get() < FALL,
                is_untried,
                route.is_patient || gateway.owed.get() < most,
                score,
            )
        };
        let (index, gateway) = self.gateways.iter().enumerate().max_by_key(merit).expect("there is a URL");
        route.tried = Some(route.score(gateway));
        gateway.down_until.update(|until| until.map(|_| now + TRY_AGAIN_AFTER));
        gateway.owed.update(|owed| owed + 1);
        self.owed.update(|owed| owed + 1);
        Attempt { balancer: self, gateway: index, began: now }
    }
}

impl Attempt<'_> {
    fn standing(&self) -> &Standing {
        &self.balancer.gateways[self.gateway]
    }

    pub fn answered(self, load: Option<u8>, now: Instant) {
        let time = ((now - self.began).as_micros() as f64).ln_1p();
        self.standing().times.update(|(answers, sum)| (answers + 1, sum + time));
        self.standing().load.set(load);
        self.standing().answered.set(Some(self.began));
        self.standing().down_until.set(None);
    }

    /// One request's trouble is not held against a gateway that has served a later one.
    pub fn failed(self, now: Instant) {
        if self.standing().answered.get().is_none_or(|answered| answered <= self.began) {
            self.standing().down_until.set(Some(now + TRY_AGAIN_AFTER));
        }
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        self.standing().owed.update(|owed| owed - 1);
        self.balancer.owed.update(|owed| owed - 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn balancer() -> Balancer {
        Balancer::new(&(0..150).map(|host| format!("http://10.0.0.{host}")).collect::<Vec<_>>())
    }

    #[test]
    fn users_spread_evenly_and_a_hot_one_overflows() {
        let (balancer, now, mut users) = (balancer(), Instant::now(), [0; 150]);
        (0..150_000)
            .for_each(|user| users[balancer.choose(&mut Route::of(&format!("u{user}")), now).gateway] += 1);
        assert!(users.iter().all(|count| (850..1150).contains(count)), "{users:?}");
        let held: Vec<_> = (0..60).map(|_| balancer.choose(&mut Route::of("star"), now)).collect();
        assert_eq!(held.iter().filter(|attempt| attempt.gateway == held[0].gateway).count(), SLACK);
        assert_eq!(balancer.choose(&mut Route::patient("star"), now).gateway, held[0].gateway);
    }

    #[test]
    fn a_slow_machine_ends_up_with_fewer_users() {
        let balancer = Balancer::new(&["quick", "as quick", "half as quick"].map(String::from));
        let (began, mut loads) = (Instant::now(), [0; 3]);
        for second in 0..40 {
            let mut users = [0; 3];
            for user in 0..3000 {
                let attempt =
                    balancer.choose(&mut Route::of(&format!("u{user}")), began + WEIGH_EVERY * second);
                let gateway = attempt.gateway;
                users[gateway] += 1;
                attempt.answered(Some(loads[gateway]), began + WEIGH_EVERY * second);
            }
            loads = [users[0] / 15, users[1] / 15, users[2] * 2 / 15].map(|load: u32| load as u8);
        }
        assert!(loads.iter().all(|load| (72..=92).contains(load)), "{loads:?}");
    }

    #[test]
    fn a_machine_that_answers_slowly_loses_users_until_it_mends() {
        let (balancer, mut now) =
            (Balancer::new(&["near", "further", "quick", "ailing"].map(String::from)), Instant::now());
        let mut shares_after = |seconds, millis: [u64; 4]| {
            let mut users = [0; 4];
            for _ in 0..seconds {
                (users, now) = ([0; 4], now + WEIGH_EVERY);
                for user in 0..4000 {
                    let attempt = balancer.choose(&mut Route::of(&format!("u{user}")), now);
                    let gateway = attempt.gateway;
                    users[gateway] += 1;
                    attempt.answered(Some(40), now + Duration::from_millis(millis[gateway]));
                }
            }
            users
        };
        let even = shares_after(1, [6, 8, 5, 7]);
        assert_eq!(shares_after(20, [6, 8, 5, 7]), even);
        assert!(shares_after(20, [6, 8, 5, 20])[3] < even[3] / 2);
        assert!(shares_after(150, [6, 8, 5, 7])[3] > even[3] * 9 / 10);
    }

    #[test]
    fn patient_work_alone_moves_no_user() {
        let (balancer, began) = (Balancer::new(&["quick", "slow"].map(String::from)), Instant::now());
        for second in 0..100 {
            let user = format!("u{second}");
            let attempt = balancer.choose(&mut Route::patient(&user), began + WEIGH_EVERY * second);
            assert_eq!(attempt.gateway, Balancer::new(&["quick", "slow"].map(String::from)).home(&user));
            balancer.gateways.iter().zip([50, 100]).for_each(|(gateway, load)| gateway.load.set(Some(load)));
        }
    }

    #[test]
    fn an_unhealthy_gateway_is_left_unless_all_are() {
        let balancer = balancer();
        let choose = || balancer.choose(&mut Route::of("ada"), Instant::now()).gateway;
        let home = choose();
        let stays = [false, false, true, false, false].map(|passed| {
            balancer.checked(home, passed);
            choose() == home
        });
        assert_eq!(stays, [true, false, true, true, false]);
        (0..150).chain(0..150).for_each(|gateway| balancer.checked(gateway, false));
        assert_eq!(choose(), home);
    }

    #[test]
    fn a_gateway_that_is_down_is_left_and_taken_back() {
        let (balancer, now, mut route) = (balancer(), Instant::now(), Route::of("ada"));
        let choose = |at| balancer.choose(&mut Route::of("ada"), at);
        let (home, second) =
            (balancer.choose(&mut route, now).gateway, balancer.choose(&mut route, now).gateway);
        assert_ne!(home, second);
        choose(now).failed(now);
        assert_eq!(choose(now).gateway, second);
        let later = now + TRY_AGAIN_AFTER;
        let trial = choose(later);
        assert_eq!((trial.gateway, choose(later).gateway), (home, second));
        trial.answered(None, later);
        assert_eq!(choose(later).gateway, home);
    }
}
