//! How controllers agree on the map, whatever the registry does.
//!
//! A registry goes back in time when it is restored, and splits in two when a member returns from an old image during a
//! partition. So its compare-and-swap is not what decides. Controllers run Paxos on the one value, in the manner of
//! CASPaxos (<https://arxiv.org/abs/1802.07000>), and the registry is where each proposal is made durable:
//!
//! 1. A proposer takes a new ballot. A majority **promises** it, and each says which is the newest map that it has.
//! 2. The proposer changes the newest of those, and writes that to the registry with the ballot in it.
//! 3. A majority **votes** for it. It is then **chosen**, and only then is it sent to any other role.
//!
//! **Every map that outranks a chosen one was made from it.** Its proposer's majority and the voters share a controller,
//! which had the chosen map before it promised. A process that edits the registry directly, as a joining controller does,
//! leaves the ballot alone. Its map gets no votes, but the next proposer builds on it, unless it was made from an old one.
//!
//! **Chosen is not saved.** A controller votes once its write of the map has ended, even in failure, as full disks must not
//! stop failovers or a cold start. Storage nodes hold their own evidence of those. Any other change is called done, or built on,
//! only once [most have saved it](Council::most_have_saved).
//!
//! Majorities are of the controllers in the last chosen map. Those change one at a time, so majorities in a row meet.
//!
//! Promises and votes are kept in memory, since a disk may be an old copy. A process that starts claims a new
//! **incarnation** of its controller, and counts only once it is [admitted](crate::admission). All pass on the latest
//! incarnations that they know of, and **a majority counts only if all in it know of the same ones**: they are in one
//! **term**. So nothing that a process said counts together with the word of one that has heard of its successor,
//! whether it has stopped or, having been cloned, is running still.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{assert_rule, rules};
use hence_wire::ballot::{Ballot, Edition, Rank};
use hence_wire::cadence::{HEARTBEAT, MISSED};
use hence_wire::map::{Map, NodeId, Role};
use hence_wire::message::control::Control;
use hence_wire::message::council::{Gossip, Incarnation};
use hence_wire::{Io, Message, Moment, Peer};

/// The time between repeats of its gossip while anything is undecided, and between its requests for a map.
const HURRIED: Duration = Duration::from_millis(50);
/// Two live processes of one controller supersede each other no more often than this, so that terms last.
const CLAIM_AGAIN: Duration = Duration::from_secs(1);
/// How long another proposer is left to write its map. It doubles with each round that chooses none.
const RIVAL_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_DOUBLINGS: u64 = 4;

struct Heard {
    gossip: Gossip,
    from: Peer,
    at: Moment,
}

/// One controller's part in the agreement, and what it has heard of the others'.
#[derive(Default)]
pub struct Council {
    own: Gossip,
    /// A hash of the incarnations.
    term: u64,
    newest: Option<Arc<Map>>,
    chosen: Option<Arc<Map>>,
    /// The controllers of the chosen map, or else of the newest. Every turn counts them, and a fleet's map is long.
    members: Vec<NodeId>,
    /// The newest map when it was admitted, until one of the present era is chosen.
    admitted_under: Option<Arc<Map>>,
    others: BTreeMap<NodeId, Heard>,
    promised_at: Moment,
    /// What the others were last told.
    told: Gossip,
    next_gossip: Moment,
    next_request: Moment,
    next_claim: Moment,
}

impl Council {
    pub fn new(node: NodeId) -> Council {
        Council { own: Gossip { node, ..Gossip::default() }, ..Council::default() }
    }

