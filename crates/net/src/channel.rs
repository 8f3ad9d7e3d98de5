//! Connections between the roles of one process, which hand each other messages as they are.
//!
//! A channel behaves as a socket does: it takes only so much that is unread, the rest is the sender's
//! backlog, and each end learns when the other is dropped.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use hence_wire::{Address, Message};

use crate::Waker;

/// A channel takes no more messages while this many bytes' worth are unread.
const WINDOW: usize = 1 << 20;

/// The roles of this process that take channels, by their addresses.
static ACCEPTORS: Mutex<BTreeMap<Address, Weak<Acceptor>>> = Mutex::new(BTreeMap::new());

/// Where new channels to one role wait for it.
pub(crate) struct Acceptor {
    waker: Waker,
    waiting: Mutex<Vec<Channel>>,
}

impl Acceptor {
    /// Takes this process's connections to `address`, until the result is dropped.
    pub fn register(address: Address, waker: Waker) -> Arc<Acceptor> {
        let acceptor = Arc::new(Acceptor { waker, waiting: Mutex::default() });
        lock(&ACCEPTORS).insert(address, Arc::downgrade(&acceptor));
        acceptor
    }

    /// Returns the channels that have been opened to this role since it last asked.
    pub fn accept(&self) -> Vec<Channel> {
        std::mem::take(&mut lock(&self.waiting))
    }

    /// Opens a channel from this role, if the address is that of a role in this process.
    pub fn dial(&self, address: Address) -> Option<Channel> {
        let other = lock(&ACCEPTORS).get(&address)?.upgrade()?;
        let (there, back) = (Arc::<Mutex<Queue>>::default(), Arc::<Mutex<Queue>>::default());
        lock(&other.waiting).push(Channel::new(back.clone(), there.clone(), self.waker.clone()));
        Some(Channel::new(there, back, other.waker.clone()))
    }
}

/// One direction of a channel.
#[derive(Default)]
struct Queue {
    messages: Vec<Message>,
    bytes: usize,
    /// The sender has more, and is to be woken when these have been taken.
    has_backlog: bool,
    is_closed: bool,
}

/// One end of a connection within a process.
pub(crate) struct Channel {
    to_peer: Arc<Mutex<Queue>>,
    from_peer: Arc<Mutex<Queue>>,
    peer: Waker,
    /// Each has the size that it would have in a frame.
    outgoing: VecDeque<(Message, usize)>,
    backlog: usize,
}

impl Channel {
    fn new(to_peer: Arc<Mutex<Queue>>, from_peer: Arc<Mutex<Queue>>, peer: Waker) -> Channel {
        Channel { to_peer, from_peer, peer, outgoing: VecDeque::new(), backlog: 0 }
    }

    /// Queues a message for the next flush, and returns its size.
    pub fn send(&mut self, message: Message) -> usize {
        let size = hence_wire::codec::size(&message);
        self.outgoing.push_back((message, size));
        self.backlog += size;
        size
    }

    pub fn backlog(&self) -> usize {
        self.backlog
    }

    /// Hands over what the window allows.
    pub fn flush(&mut self) {
        let (mut queue, before) = (lock(&self.to_peer), self.outgoing.len());
        while queue.bytes < WINDOW
            && let Some((message, size)) = self.outgoing.pop_front()
        {
            queue.messages.push(message);
            queue.bytes += size;
            self.backlog -= size;
        }
        queue.has_backlog = !self.outgoing.is_empty();
        drop(queue);
        if self.outgoing.len() < before {
            self.peer.wake();
        }
    }

    /// Takes the messages that have come. If they are the last, it also returns `UnexpectedEof`.
    pub fn read(&mut self, messages: &mut Vec<Message>) -> io::Result<usize> {
        let mut queue = lock(&self.from_peer);
        messages.append(&mut queue.messages);
        if std::mem::take(&mut queue.has_backlog) {
            self.peer.wake();
        }
        if queue.is_closed {
            Err(ErrorKind::UnexpectedEof.into())
        } else {
            Ok(std::mem::take(&mut queue.bytes))
        }
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        lock(&self.to_peer).is_closed = true;
        self.peer.wake();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the lock")
}
