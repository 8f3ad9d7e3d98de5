//! The hashes that name the receipts of a request for a route. They are part of the disk format.
//!
//! A call names its function, but a route's is whichever the present deploy matches. That decides the request's guard, and
//! whether it counts as its sender's or as a stranger's. So a request first saves a [move](crate::guards) that records both, under
//! a name that follows from [what its client sent](RouteKey). Its outcome is saved where the *saved* move leads, under the
//! name that a call would have there.
//!
//! Strangers share their keys, and a webhook's may be as easy to guess as an order's number. So each request with such a key
//! has a name of its own, and only one with the same headers is given the outcome. Any other is refused. Those that
//! [proxies add](hence_wire::route::PROXY_HEADERS) may differ if the route has not read them, as the outcome then owes them nothing.
//!
//! Invariants:
//!
//! - No deploy changes the name of a request's first receipt, or its ledger.
//! - A fingerprint covers all that a retry must show: the request, and its sender's credential or else a key that nobody could guess.
//! - No first receipt is saved while level 1's may be elsewhere. That one is asked for first, unless the move leads to it.

use hence_jobs::hash;
use hence_lattice::Text;
use hence_wire::failure::Failure;
use hence_wire::level::Since;
use hence_wire::map::Manifest;
use hence_wire::message::append::{Attempt, Claim, Issued};
use hence_wire::message::invoke::{IdempotencyKey, Outcome};
use hence_wire::route_key::RouteKey;
use hence_wire::salt::{SALTED, SALTED_NAME, Salt, name_of_arguments};

use crate::job::{Job, RootKind};
use crate::{claim, owner};

/// A first move with this leads to no guard.
pub const NO_GUARD: u128 = 0;

/// One request, as far as it has come.
pub struct RouteClaim<'a> {
    job: &'a Job,
    client: &'a IdempotencyKey,
    key: &'a str,
    salt: Option<&'a Salt>,
    former: &'a [Text],
    sent: &'a RouteKey,
}

