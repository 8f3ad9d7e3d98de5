//! What the clients of live queries were shown.

use std::time::Duration;

use hence_causal::View;
use serde_json::Value;

use crate::workload::program::Step;

/// One client's queries.
pub struct Watch {
    pub queries: Vec<Vec<Step>>,
    pub deliveries: Vec<Delivery>,
}

/// A 200 or a 204.
pub struct Delivery {
    pub at: Duration,
    /// How many answers the other clients had had when it was asked for, and with what token that was.
    pub answers_before: usize,
    pub asked_with: View,
    /// Its own token.
    pub view: View,
    /// The latest result of each query, whichever answer brought it.
    pub results: Vec<Value>,
}
