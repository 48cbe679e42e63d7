//! Flushes, merges and the return of space, in a whole store on a simulated disk.

mod checkpoints;
mod floors;
mod forms;
mod restart;
mod windows;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use shardroot_sim::{CallKind, Fault, Machine, Model, Process, Rng, Survival, Workload, World};
use shardroot_store::env::Pool;
use shardroot_store::format::{Dir, Name};
use shardroot_store::{
    Cause, Commit, CommitError, DEEDS_SHARD, Error, Info, Op, Options, Scan, ShardId, Store,
};

const SHARDS: u32 = 8;

/// Time enough for an idle store to finish all that it has to do.
const SETTLE: Duration = Duration::from_secs(10);

struct Node {
    store: Store,
    model: Model,
    options: Options,
    process: Process,
    machine: Machine,
    rng: Rng,
    world: World,
}

fn key(number: u64) -> String {
    format!("message/{number:08}")
}

impl Node {
    fn new(seed: u64, memory: u64) -> Self {
        Self::made_as(None, seed, memory)
    }

    fn made_as(identity: Option<Info>, seed: u64, memory: u64) -> Self {
        let options = Options {
            identity,
            shards: Some(SHARDS),
            memory,
            history: Some(0),
            carry_limit: 1 << 20,
            segment_bytes: 64 << 10,
            checkpoint_bytes: 256 << 10,
            descriptors: Some(64),
            ..Options::creating()
        };
        let world = World::new(seed);
        let machine = world.machine();
        let process = machine.process();
        let store = Store::open_in(process.env(), options.clone()).unwrap();
        Self {
            store,
            model: Model::new(SHARDS),
            options,
            process,
            machine,
            rng: world.rng(),
            world,
        }
    }

    fn reopen(&mut self) {
        self.process = self.machine.process();
        self.store = Store::open_in(self.process.env(), self.options.clone()).unwrap();
    }

    fn commit(&mut self, commit: Commit) {
        self.store.commit(commit.clone()).unwrap();
        self.model.apply(&commit);
    }

    /// Puts 200 bytes that do not compress under each of `keys`, ten to a commit.
    fn fill(&mut self, shard: ShardId, keys: impl IntoIterator<Item = u64>) {
        for numbers in Vec::from_iter(keys).chunks(10) {
            let commit = numbers.iter().fold(Commit::new(), |commit, &number| {
                commit.put(shard, key(number), Vec::from_iter((0..200).map(|_| self.rng.u8(..))))
            });
            self.commit(commit);
        }
    }

    fn check(&self) {
        assert_eq!(self.store.head(), self.model.head());
        for shard in 0..SHARDS {
            assert_eq!(
                self.store.scan(Scan::all(shard)).unwrap(),
                self.model.scan(&Scan::all(shard))
            );
        }
    }

    fn files(&self, dirs: &[Dir]) -> Vec<Name> {
        let mut names = self.machine.disk().names();
        names.retain(|name| !matches!(name, Name::Mark { .. }));
        names.into_iter().filter(|name| dirs.contains(&name.dir())).collect()
    }

    /// Bytes of tables and shard logs on the disk.
    fn space(&self) -> u64 {
        let files = self.files(&[Dir::Tables, Dir::Logs]);
        files.iter().map(|name| self.machine.disk().read(name.path()).unwrap().len() as u64).sum()
    }

    fn holds(&self, dirs: &[Dir], text: &str) -> bool {
        self.files(dirs).iter().any(|name| {
            let bytes = self.machine.disk().read(name.path()).unwrap();
            bytes.windows(text.len()).any(|window| window == text.as_bytes())
        })
    }

    fn assert_idle(&self) {
        let ((), calls) = self.process.trace(|| self.world.run_for(Duration::from_secs(120)));
        assert_eq!(calls.iter().find(|call| call.kind.changes_disk()), None);
        let stats = self.store.storage_stats();
        assert_eq!((stats.debt_bytes, stats.tables), (0, self.files(&[Dir::Tables]).len() as u64));
    }

    /// Makes every write to a table meet `fault`, and counts them.
    fn fail_table_writes(&self, fault: Fault) -> Arc<AtomicU64> {
        let tries = Arc::new(AtomicU64::new(0));
        let counter = tries.clone();
        self.process.set_hook(move |call| {
            if call.kind != CallKind::Write || !matches!(call.name(), Some(Name::Table { .. })) {
                return Fault::None;
            }
            counter.fetch_add(1, Relaxed);
            fault
        });
        tries
    }
}

