//! Operators' edits, on their way from a connection to every gateway's map.

use std::sync::Arc;
use std::time::Duration;

use registry::{Registry, Request};
use wire::map::{CodeId, Map};
use wire::message::admin::{Admin, Declined, Edit, Reply};
use wire::{Io, Moment, Peer};

use crate::edits;

const MOST_PENDING: usize = 256;
pub const PATIENCE: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// An edit is judged against a map read after it came: the command before it may have gone to
    /// another controller.
    Unread,
    Reading,
    Ready,
    /// A deploy's code is stored once the deploy is known to be allowed, and before any map names it.
    Storing,
    Swapping,
    /// Its caller will use it at once, so it is not done until the gateways have this version.
    Spreading(u64),
}

struct Pending {
    from: Peer,
    id: u64,
    edit: Edit,
    /// For a deploy, its code.
    code: Option<CodeId>,
    is_stored: bool,
    stage: Stage,
    deadline: Moment,
}

#[derive(Default)]
pub struct Desk {
    pending: Vec<Pending>,
}

pub fn answer(to: Peer, id: u64, reply: Result<Reply, Declined>, io: &mut dyn Io) {
    io.send(to, Admin::Answer { id, reply }.into());
}

impl Desk {
    pub fn is_full(&self) -> bool {
        self.pending.len() >= MOST_PENDING
    }

    /// Queues an edit. `code` is that of a deploy.
    pub fn accept(&mut self, from: Peer, id: u64, edit: Edit, code: Option<CodeId>, now: Moment) {
        let (stage, deadline) = (Stage::Unread, now + PATIENCE);
        self.pending.push(Pending { from, id, edit, code, is_stored: false, stage, deadline });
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

    /// The code of the deploy that is being swapped in, if any is.
    pub fn new_code(&self) -> Option<CodeId> {
        self.pending.iter().find(|pending| pending.stage == Stage::Swapping)?.code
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
        registry: &mut dyn Registry,
        io: &mut dyn Io,
    ) -> Option<Map> {
        let mut chosen = None;
        self.pending.retain_mut(|pending| {
            // After a pause, its caller may have gone on to later commands that this would undo.
            if pending.stage != Stage::Ready || chosen.is_some() || io.now() >= pending.deadline {
                return true;
            }
            let mut draft = map.clone();
            if let Err(reason) = edits::apply(&pending.edit, &mut draft) {
                answer(pending.from, pending.id, Err(Declined::Invalid(reason)), io);
                return false;
            }
            if let (Edit::Deploy { bundle, .. }, Some(code), false) =
                (&pending.edit, pending.code, pending.is_stored)
            {
                pending.stage = Stage::Storing;
                registry.submit(Request::PutCode(code, bundle.clone()), io.now());
            } else if draft == *map {
                pending.stage = Stage::Spreading(map.version);
            } else if council_may_change || draft.council() == map.council() {
                (pending.stage, chosen) = (Stage::Swapping, Some(draft));
            }
            true
        });
        chosen
    }

    /// Answers those that are done or have waited too long.
    pub fn poll(
        &mut self,
        map: &Arc<Map>,
        gateways_have: impl Fn(u64) -> bool,
        trouble: Option<&str>,
        io: &mut dyn Io,
    ) {
        let now = io.now();
        self.pending.retain(|pending| {
            let late = now >= pending.deadline;
            let reply = match pending.stage {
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
