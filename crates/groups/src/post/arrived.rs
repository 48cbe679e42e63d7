//! Asks receivers whether they have the letters that their senders keep.
//!
//! A sender's record says only that they once had. They may have moved since, or gone back.

use bytes::Bytes;
use shardroot_types::{Answer, DEEDS_SHARD, Read, Seq};

use super::{Kept, Outbox};
use crate::fleet::reply;
use crate::records::{self, Site};
use crate::{Fault, Fleet, Pool, Result, Seat};

impl<F: Fleet> Pool<F> {
    /// Whether each of `kept` is at its receiver, which `site` serves at `seat`.
    pub async fn have_arrived(
        &self,
        (site, seat): (Site, &Seat),
        kept: &[(Outbox, Kept)],
    ) -> Result<Vec<bool>> {
        let marks = Vec::from_iter(kept.iter().map(|(to, it)| to.mark(seat.copy, it.course)));
        let (_, marks) = self.marks((site, seat), &marks).await?;
        Ok(marks.into_iter().zip(kept).map(|(mark, it)| mark >= Some(it.1.last)).collect())
    }

    /// The marks or stubs at `keys`, and the `seq` that they were read at. The `seat` must still hold,
    /// since a copy that has stopped serving may have a mark that a recovery has undone.
    pub(super) async fn marks(
        &self,
        (site, seat): (Site, &Seat),
        keys: &[Bytes],
    ) -> Result<(Seq, Vec<Option<Seq>>)> {
        let get = |key: &Bytes| Read::Get { shard: seat.copy.first_shard, key: key.clone() };
        let mut gets = Vec::from_iter(keys.iter().map(get));
        gets.push(Read::Get { shard: DEEDS_SHARD, key: seat.deed.clone() });
        let (_, mut reads) = self.read(site.partition, Some(site.origin), gets).await?;
        if !matches!(reads.answers.pop(), Some(Answer::Value(Some(it))) if it.version == seat.tenure)
        {
            return Err(Fault::Changed("its receiver has moved".into()));
        }
        let value = |answer| {
            let found = reply!(answer, Answer::Value(found) => found);
            Ok(found.map(|it| records::decode(&it.value)).transpose()?)
        };
        Ok((reads.head.seq, reads.answers.into_iter().map(value).collect::<Result<_>>()?))
    }
}
