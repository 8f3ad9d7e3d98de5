//! A node is a process with a thread and a port for each of its roles.
//!
//! It lives only as long as all of them do. A role that halts or panics takes the rest with it, so
//! the cluster has one kind of failure to deal with, and the log's last line says why.

mod enrol;
mod executor;
mod huge_pages;

use std::fs::File;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::os::fd::{AsFd, AsRawFd};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use follow::Identity;
use net::{Driver, Listener};
use wire::Address;
use wire::map::{Node, Role};

pub use executor::Executor;

use crate::cluster::Cluster;
use crate::watch;

/// How long the roles on a read's path nap between turns when they are woken often. It buys an eighth
/// of the cluster's CPU at middling load, for a few milliseconds.
const PACE: Duration = Duration::from_millis(1);
const LONGEST_GATEWAY_PACE: Duration = Duration::from_micros(1500);

pub struct Config {
    pub node: Node,
    /// Listen on every address of the machine, not only the one that other nodes are told.
    pub listen_everywhere: bool,
    /// Replaces the roles' own paces: see [`Driver::pace`].
    pub pace: Option<Duration>,
    /// For metrics, health checks and the console.
    pub watch: Address,
    /// For a gateway.
    pub http: Option<(Address, Option<net::tls::Acceptor>)>,
    /// For an agent.
    pub executors: control::AgentConfig,
}

pub fn role_name(role: Role) -> &'static str {
    match role {
        Role::Gateway => "gateway",
        Role::Relay => "relay",
        Role::Ledger => "ledger",
        Role::Store => "store",
        Role::Controller => "controller",
        Role::Agent => "agent",
        Role::Cache => "cache",
    }
}

/// Fails if any of a node's data is in a format that this build cannot read. It writes nothing.
pub fn check_formats(node: &Node) -> std::io::Result<()> {
    data_folders(node).try_for_each(|(folder, format)| format.check(&folder))
}

/// Returns the folders in which a node's roles keep data, and the format of each.
fn data_folders(node: &Node) -> impl Iterator<Item = (PathBuf, medium::Format)> {
    node.roles.keys().filter_map(|&role| {
        let format = match role {
            Role::Ledger => ledger::folder_format(),
            Role::Store => medium::Format::new(store::FOLDER_FORMAT),
            _ => return None,
        };
        Some((Path::new(&node.dir).join(role_name(role)), format))
    })
}

pub fn cores() -> u32 {
    std::thread::available_parallelism().map_or(1, |count| count.get() as u32)
}

/// Returns only with the reason that the node cannot go on.
pub fn serve(cluster: &Cluster, mut config: Config) -> Result<()> {
    prepare_process(16_384);
    // SAFETY: there is no other thread yet. This is how executors find the cluster's credentials.
    unsafe { std::env::set_var("HENCE_DIR", &cluster.dir) };
    if config.node.roles.contains_key(&Role::Agent) && !config.node.roles.contains_key(&Role::Store) {
        // For its executors, whose allocator takes a huge page before they can say no.
        huge_pages::allow(false);
    }
    huge_pages::use_for_code();
    let _folder = lock_folder(Path::new(&config.node.dir))?;
    check_formats(&config.node)?;
    for (folder, format) in data_folders(&config.node) {
        medium::wait_for_room(|| format.claim(&folder))?;
    }
    let locally = |address: Address| {
        let everywhere = if address.is_ipv4() { [0u8; 4].into() } else { [0u8; 16].into() };
        if config.listen_everywhere { Address::new(everywhere, address.port()) } else { address }
    };
    let advise = |error| anyhow!("{error:#}; free the port, or choose another --port");
    let listen = |address, how| bind(locally(address), how).map_err(advise);
    let mut http = match config.http.take() {
        Some((address, https)) => Some((listen(address, Listener::bind_public)?, https)),
        None => None,
    };
    let mut drivers = Vec::new();
    for (&role, &address) in &config.node.roles {
        drivers.push((role, Driver::new(Some(listen(address, Listener::bind)?), cluster.tls.clone())?));
    }
    let vitals = watch::Vitals(drivers.iter().map(|(role, driver)| (*role, driver.counters())).collect());
    watch::serve(
        bind(locally(config.watch), TcpListener::bind).map_err(advise)?,
        vitals,
        cluster.dir.clone(),
    )?;

    let identity = enrol::enrol(cluster, &config.node)?;
    tracing::info!(
        "{} is node {}, in zone {}: {:?}",
        config.node.name,
        identity.node,
        config.node.zone,
        config.node.roles
    );

    let regions = cache::Regions::default();
    let (ended, first_to_end) = mpsc::channel();
    for (role, mut driver) in drivers {
        let is_on_reads_path = matches!(role, Role::Gateway | Role::Cache | Role::Relay | Role::Store);
        driver.pace(config.pace.unwrap_or(if is_on_reads_path { PACE } else { Duration::ZERO }));
        if role == Role::Gateway && config.pace.is_none() {
            driver.pace_up_to(LONGEST_GATEWAY_PACE);
        }
        let identity = identity.clone();
        let dir = Path::new(&config.node.dir).join(role_name(role));
        let run: Run = match role {
            Role::Gateway => {
                gateway(driver, identity, http.take().expect("a gateway has an address for HTTP"))
            }
            Role::Relay => relay(driver, identity),
            Role::Cache => cache_server(driver, identity, regions.clone()),
            Role::Ledger => ledger(driver, identity, dir),
            Role::Store => store(driver, identity, dir),
            Role::Controller => controller(driver, identity, cluster.registry()?),
            Role::Agent => agent(driver, identity, config.executors.clone(), regions.clone()),
        };
        let (name, ended) = (role_name(role), ended.clone());
        let thread = std::thread::Builder::new().name(name.into());
        thread.spawn(move || ended.send(run().with_context(|| format!("the {name} stopped"))))?;
    }
    first_to_end.recv()?
}

