//! History holds flushed shard logs, and must let go of them on a store that has gone quiet.

use std::path::Path;
use std::time::Duration;

use shardroot_store::{Commit, Options, Store};

fn holds(dir: &Path, secret: &[u8]) -> bool {
    std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).any(|path| {
        match path.is_dir() {
            true => holds(&path, secret),
            false => std::fs::read(path)
                .is_ok_and(|bytes| bytes.windows(secret.len()).any(|run| run == secret)),
        }
    })
}

#[test]
fn with_no_history_compact_leaves_no_deleted_value_anywhere() {
    for carry_limit in [0, 1 << 20] {
        let dir = tempfile::tempdir().unwrap();
        let idle_checkpoint = Duration::from_millis(10);
        let options =
            Options { carry_limit, history: Some(0), idle_checkpoint, ..Options::creating() };
        let store = Store::open(dir.path(), options.clone()).unwrap();
        store.commit(Commit::new().put(1, "gone", "top secret").put(1, "kept", "1")).unwrap();
        store.commit(Commit::new().delete(1, "gone")).unwrap();
        assert!(holds(dir.path(), b"top secret"));

        assert_eq!(store.compact(None).unwrap().held_by, [""; 0]);
        assert!(!holds(dir.path(), b"top secret"));

        // The log goes on in its next segment, also across a crash.
        let receipt = store.commit(Commit::new().add(1, "kept", 1)).unwrap();
        store.abandon();
        let store = Store::open(dir.path(), options).unwrap();
        assert_eq!(store.head().root, receipt.root);
        assert_eq!(store.get(1, "kept").unwrap().unwrap().value, "2");
    }
}
