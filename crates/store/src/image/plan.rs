//! Decides, shard by shard, what a destination keeps of its [stock](super::stock) and what it fetches.
//!
//! | The destination's shard                         | It keeps         | It fetches                |
//! |-------------------------------------------------|------------------|---------------------------|
//! | has the image's root                            | everything       | nothing                   |
//! | is behind by less than the image's log          | tables and log   | the entries that it lacks |
//! | is behind by less than the image's newer tables | tables           | those tables, and the log |
//! | is further behind, on another branch or damaged | identical tables | the rest                  |
//!
//! The third way leaves old versions in the shard, so it is taken only while the disk has room for
//! them, and only if it fetches less than the fourth.
//!
//! A log that changes becomes one new file. Its name may be that of a file in use, but a log's name
//! fixes its first entry, so a reader of the old file finds the same bytes in the new one, as
//! far as that goes. An older image's is shorter, which ends the snapshots that need the rest.

use std::collections::{BTreeMap, BTreeSet};

use super::describe::{check_log, log_blob, shard_blobs};
use super::install::{staged_as, staged_name};
use super::stock::{Base, Kinship, Stock};
use super::{Blob, BlobKind, Image};
use crate::catalog::{Catalog, Compaction, LogFile, ShardState};
use crate::disk::Files;
use crate::format::{Extent, Name, entry, sectors};
use crate::tree::TableSet;
use crate::{Error, Result, Root, Seq, ShardId};

/// The catalog that the destination will have, and the files that it needs for that.
pub(super) struct Plan {
    pub catalog: Catalog,
    pub next_table: u64,
    /// By the shard and id of the image's blob. A log of nothing but the destination's own bytes
    /// is here too if some of them lie only in the commit log, which an install discards.
    pub wants: BTreeMap<(ShardId, Root), Want>,
    /// Where each of the catalog's files lies until the install, or will once it is staged.
    pub places: BTreeSet<Name>,
    /// The shards that have wants, each after the `seq` of its base.
    pub behind: BTreeSet<(Seq, ShardId)>,
}

/// One file to stage.
pub(super) struct Want {
    /// The file, as the plan's catalog has it.
    pub target: Blob,
    /// The image's blob, which is fetched from `offset` to its end.
    pub source: Blob,
    pub offset: u64,
    /// The destination's own log, which the file starts with.
    pub own_log: Vec<Extent>,
    /// Fetched entries up to this one are dropped, since the destination has them.
    pub own_seq: Seq,
}

struct Planner<'a> {
    files: &'a Files,
    stock: &'a Stock<'a>,
    /// The bytes by which the plan's tables may still exceed the image's.
    slack: u64,
    plan: Plan,
}

impl Plan {
    /// Plans to turn `stock` into `image`, on a disk with `spare` more bytes.
    pub fn new(
        files: &Files,
        stock: &Stock,
        image: &Image,
        spare: u64,
        next_table: u64,
    ) -> Result<Plan> {
        let (wants, places, behind) = Default::default();
        let plan = Plan { catalog: image.catalog.clone(), next_table, wants, places, behind };
        let needed: u64 = image.blobs().map(|blob| blob.len).sum();
        // The other half is for the merges that remove the old versions.
        let slack = (spare + stock.bytes(files)?).saturating_sub(needed) / 2;
        let mut planner = Planner { files, stock, slack, plan };
        for (shard, theirs) in image.catalog.written() {
            let (base, wants_before) = (stock.base(shard), planner.plan.wants.len());
            let mut state = planner.shard(shard, base.as_ref(), theirs)?;
            state.compaction = compaction_of(&state, base.as_ref(), theirs);
            if planner.plan.wants.len() > wants_before {
                planner.plan.behind.insert((base.map_or(0, |base| base.seq), shard));
            }
            *planner.plan.catalog.shard_mut(shard) = state;
        }
        // A file with a bad inode cannot be replaced, and an install that has begun must end.
        for want in planner.plan.wants.values().filter(|want| want.target.kind == BlobKind::Log) {
            files.size(want.target.file).map_err(|error| match error.is_unreadable() {
                true => Error::Unavailable(format!(
                    "{} cannot be replaced: `compact` the shard, so that its log gets a new name",
                    want.target.file.path().display()
                )),
                false => error,
            })?;
        }
        Ok(planner.plan)
    }

