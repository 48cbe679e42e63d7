//! Makes a directory match what [`Layout`] read from it. Every step may be cut short by another
//! crash, and is then simply done again.
//!
//! Shard logs that lost carried parts are not mended here. Reads use the copies until a
//! checkpoint writes those parts again, which keeps a restart quick.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::Recovery;
use super::cuts::{Cut, Cutter};
use super::listing::TableListing;
use super::resume::Tail;
use crate::catalog::{Catalog, ShardState};
use crate::checkpoint::put_back;
use crate::disk::{Files, Mode};
use crate::env::Env;
use crate::error::Flaw;
use crate::format::manifest::Manifest;
use crate::format::{Dir, Name, sectors};
use crate::garbage::Garbage;
use crate::layout::Layout;
use crate::log::{Marks, Remains, Unfinished, batch_of, list_segments, write_again};
use crate::{Error, Result};

/// What the shard files have beyond the durable catalog.
struct Leftovers {
    /// Files that are too long, or should not be there.
    cuts: Vec<Cut>,
    /// Dead files that readers may still need.
    orphans: Vec<Garbage>,
    next_table: u64,
}

/// What a repair leaves for the store to start from.
pub(super) struct Repaired {
    pub recovery: Recovery,
    pub tail: Tail,
    pub marks: Marks,
    /// Dead files that readers may still need.
    pub orphans: Vec<Garbage>,
    /// No table in the directory has this id or a higher one.
    pub next_table: u64,
}

/// Says whether a note makes this copy the only voter.
type VotesAlone<'a> = &'a dyn Fn(&[u8]) -> bool;

/// Reads the log to its end, and repairs. Only a replica is given `votes_alone`.
pub(super) fn repair(
    env: &Env,
    files: &Arc<Files>,
    sync_width: usize,
    (layout, tables): (&mut Layout, TableListing),
    votes_alone: Option<VotesAlone>,
) -> Result<Repaired> {
    let mut remains = layout.read_to_end()?;
    let is_alone = votes_alone.is_none_or(|it| ends_alone(layout, it));
    if let Some((mark, _)) = layout.marks.iter().find(|(_, seq)| seq.is_none())
        && is_alone
    {
        return Err(mark.damaged(Flaw::Unreadable(
            "it may say that the commit log has lost its end; try again, or remove this file to \
             trust that log"
                .into(),
        )));
    }
    let has_no_stamps = layout.manifest.version < sectors::SINCE;
    if remains.written && votes_alone.is_some() && is_alone && has_no_stamps {
        layout.reader.check_none_begun(&layout.last())?;
    }
    put_back(files)?;
    let mut may_be_unsaved = votes_alone.is_some();
    if let Some(votes_alone) = votes_alone
        && let Some((at, damage)) = first_unreadable(files, layout)?
    {
        match count_written_alone(layout, votes_alone) {
            // A leader will send them again.
            alone if alone <= at => {
                layout.unreturned.truncate(at);
                remains = layout.reader.check_end(&layout.last(), layout.manifest.vouched)?;
            }
            // As in a lone store, they are saved, and whoever reads the shard meets the damage.
            alone if alone == layout.unreturned.len() => may_be_unsaved = false,
            _ => return Err(damage),
        }
    }
    // A manifest is removed only after its successor's name is durable.
    let settled = layout.closed_cleanly() && Manifest::generations(files)?.len() == 1;
    if !settled {
        layout.manifest.finish_publishing(files)?;
        // A killed writer's names may be only in the cache, and this run is about to rely on them.
        [Dir::Top, Dir::Commits, Dir::Manifests]
            .into_iter()
            .try_for_each(|dir| files.sync_dir(dir))?;
    }

    let tail = Tail::replay(files, layout, may_be_unsaved)?;
    let (start, last) = (layout.checkpointed.position(), layout.last());
    let mut recovery = Recovery {
        replayed_records: last.index - start.index,
        replayed_bytes: layout.bytes_read,
        dropped_records: remains.records,
        ..Recovery::default()
    };
    let Leftovers { cuts, orphans, next_table } =
        survey(files, tables.end(env, files)?, layout, &tail, &mut recovery)?;
    let cutter = Cutter { env, files, width: sync_width };
    let (cuts, padded) = cutter.set_padding_apart(cuts, &mut recovery)?;
    let dropped = remains.written || recovery.dropped_bytes > 0;
    recovery.clean =
        layout.closed_cleanly() && !dropped && !files.is_unfinished(Unfinished::Voiding)?;
    if !recovery.clean {
        files.voiding(|| clear(files, &remains))?;
    }
    if layout.manifest.version < sectors::SINCE {
        clear_last_spare(files)?;
    }
    adopt(files, layout)?;
    if !recovery.clean {
        cutter.take_old_errors(logs_of(&tail.durable));
    }
    cutter.cut(cuts, logs_of(&tail.durable), &mut recovery)?;
    if !recovery.clean {
        cutter.trim(padded)?;
    }
    if dropped {
        let (records, shard_bytes, after_seq) =
            (recovery.dropped_records, recovery.dropped_bytes, last.head.seq);
        tracing::warn!(after_seq, records, shard_bytes, "dropped the unsaved tail of the log");
    }
    recovery.damaged.iter().for_each(|error| tracing::error!(%error));
    let marks = resume_marks(files, layout, &tail, is_alone)?;
    Ok(Repaired { recovery, tail, marks, orphans, next_table })
}

