//! From zero: the gateway holds a call while an executor starts, loads the code and answers.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;

use crate::client::Crowd;
use crate::cluster::{APP, Cluster};
use crate::{Options, show_times};

pub async fn run(options: &Options) -> Result<()> {
    let cluster = Cluster::start(options, "").await?;
    cluster.hence(&format!("scale {APP} --min 0 --idle-s 1")).await?;
    let crowd = Crowd::new(&cluster)?;
    let (mut session, mut wakes, mut sleeps) = (crowd.session(), Vec::new(), Vec::new());
    for _ in 0..if options.small { 2 } else { 20 } {
        // At no particular point between two of the controllers' rounds.
        tokio::time::sleep(Duration::from_millis(fastrand::u64(..250))).await;
        let began = Instant::now();
        session.call::<u64>("touches", json!({ "id": "any" }), "").await?;
        wakes.push(began.elapsed());
        cluster.await_executors(0).await?;
        sleeps.push(began.elapsed());
    }
    show_times("first answers", &mut wakes);
    show_times("returns to zero, with --idle-s 1", &mut sleeps);
    ensure!(crowd.show_failures() == 0, "requests failed");
    Ok(())
}
