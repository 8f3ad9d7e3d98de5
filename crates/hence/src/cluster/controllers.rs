//! Commands go to whichever controller is alive and has the newest map.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use hence_wire::codec::BadGreeting;
use hence_wire::level::Since;
use hence_wire::map::{Map, NodeId};
use hence_wire::message::admin::{Admin, Command, Declined, Edit, Reply, Status, Ticket};
use hence_wire::{Address, Message, Settings};

use super::{Cluster, LOST_MAP, controllers_in, in_parallel};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const AT_ONCE: Duration = Duration::from_millis(300);
/// How long the first answer waits for others, in case its controller's map is behind.
const SECOND_OPINIONS: Duration = Duration::from_millis(50);
/// How long to go on asking while the best answer is provisional. A large cluster's slowest roles take most of it.
const WAIT_FOR_ROLES: Duration = Duration::from_secs(10);
const EDIT_TIMEOUT: Duration = Duration::from_secs(10);
const GIVE_UP: Duration = Duration::from_secs(30);
const TO_RESTART: Duration = Duration::from_secs(60);
/// A registry that freezes while it writes makes the change on waking. It is never made after a later one.
const OUTCOME_UNKNOWN: &str = "outcome unknown: the change may have been made, or may yet be";
const NO_SENSE: &str = "a controller's answer makes no sense; use the cluster's version of hence";

impl Cluster {
    /// The cluster as a controller sees it that has had the time to hear every node.
    pub fn status(&self) -> Result<Status> {
        let began = Instant::now();
        loop {
            let (mut client, glance) = self.reach()?.swap_remove(0);
            let is_late = began.elapsed() > WAIT_FOR_ROLES;
            if !glance.is_provisional || is_late {
                if glance.guests_roles == 0 {
                    return Ok(glance);
                }
                // Only one is asked, so that most go on granting leases meanwhile.
                match ask(&mut client, Command::Status, STATUS_TIMEOUT) {
                    Ok(Reply::Status(status)) => return Ok(status),
                    _ => ensure!(!is_late, "a controller has stopped answering; try again"),
                }
            }
            std::thread::sleep(SECOND_OPINIONS);
        }
    }

    /// Has the backup brought up to date without pause for a moment. It is only a hint.
    pub fn hurry_backup(&self) {
        for (mut client, _) in self.ask_all(&self.controllers(), AT_ONCE).unwrap_or_default() {
            client.send(hence_wire::message::archive::Archive::Hurry);
            // The answer shows that the hint has arrived.
            _ = ask(&mut client, Command::Glance, AT_ONCE);
        }
    }

    /// The newest map that a controller has.
    pub fn controllers_map(&self) -> Result<Map> {
        Ok(Arc::unwrap_or_clone(self.reach()?.swap_remove(0).1.map))
    }

    /// The same, of those that answer at once. Controllers that are starting hold their ports, and say nothing.
    pub fn running_controllers_map(&self) -> Result<Map> {
        let maps = self.ask_all(&self.controllers(), AT_ONCE)?.into_iter().map(|(_, status)| status.map);
        let newest = maps.filter(|map| self.recognize(map).is_ok()).max_by_key(|map| map.rank());
        newest.map(Arc::unwrap_or_clone).context("no controller answers")
    }

    /// The map's [outline](Map::outline), from any one controller. The registry is read only if none of those known answers.
    pub fn outline(&self, name: &str) -> Result<Map> {
        let mut controllers = self.controllers();
        controllers.sort_by_cached_key(|_| crate::random_seed());
        for controller in controllers {
            let command = Command::Outline { name: name.into() };
            if let Ok(Reply::Done(map)) = ask(&mut self.connect(controller)?, command, STATUS_TIMEOUT) {
                return Ok(Arc::unwrap_or_clone(map));
            }
        }
        let absence = if self.has_been_founded() {
            LOST_MAP
        } else {
            "the registry has no map; start a controller, which makes it"
        };
        Ok(self.registry()?.read()?.context(absence)?.outline(name))
    }

    /// Has every controller that answers stop listing a guest.
    pub fn forget(&self, guest: NodeId) -> Result<()> {
        let tell = |&at: &Address| ask(&mut self.connect(at)?, Command::Forget { guest }, STATUS_TIMEOUT);
        ensure!(in_parallel(&self.controllers(), tell).iter().any(Result::is_ok), "no controller answers");
        Ok(())
    }

