//! Decides which merge takes the next step.
//!
//! Shards wait in one queue, by when they joined it and how deep they are. A merge goes back into
//! the queue after each table, so a long one never keeps a short one waiting. It books its
//! room before its first step and holds it to its last, so merges that have begun can all finish.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use super::policy::{self, Budget};
use super::windows::Windows;
use crate::governor::Backoff;
use crate::space::{Booking, NoRoom, Room};
use crate::tree::{Merge, Run, TableSet};
use crate::{Map, Seq, ShardId};

/// Each run moves a shard this far up the queue.
const HEAD_START: Duration = Duration::from_millis(250);

pub(super) struct Merges {
    budget: Budget,
    /// Boxed, since up to half of a map is empty.
    shards: Map<ShardId, Box<Shard>>,
    /// By [`Shard::rank`].
    queue: BTreeSet<(i128, ShardId)>,
    /// Shards whose next merge waits for room, in the order that they will get it.
    roomless: VecDeque<ShardId>,
    /// Shards with a failed merge, by when to try it again.
    failed: BTreeSet<(Duration, ShardId)>,
    /// The shards in the queue, by the runs that they could merge.
    depths: BTreeSet<(usize, ShardId)>,
    /// Keys in all tables.
    records: u64,
    /// The floors of all shards.
    floors: usize,
    /// What all tables take.
    pub room: Room,
    /// Bytes that the merges which are due or begun have yet to read.
    pub debt: u64,
}

#[derive(Default)]
struct Shard {
    tables: TableSet,
    flushed: Seq,
    /// The size of its last flush since the store was opened.
    flush_bytes: u64,
    /// `None` if its keys do not suit them.
    windows: Option<Windows>,
    claims: Vec<Claim>,
    /// A merge of all runs is wanted, one that began with the tables flushed up to at least this.
    wanted: Option<Seq>,
    /// Runs that wait for a sweep.
    expired: Option<RangeInclusive<Seq>>,
    failure: Option<Failure>,
    queued_at: Option<Duration>,
    /// It is in [`Merges::roomless`].
    awaits_room: bool,
    /// Its part of the sums and sets in [`Merges`].
    counted: Counted,
}

#[derive(Clone, Copy, Default)]
struct Counted {
    records: u64,
    floors: usize,
    room: Room,
    debt: u64,
    /// Its rank and its depth, if it is in the queue.
    queued: Option<(i128, usize)>,
}

/// A merge that has begun. No other may take its runs.
struct Claim {
    merge: Merge,
    /// If it took all the runs: the `seq` that they were flushed up to.
    whole: Option<Seq>,
    is_running: bool,
    /// `None` while it is only proposed.
    _booking: Option<Booking>,
}

/// Books room for a merge of these tables. The flag says that it is to free space.
pub(super) type Book<'a> = &'a dyn Fn(&Merge, &TableSet, bool) -> Result<Booking, NoRoom>;

/// What the last failed step leaves behind.
#[derive(Clone, Copy)]
struct Failure {
    /// The newest run that may be at fault. Newer ones can still merge among themselves.
    run: Seq,
    /// Until this passes: when to try that run again.
    retry_at: Option<Duration>,
    is_damaged: bool,
    backoff: Backoff,
}

impl Claim {
    fn new(runs: &[Run], whole: Option<Seq>) -> Self {
        let mut merge = Merge::of(runs);
        merge.is_whole = whole.is_some();
        Self { merge, whole, is_running: false, _booking: None }
    }
}

impl Shard {
    /// The newest run that must be left alone for now.
    fn blocked(&self) -> Option<Seq> {
        self.failure.filter(|failure| failure.retry_at.is_some()).map(|failure| failure.run)
    }

    /// The sizes of the runs that are newer than `run`.
    fn sizes_above(&self, run: Option<Seq>) -> Vec<u64> {
        self.tables
            .runs()
            .iter()
            .take_while(|newer| Some(newer.seq) > run)
            .map(|run| self.windows.map_or(run.bytes(), |windows| windows.size_of(run)))
            .collect()
    }

    /// Whether a merge of all runs is wanted, has yet to begin, and may.
    fn awaits_whole(&self) -> bool {
        self.wanted.is_some()
            && self.blocked().is_none()
            && self.claims.iter().all(|claim| claim.whole < self.wanted)
    }

