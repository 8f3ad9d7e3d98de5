//! Visibility: how long after a post is acknowledged a polling follower is shown it.

use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::json;
use tokio::time::{sleep, sleep_until};

use crate::anomaly::Anomaly;
use crate::balancer::Route;
use crate::client::new_key;
use crate::http::{Request, Response};
use crate::lane::Lane;
use crate::load::FOLLOW_TAKES_EFFECT;
use crate::page;
use crate::report::Class;
use crate::text::{self, Nonce};

/// Between one lane's probes, on average. With more than a few lanes, each probes less often.
const INTERVAL: Duration = Duration::from_millis(100);
const POLL: Duration = Duration::from_millis(2);
const GIVE_UP: Duration = Duration::from_secs(15);

pub async fn watch_visibility(lane: Rc<Lane>) -> Result<()> {
    let name = |role| lane.population.name(format_args!("{role}-{}-{}", lane.run, lane.part.index));
    let (writer, reader) = (name("writer"), name("reader"));
    lane.client.ask("follow", &json!({"user": reader, "targets": [writer]}).to_string()).await?;
    sleep_until(lane.start.max(Instant::now() + FOLLOW_TAKES_EFFECT).into()).await;
    while Instant::now() < lane.end {
        let began = Instant::now();
        match probe(&lane, &writer, &reader).await {
            Ok(Some(delay)) => lane.record(Class::Visibility, began, (delay < GIVE_UP).then_some(delay)),
            Ok(None) => {}
            Err(anomaly) => lane.note(anomaly),
        }
        sleep((INTERVAL * lane.part.count.div_ceil(8)).mul_f64(2.0 * fastrand::f64())).await;
    }
    Ok(())
}

/// `None` if the post was not acknowledged.
async fn probe(lane: &Lane, writer: &str, reader: &str) -> Result<Option<Duration>, Anomaly> {
    let text = text::compose(Nonce::new(lane.run, fastrand::u64(..)), writer, "", 0);
    let arguments = &json!({"user": writer, "text": text}).to_string();
    let post = Request {
        function: "post",
        arguments,
        key: &new_key(),
        token: "",
        affinity: writer,
        is_traced: false,
    };
    let Some(posted) = send(lane, post).await else { return Ok(None) };
    let (id, acknowledged) = (page::created(posted.body())?, Instant::now());
    let arguments = &json!({"user": reader}).to_string();
    let poll = Request { function: "timeline", arguments, affinity: reader, ..Request::default() };
    while acknowledged.elapsed() < GIVE_UP {
        if let Some(answer) = send(lane, poll).await
            && page::timeline(answer.body())?.iter().any(|item| item.id == id)
        {
            break;
        }
        sleep(POLL.max(acknowledged.elapsed() / 20)).await;
    }
    Ok(Some(acknowledged.elapsed()))
}

async fn send(lane: &Lane, request: Request<'_>) -> Option<Response> {
    let answer = lane.client.call(request, Route::any(), Duration::from_millis(500)).await;
    answer.ok().filter(|response| response.status == 200)
}
