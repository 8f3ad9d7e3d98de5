//! Metadata bloat: thousands of short-lived executors write the same three keys.
//!
//! What the stores then hold is compared, row by row, with the same keys written by one executor.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lattice::{Place, Span};
use serde_json::json;
use wire::Message;
use wire::map::Role;
use wire::message::survey::{Content, Purpose, Survey};

use crate::client::{Crowd, Session};
use crate::cluster::{Cluster, kill};
use crate::{Options, show, spread};

const MEMBERS: usize = 8;
/// The register's JSON. A counter's count and a set's size are charged as if they were metadata.
const PAYLOAD: usize = 200;

async fn touch(session: &mut Session, id: &str, member: usize) -> Result<String> {
    let arguments = json!({ "id": id, "member": member.to_string() });
    session.call("touch", arguments, &fastrand::u32(..).to_string()).await
}

pub async fn run(options: &Options) -> Result<()> {
    let (fleet, wanted_writers, sessions) = if options.small { (16, 200, 8) } else { (64, 10_000, 32) };
    let cluster = Cluster::start(options, "--request-limit-s 5 --history-s 6").await?;
    let crowd = Crowd::new(&cluster)?;
    cluster.scale(1).await?;
    let mut lone = crowd.session();
    for member in 0..10 * MEMBERS {
        touch(&mut lone, "alone", member % MEMBERS).await?;
    }

    cluster.scale(fleet).await?;
    let seen = Rc::new(RefCell::new((BTreeSet::new(), Vec::new())));
    let record = seen.clone();
    crowd.start(sessions, Duration::from_millis(10), async move |session| {
        let writer = touch(session, "crowd", fastrand::usize(..MEMBERS)).await?;
        let (writers, token_lengths) = &mut *record.borrow_mut();
        writers.insert(writer);
        token_lengths.push(session.token.len());
        Ok(())
    });
    let (began, mut peak) = (Instant::now(), 0);
    while seen.borrow().0.len() < wanted_writers {
        tokio::time::sleep(Duration::from_millis(100)).await;
        crowd.check()?;
        for seat in cluster.executors().await?.iter().filter(|_| fastrand::u8(..5) == 0) {
            kill(seat);
        }
        peak = peak.max(metadata(&cluster, "crowd").await?.into_iter().max().unwrap_or(0));
    }
    crowd.stop().await?;
    let (writers, mut token_lengths) = seen.take();
    show("executors that wrote", format!("{} in {:.1?}", writers.len(), began.elapsed()));
    crowd.show_failures();

    let history = cluster.status().await?.map.settings.history;
    tokio::time::sleep(history + Duration::from_secs(2)).await;
    let counted: usize = lone.call("touches", json!({ "id": "crowd" }), "").await?;
    ensure!(
        counted == token_lengths.len(),
        "WRONG: {} writes were counted as {counted}",
        token_lengths.len()
    );
    show("writes, each counted exactly once", counted);

    let (alone, crowded) = (metadata(&cluster, "alone").await?, metadata(&cluster, "crowd").await?);
    show("bytes of metadata in each stored row, one writer", format!("{alone:?}"));
    show("the same, all writers, once folded", format!("{crowded:?}"));
    show("the largest in any row during the run", peak);
    let [median, _, longest] = spread(&mut token_lengths);
    show("token characters", format!("median {median}, longest {longest}"));

    let [alone, crowded] = [alone, crowded].map(|rows| rows.into_iter().max().unwrap_or(0));
    ensure!(crowded <= 32 && crowded <= alone, "metadata grew with the writers");
    ensure!(median < 64 && longest <= 256, "tokens are too long");
    Ok(())
}

/// For each row that a store holds of the keys with this id, the bytes beyond the app's own.
async fn metadata(cluster: &Cluster, id: &str) -> Result<Vec<usize>> {
    let (status, place) = (cluster.status().await?, Place::of(id));
    let replica =
        status.map.range_of(place).and_then(|range| status.map.address(range.replicas[0], Role::Store));
    let mut store = net::Client::new(replica.context("the key has no store")?, None)?;
    let span = Span { first: place, last: place };
    store.send(Survey::Begin { id: 0, span, snapshot: status.frontier, purpose: Purpose::Copy });
    match tokio::task::spawn_blocking(move || store.receive(Duration::from_secs(20))).await?? {
        Message::Survey(Survey::Page { content: Content::Rows { rows, .. }, last: true, .. }) => Ok(rows
            .iter()
            .map(|(_, value)| value.len().checked_sub(PAYLOAD).unwrap_or(value.len()))
            .collect()),
        other => bail!("a store answered {other:?}"),
    }
}
