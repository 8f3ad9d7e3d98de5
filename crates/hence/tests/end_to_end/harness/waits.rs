//! Calls of live queries.

use std::thread::JoinHandle;

use serde_json::Value;

use super::client::Answer;
use super::{Client, Cluster, eventually};

impl Client {
    /// Calls with `Hence-Wait` and `Hence-Unless`, again and again while the answer is a 5xx or `overloaded`.
    #[track_caller]
    pub fn live(&mut self, function: &str, wait: &str, unless: &str, arguments: Value) -> Answer {
        self.persist(
            &format!("call/{function}"),
            &[("Hence-Wait", wait), ("Hence-Unless", unless)],
            arguments,
        )
    }

    /// The same for a batch.
    #[track_caller]
    pub fn watch(&mut self, wait: &str, queries: Value) -> Answer {
        self.persist("watch", &[("Hence-Wait", wait)], queries)
    }

    fn without_timeout(&self) -> Client {
        Client { http: Client::http().timeout_global(None).build().into(), ..self.clone() }
    }

    #[track_caller]
    fn persist(&mut self, path: &str, headers: &[(&str, &str)], body: Value) -> Answer {
        let body = body.to_string();
        eventually(path, || {
            self.request(path, headers, body.as_bytes()).ok().filter(|it| !it.is_fault_or_overload())
        })
    }
}

/// A call that waits for its query's outcome to change, for longer than a test does.
pub struct Waiting(JoinHandle<Answer>);

impl Waiting {
    pub fn begin(client: &Client, function: &'static str, arguments: Value) -> Waiting {
        let mut client = client.without_timeout();
        let digest = client.live(function, "0", "", arguments.clone()).header("Hence-Digest").to_owned();
        Waiting(std::thread::spawn(move || client.live(function, "300000", &digest, arguments)))
    }

    /// The same for a batch, whose queries have their digests.
    pub fn batch(client: &Client, queries: Value) -> Waiting {
        let mut client = client.without_timeout();
        Waiting(std::thread::spawn(move || client.watch("300000", queries)))
    }

    #[track_caller]
    pub fn answer(self) -> Answer {
        eventually("the wait ends", || self.0.is_finished().then_some(()));
        self.0.join().unwrap()
    }
}

impl Cluster {
    /// The sum of a gauge over all nodes.
    pub fn total(&self, gauge: &str) -> f64 {
        let status: Value = serde_json::from_str(&self.run("status --json")).unwrap();
        status["nodes"].as_array().unwrap().iter().filter_map(|node| node["gauges"][gauge].as_f64()).sum()
    }

    #[track_caller]
    pub fn await_waits(&self, count: u32) {
        eventually(&format!("{count} calls wait"), || {
            (self.total("gateway.waits") == f64::from(count)).then_some(())
        });
    }
}
