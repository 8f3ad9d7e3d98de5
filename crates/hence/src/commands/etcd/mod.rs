//! Runs a member of etcd, which votes only once it is admitted.
//!
//! Raft assumes that a member's disk has all that the member ever acknowledged. An empty disk or an old image has not, and
//! with members that are behind it would make a majority, which takes the map back in time. So etcd is not started at once.
//! This process holds the member's port for peers, answers there for it, and waits: as a [`newcomer`] if the disk is empty,
//! and otherwise as one that has [`restarted`].

mod newcomer;
mod restarted;
mod shortfall;

use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hence_registry::{EtcdConfig, Location, Member, wal};
use hence_wire::message::admin::{self, Admin, Reply};
use hence_wire::{Address, Io, Machine, Message, Moment, Peer};

use self::restarted::Admission;
pub use self::shortfall::Shortfall;
use super::machines::unbracketed;
use crate::cluster::{self, Cluster, EtcdMember};

const RETRY_AFTER: Duration = Duration::from_millis(200);
/// How long a member that was added gets to start, before the next takes it for gone.
const MAX_TURN: Duration = Duration::from_secs(30);
/// How long a new member gets to hear from a leader, and how often it may exit instead.
const FIRST_CONTACT: Duration = Duration::from_secs(15);
const MAX_FIRST_EXITS: u32 = 5;
const NO_ETCD: &str = "cannot run etcd; install it (on Debian, etcd-server)";

/// Runs this machine's member of the registry in the foreground. It needs `etcd` on the PATH
#[derive(clap::Args)]
pub struct Etcd {
    /// This machine as `hence init --registry` named it. Members talk to each other on the next port
    #[arg(long, value_name = "HOST[:PORT]")]
    address: String,
    /// The folder for its data
    #[arg(long)]
    data: PathBuf,
    /// More arguments for etcd
    #[arg(last = true)]
    more: Vec<String>,
}

