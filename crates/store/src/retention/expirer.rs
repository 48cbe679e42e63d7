//! Carries out the rules, a slice of work at each tick, on the copy that takes commits.
//!
//! Once a change of a rule is saved, no commit made under the old rule may follow it. So each
//! commit names its [`Basis`], and the order stage refuses it behind such a change. A change under
//! another leader moves the fence, which these commits carry too.
//!
//! These commits have no caller, so they return no root. Observers see them with the next commit
//! that does, and only then can their space come back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;

use super::Retention;
use super::load_passes::LoadPasses;
use super::loads::Loads;
use super::pass::{Passes, Saved};
use crate::env::Pool;
use crate::pipeline::{Basis, Callback, Notices, Pipeline, Role};
use crate::shared::{Part, Shared};
use crate::{Cause, Commit, CommitError, Identity, Outcome, Result, Seq, limits};

/// A slice ends after this long, or after so many pages. It is longer while a pass is late, and
/// longer still while no caller commits.
const SLICE: Duration = Duration::from_millis(10);
const LATE_SLICE: Duration = Duration::from_millis(50);
const QUIET_SLICE: Duration = Duration::from_millis(80);
const SLICE_PAGES: usize = 1 << 16;
/// It also ends at this many operations, or bytes of the values that its conditions read. That keeps
/// its commit within the limits.
const SLICE_OPS: usize = 1024;
const SLICE_READ_BYTES: usize = limits::COMMIT_READ_BYTES / 16;
/// The wait after an open, so that a brief one changes nothing, and after a failure.
const PAUSE: Duration = Duration::from_secs(1);
/// All rules together remember about this many versions.
const VERSIONS_KEPT: usize = 1 << 20;

pub(crate) struct Expirer {
    shared: Arc<Shared>,
    pipeline: Arc<Pipeline>,
    notices: Arc<Notices>,
    work: Mutex<Work>,
    /// A slice is running, or its commit has no answer yet.
    is_busy: AtomicBool,
    /// How the last slice's commit ended, until the next tick.
    outcome: Mutex<Option<Outcome>>,
}

#[derive(Default)]
struct Work {
    /// The fence and the `seq` that the rules were read at.
    read_at: Option<(u64, Seq)>,
    rules: Vec<Rule>,
    loads: Arc<Loads>,
    /// The rule whose turn is next.
    turn: usize,
    /// The rules that the last commit carries out, by their places.
    in_commit: BTreeSet<usize>,
    /// How many commits it has sent, and how many of those were saved.
    sent: u64,
    saved: u64,
    /// How many commits callers had made at the last slice.
    by_callers: u64,
    /// A commit has `SLICE_OPS` operations, halved this often since the disk had no room for them.
    halvings: u32,
    /// `None` until the first tick, which ends the open.
    not_before: Option<Duration>,
}

/// One rule, and how far it has been carried out.
struct Rule {
    by_floor: Passes,
    loaded: LoadPasses,
}

impl Rule {
    fn is_running(&self) -> bool {
        self.by_floor.is_running() || self.loaded.is_running()
    }
}

impl Part for Expirer {
    fn shared(&self) -> &Shared {
        &self.shared
    }
}

impl Expirer {
    pub fn new(pipeline: Arc<Pipeline>, notices: Arc<Notices>) -> Arc<Self> {
        Arc::new(Self {
            shared: pipeline.shared.clone(),
            pipeline,
            notices,
            work: Mutex::default(),
            is_busy: false.into(),
            outcome: Mutex::default(),
        })
    }

    /// Starts a slice, if the rules must be read or one of them has work.
    pub fn tick(self: &Arc<Self>) {
        if self.is_busy.load(SeqCst) {
            return;
        }
        let Some(mut work) = self.work.try_lock() else { return };
        let now = self.shared.now();
        self.outcome.lock().take().into_iter().for_each(|outcome| work.settle(&outcome, now));
        let not_before = *work.not_before.get_or_insert(now + PAUSE);
        let Some(fence) = self.fence().filter(|_| now >= not_before) else { return };
        if !work.rules.is_empty() {
            let ages = self.shared.ages();
            for rule in &mut work.rules {
                rule.by_floor.start_if_due(|age| ages.seq_older_than(age), now);
                rule.loaded.start_if_due(&ages, now);
            }
        }
        if self.must_read(&work, fence) || work.rules.iter().any(Rule::is_running) {
            self.is_busy.store(true, SeqCst);
            self.spawn(Pool::Background, move |this| this.run_slice(fence));
        }
    }

    /// `None` unless this copy takes commits.
    fn fence(&self) -> Option<u64> {
        let state = self.pipeline.state.lock();
        let leads = state.role != Role::Following && !state.is_catching_up();
        leads.then_some(state.fence)
    }

    fn must_read(&self, work: &Work, fence: u64) -> bool {
        let changed = self.notices.rules_seq.load(SeqCst).min(self.shared.visible.load().seq);
        work.read_at.is_none_or(|(read_under, seq)| read_under != fence || seq < changed)
            || (!work.rules.is_empty() && self.notices.has_new_loads.load(SeqCst))
    }

