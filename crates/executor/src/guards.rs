//! Guards whose values the app's code computes.
//!
//! A guard names a request's receipt and chooses its ledger, so every attempt must find the same one. But a computed
//! value may differ in a retry, after a deploy or with a renewed JWT, and the function may have gone altogether.
//!
//! So every attempt begins under the guard that follows from the request alone. If the function needs
//! another, the outcome that is saved there is a forwarding address, [`Failure::Moved`], and the request runs again under
//! the guard that the *saved* outcome names. A ledger keeps only the first outcome, so all attempts go the same way.
//! If the value has changed by then, it moves again.
//!
//! A mutation that has gained a guard uses the same moves. Its requests begin under no guard, as those before that deploy did.
//!
//! Two live attempts that need different guards could move each other on without end, as a move is quicker than a run. So
//! one that has saved a move, and then meets another's, pauses to let its rival finish, for twice as long each time, and
//! for no less than its own run took.
//! Others' moves never count against an attempt.
//!
//! Invariants:
//!
//! - Under each guard, a client's key has a row of receipts, of which all but the last are moves. A request takes the next
//!   each time that it comes there. So no way runs in a circle, and all that end under one guard meet, wherever they began.
//! - No move is much older than the outcome that it leads to (rule 672). A key with no date would count as new once the move
//!   had expired, so an attempt with such a key saves each move again as it follows it.

use hence_causal::rules;
use hence_wire::failure::Failure;
use hence_wire::map::{COMPUTED_GUARD, Manifest};
use hence_wire::message::invoke::{IdempotencyKey, Outcome};

use crate::call::CallId;
use crate::claim;
use crate::guard_state::FirstGuard;
use crate::job::{Job, RootKind};
use crate::route_claim::{NO_GUARD, RouteClaim};
use crate::work::Work;

/// A value that is new in every run, as a random one is, ends its request after this many.
const MAX_VALUES: u8 = 8;
const UNSETTLED: &str =
    "the guard's value differs in every run: it must follow from the arguments and the user";

/// What a caller is told whose callee needs another guard.
pub fn not_held(function: &str, guard: &str) -> String {
    format!("{function} guards on `{guard}`, and this request does not hold that guard")
}

impl Work {
    /// Fails unless the call's request holds the guard with this name and value.
    pub(crate) fn require_guard(&mut self, call: CallId, name: &str, value: &str) -> Result<(), String> {
        let call = self.calls.get(&call).ok_or("the call is over")?;
        let job = self.jobs.get_mut(&call.job).ok_or("the request is over")?;
        let guard = claim::guard_with_value(name, value);
        if job.scope.guard == Some(guard) {
            return Ok(());
        }
        if call.depth == 0 {
            if !rules::holds(670) && job.is_request() || !rules::holds(683) && job.step.is_some() {
                job.scope.guard = Some(guard);
                return Ok(());
            }
            job.run.first.needed_guard = Some(guard);
        }
        Err(not_held(&call.function, name))
    }
}

impl Job {
    /// Takes the guard of this name that follows from the request, unless it has moved to another, or has a job's.
    pub(crate) fn take_guard(&mut self, name: Option<&str>) {
        if self.moves.count == 0 && self.step.is_none() {
            let name = match (self.moves.first, name) {
                (FirstGuard::Unguarded, _) => None,
                (_, name) => {
                    let is_computed = name == Some(COMPUTED_GUARD);
                    self.moves.first = if is_computed { FirstGuard::StandIn } else { FirstGuard::Declared };
                    name
                }
            };
            self.scope.guard =
                name.map(|name| claim::guard(name, &self.root.lasting_arguments(), &self.scope.caller));
        }
    }

    /// The outcome of a request that earlier code has left under another guard than its function's argument names,
    /// or of one for a route that has yet to save its first move.
    pub(crate) fn move_to_declared_guard(&self, manifest: &Manifest) -> Option<Outcome> {
        if let Some(route) = RouteClaim::beginning(self) {
            return route.first_move(manifest);
        }
        if self.moves.count == 0 && self.step.is_none() && self.moves.first != FirstGuard::Unguarded {
            return None;
        }
        let declared = manifest.functions.get(&self.root.function).filter(|it| !it.computes_guard)?;
        let needed = claim::guard(declared.guard.as_ref()?, &self.root.arguments, &self.scope.caller);
        (self.scope.guard != Some(needed)).then(|| Failure::Moved(needed).into())
    }

    /// The outcome of a run, given that of its first call, which may have failed only for want of a guard.
    pub(crate) fn outcome_of_run(&mut self, outcome: Outcome) -> Outcome {
        let guard = match Failure::of(&outcome) {
            Some(Failure::Moved(guard)) => Some(guard),
            Some(Failure::Error { .. }) => self.run.first.needed_guard,
            None => None,
        };
        let Some(guard) = guard else { return outcome };
        let own = &mut self.moves;
        if own.needed.replace(guard) != Some(guard) {
            own.values = own.values.saturating_add(1);
        }
        if own.values > MAX_VALUES { Outcome::Threw(UNSETTLED.into()) } else { Failure::Moved(guard).into() }
    }

    /// Its idempotency key, if its client gave one.
    pub(crate) fn clients_key(&self) -> Option<&str> {
        match &self.root.kind {
            RootKind::Request { key: Some(IdempotencyKey::Client { key, .. }), .. } => Some(key),
            _ => None,
        }
    }

    /// The guard that one of its saved outcomes names, if that is a move.
    pub(crate) fn destination(&self, outcome: &Outcome) -> Option<u128> {
        Failure::destination(outcome, self.clients_key().unwrap_or_default())
    }

    /// Takes the guard that an outcome names.
    pub(crate) fn follow_move(&mut self, guard: u128, outcome: &Outcome) {
        let (begins_route, own) = (RouteClaim::beginning(self).is_some(), &mut self.moves);
        if begins_route {
            own.is_strangers = Failure::is_among_strangers(outcome);
            self.scope.guard = Some(guard).filter(|&guard| guard != NO_GUARD);
        } else {
            own.visited.extend(self.scope.guard.replace(guard).filter(|_| !own.is_named_by_count));
        }
        own.is_named_by_count = own.count > 0 && Failure::is_unsigned_move(outcome);
        own.count += 1;
    }

    /// How often it has been moved on from its guard. `None` if an earlier release's second or later move has led it there.
    pub(crate) fn earlier_visits(&self) -> Option<u32> {
        let visits = self.moves.visited.iter().filter(|&&guard| Some(guard) == self.scope.guard);
        (!self.moves.is_named_by_count).then(|| visits.count() as u32)
    }
}
