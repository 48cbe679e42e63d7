//! A prune runs inside a node, so its memory must not grow with the backups that it keeps. This is a
//! program of its own, since it counts all of the process's allocations.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::{env, fs};

use futures_util::FutureExt;
use object_store::ObjectStoreExt;
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use peak_alloc::PeakAlloc;
use shardroot_backup::{Keep, Place, Scope, Work, backup, prune};
use shardroot_store::observer::Observer;
use shardroot_store::{Commit, Options, Store};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const BACKUPS: u32 = 120;
/// Names the folder that this program is to fill, when it has started itself for that.
const TO_FILL: &str = "SHARDROOT_TEST_PLACE";

fn fill(folder: &Path) {
    let temp = tempfile::tempdir().unwrap();
    let objects = LocalFileSystem::new_with_prefix(folder).unwrap();
    let place = Place::with("folder", Arc::new(objects)).unwrap();
    let options = Options { shards: Some(BACKUPS), ..Options::creating() };
    let store = Store::open(temp.path(), options).unwrap();
    let observer = Observer::open(temp.path()).unwrap();
    // Each backup adds a pack that all later ones need.
    for shard in 0..BACKUPS {
        let seq = store.commit(Commit::new().put(shard, "k", shard.to_string())).unwrap().seq;
        while observer.poll().unwrap().head.seq < seq {
            std::thread::yield_now();
        }
        let scope = Scope { skip_history: true, ..Scope::default() };
        backup(observer.snapshot().unwrap(), &place, scope, &Work::default()).unwrap();
    }
    store.close().unwrap();
}

#[test]
fn a_prune_holds_one_record_at_a_time() {
    if let Some(folder) = env::var_os(TO_FILL) {
        return fill(folder.as_ref());
    }
    // The threads of a store and of its backups outlive them, and what they free would hide as much
    // of a peak. So another process makes the backups.
    let (folder, objects) = (tempfile::tempdir().unwrap(), Arc::new(InMemory::new()));
    let place = Place::with("memory", objects.clone()).unwrap();
    let filled = Command::new(env::current_exe().unwrap()).env(TO_FILL, folder.path()).output();
    assert!(filled.as_ref().unwrap().status.success(), "{filled:?}");
    for dir in ["backups", "packs"] {
        for file in folder.path().join(dir).read_dir().unwrap().map(Result::unwrap) {
            let name = format!("{dir}/{}", file.file_name().display()).into();
            let put = objects.put(&name, fs::read(file.path()).unwrap().into());
            put.now_or_never().unwrap().unwrap();
        }
    }
    let peak = |last: u32| {
        HEAP.reset_peak_usage();
        let (before, last) = (HEAP.current_usage(), u64::from(last).try_into().unwrap());
        prune(&place, Keep { last, within: None }, true).unwrap();
        HEAP.peak_usage() - before
    };
    let (of_two, of_all) = (peak(2), peak(BACKUPS));
    assert!(of_all < 2 * of_two, "{of_all} bytes, and {of_two} for two");
}