    fn run_slice(self: &Arc<Self>, fence: u64) {
        let mut work = self.work.lock();
        let found = self.find_due(&mut work, fence).unwrap_or_else(|error| {
            self.shared.report(&error);
            (work.read_at, work.not_before) = (None, Some(self.shared.now() + PAUSE));
            None
        });
        drop(work);
        let Some((mut commit, basis)) = found else { return self.is_busy.store(false, SeqCst) };
        let this = Arc::downgrade(self);
        let done = move |outcome: Outcome, _: &crate::Passage| {
            if let Some(this) = this.upgrade() {
                *this.outcome.lock() = Some(outcome);
                this.is_busy.store(false, SeqCst);
            }
            false
        };
        let pending = self.pipeline.prepare(&mut commit, None, Callback::Call(Box::new(done)));
        self.pipeline.admit(pending.map(|pending| pending.resting_on(basis)));
    }

    fn find_due(&self, work: &mut Work, fence: u64) -> Result<Option<(Commit, Basis)>> {
        let must_read = self.must_read(work, fence);
        if must_read {
            // Before the head is taken, so that a load after it is heard of again.
            self.notices.has_new_loads.store(false, SeqCst);
        }
        let saved = Saved::of(&self.shared.ledger.lock());
        let by_callers = saved.head.saturating_sub(work.saved);
        if must_read {
            let expiry = self.shared.rules_at(saved.head)?;
            if work.read_at.is_none_or(|(read_under, _)| read_under != fence) {
                work.rules.clear();
            }
            work.take_in(expiry.rules(), expiry.loads(), self.shared.info.shards);
            work.read_at = Some((fence, saved.head));
        }

        let is_quiet = std::mem::replace(&mut work.by_callers, by_callers) == by_callers;
        let now = self.shared.now();
        let is_late = work.rules.iter().any(|rule| rule.by_floor.is_late(now));
        let until = now
            + if is_quiet {
                QUIET_SLICE
            } else if is_late {
                LATE_SLICE
            } else {
                SLICE
            };
        let (mut commit, mut pages, mut idle, mut read) = (Commit::new(), 0, 0, 0);
        // Rules take turns, so that a long search for one does not hold up another.
        while idle < work.rules.len() && commit.ops.len() < SLICE_OPS >> work.halvings {
            work.turn = (work.turn + 1) % work.rules.len();
            let (rule, ops) = (&mut work.rules[work.turn], commit.ops.len());
            if !rule.is_running() {
                idle += 1;
                continue;
            }
            commit.ops.extend(rule.by_floor.step(&self.shared, &saved));
            read += rule.loaded.step(&self.shared, &mut commit);
            work.in_commit.extend((commit.ops.len() > ops).then_some(work.turn));
            (pages, idle) = (pages + 1, 0);
            if pages == SLICE_PAGES || read >= SLICE_READ_BYTES || self.shared.now() >= until {
                break;
            }
        }
        if commit.ops.is_empty() {
            return Ok(None);
        }
        work.sent += 1;
        let id = Identity {
            settled_below: work.sent,
            since: Some(saved.head),
            fence: Some(fence),
            born: Some(fence),
            ..Identity::new(format!("retention-{fence:016x}"), work.sent)
        };
        let pattern = |&at: &usize| work.rules[at].by_floor.rule().pattern.clone();
        let patterns = work.in_commit.iter().map(pattern).collect();
        let (_, seq) = work.read_at.expect("the rules have been read");
        Ok(Some((Commit { id: Some(id), ..commit }, Basis { seq, patterns })))
    }
}

impl Work {
    /// Goes on with `rules`. Those that have not changed keep their progress.
    fn take_in(&mut self, rules: Vec<Retention>, loads: Arc<Loads>, shards: u32) {
        let slots = VERSIONS_KEPT / rules.len().next_power_of_two();
        let has_new_loads = std::mem::replace(&mut self.loads, loads.clone()) != loads;
        let by_pattern = |rule: Rule| (rule.by_floor.rule().pattern.clone(), rule);
        let mut old: BTreeMap<Bytes, Rule> = self.rules.drain(..).map(by_pattern).collect();
        for rule in rules {
            let kept = old.remove(&rule.pattern).filter(|old| old.by_floor.serves(&rule, slots));
            let mut rule = kept.unwrap_or_else(|| Rule {
                loaded: LoadPasses::new(rule.clone(), loads.clone()),
                by_floor: Passes::new(rule, 0..shards, slots),
            });
            if has_new_loads {
                rule.loaded.set_loads(loads.clone());
            }
            self.rules.push(rule);
        }
    }

    /// Hears how the last commit ended. What was not saved must be found again.
    fn settle(&mut self, outcome: &Outcome, now: Duration) {
        let in_commit = std::mem::take(&mut self.in_commit);
        let Err(error) = outcome else {
            self.saved += 1;
            self.halvings = self.halvings.saturating_sub(1);
            return;
        };
        for at in in_commit {
            self.rules[at].by_floor.start_over();
            self.rules[at].loaded.start_over();
        }
        match error {
            CommitError::Refused(Cause::Superseded, _) => {}
            CommitError::Refused(Cause::DiskFull, _) if SLICE_OPS >> self.halvings > 1 => {
                self.halvings += 1;
            }
            _ => self.not_before = Some(now + PAUSE),
        }
    }
}
