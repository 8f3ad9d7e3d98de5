use std::time::Duration;

use hence_causal::Time;
use hence_lattice::Span;
use hence_wire::message::read::Unable;
use hence_wire::message::survey::{Content, Purpose, Survey};
use hence_wire::{Address, Io, Message, Moment, Peer};

const RETRY: Duration = Duration::from_millis(25);
const SILENCE: Duration = Duration::from_secs(20);
/// How long a store may stay short of the snapshot.
const CATCHING_UP: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Failure {
    /// It was not asked.
    #[error("is down")]
    Down,
    #[error("does not answer")]
    Silent,
    #[error("has no whole copy")]
    Missing,
    #[error("is behind the others")]
    Behind,
    /// It holds the store's frontier.
    #[error("no longer has the snapshot")]
    Expired(Time),
}

/// One survey of one store.
pub struct Errand {
    store: Peer,
    id: u64,
    begin: Survey,
    begun: Moment,
    /// Whether an answer is awaited, and when to give up on it or else to ask.
    asked: bool,
    due: Moment,
    /// `None` while it goes on.
    pub end: Option<Result<(), Failure>>,
}

impl Errand {
    pub fn new(
        store: Address,
        spans: Vec<Span>,
        snapshot: Time,
        purpose: Purpose,
        io: &mut dyn Io,
    ) -> Errand {
        let (id, now) = (io.random(), io.now());
        let begin = Survey::Begin { id, spans, snapshot, purpose };
        Errand { store: Peer::At(store), id, begin, begun: now, asked: false, due: now, end: None }
    }

    /// The page, if the message is one of this survey's.
    pub fn receive<'a>(&mut self, message: &'a Message, io: &mut dyn Io) -> Option<&'a Content> {
        match message {
            _ if self.end.is_some() => {}
            Message::Survey(Survey::Page { id, content, last }) if *id == self.id => {
                if *last {
                    self.end = Some(Ok(()));
                } else {
                    io.send(self.store, Survey::Next { id: *id }.into());
                    self.due = io.now() + SILENCE;
                }
                return Some(content);
            }
            Message::Survey(Survey::Refused { id, why, frontier }) if *id == self.id => match why {
                Unable::Behind if io.now().since(self.begun) < CATCHING_UP => {
                    (self.asked, self.due) = (false, io.now() + RETRY);
                }
                Unable::Behind | Unable::Deferred | Unable::Overloaded(_) => {
                    self.end = Some(Err(Failure::Behind))
                }
                Unable::Expired => self.end = Some(Err(Failure::Expired(*frontier))),
                Unable::NotHere | Unable::TooLarge => self.end = Some(Err(Failure::Missing)),
            },
            _ => {}
        }
        None
    }

    pub fn lost(&mut self, peer: Peer) {
        if peer == self.store {
            self.end.get_or_insert(Err(Failure::Silent));
        }
    }

    pub fn poll(&mut self, io: &mut dyn Io) -> Moment {
        if self.end.is_none() && io.now() >= self.due {
            if self.asked {
                self.end = Some(Err(Failure::Silent));
            } else {
                io.send(self.store, self.begin.clone().into());
                (self.asked, self.due) = (true, io.now() + SILENCE);
            }
        }
        if self.end.is_some() { Moment::NEVER } else { self.due }
    }
}
