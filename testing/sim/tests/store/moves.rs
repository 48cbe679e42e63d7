//! Keys that move between stores keep their versions, and only one store serves them.

use std::collections::BTreeMap;

use fastrand::Rng;
use rayon::prelude::*;
use shardroot_sim::{Survival, Workload};
use shardroot_store::observer::{Change, Cursor, Observer};
use shardroot_store::{
    Bytes, Cause, Commit, CommitError, Error, Expect, Identity, Op, Options, Outcome, Scan, Seq,
    ShardId, Store, audit, limits,
};

use crate::node::{MINUTE, Node};
use crate::{Context, roomy_options};

pub fn node() -> Node {
    Node::new(Options { memory: 256 << 10, history: Some(1 << 30), ..roomy_options(3, 150) })
}

pub fn lose_power(node: &mut Node) {
    node.machine.power_loss(Survival::Random);
    node.reopen();
    node.store.commit(Commit::new()).unwrap();
}

pub fn assert_moved(outcome: Outcome) {
    assert!(matches!(outcome, Err(CommitError::Refused(Cause::Moved, _))), "{outcome:?}");
}

/// Names one store's copy of a range. Every copy has the same two shards.
#[derive(Clone, Copy)]
struct Prefix(u8);

impl Prefix {
    const SHARDS: [ShardId; 2] = [1, 2];

    fn all(self, shard: ShardId) -> Scan {
        Scan::prefix(shard, format!("{}/", self.0))
    }

    /// `op` in this copy, whose keys lose their first `strip` bytes and whose shard gains `shift`.
    fn adopt(self, mut op: Op, strip: usize, shift: u32) -> Option<Op> {
        let Scan { start: prefix, end: last, .. } = self.all(0);
        let own = |key: &Bytes| Bytes::from([&prefix, &key[strip..]].concat());
        if let Op::DeleteRange { end, .. } = &mut op {
            // Another copy's last end is outside its prefix.
            *end =
                end.as_ref().filter(|end| strip == 0 || end[strip - 1] == b'/').map(own).or(last);
        }
        let (Op::Put { shard, key, .. }
        | Op::Delete { shard, key }
        | Op::Add { shard, key, .. }
        | Op::Append { shard, prefix: key, .. }
        | Op::DeleteRange { shard, start: key, .. }
        | Op::Expire { shard, pattern: key, .. }) = &mut op
        else {
            return None;
        };
        (*shard, *key) = (*shard + shift, own(key));
        Some(op)
    }

    fn contents(self, store: &Store) -> BTreeMap<(ShardId, Bytes), (Bytes, Seq)> {
        let of_shard = |shard| {
            let entries = store.scan(self.all(shard)).unwrap().entries.into_iter();
            entries.map(move |it| {
                assert_eq!(store.get(shard, &it.key).unwrap().unwrap().version, it.version);
                ((shard, it.key.slice(2..)), (it.value, it.version))
            })
        };
        Self::SHARDS.into_iter().flat_map(of_shard).collect()
    }

    fn write(self, store: &Store, load: &mut Workload, commits: usize) {
        for _ in 0..commits {
            let ops = load.commit(store.head().seq).ops.into_iter();
            let ops = ops.filter_map(|op| self.adopt(op, 0, 1)).collect();
            let outcome = store.commit(Commit { ops, ..Commit::new() });
            assert!(matches!(outcome, Ok(_) | Err(CommitError::Conflict(_))), "{outcome:?}");
        }
    }
}

/// Copies by pages while the source is written. Each commit replays the feed up to its page's root.
fn move_under_load(
    (source, from): (&Store, Prefix),
    (target, to): (&mut Node, Prefix),
    load: &mut Workload,
    rng: &mut Rng,
) {
    let observer = Observer::of_saved(source, Default::default()).unwrap();
    let mut feed = observer.feed(Cursor::after(source.head().seq), &Prefix::SHARDS).unwrap();
    let mut scans = Vec::from(Prefix::SHARDS.map(|shard| from.all(shard).limit(4)));
    let mut rounds_left = 10;
    while rounds_left > 0 {
        from.write(source, load, rng.usize(..6));
        let mut commit = Commit::new();
        for change in feed.next(usize::MAX).unwrap() {
            let ops = change.ops.iter().filter_map(|op| to.adopt(op.clone(), 2, 0)).collect();
            commit = commit.replay(&Change { ops, ..change });
        }
        assert_eq!(feed.cursor().seq, source.head().seq);
        if let Some(scan) = scans.pop() {
            let page = source.scan(scan.clone()).unwrap();
            for item in page.entries {
                let key = [&to.all(0).start, &item.key[2..]].concat();
                commit = commit.put_at(scan.shard, key, item.value, item.version);
            }
            scans.extend(page.cursor.map(|cursor| scan.resume(cursor)));
        }
        target.store.commit(commit).unwrap();
        match rng.u8(..16) {
            0 | 1 => drop(target.store.compact(Some(rng.u32(1..3))).unwrap()),
            2 => lose_power(target),
            _ => {}
        }
        let copied = to.contents(&target.store);
        if scans.is_empty() {
            assert!(copied == from.contents(source), "the copies differ");
            rounds_left -= 1;
        }
    }
}

