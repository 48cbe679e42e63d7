//! Carries out the rules, a slice of work at each tick, on the copy that takes commits.
//!
//! Once a change of the rules is saved, no commit made under the old ones may follow it. The queue
//! keeps its order, so it is enough that none is admitted behind such a change. A change under
//! another leader moves the fence, which these commits carry.
//!
//! These commits have no caller, so they return no root. Observers see them with the next commit
//! that does, and only then can their space come back. So even a full disk takes that commit.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;

use super::RULES_SHARD;
use super::loads::LoadPasses;
use super::pass::Passes;
use crate::core::Core;
use crate::env::Pool;
use crate::pipeline::{Callback, Role};
use crate::shared::Part;
use crate::{Commit, Identity, Op, Outcome, Result, Seq};

/// A slice ends after this long, or after so many pages.
const SLICE: Duration = Duration::from_millis(10);
const SLICE_PAGES: usize = 256;
/// It also ends at this many operations, which keeps its commit within the limits.
const SLICE_OPS: usize = 2048;
/// The wait after an open, so that a brief one changes nothing, and after a failure.
const PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct Expirer {
    /// How many holds have been taken. The rules may have changed under any of them.
    changes: Mutex<u64>,
    /// Each [`Hold`] has a clone.
    holds: Arc<()>,
    work: Mutex<Work>,
    /// A slice is running, or its commit has no answer yet.
    is_busy: AtomicBool,
    has_failed: AtomicBool,
    /// A load has had its answer since the loads were last read.
    has_new_loads: Arc<AtomicBool>,
    /// The last root that retention made, or may have made in an earlier run or on another leader.
    last_root: AtomicU64,
}

/// Tells retention of a load, once that has its answer and this is dropped.
pub(crate) struct LoadNotice(Arc<AtomicBool>);

impl Drop for LoadNotice {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

/// While one exists, retention admits no commit.
pub(crate) struct Hold {
    _counted: Arc<()>,
}

/// What the rules were read under. They hold for as long as this does.
#[derive(Clone, Copy, PartialEq)]
struct Basis {
    fence: u64,
    changes: u64,
}

#[derive(Default)]
struct Work {
    basis: Option<Basis>,
    rules: Vec<Passes>,
    loaded: Vec<LoadPasses>,
    /// How many commits it has made.
    commits: u64,
    not_before: Duration,
}

impl Expirer {
    pub fn new(now: Duration) -> Self {
        Self {
            changes: Mutex::default(),
            holds: Arc::default(),
            work: Mutex::new(Work { not_before: now + PAUSE, ..Work::default() }),
            is_busy: false.into(),
            has_failed: false.into(),
            has_new_loads: Arc::default(),
            last_root: AtomicU64::new(0),
        }
    }

    /// Call this before `commit` is queued, and keep what it gives until the commit is answered.
    pub fn note_rule_change(&self, commit: &Commit) -> Option<Hold> {
        commit.ops.iter().any(|op| matches!(op, Op::SetRetention { .. })).then(|| self.hold())
    }

    /// As [`note_rule_change`](Self::note_rule_change), for a commit that loads old keys.
    pub fn note_load(&self, commit: &Commit) -> Option<LoadNotice> {
        let is_load = commit.ops.iter().any(|op| matches!(op, Op::Backdate { .. }));
        is_load.then(|| LoadNotice(self.has_new_loads.clone()))
    }

    /// Whether it has no commit on its way.
    pub fn is_at_rest(&self) -> bool {
        !self.is_busy.load(SeqCst)
    }

    /// Holds retention back. Afterward it reads the rules again.
    pub fn hold(&self) -> Hold {
        let mut changes = self.changes.lock();
        *changes += 1;
        Hold { _counted: self.holds.clone() }
    }
}

impl Core {
    /// Starts a slice, if the rules must be read or one of them has work.
    pub fn tick_retention(self: &Arc<Self>) {
        let expirer = &self.expirer;
        if expirer.is_busy.load(SeqCst) {
            return;
        }
        let Some(mut work) = expirer.work.try_lock() else { return };
        if expirer.has_failed.swap(false, SeqCst) {
            (work.basis, work.not_before) = (None, self.now() + PAUSE);
        }
        let Some(basis) = self.basis().filter(|_| self.now() >= work.not_before) else { return };
        work.rules.iter_mut().for_each(|rule| rule.start_if_due(self));
        work.loaded.iter_mut().for_each(|rule| rule.start_if_due(self));
        if work.basis != Some(basis)
            || work.rules.iter().any(Passes::is_running)
            || work.loaded.iter().any(LoadPasses::is_running)
            || (!work.rules.is_empty() && expirer.has_new_loads.load(SeqCst))
        {
            expirer.is_busy.store(true, SeqCst);
            self.spawn(Pool::Background, move |core| core.run_slice(basis));
        }
    }

