//! Decides, shard by shard, what a destination keeps of its own and what it fetches.
//!
//! | The destination's shard                         | It keeps         | It fetches                |
//! |-------------------------------------------------|------------------|---------------------------|
//! | has the image's root                            | everything       | nothing                   |
//! | is behind by less than the image's log          | tables and log   | the entries that it lacks |
//! | is behind by less than the image's newer tables | tables           | those tables, and the log |
//! | is further behind, on another branch or damaged | identical tables | the rest                  |
//!
//! A log that changes becomes one new file. Its name may be that of a file in use, but a log's name
//! fixes its first entry, so a reader of the old file finds the same bytes in the new one.

use std::collections::{BTreeMap, BTreeSet};

use super::describe::{check_log, log_blob, shard_blobs};
use super::{Blob, BlobKind, Image};
use crate::catalog::{Catalog, LogFile, ShardState};
use crate::disk::Files;
use crate::format::{Extent, entry};
use crate::layout::Layout;
use crate::tree::TableSet;
use crate::{Error, Result, Root, Seq, ShardId};

/// The catalog that the destination will have, and the files that it needs for that.
pub(super) struct Plan {
    pub catalog: Catalog,
    pub next_table: u64,
    /// By the shard and id of the image's blob. A log of nothing but the destination's own bytes
    /// is here too if some of them lie only in the commit log, which an install discards.
    pub wants: BTreeMap<(ShardId, Root), Want>,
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

/// How far the destination's history is known to be the image's.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Kinship {
    /// It holds something that the image does not, or it is too old to tell.
    Unknown,
    /// Neither was ever replicated. Only a check of the roots can tell a copy that went its own way.
    Likely,
    /// Both logs have the same term at the destination's last index, so they agree up to there.
    Proven,
}

struct Planner<'a> {
    files: &'a Files,
    own: Option<&'a Layout>,
    kinship: Kinship,
    plan: Plan,
}

impl Plan {
    /// Plans to turn the store that `own` describes, or none, into `image`.
    pub fn new(
        files: &Files,
        own: Option<&Layout>,
        image: &Image,
        damaged: &BTreeSet<ShardId>,
        next_table: u64,
    ) -> Result<Plan> {
        let kinship = own.map_or(Kinship::Unknown, |own| kinship(&own.catalog, &image.catalog));
        let plan = Plan { catalog: image.catalog.clone(), next_table, wants: BTreeMap::new() };
        let mut planner = Planner { files, own, kinship, plan };
        for (shard, theirs) in image.catalog.written() {
            let ours =
                own.filter(|_| !damaged.contains(&shard)).map(|own| own.catalog.shard(shard));
            *planner.plan.catalog.shard_mut(shard) = planner.shard(shard, ours, theirs)?;
        }
        Ok(planner.plan)
    }
}

fn kinship(ours: &Catalog, theirs: &Catalog) -> Kinship {
    let position = ours.position();
    let their_term = theirs.overview.terms.iter().rfind(|&&(first, _)| first <= position.index);
    match their_term {
        Some(&(_, term)) if term == position.term && term > 0 => Kinship::Proven,
        None if position.term == 0 => Kinship::Likely,
        _ => Kinship::Unknown,
    }
}

impl Planner<'_> {
    fn shard(
        &mut self,
        shard: ShardId,
        ours: Option<&ShardState>,
        theirs: &ShardState,
    ) -> Result<ShardState> {
        let (Some(own), Some(ours)) = (self.own, ours) else {
            return Ok(self.replace(shard, &ShardState::default(), theirs));
        };
        let equal = ours.root == theirs.root;
        if equal && own.copies.of(shard).next().is_none() {
            return Ok(ours.clone());
        }
        let behind = (theirs.flushed_seq..theirs.last_seq()).contains(&ours.last_seq());
        if equal || (behind && self.kinship >= Kinship::Likely) {
            match self.extend(shard, ours, own.extents(shard), theirs) {
                Err(Error::Damaged { .. }) => {}
                planned => return planned,
            }
        }
        Ok(self.replace(shard, ours, theirs))
    }

    /// Keeps the shard's tables and log, and adds the entries that follow.
    fn extend(
        &mut self,
        shard: ShardId,
        ours: &ShardState,
        own_log: Vec<Extent>,
        theirs: &ShardState,
    ) -> Result<ShardState> {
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

        let mut state = ShardState { root: theirs.root, ..ours.clone() };
        let first_seq = ours.logs.first().map_or(own_seq + 1, |log| log.first_seq);
        state.logs = one_log(first_seq, own_seq.max(theirs.last_seq()), theirs.root);
        let target = log_blob(shard, &state).expect("it has a log now");
        let source = log_blob(shard, theirs).unwrap_or(target);
        let offset = offset.min(source.len);
        self.want(Want { target, source, offset, own_log, own_seq });
        Ok(state)
    }

    /// Takes the image's log, and its tables unless ours can stand in for them.
    fn replace(&mut self, shard: ShardId, ours: &ShardState, theirs: &ShardState) -> ShardState {
        let own_ids: BTreeMap<Root, u64> =
            ours.tables.tables().map(|table| (table.hash, table.id)).collect();
        // No root covers tables, so a mix of two stores' tables could not be checked afterward.
        let may_mix = self.kinship == Kinship::Proven && ours.flushed_seq <= theirs.flushed_seq;
        let overlaid = ours.tables.overlaid(ours.flushed_seq, &theirs.tables);
        let overlaid = overlaid.filter(|tables| may_mix && all_differ(tables));
        let mut state = theirs.clone();
        // New ids, since observers of the destination cache blocks by id.
        state.tables = overlaid.as_ref().unwrap_or(&theirs.tables).renumbered(|table| {
            own_ids.get(&table.hash).copied().unwrap_or_else(|| {
                self.plan.next_table += 1;
                self.plan.next_table - 1
            })
        });
        if let Some(first) = theirs.logs.first() {
            state.logs = one_log(first.first_seq, theirs.last_seq(), theirs.root);
        }
        let targets: BTreeMap<Root, Blob> =
            shard_blobs(shard, &state).map(|blob| (blob.id, blob)).collect();
        for source in shard_blobs(shard, theirs) {
            let held = source.kind == BlobKind::Table && own_ids.contains_key(&source.id);
            if let Some(&target) = targets.get(&source.id).filter(|_| !held) {
                self.want(Want { target, source, offset: 0, own_log: Vec::new(), own_seq: 0 });
            }
        }
        state
    }

    fn want(&mut self, want: Want) {
        self.plan.wants.insert((want.source.shard, want.source.id), want);
    }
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
    let parts: Result<Vec<_>> = extents.iter().map(|&extent| files.read(extent)).collect();
    Ok(parts?.concat())
}
