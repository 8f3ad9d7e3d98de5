//! Clients that read or write too much for the history to hold.
//!
//! Each has one session, and arrays of counters that no other uses. So it knows the one right answer to each read, and judges
//! that itself: a write that is lost, repeated or missed shows as a wrong count. The functions are in `app/witness/floods.ts`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use hence_bench::Target;
use serde_json::{Value, json};
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{sleep, timeout};

use super::http::{Gateway, Request};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub struct Workload {
    pub clients: usize,
    /// How many arrays each client has, and how many counters each of those has.
    pub arrays: usize,
    pub size: usize,
    /// A client writes at most once in each period, and reads after so many writes.
    pub period: Duration,
    pub writes_a_read: usize,
}

pub struct Flood {
    is_stopping: Arc<AtomicBool>,
    thread: JoinHandle<Result<usize>>,
}

struct Shared {
    workload: Workload,
    gateways: Vec<Gateway>,
    patience: Duration,
    is_stopping: Arc<AtomicBool>,
    began: Instant,
    writes_by_second: RefCell<BTreeMap<u64, usize>>,
}

impl Flood {
    /// Every id begins with `name`, and every call must be answered within `patience`.
    pub fn start(target: Target, name: String, workload: Workload, patience: Duration) -> Flood {
        let is_stopping = Arc::new(AtomicBool::new(false));
        let for_thread = is_stopping.clone();
        let thread = std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            LocalSet::new().block_on(&runtime, async {
                let shared = Rc::new(Shared {
                    workload,
                    gateways: Gateway::all(&target, 0)?,
                    patience,
                    is_stopping: for_thread,
                    began: Instant::now(),
                    writes_by_second: RefCell::default(),
                });
                let client = || Client { shared: shared.clone(), token: String::new() };
                let clients = (0..workload.clients).map(|number| client().run(format!("{name}/{number}")));
                let mut tasks = JoinSet::new();
                clients.for_each(|client| _ = tasks.spawn_local(client));
                tasks.join_all().await.into_iter().collect::<Result<()>>()?;
                let mut rates = Vec::from_iter(shared.writes_by_second.take().into_values());
                rates.sort();
                Ok(rates.get(rates.len() / 2).copied().unwrap_or(0))
            })
        });
        Flood { is_stopping, thread }
    }

    /// Has each client read all its counters once more. Returns the writes in the median second that had any.
    pub fn finish(self) -> Result<usize> {
        self.is_stopping.store(true, Relaxed);
        self.thread.join().expect("no client panics")
    }
}

struct Client {
    shared: Rc<Shared>,
    token: String,
}

/// An array's id, and how often each of its counters has been added to.
type Array = (String, BTreeMap<usize, u64>);

impl Client {
    async fn run(mut self, name: String) -> Result<()> {
        let Workload { arrays, size, period, writes_a_read, .. } = self.shared.workload;
        let mut own = Vec::from_iter((0..arrays).map(|number| (format!("{name}/{number}"), BTreeMap::new())));
        for (id, _) in &own {
            self.call("fillCells", json!({"id": id, "size": size})).await?;
        }
        let mut writes = 0;
        while !self.shared.is_stopping.load(Relaxed) {
            let (pause, array, index) =
                (sleep(period), &mut own[fastrand::usize(..arrays)], fastrand::usize(..size));
            self.call("addToCell", json!({"id": array.0, "index": index})).await?;
            *array.1.entry(index).or_default() += 1;
            *self
                .shared
                .writes_by_second
                .borrow_mut()
                .entry(self.shared.began.elapsed().as_secs())
                .or_default() += 1;
            writes += 1;
            if writes % writes_a_read == 0 {
                self.check(array).await?;
            }
            pause.await;
        }
        for array in &own {
            self.check(array).await?;
        }
        Ok(())
    }

    async fn check(&mut self, (id, added): &Array) -> Result<()> {
        let answer = self.call("changedCells", json!({"id": id, "size": self.shared.workload.size})).await?;
        ensure!(
            answer == json!(added),
            "a wrong answer: the counters of {id} changed by {answer}, and not {added:?}"
        );
        Ok(())
    }

    async fn call(&mut self, function: &str, arguments: Value) -> Result<Value> {
        let (began, key, arguments) =
            (Instant::now(), uuid::Uuid::now_v7().to_string(), arguments.to_string());
        loop {
            let request = Request {
                function,
                arguments: &arguments,
                token: &self.token,
                key: &key,
                ..Request::default()
            };
            let gateway = fastrand::choice(&self.shared.gateways).expect("a cluster has gateways");
            let last = match timeout(ATTEMPT_TIMEOUT, gateway.send_http2(request, None)).await {
                Ok(Ok(response)) if response.status == 200 => {
                    self.token = response.token;
                    return Ok(serde_json::from_str(&response.body)?);
                }
                Ok(Ok(response)) if matches!(response.status, 429 | 500..) => response.body,
                Ok(Ok(response)) => bail!("`{function}` got {}", response.body),
                Ok(Err(error)) => error.to_string(),
                Err(elapsed) => elapsed.to_string(),
            };
            let waited = began.elapsed();
            ensure!(waited < self.shared.patience, "`{function}` waited {waited:.0?}, last told {last}");
            sleep(RETRY_PAUSE).await;
        }
    }
}
