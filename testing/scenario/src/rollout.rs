//! Deploys under load. The app throws if the functions of one request are of two versions.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;

use crate::chains::Chains;
use crate::client::Crowd;
use crate::cluster::{APP, Cluster, own_app};
use crate::{Options, show_times};

pub async fn run(options: &Options) -> Result<()> {
    let (executors, deploys, sessions) = if options.small { (10, 5, 8) } else { (40, 100, 32) };
    let cluster = Cluster::start(options, "").await?;
    cluster.scale(executors).await?;
    let (crowd, chains, mut times) = (Crowd::new(&cluster)?, Chains::new(100), Vec::new());
    chains.walk(&crowd, sessions, Duration::from_millis(5), 0);
    for version in 1..=deploys {
        tokio::time::sleep(Duration::from_millis(200)).await;
        let began = Instant::now();
        cluster.deploy(&own_app(version)?.path().join(APP)).await?;
        let running: u32 = crowd.session().call("version", json!({}), "").await?;
        ensure!(running == version, "version {running} answered after version {version} was deployed");
        times.push(began.elapsed());
    }
    crowd.stop().await?;
    show_times("deploys, until the new code answered", &mut times);
    let failed = crowd.show_failures();
    chains.audit(&crowd).await?;
    ensure!(failed == 0, "requests failed");
    Ok(())
}
