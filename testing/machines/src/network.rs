//! A network namespace for each machine, all routed through the namespace of the check itself.
//!
//! Partitions are rules in that router's forwarding chain. The clients live in the router, so they
//! reach both sides of any cut. Nothing outside the check's own namespaces is touched.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Result, bail};

use super::process::{output_of, spawn};

/// Set once the check runs in a namespace of its own.
const INSIDE: &str = "HENCE_CHECK_HAS_NAMESPACE";

/// Where Linux begins to pick ports for outgoing connections. Nodes listen below.
const FIRST_CALLER_PORT: u16 = 32_768;

/// An address on the loopback device of that namespace.
const ROUTER: &str = "10.255.0.1";

pub enum Network {
    /// Each namespace is kept alive by a process that sleeps in it.
    Namespaces(Vec<Child>),
    /// Where namespaces are not to be had: an address for each machine, and no partitions.
    Loopback { subnet: u8 },
}

impl Network {
    /// Starts this program afresh in a namespace of its own, if the system allows that.
    pub fn enter_namespace() -> Result<()> {
        let unshare = || {
            let mut command = Command::new("unshare");
            command.args(["--map-root-user", "--net", "--mount"]).env(INSIDE, "1");
            command
        };
        if std::env::var_os(INSIDE).is_some() {
            return Ok(());
        }
        match output_of(unshare().args(["sh", "-c", "ip link add type veth && nft add table ip cuts"])) {
            Ok(_) => bail!(unshare().arg(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec()),
            Err(reason) => {
                eprintln!("Partitions and full disks are left out; they need unshare, ip and nft. {reason:#}")
            }
        }
        Ok(())
    }

    pub fn new(machines: usize) -> Result<Network> {
        if std::env::var_os(INSIDE).is_none() {
            return Ok(Network::Loopback { subnet: fastrand::u8(10..) });
        }
        shell(&format!("ip address add {ROUTER}/32 dev lo"))?;
        shell(
            "ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward; nft add table ip cuts
             nft add chain ip cuts forward '{ type filter hook forward priority 0; }'",
        )?;
        (0..machines).map(add_machine).collect::<Result<_>>().map(Network::Namespaces)
    }

    pub fn can_partition(&self) -> bool {
        matches!(self, Network::Namespaces(_))
    }

    /// An address of this process that every machine can reach.
    pub fn own_address(&self) -> &'static str {
        if self.can_partition() { ROUTER } else { "127.0.0.1" }
    }

    pub fn address(&self, machine: usize) -> String {
        match self {
            Network::Namespaces(_) => format!("10.0.{machine}.2"),
            Network::Loopback { subnet } => format!("127.{subnet}.0.{}", machine + 1),
        }
    }

    /// A command that runs the program on the machine.
    pub fn command(&self, machine: usize, program: &std::path::Path) -> Command {
        let Network::Namespaces(sleepers) = self else { return Command::new(program) };
        let mut command = Command::new("nsenter");
        command.args(["--net", "--target", &sleepers[machine].id().to_string()]).arg(program);
        command
    }

    /// Drops this percentage of the packets that go from any of `from` to any of `to`.
    pub fn cut(&self, from: &[usize], to: &[usize], percent: u8) -> Result<()> {
        let chance = if percent < 100 { format!("numgen random mod 100 < {percent}") } else { String::new() };
        self.drop_packets(from, to, &chance)
    }

    /// Holds up the connections that any of `callers` has opened to any of `called`, and not those the other way.
    pub fn stall(&self, callers: &[usize], called: &[usize]) -> Result<()> {
        self.drop_packets(callers, called, &format!("tcp dport < {FIRST_CALLER_PORT}"))?;
        self.drop_packets(called, callers, &format!("tcp sport < {FIRST_CALLER_PORT}"))
    }

    /// Drops the packets of over 1,400 bytes between the two sides, as a link with a wrong MTU does.
    pub fn drop_large(&self, one: &[usize], other: &[usize]) -> Result<()> {
        self.drop_packets(one, other, "meta length gt 1400")?;
        self.drop_packets(other, one, "meta length gt 1400")
    }

    fn drop_packets(&self, from: &[usize], to: &[usize], which: &str) -> Result<()> {
        shell(&format!("nft '{}'", self.rule(from, to, which)))
    }

    fn rule(&self, from: &[usize], to: &[usize], which: &str) -> String {
        let [from, to] = [from, to]
            .map(|side| side.iter().map(|&machine| self.address(machine)).collect::<Vec<_>>().join(","));
        format!("add rule ip cuts forward ip saddr {{ {from} }} ip daddr {{ {to} }} {which} drop")
    }

    /// Cuts `side` off from the rest of the machines, in place of all earlier cuts. No packet passes in between.
    pub fn split(&self, side: &[usize], machines: usize) -> Result<()> {
        let rest = Vec::from_iter((0..machines).filter(|machine| !side.contains(machine)));
        let (out, back) = (self.rule(side, &rest, ""), self.rule(&rest, side, ""));
        shell(&format!("nft 'flush chain ip cuts forward; {out}; {back}'"))
    }

    /// Limits what is sent to a machine to so many Mbit/s, or ends that. The excess is queued, and not dropped.
    pub fn limit_rate(&self, machine: usize, mbit_s: Option<u32>) -> Result<()> {
        shell(&match mbit_s {
            Some(rate) => {
                format!("tc qdisc add dev to{machine} root tbf rate {rate}mbit burst 64k limit 20m")
            }
            None => format!("tc qdisc del dev to{machine} root"),
        })
    }

    pub fn heal(&self) -> Result<()> {
        if self.can_partition() { shell("nft flush chain ip cuts forward") } else { Ok(()) }
    }
}

fn add_machine(machine: usize) -> Result<Child> {
    let sleeper = spawn(Command::new("unshare").args(["--net", "sleep", "infinity"]))?;
    let pid = sleeper.id();
    while std::fs::read_link(format!("/proc/{pid}/ns/net"))? == std::fs::read_link("/proc/self/ns/net")? {
        std::thread::sleep(Duration::from_millis(2));
    }
    shell(&format!(
        "ip link add to{machine} type veth peer name eth0 netns {pid}
         ip address add 10.0.{machine}.1/24 dev to{machine}; ip link set to{machine} up
         nsenter --net --target {pid} sh -ec 'ip link set lo up; ip link set eth0 up
             ip address add 10.0.{machine}.2/24 dev eth0; ip route add default via 10.0.{machine}.1'"
    ))?;
    Ok(sleeper)
}

fn shell(script: &str) -> Result<()> {
    output_of(Command::new("sh").args(["-ec", script])).map(drop)
}
