//! Who exists, who follows whom and what each posted last, as a pure function of the data options.
//!
//! Nothing is stored, so a million users cost no memory and every driver agrees on them.
//! A user's number is also their rank by popularity. Their older posts are in [`archive`](crate::archive).

use fastrand::Rng;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::args::Data;
use crate::text::{self, LOADED, Nonce};

/// The most followed accounts. They write the viral posts, and never hide or block.
pub const STARS: u32 = 20;
/// Accounts that a user does not follow at first, but may come to.
const PROSPECTS: u32 = 16;
const MAX_FOLLOWS: u32 = 2000;
/// Raised whenever the same options come to mean other data, so that an earlier load is not taken for this one.
const VERSION: u32 = 2;

pub struct Population {
    pub data: Data,
    /// Begins every name, so that data loaded with other options can share the cluster.
    prefix: String,
    seed: u64,
    popularity: Zipf,
}

impl Population {
    pub fn new(data: &Data) -> Population {
        let seed = xxh3_64(format!("{VERSION}{data:?}").as_bytes());
        Population {
            prefix: format!("{:04x}u", seed as u16),
            seed,
            data: data.clone(),
            popularity: Zipf::new(data.users, data.popularity),
        }
    }

    pub fn name(&self, user: impl std::fmt::Display) -> String {
        format!("{}{user}", self.prefix)
    }

    /// The user who is at this rank by activity, which has nothing to do with popularity. The absent come last.
    pub fn by_activity(&self, rank: u32) -> u32 {
        scatter(rank, self.data.users)
    }

    /// Differs for other data options.
    pub fn fingerprint(&self) -> String {
        format!("{:016x}", self.seed)
    }

    pub fn number(&self, name: &str) -> Option<u32> {
        name.strip_prefix(&self.prefix)?.parse().ok()
    }

    /// The source of every choice about one `aspect` of a user.
    pub fn rng(&self, aspect: &str, user: u32) -> Rng {
        Rng::with_seed(xxh3_64_with_seed(aspect.as_bytes(), self.seed ^ xxh3_64(&user.to_le_bytes())))
    }

    /// The accounts that the user follows once the data is loaded, in order and each once.
    pub fn follows(&self, user: u32) -> Vec<u32> {
        let mut followed = self.circle(user).followed().to_vec();
        followed.sort_unstable();
        followed.dedup();
        followed
    }

    /// The text of the one loaded post that the user's followers have been sent. Its id may be any that is
    /// later than the archive's.
    pub fn latest_text(&self, user: u32) -> String {
        let nonce = Nonce::new(LOADED, self.rng("latest", user).u64(..));
        text::compose(nonce, &self.name(user), "", self.data.text_bytes)
    }

    /// The accounts that the user follows once the data is loaded, and then the prospects.
    /// Whatever runs have been made since, the user follows no others.
    pub fn circle(&self, user: u32) -> Circle {
        let mut rng = self.rng("circle", user);
        let follows = self.draw_follows(&mut rng);
        let draws = std::iter::repeat_with(|| self.popularity.draw(rng.f64()));
        let accounts = draws.filter(|&other| other != user).take((follows + PROSPECTS) as usize).collect();
        Circle { accounts, follows: follows as usize }
    }

    /// How many accounts a user draws, some of them twice.
    fn draw_follows(&self, rng: &mut Rng) -> u32 {
        ((f64::from(self.data.follows) * (normal(rng) - 0.5).exp()) as u32).clamp(1, MAX_FOLLOWS)
    }
}

/// Which follows are subscriptions, as if users had joined in a random order and followed at once.
///
/// That depends on how many came before, which no driver can count. So the expected number stands in for it.
pub struct Subscriptions {
    /// For each account that has too many followers, the share of all users who joined before it was full.
    full_at: Vec<f64>,
}

impl Subscriptions {
    /// Murmurline lets only the first `most` of an account's followers subscribe. Later ones pull.
    pub fn new(population: &Population, most: u32) -> Subscriptions {
        let mut rng = population.rng("subscriptions", 0);
        let sample: Vec<f64> = (0..2000).map(|_| population.draw_follows(&mut rng).into()).collect();
        let followers = |account| {
            let missed = (1.0 - population.popularity.share(account)).ln();
            let following: f64 = sample.iter().map(|draws| -(draws * missed).exp_m1()).sum();
            f64::from(population.data.users) * following / sample.len() as f64
        };
        let full_at = (0..population.data.users)
            .map(|account| if most == 0 { 0.0 } else { f64::from(most) / followers(account) });
        Subscriptions { full_at: full_at.take_while(|&share| share < 1.0).collect() }
    }

    /// Tells whether `user` subscribes to an account that the user follows.
    pub fn of(&self, population: &Population, user: u32) -> impl Fn(&u32) -> bool {
        let joined = population.rng("joined", user).f64();
        move |&account| self.full_at.get(account as usize).is_none_or(|&full_at| joined < full_at)
    }
}

pub struct Circle {
    accounts: Vec<u32>,
    follows: usize,
}

impl Circle {
    pub fn followed(&self) -> &[u32] {
        &self.accounts[..self.follows]
    }

    pub fn prospects(&self) -> &[u32] {
        &self.accounts[self.follows..]
    }

    pub fn contains(&self, account: u32) -> bool {
        self.accounts.contains(&account)
    }
}

/// Ranks from 0, drawn by inverting a continuous power law, which needs no table.
pub struct Zipf {
    count: u32,
    power: f64,
    span: f64,
}

impl Zipf {
    pub fn new(count: u32, exponent: f64) -> Zipf {
        // The formula divides by zero at exactly 1.
        let power = if exponent == 1.0 { 1e-6 } else { 1.0 - exponent };
        Zipf { count, power, span: (f64::from(count) + 1.0).powf(power) - 1.0 }
    }

    /// The share of all draws that give `rank`.
    fn share(&self, rank: u32) -> f64 {
        let rank = f64::from(rank);
        ((rank + 2.0).powf(self.power) - (rank + 1.0).powf(self.power)) / self.span
    }

    pub fn draw(&self, uniform: f64) -> u32 {
        let rank = (1.0 + uniform * self.span).powf(self.power.recip()) - 1.0;
        (rank as u32).min(self.count - 1)
    }
}

/// A standard normal, by Box and Muller's method.
pub fn normal(rng: &mut Rng) -> f64 {
    (-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (std::f64::consts::TAU * rng.f64()).cos()
}

/// A fixed shuffle of `0..count`, to make an order that has nothing to do with popularity.
pub fn scatter(rank: u32, count: u32) -> u32 {
    const PRIME: u64 = 2_654_435_761;
    ((u64::from(rank) + 1) * PRIME % u64::from(count)) as u32
}
