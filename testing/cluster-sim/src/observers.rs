//! An observer on each node's directory, in a process of its own.

use shardroot_store::observer::{Observed, Observer, ObserverOptions, Stale};
use shardroot_store::{Error, Reads, Seq};

use crate::{Cluster, SHARDS, ms};

pub(crate) struct Watcher {
    observer: Observer,
    shown: Seq,
}

impl Cluster {
    /// Polls every directory's observer now and then, from now on.
    pub fn watch(&mut self) {
        let node = self.rng.usize(..self.nodes.len());
        self.observe(node);
        self.agenda.after(ms(self.rng.u64(..40)), Self::watch);
    }

    /// Polls the observer of `node`, checks what it shows, and says whether it is fresh.
    pub fn observe(&mut self, node: usize) -> bool {
        let Some(mut watcher) = self.nodes[node].watcher.take().or_else(|| self.open_watcher(node))
        else {
            return false;
        };
        let mut load = shardroot_sim::Workload::new(self.rng.u64(..), SHARDS);
        let reads = if self.rng.u8(..4) == 0 { vec![load.read(), load.read()] } else { Vec::new() };
        let found = match reads.is_empty() {
            true => watcher.observer.poll().map(|status| Observed { value: Vec::new(), status }),
            false => watcher.observer.read(&reads),
        };
        let Observed { value: answers, status } = match found {
            Ok(found) => found,
            Err(Error::Unavailable(_)) => return false,
            Err(Error::NoStore(_)) if self.nodes[node].lost => return false,
            Err(Error::Damaged { .. }) if self.nodes[node].is_wrecked => return false,
            Err(Error::Damaged { shard: Some(shard), .. })
                if self.nodes[node].damage == Some(shard) =>
            {
                return false;
            }
            Err(error) => panic!("the observer of node {node} failed: {error}"),
        };
        assert!(
            status.head.seq >= watcher.shown,
            "the observer of node {node} went back to {status:?}"
        );
        let readable = status.stale != Some(Stale::Unreadable) || self.nodes[node].is_damaged();
        assert!(readable, "the observer of node {node} cannot read an undamaged directory");
        watcher.shown = status.head.seq;
        self.history.observed(node, status, self.world.now());
        self.history.read(0, reads, Reads { head: status.head, answers });
        self.count(if status.stale.is_none() { "fresh polls" } else { "stale polls" });
        // One that has outlived its directory is kept for a while, to see that it stands still.
        if status.stale != Some(Stale::Replaced) || self.rng.u8(..4) > 0 {
            self.nodes[node].watcher = Some(watcher);
        }
        status.stale.is_none()
    }

    fn open_watcher(&mut self, node: usize) -> Option<Watcher> {
        let env = self.nodes[node].machine.process().read_only_env();
        match Observer::open_in(env, ObserverOptions { memory: 1 << 20 }) {
            Ok(observer) => Some(Watcher { observer, shown: 0 }),
            Err(Error::NoStore(_) | Error::Unavailable(_)) => None,
            Err(Error::Damaged { .. }) if self.nodes[node].is_damaged() => None,
            Err(error) => panic!("the directory of node {node} cannot be observed: {error}"),
        }
    }
}
