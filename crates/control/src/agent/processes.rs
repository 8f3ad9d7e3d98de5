//! Executors as child processes, watched by one thread.
//!
//! A child's standard input and output are one socket, so it costs one descriptor. It begins as a **spare**, which
//! belongs to no app, and is sent its equipment and then a line with its app and two addresses. One spare is kept waiting, as
//! starting a process takes longer than all the rest of an app's first answer. A child prints
//! `ready` once it listens, and log lines after that. A line of input tells it to drain. So does
//! the end of its input, since its cache has died with its agent.
//! The end of its output tells the agent at once that it has died.

use std::any::Any;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender, TryRecvError};
use std::time::{Duration, Instant};

use hence_lattice::Text;
use hence_wire::Table;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};

use super::{Launch, Launched, Launcher, Processors, shares};

const ORDERS: Token = Token(usize::MAX);
const QUEUED_EVENTS: usize = 4096;
const MAX_LINE_BYTES: usize = 64 << 10;
/// After the last start, so that the next spare takes no core from an executor that is loading its app.
const SPARE_AFTER: Duration = Duration::from_millis(50);
/// A spare's last argument is this long, so that it has room to show its app in `ps`.
const TITLE_BYTES: usize = 256;

/// Sends a new executor of an app what it needs besides its addresses, on the socket that is its
/// standard input. What this returns is kept for as long as that executor lives.
pub type Equip = Box<dyn Fn(&str, &UnixStream) -> io::Result<Box<dyn Any + Send>> + Send>;

enum Order {
    Start(Launch),
    Drain,
    Kill,
}

pub struct Processes {
    orders: Sender<(u64, Order)>,
    waker: Waker,
    events: Receiver<Launched>,
    cpu_clocks: Table<u64, libc::clockid_t>,
    processors: Processors,
}

impl Processes {
    /// Executors are run as `program spare PADDING`, with this
    /// process's name, environment and standard error. `wake` gives the agent a turn.
    pub fn spawn(program: PathBuf, equip: Equip, wake: impl Fn() + Send + 'static) -> io::Result<Processes> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), ORDERS)?;
        let ((orders, inbox), (outbox, events)) = (mpsc::channel(), mpsc::sync_channel(QUEUED_EVENTS));
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let (children, spare, wake) = (Table::default(), Spare::due(), Box::new(wake));
        let watcher = Watcher { program, equip, cores, poll, children, spare, outbox, wake };
        std::thread::Builder::new().name("launcher".into()).spawn(move || watcher.run(&inbox))?;
        Ok(Processes {
            orders,
            waker,
            events,
            cpu_clocks: Table::default(),
            processors: Processors::default(),
        })
    }

    fn order(&self, id: u64, order: Order) {
        self.orders.send((id, order)).expect("the watcher runs until its orders end");
        self.waker.wake().expect("an eventfd takes every write");
    }
}

impl Launcher for Processes {
    fn start(&mut self, id: u64, launch: Launch) {
        self.order(id, Order::Start(launch));
    }

    fn drain(&mut self, id: u64) {
        self.order(id, Order::Drain);
    }

    fn kill(&mut self, id: u64) {
        self.order(id, Order::Kill);
    }

    fn cpu(&mut self, id: u64) -> Duration {
        self.cpu_clocks.get(&id).map_or(Duration::ZERO, |&clock| cpu_time(clock))
    }

    fn own_cpu(&mut self) -> Duration {
        cpu_time(libc::CLOCK_PROCESS_CPUTIME_ID)
    }

    fn machine_busy(&mut self) -> f32 {
        self.processors.busy()
    }

    fn next(&mut self) -> Option<Launched> {
        let event = self.events.try_recv().ok()?;
        match event {
            Launched::Ready { id, pid } => {
                let mut clock = 0;
                // SAFETY: it writes only to `clock`.
                if unsafe { libc::clock_getcpuclockid(pid as libc::pid_t, &mut clock) } == 0 {
                    self.cpu_clocks.insert(id, clock);
                }
            }
            Launched::Exited { id } => drop(self.cpu_clocks.remove(&id)),
            Launched::Printed { .. } => {}
        }
        Some(event)
    }
}

