//! Executors as threads of their serving node, to be measured against processes.
//!
//! `HENCE_EXECUTORS=threads` gives each a thread. With `inline`, the machine's first executor shares the
//! gateway's thread instead. Whatever kills one of them kills the node, so a supervisor starts that again.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use cache::Regions;
use control::{Launch, Launched, Launcher};
use net::{Driver, Listener, Waker};
use wire::{Address, Io, Machine, Message, Moment, Peer, Table};

pub fn mode() -> Option<String> {
    std::env::var("HENCE_EXECUTORS").ok().filter(|mode| mode != "processes")
}

/// Returns in a child, of which there is a new one whenever the last has died. There must be one thread.
pub fn supervise() {
    // SAFETY: with one thread, a child may go on as its parent would have.
    unsafe {
        while let child @ 1.. = libc::fork() {
            libc::waitpid(child, std::ptr::null_mut(), 0);
        }
        libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
    }
}

fn executor(launch: &Launch, regions: &Regions) -> executor::Executor {
    executor::Executor::new(executor::Config {
        app: launch.app.clone(),
        address: launch.listen,
        region: regions.open(&launch.app, crate::random_seed).expect("there is memory"),
        cache_server: launch.cache_server,
        seed: crate::random(),
        limits: runtime::Limits::default(),
        slow_lane: None,
        log: Box::new(|function, level, line| tracing::info!("{level} {function}: {line}")),
    })
}

/// A place for an executor, on whichever thread.
#[derive(Clone)]
pub struct Place {
    pub address: Address,
    pub waker: Waker,
    launch: Arc<Mutex<Option<Launch>>>,
    is_dismissed: Arc<AtomicBool>,
}

pub struct Tenant {
    place: Place,
    regions: Regions,
    executor: Option<executor::Executor>,
    has_own_thread: bool,
}

impl Place {
    pub fn add(driver: &mut Driver, address: Address) -> std::io::Result<Place> {
        let endpoint = driver.add(Some(Listener::bind(address)?), None)?;
        endpoint.link_within_process(address);
        Ok(Place { address, waker: endpoint.waker(), launch: Arc::default(), is_dismissed: Arc::default() })
    }

    pub fn tenant(self, regions: Regions, has_own_thread: bool) -> Tenant {
        Tenant { place: self, regions, executor: None, has_own_thread }
    }
}

impl Tenant {
    fn executor(&mut self) -> Option<&mut executor::Executor> {
        if self.executor.is_none() {
            self.executor = Some(executor(&self.place.launch.lock().unwrap().take()?, &self.regions));
        }
        self.executor.as_mut()
    }
}

impl Machine for Tenant {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match self.executor() {
            Some(executor) => executor.receive(from, message, io),
            None => io.close(from),
        }
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.executor.iter_mut().for_each(|executor| executor.lost(peer, io));
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let Some(executor) = &mut self.executor else { return Moment::NEVER };
        let next = executor.poll(io);
        if self.place.is_dismissed.load(Ordering::Relaxed) {
            executor.drain();
            if executor.is_idle() && self.has_own_thread {
                self.place.waker.stop();
            }
        }
        next
    }
}

pub struct Threads {
    regions: Regions,
    inline: Option<Place>,
    places: Table<u64, Place>,
    events: (mpsc::Sender<Launched>, mpsc::Receiver<Launched>),
    agent: Waker,
    processors: control::Processors,
}

impl Threads {
    pub fn new(regions: Regions, inline: Option<Place>, agent: Waker) -> Threads {
        let (places, processors) = Default::default();
        Threads { regions, inline, places, events: mpsc::channel(), agent, processors }
    }

    fn spawn(&self, id: u64, address: Address) -> std::io::Result<Place> {
        let mut driver = Driver::coalescing(Duration::ZERO)?;
        let place = Place::add(&mut driver, address)?;
        let (its_place, regions) = (place.clone(), self.regions.clone());
        let (events, agent) = (self.events.0.clone(), self.agent.clone());
        std::thread::Builder::new().name("executor".into()).stack_size(8 << 20).spawn(move || {
            _ = driver.run(&mut its_place.tenant(regions, true));
            drop(driver);
            _ = events.send(Launched::Exited { id });
            agent.wake();
        })?;
        Ok(place)
    }
}

impl Launcher for Threads {
    fn start(&mut self, id: u64, launch: Launch) {
        let inline = self.inline.take_if(|place| place.address == launch.listen);
        let event = match inline.map_or_else(|| self.spawn(id, launch.listen), Ok) {
            Ok(place) => {
                *place.launch.lock().unwrap() = Some(launch);
                self.places.insert(id, place);
                Launched::Ready { id, pid: std::process::id() }
            }
            Err(_) => Launched::Exited { id },
        };
        _ = self.events.0.send(event);
        self.agent.wake();
    }

    fn drain(&mut self, id: u64) {
        if let Some(place) = self.places.remove(&id) {
            place.is_dismissed.store(true, Ordering::Relaxed);
            place.waker.wake();
        }
    }

    /// A thread cannot be killed.
    fn kill(&mut self, id: u64) {
        self.drain(id);
    }

    fn cpu(&mut self, _: u64) -> Duration {
        Duration::ZERO
    }

    fn machine_busy(&mut self) -> f32 {
        self.processors.busy()
    }

    fn next(&mut self) -> Option<Launched> {
        self.events.1.try_recv().ok()
    }
}
