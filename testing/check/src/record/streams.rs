//! Writers who race on a row of the neighbour and then leave it, and readers of its stream who stall, forget and start afresh.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::{Duration, Instant};

use fastrand::Rng;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::errands::Errands;
use super::http::Request;
use crate::errand::Errand;
use crate::history::Event;
use crate::receiver::{Batch, Receiver, Row};

const WRITERS: usize = 3;
const SHARDS: usize = 2;
const READERS_A_SHARD: usize = 2;
const IDS_A_REQUEST: usize = 500;
const PATIENCE: Duration = Duration::from_secs(2);
/// A deletion comes by a job, which is started again after 30 s if its gateway has died.
const TO_SETTLE: Duration = Duration::from_secs(60);

pub struct Streams {
    errands: Rc<Errands>,
    /// The writers use the ids with this number and the one before.
    newest: Cell<u32>,
    receiver: RefCell<Receiver>,
}

#[derive(Deserialize)]
struct Read {
    #[serde(flatten)]
    batch: Batch,
    members: Vec<String>,
}

impl Streams {
    pub fn open(errands: &Rc<Errands>, tasks: &mut JoinSet<()>, rng: &mut Rng) -> Rc<Streams> {
        let (newest, receiver) = (Cell::new(1), RefCell::default());
        let streams = Rc::new(Streams { errands: errands.clone(), newest, receiver });
        for _ in 0..WRITERS {
            let (streams, mut rng) = (streams.clone(), rng.fork());
            tasks.spawn_local(async move {
                while streams.errands.rest(rng.u64(..200)).await {
                    streams.write(&mut rng).await;
                }
            });
        }
        for reader in 0..SHARDS * READERS_A_SHARD {
            let (streams, mut rng) = (streams.clone(), rng.fork());
            tasks.spawn_local(async move {
                let mut token = String::new();
                while streams.errands.rest(rng.u64(..300)).await {
                    token = streams.read(reader % SHARDS, &token, Some(&mut rng)).await.unwrap_or_default();
                }
            });
        }
        streams
    }

    /// Reads on until the receiver has what a scan finds, or that has had its time.
    pub fn audit(self: &Rc<Self>, tasks: &mut JoinSet<()>) {
        let (streams, all) = (self.clone(), Vec::from_iter((0..=self.newest.get()).map(|it| self.id(it))));
        tasks.spawn_local(async move {
            let (began, mut rows) = (Instant::now(), Vec::<Row>::new());
            for ids in all.chunks(IDS_A_REQUEST) {
                let Some(found) = streams.scan(ids, began).await else {
                    return streams
                        .errands
                        .recording()
                        .add(&Event::Mishap("`scanRows` got no answer".into()));
                };
                rows.extend(found);
            }
            // Once at least, as the stream may still hold something that would spoil the receiver.
            for round in 0.. {
                let is_equal = rows.iter().all(|row| streams.receiver.borrow().is_right(row));
                if round > 0 && is_equal || began.elapsed() > TO_SETTLE {
                    break;
                }
                for shard in 0..SHARDS {
                    streams.read(shard, "", None).await;
                }
                sleep(Duration::from_millis(100)).await;
            }
            streams.errands.note(Errand::Scanned { rows });
        });
    }

    async fn scan(&self, ids: &[String], began: Instant) -> Option<Vec<Row>> {
        while began.elapsed() < TO_SETTLE {
            match self.call("scanRows", json!(ids), "").await {
                Some((rows, _)) => return Some(rows),
                None => sleep(Duration::from_millis(100)).await,
            }
        }
        None
    }

    async fn write(&self, rng: &mut Rng) {
        let how = match rng.u8(..20) {
            0..13 => "put",
            13..17 => "delete",
            17 => "retire",
            _ => "date",
        };
        let id = self.id(self.newest.get() - rng.u32(..2));
        self.newest.set(self.newest.get() + u32::from(rng.u8(..5) == 0));
        self.call::<Value>("changeRow", json!({ "id": id, "how": how, "lifeMs": rng.u16(..500) }), "").await;
    }

    /// Takes one batch, as `docs/guide/changes.md` says. With `mishaps` it may be slow, or die at any step. Returns its next token.
    async fn read(&self, shard: usize, token: &str, mut mishaps: Option<&mut Rng>) -> Option<String> {
        let mut befalls = || mishaps.as_mut().is_some_and(|rng| rng.u8(..6) == 0);
        let arguments = json!({ "name": "rows", "shard": shard, "after": null, "limit": 500 });
        let (Read { batch, members }, token) = self.call("%24index%2Fread", arguments, token).await?;
        if members.is_empty() {
            return Some(token);
        } else if befalls() {
            sleep(Duration::from_millis(400)).await;
        }
        (!befalls()).then_some(())?;
        self.receiver.borrow_mut().store(&batch);
        self.errands.note(Errand::Received(batch));
        (!befalls()).then_some(())?;
        let arguments = json!({ "name": "rows", "shard": shard, "members": members });
        self.call::<Value>("%24index%2Fdone", arguments, &token).await.map(|(_, token)| token)
    }

    /// One attempt. Only a token that a long fault has outdated may be refused for good.
    async fn call<T: DeserializeOwned>(
        &self,
        function: &str,
        arguments: Value,
        token: &str,
    ) -> Option<(T, String)> {
        let request = Request { function, arguments: &arguments.to_string(), token, ..Request::default() };
        let response = timeout(PATIENCE, self.errands.ask_neighbour(request)).await.ok()??;
        match (response.status, serde_json::from_str(&response.body)) {
            (200, Ok(result)) => return Some((result, response.token)),
            (429 | 500.., _) => {}
            _ if response.body.contains("token_too_old") => {}
            (status, _) => {
                let complaint = format!("`{function}` got {status} {}", response.body);
                self.errands.recording().add(&Event::Mishap(complaint));
            }
        }
        None
    }

    fn id(&self, number: u32) -> String {
        format!("{}/row/{number}", self.errands.name())
    }
}
