//! The writer's handle on a store. All of its methods are here and in these modules.

mod ages;
mod conversion;
mod delivery;
mod erasure;
mod faults;
mod handover;
mod levels;
mod own_reads;
mod peeks;
mod retention;
mod stats;
mod stream;
mod timers;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures_channel::oneshot;

pub use delivery::{Delivery, Sending};
pub use erasure::{Compacted, CompactionOrder};
pub use retention::Sweep;
pub use stream::{Breaker, Stream, Unbound};

use crate::core::Core;
use crate::deed::Deed;
use crate::env::Env;
use crate::passage::Passage;
use crate::pipeline::{Callback, Lane, in_callback};
use crate::tree::{Lookup, Reach, prefetch_reads};
use crate::{
    Answer, Bytes, Cause, Commit, CommitError, Error, Event, Head, Info, Options, Outcome, Page,
    Read, Reads, Recovery, ReplicaLog, Result, Scan, Seq, ShardId, Versioned, WarmUp, open, read,
};

/// An open store, and its directory's one writer. Clones share it, and dropping the last closes it.
///
/// Reads show only saved state. Commits that are in flight together apply in the order that they
/// were made, except that one which must read from disk lets others pass. It is never passed by a
/// commit of its own client or [`Stream`](crate::Stream).
#[derive(Clone)]
pub struct Store {
    pub(crate) core: Arc<Core>,
    /// The only epoch that this handle may read.
    epoch: Option<u64>,
    /// The deed that its reads require.
    deed: Option<Arc<Deed>>,
    _owner: Arc<Owner>,
}

/// Closes the store when the last handle goes. Jobs hold only the core.
struct Owner(Arc<Core>);

impl Store {
    /// Opens the store in `dir`, and repairs what a crash left.
    pub fn open(dir: impl Into<PathBuf>, options: Options) -> Result<Store> {
        Self::open_in(Env::os(dir), options)
    }

    /// As [`open`](Self::open), on any disk, clock and scheduler.
    pub fn open_in(env: Env, options: Options) -> Result<Store> {
        open::open(env, options, None, &|_| false).map(Self::owning)
    }

    /// Opens one copy of a partition. It takes commits only while the log is told to lead.
    pub fn open_replica(
        env: Env,
        options: Options,
        events: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<(Store, ReplicaLog)> {
        Self::open_voter(env, options, events, &|_| false)
    }

    /// As [`open_replica`](Self::open_replica). `votes_alone` says whether a note makes this copy
    /// the only voter. No peer need have what it wrote under such a note, so it drops none of that.
    pub fn open_voter(
        env: Env,
        options: Options,
        events: impl Fn(Event) + Send + Sync + 'static,
        votes_alone: &dyn Fn(&[u8]) -> bool,
    ) -> Result<(Store, ReplicaLog)> {
        let core = open::open(env, options, Some(Box::new(events)), votes_alone)?;
        let log = ReplicaLog(core.pipeline.clone());
        Ok((Self::owning(core), log))
    }

    fn owning(core: Arc<Core>) -> Store {
        Store { _owner: Arc::new(Owner(core.clone())), core, epoch: None, deed: None }
    }

    /// Commits, and waits for the outcome.
    pub fn commit(&self, commit: Commit) -> Outcome {
        may_wait().map_err(|error| CommitError::Invalid(error.to_string()))?;
        self.core.env.wait(self.send(commit, None)).unwrap_or_else(abandoned)
    }

    /// Queues the commit now. The future gives its outcome, and needs no particular runtime. One
    /// that is dropped before it completes returns no root, so observers wait for a later commit.
    pub fn commit_async(&self, commit: Commit) -> impl Future<Output = Outcome> + use<> {
        outcome(self.send(commit, None))
    }

    /// Queues the commit, and calls `done` with its outcome. That call is what returns the root:
    /// observers see it only afterward. `done` runs on the store's threads, so it must be quick.
    /// Calls that wait for a store fail there, and a panic ends only that callback.
    pub fn submit(&self, commit: Commit, done: impl FnOnce(Outcome) + Send + 'static) {
        self.submit_on(commit, None, true, |outcome, _| done(outcome));
    }

    /// As [`submit`](Self::submit), on behalf of a caller in another process. `done` does not return
    /// the root: report through [`delivery`](Self::delivery) when the caller has been sent it.
    pub fn forward(&self, commit: Commit, done: impl FnOnce(Outcome) + Send + 'static) {
        self.forward_timed(commit, |outcome, _| done(outcome));
    }

    /// As [`forward`](Self::forward), and `done` also learns where its batch's time went.
    pub fn forward_timed(
        &self,
        commit: Commit,
        done: impl FnOnce(Outcome, &Passage) + Send + 'static,
    ) {
        self.submit_on(commit, None, false, done);
    }

    /// As [`commit_async`](Self::commit_async), for work that no caller has asked for. Its root is
    /// not returned, so observers wait for a later commit.
    pub fn commit_own(&self, commit: Commit) -> impl Future<Output = Outcome> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.forward(commit, |outcome| drop(sender.send(outcome)));
        outcome(receiver)
    }

