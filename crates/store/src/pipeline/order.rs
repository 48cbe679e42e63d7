//! The order stage: turns waiting commits, or a leader's entry, into the next batch.
//!
//! Nothing is answered here. Even a conflict waits until the commits that it was judged against
//! are saved, so that no answer reveals state that may yet be rolled back.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;

use super::Flight;
use super::admit::{Body, Load, OVERLOADED, Pending, Reply};
use super::draft::Draft;
use super::encoded::Encoded;
use super::finish::{Replies, Verdict};
use super::parking::Parked;
use super::resolve::{Stop, keys_read, metered, resolve};
use super::state::{Role, Stage, Task};
use crate::core::Core;
use crate::env::Pool;
use crate::format::batch::{Batch, Summary};
use crate::format::record::Position;
use crate::replica::{Event, LogEntry};
use crate::tree::{Lookup, Reach};
use crate::{Cause, CommitError, Error, Identity, Result, Seq, ShardId, Versioned, ledger};

/// A batch takes up to this much from the queue, and as much again of parked commits.
const BATCH: Load = Load { commits: 4096, weight: 4 << 20 };
/// Clients that the sequencer keeps in mind before it prunes them.
const CLIENTS_KEPT: usize = 1 << 17;

const UNSETTLED: &str = "an earlier attempt must be settled first; retry on a new stream";

pub(super) struct Sequencer {
    /// The last batch that was ordered.
    index: u64,
    seq: Seq,
    time: u64,
    draft: Draft,
    /// Earlier batches that the write stage may not have shown to the trees. Sealing a batch moves
    /// it, which ends these references.
    unsealed: VecDeque<Weak<Batch>>,
    /// Counts the drafts.
    round: u64,
    /// What `clients` is true for.
    role: Option<Role>,
    clients: HashMap<Bytes, Decided, foldhash::fast::RandomState>,
    parked: Parked,
}

/// The highest number that a client has had judged. No number up to it runs again.
struct Decided {
    name: Bytes,
    number: u64,
    /// The batch that saves it, if it changed anything.
    saved_by: Option<u64>,
    /// The last draft that lists the client, and where.
    slot: Option<(u64, usize)>,
}

/// One run of the stage.
struct Round<'a> {
    core: &'a Arc<Core>,
    sequencer: &'a mut Sequencer,
    fence: u64,
    disk_full: Option<bool>,
    verdicts: Vec<(Reply, Verdict)>,
}

impl Sequencer {
    pub fn new(last: Position, shards: u32) -> Self {
        Self {
            index: last.index,
            seq: last.head.seq,
            time: last.time,
            draft: Draft::new(shards),
            unsealed: VecDeque::new(),
            round: 0,
            role: None,
            clients: HashMap::default(),
            parked: Parked::default(),
        }
    }

    /// Goes back to `last`. What was decided stays decided: the commits rolled back are refused.
    pub fn rewind(&mut self, last: Position) {
        (self.index, self.seq, self.time) = (last.index, last.head.seq, last.time);
        self.unsealed.clear();
        for client in self.clients.values_mut() {
            client.saved_by.take_if(|index| *index > last.index);
        }
    }

    fn flight(&mut self, term: u64, note: Option<Bytes>, batch: Batch, own: bool) -> Flight {
        (self.index, self.seq, self.time) =
            (self.index + 1, batch.summary.head.seq, batch.summary.time);
        let batch = Arc::new(batch);
        self.unsealed.retain(|batch| batch.strong_count() > 0);
        self.unsealed.push_back(Arc::downgrade(&batch));
        Flight { index: self.index, term, note, batch, own, ..Flight::default() }
    }

    /// Brings a shard's tree up to the last commit ordered.
    fn show(&mut self, core: &Core, shard: ShardId) {
        for batch in self.unsealed.iter().filter_map(Weak::upgrade) {
            if let Ok(at) = batch.parts.binary_search_by_key(&shard, |part| part.shard) {
                core.show(shard, batch.entries(&batch.parts[at]));
            }
        }
        self.draft.show(core, shard);
    }

