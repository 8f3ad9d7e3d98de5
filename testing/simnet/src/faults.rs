//! What a test can do to hosts and links.

use std::ops::Range;
use std::time::Duration;

use hence_wire::Address;

use crate::host::{Life, Port};
use crate::schedule::Event;
use crate::{Envelope, Fate, Host, World};

/// The longest that a stalled connection waits to try again once its link is back.
const RETRANSMISSION: Duration = Duration::from_millis(200);

impl World {
    /// Whether it has been started and has not died since. A paused host is up.
    pub fn is_up(&self, host: Host) -> bool {
        matches!(self.hosts[host.index()].life, Life::Running | Life::Paused)
    }

    pub fn is_paused(&self, host: Host) -> bool {
        self.hosts[host.index()].life == Life::Paused
    }

    /// Ends the process. Its machines are dropped, and its peers hear at once.
    pub fn kill(&mut self, host: Host) {
        if self.is_up(host) {
            self.note(format_args!("{} is killed", self.name(host)));
            self.end(host, Life::Killed);
        }
    }

    /// Ends the process and silences its computer, until something is started there.
    pub fn cut_power(&mut self, host: Host) {
        self.note(format_args!("{} loses power", self.name(host)));
        self.end(host, Life::PoweredOff);
    }

    /// The power goes just after a machine of the host next calls `flush`: what it flushed is sent,
    /// and nothing else. `stop_disks` is called at that moment, and must see to it that the rest of
    /// the turn saves nothing.
    pub fn cut_power_at_flush(&mut self, host: Host, stop_disks: impl FnOnce() + 'static) {
        self.hosts[host.index()].at_fatal_flush = Some(Box::new(stop_disks));
    }

    /// Calls off [`World::cut_power_at_flush`], if it has not happened yet.
    pub fn keep_power(&mut self, host: Host) {
        self.hosts[host.index()].at_fatal_flush = None;
    }

    /// Freezes the process, perhaps in the middle of a turn. Its clocks and connections go on.
    pub fn pause(&mut self, host: Host) {
        if self.is_up(host) {
            self.note(format_args!("{} is paused", self.name(host)));
            self.hosts[host.index()].life = Life::Paused;
            self.hosts[host.index()].paused_at = self.schedule.now;
        }
    }

    /// Resumes a host with both its clocks where they were when it was paused, as some hypervisors do.
    pub fn resume_unaware(&mut self, host: Host) {
        if self.is_paused(host) {
            let state = &mut self.hosts[host.index()];
            let missed = self.schedule.now - state.paused_at;
            state.clock.miss(missed, self.schedule.now);
            state.wall_error -= missed as i64;
            self.resume(host);
        }
    }

    pub fn resume(&mut self, host: Host) {
        if self.is_paused(host) {
            self.note(format_args!("{} resumes", self.name(host)));
            self.hosts[host.index()].life = Life::Running;
            for &port in &self.hosts[host.index()].ports {
                self.schedule.add(self.schedule.now + self.random.within(0..100), Event::TurnEnd(port));
            }
        }
    }

    /// Makes each of a machine's turns take time, as a busy core or a slow disk does, until it dies.
    pub fn set_turn_time(&mut self, machine: Address, time: Range<Duration>) {
        if let Some(&port) = self.port_at.get(&machine) {
            self.ports[port].turn_time = time;
        }
    }

    /// The same, for turns that the machine knows to be long with its own work.
    pub fn set_load(&mut self, machine: Address, turn_time: Range<Duration>) {
        if let Some(&port) = self.port_at.get(&machine) {
            self.ports[port].is_loaded = !turn_time.is_empty();
        }
        self.set_turn_time(machine, turn_time);
    }

    /// Sets the host's wall clock ahead of true time, or behind it.
    pub fn set_wall_error(&mut self, host: Host, seconds: i64) {
        let error = seconds * 1_000_000;
        if std::mem::replace(&mut self.hosts[host.index()].wall_error, error) != error {
            self.note(format_args!("{}'s wall clock is off by {seconds} s", self.name(host)));
        }
    }

    /// Gives one direction of a link a delay of its own.
    pub fn set_delay(&mut self, from: Host, to: Host, delay: Range<Duration>) {
        self.network.delays.insert((from, to), delay);
    }

    /// One write in so many must be sent again, and holds up its connection for at most `longest`.
    pub fn lose_packets(&mut self, one_in: usize, longest: Duration) {
        self.note(format_args!("one write in {one_in} is held up"));
        self.network.loss = Some((one_in, longest));
    }

