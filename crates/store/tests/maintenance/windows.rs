//! Conversations that are written once and expire by age, in shards that seal windows of time.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use shardroot_sim::{Fault, Survival};
use shardroot_store::format::{Dir, Name};
use shardroot_store::observer::{Observer, ObserverOptions};
use shardroot_store::{Commit, Op, Read, Scan, Seq};

use crate::{Node, SETTLE};

const MEMORY: u64 = 64 << 10;
const CONVERSATIONS: u64 = 12;
/// Messages in a commit.
const BATCH: u64 = 8;

#[derive(Clone, Copy, Debug)]
enum Expiry {
    Range,
    Pattern,
    EachConversation,
}

const EXPIRIES: [Expiry; 3] = [Expiry::Range, Expiry::Pattern, Expiry::EachConversation];

fn prefix(conversation: u64) -> String {
    format!("c/{conversation}/m/")
}

/// Message `id`, which is in any one of the conversations.
fn message(id: u64) -> String {
    format!("{}{id:07}", prefix((id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % CONVERSATIONS))
}

impl Expiry {
    fn commit(self, before_seq: Seq) -> Commit {
        let range = |prefix: String| {
            let Scan { start, end, .. } = Scan::prefix(0, prefix);
            Op::DeleteRange { shard: 0, start, end, before_seq: Some(before_seq) }
        };
        let ops = match self {
            Expiry::Range => vec![range("c/".into())],
            Expiry::Pattern => vec![Op::Expire { shard: 0, pattern: "c/*/m/".into(), before_seq }],
            Expiry::EachConversation => (0..CONVERSATIONS).map(prefix).map(range).collect(),
        };
        Commit { ops, ..Commit::new() }
    }
}

impl Node {
    /// New messages and a counter. Now and then a late edit or delete, or a key that never expires.
    fn chat(&mut self) {
        let first = self.model.head().seq * BATCH;
        let mut ids = Vec::from_iter(first..first + BATCH);
        ids.extend((self.rng.u8(..3) == 0).then(|| self.rng.u64(..=first)));
        let mut commit = Commit::new().add(0, format!("c/{}/count", first % 5), 1);
        for id in ids {
            commit = commit.put(0, message(id), Vec::from_iter((0..60).map(|_| self.rng.u8(..))));
        }
        let commit = match self.rng.u8(..8) {
            0 => commit.delete(0, message(self.rng.u64(..=first))),
            1 => commit.put(0, format!("c/{}/member/u{first}", first % 7), ""),
            _ => commit,
        };
        self.commit(commit);
    }

    /// Chats without a pause of a second, and keeps only the last `kept` commits.
    fn chat_for(
        &mut self,
        commits: u64,
        kept: u64,
        expiry: Expiry,
        mut each: impl FnMut(&mut Self),
    ) {
        for step in 1..=commits {
            self.chat();
            if step % 25 == 0 {
                self.commit(expiry.commit(self.model.head().seq.saturating_sub(kept)));
            }
            self.world.run_for(Duration::from_millis(300));
            each(self);
        }
    }

    /// A get, and a page of the same conversation that starts or ends there.
    fn check_a_message(&mut self) {
        let key = message(self.rng.u64(..(self.model.head().seq + 2) * BATCH));
        let all = Scan::prefix(0, key[..key.len() - 7].to_owned()).limit(self.rng.usize(1..30));
        let scan = match self.rng.u8(..3) {
            0 => all,
            1 => Scan { start: key.clone().into(), ..all },
            _ => Scan { end: Some(key.clone().into()), ..all },
        };
        let scan = Scan { reverse: self.rng.bool(), ..scan };
        for read in [Read::Get { shard: 0, key: key.into() }, Read::Scan(scan)] {
            let found = self.store.read(std::slice::from_ref(&read)).unwrap();
            assert_eq!(found.answers, [self.model.answer(&read)], "{read:?}");
        }
    }
}

#[test]
fn windows_match_the_model_through_expiry_compaction_and_power_cuts() {
    for seed in 0..6 {
        let mut node = Node::new(seed, MEMORY / 4);
        node.options.largest_table = [600, 1 << 20][seed as usize / 3];
        let mut deepest = 0;
        for life in 0..4 {
            node.chat_for(300, 600, EXPIRIES[seed as usize % 3], Node::check_a_message);
            deepest = deepest.max(node.store.storage_stats().deepest);
            if life == 2 {
                node.store.compact(None).unwrap();
            }
            node.machine.power_loss(Survival::Random);
            node.reopen();
            node.check();
        }
        assert!(deepest > 20, "only windows make a shard this deep: {deepest}, seed {seed}");
        node.chat();
        node.world.run_for(SETTLE);
        node.assert_idle();
    }
}

#[test]
fn each_byte_is_merged_about_once_and_its_space_comes_back() {
    let kept = 1500;
    for expiry in EXPIRIES {
        let mut node = Node::new(1, MEMORY);
        node.chat_for(kept, kept, expiry, |_| {});
        let before = node.store.storage_stats();
        let mut most = 0;
        node.chat_for(2 * kept, kept, expiry, |node| {
            most = most.max(node.store.storage_stats().table_bytes);
        });
        let after = node.store.storage_stats();
        let merged = (after.merged_bytes - before.merged_bytes) as f64
            / (after.flushed_bytes - before.flushed_bytes) as f64;
        let space = most as f64 / before.table_bytes as f64;
        assert!(merged < 1.3 && space < 1.35, "{expiry:?}: merged {merged}, space {space}");
        node.check();
    }
}

#[test]
fn one_large_run_gives_way_to_windows() {
    let (mut node, kept) = (Node::new(2, MEMORY), 1000);
    node.chat_for(kept, kept, Expiry::Pattern, |_| {});
    node.store.compact(None).unwrap();
    node.chat_for(kept + kept / 4, kept, Expiry::Pattern, |_| {});
    let before = node.store.storage_stats();
    node.chat_for(kept, kept, Expiry::Pattern, |_| {});
    let after = node.store.storage_stats();
    let flushed = after.flushed_bytes - before.flushed_bytes;
    assert!(after.merged_bytes - before.merged_bytes < flushed * 13 / 10, "{before:?} {after:?}");
}

#[test]
fn a_get_reads_one_window_and_a_shard_whose_ids_do_not_rise_has_none() {
    let mut node = Node::new(3, MEMORY);
    node.chat_for(1500, 1500, Expiry::Range, |_| {});
    let mut blocks_for_each = || {
        let before = node.store.storage_stats().block_reads;
        (0..500).for_each(|_| drop(node.store.get(0, message(node.rng.u64(..1500 * BATCH)))));
        (node.store.storage_stats().block_reads - before) as f64 / 500.0
    };
    let (_, blocks) = (blocks_for_each(), blocks_for_each());
    assert!(blocks < 2.0, "{blocks}");

    let mut node = Node::new(3, MEMORY);
    for round in 0..150 {
        node.fill(0, (0..30).map(|at| (round * 30 + at) * 7919 % 100_003));
        node.world.run_for(Duration::from_millis(300));
        assert!(node.store.storage_stats().deepest <= 18);
    }
}

#[test]
fn a_fault_at_any_step_of_a_seal_a_sweep_or_their_checkpoint_loses_nothing() {
    let mut scene = Node::new(4, MEMORY / 4);
    scene.chat_for(200, 1000, Expiry::Pattern, |_| {});
    scene.commit(Expiry::Pattern.commit(60));
    (0..6).for_each(|_| scene.chat());
    scene.store.close().unwrap();
    let (disk, before) = (scene.machine.disk(), scene.space());
    // With less memory the log is flushed at once. With smaller tables a merge has several steps.
    (scene.options.memory, scene.options.largest_table) = (MEMORY / 16, 2000);

    for fault in [Fault::Kill, Fault::Fail, Fault::FailAfter, Fault::Full] {
        for nth in 0.. {
            scene.machine = scene.world.machine_with(disk.copy());
            scene.reopen();
            let calls = Arc::new(AtomicUsize::new(0));
            let counter = calls.clone();
            scene.process.set_hook(move |call| {
                let dir = call.name().map(Name::dir);
                let counts =
                    call.kind.changes_disk() && matches!(dir, Some(Dir::Tables | Dir::Manifests));
                if counts && counter.fetch_add(1, Relaxed) == nth { fault } else { Fault::None }
            });
            scene.world.run_for(Duration::from_secs(70));
            if calls.load(Relaxed) <= nth {
                assert!(
                    nth > 20 && scene.space() < before * 9 / 10,
                    "{nth} calls, {} of {before}",
                    scene.space()
                );
                break;
            }
            scene.machine.power_loss(Survival::Random);
            scene.reopen();
            scene.check();
            scene.store.close().unwrap();
        }
    }
}

#[test]
fn a_checkpoint_writes_only_the_lists_of_tables_that_changed_and_an_observer_follows() {
    let mut node = Node::new(5, 1 << 20);
    node.options.largest_table = 512;
    node.store.close().unwrap();
    node.reopen();
    (0..4).for_each(|shard| node.fill(shard, 0..400));
    node.store.compact(None).unwrap();
    let observer =
        Observer::open_in(node.process.read_only_env(), ObserverOptions::default()).unwrap();
    let mut sizes = Vec::new();
    for round in 0..60 {
        (0..4).for_each(|shard| node.fill(shard, [round]));
        if round % 10 == 9 {
            node.commit(Commit::new().delete_range(3, crate::key(0), crate::key(round * 10)));
            node.store.compact(Some(3)).unwrap();
        }
        node.store.checkpoint().unwrap();
        let pages =
            node.files(&[Dir::Manifests]).into_iter().filter(|it| matches!(it, Name::Pages(_)));
        let pages = Vec::from_iter(pages);
        assert!(pages.len() <= 25, "{pages:?}");
        sizes.extend(node.machine.disk().size(pages.iter().max().unwrap().path()));
        let snapshot = observer.snapshot().unwrap();
        assert_eq!(snapshot.scan(Scan::all(3)).unwrap(), node.model.scan(&Scan::all(3)));
    }
    sizes.sort();
    assert!(sizes[sizes.len() / 2] < sizes[sizes.len() - 1] / 20, "{sizes:?}");
    node.machine.power_loss(Survival::Random);
    node.reopen();
    node.check();
}