#[test]
fn answers_and_roots_match_the_model_through_flushes_merges_and_power_cuts() {
    let (mut flushes, mut merges) = (0, 0);
    for seed in 0..24 {
        let mut node = Node::new(seed, [1 << 10, 4 << 10, 32 << 10][seed as usize % 3]);
        let mut load = Workload::new(seed, SHARDS);
        for step in 1..=600 {
            let commit = load.commit(node.model.head().seq);
            node.model.apply(&commit);
            let outcome = node.store.commit(commit.clone());
            let read = load.read();
            let reads = node.store.read(std::slice::from_ref(&read)).unwrap();
            assert_eq!(reads.head, node.model.head(), "seed {seed}: {commit:?} gave {outcome:?}");
            assert_eq!(reads.answers, [node.model.answer(&read)], "seed {seed}");
            match step % 200 {
                0 => {
                    let stats = node.store.storage_stats();
                    (flushes, merges) = (flushes + stats.flushes, merges + stats.merges);
                    node.machine.power_loss(Survival::Random);
                    node.options.carry_limit = [0, 200, 1 << 20][node.rng.usize(..3)];
                    node.reopen();
                }
                70 => node.world.run_for(Duration::from_secs(3)),
                140 => drop(node.store.compact(Some(seed as u32 % SHARDS)).unwrap()),
                _ => {}
            }
        }
        node.commit(Commit::new());
        node.store.compact(None).unwrap();
        node.check();
        node.world.run_for(SETTLE);
        node.assert_idle();
    }
    assert!(flushes > 2000 && merges > 500, "{flushes} flushes, {merges} merges");
}

#[test]
fn space_comes_back_on_a_shard_that_goes_quiet() {
    let expire = |node: &mut Node| {
        let before_seq = Some(node.model.head().seq * 9 / 10);
        node.commit(Commit::new().op(Op::DeleteRange {
            shard: 1,
            start: "".into(),
            end: None,
            before_seq,
        }));
    };
    let deletes: [fn(&mut Node); 4] = [
        |node| node.commit(Commit::new().delete_range(1, key(0), key(1800))),
        |node| node.commit((0..1800).fold(Commit::new(), |commit, at| commit.delete(1, key(at)))),
        |node| node.commit((0..1900).fold(Commit::new(), |commit, at| commit.put(1, key(at), ""))),
        expire,
    ];
    for (seed, delete) in deletes.into_iter().enumerate() {
        for memory in [64 << 10, 64 << 20] {
            let mut node = Node::new(seed as u64, memory);
            node.fill(1, (0..2000).map(|at| at * 7 % 2000));
            node.world.run_for(SETTLE);
            let full = node.space();
            delete(&mut node);
            node.world.run_for(SETTLE);
            assert!(node.space() < full / 6, "{} of {full}, delete {seed}", node.space());
            node.check();
            node.assert_idle();
        }
    }
}

#[test]
fn space_comes_back_while_other_shards_stay_busy() {
    let mut node = Node::new(1, 64 << 10);
    node.fill(1, 0..2000);
    node.commit(Commit::new().delete_range(1, key(0), key(2000)));
    for _ in 0..500 {
        node.commit(Commit::new().add(2, "counter", 1));
        node.world.run_for(Duration::from_millis(200));
    }
    assert!(node.space() < 20_000, "{}", node.space());
}

#[test]
fn space_comes_back_from_a_log_that_a_light_load_will_never_fill() {
    // A log that has just grown is given a second half minute.
    for (rest, wait) in [(SETTLE, 30), (Duration::ZERO, 60)] {
        for busy in [1, 2] {
            let mut node = Node::new(1, 64 << 20);
            node.fill(1, 0..2000);
            node.world.run_for(rest);
            node.commit(Commit::new().delete_range(1, key(0), key(1800)));
            let (full, mut flushed_at) = (node.space(), None);
            for second in 0..100 {
                for _ in 0..2 {
                    node.commit(Commit::new().add(busy, "counter", 1));
                    node.world.run_for(Duration::from_millis(500));
                }
                let is_flushed = node.store.storage_stats().flushes > 0;
                flushed_at = flushed_at.or(is_flushed.then_some(second));
            }
            assert!(flushed_at.is_some_and(|at| u64::abs_diff(at, wait) < 5), "{flushed_at:?}");
            assert!(node.space() < full / 5, "{} of {full}", node.space());
            node.check();
        }
    }
}

