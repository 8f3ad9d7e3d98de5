//! Whether every key and every ledger has three identical copies.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hence_store::Findings;
use hence_wire::map::Role;
use hence_wire::message::admin::Status;
use hence_wire::message::control::Detail;
use hence_wire::message::survey::Sample;

use super::etcd::Shortfall;
use crate::cluster::{Cluster, mixed_builds, warnings};
use crate::terminal::{print, spinner};

/// Compares the copies of every key and ledger; fails unless all are there and identical
#[derive(clap::Args)]
pub struct Verify {
    // Off by default, as it seldom finds one wrong key. On a store of 1.5 GB, 1% took 0.05 s, against 2.5 s for all.
    // Use it for frequent checks of a large cluster. See journal/copying-and-verifying.md.
    /// Checks that every copy is there, but compares only this percentage of the keys, and no ledger
    #[arg(long, value_name = "PERCENT", num_args = 0..=1, default_missing_value = "1", value_parser = percentage)]
    quick: Option<f64>,
    // Off by default: whoever waits for a repair runs this again and again, and each try would read every disk through.
    // Turn it on to list all that is wrong. See journal/a-quicker-verify.md.
    /// Goes on to the end, though it is sure to fail
    #[arg(long)]
    keep_going: bool,
    // Off by default, as a repair after the loss of a machine is done though that is still down.
    /// Fails too if any node or member of etcd is down. Give it before you stop another zone
    #[arg(long)]
    all_up: bool,
}

/// How long the comparisons go on once one has found a problem. A small cluster's end by then.
const AFTER_A_PROBLEM: Duration = Duration::from_millis(500);
const CUT_SHORT: &str = "the rest was not compared; --keep-going would do that";

/// When the first of the comparisons found a problem.
#[derive(Default)]
struct Cutoff(OnceLock<Instant>);

impl Cutoff {
    /// Takes what one comparison has found so far. Returns the lines with which it ends early, if it is to.
    fn look(&self, problem: Option<String>, now: Instant) -> Option<Vec<String>> {
        let since = if problem.is_some() { self.0.get_or_init(|| now) } else { self.0.get()? };
        (now > *since + AFTER_A_PROBLEM).then(|| problem.into_iter().chain([CUT_SHORT.into()]).collect())
    }
}

fn percentage(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0001..=100.0).contains(share)).ok_or("give one from 0.0001 to 100")
}

impl Verify {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let (spinner, status) = (spinner("Comparing the stores and the ledgers"), cluster.status()?);
        let map = status.map.clone();
        let warnings: Vec<String> = mixed_builds(&status).into_iter().chain(warnings(&status)).collect();
        let sample =
            self.quick.map_or(Sample::ALL, |percent| Sample::new(percent / 100.0, crate::random_seed()));
        let cutoff = Cutoff::default();
        let cut_short = |problem| cutoff.look(problem, Instant::now()).filter(|_| !self.keep_going);
        let audit = || {
            ledger_problems(&status, self.quick.is_some(), || {
                cluster.run_with(
                    |_| hence_ledger::Auditor::new(map.clone()),
                    |it| it.outcome().or(cut_short(it.first_problem())),
                )
            })
        };
        let compare = |stores: &mut hence_store::Verify| {
            spinner.set_message(format!(
                "Comparing the stores and the ledgers: {:.0}%",
                100.0 * stores.progress()
            ));
            let outcome = stores.outcome();
            let problem =
                outcome.as_ref().map_or_else(|| stores.first_problem(), |it| it.problems.first().cloned());
            outcome.or(cut_short(problem).map(|problems| Findings { problems, ..Findings::default() }))
        };
        // At the same time, so that the verdict is about one moment however long the stores take.
        let (findings, audit, shortfall) = std::thread::scope(|scope| {
            let (audit, etcd) = (scope.spawn(audit), scope.spawn(|| Shortfall::of(cluster)));
            let findings =
                cluster.run_with(|_| hence_store::Verify::sampling(status.clone(), sample), compare);
            (findings, audit.join().expect("a panic aborts"), etcd.join().expect("a panic aborts"))
        });
        let findings = findings?;
        let mut problems = [findings.problems, audit?].concat();
        problems.sort_by_key(|line| line == CUT_SHORT);
        problems.dedup();
        drop(spinner);
        warnings.iter().for_each(|what| print(format!("Warning: {what}")));
        problems.iter().for_each(print);
        ensure!(
            problems.is_empty(),
            "copies are missing or differ; `hence status` says if a repair is under way"
        );
        shortfall.map_or(Ok(()), |it| it.await_repair(cluster))?;
        cluster.await_controllers()?;
        check_presence(&cluster.status()?, self.all_up)?.into_iter().for_each(print);
        ensure!(!self.all_up || Shortfall::of(cluster).is_none(), "a member of etcd is down");

        let (keys, ranges, ledgers) = (findings.keys, findings.ranges, map.ledgers.len());
        print(match self.quick {
            None => {
                format!("Three identical copies of {keys} keys in {ranges} ranges, and of {ledgers} ledgers")
            }
            Some(percent) => format!(
                "Each of {ranges} ranges and {ledgers} ledgers has three copies that say they are whole.\n\
                 Compared, and identical: {keys} keys, which are a random {percent}% of each range.\n\
                 Not compared: all other keys, and what the ledgers hold."
            ),
        });
        Ok(())
    }
}

