//! Gives freed memory back to the kernel, on a thread of its own.
//!
//! Left to itself, mimalloc purges on whichever thread is allocating a second after the memory was freed. When a store
//! had let go of some history, that stopped its serving thread, or the node's relay or ledger, for up to 80 ms.

use std::ffi::{c_int, c_long};
use std::time::Duration;

/// Memory that is used again within this time need not be given back and faulted in.
const INTERVAL: Duration = Duration::from_secs(5);
/// What other threads wait for before they purge. Each purge begins the wait again.
const FALLBACK_DELAY_MS: c_long = 60_000;
const MI_OPTION_PURGE_DELAY: c_int = 15;

unsafe extern "C" {
    safe fn mi_option_set(option: c_int, value: c_long);
    safe fn mi_thread_init();
    safe fn mi_collect(force: bool);
}

pub fn start() -> std::io::Result<()> {
    mi_option_set(MI_OPTION_PURGE_DELAY, FALLBACK_DELAY_MS);
    let purge = || {
        mi_thread_init();
        loop {
            mi_collect(true);
            // The nodes of a local cluster start together, and should not purge together.
            std::thread::sleep(INTERVAL.mul_f32(0.5 + f32::from(crate::random::<1>()[0]) / 256.0));
        }
    };
    std::thread::Builder::new().name("purger".into()).spawn(purge).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    unsafe extern "C" {
        safe fn mi_option_get(option: c_int) -> c_long;
    }

    #[test]
    fn the_option_has_the_default_of_the_purge_delay() {
        assert_eq!(mi_option_get(MI_OPTION_PURGE_DELAY), 1000);
    }
}
