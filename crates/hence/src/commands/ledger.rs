//! Ledgers that cannot go on by themselves: what `hence status` says of them, and `hence ledger recover`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use hence_causal::{LedgerId, Time};
use hence_wire::map::{Member, NodeId, Range, Role};
use hence_wire::message::admin::Status;
use hence_wire::message::control::{Detail, LedgerReport, Report};
use hence_wire::message::oversee::Oversee;

use crate::cluster::{Cluster, complaints, mixed_builds};
use crate::terminal::{print, wait};

/// A leader that has copied for this long is left to it. If it then finds a hole, `hence status` says so.
const HOLES_FOUND_WITHIN: Duration = Duration::from_secs(10);

/// How long nodes that are joining have to be heard, before the command says that a ledger's members or stores are missing.
const MEMBERS_HEARD_WITHIN: Duration = Duration::from_secs(10);

/// An operator's commands for ledgers.
#[derive(clap::Subcommand)]
pub enum Ledger {
    /// Has ledgers, controllers and etcd go on without the members that they are waiting for
    ///
    /// Use it only when `hence status` advises it and those members are gone for good. Whatever only
    /// they held is lost.
    Recover {
        /// Which ledgers [default: all that `hence status` advises it for]
        #[arg(value_name = "N")]
        ledgers: Vec<LedgerId>,
        // Off by default, as it gives up acknowledged writes that only those members hold. It gets the ledger going
        // again, so give it once they are gone for good. No gain was measured. See
        // journal/bugs/restored-registry-empties-ledger.md.
        /// After a restore of etcd, go on even if none of a ledger's latest members has come back
        #[arg(long)]
        without_latest_members: bool,
        // Off by default, as those stores may be ahead of the recovery, and would skip its first writes if they came
        // back. It gets the ledger going again, so give it once they are gone for good. No gain was measured. See
        // journal/bugs/recovery-stamps-into-the-past.md.
        /// Go on although most replicas of some range are down, and none has been heard with its rows
        #[arg(long)]
        without_down_stores: bool,
    },
}

impl Ledger {
    /// Returns once each ledger that needed help has a new epoch, and the stores have had time to agree.
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let Ledger::Recover { mut ledgers, without_latest_members, without_down_stores } = self;
        if cluster.release_voters()? {
            await_ledgers(cluster)?;
        }
        let status = cluster.status()?;
        if let Some(mismatch) = mismatch(cluster, &status) {
            bail!("nothing was recovered, as that could lose data that is not gone: {mismatch}");
        }
        if ledgers.is_empty() {
            ledgers = those_that_ask(&status);
        }
        let mut orders = Vec::new();
        for ledger in ledgers {
            let exists = usize::from(ledger) < status.map.ledgers.len();
            ensure!(exists, "there is no ledger {ledger}; see `hence status`");
            // The order would otherwise stand for a minute, and any failure in that time would be forced.
            if is_sound(&status, ledger) {
                print(format!("Ledger {ledger} is working, and needs no help"));
            } else {
                orders.push((ledger, epoch_of(&status, ledger)));
            }
        }
        if orders.is_empty() {
            print("No ledger was recovered, as none is waiting for an operator");
            return Ok(());
        }
        if !without_down_stores {
            await_stores(cluster, MEMBERS_HEARD_WITHIN)?;
        }

        let recovered = Vec::from_iter(orders.iter().map(|&(ledger, _)| ledger));
        let addresses = status.map.with_role(Role::Ledger).map(|(_, address)| address);
        let mut nodes = addresses.map(|address| cluster.connect(address)).collect::<Result<Vec<_>>>()?;
        let order = |&(ledger, epoch): &_| match without_latest_members {
            true => Oversee::RecoverWithoutLatestMembers { ledger, epoch },
            false => Oversee::Recover { ledger, epoch },
        };
        let (began, mut copying) = (Instant::now(), BTreeMap::new());
        wait("Recovering", Duration::from_secs(60), || {
            for node in &mut nodes {
                orders.iter().for_each(|it| node.send(order(it)));
                // There is no reply; this lets the messages leave.
                let _ = node.receive(Duration::from_millis(20));
            }
            let status = cluster.status()?;
            let missing = complaints(&status).into_iter().find(|it| it.contains("--without-latest-members"));
            if let Some(missing) = missing.filter(|_| began.elapsed() > MEMBERS_HEARD_WITHIN) {
                bail!("{missing}");
            }
            let is_met = |&mut (ledger, epoch): &mut _| {
                epoch_of(&status, ledger) != epoch || is_sound(&status, ledger)
            };
            copying.extend(orders.extract_if(.., is_met).map(|(ledger, _)| (ledger, Instant::now())));
            // The new leader may find holes in what is left, and the operator's word is for those too.
            let stuck = copying.extract_if(.., |&ledger, _| has_holes(&status, ledger));
            orders.extend(stuck.map(|(ledger, _)| (ledger, epoch_of(&status, ledger))));
            copying.retain(|&ledger, since| {
                since.elapsed() < HOLES_FOUND_WITHIN && !has_whole_leader(&status, ledger)
            });
            let unmet = orders.first().map(|(ledger, _)| format!("ledger {ledger} has no new epoch"));
            Ok(unmet
                .or(copying.keys().next().map(|ledger| format!("ledger {ledger} is copying what is left"))))
        })?;
        super::lost::settle_stores(cluster, &recovered)
    }
}