#[test]
fn a_delete_just_before_a_restart_still_frees_its_space() {
    let mut node = Node::new(2, 1 << 20);
    node.fill(1, 0..2000);
    node.commit(Commit::new().delete_range(1, key(0), key(2000)));
    node.store.close().unwrap();
    assert!(node.space() > 400_000);
    node.reopen();
    node.world.run_for(Duration::from_secs(30) + SETTLE);
    assert_eq!(node.space(), 0);
}

#[test]
fn a_store_that_is_used_after_a_restart_comes_to_rest_as_soon_as_any() {
    let mut node = Node::new(2, 1 << 20);
    node.fill(1, 0..2000);
    node.commit(Commit::new().delete_range(1, key(0), key(2000)));
    node.store.close().unwrap();
    node.reopen();
    node.commit(Commit::new().put(2, "key", "value"));
    node.world.run_for(SETTLE);
    assert!(node.space() < 1000, "{}", node.space());
    node.assert_idle();
}

#[test]
fn after_a_crash_only_the_last_commits_shards_wait_for_another() {
    let mut node = Node::new(1, 32 << 10);
    node.fill(0, 0..1000);
    node.world.run_for(SETTLE);
    let full = node.space();
    let (start, end) = (key(100).into(), None);
    node.commit(Commit::new().op(Op::DeleteRange { shard: 0, start, end, before_seq: None }));
    node.commit(Commit::new().put(1, "last", "unreturned, for all that the log can tell"));
    node.process.kill();
    node.reopen();
    // The review after a restart waits half a minute.
    node.world.run_for(Duration::from_secs(30) + SETTLE);
    assert!(node.space() < full / 4, "{} of {full}", node.space());
    node.check();
}

#[test]
fn a_store_with_nothing_to_reclaim_writes_nothing_after_a_restart() {
    // In the last two, the review's reads take the logs past what a busy store may keep.
    for seed in [3, 2763, 2773] {
        let mut node = Node::new(seed, 32 << 10);
        (0..SHARDS).for_each(|shard| node.fill(shard, (0..500).map(|at| at * 7 % 500)));
        node.world.run_for(SETTLE);
        node.store.close().unwrap();
        node.reopen();
        node.assert_idle();
    }
}

#[test]
fn compact_removes_a_deleted_value_and_names_what_still_has_it() {
    for seed in 0..2 {
        let mut node = Node::new(seed, 32 << 10);
        let secret = "zq8#Lw0!vT";
        node.commit(Commit::new().put(1, "secret", secret));
        node.fill(1, 0..1000);
        node.commit(Commit::new().delete(1, "secret"));
        node.world.run_for(SETTLE);
        assert!(node.holds(&[Dir::Tables], secret));
        node.fill(1, 1000..1300);

        let compacted = node.store.compact(Some(1)).unwrap();
        assert!(!node.holds(&Dir::ALL, secret));
        assert_eq!((compacted.shards, compacted.bytes_after), (1, node.space()));
        node.check();

        let written = node.store.storage_stats().merged_bytes;
        node.store.compact(None).unwrap();
        assert_eq!(node.store.storage_stats().merged_bytes, written);
        assert!(matches!(node.store.compact(Some(SHARDS)), Err(Error::Invalid(_))));

        node.store.close().unwrap();
        node.options.history = Some(1 << 30);
        node.reopen();
        node.commit(Commit::new().put(1, "secret", secret).delete(1, "secret"));
        node.fill(1, 0..300);
        let held_by = node.store.compact(None).unwrap().held_by;
        assert!(node.holds(&Dir::ALL, secret));
        assert!(held_by[0].starts_with("history: "), "{held_by:?}");
    }
}

#[test]
fn a_failed_flush_loses_nothing_leaves_no_file_and_does_not_spin() {
    for fault in [Fault::Fail, Fault::Full, Fault::Torn(100)] {
        let mut node = Node::new(5, 256 << 10);
        let tries = node.fail_table_writes(fault);
        node.fill(1, 2400..3000);
        node.world.run_for(Duration::from_secs(120));
        assert!((5..20).contains(&tries.load(Relaxed)), "{tries:?} tries");
        assert!(matches!(node.store.compact(None), Err(Error::Io { .. })));
        assert_eq!(node.files(&[Dir::Tables]), []);
        node.check();

        node.process.clear_hook();
        node.world.run_for(Duration::from_secs(30) + SETTLE);
        assert_eq!(node.files(&[Dir::Logs]), []);
        node.check();
        node.assert_idle();
    }
}

