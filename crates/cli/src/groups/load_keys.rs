//! What a load of a group's own dump tells the group, so that later replays of commits are judged rightly.

use std::pin::pin;

use anyhow::{Context, Result};
use futures_util::TryStreamExt;
use shardroot_client::{Error, GroupReader};
use shardroot_groups::{Covers, Reload, Reloaded};
use shardroot_store::Seq;

/// Such a load, once the group has recorded it.
pub struct Recorded {
    load: Reload,
    began: Seq,
    pub done: Reloaded,
}

impl Recorded {
    /// The group of `reader` is about to get its own dump of `seq`. It warns if that cannot be recorded.
    pub async fn begin(
        reader: &GroupReader,
        (seq, covers): (Seq, Covers),
        overwrites: bool,
    ) -> Result<Option<Self>> {
        let is_empty = pin!(reader.lanes(b"")).try_next().await?.is_none();
        let load = Reload { seq, covers, is_empty, overwrites };
        let (began, why) = match reader.begin_reload(load).await {
            Ok(Some(it)) => {
                (Some(it.seq), it.keys_stand.then(|| "an upgrade has yet to end".into()))
            }
            Ok(None) => (None, Some("its leader runs release 0.6.0".into())),
            Err(Error::Denied(why)) => (None, Some(why)),
            Err(error) => return Err(error).context("nothing was loaded"),
        };
        if let Some(why) = why {
            tracing::warn!(
                "a repeat is judged as if there had been no load, so if the group had commits after \
                 this dump, their idempotency keys stand for up to eleven minutes: {why}"
            );
        }
        Ok(began.map(|began| Self { load, began, done: Reloaded::default() }))
    }

    /// No commit of the load can come any more.
    pub async fn end(self, reader: &GroupReader, is_complete: bool) -> Result<()> {
        let ended = reader.end_reload(self.load, self.began, Reloaded { is_complete, ..self.done });
        ended.await.context("the load is incomplete: run it again")
    }
}
