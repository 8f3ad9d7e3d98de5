//! What a runtime needs of the executor around it.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::View;
use hence_lattice::feed::Lead;
use hence_lattice::{Family, Json, Kind, Part, Selector, Write};
use hence_wire::auth::{Environment, Secrets, User};
use hence_wire::message::invoke::Outcome;

use crate::DecodedSlot;

/// One run of one function. The host picks these, and uses none for two calls at once.
pub type CallId = u64;

/// How deeply `ctx.call`s may nest.
pub const MAX_CALL_DEPTH: u32 = 32;

/// The most keys in one [`Host::read_batch`].
pub const BATCH: usize = 32;

/// What is asked of each of a read's ids.
pub struct Question {
    pub call: CallId,
    /// What [`Host::mark`] said when the function asked, so that a read which has to wait does not see the
    /// writes made after it.
    pub mark: u32,
    pub family: Family,
    pub selector: Selector,
}

pub type Found<'a> = dyn FnMut(usize, Part, Option<&DecodedSlot>) + 'a;

/// What is asked of a memoized query, for each of some arguments.
#[derive(Clone, Copy)]
pub struct MemoQuestion {
    pub call: CallId,
    /// As in a [`Question`].
    pub mark: u32,
    /// The query's place among the bundle's memos.
    pub function: u32,
}

/// Takes a result that [`Host::recall`] has found, with its argument's place.
pub type Recalled<'a> = dyn FnMut(usize, hence_memo::Memo) + 'a;

