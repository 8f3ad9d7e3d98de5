//! Storage grows fourfold and shrinks back, while ranges, ledgers and relays move under the load.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hence_wire::map::{Map, Role};

use crate::chains::Chains;
use crate::client::Crowd;
use crate::cluster::Cluster;
use crate::{Options, show};

pub async fn run(options: &Options) -> Result<()> {
    let (fewest, most, sessions) = if options.small { (3, 6, 8) } else { (6, 24, 32) };
    // With no caches, reads go to the stores whose ranges are moving.
    let cluster =
        Cluster::start(options, &format!("--storage {fewest} --cache-mb 0 --relay-cache-mb 0")).await?;
    cluster.scale(12).await?;
    let (crowd, chains) = (Crowd::new(&cluster)?, Chains::new(2000));
    chains.walk(&crowd, sessions, Duration::from_millis(20), 0);
    tokio::time::sleep(Duration::from_secs(5)).await;

    let began = Instant::now();
    cluster.hence(&format!("storage add {}", most - fewest)).await?;
    while !is_spread(&cluster.status().await?.map) {
        ensure!(began.elapsed().as_secs() < 600, "the ranges never spread over the new stores");
        tokio::time::sleep(Duration::from_millis(250)).await;
        crowd.check()?;
    }
    show(&format!("{fewest} to {most} storage nodes, all serving"), format!("{:.1?}", began.elapsed()));
    let drained = cluster.drain_storage_to(fewest).await?;
    show(&format!("{most} to {fewest} storage nodes"), format!("{drained:.1?}"));
    crowd.stop().await?;

    let failed = crowd.show_failures();
    chains.audit(&crowd).await?;
    cluster.hence("verify").await?;
    ensure!(failed == 0, "requests failed");
    Ok(())
}

fn is_spread(map: &Map) -> bool {
    map.with_role(Role::Store).all(|(node, _)| map.ranges.iter().any(|range| range.replicas.contains(&node)))
}
