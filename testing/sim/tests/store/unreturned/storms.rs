//! Seeded runs in which most commits have no caller, beside crashes, purges and observers.

use std::collections::BTreeSet;

use fastrand::Rng;
use shardroot_sim::{CARRY_LIMITS, Fault, Survival, tiny_options};
use shardroot_store::observer::{Cursor, Observer, Snapshot};
use shardroot_store::{Commit, Error, Options, Seq, audit};

use super::SECOND;
use crate::node::Node;

const SHARDS: u64 = 3;

/// Commit `seq` puts that number in one shard, so any root's contents are known.
fn check(snapshot: &Snapshot) {
    let head = snapshot.head().seq;
    for seq in (1..=head).rev().take(SHARDS as usize) {
        let found = snapshot.get((seq % SHARDS) as u32, b"key").unwrap().unwrap();
        assert_eq!(found.value, seq.to_le_bytes().repeat(100));
    }
}

struct Storm {
    node: Node,
    rng: Rng,
    /// The `seq`s of the roots that callers have had.
    returned: BTreeSet<Seq>,
    /// Reads of the roots below this may be refused.
    given_up: Seq,
    has_limits: bool,
    observer: Observer,
    seen: Seq,
    held: Option<Snapshot>,
}

impl Storm {
    fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let has_limits = rng.bool();
        let node = Node::new(Options {
            memory: (4 << 10) << rng.u8(..6),
            history: has_limits.then(|| rng.u64(..400_000)),
            history_age: has_limits.then(|| SECOND * rng.u32(1..30)),
            idle_checkpoint: SECOND * 2 / rng.u32(1..20),
            ..tiny_options(SHARDS as u32, CARRY_LIMITS[rng.usize(..3)])
        });
        let (observer, given_up) = (node.observer(), if has_limits { Seq::MAX } else { 0 });
        Self {
            node,
            rng,
            returned: [0].into(),
            given_up,
            has_limits,
            observer,
            seen: 0,
            held: None,
        }
    }

    fn commit(&self) {
        let Node { store, world, .. } = &self.node;
        let seq = store.head().seq + 1;
        let value = seq.to_le_bytes().repeat(100);
        store.forward(Commit::new().put((seq % SHARDS) as u32, "key", value), drop);
        assert!(world.run_until(10 * SECOND, || store.head().seq == seq));
    }

    fn act(&mut self) {
        let (Node { store, world, .. }, rng) = (&self.node, &mut self.rng);
        let head = store.head().seq;
        match rng.u8(..24) {
            0..12 => self.commit(),
            12 | 13 => {
                let seq = head.saturating_sub(rng.u64(..4));
                self.returned.insert(seq);
                store.delivery().returned(seq);
                if seq == head && !self.has_limits && rng.bool() {
                    // A crash could still hide that, until the next record says it.
                    world.run_for(SECOND / 5);
                    self.given_up = self.given_up.min(head);
                    self.commit();
                }
            }
            14 => {
                self.given_up = Seq::MAX;
                if rng.bool() { store.compact(None) } else { store.purge(None) }.unwrap();
            }
            15 | 16 => self.restart(),
            _ => world.run_for(SECOND * rng.u32(..400) / 100),
        }
    }

    fn restart(&mut self) {
        if self.rng.u8(..3) == 0 {
            self.node.store.close().unwrap();
        }
        // It dies inside background work, if there is any.
        let odds = self.rng.u64(1..30);
        self.node.process.set_hook(move |call| {
            if call.kind.changes_disk() && call.number % odds == 0 {
                Fault::Kill
            } else {
                Fault::None
            }
        });
        self.node.world.run_for(SECOND * self.rng.u32(..4));
        self.node.process.kill();
        if self.rng.bool() {
            self.node.machine.power_loss(Survival::Nothing);
            (self.held, self.observer, self.seen) = (None, self.node.observer(), 0);
        }
        self.observe();
        self.node.reopen();
    }

    fn observe(&mut self) {
        let seq = self.observer.poll().unwrap().head.seq;
        assert!(seq >= std::mem::replace(&mut self.seen, seq), "an observer went backward");
        for observer in [self.observer.clone(), self.node.observer()] {
            let status = observer.poll().unwrap();
            assert!(self.returned.contains(&status.head.seq), "nobody has had {status:?}");
            match observer.snapshot() {
                Ok(snapshot) if self.rng.u8(..10) == 0 => {
                    self.held.replace(snapshot).iter().for_each(check);
                }
                Ok(snapshot) => check(&snapshot),
                Err(error) => {
                    assert!(error.to_string().contains("no longer kept"), "{error}");
                    assert!(status.stale.is_some() && status.head.seq < self.given_up, "{error}");
                }
            }
            let from = Cursor::at(observer.info(), self.rng.u64(..=status.head.seq));
            match observer.feed(from, &[]).and_then(|mut feed| feed.next(usize::MAX)) {
                Err(Error::TooOld { .. }) => {}
                changes => assert_eq!(changes.unwrap().len() as u64, status.head.seq - from.seq),
            }
        }
    }
}

#[test]
fn observers_show_only_returned_roots_and_read_them_rightly_or_not_at_all() {
    let first = std::env::var("FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    for seed in first..first + 200 {
        println!("seed {seed}");
        let mut storm = Storm::new(seed);
        for _ in 0..100 {
            storm.act();
            if storm.rng.bool() {
                storm.observe();
            }
        }
        let in_force = storm.observer.files_in_force().unwrap();
        assert_eq!(audit::verify(&in_force, drop).unwrap().damage, []);
        storm.node.store.commit(Commit::new()).unwrap();
        let last = storm.observer.snapshot().unwrap();
        assert_eq!((last.head(), last.status().stale), (storm.node.store.head(), None));
        check(&last);
    }
}
