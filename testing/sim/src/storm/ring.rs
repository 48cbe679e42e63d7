//! Reads as a node makes them: many at once, each suspended while commits, flushes and merges go on.

use std::time::Duration;

use shardroot_store::ring::{Kit, Ring};
use shardroot_store::{Commit, Read, Reads, Result, Seq};

use super::Storm;

/// Some reads, what the store had shown before them, and how they ended.
type Ended = (Vec<Read>, Seq, Result<Option<Reads>>);

impl Storm {
    pub(super) fn read_on_ring(&mut self) {
        let store = self.rig.store().clone();
        let mut ring = Ring::<Ended>::new(Kit::new(store.env().disk.queue(true), 8));
        if self.rng.bool() {
            self.compact();
        }
        let mut left = self.rng.u8(1..20);
        while left > 0 || ring.waiting() > 0 {
            if left > 0 && ring.has_room() {
                left -= 1;
                let reads = Vec::from_iter((0..self.rng.u8(1..4)).map(|_| self.rig.load.read()));
                let (store, shown) = (store.clone(), self.rig.ledger().shown());
                let read = move || (reads.clone(), shown, store.read_on_ring(&reads));
                ring.start(read)
                    .into_iter()
                    .for_each(|it| self.judge(it, ["reads", "other reads"]));
                continue;
            }
            match self.rng.u8(..12) {
                _ if !self.rig.is_up() => {}
                0..3 => self.submit(),
                3..6 => self.rig.world.run_for(Duration::from_millis(self.rng.u64(..20))),
                6 if self.compact() => self.note("compactions under reads"),
                _ => {}
            }
            let mut done = Vec::new();
            ring.turn(Duration::ZERO, &mut done);
            let kinds = ["resumed reads", "resumed reads that gave up"];
            done.into_iter().for_each(|it| self.judge(it, kinds));
        }
    }

    /// It returns the last root with an empty commit, and the ledger must hear of that.
    fn compact(&mut self) -> bool {
        self.may_give_up_root = true;
        self.rig.commit(Commit::new()).is_some_and(|outcome| outcome.is_ok())
            && self.tolerate(self.rig.store().compact(None)).is_some()
    }

    fn judge(&mut self, (reads, shown, found): Ended, [answered, gave_up]: [&'static str; 2]) {
        match self.tolerate(found).flatten() {
            Some(found) => {
                self.note(answered);
                self.rig.ledger().saw_since(shown, reads, found);
            }
            None => self.note(gave_up),
        }
    }
}