#[test]
fn changes_are_refused_before_logs_that_cannot_be_flushed_outgrow_the_budget() {
    // In one log, and in many of which each is under an eighth of the budget.
    for shards in [1, SHARDS] {
        let memory = 256 << 10;
        let mut node = Node::new(5, memory);
        node.fail_table_writes(Fault::Fail);
        let refusal = (0..1000).find_map(|number| {
            let put = Commit::new().put(number % shards, key(number.into()), vec![7; 1000]);
            node.store.commit(put.clone()).map(|_| node.model.apply(&put)).err()
        });
        let refusal = refusal.expect("a megabyte is four times the budget");
        assert!(
            matches!(&refusal, CommitError::Refused(Cause::Overloaded, why) if why.contains("flush"))
        );
        assert!((memory / 4 * 3..memory).contains(&node.store.storage_stats().log_memory));

        node.world.run_for(Duration::from_secs(120));
        assert_eq!(node.store.commit(Commit::new().delete(0, key(0))), Err(refusal));
        node.commit(Commit::new());
        node.process.clear_hook();
        node.world.run_for(Duration::from_secs(31));
        node.fill(0, 0..3000);
        node.check();
    }
}

#[test]
fn a_damaged_table_stops_neither_its_shards_newer_runs_nor_other_shards() {
    let mut node = Node::new(6, 32 << 10);
    node.fill(1, (0..300).map(|at| at * 100));
    node.store.compact(None).unwrap();
    node.machine.disk().flip_bit(node.files(&[Dir::Tables])[0].path(), 50, 1);
    for has_met_damage in [false, true] {
        node.fill(1, (0..3000).map(|at| 1 + at * 700 % 30_000));
        node.fill(2, 0..1000);
        let stats = node.store.storage_stats();
        assert!(stats.failures > 0 || !has_met_damage, "{stats:?}");
        assert!(stats.deepest < 20 && stats.pressure < 0.5, "{stats:?}");
        // Whether or not a merge has reached the damaged table by now, the shard's review does.
        node.world.run_for(SETTLE);
    }
    assert!(matches!(node.store.compact(None), Err(Error::Damaged { shard: Some(1), .. })));
    node.store.compact(Some(2)).unwrap();
}

#[test]
fn a_shard_whose_log_is_damaged_is_refused_before_it_outgrows_the_budget() {
    let memory = 256 << 10;
    let mut node = Node::new(8, memory);
    node.fill(1, 0..10);
    node.store.close().unwrap();
    node.machine.disk().flip_bit(node.files(&[Dir::Logs])[0].path(), 50, 1);
    node.reopen();
    let put = |number| node.store.commit(Commit::new().put(1, key(number), vec![7; 1000])).err();
    let refusal = (0..1000).find_map(put).expect("a megabyte is four times the budget");
    assert!(
        matches!(&refusal, CommitError::Refused(Cause::Damaged, why) if why.contains("shard 1"))
    );
    assert!(node.store.storage_stats().log_memory < memory / 2);

    node.world.run_for(SETTLE);
    assert!(put(0).is_some(), "later tries at the flush do not lift the refusal");
    node.fill(2, 0..3000);
}

#[test]
fn a_pool_can_still_drop_its_copy_in_such_a_shard() {
    let info = Info { id: 1, epoch: 1, shards: SHARDS }.pooled();
    let mut node = Node::made_as(Some(info), 8, 256 << 10);
    node.fill(1, 0..10);
    node.store.close().unwrap();
    node.machine.disk().flip_bit(node.files(&[Dir::Logs])[0].path(), 50, 1);
    node.reopen();
    let step = || Commit::new().put(DEEDS_SHARD, "stage", "");
    let copy = |number| node.store.commit(step().put(1, key(number), vec![7; 1000])).err();
    assert!(matches!((0..1000).find_map(copy), Some(CommitError::Refused(Cause::Damaged, _))));
    node.store.commit(Commit::new().delete_range(1, "a", "z")).unwrap_err();
    node.store.commit(step().delete_range(1, "a", "z")).unwrap();
}

#[test]
fn a_process_that_outgrows_its_allowance_takes_it_out_of_the_cache() {
    static RESIDENT: AtomicU64 = AtomicU64::new(0);
    let memory = 1 << 20;
    let mut node = Node::new(9, memory);
    node.fill(1, 0..10_000);
    node.store.compact(None).unwrap();
    node.store.close().unwrap();
    node.options.resident = Some(|| RESIDENT.load(Relaxed));
    node.reopen();
    let cached_at = |resident| {
        RESIDENT.store(resident, Relaxed);
        node.world.run_for(Duration::from_secs(1));
        node.check();
        node.store.storage_stats().cache_memory
    };
    assert!(cached_at(memory + (50 << 20)) > memory / 8 * 7);
    assert!(cached_at(memory + (128 << 20)) <= memory / 2);
    assert!(cached_at(memory) > memory / 8 * 7, "it comes back if the process shrinks");
}

