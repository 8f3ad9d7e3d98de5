//! Whether every key and every ledger has three identical copies.

use anyhow::{Result, ensure};
use wire::message::admin::Status;
use wire::message::control::Detail;

use crate::cluster::{Cluster, mixed_builds, warnings};
use crate::terminal::{print, spinner};

pub fn run(cluster: &Cluster) -> Result<()> {
    let (spinner, status) = (spinner("Comparing the stores and the ledgers"), cluster.status()?);
    let map = status.map.clone();
    let warnings: Vec<String> = mixed_builds(&status).into_iter().chain(warnings(&status)).collect();
    // At the same time, so that the verdict is about one moment however long the stores take.
    let (findings, audit) = std::thread::scope(|scope| {
        let audit = scope.spawn(|| cluster.run(ledger::Auditor::new(map.clone()), |it| it.outcome()));
        (cluster.run(store::Verify::new(status), |it| it.outcome()), audit.join().expect("a panic aborts"))
    });
    let (findings, audit) = (findings?, audit?);
    let problems = [findings.problems, audit].concat();
    drop(spinner);
    warnings.iter().for_each(|what| print(format!("Warning: {what}")));
    problems.iter().for_each(print);
    ensure!(
        problems.is_empty(),
        "copies are missing or differ; `hence status` says if a repair is under way"
    );
    let (keys, ranges, ledgers) = (findings.keys, findings.ranges, map.ledgers.len());
    print(format!("Three identical copies of {keys} keys in {ranges} ranges, and of {ledgers} ledgers"));
    Ok(())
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
