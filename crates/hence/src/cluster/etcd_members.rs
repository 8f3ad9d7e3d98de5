//! The members of etcd, as `hence init` named them.

use std::fmt;
use std::io::ErrorKind;
use std::net::{IpAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hence_registry::Member;
use hence_wire::Address;
use hence_wire::level::Level;
use hence_wire::message::admin::{Command, Reply};

use super::{Cluster, Etcd, ask};
use crate::commands::{resolve, unbracketed};

const BEFORE_LEVEL: &str = "+level";
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(300);
/// Name servers may keep an old answer for a minute or so.
const NAME_PUBLISHED_WITHIN: Duration = Duration::from_secs(120);

/// It is shown as `HOST:PORT`.
#[derive(PartialEq, PartialOrd)]
pub struct EtcdMember {
    pub host: String,
    /// For clients. Members talk to each other on the next.
    pub port: u16,
    pub scheme: &'static str,
}

impl EtcdMember {
    pub fn all(etcd: &Etcd) -> Vec<EtcdMember> {
        let scheme = if etcd.tls { "https" } else { "http" };
        etcd.members.iter().cloned().map(|(host, port)| EtcdMember { host, port, scheme }).collect()
    }

    pub fn name(&self) -> String {
        format!("{}-{}", self.host, self.port)
    }

    /// The name under which this build starts a member. etcd lists it, which shows the others what runs there.
    pub fn with_level(name: &str) -> String {
        format!("{name}{BEFORE_LEVEL}{}", Level::NEWEST.0)
    }

    /// The newest level of the build that last started this member, if that is the one `listed` and `hence etcd` runs it.
    pub fn started_at(&self, listed: &Member) -> Option<Level> {
        let rest = listed.name.strip_prefix(&self.name()).filter(|_| listed.peer_url == self.peer_url())?;
        Some(
            rest.split_once(BEFORE_LEVEL)
                .and_then(|(_, level)| level.parse().ok())
                .map_or(Level::FIRST, Level),
        )
    }

    pub fn peer_url(&self) -> String {
        format!("{}://{}:{}", self.scheme, self.host, self.port + 1)
    }

    pub fn peer_address(&self) -> Result<Address> {
        Ok(Address::new(resolve(&self.host)?, self.port + 1))
    }

    /// For this machine's own member: the address to listen at. A machine that has just started may have to wait for its
    /// name to be published, or to stop giving its last address.
    pub fn await_own_address(&self) -> Result<IpAddr> {
        let (began, mut has_said) = (Instant::now(), false);
        let is_a_name = unbracketed(&self.host).parse::<IpAddr>().is_err();
        loop {
            let own = resolve(&self.host).and_then(|ip| {
                let bound = TcpListener::bind((ip, 0)).map(|_| ip);
                bound.with_context(|| format!("cannot listen on {ip}, which is the address of {}", self.host))
            });
            match own {
                Err(error) if is_a_name && began.elapsed() < NAME_PUBLISHED_WITHIN => {
                    if !std::mem::replace(&mut has_said, true) {
                        eprintln!("Waiting for {} to be this machine's name: {error:#}", self.host);
                    }
                    std::thread::sleep(Duration::from_millis(250));
                }
                own => return own,
            }
        }
    }

    /// Whether its machine is up, and etcd does not listen there.
    pub fn refuses_clients(&self) -> bool {
        let connect = |ip| TcpStream::connect_timeout(&Address::new(ip, self.port), CONNECT_TIMEOUT);
        resolve(&self.host)
            .is_ok_and(|ip| connect(ip).is_err_and(|it| it.kind() == ErrorKind::ConnectionRefused))
    }

    /// The answer of `hence etcd`, if it is waiting to start this member.
    pub fn ask(&self, cluster: &Cluster, command: Command) -> Option<Reply> {
        ask(&mut cluster.connect(self.peer_address().ok()?).ok()?, command, ANSWER_TIMEOUT).ok()
    }
}

impl fmt::Display for EtcdMember {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}:{}", self.host, self.port)
    }
}