impl Etcd {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let etcd = cluster
            .description
            .etcd
            .as_ref()
            .context("this cluster's registry is embedded; see `hence init`")?;
        let planned = EtcdMember::all(etcd);
        let is_this = |it: &&EtcdMember| {
            unbracketed(&self.address) == unbracketed(&it.host)
                || self.address == format!("{}:{}", it.host, it.port)
        };
        let own = planned.iter().find(is_this).with_context(|| {
            format!("{} is not one of the hosts that `hence init --registry` named", self.address)
        })?;
        let identity = self.identity(cluster, etcd, &planned, own)?;
        Err(self.command(cluster, own, &identity, own.port)?.exec()).context(NO_ETCD)
    }

    /// Returns the arguments that say which member etcd is, once it may vote.
    fn identity(
        &self,
        cluster: &Cluster,
        etcd: &cluster::Etcd,
        planned: &[EtcdMember],
        own: &EtcdMember,
    ) -> Result<Vec<String>> {
        let (config, mut exits) = (cluster.etcd_config(etcd), 0);
        // The others will count on this process, so first see that it can go on.
        etcd_version()?;
        loop {
            if let Some(log) = self.log()?
                && let Admission::Admitted(term) = restarted::wait(cluster, &config, planned, own, log)?
                && !newcomer::is_stranded(cluster, planned, own, log)
            {
                if let Some(term) = term {
                    wal::raise_term(files_in(&self.log_folder(), "wal")?, term)
                        .context("cannot write to etcd's log")?;
                }
                let members =
                    planned.iter().map(|it| Member { id: 0, name: it.name(), peer_url: it.peer_url() });
                return Ok(as_existing(own, &Vec::from_iter(members)));
            }
            cluster::make_private(&self.data)?;
            let identity = newcomer::wait(cluster, &config, planned, own)?;
            self.set_remains_aside()?;
            // Its restart would fail a client's request, so until then it listens for none but this process.
            let port = TcpListener::bind((own.await_own_address()?, 0))?.local_addr()?.port();
            let alone = EtcdConfig { endpoints: vec![format!("{}:{port}", own.host)], ..config.clone() };
            let is_stranded = |log| newcomer::is_stranded(cluster, planned, own, log);
            match self.start_first(self.command(cluster, own, &identity, port)?, alone, is_stranded)? {
                FirstStart::CaughtUp => return Ok(identity),
                FirstStart::Exited => exits += 1,
                FirstStart::Hung => eprintln!("etcd has no leader, so this member begins again"),
            }
            ensure!(exits < MAX_FIRST_EXITS, "etcd keeps exiting as it starts; see what it has said above");
        }
    }

    /// Rule 153. Runs a new member until it answers a read at the endpoint in `config`, or is not going to.
    fn start_first(
        &self,
        mut command: Command,
        config: EtcdConfig,
        is_stranded: impl Fn(wal::Log) -> bool,
    ) -> Result<FirstStart> {
        let (member, began) = (hence_registry::open(&Location::Etcd(config))?, Instant::now());
        // SAFETY: the closure makes one system call.
        unsafe { command.pre_exec(|| Ok(_ = libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL))) };
        let mut etcd = command.spawn().context(NO_ETCD)?;
        let outcome = loop {
            if etcd.try_wait()?.is_some() {
                break FirstStart::Exited;
            } else if member.stored_code().is_ok() {
                break FirstStart::CaughtUp;
            } else if began.elapsed() > FIRST_CONTACT
                && self.log()?.is_none_or(&is_stranded)
                && !self.is_receiving_a_snapshot()
            {
                break FirstStart::Hung;
            }
            std::thread::sleep(RETRY_AFTER / 10);
        };
        etcd.kill()?;
        etcd.wait()?;
        Ok(outcome)
    }

    fn is_receiving_a_snapshot(&self) -> bool {
        let mut files = std::fs::read_dir(self.data.join("member/snap")).into_iter().flatten().flatten();
        files.any(|file| file.file_name() != "db")
    }

    fn command(
        &self,
        cluster: &Cluster,
        own: &EtcdMember,
        identity: &[String],
        client_port: u16,
    ) -> Result<Command> {
        let (EtcdMember { host, port, scheme }, listen) = (own, own.await_own_address()?);
        self.make_folders().with_context(|| format!("cannot make {}", self.data.display()))?;
        let mut command = Command::new("etcd");
        command.arg("--data-dir").arg(&self.data).args(identity).args([
            format!("--listen-client-urls={scheme}://{}", Address::new(listen, client_port)),
            format!("--advertise-client-urls={scheme}://{host}:{port}"),
            format!("--listen-peer-urls={scheme}://{}", Address::new(listen, port + 1)),
            format!("--initial-advertise-peer-urls={}", own.peer_url()),
        ]);
        // A member that returns from a partition must not unseat the leader, and old maps are of no use.
        command.args(["--pre-vote", "--auto-compaction-mode=revision", "--auto-compaction-retention=100"]);
        // A zone may take etcd's leader and a ledger's together. The election should be over by the time
        // that the ledger needs it, and one too many costs little, as no request waits for etcd.
        command.args(["--heartbeat-interval=50", "--election-timeout=300"]);
        // Otherwise it adds no member while another is down. A newcomer checks for itself that a majority is left.
        if std::env::var_os("ETCD_STRICT_RECONFIG_CHECK").is_none() {
            command.arg("--strict-reconfig-check=false");
        }
        // Otherwise it warns, at every request, that it ignores the name in our certificate.
        command.args(["--logger=zap", "--log-level=error"]);
        if *scheme == "https" {
            let hence_registry::Tls { ca, certificate, key } = cluster.credentials().paths();
            for side in ["", "peer-"] {
                command
                    .arg(format!("--{side}client-cert-auth"))
                    .arg(format!("--{side}trusted-ca-file"))
                    .arg(&ca);
                command
                    .arg(format!("--{side}cert-file"))
                    .arg(&certificate)
                    .arg(format!("--{side}key-file"))
                    .arg(&key);
            }
            // The certificate proves membership. The address that a peer dials from adds nothing.
            let prefix = if etcd_version()? < (3, 6) { "experimental-" } else { "" };
            command.arg(format!("--{prefix}peer-skip-client-san-verification"));
        }
        command.args(&self.more);
        Ok(command)
    }

    /// etcd syncs its files, but not the names of the folders that it makes for them. It makes the log's by a rename, which it syncs.
    fn make_folders(&self) -> std::io::Result<()> {
        cluster::make_private(&self.data.join("member/snap"))?;
        cluster::gitignore::add_or_warn(&self.data, &["member", "member.*"]);
        self.log_folder().parent().map_or(Ok(()), |above| hence_disk::make_folder(above, 0o700))
    }

    fn log_folder(&self) -> PathBuf {
        let mut words = self.more.iter().flat_map(|word| word.splitn(2, '='));
        let chosen = words.find(|word| word.trim_start_matches('-') == "wal-dir").and_then(|_| words.next());
        let chosen =
            chosen.map(PathBuf::from).or_else(|| std::env::var_os("ETCD_WAL_DIR").map(PathBuf::from));
        chosen.unwrap_or_else(|| self.data.join("member/wal"))
    }

    /// `None` if the disk counts as empty: etcd would find no write-ahead log, which is what it goes by itself, or only that
    /// of a founding which was cut short. A restored member has heard from no leader either, but it has a snapshot.
    fn log(&self) -> Result<Option<wal::Log>> {
        let folder = self.log_folder();
        let log = wal::Log::read(files_in(&folder, "wal")?)
            .with_context(|| format!("cannot read {}", folder.display()))?;
        let has_snapshot = !files_in(&self.data.join("member/snap"), "snap")?.is_empty();
        Ok(log.filter(|log| has_snapshot || !log.has_only_founding))
    }

    /// What a newcomer's disk still has is the old member's, and etcd would build on it.
    fn set_remains_aside(&self) -> Result<()> {
        let suffix = crate::random_hex::<4>();
        let set_aside = |path: PathBuf| std::fs::rename(&path, path.with_extension(&suffix));
        if self.data.join("member").exists() {
            set_aside(self.data.join("member"))?;
        }
        Ok(files_in(&self.log_folder(), "wal")?.into_iter().try_for_each(set_aside)?)
    }
}

