//! Judges commits, one at a time, against all that were ordered before them.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use shardroot_tree::retention::RULES_SHARD;

use super::gate::{Limits, Peers};
use super::reads::CommitReads;
use super::used::Open;
use super::{Decided, Sequencer};
use crate::event::Event;
use crate::format::Digest;
use crate::format::entry::LoggedOp;
use crate::pipeline::admit::{OVERLOADED, Pending, Reply};
use crate::pipeline::batching::{BATCH, MOST_ADDED};
use crate::pipeline::encoded::{Asked, Encoded};
use crate::pipeline::finish::Verdict;
use crate::pipeline::lives::{self, Marks, Timing};
use crate::pipeline::resolve::{Request, Stop};
use crate::pipeline::show::PREFETCHED;
use crate::pipeline::{Pipeline, outcome, preserve};
use crate::tree::{Reach, prefetch_reads};
use crate::{Cause, CommitError, DEEDS_SHARD, Identity, Level, Result, ShardId, ledger};

const UNSETTLED: &str = "an earlier attempt must be settled first; retry on a new stream";
const TOO_MANY_NAMES: &str = "this attempt did not run, since the store has no memory for another \
                              client name. Use one of the earlier names, give the node more \
                              `--memory`, or outside a group send `since`";

/// The judging of one draft.
pub(super) struct Round<'a> {
    pipeline: &'a Arc<Pipeline>,
    sequencer: &'a mut Sequencer,
    fence: u64,
    /// The last durable batch, and the followers' room.
    disks: (u64, Peers),
    /// Made for the first commit that changes anything.
    limits: Option<Limits>,
    overfull: BTreeSet<ShardId>,
    overfull_on_peers: BTreeSet<ShardId>,
    /// Why the draft takes no more commits.
    end: Option<End>,
    verdicts: Vec<(Reply, Verdict)>,
}

#[derive(Clone, Copy)]
enum End {
    /// A put waits for room.
    Crowded,
    /// A commit must begin a batch.
    Skips,
}

impl<'a> Round<'a> {
    pub fn new(
        pipeline: &'a Arc<Pipeline>,
        sequencer: &'a mut Sequencer,
        fence: u64,
        mut disks: (u64, Peers),
    ) -> Self {
        let overfull = pipeline.overfull();
        let overfull_on_peers = std::mem::take(&mut disks.1.overfull);
        Self {
            pipeline,
            sequencer,
            fence,
            disks,
            limits: None,
            overfull,
            overfull_on_peers,
            end: None,
            verdicts: Vec::new(),
        }
    }

    /// Judges the parked commits that are ready, and then `queued`.
    pub fn run(mut self, queued: Vec<Pending>) -> Vec<(Reply, Verdict)> {
        self.sequencer.round += 1;
        self.sequencer.draft.begin(self.sequencer.seq, self.pipeline.shared.clock.begin());
        self.verdicts.reserve(queued.len());
        self.unpark();
        let (mut queued, mut left, mut errands) = (queued.into_iter(), None, Vec::new());
        for at in 0.. {
            if let Some(end) = self.end {
                self.put_back(left.into_iter().chain(queued).collect(), end);
                break;
            }
            if at % PREFETCHED == 0 {
                self.prefetch(&queued.as_slice()[..queued.len().min(PREFETCHED)]);
            }
            let Some(pending) = queued.next() else { break };
            let is_blocked = self.sequencer.parked.blocks(&pending);
            let waiting = match is_blocked {
                true => Some(pending),
                false => self.judge(pending, Reach::Cache),
            };
            if self.end.is_some() {
                left = waiting;
            } else if let Some(mut pending) = waiting {
                let request = pending.request.as_mut();
                let errand = request
                    .and_then(|it| self.sequencer.errand_for(self.pipeline, it, !is_blocked));
                if errand.is_none() && !is_blocked {
                    // Nothing else would bring the round that judges it again.
                    self.pipeline.state.lock().warmed = true;
                }
                self.sequencer.parked.park(pending, errand.as_ref().map(|it| it.is_done.clone()));
                errands.extend(errand);
            }
        }
        self.pipeline.warm(errands);
        if let Some(mut limits) = self.limits.take().filter(|_| !self.sequencer.draft.is_empty()) {
            let used = self.sequencer.list_used(|bytes| limits.take(bytes));
            self.sequencer.draft.list(used);
            self.sequencer.gate.close(&limits);
        } else if self.sequencer.used.is_asked() {
            self.list_asked();
        }
        self.verdicts
    }

