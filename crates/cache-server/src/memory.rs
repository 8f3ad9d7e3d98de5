//! How much of its machine's memory the cache and the executors' memo tables take, unless the settings say.

use hence_wire::Settings;

#[derive(Clone, Copy, Debug)]
pub struct Memory {
    pub cache_bytes: u64,
    /// For the memo tables of all the machine's executors together.
    pub memo_bytes: u64,
    pub cores: u32,
}

/// That of a small machine.
impl Default for Memory {
    fn default() -> Memory {
        Memory { cache_bytes: 256 << 20, memo_bytes: 128 << 20, cores: 4 }
    }
}

impl Memory {
    /// Returns the size of each memo table while there are so many executors. It changes only when their
    /// number doubles or halves, since each change is a message to all of them.
    pub(crate) fn memo_table(&self, settings: &Settings, executors: usize) -> u64 {
        let cores = u64::from(self.cores.max(1));
        let tables = cores * (executors as u64).div_ceil(cores).next_power_of_two();
        settings.memo_bytes.unwrap_or(self.memo_bytes / tables)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memo_tables_share_their_memory_however_many_they_are() {
        let memory = Memory { cache_bytes: 0, memo_bytes: 6000, cores: 6 };
        let sizes =
            [0, 1, 6, 7, 12, 3000].map(|executors| memory.memo_table(&Settings::default(), executors));
        assert_eq!(sizes, [1000, 1000, 1000, 500, 500, 1]);
        assert_eq!(memory.memo_table(&Settings { memo_bytes: Some(7), ..Settings::default() }, 3000), 7);
    }
}
