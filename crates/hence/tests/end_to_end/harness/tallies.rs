//! Load for the app `contract`, from whose keys one can tell exactly which requests a cluster has.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use serde_json::{Value, json};

use super::{Client, together, uuid_v7};

const SESSIONS: usize = 4;

/// The requests that each session has sent, in order: their keys, and their results if they had any.
pub struct Tallies(Vec<Vec<(String, Option<Value>)>>);

/// Counts itself under two ids, and reads the next session's count. That count is so a cause of the request.
fn request(session: usize) -> Value {
    let steps = json!([
        ["counter.add", format!("tally-{session}"), 1],
        ["counter.add", format!("twin-{session}"), 1],
        ["counter.get", format!("tally-{}", (session + 1) % SESSIONS)],
        ["uuid"],
    ]);
    json!({ "steps": steps })
}

impl Tallies {
    /// Sends requests for as long as `meanwhile` runs. Each session's last may have no outcome.
    pub fn during(client: &Client, meanwhile: impl FnOnce()) -> Tallies {
        let is_over = AtomicBool::new(false);
        let run = |session| {
            let (mut client, mut sent, body) = (client.stranger(), Vec::new(), request(session).to_string());
            while !is_over.load(Relaxed) {
                let dated = uuid_v7(SystemTime::now());
                let key = match (session % 2, sent.len() % 2) {
                    (0, _) => dated,
                    (_, 0) => format!("undated-{dated}"),
                    _ => format!("{}4{}", &dated[..14], &dated[15..]),
                };
                let mut result = None;
                while result.is_none() && !is_over.load(Relaxed) {
                    let answer = client.post("write", Some(&key), body.as_bytes()).ok();
                    result = answer.filter(|it| it.status != 429 && it.status < 500).map(|it| it.ok());
                    std::thread::sleep(std::time::Duration::from_millis(5));
                }
                sent.push((key, result));
            }
            sent
        };
        std::thread::scope(|scope| {
            let sessions = scope.spawn(|| together(SESSIONS, run));
            let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(meanwhile));
            is_over.store(true, Relaxed);
            outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            Tallies(sessions.join().unwrap())
        })
    }

    /// How many of each session's requests a new session sees. It must see each wholly or not at all.
    #[track_caller]
    pub fn counts(client: &Client) -> Vec<usize> {
        let ids = |name: &str| Vec::from_iter((0..SESSIONS).map(|session| format!("{name}-{session}")));
        let mut client = client.stranger();
        client.call("barrier", json!({"steps": [["register.put", "counted", true]]})).ok();
        let read = client.read(json!([["counter.getMany", ids("tally")], ["counter.getMany", ids("twin")]]));
        assert_eq!(read[0], read[1], "a request is there in part");
        serde_json::from_value(read[0].clone()).unwrap()
    }

    /// Asserts that a cluster has the first so many requests of each session, and all that those had read. It then
    /// sends every request again: those that are there must get their first result, and each must count once in the end.
    /// After a restore, one whose key is no random UUID must get 410 in place of its result.
    #[track_caller]
    pub fn assert_a_prefix_and_retry(&self, client: &Client) -> Vec<usize> {
        let kept = Tallies::counts(client);
        together(SESSIONS, |session| {
            let mut client = client.stranger();
            for (index, (key, first)) in self.0[session].iter().enumerate() {
                let (again, is_kept) = (client.send("write", key, request(session)), index < kept[session]);
                let again = if client.is_of_a_restore && is_kept && key.starts_with("undated") {
                    assert_eq!(again.status, 410, "{key}: {again:?}");
                    let Some(first) = first else { continue };
                    first.clone()
                } else {
                    again.ok()
                };
                assert!(
                    first.as_ref().is_none_or(|first| (*first == again) == is_kept),
                    "{key}: {first:?}, then {again}"
                );
                let cause = again[0].as_u64().unwrap() as usize;
                assert!(
                    !is_kept || cause <= kept[(session + 1) % SESSIONS],
                    "{key} had read {cause}, and {kept:?} are kept"
                );
            }
        });
        assert_eq!(Tallies::counts(client), Vec::from_iter(self.0.iter().map(Vec::len)));
        kept
    }

    /// The same, and that it has every request that was acknowledged.
    #[track_caller]
    pub fn assert_none_is_lost(&self, client: &Client) {
        for (kept, sent) in self.assert_a_prefix_and_retry(client).into_iter().zip(&self.0) {
            assert!(sent[kept..].iter().all(|(_, result)| result.is_none()), "an acknowledged write is lost");
        }
    }
}
