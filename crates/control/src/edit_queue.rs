//! Operators' edits, on their way from a connection to every gateway's map.
//!
//! Invariant: **an edit that its command has given up never undoes a later one** (rule 84). A deadline cannot ensure that, as this
//! machine's clock may miss a pause. So an edit is declined if another on the same [subject](Edit::subject) has been made since it was
//! sent. It is then **held**, with its code stored, until its command says that it is still there. That takes one short message, so a
//! large deploy has as good a chance as the small ones that overtake it.

use std::sync::Arc;
use std::time::Duration;

use hence_registry::{Registry, Request};
use hence_wire::import::ImportEdit;
use hence_wire::level::{Level, Since};
use hence_wire::map::{CodeId, Map, NodeId, RecentEdits, Role};
use hence_wire::message::admin::{Admin, Declined, Edit, Reply, Ticket};
use hence_wire::{Io, Moment, Peer};

use crate::{deploys, edits};

const MAX_PENDING: usize = 256;
/// How many edits the map remembers. One that is tried again after more than these is refused.
const REMEMBERED: usize = 64;
pub const EDIT_TIMEOUT: Duration = Duration::from_secs(8);
/// Why an edit is declined that has not been made, and may be confirmed or sent again at once.
pub const OVERTAKEN: &str = "another command has changed the same thing since this was sent";

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// An edit is judged against a map read after it came: the command before it may have gone to
    /// another controller.
    Unread,
    Reading,
    Ready,
    /// A deploy's code is stored once the deploy is known to be allowed, and before any map names it.
    Storing,
    /// Its code keeps more of a feed, and a map that says so is being swapped in.
    Announcing,
    /// It waits for the ledger nodes to note that, from this version.
    Announced(u64),
    Swapping,
    /// It has been overtaken, and its command has been told. Only [`EditQueue::confirm`] lets it go on.
    Held,
    /// Its caller will use it at once, so it is not done until the gateways have this version.
    Spreading(u64),
}

struct Pending {
    from: Peer,
    id: u64,
    edit: Edit,
    /// It had not been carried out by the version `after`, which rises as this controller learns so.
    ticket: Option<Ticket>,
    /// Its command had not given it up at this version of the map, or no change to its subject has followed.
    wanted_at: u64,
    /// For a deploy, its code.
    code: Option<CodeId>,
    is_stored: bool,
    stage: Stage,
    deadline: Moment,
}

impl Pending {
    /// Joins, and the ends of an import's parts, come by the thousand. They are told from later edits by what they say.
    fn is_remembered(&self) -> bool {
        !matches!(self.edit, Edit::Join(_) | Edit::Import(ImportEdit::Begin { .. } | ImportEdit::End { .. }))
    }

    /// Whether its caller would not know to make it again. A node that finds itself missing joins again, and an import
    /// goes no further until its parts' ends are saved.
    fn must_be_saved(&self) -> bool {
        !matches!(self.edit, Edit::Join(_) | Edit::Import(ImportEdit::End { .. }))
    }

    /// Whether to undo it could lose data, or change who may call.
    fn must_be_copied(&self) -> bool {
        self.edit.revokes()
            || matches!(
                self.edit,
                Edit::Deploy { .. } | Edit::Rollback { .. } | Edit::AddKey { .. } | Edit::Finalise(_)
            )
    }

    /// Rule 106. Refuses a join if another process has got the name since it was sent. If its own is still there, it asks again.
    fn check_precedence(&self, map: &Map) -> Result<(), Declined> {
        match (&self.edit, self.ticket) {
            (Edit::Join(node), Some(ticket)) if edits::has_gone_elsewhere(map, node, ticket.after) => {
                Err(Declined::NotNow(format!("another process has just joined as {}", node.name)))
            }
            _ => Ok(()),
        }
    }

