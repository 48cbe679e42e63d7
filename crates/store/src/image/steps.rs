//! Fetches an image a few shards at a time, so that it needs little room and loses little when it
//! is interrupted.
//!
//! The shards that are furthest behind go first. After each step the progress file says what has
//! come, and the next fetch builds on that whichever peer and root it has.
//!
//! When the disk cannot hold two copies, the old store is *dismantled*: it is marked so that it
//! never opens again, and from then on loses each shard's files once that shard's replacements are
//! durable here. That is allowed only if two other nodes have saved all that it has. A shard that
//! does not fit beside the old ones makes some go sooner, but only while both of those are healthy.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use super::progress::{Entry, Progress};
use super::{Piece, Request, Staging};
use crate::disk::Files;
use crate::env::Env;
use crate::format::{Dir, Name};
use crate::space::{Room, SpaceGuard};
use crate::{Error, Result, ShardId};

/// A step has at least this many requests, and this share of all of them, if there is room.
const STEP_REQUESTS: u64 = 256;
const STEPS: u64 = 128;

const STAYS: &str = "the old copy stays until the other two nodes are healthy";

/// A [`Staging`] that hands out its requests in steps.
pub struct Steps {
    staging: Arc<Staging>,
    space: SpaceGuard,
    request_bytes: u64,
    step_bytes: u64,
    /// Two other copies of the image's state are healthy.
    is_replicated: bool,
    /// The shards that no step has had yet.
    waiting: VecDeque<ShardId>,
    /// Those of the present step.
    current: Vec<ShardId>,
    is_dismantled: bool,
}

/// What [`Staging::begin`] leaves for [`Steps`].
pub(super) struct Outset {
    pub progress: Progress,
    /// The files of each shard that the plan has no use for.
    pub superseded: BTreeMap<ShardId, Vec<Name>>,
    /// The store could be read to its end, and so would open.
    pub is_sound: bool,
    /// The store lacks the image's last record. A quorum saved that one without it, and so holds
    /// every saved record that it has.
    pub is_outrun: bool,
}

/// Whether the store in `env` has given up files to a fetch that is not finished. It held only
/// what its peers hold too.
pub fn is_dismantled(env: &Env) -> Result<bool> {
    Ok(Files::new(env.disk.clone(), 1).size(Name::Dismantled)?.is_some())
}

/// Removes what an unfinished fetch has left in `env`. The caller must have the store open, so that
/// no fetch is under way.
pub fn discard_staged(env: &Env) -> Result<()> {
    let files = Files::new(env.disk.clone(), 1);
    files.list(Dir::Staging)?.into_iter().try_for_each(|name| files.remove(name))
}

impl Steps {
    /// Asks for `request_bytes` at a time. `is_replicated` says that two other copies are healthy.
    /// It fails if the new copy would not fit, even in place of the old.
    pub fn new(staging: Staging, request_bytes: u64, is_replicated: bool) -> Result<Self> {
        let lacking: u64 = staging.lacking().map(|piece| piece.len).sum();
        let steps = Self {
            space: SpaceGuard::new(staging.files.clone())?,
            request_bytes,
            step_bytes: (lacking / STEPS).max(STEP_REQUESTS * request_bytes),
            is_replicated,
            waiting: staging.plan.behind.iter().map(|&(_, shard)| shard).collect(),
            current: Vec::new(),
            is_dismantled: staging.files.size(Name::Dismantled)?.is_some(),
            staging: Arc::new(staging),
        };
        steps.expect_room().map(|()| steps)
    }

    /// Where the answers go. Drop every clone before [`install`](Self::install).
    pub fn staging(&self) -> &Arc<Staging> {
        &self.staging
    }

    /// Ends the present step, whose answers must all have been put, and gives the requests of the
    /// next. `None` means that the image can be installed.
    pub fn next_step(&mut self) -> Result<Option<Vec<Request>>> {
        self.keep()?;
        assert!(self.current.is_empty(), "a step ends before the next begins");
        let Some(&first) = self.waiting.front() else { return Ok(None) };
        let (mut taken, room) = (Room::NONE, self.make_room_for(first)?);
        while let Some(&shard) = self.waiting.front() {
            taken = taken + self.need(shard);
            let fits = taken.bytes <= self.step_bytes && room.covers(taken);
            if !fits && !self.current.is_empty() {
                break;
            }
            self.current.extend(self.waiting.pop_front());
        }
        let pieces = self.current.iter().flat_map(|&shard| self.staging.lacking_in(shard));
        Ok(Some(Request::gather(pieces, self.request_bytes)))
    }

    /// The present step's files that need no fetching, as empty pieces. A caller that puts them
    /// can overlap their syncs. Otherwise the step's end stages them, one by one.
    pub fn at_hand(&self) -> Vec<Piece> {
        let rests = self.current.iter().flat_map(|&shard| self.staging.rests_in(shard));
        rests.filter(|piece| piece.len == 0).collect()
    }

