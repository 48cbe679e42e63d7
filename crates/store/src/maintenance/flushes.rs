//! Decides whose log to flush next, without looking at every shard.
//!
//! The log to go is the one with the highest size times age. Size alone would flush a hot shard
//! all the time while cold logs filled the budget; age alone would write tiny tables. Logs of about
//! the same size queue by age, so only the head of each queue needs a look.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use super::policy::Budget;
use crate::governor::Backoff;
use crate::{Error, Map, ShardId};

/// A byte that a commit adds lowers the limit of all logs by up to this many. So while the cache
/// takes memory back, flushes cost up to this many times what they usually do.
const TIGHTENING: u64 = 2;

#[derive(Default)]
pub(super) struct Flushes {
    logs: Map<ShardId, Log>,
    /// Resting logs, by the logarithm of their weight, and then by age.
    resting: BTreeMap<u32, BTreeSet<(u64, ShardId)>>,
    /// Logs to flush whatever the budget says.
    urgent: BTreeSet<ShardId>,
    /// Logs whose last flush failed, by when to try again.
    failed: BTreeSet<(Duration, ShardId)>,
    /// Bytes that all logs have ever grown by. Age is measured in these.
    clock: u64,
    /// The last [`limit`](Self::limit), with `clock` and the commits' growth as they were then.
    last_limit: Option<[u64; 3]>,
    /// The weight of all logs.
    total: u64,
    /// The part of it that is chosen for a flush.
    leaving: u64,
    /// The part of it that cannot be flushed until its shard is repaired.
    pub damaged: u64,
    /// The shards whose last flush met damage, also while it is tried again.
    unflushable: BTreeSet<ShardId>,
    /// The weight of the logs whose last flush the disk failed, though it had room.
    pub failing: u64,
    /// How many logs are chosen.
    pub chosen: usize,
}

#[derive(Default)]
struct Log {
    weight: u64,
    since: u64,
    stage: Stage,
    backoff: Backoff,
    /// It counts as `failing`, also while it is tried again.
    is_failing: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Resting,
    Chosen,
    Failed {
        due: Duration,
        is_damaged: bool,
    },
}

impl Flushes {
    /// The weight that flushing can free, now or once the disk works.
    pub fn backlog(&self) -> u64 {
        self.total - self.damaged
    }

    /// What all logs may weigh, within `range`, now that commits have added `growth` bytes in all.
    ///
    /// A small commit must not flush much for the memory that reads have taken. So the limit rises
    /// with the logs' weight, and falls only in step with the commits.
    pub fn limit(&mut self, range: Range<u64>, growth: u64) -> u64 {
        let [limit, clock, grown] = self.last_limit.unwrap_or([range.end, 0, 0]);
        let limit = (limit + self.clock - clock).saturating_sub(TIGHTENING * (growth - grown));
        let limit = limit.clamp(range.start, range.end);
        self.last_limit = Some([limit, self.clock, growth]);
        limit
    }

    /// The shards that must take no more commits, because nothing can free their logs. They may
    /// have a little, so that a replica which is soon repaired refuses nothing.
    pub fn overfull(&self, budget: Budget) -> BTreeSet<ShardId> {
        let logs = self.unflushable.iter().filter_map(|shard| self.logs.get(shard));
        let is_over = logs.map(|log| log.weight).sum::<u64>() > budget.damaged_logs();
        if is_over { self.unflushable.clone() } else { BTreeSet::new() }
    }

    /// Notes what a shard's log weighs now, and gives how much it has grown. One that weighs more
    /// than `most` is flushed soon.
    pub fn weigh(&mut self, shard: ShardId, weight: u64, most: u64) -> u64 {
        let grown = weight.saturating_sub(self.weight(shard));
        self.clock += grown;
        self.change(shard, |log| log.weight = weight);
        if weight > most && self.logs[&shard].stage == Stage::Resting {
            self.urgent.insert(shard);
        }
        grown
    }

    pub fn is_chosen(&self, shard: ShardId) -> bool {
        self.stage(shard) == Stage::Chosen
    }

    pub fn weight(&self, shard: ShardId) -> u64 {
        self.logs.get(&shard).map_or(0, |log| log.weight)
    }

    /// Has the shard's log flushed soon, by a flush that starts after this call.
    pub fn request(&mut self, shard: ShardId) {
        if let Stage::Failed { due, .. } = self.stage(shard) {
            self.failed.remove(&(due, shard));
            self.change(shard, |log| log.stage = Stage::Resting);
        }
        self.urgent.insert(shard);
    }