/// The major and the minor version of the `etcd` on the PATH.
fn etcd_version() -> Result<(u32, u32)> {
    let output = Command::new("etcd").arg("--version").output().context(NO_ETCD)?;
    let text = String::from_utf8_lossy(&output.stdout);
    let version = text.lines().find_map(|line| {
        let mut numbers = line.strip_prefix("etcd Version: ")?.split('.');
        Some((numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?))
    });
    version.filter(|&version| version >= (3, 4)).with_context(|| {
        let errors = String::from_utf8_lossy(&output.stderr);
        format!("it takes etcd 3.4 or later, but `etcd --version` says: {}", (text + errors).trim())
    })
}

enum FirstStart {
    CaughtUp,
    Exited,
    Hung,
}

fn files_in(folder: &Path, extension: &str) -> Result<Vec<PathBuf>> {
    match std::fs::read_dir(folder) {
        Ok(files) => {
            let paths = files.flatten().map(|file| file.path());
            Ok(paths.filter(|path| path.extension().is_some_and(|it| it == extension)).collect())
        }
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", folder.display())),
    }
}

/// The arguments with which etcd never founds anything.
fn as_existing(own: &EtcdMember, members: &[Member]) -> Vec<String> {
    let (name, mut members) = (EtcdMember::with_level(&own.name()), members.to_vec());
    members.iter_mut().filter(|it| it.peer_url == own.peer_url()).for_each(|it| it.name.clone_from(&name));
    vec![format!("--name={name}"), initial_cluster(&members), "--initial-cluster-state=existing".into()]
}

fn initial_cluster(members: &[Member]) -> String {
    let members = Vec::from_iter(members.iter().map(|member| format!("{}={}", member.name, member.peer_url)));
    format!("--initial-cluster={}", members.join(","))
}

/// Answers on the member's port for peers until `wait` returns. Holding the port also shows that the member is not running.
fn answer_while<T>(
    cluster: &Cluster,
    own: &EtcdMember,
    answer: impl FnMut(admin::Command) -> Reply + Send,
    wait: impl FnOnce() -> T,
) -> Result<T> {
    let listener =
        crate::node::bind(Address::new(own.await_own_address()?, own.port + 1), hence_net::Listener::bind)?;
    let mut driver = hence_net::Driver::new(Some(listener), cluster.membership())?;
    let waker = driver.waker();
    std::thread::scope(|scope| {
        scope.spawn(move || driver.run(&mut Answerer(answer)));
        let outcome = wait();
        waker.stop();
        Ok(outcome)
    })
}

struct Answerer<F>(F);

impl<F: FnMut(admin::Command) -> Reply> Machine for Answerer<F> {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        if let Message::Admin(Admin::Ask { id, command }) = message {
            io.send(from, Admin::Answer { id, reply: Ok(self.0(*command)) }.into());
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, _: &mut dyn Io) -> Moment {
        Moment::NEVER
    }
}