#[test]
fn a_range_goes_back_and_forth_under_load_with_every_key_and_version() {
    (0..24).into_par_iter().for_each(|seed| {
        let _context = Context(format!("seed {seed}"));
        let (mut rng, mut load) = (Rng::with_seed(seed), Workload::new(seed, 2));
        let (mut source, mut target) = (node(), node());
        for (from, to) in (1..5).map(|number| (Prefix(number), Prefix(number + 1))) {
            from.write(&source.store, &mut load, 60);
            // At times the target is the one that is ahead.
            Prefix(0).write(&target.store, &mut load, rng.usize(..2) * 150);
            move_under_load((&source.store, from), (&mut target, to), &mut load, &mut rng);
            for Scan { shard, start, end, .. } in Prefix::SHARDS.map(|shard| from.all(shard)) {
                source
                    .store
                    .commit(Commit::new().delete_range(shard, start, end.unwrap()))
                    .unwrap();
            }
            std::mem::swap(&mut source, &mut target);
        }
        let report = audit::verify(&source.observer().snapshot().unwrap(), |_| ()).unwrap();
        assert!(report.damage.is_empty(), "{report:?}");
    });
}

#[test]
fn feeds_dates_ages_and_receipts_pass_over_a_skip() {
    const FAR: Seq = 1 << 36;
    let mut node = node();
    let skip = Commit::new().id("mover", 1).put_at(1, "k", "v", FAR);
    node.store.commit(Commit::new().put(0, "k", "v")).unwrap();
    node.world.run_for(10 * MINUTE);
    let between = node.store.env().clock.wall_micros();
    node.world.run_for(MINUTE);
    let receipt = node.store.commit(skip.clone()).unwrap();
    assert_eq!(receipt.seq, FAR + 1);
    lose_power(&mut node);
    assert_eq!(node.store.commit(skip), Ok(receipt));
    node.store.commit(Commit::new().append(1, "m/", "next")).unwrap();
    assert!(node.store.get(1, format!("m/{:020}", FAR + 2)).unwrap().is_some());

    let observer = node.observer();
    for (after, seqs) in [(0, 3), (1, 2), (2, 2), (FAR, 2), (FAR + 1, 1)] {
        let changes = observer.feed(Cursor::after(after), &[]).unwrap().next(usize::MAX).unwrap();
        let found = Vec::from_iter(changes.iter().map(|change| change.seq));
        assert_eq!(found, [1, FAR + 1, FAR + 2][3 - seqs..], "after {after}");
    }
    assert_eq!(observer.seq_at(between).unwrap(), 1);
    node.world.run_for(2 * MINUTE);
    assert!(node.store.seq_older_than(3 * MINUTE) <= 1);
    assert_eq!(node.store.seq_older_than(MINUTE), FAR + 2);
}

#[test]
fn a_commit_that_fails_skips_nothing_and_misleads_no_append() {
    let node = node();
    let numbered = |number: Seq| format!("m/{number:020}");
    node.store.commit(Commit::new().put(1, numbered(50), "").put(2, "text", "x")).unwrap();
    let failing = Commit::new().put_at(0, "k", "", 100).append(1, "m/", "").add(2, "text", 1);
    assert!(matches!(node.store.commit(failing), Err(CommitError::Conflict(_))));
    for version in [0, limits::VERSION + 1] {
        let outcome = node.store.commit(Commit::new().put_at(0, "k", "", version));
        assert!(matches!(outcome, Err(CommitError::Invalid(_))));
    }
    assert_eq!(node.store.commit(Commit::new().append(1, "m/", "")).unwrap().seq, 2);
    assert!(node.store.get(1, numbered(51)).unwrap().is_some());
}

#[test]
fn a_wrong_tenure_is_moved_after_a_receipt_and_before_a_conflict_and_uses_up_no_number() {
    let mut node = node();
    let renew = |store: &Store| store.commit(Commit::new().put(0, "deed", "")).unwrap().seq;
    let add = |number, tenure| Commit::new().id("api", number).add(1, "n", 1).under("deed", tenure);
    let first = renew(&node.store);
    let receipt = node.store.commit(add(1, first)).unwrap();
    let reader = node.store.clone().under("deed", first);
    assert!(reader.get(1, "n").unwrap().is_some());

    let second = renew(&node.store);
    assert!(matches!(reader.get(1, "n"), Err(Error::Moved(_))));
    assert_eq!(node.store.commit(add(1, first)), Ok(receipt));
    let (_, calls) = node.process.trace(|| {
        assert_moved(node.store.commit(add(2, first)));
        let conflicting = Commit::new().id("api", 3).when(1, "n", Expect::Absent);
        assert_moved(node.store.commit(conflicting.under("deed", first)));
    });
    assert!(!calls.iter().any(|call| call.kind.changes_disk()), "{calls:?}");
    let moved = node.store.commit(add(2, second)).unwrap();
    drop(reader);
    lose_power(&mut node);
    assert_eq!(node.store.commit(add(2, first)), Ok(moved));
    assert_moved(node.store.commit(add(3, first)));
    assert_eq!(node.store.clone().under("deed", second).get(1, "n").unwrap().unwrap().value, "2");
}

#[test]
fn a_commit_that_a_later_one_has_passed_is_moved_only_under_the_tenures_that_it_had_tried() {
    let node = node();
    let store = &node.store;
    let renew = || store.commit(Commit::new().put(0, "deed", "")).unwrap().seq;
    for (name, born) in [("bare", None), ("born", Some(store.fence()))] {
        let send = |number, tenure| {
            let id = Some(Identity { born, ..Identity::new(name, number) });
            store.commit(Commit { id, ..Commit::new().add(1, "n", 1).under("deed", tenure) })
        };
        let is_passed =
            |tenure| matches!(send(1, tenure), Err(CommitError::Refused(Cause::Superseded, _)));
        let [first, second, third] = [(); 3].map(|()| renew());
        // The network has delayed the first attempt.
        assert_moved(send(1, second));
        assert_moved(send(1, first));
        send(2, third).unwrap();
        assert!(is_passed(third), "{name}: sent away under a tenure that holds");
        renew();
        assert!(is_passed(third), "{name}: sent on, to run behind the later commit");
        // These may have been saved where the range had gone.
        assert_moved(send(1, first));
        assert_moved(send(1, second));
    }
}
