//! The tables of jobs and calls, which all the parts of an executor share.

use std::sync::Arc;

use hence_cache::{Reader, Region};
use hence_causal::Reached;
use hence_memo::Memos;
use hence_wire::Table;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::call::{Call, CallId, JobId};
use crate::decoded::Decoded;
use crate::job::Job;
use crate::run_queue::{QueueId, RunQueue, Wake};
use crate::secrets::SecretCache;
use crate::trace::Trace;

/// Takes a function's name, a level and a line.
pub type Log = Box<dyn FnMut(&str, &str, &str)>;

/// Everything that a running function can reach.
pub struct Work {
    pub cache: Reader,
    /// What the caches of callees on other machines have said.
    pub reached_elsewhere: Reached,
    pub decoded: Decoded,
    /// Holds a list that has been read from anywhere but the cache.
    pub items: String,
    pub memos: Memos,
    /// For code whose namespace is its app's name.
    pub usual_job_writer: hence_jobs::steps::Writer,
    pub secrets: SecretCache,
    pub jobs: Table<JobId, Box<Job>>,
    /// In boxes, so that a new call takes the memory that the last one left, which the processor still has.
    pub calls: Table<CallId, Box<Call>>,
    /// Jobs whose calls have gained or lost descendants since the last sweep.
    pub recounted: Vec<JobId>,
    pub ready: RunQueue,
    /// Jobs that may have misses to send.
    pub missed: Vec<JobId>,
    pub log: Log,
    pub random: StdRng,
    last_id: u64,
}

impl Work {
    /// It covers all that its jobs have read.
    pub fn reached(&self) -> Reached {
        self.cache.region().reached().join(self.reached_elsewhere)
    }

    pub fn new(app: &str, region: Arc<Region>, seed: [u8; 32], log: Log) -> Work {
        let random = StdRng::from_seed(seed);
        Work {
            reached_elsewhere: Reached::default(),
            cache: Reader::new(region),
            decoded: Decoded::default(),
            items: String::new(),
            memos: Memos::default(),
            secrets: SecretCache::default(),
            usual_job_writer: hence_jobs::steps::Writer::new(app),
            jobs: Table::default(),
            calls: Table::default(),
            recounted: Vec::new(),
            ready: RunQueue::default(),
            missed: Vec::new(),
            log,
            random,
            last_id: 0,
        }
    }

    pub fn trace(&mut self, job: JobId) -> Option<&mut Trace> {
        self.jobs.get_mut(&job)?.trace.as_deref_mut()
    }

    pub fn jobs_where(&self, test: impl Fn(&Job) -> bool) -> Vec<JobId> {
        self.jobs.iter().filter(|(_, job)| test(job)).map(|(&id, _)| id).collect()
    }

    /// For a job, a call or a read.
    pub fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// The queue of a call's job, unless the call has been dropped.
    pub fn queue_of(&self, call: CallId) -> Option<QueueId> {
        Some(self.jobs.get(&self.calls.get(&call)?.job)?.queue)
    }

    /// Makes a call ready for a step of this kind.
    pub fn wake(&mut self, call: CallId, kind: fn(CallId) -> Wake) {
        if let Some(queue) = self.queue_of(call) {
            self.ready.push_back(queue, kind(call));
        }
    }

    /// Makes some of a job's calls ready to go on.
    pub fn resume(&mut self, job: JobId, calls: Vec<CallId>) {
        if let Some(job) = self.jobs.get(&job) {
            self.ready.push_resumed(job.queue, calls.into_iter().map(Wake::Resume));
        }
    }

    pub fn add_first_call(&mut self, call: Call) -> CallId {
        let id = self.new_id();
        self.calls.insert(id, Box::new(call));
        self.wake(id, Wake::Place);
        id
    }
}
