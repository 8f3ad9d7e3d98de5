//! Fetches an issuer's public keys from its URL.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hence_wire::auth::PublicKey;
use ureq::http::Uri;
use ureq::tls::{RootCerts, TlsConfig};

pub const MAX_BYTES: u64 = 1 << 20;
const TIMEOUT: Duration = Duration::from_secs(4);

/// Whoever can change the answer can pass for any user, so it must not cross the internet in the clear. Nor must a backup.
pub fn check_url(url: &str) -> Result<Uri> {
    let uri: Uri = url.parse().context("it is not a URL")?;
    let is_private = |host: &str| match host.trim_matches(['[', ']']).parse() {
        Ok(ip) => hence_net::is_private(ip),
        Err(_) => host == "localhost",
    };
    ensure!(
        uri.scheme_str() == Some("https")
            || uri.scheme_str() == Some("http") && uri.host().is_some_and(is_private),
        "use https, as http is only for localhost and private IP addresses"
    );
    Ok(uri)
}

/// Redirects are not followed: the operator has named the only place that is trusted.
pub fn fetch(url: &str) -> Result<Vec<PublicKey>> {
    let config = ureq::Agent::config_builder().max_redirects(0).proxy(None).timeout_global(Some(TIMEOUT));
    let config = config.tls_config(TlsConfig::builder().root_certs(RootCerts::PlatformVerifier).build());
    let mut answer = config.http_status_as_error(false).build().new_agent().get(check_url(url)?).call()?;
    ensure!(answer.status() == 200, "it answers {}, and not 200 OK", answer.status());
    let body = answer.body_mut().with_config().limit(MAX_BYTES).read_to_vec()?;
    Ok(hence_jwt::read_key_set(&body)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_come_in_the_clear_only_from_nearby() {
        for url in ["https://example.com/jwks", "http://localhost:1/", "http://[::1]/", "http://10.0.0.1/"] {
            assert!(check_url(url).is_ok(), "{url}");
        }
        for url in
            ["http://example.com/", "http://localhost.example.com/", "http://192.0.2.1/", "ftp://localhost/"]
        {
            assert!(check_url(url).is_err(), "{url}");
        }
    }
}
