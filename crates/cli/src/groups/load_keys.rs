//! What a load of a group's own dump tells the group, so that later replays of commits are judged rightly.

use std::collections::BTreeSet;
use std::pin::pin;

use anyhow::{Context, Result};
use futures_util::TryStreamExt;
use shardroot_client::{Error, GroupReader};
use shardroot_groups::{Covers, Reload, Reloaded};
use shardroot_store::{Bytes, Seq};

/// Such a load, once the group has recorded it.
pub struct Recorded {
    load: Reload,
    began: Seq,
    done: Reloaded,
    /// The `seq`s of all its commits, and how many keys those have put.
    put: BTreeSet<Seq>,
    keys: usize,
}

impl Recorded {
    /// The group of `reader` is about to get its own dump of `seq`. It warns if that cannot be recorded.
    pub async fn begin(
        reader: &GroupReader,
        (seq, covers): (Seq, Covers),
        overwrites: bool,
    ) -> Result<Option<Self>> {
        let is_empty = pin!(reader.lanes(b"")).try_next().await?.is_none();
        let load = Reload { seq, covers, is_empty, seen: Seq::MAX, overwrites };
        let (began, why) = match reader.begin_reload(load).await {
            Ok(Some(it)) => {
                if it.is_revived {
                    tracing::warn!(
                        "the group's partition was restored or recovered after this dump. If the dump \
                         has commits that went then, replay neither those nor the ones whose letters it \
                         has: they would apply again"
                    );
                }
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
        let (done, put, keys) = Default::default();
        Ok(began.map(|began| Self { load, began, done, put, keys }))
    }

    /// Takes a commit of the load, which has put so many `keys` and written to these `lanes`.
    pub fn note<'a>(&mut self, seq: Seq, keys: usize, lanes: impl Iterator<Item = &'a Bytes>) {
        self.done.note((keys > 0).then_some(seq), lanes);
        self.put.extend((keys > 0).then_some(seq));
        self.keys += keys;
    }

    /// No commit of the load can come any more.
    pub async fn end(self, reader: &GroupReader, is_complete: bool) -> Result<()> {
        let Reload { covers, is_empty, overwrites, .. } = self.load;
        let may_be_all = is_complete && covers == Covers::Group && overwrites && !is_empty;
        // If that cannot be read, later commits' keys only stay in doubt.
        let seen = if may_be_all { self.has_put_all(reader).await.ok().flatten() } else { None };
        let done = Reloaded { is_complete, ..self.done };
        let record = async {
            reader.end_reload(self.load, self.began, done).await?;
            // The group is as if it had been erased first, which a held one cannot be.
            if let Some(load) = seen.map(|seen| Reload { is_empty: true, seen, ..self.load })
                && let Some(began) = reader.begin_reload(load).await?
            {
                reader
                    .end_reload(load, began.seq, Reloaded { is_complete, ..<_>::default() })
                    .await?;
            }
            anyhow::Ok(())
        };
        record.await.context("the load is incomplete: run it again")
    }

    /// A `seq` at which the group has just the keys that the load has put, if it has.
    async fn has_put_all(&self, reader: &GroupReader) -> Result<Option<Seq>> {
        let (mut dump, mut keys) = (reader.dump().await?, 0);
        while let Some(chunk) = dump.next().await? {
            if chunk.entries.iter().any(|it| !self.put.contains(&it.0.version)) {
                return Ok(None);
            }
            keys += chunk.entries.len();
        }
        Ok((keys == self.keys).then_some(dump.head.seq))
    }
}
