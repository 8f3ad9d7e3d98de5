use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::time::Duration;

use hence_wire::{Address, Io, Machine, Message, Moment, Peer};

use crate::{Driver, Membership, Tenant, now};

/// A blocking conversation with one node, for commands and tests.
pub struct Client {
    driver: Driver,
    peer: Peer,
    inbox: Inbox,
}

/// `None` stands for a loss.
struct Inbox(VecDeque<Option<Message>>);

impl Client {
    /// It connects with the first `send`, and again with the first after a loss.
    pub fn new(address: Address, membership: impl Into<Membership>) -> io::Result<Client> {
        Ok(Client {
            driver: Driver::new(None, membership)?,
            peer: Peer::At(address),
            inbox: Inbox(VecDeque::new()),
        })
    }

    /// What cannot leave at once leaves during `receive`, which also reports any failure.
    pub fn send(&mut self, message: impl Into<Message>) {
        let links = &mut self.driver.endpoints[0].links;
        links.send(self.peer, message.into());
        links.flush();
    }

    /// The next message. The error is `TimedOut`, or why the connection was lost.
    pub fn receive(&mut self, patience: Duration) -> io::Result<Message> {
        let deadline = now() + patience;
        loop {
            if self.inbox.0.is_empty() {
                self.driver.endpoints[0].deadline = deadline;
                self.driver.turn(&mut [Tenant::Machine(&mut self.inbox)]).map_err(io::Error::other)?;
            }
            match self.inbox.0.pop_front() {
                Some(Some(message)) => return Ok(message),
                Some(None) => {
                    let error = self.driver.endpoints[0].links.last_error.take();
                    return Err(error.unwrap_or(ErrorKind::BrokenPipe.into()));
                }
                None if now() >= deadline => return Err(ErrorKind::TimedOut.into()),
                None => {}
            }
        }
    }
}

impl Machine for Inbox {
    fn receive(&mut self, _: Peer, message: Message, _: &mut dyn Io) {
        self.0.push_back(Some(message));
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {
        self.0.push_back(None);
    }

    fn poll(&mut self, _: &mut dyn Io) -> Moment {
        Moment::NEVER
    }
}