/// Fails unless there are no [`unheard_replicas`] within `patience`.
fn await_stores(cluster: &Cluster, patience: Duration) -> Result<()> {
    let began = Instant::now();
    wait("Listening for the stores", Duration::MAX, || {
        let status = cluster.status()?;
        let unheard = unheard_replicas(&status).into_iter().map(|node| &*status.map.nodes[&node].name);
        let names = Vec::from_iter(unheard).join(", ");
        ensure!(
            names.is_empty() || began.elapsed() < patience,
            "nothing was recovered: no replica of some range has said how far it had come, so it could skip the next \
             writes. Start {names}, which loses nothing. If they are gone for good, add --without-down-stores"
        );
        Ok((!names.is_empty()).then(|| format!("{names} may yet be heard")))
    })
}

/// Rule 302. The replicas that are down, where they are most of a range's and none has said how far it has come. They may
/// be past the time from which a recovery would go on, and would have no peer to copy the writes below theirs from.
///
/// A store that has yet to fold has no time to tell, so one that is merely away from a new cluster must not count.
fn unheard_replicas(status: &Status) -> BTreeSet<NodeId> {
    let (stores, ranges) = (|| status.roles.iter().filter(|it| it.role == Role::Store), &status.map.ranges);
    let told = BTreeSet::from_iter(stores().filter(|it| it.report.closed > Time::ZERO).map(|it| it.node));
    // A restored map may name only replicas that are long gone, and give no part to the stores that now have the rows.
    if told.iter().any(|&node| !ranges.iter().any(|range| range.involves(node))) {
        return BTreeSet::new();
    }
    let down = BTreeSet::from_iter(stores().filter(|it| !it.up).map(|it| it.node));
    let is_untold = |range: &&Range| !range.replicas.iter().any(|node| told.contains(node));
    let is_mostly_down = |range: &&Range| {
        2 * range.replicas.iter().filter(|it| down.contains(it)).count() > range.replicas.len()
    };
    let replicas = ranges.iter().filter(is_untold).filter(is_mostly_down).flat_map(|range| &range.replicas);
    replicas.copied().filter(|node| down.contains(node)).collect()
}

/// After a release, the ledgers need a moment to find out whether they can go on by themselves.
fn await_ledgers(cluster: &Cluster) -> Result<()> {
    wait("Listening for the ledgers", Duration::from_secs(60), || {
        let status = match cluster.status() {
            Ok(status) => status,
            Err(error) => return Ok(Some(error.to_string())),
        };
        let (asking, mut ledgers) = (those_that_ask(&status), (0..).take(status.map.ledgers.len()));
        let undecided = ledgers.find(|ledger| !asking.contains(ledger) && !is_sound(&status, *ledger));
        Ok(undecided.map(|ledger| format!("ledger {ledger} neither works nor asks for help")))
    })
}

/// Says why some node may be missing only because of its build: its messages differ or, on a local
/// cluster, its folder does. No ledger may be recovered without such a node.
pub fn mismatch(cluster: &Cluster, status: &Status) -> Option<String> {
    let is_down = |node: &NodeId| status.roles.iter().any(|role| role.node == *node && !role.up);
    let down = status.map.nodes.iter().filter(|(id, _)| cluster.description.local.is_some() && is_down(id));
    let mut refusals = down.filter_map(|(_, node)| crate::node::check_formats(node).err());
    let refusal = refusals.find(|error| error.kind() == ErrorKind::InvalidData);
    mixed_builds(status).or(refusal.map(|error| error.to_string()))
}

