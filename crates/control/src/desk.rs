//! Operators' edits, on their way from a connection to every gateway's map.

use std::sync::Arc;
use std::time::Duration;

use wire::map::{CodeId, Map};
use wire::message::admin::{Admin, Declined, Edit, Reply};
use wire::{Io, Moment, Peer};

use crate::edits;

const MOST_PENDING: usize = 256;
const PATIENCE: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// A deploy's code is saved before any map names it.
    Storing(CodeId),
    /// An edit is judged against a map read after it came: the command before it may have gone to
    /// another controller.
    Unread,
    Reading,
    Ready,
    Swapping,
    /// Its caller will use it at once, so it is not done until the gateways have this version.
    Spreading(u64),
}

struct Pending {
    from: Peer,
    id: u64,
    edit: Edit,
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

    pub fn accept(&mut self, from: Peer, id: u64, edit: Edit, storing: Option<CodeId>, now: Moment) {
        let stage = storing.map_or(Stage::Unread, Stage::Storing);
        self.pending.push(Pending { from, id, edit, stage, deadline: now + PATIENCE });
    }

    pub fn stored(&mut self, code: CodeId) {
        self.advance(Stage::Storing(code), Stage::Unread);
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
        self.advance(Stage::Swapping, version.map_or(Stage::Ready, Stage::Spreading));
    }

    fn advance(&mut self, from: Stage, to: Stage) {
        self.pending
            .iter_mut()
            .filter(|pending| pending.stage == from)
            .for_each(|pending| pending.stage = to);
    }

    /// The map after the first edit that changes it.
    pub fn draft(&mut self, map: &Map, council_may_change: bool, io: &mut dyn Io) -> Option<Map> {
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
            if draft == *map {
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
