//! How a partition leaves the pool.
//!
//! Its own store has the record, and makes no new copy while that stands. So once it is empty it stays
//! so, whatever becomes of the catalogue.

use shardroot_types::{Commit, DEEDS_SHARD};

use crate::edits::Edits;
use crate::fleet::Carry;
use crate::records::{RETIREMENT, Retirement};
use crate::{Fault, Fleet, Listing, Pool, Result};

impl<F: Fleet> Pool<F> {
    /// Has `partition` take no more ranges, so that the controller empties it.
    pub async fn retire(&self, partition: u32) -> Result<()> {
        let survey = self.list(partition).await?.survey;
        if survey.retirement.is_some() {
            return Ok(());
        }
        let stays =
            |(at, it): (&u32, &Listing)| *at != partition && it.origin.is_some() && !it.is_retiring;
        if !self.catalogue().await?.listings.iter().any(stays) {
            return Err(Fault::Refused(format!(
                "no other partition could take the groups of partition {partition}: add one first"
            )));
        }
        let commit = Commit::new().unchanged(RETIREMENT, survey.retirement.as_ref());
        self.commit(survey.site, commit.record(RETIREMENT, &Retirement::Begun), Carry::Nothing)
            .await?;
        self.list(partition).await.map(drop)
    }

    /// Takes that back, unless it has ended.
    pub async fn reinstate(&self, partition: u32) -> Result<()> {
        let survey = self.survey(partition).await?;
        let Some(record) = survey.retirement else { return Ok(()) };
        if record.value == Retirement::Ended {
            return Err(Fault::Refused(format!("partition {partition} has already been emptied")));
        }
        let commit = Commit::new().unchanged(RETIREMENT, Some(&record));
        self.commit(survey.site, commit.delete(DEEDS_SHARD, RETIREMENT), Carry::Nothing).await?;
        self.list(partition).await.map(drop)
    }

    /// Makes it final, if `partition` has no copy and no booking.
    pub async fn end_retirement(&self, partition: u32) -> Result<()> {
        let listed = self.list(partition).await?;
        let (Listing { holds, booked, .. }, survey) = (&listed.listing.value, &listed.survey);
        let begun = survey.retirement.as_ref().filter(|it| it.value == Retirement::Begun);
        if begun.is_some() && holds.is_empty() && booked.is_empty() {
            let commit = Commit::new().unchanged(RETIREMENT, begun);
            self.step(survey, commit.record(RETIREMENT, &Retirement::Ended), Carry::Nothing)
                .await?;
        }
        Ok(())
    }
}

pub(crate) fn retiring(partition: u32) -> Fault {
    Fault::Refused(format!("partition {partition} is being retired, and takes no range"))
}
