//! Going past records that a ledger has lost. See [`hence_wire::loss`].
//!
//! The frontier stops where the ledger's stream does. The store says what it has, once that is on its disk, and
//! waits for the map to say what is kept. Its spans that hold more or less than that stop being whole (rule 92). Their rows
//! are set aside until a copy has come, since there may be only one store to copy from (rule 140).

use hence_causal::{LedgerId, Time};
use hence_lattice::Span;
use hence_lattice::spans::Spans;
use hence_wire::loss::{Prefix, Remnant};
use hence_wire::map::NodeId;
use hence_wire::message::replicate::Stretch;

use super::Replica;
use crate::engine::Standing;
use crate::history::History;

impl Replica {
    /// What it has of a loss that its frontier has not left, or will have on coming to it.
    fn prefix(&self, history: &History, ledger: LedgerId, loss: Stretch) -> Prefix {
        let (newest, frontier) = (&history.newest, history.frontier());
        let mut stamps = newest.records(newest.base, frontier).iter().map(|record| record.stamp());
        let newest = match stamps.rfind(|stamp| stamp.ledger() == ledger) {
            _ if newest.whole.is_empty() => Time::ZERO,
            Some(unfolded) => unfolded.time(),
            None => self.engine.version().newest.of(ledger).min(frontier),
        };
        Prefix { frontier: frontier.max(loss.after), newest }
    }

    /// The losses that its frontier stands in, and cannot leave.
    fn stopping_losses(&self) -> Vec<(LedgerId, Stretch)> {
        let follower = self.follower.as_ref().filter(|_| self.bulk.is_none());
        follower.map(|follower| follower.stopping_losses().collect()).unwrap_or_default()
    }

    /// Whether its frontier is within a loss. A peer's rows at that time may have records that it will never be sent.
    pub(super) fn is_within_a_loss(&self, frontier: Time) -> bool {
        let mut known = self.map.lost_records().chain(self.stopping_losses());
        known.any(|(_, loss)| (loss.after..loss.through).contains(&frontier))
    }

    /// Whether the map says how much of a loss is kept in every span that is whole here.
    fn is_settled(&self, ledger: LedgerId, loss: Stretch) -> bool {
        let settled = self.map.settlement(ledger, loss).map(|settlement| settlement.spans(|_| true));
        settled.is_some_and(|settled| self.whole().difference(&settled).is_empty())
    }

    /// Goes past each loss that has been settled. Returns whether a fold up to the frontier is awaited.
    pub(super) fn pass_losses(&mut self) -> bool {
        if self.bulk.is_none()
            && self.follower.as_ref().is_some_and(|follower| follower.must_restart(self.history.is_some()))
        {
            self.follow();
        }
        let (map, mut awaits_fold) = (self.map.clone(), false);
        self.heed_settlements(map.version);
        for (ledger, loss) in self.stopping_losses() {
            self.copies.clear();
            let Some(history) = self.history.as_ref().filter(|_| !self.writer.is_busy()) else { continue };
            if self.is_settled(ledger, loss) {
                self.follower.iter_mut().for_each(|follower| follower.pass(ledger));
            } else {
                awaits_fold |= self.prefix(history, ledger, loss).newest > loss.after;
            }
        }
        let Some(History { newest, .. }) = &self.history else { return false };
        awaits_fold
            || map.lost_records().any(|(_, loss)| newest.base < loss.through && loss.through <= newest.end)
    }

    /// Gives way wherever it has more or less of a loss than is kept, even of one that it has yet to come to: it must not
    /// offer those spans for another (rule 110). Of a loss that is behind it, only what has been settled `since` a
    /// version of the map counts. A store that was down may have all of a hole, which the others have gone on without.
    pub(super) fn heed_settlements(&mut self, since: u64) {
        for settlement in &self.map.clone().settlements {
            let (Some(history), loss) = (&self.history, settlement.loss) else { return };
            let differing = if history.frontier() >= loss.through {
                settlement.spans(|kept| kept.version > since && !kept.prefix.equals(Prefix::all_of(loss)))
            } else {
                let prefix = self.prefix(history, settlement.ledger, loss);
                match prefix.frontier < settlement.floor {
                    true => settlement.spans(|kept| kept.prefix.equals(prefix)).complement(),
                    false => settlement.spans(|kept| !kept.prefix.equals(prefix)),
                }
            };
            if !differing.is_empty() {
                self.give_way(&differing.intersection(&self.whole()));
            }
        }
    }