/// A replica must be able to take back what is not known to be saved, and so to read it. Gives
/// the first such record that it cannot read, by its place among the unreturned ones.
fn first_unreadable(files: &Files, layout: &Layout) -> Result<Option<(usize, Error)>> {
    let vouched = layout.vouched();
    for (at, (record, copies)) in layout
        .unreturned
        .iter()
        .enumerate()
        .filter(|(_, (record, _))| record.header.index > vouched)
    {
        match batch_of(files, record, copies) {
            // What cannot be read now may have been acknowledged, and may be read later.
            Err(error) if error.is_unreadable() => return Err(error),
            Err(damage @ Error::Damaged { .. }) => return Ok(Some((at, damage))),
            read => drop(read?),
        }
    }
    Ok(None)
}

/// How many of the unreturned records there are up to the last that this copy wrote as the only
/// voter. That one was saved once it was durable, and so were all before it.
fn count_written_alone(layout: &Layout, votes_alone: VotesAlone) -> usize {
    let mut note = layout.catalog.overview.note.as_ref().map(|(_, note)| note);
    let mut count = 0;
    for (at, (record, _)) in layout.unreturned.iter().enumerate() {
        note = record.note.as_ref().or(note);
        if note.is_some_and(|note| votes_alone(note)) {
            count = at + 1;
        }
    }
    count
}

/// Whether a record after the last might be saved on this disk only.
fn ends_alone(layout: &Layout, votes_alone: VotesAlone) -> bool {
    let later = layout.unreturned.iter().filter_map(|(record, _)| record.note.as_ref());
    let mut notes = layout.catalog.overview.note.iter().map(|(_, note)| note).chain(later);
    notes.next_back().is_some_and(|it| votes_alone(it))
}

fn logs_of(catalog: &Catalog) -> impl Iterator<Item = Cut> {
    let logs =
        catalog.written().flat_map(|(shard, it)| it.logs.iter().map(move |log| log.extent(shard)));
    logs.map(|log| (log.file, log.len))
}

/// Blanks all that follows the last whole record, so that none of it can ever come back. What
/// looks blank may be so only in the cache, if the last writer died while it voided a record.
fn clear(files: &Files, remains: &Remains) -> Result<()> {
    remains.extents.iter().try_for_each(|extent| {
        files.open(extent.file, Mode::Write)?.blank(extent.offset..extent.offset + extent.len)
    })
}

/// No record can be in it, but it may be a reused segment, full of bytes with no stamps.
fn clear_last_spare(files: &Files) -> Result<()> {
    list_segments(files)?.last().map_or(Ok(()), |&spare| {
        let file = files.open(spare, Mode::Write)?;
        file.blank(0..file.size()?)
    })
}

/// Writes again, and syncs, the records that nothing vouches for. They may be only in the cache,
/// where a failed sync can leave pages that a second one would skip. Those that were mended go with them.
fn adopt(files: &Files, layout: &Layout) -> Result<()> {
    let kept = layout.vouched() + 1..=layout.last().index;
    let unsure = layout.unvouched.iter().filter(|(record, _)| kept.contains(&record.header.index));
    // Not read a second time: the kernel may have evicted such a page by now.
    write_again(files, layout.manifest.overview.salt, layout.reader.mended.iter().chain(unsure))
}

