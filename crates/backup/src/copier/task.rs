//! What the two kinds of copy have in common.

use hence_wire::message::archive::Outcome;
use hence_wire::{Io, Message, Moment};

use crate::failure::Failure;
use crate::uploads::Uploads;

/// One task's conversation with its source. Any outcome but [`Outcome::Working`] ends it.
pub trait Copy {
    /// Whether the message answers its last question.
    fn expects(&self, message: &Message) -> bool;
    fn receive(
        &mut self,
        message: Message,
        uploads: &mut Uploads,
        io: &mut dyn Io,
    ) -> Result<Option<Outcome>, Failure>;
    /// Asks if that is due. Returns when it next needs a turn, or else its outcome.
    fn poll(&mut self, io: &mut dyn Io) -> Result<Moment, Outcome>;
}
