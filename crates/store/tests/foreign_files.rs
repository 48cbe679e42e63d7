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

#[test]
fn nor_is_another_stores_table() {
    let [ours, theirs] = ["A", "B"].map(|value| {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Options::creating()).unwrap();
        store.commit(Commit::new().put(1, "key", value)).unwrap();
        store.compact(Some(1)).unwrap();
        store.close().unwrap();
        dir
    });
    let table = theirs.path().join("tables").read_dir().unwrap().next().unwrap().unwrap();
    std::fs::copy(table.path(), ours.path().join("tables").join(table.file_name())).unwrap();
    let read = Store::open(ours.path(), Options::default()).unwrap().get(1, "key");
    assert!(matches!(read, Err(Error::Damaged { .. })), "{read:?}");
}
