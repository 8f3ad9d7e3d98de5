//! `hence call`.

use anyhow::{Context, Result, bail, ensure};
use hence_wire::auth::Access;
use hence_wire::map::{App, Manifest};
use ureq::http::HeaderValue;

use super::client::{Client, Request, Session};
use super::way::Way;
use crate::cluster::{Cluster, app_named};
use crate::terminal::{print, spinner};

/// The file of tokens, in the cluster's folder.
pub const SESSION: &str = "session";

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
    /// Act for the user with this id, whom the function gets as ctx.user
    #[arg(long, value_name = "ID")]
    user: Option<String>,
    /// Call the function whatever its `access`, as the app's own functions can
    #[arg(long)]
    #[serde(default)]
    internal: bool,
    #[command(flatten)]
    #[serde(skip)]
    way: Way,
}

/// A header that a gateway will read as just this text. Without its outer spaces it would name something else.
fn header_for(what: &str, text: &str) -> Result<HeaderValue> {
    ensure!(!text.trim().is_empty(), "{what} is empty");
    ensure!(text.trim_ascii() == text, "{what} cannot begin or end with white space");
    HeaderValue::from_bytes(text.as_bytes()).with_context(|| format!("no header can hold {what}"))
}

impl Call {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        self.send(cluster).map(print)
    }

    /// Returns the result, as JSON.
    pub fn send(self, cluster: &Cluster) -> Result<String> {
        let Call { app, function, arguments, idempotency_key, user, internal, way } = self;
        let status = cluster.status()?;
        let App { manifest: Manifest { functions, .. }, retired, .. } = app_named(&status.map, &app)?;
        let may_be_retry = idempotency_key.is_some();
        let names = functions.keys().map(|name| name.as_str()).collect::<Vec<_>>().join(", ");
        ensure!(
            functions.contains_key(function.as_str())
                || may_be_retry && retired.mutations.contains_key(function.as_str()),
            "{app} has no function {function}; call one of {names}"
        );
        match functions.get(function.as_str()).map(|it| it.access).filter(|_| !internal) {
            Some(Access::Internal) => bail!("{function} is internal; give --internal to call it"),
            Some(Access::User) if user.is_none() => {
                bail!("{function} is for users; give --user ID to act for one")
            }
            _ => {}
        }
        let user = user.map(|id| header_for("the user's id", &id)).transpose()?;
        if let Some(key) = &idempotency_key {
            header_for("the idempotency key", key)?;
        }
        let mut client = Client::new(cluster, &status, &app, internal, way)?;
        let spinner = spinner(format!("Calling {function}"));
        let on_retry = |problem: &str| spinner.set_message(format!("Calling {function} again: {problem}"));
        let (function, arguments, user) = (&function, &arguments, user.as_ref());
        let request = Request {
            function,
            arguments,
            idempotency_key,
            user,
            is_idempotent: false,
            is_divisible: false,
            on_retry: Some(&on_retry),
        };
        client.call(request, &mut Session::File(cluster.dir.join(SESSION)))
    }
}
