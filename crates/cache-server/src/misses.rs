//! Executors' reads, and the fetches from a relay that answer them.
//!
//! What a read wants and another has already asked for is not asked for again: it joins that fetch.
//! The two have different snapshots, and a fetch may be held up by keys that the joiner does not want.
//! So a joiner that the fetch does not serve, or not promptly, then fetches for itself.

use cache::Cache;
use causal::rules;
use lattice::{Tag, Value};
use subscription::Answer;
use wire::flow::Wait;
use wire::message::read::{Fill, Query, Unable};
use wire::{Moment, Peer, Table, codec};

/// One read's values must fit a frame.
const MAX_ANSWER_BYTES: usize = codec::MAX_FRAME / 16 * 15;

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
    pub values: Result<Vec<Option<Value>>, Unable>,
    /// The longest that any of its fetches queued.
    pub wait: Option<Wait>,
}

#[derive(Clone)]
enum Progress {
    /// It waits for another read's fetch, or for none yet.
    Joined,
    Fetching,
    /// `None` if the executor will find it in the cache.
    Done(Option<Value>),
}

struct Read {
    request: Request,
    progress: Vec<Progress>,
    undone: usize,
    copied_bytes: usize,
    wait: Option<Wait>,
    /// It was here at the last patrol too.
    is_old: bool,
}

/// One want of one read, and its place among those of the fetch that it waits for.
struct Waiter {
    read: u64,
    want: usize,
    place: usize,
}

/// One message to a relay.
struct Fetch {
    owner: u64,
    query: Query,
    waiters: Vec<Waiter>,
}

#[derive(Default)]
pub struct Misses {
    reads: Table<u64, Read>,
    fetches: Table<u64, Fetch>,
    /// The latest fetch of each key that is under way, and the key's place in it.
    by_tag: Table<Tag, (u64, usize)>,
    last_id: u64,
    /// Fetches for the owner to send, and answers.
    pub unsent: Vec<(u64, Query)>,
    pub outcomes: Vec<Outcome>,
    pub keys_read: u64,
    pub keys_fetched: u64,
}

impl Read {
    /// Settles a want from the cache, or else from a fill. Returns false if neither has it.
    fn settle(&mut self, index: usize, fill: Option<&Fill>, cache: &Cache) -> bool {
        let Request { query: Query { snapshot, ref wants, .. }, copies, .. } = self.request;
        // Rule 34: the fill may have been read for another request, at another snapshot.
        let fill = fill.filter(|fill| (fill.since..=fill.through).contains(&snapshot) || !rules::holds(34));
        let value = match (copies, fill) {
            (false, _) if cache.answers(&wants[index], snapshot) => None,
            (_, Some(fill)) => Some(fill.value.clone()),
            (_, None) => match copies.then(|| cache.share(&wants[index], snapshot)).flatten() {
                Some(fill) => Some(fill.value),
                None => return false,
            },
        };
        self.copied_bytes += value.as_ref().map_or(0, codec::size);
        self.progress[index] = Progress::Done(value.filter(|_| self.copied_bytes <= MAX_ANSWER_BYTES));
        self.undone -= 1;
        true
    }

    fn joined(&self) -> Vec<usize> {
        (0..self.progress.len()).filter(|&index| matches!(self.progress[index], Progress::Joined)).collect()
    }
}

impl Misses {
    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    pub fn begin(&mut self, request: Request, cache: &Cache) {
        self.last_id += 1;
        let (id, wants) = (self.last_id, request.query.wants.clone());
        let progress = vec![Progress::Joined; wants.len()];
        let mut read =
            Read { request, progress, undone: wants.len(), copied_bytes: 0, wait: None, is_old: false };
        let mut own = Vec::new();
        for (index, want) in wants.iter().enumerate() {
            if read.settle(index, None, cache) {
                continue;
            }
            let under_way = self.by_tag.get(&want.key.tag()).and_then(|&(fetch, place)| {
                let fetch = self.fetches.get_mut(&fetch)?;
                (fetch.query.wants[place] == *want && fetch.query.snapshot <= read.request.query.snapshot)
                    .then_some((fetch, place))
            });
            match under_way {
                Some((fetch, place)) => fetch.waiters.push(Waiter { read: id, want: index, place }),
                None => own.push(index),
            }
        }
        self.keys_read += wants.len() as u64;
        self.reads.insert(id, read);
        self.go_on(id, own);
    }

    /// Fetches these of a read's wants, and answers the read if it lacks nothing.
    fn go_on(&mut self, id: u64, indexes: Vec<usize>) {
        let Some(read) = self.reads.get_mut(&id) else { return };
        if read.copied_bytes > MAX_ANSWER_BYTES {
            return self.finish(id, Err(Unable::TooLarge));
        } else if read.undone == 0 {
            return self.finish(id, Ok(()));
        } else if indexes.is_empty() {
            return;
        }
        self.last_id += 1;
        let query = read.request.query.part(&indexes);
        let mut waiters = Vec::with_capacity(indexes.len());
        for (place, want) in indexes.into_iter().enumerate() {
            read.progress[want] = Progress::Fetching;
            waiters.push(Waiter { read: id, want, place });
            self.by_tag.insert(query.wants[place].key.tag(), (self.last_id, place));
        }
        self.keys_fetched += query.wants.len() as u64;
        self.unsent.push((self.last_id, query.clone()));
        self.fetches.insert(self.last_id, Fetch { owner: id, query, waiters });
    }

    fn finish(&mut self, id: u64, outcome: Result<(), Unable>) {
        let Some(Read { request, progress, wait, .. }) = self.reads.remove(&id) else { return };
        let value = |progress| if let Progress::Done(value) = progress { value } else { None };
        let values = outcome.map(|()| progress.into_iter().map(value).collect());
        self.outcomes.push(Outcome { request, values, wait });
    }

    /// Ends a fetch. The cache has been offered its fills.
    pub fn fetched(&mut self, answer: Answer<u64>, cache: &Cache) {
        let Answer { purpose: id, fills, wait } = answer;
        let Some(Fetch { owner, query, waiters, .. }) = self.fetches.remove(&id) else { return };
        for tag in query.wants.iter().map(|want| want.key.tag()) {
            if self.by_tag.get(&tag).is_some_and(|&(fetch, _)| fetch == id) {
                self.by_tag.remove(&tag);
            }
        }
        if let Err(why) = fills {
            self.finish(owner, Err(why));
        }
        let fills = fills.unwrap_or_default();
        for waiters in waiters.chunk_by(|a, b| a.read == b.read) {
            let Some(read) = self.reads.get_mut(&waiters[0].read) else { continue };
            read.wait = Wait::longer(read.wait, wait);
            let mut unserved = Vec::new();
            for &Waiter { read: id, want, place } in waiters {
                let is_this_fetchs = id == owner || matches!(read.progress[want], Progress::Joined);
                let is_done = matches!(read.progress[want], Progress::Done(_));
                if !is_done && !read.settle(want, fills.get(place), cache) && is_this_fetchs {
                    unserved.push(want);
                }
            }
            self.go_on(waiters[0].read, unserved);
        }
    }

    /// Has the reads that were waiting for others' fetches at the last patrol fetch for themselves.
    pub fn patrol(&mut self) {
        let old = self
            .reads
            .iter_mut()
            .filter_map(|(&id, read)| std::mem::replace(&mut read.is_old, true).then(|| (id, read.joined())));
        for (id, joined) in old.collect::<Vec<_>>() {
            self.go_on(id, joined);
        }
    }
}
