//! Runs a member of etcd, and never lets an empty disk vote in the place of a lost one (rule 75).
//!
//! Left to itself, etcd takes an empty folder for a founder's unless it reaches a member that knows better. It then
//! votes under the old member's id, though it has forgotten what that one acknowledged. Two such members and one that
//! is behind are a majority, which takes the map back in time.
//!
//! So with an empty folder etcd is not started until one of two things is known:
//!
//! - **Every member's disk is empty.** Each waiting process draws a name, and tells it to the others on its port for
//!   peers. The first member founds the registry once it has all the names. The rest find their own names in its list,
//!   and so know that they are founders too. No later process can draw the same name.
//! - **A majority of the others has replaced it**, by a member with a new id, which has acknowledged nothing.
//!
//! A disk also counts as empty if its member has never had an entry from a leader. So a founding that is cut short begins again.
//!
//! Until it has caught up, a new member runs as a child of this process, which starts afresh if it exits or hangs.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hence_registry::{EtcdConfig, Location, Member, Members, wal};
use hence_wire::message::admin::{self, Admin, Reply};
use hence_wire::{Address, Io, Machine, Message, Moment, Peer};

use super::machines::{resolve, unbracketed};
use crate::cluster::{self, Cluster, ask};
use crate::terminal::print;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// How long a member that was added gets to start, before the next takes it for gone.
const LONGEST_TURN: Duration = Duration::from_secs(30);
/// How long a new member gets to hear from a leader, and how often it may exit instead.
const FIRST_CONTACT: Duration = Duration::from_secs(15);
const MAX_FIRST_EXITS: u32 = 5;
/// How long a new member may answer nothing, from being let in until its etcd has caught up and restarted.
const BETWEEN_STARTS: Duration = Duration::from_secs(4);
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
        let planned = Planned::all(etcd);
        let is_this = |it: &&Planned| {
            unbracketed(&self.address) == unbracketed(&it.host)
                || self.address == format!("{}:{}", it.host, it.port)
        };
        let own = planned.iter().find(is_this).with_context(|| {
            format!("{} is not one of the hosts that `hence init --registry` named", self.address)
        })?;
        let identity = self.identity(cluster, etcd, &planned, own)?;
        Err(self.command(cluster, own, &identity, own.port)?.exec()).context(NO_ETCD)
    }

    /// Returns the arguments that say which member etcd is, once its disk is not empty.
    fn identity(
        &self,
        cluster: &Cluster,
        etcd: &cluster::Etcd,
        planned: &[Planned],
        own: &Planned,
    ) -> Result<Vec<String>> {
        let (config, mut exits) = (cluster.etcd_config(etcd), 0);
        while self.is_empty()? {
            // The others will count on this process, so first see that it can go on.
            Command::new("etcd").arg("--version").stdout(Stdio::null()).status().context(NO_ETCD)?;
            cluster::make_private(&self.data)?;
            let founder_name = format!("{}-{}", own.name(), crate::random_hex::<8>());
            let members = Members::new(&config)?;
            let identity = Newcomer { cluster, members, planned, own, founder_name }.enter()?;
            self.set_remains_aside()?;
            // Its restart would fail a client's request, so until then it listens for none but this process.
            let port = TcpListener::bind((resolve(&own.host)?, 0))?.local_addr()?.port();
            let alone = EtcdConfig { endpoints: vec![format!("{}:{port}", own.host)], ..config.clone() };
            match self.start_first(self.command(cluster, own, &identity, port)?, alone)? {
                FirstStart::CaughtUp => return Ok(identity),
                FirstStart::Exited => exits += 1,
                FirstStart::Hung => eprintln!("etcd has heard from no leader, so this member begins again"),
            }
            ensure!(exits < MAX_FIRST_EXITS, "etcd keeps exiting as it starts; see what it has said above");
        }
        let members = planned.iter().map(|it| Member { id: 0, name: it.name(), peer_url: it.peer_url() });
        Ok(as_existing(own, &Vec::from_iter(members)))
    }

    /// Rule 153. Runs a new member until it answers a read at the endpoint in `config`, or is not going to.
    fn start_first(&self, mut command: Command, config: EtcdConfig) -> Result<FirstStart> {
        let (member, began) = (hence_registry::open(&Location::Etcd(config))?, Instant::now());
        // SAFETY: the closure makes one system call.
        unsafe { command.pre_exec(|| Ok(_ = libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL))) };
        let mut etcd = command.spawn().context(NO_ETCD)?;
        let outcome = loop {
            if etcd.try_wait()?.is_some() {
                break FirstStart::Exited;
            } else if member.stored_code().is_ok() {
                break FirstStart::CaughtUp;
            } else if began.elapsed() > FIRST_CONTACT && self.is_empty()? && !self.is_receiving_a_snapshot() {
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
        own: &Planned,
        identity: &[String],
        client_port: u16,
    ) -> Result<Command> {
        let (Planned { host, port, scheme }, listen) = (own, resolve(&own.host)?);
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
            command.arg("--experimental-peer-skip-client-san-verification");
        }
        command.args(&self.more);
        Ok(command)
    }

    fn log_folder(&self) -> PathBuf {
        let mut words = self.more.iter().flat_map(|word| word.splitn(2, '='));
        let chosen = words.find(|word| word.trim_start_matches('-') == "wal-dir").and_then(|_| words.next());
        let chosen =
            chosen.map(PathBuf::from).or_else(|| std::env::var_os("ETCD_WAL_DIR").map(PathBuf::from));
        chosen.unwrap_or_else(|| self.data.join("member/wal"))
    }

    /// Whether etcd would find no write-ahead log, which is what it goes by itself, or only that of a founding which
    /// was cut short. A restored member has heard from no leader either, but it has a snapshot.
    fn is_empty(&self) -> Result<bool> {
        match &files_in(&self.log_folder(), "wal")?[..] {
            [] => Ok(true),
            [only] if only.ends_with(wal::FIRST_FILE) => {
                let is_unused = wal::has_only_founding(only)
                    .with_context(|| format!("cannot read {}", only.display()))?;
                Ok(is_unused && files_in(&self.data.join("member/snap"), "snap")?.is_empty())
            }
            _ => Ok(false),
        }
    }

    /// What an empty disk still has is the old member's, and etcd would build on it.
    fn set_remains_aside(&self) -> std::io::Result<()> {
        for remains in [self.data.join("member"), self.log_folder().join(wal::FIRST_FILE)] {
            if remains.exists() {
                std::fs::rename(&remains, remains.with_extension(crate::random_hex::<4>()))?;
            }
        }
        Ok(())
    }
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