/// Says once, for all the ledgers that wait for an operator, why they do and what the choices are.
pub fn advice(status: &Status) -> Option<String> {
    if mixed_builds(status).is_some() {
        return None;
    }
    let ledgers: Vec<String> = those_that_ask(status).iter().map(LedgerId::to_string).collect();
    let who = match &ledgers[..] {
        [] => return None,
        [one] => format!("ledger {one} waits"),
        several => format!("ledgers {} wait", several.join(", ")),
    };
    if status.roles.iter().any(|role| role.up && role.report.has_forked()) {
        return Some(format!(
            "{who} after a fork. `hence ledger recover` gives up the acknowledged writes that only the other branch \
             has, so first copy the folders of the nodes that know of those"
        ));
    }
    let mut advice = format!(
        "{who} rather than risk acknowledged writes. Starting the nodes that are down loses nothing. If they \
         are gone for good, `hence ledger recover` goes on with what is left, for every such ledger"
    );
    let keeps_files =
        |report: &Report| report.gauges.iter().any(|(name, count)| name == "kept_files" && *count > 0.0);
    if status.roles.iter().any(|role| role.up && role.role == Role::Ledger && keeps_files(&role.report)) {
        advice += ". But some files cannot be read, and are tried again every few seconds: look at those disks first";
    }
    if complaints(status).iter().any(|complaint| complaint.contains("cannot be sure")) {
        advice += ". Members that have all restarted cannot show that their disks are not old copies";
        if status.map.settings.recover_after.is_zero() {
            advice +=
                "; if disks cannot roll back, `hence settings --recover-after-s N` lets two go on alone";
        }
    }
    Some(advice)
}

/// The ledgers that a node asks to have recovered, and those that have no member left to ask.
pub fn those_that_ask(status: &Status) -> Vec<LedgerId> {
    let is_up = |member: &Member| {
        status.roles.iter().any(|its| (its.node, its.role, its.up) == (member.node, Role::Ledger, true))
    };
    // A controller that has just started has heard from nobody, which says nothing of any one ledger.
    let hears_ledger_nodes = status.roles.iter().any(|its| its.role == Role::Ledger && its.up);
    let is_deserted =
        |members: &[Member]| hears_ledger_nodes && !members.is_empty() && !members.iter().any(is_up);
    let ledgers = (0..).zip(&status.map.ledgers);
    let asking = ledgers.filter(|&(ledger, epoch)| asks(status, ledger) || is_deserted(&epoch.members));
    asking.map(|(ledger, _)| ledger).collect()
}

fn asks(status: &Status, ledger: LedgerId) -> bool {
    let command = format!("`hence ledger recover {ledger}`");
    complaints(status).iter().any(|complaint| complaint.contains(&command))
}

/// Whether the ledger's current epoch has a leader at work, and no node asks for it to be recovered.
fn is_sound(status: &Status, ledger: LedgerId) -> bool {
    !asks(status, ledger) && leader_report(status, ledger).is_some()
}

/// The report of the current epoch's leader, and its line for that ledger.
fn leader_report(status: &Status, ledger: LedgerId) -> Option<(&Report, &LedgerReport)> {
    let current = (ledger, epoch_of(status, ledger));
    let leads = |its: &&LedgerReport| (its.ledger, its.epoch) == current && its.closed > Time::ZERO;
    status.roles.iter().filter(|role| role.up).find_map(|role| match &role.report.detail {
        Detail::Ledger(ledgers) => Some((&role.report, ledgers.iter().find(leads)?)),
        _ => None,
    })
}

fn has_whole_leader(status: &Status, ledger: LedgerId) -> bool {
    leader_report(status, ledger).is_some_and(|(_, its)| its.whole)
}

fn has_holes(status: &Status, ledger: LedgerId) -> bool {
    let command = format!("`hence ledger recover {ledger}`");
    leader_report(status, ledger)
        .is_some_and(|(report, _)| report.waiting_for.iter().any(|it| it.contains(&command)))
}

fn epoch_of(status: &Status, ledger: LedgerId) -> u64 {
    status.map.ledgers[usize::from(ledger)].number
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use hence_wire::message::admin::RoleStatus;

    use super::*;
    use crate::cluster::tests::status_with_store;

    /// The first three stores are the replicas of the only range. Each is up or not, and has told this time.
    fn unheard(stores: &[(bool, u64)]) -> Vec<NodeId> {
        let mut status = status_with_store(false, &[], 0);
        Arc::make_mut(&mut status.map).ranges[0].replicas = vec![1, 2, 3];
        let store = |(node, &(up, closed))| {
            let report = Report { closed: Time(closed), ..Report::default() };
            RoleStatus { node, role: Role::Store, up, pid: None, map_version: 1, report }
        };
        status.roles = (1..).zip(stores).map(store).collect();
        unheard_replicas(&status).into_iter().collect()
    }

    #[test]
    fn only_a_range_of_which_no_store_has_told_a_time_holds_a_recovery_up() {
        let (silent, empty, running, stopped) = ((false, 0), (true, 0), (true, 7), (false, 7));
        assert_eq!(unheard(&[silent, silent, silent, empty]), [1, 2, 3]);
        assert_eq!(unheard(&[silent, empty, silent]), [1, 3]);
        for stores in [[empty, empty, silent], [silent, running, silent], [silent, silent, stopped]] {
            assert!(unheard(&stores).is_empty(), "{stores:?}");
        }
        assert!(unheard(&[silent, silent, silent, running]).is_empty(), "the map is a restored one");
    }
}
