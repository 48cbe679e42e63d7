//! Tells senders that a lone node has started, perhaps on an older copy of its disk.
//!
//! That keeps its store and epoch, so nothing else shows that it may lack letters which it had.

use shardroot_types::{Commit, DEEDS_SHARD};

use crate::catalogue::REVIVED;
use crate::edits::Edits;
use crate::fleet::{Ask, Call, Carry, Reply, reply};
use crate::records::Site;
use crate::{Fault, Fleet, Pool, Positions, Result};

const RECALLED: &str = "pool/recalled";
/// Stands in a partition that began to grow before its recall had ended.
const UNENDED: &str = "pool/unended-recall";
/// The numbers among a store's records that change when a receiver of its letters may have gone back.
/// They are summed by XOR.
pub(super) const SETBACKS: [&str; 2] = [REVIVED, RECALLED];

impl<F: Fleet> Pool<F> {
    /// See [`Ask::Recall`].
    pub async fn recall(
        &self,
        partition: u32,
        (of, run): (u32, u64),
        [senders, receivers]: [Positions; 2],
    ) -> Result<Vec<[Positions; 2]>> {
        let ask = Ask::Recall { of, run, senders, receivers };
        match self.0.call(partition, Call { origin: None, ask }).await {
            // Release 0.4.0 keeps no letter that has arrived.
            Err(Fault::Refused(_)) => {
                let served =
                    self.survey(partition).await?.deeds().map(|it| &it.value.positions).collect();
                Ok(vec![[served, Positions::default()]])
            }
            answer => Ok(reply!(answer?.1, Reply::Recall(left) => left)),
        }
    }

    /// Leaves the recall of `site` to all its later leaders.
    pub async fn owe_recall(&self, site: Site) -> Result<()> {
        self.commit(site, Commit::new().record(UNENDED, &()), Carry::Nothing).await.map(drop)
    }

    /// What to commit after the recall that `partition` owes, if it does.
    pub async fn owed_recall(&self, partition: u32) -> Result<Option<Commit>> {
        let (_, owed) = self.record::<()>(partition, UNENDED.into()).await?;
        Ok(owed.map(|it| Commit::new().unchanged(UNENDED, Some(&it)).delete(DEEDS_SHARD, UNENDED)))
    }

    /// What has a store count no kept letter as arrived, until its receiver has been asked again.
    pub fn doubt_arrivals(&self) -> Commit {
        Commit::new().record(RECALLED, &self.0.random())
    }
}