/// Fails if most controllers are down, or with `all_up` any node. Returns a warning if fewer are.
fn check_presence(status: &Status, all_up: bool) -> Result<Option<String>> {
    let down = |role: Option<Role>| {
        let down = status.roles.iter().filter(|it| !it.up && role.is_none_or(|role| role == it.role));
        // Such a controller has been taken out, and its successor has yet to join.
        let vacant = status.map.nodes.values().filter(|node| role.is_none() && node.roles.is_empty());
        let nodes = down.map(|it| &status.map.nodes[&it.node]).chain(vacant);
        Vec::from_iter(BTreeSet::from_iter(nodes.map(|node| node.name.as_str())))
    };
    let (nodes, controllers) = (down(None), down(Some(Role::Controller)));
    ensure!(!all_up || nodes.is_empty(), "these nodes are down: {}", nodes.join(", "));
    let names = controllers.join(", ");
    ensure!(
        2 * controllers.len() < status.map.with_role(Role::Controller).count(),
        "no failure can be mended while these controllers are down: {names}"
    );
    Ok((!controllers.is_empty())
        .then(|| format!("Warning: stop no other controller while these are down: {names}")))
}

/// What is wrong with the ledgers. An `audit` reads them all, which nobody need wait for if the command is sure to fail.
fn ledger_problems(
    status: &Status,
    is_quick: bool,
    audit: impl FnOnce() -> Result<Vec<String>>,
) -> Result<Vec<String>> {
    let has_a_range = |node| status.map.ranges.iter().any(|range| range.replicas.contains(&node));
    let is_a_store_down =
        status.roles.iter().any(|it| it.role == Role::Store && !it.up && has_a_range(it.node));
    let problems = match (is_quick, is_a_store_down) {
        (true, _) => Vec::from_iter(ledger_in_need(status)),
        (false, true) => vec!["the ledgers are not compared while a store is down".into()],
        (false, false) => audit()?,
    };
    // A member that has been through an audit was only late with a heartbeat.
    Ok(if problems.is_empty() { problems } else { [members_down(status), problems].concat() })
}

/// A line for each member of a ledger that the controllers do not hear.
fn members_down(status: &Status) -> Vec<String> {
    let is_up =
        |node| status.roles.iter().any(|role| (role.node, role.role, role.up) == (node, Role::Ledger, true));
    let mut lines = Vec::new();
    for (ledger, epoch) in status.map.ledgers.iter().enumerate() {
        let down = epoch.members.iter().filter(|member| !is_up(member.node));
        let nodes = down.filter_map(|member| status.map.nodes.get(&member.node));
        lines.extend(nodes.map(|node| format!("ledger {ledger}: {} is down", node.name)));
    }
    lines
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use hence_wire::map::Member;

    use super::*;
    use crate::cluster::tests::status_with_store;

    #[test]
    fn a_member_that_the_controllers_do_not_hear_is_a_problem_only_if_the_audit_fails() {
        let mut status = status_with_store(false, &[], 0);
        Arc::make_mut(&mut status.map).ledgers[0].members = vec![Member { node: 1, disk: 0, run: 0 }];
        assert_eq!(ledger_problems(&status, false, || Ok(Vec::new())).unwrap(), [""; 0]);
        let problems = ledger_problems(&status, false, || Ok(vec!["it lacks a copy".into()])).unwrap();
        assert_eq!(problems, ["ledger 0: node is down", "it lacks a copy"]);
    }

    #[test]
    fn one_comparisons_problem_ends_the_other_which_never_passes_for_that() {
        let (cutoff, began) = (Cutoff::default(), Instant::now());
        let after = |seconds| began + Duration::from_secs(seconds);
        assert_eq!(cutoff.look(None, after(0)), None);
        assert_eq!(cutoff.look(Some("wrong".into()), after(60)), None);
        assert_eq!(cutoff.look(None, after(61)).unwrap(), [CUT_SHORT]);
        assert_eq!(cutoff.look(Some("wrong".into()), after(61)).unwrap(), ["wrong", CUT_SHORT]);
    }

    #[test]
    fn a_name_that_is_left_with_no_role_is_down() {
        let mut status = status_with_store(false, &[], 0);
        let nodes = &mut Arc::make_mut(&mut status.map).nodes;
        nodes.get_mut(&1).unwrap().roles.insert(Role::Controller, ([127, 0, 0, 1], 2).into());
        nodes.insert(2, hence_wire::map::Node { name: "vacant".into(), ..Default::default() });
        assert_eq!(check_presence(&status, false).unwrap(), None);
        assert_eq!(check_presence(&status, true).unwrap_err().to_string(), "these nodes are down: vacant");
        let report = serde_json::to_value(crate::commands::status::Report::from(&status)).unwrap();
        let down = report["nodes"].as_array().unwrap().iter().filter(|node| node["up"] == false);
        assert_eq!(Vec::from_iter(down.map(|node| &node["id"])), ["vacant"]);
    }

    #[test]
    fn no_audit_is_waited_for_while_a_store_is_down() {
        let mut status = status_with_store(false, &[], 0);
        status.roles[0].up = false;
        assert_eq!(ledger_problems(&status, false, || panic!("it has begun an audit")).unwrap().len(), 1);
    }
}