/// A member as `hence init` named it.
struct Planned {
    host: String,
    port: u16,
    scheme: &'static str,
}

impl Planned {
    fn all(etcd: &cluster::Etcd) -> Vec<Planned> {
        let scheme = if etcd.tls { "https" } else { "http" };
        Vec::from_iter(etcd.members.iter().map(|(host, port)| Planned {
            host: host.clone(),
            port: *port,
            scheme,
        }))
    }

    fn name(&self) -> String {
        format!("{}-{}", self.host, self.port)
    }

    fn peer_url(&self) -> String {
        format!("{}://{}:{}", self.scheme, self.host, self.port + 1)
    }

    fn peer_address(&self) -> Result<Address> {
        Ok(Address::new(resolve(&self.host)?, self.port + 1))
    }

    /// The name that it has drawn, if it is waiting with an empty disk.
    fn founder_name(&self, cluster: &Cluster) -> Option<String> {
        let mut client = cluster.connect(self.peer_address().ok()?).ok()?;
        match ask(&mut client, admin::Command::Status, ANSWER_TIMEOUT) {
            Ok(Reply::EmptyDisk { name }) => Some(name),
            _ => None,
        }
    }
}

/// The members that answer no read.
pub struct Shortfall {
    /// Each `HOST:PORT`.
    silent: String,
    /// They are a minority, and one at least is waiting with an empty disk.
    has_newcomer: bool,
    /// Besides, each of the rest runs etcd. No newcomer is let in while another member is down.
    are_running: bool,
}

