//! An observer that sits through a storm, now and then holding a snapshot.

use shardroot_store::observer::{Observer, ObserverOptions, Snapshot};
use shardroot_store::{Error, Reads, Seq};

use super::Storm;
use crate::Process;

pub(super) struct Watcher {
    process: Process,
    observer: Observer,
    seen: Seq,
    snapshot: Option<Snapshot>,
}

impl Storm {
    pub(super) fn observe(&mut self) {
        let survivor = self.watcher.take().filter(|watcher| watcher.process.is_alive());
        let Some(mut watcher) = survivor.or_else(|| self.new_watcher()) else { return };
        self.note("observations");
        let reads = vec![self.rig.load.read(), self.rig.load.read()];
        let found = watcher.observer.read(&reads).expect("an observer with a healthy disk reads");
        let head = found.status.head;
        assert!(head.seq >= watcher.seen, "an observer went from {} to {head:?}", watcher.seen);
        watcher.seen = head.seq;
        self.rig.ledger().observed(reads.clone(), Reads { head, answers: found.value });

        match watcher.snapshot.as_ref().map(|snapshot| snapshot.read(&reads)) {
            Some(Ok(found)) => self.rig.ledger().observed(reads, found),
            // The node ends a pin that holds too much.
            None | Some(Err(Error::Unavailable(_))) => watcher.snapshot = None,
            Some(Err(error)) => panic!("a pinned snapshot cannot be read: {error}"),
        }
        if self.rng.u8(..3) == 0 {
            watcher.snapshot = self.rng.bool().then(|| watcher.observer.snapshot().expect("a pin"));
        }
        self.watcher = Some(watcher);
    }

    fn new_watcher(&self) -> Option<Watcher> {
        let process = self.rig.machine.process();
        let options = ObserverOptions { memory: 64 << 10 };
        match Observer::open_in(process.read_only_env(), options) {
            Err(Error::NoStore(_)) => None,
            opened => {
                let observer = opened.expect("an observer with a healthy disk opens");
                Some(Watcher { process, observer, seen: 0, snapshot: None })
            }
        }
    }
}
