//! Tells senders that a lone node may lack letters which it had: it is in a new epoch, has revived a range, or has started on a
//! disk that 0.5.0 left. That release notes nothing in the catalogue, so its disk may be an older copy.

use shardroot_types::{Commit, DEEDS_SHARD};

use crate::edits::Edits;
use crate::fleet::{Ask, Call, Carry, Reply, reply};
use crate::post::RECALLED;
use crate::records::{LONE, Site, Survey};
use crate::{Fleet, Pool, Positions, Result};

/// Stands in a partition that began to grow before its recall had ended.
const UNENDED: &str = "pool/unended-recall";
/// The [`setbacks`] at which a recall has ended under a release that takes notes. Those need no other.
const ENDED: &str = "pool/ended-recall";

/// It changes when the store's groups may have gone back: it is in a new epoch, or serves a range that was
/// revived. A store is made in epoch 1, so that is the least.
pub fn setbacks(survey: &Survey) -> u64 {
    survey.site.origin.epoch + survey.deeds().map(|it| it.value.revived).max().unwrap_or(0)
}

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

    /// What to commit after the recall of the surveyed lone node, unless one has ended since its last setback.
    pub async fn last_recall(&self, survey: &Survey) -> Result<Option<Commit>> {
        let (_, ended) = self.record::<u64>(survey.site.partition, ENDED.into()).await?;
        let now = setbacks(survey);
        Ok(ended.is_none_or(|it| it.value != now).then(|| Commit::new().record(ENDED, &now)))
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
