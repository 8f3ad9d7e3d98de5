//! Whose JWTs an app takes.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use hence_wire::auth::{self, PublicKey};
use hence_wire::message::admin::Edit;

use crate::cluster::{Cluster, app_named};
use crate::key_sets;
use crate::terminal::{print, table};

/// Lets users call an app with JWTs from one issuer. With no options, shows which
#[derive(clap::Args)]
#[group(skip)]
pub struct Auth {
    app: String,
    /// The `iss` that a JWT must have
    #[arg(long, requires = "audience", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    issuer: Option<String>,
    /// The `aud` that a JWT must have
    #[arg(long, requires = "jwks", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    audience: Option<String>,
    /// The issuer's public keys, for RS256, ES256 or EdDSA. A URL is fetched again every 5 s
    #[arg(long, requires = "issuer", value_name = "FILE_OR_URL")]
    jwks: Option<String>,
    /// Drop a URL's keys once it has been unreadable for this long [default: as before, or 600]
    #[arg(long, requires = "jwks", value_name = "N")]
    stale_after_s: Option<u64>,
    /// Take no JWTs any more
    #[arg(long, conflicts_with_all = ["issuer", "audience", "jwks"])]
    off: bool,
}

impl Auth {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let Auth { app, issuer, audience, jwks, stale_after_s, off } = self;
        let mut auth = app_named(&cluster.status()?.map, &app)?.auth.clone();
        if off || jwks.is_some() {
            let stale_after_s = stale_after_s.or(auth.map(|auth| auth.stale_after_s));
            let settings = issuer.zip(audience).zip(jwks);
            auth = settings
                .map(|((issuer, audience), jwks)| load(issuer, audience, jwks, stale_after_s))
                .transpose()?;
            cluster.edit(Edit::Auth { app: app.as_str().into(), auth: auth.clone() })?;
        }
        match auth {
            Some(auth) => show(auth),
            None => print(format!("{app} takes no JWTs")),
        }
        Ok(())
    }
}

fn load(issuer: String, audience: String, jwks: String, stale_after_s: Option<u64>) -> Result<auth::Auth> {
    let is_url = jwks.contains("://");
    let keys = if is_url { key_sets::fetch(&jwks) } else { read(&jwks) };
    let keys = keys.with_context(|| format!("cannot read keys from {jwks}"))?;
    ensure!(!keys.is_empty(), "{jwks} has no signing key for RS256 (of 2,048 bits or more), ES256 or EdDSA");
    let auth = auth::Auth::new(issuer, audience, keys);
    let stale_after_s = stale_after_s.unwrap_or(auth.stale_after_s);
    Ok(auth::Auth { url: is_url.then_some(jwks), revision: getrandom::u64()?, stale_after_s, ..auth })
}

fn read(path: &str) -> Result<Vec<PublicKey>> {
    let mut json = Vec::new();
    std::fs::File::open(path)?.take(key_sets::MAX_BYTES + 1).read_to_end(&mut json)?;
    ensure!(json.len() as u64 <= key_sets::MAX_BYTES, "it is larger than 1 MiB");
    Ok(hence_jwt::read_key_set(&json)?)
}

fn show(auth::Auth { issuer, audience, keys, url, unread_s, stale_after_s, .. }: auth::Auth) {
    let key = |key: &PublicKey| {
        (
            "key",
            format!("{} {}", hence_jwt::algorithm_name(key), key.id.as_deref().unwrap_or("").escape_debug()),
        )
    };
    let settings =
        [("issuer", issuer), ("audience", audience)].into_iter().chain(url.map(|url| ("jwks", url)));
    let unread = (unread_s > 0).then(|| {
        ("unread", format!("for {unread_s} s or more; its keys are dropped after {stale_after_s} s"))
    });
    table(&Vec::from_iter(
        settings.chain(unread).chain(keys.iter().map(key)).map(|(name, value)| vec![name.into(), value]),
    ));
}
