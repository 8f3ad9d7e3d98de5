use std::borrow::Cow;

use hence_causal::{BadToken, StartId, Time};
use hence_jwt::BadJwt;
use hence_wire::flow::{Overloaded, Resource};

/// Every way in which a call can end without its function's outcome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Problem {
    BadRequest(&'static str),
    BadJson(String),
    BadToken,
    LostHistory,
    /// The same, unless it is this gateway that has yet to hear of the token's start.
    UnknownStart(StartId),
    TokenTooOld,
    /// With the cluster's date, by which the client can date its next keys. It is zero if unknown.
    KeyFromFuture(Time),
    Unauthorized,
    BadJwt(BadJwt),
    /// It is no 401, on which clients sign their users out.
    IssuerUnreachable,
    Forbidden(&'static str),
    NoSuchPath,
    NoSuchApp,
    NoSuchFunction,
    NoSuchRoute,
    /// With those that are allowed.
    WrongMethod(Cow<'static, str>),
    TooSlow,
    KeyReused,
    /// The same.
    KeyExpired(Time),
    /// With the version that the stream has gone back to.
    StreamRewound(Time),
    BodyTooLarge,
    HeadTooLarge,
    Overloaded(Overloaded),
    /// The same, for an end user, who is told nothing of the cluster.
    Busy,
    /// One user has more calls waiting than is fair.
    TooManyCalls,
    TooManyWaits,
    TooManyKeys,
    ResultsTooLarge,
    Starting,
    NoLease,
    CacheStuck,
    /// Only a health check gets this. To HAProxy its status means that calls under way may finish.
    SlowMachine,
    /// Only a health check gets this.
    AwaitingTurn,
    Stopped,
    NoExecutor,
    Unavailable,
    /// With the CPU time that the call took.
    TooManyMisses(std::time::Duration),
    BrokenCode,
    IndexNotBuilt,
    TimedOut,
    /// The same for a batch, with the places of the queries that did.
    QueriesTimedOut(Vec<usize>),
    StorageFull,
}

/// Says what it means to be short of a resource.
fn shortage(resource: Resource) -> &'static str {
    match resource {
        Resource::Cpu => "the function has more calls than the app's executors can run",
        Resource::SlowLane => "the function computes for long, and too many of its calls wait",
        Resource::Memory => "there is no room to hold more of the app's calls",
        Resource::Reads => "the function's calls miss more keys than can be read",
        Resource::Guard => "too many calls wait for this value of the guard",
        Resource::Commits => "there are more writes than a ledger can save",
    }
}

impl From<BadToken> for Problem {
    fn from(why: BadToken) -> Problem {
        match why {
            BadToken::Foreign => Problem::BadToken,
            BadToken::UnknownStart(start) => Problem::UnknownStart(start),
            BadToken::Lost => Problem::LostHistory,
        }
    }
}

impl From<BadJwt> for Problem {
    fn from(why: BadJwt) -> Problem {
        Problem::BadJwt(why)
    }
}

impl Problem {
    pub fn status(&self) -> u16 {
        self.row().0
    }

    /// Whether sending the call again, with the same idempotency key, may succeed.
    pub fn is_retryable(&self) -> bool {
        matches!(self.status(), 408 | 429 | 500..)
    }

    /// Whether a newer map might not give this answer.
    pub(crate) fn rests_on_map(&self) -> bool {
        use Problem::*;
        matches!(
            self,
            Unauthorized
                | BadJwt(_)
                | Forbidden(_)
                | NoSuchApp
                | NoSuchFunction
                | NoSuchPath
                | NoSuchRoute
                | WrongMethod(_)
                | Stopped
                | StreamRewound(_)
        )
    }

    /// The cluster's date, if the problem is with that of a key.
    pub(crate) fn date(&self) -> Option<Time> {
        match *self {
            Problem::KeyFromFuture(date) | Problem::KeyExpired(date) if date > Time::ZERO => Some(date),
            _ => None,
        }
    }

    /// The HTTP status, the `code` and the `detail`.
    pub fn describe(&self) -> (u16, &'static str, Cow<'_, str>) {
        let (status, code, detail) = self.row();
        match self {
            Problem::Overloaded(cause) => (status, code, format!("{cause}: {detail}").into()),
            Problem::WrongMethod(allowed) => (status, code, format!("{detail} {allowed}").into()),
            Problem::StreamRewound(Time(version)) => {
                (status, code, detail.replace("VERSION", &version.to_string()).into())
            }
            Problem::BadJwt(why) => (status, code, format!("{detail}: {why}").into()),
            _ => (status, code, detail.into()),
        }
    }

    #[rustfmt::skip]
    fn row(&self) -> (u16, &'static str, &str) {
        use Problem::*;
        match self {
            BadRequest(why) => (400, "bad_request", why),
            BadJson(why) => (400, "bad_json", why),
            BadToken => (400, "bad_token", "Hence-Session holds a token that this cluster did not issue"),
            LostHistory | UnknownStart(_) => (400, "lost_history", "the cluster has gone back in time, and lacks what this session has seen"),
            TokenTooOld => (400, "token_too_old", "the token cannot tell what a write with onlySeen should overrule: read again, and send the new token"),
            KeyFromFuture(_) => (400, "key_from_future", "the idempotency key's time is far ahead: check the client's clock, or leave out the key's dashes if it is a hash"),
            TooManyKeys => (400, "too_many_keys", "a watched query may read 10,000 keys at most, and those of one call 50,000"),
            ResultsTooLarge => (400, "results_too_large", "the results of the queries that one call watches may be 16 MiB at most"),
            Unauthorized => (401, "unauthorized", "send `Authorization: Bearer KEY`, with a key from `hence key APP`, or a user's JWT"),
            BadJwt(_) => (401, "unauthorized", "the JWT is refused"),
            IssuerUnreachable => (503, "issuer_unreachable", "no JWT can be checked until its issuer's keys can be fetched again: see `hence auth`"),
            Forbidden(why) => (403, "forbidden", why),
            NoSuchPath => (404, "not_found", "calls go to POST /v1/apps/{app}/call/{function}"),
            NoSuchApp => (404, "no_such_app", "no app of that name is deployed"),
            NoSuchFunction => (404, "no_such_function", "the app exports no function of that name"),
            NoSuchRoute => (404, "no_such_route", "no route matches this path"),
            WrongMethod(_) => (405, "method_not_allowed", "this path takes only"),
            TooSlow => (408, "request_timeout", "the request took too long to arrive"),
            KeyReused => (409, "key_reused", "this idempotency key was first used with other arguments"),
            StreamRewound(Time::ZERO) => (409, "stream_rewound", "ids have been lost, and only the receiver can name those that it has. List its ids in a file, and then run `hence changes APP STREAM --ids FILE`"),
            StreamRewound(_) => (409, "stream_rewound", "the data has come from a backup, so the receiver may have changes that are lost. Delete its records whose version is above VERSION, and then run `hence changes APP STREAM --rewound VERSION`"),
            KeyExpired(_) => (410, "key_expired", "this idempotency key is too old to tell whether it was applied"),
            BodyTooLarge => (413, "body_too_large", "a body may be 4 MiB at most"),
            HeadTooLarge => (431, "headers_too_large", "headers may be 32 KiB and 100 lines at most"),
            Overloaded(cause) => (429, "overloaded", shortage(cause.resource)),
            Busy => (429, "overloaded", "the app has more calls than it can serve"),
            TooManyCalls => (429, "too_many_calls", "this caller has too many calls of the function waiting"),
            TooManyWaits => (429, "too_many_waits", "there is no room for more waiting calls of this caller at this gateway"),
            Starting => (503, "starting", "this gateway has not heard from a controller yet"),
            NoLease => (503, "no_lease", "this gateway has no lease from most of the controllers: try another, or see `hence status`"),
            CacheStuck => (503, "cache_stuck", "this machine's cache is stuck: see `hence status`"),
            AwaitingTurn => (503, "awaiting_turn", "this machine is new, and waits until the stores can fill its cache"),
            SlowMachine => (404, "slow_machine", "this machine keeps stalling, and the others do not: send new calls to them"),
            Stopped => (503, "stopped", "the app may have no executors: raise its limit with `hence scale`"),
            NoExecutor => (503, "no_executor", "no executor of the app can be reached"),
            Unavailable => (503, "unavailable", "no executor could finish the call: see `hence status`"),
            TooManyMisses(_) => (503, "too_many_misses", "the call ran out of CPU time or memory on reads that were not cached: try again, or read less in one call"),
            BrokenCode => (503, "broken_code", "the app's code does not load: see `hence logs APP`, mend it, and deploy it again"),
            IndexNotBuilt => (503, "index_not_built", "the call reads an index that is not built yet: try again, or see `hence indexes APP`"),
            TimedOut => (504, "timed_out", "the call ran out of time, and may or may not have been applied"),
            QueriesTimedOut(_) => (504, "timed_out", "a watched query ran out of time"),
            StorageFull => (507, "storage_full", "the cluster's disks are too full for this write: delete data, or add storage"),
        }
    }
}
