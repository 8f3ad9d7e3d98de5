//! The clients of `indexes.js`: sessions that write and compare, and the reader of its stream.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_simnet::Random;
use hence_wire::index::{FINISH_CHANGES, READ_CHANGES};
use hence_wire::message::invoke::Outcome;
use serde_json::{Value, json};

use super::{Call, Response, Users};

const WRITERS: usize = 4;
/// A call that has no answer by then is given up, though it may yet be applied.
const PATIENCE: Duration = Duration::from_millis(1500);

#[derive(Default)]
struct Session {
    token: String,
    /// Its latest call.
    send: Option<usize>,
    due: Duration,
    /// What the reader has yet to finish, with the token of that read.
    batch: Option<(Value, String)>,
}

pub struct IndexUsers {
    random: Random,
    /// The last is the reader.
    sessions: [Session; WRITERS + 1],
    /// The function of each call.
    sends: Vec<&'static str>,
    /// Once this is false, the writers only scan.
    pub is_writing: bool,
    /// The version and the value that the reader has stored for each id.
    received: BTreeMap<String, (u64, Option<Value>)>,
    pub last_scan: Value,
    pub answers: usize,
}

impl IndexUsers {
    pub fn new(random: Random) -> IndexUsers {
        let (sessions, sends, received, last_scan, answers) = Default::default();
        IndexUsers { random, sessions, sends, is_writing: true, received, last_scan, answers }
    }

    /// As the guide's receiver does.
    fn store(&mut self, batch: &Value) {
        let version = batch["version"].as_u64().expect("a batch has one");
        for item in batch["items"].as_array().into_iter().flatten() {
            let held = self.received.entry(item["id"].as_str().expect("an item has one").into()).or_default();
            if held.0 <= version {
                *held = (version, item.get("value").cloned());
            }
        }
    }

    /// The records that the stream's receiver has.
    pub fn copy(&self) -> Value {
        Value::from_iter(
            self.received.iter().filter_map(|(id, (_, value))| Some((id.clone(), value.clone()?))),
        )
    }
}

impl Users for IndexUsers {
    fn act(&mut self, now: Duration) -> Vec<Call> {
        let mut calls = Vec::new();
        for (number, session) in self.sessions.iter_mut().enumerate().filter(|(_, it)| it.due <= now) {
            let (function, arguments, token) = match session.batch.take() {
                Some((members, token)) => {
                    (FINISH_CHANGES, json!({ "name": "out", "shard": 0, "members": members }), token)
                }
                None if number == WRITERS => (
                    READ_CHANGES,
                    json!({ "name": "out", "shard": 0, "after": null, "limit": 20 }),
                    String::new(),
                ),
                None if self.is_writing => (
                    self.random.pick(&["write", "writeAndCompare", "compare"]),
                    json!({}),
                    session.token.clone(),
                ),
                None => ("scan", json!({}), session.token.clone()),
            };
            let (send, gateway, arguments) =
                (self.sends.len(), self.random.below(100), arguments.to_string());
            (session.send, session.due) = (Some(send), now + PATIENCE);
            self.sends.push(function);
            let (function, key, affinity, wait) = (function.into(), None, None, None);
            calls.push(Call { send, gateway, function, arguments, session: token, key, affinity, wait });
        }
        calls
    }

    /// Fails if a call has thrown, or a page has differed from a scan.
    fn receive(&mut self, send: usize, response: Response, now: Duration) -> Result<(), String> {
        let function = self.sends[send];
        let number = self.sessions.iter().position(|it| it.send == Some(send));
        if let Some(number) = number {
            self.sessions[number].due =
                now + self.random.millis(if function == "scan" { 500..1000 } else { 1..80 });
        }
        let (result, token): (Value, _) = match response {
            Ok((Outcome::Returned(json), token)) => (serde_json::from_str(&json).expect("it is JSON"), token),
            Ok((Outcome::Threw(error), _)) => return Err(format!("{function} threw {error}")),
            Err(_) => return Ok(()),
        };
        self.answers += 1;
        match function {
            READ_CHANGES => self.store(&result),
            "scan" => self.last_scan = result.clone(),
            FINISH_CHANGES => {}
            _ if result == json!([]) => {}
            _ => return Err(format!("pages of {function} differ from a scan: {result}")),
        }
        if let Some(session) = number.map(|it| &mut self.sessions[it]) {
            session.batch =
                result.get("members").filter(|it| **it != json!([])).map(|it| (it.clone(), token.clone()));
            session.token = token;
        }
        Ok(())
    }
}
