# Libraries for the operators' port, metrics and traces

**The problem.** An independent check found that our own exporter misread OpenTelemetry's variables and dropped a batch after a 503, and that no metric had a HELP line.
Nothing said which function was slow.

| Part | Now | What is still ours, and why |
|---|---|---|
| The port | `hyper` | Dropping the oldest waiting caller, so that silent connections cannot fail a health check |
| Traces | `opentelemetry-otlp`, over the `ureq` that we had | Turning executors' spans into the library's. They are timed on other machines, so no tracer can make them |
| Metrics | `prometheus` | Counting. `prometheus-client` writes OpenMetrics, in which `1` becomes `1.0` and counters' families are renamed, so scripts that read `/metrics` would have broken |

**Costs by function are in no heartbeat.** With 3,000 gateways and a histogram for each function, controllers would spend their time on them. `hence top` asks the gateways, 32 at a time.

**CPU time is read off the clock,** once more for each step. A thread's CPU clock is a system call. So on a crowded machine the figure is too high.

**HAProxy 2.6 cancels an HTTP/2 stream** whose response comes before the request's end. It can buffer only 16 KB of a body, so the gateway now drops the body first, for about a second at most.
It does so only behind such a proxy, as a stranger's slow body must not hold other connections.
