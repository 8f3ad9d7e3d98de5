//! Executors' reads, and the fetches from stores that answer them.

use std::time::Duration;

use cache::Cache;
use fetch::{MAX_ANSWER_BYTES, Pending, Reads, Site};
use lattice::Value;
use subscription::Subscriptions;
use wire::flow::Wait;
use wire::message::read::{Query, Unable};
use wire::{Io, Moment, Peer, codec};

/// A fetch may serve many requests and fills the cache, so it has a deadline of its own.
const TIME_LIMIT: Duration = Duration::from_secs(3);

/// What an executor asks for in one message.
pub struct Request {
    pub peer: Peer,
    pub id: u64,
    pub query: Query,
    pub copies: bool,
    pub arrived: Moment,
}

/// How a request ended.
pub struct Outcome {
    pub request: Request,
    /// A value is left out if the executor will find it in the cache.
    pub values: Result<Vec<Option<Value>>, Unable>,
    /// The longest that its fetch queued.
    pub wait: Option<Wait>,
}

/// A request, with what is known of its answer.
pub struct PartialAnswer {
    request: Request,
    values: Vec<Option<Value>>,
    copied_bytes: usize,
    /// The places of the wants that are fetched.
    lacking: Vec<usize>,
    /// What the subscriptions know it by.
    watch: u64,
}

#[derive(Default)]
pub struct Misses {
    pub reads: Reads<PartialAnswer>,
    /// For the owner to send.
    pub outcomes: Vec<Outcome>,
    pub keys_read: u64,
    pub keys_fetched: u64,
}

impl PartialAnswer {
    fn copy(&mut self, place: usize, value: Value) {
        self.copied_bytes += codec::size(&value);
        self.values[place] = Some(value).filter(|_| self.copied_bytes <= MAX_ANSWER_BYTES);
    }

    fn outcome(self, failure: Option<Unable>, wait: Option<Wait>) -> Outcome {
        let failure = (self.copied_bytes > MAX_ANSWER_BYTES).then_some(Unable::TooLarge).or(failure);
        Outcome { request: self.request, values: failure.map_or(Ok(self.values), Err), wait }
    }
}

impl Misses {
    /// Begins a request, which comes back in [`Misses::outcomes`] however it ends. There is no `site` until there is a map.
    pub fn begin(
        &mut self,
        request: Request,
        site: Option<Site>,
        subscriptions: &mut Subscriptions,
        cache: &mut Cache,
        io: &mut dyn Io,
    ) {
        let (query, copies) = (request.query.clone(), request.copies);
        let values = vec![None; query.wants.len()];
        let mut answer = PartialAnswer { request, values, copied_bytes: 0, lacking: Vec::new(), watch: 0 };
        for (place, want) in query.wants.iter().enumerate() {
            if !copies && cache.answers(want, query.snapshot) {
                continue;
            }
            match copies.then(|| cache.share(want, query.snapshot)).flatten() {
                Some(fill) => answer.copy(place, fill.value),
                None => answer.lacking.push(place),
            }
        }
        self.keys_read += query.wants.len() as u64;
        if answer.lacking.is_empty() || answer.copied_bytes > MAX_ANSWER_BYTES {
            return self.outcomes.push(answer.outcome(None, None));
        }
        let Some(site) = site else { return self.outcomes.push(answer.outcome(Some(Unable::Behind), None)) };
        let query = query.part(&answer.lacking);
        self.keys_fetched += query.wants.len() as u64;
        answer.watch = subscriptions.watch(&query, cache);
        self.reads.begin(Pending::new(answer, query, |_| None, io.now(), TIME_LIMIT), site, io);
    }

    /// Offers the cache what has been fetched, and ends the requests that it was for.
    pub fn finish(&mut self, subscriptions: &mut Subscriptions, cache: &mut Cache) {
        for pending in self.reads.finished.drain(..) {
            let (wait, failure, snapshot) = (pending.wait, pending.failure(), pending.query.snapshot);
            let (mut answer, wants, results) = pending.into_parts();
            subscriptions.fetched(answer.watch, &results, cache);
            let places = std::mem::take(&mut answer.lacking);
            for ((place, want), result) in places.into_iter().zip(wants.iter()).zip(results) {
                if let Ok(fill) = result
                    && (answer.request.copies || !cache.answers(want, snapshot))
                {
                    answer.copy(place, fill.value);
                }
            }
            self.outcomes.push(answer.outcome(failure, wait));
        }
    }
}
