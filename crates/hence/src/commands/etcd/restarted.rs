//! A member that has restarted may be on an old image of its disk, and nothing on that disk can tell.
//!
//! **Every majority of running members includes one that has each committed entry.** A member starts only in one of two ways
//! that keep this true:
//!
//! - **A majority serves without it.** It has that majority save one more entry. Every earlier entry is then on a majority that
//!   this member is no part of, so it has forgotten nothing that anybody relies on, and is like one that is merely behind. It also
//!   has them change their leader, as a leader remembers how far each follower has come and never sends that part again.
//!   It starts in the new leader's term, since messages of the old one may still be on their way.
//! - **All the others have answered.** While fewer than half of the disks are old or empty, the newest log has every committed
//!   entry. Waiting members start, newest log first, until a bare majority runs. No election can then do without the newest log.
//!   The rest wait until that majority serves.
//!
//! Otherwise it waits, until an operator or `Settings::recover_after` has it go on without those that are absent. The setting
//! does so only if they are too few to have made a majority with one machine that has since gone back.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use hence_registry::{EtcdConfig, Members, wal};
use hence_wire::message::admin::{Command, EtcdLog, Reply, Waiting};

use super::answer_while;
use crate::cluster::{Cluster, EtcdMember, WaitingVoter, in_parallel};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// A release is about the fault at hand, and must not decide a later one.
const RELEASE_STANDS_FOR: Duration = Duration::from_secs(60);

pub enum Admission {
    /// With the term of the majority that serves without it, if one does.
    Admitted(Option<u64>),
    /// The registry no longer lists the member whose disk this is, so it has to enter as a newcomer.
    Removed,
}

/// Waits for as long as it takes.
pub fn wait(
    cluster: &Cluster,
    config: &EtcdConfig,
    planned: &[EtcdMember],
    own: &EtcdMember,
    log: wal::Log,
) -> Result<Admission> {
    let others = Vec::from_iter(planned.iter().filter(|&it| it != own));
    let state = State {
        absent: others.iter().map(ToString::to_string).collect(),
        logged: None,
        is_starting: false,
        last_heard: others.iter().map(|it| (it.to_string(), Instant::now())).collect(),
        released: BTreeMap::new(),
    };
    let this = Restarted { cluster, members: Members::new(config)?, own, others, log, state: state.into() };
    let (members, (sender, verdict)) = (Members::new(config)?, mpsc::channel());
    let wait = || {
        // Where no majority serves, each try takes its whole timeout. The thread ends as this process becomes etcd.
        std::thread::spawn(move || sender.send(wait_for_a_majority(&members, log.member)));
        loop {
            if let Ok(admission) = verdict.recv_timeout(ASK_AGAIN_AFTER) {
                return admission;
            } else if this.may_start() {
                return Admission::Admitted(None);
            }
        }
    };
    answer_while(cluster, own, |command| this.answer(command), wait)
}

/// Returns once a leader that has never heard this member has committed an entry.
fn wait_for_a_majority(members: &Members, id: u64) -> Admission {
    let mut first_term = None;
    loop {
        if let Ok((term, list)) = members.commit().and_then(|term| Ok((term, members.list()?))) {
            if !list.iter().any(|member| member.id == id) {
                eprintln!("The registry no longer lists this disk's member, so it enters as a new one");
                return Admission::Removed;
            } else if term > *first_term.get_or_insert(term) {
                eprintln!("This member is admitted by a majority that serves without it");
                return Admission::Admitted(Some(term));
            } else if members.transfer_leadership().is_ok() {
                continue;
            }
        }
        std::thread::sleep(ASK_AGAIN_AFTER);
    }
}

struct Restarted<'a> {
    cluster: &'a Cluster,
    members: Members,
    own: &'a EtcdMember,
    others: Vec<&'a EtcdMember>,
    log: wal::Log,
    state: Mutex<State>,
}

struct State {
    absent: Vec<String>,
    /// Those that its log last named as absent.
    logged: Option<Vec<String>>,
    is_starting: bool,
    last_heard: BTreeMap<String, Instant>,
    /// When an operator said to go on without each of these.
    released: BTreeMap<String, Instant>,
}

/// Another member, as one that is waiting finds it.
#[derive(Clone, Copy, PartialEq)]
enum Other {
    Silent,
    Running,
    /// It waits with a newer log, or is about to start.
    Ahead,
    /// It waits with an older log.
    Behind,
    /// Its disk is empty.
    NoVoter,
    /// Its disk is from the other side of a restore.
    Foreign,
}

/// Whether fewer than a majority are running or would start before the member that has found these.
fn has_turn(others: &[Other]) -> bool {
    !is_majority(others.iter().filter(|it| matches!(it, Other::Running | Other::Ahead)).count(), others)
}

fn is_majority(count: usize, others: &[Other]) -> bool {
    2 * count > others.len() + 1
}