    pub fn own(&self) -> &Gossip {
        &self.own
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn newest(&self) -> Option<&Arc<Map>> {
        self.newest.as_ref()
    }

    pub fn chosen(&self) -> Option<&Arc<Map>> {
        self.chosen.as_ref()
    }

    /// Takes a map from a disk or from another controller.
    pub fn learn(&mut self, map: Arc<Map>, now: Moment) {
        if map.rank() > self.own.newest {
            self.promise(map.ballot, now);
            self.own.newest = map.rank();
            self.own.address = map.address(self.own.node, Role::Controller);
            self.newest = Some(map);
            self.list_members();
        }
    }

    /// Takes the map that the registry holds, unless a forgotten cold start left it there. Says if it did.
    ///
    /// A cold start that ends before any disk has its map leaves no trace, so the next may take the same era, and lower
    /// rounds. The first one's map then outranks maps that it was not made from. Its ballot is promised, so that the next
    /// map outranks it in turn.
    pub fn learn_stored(&mut self, map: Arc<Map>, now: Moment) -> bool {
        let is_forgotten = self.newest().is_some_and(|newest| {
            map.rank() > newest.rank()
                && map.ballot.era == newest.ballot.era
                && !map.starts.knows(newest.starts.latest())
        });
        if is_forgotten && rules::holds(1070) {
            self.promise(map.ballot, now);
            return false;
        }
        self.learn(map, now);
        true
    }

    /// Takes one that a controller has written to the registry.
    pub fn learn_offered(&mut self, map: Arc<Map>, now: Moment) {
        self.own.offered = self.own.offered.max(map.rank());
        self.learn(map, now);
    }

    /// Takes one that has been chosen.
    pub fn learn_chosen(&mut self, map: Arc<Map>, now: Moment) {
        if map.rank() > self.own.chosen {
            self.own.chosen = map.rank();
            self.chosen = Some(map.clone());
            self.list_members();
            self.learn_offered(map, now);
        }
    }

    /// Takes another controller's gossip, and asks for any map of its that this one lacks.
    pub fn hear(&mut self, from: Peer, gossip: Gossip, io: &mut dyn Io) {
        let now = io.now();
        for (&node, &incarnation) in &gossip.incarnations {
            self.note_incarnation(node, incarnation);
        }
        if self.own.is_admitted && self.is_superseded() {
            tracing::warn!("another process has claimed to be this controller, so this one no longer counts");
            self.own.is_admitted = false;
        }
        self.promise(gossip.promised, now);
        self.own.era = self.own.era.max(gossip.era);
        self.own.offered = self.own.offered.max(gossip.offered);
        if let Some(map) = self.newest.clone().filter(|map| map.rank() == gossip.chosen) {
            self.learn_chosen(map, now);
        }
        // A chosen map may have been skipped for a later one that has no votes, and the other's word counts only with it.
        let has_skipped = self.own.chosen < gossip.chosen && gossip.chosen < self.own.newest;
        let above = if has_skipped { self.own.chosen } else { self.own.newest };
        if gossip.newest > above && now >= self.next_request {
            self.next_request = now + HURRIED;
            io.send(from, Control::AskCopy { above: Some(above) }.into());
        }
        if gossip.node != self.own.node {
            self.others.insert(gossip.node, Heard { gossip, from, at: now });
        }
    }

    fn note_incarnation(&mut self, node: NodeId, incarnation: Incarnation) {
        if self.own.incarnations.get(&node) < Some(&incarnation) {
            self.own.incarnations.insert(node, incarnation);
            let bytes = postcard::to_stdvec(&self.own.incarnations).expect("they are plain data");
            self.term = xxhash_rust::xxh3::xxh3_64(&bytes);
        }
    }

    /// Whether another process has made a later claim to be this controller, or this one has yet to make any.
    pub fn is_superseded(&self) -> bool {
        self.own.incarnations.get(&self.own.node) != Some(&self.own.incarnation)
    }

    /// Claims an incarnation above all that it has heard of, if it needs one. The era and the wall clock only make it likely
    /// that this is above those that it has not heard of too.
    pub fn claim(&mut self, io: &mut dyn Io) {
        if !self.is_superseded() || io.now() < self.next_claim {
            return;
        }
        if self.own.incarnation != Incarnation::default() {
            self.next_claim = io.now() + CLAIM_AGAIN;
        }
        let last = self.own.incarnations.get(&self.own.node).copied().unwrap_or_default();
        self.own.incarnation = Incarnation {
            era: self.own.promised.era.max(last.era),
            number: io.wall().0.max(last.number + 1),
            nonce: io.random(),
        };
        self.note_incarnation(self.own.node, self.own.incarnation);
    }

    fn promise(&mut self, ballot: Ballot, now: Moment) {
        if ballot > self.own.promised {
            self.own.promised = ballot;
            self.own.is_proposing = false;
            self.promised_at = now;
        }
    }

    /// What a controller last said, if it said that in this term and this one has all the maps that it had.
    pub fn word_of(&self, node: NodeId) -> Option<&Gossip> {
        let word = if node == self.own.node { &self.own } else { &self.others.get(&node)?.gossip };
        let is_of_this_term = word.incarnations == self.own.incarnations
            && word.incarnations.get(&node) == Some(&word.incarnation);
        (is_of_this_term && word.newest <= self.own.newest && word.chosen <= self.own.chosen).then_some(word)
    }

    fn list_members(&mut self) {
        let listed =
            self.chosen().or(self.newest()).into_iter().flat_map(|map| map.with_role(Role::Controller));
        self.members = listed.map(|(node, _)| node).collect();
    }

    /// Whether most controllers are admitted, and have said something that passes the test.
    fn most(&self, test: impl Fn(&Gossip) -> bool) -> bool {
        let words = self.members.iter().filter_map(|&node| self.word_of(node));
        let count = words.filter(|word| word.is_admitted && test(word)).count();
        count > if rules::holds(510) { self.members.len() / 2 } else { 0 }
    }

    /// Lets this process count. After a `cold_start`, promises may have been forgotten, so a new era begins. The wall
    /// clock only makes it likely that this is also above the eras of any history that an operator has given up.
    pub fn admit(&mut self, cold_start: bool, io: &dyn Io) {
        self.own.is_admitted = true;
        self.admitted_under = self.newest.clone();
        self.own.cold_start = cold_start.then_some(self.term);
        if cold_start && self.own.era <= self.own.promised.era {
            self.own.era = Duration::from_micros(io.wall().0).as_secs().max(self.own.promised.era + 1);
        }
    }

    /// Takes back a cold start that has yet to write a map, if a later one turns up with other controllers. Those never answered.
    pub fn review_cold_start(&mut self) {
        if self.own.era <= self.own.chosen.ballot.era {
            self.admitted_under = None;
        }
        let has_others = |old: &mut Arc<Map>| self.newest.iter().any(|new| !new.has_controllers_of(old));
        if self.admitted_under.take_if(has_others).is_some() {
            tracing::warn!("a later map has other controllers, so this one no longer counts");
            self.own.is_admitted = false;
        }
    }

    /// Whether enough controllers have lately been heard to choose a map.
    pub fn has_quorum(&self, now: Moment) -> bool {
        self.most(|word| self.others.get(&word.node).is_none_or(|it| now.since(it.at) <= MISSED * HEARTBEAT))
    }

    /// Whether the newest map is chosen, and needs no new era.
    pub fn is_settled(&self) -> bool {
        self.own.newest == self.own.chosen && self.own.era <= self.own.chosen.ballot.era
    }

    /// Whether a round that began now could succeed, and would spoil none that is about to.
    pub fn may_propose(&self, now: Moment) -> bool {
        let Gossip { promised, offered, era, .. } = self.own;
        let failures = promised.round.saturating_sub(self.own.chosen.ballot.round + 1);
        let is_rival = |other: &Heard| other.gossip.is_proposing && other.gossip.promised == promised;
        let awaits_rival = self.others.values().any(is_rival)
            && now < self.promised_at + RIVAL_TIMEOUT * (1 << failures.min(MAX_DOUBLINGS));
        let awaits_votes = self.open_offer().is_some() && offered.ballot.era >= era;
        !awaits_rival && !awaits_votes && self.has_quorum(now)
    }

    /// Begins a round. It lasts while this controller [is proposing](Gossip::is_proposing).
    pub fn propose(&mut self, io: &mut dyn Io) {
        let Ballot { era, round, .. } = self.own.promised;
        let ballot = Ballot { era: era.max(self.own.era), round: round + 1, nonce: io.random() as u32 };
        self.promise(ballot, io.now());
        self.own.is_proposing = true;
    }

    /// The ballot of its round, once a majority has promised that.
    pub fn promised_by_most(&self) -> Option<Ballot> {
        let ballot = self.own.promised;
        (self.own.is_proposing && self.most(|word| word.promised == ballot)).then_some(ballot)
    }

    pub fn end_round(&mut self) {
        self.own.is_proposing = false;
    }

    /// The newest map, if it is not known to be chosen and may still get votes.
    pub fn open_offer(&self) -> Option<&Arc<Map>> {
        let Gossip { newest, offered, chosen, promised, .. } = self.own;
        self.newest().filter(|_| newest == offered && newest > chosen && newest.ballot >= promised)
    }

    /// Votes for the open offer.
    pub fn vote(&mut self) {
        assert_rule!(510, self.open_offer().is_some(), "a vote would break a promise");
        assert_rule!(511, self.own.is_admitted, "a controller votes that has not been admitted");
        self.own.voted = self.own.newest;
    }

    /// Notes that the newest map is chosen, if it has the votes.
    pub fn count_votes(&mut self, now: Moment) {
        let has_won = self.own.newest > self.own.chosen && self.most(|word| word.voted == self.own.newest);
        if let Some(map) = self.newest.clone().filter(|_| has_won) {
            self.learn_chosen(map, now);
        }
    }

    pub fn note_saved(&mut self, saved: Rank) {
        self.own.saved = saved;
    }

    /// Whether most controllers have on their disks the apps, and their code, of a map that passes the test.
    pub fn most_have_saved(&self, test: impl Fn(Rank) -> bool) -> bool {
        self.most(|word| test(word.saved))
    }

    pub fn note_enforced(&mut self, enforced: Edition) {
        self.own.enforced = enforced;
    }

    /// Whether no gateway can have leases from a majority, and yet judge calls by what this map has changed.
    pub fn most_enforce(&self, edition: Edition) -> bool {
        self.most(|word| word.enforced >= edition)
    }

    /// Sends a message to the controllers of its maps, and to any other that has lately spoken to it.
    pub fn broadcast(&self, message: Message, io: &mut dyn Io) {
        let listed = self.chosen.iter().chain(&self.newest).flat_map(|map| map.with_role(Role::Controller));
        let mut routes = BTreeMap::from_iter(listed.map(|(node, address)| (node, Peer::At(address))));
        for (&node, other) in self.others.iter().filter(|(_, it)| io.now().since(it.at) <= MISSED * HEARTBEAT)
        {
            if other.gossip.address.is_none_or(|address| routes.get(&node) != Some(&Peer::At(address))) {
                routes.insert(node, other.from);
            }
        }
        routes.remove(&self.own.node);
        routes.into_values().for_each(|peer| io.send(peer, message.clone()));
    }

    /// Tells the others what has changed. Returns when to repeat that.
    pub fn gossip(&mut self, io: &mut dyn Io) -> Moment {
        if self.own != self.told || io.now() >= self.next_gossip {
            let is_calm = self.own.is_admitted && self.is_settled() && !self.own.is_proposing;
            self.next_gossip = io.now() + if is_calm { HEARTBEAT } else { HURRIED };
            self.told = self.own.clone();
            self.broadcast(Control::Gossip(Box::new(self.own.clone())).into(), io);
        }
        self.next_gossip
    }
}