    fn list_asked(&mut self) {
        let (shared, sequencer) = (&self.pipeline.shared, &mut *self.sequencer);
        if shared.governor.refuses() {
            return;
        }
        let (durable, peers) = self.disks.clone();
        let mut limits = sequencer.gate.limits(shared, sequencer.index + 1, durable, peers);
        let used = sequencer.list_asked(|bytes| limits.take_spare(bytes));
        if !used.is_empty() {
            sequencer.draft.list(used);
            sequencer.gate.close(&limits);
        }
    }

    fn put_back(&self, unjudged: Vec<Pending>, end: End) {
        match end {
            End::Crowded => self.pipeline.await_room(unjudged),
            End::Skips => {
                let mut state = self.pipeline.state.lock();
                state.queue.put_back(unjudged);
                // The commit may be a parked one.
                state.warmed = true;
            }
        }
    }

    /// The commits were made on other cores, and the shards that they read are mostly cold.
    fn prefetch(&self, commits: &[Pending]) {
        let requests = commits.iter().flat_map(|pending| &pending.request);
        requests.clone().for_each(|request| request.ops.prefetch());
        let keys = requests.flat_map(|request| request.keys_read().take(2));
        let missed = self.sequencer.keys.prefetch(keys.map(|(shard, key, _)| (shard, key)));
        if !missed.is_empty() {
            self.pipeline.prefetch_shards(missed.iter().map(|&(shard, _)| (shard, 0)));
            let gets = missed.iter().map(|&(shard, key)| (shard, Some(key)));
            prefetch_reads(&self.pipeline.shared.trees, gets);
        }
    }

    fn unpark(&mut self) {
        let (warm, is_full) = self.sequencer.parked.take_warm(BATCH);
        if is_full {
            self.pipeline.state.lock().warmed = true;
        }
        let mut warm = warm.into_iter();
        // Their keys were just read, so this waits for the disk only if they outgrow the caches.
        if let Some(pending) = warm.find_map(|pending| self.judge(pending, Reach::Disk)) {
            assert!(
                self.end.is_some(),
                "a read of the latest state that may use the disk always ends"
            );
            self.sequencer.parked.put_back(std::iter::once(pending).chain(warm));
        }
    }

    /// Decides a commit, or gives it back if it must wait for room, or for a read beyond `reach`.
    fn judge(&mut self, mut pending: Pending, reach: Reach) -> Option<Pending> {
        if let Some(id) = &mut pending.reply.id {
            // A restore ends a group's `born`, so under one that still holds no attempt was taken back.
            id.may_have_posted &= !(id.is_born_in_group && id.born == Some(self.fence));
        }
        let id = pending.reply.id.as_ref();
        if let Some(sent) = id.and_then(|id| id.fence).filter(|&sent| sent != self.fence) {
            let message = format!(
                "fence {sent} is not this leader's, which is {}: send the same identity again \
                 with that, as Locate gives it",
                self.fence
            );
            pending.reply.turn_away(Cause::Fenced, &message);
            return None;
        }
        if pending.reply.lane_is_broken() || id.is_some_and(|id| self.is_arriving(id)) {
            pending.reply.turn_away(Cause::Fenced, UNSETTLED);
            return None;
        }
        let is_only_looked_up = id.and_then(|id| id.born).is_some_and(|born| born != self.fence)
            || id.is_some_and(|id| {
                pending.reply.finds_out && !self.sequencer.is_open(id, pending.reply.digest)
            });
        let twin = id.and_then(Identity::twin);
        let is_repeat = pending.reply.finds_out
            || twin.iter().chain(id).any(|id| self.sequencer.used.is_owed(&id.client));
        let mut recognize = |id: &Identity| self.recognize(id, pending.reply.digest);
        let verdict = match id.and_then(|id| recognize(id).or_else(|| recognize(twin.as_ref()?))) {
            Some(verdict) => verdict,
            // It uses up no number.
            None if pending.reply.flaw.is_some() => {
                let error = outcome::flawed(&pending.reply);
                pending.reply.send(Err(error));
                return None;
            }
            None if id.is_some_and(|id| self.is_a_name_too_many(id)) => {
                Verdict::Failed(CommitError::Unknown(Cause::Forgotten, TOO_MANY_NAMES.into()))
            }
            // It has lost its tenure with its request, so its range may have left unnoticed.
            None if pending.request.is_none() && pending.reply.receipt_moves() => {
                pending.reply.turn_away(Cause::Overloaded, OVERLOADED);
                return None;
            }
            None => {
                let held = self.check_tenures(pending.request.as_ref(), reach);
                let applied = held.and_then(|()| match is_only_looked_up {
                    // It spends its number all the same: another attempt may be on its way.
                    true => Ok(Verdict::Retry),
                    false => self.apply(pending.request.as_mut(), &pending.reply, reach),
                });
                let verdict = match applied {
                    Ok(verdict) => verdict,
                    // That lasts through any restart, and uses up no number.
                    Err(Stop::Failed(moved @ CommitError::Refused(Cause::Moved, _))) => {
                        self.verdicts.push((pending.reply, Verdict::Failed(moved)));
                        return None;
                    }
                    Err(Stop::Failed(error)) => Verdict::Failed(error),
                    Err(Stop::Cold) => return Some(pending),
                    Err(Stop::Crowded) => {
                        self.end = Some(End::Crowded);
                        return Some(pending);
                    }
                    Err(Stop::Skips) => {
                        self.end = Some(End::Skips);
                        return Some(pending);
                    }
                    Err(Stop::Early) => {
                        pending.reply.turn_away(Cause::Fenced, UNSETTLED);
                        return None;
                    }
                };
                id.into_iter().for_each(|id| self.decide(id, &pending.reply, &verdict));
                verdict
            }
        };
        if is_repeat && matches!(verdict, Verdict::Retry) {
            self.ask_for_record(&pending.reply);
        }
        // A client that sends on behind one that reads no key has not foreseen its failure, and the
        // listing of its number may be left out. So it holds back other names as a refusal does.
        let is_unforeseen =
            verdict.is_rejection() && !pending.request.iter().any(Request::may_fail_as_foreseen);
        let may_run_later = |id| !is_only_looked_up && self.may_be_refused(id, &verdict);
        if is_unforeseen || id.is_some_and(may_run_later) {
            pending.reply.note_refusal();
        }
        self.verdicts.push((pending.reply, verdict));
        None
    }