    /// Nothing passes from the first hosts to the second. Open connections still work the other way.
    pub fn cut_one_way(&mut self, from: &[Host], to: &[Host]) {
        self.note(format_args!("cut from {} to {}", self.names(from), self.names(to)));
        let links = from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to)));
        self.network.cuts.extend(links.filter(|(from, to)| from != to));
    }

    pub fn partition(&mut self, side: &[Host], other_side: &[Host]) {
        self.cut_one_way(side, other_side);
        self.cut_one_way(other_side, side);
    }

    /// Cuts these hosts off from all others that exist now.
    pub fn isolate(&mut self, side: &[Host]) {
        let rest: Vec<Host> = (0..self.hosts.len() as u32).map(Host).filter(|h| !side.contains(h)).collect();
        self.partition(side, &rest);
    }

    /// Ends every partition, all loss, and every link's own delay.
    pub fn heal(&mut self) {
        self.note(format_args!("the network heals"));
        self.network.cuts.clear();
        self.network.delays.clear();
        self.network.loss = None;
        self.retry_stalled(RETRANSMISSION);
    }

    /// Whether a machine of the host has asked to [start afresh](hence_wire::Io::start_afresh). It goes on running all the same.
    pub fn wants_fresh_start(&self, host: Host) -> bool {
        self.hosts[host.index()].wants_fresh_start
    }

    pub fn has_known_the_date(&self, host: Host) -> bool {
        self.hosts[host.index()].kept_date.is_some()
    }

    /// Whether the host has kept a date, and has not lost power since.
    pub fn counts_the_date(&self, host: Host) -> bool {
        matches!(self.hosts[host.index()].kept_date, Some((_, Some(_))))
    }

    /// Breaks the open connections between two hosts, whichever dialled.
    pub fn break_connections(&mut self, host: Host, other: Host) {
        let ports = self.hosts[host.index()].ports.iter();
        let pipes: Vec<_> = ports.flat_map(|&port| self.ports[port].pipes.iter().copied()).collect();
        for pipe in pipes {
            if self.link(pipe) == Some((host, other)) {
                self.break_connection(pipe);
            }
        }
    }

    /// Shows every message to `filter` before it arrives. What the last filter held is judged again.
    pub fn set_filter(&mut self, filter: impl FnMut(Envelope) -> Fate + 'static) {
        self.network.filter = Some(Box::new(filter));
        self.retry_stalled(Duration::ZERO);
    }

    pub fn clear_filter(&mut self) {
        self.network.filter = None;
        self.retry_stalled(Duration::ZERO);
    }

    /// A new process has a new monotonic clock, which may begin anywhere.
    pub(crate) fn revive(&mut self, host: Host) {
        if self.is_up(host) {
            return;
        }
        let origin = if self.random.one_in(2) { 0 } else { self.random.within(0..1 << 36) };
        let state = &mut self.hosts[host.index()];
        (state.clock.started, state.clock.origin) = (self.schedule.now, origin);
        if std::mem::replace(&mut state.life, Life::Running) == Life::PoweredOff {
            self.retry_stalled(RETRANSMISSION);
        }
    }

    fn end(&mut self, host: Host, life: Life) {
        let state = &mut self.hosts[host.index()];
        (state.life, state.at_fatal_flush) = (life, None);
        if let (Life::PoweredOff, Some((_, since))) = (life, &mut state.kept_date) {
            *since = None;
        }
        for port in std::mem::take(&mut state.ports) {
            self.machines[port] = None;
            let fresh = Port::new(host, self.ports[port].address);
            let Port { mut pipes, outbox, offload, .. } = std::mem::replace(&mut self.ports[port], fresh);
            // Those that it closed in its last turn have not been told yet.
            pipes.extend(outbox.iter().map(|(pipe, _)| *pipe).chain(offload.unwritten()));
            for pipe in pipes {
                self.forget(pipe);
                if life == Life::Killed { self.send_end(pipe) } else { self.vanish(pipe) }
            }
        }
    }

    /// Of those that are up.
    fn names(&self, hosts: &[Host]) -> String {
        let up: Vec<&str> =
            hosts.iter().filter(|&&host| self.is_up(host)).map(|&host| self.name(host)).collect();
        format!("[{}]", up.join(" "))
    }
}