impl Restarted<'_> {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic aborts")
    }

    fn answer(&self, command: Command) -> Reply {
        let mut state = self.state();
        if let Command::Release { without } = command {
            state.released.extend(without.into_iter().map(|name| (name, Instant::now())));
        }
        let log = EtcdLog { cluster: self.log.cluster, last: self.log.last, is_starting: state.is_starting };
        Reply::Waiting(Waiting { absent: state.absent.clone(), log: Some(log) })
    }

    /// It says that it is starting before it asks for the last time. So of two that decide at once, one counts the other.
    fn may_start(&self) -> bool {
        if self.ask_all().is_none() {
            return false;
        }
        self.state().is_starting = true;
        let without = self.ask_all();
        self.state().is_starting = without.is_some();
        match without.as_deref() {
            None => {}
            Some([]) => eprintln!("This member is admitted, as all the others have answered"),
            Some(names) => {
                eprintln!("Warning: this member is released, and goes on without {}", names.join(", "))
            }
        }
        without.is_some()
    }

    /// If the answers let this member start, returns those that it would go on without.
    fn ask_all(&self) -> Option<Vec<String>> {
        let mut found = in_parallel(&self.others, |member| self.ask(member));
        let count = |kinds: &[Other]| found.iter().filter(|it| kinds.contains(it)).count();
        // Then it is for them to admit this one.
        let most_are_running = is_majority(count(&[Other::Running]), &found);
        // They will serve without it, and it then enters as a newcomer. Its own etcd would never hear them.
        let most_are_foreign = is_majority(count(&[Other::Foreign]), &found);
        let has_its_log = |it: &Other| matches!(it, Other::Running | Other::Ahead | Other::Behind);
        let others = self.others.iter().zip(&found).map(|(member, it)| (&member.host, has_its_log(it)));
        let is_safe_unaided = hence_control::outlasts_an_old_disk(others.chain([(&self.own.host, true)]));
        let recover_after = (is_safe_unaided && found.contains(&Other::Silent))
            .then(|| self.cluster.recover_after())
            .flatten();

        let (mut state, mut absent, mut without) = (self.state(), Vec::new(), Vec::new());
        for (member, other) in self.others.iter().zip(&mut found) {
            let name = member.to_string();
            if *other != Other::Silent {
                state.last_heard.insert(name.clone(), Instant::now());
            }
            let is_awaited = *other == Other::Silent || (*other == Other::Running && most_are_running);
            let is_given_up = state.released.get(&name).is_some_and(|at| at.elapsed() < RELEASE_STANDS_FOR)
                || recover_after.is_some_and(|limit| state.last_heard[&name].elapsed() > limit);
            if is_awaited && is_given_up {
                *other = Other::NoVoter;
                without.push(name);
            } else if is_awaited {
                absent.push(name);
            }
        }
        if !absent.is_empty() && state.logged.replace(absent.clone()).as_ref() != Some(&absent) {
            eprintln!("{}", WaitingVoter::of_etcd(self.own, absent.clone()));
        }
        state.absent = absent;
        (state.absent.is_empty() && has_turn(&found) && !most_are_foreign).then_some(without)
    }

    fn ask(&self, member: &EtcdMember) -> Other {
        if let Some(cluster) = self.members.cluster_at(&member.peer_url()) {
            return if cluster == self.log.cluster { Other::Running } else { Other::Foreign };
        }
        match member.ask(self.cluster, Command::Status) {
            None => Other::Silent,
            Some(Reply::Waiting(Waiting { log: Some(log), .. })) if log.cluster == self.log.cluster => {
                let is_ahead = log.is_starting || (log.last, member) > (self.log.last, self.own);
                if is_ahead { Other::Ahead } else { Other::Behind }
            }
            Some(Reply::Waiting(Waiting { log: Some(_), .. })) => Other::Foreign,
            Some(_) => Other::NoVoter,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Members are numbered from the oldest log to the newest, and a set of them is a mask.
    #[test]
    fn those_that_start_make_a_bare_majority_with_the_newest_log() {
        for size in 1..=7 {
            let majority = size / 2 + 1;
            for before in 0..1u32 << size {
                let starts = |&own: &u32| {
                    let find = |other| match (before >> other & 1 == 1, other > own) {
                        (true, _) => Other::Running,
                        (false, true) => Other::Ahead,
                        (false, false) => Other::Behind,
                    };
                    has_turn(&Vec::from_iter((0..size).filter(|&other| other != own).map(find)))
                };
                let after = (0..size).filter(starts).fold(before, |running, own| running | 1 << own);
                if before.count_ones() >= majority {
                    assert_eq!(after, before);
                } else {
                    assert_eq!((after.count_ones(), after >> (size - 1)), (majority, 1), "{before:b}");
                }
            }
        }
    }
}
