//! Reads what parked commits need, away from the order stage.
//!
//! Each key's answer goes to the [`KeyCache`](super::key_cache::KeyCache), so it is looked up once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use shardroot_tree::retention::RULES_SHARD;

use super::Sequencer;
use super::key_cache::{Awaited, Known};
use super::reads::TreeReader;
use super::turns::{LONGEST, Turns};
use crate::env::Pool;
use crate::pipeline::Pipeline;
use crate::pipeline::resolve::{Need, Request, Stop, Stored};
use crate::pipeline::sweeps::{PAGE, Scout};
use crate::shared::Shared;
use crate::tree::{Reach, Tree};
use crate::{Seq, ShardId, Use, limits};

/// The errands that share a thread, and whose requests reach the disk together.
const TOGETHER: usize = 32;

/// Those that have yet to begin, in such shares.
pub(crate) type Errands = Turns<Vec<Errand>>;

/// Those that wait for their turn at a long range, while one has it.
pub(crate) type LongErrands = Option<VecDeque<Errand>>;

/// The reads that one commit waits for.
pub(crate) struct Errand {
    keys: Vec<(ShardId, Vec<u8>, Awaited)>,
    /// The prefixes of its appends, each with the `seq` that it would have had.
    prefixes: Vec<(ShardId, Vec<u8>, Seq)>,
    scout: Option<Scout>,
    reads_expiry: bool,
    pub is_done: Arc<AtomicBool>,
}

impl Sequencer {
    /// What `request` would read that is not known here, if anything.
    /// It `is_next` unless it waits behind another commit.
    pub(super) fn errand_for(
        &mut self,
        pipeline: &Pipeline,
        request: &mut Request,
        is_next: bool,
    ) -> Option<Errand> {
        let (mut keys, mut prefixes) = (Vec::new(), Vec::new());
        let (counters, sweeps) = (request.counters_read(), request.sweeps());
        sweeps.iter().for_each(|it| self.show(pipeline, it.scan.shard));
        let scout =
            Scout::new(sweeps, self.draft.seq(), is_next, Arc::downgrade(&self.keys.history));
        request.planned = scout.as_ref().map(|it| it.planned.clone());
        let counters = counters.iter().map(|(shard, key)| (*shard, &key[..], Need::Version));
        for (shard, key, need) in request.keys_read().chain(counters) {
            if self.keys.get(shard, key, need).is_none() {
                self.show(pipeline, shard);
                keys.push((shard, key.to_vec(), self.keys.expect(shard, key)));
            }
        }
        let marks = pipeline.shared.clock.now().map(|_| request.marks_read());
        for (shard, chain) in marks.into_iter().flatten() {
            for key in chain {
                match self.keys.get(shard, &key, Need::Version) {
                    Some(Known::Absent) => break,
                    Some(_) => {}
                    None => {
                        self.show(pipeline, shard);
                        keys.push((shard, key.to_vec(), self.keys.expect(shard, &key)));
                    }
                }
            }
        }
        for (shard, prefix) in request.appends() {
            if !self.level[shard as usize] {
                self.show(pipeline, shard);
                prefixes.push((shard, prefix.to_vec(), self.draft.seq() + 1));
            }
        }
        let reads_expiry = request.ops.has_rules || request.ops.has_loads;
        let has_work = !keys.is_empty() || !prefixes.is_empty() || scout.is_some() || reads_expiry;
        has_work.then(|| Errand { keys, prefixes, scout, reads_expiry, is_done: Arc::default() })
    }
}

impl Errand {
    fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.keys.iter().map(|it| it.0).chain(self.prefixes.iter().map(|it| it.0))
    }

    /// The order stage meets any error again, and answers with it.
    /// Says whether that was all within the reach of `trees`.
    fn run(&self, trees: &mut TreeReader<'_>) -> bool {
        let keys = self.read_keys(trees);
        let rules = if self.reads_expiry { trees.get(RULES_SHARD, &[]).map(drop) } else { Ok(()) };
        ![keys, rules].iter().any(|it| matches!(it, Err(Stop::Cold)))
    }

    /// Does all of it on a ring, or says that it cannot.
    fn try_on_ring(&self, shared: &Shared) -> bool {
        !self.reads_expiry
            && self.scout.is_none()
            && self.read_keys(&mut TreeReader::new(shared, Reach::Ring)).is_ok()
    }

    fn read_keys(&self, trees: &mut TreeReader<'_>) -> Result<(), Stop> {
        for (shard, key, awaited) in self.keys.iter().filter(|it| it.2.get().is_none()) {
            let found = trees.get(*shard, key)?;
            let _ = awaited.set(Known::of(found.as_ref().map(Stored::from)));
        }
        // These answers are not kept, since the next put may change them. Their blocks are.
        for (shard, prefix, seq) in &self.prefixes {
            trees.last_number(*shard, prefix, *seq)?;
        }
        Ok(())
    }

    /// Says whether that took no more than `most` bytes.
    fn scout(&self, shared: &Shared, most: usize) -> bool {
        let trees = TreeReader::new(shared, Reach::Disk);
        self.scout.as_ref().is_none_or(|scout| scout.run(|it| trees.scan(it), most))
    }
}

