//! The command line as a client, through a gateway like any other.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use wire::map::Role;
use wire::message::admin::Status;

use crate::cluster::{Cluster, app_named, write_file};
use crate::terminal::{print, spinner};

const GIVE_UP: Duration = Duration::from_secs(30);

/// Calls a function and prints its result. Calls from one folder are one session
#[derive(clap::Args, serde::Deserialize)]
pub struct Call {
    app: String,
    function: String,
    /// JSON
    #[arg(default_value = "{}", allow_hyphen_values = true)]
    arguments: String,
    /// Calls with the same one are applied once [default: a new one]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    /// Call through this URL, for gateways whose certificate is your own and names another host
    #[arg(long, value_name = "URL", env = "HENCE_GATEWAY")]
    #[serde(skip)]
    gateway: Option<String>,
    /// A PEM file of who signed that certificate [default: the public authorities with --gateway, or else the cluster's]
    #[arg(long, value_name = "FILE", env = "HENCE_AUTHORITY")]
    #[serde(skip)]
    authority: Option<PathBuf>,
}

impl Call {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        self.send(cluster).map(print)
    }

    /// Returns the result, as JSON.
    pub fn send(self, cluster: &Cluster) -> Result<String> {
        let Call { app, function, arguments, idempotency_key, gateway, authority } = self;
        let status = cluster.status()?;
        let functions = &app_named(&status.map, &app)?.manifest.functions;
        let names = functions.keys().map(|name| name.as_str()).collect::<Vec<_>>().join(", ");
        ensure!(
            functions.contains_key(function.as_str()),
            "{app} has no function {function}; call one of {names}"
        );
        let key = super::keys::usual(cluster, &status.map, &app)?;
        let idempotency_key = idempotency_key.unwrap_or_else(crate::random_hex::<16>);
        let session = cluster.dir.join("session");
        let (http, gateways) = match gateway {
            Some(url) => (http(authority)?, vec![url.trim_end_matches('/').to_owned()]),
            None => (http(authority.or_else(|| cluster.credentials().authority()))?, gateways(&status)?),
        };

        let (spinner, began) = (spinner(format!("Calling {function}")), Instant::now());
        let mut gateways = gateways.iter().cycle();
        loop {
            let gateway = gateways.next().expect("there is at least one");
            let sent = (http.post(format!("{gateway}/v1/apps/{app}/call/{function}")))
                .header("Authorization", format!("Bearer {key}"))
                .header("Idempotency-Key", &idempotency_key)
                .header("Hence-Session", std::fs::read_to_string(&session).unwrap_or_default())
                .send(&arguments)
                .and_then(|mut answer| Ok((answer.body_mut().read_to_string()?, answer)));
            let problem = match sent {
                Ok((body, answer)) => {
                    if let Some(token) = answer.headers().get("Hence-Session") {
                        // A read-only folder makes each call a session of its own.
                        let _ = write_file(&session, token.to_str()?);
                    }
                    if answer.status() == 200 {
                        return Ok(body);
                    }
                    let problem: serde_json::Value = serde_json::from_str(&body).unwrap_or_default();
                    let detail = problem["detail"].as_str().unwrap_or(&body).to_owned();
                    ensure!(answer.status() == 429 || answer.status().is_server_error(), detail);
                    detail
                }
                Err(error) => format!("{gateway}: {error}"),
            };
            if began.elapsed() > GIVE_UP {
                bail!(
                    "the outcome is unknown ({problem}); call again with --idempotency-key {idempotency_key}"
                );
            }
            spinner.set_message(format!("Calling {function} again: {problem}"));
            std::thread::sleep(Duration::from_millis(200));
        }
    }
}

/// The URLs of those that are up.
pub fn gateways(status: &Status) -> Result<Vec<String>> {
    let up = status.roles.iter().filter(|role| role.role == Role::Gateway && role.up);
    let urls: Vec<_> = up.filter_map(|role| status.map.nodes.get(&role.node)?.url.clone()).collect();
    ensure!(!urls.is_empty(), "no gateway is up; see `hence status`");
    Ok(urls)
}

fn http(authority: Option<PathBuf>) -> Result<ureq::Agent> {
    let mut tls = TlsConfig::builder();
    if let Some(path) = authority {
        let unreadable = || format!("cannot read a certificate from {}", path.display());
        let pem = std::fs::read(&path).with_context(unreadable)?;
        let authority = Certificate::from_pem(&pem).with_context(unreadable)?;
        tls = tls.root_certs(RootCerts::new_with_certs(&[authority]));
    }
    let config =
        ureq::Agent::config_builder().http_status_as_error(false).proxy(None).tls_config(tls.build());
    Ok(config.timeout_connect(Some(Duration::from_secs(2))).timeout_global(Some(GIVE_UP)).build().into())
}
