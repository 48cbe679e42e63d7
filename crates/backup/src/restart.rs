//! Notes that a partition was restored or recreated, before it serves.
//!
//! ```text
//! leases/restarted-CLUSTER-GENERATION-ROOT = nothing
//! ```
//!
//! Until its first backup, nothing else in the place shows that the newest backup there is of a
//! history that it has undone. A note says all in its name, so no damage hides one.

use bytes::Bytes;
use shardroot_store::Head;
use shardroot_store::format::Label;

use crate::encoding::{serialized, short_hash};
use crate::layout::LEASES;
use crate::record::{Numbers, newest_readable};
use crate::{Found, Place, Result};

const KIND: &str = "restarted";

/// A partition's start in a later generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Restart {
    cluster: u64,
    /// That generation.
    pub generation: u64,
    /// A hash of the root that it started from.
    root: u64,
}

impl Restart {
    /// That of a partition of `cluster`, from `head` or else from nothing.
    pub fn new(cluster: u64, generation: u64, head: Option<Head>) -> Self {
        let head = head.filter(|head| head.seq > 0);
        Self { cluster, generation, root: short_hash(&serialized(&head)) }
    }

    /// Notes it durably, if `place` has backups of its cluster. A place that takes no note is an
    /// error, unless the partition starts from its newest backup and so undoes nothing.
    pub fn note(self, place: &Place) -> Result<()> {
        let Some(newest) = newest_readable(place, &Numbers::list(place)?)? else { return Ok(()) };
        if newest.label().is_none_or(|label| label.cluster != self.cluster) {
            return Ok(());
        }
        match place.put(&self.name(), Bytes::new()) {
            Err(error) if self.is_from(newest.head) => {
                tracing::warn!("cannot note that this partition starts anew: {error}");
                Ok(())
            }
            noted => noted,
        }
    }

    /// All that `place` has of `cluster`, but for those that a take-over has ended.
    pub fn all(place: &Place, cluster: u64) -> Result<Vec<Self>> {
        let standing = place.list(LEASES)?.into_iter().filter(|(_, size)| *size == 0);
        let all = standing.filter_map(|(name, _)| Self::parse(&name));
        Ok(all.filter(|it| it.cluster == cluster).collect())
    }

    /// Whether it came after the backup that `found` is in, and gave up that root.
    pub fn has_undone(&self, found: &Found) -> bool {
        found.label.is_some_and(|it| it.generation < self.generation) && !self.is_from(found.head)
    }

    /// Ends the notes of generations after `label`'s, which the operator has chosen over them. Keys
    /// that may not delete can still overwrite.
    pub(crate) fn end_after(place: &Place, label: Label) -> Result<()> {
        let mut later = Self::all(place, label.cluster)?;
        later.retain(|it| it.generation > label.generation);
        later.iter().try_for_each(|it| place.put(&it.name(), "ended\n".into()))
    }

    fn is_from(self, head: Head) -> bool {
        self == Self::new(self.cluster, self.generation, Some(head))
    }

    fn name(self) -> String {
        let Self { cluster, generation, root } = self;
        format!("{}/{KIND}-{cluster:x}-{generation:x}-{root:x}", LEASES)
    }

    fn parse(object: &str) -> Option<Self> {
        let fields = object.rsplit_once('/')?.1.strip_prefix(KIND)?.strip_prefix('-')?.split('-');
        let numbers: Option<Vec<u64>> = fields.map(|it| u64::from_str_radix(it, 16).ok()).collect();
        let [cluster, generation, root] = numbers?.try_into().ok()?;
        Some(Self { cluster, generation, root })
    }
}
