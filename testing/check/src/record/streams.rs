//! Writers who race on a row of the neighbour and then leave it, and readers of its stream who stall, forget and start afresh.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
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

/// What the stream's clients share with an operator, who must list their ids after `hence storage delete`.
#[derive(Default)]
pub struct Listing {
    /// The writers use the ids with this number and the one before. It is zero if there is no stream.
    newest: AtomicU32,
    /// Counts each time that the list has become owed, and each time that it has ceased to be.
    turns: AtomicU32,
}

impl Listing {
    pub fn owe(&self) {
        if self.newest.load(SeqCst) > 0 {
            self.turns.fetch_or(1, SeqCst);
        }
    }

    pub fn is_owed(&self) -> bool {
        self.turns.load(SeqCst) % 2 == 1
    }

    pub fn settle(&self) {
        self.turns.fetch_add(1, SeqCst);
    }

    /// All that the receiver of the clients with this name can have.
    pub fn ids(&self, name: &str) -> Vec<String> {
        (0..=self.newest.load(SeqCst)).map(|number| id(name, number)).collect()
    }
}

fn id(name: &str, number: u32) -> String {
    format!("{name}/row/{number}")
}

pub struct Streams {
    errands: Rc<Errands>,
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
        errands.listing().newest.store(1, SeqCst);
        let streams = Rc::new(Streams { errands: errands.clone(), receiver: RefCell::default() });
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
        let (streams, all) = (self.clone(), self.errands.listing().ids(self.errands.name()));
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
        let newest = &self.errands.listing().newest;
        let id = id(self.errands.name(), newest.load(SeqCst) - rng.u32(..2));
        newest.fetch_add(u32::from(rng.u8(..5) == 0), SeqCst);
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

    /// One attempt. Only a token that a long fault has outdated may be refused for good, or a reader while its ids are owed.
    async fn call<T: DeserializeOwned>(
        &self,
        function: &str,
        arguments: Value,
        token: &str,
    ) -> Option<(T, String)> {
        let request = Request { function, arguments: &arguments.to_string(), token, ..Request::default() };
        let listing = self.errands.listing();
        let turns = listing.turns.load(SeqCst);
        let response = timeout(PATIENCE, self.errands.ask_neighbour(request)).await.ok()??;
        let were_owed = listing.is_owed() || listing.turns.load(SeqCst) != turns;
        match (response.status, serde_json::from_str(&response.body)) {
            (200, Ok(result)) => return Some((result, response.token)),
            (429 | 500.., _) => {}
            _ if response.body.contains("token_too_old") => {}
            (409, _) if were_owed && response.body.contains("stream_rewound") => {}
            (status, _) => {
                let complaint = format!("`{function}` got {status} {}", response.body);
                self.errands.recording().add(&Event::Mishap(complaint));
            }
        }
        None
    }
}
