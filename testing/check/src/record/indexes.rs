//! Clients who overwrite, delete and clear a few indexed records of the neighbour, and have pages compared with a scan.

use std::rc::Rc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fastrand::Rng;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::errands::Errands;
use super::http::{Request, Response};
use crate::errand::Errand;
use crate::history::Event;

const CLIENTS: usize = 4;
const PATIENCE: Duration = Duration::from_secs(2);

pub fn open(errands: &Rc<Errands>, tasks: &mut JoinSet<()>, rng: &mut Rng) {
    for _ in 0..CLIENTS {
        let (errands, mut rng) = (errands.clone(), rng.fork());
        tasks.spawn_local(async move {
            let mut token = String::new();
            while errands.rest(rng.u64(..60)).await {
                token = take_turn(&errands, &token, &mut rng).await.unwrap_or(token);
            }
        });
    }
}

/// Returns the session's new token.
async fn take_turn(errands: &Errands, token: &str, rng: &mut Rng) -> Option<String> {
    let function = ["indexedWriteAndCompare", "indexedCheck"][rng.usize(..2)];
    let (arguments, sent) =
        (&json!({ "steps": [step(rng), step(rng)] }).to_string(), errands.recording().now());
    let request = Request { function, arguments, token, ..Request::default() };
    let Response { status, token, body } = timeout(PATIENCE, errands.ask_neighbour(request)).await.ok()??;
    if [200, 422].contains(&status) {
        let ended = errands.recording().now();
        errands.recording().add(&Event::Errand(Errand::Indexes { sent, ended, body }));
    }
    (status == 200).then_some(token)
}

fn step(rng: &mut Rng) -> Value {
    let (id, at) = (format!("r{:02}", rng.u8(..12)), rng.i8(-3..4));
    let (lists, either) = ([(); 2].map(|()| rng.char('a'..='c')), if rng.bool() { "posts" } else { "liked" });
    let soon =
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64 + rng.u64(..300);
    match rng.u8(..20) {
        0..7 => json!(["posts", "put", id, { "tags": lists, "at": at }]),
        7..9 => json!(["posts", "delete", id]),
        9..15 => json!(["liked", "put", id, lists[0], at]),
        15..17 => json!(["liked", "delete", id, lists[0]]),
        17 => json!([either, "clear", id]),
        _ => json!([either, "clear", id, { "at": soon }]),
    }
}
