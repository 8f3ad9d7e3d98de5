//! Reading what the ledgers still hold, from their leaders.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use hence_causal::{LedgerId, Time};
use hence_wire::Message;
use hence_wire::message::archive::{Archive, Excerpt, Held, LeaderState};
use hence_wire::message::replicate::{Part, Piece, Stretch};

use crate::cluster::Cluster;
use crate::terminal::wait;

const TIMEOUT: Duration = Duration::from_secs(120);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const NOTHING: Stretch = Stretch { after: Time::ZERO, through: Time::ZERO };

/// Shows `take` what is left of every ledger's records, or receipts, in a stretch that the frontier has passed.
pub fn read(
    cluster: &Cluster,
    part: Part,
    stretch: Stretch,
    mut take: impl FnMut(Piece) -> Result<()>,
) -> Result<()> {
    for ledger in 0..cluster.status()?.map.followed_ledgers() {
        let mut reader = Reader { cluster, ledger, part, left: stretch, leader: None };
        while !reader.left.is_empty() {
            wait("Reading the ledgers", TIMEOUT, || match reader.next_piece() {
                Ok(piece) => take(piece).map(|()| None),
                Err(why) => Ok(Some(format!("ledger {ledger}: {why}"))),
            })?;
        }
    }
    Ok(())
}

/// Every ledger holds all its records after this time.
pub fn trimmed(cluster: &Cluster) -> Result<Time> {
    let mut latest = Time::ZERO;
    for ledger in 0..cluster.status()?.map.followed_ledgers() {
        let mut reader = Reader { cluster, ledger, part: Part::Records, left: NOTHING, leader: None };
        wait("Reading the ledgers", TIMEOUT, || {
            let heard = reader.greet().map(|(_, state)| latest = latest.max(state.horizon.trimmed));
            Ok(heard.err().map(|why| format!("ledger {ledger}: {why}")))
        })?;
    }
    Ok(latest)
}

struct Reader<'a> {
    cluster: &'a Cluster,
    ledger: LedgerId,
    part: Part,
    left: Stretch,
    leader: Option<hence_net::Client>,
}

impl Reader<'_> {
    fn greet(&mut self) -> Result<(hence_net::Client, LeaderState)> {
        let mut leader = match self.leader.take() {
            Some(leader) => leader,
            None => self
                .cluster
                .connect(self.cluster.status()?.map.leader(self.ledger).context("it has no leader")?)?,
        };
        let state = self.ask(&mut leader, Part::Receipts, NOTHING, Held::default())?.leader;
        Ok((leader, state))
    }

    fn next_piece(&mut self) -> Result<Piece> {
        let (mut leader, state) = self.greet()?;
        if self.part == Part::Records {
            self.left.after = self.left.after.max(state.horizon.trimmed);
        }
        let held = Held { matched_by: Some(state.run), ..Held::default() };
        let piece = self.ask(&mut leader, self.part, self.left, held)?.piece;
        match piece {
            Piece::Records(read, _) | Piece::Receipts(read, _)
                if !read.is_empty() || self.left.is_empty() =>
            {
                (self.left.after, self.leader) = (read.through, Some(leader));
                Ok(piece)
            }
            _ => bail!("its leader is behind"),
        }
    }

    fn ask(
        &self,
        leader: &mut hence_net::Client,
        part: Part,
        stretch: Stretch,
        held: Held,
    ) -> Result<Excerpt> {
        leader.send(Archive::Read { id: 0, ledger: self.ledger, part, stretch, held });
        match leader.receive(ANSWER_TIMEOUT)? {
            Message::Archive(Archive::Piece { answer: Ok(excerpt), .. }) => Ok(*excerpt),
            _ => bail!("its leader is not ready"),
        }
    }
}
