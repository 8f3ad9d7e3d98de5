//! Learns from misses what else is read, under the same id, when a register is read.
//!
//! A new post's record holds its text, but whoever shows it also reads its counters, which no record
//! has written yet. Those are the post's *companions*. Nothing declares them: they are the reads that
//! came with at least half of the register's misses that came with anything. Misses of the register
//! alone are left out, because pushing removes the other kind, and would thereby erase its own reason.

use hence_lattice::{Family, Key, Kind, Record, Selector, Tag};
use hence_wire::Table;
use hence_wire::message::read::Want;
use smallvec::SmallVec;

/// How many ids are remembered after a miss, so that reads which follow one another count too.
const RECENT_MISSES: usize = 1024;
/// How many kinds of read are counted for one register. Each has a bit in a [`RecentMiss`].
const MAX_CANDIDATES: usize = u8::BITS as usize;
/// Counts are halved here, so that a new version of an app soon outweighs the old.
const MAX_COUNT: u16 = 256;
/// With more registers than this, learning starts again.
const MAX_FAMILIES: usize = 1 << 14;

struct Candidate {
    family: Family,
    selector: Selector,
    count: u16,
}

/// What has been read along with one family of registers.
#[derive(Default)]
struct Counts {
    accompanied: u16,
    candidates: SmallVec<[Candidate; 2]>,
}

/// A register that was missed a moment ago.
#[derive(Clone, Copy)]
struct RecentMiss {
    id: u64,
    register: Family,
    /// The candidates that have been counted for it.
    counted: u8,
}

/// Which registers are read, and what is read with them. A wrong guess costs only work.
pub struct Companions {
    by_register: Table<Family, Counts>,
    /// For each family that has been predicted, the register that it last came with.
    accompanied: Table<Family, Family>,
    recent_misses: Box<[Option<RecentMiss>]>,
}

impl Default for Companions {
    fn default() -> Companions {
        Companions {
            by_register: Table::default(),
            accompanied: Table::default(),
            recent_misses: vec![None; RECENT_MISSES].into(),
        }
    }
}

impl Companions {
    /// Whether any cache has asked for a register of this family.
    pub fn is_read(&self, register: Family) -> bool {
        self.by_register.contains_key(&register)
    }

    /// Learns from one read. `tags` are those of its keys.
    pub fn observe(&mut self, wants: &[Want], tags: &[Tag]) {
        if self.by_register.len().max(self.accompanied.len()) > MAX_FAMILIES {
            *self = Companions::default();
        }
        let ids = || wants.iter().zip(tags.iter().map(|tag| tag.of_id_alone()));
        for (want, id) in ids().filter(|(want, _)| want.key.family.kind() == Kind::Register) {
            self.by_register.entry(want.key.family).or_default();
            self.sight(want.key.family, id);
        }
        for (want, id) in ids() {
            let recent_miss = self.recent_misses[id as usize % RECENT_MISSES].as_mut();
            let Some(recent_miss) = recent_miss.filter(|it| it.id == id && it.register != want.key.family)
            else {
                continue;
            };
            // A read of one element is about its reader, and says nothing of what others will want.
            if want.selector.name().is_none() {
                self.by_register
                    .entry(recent_miss.register)
                    .or_default()
                    .count(want, &mut recent_miss.counted);
            }
        }
    }

    /// Of several registers with one id, the first is the one that the others accompany.
    fn sight(&mut self, register: Family, id: u64) {
        let place = &mut self.recent_misses[id as usize % RECENT_MISSES];
        if place.is_none_or(|held| held.id != id || held.register == register) {
            *place = Some(RecentMiss { id, register, counted: 0 });
        }
    }

    /// The registers whose companions a record changes. A reply counts itself at its parent, and is shown with that.
    pub fn referred_to(&self, record: &Record) -> impl Iterator<Item = Key> {
        record.writes.iter().filter_map(|write| match &write.ids[..] {
            [id] => Some(Key { family: *self.accompanied.get(&write.family)?, id: id.clone() }),
            _ => None,
        })
    }