    /// Whether it is a copy in a replicated partition.
    pub fn is_replica(&self) -> bool {
        self.core.is_replica()
    }

    pub(crate) fn submit_on(
        &self,
        commit: Commit,
        lane: Option<Arc<Lane>>,
        returns: bool,
        done: impl FnOnce(Outcome, &Passage) + Send + 'static,
    ) {
        let done = move |outcome, passage: &Passage| {
            done(outcome, passage);
            returns
        };
        // A simulation checks answers in its callbacks, and must see those checks fail.
        if self.core.env.scheduler.is_simulated() {
            return self.admit(commit, lane, done);
        }
        let guarded = move |outcome, passage: &Passage| {
            catch_unwind(AssertUnwindSafe(|| done(outcome, passage))).unwrap_or(returns)
        };
        self.admit(commit, lane, guarded);
    }

    fn admit(
        &self,
        mut commit: Commit,
        lane: Option<Arc<Lane>>,
        call: impl FnOnce(Outcome, &Passage) -> bool + Send + 'static,
    ) {
        let pipeline = &self.core.pipeline;
        let prepared = pipeline.prepare(&mut commit, lane, Callback::Call(Box::new(call)));
        // Its values go before the pipeline makes further copies of them.
        drop(commit);
        pipeline.admit(prepared);
    }

    pub(crate) fn send(
        &self,
        commit: Commit,
        lane: Option<Arc<Lane>>,
    ) -> oneshot::Receiver<Outcome> {
        let (sender, receiver) = oneshot::channel();
        self.admit(commit, lane, |outcome, _| sender.send(outcome).is_ok());
        receiver
    }

    /// A key's value.
    pub fn get(&self, shard: ShardId, key: impl AsRef<[u8]>) -> Result<Option<Versioned>> {
        match self
            .read(&[Read::Get { shard, key: Bytes::copy_from_slice(key.as_ref()) }])?
            .answers
            .pop()
        {
            Some(Answer::Value(value)) => Ok(value),
            _ => unreachable!("a get is answered with a value"),
        }
    }

    /// A page of a range of keys.
    pub fn scan(&self, scan: Scan) -> Result<Page> {
        match self.read(&[Read::Scan(scan)])?.answers.pop() {
            Some(Answer::Page(page)) => Ok(page),
            _ => unreachable!("a scan is answered with a page"),
        }
    }

    /// Answers all of `reads` at one root.
    pub fn read(&self, reads: &[Read]) -> Result<Reads> {
        Ok(self
            .read_within(reads, Reach::Disk)?
            .expect("a read that may use the disk needs nothing else"))
    }

    /// As [`read`](Self::read), but gives `None` rather than wait for the disk. Small blocks
    /// that the kernel has cached need no wait.
    pub fn read_cached(&self, reads: &[Read]) -> Result<Option<Reads>> {
        self.read_within(reads, Reach::Memory)
    }

    /// As [`read`](Self::read), but gives `None` rather than hold more than `most` bytes and one value.
    pub fn read_up_to(&self, reads: &[Read], most: usize) -> Result<Option<Reads>> {
        self.read_bounded(reads, Reach::Disk, most)
    }

    /// The same for [`read_cached`](Self::read_cached).
    pub fn read_cached_up_to(&self, reads: &[Read], most: usize) -> Result<Option<Reads>> {
        self.read_bounded(reads, Reach::Memory, most)
    }

    /// As [`read_cached`](Self::read_cached), but it touches no file, so that no disk can hold it
    /// up. It also gives `None` rather than hold more than about 1 MiB.
    pub fn read_at_hand(&self, reads: &[Read]) -> Result<Option<Reads>> {
        self.read_within(reads, Reach::Cache)
    }

    /// The same, but on a [ring](crate::ring) it is suspended while blocks come from the disk.
    pub fn read_on_ring(&self, reads: &[Read]) -> Result<Option<Reads>> {
        self.read_within(reads, Reach::Ring)
    }