/// Makes a role's machine on the thread that then runs it, so that a slow disk delays no other.
type Run = Box<dyn FnOnce() -> Result<()> + Send>;

fn gateway(
    mut driver: Driver,
    identity: Identity,
    (http, https): (Listener, Option<net::tls::Acceptor>),
) -> Run {
    Box::new(move || {
        let mut gateway = gateway::Gateway::new(identity);
        if let Some(export) = watch::traces::exporter() {
            gateway.trace_to(export);
        }
        let mut server = gateway::Server::new(gateway, http, https, driver.poller())?;
        let mut processors = control::Processors::default();
        server.report_load(move || processors.busy());
        Ok(driver.run_host(&mut server)?)
    })
}

fn relay(mut driver: Driver, identity: Identity) -> Run {
    Box::new(move || Ok(driver.run(&mut relay::Relay::new(identity, crate::random_seed()))?))
}

fn cache_server(mut driver: Driver, identity: Identity, regions: cache::Regions) -> Run {
    Box::new(move || Ok(driver.run(&mut cache_server::CacheServer::new(identity, regions))?))
}

fn ledger(mut driver: Driver, identity: Identity, dir: PathBuf) -> Run {
    Box::new(move || {
        let disk = ledger::FolderDisk::open(dir)?;
        Ok(driver.run(&mut ledger::LedgerNode::new(identity, disk, ledger::Tuning::default()))?)
    })
}

fn store(mut driver: Driver, identity: Identity, dir: PathBuf) -> Run {
    let waker = driver.waker();
    Box::new(move || Ok(driver.run(&mut store::Store::on_disk(identity, dir, move || waker.wake()))?))
}

fn controller(mut driver: Driver, identity: Identity, registry: Box<dyn registry::Backend>) -> Run {
    let waker = driver.waker();
    Box::new(move || {
        let registry = registry::Threaded::spawn(registry, move || waker.wake());
        Ok(driver.run(&mut control::Controller::new(identity, Box::new(registry)))?)
    })
}

fn agent(
    mut driver: Driver,
    identity: Identity,
    config: control::AgentConfig,
    regions: cache::Regions,
) -> Run {
    let waker = driver.waker();
    let hand_over_region: control::Equip = Box::new(move |app, socket| {
        let region = regions.open(app, crate::random_seed)?;
        region.send(socket.as_fd())?;
        Ok(Box::new(region))
    });
    Box::new(move || {
        let processes =
            control::Processes::spawn(std::env::current_exe()?, hand_over_region, move || waker.wake())?;
        Ok(driver.run(&mut control::Agent::new(identity, config, Box::new(processes)))?)
    })
}

/// A process that has just been killed can hold its ports for a moment longer.
pub fn bind<L>(address: Address, how: fn(Address) -> std::io::Result<L>) -> Result<L> {
    for _ in 0..20 {
        match how(address) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => {
                std::thread::sleep(Duration::from_millis(25))
            }
            other => return other.with_context(|| format!("cannot listen on {address}")),
        }
    }
    Err(anyhow!("port {} is in use", address.port()))
}

fn lock_folder(dir: &Path) -> Result<File> {
    let folder = medium::wait_for_room(|| std::fs::create_dir_all(dir)).and_then(|()| File::open(dir));
    let folder = folder.with_context(|| format!("cannot use the folder {}", dir.display()))?;
    crate::terminal::wait("Locking the node's folder", Duration::from_secs(5), || {
        Ok(folder.try_lock().err().map(|_| format!("another node is using {}", dir.display())))
    })?;
    Ok(folder)
}

/// To be called before there is a second thread.
fn prepare_process(descriptors: libc::c_int) {
    let log =
        tracing_subscriber::fmt().with_writer(std::io::stderr).with_target(false).with_thread_names(true);
    // The log may be on a full disk, and complaining of that to the same log would panic.
    log.log_internal_errors(false).init();
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));

    // The first process of a container gets no default handlers.
    extern "C" fn leave(_: libc::c_int) {
        // SAFETY: `_exit` may be called from a handler.
        unsafe { libc::_exit(0) }
    }
    // Once threads share the table of descriptors, each doubling of it stalls the caller for a
    // grace period of the kernel's, in the middle of accepting connections. Now it is free.
    let highest = descriptors.min(net::raise_file_limit().try_into().unwrap_or(descriptors)) - 1;
    // SAFETY: the descriptor that is closed is the one just made, and the handler only exits.
    unsafe {
        libc::close(libc::fcntl(std::io::stderr().as_raw_fd(), libc::F_DUPFD, highest));
        for signal in [libc::SIGTERM, libc::SIGINT] {
            libc::signal(signal, leave as *const () as libc::sighandler_t);
        }
    }
}
