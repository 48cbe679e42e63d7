//! Makes a directory match what [`Layout`] read from it. Every step may be cut short by another
//! crash, and is then simply done again.
//!
//! Shard logs that lost carried parts are not mended here. Reads use the copies until the first
//! checkpoint writes those parts again, which keeps a restart quick.

use std::collections::BTreeSet;

use super::Recovery;
use crate::catalog::Catalog;
use crate::checkpoint::Garbage;
use crate::disk::{Files, Mode};
use crate::format::manifest::Manifest;
use crate::format::{Dir, Name};
use crate::layout::Layout;
use crate::log::{Remains, batch_of};
use crate::{Error, Result};

/// Reads the log to its end, and repairs. Also gives the dead files that readers may still need.
pub(super) fn repair(
    files: &Files,
    layout: &mut Layout,
    replicated: bool,
) -> Result<(Recovery, Vec<Garbage>)> {
    let mut remains = layout.read_to_end()?;
    if replicated && drop_unreadable(files, layout)? {
        remains = layout.reader.check_end(&layout.last(), layout.manifest.vouched)?;
    }
    // A manifest is removed only after its successor's name is durable.
    let settled = layout.closed_cleanly() && Manifest::generations(files)?.len() == 1;
    if !settled {
        // A killed writer's names may be only in the cache, and this run is about to rely on them.
        [Dir::Top, Dir::Commits, Dir::Manifests]
            .into_iter()
            .try_for_each(|dir| files.sync_dir(dir))?;
    }
    clear(files, &remains)?;
    adopt(files, layout)?;

    let (start, last) = (layout.checkpointed.position(), layout.last());
    let mut recovery = Recovery {
        replayed_records: last.index - start.index,
        replayed_bytes: layout.bytes_read,
        dropped_records: remains.records,
        ..Recovery::default()
    };
    let mut durable = layout.catalog.clone();
    layout.unreturned.iter().for_each(|(record, _)| durable.apply(record));
    let orphans = sweep(files, layout, &durable, &mut recovery)?;
    recovery.clean =
        layout.closed_cleanly() && remains.extents.is_empty() && recovery.dropped_bytes == 0;
    if !remains.extents.is_empty() || recovery.dropped_bytes > 0 {
        let (records, shard_bytes, after_seq) =
            (recovery.dropped_records, recovery.dropped_bytes, last.head.seq);
        tracing::warn!(after_seq, records, shard_bytes, "dropped the unsaved tail of the log");
    }
    recovery.damaged.iter().for_each(|error| tracing::error!(%error));
    Ok((recovery, orphans))
}

/// A replica must be able to take back what is not known to be saved, and so to read it. If it
/// cannot, it drops those records, which a leader will send again. Says whether it dropped any.
fn drop_unreadable(files: &Files, layout: &mut Layout) -> Result<bool> {
    let vouched = layout.vouched();
    for (at, (record, copies)) in layout
        .unreturned
        .iter()
        .enumerate()
        .filter(|(_, (record, _))| record.header.index > vouched)
    {
        match batch_of(files, record, copies) {
            Err(Error::Damaged { .. }) => {
                layout.unreturned.truncate(at);
                return Ok(true);
            }
            read => drop(read?),
        }
    }
    Ok(false)
}

/// Blanks all that follows the last whole record, so that none of it can ever come back.
fn clear(files: &Files, remains: &Remains) -> Result<()> {
    remains.extents.iter().try_for_each(|extent| {
        let file = files.open(extent.file, Mode::Write)?;
        file.punch(extent.offset..extent.offset + extent.len)?;
        file.sync()
    })
}

/// Writes again, and syncs, the records that nothing vouches for. They may be only in the cache,
/// where a failed sync can leave pages that a second one would skip.
fn adopt(files: &Files, layout: &Layout) -> Result<()> {
    let vouched = layout.vouched();
    let unsure = layout.unreturned.iter().filter(|(record, _)| record.header.index > vouched);
    let extents: Vec<_> = unsure.map(|(record, _)| record.extent).collect();
    for run in extents.chunk_by(|a, b| a.file == b.file) {
        let file = files.open(run[0].file, Mode::Write)?;
        for extent in run {
            let mut bytes = vec![0; extent.len as usize];
            file.read_some(&mut bytes, extent.offset)?;
            file.write(&bytes, extent.offset)?;
        }
        file.sync()?;
    }
    Ok(())
}

/// Looks over the shard files once: no record names the shards that a torn commit wrote to.
fn sweep(
    files: &Files,
    layout: &Layout,
    durable: &Catalog,
    recovery: &mut Recovery,
) -> Result<Vec<Garbage>> {
    let mut unnamed: BTreeSet<Name> =
        files.list(Dir::Logs)?.into_iter().chain(files.list(Dir::Tables)?).collect();
    for (shard, state) in durable.written() {
        for table in state.tables.tables() {
            let name = Name::Table { shard, id: table.id };
            recovery
                .damaged
                .extend((!unnamed.remove(&name)).then(|| name.damaged("it is missing")));
        }
        for log in &state.logs {
            let name = log.extent(shard).file;
            let size = if unnamed.remove(&name) { files.size(name)?.unwrap_or(0) } else { 0 };
            let checkpointed =
                layout.checkpointed.shard(shard).log(log.first_seq).map_or(0, |log| log.len);
            if size > log.len {
                files.open(name, Mode::Write)?.set_size(log.len)?;
                recovery.dropped_bytes += size - log.len;
            } else if size < if log.carried_end == log.len { checkpointed } else { log.len } {
                recovery
                    .damaged
                    .push(name.damaged(format!("it is missing, or ends early at byte {size}")));
            }
        }
    }

    let mut orphans = Vec::new();
    for name in unnamed {
        let size = files.size(name)?.unwrap_or(0);
        match name {
            // Flushed or replaced by an image, and kept for readers or for history. Which records
            // name it is not known.
            Name::Log { shard, first_seq } if first_seq <= durable.shard(shard).last_seq() => {
                orphans.push(Garbage::new(name, size, layout.checkpointed.position().index));
            }
            Name::Table { id, .. } if id < layout.manifest.next_table => {
                orphans.push(Garbage::new(name, size, 0))
            }
            _ => {
                files.remove(name)?;
                recovery.dropped_bytes += if let Name::Log { .. } = name { size } else { 0 };
            }
        }
    }
    Ok(orphans)
}
