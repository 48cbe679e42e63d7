//! Tells senders that a lone node may lack letters which it had: it is in a new epoch, or has started on a
//! disk that 0.5.0 left. That release notes nothing in the catalogue, so its disk may be an older copy.

use shardroot_types::{Commit, DEEDS_SHARD};

use crate::edits::Edits;
use crate::fleet::{Ask, Call, Carry, Reply, reply};
use crate::post::RECALLED;
use crate::records::{LONE, Site};
use crate::{Fleet, Pool, Positions, Result};

/// Stands in a partition that began to grow before its recall had ended.
const UNENDED: &str = "pool/unended-recall";
/// The epoch in which a recall has ended under a release that takes notes. That epoch needs no other.
const ENDED: &str = "pool/ended-recall";

impl<F: Fleet> Pool<F> {
    /// See [`Ask::Recall`].
    pub async fn recall(
        &self,
        partition: u32,
        (of, run): (u32, u64),
        [senders, receivers]: [Positions; 2],
    ) -> Result<Vec<[Positions; 2]>> {
        let ask = Ask::Recall { of, run, senders, receivers };
        let (_, reply) = self.0.call(partition, Call { origin: None, ask }).await?;
        Ok(reply!(reply, Reply::Recall(left) => left))
    }

    /// What to commit after the recall of a lone `partition`, unless that of its epoch has ended.
    pub async fn last_recall(&self, partition: u32) -> Result<Option<Commit>> {
        let (site, ended) = self.record::<u64>(partition, ENDED.into()).await?;
        let epoch = site.origin.epoch;
        Ok(ended.is_none_or(|it| it.value != epoch).then(|| Commit::new().record(ENDED, &epoch)))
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

    /// Has `target` note that a lone node of 0.5.0 may have posted letters of its groups, and lost their commits.
    pub(crate) async fn pass_lone(&self, source: Site, target: Site) -> Result<()> {
        if reply!(self.ask(source, Ask::WasLone).await?, Reply::WasLone(it) => it)
            && !self.survey(target.partition).await?.took_from_lone
        {
            self.commit(target, Commit::new().record(LONE, &()), Carry::Nothing).await?;
        }
        Ok(())
    }

    /// What has a store count no kept letter as arrived, until its receiver has been asked again.
    pub fn doubt_arrivals(&self) -> Commit {
        Commit::new().record(RECALLED, &self.0.random())
    }
}
