//! The executor's connection to its machine's cache server.
//!
//! A cache whose server has died or frozen stays true, but its frontier stands still and nobody answers
//! its misses. The executor then refuses work, which goes to other machines.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::Text;
use hence_wire::map::{CodeId, Manifest};
use hence_wire::message::miss::Miss;
use hence_wire::message::watch::Directory;
use hence_wire::{Address, Io, Moment, Peer, Settings};

use crate::lag::Lag;

/// An idle executor hangs up after this long, so that the server knows when the cache is not in use.
const LINGER: Duration = Duration::from_secs(2);

/// All that lasts only as long as one connection.
#[derive(Default)]
struct Connection {
    is_ready: bool,
    declared: Vec<CodeId>,
    /// The frontier that the server is to report.
    awaited: Option<Time>,
    /// When the server last said anything, or had nothing to answer.
    heard: Moment,
    /// When it was asked to show that it is alive, if it has said nothing since.
    probed: Option<Moment>,
    /// The last sweep, and how many bytes it left unsent, if any.
    unsent: Option<(Moment, usize)>,
}

pub struct CacheLink {
    address: Address,
    server: Peer,
    app: Text,
    secret: u64,
    connection: Option<Connection>,
    /// It outlasts the connection, since commits need only this.
    directory: Option<Arc<Directory>>,
    pub settings: Settings,
    pub lag: Lag,
    last_busy: Moment,
}

impl CacheLink {
    pub fn new(server: Address, app: Text, secret: u64) -> CacheLink {
        CacheLink {
            address: server,
            server: Peer::At(server),
            app,
            secret,
            connection: None,
            directory: None,
            settings: Settings::default(),
            lag: Lag::default(),
            last_busy: Moment(0),
        }
    }

    pub fn address(&self) -> Address {
        self.address
    }

    pub fn is_with(&self, peer: Peer) -> bool {
        peer == self.server
    }

    pub fn directory(&self) -> Option<&Arc<Directory>> {
        self.directory.as_ref()
    }

    fn connect(&mut self, io: &mut dyn Io) -> &mut Connection {
        self.connection.get_or_insert_with(|| {
            io.send(self.server, Miss::Attach { app: self.app.clone(), secret: self.secret }.into());
            Connection { heard: io.now(), ..Connection::default() }
        })
    }

    /// The directory, once the server has said that it feeds this executor's cache.
    pub fn ready(&mut self, io: &mut dyn Io) -> Option<Arc<Directory>> {
        self.connect(io).is_ready.then(|| self.directory.clone())?
    }

    /// Sends a read of families that this version of the code declares.
    pub fn read(&mut self, read: Miss, code: CodeId, manifest: &Manifest, io: &mut dyn Io) {
        let (server, declared) = (self.server, &mut self.connect(io).declared);
        if !declared.contains(&code) {
            declared.push(code);
            let families = manifest.families.iter().map(|(name, family)| (name.clone(), family.kind));
            io.send(server, Miss::Declare(families.collect(), manifest.namespace.clone()).into());
        }
        io.send(server, read.into());
    }

    /// Has the server say when the frontier reaches a snapshot.
    pub fn await_frontier(&mut self, snapshot: Time, io: &mut dyn Io) {
        let (server, awaited) = (self.server, &mut self.connect(io).awaited);
        if awaited.is_none_or(|awaited| snapshot < awaited) {
            *awaited = Some(snapshot);
            io.send(server, Miss::Await(snapshot).into());
        }
    }

    pub fn hear(&mut self, message: &Miss, now: Moment) {
        let Some(connection) = &mut self.connection else { return };
        (connection.heard, connection.probed) = (now, None);
        match message {
            Miss::Ready(directory) => {
                connection.is_ready = true;
                self.settings = directory.settings.clone();
                self.directory = Some(directory.clone());
            }
            Miss::Reached => connection.awaited = None,
            _ => {}
        }
    }

    pub fn lost(&mut self) {
        self.connection = None;
    }

    /// Asks a server that owes an answer, and has been quiet, to show that it is alive.
    pub fn sweep(&mut self, has_reads: bool, io: &mut dyn Io) {
        let (Some(connection), now) = (&mut self.connection, io.now()) else { return };
        // A probe may be behind a large read. A server that is taking that is alive, and nothing leaves during a long step.
        if let (Some(probed), Some((then, bytes))) = (&mut connection.probed, connection.unsent) {
            let excused = now.since(then).saturating_sub(self.settings.tick);
            *probed = if io.backlog(self.server) < bytes { now } else { *probed + excused };
        }
        if !has_reads && connection.is_ready && connection.awaited.is_none() {
            connection.heard = now;
        } else if connection.probed.is_none() && now.since(connection.heard) > self.settings.tick * 3 {
            connection.probed = Some(now);
            io.send(self.server, Miss::Await(Time::ZERO).into());
        }
        connection.unsent = Some((now, io.backlog(self.server))).filter(|&(_, bytes)| bytes > 0);
    }

    /// Whether the server seems to be frozen.
    pub fn is_silent(&self, now: Moment) -> bool {
        let probed = self.connection.as_ref().and_then(|connection| connection.probed);
        probed.is_some_and(|probed| now.since(probed) > self.settings.suspect_after / 2)
    }

    /// Hangs up once the executor has been idle for long enough. Returns when that will be, or
    /// [`Moment::NEVER`] if there is no connection.
    pub fn rest(&mut self, is_idle: bool, io: &mut dyn Io) -> Moment {
        if !is_idle {
            self.last_busy = io.now();
        } else if io.now() >= self.last_busy + LINGER && self.connection.take().is_some() {
            io.close(self.server);
        }
        self.connection.as_ref().map_or(Moment::NEVER, |_| self.last_busy + LINGER)
    }
}
