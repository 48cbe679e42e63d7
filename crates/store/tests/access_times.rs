//! To a file system, a changed access time is a write, and reading a store must make none.

use std::fs::{self, File, FileTimes};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use shardroot_store::observer::Observer;
use shardroot_store::{Commit, Options, Store};

fn everything(path: &Path) -> Vec<PathBuf> {
    let inside = fs::read_dir(path)
        .into_iter()
        .flatten()
        .flat_map(|entry| everything(&entry.unwrap().path()));
    inside.chain([path.into()]).collect()
}

#[test]
fn reading_a_store_leaves_its_access_times_alone() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path(), Options::creating()).unwrap();
    store.commit(Commit::new().put(1, "key", "value")).unwrap();
    store.close().unwrap();
    let (paths, long_ago) = (everything(dir.path()), UNIX_EPOCH + Duration::from_secs(1000));
    for path in &paths {
        File::options()
            .read(true)
            .open(path)
            .unwrap()
            .set_times(FileTimes::new().set_accessed(long_ago))
            .unwrap();
    }

    assert_eq!(Observer::open(dir.path()).unwrap().poll().unwrap().head.seq, 1);
    let store = Store::open(dir.path(), Options::default()).unwrap();
    assert!(store.get(1, "key").unwrap().is_some());
    store.close().unwrap();
    for path in paths {
        assert_eq!(fs::metadata(&path).unwrap().accessed().unwrap(), long_ago, "{path:?}");
    }
}