    /// Records the present step's shards that have all come, and removes what they supersede. Call
    /// it before giving up, too.
    pub fn keep(&mut self) -> Result<()> {
        let staging = self.staging.clone();
        let has_come = |shard: &mut ShardId| staging.lacking_in(*shard).next().is_none();
        let done: Vec<ShardId> = self.current.extract_if(.., has_come).collect();
        if done.is_empty() {
            return Ok(());
        }
        let shards = done.iter().map(|&shard| Ok((shard, staging.complete(shard)?)));
        let (overview, shards) = (&staging.plan.catalog.overview, shards.collect::<Result<_>>()?);
        let entry = Entry { store: overview.info.id, position: overview.position, shards };
        staging.outset.lock().progress.append(&staging.files, &entry)?;
        let is_free = |name: Name| self.is_dismantled || name.dir() == Dir::Staging;
        done.into_iter().try_for_each(|shard| self.release(shard, is_free))
    }

    /// See [`Staging::install`].
    pub fn install(mut self) -> Result<()> {
        // The new manifest and commit log need room too.
        if !self.space.make_way_for_image().spare().covers(Room::file(1)) {
            self.dismantle()?;
        }
        let mut staging = Arc::into_inner(self.staging).expect("every write has ended");
        // The leader's ages make up for the time that this loses.
        staging.plan.catalog.overview.ages.detach();
        staging.install()
    }

    /// The room that the files which `shard` still lacks will take.
    fn need(&self, shard: ShardId) -> Room {
        let wants = self.staging.unstaged_in(shard);
        wants.fold(Room::NONE, |sum, want| sum + Room::file(want.size()))
    }

    /// Fails unless all the waiting shards fit, once the files that they supersede have gone.
    fn expect_room(&self) -> Result<()> {
        let all = self.waiting.iter().fold(Room::NONE, |sum, &shard| sum + self.need(shard));
        let free = self.space.make_way_for_image().for_tables();
        let available = if free.covers(all) { free } else { free + self.superseded_room()? };
        let advice = "free some space, or give the node a larger disk";
        available.covers(all).then_some(()).ok_or_else(|| no_room(all, available, advice))
    }

    /// Sees to it that the first of the waiting shards fits, and gives the room for its step.
    fn make_room_for(&mut self, shard: ShardId) -> Result<Room> {
        let (need, spare) = (self.need(shard), self.space.make_way_for_image().spare());
        if spare.covers(need) {
            return Ok(spare);
        }
        self.expect_room()?;
        self.dismantle()?;
        // Its own old files go first, then those of the shards whose turn is next.
        for &other in self.waiting.iter().take_while(|_| self.is_replicated) {
            if self.space.make_way_for_image().for_tables().covers(need) {
                break;
            }
            let wants = self.staging.unstaged_in(other);
            let read: BTreeSet<Name> = wants.flat_map(|it| &it.own_log).map(|it| it.file).collect();
            self.release(other, |name| !read.contains(&name))?;
        }
        let available = self.space.make_way_for_image().for_tables();
        // Another shard's turn may free more than it takes.
        match self.waiting.iter().position(|&other| available.covers(self.need(other))) {
            Some(at) => self.waiting.rotate_left(at),
            None => return Err(no_room(need, available, STAYS)),
        }
        // The rest is for the record of its progress.
        Ok(available / 2)
    }

    fn superseded_room(&self) -> Result<Room> {
        let outset = self.staging.outset.lock();
        outset.superseded.values().flatten().try_fold(Room::NONE, |sum, &name| {
            Ok(sum + self.staging.files.removable_size(name)?.map_or(Room::NONE, Room::file))
        })
    }

    /// Gives up the old store, if it has files that the plan does not, and frees those of every
    /// shard that lacks nothing.
    fn dismantle(&mut self) -> Result<()> {
        let outset = self.staging.outset.lock();
        let has_files = outset.superseded.values().flatten().any(|it| it.dir() != Dir::Staging);
        if has_files && !(outset.is_outrun || self.is_replicated || self.is_dismantled) {
            return Err(Error::Unavailable(format!(
                "the disk cannot hold two copies, and {STAYS}"
            )));
        }
        // A store that is damaged does not open anyway, and must not pass for one that lost nothing.
        if has_files && outset.is_sound && !self.is_dismantled {
            tracing::warn!("the disk cannot hold two copies, so the old one goes as the new comes");
            self.staging.files.publish(Name::Dismantled, &[])?;
        }
        self.is_dismantled |= has_files;
        let waiting: BTreeSet<&ShardId> = self.waiting.iter().collect();
        let done = outset.superseded.keys().filter(|shard| !waiting.contains(shard));
        let done: Vec<ShardId> = done.copied().collect();
        drop(outset);
        // Files that an earlier fetch staged may have names that are not durable yet.
        self.staging.files.sync_dir(Dir::Staging)?;
        done.into_iter().try_for_each(|shard| self.release(shard, |_| true))
    }

    /// Removes the superseded files of `shard` that are `free` to go.
    fn release(&self, shard: ShardId, is_free: impl Fn(Name) -> bool) -> Result<()> {
        let mut outset = self.staging.outset.lock();
        let Some(names) = outset.superseded.get_mut(&shard) else { return Ok(()) };
        let mut free = names.extract_if(.., |name| is_free(*name));
        free.try_for_each(|name| self.staging.files.remove(name))
    }
}

fn no_room(need: Room, available: Room, advice: &str) -> Error {
    let short = need - available;
    let (mib, files) = (short.bytes.div_ceil(1 << 20), short.files);
    Error::Unavailable(format!("the disk lacks room for {mib} MiB and {files} files: {advice}"))
}
