//! `hence upgrade finalise`: takes the cluster to this build's [level](hence_wire::level).

use anyhow::{Context, Result, ensure};
use hence_registry::{Member, Members};
use hence_wire::level::Level;
use hence_wire::message::admin::{Edit, RoleStatus, Status};
use itertools::Itertools;

use crate::cluster::{Cluster, EtcdMember};
use crate::terminal::print;

/// How many nodes a message names.
const NAMED: usize = 10;

pub fn finalise(cluster: &Cluster) -> Result<()> {
    let status = cluster.status()?;
    check(&status, Level::NEWEST)?;
    if let Some(etcd) = cluster.description.etcd.as_ref().filter(|_| status.map.level < Level::NEWEST) {
        let listed =
            Members::new(&cluster.etcd_config(etcd))?.list().context("cannot list etcd's members")?;
        check_etcd(&EtcdMember::all(etcd), &listed, Level::NEWEST)?;
    }
    // Even if this controller has the level already, an earlier try may have left others without it.
    let map = cluster.edit(Edit::Finalise(Level::NEWEST))?;
    print(format!("The cluster is at {}, and builds that do not know it cannot join", map.level));
    crate::commands::indexes::fill_those_of_level_1(cluster).context("it is finalised, but run this again")
}

/// Fails if the `level` could shut out a node that runs, or one that has data or a vote.
fn check(status: &Status, level: Level) -> Result<()> {
    let newer = names(status, |role| role.up && role.report.level > level);
    ensure!(
        newer.is_empty(),
        "these nodes run a later release than this command: {newer}. Use their program"
    );
    if status.map.level == level {
        return Ok(());
    }
    let older = names(status, |role| role.up && role.report.level < level);
    ensure!(
        older.is_empty(),
        "these nodes still run the release before: {older}. Restart them on this one first"
    );
    let absent = names(status, |role| !role.up && !status.map.nodes[&role.node].only_serves());
    ensure!(
        absent.is_empty(),
        "these nodes are down: {absent}. Start them on this release, or `hence node remove` them"
    );
    Ok(())
}

/// Fails if a `hence etcd` that the `level` would shut out has last started some member.
fn check_etcd(planned: &[EtcdMember], listed: &[Member], level: Level) -> Result<()> {
    let is_older =
        |it: &&EtcdMember| listed.iter().filter_map(|its| it.started_at(its)).any(|its| its < level);
    let older = planned.iter().filter(is_older).join(", ");
    ensure!(
        older.is_empty(),
        "the release before has started etcd at {older}. Restart `hence etcd` there on this one first"
    );
    Ok(())
}

/// Says how far an upgrade has got, if one is under way.
pub fn progress(status: &Status) -> Option<String> {
    let running = || status.roles.iter().filter(|role| role.up);
    let newest = running().map(|role| role.report.level).max().filter(|&it| it > status.map.level)?;
    Some(match &*names(status, |role| role.up && role.report.level < newest) {
        "" => format!("the upgrade to {newest} can still be rolled back; `hence upgrade finalise` ends it"),
        older => {
            format!("an upgrade to {newest} is under way, and these nodes run the release before: {older}")
        }
    })
}

fn names(status: &Status, test: impl Fn(&RoleStatus) -> bool) -> String {
    let roles = status.roles.iter().filter(|role| test(role));
    let names = Vec::from_iter(roles.map(|role| &status.map.nodes[&role.node].name).unique());
    let listed = names.iter().take(NAMED).join(", ");
    if names.len() > NAMED { format!("{listed} and {} more", names.len() - NAMED) } else { listed }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::tests::status_with_store;

    #[test]
    fn a_member_of_etcd_must_have_been_started_by_the_new_release_unless_hence_does_not_run_it() {
        let planned = [EtcdMember { host: "a".into(), port: 2379, scheme: "https" }];
        let passes = |name: &str, level| {
            let listed = Member { id: 1, name: name.into(), peer_url: planned[0].peer_url() };
            check_etcd(&planned, &[listed], level).is_ok()
        };
        for name in ["a-2379", "a-2379-0123456789abcdef"] {
            assert!(!passes(name, Level::NEWEST));
            let marked = EtcdMember::with_level(name);
            assert!(passes(&marked, Level::NEWEST) && !passes(&marked, Level(Level::NEWEST.0 + 1)));
        }
        assert!(passes("infra0", Level::NEWEST));
    }

    #[test]
    fn a_store_must_be_up_and_on_the_new_release() {
        let mut status = status_with_store(false, &[], 0);
        let (old, new) = (status.map.level, Level(status.map.level.0 + 1));
        let refusal = |status: &Status, level| check(status, level).unwrap_err().to_string();
        assert!(refusal(&status, new).contains("the release before: node") && progress(&status).is_none());
        status.roles.iter_mut().for_each(|role| role.report.level = new);
        assert!(refusal(&status, old).contains("a later release"));
        assert!(check(&status, new).is_ok() && progress(&status).unwrap().contains("finalise"));
        status.roles[0].up = false;
        assert!(refusal(&status, new).contains("down: node"));
    }
}