    /// The merge that could begin now.
    fn proposal(&self) -> Option<Claim> {
        let runs = self.tables.runs();
        if self.awaits_whole() {
            return self.claims.is_empty().then(|| Claim::new(runs, Some(self.flushed)));
        }
        if let Some(sweep) = self.sweep() {
            return Some(sweep);
        }
        let claimed = self.claims.iter().map(|claim| *claim.merge.runs.end()).max();
        let sizes = self.sizes_above(claimed.max(self.blocked()));
        let mut tier = match self.windows {
            None => policy::next_tier(&sizes),
            // Reads alone must cause no write.
            Some(windows) if self.flush_bytes == 0 => windows.next(&sizes),
            Some(windows) => {
                windows.next(&sizes).or_else(|| windows.next_for_scans(&runs[..sizes.len()]))
            }
        }?;
        // The first run above those with other forms has only strays, and would keep the shard from
        // its windows. So they are taken along, once that at most doubles a merge.
        let forms = |run: &Run| run.tables.first().map(|table| table.bands.forms);
        if self.windows.is_none()
            && sizes.len() == runs.len()
            && runs.last().map(forms) != runs.first().map(forms)
            && sizes[tier.end..].iter().sum::<u64>() <= sizes[tier.clone()].iter().sum()
        {
            tier.end = runs.len();
        }
        let mut claim = Claim::new(&runs[tier.clone()], None);
        claim.merge.seals = self.windows.is_some_and(|it| it.seals(sizes[tier].iter().sum()));
        Some(claim)
    }

    /// The sweep that is asked for, unless its runs are gone, claimed or blocked.
    fn sweep(&self) -> Option<Claim> {
        let seqs = self.expired.as_ref().filter(|seqs| Some(*seqs.start()) > self.blocked())?;
        let runs = self.tables.window(seqs).0;
        (!runs.is_empty() && !self.is_claimed(seqs)).then(|| {
            let mut claim = Claim::new(runs, None);
            (claim.merge.is_sweep, claim.merge.seals) = (true, true);
            claim
        })
    }

    fn is_claimed(&self, seqs: &RangeInclusive<Seq>) -> bool {
        let mut claimed = self.claims.iter().map(|claim| &claim.merge.runs);
        claimed.any(|runs| runs.start() <= seqs.end() && seqs.start() <= runs.end())
    }

    /// Whether deletes are all that is left, now that what they hid has expired.
    fn holds_only_deletes(&self) -> bool {
        let totals = self.tables.totals();
        totals.records == totals.tombstones
    }

    fn rank(queued_at: Duration, depth: usize) -> i128 {
        queued_at.as_micros() as i128 - (HEAD_START.as_micros() * depth as u128) as i128
    }

    /// Settles what it wants, and counts it up.
    fn count(&mut self, upper_share: f64, now: Duration) -> Counted {
        // A merge empties its older runs first, so sizes mean nothing while it has the oldest.
        let has_oldest = self.claims.iter().any(|claim| claim.merge.takes_oldest(&self.tables));
        if !has_oldest
            && self.windows.is_none()
            && policy::is_top_heavy(&self.sizes_above(None), upper_share)
            || self.holds_only_deletes()
        {
            self.wanted.get_or_insert(0);
        }
        self.wanted.take_if(|_| self.tables.depth() == 0);
        if self.awaits_whole() {
            // The set is whole after every step, so a merge can stop at any of them.
            self.claims.retain(|claim| claim.is_running);
        }
        let proposal = self.proposal();
        let is_ready = (proposal.is_some() && !self.awaits_room)
            || self.claims.iter().any(|claim| !claim.is_running);
        self.queued_at = is_ready.then(|| self.queued_at.unwrap_or(now));
        let depth = self.sizes_above(self.blocked()).len();
        let depth = self.windows.map_or(depth, |windows| windows.depth(depth));
        let merges = self.claims.iter().chain(&proposal);
        Counted {
            records: self.tables.totals().records,
            floors: self.tables.expiry.floor_count(),
            room: self.tables.tables().map(|table| Room::file(table.size)).sum(),
            debt: merges.map(|claim| claim.merge.bytes_left(&self.tables)).sum(),
            queued: self.queued_at.map(|queued_at| (Self::rank(queued_at, depth), depth)),
        }
    }

    /// Begins the merge that could begin now, if there is one and room for it.
    fn begin(&mut self, book: Book<'_>, now: Duration) -> Result<(), (NoRoom, Duration)> {
        let Some(claim) = self.proposal() else { return Ok(()) };
        match book(&claim.merge, &self.tables, claim.whole.is_some() || claim.merge.is_sweep) {
            Ok(booking) => {
                self.expired = None;
                self.claims.push(Claim { _booking: Some(booking), ..claim });
            }
            Err(NoRoom::Yet) => return Err((NoRoom::Yet, now)),
            Err(why) => return Err((why, self.block(*claim.merge.runs.end(), false, now))),
        }
        Ok(())
    }

    /// Leaves `run` and the older ones alone for longer than the last time, and says until when.
    fn block(&mut self, run: Seq, is_damaged: bool, now: Duration) -> Duration {
        let mut backoff = self.failure.map(|failure| failure.backoff).unwrap_or_default();
        let due = now + backoff.next(is_damaged);
        self.failure = Some(Failure { run, retry_at: Some(due), is_damaged, backoff });
        due
    }

