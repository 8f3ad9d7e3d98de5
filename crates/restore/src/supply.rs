//! The machine that a restore or a repair runs: it gives a cluster rebuilt rows, and then any receipts.

use std::sync::Arc;
use std::time::Duration;

use hence_backup::Plan;
use hence_causal::{LedgerId, rules};
use hence_lattice::Span;
use hence_lattice::spans::Spans;
use hence_store::Lost;
use hence_store::rebuild::Donor;
use hence_wire::map::{Map, NodeId, Role};
use hence_wire::message::admin::{Admin, Command, Reply, Status};
use hence_wire::message::replicate::{Replicate, Step};
use hence_wire::message::survey::Survey;
use hence_wire::{Io, Machine, Message, Moment, Peer, Space};

use crate::holders::Holders;
use crate::receipts::ReceiptSender;
use crate::{Error, Result};

const ASK_EVERY: Duration = Duration::from_millis(100);

/// How far a [`Supply`] has come.
#[derive(Clone, Debug, PartialEq)]
pub enum Progress {
    /// Some replica has yet to copy these spans.
    Rows(Spans),
    /// This ledger, and perhaps later ones, have yet to get their receipts.
    Receipts(LedgerId),
}

/// Runs until it has an [outcome](Supply::outcome). It outlasts any node's failure, and may itself be run again.
pub struct Supply {
    map: Arc<Map>,
    /// The last that a controller sent, and when.
    status: Option<(Status, Moment)>,
    next_ask: Moment,
    asked: usize,
    donor: Donor,
    holders: Holders,
    unfinished: Spans,
    /// One for each ledger in a restore, and none in a repair.
    senders: Vec<ReceiptSender>,
    failure: Option<Error>,
}

impl Supply {
    /// Gives the donor's rows to the running cluster that has this `map`.
    pub fn repair(map: Arc<Map>, donor: Donor) -> Supply {
        let (status, next_ask, asked, holders, senders, failure) = Default::default();
        Supply {
            map,
            status,
            next_ask,
            asked,
            unfinished: donor.whole().clone(),
            donor,
            holders,
            senders,
            failure,
        }
    }

    /// Gives a cluster that was founded from `plan` the donor's rows. Once it has all other rows too, which other
    /// commands may be giving it, it gets its receipts in tables of `table_bytes`.
    pub fn restore(map: Arc<Map>, donor: Donor, plan: Arc<Plan>, table_bytes: usize) -> Supply {
        assert_eq!(
            map.restoring.map(|it| it.cut),
            Some(plan.cut),
            "the ledgers begin where the receipts end"
        );
        let sender = |ledger| ReceiptSender::new(plan.clone(), ledger, table_bytes);
        Supply {
            senders: (0..map.ledgers.len() as LedgerId).map(sender).collect(),
            unfinished: Span::ALL.into(),
            ..Supply::repair(map, donor)
        }
    }

    /// What it is at, unless it is done.
    pub fn progress(&self) -> Option<Progress> {
        if !self.unfinished.is_empty() {
            return Some(Progress::Rows(self.unfinished.clone()));
        }
        (0..)
            .zip(&self.senders)
            .find(|(_, sender)| !sender.is_done())
            .map(|(ledger, _)| Progress::Receipts(ledger))
    }

    /// What a controller last said of the cluster, and when.
    pub fn status(&self) -> Option<&(Status, Moment)> {
        self.status.as_ref()
    }

    /// Once it has ended, the spans that stores now have. They are fewer than the donor's were if it has met an import.
    pub fn outcome(&mut self) -> Option<Result<Spans>> {
        let supplied = self.progress().is_none().then(|| Ok(self.donor.whole().clone()));
        self.failure.take().map(Err).or(supplied)
    }

    fn hear(&mut self, status: Status, io: &mut dyn Io) {
        self.map = status.map.clone();
        let snapshot =
            if rules::holds(830) { status.frontier.max(self.donor.base()) } else { status.frontier };
        let awaited = if self.senders.is_empty() { self.donor.whole().clone() } else { Span::ALL.into() };
        self.holders.ask(&awaited, snapshot, &status, io);
        // A repair leaves a replica that is down or full to the cluster, which has ways to replace it.
        let can_copy = |store: NodeId| {
            let mut stores =
                status.roles.iter().filter(|it| (it.node, it.role, it.up) == (store, Role::Store, true));
            stores.any(|it| !it.report.space.is_some_and(Space::is_full))
        };
        let is_awaited = |store| !self.senders.is_empty() || can_copy(store);
        self.unfinished = self.holders.unfinished(&awaited, &status, is_awaited);
        if self.donor.is_trimmed() && self.needs_donor(&status) {
            self.failure = Some(Error::Trimmed);
        }
        self.status = Some((status, io.now()));
    }

    /// Whether some replica lacks rows that no store can give it. A restore waits to hear from all of those.
    fn needs_donor(&self, status: &Status) -> bool {
        let lost = Lost::of(status);
        (self.senders.is_empty() || lost.unheard.is_empty())
            && lost.spans().into_iter().any(|span| self.unfinished.overlaps(span))
    }

    fn turn(&mut self, io: &mut dyn Io) -> Result<Moment> {
        if io.now() >= self.next_ask {
            self.next_ask = io.now() + ASK_EVERY;
            self.asked += 1;
            let controllers = Vec::from_iter(self.map.with_role(Role::Controller));
            let (_, controller) = controllers[self.asked % controllers.len()];
            io.send(Peer::At(controller), Admin::Ask { id: 0, command: Box::new(Command::Glance) }.into());
        }
        let mut next = self.donor.poll(&self.map, io)?.min(self.next_ask);
        for sender in self.senders.iter_mut().filter(|_| self.unfinished.is_empty()) {
            next = next.min(sender.poll(&self.map, io)?);
        }
        Ok(next)
    }
}

impl Machine for Supply {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match message {
            Message::Admin(Admin::Answer { reply: Ok(Reply::Status(status)), .. }) => {
                if status.map.version >= self.map.version && !status.is_provisional {
                    self.hear(status, io);
                }
            }
            Message::Replicate(Replicate { ledger, step: Step::Standing(standing), .. }) => {
                if let Some(sender) = self.senders.get_mut(usize::from(ledger)) {
                    sender.receive(from, standing, io.now());
                }
            }
            Message::Survey(answer @ (Survey::Page { .. } | Survey::Refused { .. })) => {
                self.holders.receive(answer, io)
            }
            message => self.donor.receive(from, message, io),
        }
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.donor.lost(peer, io);
        self.holders.lost(peer);
        self.senders.iter_mut().for_each(|sender| sender.lost(peer, io.now()));
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        if self.failure.is_some() {
            return Moment::NEVER;
        }
        self.turn(io).unwrap_or_else(|error| {
            self.failure = Some(error);
            Moment::NEVER
        })
    }
}