    fn give_way(&mut self, spans: &Spans) {
        if !spans.is_empty() {
            tracing::warn!(
                "a ledger has lost records, and this store has more or fewer than are kept, so it copies those ranges"
            );
            self.history.iter_mut().for_each(|history| history.restrict(&spans.complement()));
            self.writer.overrule(spans);
            self.damaged = self.damaged.union(spans);
        }
    }

    /// See [`hence_wire::message::control::Missing::is_settling`].
    pub(super) fn is_settling(&self) -> bool {
        let is_before =
            |history: &History| self.map.lost_records().any(|(_, it)| history.frontier() < it.through);
        self.history.as_ref().is_some_and(is_before)
            || !self.writer.damaged().is_empty()
            || self.engine.version().set_aside.iter().any(|kept| kept.standing != Standing::Agreed)
    }

    /// The rows that are set aside, can be read again, and have no record of a loss. They will ask to go on past it.
    fn set_aside_without(&self, ledger: LedgerId, loss: Stretch) -> Spans {
        let version = self.engine.version();
        let rows = version.set_aside.iter().filter(|kept| {
            kept.standing == Standing::Agreed && kept.base.is_some() && kept.newest.of(ledger) <= loss.after
        });
        Spans::from_iter(rows.flat_map(|kept| kept.spans.iter())).difference(self.rereader.unreadable())
    }

    /// The damaged rows that could be salvaged and have records of a loss, by how much they have.
    fn set_aside_with(&self, ledger: LedgerId, loss: Stretch) -> Vec<(Prefix, Vec<Span>)> {
        let version = self.engine.version();
        let rows =
            version.set_aside.iter().filter(|kept| kept.standing == Standing::Agreed).filter_map(|kept| {
                let offer = self.rereader.salvageable(kept, &kept.spans).into_iter().next()?;
                let frontier = offer.base.min(loss.through);
                Some((Prefix { frontier, newest: kept.newest.of(ledger).min(frontier) }, offer.spans))
            });
        rows.filter(|(prefix, _)| prefix.newest > loss.after).collect()
    }

    /// Whether it may drop disputed rows to make room. Of the `settling` stores that share a range, the one with the
    /// lowest number goes first, and the others keep theirs until it has its copies (rule 144).
    pub(super) fn has_turn(&self, settling: &[NodeId]) -> bool {
        let own = || self.map.ranges.iter().filter(|range| range.needs(self.node));
        !settling.iter().any(|&other| other < self.node && own().any(|range| range.needs(other)))
    }

    /// What it has of each loss that the ledgers have not trimmed, where that can no longer change.
    pub fn remnants(&self, trim: Time) -> Vec<Remnant> {
        let (stopping, whole) = (self.stopping_losses(), self.whole());
        let remnant = |(ledger, loss): (LedgerId, Stretch)| {
            let prefix = match &self.history {
                Some(history) if stopping.contains(&(ledger, loss)) => {
                    let prefix = self.prefix(history, ledger, loss);
                    let is_synced = prefix.newest <= loss.after || history.newest.base == prefix.frontier;
                    Some(prefix).filter(|_| is_synced && !self.writer.is_busy())?
                }
                Some(history) if history.newest.base >= loss.through => Prefix::all_of(loss),
                // It has nothing to add, and may be held up by another loss for as long as it is waited for.
                _ if whole.is_empty() || self.is_settled(ledger, loss) => {
                    Prefix { frontier: loss.through, newest: Time::ZERO }
                }
                _ => return None,
            };
            Some(Remnant {
                ledger,
                loss,
                prefix,
                spans: whole.iter().collect(),
                set_aside: self.set_aside_without(ledger, loss).iter().collect(),
                waiting: self.rereader.waiting_at(ledger, loss).iter().collect(),
                damaged: self.set_aside_with(ledger, loss),
                map_version: self.map.version,
            })
        };
        self.map.lost_records().filter(|(_, loss)| trim < loss.through).filter_map(remnant).collect()
    }
}
