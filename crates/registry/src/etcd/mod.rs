//! The registry in etcd, through its JSON gateway, which needs no generated code.
//!
//! Under `/hence/CLUSTER/` are `map`, its `version` (small, so cheap to poll and to compare), and
//! `code/ID/N`: a bundle in chunks that fit etcd's limit on a request. `code/ID` holds their
//! number and is written last, so a bundle is there whole or not at all. `edit` holds nothing: see [`Etcd::expiring`].

pub mod members;
mod space;
mod tls;
pub mod wal;

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use hence_wire::map::{CodeId, Map};
use hence_wire::message::invoke::Bundle;
use serde_json::{Value, json};

use crate::{Backend, IsLate, document, require_in_time};

/// etcd refuses a request of over 1.5 MiB. A longer map than this is compressed.
const MAX_PLAIN_MAP_BYTES: usize = 1280 << 10;
const CHUNK_BYTES: usize = 512 << 10;
/// Short, because a ledger's failover may be waiting while a dead member is tried.
const MAP_TIMEOUT: Duration = Duration::from_millis(700);
const CODE_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a write that must not come late has, from just before it is sent.
const EDIT_LEASE_SECONDS: u64 = 3;
const LEADER_CHANGED: &str = "etcdserver: leader changed";
const UNHEALTHY: &str = "unhealthy cluster";
const COMPACTED: &str = "required revision has been compacted";
const NO_SPACE: &str = "database space exceeded";
/// What etcd says of a request that is over its limit, and of one that is far over it.
const TOO_LARGE: [&str; 2] = ["request is too large", "message larger than max"];

#[derive(Clone, Debug)]
pub struct EtcdConfig {
    /// Each `HOST:PORT`.
    pub endpoints: Vec<String>,
    /// Tells this cluster's keys from those of others in the same etcd.
    pub cluster: String,
    pub tls: Option<Tls>,
}

/// PEM files: the authority that etcd's certificates come from, and this client's own.
#[derive(Clone, Debug)]
pub struct Tls {
    pub ca: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
}

pub struct Etcd {
    http: ureq::Agent,
    urls: Vec<String>,
    /// The member that last answered.
    preferred: AtomicUsize,
    prefix: String,
    /// The most bytes that etcd will hold, as last learned.
    quota: AtomicU64,
    /// The revision at which this client last compacted.
    compacted: AtomicU64,
}

impl Etcd {
    pub fn new(config: &EtcdConfig) -> io::Result<Etcd> {
        let http = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build();
        let scheme = if config.tls.is_some() { "https" } else { "http" };
        Ok(Etcd {
            http: match &config.tls {
                Some(files) => tls::agent(http, files)?,
                None => http.into(),
            },
            urls: config.endpoints.iter().map(|endpoint| format!("{scheme}://{endpoint}")).collect(),
            // Controllers start on different members, so that one frozen member delays few of them.
            preferred: AtomicUsize::new(std::process::id() as usize),
            prefix: format!("/hence/{}", config.cluster),
            quota: AtomicU64::new(space::DEFAULT_QUOTA),
            compacted: AtomicU64::new(0),
        })
    }

    /// Asks the members in turn, and takes the first answer. The next is asked when one fails or has
    /// had its share of `patience`, so a frozen member costs only that. Every call is safe to repeat.
    fn call(&self, method: &str, body: &Value, patience: Duration) -> io::Result<Value> {
        let (body, first) = (Arc::<str>::from(body.to_string()), self.preferred.load(Relaxed));
        let (sender, answers) = mpsc::channel();
        let (mut awaited, mut problem) = (0, "it has no endpoints".to_owned());
        let mut members = (first..first + self.urls.len()).map(|turn| turn % self.urls.len()).peekable();
        while members.peek().is_some() || awaited > 0 {
            if let Some(member) = members.next() {
                let (http, url) = (self.http.clone(), format!("{}/v3/{method}", self.urls[member]));
                let (body, sender) = (body.clone(), sender.clone());
                let ask = move || drop(sender.send((member, post(&http, &url, &body, patience))));
                std::thread::Builder::new().name("etcd".into()).spawn(ask)?;
                awaited += 1;
            }
            let share = if members.peek().is_some() { patience / self.urls.len() as u32 } else { patience };
            match answers.recv_timeout(share) {
                Ok((member, Ok(answer))) => {
                    self.preferred.store(member, Relaxed);
                    return Ok(answer);
                }
                // These three are the whole cluster's answers, which another member's failure must not hide.
                Ok((_, Err(error))) if error.to_string().contains(COMPACTED) => return Err(error),
                Ok((_, Err(error))) if error.to_string().contains(NO_SPACE) => {
                    return Err(io::Error::new(
                        io::ErrorKind::StorageFull,
                        "etcd has raised its NOSPACE alarm",
                    ));
                }
                Ok((_, Err(error))) if TOO_LARGE.iter().any(|words| error.to_string().contains(words)) => {
                    return Err(io::Error::other(
                        "etcd refuses a value of this size: raise its --max-request-bytes to 1.5 MiB or more",
                    ));
                }
                Ok((member, Err(error))) => {
                    awaited -= 1;
                    // Another member may see otherwise, but if none does, this is the reason.
                    if !problem.contains(UNHEALTHY) {
                        problem = format!("{}: {error}", self.urls[member]);
                    }
                    // During an election all of them wait, and then fail. Asking afresh beats waiting for the rest.
                    if members.peek().is_none() && error.to_string().contains(LEADER_CHANGED) {
                        break;
                    }
                }
                Err(_) => {}
            }
        }
        Err(io::Error::other(format!("etcd does not answer ({problem})")))
    }