impl Shortfall {
    pub fn of(cluster: &Cluster) -> Option<Shortfall> {
        let etcd = cluster.description.etcd.as_ref()?;
        let members = Members::new(&cluster.etcd_config(etcd)).ok()?;
        let all = Planned::all(etcd).into_iter().zip(members.answering());
        let silent = Vec::from_iter(all.filter(|(_, answers)| !answers).map(|(member, _)| member));
        let is_minority = 2 * silent.len() < etcd.members.len();
        let (empty, rest): (Vec<_>, Vec<_>) =
            silent.iter().partition(|it| is_minority && it.founder_name(cluster).is_some());
        (!silent.is_empty()).then(|| Shortfall {
            silent: Vec::from_iter(silent.iter().map(|it| format!("{}:{}", it.host, it.port))).join(", "),
            has_newcomer: !empty.is_empty(),
            are_running: !empty.is_empty() && rest.iter().all(|it| members.known_to(&it.peer_url()).is_ok()),
        })
    }

    /// Waits while members are being replaced. One that is down may be gone for good, so that is only a warning.
    pub fn await_repair(mut self, cluster: &Cluster) -> Result<()> {
        let (began, mut last_running) = (Instant::now(), Instant::now());
        let is_awaited = self.has_newcomer;
        if is_awaited {
            print(format!("Waiting for etcd's repair at {}", self.silent));
        }
        while is_awaited && last_running.elapsed() < BETWEEN_STARTS {
            ensure!(began.elapsed() < LONGEST_TURN, "etcd's members at {} are not yet replaced", self.silent);
            std::thread::sleep(RETRY_AFTER);
            let Some(still) = Shortfall::of(cluster) else { return Ok(()) };
            self = still;
            if self.are_running {
                last_running = Instant::now();
            }
        }
        print(format!(
            "Warning: etcd does not answer at {}; until it does, each such machine counts as lost",
            self.silent
        ));
        Ok(())
    }
}

/// This process, while its disk is empty.
struct Newcomer<'a> {
    cluster: &'a Cluster,
    members: Members,
    planned: &'a [Planned],
    own: &'a Planned,
    /// Its usual name, and a random number.
    founder_name: String,
}