impl<'a> RouteClaim<'a> {
    /// `None` unless the job is a request for a route, with a client's key and at level 2.
    pub fn of(job: &'a Job) -> Option<RouteClaim<'a>> {
        let RootKind::Request { key: Some(client), .. } = &job.root.kind else { return None };
        let IdempotencyKey::Client { key, salt, former, route: Since(Some(sent)), .. } = client else {
            return None;
        };
        Some(RouteClaim { job, client, key, salt: salt.as_ref(), former, sent })
    }

    /// The same, only until it has followed its first move.
    pub fn beginning(job: &'a Job) -> Option<RouteClaim<'a>> {
        RouteClaim::of(job).filter(RouteClaim::is_first)
    }

    fn is_first(&self) -> bool {
        self.job.moves.count == 0
    }

    fn runs_as_stranger(&self) -> bool {
        self.job.scope.caller.scope() == Some("")
    }

    /// Whether its receipts are among strangers'. The deploy that its first attempt met has decided that.
    fn is_strangers(&self) -> bool {
        if self.is_first() { self.runs_as_stranger() } else { self.job.moves.is_strangers }
    }

    /// Whether other strangers may well have the same key.
    fn shares_key(&self) -> bool {
        self.is_strangers() && self.salt.is_some()
    }

    fn sender(&self) -> u128 {
        hash(self.sent.sender.as_ref().map(|it| it.as_bytes()).as_slice())
    }

    /// The part of its name that has nothing of the request but its key.
    fn stem(&self, namespace: &str) -> u128 {
        if self.is_first() {
            return hash(&[
                b"route",
                namespace.as_bytes(),
                self.key.as_bytes(),
                &self.sender().to_le_bytes(),
            ]);
        }
        let scope = if self.is_strangers() { Some("") } else { self.sent.sender.as_deref() };
        claim::name_in_scope(namespace, self.key, scope, self.job)
    }

    /// The salt, if its name has a hash of the request that needs one.
    fn salt_of_name(&self) -> Option<&Salt> {
        self.salt.filter(|_| self.is_first() || self.is_strangers())
    }

    fn name(&self, namespace: &str) -> u128 {
        match self.salt_of_name() {
            Some(salt) => self.salted_name(namespace, salt, 0),
            None if self.is_first() => {
                hash(&[&self.stem(namespace).to_le_bytes(), &self.sent.request.to_le_bytes()])
            }
            None => self.stem(namespace),
        }
    }

    fn salted_name(&self, namespace: &str, Salt(salt): &Salt, headers: u128) -> u128 {
        let [sender, request, headers] = [self.sender(), self.sent.request, headers].map(u128::to_le_bytes);
        name_of_arguments(self.stem(namespace), hash(&[salt, &sender, &request, &headers]))
    }

    /// The name under which it is [turned away](RouteClaim::set_apart), if that is another.
    fn name_of_copies(&self, namespace: &str) -> Option<u128> {
        let salt = self.salt.filter(|_| self.is_strangers() && !self.is_first())?;
        Some(self.salted_name(namespace, salt, self.sent.headers))
    }

    /// The fingerprint of its receipt, if that has this `name`.
    fn fingerprint(&self, namespace: &str, name: u128) -> u64 {
        let headers = if self.job.has_read_proxy_header { self.sent.headers } else { self.sent.own_headers };
        self.fingerprint_with(namespace, name, headers)
    }

    fn fingerprint_with(&self, namespace: &str, name: u128, headers: u128) -> u64 {
        let proof = match self.salt {
            _ if self.sent.is_verified && !self.is_strangers() => self.sender(),
            Some(_) => headers,
            None => 0,
        };
        let (mark, secret) = match (self.salt, self.salt_of_name()) {
            (None, _) => (owner::MARK, self.key.as_bytes()),
            (Some(Salt(salt)), None) => (SALTED, &salt[..]),
            (Some(Salt(salt)), Some(_)) => (SALTED_NAME, &salt[..]),
        };
        let fingerprint =
            hash(&[b"route", &self.sent.request.to_le_bytes(), &proof.to_le_bytes(), secret]) as u64;
        owner::sign(mark, namespace, Claim { key: name, fingerprint, issued: Issued::Unknown }).fingerprint
    }

    /// Gives an attempt the claim, the marks and the guard of its present receipt, in place of those that a call would have.
    pub fn name_attempt(&self, namespace: &str, attempt: &mut Attempt) {
        let name = self.name(namespace);
        attempt.claim = Claim { key: name, fingerprint: self.fingerprint(namespace, name), ..attempt.claim };
        // As a restore or an export keeps it.
        let kept = |namespace: &str| match self.salt_of_name() {
            Some(_) => name_of_arguments(self.stem(namespace), 0),
            None => self.name(namespace),
        };
        let imported = self.former.iter().map(|former| Claim::mark(namespace, kept(former)));
        let others = [
            Some(kept(namespace)),
            self.name_of_copies(namespace),
            self.claim_at_level_1(namespace).map(|it| it.key),
        ];
        attempt.marks = others.into_iter().flatten().filter(|&other| other != name).chain(imported).collect();
        if self.is_first() {
            // A restored cluster has other salts, and must find the same ledger.
            attempt.guard = Some(self.stem(namespace));
            attempt.marks.extend(claim::imported_marks(namespace, &self.key_at_level_1(), self.job));
        }
    }

    /// A forger who has guessed the key must not use it up. So a refusal that writes nothing is only for copies of its request.
    pub fn set_apart(&self, namespace: &str, attempt: &mut Attempt) {
        let is_refusal =
            matches!(&attempt.outcome, Outcome::Returned(it) if hence_wire::route::turns_away(it));
        if let Some(name) =
            self.name_of_copies(namespace).filter(|_| is_refusal && attempt.writes().is_empty())
        {
            attempt.marks.retain(|&mark| mark != name);
            attempt.marks.push(std::mem::replace(&mut attempt.claim.key, name));
            attempt.claim.fingerprint = self.fingerprint(namespace, name);
        }
    }

    /// The fingerprints that its receipt may have, besides that of an attempt with this `name`.
    pub fn other_fingerprints(&self, namespace: &str, name: u128) -> Vec<u64> {
        let mut others = Vec::new();
        for other in self.name_of_copies(namespace).into_iter().chain([self.name(namespace)]) {
            let headers = [self.sent.own_headers, self.sent.headers];
            others.extend(headers.map(|headers| self.fingerprint_with(namespace, other, headers)));
        }
        others.dedup();
        let own = self.fingerprint(namespace, name);
        others.retain(|&other| other != own);
        others.extend(self.claim_at_level_1(namespace).map(|it| it.fingerprint));
        others
    }

    /// Its key, as level 1 has it.
    pub fn key_at_level_1(&self) -> IdempotencyKey {
        let mut client = self.client.clone();
        if let (IdempotencyKey::Client { key, salt, .. }, Some(other)) = (&mut client, &self.sent.at_level_1)
        {
            (*key, *salt) = (other.0.clone(), Some(other.1));
        }
        client
    }

    /// The claim that level 1 would make under its present guard. Those fingerprints cover no credential, so there is none
    /// unless it runs as whom its receipts belong to.
    fn claim_at_level_1(&self, namespace: &str) -> Option<Claim> {
        (!self.is_first() && self.is_strangers() == self.runs_as_stranger())
            .then(|| claim::claim(namespace, &self.key_at_level_1(), self.job))
    }

    /// Whether a first receipt with this outcome leads to where level 1 has its own.
    pub fn leads_to_level_1(&self, outcome: &Outcome) -> bool {
        let there = self.job.scope.guard.unwrap_or(NO_GUARD);
        self.sent.at_level_1.is_none() && self.job.destination(outcome) == Some(there)
    }

    /// Its first move, unless its function must run to compute that.
    pub fn first_move(&self, manifest: &Manifest) -> Option<Outcome> {
        let Job { root, scope, .. } = self.job;
        let declared = manifest.functions.get(&root.function).filter(|it| !it.computes_guard)?;
        let guard = match &declared.guard {
            Some(name) => claim::guard(name, &root.arguments, &scope.caller),
            // With none, its name would choose its ledger, and that has a salt.
            None if self.shares_key() => hash(&[b"route", self.key.as_bytes()]),
            None => NO_GUARD,
        };
        Some(Failure::Moved(guard).into())
    }

    /// A first receipt's outcome as it is saved. A move also says whose the later receipts are.
    pub fn first_outcome(&self, outcome: Outcome) -> Outcome {
        match self.job.destination(&outcome) {
            Some(guard) if self.runs_as_stranger() => Failure::strangers_move(guard),
            _ => outcome,
        }
    }
}
