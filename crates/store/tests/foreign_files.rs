//! Files have the same names in every store, and another store's pass their own checksums.

use std::fs;

use shardroot_store::{Commit, Error, Options, Store};

#[test]
fn another_store_s_log_is_damage_and_gives_no_value() {
    let [ours, theirs] = ["ours", "them"].map(|value| {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Options::creating()).unwrap();
        store.commit(Commit::new().put(1, "k", value).put(2, "k", value)).unwrap();
        store.close().unwrap();
        dir
    });
    let log = "logs/00001-1.log";
    fs::copy(theirs.path().join(log), ours.path().join(log)).unwrap();

    let store = Store::open(ours.path(), Options::default()).unwrap();
    let found = store.get(1, "k");
    assert!(matches!(&found, Err(Error::Damaged { file, .. }) if file.ends_with(log)), "{found:?}");
    assert_eq!(store.get(2, "k").unwrap().unwrap().value, "ours");
}
