//! When to send an attempt to which of its key's [owners](hence_wire::growth), and by way of which member.

use std::sync::Arc;
use std::time::Duration;

use hence_causal::{LedgerId, rules};
use hence_wire::message::append::{Attempt, Expiry, Purpose, Verdict};
use hence_wire::message::watch::Directory;
use hence_wire::{Address, Moment, Peer, Table, codec};

const SOON: Duration = Duration::from_millis(10);
/// An attempt goes to a new leader at once. This is only for one lost without a sign.
const UNANSWERED: Duration = Duration::from_secs(1);
/// A detour that has worked is taken at once for this long. A guarded mutation that waited for the
/// leader before every attempt would lose each time to those that can reach it.
const DETOUR_STANDS: Duration = Duration::from_secs(2);

pub struct Submission {
    pub attempt: Arc<Attempt>,
    /// The request's own attempt, while the one above asks for its receipt in [another ledger](hence_wire::rerouting), or
    /// under [another name](crate::route_claim).
    held: Option<Arc<Attempt>>,
    /// Its size in a message.
    pub bytes: usize,
    pub last_sent: Moment,
    /// The owner that it has come to, once it has been routed. None before that one has its receipt, or ever will.
    ledger: Option<LedgerId>,
    /// What one of those has said, which stands unless a later one has a receipt.
    pub expiry: Option<Expiry>,
    state: State,
    next_try: Moment,
}

#[derive(Clone, Copy)]
enum State {
    /// No copy is out, or the last is known to have come to nothing.
    Unsent,
    /// The member owes an answer.
    Awaiting { leader: Address, member: Address },
    /// No answer will come, though the copy may be saved.
    Unanswered { leader: Address },
}

impl Submission {
    pub fn new(attempt: Attempt, now: Moment) -> Submission {
        let bytes = codec::size(&attempt);
        Submission {
            attempt: Arc::new(attempt),
            held: None,
            bytes,
            last_sent: now,
            ledger: None,
            expiry: None,
            state: State::Unsent,
            next_try: now,
        }
    }

    /// Holds an attempt back until a `question` has shown that its request has no receipt elsewhere.
    pub fn after_asking(question: Attempt, attempt: Attempt, now: Moment) -> Submission {
        assert!(
            attempt.writes().is_empty(),
            "a request has written under the guard that stands in for its own"
        );
        Submission { held: Some(attempt.into()), ..Submission::new(question, now) }
    }

    /// What the request is to have saved or answered, whether or not that is held back.
    pub fn own_attempt(&self) -> &Arc<Attempt> {
        self.held.as_ref().unwrap_or(&self.attempt)
    }

    pub fn asks_under_other_name(&self) -> bool {
        self.own_attempt().claim.key != self.attempt.claim.key
    }

    /// The attempt that was held back, if the verdict says that there is no receipt. It only asks if there may have been one.
    pub fn release(&mut self, verdict: &Verdict, now: Moment) -> Option<Submission> {
        let expiry = match *verdict {
            Verdict::NoReceipt => None,
            // That receipt is another request's, or has a later level's fingerprint.
            Verdict::KeyReused if self.asks_under_other_name() => None,
            Verdict::KeyExpired => Some(Expiry::KeyExpired),
            Verdict::Late(time) => Some(Expiry::Late(time)),
            _ => return None,
        };
        let mut attempt = Arc::unwrap_or_clone(self.held.take()?);
        if expiry.is_some() {
            attempt.purpose = Purpose::Ask;
        }
        Some(Submission { expiry, ..Submission::new(attempt, now) })
    }

    /// The ledger that it is to be sent to, and its members. There are none while the directory lacks that ledger.
    pub fn ledger<'a>(&self, directory: &'a Directory) -> (LedgerId, &'a [Address]) {
        let ledger = self
            .ledger
            .unwrap_or_else(|| self.attempt.first_ledger(directory.ledgers.len(), &directory.growths));
        (ledger, directory.ledgers.get(usize::from(ledger)).map_or(&[], Vec::as_slice))
    }

    /// Whether it has come to that ledger, or beyond.
    pub fn has_reached(&self, ledger: LedgerId) -> bool {
        self.ledger >= Some(ledger)
    }

    /// Goes on to its key's next owner.
    pub fn move_on(&mut self, to: LedgerId, expiry: Option<Expiry>, now: Moment) {
        if expiry.is_some() && rules::holds(745) {
            self.expiry = self.expiry.or(expiry);
            Arc::make_mut(&mut self.attempt).purpose = Purpose::Ask;
        }
        self.ledger = Some(to);
        self.state = State::Unsent;
        self.next_try = now;
    }

    /// Who led when it was last sent, if that copy may yet be saved.
    pub fn leader(&self) -> Option<Address> {
        match self.state {
            State::Unsent => None,
            State::Awaiting { leader, .. } | State::Unanswered { leader } => Some(leader),
        }
    }

    /// The member to send it to, if it is due or its ledger has a new leader, who is the first of `members`. After no
    /// answer it goes by way of the next member, in case only the path to the leader is cut.
    pub fn next_hop(&self, members: &[Address], detours: &mut Detours, now: Moment) -> Option<Address> {
        let first = *members.first()?;
        if now < self.next_try && self.leader().is_none_or(|leader| leader == first) {
            return None;
        }
        let backup = match self.state {
            State::Awaiting { leader, member } if leader == first => {
                members.iter().copied().skip_while(|&it| it != member).nth(1)
            }
            State::Unanswered { leader } if leader == first => None,
            _ => detours.to(first, now).filter(|backup| members.contains(backup)),
        };
        Some(backup.unwrap_or(first))
    }

    pub fn sent(
        &mut self,
        ledger: LedgerId,
        leader: Address,
        member: Address,
        request_limit: Duration,
        now: Moment,
    ) {
        self.ledger = Some(ledger);
        self.state = State::Awaiting { leader, member };
        self.last_sent = now;
        self.next_try = now + UNANSWERED.min(request_limit / 3);
    }

    pub fn awaits(&self, peer: Peer) -> bool {
        matches!(self.state, State::Awaiting { member, .. } if Peer::At(member) == peer)
    }

    pub fn retry_soon(&mut self, now: Moment) {
        self.next_try = now + SOON;
    }

    /// The member could not judge it.
    pub fn put_off(&mut self, now: Moment) {
        self.state = self.leader().map_or(State::Unsent, |leader| State::Unanswered { leader });
        self.retry_soon(now);
    }

    /// The leader has turned that copy down, so it is as if never sent.
    pub fn turned_down(&mut self, now: Moment) {
        self.state = State::Unsent;
        self.retry_soon(now);
    }
}

/// By leader, the backup through which it was last reached, and until when to go that way.
#[derive(Default)]
pub struct Detours(Table<Address, (Address, Moment)>);

impl Detours {
    fn to(&mut self, leader: Address, now: Moment) -> Option<Address> {
        self.0.retain(|_, (_, until)| now < *until);
        self.0.get(&leader).map(|&(backup, _)| backup)
    }

    pub fn worked(&mut self, leader: Address, backup: Address, now: Moment) {
        self.0.entry(leader).or_insert((backup, now + DETOUR_STANDS));
    }
}
