//! Puts the parts of a large region that are about to be used on huge pages.
//!
//! Rows are read at random, so on small pages nearly each costs a walk of the page tables, and each new executor a
//! fault. But the kernel gives shared memory no huge pages unless it is asked, and takes up to 20 ms to make one in a
//! virtual machine. So a thread of its own asks, ahead of the writer. If that fails or is late, only speed is lost.

use std::ops::Range;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, LazyLock, Weak};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::memory::{HUGE_PAGE, Mapping};

const MAX_REQUESTS: usize = 32;

type Request = (Weak<Mapping>, Range<usize>);

static CORES: LazyLock<Option<CpuSet>> = LazyLock::new(|| sched_getaffinity(None).ok());

static REQUESTS: LazyLock<SyncSender<Request>> = LazyLock::new(|| {
    let (sender, requests) = sync_channel(MAX_REQUESTS);
    _ = std::thread::Builder::new().name("cache-pages".into()).spawn(|| {
        CORES.inspect(|cores| _ = sched_setaffinity(None, cores));
        requests.into_iter().for_each(make);
    });
    sender
});

/// Notes the cores that the thread may use. That must be done early: whoever starts it is busy and pinned by then, and
/// would wait for its own core while each page is made.
pub fn note_cores() {
    LazyLock::force(&CORES);
}

/// Has the whole huge pages within these bytes made soon. They take memory from then until they are released.
pub fn request(mapping: &Arc<Mapping>, bytes: Range<usize>) {
    let pages = bytes.start.div_ceil(HUGE_PAGE)..bytes.end / HUGE_PAGE;
    if !pages.is_empty() {
        _ = REQUESTS.try_send((Arc::downgrade(mapping), pages));
    }
}

fn make((mapping, pages): Request) {
    if let Some(mapping) = mapping.upgrade() {
        pages.for_each(|page| mapping.make_huge(page));
    }
}
