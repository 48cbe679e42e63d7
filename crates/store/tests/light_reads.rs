//! Reads that must hold little memory give up, and never give less than was asked for.

use shardroot_store::{Commit, Options, Read, Scan, Store};

#[test]
fn a_light_read_gives_the_whole_answer_or_none() {
    let dir = tempfile::tempdir().unwrap();
    let store =
        Store::open(dir.path(), Options { shards: Some(3), ..Options::creating() }).unwrap();
    let mut commit = Commit::new().put(0, "large", vec![7; 1 << 20]).put(0, "small", "v");
    for key in 0..10_000u16 {
        commit = commit.put(1, key.to_be_bytes().to_vec(), "");
    }
    for key in 0..100 {
        commit = commit.put(2, vec![key], vec![key; 10 << 10]);
    }
    store.commit(commit).unwrap();
    store.compact(None).unwrap();

    let get = |shard, key: &'static [u8]| Read::Get { shard, key: key.into() };
    let scan = |shard, limit| Read::Scan(Scan::all(shard).limit(limit));
    for small in [vec![get(0, b"small"), scan(1, 1000)], vec![scan(2, 20)]] {
        assert_eq!(store.read_light(&small).unwrap(), Some(store.read(&small).unwrap()));
    }
    let many_gets = vec![get(2, &[5]); 30];
    for large in [vec![get(0, b"large")], vec![scan(1, 10_000)], vec![scan(2, 100)], many_gets] {
        assert_eq!(store.read_light(&large).unwrap(), None);
        store.read(&large).unwrap();
    }
}