    /// Has this round save the number of `reply`'s commit, if it would stay unknown without.
    fn ask_for_record(&mut self, reply: &Reply) {
        let Some(id) = reply.unborn() else { return };
        let ledger = self.pipeline.shared.ledger.lock();
        if !ledger.has_recorded(id) && !ledger.has_judged_another(id, reply.digest) {
            id.twin().iter().chain([id]).for_each(|id| self.sequencer.used.ask(&id.client));
        }
    }

    /// Whether clients of `id`'s copy are taken over in a batch that is not saved yet.
    fn is_arriving(&self, id: &Identity) -> bool {
        let last = self.sequencer.used.last_arrival(id);
        last.is_some_and(|index| index > self.pipeline.shared.ledger.lock().saved().index)
    }

    /// Whether `id` would leave a trace that memory has no room for.
    fn is_a_name_too_many(&self, id: &Identity) -> bool {
        if self.sequencer.is_transient(id) || self.sequencer.clients.contains_key(&id.client) {
            return false;
        }
        let (ledger, budget) =
            (self.pipeline.shared.ledger.lock(), self.pipeline.shared.options.memory);
        !ledger.catalog.clients.traces.have_room_for(&id.client, budget)
            && ledger.highest(&id.client).is_none()
    }

    fn check_tenures(&mut self, request: Option<&Request>, reach: Reach) -> Result<(), Stop> {
        let Some(request) = request.filter(|it| !it.conditions.is_empty()) else { return Ok(()) };
        request.check_tenures(&mut CommitReads::new(self.pipeline, self.sequencer, reach))
    }

    /// Whether `verdict` may be a refusal that only this run of the store knows of.
    fn may_be_refused(&self, id: &Identity, verdict: &Verdict) -> bool {
        match verdict {
            Verdict::Failed(error) => matches!(error, CommitError::Refused(..)),
            Verdict::Retry => {
                self.sequencer.clients.get(&id.client).is_some_and(|last| last.saved_by.is_none())
            }
            Verdict::Applied(..) | Verdict::Unchanged => false,
        }
    }

    /// The verdict on an identity that must not run, if this is one.
    fn recognize(&mut self, id: &Identity, digest: Digest) -> Option<Verdict> {
        let ledger = &self.pipeline.shared.ledger;
        if let Some(last) = self.sequencer.clients.get(&id.client) {
            if id.number > last.number || self.sequencer.is_open(id, digest) {
                return None;
            }
            self.sequencer.note_retry(id, || ledger.lock().has_recorded(id));
            return Some(Verdict::Retry);
        }
        let ledger = ledger.lock();
        match ledger.highest(&id.client) {
            Some(highest) => (id.number <= highest).then_some(Verdict::Retry),
            None => (!ledger.would_remember(id)).then(|| Verdict::Failed(ledger::forgotten(id))),
        }
    }