/// A lone store or a sole voter is about to report its last record as saved, so that needs a durable mark.
fn resume_marks(files: &Arc<Files>, layout: &Layout, tail: &Tail, is_lone: bool) -> Result<Marks> {
    let mut marks = Marks::new(files.clone(), layout.mark_key(), &layout.marks);
    let (covered, seq) = (layout.checkpointed.position().head.seq, layout.last().head.seq);
    if is_lone && seq > covered {
        let dirty = tail.durable.written().filter(|(_, state)| state.last_seq() > covered);
        match marks.mark(seq, Vec::from_iter(dirty.map(|(shard, _)| shard)).into_iter()) {
            // A full disk must still open.
            Err(error) if error.is_disk_full() => tracing::warn!(%error, "no room for a mark"),
            marked => marked?,
        }
    }
    Ok(marks)
}

/// Looks over the shard files once: no record names the shards that a torn commit wrote to.
fn survey(
    files: &Files,
    tables: BTreeSet<Name>,
    layout: &Layout,
    tail @ Tail { saved, durable, .. }: &Tail,
    recovery: &mut Recovery,
) -> Result<Leftovers> {
    let mut unnamed = tables;
    unnamed.extend(files.list(Dir::Logs)?);
    // A mark that is not whole goes with the rest of a torn commit.
    for (name, _) in layout.marks.iter().filter(|(_, seq)| *seq != Some(0)) {
        unnamed.remove(name);
    }
    let mut cuts = check_named(files, layout, tail, &mut unnamed, recovery)?;

    // Only a replica takes images. Elsewhere, an unnamed log past the tables is a refused batch's.
    let replicated = durable.overview.replicated;
    let dead_through =
        |state: &ShardState| if replicated { state.last_seq() } else { state.flushed_seq };
    let (mut orphans, mut next_table) = (Vec::new(), layout.manifest.next_table);
    for name in unnamed {
        let removable = files.removable_size(name)?;
        let size = removable.unwrap_or(0);
        match name {
            // Flushed or replaced by an image, and kept for readers or for history. Which records
            // name it is not known. It is removed later, so its name must never be used again, and
            // only saved records can promise that: a leader may replace the others.
            Name::Log { shard, first_seq } if first_seq <= dead_through(saved.shard(shard)) => {
                orphans.push(Garbage::new(name, size, layout.checkpointed.position().index));
            }
            // There may be thousands that no manifest ever named. Those too are removed later, unless
            // passing one would use up the ids.
            Name::Table { id, .. } if id < layout.manifest.next_table.max(u64::MAX / 2) => {
                next_table = next_table.max(id + 1);
                orphans.push(Garbage::new(name, size, 0));
            }
            // No record names it. A batch that needs its name is refused, or writes over it.
            Name::Log { .. } if removable.is_none() => {
                let file = name.path().display().to_string();
                tracing::warn!(file, "a torn commit's log has a bad inode: check the file system");
            }
            _ => {
                cuts.push((name, 0));
                recovery.dropped_bytes += if let Name::Log { .. } = name { size } else { 0 };
            }
        }
    }
    Ok(Leftovers { cuts, orphans, next_table })
}

/// Takes each file that `tail` names out of `listed`, and notes those that are missing or short.
/// Gives the logs that are too long, each with its saved length.
fn check_named(
    files: &Files,
    Layout { manifest, checkpointed, .. }: &Layout,
    tail: &Tail,
    listed: &mut BTreeSet<Name>,
    recovery: &mut Recovery,
) -> Result<Vec<Cut>> {
    let mut cuts = Vec::new();
    for (shard, state) in tail.durable.written() {
        for table in state.tables.tables() {
            let name = Name::Table { shard, id: table.id };
            recovery.damaged.extend((!listed.remove(&name)).then(|| name.damaged("it is missing")));
        }
        for log in &state.logs {
            let name = log.extent(shard).file;
            let size = if listed.remove(&name) { files.size(name) } else { Ok(None) };
            let Some(size) = recovery.unless_unreadable(size)? else { continue };
            let size = size.unwrap_or(0);
            let synced = manifest.synced_len(checkpointed, (shard, log.first_seq));
            if size > log.len {
                cuts.push((name, log.len));
            } else if size < synced.max(tail.uncarried_end(shard, log)) {
                recovery
                    .damaged
                    .push(name.damaged(format!("it is missing, or ends early at byte {size}")));
            }
        }
    }
    Ok(cuts)
}
