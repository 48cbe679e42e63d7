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
        let found = match watcher.observer.read(&reads) {
            Err(Error::Unavailable(why)) if why.contains("no longer kept") => None,
            found => Some(found.expect("an observer with a healthy disk reads")),
        };
        let status =
            found.as_ref().map_or_else(|| watcher.observer.poll().unwrap(), |it| it.status);
        let (head, is_kept) = (status.head, found.is_some());
        assert!(is_kept || status.stale.is_some(), "a fresh observer was refused");
        assert!(head.seq >= watcher.seen, "an observer went from {} to {head:?}", watcher.seen);
        watcher.seen = head.seq;
        let (asked, answers) = found.map(|found| (reads.clone(), found.value)).unwrap_or_default();
        self.rig.ledger().observed(asked, Reads { head, answers });
        if !is_kept {
            self.note("observations of a root that was given up");
            let must_go =
                self.had_short_history && self.rig.ledger().may_have_deleted_after(head.seq);
            let has_cause = must_go || self.may_give_up_root || self.has_lacked_room();
            assert!(has_cause, "the last returned root was given up with no cause: {status:?}");
        } else if status.stale.is_none() {
            (self.may_give_up_root, self.had_short_history) = (false, false);
            self.note_limits();
        }

        match watcher.snapshot.as_ref().map(|snapshot| snapshot.read(&reads)) {
            Some(Ok(found)) => self.rig.ledger().observed(reads, found),
            // The node ends a pin that holds too much.
            None | Some(Err(Error::Unavailable(_))) => watcher.snapshot = None,
            Some(Err(error)) => panic!("a pinned snapshot cannot be read: {error}"),
        }
        if self.rng.u8(..3) == 0 {
            watcher.snapshot =
                (self.rng.bool() && is_kept).then(|| watcher.observer.snapshot().expect("a pin"));
        }
        self.watcher = Some(watcher);
    }

    /// The default limits on history and on pins are far above all that a storm writes.
    pub(super) fn note_limits(&mut self) {
        self.had_short_history |= self.rig.options.history.is_some();
        self.may_give_up_root |= self.rig.options.pin_cap.is_some();
    }

    fn has_lacked_room(&self) -> bool {
        let counts = &self.tally.lock().counts;
        counts.contains_key("tight disks") || counts.contains_key("calls that found no room")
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
