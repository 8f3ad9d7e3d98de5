//! The keys that the queries of one run have read, together.

use hence_lattice::Tag;
use hence_wire::message::wake::ReadSet;

use crate::Problem;

const MAX_KEYS: usize = 5 * ReadSet::MAX_KEYS;

/// Repeats are weeded out only when the list has doubled, so a key is sorted about twice however many queries follow.
#[derive(Default)]
pub struct Keys {
    tags: Vec<Tag>,
    /// So many at the front are in order, and all different.
    weeded: usize,
}

impl Keys {
    /// Adds one query's, which are in order and all different.
    pub fn add(&mut self, tags: Vec<Tag>) -> Result<(), Problem> {
        if self.tags.is_empty() {
            *self = Keys { weeded: tags.len(), tags };
            return Ok(());
        }
        self.tags.extend(tags);
        if self.tags.len() > 2 * self.weeded { self.weed() } else { Ok(()) }
    }

    fn weed(&mut self) -> Result<(), Problem> {
        if self.weeded < self.tags.len() {
            // It merges the stretches that are in order.
            self.tags.sort();
            self.tags.dedup();
            self.weeded = self.tags.len();
        }
        if self.weeded > MAX_KEYS { Err(Problem::TooManyKeys) } else { Ok(()) }
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        self.tags.capacity() * size_of::<Tag>()
    }

    /// Each once, in order.
    pub fn into_tags(mut self) -> Result<Vec<Tag>, Problem> {
        self.weed()?;
        self.tags.shrink_to_fit();
        Ok(self.tags)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds 256 queries that each read so many keys of their own, and one that all read. Counts the keys that it sorts meanwhile.
    fn gather(each: u64) -> Result<(Vec<Tag>, usize), Problem> {
        let (mut keys, mut sorted) = (Keys::default(), 0);
        for query in 1..=256 {
            let before = keys.weeded;
            keys.add([0].into_iter().chain((0..each).map(|key| 256 * key + query)).map(Tag).collect())?;
            sorted += if keys.weeded == before { 0 } else { keys.weeded };
        }
        Ok((keys.into_tags()?, sorted))
    }

    #[test]
    fn a_batchs_keys_are_not_sorted_again_for_each_query() {
        let (tags, sorted) = gather(189).unwrap();
        assert_eq!(tags, Vec::from_iter((0..=256 * 189).map(Tag)));
        assert!(sorted <= 2 * tags.len(), "{sorted}");
    }

    #[test]
    fn a_batch_may_read_fifty_thousand_different_keys() {
        assert!(gather(195).is_ok());
        assert_eq!(gather(196), Err(Problem::TooManyKeys));
    }
}
