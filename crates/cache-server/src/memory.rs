//! How much of its machine's memory the cache and the apps' memo tables take, unless the settings say.

use hence_wire::Settings;

#[derive(Clone, Copy, Debug)]
pub struct Memory {
    pub cache_bytes: u64,
    /// For the memo tables of all the machine's apps together.
    pub memo_bytes: u64,
}

/// That of a small machine.
impl Default for Memory {
    fn default() -> Memory {
        Memory { cache_bytes: 256 << 20, memo_bytes: 128 << 20 }
    }
}

impl Memory {
    /// Returns the size of each memo table while there are so many apps. It changes only when their
    /// number doubles or halves, since a table that shrinks is emptied.
    pub(crate) fn memo_table(&self, settings: &Settings, apps: usize) -> u64 {
        settings.memo_bytes.unwrap_or(self.memo_bytes / apps.next_power_of_two() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memo_tables_share_their_memory_however_many_they_are() {
        let memory = Memory { cache_bytes: 0, memo_bytes: 6000 };
        let sizes = [0, 1, 2, 3, 4, 3000].map(|apps| memory.memo_table(&Settings::default(), apps));
        assert_eq!(sizes, [6000, 6000, 3000, 1500, 1500, 1]);
        assert_eq!(memory.memo_table(&Settings { memo_bytes: Some(7), ..Settings::default() }, 3000), 7);
    }
}
