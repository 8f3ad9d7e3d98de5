use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hence_wire::import::ImportEdit;
use hence_wire::map::Map;
use hence_wire::message::admin::{Admin, Command, Declined, Edit, Reply};
use hence_wire::{Address, Io, Machine, Message, Moment, Peer};

const PATIENCE: Duration = Duration::from_millis(400);
const RETRY: Duration = Duration::from_millis(50);

/// Makes edits one at a time, asking one controller after another until each is done.
pub struct Operator {
    pub edits: VecDeque<Edit>,
    /// The map that came with the last acknowledgement.
    pub last_result: Option<Arc<Map>>,
    /// The labels of the keys whose revocation has been acknowledged.
    pub revoked: Vec<hence_lattice::Text>,
    pub controllers: Vec<Address>,
    /// Numbers the first edit.
    done: u64,
    due: Moment,
}

impl Operator {
    pub fn new(controllers: Vec<Address>) -> Operator {
        Operator {
            edits: VecDeque::new(),
            last_result: None,
            revoked: Vec::new(),
            controllers,
            done: 0,
            due: Moment(0),
        }
    }
}

impl Machine for Operator {
    fn receive(&mut self, _: Peer, message: Message, io: &mut dyn Io) {
        match message {
            Message::Admin(Admin::Answer { id, reply }) if id == self.done => match reply {
                Err(Declined::NotNow(_)) => self.due = io.now() + RETRY,
                // It must succeed in the end, and the edit that ends the restore may be behind it.
                Err(Declined::Invalid(reason)) if reason == hence_control::NO_GROWTH_YET => {
                    self.edits.rotate_left(1);
                    (self.done, self.due) = (id + 1, io.now() + RETRY);
                }
                // These are rightly refused if the node is needed or gone, an earlier try revoked the key, the import has been
                // committed, or other settings were ahead in the queue.
                Err(Declined::Invalid(reason))
                    if reason != hence_control::SETTINGS_CHANGED
                        && !matches!(
                            self.edits[0],
                            Edit::Drain { .. }
                                | Edit::Remove { .. }
                                | Edit::RevokeKey { .. }
                                | Edit::Import(ImportEdit::Abort { .. })
                        ) =>
                {
                    io.halt(reason)
                }
                _ => {
                    if let Ok(Reply::Done(map)) = reply {
                        self.last_result = Some(map);
                        if let Some(Edit::RevokeKey { label, .. }) = self.edits.front() {
                            self.revoked.push(label.clone());
                        }
                    }
                    self.edits.pop_front();
                    (self.done, self.due) = (id + 1, io.now());
                }
            },
            _ => {}
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let Some(edit) = self.edits.front() else { return Moment::NEVER };
        if io.now() >= self.due {
            let controller = self.controllers[io.random() as usize % self.controllers.len()];
            let ask = Admin::Ask { id: self.done, command: Box::new(Command::Edit(edit.clone())) };
            io.send(Peer::At(controller), ask.into());
            self.due = io.now() + PATIENCE;
        }
        self.due
    }
}