    /// The batch of an entry that has no commits.
    fn empty_batch(&self) -> Batch {
        let mut summary = Summary { time: self.time, ..Summary::default() };
        summary.head.seq = self.seq;
        Batch { summary, ..Batch::default() }
    }

    /// Forgets clients, if there are too many. Says whether the fence must move, because a
    /// decision that only this table knew of is gone.
    fn prune(&mut self, saved_index: u64) -> bool {
        if self.clients.len() < CLIENTS_KEPT {
            return false;
        }
        self.clients.retain(|_, client| client.saved_by.is_none_or(|index| index > saved_index));
        // An entry may hide an earlier commit that is still in flight, so wait until none is.
        let crowded = self.clients.len() > CLIENTS_KEPT / 2 && self.index == saved_index;
        if crowded {
            self.clients.clear();
        }
        crowded
    }
}

impl Core {
    pub(super) fn order(self: &Arc<Self>) -> Option<Task> {
        let mut sequencer = self.pipeline.sequencer.lock();
        let mut state = self.pipeline.state.lock();
        let role = state.role;
        let term =
            if let Role::Leading { term, .. } = role { term } else { state.recent.last_term() };
        let mut flight = None;
        let mut verdicts = Vec::new();
        let mut failed = None;

        if let Some((cause, message)) =
            state.turns_away().filter(|_| state.queued() > 0 || state.warmed)
        {
            let queued = state.queue.take_all();
            state.warmed = false;
            drop(state);
            sequencer
                .parked
                .take_all()
                .chain(queued)
                .for_each(|pending| pending.reply.turn_away(cause, &message));
        } else if state.truncate_to.is_some() || state.failure.is_some() {
            drop(state);
        } else if let Some(entry) = state.appends.pop_front() {
            drop(state);
            self.take_in(&mut sequencer, entry)
                .map(|taken| flight = Some(taken))
                .unwrap_or_else(|error| failed = Some(error));
        } else if role == Role::Following || state.is_catching_up() {
            drop(state);
        } else if let Some(note) = state.notes.pop_front() {
            drop(state);
            let batch = sequencer.empty_batch();
            flight = Some(sequencer.flight(term, Some(note), batch, true));
        } else {
            if sequencer.role.replace(role) != Some(role) {
                sequencer.clients.clear();
            } else if sequencer.prune(state.saved_index) {
                state.fence = state.fence.wrapping_add(1);
            }
            let (queued, fence) = (state.queue.take(BATCH), state.fence);
            state.warmed = false;
            drop(state);
            let round = Round {
                core: self,
                sequencer: &mut sequencer,
                fence,
                disk_full: None,
                verdicts: Vec::new(),
            };
            verdicts = round.run(queued);
            if !sequencer.draft.is_empty() {
                let batch = sequencer.draft.finish(self.env.clock.wall_micros());
                flight = Some(sequencer.flight(term, None, batch, true));
            }
        }

        let mut state = self.pipeline.state.lock();
        (state.ordered_index, state.parked) = (sequencer.index, sequencer.parked.load);
        drop(sequencer);
        if let Some(error) = failed {
            state.fail(&error, false);
        }
        let mut orphans = Vec::new();
        if state.role != role {
            orphans = verdicts;
        } else if !verdicts.is_empty() {
            // With no batch of its own to be saved, a leader must ask whether it still leads.
            let ticket = (flight.is_none() && role != Role::Alone).then(|| state.new_ticket());
            ticket.into_iter().for_each(|ticket| self.emit(Event::Confirm(ticket)));
            let index = state.ordered_index;
            state.replies.push_back(Replies { index, ticket, verdicts });
        }
        state.leave(Stage::Order, flight, Stage::Write);
        let next = self.proceed(state);
        super::finish::leave_unknown(orphans, Cause::NotLeader, "this replica stopped leading");
        next
    }

