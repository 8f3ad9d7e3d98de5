//! Turns patches back into maps, so that nothing behind it can tell which of the two was sent.
//!
//! **Whatever judges or saves maps has one of these before it.** So every rule about old disks and lost histories is applied to
//! whole maps, and a node whose map is not the one that a controller thinks gets a whole one to judge.

use std::sync::Arc;

use hence_wire::map::Map;
use hence_wire::message::control::Control;
use hence_wire::{Io, Message, Peer};

#[derive(Default)]
pub struct Patcher {
    /// The one with the highest version, which is that of the role's heartbeats.
    base: Option<Arc<Map>>,
}

impl Patcher {
    /// Returns the map in place of a patch, and any other message as it is. A patch that is of no use gives nothing.
    pub fn expand(&mut self, from: Peer, message: Message, io: &mut dyn Io) -> Option<Message> {
        let map = match message {
            Message::Control(Control::Map(map)) => map,
            Message::Control(Control::Patch(patch)) => match &self.base {
                Some(base) if patch.is_overtaken_by(base) => return None,
                Some(base) if let Some(map) = patch.apply(base) => map,
                _ => {
                    if hence_causal::rules::holds(771) {
                        io.send(from, Control::AskMap.into());
                    }
                    return None;
                }
            },
            other => return Some(other),
        };
        if self.base.as_ref().is_none_or(|base| map.version > base.version) {
            self.base = Some(map.clone());
        }
        Some(Control::Map(map).into())
    }
}
