use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};
use ureq::http::HeaderMap;

use super::eventually;

/// One session. Every request goes to the next gateway, with a new affinity.
#[derive(Clone)]
pub struct Client {
    pub http: ureq::Agent,
    pub gateways: Vec<String>,
    pub app: String,
    /// The app's key or a JWT. If it is empty, no `Authorization` is sent.
    pub key: String,
    pub user: Option<String>,
    pub token: String,
    /// Its cluster was made from a backup.
    pub is_of_a_restore: bool,
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Value,
}

impl Client {
    pub fn new(gateways: Vec<String>, app: &str, key: String) -> Client {
        Client {
            http: Client::http().build().into(),
            gateways,
            app: app.into(),
            key,
            user: None,
            token: String::new(),
            is_of_a_restore: false,
        }
    }

    pub fn http() -> ureq::config::ConfigBuilder<ureq::typestate::AgentScope> {
        let patience = Some(Duration::from_secs(40));
        ureq::Agent::config_builder().http_status_as_error(false).proxy(None).timeout_global(patience)
    }

    /// A session that has seen nothing.
    pub fn stranger(&self) -> Client {
        Client { token: String::new(), ..self.clone() }
    }

    /// One attempt.
    pub fn post(&mut self, function: &str, key: Option<&str>, body: &[u8]) -> Result<Answer, ureq::Error> {
        self.request(&format!("call/{function}"), key.map(|key| ("Idempotency-Key", key)).as_slice(), body)
    }

    /// One attempt, at any of the app's paths.
    pub fn request(
        &mut self,
        path: &str,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Result<Answer, ureq::Error> {
        self.gateways.rotate_left(1);
        let mut request = (self.http.post(format!("{}/v1/apps/{}/{path}", self.gateways[0], self.app)))
            .header("Hence-Affinity", random().to_string());
        if !self.key.is_empty() {
            request = request.header("Authorization", format!("Bearer {}", self.key));
        }
        if let Some(user) = &self.user {
            request = request.header("Hence-User", user.as_bytes());
        }
        if !self.token.is_empty() {
            request = request.header("Hence-Session", &self.token);
        }
        for &(name, value) in headers {
            request = request.header(name, value);
        }
        let (head, mut body) = request.send(body)?.into_parts();
        let body = match head.status.as_u16() {
            204 => Value::Null,
            _ => serde_json::from_slice(&body.read_to_vec()?).expect("every other answer is JSON"),
        };
        let answer = Answer { status: head.status.as_u16(), headers: head.headers, body };
        answer.keeps_the_contract();
        if matches!(answer.status, 200 | 204 | 422) {
            self.token = answer.header("Hence-Session").into();
        }
        Ok(answer)
    }

    /// Sends again for as long as the outcome is unknown.
    #[track_caller]
    pub fn send(&mut self, function: &str, key: &str, arguments: Value) -> Answer {
        let body = arguments.to_string();
        eventually(&format!("an outcome for {function}"), || {
            self.post(function, Some(key), body.as_bytes()).ok().filter(|answer| !answer.retryable())
        })
    }

    #[track_caller]
    pub fn call(&mut self, function: &str, arguments: Value) -> Answer {
        self.send(function, &uuid_v7(SystemTime::now()), arguments)
    }

    #[track_caller]
    pub fn read(&mut self, steps: Value) -> Value {
        self.call("read", json!({ "steps": steps })).ok()
    }

    #[track_caller]
    pub fn write(&mut self, steps: Value) -> Value {
        self.call("write", json!({ "steps": steps })).ok()
    }

    /// Takes in what another session has seen and written.
    pub fn join(&mut self, other: &Client) {
        self.token = [&self.token[..], &other.token].join(",").trim_matches(',').into();
    }
}

impl Answer {
    #[track_caller]
    pub fn ok(self) -> Value {
        assert_eq!(self.status, 200, "{}", self.body);
        self.body
    }

    /// Asserts that the function failed, and gives the reason.
    #[track_caller]
    pub fn thrown(&self) -> &str {
        assert_eq!(
            (self.status, &self.body["code"]),
            (422, &json!("function_error")),
            "{:.300}",
            self.body.to_string()
        );
        self.body["detail"].as_str().unwrap()
    }

    #[track_caller]
    pub fn header(&self, name: &str) -> &str {
        self.headers.get(name).unwrap_or_else(|| panic!("a {} lacks {name}", self.status)).to_str().unwrap()
    }

    pub fn stat(&self, name: &str) -> u32 {
        let mut stats = self.header("Hence-Stats").split(", ");
        stats.find_map(|stat| stat.strip_prefix(name)?.strip_prefix('=')?.parse().ok()).unwrap()
    }

    /// Unlike [`Answer::retryable`], it leaves out a refusal that blames the caller.
    pub fn is_fault_or_overload(&self) -> bool {
        self.status >= 500 || (self.status == 429 && self.body["code"] == "overloaded")
    }

    pub fn retryable(&self) -> bool {
        self.status == 429 || self.status >= 500
    }

    fn keeps_the_contract(&self) {
        if matches!(self.status, 200 | 422) {
            assert!(self.header("Hence-Session").len() <= 256);
        }
        if self.status == 200 {
            self.header("Content-Length");
        } else if self.status != 204 {
            assert_eq!(self.header("Content-Type"), "application/problem+json");
            assert!(self.body["code"].is_string() && self.body["detail"].is_string(), "{}", self.body);
            assert_eq!(self.body["retryable"], self.retryable(), "{}", self.body);
        }
    }
}

pub fn uuid_v7(at: SystemTime) -> String {
    let (millis, noise) = (at.duration_since(UNIX_EPOCH).unwrap().as_millis(), random() >> 16);
    format!("{:08x}-{:04x}-7000-8000-{noise:012x}", millis >> 16, millis & 0xffff)
}

fn random() -> u64 {
    RandomState::new().hash_one(())
}