/// A function's whole world. None of these methods may enter the runtime again.
pub trait Host {
    /// The answer to the question's selector. `None` is a miss: the host fetches the key and
    /// calls [`crate::Runtime::resume`].
    fn read(&mut self, question: &Question, id: &str) -> Option<(Part<'_>, Option<&DecodedSlot>)>;

    /// A quicker way to [`Host::read`] up to [`BATCH`] keys. It hands `found` those that are at hand, each
    /// with its place among `ids`. The others are then asked for one at a time.
    fn read_batch(&mut self, _question: &Question, _ids: &[&str], _found: &mut Found) {}

    /// A still quicker look at up to [`BATCH`] ordered feeds, which counts as a read of them. It notes the lead of each
    /// one's greatest entry, or the least lead for one that is empty, if that is at hand.
    fn read_leads(&mut self, _question: &Question, _ids: &[&str], _leads: &mut [Option<Lead>]) {}

    /// Hands `found` the results, for up to [`BATCH`] arguments, that the host has kept and that running the
    /// query would give again. The others are then computed.
    fn recall(&mut self, _question: MemoQuestion, _arguments: &[&str], _found: &mut Recalled) {}

    /// Offers the host a result that depends on nothing but its argument and the keys that it read.
    fn remember(&mut self, _question: MemoQuestion, _memo: hence_memo::Memo) {}

    /// Learns that a memo's run has been cut short, though another call might have left its result.
    fn miss_memo(&mut self, _call: CallId) {}

    /// Learns that this step ends a run for its CPU time or memory, and how many times its limit of CPU time the run took,
    /// billed or not. Misses take more of both than hits. True if the host will therefore begin the call again.
    fn excuse_breach(&mut self, _call: CallId, _cpu: f64) -> bool {
        false
    }

    /// Whether to save trips by fetching more of a feed than it is sure to need.
    fn may_read_ahead(&self, _call: CallId) -> bool {
        true
    }

    /// Whether a `ctx.call` began it, here or elsewhere.
    fn is_callee(&self, _call: CallId) -> bool {
        false
    }

    /// How far the writes that this call sees have come.
    fn mark(&self, call: CallId) -> u32;

    /// The mark just after the call's first write to a family from `mark` on.
    fn mark_after(&self, _call: CallId, _mark: u32, _family: Family) -> Option<u32> {
        None
    }

    /// The date of a key that the request has read, unless that is so long past that nothing can renew the key.
    fn date_read(&self, _call: CallId, _key: hence_lattice::Tag) -> Option<hence_causal::Time> {
        None
    }

    /// Learns of an id that the call has made, in an app with indexes. No record can have it yet.
    fn note_new_id(&mut self, _call: CallId, _id: &str) {}

    /// Learns that a family has streams of changes and no other index, and is not retirable.
    fn note_only_streamed(&mut self, _call: CallId, _family: Family) {}

    /// Learns that a page is about to throw, as its index is not built.
    fn note_unbuilt_index(&mut self, _call: CallId) {}

    /// For the jobs that a build or a sweep schedules.
    fn planner(&self, _call: CallId) -> Option<hence_jobs::sweeps::Planner> {
        None
    }

    /// What the request's client had seen, for a write to a family of this kind that covers only that.
    fn seen(&self, _call: CallId, _kind: Kind) -> View {
        View::default()
    }

    /// An error is thrown in the function.
    fn write(&mut self, call: CallId, write: Write) -> Result<(), String>;

    /// Notes a `ctx.call`. The host runs it once this step is over, here or elsewhere, and hands the
    /// outcome to [`crate::Runtime::settle`].
    fn call(
        &mut self,
        call: CallId,
        function: &str,
        arguments: Json,
        affinity: Option<&str>,
    ) -> Result<CallId, String>;

    /// On whose behalf the request runs.
    fn user(&self, _call: CallId) -> Option<&Arc<User>> {
        None
    }

    /// The app's, as they were when the request began.
    fn environment(&self, _call: CallId) -> Option<&Environment> {
        None
    }

    /// Notes that the call's request has read a secret, so that no log and no error shows its words from now on.
    fn note_secret(&mut self, _call: CallId) {}

    fn knows_secret(&self, _call: CallId) -> bool {
        false
    }

    fn secrets(&self, call: CallId) -> Option<&Secrets> {
        self.environment(call).map(|it| &it.secrets)
    }

    /// Says that a route has read a [proxy's header](hence_wire::route::PROXY_HEADERS), on which its outcome may now depend.
    fn note_proxy_header(&mut self, _call: CallId) {}

    /// Says which guard the call needs before its body runs. `value` is JSON. An error ends the call.
    fn hold_guard(&mut self, _call: CallId, _name: &str, _value: &str) -> Result<(), String> {
        Ok(())
    }

    /// Adds a job to the call's writes, and returns its id. `at` is in Unix milliseconds.
    fn schedule(
        &mut self,
        _call: CallId,
        _function: &str,
        _arguments: Json,
        _at: Option<u64>,
    ) -> Result<String, String> {
        Err("this host keeps no jobs".into())
    }

    /// A place above all that were given to the requests which this call sees, and to its own request before now.
    fn next_place(&mut self, _call: CallId) -> Result<(hence_causal::Time, u32), String> {
        Err("this host keeps no order".into())
    }

    /// The time of the snapshot that the request reads.
    fn snapshot(&self, _call: CallId) -> hence_causal::Time {
        hence_causal::Time::ZERO
    }

    /// Has this run not count, and the request run again, if its snapshot is more than `lag` behind its time.
    fn limit_lag(&mut self, _call: CallId, _lag: std::time::Duration) {}

    /// The request's time, in Unix milliseconds.
    fn now(&self, call: CallId) -> u64;

    /// For `ctx.uuid` and `Math.random`. No number of these bits may help to guess any others.
    fn random(&mut self) -> u64;

    fn log(&mut self, call: CallId, level: &str, line: &str);

    /// Takes the words that follow a call's error in the log, and say which lines led to it.
    fn note_callers(&mut self, _call: CallId, _callers: &str) {}
}

/// Where a call stands once it has run as far as it can.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// For a missed read or a callee.
    Waiting,
    Done(Outcome),
    /// It ran past [`Limits::slice`] and was dropped. It should run again where it holds nobody up.
    OverSlice,
    /// It has not begun, as it needed a new engine and the top level failed this time. That is no fault of the call's.
    NoEngine,
}

/// What one call may use.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub cpu: Duration,
    pub memory_bytes: usize,
    /// Of a result, or of the arguments of a `ctx.call`, as JSON.
    pub result_bytes: usize,
    /// The CPU time of one step.
    pub slice: Option<Duration>,
    /// Whether code that `hence dev` deployed may show what it logs after reading a secret. Such code outlives that command.
    pub is_dev_running: fn() -> bool,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            cpu: Duration::from_secs(1),
            memory_bytes: 128 << 20,
            result_bytes: 4 << 20,
            slice: None,
            is_dev_running: || true,
        }
    }
}
