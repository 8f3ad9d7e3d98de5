//! The copies of one call, which a client sends when it tires of waiting.
//!
//! A second copy may get round a slow executor. Further ones only add to the load that made the first late. So **at most
//! two copies run at a time**, and the rest wait outside their lane's queue. A mutation's are all given the first outcome.
//!
//! A mutation's key shows what is a copy. Equal queries may be different clients', each of which is owed a run of its own.
//! So one counts only once it is late, and only if it has a session's token or its client has hung up.

use std::collections::VecDeque;
use std::time::Duration;

use hence_lattice::Place;
use hence_wire::SecretTable;
use hence_wire::message::invoke::{Answer, IdempotencyKey, Request, Stats};

use crate::pending::Job;
use crate::{Call, Ticket};

const MAX_RUNNING: usize = 2;
/// No client is expected to send a query again sooner than this.
pub const LATE: Duration = Duration::from_millis(50);

/// What the copies of a call have in common. No client can make two calls' collide.
pub type Fingerprint = u128;

/// Tells one client's calls from another's: by their credentials and user, and queries by their token too.
#[derive(Clone, Copy)]
pub struct Sender(pub u128);

impl Sender {
    /// A balancer may give each attempt a new key, and many clients one connection, so this is no way to find copies.
    pub fn by_key_or_connection(call: &Call<&str>) -> Option<Sender> {
        let connection = call.connection.map(|number| u64::from(number) + 1);
        Some(Sender(call.key.map(|key| Place::of(key).0).or(connection)?.into()))
    }

    pub fn of(call: &Call<&str>, request: &Request) -> Option<Sender> {
        let user = call.user.unwrap_or("");
        match request.key {
            Some(IdempotencyKey::Client { .. }) => {
                let bearer = call.bearer_hash.unwrap_or_else(|| crate::credentials::hash(call.bearer));
                Some(Sender(shorten(blake3::keyed_hash(&bearer, user.as_bytes()))))
            }
            Some(_) => None,
            // Queries share no answers, so a collision would only make one wait.
            None => call.session.filter(|token| !token.is_empty()).map(|token| {
                let parts = [token, call.bearer, user].map(|part| u128::from(Place::of(part).0));
                Sender(parts[0] << 64 ^ parts[1] << 32 ^ parts[2])
            }),
        }
    }
}

/// It takes in the start, so that no outcome of a lost history is given to a call of the next.
pub fn fingerprint(Job { request, sender, start, .. }: &Job) -> Fingerprint {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&sender.map_or(0, |sender| sender.0).to_le_bytes()).update(&start.to_le_bytes());
    let key = if let Some(IdempotencyKey::Client { key, .. }) = &request.key { key.as_str() } else { "" };
    hasher.update(&key.len().to_le_bytes()).update(key.as_bytes()).update(request.arguments.as_bytes());
    shorten(hasher.finalize())
}

/// What a copy of a mutation is told, once another has had this answer.
pub fn answer_for(copy: &Job, answer: &Answer) -> Answer {
    let mut answer = Answer { stats: Stats::default(), spans: Vec::new(), ..answer.clone() };
    answer.token.unite(&copy.request.token);
    answer
}

fn shorten(hash: blake3::Hash) -> u128 {
    u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[derive(Default)]
struct Group {
    /// Those that have been sent, or are in the lane's queue.
    running: [Option<Ticket>; MAX_RUNNING],
    waiting: VecDeque<Ticket>,
}

/// The calls of one function that have copies, or may get some.
#[derive(Default)]
pub struct Copies {
    groups: SecretTable<Fingerprint, Group>,
}

impl Copies {
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    pub fn contains(&self, call: Fingerprint) -> bool {
        self.groups.contains_key(&call)
    }

    /// Counts a copy as running, if there is room for it.
    pub fn admit(&mut self, call: Fingerprint, ticket: Ticket) -> bool {
        let free = self.groups.entry(call).or_default().running.iter_mut().find(|slot| slot.is_none());
        free.map(|slot| *slot = Some(ticket)).is_some()
    }

    /// Has a copy that was not admitted wait for one that was.
    pub fn hold(&mut self, call: Fingerprint, ticket: Ticket) {
        self.groups.entry(call).or_default().waiting.push_back(ticket);
    }

    /// The other copy that is running, if one is.
    pub fn twin(&self, call: Fingerprint, ticket: Ticket) -> Option<Ticket> {
        self.groups.get(&call)?.running.into_iter().flatten().find(|&other| other != ticket)
    }

    /// Counts a copy out. Returns the one that is to run in its place.
    pub fn remove(
        &mut self,
        call: Fingerprint,
        ticket: Ticket,
        is_pending: impl Fn(Ticket) -> bool,
    ) -> Option<Ticket> {
        let Group { running, waiting } = self.groups.get_mut(&call)?;
        let slot = running.iter_mut().find(|slot| **slot == Some(ticket))?;
        let next = std::iter::from_fn(|| waiting.pop_front()).find(|&next| is_pending(next));
        *slot = next;
        if running.iter().all(Option::is_none) {
            self.groups.remove(&call);
        }
        next
    }

    /// Forgets a call. Returns the copies that were waiting, some of which may have ended.
    pub fn dissolve(&mut self, call: Fingerprint) -> VecDeque<Ticket> {
        self.groups.remove(&call).unwrap_or_default().waiting
    }
}
