//! Carries out the rules, a slice of work at each tick, on the copy that takes commits.
//!
//! Once a change of the rules is saved, no commit made under the old ones may follow it. The queue
//! keeps its order, so it is enough that none is admitted behind such a change. A change under
//! another leader moves the fence, which these commits carry.
//!
//! These commits have no caller, so they return no root. Observers see them with the next commit
//! that does, and only then can their space come back. So even a full disk takes that commit.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;

use super::RULES_SHARD;
use super::loads::LoadPasses;
use super::notices::{Hold, Notices};
use super::pass::Passes;
use crate::env::Pool;
use crate::pipeline::{Callback, Pipeline, Role};
use crate::shared::{Part, Shared};
use crate::{Commit, Identity, Outcome, Result};

/// A slice ends after this long, or after so many pages.
const SLICE: Duration = Duration::from_millis(10);
const SLICE_PAGES: usize = 256;
/// It also ends at this many operations, which keeps its commit within the limits.
const SLICE_OPS: usize = 2048;
/// The wait after an open, so that a brief one changes nothing, and after a failure.
const PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct Expirer {
    shared: Arc<Shared>,
    pipeline: Arc<Pipeline>,
    notices: Arc<Notices>,
    work: Mutex<Work>,
    /// A slice is running, or its commit has no answer yet.
    is_busy: AtomicBool,
    has_failed: AtomicBool,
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

impl Part for Expirer {
    fn shared(&self) -> &Shared {
        &self.shared
    }
}

impl Expirer {
    pub fn new(pipeline: Arc<Pipeline>, notices: Arc<Notices>, now: Duration) -> Arc<Self> {
        Arc::new(Self {
            shared: pipeline.shared.clone(),
            pipeline,
            notices,
            work: Mutex::new(Work { not_before: now + PAUSE, ..Work::default() }),
            is_busy: false.into(),
            has_failed: false.into(),
        })
    }

    /// Whether it has no commit on its way.
    pub fn is_at_rest(&self) -> bool {
        !self.is_busy.load(SeqCst)
    }

    /// Holds retention back. Afterward it reads the rules again.
    pub fn hold(&self) -> Hold {
        self.notices.hold()
    }

    /// Starts a slice, if the rules must be read or one of them has work.
    pub fn tick(self: &Arc<Self>) {
        if self.is_busy.load(SeqCst) {
            return;
        }
        let Some(mut work) = self.work.try_lock() else { return };
        if self.has_failed.swap(false, SeqCst) {
            (work.basis, work.not_before) = (None, self.shared.now() + PAUSE);
        }
        let Some(basis) = self.basis().filter(|_| self.shared.now() >= work.not_before) else {
            return;
        };
        work.rules.iter_mut().for_each(|rule| rule.start_if_due(&self.shared));
        work.loaded.iter_mut().for_each(|rule| rule.start_if_due(&self.shared));
        if work.basis != Some(basis)
            || work.rules.iter().any(Passes::is_running)
            || work.loaded.iter().any(LoadPasses::is_running)
            || (!work.rules.is_empty() && self.notices.has_new_loads.load(SeqCst))
        {
            self.is_busy.store(true, SeqCst);
            self.spawn(Pool::Background, move |this| this.run_slice(basis));
        }
    }

    /// `None` unless this copy takes commits, and nothing holds retention back.
    fn basis(&self) -> Option<Basis> {
        let settled = self.notices.settled_changes();
        let state = self.pipeline.state.lock();
        let leads = state.role != Role::Following && !state.is_catching_up();
        settled.filter(|_| leads).map(|changes| Basis { fence: state.fence, changes })
    }

    fn run_slice(self: &Arc<Self>, basis: Basis) {
        let found = self.find_due(&mut self.work.lock(), basis);
        let changes = self.notices.changes.lock();
        match found {
            Ok(Some(mut commit)) if *changes == basis.changes => {
                let this = Arc::downgrade(self);
                let done = move |outcome: Outcome| {
                    if let Some(this) = this.upgrade() {
                        let root_seq = outcome.as_ref().map_or(0, |receipt| receipt.root_seq);
                        this.notices.last_root.fetch_max(root_seq, SeqCst);
                        this.end_slice(outcome.is_err());
                    }
                    false
                };
                self.pipeline.admit(self.pipeline.prepare(
                    &mut commit,
                    None,
                    Callback::Call(Box::new(done)),
                ));
            }
            Ok(_) => self.end_slice(false),
            Err(error) => {
                self.shared.report(&error);
                self.end_slice(true);
            }
        }
    }

    fn end_slice(&self, has_failed: bool) {
        self.has_failed.store(has_failed, SeqCst);
        self.is_busy.store(false, SeqCst);
    }

    fn find_due(&self, work: &mut Work, basis: Basis) -> Result<Option<Commit>> {
        let has_new_loads = self.notices.has_new_loads.swap(false, SeqCst);
        let (catalog, head) = {
            let ledger = self.shared.ledger.lock();
            (ledger.catalog.clone(), ledger.saved().head.seq)
        };
        let by_callers = head.saturating_sub(work.commits);
        let expiry = || self.shared.tree(RULES_SHARD).expiry(&self.shared.forest, head);
        if work.basis != Some(basis) {
            let expiry = expiry()?;
            let rules = expiry.rules();
            if !rules.is_empty() {
                self.notices.last_root.fetch_max(head, SeqCst);
            }
            work.loaded =
                rules.iter().map(|rule| LoadPasses::new(rule.clone(), expiry.loads())).collect();
            let passes = |rule| Passes::new(rule, self.shared.info.shards, by_callers);
            (work.basis, work.rules) = (Some(basis), rules.into_iter().map(passes).collect());
        } else if has_new_loads {
            let loads = expiry()?.loads();
            work.loaded.iter_mut().for_each(|rule| rule.set_loads(loads.clone()));
        }

        // Rules take turns, so that a long search for one does not hold up another.
        let (until, mut commit) = (self.shared.now() + SLICE, Commit::new());
        for _ in 0..SLICE_PAGES {
            if let Some(next) = work.rules.iter().position(Passes::is_running) {
                commit.ops.extend(work.rules[next].step(&self.shared, &catalog, by_callers));
                work.rules.rotate_left(next + 1);
            }
            if let Some(next) = work.loaded.iter().position(LoadPasses::is_running) {
                work.loaded[next].step(&self.shared, &mut commit);
                work.loaded.rotate_left(next + 1);
            }
            if self.shared.now() >= until || commit.ops.len() >= SLICE_OPS {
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
