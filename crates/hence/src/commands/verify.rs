//! Whether every key and every ledger has three identical copies.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use causal::{LedgerId, Time};
use wire::Message;
use wire::map::{Map, Role};
use wire::message::admin::Status;
use wire::message::control::Detail;
use wire::message::oversee::Oversee;
use wire::message::replicate::Horizon;

use crate::cluster::Cluster;
use crate::terminal::{print, spinner};

const DESCRIBE_PATIENCE: Duration = Duration::from_secs(2);
const DIGEST_PATIENCE: Duration = Duration::from_secs(120);
/// Members trim as they go, and may pass the point that was agreed before they are asked.
const ATTEMPTS: usize = 5;

pub fn run(cluster: &Cluster) -> Result<()> {
    let spinner = spinner("Comparing the stores");
    let findings = cluster.run(store::Verify::new(cluster.status()?), |machine| machine.outcome())?;
    let (map, mut problems) = (cluster.status()?.map, findings.problems);
    for ledger in 0..map.ledgers.len() as LedgerId {
        spinner.set_message(format!("Comparing ledger {ledger}"));
        problems.extend(compare(cluster, &map, ledger).err().map(|why| format!("ledger {ledger}: {why:#}")));
    }
    drop(spinner);
    problems.iter().for_each(print);
    ensure!(
        problems.is_empty(),
        "copies are missing or differ; `hence status` says if a repair is under way"
    );
    let (keys, ranges, ledgers) = (findings.keys, findings.ranges, map.ledgers.len());
    print(format!("Three identical copies of {keys} keys in {ranges} ranges, and of {ledgers} ledgers"));
    Ok(())
}

fn compare(cluster: &Cluster, map: &Map, ledger: LedgerId) -> Result<()> {
    let epoch = &map.ledgers[usize::from(ledger)];
    let mut members = Vec::new();
    for member in &epoch.members {
        let address = map.address(member.node, Role::Ledger).context("a member has left the cluster")?;
        members.push((member, &map.nodes[&member.node], cluster.connect(address)?));
    }
    ensure!(members.len() >= 3, "it has {} members", members.len());
    ensure!(
        members.iter().any(|(_, node, _)| node.zone != members[0].1.zone),
        "its members are all in one zone"
    );

    for _ in 0..ATTEMPTS {
        let (mut common, mut through) = (Horizon::default(), Time::MAX);
        for (member, node, client) in &mut members {
            client.send(Oversee::Describe(ledger));
            let answer = client
                .receive(DESCRIBE_PATIENCE)
                .with_context(|| format!("{} does not answer", node.name))?;
            let Message::Oversee(Oversee::Described { standing, saved, horizon, .. }) = answer else {
                bail!("{}'s answer makes no sense", node.name);
            };
            let current = standing.epoch == epoch.number && standing.member == **member && !standing.sealed;
            ensure!(current, "{} is between epochs", node.name);
            ensure!(standing.health.whole, "{} is still copying it", node.name);
            common.join(horizon);
            through = through.min(saved);
        }
        members
            .iter_mut()
            .for_each(|(_, _, client)| client.send(Oversee::Digest { ledger, horizon: common, through }));
        let mut digests = Vec::new();
        for (_, node, client) in &mut members {
            match client.receive(DIGEST_PATIENCE).with_context(|| format!("{} does not answer", node.name))? {
                Message::Oversee(Oversee::Digested { digest, .. }) => digests.extend(digest),
                _ => bail!("{}'s answer makes no sense", node.name),
            }
        }
        ensure!(digests.iter().all(|digest| *digest == digests[0]), "its members' copies DIFFER");
        if digests.len() == members.len() {
            return Ok(());
        }
    }
    bail!("a member lacks some of it")
}

/// A ledger with a member that has not reported a whole copy, if there is one.
pub fn ledger_in_need(status: &Status) -> Option<String> {
    let is_whole = |node, wanted: usize, epoch| {
        status.roles.iter().filter(|role| role.node == node && role.up).any(|role| {
            match &role.report.detail {
                Detail::Ledger(reports) => reports.iter().any(|report| {
                    (usize::from(report.ledger), report.epoch, report.whole) == (wanted, epoch, true)
                }),
                _ => false,
            }
        })
    };
    let mut ledgers = status.map.ledgers.iter().enumerate();
    let (ledger, _) = ledgers.find(|(ledger, epoch)| {
        !epoch.members.iter().all(|member| is_whole(member.node, *ledger, epoch.number))
    })?;
    Some(format!("ledger {ledger} is being copied"))
}
