//! A member whose disk is empty never votes in the place of a lost one (rule 75).
//!
//! Left to itself, etcd takes an empty folder for a founder's unless it reaches a member that knows better, and then votes
//! under the old member's id. So it is not started until one of two things is known:
//!
//! - **Every member's disk is empty.** Each waiting process draws a name, and tells it to the others. The first member founds
//!   the registry once it has all the names. The rest find their own names in its list, and so know that they are founders
//!   too. No later process can draw the same name.
//! - **A majority of the others has replaced it**, by a member with a new id, which has acknowledged nothing.
//!
//! A disk also counts as empty if its member has never had an entry from a leader, or if it is [stranded](is_stranded). So a founding
//! that is cut short begins again.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::Result;
use hence_registry::{EtcdConfig, Member, Members, wal};
use hence_wire::message::admin::{Command, Reply};

use super::{MAX_TURN, RETRY_AFTER, answer_while, as_existing, initial_cluster};
use crate::cluster::{Cluster, EtcdMember, in_parallel};

/// Waits for as long as it takes, and returns the arguments that say which member etcd is.
pub fn wait(
    cluster: &Cluster,
    config: &EtcdConfig,
    planned: &[EtcdMember],
    own: &EtcdMember,
) -> Result<Vec<String>> {
    let founder_name = EtcdMember::with_level(&format!("{}-{}", own.name(), crate::random_hex::<8>()));
    let newcomer = Newcomer { cluster, members: Members::new(config)?, planned, own, founder_name };
    let answer = |_| Reply::EmptyDisk { name: newcomer.founder_name.clone() };
    answer_while(cluster, own, answer, || newcomer.wait_for_a_seat())
}

/// Whether a member's etcd has no keys, and can never have a majority again, as too many of the others' disks are empty.
pub fn is_stranded(cluster: &Cluster, planned: &[EtcdMember], own: &EtcdMember, log: wal::Log) -> bool {
    let others = Vec::from_iter(planned.iter().filter(|&it| it != own));
    let is_empty =
        |it: &&EtcdMember| matches!(it.ask(cluster, Command::Status), Some(Reply::EmptyDisk { .. }));
    log.has_no_keys
        && 2 * in_parallel(&others, is_empty).into_iter().filter(|&it| it).count() >= planned.len()
}

/// This process, while its disk is empty.
struct Newcomer<'a> {
    cluster: &'a Cluster,
    members: Members,
    planned: &'a [EtcdMember],
    own: &'a EtcdMember,
    /// Its usual name, a random number and its build's level.
    founder_name: String,
}

impl Newcomer<'_> {
    fn wait_for_a_seat(&self) -> Vec<String> {
        let mut said = String::new();
        loop {
            let absent = match self.founders() {
                Ok(founders) => return self.as_founder(founders),
                Err(absent) if absent.is_empty() => {
                    std::thread::sleep(RETRY_AFTER);
                    continue;
                }
                Err(absent) => absent.join(", "),
            };
            let error = match self.members.replace(&self.own.peer_url(), &self.founder_name) {
                // The others have founded it since they were asked.
                Ok(members) if self.founds(&members) => return self.as_founder(members),
                Ok(members) => return self.as_replacement(self.settled(members)),
                Err(error) => error,
            };
            let waiting = if Members::lacks_some(&error) {
                "too few of the members that etcd lists are up for it to add one: start any other that is down, on an \
                 empty disk if need be, or take it out with `etcdctl member remove`"
                    .into()
            } else {
                format!(
                    "waiting for most of etcd's members to let it in or, if the registry is new, for {absent} to \
                     start on an empty disk too"
                )
            };
            if waiting != said {
                eprintln!("This member's disk is empty; {waiting}");
                said = waiting;
            }
            std::thread::sleep(RETRY_AFTER);
        }
    }

    /// Returns the founders if this process is one, or else the members that have not said that their disks are empty.
    fn founders(&self) -> Result<Vec<Member>, Vec<String>> {
        let (mut founders, mut absent) = (Vec::new(), Vec::new());
        for member in self.planned {
            if let Some(name) = self.founder_name_of(member) {
                founders.push(Member { id: 0, name, peer_url: member.peer_url() });
            } else if let Some(list) =
                self.members.known_to(&member.peer_url()).ok().filter(|it| self.founds(it))
            {
                return Ok(list);
            } else {
                absent.push(format!("{}:{}", member.host, member.port));
            }
        }
        // If each made its own list, a restart between two of them would make two registries.
        let is_first = self.own.name() == self.planned[0].name();
        if absent.is_empty() && is_first { Ok(founders) } else { Err(absent) }
    }

    fn founder_name_of(&self, member: &EtcdMember) -> Option<String> {
        if member.name() == self.own.name() {
            return Some(self.founder_name.clone());
        }
        match member.ask(self.cluster, Command::Status)? {
            Reply::EmptyDisk { name } => Some(name),
            _ => None,
        }
    }

    /// Whether a running member's list is still that of the founders, and has this process among them.
    fn founds(&self, list: &[Member]) -> bool {
        let is_listed =
            |member: &EtcdMember| list.iter().any(|it| it.name.starts_with(&(member.name() + "-")));
        list.len() == self.planned.len()
            && self.planned.iter().all(is_listed)
            && list.iter().any(|it| it.name == self.founder_name)
    }

    fn as_founder(&self, mut founders: Vec<Member>) -> Vec<String> {
        founders.sort_by(|one, other| one.name.cmp(&other.name));
        let list = initial_cluster(&founders);
        // etcd makes its ids from the token, so the members of another founding can never be taken for these.
        let token = blake3::hash(list.as_bytes());
        let name = format!("--name={}", self.founder_name);
        vec![name, list, "--initial-cluster-state=new".into(), format!("--initial-cluster-token={token}")]
    }

    /// Waits until the members that answer have one list, with this one's new id. etcd takes its id from any of them, and
    /// exits if that list is not the one that it was given, as when two members were added at once.
    ///
    /// Two such members also take turns, by their addresses. A starting etcd asks every other for its version before it answers
    /// any, and over TLS it waits without end, so two that start together never do.
    fn settled(&self, added: Vec<Member>) -> Vec<Member> {
        let ids = |list: &[Member]| BTreeSet::from_iter(list.iter().map(|member| member.id));
        let own = added.iter().find(|it| it.peer_url == self.own.peer_url()).map_or(0, |it| it.id);
        let (mut list, mut waits_since) = (added, None);
        loop {
            std::thread::sleep(RETRY_AFTER);
            let others = list.iter().filter(|it| it.id != own);
            let lists = Vec::from_iter(others.filter_map(|it| self.members.known_to(&it.peer_url).ok()));
            let Some(first) = lists.first().filter(|first| ids(first).contains(&own)) else { continue };
            let ahead = first.iter().find(|it| it.name.is_empty() && it.peer_url < self.own.peer_url());
            let has_turn = ahead.is_none_or(|ahead| {
                let since = waits_since.get_or_insert_with(|| {
                    eprintln!("The member at {} has been added too, and is to start first", ahead.peer_url);
                    Instant::now()
                });
                since.elapsed() > MAX_TURN
            });
            if has_turn && lists.iter().all(|it| ids(it) == ids(&list)) {
                return list;
            }
            list = first.clone();
        }
    }

    fn as_replacement(&self, mut members: Vec<Member>) -> Vec<String> {
        for (index, member) in members.iter_mut().enumerate() {
            member.name = format!("other-{index}");
        }
        as_existing(self.own, &members)
    }
}
