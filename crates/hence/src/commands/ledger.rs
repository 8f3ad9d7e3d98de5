//! `hence ledger grow`. And ledgers that cannot go on by themselves: what `hence status` says of them, and `hence ledger recover`.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use hence_causal::{LedgerId, Time};
use hence_wire::advice::{END_A_FORK, WAYS_ON};
use hence_wire::map::{MAX_LEDGERS, Member, NodeId, Role};
use hence_wire::message::admin::{Edit, Status};
use hence_wire::message::control::{Detail, LedgerReport, Report};
use hence_wire::message::oversee::Oversee;

use crate::cluster::{Cluster, complaints, mixed_builds};
use crate::node::{check_formats, earlier_recovery};
use crate::terminal::{print, wait};

/// How long nodes that are starting have to be heard, before the command refuses for lack of them.
const MEMBERS_HEARD_WITHIN: Duration = Duration::from_secs(5);

/// An operator's commands for ledgers.
#[derive(clap::Subcommand)]
pub enum Ledger {
    /// Adds ledgers under load, to share the writes. None can be taken away again
    Grow {
        /// How many there are to be in all. About one for each 10,000 writes a second
        #[arg(value_name = "N", value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_LEDGERS)))]
        count: LedgerId,
    },
    /// Has ledgers, controllers and etcd go on without the members that they are waiting for
    ///
    /// Use it only when `hence status` advises it, and the disks that are left are not old copies. It
    /// refuses if a ledger has no member's disk, or is known to have gone further than those disks.
    Recover {
        /// Which ledgers [default: all that `hence status` advises it for]
        #[arg(value_name = "N")]
        ledgers: Vec<LedgerId>,
    },
}

impl Ledger {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        match self {
            Ledger::Grow { count } => Ledger::grow(count, cluster),
            Ledger::Recover { ledgers } => Ledger::recover(ledgers, cluster),
        }
    }

    /// Returns once new keys go straight to the new ledgers.
    fn grow(count: LedgerId, cluster: &Cluster) -> Result<()> {
        let held = cluster.edit(Edit::GrowLedgers { count })?.ledgers.len();
        ensure!(held == usize::from(count), "the cluster has {held} ledgers, and none can be taken away");
        wait("Adding ledgers", Duration::from_secs(60), || {
            let map = cluster.status()?.map;
            let unfounded =
                (0..held).find(|&ledger| map.ledgers.get(ledger).is_none_or(|epoch| epoch.number == 0));
            let is_moving = map.growths.iter().any(|growth| growth.cutover.is_none());
            let moving = is_moving.then(|| "an older ledger has yet to move its keys".into());
            Ok(unfounded.map(|ledger| format!("ledger {ledger} has no members yet")).or(moving))
        })?;
        print(if count == 1 {
            "1 ledger takes all writes".into()
        } else {
            format!("{count} ledgers share the writes")
        });
        Ok(())
    }

    /// Returns once each ledger that needed help has a whole leader.
    fn recover(mut ledgers: Vec<LedgerId>, cluster: &Cluster) -> Result<()> {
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
        recover(cluster, &status, orders)
    }
}

/// Has each ledger leave that epoch. A new leader must then find all its history, which may be a further refusal.
fn recover(cluster: &Cluster, status: &Status, mut orders: Vec<(LedgerId, u64)>) -> Result<()> {
    let addresses = status.map.with_role(Role::Ledger).map(|(_, address)| address);
    let mut nodes = addresses.map(|address| cluster.connect(address)).collect::<Result<Vec<_>>>()?;
    let mut refused_since = None;
    wait("Recovering", Duration::from_secs(60), || {
        let status = cluster.status()?;
        let refusal = orders.iter().find_map(|&(ledger, _)| refusal(&status, ledger));
        refused_since = refusal.as_ref().and(refused_since.or(Some(Instant::now())));
        if let Some((refusal, since)) = refusal.zip(refused_since) {
            ensure!(since.elapsed() < MEMBERS_HEARD_WITHIN, "{refusal}");
            return Ok(Some("a member may yet be heard".into()));
        }
        for (ledger, _) in orders.extract_if(.., |&mut (ledger, _)| has_whole_leader(&status, ledger)) {
            print(format!("Ledger {ledger} goes on"));
        }
        let unmet = orders.iter().filter(|&&(ledger, epoch)| epoch_of(&status, ledger) == epoch);
        for node in &mut nodes {
            unmet.clone().for_each(|&(ledger, epoch)| node.send(Oversee::Recover { ledger, epoch }));
            // There is no reply; this lets the messages leave.
            let _ = node.receive(Duration::from_millis(20));
        }
        Ok(orders.first().map(|(ledger, _)| format!("ledger {ledger} has no whole leader")))
    })
}