#[test]
fn slow_flushes_slow_commits_down_and_memory_stays_within_the_budget() {
    let memory = 1 << 20;
    let mut node = Node::new(7, memory);
    node.process.set_cores(1);
    node.process.set_job_delay(Pool::Background, Duration::from_millis(40));
    let mut most = 0;
    for round in 0..1500 {
        node.fill(round % SHARDS, 0..20);
        most = most.max(node.store.storage_stats().log_memory);
    }
    let stats = node.store.storage_stats();
    assert!(stats.held > Duration::ZERO, "{stats:?}");
    assert!(most < memory + memory / 4, "{most}");
    node.world.run_for(SETTLE);
    assert_eq!(node.store.storage_stats().pressure, 0.0);
}

#[test]
fn cold_logs_are_flushed_when_the_budget_has_shrunk() {
    let mut node = Node::new(8, 64 << 20);
    (0..SHARDS).for_each(|shard| node.fill(shard, 0..200));
    node.store.close().unwrap();
    node.options.memory = 64 << 10;
    node.reopen();
    node.fill(0, 0..1);
    node.world.run_for(SETTLE);
    assert!(node.store.storage_stats().log_bytes < 64 << 10);
    node.check();
}

#[test]
fn stats_name_the_largest_and_the_busiest_shards() {
    let mut node = Node::new(9, 64 << 10);
    node.fill(3, 0..1000);
    node.world.run_for(Duration::from_secs(300));
    node.fill(5, 0..200);
    node.world.run_for(SETTLE);
    let stats = node.store.storage_stats();
    assert_eq!(Vec::from_iter(stats.largest.iter().map(|it| it.shard)), [3, 5]);
    assert_eq!(Vec::from_iter(stats.busiest.iter().map(|it| it.shard)), [5]);
    assert_eq!(stats.table_bytes + stats.log_bytes, node.space());
}

#[test]
fn closing_answers_a_compaction_with_an_error() {
    let mut node = Node::new(10, 64 << 10);
    node.fill(1, 0..2000);
    node.process.set_job_delay(Pool::Background, Duration::from_secs(1));
    let store = node.store.clone();
    node.world.after(Duration::from_millis(20), move || drop(store.close_async()));
    assert!(node.store.compact(None).is_err());
    node.store.close().unwrap();
    node.reopen();
    node.check();
}

#[test]
fn a_read_whose_table_is_removed_under_it_starts_again() {
    let mut node = Node::new(11, 32 << 10);
    node.fill(1, 0..500);
    node.store.compact(None).unwrap();
    node.commit(Commit::new().delete_range(1, key(1), key(499)));
    node.store.close().unwrap();
    node.reopen();

    // The read has got to its first block when the store gets the time to compact the table away.
    let (timeline, reads) = (node.world.timeline(), Arc::new(AtomicU64::new(0)));
    let (counter, tables) = (reads.clone(), node.files(&[Dir::Tables]));
    node.process.set_hook(move |call| {
        let is_table = matches!(call.name(), Some(Name::Table { .. }));
        if is_table && call.kind == CallKind::Read && counter.fetch_add(1, Relaxed) == 0 {
            timeline.run_for(Duration::from_secs(30) + SETTLE);
        }
        Fault::None
    });
    assert_eq!(node.store.get(1, key(0)).unwrap(), node.model.get(1, key(0).as_bytes()));
    assert!(node.files(&[Dir::Tables]).iter().all(|name| !tables.contains(name)));
}

/// Any call may hang, and `status` is most wanted then.
#[test]
#[expect(clippy::disallowed_methods, reason = "only a real thread can wait for a lock")]
fn its_figures_can_be_had_during_any_call_to_the_disk() {
    let mut node = Node::new(10, 32 << 10);
    let store = node.store.clone();
    node.process.set_hook(move |call| {
        let (store, (answer, answered)) = (store.clone(), std::sync::mpsc::channel());
        std::thread::spawn(move || answer.send(store.storage_stats().flushes));
        assert!(answered.recv_timeout(Duration::from_secs(60)).is_ok(), "they wait for {call}");
        Fault::None
    });
    node.fill(1, 0..300);
    node.store.compact(None).unwrap();
    node.process.clear_hook();
}