    /// Takes the merge with the oldest runs of those that are between steps.
    fn step(&mut self) -> Option<Merge> {
        let claim = self.claims.iter_mut().rfind(|claim| !claim.is_running)?;
        (claim.is_running, self.queued_at) = (true, None);
        Some(claim.merge.clone())
    }

    fn claim(&mut self, merge: &Merge) -> usize {
        let at = self.claims.iter().position(|claim| claim.merge.runs == merge.runs);
        at.expect("a running merge keeps its claim")
    }
}

impl Merges {
    pub fn new(budget: Budget) -> Self {
        let (shards, queue, roomless, failed, depths) = Default::default();
        Self {
            budget,
            shards,
            queue,
            roomless,
            failed,
            depths,
            records: 0,
            floors: 0,
            room: Room::NONE,
            debt: 0,
        }
    }

    /// Notes a shard's new tables.
    pub fn set_tables(&mut self, shard: ShardId, tables: TableSet, flushed: Seq, now: Duration) {
        let mean = self.floors / self.shards.len().max(1);
        let most_floors =
            if self.floors > self.budget.floors() { mean } else { self.budget.floors() };
        self.change(shard, now, |state| {
            // Only a merge of all its runs ends a floor that hides nothing.
            if tables.expiry.floor_count() > most_floors.max(state.counted.floors) {
                state.wanted.get_or_insert(flushed);
            }
            if (1..flushed).contains(&state.flushed) {
                state.flush_bytes =
                    tables.runs().first().filter(|run| run.seq == flushed).map_or(0, Run::bytes);
            }
            state.windows = Windows::of(&tables, state.flush_bytes);
            (state.tables, state.flushed) = (tables, flushed);
        });
    }

    /// Asks for all of a shard's runs to be merged, by a merge that began with its tables flushed
    /// up to at least `flushed`.
    pub fn request(&mut self, shard: ShardId, flushed: Seq, now: Duration) {
        self.change(shard, now, |state| state.wanted = state.wanted.max(Some(flushed)));
    }

    /// Asks for a sweep of these runs. If another merge has any of them, nothing is done.
    pub fn request_sweep(&mut self, shard: ShardId, runs: RangeInclusive<Seq>, now: Duration) {
        self.change(shard, now, |state| {
            state.expired = Some(runs).filter(|it| !state.is_claimed(it))
        });
    }

    /// Whether a shard's runs are sealed as windows.
    pub fn has_windows(&self, shard: ShardId) -> bool {
        self.shards.get(&shard).is_some_and(|state| state.windows.is_some())
    }

    /// Whether a merge that took all of a shard's runs is under way.
    pub fn is_merging_whole(&self, shard: ShardId) -> bool {
        self.shards
            .get(&shard)
            .is_some_and(|it| it.claims.iter().any(|claim| claim.whole.is_some()))
    }

    pub fn table_bytes(&self, shard: ShardId) -> u64 {
        self.shards.get(&shard).map_or(0, |state| state.tables.bytes())
    }

    pub fn largest_entry(&self, shard: ShardId) -> u64 {
        let tables = self.shards.get(&shard).into_iter().flat_map(|state| state.tables.tables());
        tables.map(|table| table.largest.into()).max().unwrap_or(0)
    }

    /// The `seq` up to which a shard's tables hold everything.
    pub fn flushed(&self, shard: ShardId) -> Seq {
        self.shards.get(&shard).map_or(0, |state| state.flushed)
    }

    /// Whether what [`request`](Self::request) asked for with this `seq` is still to be done.
    pub fn owes(&self, shard: ShardId, flushed: Seq) -> bool {
        self.shards.get(&shard).is_some_and(|state| state.wanted >= Some(flushed))
    }

    /// Whether any merge waits for a worker or for room.
    pub fn has_waiting(&self) -> bool {
        !self.queue.is_empty() || !self.roomless.is_empty()
    }