    /// Chooses a log if one is urgent, or if those not yet chosen weigh more than `limit`.
    pub fn choose(&mut self, limit: u64, now: Duration) -> Option<ShardId> {
        while let Some(&(_, shard)) = self.failed.first().filter(|(due, _)| *due <= now) {
            self.request(shard);
        }
        let is_resting = |shard: &&ShardId| self.stage(**shard) == Stage::Resting;
        // After a crash thousands are urgent, and the largest must not wait for the next crash.
        let largest = self.resting.values().rev().flatten().next().map(|(_, shard)| shard);
        let largest = largest.filter(|shard| self.urgent.contains(shard));
        let shard =
            largest.or_else(|| self.urgent.iter().find(is_resting)).copied().or_else(|| {
                let heads = self.resting.values().filter_map(|queue| queue.first());
                let ripest = heads.max_by_key(|(since, shard)| {
                    u128::from(self.logs[shard].weight) * u128::from(self.clock - since + 1)
                });
                ripest.filter(|_| self.backlog() - self.leaving > limit).map(|&(_, shard)| shard)
            })?;
        self.urgent.remove(&shard);
        self.change(shard, |log| log.stage = Stage::Chosen);
        self.chosen += 1;
        Some(shard)
    }

    /// A chosen log was flushed, or had nothing to flush. What is left weighs `weight`.
    pub fn finish(&mut self, shard: ShardId, weight: u64) {
        let since = self.clock;
        self.change(shard, |log| *log = Log { weight, since, ..Log::default() });
        self.unflushable.remove(&shard);
        self.chosen -= 1;
    }

    /// A chosen log could not be flushed.
    pub fn fail(&mut self, shard: ShardId, error: &Error, now: Duration) {
        let (mut due, is_damaged) = (now, matches!(error, Error::Damaged { .. }));
        self.change(shard, |log| {
            log.is_failing = error.is_disk_failure();
            due += log.backoff.next(is_damaged);
            log.stage = Stage::Failed { due, is_damaged };
        });
        self.failed.insert((due, shard));
        self.unflushable.extend(is_damaged.then_some(shard));
        self.chosen -= 1;
    }

    /// Lets every failed flush start again at once, as if for the first time, unless it met damage.
    pub fn forgive_undamaged(&mut self) {
        let failed = self.failed.iter().map(|&(_, shard)| shard);
        for shard in Vec::from_iter(failed.filter(|shard| !self.unflushable.contains(shard))) {
            self.request(shard);
            self.change(shard, |log| log.backoff = Backoff::default());
        }
    }

    /// When the next failed flush is to be tried again.
    pub fn next_retry(&self) -> Option<Duration> {
        self.failed.first().map(|&(due, _)| due)
    }

    fn stage(&self, shard: ShardId) -> Stage {
        self.logs.get(&shard).map(|log| log.stage).unwrap_or_default()
    }

    /// Changes one log, and keeps the queues and sums in step.
    fn change(&mut self, shard: ShardId, change: impl FnOnce(&mut Log)) {
        let mut log =
            self.logs.remove(&shard).unwrap_or(Log { since: self.clock, ..Log::default() });
        let place = |log: &Log| {
            let class = log.weight.checked_ilog2().filter(|_| log.stage == Stage::Resting)?;
            Some((class, (log.since, shard)))
        };
        let old = place(&log);
        self.sums(&log).for_each(|sum| *sum -= log.weight);
        change(&mut log);
        self.sums(&log).for_each(|sum| *sum += log.weight);
        if place(&log) != old {
            if let Some((class, entry)) = old {
                self.resting.entry(class).or_default().remove(&entry);
            }
            if let Some((class, entry)) = place(&log) {
                self.resting.entry(class).or_default().insert(entry);
            }
        }
        if log.weight > 0 || log.stage != Stage::Resting {
            self.logs.insert(shard, log);
        }
    }

    /// The sums that count `log`.
    fn sums(&mut self, log: &Log) -> impl Iterator<Item = &mut u64> {
        let part = match log.stage {
            Stage::Chosen => Some(&mut self.leaving),
            Stage::Failed { is_damaged: true, .. } => Some(&mut self.damaged),
            Stage::Resting | Stage::Failed { is_damaged: false, .. } => None,
        };
        part.into_iter().chain(log.is_failing.then_some(&mut self.failing)).chain([&mut self.total])
    }
}
