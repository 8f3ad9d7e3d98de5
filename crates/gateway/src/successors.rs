//! Gives a running request, whose route a deploy may have replaced, to the route that its path now leads to.
//!
//! Invariant: none of its attempts has been saved or ever will be, so it goes on as if it had come after the deploy.

use hence_wire::level::Since;
use hence_wire::message::invoke::IdempotencyKey;

use crate::Problem;
use crate::call::{Directory, begins_unguarded};
use crate::credentials::{check_caller, checks_otherwise};
use crate::pending::Job;

impl Directory {
    /// Makes a job one for that route, or fails as a request that came now would. `nonce` replaces a key that the gateway made.
    pub(crate) fn pass_to_successor(&self, job: &mut Job, nonce: u128) -> Result<(), Problem> {
        let request = &mut job.request;
        let is_mutation = request.key.is_some();
        // A query's lease may be unconfirmed.
        let refusal = |problem| if is_mutation { problem } else { Problem::Unavailable };
        let found = self.keys.sites.find_again(&request.arguments).ok_or(Problem::Unavailable)?;
        let (found, arguments) = found.map_err(refusal)?;
        let old = job.map.as_ref().and_then(|map| map.apps.get(&request.app)).ok_or(Problem::Unavailable)?;
        let new = &self.map.apps[found.app];
        let (was, is) = (&old.manifest.functions[&request.function], &new.manifest.functions[found.function]);
        // At level 1 a key may be a hash of the earlier route's arguments, where no retry would look.
        let is_of_level_1 = matches!(request.key, Some(IdempotencyKey::Client { route: Since(None), .. }));
        let is_same_app = *found.app == request.app && old.manifest.namespace == new.manifest.namespace;
        if !is_same_app
            || checks_otherwise(was.access, is.access)
            || is_of_level_1 && *found.function != request.function
        {
            return Err(Problem::Unavailable);
        }
        if !job.is_internal {
            check_caller(is.access, request.caller.is_end_user, request.caller.user.is_some())
                .map_err(refusal)?;
        }
        // The old one may have a receipt, for a move to the earlier route's guard.
        if let Some(IdempotencyKey::Gateway { nonce: old, .. }) = &mut request.key {
            *old = nonce;
        }
        (request.function, request.arguments) = (found.function.clone(), arguments.as_str().into());
        (request.code, request.secrets) = (new.code, self.secrets_of(found.app));
        request.begins_unguarded = is_mutation && begins_unguarded(new, found.function);
        request.busy_guard = None;
        job.map = Some(self.map.clone());
        Ok(())
    }
}
