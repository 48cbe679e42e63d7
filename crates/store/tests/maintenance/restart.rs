//! What a reopened store does about its logs, and when.

use shardroot_store::{Commit, Read, Scan, ShardId};

use crate::{Node, SETTLE, SHARDS, key};

impl Node {
    fn is_quick(&self, read: Read) -> bool {
        self.store.read_cached(&[read]).unwrap().is_some()
    }

    fn is_loaded(&self, shard: ShardId) -> bool {
        self.is_quick(Read::Get { shard, key: key(3).into() })
    }
}

#[test]
fn the_first_commit_after_a_restart_has_long_logs_loaded_and_gets_need_no_order() {
    let mut node = Node::new(1, 64 << 20);
    node.fill(0, 0..6000);
    node.fill(1, 0..10);
    node.world.run_for(SETTLE);
    node.store.close().unwrap();
    node.reopen();
    node.world.run_for(SETTLE / 100);
    assert!(!node.is_loaded(0));
    node.commit(Commit::new().put(2, "key", "value"));
    node.world.run_for(SETTLE / 100);
    assert!(node.is_loaded(0) && !node.is_loaded(1));
    assert!(!node.is_quick(Read::Scan(Scan::all(0).limit(1))));
    node.check();
}

#[test]
fn an_open_after_a_crash_flushes_the_logs_that_do_not_fit() {
    let mut node = Node::new(1, 64 << 20);
    (0..SHARDS).for_each(|shard| node.fill(shard, 0..300));
    node.process.kill();
    node.options.memory = 32 << 10;
    node.reopen();
    assert!(node.store.storage_stats().log_bytes <= node.options.memory);
    node.check();
    assert!(node.store.storage_stats().log_memory <= node.options.memory);
    node.world.run_for(SETTLE / 10);
    assert!(node.store.storage_stats().tables >= SHARDS.into());
    node.check();
}