    /// The reads to expect along with that of a register which is about to be pushed.
    pub fn predict(&mut self, register: &Key) -> SmallVec<[Want; 4]> {
        let Some(counts) = self.by_register.get(&register.family) else { return SmallVec::new() };
        let usual = counts.candidates.iter().filter(|candidate| 2 * candidate.count >= counts.accompanied);
        let want = |candidate: &Candidate| Want {
            key: Key { family: candidate.family, id: register.id.clone() },
            selector: candidate.selector.clone(),
        };
        let wants: SmallVec<_> = usual.map(want).collect();
        self.accompanied.extend(wants.iter().map(|want: &Want| (want.key.family, register.family)));
        // A register that is pushed is not missed, so its first companions must be learnt from this.
        if wants.is_empty() {
            self.sight(register.family, register.tag().of_id_alone());
        }
        wants
    }
}

impl Counts {
    fn count(&mut self, want: &Want, counted: &mut u8) {
        let is_same = |it: &Candidate| it.family == want.key.family && it.selector == want.selector;
        let index = self.candidates.iter().position(is_same).unwrap_or_else(|| self.admit(want));
        if *counted >> index & 1 == 1 {
            return;
        }
        self.accompanied += u16::from(*counted == 0);
        self.candidates[index].count += 1;
        *counted |= 1 << index;
        if self.accompanied.max(self.candidates[index].count) > MAX_COUNT {
            self.accompanied = self.accompanied.div_ceil(2);
            self.candidates.iter_mut().for_each(|candidate| candidate.count /= 2);
        }
    }

    /// Makes a read a candidate, if need be in place of the rarest.
    fn admit(&mut self, want: &Want) -> usize {
        let candidate = Candidate { family: want.key.family, selector: want.selector.clone(), count: 0 };
        if self.candidates.len() < MAX_CANDIDATES {
            self.candidates.push(candidate);
            return self.candidates.len() - 1;
        }
        let rarest = (0..MAX_CANDIDATES).min_by_key(|&index| self.candidates[index].count).unwrap_or(0);
        self.candidates[rarest] = candidate;
        rarest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(name: &str, id: usize) -> Key {
        let kind = if name == "post" { Kind::Register } else { Kind::Counter };
        Key { family: Family::new("app", name, kind), id: id.to_string().into() }
    }

    fn miss(companions: &mut Companions, names: &[&str], id: usize) {
        let wants: Vec<_> =
            names.iter().map(|name| Want { key: key(name, id), selector: Selector::Whole }).collect();
        companions.observe(&wants, &wants.iter().map(|want| want.key.tag()).collect::<Vec<_>>());
    }

    fn predicted(companions: &mut Companions, id: usize) -> Vec<Key> {
        companions.predict(&key("post", id)).into_iter().map(|want| want.key).collect()
    }

    #[test]
    fn what_is_usually_read_with_a_register_is_predicted_until_the_app_changes() {
        let mut companions = Companions::default();
        for id in 0..1000 {
            match id % 10 {
                0 => miss(&mut companions, &["likes", "post", "views"], id),
                1 | 2 => miss(&mut companions, &["post", "likes"], id),
                _ => miss(&mut companions, &["post"], id),
            }
        }
        assert_eq!(predicted(&mut companions, 5000), [key("likes", 5000)]);

        for id in 1000..1500 {
            miss(&mut companions, &["post"], id);
            miss(&mut companions, &["stars"], id);
        }
        assert_eq!(predicted(&mut companions, 5000), [key("stars", 5000)]);
    }

    #[test]
    fn companions_are_learnt_even_if_the_register_is_always_pushed() {
        let mut companions = Companions::default();
        miss(&mut companions, &["post"], 0);
        assert_eq!(predicted(&mut companions, 1), []);
        miss(&mut companions, &["likes"], 1);
        assert_eq!(predicted(&mut companions, 2), [key("likes", 2)]);
    }
}