impl Pipeline {
    /// Runs `errands` side by side. Each commit may go on as soon as its own is done.
    pub(super) fn warm(self: &Arc<Self>, errands: Vec<Errand>) {
        let mut rest = errands.into_iter().peekable();
        while rest.peek().is_some() {
            let share = rest.by_ref().take(TOGETHER).collect();
            self.errands.lock().push(share, self.shared.now());
            self.deal_errands();
        }
    }

    /// Starts the shares whose turn has come.
    fn deal_errands(self: &Arc<Self>) {
        let mut turns = self.errands.lock();
        let (started, wants_timer) = (turns.start(self.shared.now()), turns.wants_timer());
        drop(turns);
        for (turn, share) in started {
            let pipeline = self.clone();
            self.shared.env.spawn(Pool::Wait, move || {
                pipeline.run_together(share);
                let now = pipeline.shared.now();
                if pipeline.errands.lock().end(turn, now) {
                    pipeline.shared.governor.note_catching_up(now);
                }
                pipeline.deal_errands();
            });
        }
        if wants_timer {
            let pipeline = Arc::downgrade(self);
            self.shared.env.spawn_after(LONGEST / 2, Pool::Commit, move || {
                if let Some(pipeline) = pipeline.upgrade() {
                    pipeline.errands.lock().note_timer();
                    pipeline.deal_errands();
                }
            });
        }
    }

    fn run_together(self: &Arc<Self>, errands: Vec<Errand>) {
        let mut left = self.run_on_ring(errands);
        // After a restart nearly all of them need their shards' logs.
        let shards = Vec::from_iter(left.iter().flat_map(Errand::shards));
        let trees = shards.iter().map(|&shard| self.shared.tree(shard));
        if Tree::load_together(&self.shared.forest, trees) {
            left = self.run_on_ring(left);
        }
        left.into_iter().for_each(|errand| self.run_alone(errand));
    }

    /// Gives back the errands that a ring cannot do.
    fn run_on_ring(self: &Arc<Self>, errands: Vec<Errand>) -> Vec<Errand> {
        let reads = errands.into_iter().map(|errand| {
            let shared = self.shared.clone();
            move || (errand.try_on_ring(&shared), errand)
        });
        let mut left = Vec::new();
        self.shared.files.run_on_ring(reads, |(is_done, errand)| match is_done {
            true => self.end_errand(&errand),
            false => left.push(errand),
        });
        left
    }

    /// For one that may take long, as when a shard's log must first be loaded.
    fn run_alone(self: &Arc<Self>, errand: Errand) {
        let pipeline = self.clone();
        self.shared.env.spawn(Pool::Wait, move || {
            let is_light = errand.run(&mut TreeReader::new(&pipeline.shared, Reach::Light));
            match is_light && errand.scout.is_none() {
                true => pipeline.end_errand(&errand),
                false => pipeline.run_with_room(errand),
            }
        });
    }

    /// For one that may meet large values. It holds one page of those at a time.
    fn run_with_room(self: &Arc<Self>, errand: Errand) {
        let (pipeline, bytes) = (self.clone(), (PAGE.1 + limits::VALUE_BYTES) as u64);
        self.shared.governor.memory.charge_then(Use::Work, bytes, move |room| {
            pipeline.clone().shared.env.spawn(Pool::Wait, move || {
                errand.run(&mut TreeReader::new(&pipeline.shared, Reach::Disk));
                let is_done = errand.scout(&pipeline.shared, PAGE.1);
                drop(room);
                match is_done {
                    true => pipeline.end_errand(&errand),
                    false => pipeline.scout_in_turn(errand),
                }
            });
        });
    }

    /// Long ranges are read one after another, so that they take one thread however many wait.
    fn scout_in_turn(self: &Arc<Self>, errand: Errand) {
        let mut next = {
            let mut waiting = self.long_errands.lock();
            if let Some(waiting) = &mut *waiting {
                return waiting.push_back(errand);
            }
            *waiting = Some(VecDeque::new());
            Some(errand)
        };
        while let Some(errand) = next {
            if !self.shared.is_closing() {
                errand.scout(&self.shared, usize::MAX);
            }
            self.end_errand(&errand);
            let mut waiting = self.long_errands.lock();
            next = waiting.as_mut().and_then(VecDeque::pop_front);
            waiting.take_if(|_| next.is_none());
        }
    }

    fn end_errand(self: &Arc<Self>, errand: &Errand) {
        errand.is_done.store(true, Ordering::SeqCst);
        let mut state = self.state.lock();
        state.warmed = true;
        self.wake(state);
    }
}
