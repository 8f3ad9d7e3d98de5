//! What a waiting call asks: one query or a batch, each with the digest of the outcome that its client has.

use std::time::Duration;

use hence_lattice::Place;
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::{Call, Problem};

const MAX_WAIT_MS: u32 = 300_000;
const MAX_QUERIES: usize = 256;

pub struct Query {
    function: String,
    arguments: String,
    pub unless: Option<String>,
}

pub struct Question {
    /// What all its queries share.
    call: Call<String>,
    pub queries: Vec<Query>,
    pub is_batch: bool,
    pub wait: Duration,
    /// About the memory that it takes.
    pub bytes: usize,
}

/// An item of a batch's body.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Item<'a> {
    function: String,
    #[serde(borrow, default = "no_arguments")]
    args: &'a RawValue,
    unless: Option<String>,
}

fn no_arguments<'a>() -> &'a RawValue {
    serde_json::from_str("{}").expect("that is JSON")
}

impl Question {
    pub fn of(call: Call<&str>) -> Result<Question, Problem> {
        let millis = call.wait.map_or(Some(0), |text| text.parse().ok().filter(|&it| it <= MAX_WAIT_MS));
        let millis =
            millis.ok_or(Problem::BadRequest("Hence-Wait must be 0 to 300,000 milliseconds, in digits"))?;
        let queries = if call.is_batch {
            read_batch(call.arguments)?
        } else {
            let unless = call.unless.map(String::from);
            vec![Query { function: call.function.into(), arguments: call.arguments.into(), unless }]
        };
        let Call { app, bearer, bearer_hash, user, session, affinity, traceparent, timeout, .. } = call;
        let shared = Call {
            app,
            bearer,
            bearer_hash,
            source: call.source,
            user,
            session,
            affinity,
            traceparent,
            timeout,
            ..Call::default()
        };
        Ok(Question {
            call: shared.map(|&part| part.into()),
            bytes: call.bytes() + size_of_val(&queries[..]),
            queries,
            is_batch: call.is_batch,
            wait: Duration::from_millis(millis.into()),
        })
    }

    pub fn app(&self) -> &str {
        &self.call.app
    }

    /// Its credential and its tokens, as a call of no function.
    pub fn caller(&self) -> Call<&str> {
        self.call.map(String::as_str)
    }

    /// Tells it from other questions, whatever outcomes its client has. A collision may cost a refusal, but only while memory is short.
    pub fn hash(&self, owner: Option<&str>) -> u64 {
        let parts =
            self.queries.iter().flat_map(|query| [query.function.as_str(), &query.arguments]).chain(owner);
        parts.fold(0, |hash: u64, part| hash.rotate_left(7) ^ Place::of(part).0)
    }

    /// The size of the [call](Question::call) of one of its queries.
    pub fn bytes_of(&self, query: usize) -> usize {
        self.caller().bytes() + self.queries[query].arguments.len()
    }

    /// The ordinary call that runs one of its queries.
    pub fn call(&self, query: usize) -> Call<String> {
        let Query { function, arguments, .. } = &self.queries[query];
        Call { function: function.clone(), arguments: arguments.clone(), ..self.call.clone() }
    }
}

fn read_batch(body: &str) -> Result<Vec<Query>, Problem> {
    let items: Vec<Item> = serde_json::from_str(body).map_err(|error| {
        Problem::BadJson(format!(r#"the body must be an array of {{"function", "args", "unless"}}: {error}"#))
    })?;
    if !(1..=MAX_QUERIES).contains(&items.len()) {
        return Err(Problem::BadRequest("one call may watch 1 to 256 queries"));
    }
    let query = |Item { function, args, unless }| Query { function, arguments: args.get().into(), unless };
    Ok(items.into_iter().map(query).collect())
}
