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
        let (there, back) = (Queue::read_by(&other.waker), Queue::read_by(&self.waker));
        lock(&other.waiting).push(Channel::new(back.clone(), there.clone()));
        Some(Channel::new(there, back))
    }
}

/// One direction of a channel.
struct Queue {
    reader: Waker,
    messages: Vec<Message>,
    bytes: usize,
    /// The sender has more, and is to be woken when these have been taken.
    has_backlog: bool,
    is_closed: bool,
}

impl Queue {
    fn read_by(reader: &Waker) -> Arc<Mutex<Queue>> {
        let (reader, messages) = (reader.clone(), Vec::new());
        Arc::new(Mutex::new(Queue { reader, messages, bytes: 0, has_backlog: false, is_closed: false }))
    }
}

/// One end of a connection within a process.
pub(crate) struct Channel {
    to_peer: Arc<Mutex<Queue>>,
    from_peer: Arc<Mutex<Queue>>,
    /// Each has the size that it would have in a frame.
    outgoing: VecDeque<(Message, usize)>,
    backlog: usize,
}

impl Channel {
    fn new(to_peer: Arc<Mutex<Queue>>, from_peer: Arc<Mutex<Queue>>) -> Channel {
        Channel { to_peer, from_peer, outgoing: VecDeque::new(), backlog: 0 }
    }

    /// Gives this end to another thread, which is woken to look at it.
    pub fn move_to(&self, waker: &Waker) {
        lock(&self.from_peer).reader = waker.clone();
        waker.wake();
    }

    fn wake_peer(&self) {
        let peer = lock(&self.to_peer).reader.clone();
        peer.wake();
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
            self.wake_peer();
        }
    }

    /// Takes the messages that have come. If they are the last, it also returns `UnexpectedEof`.
    pub fn read(&mut self, messages: &mut Vec<Message>) -> io::Result<usize> {
        let mut queue = lock(&self.from_peer);
        messages.append(&mut queue.messages);
        let (bytes, has_backlog) = (std::mem::take(&mut queue.bytes), std::mem::take(&mut queue.has_backlog));
        let result = if queue.is_closed { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(bytes) };
        drop(queue);
        if has_backlog {
            self.wake_peer();
        }
        result
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        lock(&self.to_peer).is_closed = true;
        self.wake_peer();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the lock")
}
