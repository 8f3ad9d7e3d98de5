//! The pages that the real cache's users read. They keep its keys in use, and fetch again any that it has dropped.

use hence_cache::Reader;
use hence_lattice::Text;

use crate::stand_ins::StandIns;
use crate::traffic::{PAGING, POSTS_A_PAGE, Traffic, chance_held};

/// What the pages of some time have had to fetch again.
#[derive(Clone, Copy, Default)]
pub struct Refetched {
    pub keys: usize,
    pub pages: usize,
}

pub struct Pages {
    reader: Reader,
    /// The posts that reach the cache, each with the sum of its readers there and those of the posts before it.
    pub posts: Vec<(Text, f64)>,
    pub refetched: Refetched,
}

impl Pages {
    pub fn new(reader: Reader, traffic: &mut Traffic) -> Pages {
        let (mut posts, mut sum) = (Vec::new(), 0.0);
        for (id, readers) in traffic.shown_posts().filter(|&(_, it)| traffic.rng.f64() < chance_held(it)) {
            sum += readers / chance_held(readers);
            posts.push((id, sum));
        }
        Pages { reader, posts, refetched: Refetched::default() }
    }

    /// Reads the pages of so many seconds.
    pub fn read(&mut self, seconds: f64, stand_ins: &mut StandIns) {
        let (snapshot, Some(&(_, all))) = (self.reader.frontier(), self.posts.last()) else { return };
        for _ in 0..(seconds * stand_ins.requests_a_second * PAGING + stand_ins.traffic.rng.f64()) as usize {
            let mut missed = Vec::new();
            for _ in 0..POSTS_A_PAGE {
                let draw = stand_ins.traffic.rng.f64() * all;
                let (id, _) = &self.posts[self.posts.partition_point(|&(_, sum)| sum < draw)];
                missed.extend(stand_ins.traffic.card(id.clone()).into_iter().filter(|want| {
                    let name = (want.key.tag(), want.key.family, want.key.id.as_str());
                    self.reader.value(name, snapshot, None).is_none()
                }));
            }
            if !missed.is_empty() {
                self.refetched.keys += missed.len();
                self.refetched.pages += 1;
                stand_ins.read(missed);
            }
        }
    }
}
