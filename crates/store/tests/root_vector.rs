//! The test vector in `docs/reference/format.md`, which was computed from that page's rules in
//! Python.

use shardroot_store::{Commit, Op, Options, Store};

#[test]
fn a_store_gives_the_documented_roots() {
    let manual = include_str!("../../../docs/reference/format.md");
    let dir = tempfile::tempdir().unwrap();
    let store =
        Store::open(dir.path(), Options { shards: Some(3), ..Options::creating() }).unwrap();
    let expire = Op::DeleteRange { shard: 0, start: "c".into(), end: None, before_seq: Some(2) };
    let commits = [
        Commit::new(),
        Commit::new().put(0, "a", "hi").add(2, "n", 5),
        Commit::new().delete(0, "a").delete_range(0, "a", "b").op(expire),
    ];
    for (seq, commit) in commits.into_iter().enumerate() {
        let row = format!("| {seq} | `{}` |", store.commit(commit).unwrap().root);
        assert!(manual.contains(&row), "the manual has no row {row}");
    }
}
