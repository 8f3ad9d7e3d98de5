//! SIGTERM has a node's gateway leave in order. A second one ends the process at once, as SIGINT does.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

static IS_ASKED: AtomicBool = AtomicBool::new(false);

pub struct Termination {
    notice: Duration,
}

impl Termination {
    pub fn listen(notice: Duration) -> Termination {
        extern "C" fn ask(signal: libc::c_int) {
            if IS_ASKED.swap(true, Relaxed) {
                super::exit_at_once(signal);
            }
        }
        // SAFETY: the handler only sets a flag, or exits.
        unsafe { libc::signal(libc::SIGTERM, ask as *const () as libc::sighandler_t) };
        Termination { notice }
    }
}

impl hence_gateway::Exit for Termination {
    fn notice(&self) -> Option<Duration> {
        IS_ASKED.load(Relaxed).then_some(self.notice)
    }

    fn has_left(&self) {
        tracing::info!("it has finished its calls and given its lease back");
        super::exit_at_once(libc::SIGTERM);
    }
}