    fn decide(&mut self, id: &Identity, reply: &Reply, verdict: &Verdict) {
        let transient = self.sequencer.is_transient(id);
        let Sequencer { clients, draft, round, index, seq, .. } = &mut *self.sequencer;
        let client = match clients.get_mut(&id.client) {
            Some(client) => client,
            None => {
                // The caller's name may be a slice of a large buffer.
                let name = Bytes::copy_from_slice(&id.client);
                clients.entry(name.clone()).or_insert(Decided { name, ..Decided::default() })
            }
        };
        (client.number, client.saved_by) = (id.number, None);
        if let Verdict::Applied(..) = verdict {
            let slot = client.slot.filter(|(listed, _)| listed == round).map(|(_, slot)| slot);
            client.slot = Some((*round, draft.identify(id, reply.digest, &client.name, slot)));
            (client.saved_by, client.last_batch) = (Some(*index + 1), *index + 1);
        }
        let open = Open { seq: *seq, digest: reply.digest, transient };
        client.open = (id.born.is_none() && !verdict.is_void()).then_some(open);
        if id.follows_group() && client.saved_by.is_none() {
            self.sequencer.note_used(id);
        }
    }

    /// Puts a commit into the draft. If it must wait, `request` is left as it was.
    fn apply(
        &mut self,
        request: Option<&mut Request>,
        reply: &Reply,
        reach: Reach,
    ) -> Result<Verdict, Stop> {
        let Some(request) = request else { return refuse(Cause::Overloaded, OVERLOADED) };
        let timing = self.timing();
        let marks = request.marks(timing, &mut self.reads(reach))?;
        // It need not wait for late timers, since their deletes can go just before it.
        for (nth, (setting, keys)) in marks.overdue.iter().enumerate() {
            if nth > 0 && self.sequencer.draft.size() >= preserve::BATCH_BYTES {
                return Err(Stop::Skips);
            }
            let mut expire = |alone| {
                let mut expiry = request.expiry((setting, keys), alone, &mut self.reads(reach))?;
                self.enter((&mut expiry, &marks), reply, reach)
            };
            // The others may be damaged, or too large to preserve.
            match expire(false) {
                Err(Stop::Failed(_)) => expire(true)?,
                expired => expired?,
            };
        }
        self.enter((request, &marks), reply, reach)
    }

    fn timing(&self) -> Timing {
        let (shared, draft) = (&self.pipeline.shared, &self.sequencer.draft);
        let now = (draft.is_timed || shared.clock.runs()).then_some(draft.moment.time);
        Timing { now, may_index: shared.levels.load().level >= Level::SIX }
    }

