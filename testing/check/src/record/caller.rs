//! Gets an operation its final answer, and writes down every attempt.
//!
//! A slow attempt is not abandoned but joined by another, at another gateway. So attempts with one
//! key race, answers from a cut-off side are heard however late they come, and the time to the first
//! final answer is the cluster's outage rather than a client's timeout.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use hence_bench::Target;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::http::{Gateway, Request};
use super::{Phase, Shared};
use crate::history::{Attempt, Event, Id, Operation, Purpose, Recording};
use crate::plan::Plan;

/// Between attempts, at first. It grows to a tenth of the time waited.
const HEDGE: Duration = Duration::from_millis(200);
/// A little over the documented limit on a request.
pub const ATTEMPT_LIFE: Duration = Duration::from_secs(35);
/// Counted only once the run is ending, as a fault may last any time.
pub const GIVE_UP: Duration = Duration::from_secs(60);
const CONNECTIONS: usize = 900;

/// A session token, and the attempt that it answered.
#[derive(Clone)]
pub struct Token {
    pub from: Id,
    pub text: String,
}

#[derive(Clone)]
pub struct Call {
    pub purpose: Purpose,
    pub function: &'static str,
    pub key: String,
    pub plan: Plan,
    pub tokens: Vec<Token>,
    /// Where the first attempt goes.
    pub gateway: usize,
    pub affinity: String,
    /// How many attempts go out at once to begin with.
    pub copies: usize,
}

pub struct Caller {
    gateways: Vec<Gateway>,
    shared: Arc<Shared>,
    last_id: Rc<Cell<Id>>,
    to_restored: bool,
}

/// What all attempts of an operation send.
struct Message {
    operation: Id,
    function: &'static str,
    arguments: String,
    tokens: String,
    key: String,
}

impl Caller {
    pub(super) fn new(target: &Target, shared: Arc<Shared>) -> Result<Caller> {
        Ok(Caller {
            gateways: Gateway::all(target, CONNECTIONS)?,
            shared,
            last_id: Rc::default(),
            to_restored: false,
        })
    }

    /// One that calls a restored cluster, and writes to the same history.
    pub(super) fn aimed_at(&self, target: &Target) -> Result<Caller> {
        Ok(Caller {
            last_id: self.last_id.clone(),
            to_restored: true,
            ..Caller::new(target, self.shared.clone())?
        })
    }

    pub fn gateway_count(&self) -> usize {
        self.gateways.len()
    }

    pub fn is_stopping(&self) -> bool {
        self.shared.stopping.load(Ordering::Relaxed)
    }

    pub fn phase(&self) -> Phase {
        *self.shared.phase.lock().expect("no client panics")
    }

    pub fn listing(&self) -> &super::streams::Listing {
        &self.shared.listing
    }

    pub fn recording(&self) -> &Recording {
        &self.shared.recording
    }

    /// Whether any operation has no final answer yet.
    pub fn is_waiting(&self) -> bool {
        !self.shared.waiting.lock().expect("no client panics").is_empty()
    }

    /// The first attempt with a final answer, unless the run ends without one.
    pub async fn call(self: &Rc<Self>, call: &Call) -> Option<Attempt> {
        let (recording, id) = (&self.shared.recording, self.next_id());
        let began = recording.now();
        recording.add(&Event::Operation(Operation {
            id,
            began,
            purpose: call.purpose,
            function: call.function.to_owned(),
            key: call.key.clone(),
            plan: call.plan.clone(),
            tokens_from: call.tokens.iter().map(|token| token.from).collect(),
            to_restored: self.to_restored,
        }));
        let message = Rc::new(Message {
            operation: id,
            function: call.function,
            arguments: serde_json::to_string(&call.plan).expect("a plan is plain data"),
            tokens: call.tokens.iter().map(|token| token.text.as_str()).collect::<Vec<_>>().join(","),
            key: call.key.clone(),
        });
        self.shared.waiting.lock().expect("no client panics").insert(id, began);
        let (ended, mut endings) = mpsc::unbounded_channel();
        let mut answer = None;
        for count in 0.. {
            let affinity = if count == 0 { call.affinity.clone() } else { fastrand::u16(..).to_string() };
            let attempt = self.clone().attempt(message.clone(), call.gateway + count, affinity);
            let ended = ended.clone();
            tokio::task::spawn_local(async move { ended.send(attempt.await) });
            if count + 1 < call.copies {
                continue;
            }
            let tenth = recording.since(began) / 10;
            if let Ok(Some(attempt)) = timeout(HEDGE.max(tenth), endings.recv()).await
                && !answer.insert(attempt).is_final()
            {
                sleep(tenth).await;
            }
            answer = answer
                .into_iter()
                .chain(std::iter::from_fn(|| endings.try_recv().ok()))
                .find(Attempt::is_final);
            if answer.is_some() || (self.is_stopping() && recording.since(began) > GIVE_UP) {
                break;
            }
        }
        self.shared.waiting.lock().expect("no client panics").remove(&id);
        answer
    }

    async fn attempt(self: Rc<Self>, message: Rc<Message>, gateway: usize, affinity: String) -> Attempt {
        let Message { operation, function, arguments, tokens, key } = &*message;
        let request =
            Request { function, arguments, token: tokens, key, affinity: &affinity, is_traced: false };
        let (recording, gateway) = (&self.shared.recording, gateway % self.gateways.len());
        let sent = recording.now();
        let exchange = async {
            match fastrand::u8(..100) {
                // A deadline that ends in the middle of the request must leave its key with one outcome.
                0 => self.gateways[gateway].send_http2(request, Some(short_timeout())).await,
                _ => self.gateways[gateway].send(request).await,
            }
        };
        let (status, token, body) = match timeout(ATTEMPT_LIFE, exchange).await {
            Ok(Ok(response)) => (Some(response.status), response.token, response.body),
            Ok(Err(error)) => (None, String::new(), error.to_string()),
            Err(_) => (None, String::new(), "timed out".to_owned()),
        };
        let (id, ended) = (self.next_id(), recording.now());
        self.shared.statuses.lock().expect("no client panics").extend(status.map(|status| (status, ended)));
        let attempt = Attempt { id, operation: *operation, gateway, sent, ended, status, token, body };
        recording.add(&Event::Attempt(attempt.clone()));
        attempt
    }

    fn next_id(&self) -> Id {
        self.last_id.set(self.last_id.get() + 1);
        self.last_id.get()
    }
}

/// About as long as a request takes.
pub fn short_timeout() -> Duration {
    Duration::from_millis(fastrand::u64(1..10))
}
