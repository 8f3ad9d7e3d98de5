//! How people and their tools see a running cluster.
//!
//! Every node has one port for this, served by threads that no call depends on. [`vitals`] there
//! are open to anyone, as they hold no app's data. The [`console`] needs the operator's key, and
//! answers only on loopback, since the port has no TLS. [`traces`] are pushed by gateways.

pub mod console;
mod metrics;
pub mod traces;
mod vitals;
pub mod web;

use std::net::TcpListener;
use std::path::PathBuf;

pub use vitals::Vitals;
use web::Response;

/// Serves a node's port for operators, from now on.
pub fn serve(listener: TcpListener, vitals: Vitals, cluster: PathBuf) -> std::io::Result<()> {
    let route = move |request: &web::Request| match request.path.as_str() {
        "/metrics" => Response::new(200, prometheus::TEXT_FORMAT, metrics::text(&vitals)),
        "/health/live" => verdict(vitals.stuck()),
        "/health/ready" => verdict(vitals.unready()),
        _ => console::answer(request, &cluster),
    };
    std::thread::Builder::new().name("watch".into()).spawn(move || web::serve(listener, route)).map(drop)
}

fn verdict(complaints: Vec<String>) -> Response {
    if complaints.is_empty() {
        Response::text(200, "ok")
    } else {
        Response::text(503, &complaints.join("\n"))
    }
}
