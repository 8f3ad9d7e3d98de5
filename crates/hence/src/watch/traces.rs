//! Sends a gateway's traces to an OpenTelemetry collector, in batches and off its thread.

use std::sync::mpsc;
use std::time::Duration;

use hence_gateway::Trace;

/// If the collector falls further behind than this, traces are dropped. Calls never wait for it.
const MAX_QUEUED: usize = 2048;
const BATCH: usize = 256;
const GATHER: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(5);

// Off by default, as it needs a collector. Turn it on to see where a sampled call spends its time. Neither gain nor
// cost was measured, and there is no journal entry.
/// `None` unless OpenTelemetry's usual variables name a collector.
pub fn exporter() -> Option<impl FnMut(Trace) + Send> {
    let variable =
        |name| std::env::var(format!("OTEL_EXPORTER_OTLP_{name}")).ok().filter(|value| !value.is_empty());
    let url = variable("TRACES_ENDPOINT")
        .or_else(|| Some(format!("{}/v1/traces", variable("ENDPOINT")?.trim_end_matches('/'))))?;
    let headers = variable("HEADERS").unwrap_or_default();

    let (sender, queue) = mpsc::sync_channel(MAX_QUEUED);
    std::thread::spawn(move || {
        let http: ureq::Agent = ureq::Agent::config_builder().timeout_global(Some(PATIENCE)).build().into();
        let mut was_failing = false;
        while let Ok(first) = queue.recv() {
            let batch: Vec<_> = std::iter::once(first).chain(queue.try_iter()).take(BATCH).collect();
            let request = http.post(&url).header("Content-Type", "application/json");
            let pairs = headers.split(',').filter_map(|pair| pair.split_once('='));
            let request =
                pairs.fold(request, |request, (name, value)| request.header(name.trim(), value.trim()));
            let sent = request.send(Trace::export(&batch));
            if let (Err(error), false) = (&sent, was_failing) {
                tracing::warn!("cannot send traces to {url}: {error}");
            }
            was_failing = sent.is_err();
            if batch.len() < BATCH {
                std::thread::sleep(GATHER);
            }
        }
    });
    Some(move |trace| drop(sender.try_send(trace)))
}