    /// Rule 84. Whether it has been carried out already, by this controller or another. It is declined if that cannot be told.
    fn is_done(&mut self, map: &Map) -> Result<bool, Declined> {
        let is_remembered = self.is_remembered();
        let Some(ticket) = self.ticket.as_mut().filter(|_| is_remembered) else { return Ok(false) };
        if matches!(self.stage, Stage::Spreading(_))
            || map.recent_edits.done.iter().any(|&(id, _)| id == ticket.id)
        {
            return Ok(true);
        }
        if map.recent_edits.forgotten > ticket.after {
            let reason = "outcome unknown: many other changes have been made since this was sent; look, then try again";
            return Err(Declined::Invalid(reason.into()));
        }
        ticket.after = ticket.after.max(map.version);
        Ok(false)
    }

    /// Rule 84. Whether its command may have given it up before another change to its subject.
    fn is_overtaken(&mut self, map: &Map) -> bool {
        let (RecentEdits { forgotten, subjects: Since(subjects), .. }, subject) =
            (&map.recent_edits, self.edit.subject());
        let is_overtaken = self.ticket.is_some()
            && self.is_remembered()
            && !matches!(self.stage, Stage::Spreading(_))
            && (*forgotten > self.wanted_at
                || subjects
                    .iter()
                    .any(|&(other, version)| version > self.wanted_at && other.overlaps(subject)));
        if !is_overtaken {
            self.wanted_at = self.wanted_at.max(map.version);
        }
        is_overtaken
    }

    /// Rule 311. The map that the ledger nodes must have before `draft` may follow it, if its code keeps more of a feed.
    fn announcement(&self, map: &Map, draft: &Map) -> Option<Map> {
        let (Edit::Deploy { app, .. } | Edit::Rollback { app, .. }) = &self.edit else { return None };
        let mut first = map.clone();
        deploys::announce(first.apps.get_mut(app)?, &draft.apps[app].manifest).then_some(first)
    }

    /// Has the map remember it, even if it changed nothing: a copy that came later might.
    fn note_in(&self, draft: &mut Map) {
        let Some(ticket) = self.ticket.filter(|_| self.is_remembered()) else { return };
        let (RecentEdits { done, forgotten, subjects: Since(subjects) }, version) =
            (&mut draft.recent_edits, draft.version + 1);
        done.push((ticket.id, version));
        subjects.extend((draft.level > Level::FIRST).then(|| (self.edit.subject(), version)));
        if done.len() > REMEMBERED {
            (_, *forgotten) = done.remove(0);
            subjects.drain(..subjects.len().saturating_sub(REMEMBERED));
        }
    }
}

/// How far each version of the map has got.
pub struct Spread<'a> {
    pub gateways_have: &'a dyn Fn(u64) -> bool,
    pub ledgers_have: &'a dyn Fn(u64) -> bool,
    /// Whether no gateway can take calls without it, not even one that is cut off, removed or replaced.
    pub is_enforced: &'a dyn Fn(u64) -> bool,
    /// Whether most controllers have it on their disks, so that it outlasts the registry.
    pub is_saved: &'a dyn Fn(u64) -> bool,
    /// Whether enough storage nodes have it to outlast those too.
    pub is_copied: &'a dyn Fn(u64) -> bool,
}

#[derive(Default)]
pub struct EditQueue {
    pending: Vec<Pending>,
}

pub fn answer(to: Peer, id: u64, reply: Result<Reply, Declined>, io: &mut dyn Io) {
    io.send(to, Admin::Answer { id, reply }.into());
}

/// It runs from an edit's sending, as that may have lain in a socket. A moment that is yet to come is another clock's.
fn deadline(sent: Moment, now: Moment) -> Moment {
    if sent <= now { sent + EDIT_TIMEOUT } else { now }
}

impl EditQueue {
    pub fn is_full(&self) -> bool {
        self.pending.len() >= MAX_PENDING
    }