    /// Makes a batch of a leader's entry.
    fn take_in(&self, sequencer: &mut Sequencer, entry: LogEntry) -> Result<Flight> {
        let batch = match entry.batch.is_empty() {
            true => Some(sequencer.empty_batch()),
            false => Batch::decode(&entry.batch, self.info.shards),
        };
        let follows = |batch: &Batch| {
            batch.summary.base_seq() == sequencer.seq && entry.index == sequencer.index + 1
        };
        let batch = batch.filter(follows).ok_or_else(|| {
            Error::Invalid(format!(
                "the leader's entry {} is malformed, or does not follow this log",
                entry.index
            ))
        })?;
        Ok(sequencer.flight(entry.term, entry.note, batch, false))
    }

    /// A key as every ordered commit leaves it.
    fn latest(&self, shard: ShardId, key: &[u8], reach: Reach) -> Result<Option<Versioned>, Stop> {
        let found = self.tree(shard).get(&self.forest, key, Seq::MAX, reach);
        match found.inspect_err(|error| self.report(error))? {
            Lookup::Found(found) => Ok(found),
            Lookup::NeedsDisk | Lookup::Gone => Err(Stop::Cold),
        }
    }

    /// Reads a commit's keys into memory on another thread, and gives a flag that says when.
    fn warm(self: &Arc<Self>, body: &Body) -> Arc<AtomicBool> {
        let commit = if let Body::Unresolved(commit) = body { Some(commit) } else { None };
        let keys: Vec<_> = commit
            .into_iter()
            .flat_map(keys_read)
            .map(|(shard, key)| (shard, key.clone()))
            .collect();
        let done = Arc::new(AtomicBool::new(keys.is_empty()));
        if !keys.is_empty() {
            let (core, done) = (self.clone(), done.clone());
            self.env.spawn(Pool::Wait, move || {
                // The order stage meets any error again, and answers with it.
                let read = metered(|shard, key| core.latest(shard, key, Reach::Disk));
                let _ = keys.iter().try_for_each(|(shard, key)| read(*shard, key).map(drop));
                done.store(true, Ordering::SeqCst);
                let mut state = core.pipeline.state.lock();
                state.warmed = true;
                core.wake(state);
            });
        }
        done
    }
}

