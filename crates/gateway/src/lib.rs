//! Where calls come in. A gateway holds nothing that matters: when one dies, clients use another.
//!
//! [`Gateway`] is the protocol, a [`hence_wire::Machine`] that takes [`Call`]s and gives responses. It
//! checks each call, starts it under a barrier lease, places it on an executor, and places it again
//! if that one dies or freezes. [`Server`] puts HTTP in front of it, on the same thread or on several others.

mod app;
mod brokers;
mod busy_guards;
mod call;
mod carrier;
mod code;
mod copies;
mod credentials;
mod delegate;
mod departure;
mod executors;
mod fairness;
mod functions;
#[doc(hidden)]
pub mod fuzz;
mod gateway;
mod generations;
mod http;
mod lane;
mod lease_length;
mod leases;
mod live;
mod meter;
mod orders;
mod outcomes;
mod own_cache;
mod pending;
mod permit;
mod probes;
mod problem;
mod queue;
mod reach;
mod refusals;
mod retries;
mod rota;
mod route_key;
mod routing;
mod secrets;
mod send_window;
mod sends;
mod steps;
mod stutter;
mod successors;
mod terms;
mod trace;
mod window;
mod witness;

pub use call::{Call, Response, Routed, Served, Ticket};
pub use credentials::internal_key;
pub use departure::Exit;
pub use functions::SharedUsage;
pub use gateway::Gateway;
pub use http::{Http, Server};
pub use permit::Permit;
pub use problem::Problem;
pub use sends::{Delivery, Reply};
pub use trace::Trace;
