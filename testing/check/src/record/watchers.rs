//! The clients of live queries. Each watches three counters that are always written together, one write at a time,
//! so that no later write can hide that one woke nobody.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::caller::ATTEMPT_LIFE;
use super::errands::Errands;
use super::http::{Gateway, Request};
use crate::errand::{Errand, WatchAnswer};
use crate::history::{Event, Micros};

const CLIENTS: usize = 12;
const PANES: [&str; 3] = ["pane", "paneByMemo", "paneByCallee"];
const WAIT: Duration = Duration::from_secs(20);
const LOOK_LIFE: Duration = Duration::from_secs(1);

pub fn open(errands: &Rc<Errands>, tasks: &mut JoinSet<()>) {
    for number in 0..CLIENTS {
        let errands = errands.clone();
        tasks.spawn_local(async move {
            let stopping = async { while errands.rest(100).await {} };
            let watching = async {
                loop {
                    // Most leave their waits idle for long enough that faults begin and end meanwhile.
                    let longest_pause_ms = if number < 2 { 30 } else { 10_000 };
                    Watcher::new(&errands).run(longest_pause_ms).await;
                }
            };
            tokio::select!(() = stopping => {}, () = watching => {});
        });
    }
}

/// How far the writes to one id have come.
#[derive(Default)]
struct Writes {
    begun: Cell<i64>,
    acknowledged: Cell<i64>,
    /// Those that the next call must see, and the token that it needs for that.
    owed: Cell<i64>,
    token: Cell<String>,
}

struct Watcher<'a> {
    errands: &'a Errands,
    id: String,
    token: String,
    digests: [Value; 3],
    counts: [i64; 3],
}

impl Watcher<'_> {
    fn new(errands: &Errands) -> Watcher<'_> {
        let id = format!("{}/{}", errands.name(), fastrand::u64(..));
        Watcher { errands, id, token: String::new(), digests: Default::default(), counts: [0; 3] }
    }

    async fn run(mut self, longest_pause_ms: u64) {
        let (errands, writes, arguments) = (self.errands, Writes::default(), json!(self.id).to_string());
        for number in 1..=fastrand::i64(1..6) {
            let write = async {
                errands.rest(fastrand::u64(..longest_pause_ms)).await;
                let (is_barrier, is_own) = (fastrand::u8(..8) == 0, fastrand::bool());
                let function = if is_barrier { "repaintAsBarrier" } else { "repaint" };
                writes.begun.set(number);
                let request = Request { function, arguments: &arguments, ..Request::default() };
                let Some(((), token)) = errands.insist(request).await else { return };
                writes.acknowledged.set(number);
                writes.owed.set(if is_barrier || is_own { number } else { 0 });
                writes.token.set(if is_own { token } else { String::new() });
            };
            if fastrand::u8(..5) == 0 {
                write.await;
                self.follow(number, &writes).await;
            } else {
                tokio::join!(write, self.follow(number, &writes));
            }
            errands.rest(50).await;
        }
    }

    /// Asks until it has been shown so many writes.
    async fn follow(&mut self, number: i64, writes: &Writes) {
        while !self.counts.iter().any(|&count| count >= number) {
            if self.ask(number, writes).await.is_none() {
                self.errands.rest(100).await;
            }
        }
    }

    /// `None` unless there is a 200 or a 204.
    async fn ask(&mut self, number: i64, writes: &Writes) -> Option<()> {
        let (gateway, recording) = (self.errands.any_gateway(), self.errands.recording());
        let queries = PANES.iter().zip(&self.digests).enumerate().map(|(pane, (function, unless))| {
            json!({ "function": function, "args": format!("{}/{pane}", self.id), "unless": unless })
        });
        let body = Value::from_iter(queries).to_string();
        self.token =
            [std::mem::take(&mut self.token), writes.token.take()].join(",").trim_matches(',').into();
        let (sent, owed, visible) = (recording.now(), writes.owed.get(), Cell::new(None));
        let response = tokio::select! {
            response = timeout(WAIT + ATTEMPT_LIFE, gateway.watch(&body, &self.token, WAIT)) => response.ok()?.ok()?,
            () = self.look_for(number, writes, gateway, &visible) => unreachable!("it never ends"),
        };
        if matches!(response.status, 429 | 500..) {
            return None;
        }
        let (before, items) = (self.counts, serde_json::from_str(&response.body).unwrap_or(Value::Null));
        for pane in (0..PANES.len()).filter(|&pane| !items[pane].is_null()) {
            self.digests[pane] = items[pane]["digest"].clone();
            self.counts[pane] = items[pane]["result"].as_i64().unwrap_or(-1);
        }
        recording.add(&Event::Errand(Errand::Watch(WatchAnswer {
            id: self.id.clone(),
            deadline: sent + WAIT.as_micros() as Micros,
            status: response.status,
            before,
            counts: self.counts,
            owed,
            begun: writes.begun.get(),
            next_visible: visible.get(),
        })));
        matches!(response.status, 200 | 204).then(|| self.token = response.token)
    }

    /// Notes when a stranger first sees a write through this gateway.
    async fn look_for(
        &self,
        number: i64,
        writes: &Writes,
        gateway: &Gateway,
        visible: &Cell<Option<Micros>>,
    ) {
        let arguments = json!(format!("{}/0", self.id)).to_string();
        let request = Request { function: PANES[0], arguments: &arguments, ..Request::default() };
        loop {
            self.errands.rest(200).await;
            if writes.acknowledged.get() >= number
                && visible.get().is_none()
                && let Ok(Ok(response)) = timeout(LOOK_LIFE, gateway.send(request)).await
                && response.body == number.to_string()
            {
                visible.set(Some(self.errands.recording().now()));
            }
        }
    }
}