    /// Takes the merge that should take the next step, or else names a shard whose merge has
    /// failed for lack of room.
    pub fn next(&mut self, book: Book<'_>, now: Duration) -> Option<(ShardId, Option<Merge>)> {
        let mut has_room = true;
        loop {
            let first = self.roomless.front().copied().filter(|_| has_room);
            let shard = first.or_else(|| Some(self.queue.first()?.1))?;
            let (begun, had_waited, merge) = self.change(shard, now, |state| {
                let begun =
                    state.begin(if has_room { book } else { &|_, _, _| Err(NoRoom::Yet) }, now);
                let waits = matches!(begun, Err((NoRoom::Yet, _)))
                    || (state.awaits_room && first.is_none());
                let had_waited = std::mem::replace(&mut state.awaits_room, waits);
                let has_failed = matches!(begun, Err((NoRoom::AtAll, _)));
                (begun, had_waited, if has_failed { None } else { state.step() })
            });
            match begun {
                Err((NoRoom::Yet, _)) => {
                    has_room = false;
                    self.roomless.extend((!had_waited).then_some(shard));
                }
                _ if first.is_some() => drop(self.roomless.pop_front()),
                _ => {}
            }
            if let Err((NoRoom::AtAll, due)) = begun {
                self.failed.insert((due, shard));
                return Some((shard, None));
            }
            if merge.is_some() {
                return Some((shard, merge));
            }
        }
    }

    /// See [`Merge::entry_memory`].
    pub fn entry_memory(&self, shard: ShardId, merge: &Merge) -> u64 {
        merge.entry_memory(&self.shards[&shard].tables)
    }

    /// A step has ended, and left the merge as `merge`.
    pub fn stepped(&mut self, shard: ShardId, merge: Merge, now: Duration) {
        self.change(shard, now, |state| {
            let at = state.claim(&merge);
            let whole = state.claims[at].whole;
            if merge.is_done() {
                state.wanted.take_if(|wanted| whole >= Some(*wanted));
                state.failure.take_if(|failure| *merge.runs.start() <= failure.run);
                state.claims.remove(at);
            } else {
                (state.claims[at].merge, state.claims[at].is_running) = (merge, false);
            }
        });
    }

    /// A step has failed: on the table with id `damaged`, or for some other reason.
    pub fn fail(&mut self, shard: ShardId, merge: &Merge, damaged: Option<u64>, now: Duration) {
        let due = self.change(shard, now, |state| {
            let at = state.claim(merge);
            state.claims.remove(at);
            let is_damaged = |run: &&Run| run.tables.iter().any(|table| Some(table.id) == damaged);
            let run = state
                .tables
                .runs()
                .iter()
                .find(is_damaged)
                .map_or(*merge.runs.end(), |run| run.seq);
            state.block(run, damaged.is_some(), now)
        });
        self.failed.insert((due, shard));
    }

    /// Lets failed merges start again, once they have waited long enough.
    pub fn retry(&mut self, now: Duration) {
        while self.next_retry().is_some_and(|due| due <= now) {
            let (_, shard) = self.failed.pop_first().expect("one is due");
            self.change(shard, now, |state| {
                state
                    .failure
                    .as_mut()
                    .and_then(|failure| failure.retry_at.take_if(|due| *due <= now));
            });
        }
    }

    /// Lets a shard's failed merge start again at once.
    pub fn forgive(&mut self, shard: ShardId, now: Duration) {
        self.change(shard, now, |state| state.failure = None);
    }

    /// Forgives every failed merge that met no damage.
    pub fn forgive_undamaged(&mut self, now: Duration) {
        for (due, shard) in std::mem::take(&mut self.failed) {
            match self.shards[&shard].failure {
                Some(Failure { is_damaged: true, .. }) => drop(self.failed.insert((due, shard))),
                _ => self.forgive(shard, now),
            }
        }
    }

    pub fn next_retry(&self) -> Option<Duration> {
        self.failed.first().map(|&(due, _)| due)
    }

    /// How long the head of the queue has waited, if there is one.
    pub fn lateness(&self, now: Duration) -> Option<Duration> {
        Some(now.saturating_sub(self.shards[&self.queue.first()?.1].queued_at?))
    }

    /// The most runs in any shard that is waiting for a merge.
    pub fn deepest(&self) -> usize {
        self.depths.last().map_or(0, |&(depth, _)| depth)
    }

    /// Changes one shard, and keeps the queue and the sums in step.
    fn change<T>(
        &mut self,
        shard: ShardId,
        now: Duration,
        change: impl FnOnce(&mut Shard) -> T,
    ) -> T {
        let state = self.shards.entry(shard).or_default();
        let result = change(state);
        let oldest = state.tables.runs().last().map_or(0, |run| run.seq);
        let new =
            state.count(policy::stagger(self.budget.upper_share(self.records), shard, oldest), now);
        let old = std::mem::replace(&mut state.counted, new);
        self.records = self.records - old.records + new.records;
        self.floors = self.floors - old.floors + new.floors;
        self.room = self.room - old.room + new.room;
        self.debt = self.debt - old.debt + new.debt;
        if let Some((rank, depth)) = old.queued {
            self.queue.remove(&(rank, shard));
            self.depths.remove(&(depth, shard));
        }
        if let Some((rank, depth)) = new.queued {
            self.queue.insert((rank, shard));
            self.depths.insert((depth, shard));
        }
        result
    }
}
