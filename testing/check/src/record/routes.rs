//! Clients of a route whose pattern, guard and `access` deploys change. They send their requests again, at once and long after.

use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::errands::Errands;
use crate::errand::Errand;
use crate::history::Micros;

/// An attempt that is given up may still be applied, beside those that follow it.
const PATIENCE: Duration = Duration::from_secs(2);
/// A key with no date counts as new once its receipt has gone. So it is used only if no fault lasts a tenth as long as that takes.
const LIFE_FOR_UNDATED_KEYS: Duration = Duration::from_secs(3600);

struct Request {
    ticket: usize,
    key: String,
    is_dated: bool,
    has_credential: bool,
    made: Micros,
}

pub fn open(
    errands: &Rc<Errands>,
    host: &'static str,
    life: Duration,
    tasks: &mut JoinSet<()>,
    rng: &mut Rng,
) {
    let (errands, mut rng) = (errands.clone(), rng.fork());
    tasks.spawn_local(async move {
        let mut requests = Vec::new();
        while errands.rest(rng.u64(..200)).await {
            let (ticket, is_dated) = (errands.new_ticket(), life < LIFE_FOR_UNDATED_KEYS || rng.bool());
            let key = if is_dated { uuid::Uuid::now_v7().to_string() } else { errands.id_of(ticket) };
            requests.push(Request {
                ticket,
                key,
                is_dated,
                has_credential: rng.bool(),
                made: errands.recording().now(),
            });
            // The first are from before the first deploy, and the last from just before any other.
            let (count, back) = (requests.len(), rng.usize(..requests.len().min(20)));
            let (new, old) = (
                &requests[count - 1],
                &requests[[back, count - 1 - back, rng.usize(..count)][rng.usize(..3)]],
            );
            let old = if old.is_dated || errands.recording().since(old.made) < life / 4 { old } else { new };
            let send = |request| attempt(&errands, host, request);
            tokio::join!(send(new), send(new), send(old));
        }
    });
}

async fn attempt(errands: &Errands, host: &str, &Request { ticket, ref key, has_credential, .. }: &Request) {
    let (path, body) = (format!("/queues/{}/punch", errands.name()), errands.id_of(ticket));
    let sent = errands.recording().now();
    let posted = errands.any_gateway().send_to_route((host, &path), has_credential, key, &body);
    let response = timeout(PATIENCE, posted).await.ok().and_then(Result::ok);
    let ((status, body), ended) =
        (response.map(|it| (it.status, it.body)).unzip(), errands.recording().now());
    errands.note(Errand::Turn {
        is_route: true,
        ticket,
        sent,
        ended,
        status,
        body: body.unwrap_or_default(),
    });
}
