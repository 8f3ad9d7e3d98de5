//! How a command reaches the gateways, and whom it trusts there.
//!
//! A gateway's HTTPS certificate may be the operator's, with a name and a signer that commands do not know. So unless they are told
//! those, they ask each gateway for the name of the cluster's members, and are shown a certificate from the cluster's authority.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hence_net::tls::MEMBER;
use hence_wire::map::Role;
use hence_wire::message::admin::Status;
use ureq::config::Config;
use ureq::http::Uri;
use ureq::tls::{PemItem, RootCerts, TlsConfig, parse_pem};
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout};

use crate::cluster::Cluster;

#[derive(clap::Args, Default)]
pub struct Way {
    /// Call through this URL, such as a load balancer's [default: the gateways themselves]
    #[arg(long, value_name = "URL", env = "HENCE_GATEWAY")]
    gateway: Option<String>,
    /// A PEM file of who signed its certificate [default: the public authorities with --gateway, or else the cluster's]
    #[arg(long, value_name = "FILE", env = "HENCE_AUTHORITY")]
    authority: Option<PathBuf>,
}

/// Its clones share their connections.
#[derive(Clone)]
pub struct Gateway {
    /// As people know it.
    pub url: String,
    /// What requests' URLs begin with.
    pub origin: String,
    pub http: ureq::Agent,
}

impl Way {
    /// For commands that have no such options.
    pub fn from_environment() -> Way {
        let authority = std::env::var_os("HENCE_AUTHORITY").map(Into::into);
        Way { gateway: std::env::var("HENCE_GATEWAY").ok(), authority }
    }

    pub fn may_be_balanced(&self) -> bool {
        self.gateway.is_some()
    }

    /// `timeout` is for each request.
    pub fn gateways(self, cluster: &Cluster, status: &Status, timeout: Duration) -> Result<Vec<Gateway>> {
        let is_default = self.gateway.is_none() && self.authority.is_none();
        let authority = if is_default { cluster.credentials().authority() } else { self.authority };
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let config = config.timeout_connect(Some(Duration::from_secs(2))).timeout_global(Some(timeout));
        let config = config.tls_config(trusting(authority.as_deref())?).build();
        let reach = |url: String| {
            let (origin, http) = if is_default && url.starts_with("https:") {
                let http = ureq::Agent::with_parts(config.clone(), DefaultConnector::new(), At(url.parse()?));
                (format!("https://{MEMBER}"), http)
            } else {
                (url.trim_end_matches('/').to_owned(), config.new_agent())
            };
            Ok(Gateway { url, origin, http })
        };
        self.gateway.map_or_else(|| gateways(status), |url| Ok(vec![url]))?.into_iter().map(reach).collect()
    }
}

/// Finds every name at the host and the port of this URL.
#[derive(Debug)]
struct At(Uri);

impl Resolver for At {
    fn resolve(
        &self,
        _: &Uri,
        config: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        DefaultResolver::default().resolve(&self.0, config, timeout)
    }
}

/// The URLs of those that are up.
pub fn gateways(status: &Status) -> Result<Vec<String>> {
    let up = status.roles.iter().filter(|role| role.role == Role::Gateway && role.up);
    let urls: Vec<_> = up.filter_map(|role| status.map.nodes.get(&role.node)?.url.clone()).collect();
    ensure!(!urls.is_empty(), "no gateway is up; see `hence status`");
    Ok(urls)
}

/// With no `authority`, it trusts the public ones.
fn trusting(authority: Option<&Path>) -> Result<TlsConfig> {
    let Some(path) = authority else { return Ok(TlsConfig::default()) };
    let unreadable = || format!("cannot read a certificate from {}", path.display());
    let pem = std::fs::read(path).with_context(unreadable)?;
    let mut authorities = Vec::new();
    for item in parse_pem(&pem) {
        if let PemItem::Certificate(authority) = item.with_context(unreadable)? {
            authorities.push(authority);
        }
    }
    ensure!(!authorities.is_empty(), unreadable());
    Ok(TlsConfig::builder().root_certs(RootCerts::new_with_certs(&authorities)).build())
}
