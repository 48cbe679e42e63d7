//! How a partition leaves the pool.
//!
//! Its own store has the record, and makes no new copy while that stands. So once it is empty it stays
//! so, whatever becomes of the catalogue.

use shardroot_types::{Commit, DEEDS_SHARD, Expect, Read, Scan, Scope};

use crate::edits::Edits;
use crate::fleet::{Ask, Carry, Reply, reply};
use crate::records::{self, NOTES, RETIREMENT, Retirement, Site, notes_key};
use crate::{Fault, Fleet, Listing, Pool, Result};

impl<F: Fleet> Pool<F> {
    /// Has `partition` take no more ranges, so that the controller empties it.
    pub async fn retire(&self, partition: u32) -> Result<()> {
        let survey = self.list(partition).await?.survey;
        match survey.retirement.map(|it| it.value) {
            Some(Retirement::Ended) => return Ok(()),
            Some(Retirement::Begun) => {}
            None if self.has_heir(partition).await? => {
                let commit = Commit::new().when(DEEDS_SHARD, RETIREMENT, Expect::Absent);
                let commit = commit.record(RETIREMENT, &Retirement::Begun);
                self.commit(survey.site, commit, Carry::Nothing).await?;
                self.list(partition).await?;
            }
            None => {
                return Err(Fault::Refused(format!(
                    "no other partition could take the groups of partition {partition}: add one first"
                )));
            }
        }
        // Each is listed before it looks again, so of two that began at once, one at least sees the other.
        if self.has_heir(partition).await? {
            return Ok(());
        }
        self.reinstate(partition).await?;
        Err(Fault::Changed("all other partitions are being retired too".into()))
    }

    async fn has_heir(&self, partition: u32) -> Result<bool> {
        let stays =
            |(at, it): (&u32, &Listing)| *at != partition && it.origin.is_some() && !it.is_retiring;
        Ok(self.catalogue().await?.listings.iter().any(stays))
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
            self.bequeath(survey.site).await?;
            self.bequeath_gone(survey.site).await?;
            self.bequeath_notes(survey.site).await?;
            let commit = Commit::new().unchanged(RETIREMENT, begun);
            self.step(survey, commit.record(RETIREMENT, &Retirement::Ended), Carry::Nothing)
                .await?;
        }
        Ok(())
    }

    /// Leaves each note that `site` has taken to a partition that stays, and that the note is not about.
    async fn bequeath_notes(&self, site: Site) -> Result<()> {
        let scan = vec![Read::Scan(Scan::prefix(DEEDS_SHARD, NOTES))];
        let (_, found) = self.read(site.partition, Some(site.origin), scan).await?;
        for note in records::all_of(&found)? {
            let left = [&note.key[..], format!("{}/", site.partition).as_bytes()].concat();
            let leave_to = async |heir| {
                let commit = Commit::new().when(DEEDS_SHARD, RETIREMENT, Expect::Absent);
                let commit = commit.put(DEEDS_SHARD, left.clone(), note.value.clone());
                self.commit(self.survey(heir).await?.site, commit, Carry::Nothing).await
            };
            let mut silence = None;
            for heir in self.0.partitions() {
                if heir == site.partition || note.key.starts_with(notes_key(heir).as_bytes()) {
                    continue;
                }
                match leave_to(heir).await {
                    Ok(_) => {
                        silence = None;
                        break;
                    }
                    Err(Fault::Plain(_) | Fault::Changed(_)) => {}
                    Err(fault) => silence = Some(fault),
                }
            }
            silence.map_or(Ok(()), Err)?;
        }
        Ok(())
    }

    /// Leaves the receipts that no move took along to the first partition that stays, and takes them.
    async fn bequeath(&self, site: Site) -> Result<()> {
        let ask = Ask::Clients { from: Scope::STAYS, to: Scope::STAYS, after: 0 };
        let (seq, pieces) =
            reply!(self.ask(site, ask).await?, Reply::Clients { seq, pieces } => (seq, pieces));
        let leave_to = async |heir| {
            let heir = self.survey(heir).await?;
            for piece in &pieces {
                let commit = Commit::new().when(DEEDS_SHARD, RETIREMENT, Expect::Absent);
                let commit = commit.past(self.0.random(), seq);
                self.step(&heir, commit, Carry::Clients(piece.clone())).await?;
            }
            Ok(())
        };
        let mut result = Ok(());
        for heir in self.0.partitions() {
            if heir != site.partition && !pieces.is_empty() {
                result = leave_to(heir).await;
                if result.is_ok() {
                    break;
                }
            }
        }
        result
    }
}

pub(crate) fn retiring(partition: u32) -> Fault {
    Fault::Refused(format!("partition {partition} is being retired, and takes no range"))
}
