//! The origins that an app may send requests to.

use anyhow::{Result, ensure};
use hence_wire::message::admin::Edit;
use reqwest::Url;

use crate::cluster::{Cluster, app_named};
use crate::terminal::print;

/// Lets an app's ctx.send reach an origin. With no origin, lists those that it may
#[derive(clap::Args)]
pub struct Allow {
    app: String,
    /// A scheme, a host and perhaps a port, as in https://api.example.com
    #[arg(value_parser = origin)]
    origin: Option<String>,
    /// Take it back. Requests that are waiting are not sent either
    #[arg(long, requires = "origin")]
    delete: bool,
}

/// Spells it as the URL Standard does.
fn origin(text: &str) -> Result<String, &'static str> {
    let url =
        Url::parse(text).ok().filter(|url| ["http", "https"].contains(&url.scheme()) && !text.contains('*'));
    let origin = url.as_ref().map(|url| url.origin().ascii_serialization());
    origin
        .filter(|origin| url.is_some_and(|url| url.as_str() == format!("{origin}/")))
        .ok_or("write it as https://HOST or http://HOST:PORT, with no path or wildcard")
}

impl Allow {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let (Allow { app, origin, delete }, map) = (self, cluster.status()?.map);
        let origins = &app_named(&map, &app)?.origins;
        let Some(origin) = origin else {
            origins.iter().for_each(print);
            return Ok(());
        };
        ensure!(!delete || origins.contains(origin.as_str()), "{app} is not allowed {origin}");
        cluster.edit(Edit::Allow { app: app.into(), origin: origin.into(), allowed: !delete }).map(drop)
    }
}