fn cpu_time(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only to `time`, and leaves that alone if the process is gone.
    unsafe { libc::clock_gettime(clock, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

struct Watched {
    child: Child,
    app: Text,
    niceness: i32,
    socket: UnixStream,
    ready: bool,
    unfinished_line: Vec<u8>,
    _equipment: Box<dyn Any + Send>,
}

enum Spare {
    Due(Instant),
    Waiting(Child, UnixStream),
    /// It could not be started. The next executor's start will say why.
    Lacking,
}

impl Spare {
    #[expect(clippy::disallowed_methods, reason = "only real processes have spares")]
    fn due() -> Spare {
        Spare::Due(Instant::now() + SPARE_AFTER)
    }

    /// One that has died or been stopped is of no use.
    fn into_process(self) -> Option<(Child, UnixStream)> {
        let Spare::Waiting(mut child, socket) = self else { return None };
        let changes = libc::WEXITED | libc::WSTOPPED | libc::WNOHANG | libc::WNOWAIT;
        // SAFETY: the structure is plain data, and is all that `waitid` writes to.
        let is_waiting = unsafe {
            let mut change = std::mem::zeroed();
            libc::waitid(libc::P_PID, child.id(), &raw mut change, changes) == 0 && change.si_pid() == 0
        };
        if !is_waiting {
            _ = child.kill().and_then(|()| child.wait());
        }
        is_waiting.then_some((child, socket))
    }
}

struct Watcher {
    program: PathBuf,
    equip: Equip,
    cores: usize,
    poll: Poll,
    children: Table<u64, Watched>,
    spare: Spare,
    outbox: SyncSender<Launched>,
    wake: Box<dyn Fn() + Send>,
}

impl Watcher {
    fn run(mut self, orders: &Receiver<(u64, Order)>) {
        let mut events = Events::with_capacity(256);
        loop {
            // One order at a time, so that a death is not kept waiting behind many starts.
            let wait = match orders.try_recv() {
                Ok((id, order)) => {
                    self.obey(id, order);
                    Some(Duration::ZERO)
                }
                Err(TryRecvError::Empty) => self.tend_spare(),
                Err(TryRecvError::Disconnected) => return,
            };
            match self.poll.poll(&mut events, wait) {
                Ok(()) => events.iter().for_each(|event| self.read(event.token().0 as u64)),
                Err(error) => assert_eq!(error.kind(), ErrorKind::Interrupted),
            }
        }
    }

    fn obey(&mut self, id: u64, order: Order) {
        // Draining or killing fails only if the child has died, which its socket will show.
        match (order, self.children.get_mut(&id)) {
            (Order::Start(launch), _) => {
                if let Err(error) = self.start(id, &launch) {
                    tracing::warn!("cannot start {}: {error}", self.program.display());
                    self.report(Launched::Exited { id });
                }
            }
            (Order::Drain, Some(watched)) => drop(watched.socket.write(b"drain\n")),
            (Order::Kill, Some(watched)) => drop(watched.child.kill()),
            (_, None) => {}
        }
    }

    /// Starts one if that is due, or else says how long it is until then.
    #[expect(clippy::disallowed_methods, reason = "only real processes have spares")]
    fn tend_spare(&mut self) -> Option<Duration> {
        let Spare::Due(at) = self.spare else { return None };
        let left = at.checked_duration_since(Instant::now());
        if left.is_none() {
            self.spare =
                self.new_process().map_or(Spare::Lacking, |(child, socket)| Spare::Waiting(child, socket));
        }
        left
    }

    fn new_process(&self) -> io::Result<(Child, UnixStream)> {
        let (socket, childs_end) = UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        let child = Command::new(&self.program)
            .arg0(std::env::args_os().next().unwrap_or_default())
            .args(["spare", &" ".repeat(TITLE_BYTES)])
            .stdin(OwnedFd::from(childs_end.try_clone()?))
            .stdout(OwnedFd::from(childs_end))
            .spawn()?;
        Ok((child, socket))
    }

    fn start(&mut self, id: u64, launch: &Launch) -> io::Result<()> {
        let spare = std::mem::replace(&mut self.spare, Spare::due()).into_process();
        let (mut child, mut socket) = spare.map_or_else(|| self.new_process(), Ok)?;
        let equipped = (self.equip)(&launch.app, &socket).and_then(|equipment| {
            socket.write_all(
                format!("{} {} {}\n", launch.app, launch.listen, launch.cache_server).as_bytes(),
            )?;
            let source = &mut SourceFd(&socket.as_raw_fd());
            self.poll.registry().register(source, Token(id as usize), Interest::READABLE).map(|()| equipment)
        });
        let _equipment = equipped.inspect_err(|_| _ = child.kill().and_then(|()| child.wait()))?;
        let (app, unfinished_line) = (launch.app.clone(), Vec::new());
        self.children.insert(
            id,
            Watched { child, app, niceness: 0, socket, ready: false, unfinished_line, _equipment },
        );
        self.share_out(&launch.app);
        Ok(())
    }

    fn share_out(&mut self, app: &str) {
        let supervisor: Vec<_> = self.children.values_mut().filter(|watched| watched.app == app).collect();
        let niceness = shares::niceness(supervisor.len(), self.cores);
        for watched in supervisor.into_iter().filter(|watched| watched.niceness != niceness) {
            shares::set_niceness(watched.child.id(), niceness);
            watched.niceness = niceness;
        }
    }

    /// Reads once, so that a child that prints without end cannot hold the thread.
    fn read(&mut self, id: u64) {
        let Some(mut watched) = self.children.remove(&id) else { return };
        let mut buffer = [0; 16 << 10];
        let length = match watched.socket.read(&mut buffer) {
            Ok(length) if length > 0 => length,
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => 0,
            _ => {
                let status = watched.child.kill().and_then(|()| watched.child.wait());
                let status = status.map_or_else(|error| error.to_string(), |status| status.to_string());
                tracing::info!("the executor with pid {} has ended: {status}", watched.child.id());
                self.report(Launched::Exited { id });
                return self.share_out(&watched.app);
            }
        };
        for piece in buffer[..length].split_inclusive(|&byte| byte == b'\n') {
            if watched.unfinished_line.len() < MAX_LINE_BYTES {
                watched.unfinished_line.extend_from_slice(piece);
            }
            if piece.ends_with(b"\n") {
                let line = std::mem::take(&mut watched.unfinished_line);
                let line = String::from_utf8_lossy(line.trim_ascii_end()).into_owned();
                if !watched.ready && line == "ready" {
                    watched.ready = true;
                    self.report(Launched::Ready { id, pid: watched.child.id() });
                } else if self.outbox.try_send(Launched::Printed { id, line }).is_ok() {
                    (self.wake)();
                }
            }
        }
        let source = &mut SourceFd(&watched.socket.as_raw_fd());
        let rearmed = self.poll.registry().reregister(source, Token(id as usize), Interest::READABLE);
        rearmed.expect("the socket is registered");
        self.children.insert(id, watched);
    }

    /// Unlike a log line, this is never dropped while the agent lives.
    fn report(&self, event: Launched) {
        if self.outbox.send(event).is_ok() {
            (self.wake)();
        }
    }
}