    fn key(&self, name: &str) -> String {
        BASE64.encode(format!("{}/{name}", self.prefix))
    }

    fn entry(&self, name: &str, value: impl AsRef<[u8]>) -> Value {
        json!({ "key": self.key(name), "value": BASE64.encode(value) })
    }

    fn get(&self, name: &str, patience: Duration) -> io::Result<Option<Vec<u8>>> {
        let answer = self.call("kv/range", &json!({ "key": self.key(name) }), patience)?;
        answer["kvs"][0]["value"]
            .as_str()
            .map(|value| BASE64.decode(value).map_err(io::Error::other))
            .transpose()
    }

    fn get_number(&self, name: &str, patience: Duration) -> io::Result<Option<u64>> {
        Ok(self.get(name, patience)?.map(|digits| serde_json::from_slice(&digits)).transpose()?)
    }

    /// A transaction's condition that the map has this version, where zero means that there is none.
    fn version_is(&self, version: u64) -> Value {
        let key = self.key("version");
        match version {
            0 => json!({ "key": key, "target": "CREATE", "create_revision": 0 }),
            _ => json!({ "key": key, "target": "VALUE", "value": BASE64.encode(version.to_string()) }),
        }
    }

    /// Rule 105. A step that fails its transaction if that reaches etcd late, as it needs a lease that soon runs out.
    fn expiring(&self, is_late: IsLate) -> io::Result<Value> {
        let lease = self.call("lease/grant", &json!({ "TTL": EDIT_LEASE_SECONDS }), MAP_TIMEOUT)?;
        require_in_time(is_late)?;
        Ok(json!({ "request_put": { "key": self.key("edit"), "lease": lease["ID"] } }))
    }

    /// A transaction's condition that a key was created at a revision `"GREATER"` or `"LESS"` than this.
    fn created(&self, name: &str, relation: &str, revision: u64) -> Value {
        json!({ "key": self.key(name), "target": "CREATE", "result": relation, "create_revision": revision })
    }
}

fn code_name(id: CodeId) -> String {
    format!("code/{:032x}", id.0)
}

/// The gateway writes a 64-bit number as a string, and leaves out a zero.
fn number(value: &Value) -> u64 {
    value.as_str().and_then(|digits| digits.parse().ok()).unwrap_or(0)
}

fn post(http: &ureq::Agent, url: &str, body: &str, patience: Duration) -> io::Result<Value> {
    let request = http.post(url).config().timeout_global(Some(patience)).build();
    let mut response = request.send(body).map_err(io::Error::other)?;
    let text = response.body_mut().read_to_string().map_err(io::Error::other)?;
    // The gateway's own errors are JSON.
    if response.status() == 404 && !text.starts_with('{') {
        return Err(io::Error::other(
            "it has no JSON gateway; it takes etcd 3.4 or later, with `enable-grpc-gateway: true` if it has a --config-file",
        ));
    } else if !response.status().is_success() {
        return Err(io::Error::other(text.trim().to_owned()));
    }
    Ok(serde_json::from_str(&text)?)
}

impl Backend for Etcd {
    fn newer_than(&self, version: u64) -> io::Result<Option<Map>> {
        if !crate::is_newer(self.get_number("version", MAP_TIMEOUT)?.unwrap_or(0), version)? {
            return Ok(None);
        }
        self.get("map", MAP_TIMEOUT)?.map(|bytes| document::decode(&bytes)).transpose()
    }

