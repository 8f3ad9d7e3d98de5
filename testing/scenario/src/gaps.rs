//! Snapshot gaps: executors die in the middle of requests that span ten of them.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hence_wire::message::invoke::Roster;

use crate::chains::{Chains, LINKS, affinity};
use crate::client::Crowd;
use crate::cluster::{Cluster, kill};
use crate::{Options, show};

const BETWEEN_KILLS: Duration = Duration::from_millis(25);

pub async fn run(options: &Options) -> Result<()> {
    let (executors, wanted_kills, sessions) = if options.small { (20, 200, 8) } else { (40, 3000, 32) };
    let cluster = Cluster::start(options, "").await?;
    cluster.scale(executors).await?;
    let mut berths = cluster.executors().await?;
    berths.sort_by_key(|berth| berth.slot);
    let roster =
        Roster { slots: berths.iter().map(|berth| Some(berth.address)).collect(), ..Roster::default() };

    let (crowd, chains) = (Crowd::new(&cluster)?, Chains::new(100));
    chains.walk(&crowd, sessions, Duration::ZERO, 0);
    let (began, mut kills, mut struck) = (Instant::now(), 0, 0);
    while kills < wanted_kills {
        tokio::time::sleep(BETWEEN_KILLS).await;
        crowd.check()?;
        let Some(victim) = fastrand::choice(cluster.executors().await?) else { continue };
        // A slot whose executors keep dying young moves to another machine, and keeps its affinities.
        let first_address = roster.slots.get(victim.slot as usize).copied().flatten();
        let runs_there = |chain, link| roster.choices(&affinity(chain, link)).next() == first_address;
        let chains = chains.chains.borrow();
        let busy = chains.iter().enumerate().filter(|(_, chain)| chain.in_flight > 0);
        let through: u64 = busy
            .filter(|&(at, _)| (0..LINKS).any(|link| runs_there(at, link)))
            .map(|(_, chain)| chain.in_flight)
            .sum();
        if through > 0 && kill(&victim) {
            (kills, struck) = (kills + 1, struck + through);
        }
    }
    crowd.stop().await?;

    show("executors", executors);
    show("kills", format!("{kills} in {:.1?}", began.elapsed()));
    show("requests in flight whose route had the victim", struck);
    let (failed, calls) = (crowd.show_failures(), crowd.calls.get());
    chains.audit(&crowd).await?;
    ensure!(failed * 1000 <= calls, "fewer than 99.9% succeeded without the client's help");
    Ok(())
}