    pub fn wants_of(&self, shard: ShardId) -> impl Iterator<Item = &Want> {
        let ids = (shard, Root([0; 32]))..=(shard, Root([u8::MAX; 32]));
        self.wants.range(ids).map(|(_, want)| want)
    }
}

impl Want {
    /// The most bytes that its file can have.
    pub fn size(&self) -> u64 {
        self.own_log.iter().map(|extent| extent.len).sum::<u64>() + self.source.len - self.offset
    }
}

impl Planner<'_> {
    fn shard(
        &mut self,
        shard: ShardId,
        base: Option<&Base>,
        theirs: &ShardState,
    ) -> Result<ShardState> {
        let Some(base) = base else { return Ok(self.replace(shard, None, theirs)) };
        let equal = base.state.root == theirs.root;
        if equal && base.is_log_whole {
            self.plan.places.extend(base.log.iter().map(|extent| extent.file));
            let tables = self.place(shard, &base.state.tables);
            return Ok(ShardState { tables, ..base.state.clone() });
        }
        let behind = (theirs.flushed_seq..theirs.last_seq()).contains(&base.state.last_seq());
        if equal || (behind && base.kinship >= Kinship::Likely) {
            match self.extend(shard, base, theirs) {
                Err(Error::Damaged { .. }) => {}
                planned => return planned,
            }
        }
        Ok(self.replace(shard, Some(base), theirs))
    }

    /// Keeps the shard's tables and log, and adds the entries that follow.
    fn extend(&mut self, shard: ShardId, base: &Base, theirs: &ShardState) -> Result<ShardState> {
        let (ours, own_log) = (base.state, base.log.clone());
        let bytes = read_extents(self.files, &own_log)?;
        check_log(shard, ours, &bytes)?;
        let own_seq = ours.last_seq();
        let (held, lacking) =
            theirs.logs.split_at(theirs.logs.partition_point(|log| log.last_seq <= own_seq));
        // Of their next file we hold a start. Unless our tables have taken some of it, we can
        // measure that, since a shard's entries are the same bytes on every replica.
        let shared =
            lacking.first().filter(|log| log.first_seq > ours.flushed_seq).map_or(0, |log| {
                let shared = entry::entries(&bytes).filter(|entry| entry.seq >= log.first_seq);
                shared.map(|entry| entry.size() as u64).sum()
            });
        let offset = held.iter().map(|log| log.len).sum::<u64>() + shared;

        let tables = self.place(shard, &ours.tables);
        let mut state = ShardState { root: theirs.root, tables, ..ours.clone() };
        let first_seq = ours.logs.first().map_or(own_seq + 1, |log| log.first_seq);
        state.logs = one_log(first_seq, own_seq.max(theirs.last_seq()), theirs.root);
        let target = log_blob(shard, &state).expect("it has a log now");
        let source = log_blob(shard, theirs).unwrap_or(target);
        let offset = offset.min(source.len);
        self.want(Want { target, source, offset, own_log, own_seq });
        Ok(state)
    }

    /// Takes the image's log, and its tables unless the base's can stand in for them.
    fn replace(&mut self, shard: ShardId, base: Option<&Base>, theirs: &ShardState) -> ShardState {
        let mut state = theirs.clone();
        let overlaid = base.and_then(|base| self.overlay(base, theirs));
        state.tables = self.place(shard, overlaid.as_ref().unwrap_or(&theirs.tables));
        if let Some(first) = theirs.logs.first() {
            state.logs = one_log(first.first_seq, theirs.last_seq(), theirs.root);
        }
        let own = self.stock.own_tables(shard);
        let targets: BTreeMap<Root, Blob> =
            shard_blobs(shard, &state).map(|blob| (blob.id, blob)).collect();
        for source in shard_blobs(shard, theirs) {
            let held = source.kind == BlobKind::Table && own.contains_key(&source.id);
            if let Some(&target) = targets.get(&source.id).filter(|_| !held) {
                self.want(Want { target, source, offset: 0, own_log: Vec::new(), own_seq: 0 });
            }
        }
        state
    }

    /// The base's tables under the image's newer ones, if that is possible and worth the room.
    fn overlay(&mut self, base: &Base, theirs: &ShardState) -> Option<TableSet> {
        let ours = base.state;
        // No root covers tables, so a mix of two stores' tables could not be checked afterward.
        if base.kinship != Kinship::Proven || ours.flushed_seq > theirs.flushed_seq {
            return None;
        }
        let newer = TableSet::default().overlaid(ours.flushed_seq, &theirs.tables)?;
        // A merge moves a table that overlaps no other into the newer run, which then speaks for it.
        let spans: BTreeMap<_, _> = newer.tables().map(|table| (table.hash, &table.span)).collect();
        let moved = ours.tables.tables().filter(|it| spans.get(&it.hash) == Some(&&it.span));
        let older = ours.tables.dropping(&Vec::from_iter(moved.map(|table| table.id)));
        let overlaid = older.overlaid(ours.flushed_seq, &theirs.tables).filter(all_differ)?;

        let held: BTreeSet<Root> = ours.tables.tables().map(|table| table.hash).collect();
        let lacking = |tables: &TableSet| -> u64 {
            tables.tables().filter(|it| !held.contains(&it.hash)).map(|table| table.size).sum()
        };
        if lacking(&overlaid) >= lacking(&theirs.tables) {
            return None;
        }
        let excess = overlaid.bytes().saturating_sub(theirs.tables.bytes());
        self.slack = self.slack.checked_sub(excess)?;
        Some(overlaid)
    }

    /// Gives `tables` the ids that they will have here, and notes where each lies until then.
    fn place(&mut self, shard: ShardId, tables: &TableSet) -> TableSet {
        let (own, plan) = (self.stock.own_tables(shard), &mut self.plan);
        tables.renumbered(|table| match own.get(&table.hash) {
            Some(&id) => {
                plan.places.insert(Name::Table { shard, id });
                id
            }
            // A new id, since observers of the destination cache blocks by id.
            None => {
                plan.places.insert(staged_as(shard, table.hash));
                plan.next_table += 1;
                plan.next_table - 1
            }
        })
    }

    fn want(&mut self, want: Want) {
        self.plan.places.insert(staged_name(&want.target));
        self.plan.wants.insert((want.source.shard, want.source.id), want);
    }
}