    /// As [`read`](Self::read), but gives `None` rather than hold more than about 1 MiB.
    pub fn read_light(&self, reads: &[Read]) -> Result<Option<Reads>> {
        self.read_within(reads, Reach::Light)
    }

    /// Says that `reads` are about to be made, so that their waits for memory can overlap. A few
    /// dozen at a time gain the most.
    pub fn prefetch(&self, reads: &[Read]) {
        let keys = reads.iter().map(|read| match read {
            Read::Get { shard, key } => (*shard, Some(&key[..])),
            Read::Scan(scan) => (scan.shard, None),
        });
        prefetch_reads(&self.core.trees, keys);
    }

    fn read_within(&self, reads: &[Read], reach: Reach) -> Result<Option<Reads>> {
        self.read_bounded(reads, reach, usize::MAX)
    }

    fn read_bounded(&self, reads: &[Read], reach: Reach, most: usize) -> Result<Option<Reads>> {
        let core = &self.core;
        reads.iter().try_for_each(|read| read.validate(core.info.shards))?;
        // A flush that overtakes the root starts the read again. Flushes are rare, so give up only
        // on a read that is too slow ever to finish between two.
        for _ in 0..100 {
            self.check_open()?;
            let head = self.head();
            let ask = |reads: &[Read]| {
                read::answer(&core.forest, |shard| Ok(core.tree(shard)), reads, head, (reach, most))
            };
            let answer = |()| ask(reads);
            let found = match &self.deed {
                Some(deed) => deed
                    .check(core, || self.deeds_changed(), head.seq, reach)
                    .and_then(|it| it.and_then(answer))
                    .and_then(|it| it.and_then(|found| deed.sift((reads, found), reach, ask))),
                None => answer(()),
            };
            // A read writes nothing that all cores share, so a close cannot wait for it. One that a
            // close overtook may have read another writer's files, and may have left them open.
            self.check_open().inspect_err(|_| core.files.forget_all())?;
            let report = |error: &Error| {
                core.report(error);
                if reach == Reach::Disk {
                    core.note_suspects_unless_busy();
                }
            };
            match found.inspect_err(report)? {
                Lookup::Found(mut answers) => {
                    self.deed.iter().for_each(|deed| deed.trim(&mut answers));
                    return self.check_epoch().map(|()| Some(answers));
                }
                Lookup::NeedsDisk => return Ok(None),
                Lookup::Gone => {}
            }
        }
        Err(Error::Unavailable(
            "the shards change faster than this can read them; read less, or use a snapshot".into(),
        ))
    }

    fn check_open(&self) -> Result<()> {
        if self.core.is_closing() { Err(Error::closed()) } else { Ok(()) }
    }

    /// The last saved root.
    pub fn head(&self) -> Head {
        self.core.visible.load()
    }

    /// The term and the index of the last saved record.
    pub fn last_saved(&self) -> (u64, u64) {
        let saved = self.core.ledger.lock().saved();
        (saved.term, saved.index)
    }

    /// The [line](crate::catalog::Lines) of the saved commit `seq`, or 0 if that is not known.
    pub fn line_of(&self, seq: Seq) -> u64 {
        if seq <= self.head().seq { self.core.lines.read().of(seq) } else { 0 }
    }

    /// The line that this open, or its last term as a leader, began in.
    pub fn own_line(&self) -> u64 {
        self.core.pipeline.state.lock().first_fence.max(1)
    }

    /// Whether `line` is that one, or one that the same run has begun since by voiding a record.
    pub fn is_own_line(&self, line: u64) -> bool {
        line.wrapping_sub(self.own_line()) <= u32::MAX.into()
    }

    /// Whether any of its recent commits is in a line that `is_wanted`.
    pub fn has_line(&self, is_wanted: impl Fn(u64) -> bool) -> bool {
        self.core.lines.read().has(is_wanted)
    }

    /// False if it lacks commit `seq`, or gave that `seq` anew after a copy in `line` had.
    pub fn may_have_passed(&self, seq: Seq, line: u64) -> bool {
        seq <= self.head().seq && (line == 0 || self.core.lines.read().may_have_passed(seq, line))
    }

    /// The shard count.
    pub fn shards(&self) -> u32 {
        self.core.info.shards
    }

    /// Which store this is.
    pub fn info(&self) -> Info {
        Info { epoch: self.core.epoch.load(Ordering::SeqCst), ..self.core.info }
    }

    /// A handle whose reads fail once a replica's forced recovery has ended `epoch`.
    pub fn in_epoch(self, epoch: u64) -> Store {
        Store { epoch: Some(epoch), ..self }
    }

