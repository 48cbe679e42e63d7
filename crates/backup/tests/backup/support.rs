//! A store with a model of every root that it has had.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use shardroot_backup::{Error, Keep, Made, Place, Result, Scope, Target, Work, backup, restore};
use shardroot_sim::{Model, Rng, Verdict, Workload};
use shardroot_store::observer::{Observer, Snapshot};
use shardroot_store::{Commit, Options, Scan, Seq, Store};
use tempfile::TempDir;

pub struct Subject {
    pub store: Store,
    pub model: Model,
    /// The model at each root that a commit returned.
    pub roots: BTreeMap<Seq, Model>,
    pub temp: TempDir,
    load: Workload,
}

pub fn keep(last: u64) -> Keep {
    Keep { last: last.try_into().unwrap(), within: None }
}

pub fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

#[track_caller]
pub fn assert_holds(dir: &Path, model: &Model) {
    let snapshot = Observer::open(dir).unwrap().snapshot().unwrap();
    assert_eq!((snapshot.head(), snapshot.status().stale), (model.head(), None));
    assert!(snapshot.written_shards().into_iter().eq(model.written_shards()));
    for all in model.written_shards().map(Scan::all) {
        assert!(snapshot.scan(all.clone()).unwrap() == model.scan(&all), "{all:?}");
    }
}

#[track_caller]
pub fn assert_invalid<T: std::fmt::Debug>(result: Result<T>, words: &str) {
    assert!(matches!(&result, Err(Error::Invalid(why)) if why.contains(words)), "{result:?}");
}

impl Subject {
    pub fn new(seed: u64, shards: u32) -> Self {
        Self::with(seed, Options { shards: Some(shards), ..Options::creating() })
    }

    pub fn with(seed: u64, options: Options) -> Self {
        let temp = tempfile::tempdir().unwrap();
        let store = Store::open(temp.path().join("store"), options).unwrap();
        let (model, load) = (Model::new(store.shards()), Workload::new(seed, store.shards()));
        Self { store, roots: [(0, model.clone())].into(), model, temp, load }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.temp.path().join(name)
    }

    pub fn folder(&self) -> Place {
        Place::create(self.path("place").to_str().unwrap()).unwrap()
    }

    pub fn commit(&mut self, commit: Commit) {
        let outcome = self.store.commit(commit.clone());
        if let Verdict::Changed(seq) = self.model.apply(&commit) {
            assert_eq!(outcome.unwrap().root, self.model.head().root);
            self.roots.insert(seq, self.model.clone());
        }
    }

    /// Makes `count` random commits of every kind.
    pub fn work(&mut self, count: u64) {
        let goal = self.model.seq() + count;
        while self.model.seq() < goal {
            let commit = self.load.commit(self.model.seq());
            self.commit(commit);
        }
    }

    pub fn snapshot(&self) -> Snapshot {
        let observer = Observer::open(self.path("store")).unwrap();
        // A root reaches observers just after its commit returns.
        while observer.poll().unwrap().head != self.model.head() {
            std::thread::yield_now();
        }
        observer.snapshot().unwrap()
    }

    pub fn try_backup(&self, place: &Place, scope: Scope) -> Result<Made> {
        backup(self.snapshot(), place, scope, &Work::default())
    }

    pub fn backup(&self, place: &Place) -> Made {
        self.try_backup(place, Scope::default()).unwrap()
    }

    /// Restores a root. If that succeeds, the contents must be the model's.
    #[track_caller]
    pub fn try_restore(&self, place: &Place, seq: Option<Seq>) -> Result<Seq> {
        let dir = tempfile::tempdir().unwrap();
        let restored = restore(place, Target { seq, backup: None }, dir.path(), &Work::default());
        match &restored {
            Ok(restored) => {
                assert_holds(dir.path(), &self.roots[&seq.unwrap_or(restored.head.seq)])
            }
            Err(_) => assert!(Observer::open(dir.path()).is_err(), "a failed restore left a store"),
        }
        restored.map(|restored| restored.head.seq)
    }
}

/// Runs `storm` from each of `usual` seeds, or from as many as `BACKUP_SEEDS` says.
pub fn seeds(usual: u64, storm: impl Fn(u64) + Sync) {
    let count = std::env::var("BACKUP_SEEDS").map_or(usual, |it| it.parse().unwrap());
    // Several at once, since a failed request is tried again after real pauses.
    for some in Vec::from_iter(0..count).chunks(16) {
        std::thread::scope(|scope| {
            for seed in some {
                let thread = std::thread::Builder::new().name(format!("seed {seed}"));
                thread.spawn_scoped(scope, || storm(*seed)).unwrap();
            }
        });
    }
}