    /// Queues an edit. `code` is that of a deploy.
    pub fn accept(
        &mut self,
        from: Peer,
        id: u64,
        edit: Edit,
        ticket: Option<Ticket>,
        code: Option<CodeId>,
        now: Moment,
    ) {
        let (stage, deadline) =
            (Stage::Unread, deadline(ticket.map_or(now, |ticket| ticket.sent_after), now));
        let wanted_at = ticket.map_or(0, |ticket| ticket.after);
        self.pending.push(Pending {
            from,
            id,
            edit,
            ticket,
            wanted_at,
            code,
            is_stored: false,
            stage,
            deadline,
        });
    }

    /// Lets a held edit go on, as its command still wanted it at the version of this `ticket`. Returns whether there is one.
    pub fn confirm(&mut self, from: Peer, id: u64, ticket: Ticket, now: Moment) -> bool {
        let is_it =
            |it: &&mut Pending| it.stage == Stage::Held && it.ticket.is_some_and(|own| own.id == ticket.id);
        let Some(held) = self.pending.iter_mut().find(is_it) else { return false };
        (held.from, held.id, held.wanted_at) = (from, id, ticket.after);
        (held.stage, held.deadline) = (Stage::Unread, deadline(ticket.sent_after, now));
        true
    }

    /// Takes the registry's answer to storing code. After a passing error, the deploy times out.
    pub fn stored(&mut self, code: CodeId, result: std::io::Result<()>, io: &mut dyn Io) {
        let waits = |pending: &mut Pending| pending.stage == Stage::Storing && pending.code == Some(code);
        let Err(error) = result else {
            for pending in &mut self.pending {
                if waits(pending) {
                    pending.is_stored = true;
                    pending.stage = Stage::Unread;
                }
            }
            return;
        };
        tracing::warn!("cannot store code: {error}");
        if error.kind() == std::io::ErrorKind::StorageFull {
            let reason = format!(
                "the registry has no room for this code ({error}): give it more, or forget earlier deploys \
                 with `hence prune APP`"
            );
            for pending in self.pending.extract_if(.., waits) {
                answer(pending.from, pending.id, Err(Declined::Invalid(reason.clone())), io);
            }
        }
    }

    /// The code and the deadline of the edit that is being swapped in, if any is.
    pub fn terms_of_swap(&self) -> (Option<CodeId>, Option<Moment>) {
        let swapping = self.pending.iter().find(|it| matches!(it.stage, Stage::Announcing | Stage::Swapping));
        swapping
            .map_or((None, None), |it| (it.code.filter(|_| it.stage == Stage::Swapping), Some(it.deadline)))
    }

    /// Whether some edit has been made, and may be waiting for the nodes to save it.
    pub fn awaits_copies(&self) -> bool {
        self.pending.iter().any(|it| matches!(it.stage, Stage::Spreading(_)) && it.must_be_copied())
    }

    pub fn wants_read(&self) -> bool {
        self.pending.iter().any(|pending| pending.stage == Stage::Unread)
    }

    pub fn read_began(&mut self) {
        self.advance(Stage::Unread, Stage::Reading);
    }

    pub fn read_succeeded(&mut self) {
        self.advance(Stage::Reading, Stage::Ready);
    }

    pub fn swap_ended(&mut self, version: Option<u64>) {
        // A deploy's swap may have lost because its code had been collected.
        for pending in self.pending.iter_mut().filter(|pending| pending.stage == Stage::Swapping) {
            pending.is_stored = false;
        }
        self.advance(Stage::Announcing, Stage::Ready);
        self.advance(Stage::Swapping, version.map_or(Stage::Ready, Stage::Spreading));
    }

    fn advance(&mut self, from: Stage, to: Stage) {
        self.pending
            .iter_mut()
            .filter(|pending| pending.stage == from)
            .for_each(|pending| pending.stage = to);
    }

