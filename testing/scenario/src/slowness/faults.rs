//! The rows of the table: what is done to the fleet in each.

use std::net::UdpSocket;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hence_machines::hardware::Condition;

use super::fleet::{Duties, Fleet, SERVING, STORAGE};
use crate::cluster::APP;

/// How long the disks stall for.
pub const STALL_S: u32 = 4;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Row {
    /// Nothing is wrong
    Control,
    /// A relay's link is about 70 ms late
    RelayLink,
    /// A ledger's backup is stopped 80% of the time
    Backup,
    /// A ledger's leader is stopped 80% of the time
    Leader,
    /// A serving machine is stopped 80% of the time, behind HAProxy
    Serving,
    /// A store answers in hundreds of milliseconds
    Store,
    /// Every disk stalls for 4 s; times count from their return
    Disks,
    /// A store is lost, and its ranges are copied
    LostStore,
    /// One line is imported into another app
    Import,
    /// Clients of another app send each late call again, many times
    Copies,
}

impl Row {
    /// Returns by `end`, with anything that it has to say.
    pub fn inflict(self, fleet: &Fleet, duties: &[Duties], end: Instant) -> Result<Option<String>> {
        // The machine that has the duty in question, and as few others as can be.
        let victim = |is_fit: fn(Duties) -> bool| {
            let fit = STORAGE.filter(|&machine| is_fit(duties[machine]));
            fit.min_by_key(|&it| (duties[it].leads, duties[it].is_member, duties[it].feeds_a_cache))
                .context("no machine has that duty")
        };
        match self {
            Row::Control => {}
            Row::RelayLink => return congest(fleet, victim(|it| it.feeds_a_cache)?, end).map(Some),
            Row::Backup => throttle(fleet, victim(|it| it.is_member)?, end),
            Row::Leader => throttle(fleet, victim(|it| it.leads)?, end),
            Row::Serving => throttle(fleet, SERVING.start + 1, end),
            Row::Store => {
                let (_, hardware) = &fleet.nodes[victim(|_| true)?];
                while Instant::now() < end {
                    for (stalls_followers, millis) in [(true, 300), (false, 30)] {
                        hardware.set(Condition { stalls_followers, ..Condition::SOUND })?;
                        sleep(Duration::from_millis(millis));
                    }
                }
            }
            Row::Disks => {
                let set =
                    |condition| fleet.nodes.iter().try_for_each(|(_, hardware)| hardware.set(condition));
                set(Condition { hangs: true, ..Condition::SOUND })?;
                sleep(Duration::from_secs(STALL_S.into()));
                set(Condition::SOUND)?;
            }
            Row::LostStore => fleet.nodes[victim(|_| true)?].0.signal(libc::SIGKILL),
            Row::Import => {
                let file = fleet.folder.path().join("line.jsonl");
                std::fs::write(&file, r#"{"family": "text", "id": "motto", "value": "hello"}"#)?;
                fleet.hence(&format!("import {APP} {}", file.display()))?;
            }
            Row::Copies => return super::copies::send_until(fleet, end).map(Some),
        }
        Ok(None)
    }
}

fn throttle(fleet: &Fleet, machine: usize, end: Instant) {
    while Instant::now() < end {
        for (signal, millis) in [(libc::SIGSTOP, 80), (libc::SIGCONT, 20)] {
            fleet.nodes[machine].0.signal(signal);
            sleep(Duration::from_millis(millis));
        }
    }
}

/// Fills a machine's link as a bulk copy would. A socket blocks once its buffer's worth is queued, so the queue is steady.
fn congest(fleet: &Fleet, machine: usize, end: Instant) -> Result<String> {
    let address = fleet.network.address(machine);
    let flood = || -> Result<()> {
        let socket = UdpSocket::bind("0.0.0.0:0")?;
        while Instant::now() < end {
            socket.send_to(&[0; 1400], (address.as_str(), 9))?;
        }
        Ok(())
    };
    fleet.network.limit_rate(machine, Some(100))?;
    let delay = std::thread::scope(|scope| {
        let floods = [(); 11].map(|()| scope.spawn(flood));
        sleep(Duration::from_secs(3));
        let asked = Instant::now();
        std::net::TcpStream::connect((address.as_str(), 7707))?;
        let delay = asked.elapsed();
        floods.into_iter().try_for_each(|flood| flood.join().expect("it does not panic")).map(|()| delay)
    });
    fleet.network.limit_rate(machine, None)?;
    Ok(format!("the link was {:.0?} late", delay?))
}
