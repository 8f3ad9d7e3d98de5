//! Follows the map for a node's writer, which hears nothing while its storage hangs.

use hence_wire::map::NodeId;
use hence_wire::message::archive::Archive;
use hence_wire::message::invoke::Invoke;
use hence_wire::{Address, Io, Machine, Message, Moment, Peer};

use super::changes::Changes;
use super::controllers::{Activity, Controllers};
use super::maps::ASK_AGAIN;

/// It never touches the storage, and needs another thread than the writer's.
pub struct Watcher {
    controllers: Controllers,
    /// When it may next ask for code.
    due: Moment,
    /// Where the backup last went.
    to: Option<String>,
    moved: Box<dyn FnMut() + Send>,
}

impl Watcher {
    /// It takes the same as its [writer](super::Writer::new).
    pub fn new(node: NodeId, controller: Address, changes: Changes) -> Watcher {
        Watcher {
            controllers: Controllers::new(node, controller, changes),
            due: Moment(0),
            to: None,
            moved: Box::new(|| {}),
        }
    }

    /// Has `moved` called whenever the backup goes to another place than before.
    pub fn on_move(self, moved: impl FnMut() + Send + 'static) -> Watcher {
        Watcher { moved: Box::new(moved), ..self }
    }
}

impl Machine for Watcher {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match message {
            Message::Archive(Archive::News(news)) => self.controllers.hear(from, news, io),
            Message::Invoke(Invoke::Code(id, bundle)) => {
                self.controllers.changes.lock().hear_code(id, bundle);
                self.due = io.now();
            }
            _ => return,
        }
        if let Some(target) = self.controllers.target()
            && self.to.replace(target.to.clone()).is_some_and(|last| last != target.to)
        {
            (self.moved)();
        }
        if let Some(id) = self.controllers.changes.lock().lacking_code().filter(|_| io.now() >= self.due) {
            io.send(from, Invoke::AskCode(id).into());
            self.due = io.now() + ASK_AGAIN;
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        self.controllers.poll(Activity::Watching, io)
    }
}