    /// The map after the first edit that changes it.
    pub fn draft(
        &mut self,
        map: &Map,
        council_may_change: bool,
        is_up: &dyn Fn(NodeId, Role) -> bool,
        ledgers_have: impl Fn(u64) -> bool,
        registry: &mut dyn Registry,
        io: &mut dyn Io,
    ) -> Option<Map> {
        let mut chosen = None;
        self.pending.retain_mut(|pending| {
            if pending.stage == Stage::Held {
                return true;
            }
            match pending.is_done(map) {
                Ok(false) => {}
                Ok(true) if matches!(pending.stage, Stage::Spreading(_)) => {}
                Ok(true) => pending.stage = Stage::Spreading(map.version),
                Err(declined) => {
                    answer(pending.from, pending.id, Err(declined), io);
                    return false;
                }
            }
            if pending.is_overtaken(map) && pending.stage != Stage::Storing {
                answer(pending.from, pending.id, Err(Declined::NotNow(OVERTAKEN.into())), io);
                pending.stage = Stage::Held;
            }
            // After a pause, its caller may have gone on to later commands that this would undo.
            if pending.stage != Stage::Ready || chosen.is_some() || io.now() >= pending.deadline {
                return true;
            }
            let mut draft = map.clone();
            let verdict = (edits::apply(&pending.edit, &mut draft).map_err(Declined::Invalid))
                .and_then(|()| pending.check_precedence(map))
                .and_then(|()| edits::check_the_living(&pending.edit, map, &draft, is_up));
            if let Err(declined) = verdict {
                answer(pending.from, pending.id, Err(declined), io);
                return false;
            }
            pending.note_in(&mut draft);
            let announcement = pending.announcement(map, &draft);
            if let (Edit::Deploy { bundle, .. }, Some(code), false) =
                (&pending.edit, pending.code, pending.is_stored)
            {
                pending.stage = Stage::Storing;
                registry.submit(Request::PutCode(code, bundle.clone()), io.now());
            } else if announcement.as_ref().is_some_and(|first| first != map) {
                (pending.stage, chosen) = (Stage::Announcing, announcement);
            } else if announcement.is_some() && !ledgers_have(map.version) {
                pending.stage = Stage::Announced(map.version);
            } else if draft == *map {
                pending.stage = Stage::Spreading(map.version);
            } else if council_may_change || draft.has_controllers_of(map) {
                (pending.stage, chosen) = (Stage::Swapping, Some(draft));
            }
            true
        });
        chosen
    }

    /// Answers those that are done or have waited too long.
    pub fn poll(&mut self, map: &Arc<Map>, spread: &Spread, trouble: Option<&str>, io: &mut dyn Io) {
        let Spread { gateways_have, ledgers_have, is_enforced, is_saved, is_copied } = spread;
        let now = io.now();
        self.pending.retain_mut(|pending| {
            let late = now >= pending.deadline;
            let reply = match pending.stage {
                Stage::Held => return !late,
                Stage::Announced(_) if late => Err(Declined::NotNow(
                    "the old code is still live, as the ledgers have yet to note that a feed is to keep more"
                        .into(),
                )),
                Stage::Announced(version) if ledgers_have(version) => {
                    pending.stage = Stage::Ready;
                    return true;
                }
                Stage::Spreading(version)
                    if (pending.must_be_saved() && !is_saved(version))
                        || (pending.must_be_copied() && !is_copied(version)) =>
                {
                    if !late {
                        return true;
                    }
                    Err(Declined::NotNow(
                        "it is in effect, but too few nodes have saved it: see `hence status`".into(),
                    ))
                }
                Stage::Spreading(version) if pending.edit.decides_calls() && !is_enforced(version) => {
                    if !late {
                        return true;
                    }
                    Err(Declined::NotNow(
                        "a gateway that is down may go on as before until its lease runs out".into(),
                    ))
                }
                Stage::Spreading(version) if late || gateways_have(version) => Ok(Reply::Done(map.clone())),
                _ if late => Err(Declined::NotNow(format!(
                    "still waiting for {}",
                    trouble.unwrap_or("the registry or most controllers: see `hence status`")
                ))),
                _ => return true,
            };
            answer(pending.from, pending.id, reply, io);
            false
        });
    }
}
