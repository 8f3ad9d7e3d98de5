//! Metadata bloat: thousands of short-lived executors write the same keys.
//!
//! What the stores then hold is compared with the same keys written by one executor. Each write adds
//! a new member to one set, and to another the *contested* member that all other writes add too.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hence_lattice::{Place, Span};
use hence_wire::Message;
use hence_wire::map::Role;
use hence_wire::message::survey::{Content, Purpose, Survey};
use serde_json::json;

use crate::client::{Crowd, Session};
use crate::cluster::{Cluster, kill};
use crate::{Options, show, spread};

/// The register's JSON. A counter's count and a set's size are charged as if they were metadata.
const PAYLOAD: usize = 200;
/// Both counters start here, so that their counts take the same room.
const FIRST_COUNT: usize = 1_000_000_000;
const BOUND: usize = 32;

async fn touch(session: &mut Session, id: &str, amount: usize) -> Result<String> {
    let arguments = json!({ "id": id, "amount": amount });
    session.call("touch", arguments, &fastrand::u32(..).to_string()).await
}

pub async fn run(options: &Options) -> Result<()> {
    let (fleet, wanted_writers, sessions) = if options.small { (16, 200, 8) } else { (64, 10_000, 32) };
    let cluster = Cluster::start(options, "--request-limit-s 5 --history-s 6").await?;
    let crowd = Crowd::new(&cluster)?;
    cluster.scale(1).await?;
    let mut lone = crowd.session();
    for id in ["alone", "crowd"] {
        touch(&mut lone, id, FIRST_COUNT).await?;
    }
    for _ in 0..1000 {
        touch(&mut lone, "alone", 1).await?;
    }

    cluster.scale(fleet).await?;
    let seen = Rc::new(RefCell::new((BTreeSet::new(), Vec::new())));
    let record = seen.clone();
    crowd.start(sessions, Duration::from_millis(10), async move |session| {
        let writer = touch(session, "crowd", 1).await?;
        let (writers, token_lengths) = &mut *record.borrow_mut();
        writers.insert(writer);
        token_lengths.push(session.token.len());
        Ok(())
    });
    let (began, mut peak) = (Instant::now(), 0);
    while seen.borrow().0.len() < wanted_writers {
        tokio::time::sleep(Duration::from_millis(100)).await;
        crowd.check()?;
        for berth in cluster.executors().await?.iter().filter(|_| fastrand::u8(..5) == 0) {
            kill(berth);
        }
        peak = peak.max(metadata(&cluster, "crowd/contested").await?.unwrap_or(0));
    }
    crowd.stop().await?;
    let (writers, mut token_lengths) = seen.take();
    show("executors that wrote", format!("{} in {:.1?}", writers.len(), began.elapsed()));
    crowd.show_failures();

    let history = cluster.status().await?.map.settings.history;
    tokio::time::sleep(history + Duration::from_secs(2)).await;
    let counted = lone.call::<usize>("touches", json!({ "id": "crowd" }), "").await? - FIRST_COUNT;
    ensure!(
        counted == token_lengths.len(),
        "WRONG: {} writes were counted as {counted}",
        token_lengths.len()
    );
    show("writes, each counted exactly once", counted);

    let [median, _, longest] = spread(&mut token_lengths);
    show("token characters", format!("median {median}, longest {longest}"));
    // However many executors have written, the usual token refers to no record but its own write.
    const WITH_ONE_REFERENCE: usize = 71;
    ensure!(median <= WITH_ONE_REFERENCE && longest <= 256, "tokens are too long");

    let mut bounded = true;
    for key in ["register", "counter", "set", "contested"] {
        let alone = metadata(&cluster, &format!("alone/{key}")).await?.context("a key has no rows")?;
        let crowded = metadata(&cluster, &format!("crowd/{key}")).await?.context("a key has no rows")?;
        show(
            &format!("bytes of metadata a value or element: {key}"),
            format!("{crowded} (one writer: {alone})"),
        );
        bounded &= crowded <= BOUND.min(alone);
    }
    show("the contested member at its peak, before folding", peak);
    ensure!(bounded, "metadata grew with the writers");
    Ok(())
}

/// The most bytes, beyond the app's own, in any row that a store holds of the key with this id, if it has any.
async fn metadata(cluster: &Cluster, id: &str) -> Result<Option<usize>> {
    let (status, place) = (cluster.status().await?, Place::of(id));
    let replica =
        status.map.range_of(place).and_then(|range| status.map.address(range.replicas[0], Role::Store));
    let mut store = cluster.connect(replica.context("the key has no store")?)?;
    // A store may be a little behind the controller.
    let (span, snapshot) = (Span { first: place, last: place }, status.frontier - Duration::from_secs(1));
    store.send(Survey::Begin { id: 0, spans: vec![span], snapshot, purpose: Purpose::Copy });
    let (mut most, payload) = (None, if id.ends_with("/register") { PAYLOAD } else { 0 });
    let survey = move || loop {
        let (frame, last) = match store.receive(Duration::from_secs(20))? {
            Message::Survey(Survey::Page { content: Content::Rows { frame, .. }, last, .. }) => (frame, last),
            other => bail!("a store answered {other:?}"),
        };
        let lengths = hence_store::value_lengths(&frame).context("a store sent a page that is not sound")?;
        most = most.max(lengths.into_iter().map(|length| length.saturating_sub(payload)).max());
        if last {
            return Ok(most);
        }
        store.send(Survey::Next { id: 0 });
    };
    tokio::task::spawn_blocking(survey).await?
}
