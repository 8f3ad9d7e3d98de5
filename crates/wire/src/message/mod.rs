//! Every message, grouped by the conversation that it belongs to.

pub mod admin;
pub mod append;
pub mod archive;
pub mod brokerage;
mod changes;
pub mod control;
pub mod council;
pub mod dispatch;
pub mod fleet;
pub mod floors;
pub mod import;
pub mod invoke;
pub mod miss;
pub mod oversee;
pub mod patch;
pub mod probe;
pub mod publish;
pub mod read;
pub mod replicate;
mod scatter;
mod shipment;
pub mod span;
pub mod survey;
pub mod wake;
pub mod watch;

use serde::{Deserialize, Serialize};

macro_rules! conversations {
    ($($(#[$doc:meta])* $name:ident($kind:ty),)*) => {
        #[derive(Clone, Debug, Serialize, Deserialize)]
        pub enum Message {
            $($(#[$doc])* $name($kind),)*
        }
        $(impl From<$kind> for Message {
            fn from(message: $kind) -> Message {
                Message::$name(message)
            }
        })*
    };
}

conversations! {
    /// Gateway and executor, or two executors.
    Invoke(invoke::Invoke),
    /// Executor and ledger.
    Append(append::Append),
    /// Two ledger nodes.
    Replicate(replicate::Replicate),
    /// An operator's command and a ledger node.
    Oversee(oversee::Oversee),
    /// Ledger and follower.
    Publish(publish::Publish),
    /// Executor and cache server.
    Miss(miss::Miss),
    /// Cache server and relay.
    Watch(watch::Watch),
    /// A cache server or relay, and a store.
    Read(read::Read),
    /// A store, and another store or an operator.
    Survey(survey::Survey),
    /// An import's command and a store.
    Stage(import::Stage),
    /// Any node and a controller.
    Control(control::Control),
    /// Controller and gateway, or two gateways.
    Floors(floors::Floors),
    /// Gateway and relay, about leases.
    Brokerage(brokerage::Brokerage),
    /// Two gateways.
    Probe(probe::Probe),
    /// Controller and agent.
    Fleet(fleet::Fleet),
    /// An operator and a controller or agent.
    Admin(admin::Admin),
    /// The continuous backup's writer, and a controller or a ledger.
    Archive(archive::Archive),
    /// A dispatcher or an operator, and a gateway.
    Dispatch(dispatch::Dispatch),
    /// Gateway and cache server, about live queries.
    Wait(wake::Wait),
    /// Cache server and relay, about the same.
    Wake(wake::Wake),
}
