//! Clients who make ordered ids, in one chat with a guard and one without.

use std::rc::Rc;

use fastrand::Rng;
use serde::Deserialize;
use serde_json::json;
use tokio::task::JoinSet;

use super::errands::Errands;
use super::http::Request;
use crate::errand::Errand;

/// So many speak at once, each with the others' last tokens, so that a guard's turns follow unsaved ones.
const SPEAKERS: usize = 3;

#[derive(Deserialize)]
struct Said {
    seen: Vec<String>,
    made: Vec<String>,
}

pub fn open(errands: &Rc<Errands>, tasks: &mut JoinSet<()>, rng: &mut Rng) {
    let (errands, mut rng) = (errands.clone(), rng.fork());
    tasks.spawn_local(async move {
        let mut token = String::new();
        while errands.rest(rng.u64(..300)).await {
            let (function, mut round) = (["sayInChat", "sayInTurn"][rng.usize(..2)], JoinSet::new());
            for _ in 0..SPEAKERS {
                let route = Vec::from_iter((0..rng.u8(..3)).map(|_| rng.u8(..).to_string()));
                round.spawn_local(say(errands.clone(), function, route, token.clone()));
            }
            token = Vec::from_iter(round.join_all().await.into_iter().flatten()).join(",");
        }
    });
}

/// Returns the answer's token.
async fn say(errands: Rc<Errands>, function: &str, route: Vec<String>, token: String) -> Option<String> {
    let (chat, sent) = (format!("{}/{function}", errands.name()), errands.recording().now());
    let arguments = &json!({ "chat": chat, "route": route }).to_string();
    let (Said { seen, made }, token) =
        errands.insist(Request { function, arguments, token: &token, ..Request::default() }).await?;
    errands.note(Errand::OrderedIds { sent, seen, made });
    Some(token)
}
