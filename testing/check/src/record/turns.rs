//! Clients of a mutation that deploys give a guard, and take it from. They send their keys again, at once and long after.

use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::errands::Errands;
use super::http::Request;
use crate::errand::Errand;

const CLIENTS: usize = 2;
/// An attempt that is given up may still be applied, beside those that follow it.
const PATIENCE: Duration = Duration::from_secs(2);

pub fn open(errands: &Rc<Errands>, tasks: &mut JoinSet<()>, rng: &mut Rng) {
    for _ in 0..CLIENTS {
        let (errands, mut rng) = (errands.clone(), rng.fork());
        tasks.spawn_local(async move {
            let mut keys = Vec::new();
            while errands.rest(rng.u64(..200)).await {
                keys.push((errands.new_ticket(), uuid::Uuid::now_v7().to_string()));
                // The first keys are from before the first guard, and the last from just before any deploy.
                let (count, back) = (keys.len(), rng.usize(..keys.len().min(20)));
                let earlier = [back, count - 1 - back, rng.usize(..count)][rng.usize(..3)];
                let [new, old] = [&keys[count - 1], &keys[earlier]];
                tokio::join!(attempt(&errands, new), attempt(&errands, new), attempt(&errands, old));
            }
        });
    }
}

async fn attempt(errands: &Errands, &(ticket, ref key): &(usize, String)) {
    let arguments = &json!({ "ticket": errands.id_of(ticket), "queue": errands.name() }).to_string();
    let request = Request { function: "punchInTurn", arguments, key, ..Request::default() };
    let sent = errands.recording().now();
    let response = timeout(PATIENCE, errands.any_gateway().send(request)).await.ok().and_then(Result::ok);
    let ((status, body), ended) =
        (response.map(|it| (it.status, it.body)).unzip(), errands.recording().now());
    errands.note(Errand::Turn {
        is_route: false,
        ticket,
        sent,
        ended,
        status,
        body: body.unwrap_or_default(),
    });
}
