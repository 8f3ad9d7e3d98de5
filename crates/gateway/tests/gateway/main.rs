//! A gateway among stand-ins: its protocol in a simulated world, and its HTTP on real sockets.

mod barriers;
mod batches;
mod code;
mod copies;
mod fairness;
mod flow;
mod http;
mod http2;
mod jobs;
mod local;
mod pauses;
mod probes;
mod reruns;
mod rig;
mod rounds;
mod routing;
mod seniority;
mod stand_ins;
mod starts;
mod stutter;
mod terms;
