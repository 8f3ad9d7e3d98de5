//! A storage node's side of keeping a [`MapCopy`]: it saves the maps that one of its roles is sent, fetches their code,
//! and gives both back to any controller that asks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hence_follow::Patcher;
use hence_wire::ballot::Rank;
use hence_wire::map::{CodeId, NodeId, Role};
use hence_wire::message::control::Control;
use hence_wire::message::council::CopyState;
use hence_wire::message::invoke::Invoke;
use hence_wire::{Io, Machine, Message, Moment, Peer};

use crate::map_copy::MapCopy;

/// Ranges change in bursts when something has failed, which is when the ledgers most need the disk.
const REST: Duration = Duration::from_secs(1);
const ASK_AGAIN: Duration = Duration::from_secs(1);

/// Stands before a store or a ledger node, and hides nothing from it that concerns it.
pub struct MapKeeper<M> {
    role: M,
    node: NodeId,
    patcher: Patcher,
    copy: MapCopy,
    /// The last map whose apps and code it has saved, or failed to.
    done: Rank,
    /// Whether some map since has needed more than its ledgers and ranges written, so that a command may be waiting.
    is_awaited: bool,
    /// The controller that last spoke.
    source: Option<Peer>,
    /// The code that it last asked for, and when to ask again.
    asked: Option<(CodeId, Moment)>,
    /// Who waits for code that is being read.
    requesters: BTreeMap<CodeId, BTreeSet<Peer>>,
}

impl<M> MapKeeper<M> {
    pub fn new(role: M, node: NodeId, copy: MapCopy) -> MapKeeper<M> {
        let done = copy.rank();
        let requesters = BTreeMap::new();
        MapKeeper {
            role,
            node,
            patcher: Patcher::default(),
            copy,
            done,
            is_awaited: false,
            source: None,
            asked: None,
            requesters,
        }
    }

    fn answer(&self, above: Option<Rank>) -> Message {
        let copy = CopyState { latest: self.copy.rank(), done: self.done };
        let map = self.copy.latest().filter(|_| above.is_some_and(|above| copy.latest > above)).cloned();
        Control::Copy { node: self.node, copy, map }.into()
    }

    fn tell_if_done(&mut self, io: &mut dyn Io) {
        let Some(map) = self.copy.latest().filter(|map| map.rank() > self.done) else { return };
        if !(self.copy.is_saved() || (self.copy.has_tried_essentials() && self.copy.trouble().is_some())) {
            self.is_awaited = true;
            return;
        }
        self.done = map.rank();
        if std::mem::take(&mut self.is_awaited) {
            map.with_role(Role::Controller).for_each(|(_, at)| io.send(Peer::At(at), self.answer(None)));
        }
    }

    /// Asks for one bundle at a time, each in its turn, since one may be nowhere to be had.
    fn fetch_code(&mut self, io: &mut dyn Io) -> Moment {
        let missing = self.copy.missing_code();
        let next =
            missing.iter().find(|&&id| Some(id) > self.asked.map(|(last, _)| last)).or(missing.first());
        let (Some(&next), Some(source)) = (next, self.source) else { return Moment::NEVER };
        if self.asked.is_none_or(|(last, again)| !missing.contains(&last) || io.now() >= again) {
            self.asked = Some((next, io.now() + ASK_AGAIN));
            io.send(source, Invoke::AskCode(next).into());
        }
        self.asked.map_or(Moment::NEVER, |(_, again)| again)
    }
}

impl<M: Machine> Machine for MapKeeper<M> {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        let Some(message) = self.patcher.expand(from, message, io) else { return };
        match &message {
            Message::Control(Control::AskCopy { above }) => return io.send(from, self.answer(*above)),
            Message::Invoke(Invoke::Code(id, Some(bundle))) => {
                return self.copy.add_code(*id, bundle.clone());
            }
            Message::Invoke(Invoke::AskCode(id)) => {
                if self.copy.read_code(*id, io.now()) {
                    self.requesters.entry(*id).or_default().insert(from);
                }
                return;
            }
            Message::Control(Control::Map(map)) => {
                self.copy.keep(map);
                self.source = Some(from);
            }
            Message::Control(Control::Pulse(_)) => self.source = Some(from),
            _ => {}
        }
        self.role.receive(from, message, io);
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.role.lost(peer, io);
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        for (id, bundle) in self.copy.poll(io.now()) {
            for requester in self.requesters.remove(&id).unwrap_or_default() {
                io.send(requester, Invoke::Code(id, Some(bundle.clone())).into());
            }
        }
        self.tell_if_done(io);
        self.role.poll(io).min(self.fetch_code(io)).min(self.copy.write(REST, io.now()))
    }

    fn can_sleep_until(&self) -> Moment {
        self.role.can_sleep_until()
    }
}