    /// Returns once every live gateway has the change.
    pub fn edit(&self, edit: Edit) -> Result<Arc<Map>> {
        let began = Instant::now();
        let (mut attempt, id, mut first_version) = (0, crate::random_seed(), None);
        let is_overtaken = |reply: &Result<Reply>| {
            let declined = reply.as_ref().err().and_then(|error| error.downcast_ref());
            matches!(declined, Some(Declined::NotNow(why)) if why == hence_control::OVERTAKEN)
        };
        loop {
            let mut answered = match self.reach() {
                Err(error) if attempt > 0 => return Err(error.context(OUTCOME_UNKNOWN)),
                answered => answered?,
            };
            let after = *first_version.get_or_insert(answered[0].1.map.version);
            let (mut client, status) = answered.swap_remove(attempt % answered.len());
            let is_late = || began.elapsed() > time_for(&edit, &status.map.settings);
            let ticket = Ticket { id, after, sent_after: status.taken };
            let mut reply = ask(&mut client, Command::EditOnce(edit.clone(), ticket), EDIT_TIMEOUT);
            while is_overtaken(&reply) && !is_late() {
                // That controller has found that no try had been carried out by then.
                first_version = Some(after.max(status.map.version));
                reply = confirm(&mut client, id);
            }
            ensure!(
                attempt > 0 || !is_overtaken(&reply),
                "nothing was changed, as other commands keep changing the same thing; try again"
            );
            let error = match reply {
                Ok(Reply::Done(map)) => return Ok(map),
                Ok(_) => bail!(NO_SENSE),
                Err(error) if matches!(error.downcast_ref(), Some(Declined::Invalid(_))) => {
                    return Err(error);
                }
                Err(error) => error,
            };
            ensure!(!is_late(), "{OUTCOME_UNKNOWN} ({error:#}); see `hence status`, then try again");
            attempt += 1;
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    /// From now on it waits for the controllers if none answers. That is for a command that would leave work unfinished.
    pub fn outlast_restarts(&self) {
        self.is_patient.store(true, Relaxed);
    }

    /// The controllers that answer, at least one, with the newest map first.
    fn reach(&self) -> Result<Vec<(hence_net::Client, Status)>> {
        let began = Instant::now();
        loop {
            match self.reach_now() {
                Err(_) if self.is_patient.load(Relaxed) && began.elapsed() < TO_RESTART => {
                    std::thread::sleep(Duration::from_millis(100))
                }
                outcome => return outcome,
            }
        }
    }

    fn reach_now(&self) -> Result<Vec<(hence_net::Client, Status)>> {
        let mut answered = self.ask_all(&self.controllers(), STATUS_TIMEOUT)?;
        if answered.is_empty() && self.description.local.is_some() {
            bail!("no controller answers; start the cluster with `hence up`");
        } else if answered.is_empty() {
            let map = self.registry()?.read().context("neither a controller nor etcd answers; start them")?;
            match &map {
                Some(map) => self.recognize(map)?,
                None if self.has_been_founded() => bail!(LOST_MAP),
                None => {}
            }
            // Even the same ones may answer now, if they too were waiting for the registry.
            answered = self.ask_all(&map.as_ref().map(controllers_in).unwrap_or_default(), STATUS_TIMEOUT)?;
        }
        // One that was cut off a moment ago may have the map already, and still think most nodes down.
        let heard =
            |status: &Status| status.roles.iter().filter(|role| role.up).count() + status.guests_roles;
        answered.sort_by_cached_key(|(_, status)| {
            std::cmp::Reverse((status.map.rank(), !status.is_provisional, heard(status)))
        });
        let (_, newest) = answered.first().context("no controller answers; start them with `hence join`")?;
        self.remember(&newest.map);
        answered.retain(|(_, status)| self.recognize(&status.map).is_ok());
        ensure!(!answered.is_empty(), LOST_MAP);
        Ok(answered)
    }

    fn ask_all(
        &self,
        controllers: &[Address],
        timeout: Duration,
    ) -> Result<Vec<(hence_net::Client, Status)>> {
        let (sender, answers) = mpsc::channel();
        let refusal = Arc::new(OnceLock::new());
        for &controller in controllers {
            let (sender, refusal, mut client) = (sender.clone(), refusal.clone(), self.connect(controller)?);
            std::thread::spawn(move || match ask(&mut client, Command::Glance, timeout) {
                Ok(Reply::Status(status)) => _ = sender.send((client, status)),
                Err(error)
                    if error
                        .downcast_ref()
                        .and_then(hence_net::bad_greeting)
                        .is_some_and(BadGreeting::is_of_builds) =>
                {
                    _ = refusal.set(format!("cannot talk to the controller at {controller}: {error}"));
                }
                _ => {}
            });
        }
        drop(sender);
        let others = std::iter::from_fn(|| answers.recv_timeout(SECOND_OPINIONS).ok());
        let answered: Vec<_> = answers.recv().into_iter().chain(others).collect();
        match refusal.get() {
            Some(refusal) if answered.is_empty() => bail!("{refusal}; use the cluster's build"),
            _ => Ok(answered),
        }
    }
}

/// Tells the controller that holds the edit with this `id` that it is still wanted, after all the changes that it has seen.
fn confirm(controller: &mut hence_net::Client, id: u64) -> Result<Reply> {
    let Reply::Status(status) = ask(controller, Command::Glance, STATUS_TIMEOUT)? else { bail!(NO_SENSE) };
    let ticket = Ticket { id, after: status.map.version, sent_after: status.taken };
    ask(controller, Command::Confirm(Since(Some(ticket))), EDIT_TIMEOUT)
}

/// How long to go on trying an edit. It may have to outwait a gateway's lease first (rule 266).
pub(super) fn time_for(edit: &Edit, settings: &Settings) -> Duration {
    if edit.decides_calls() { GIVE_UP + 2 * settings.lease } else { GIVE_UP }
}

/// One command to one node. A refusal is a [`Declined`].
pub fn ask(client: &mut hence_net::Client, command: Command, patience: Duration) -> Result<Reply> {
    let asked = crate::random_seed();
    client.send(Admin::Ask { id: asked, command: Box::new(command) });
    loop {
        if let Message::Admin(Admin::Answer { id, reply }) = client.receive(patience)?
            && id == asked
        {
            return reply.map_err(|declined| anyhow!(declined));
        }
    }
}
