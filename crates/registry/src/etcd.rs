//! The registry in etcd, through its JSON gateway, which needs no generated code.
//!
//! Under `/hence/CLUSTER/` are `map`, its `version` (small, so cheap to poll and to compare), and
//! `code/ID/N`: a bundle in chunks that fit etcd's limit on a request. `code/ID` holds their
//! number and is written last, so a bundle is there whole or not at all.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde_json::{Value, json};
use ureq::tls::{Certificate, ClientCert, PemItem, PrivateKey, RootCerts, TlsConfig, parse_pem};
use wire::map::{CodeId, Map};
use wire::message::invoke::Bundle;

use crate::{Backend, document};

const CHUNK_BYTES: usize = 512 << 10;
/// Short, because a ledger's failover may be waiting while a dead member is tried.
const MAP_PATIENCE: Duration = Duration::from_millis(700);
const CODE_PATIENCE: Duration = Duration::from_secs(4);
const LEADER_CHANGED: &str = "etcdserver: leader changed";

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

impl Tls {
    fn load(&self) -> io::Result<TlsConfig> {
        let read = |path: &PathBuf| {
            std::fs::read(path).map_err(|error| io::Error::other(format!("{}: {error}", path.display())))
        };
        let certificates = |pem: &[u8]| -> Vec<Certificate<'static>> {
            let certificate =
                |item| if let Ok(PemItem::Certificate(found)) = item { Some(found) } else { None };
            parse_pem(pem).filter_map(certificate).collect()
        };
        let key = PrivateKey::from_pem(&read(&self.key)?).map_err(io::Error::other)?;
        let own = ClientCert::new_with_certs(&certificates(&read(&self.certificate)?), key);
        let roots = RootCerts::new_with_certs(&certificates(&read(&self.ca)?));
        Ok(TlsConfig::builder().root_certs(roots).client_cert(Some(own)).build())
    }
}

pub struct Etcd {
    http: ureq::Agent,
    urls: Vec<String>,
    /// The member that last answered.
    preferred: AtomicUsize,
    prefix: String,
}

impl Etcd {
    pub fn new(config: &EtcdConfig) -> io::Result<Etcd> {
        let mut http = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        if let Some(tls) = &config.tls {
            http = http.tls_config(tls.load()?);
        }
        let scheme = if config.tls.is_some() { "https" } else { "http" };
        Ok(Etcd {
            http: http.build().into(),
            urls: config.endpoints.iter().map(|endpoint| format!("{scheme}://{endpoint}/v3/kv")).collect(),
            // Controllers start on different members, so that one frozen member delays few of them.
            preferred: AtomicUsize::new(std::process::id() as usize),
            prefix: format!("/hence/{}", config.cluster),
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
                let (http, url) = (self.http.clone(), format!("{}/{method}", self.urls[member]));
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
                Ok((member, Err(error))) => {
                    (awaited, problem) = (awaited - 1, format!("{}: {error}", self.urls[member]));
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
        let answer = self.call("range", &json!({ "key": self.key(name) }), patience)?;
        answer["kvs"][0]["value"]
            .as_str()
            .map(|value| BASE64.decode(value).map_err(io::Error::other))
            .transpose()
    }

    fn get_number(&self, name: &str, patience: Duration) -> io::Result<Option<u64>> {
        Ok(self.get(name, patience)?.map(|digits| serde_json::from_slice(&digits)).transpose()?)
    }
}

fn post(http: &ureq::Agent, url: &str, body: &str, patience: Duration) -> io::Result<Value> {
    let request = http.post(url).config().timeout_global(Some(patience)).build();
    let mut response = request.send(body).map_err(io::Error::other)?;
    let text = response.body_mut().read_to_string().map_err(io::Error::other)?;
    if !response.status().is_success() {
        return Err(io::Error::other(text.trim().to_owned()));
    }
    Ok(serde_json::from_str(&text)?)
}

impl Backend for Etcd {
    fn newer_than(&self, version: u64) -> io::Result<Option<Map>> {
        if self.get_number("version", MAP_PATIENCE)? <= Some(version) {
            return Ok(None);
        }
        self.get("map", MAP_PATIENCE)?.map(|bytes| document::decode(&bytes)).transpose()
    }

    fn replace(&self, expected: u64, map: &Map) -> io::Result<bool> {
        let key = self.key("version");
        let condition = match expected {
            0 => json!({ "key": key, "target": "CREATE", "create_revision": 0 }),
            _ => json!({ "key": key, "target": "VALUE", "value": BASE64.encode(expected.to_string()) }),
        };
        let document = document::encode(map);
        let transaction = json!({
            "compare": [condition],
            "success": [
                { "request_put": self.entry("version", map.version.to_string()) },
                { "request_put": self.entry("map", &document) },
            ],
            "failure": [{ "request_range": { "key": self.key("map") } }],
        });
        let answer = self.call("txn", &transaction, MAP_PATIENCE)?;
        // A try that timed out may have been the one that got there first.
        let stored = &answer["responses"][0]["response_range"]["kvs"][0]["value"];
        Ok(answer["succeeded"] == true || *stored == BASE64.encode(document))
    }

    fn put_code(&self, id: CodeId, bundle: &Bundle) -> io::Result<()> {
        let (name, document) = (format!("code/{:032x}", id.0), document::encode(bundle));
        for (index, chunk) in document.chunks(CHUNK_BYTES).enumerate() {
            self.call("put", &self.entry(&format!("{name}/{index}"), chunk), CODE_PATIENCE)?;
        }
        let count = document.len().div_ceil(CHUNK_BYTES);
        self.call("put", &self.entry(&name, count.to_string()), CODE_PATIENCE).map(drop)
    }

    fn code(&self, id: CodeId) -> io::Result<Option<Bundle>> {
        let name = format!("code/{:032x}", id.0);
        let Some(count) = self.get_number(&name, MAP_PATIENCE)? else { return Ok(None) };
        let mut document = Vec::new();
        for index in 0..count {
            document.extend(self.get(&format!("{name}/{index}"), CODE_PATIENCE)?.unwrap_or_default());
        }
        document::decode(&document).map(Some)
    }
}
