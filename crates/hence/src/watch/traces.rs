//! Sends a gateway's traces to an OpenTelemetry collector. The library reads its variables, batches and retries, on its own thread.

use std::time::{Duration, UNIX_EPOCH};

use hence_gateway::Trace;
use hence_wire::message::span::Activity;
use opentelemetry::trace::{SpanContext, SpanKind, Status, TraceFlags};
use opentelemetry::{InstrumentationScope, KeyValue};
use opentelemetry_http::{Bytes, HttpClient, HttpError, Request, Response};
use opentelemetry_otlp::{Protocol, RetryPolicy, SpanExporter, WithExportConfig, WithHttpConfig};
use opentelemetry_sdk::Resource;
use opentelemetry_sdk::trace::{BatchSpanProcessor, SpanData, SpanProcessor};

const TIMEOUT: Duration = Duration::from_secs(5);

// Off by default, as it needs a collector. Turn it on to see where a sampled call spends its time. Neither gain nor
// cost was measured. See journal/watching-with-libraries.md.
/// `None` unless OpenTelemetry's usual variables name a collector. If that falls behind, spans are dropped.
pub fn exporter() -> Option<impl FnMut(Trace) + Send> {
    let variable = |name| std::env::var(format!("OTEL_{name}")).unwrap_or_default().to_lowercase();
    let is_off = variable("SDK_DISABLED") == "true" || variable("TRACES_EXPORTER") == "none";
    if is_off || (variable("EXPORTER_OTLP_ENDPOINT") + &variable("EXPORTER_OTLP_TRACES_ENDPOINT")).is_empty()
    {
        return None;
    }
    let http =
        ureq::Agent::config_builder().timeout_global(Some(TIMEOUT)).http_status_as_error(false).build();
    let exporter = SpanExporter::builder()
        .with_http()
        .with_protocol(Protocol::HttpJson)
        .with_http_client(Ureq(http.into()))
        .with_retry_policy(RetryPolicy::default())
        .build()
        .inspect_err(|error| tracing::warn!("no traces will be sent: {error}"))
        .ok()?;
    let mut batches = BatchSpanProcessor::builder(exporter).build();
    batches.set_resource(&resource());
    Some(move |trace| spans(&trace).for_each(|span| batches.on_end(span)))
}

/// As the variables describe it, but named `hence` if they give no name.
fn resource() -> Resource {
    let given = Resource::builder().build();
    match given.get(&"service.name".into()) {
        Some(name) if !name.as_str().starts_with("unknown_service") => given,
        _ => Resource::builder().with_service_name("hence").build(),
    }
}

fn spans(trace: &Trace) -> impl Iterator<Item = SpanData> {
    let id = |index: Option<usize>| trace.id.wrapping_add(index.map_or(0, |index| index as u64 + 1));
    let context = |id: u64| {
        SpanContext::new(trace.parent.trace.into(), id.into(), TraceFlags::SAMPLED, false, Default::default())
    };
    let began = UNIX_EPOCH + Duration::from_micros(trace.began.0);
    let whole = SpanData {
        span_context: context(trace.id),
        parent_span_id: trace.parent.span.into(),
        parent_span_is_remote: true,
        span_kind: SpanKind::Server,
        name: format!("POST /v1/apps/{}/call/{}", trace.app, trace.function).into(),
        start_time: began,
        end_time: began + trace.took,
        attributes: vec![
            KeyValue::new("hence.app", trace.app.to_string()),
            KeyValue::new("http.response.status_code", i64::from(trace.status)),
        ],
        dropped_attributes_count: 0,
        events: Default::default(),
        links: Default::default(),
        status: if trace.status == 200 { Status::Unset } else { Status::error("") },
        instrumentation_scope: InstrumentationScope::builder("hence").build(),
    };
    let first = std::iter::once(whole.clone());
    first.chain(trace.spans.iter().enumerate().map(move |(index, part)| {
        let (name, detail) = match &part.activity {
            Activity::Function(name) => {
                (name.as_str(), KeyValue::new("code.function.name", name.to_string()))
            }
            Activity::Miss { keys } => ("miss", KeyValue::new("hence.keys", *keys as i64)),
            Activity::Append { writes } => ("append", KeyValue::new("hence.writes", *writes as i64)),
        };
        SpanData {
            span_context: context(id(Some(index))),
            parent_span_id: id(part.parent).into(),
            parent_span_is_remote: false,
            span_kind: SpanKind::Internal,
            name: name.to_owned().into(),
            start_time: began + part.start,
            end_time: began + part.end,
            attributes: vec![detail, KeyValue::new("hence.executor", part.executor.to_string())],
            status: Status::Unset,
            ..whole.clone()
        }
    }))
}

/// The HTTP client that the rest of the program uses.
#[derive(Debug)]
struct Ureq(ureq::Agent);

#[async_trait::async_trait]
impl HttpClient for Ureq {
    async fn send_bytes(&self, request: Request<Bytes>) -> Result<Response<Bytes>, HttpError> {
        let (head, mut body) = self.0.run(request.map(Vec::from))?.into_parts();
        Ok(Response::from_parts(head, body.read_to_vec()?.into()))
    }
}