/// What a shard owes once it is in the `planned` state. Whatever it keeps of its `base` may have missed
/// the image's last compaction.
fn compaction_of(planned: &ShardState, base: Option<&Base>, theirs: &ShardState) -> Compaction {
    let hashes = |it: &ShardState| Vec::from_iter(it.tables.tables().map(|table| table.hash));
    let is_theirs = planned.flushed_seq == theirs.flushed_seq && hashes(planned) == hashes(theirs);
    let Compaction { index, is_owed } = theirs.compaction;
    let has_missed = |base: &Base| {
        base.kinship != Kinship::Proven
            || base.state.compaction != Compaction { index, is_owed: false }
    };
    let is_stale = index > 0 && !is_theirs && base.is_some_and(has_missed);
    Compaction { index, is_owed: is_owed || is_stale }
}

fn all_differ(tables: &TableSet) -> bool {
    let mut hashes = BTreeSet::new();
    tables.tables().all(|table| hashes.insert(table.hash))
}

/// A log of one file. Its length is filled in once it is staged.
fn one_log(first_seq: Seq, last_seq: Seq, root: Root) -> Vec<LogFile> {
    vec![LogFile { first_seq, last_seq, root, ..LogFile::default() }]
}

pub(super) fn read_extents(files: &Files, extents: &[Extent]) -> Result<Vec<u8>> {
    let parts: Result<Vec<_>> =
        extents.iter().map(|&extent| sectors::read(files, extent)).collect();
    Ok(parts?.concat())
}
