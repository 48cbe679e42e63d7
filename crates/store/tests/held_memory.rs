//! What reads and refusals leave in memory.

use std::sync::{Arc, mpsc};

use shardroot_store::env::Env;
use shardroot_store::observer::{Cursor, Feed, Observer, ObserverOptions};
use shardroot_store::{
    Bytes, Commit, Expect, Identity, Op, Options, Outcome, Read, Recipient, Scan, Store,
};
use tempfile::TempDir;

fn open() -> (TempDir, Store) {
    let dir = tempfile::tempdir().unwrap();
    let options = Options { shards: Some(4), carry_limit: 0, ..Options::creating() };
    let store = Store::open(dir.path(), options).unwrap();
    (dir, store)
}

#[test]
fn a_block_that_is_small_only_while_it_is_compressed_is_no_light_read() {
    let (dir, store) = open();
    let put = |commit: Commit, key| commit.put(0, key, vec![7; 400 << 10]);
    store.commit(["k1", "k3"].into_iter().fold(Commit::new(), put)).unwrap();
    store.compact(None).unwrap();
    store.close().unwrap();
    let store = Store::open(dir.path(), Options::default()).unwrap();
    // The answer is tiny, but only such a block can give it.
    let between = Scan { start: "k1+".into(), end: Some("k2".into()), ..Scan::all(0) };
    assert!(store.read_light(&[Read::Scan(between)]).unwrap().is_none());
    assert_eq!(store.scan(Scan::all(0)).unwrap().entries.len(), 2);
}

#[test]
fn a_conflict_quotes_only_the_start_of_a_long_key() {
    let (_dir, store) = open();
    let commit = Commit::new().when(1, vec![0xfe; 4096], Expect::Present).put(1, "k", "v");
    assert!(store.commit(commit).unwrap_err().to_string().len() < 1000);
}

#[test]
fn idle_feeds_keep_no_batch() {
    let (dir, store) = open();
    for _ in 0..2 {
        store.commit(Commit::new().put(0, "key", vec![7; 2 << 20])).unwrap();
    }
    // Observers hear of a root only after its caller has it.
    store.close().unwrap();
    let env = Env::os(dir.path());
    let observer = Observer::open_in(env, ObserverOptions { memory: 1 << 20 }).unwrap();
    let mut feeds = [(); 3].map(|()| observer.feed(Cursor::after(0), &[]).unwrap());
    let value_of = |feed: &mut Feed| -> Bytes {
        let Op::Put { value, .. } = feed.next(0).unwrap().remove(0).ops.remove(0) else { panic!() };
        value
    };
    let first = feeds.each_mut().map(value_of);
    assert!(first.iter().all(|value| value.as_ptr() == first[0].as_ptr()), "they share one copy");
    value_of(&mut feeds[0]);
    let value = first.into_iter().next().unwrap();
    assert!(value.is_unique(), "a feed still has the first batch");
}

#[test]
fn a_commit_lets_go_of_its_values_before_it_is_queued() {
    /// Tells whether anything else has the value when its commit is answered.
    struct Witness(Bytes, mpsc::Sender<bool>);

    impl Recipient for Witness {
        fn take(&self, _: u64, _: Outcome) {
            self.1.send(self.0.is_unique()).unwrap();
        }

        fn flush(&self) {}
    }

    // A closed store answers at the door of its queue.
    let (_dir, store) = open();
    store.close().unwrap();
    let (tell, told) = mpsc::channel();
    let witnessed = || {
        let value = Bytes::from(vec![7; 1 << 20]);
        // Off the network, the name and the values are slices of one message.
        let id = Some(Identity::new(value.slice(..8), 1));
        (Commit { id, ..Commit::new() }.put(0, "k", value.clone()), Witness(value, tell.clone()))
    };
    let (commit, witness) = witnessed();
    store.forward(commit, move |outcome| witness.take(0, outcome));
    let (commit, witness) = witnessed();
    store.stream().forward([0], Arc::new(witness), move |_, place| {
        *place = commit.clone();
        true
    });
    assert_eq!(Vec::from_iter(told.try_iter()), [true, true]);
}
