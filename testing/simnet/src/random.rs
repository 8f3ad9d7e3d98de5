use std::ops::Range;
use std::time::Duration;

/// SplitMix64. It is written out here so that no upgrade can change what a seed means.
#[derive(Clone, Debug)]
pub struct Random(u64);

impl Random {
    pub fn new(seed: u64) -> Random {
        Random(Random(seed).bits())
    }

    /// An independent stream, so that one part's draws do not shift another's.
    pub fn fork(&mut self) -> Random {
        Random::new(self.bits())
    }

    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    /// An empty range gives its start.
    pub fn within(&mut self, range: Range<u64>) -> u64 {
        let width = range.end.saturating_sub(range.start);
        range.start + ((u128::from(self.bits()) * u128::from(width)) >> 64) as u64
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.within(0..bound as u64) as usize
    }

    pub fn one_in(&mut self, times: usize) -> bool {
        self.below(times) == 0
    }

    pub fn span(&mut self, range: &Range<Duration>) -> Duration {
        Duration::from_micros(self.within(range.start.as_micros() as u64..range.end.as_micros() as u64))
    }

    pub fn millis(&mut self, range: Range<u64>) -> Duration {
        Duration::from_micros(self.within(range.start * 1000..range.end * 1000))
    }

    /// Panics if there are no choices.
    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        for last in (1..items.len()).rev() {
            items.swap(last, self.below(last + 1));
        }
    }

    /// A time that is exponentially distributed.
    pub fn exponential(&mut self, mean: Duration) -> Duration {
        mean.mul_f64(-(self.within(1..1 << 30) as f64 / f64::from(1 << 30)).ln())
    }
}
