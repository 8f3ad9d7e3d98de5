//! Shares a machine's CPU by app, and not by process.
//!
//! Left to the kernel, an app with twenty busy executors on a core has twenty times the share of any
//! other app, and of the gateway beside them. A starved gateway cannot even refuse the load that
//! starves it. So the more executors an app has on each core, the nicer each of them is made.
//!
//! Without privileges, niceness can only rise. An app that shrinks then keeps a small share until its
//! executors are replaced, which is why there is a limit.

/// The kernel's weights fall by this factor with each step.
const STEP: f64 = 1.25;
const NICEST: f64 = 10.0;

pub fn niceness(executors: usize, cores: usize) -> i32 {
    (executors as f64 / cores as f64).log(STEP).clamp(0.0, NICEST) as i32
}

/// Makes a child's main thread, and those that it starts later, that much nicer than this one.
pub fn set_niceness(child: u32, niceness: i32) {
    // SAFETY: neither call takes a pointer. If it is refused, the child stays as it was.
    unsafe {
        libc::setpriority(libc::PRIO_PROCESS, child, libc::getpriority(libc::PRIO_PROCESS, 0) + niceness)
    };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_app_with_more_executors_than_cores_gives_way() {
        let cases = [(0, 1), (6, 8), (8, 8), (16, 8), (5, 1), (3000, 32)];
        assert_eq!(cases.map(|(executors, cores)| niceness(executors, cores)), [0, 0, 0, 3, 7, 10]);
    }
}
