//! Gives a restored ledger its receipts, as the pieces with which members fill each other's gaps.
//!
//! It sends them all, oldest first, to the members that are not whole, and begins again until all three are. Pieces
//! are content-defined chunks: whether one ends at a receipt depends on that receipt alone. So whichever of them a
//! member has, from any pass, any command or another member, the rest fit its gaps exactly.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hence_backup::Plan;
use hence_causal::{LedgerId, Time, rules};
use hence_wire::map::{Map, Member, NodeId, Role};
use hence_wire::message::replicate::{Horizon, Piece, Receipt, Replicate, Standing, Step, Stretch};
use hence_wire::salt::Desalter;
use hence_wire::{Io, Moment, Peer};
use xxhash_rust::xxh3::xxh3_64;

use crate::Result;

/// No node has this id.
const OUTSIDER: NodeId = 0;
/// A member that has not taken a piece by then must get it in a later pass, or from another member.
const TIMEOUT: Duration = Duration::from_secs(1);
const BETWEEN_PASSES: Duration = Duration::from_millis(50);

/// Reads all the receipts that a restore needs, so that any damage is found before a cluster is made.
pub fn check_receipts(plan: &Plan) -> Result<()> {
    let mut all = (0..plan.map.ledgers.len() as LedgerId).flat_map(|ledger| plan.receipts(ledger));
    Ok(all.try_for_each(|receipt| receipt.map(drop))?)
}

type Stream<'a> = Box<dyn Iterator<Item = hence_backup::Result<Receipt>> + 'a>;

self_cell::self_cell!(
    struct OwnedStream {
        owner: Arc<Plan>,
        #[covariant]
        dependent: Stream,
    }
);

/// One pass over a ledger's receipts.
struct Pass {
    receipts: OwnedStream,
    /// The stretch that has yet to be sent.
    rest: Stretch,
    desalter: Desalter,
}

impl Pass {
    fn new(plan: &Arc<Plan>, ledger: LedgerId) -> Pass {
        Pass {
            receipts: OwnedStream::new(plan.clone(), |plan| Box::new(plan.receipts(ledger))),
            rest: Stretch { after: plan.horizon(ledger).forgotten, through: plan.cut },
            desalter: Desalter::default(),
        }
    }

    fn next_piece(&mut self, piece_bytes: usize) -> Result<Piece> {
        let (mut receipts, mut stretch) = (Vec::new(), self.rest);
        while let Some(receipt) = self.receipts.with_dependent_mut(|_, stream| stream.next()).transpose()? {
            let (time, bytes) = (receipt.time, receipt.weight());
            receipts.push(self.desalter.restore(receipt));
            if xxh3_64(&time.0.to_le_bytes()) as usize % piece_bytes < bytes {
                stretch.through = time;
                break;
            }
        }
        self.rest.after = stretch.through;
        Ok(Piece::Receipts(stretch, receipts))
    }
}

/// Sends one ledger its receipts.
pub struct ReceiptSender {
    plan: Arc<Plan>,
    ledger: LedgerId,
    piece_bytes: usize,
    pass: Option<Pass>,
    /// What each member said when it was last asked.
    standings: BTreeMap<NodeId, Standing>,
    awaited: BTreeSet<Peer>,
    due: Moment,
    /// A leader that has all the receipts, its epoch, and its reservation when it first said so.
    whole_leader: Option<(Member, u64, Time)>,
    is_done: bool,
}

impl ReceiptSender {
    /// Each piece becomes a table of about `piece_bytes`. A restore that goes on from another must use the same.
    pub fn new(plan: Arc<Plan>, ledger: LedgerId, piece_bytes: usize) -> ReceiptSender {
        let (pass, standings, awaited, due, whole_leader, is_done) = Default::default();
        ReceiptSender { plan, ledger, piece_bytes, pass, standings, awaited, due, whole_leader, is_done }
    }

    /// Whether three disks have all the receipts, and the horizon.
    pub fn is_done(&self) -> bool {
        self.is_done
    }

    pub fn receive(&mut self, from: Peer, standing: Standing, now: Moment) {
        self.standings.insert(standing.member.node, standing);
        self.lost(from, now);
        if !standing.all_whole {
            return;
        }
        // The horizon reaches the disks only with the leader's next batch, which a later reservation vouches for.
        match self.whole_leader {
            Some((member, epoch, reserved)) if (member, epoch) == (standing.member, standing.epoch) => {
                self.is_done |= standing.confirmed > reserved;
            }
            _ => self.whole_leader = Some((standing.member, standing.epoch, standing.reserved)),
        }
    }

    /// Waits no longer for this peer.
    pub fn lost(&mut self, peer: Peer, now: Moment) {
        if self.awaited.remove(&peer) && self.awaited.is_empty() {
            self.due = if self.pass.is_some() { now } else { now + BETWEEN_PASSES };
        }
    }

    pub fn poll(&mut self, map: &Map, io: &mut dyn Io) -> Result<Moment> {
        if self.is_done {
            return Ok(Moment::NEVER);
        }
        if io.now() < self.due {
            return Ok(self.due);
        }
        let (ledger, standings) = (self.ledger, std::mem::take(&mut self.standings));
        let members = &map.ledgers[usize::from(ledger)].members;
        let lacks_some = |member: &Member| standings.get(&member.node).is_some_and(|it| !it.health.whole);
        let piece = members.iter().any(lacks_some).then(|| self.next_piece()).transpose()?;
        if piece.is_none() {
            self.pass = None;
        }
        self.awaited.clear();
        for member in members {
            let Some(peer) = map.address(member.node, Role::Ledger).map(Peer::At) else { continue };
            let copy = lacks_some(member).then(|| Step::Copy(piece.clone(), self.horizon()));
            for step in copy.into_iter().chain([Step::Probe]) {
                io.send(peer, Replicate { ledger, from: OUTSIDER, step }.into());
            }
            self.awaited.insert(peer);
        }
        self.due = io.now() + TIMEOUT;
        Ok(self.due)
    }

    fn next_piece(&mut self) -> Result<Piece> {
        let pass = self.pass.get_or_insert_with(|| Pass::new(&self.plan, self.ledger));
        let piece = pass.next_piece(self.piece_bytes)?;
        self.pass.take_if(|pass| pass.rest.is_empty());
        Ok(piece)
    }

    /// A key whose receipt the old cluster had forgotten must be refused here too, and not count as new.
    fn horizon(&self) -> Horizon {
        let horizon = self.plan.horizon(self.ledger);
        if rules::holds(565) { horizon } else { Horizon { dates: Default::default(), ..horizon } }
    }
}
