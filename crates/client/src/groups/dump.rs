//! All of a group's keys at one root.

use std::time::Duration;

use shardroot_groups::timers::Timer;
use shardroot_wire::{parse_head, pb, repeated};
use tonic::Streaming;

use super::{GroupReader, rpc};
use crate::{Bytes, Error, Head, Item, Result};

/// A group's entries, lane by lane.
pub struct GroupDump {
    /// The root.
    pub head: Head,
    /// The partition that it is of.
    pub partition: u32,
    /// Whether the group has sent letters that may not have arrived. It does not have those.
    pub has_letters: bool,
    /// Whether its lone node has started, and may lack letters that senders have yet to deliver again.
    pub awaits_letters: bool,
    /// Whether a retention rule holds for it, so that a copy should keep the ages.
    pub has_rules: bool,
    /// `None` after the last.
    chunks: Option<Streaming<pb::GroupChunk>>,
}

/// Some entries of one lane, in order.
pub struct LaneEntries {
    /// Its name.
    pub lane: Bytes,
    /// Each with its least age.
    pub entries: Vec<(Item, Duration)>,
    /// Timers of any lanes, which come before all entries. Whoever loads those must set these too.
    pub timers: Vec<Timer>,
}

impl GroupReader {
    /// Starts a dump of the lanes that the group lists, or of all if it lists none.
    pub async fn dump(&self) -> Result<GroupDump> {
        self.dump_with(false).await
    }

    /// The same, but with `timers_at_root` those have the time that they had left at its root. Then one
    /// root always gives one dump.
    pub async fn dump_with(&self, timers_at_root: bool) -> Result<GroupDump> {
        let open = |node, header, group| async move {
            let request = pb::GroupDumpRequest {
                header: Some(header),
                group: Some(group),
                takes_timers: true,
                timers_at_root,
            };
            let mut chunks = rpc(&node).dump(request).await?.into_inner();
            let first = chunks.message().await?.ok_or_else(cut_short)?;
            Ok((parse_head(first.head.as_ref())?, first, Some(chunks)))
        };
        let ((head, first, chunks), partition) = self.call(true, open).await?;
        let pb::GroupChunk { has_letters, awaits_letters, has_rules, .. } = first;
        Ok(GroupDump { head, partition, has_letters, awaits_letters, has_rules, chunks })
    }
}

impl GroupDump {
    /// The next entries, or `None` once all have been given. After an error, start a new dump.
    pub async fn next(&mut self) -> Result<Option<LaneEntries>> {
        let Some(chunks) = &mut self.chunks else { return Ok(None) };
        let pb::GroupChunk { lane, entries, ages, timers, last, .. } =
            chunks.message().await?.ok_or_else(cut_short)?;
        if last {
            self.chunks = None;
            return Ok(None);
        }
        let entries =
            entries.into_iter().map(Item::from).zip(ages.into_iter().map(Duration::from_secs));
        Ok(Some(LaneEntries { lane, entries: entries.collect(), timers: repeated(timers) }))
    }
}

fn cut_short() -> Error {
    Error::Unavailable("the dump ended early: start it again".into())
}