impl Newcomer<'_> {
    /// Waits for as long as it takes, and returns the arguments that say which member etcd is.
    fn enter(&self) -> Result<Vec<String>> {
        // Holding the port also shows that the member which is to be replaced is not running.
        let listener = crate::node::bind(self.own.peer_address()?, hence_net::Listener::bind)?;
        let mut driver = hence_net::Driver::new(Some(listener), self.cluster.membership())?;
        let mut answerer = EmptyDisk(self.founder_name.clone());
        let waker = driver.waker();
        std::thread::scope(|scope| {
            scope.spawn(move || driver.run(&mut answerer));
            let identity = self.wait_for_a_seat();
            waker.stop();
            Ok(identity)
        })
    }

    fn wait_for_a_seat(&self) -> Vec<String> {
        let mut said = String::new();
        loop {
            let absent = match self.founders() {
                Ok(founders) => return self.as_founder(founders),
                Err(absent) if absent.is_empty() => {
                    std::thread::sleep(RETRY_AFTER);
                    continue;
                }
                Err(absent) => absent.join(", "),
            };
            let error = match self.members.replace(&self.own.peer_url(), &self.founder_name) {
                // The others have founded it since they were asked.
                Ok(members) if self.founds(&members) => return self.as_founder(members),
                Ok(members) => return self.as_replacement(self.settled(members)),
                Err(error) => error,
            };
            let waiting = if Members::lacks_some(&error) {
                "etcd adds no member until all that it lists have been up for five seconds: start any other that is \
                 down, on an empty disk if need be, or take it out with `etcdctl member remove`"
                    .into()
            } else {
                format!(
                    "waiting for most of etcd's members to let it in or, if the registry is new, for {absent} to \
                     start on an empty disk too"
                )
            };
            if waiting != said {
                eprintln!("This member's disk is empty; {waiting}");
                said = waiting;
            }
            std::thread::sleep(RETRY_AFTER);
        }
    }

    /// Returns the founders if this process is one, or else the members that have not said that their disks are empty.
    fn founders(&self) -> Result<Vec<Member>, Vec<String>> {
        let (mut founders, mut absent) = (Vec::new(), Vec::new());
        for member in self.planned {
            if let Some(name) = self.founder_name_of(member) {
                founders.push(Member { id: 0, name, peer_url: member.peer_url() });
            } else if let Some(list) =
                self.members.known_to(&member.peer_url()).ok().filter(|it| self.founds(it))
            {
                return Ok(list);
            } else {
                absent.push(format!("{}:{}", member.host, member.port));
            }
        }
        // If each made its own list, a restart between two of them would make two registries.
        let is_first = self.own.name() == self.planned[0].name();
        if absent.is_empty() && is_first { Ok(founders) } else { Err(absent) }
    }

    fn founder_name_of(&self, member: &Planned) -> Option<String> {
        if member.name() == self.own.name() {
            return Some(self.founder_name.clone());
        }
        member.founder_name(self.cluster)
    }

    /// Whether a running member's list is still that of the founders, and has this process among them.
    fn founds(&self, list: &[Member]) -> bool {
        let is_listed = |member: &Planned| list.iter().any(|it| it.name.starts_with(&(member.name() + "-")));
        list.len() == self.planned.len()
            && self.planned.iter().all(is_listed)
            && list.iter().any(|it| it.name == self.founder_name)
    }

    fn as_founder(&self, mut founders: Vec<Member>) -> Vec<String> {
        founders.sort_by(|one, other| one.name.cmp(&other.name));
        let list = initial_cluster(&founders);
        // etcd makes its ids from the token, so the members of another founding can never be taken for these.
        let token = blake3::hash(list.as_bytes());
        let name = format!("--name={}", self.founder_name);
        vec![name, list, "--initial-cluster-state=new".into(), format!("--initial-cluster-token={token}")]
    }

    /// Waits until the members that answer have one list, with this one's new id. etcd takes its id from any of them, and
    /// exits if that list is not the one that it was given, as when two members were added at once.
    ///
    /// Two such members also take turns, by their addresses. A starting etcd asks every other for its version before it answers
    /// any, and over TLS it waits without end, so two that start together never do.
    fn settled(&self, added: Vec<Member>) -> Vec<Member> {
        let ids = |list: &[Member]| BTreeSet::from_iter(list.iter().map(|member| member.id));
        let own = added.iter().find(|it| it.peer_url == self.own.peer_url()).map_or(0, |it| it.id);
        let (mut list, mut waits_since) = (added, None);
        loop {
            std::thread::sleep(RETRY_AFTER);
            let others = list.iter().filter(|it| it.id != own);
            let lists = Vec::from_iter(others.filter_map(|it| self.members.known_to(&it.peer_url).ok()));
            let Some(first) = lists.first().filter(|first| ids(first).contains(&own)) else { continue };
            let ahead = first.iter().find(|it| it.name.is_empty() && it.peer_url < self.own.peer_url());
            let has_turn = ahead.is_none_or(|ahead| {
                let since = waits_since.get_or_insert_with(|| {
                    eprintln!("The member at {} has been added too, and is to start first", ahead.peer_url);
                    Instant::now()
                });
                since.elapsed() > LONGEST_TURN
            });
            if has_turn && lists.iter().all(|it| ids(it) == ids(&list)) {
                return list;
            }
            list = first.clone();
        }
    }

    fn as_replacement(&self, mut members: Vec<Member>) -> Vec<String> {
        for (index, member) in members.iter_mut().enumerate() {
            let is_own = member.peer_url == self.own.peer_url();
            member.name = if is_own { self.own.name() } else { format!("other-{index}") };
        }
        as_existing(self.own, &members)
    }
}

/// The arguments with which etcd never founds anything.
fn as_existing(own: &Planned, members: &[Member]) -> Vec<String> {
    vec![
        format!("--name={}", own.name()),
        initial_cluster(members),
        "--initial-cluster-state=existing".into(),
    ]
}

fn initial_cluster(members: &[Member]) -> String {
    let members = Vec::from_iter(members.iter().map(|member| format!("{}={}", member.name, member.peer_url)));
    format!("--initial-cluster={}", members.join(","))
}

/// Answers the other members that wait.
struct EmptyDisk(String);

impl Machine for EmptyDisk {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        if let Message::Admin(Admin::Ask { id, .. }) = message {
            io.send(from, Admin::Answer { id, reply: Ok(Reply::EmptyDisk { name: self.0.clone() }) }.into());
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, _: &mut dyn Io) -> Moment {
        Moment::NEVER
    }
}