    /// Whether the space of expired keys waits for a caller's commit to follow the root at `seq`.
    pub fn expiry_awaits_return(&self, seq: Seq) -> bool {
        self.expirer.last_root.load(SeqCst) == seq && self.returned.load(SeqCst) < seq
    }

    /// `None` unless this copy takes commits, and nothing holds retention back.
    fn basis(&self) -> Option<Basis> {
        let changes = self.expirer.changes.lock();
        let settled = (Arc::strong_count(&self.expirer.holds) == 1).then_some(*changes);
        drop(changes);
        let state = self.pipeline.state.lock();
        let leads = state.role != Role::Following && !state.is_catching_up();
        settled.filter(|_| leads).map(|changes| Basis { fence: state.fence, changes })
    }

    fn run_slice(self: &Arc<Self>, basis: Basis) {
        let expirer = &self.expirer;
        let found = self.find_due(&mut expirer.work.lock(), basis);
        let changes = expirer.changes.lock();
        match found {
            Ok(Some(commit)) if *changes == basis.changes => {
                let core = Arc::downgrade(self);
                let done = move |outcome: Outcome| {
                    if let Some(core) = core.upgrade() {
                        let root_seq = outcome.as_ref().map_or(0, |receipt| receipt.root_seq);
                        core.expirer.last_root.fetch_max(root_seq, SeqCst);
                        core.end_slice(outcome.is_err());
                    }
                    false
                };
                self.admit(self.prepare(commit, None, Callback::Call(Box::new(done))));
            }
            Ok(_) => self.end_slice(false),
            Err(error) => {
                self.report(&error);
                self.end_slice(true);
            }
        }
    }

    fn end_slice(&self, has_failed: bool) {
        self.expirer.has_failed.store(has_failed, SeqCst);
        self.expirer.is_busy.store(false, SeqCst);
    }

    fn find_due(&self, work: &mut Work, basis: Basis) -> Result<Option<Commit>> {
        let has_new_loads = self.expirer.has_new_loads.swap(false, SeqCst);
        let (catalog, head) = {
            let ledger = self.ledger.lock();
            (ledger.catalog.clone(), ledger.saved().head.seq)
        };
        let by_callers = head.saturating_sub(work.commits);
        let expiry = || self.tree(RULES_SHARD).expiry(&self.forest, head);
        if work.basis != Some(basis) {
            let expiry = expiry()?;
            let rules = expiry.rules();
            if !rules.is_empty() {
                self.expirer.last_root.fetch_max(head, SeqCst);
            }
            work.loaded =
                rules.iter().map(|rule| LoadPasses::new(rule.clone(), expiry.loads())).collect();
            let passes = |rule| Passes::new(rule, self.info.shards, by_callers);
            (work.basis, work.rules) = (Some(basis), rules.into_iter().map(passes).collect());
        } else if has_new_loads {
            let loads = expiry()?.loads();
            work.loaded.iter_mut().for_each(|rule| rule.set_loads(loads.clone()));
        }

        // Rules take turns, so that a long search for one does not hold up another.
        let (until, mut commit) = (self.now() + SLICE, Commit::new());
        for _ in 0..SLICE_PAGES {
            if let Some(next) = work.rules.iter().position(Passes::is_running) {
                commit.ops.extend(work.rules[next].step(self, &catalog, by_callers));
                work.rules.rotate_left(next + 1);
            }
            if let Some(next) = work.loaded.iter().position(LoadPasses::is_running) {
                work.loaded[next].step(self, &mut commit);
                work.loaded.rotate_left(next + 1);
            }
            if self.now() >= until || commit.ops.len() >= SLICE_OPS {
                break;
            }
        }
        if commit.ops.is_empty() {
            return Ok(None);
        }
        work.commits += 1;
        let id = Identity {
            settled_below: work.commits,
            since: Some(head),
            fence: Some(basis.fence),
            ..Identity::new(format!("retention-{:016x}", basis.fence), work.commits)
        };
        Ok(Some(Commit { id: Some(id), ..commit }))
    }
}