/// Why no command can make a ledger go on as things stand, and what can be done instead.
fn refusal(status: &Status, ledger: LedgerId) -> Option<String> {
    let subject = format!(": ledger {ledger} ");
    let is_final = |it: &String| it.contains(&subject) && (it.ends_with(WAYS_ON) || it.ends_with(END_A_FORK));
    if let Some(complaint) = complaints(status).into_iter().find(is_final) {
        return Some(complaint);
    }
    let is_up = |member: &Member| {
        status.roles.iter().any(|its| (its.node, its.role, its.up) == (member.node, Role::Ledger, true))
    };
    // A controller that has just started has heard from nobody, which says nothing of any one ledger.
    let hears_ledger_nodes = status.roles.iter().any(|its| its.role == Role::Ledger && its.up);
    let members = &status.map.ledgers[usize::from(ledger)].members;
    let is_deserted = hears_ledger_nodes && !members.is_empty() && !members.iter().any(is_up);
    let names = Vec::from_iter(members.iter().filter_map(|it| Some(&*status.map.nodes.get(&it.node)?.name)));
    (is_deserted && !asks(status, ledger)).then(|| {
        format!(
            "ledger {ledger} cannot go on: none of its members ({}) is running. If their disks are gone for good, \
             the ledger is lost: {WAYS_ON}",
            names.join(", ")
        )
    })
}

/// After a release, the ledgers need a moment to find out whether they can go on by themselves.
fn await_ledgers(cluster: &Cluster) -> Result<()> {
    wait("Listening for the ledgers", Duration::from_secs(60), || {
        let status = match cluster.status() {
            Ok(status) => status,
            Err(error) => return Ok(Some(error.to_string())),
        };
        if !status.map.has_founded_its_ledgers() {
            return Ok(None);
        }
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
    let refusal = |node| match check_formats(node) {
        Err(error) if error.kind() == ErrorKind::InvalidData => Some(error.to_string()),
        _ => earlier_recovery::check_finished(node, &status.map).err().map(|why| why.to_string()),
    };
    mixed_builds(status).or_else(|| down.map(|(_, node)| node).find_map(refusal))
}

/// Says once, for all the ledgers that wait for an operator, why they do and what the choices are.
pub fn advice(status: &Status) -> Option<String> {
    if mixed_builds(status).is_some() {
        return None;
    }
    let waiting = those_that_ask(status);
    let ledgers: Vec<String> = waiting.iter().map(LedgerId::to_string).collect();
    let who = match &ledgers[..] {
        [] => return None,
        [one] => format!("ledger {one} waits"),
        several => format!("ledgers {} wait", several.join(", ")),
    };
    let mut advice = match waiting.iter().find_map(|&ledger| refusal(status, ledger)) {
        Some(refusal) if complaints(status).contains(&refusal) => {
            format!("{who}, and no command can end that")
        }
        Some(refusal) => refusal,
        None => format!(
            "{who} rather than risk acknowledged writes. Starting the nodes that are down loses nothing. If they \
             are gone for good, `hence ledger recover` goes on with what is left, for every such ledger"
        ),
    };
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

/// The ledgers that a node asks to have recovered, and those that cannot be.
fn those_that_ask(status: &Status) -> Vec<LedgerId> {
    let ledgers = (0..).take(status.map.ledgers.len());
    ledgers.filter(|&ledger| asks(status, ledger) || refusal(status, ledger).is_some()).collect()
}

fn asks(status: &Status, ledger: LedgerId) -> bool {
    let command = format!("`hence ledger recover {ledger}`");
    complaints(status).iter().any(|complaint| complaint.contains(&command))
}

/// Whether the ledger's current epoch has a leader at work, and no node asks for it to be recovered.
fn is_sound(status: &Status, ledger: LedgerId) -> bool {
    !asks(status, ledger) && refusal(status, ledger).is_none() && leader_report(status, ledger).is_some()
}

/// What the leader of the ledger's current epoch says of it.
fn leader_report(status: &Status, ledger: LedgerId) -> Option<&LedgerReport> {
    let current = (ledger, epoch_of(status, ledger));
    let leads = |its: &&LedgerReport| (its.ledger, its.epoch) == current && its.closed > Time::ZERO;
    status.roles.iter().filter(|role| role.up).find_map(|role| match &role.report.detail {
        Detail::Ledger(ledgers) => ledgers.iter().find(leads),
        _ => None,
    })
}

fn has_whole_leader(status: &Status, ledger: LedgerId) -> bool {
    leader_report(status, ledger).is_some_and(|its| its.whole)
}

fn epoch_of(status: &Status, ledger: LedgerId) -> u64 {
    status.map.ledgers[usize::from(ledger)].number
}