    fn reads(&mut self, reach: Reach) -> CommitReads<'_> {
        CommitReads::new(self.pipeline, self.sequencer, reach)
    }

    /// The same, for one none of whose keys is past its deadline.
    fn enter(
        &mut self,
        (request, marks): (&mut Request, &Marks),
        reply: &Reply,
        reach: Reach,
    ) -> Result<Verdict, Stop> {
        let (timing, pipeline, sequencer) = (self.timing(), self.pipeline, &mut *self.sequencer);
        let seq = sequencer.draft.seq_for(&request.ops).ok_or(Stop::Skips)?;
        if (request.is_held && sequencer.draft.size() >= preserve::BATCH_BYTES)
            || sequencer.draft.added >= MOST_ADDED
        {
            return Err(Stop::Skips);
        }
        let asked = request.ops.size();
        if reply.expiry.as_ref().is_some_and(|basis| sequencer.rules.have_changed(basis)) {
            return refuse(Cause::Superseded, "a retention rule has changed");
        }
        if request.ops.has_rules && !sequencer.rules.are_known() {
            sequencer.show(pipeline, RULES_SHARD);
            sequencer.rules.learn(&pipeline.shared, reach)?;
        }
        if request.ops.has_loads && sequencer.load_room.is_used_up() {
            sequencer.show(pipeline, RULES_SHARD);
            sequencer.load_room.renew(&pipeline.shared, reach)?;
        }
        let mut encoded = request.resolve(
            (seq, sequencer.draft.moment.time),
            pipeline.shared.info.is_pooled(),
            &mut CommitReads::new(pipeline, sequencer, reach),
        )?;
        if let Some((piece, _)) = request.handover.as_deref()
            && (encoded.is_empty() || piece.last_seq() >= seq)
        {
            let why = "a commit that takes over clients must put a key at their source's seq";
            return Err(Stop::Failed(CommitError::Invalid(why.into())));
        }
        if encoded.is_empty() {
            return Ok(Verdict::Unchanged);
        }
        let purpose = super::gate::purpose(&pipeline.shared, &encoded, reply.expiry.is_some());
        let earlier = &mut CommitReads::new(pipeline, sequencer, reach);
        let is_amended = match lives::amend((request, marks, &encoded), (seq, timing), earlier) {
            Ok(amended) => amended.map(|it| request.take_back(std::mem::replace(&mut encoded, it))),
            Err(stop) => {
                request.take_back(encoded);
                return Err(stop);
            }
        }
        .is_some();
        if encoded.is_empty() {
            return Ok(Verdict::Unchanged);
        }
        if encoded.has_puts && pipeline.shared.governor.refuses() {
            pipeline.shared.emit(Event::Full);
            let message = "checkpoints keep failing, and a restart could not replay more; \
                           the node's log says why, and commits resume once one succeeds";
            return refuse(Cause::Overloaded, message);
        }
        if pipeline.shared.governor.flushes_fail() {
            pipeline.shared.emit(Event::Full);
            if pipeline.shared.governor.refuses_changes() {
                let message = "flushes keep failing, and the logs have all their memory; \
                               the node's log says why, and commits resume once they succeed";
                return refuse(Cause::Overloaded, message);
            }
        }
        for (overfull, way_out) in [
            (&self.overfull, "repair it from a peer, or restore a backup"),
            (&self.overfull_on_peers, "that is on a follower, whose repair needs the third node"),
        ] {
            // Keys go on expiring meanwhile, so it must be possible to remove their rule.
            let is_pooled = pipeline.shared.info.is_pooled();
            let mut touched = overfull.iter().filter(|&&it| encoded.shards().any(|own| own == it));
            if let Some(shard) = touched.find(|&&it| !(is_pooled && drops_a_copy(&encoded, it)))
                && (encoded.has_puts || !encoded.has_rules)
            {
                let message =
                    format!("shard {shard}'s log is damaged and cannot be flushed; {way_out}");
                return refuse(Cause::Damaged, &message);
            }
        }
        if reply.follows_refusal() {
            return Err(Stop::Early);
        }
        sequencer.rules.check(&encoded).map_err(Stop::Failed)?;
        let limits = self.limits.get_or_insert_with(|| {
            let (durable, peers) = self.disks.clone();
            sequencer.gate.limits(&pipeline.shared, sequencer.index + 1, durable, peers)
        });
        if request.handover.as_deref().is_some_and(|&(_, bytes)| !limits.take(bytes)) {
            return refuse(Cause::DiskFull, "there is no room for the clients that it takes over");
        }
        if let Err(stop) = sequencer.gate.admit(&pipeline.shared, limits, &encoded, purpose) {
            if !is_amended {
                request.take_back(encoded);
            }
            return Err(stop);
        }
        if encoded.has_loads {
            sequencer.load_room.take(&encoded);
        }
        if encoded.has_rules {
            sequencer.rules.apply(&encoded, seq);
            pipeline.background.retention.note_rule_change(seq);
        }
        if encoded.highest_number > seq {
            encoded.shards().for_each(|shard| sequencer.level[shard as usize] = false);
        }
        if !sequencer.keys.is_empty() {
            for (shard, op) in encoded.ops() {
                let Asked::Logged(op) = op else { unreachable!("it was resolved") };
                sequencer.keys.apply(shard, op, seq);
            }
        }
        if let Some(handover) = request.handover.take() {
            sequencer.take_over(handover.0);
        }
        let ahead = encoded.ahead;
        sequencer.draft.added += encoded.size().saturating_sub(asked) as usize;
        Ok(Verdict::Applied(sequencer.draft.add(encoded), ahead))
    }
}

impl Verdict {
    /// Whether the commit applies nothing, though the store had room for it.
    fn is_void(&self) -> bool {
        matches!(self, Self::Unchanged | Self::Retry) || self.is_rejection()
    }

    /// Whether the commit failed by what it asks, which a change of the store may make possible.
    fn is_rejection(&self) -> bool {
        matches!(self, Self::Failed(CommitError::Conflict(_) | CommitError::Invalid(_)))
    }
}

fn refuse(cause: Cause, message: &str) -> Result<Verdict, Stop> {
    Err(Stop::Failed(CommitError::Refused(cause, message.into())))
}

/// Whether `commit` changes a pool's records, and only deletes ranges in `shard`. Other partitions
/// may wait for such a step, and it is small.
fn drops_a_copy(commit: &Encoded, shard: ShardId) -> bool {
    let is_range = |op| matches!(op, Asked::Logged(LoggedOp::DeleteRange { .. }));
    commit.shards().any(|it| it == DEEDS_SHARD)
        && commit.ops().all(|(its_shard, op)| its_shard != shard || is_range(op))
}