    fn replace(
        &self,
        expected: u64,
        map: &Map,
        new_code: Option<CodeId>,
        is_late: Option<IsLate>,
    ) -> io::Result<bool> {
        let mut conditions = vec![self.version_is(expected)];
        conditions.extend(new_code.map(|id| self.created(&code_name(id), "GREATER", 0)));
        let mut document = document::encode(map);
        if document.len() > MAX_PLAIN_MAP_BYTES {
            document = document::encode_compressed(map);
        }
        let mut steps = vec![
            json!({ "request_put": self.entry("version", map.version.to_string()) }),
            json!({ "request_put": self.entry("map", &document) }),
        ];
        steps.extend(is_late.map(|is_late| self.expiring(is_late)).transpose()?);
        let transaction = json!({
            "compare": conditions,
            "success": steps,
            "failure": [{ "request_range": { "key": self.key("map") } }],
        });
        let answer = self.call("kv/txn", &transaction, MAP_TIMEOUT)?;
        // A try that timed out may have been the one that got there first.
        let stored = &answer["responses"][0]["response_range"]["kvs"][0]["value"];
        Ok(answer["succeeded"] == true || *stored == BASE64.encode(document))
    }

    fn put_code(&self, id: CodeId, bundle: &Bundle) -> io::Result<()> {
        if self.code(id).is_ok_and(|stored| stored.is_some()) {
            return Ok(());
        }
        let (name, document) = (code_name(id), document::encode(bundle));
        self.refresh_quota();
        let mut revisions = Vec::new();
        for (index, chunk) in document.chunks(CHUNK_BYTES).enumerate() {
            // Other controllers may be storing code too, so each chunk checks again.
            self.require_room(document.len() - index * CHUNK_BYTES)?;
            let answer = self.call("kv/put", &self.entry(&format!("{name}/{index}"), chunk), CODE_TIMEOUT)?;
            revisions.push(number(&answer["header"]["revision"]));
        }
        // A deletion takes all the chunks at once, so if the first has been there all along, all are.
        let first = format!("{name}/0");
        let transaction = json!({
            "compare": [self.created(&first, "GREATER", 0), self.created(&first, "LESS", revisions[0] + 1)],
            "success": [{ "request_put": self.entry(&name, revisions.len().to_string()) }],
        });
        if self.call("kv/txn", &transaction, CODE_TIMEOUT)?["succeeded"] != true {
            return Err(io::Error::other("the code was deleted while it was being stored"));
        }
        Ok(())
    }

    fn stored_code(&self) -> io::Result<BTreeSet<CodeId>> {
        // `0` is the character after `/`.
        let range = json!({ "key": self.key("code/"), "range_end": self.key("code0"), "keys_only": true });
        let answer = self.call("kv/range", &range, CODE_TIMEOUT)?;
        let id = |entry: &Value| {
            let key = String::from_utf8(BASE64.decode(entry["key"].as_str()?).ok()?).ok()?;
            let digits = key.strip_prefix(&self.prefix)?.strip_prefix("/code/")?.get(..32)?;
            u128::from_str_radix(digits, 16).ok().map(CodeId)
        };
        Ok(answer["kvs"].as_array().into_iter().flatten().filter_map(id).collect())
    }

    fn delete_code(&self, id: CodeId, version: u64) -> io::Result<bool> {
        let name = code_name(id);
        let keys = json!({ "key": self.key(&name), "range_end": self.key(&format!("{name}0")) });
        let transaction =
            json!({ "compare": [self.version_is(version)], "success": [{ "request_delete_range": keys }] });
        Ok(self.call("kv/txn", &transaction, CODE_TIMEOUT)?["succeeded"] == true)
    }

    fn free_space(&self) -> io::Result<()> {
        self.reclaim()
    }

    fn code(&self, id: CodeId) -> io::Result<Option<Bundle>> {
        let name = code_name(id);
        let Some(count) = self.get_number(&name, MAP_TIMEOUT)? else { return Ok(None) };
        let mut document = Vec::new();
        for index in 0..count {
            // It may have been deleted since its count was read.
            let Some(chunk) = self.get(&format!("{name}/{index}"), CODE_TIMEOUT)? else { return Ok(None) };
            document.extend(chunk);
        }
        document::decode(&document).map(Some)
    }
}
