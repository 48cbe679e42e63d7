//! A node, observers of it, and the judge of all that they say.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_sim::{Model, Process, Rig, tiny_options};
use shardroot_store::observer::{Observer, ObserverOptions, Snapshot, Stale, Status};
use shardroot_store::{Commit, Head, Options, Read, Reads, Root, Scan, Seq};

pub const SHARDS: u32 = 8;
pub const SECOND: Duration = Duration::from_secs(1);

/// A rig that notes each root at the moment that it is returned.
pub struct Stage {
    returned: Arc<Mutex<BTreeMap<Seq, (Root, Duration)>>>,
    rig: Rig,
}

/// An observer in a process of its own, which panics if it writes.
pub struct Seat {
    pub observer: Observer,
    pub process: Process,
    /// The last root that it showed.
    pub last: Head,
}

impl Deref for Stage {
    type Target = Rig;

    fn deref(&self) -> &Rig {
        &self.rig
    }
}

impl DerefMut for Stage {
    fn deref_mut(&mut self) -> &mut Rig {
        &mut self.rig
    }
}

/// Tiny files and no history.
pub fn tiny(carry_limit: u64) -> Options {
    tiny_options(SHARDS, carry_limit)
}

/// Tiny files, and all history.
pub fn keeping_history(carry_limit: u64) -> Options {
    Options { history: Some(1 << 30), ..tiny(carry_limit) }
}

/// Every shard, whole.
pub fn everything() -> Vec<Read> {
    (0..SHARDS).map(|shard| Read::Scan(Scan::all(shard))).collect()
}

impl Stage {
    pub fn new(seed: u64, options: Options) -> Self {
        let rig = Rig::opened(seed, options);
        let first = Model::new(rig.store().shards()).head();
        let returned = Arc::new(Mutex::new(BTreeMap::from([(0, (first.root, Duration::ZERO))])));
        Self { returned, rig }
    }

    pub fn seat(&self) -> Seat {
        Seat::open(self.machine.process())
    }

    /// Sends a commit, and does not wait for it.
    pub fn send(&self, commit: Commit) {
        let (returned, world) = (self.returned.clone(), self.world.timeline());
        self.submit_then(commit, move |outcome| {
            if let Ok(receipt) = outcome {
                returned.lock().entry(receipt.root_seq).or_insert((receipt.root, world.now()));
            }
        });
    }

    /// Sends commits of every kind, close enough together to share batches.
    pub fn burst(&mut self, count: usize) {
        let mut rng = self.world.rng();
        for _ in 0..count {
            let near = self.ledger().shown();
            let commit = if rng.bool() { self.load.puts() } else { self.load.commit(near) };
            self.send(commit);
            self.world.run_for(Duration::from_micros(rng.u64(..150)));
        }
    }

    /// Saves one commit, and gives the root that it returned.
    pub fn commit(&self, commit: Commit) -> Head {
        let ticket = self.ledger().next_ticket();
        self.send(commit);
        self.drain();
        let receipt = self.ledger().outcome(ticket).cloned().expect("an answer").expect("saved");
        Head { seq: receipt.root_seq, root: receipt.root }
    }

    /// Saves `count` commits of puts, a batch each, and gives the last root.
    pub fn save(&mut self, count: usize) -> Head {
        let heads = (0..count).map(|_| {
            let commit = self.load.puts();
            self.commit(commit)
        });
        heads.last().expect("at least one")
    }

    /// Replaces every file that a reader may have seen so far, and lets the node remove the old.
    pub fn churn(&mut self) -> Head {
        let head = self.save(12);
        self.store().compact(None).unwrap();
        self.store().checkpoint().unwrap();
        head
    }

    /// The last root returned so far.
    pub fn latest(&self) -> Head {
        let returned = self.returned.lock();
        let (&seq, &(root, _)) = returned.last_key_value().unwrap();
        Head { seq, root }
    }

    /// Holds what an observer said just now to the promise.
    #[track_caller]
    pub fn judge(&self, last: &mut Head, Status { head, stale }: Status) {
        self.judge_root(last, head);
        assert_ne!(stale, Some(Stale::Unreadable), "the node's own work looked like damage");
        let returned = self.returned.lock();
        if let (None, Some((seq, &(_, at)))) = (stale, returned.range(head.seq + 1..).next()) {
            let lag = self.world.now() - at;
            assert!(lag <= SECOND, "fresh at {}, but {seq} was returned {lag:?} ago", head.seq);
        }
    }

    /// As [`judge`](Self::judge), but for freshness.
    #[track_caller]
    pub fn judge_root(&self, last: &mut Head, head: Head) {
        let root = self.returned.lock().get(&head.seq).map(|&(root, _)| root);
        assert_eq!(root, Some(head.root), "no commit returned {head:?}");
        assert!(head.seq >= last.seq, "the observer went back from {last:?} to {head:?}");
        *last = head;
    }

    /// Has the ledger check, at its next audit, that `found` is what that root holds.
    pub fn note(&self, reads: Vec<Read>, found: Reads) {
        self.ledger().saw_since(0, reads, found);
    }

    #[track_caller]
    pub fn poll(&self, seat: &mut Seat) -> Status {
        let status = seat.observer.poll().unwrap();
        self.judge(&mut seat.last, status);
        status
    }

    /// Reads every shard, and notes the answers.
    #[track_caller]
    pub fn read_all(&self, seat: &mut Seat) -> Status {
        let found = seat.observer.read(&everything()).unwrap();
        self.judge(&mut seat.last, found.status);
        self.note(everything(), Reads { head: found.status.head, answers: found.value });
        found.status
    }

    /// Reads every shard of `snapshot`, and checks the answers now.
    #[track_caller]
    pub fn check_snapshot(&self, snapshot: &Snapshot) {
        self.note(everything(), snapshot.read(&everything()).unwrap());
        self.audit();
    }
}

impl Seat {
    pub fn open(process: Process) -> Self {
        // So little memory that shards are evicted all the time.
        let options = ObserverOptions { memory: 32 << 10 };
        let observer = Observer::open_in(process.read_only_env(), options).unwrap();
        Self { observer, process, last: Head::default() }
    }
}

pub fn fresh(head: Head) -> Status {
    Status { head, stale: None }
}

pub fn stale(head: Head, why: Stale) -> Status {
    Status { head, stale: Some(why) }
}
