//! Which buckets are this store's, and behind which replicas. That is the same for all apps, so it is worked out once.

use hence_jobs::queue::Bucket;
use hence_wire::map::NodeId;

#[derive(Default)]
pub struct Layout {
    /// The buckets that have each list of replicas ahead of this one.
    pub shares: Vec<(Vec<NodeId>, Vec<Bucket>)>,
    /// By [`Bucket::index`].
    share_of: Vec<Option<u32>>,
}

impl Layout {
    /// `ahead` gives the replicas before this store for its own buckets, and `None` for others.
    pub fn new(ahead: impl Fn(Bucket) -> Option<Vec<NodeId>>) -> Layout {
        let (mut shares, mut share_of) = (Vec::new(), vec![None; Bucket::INDEXES]);
        for (bucket, ahead) in Bucket::all().filter_map(|bucket| Some((bucket, ahead(bucket)?))) {
            let share = shares.iter().position(|(known, _)| *known == ahead).unwrap_or_else(|| {
                shares.push((ahead, Vec::new()));
                shares.len() - 1
            });
            shares[share].1.push(bucket);
            share_of[bucket.index()] = Some(share as u32);
        }
        Layout { shares, share_of }
    }

    /// `None` if the bucket is not this store's.
    pub fn share_of(&self, bucket: Bucket) -> Option<usize> {
        Some((*self.share_of.get(bucket.index())?)? as usize)
    }
}
