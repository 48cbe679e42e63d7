//! A store whose disk fails its reads for a moment.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use shardroot_backup::{Scope, Work, backup};
use shardroot_sim::{CallKind, Fault, World};
use shardroot_store::disk::{Disk, File, Mode, Space};
use shardroot_store::env::Env;
use shardroot_store::format::Name;
use shardroot_store::observer::Observer;
use shardroot_store::{Commit, Options, Store};

use crate::support::Subject;

/// A simulated disk that claims a real directory, by which a backup knows its owner.
pub struct Located(pub Arc<dyn Disk>, pub PathBuf);

impl Disk for Located {
    fn location(&self) -> &Path {
        &self.1
    }
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn File>> {
        self.0.open(path, mode)
    }
    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.0.create_dir(path)
    }
    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        self.0.list(path)
    }
    fn size(&self, path: &Path) -> io::Result<u64> {
        self.0.size(path)
    }
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn remove(&self, path: &Path) -> io::Result<()> {
        self.0.remove(path)
    }
    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        self.0.sync_dir(path)
    }
    fn space(&self) -> io::Result<Space> {
        self.0.space()
    }
}

#[test]
fn a_read_error_that_passes_leaves_no_gap_in_the_backups() {
    let (world, subject) = (World::new(1), Subject::new(1, 1));
    let (machine, place) = (world.machine(), subject.folder());
    let options = Options { shards: Some(1), ..Options::creating() };
    let store = Store::open_in(machine.process().env(), options).unwrap();
    let reader = machine.process();
    let disk = Arc::new(Located(reader.env().disk, subject.temp.path().into()));
    let env = Env { disk, ..reader.env() };
    let snapshot_after_a_commit = || {
        store.commit(Commit::new().put(0, "key", "value")).unwrap();
        store.checkpoint().unwrap();
        Observer::open_in(env.clone(), Default::default()).unwrap().snapshot().unwrap()
    };
    let back_up = |snapshot| backup(snapshot, &place, Scope::default(), &Work::default());
    let first = back_up(snapshot_after_a_commit()).unwrap();

    let (snapshot, first_read) = (snapshot_after_a_commit(), OnceLock::new());
    let is_failing =
        move || first_read.get_or_init(Instant::now).elapsed() < Duration::from_secs(1);
    reader.set_hook(move |call| match (call.kind, call.name()) {
        (CallKind::Read, Some(Name::Segment { .. })) if is_failing() => Fault::Fail,
        _ => Fault::None,
    });
    assert_eq!(back_up(snapshot).unwrap().from_seq, first.head.seq);
}
