//! An app's HTTP routes, and the hosts at which they are served.

use std::net::Ipv4Addr;

use anyhow::{Context, Result, ensure};
use hence_wire::auth::Access;
use hence_wire::message::admin::{Edit, Status};
use hence_wire::route::local_address;
use reqwest::Url;

use crate::cluster::{Cluster, app_named};
use crate::terminal::{print, table};

/// Lists an app's HTTP routes, or sets where they are served
#[derive(clap::Args)]
#[group(skip)]
pub struct Routes {
    app: String,
    /// Print only the URL under which they are served
    #[arg(long, group = "action")]
    url: bool,
    /// Serve them to requests for this host, such as shop.example.com
    #[arg(long, group = "action", value_name = "HOST", value_parser = host)]
    add_host: Option<String>,
    /// Stop serving them at this host
    #[arg(long, group = "action", value_name = "HOST", value_parser = host)]
    remove_host: Option<String>,
}

/// Spells it as browsers send it.
fn host(text: &str) -> Result<String, &'static str> {
    let url = Url::parse(&format!("https://{text}"))
        .ok()
        .filter(|_| !text.contains([':', '/', '*', '@', '?', '#']));
    let name = url.as_ref().and_then(Url::domain).map(|name| name.trim_end_matches('.'));
    let name = name.filter(|name| (1..=253).contains(&name.len()));
    name.map(str::to_owned)
        .ok_or("give a name such as shop.example.com, with no scheme, port, path or wildcard")
}

impl Routes {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let status = cluster.status()?;
        let app = app_named(&status.map, &self.app)?;
        if let Some(host) = self.add_host.as_ref().or(self.remove_host.as_ref()) {
            let is_served = self.add_host.is_some();
            ensure!(is_served || app.hosts.contains(host.as_str()), "{} is not served at {host}", self.app);
            return cluster.edit(Edit::Host { app: self.app.into(), host: host.into(), is_served }).map(drop);
        }
        ensure!(app.routes().next().is_some(), "{} exports no routes", self.app);
        let urls = urls(&status, &self.app)?;
        let first = urls.first().with_context(|| {
            format!("its routes have no host yet: run `hence routes {} --add-host HOST`", self.app)
        });
        if self.url {
            return first.map(print);
        }
        let row = |name: &hence_lattice::Text| {
            let who = match app.manifest.functions[name].access {
                Access::Unchecked | Access::Anyone => "anyone",
                Access::User => "users",
                Access::Key => "the app's key",
                Access::Internal => "internal",
            };
            vec![name.to_string(), who.into()]
        };
        table(&Vec::from_iter(app.routes().map(row)));
        first.map(|_| print(format!("\nServed at {}", urls.join(" "))))
    }
}

/// Where an app's routes are served: at its local address if the gateways are on loopback, and then at its hosts.
pub fn urls(status: &Status, app: &str) -> Result<Vec<String>> {
    let (address, hosts) = (local_address(app), status.map.hosts());
    let is_its_own = hosts.get(address.to_string().as_str()).is_some_and(|owner| *owner == app);
    let is_on_loopback = |url: &Url| {
        url.host_str().is_some_and(|host| host.parse().is_ok_and(|ip: Ipv4Addr| ip.is_loopback()))
    };
    let local = super::way::gateways(status)?.into_iter().find_map(|gateway| {
        let mut url = Url::parse(&gateway).ok().filter(|url| is_its_own && is_on_loopback(url))?;
        url.set_ip_host(address.into()).ok().map(|()| url.origin().ascii_serialization())
    });
    Ok(local
        .into_iter()
        .chain(app_named(&status.map, app)?.hosts.iter().map(|it| format!("https://{it}")))
        .collect())
}