impl Round<'_> {
    fn run(mut self, queued: Vec<Pending>) -> Vec<(Reply, Verdict)> {
        self.sequencer.round += 1;
        self.sequencer.draft.begin(self.sequencer.seq);
        self.verdicts.reserve(queued.len());
        self.unpark();
        for pending in queued {
            let waiting = match self.sequencer.parked.blocks(&pending) {
                true => Some(pending),
                false => self.judge(pending, Reach::Memory),
            };
            if let Some(pending) = waiting {
                let is_warm = self.core.warm(&pending.body);
                self.sequencer.parked.park(pending, is_warm);
            }
        }
        self.verdicts
    }

    fn unpark(&mut self) {
        let (warm, is_full) = self.sequencer.parked.take_warm(BATCH);
        if is_full {
            self.core.pipeline.state.lock().warmed = true;
        }
        for pending in warm {
            // Its keys were just read, so this waits for the disk only if they outgrow the cache.
            let cold = self.judge(pending, Reach::Disk);
            assert!(cold.is_none(), "a read of the latest state that may use the disk always ends");
        }
    }

    /// Decides a commit, or gives it back if that needs a read beyond `reach`.
    fn judge(&mut self, mut pending: Pending, reach: Reach) -> Option<Pending> {
        let id = pending.reply.id.as_ref();
        if pending.reply.lane_is_broken()
            || id.and_then(|id| id.fence).is_some_and(|fence| fence != self.fence)
        {
            pending.reply.turn_away(Cause::Fenced, UNSETTLED);
            return None;
        }
        let verdict = match id.and_then(|id| self.recognize(id)) {
            Some(verdict) => verdict,
            None => {
                let verdict = match self.apply(&mut pending.body, &pending.reply, reach) {
                    Ok(verdict) => verdict,
                    Err(Stop::Failed(error)) => Verdict::Failed(error),
                    Err(Stop::Cold) => return Some(pending),
                    Err(Stop::Early) => {
                        pending.reply.turn_away(Cause::Fenced, UNSETTLED);
                        return None;
                    }
                };
                id.into_iter().for_each(|id| self.decide(id, &verdict));
                verdict
            }
        };
        if id.is_some_and(|id| self.may_be_refused(id, &verdict)) {
            pending.reply.note_refusal();
        }
        self.verdicts.push((pending.reply, verdict));
        None
    }

    /// Whether `verdict` may be a refusal that only this run of the store knows of.
    fn may_be_refused(&self, id: &Identity, verdict: &Verdict) -> bool {
        match verdict {
            Verdict::Failed(error) => matches!(error, CommitError::Refused(..)),
            Verdict::Retry => {
                self.sequencer.clients.get(&id.client).is_some_and(|last| last.saved_by.is_none())
            }
            Verdict::Applied(_) | Verdict::Unchanged => false,
        }
    }

    /// The verdict on an identity that must not run, if this is one.
    fn recognize(&self, id: &Identity) -> Option<Verdict> {
        let highest = self.sequencer.clients.get(&id.client).map(|client| client.number);
        if let Some(highest) = highest {
            return (id.number <= highest).then_some(Verdict::Retry);
        }
        let ledger = self.core.ledger.lock();
        match ledger.highest(&id.client) {
            Some(highest) => (id.number <= highest).then_some(Verdict::Retry),
            None => ledger
                .catalog
                .overview
                .forgotten
                .covers(id)
                .then(|| Verdict::Failed(ledger::forgotten(id))),
        }
    }

    fn decide(&mut self, id: &Identity, verdict: &Verdict) {
        let Sequencer { clients, draft, round, index, .. } = &mut *self.sequencer;
        let client = match clients.get_mut(&id.client) {
            Some(client) => client,
            None => {
                // The caller's name may be a slice of a large buffer.
                let name = Bytes::copy_from_slice(&id.client);
                clients.entry(name.clone()).or_insert(Decided {
                    name,
                    number: 0,
                    saved_by: None,
                    slot: None,
                })
            }
        };
        (client.number, client.saved_by) = (id.number, None);
        if let Verdict::Applied(_) = verdict {
            let slot = client.slot.filter(|(listed, _)| listed == round).map(|(_, slot)| slot);
            client.slot = Some((*round, draft.identify(id, &client.name, slot)));
            client.saved_by = Some(*index + 1);
        }
    }

    /// Puts a commit into the draft. If it stops at a cold read, `body` is left as it was.
    fn apply(&mut self, body: &mut Body, reply: &Reply, reach: Reach) -> Result<Verdict, Stop> {
        let refuse =
            |cause, message: &str| Err(Stop::Failed(CommitError::Refused(cause, message.into())));
        let (core, sequencer) = (self.core, &mut *self.sequencer);
        if let Body::Unresolved(commit) = body {
            let seq = sequencer.draft.seq() + 1;
            keys_read(commit).for_each(|(shard, _)| sequencer.show(core, shard));
            let ops = resolve(commit, seq, |shard, key| core.latest(shard, key, reach))?;
            *body = Body::Encoded(Encoded::new(&ops));
        }
        let Body::Encoded(encoded) = std::mem::replace(body, Body::Overflowed) else {
            return refuse(Cause::Overloaded, OVERLOADED);
        };
        if encoded.is_empty() {
            return Ok(Verdict::Unchanged);
        }
        let is_full = || core.space.is_full().then(|| core.emit(Event::Full)).is_some();
        if *self.disk_full.get_or_insert_with(is_full) && !encoded.only_deletes {
            return refuse(
                Cause::DiskFull,
                "the disk is full; delete data or free space, and commits resume",
            );
        }
        if reply.follows_refusal() {
            return Err(Stop::Early);
        }
        Ok(Verdict::Applied(sequencer.draft.add(encoded)))
    }
}