    /// Whether both are handles of one open store, for one epoch.
    pub fn is_same_as(&self, other: &Store) -> bool {
        Arc::ptr_eq(&self.core, &other.core) && self.epoch == other.epoch
    }

    /// A handle whose reads fail as [`Moved`](Error::Moved) unless, at their own root, the
    /// [deed](crate::DEEDS_SHARD) has that `tenure`. Keep it: its clones share what it has checked.
    pub fn under(self, deed: impl Into<Bytes>, tenure: Seq) -> Store {
        self.under_deed(Arc::new(Deed::new(deed.into(), tenure)))
    }

    /// The same with a deed that outlasts handles. It must be used with one store's history only.
    pub fn under_deed(self, deed: Arc<Deed>) -> Store {
        Store { deed: Some(deed), ..self }
    }

    /// That of the deed which its reads require, if any.
    pub fn tenure(&self) -> Option<Seq> {
        self.deed.as_ref().map(|deed| deed.tenure)
    }

    /// That deed.
    pub fn deed(&self) -> Option<&Arc<Deed>> {
        self.deed.as_ref()
    }

    /// No commit after this `seq` that a read can see has changed the deeds' shard.
    pub fn deeds_changed(&self) -> Seq {
        self.core.pipeline.deeds_changed()
    }

    /// The same for those of its keys that a pool [surveys](shardroot_types::SURVEYED). A mover
    /// saves its progress beside them with every commit.
    pub fn surveyed_changed(&self) -> Seq {
        self.core.pipeline.surveyed_changed()
    }

    fn check_epoch(&self) -> Result<()> {
        if self.epoch.is_some_and(|epoch| epoch != self.info().epoch) {
            return Err(Error::Unavailable("a forced recovery has started a new epoch".into()));
        }
        Ok(())
    }

    /// The world that it runs in.
    pub fn env(&self) -> &Env {
        &self.core.env
    }

    /// What opening it found.
    pub fn recovery(&self) -> &Recovery {
        &self.core.recovery
    }

    /// The account of the memory that peers, readers and watchers make this process hold.
    pub fn memory(&self) -> &crate::Memory {
        &self.core.governor.memory
    }

    /// The value for [`Identity::fence`](crate::Identity::fence). It changes whenever the store
    /// may have lost its memory of conflicts and refusals: at each open, and in each term.
    pub fn fence(&self) -> u64 {
        self.core.pipeline.state.lock().fence
    }

    /// Starts to load and index its shards' logs in the background, as many as there is memory for.
    pub fn warm_up(&self) -> WarmUp {
        self.core.maintenance.warm_up()
    }

    /// Checkpoints all that has been returned, and waits for it. The store does this by itself.
    pub fn checkpoint(&self) -> Result<()> {
        may_wait()?;
        self.core.maintenance.wait_for_answers()?;
        self.core.env.block_on(self.core.checkpoint())
    }

    /// Answers the commits in flight, checkpoints, and frees the directory, for every clone. An
    /// error here loses nothing: the next open recovers as after a crash.
    pub fn close(&self) -> Result<()> {
        may_wait()?;
        self.core.env.wait(self.core.begin_close()).unwrap_or_else(|| Err(Error::closed()))
    }

    /// Starts [`close`](Self::close) now. The future gives its result.
    pub fn close_async(&self) -> impl Future<Output = Result<()>> + use<> {
        let closed = self.core.begin_close();
        async { closed.await.unwrap_or_else(|_| Err(Error::closed())) }
    }

    /// For simulations whose process has been killed: lets go of the store with no disk work.
    #[doc(hidden)]
    pub fn abandon(&self) {
        self.core.abandon();
    }
}

/// Fails in a commit's callback, which the pipeline is waiting for.
pub(crate) fn may_wait() -> Result<()> {
    let why = "a commit's callback cannot wait for a store; use `submit`, or another thread";
    if in_callback() { Err(Error::Invalid(why.into())) } else { Ok(()) }
}

pub(crate) async fn outcome(receiver: oneshot::Receiver<Outcome>) -> Outcome {
    receiver.await.unwrap_or_else(|_| abandoned())
}

fn abandoned() -> Outcome {
    Err(CommitError::Unknown(Cause::Closed, "the store stopped before it answered".into()))
}

impl Drop for Owner {
    fn drop(&mut self) {
        let closed = self.0.begin_close();
        // A simulation drops stores inside its jobs, where nothing may wait.
        if !in_callback()
            && !self.0.env.scheduler.is_simulated()
            && let Some(Err(error)) = self.0.env.wait(closed)
        {
            tracing::warn!(%error, "the store did not close cleanly");
        }
    }
}
