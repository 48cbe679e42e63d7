//! A leader's upkeep of the [index].
//!
//! It gives the timers that release 0.6.0 has stored their marks and hints, and then records that their
//! copy is indexed. It also removes hints whose timers went by a range delete. It may stop anywhere.

use std::collections::BTreeMap;

use shardroot_store::timers::index::{self, Due, Hint};
use shardroot_store::timers::{self, TOGETHER};
use shardroot_store::{Bytes, Commit, DEEDS_SHARD, Expect, Item, Level, Result, Scan, Store};

use super::search::{firsts_from, hints, next_stop};
use super::{place_of, unreadable};
use crate::Position;
use crate::keys::Copy;
use crate::records::{Part, Saved, Survey};

/// The most reads of one call.
const READS: usize = 1024;
/// A hint is looked at once it is so many microseconds overdue, and each copy's about as often.
const SWEEP: u64 = 60_000_000;

/// How far that has come in one term of one leader.
#[derive(Default)]
pub struct Indexer {
    /// See [`Store::own_line`].
    line: u64,
    saved: Progress,
    /// What will hold once the last commit that it gave is saved.
    draft: Option<Progress>,
}

#[derive(Clone, Default)]
struct Progress {
    /// All that was ordered at a lower level has been saved, so a walk sees it.
    has_drained: bool,
    /// By copy, where its walk goes on.
    walks: BTreeMap<u32, Bytes>,
    /// By copy, when its hints are next looked at on the partition's clock, and from where.
    sweeps: BTreeMap<u32, (u64, Bytes)>,
    /// The last copy that has had a turn.
    turn: u32,
    is_busy: bool,
}

impl Indexer {
    /// Does a slice of work. It must [hear](Self::settle) of any commit that it gives.
    pub fn tend(&mut self, store: &Store, survey: &Survey) -> Result<Option<Commit>> {
        if self.line != store.own_line() {
            *self = Self { line: store.own_line(), ..Self::default() };
        }
        let Some(now) = store.clock().filter(|_| store.levels().level >= Level::SIX) else {
            return Ok(None);
        };
        let deeds = BTreeMap::from_iter(survey.deeds().map(|it| (it.value.copy.number, it)));
        self.saved
            .walks
            .retain(|copy, _| deeds.contains_key(copy) && !survey.indexed.contains(copy));
        self.saved.sweeps.retain(|copy, _| deeds.contains_key(copy));
        self.saved.is_busy = false;
        if !self.saved.has_drained && deeds.keys().any(|it| !survey.indexed.contains(it)) {
            self.draft = Some(Progress { has_drained: true, is_busy: true, ..self.saved.clone() });
            return Ok(Some(Commit::new()));
        }
        let (mut draft, mut commit, mut reads) = (self.saved.clone(), Commit::new(), 0);
        let after = self.saved.turn + 1;
        for (&number, deed) in deeds.range(after..).chain(deeds.range(..after)) {
            // So one copy's failure holds up no other.
            (self.saved.turn, draft.turn) = (number, number);
            let before = commit.ops.len();
            if !survey.indexed.contains(&number) {
                let next = draft.walks.entry(number).or_default();
                adopt(store, deed.value.copy, next, (&mut commit, &mut reads))?;
            } else if draft.sweeps.get(&number).is_none_or(|it| it.0 <= now) {
                let sweep = draft.sweeps.entry(number).or_default();
                let rest =
                    sweep_hints(store, (survey, deed), (now, &sweep.1), (&mut commit, &mut reads))?;
                *sweep = rest.map_or((now + SWEEP, Bytes::new()), |it| (now, it));
            }
            if commit.ops.len() > before {
                commit = commit.under(deed.value.key(), deed.version);
            }
            // The store takes a commit's timers to be of the last deed that it names.
            draft.is_busy = reads >= READS || commit.ops.iter().any(|it| it.shard() != DEEDS_SHARD);
            if draft.is_busy {
                break;
            }
        }
        if commit.ops.is_empty() {
            self.saved = draft;
            return Ok(None);
        }
        self.draft = Some(draft);
        Ok(Some(commit))
    }

    /// Takes in whether that commit is known to be saved.
    pub fn settle(&mut self, is_saved: bool) {
        if let Some(draft) = self.draft.take().filter(|_| is_saved) {
            self.saved = draft;
        }
    }

    /// Whether it has more to do now.
    pub fn is_busy(&self) -> bool {
        self.saved.is_busy
    }
}

/// Puts again the timers from `next` on that lack a mark or a hint, and the store adds those. It walks
/// all of `copy`, since a part that does not serve may come to.
fn adopt(
    store: &Store,
    copy: Copy,
    next: &mut Bytes,
    (commit, reads): (&mut Commit, &mut usize),
) -> Result<()> {
    let (all, mut limit) = (Scan::prefix(copy.first_shard, copy.key(b"")), 1);
    while *reads < READS {
        let page = store.scan(all.clone().resume(next.clone()).limit(limit))?;
        let Some(first) = page.entries.first() else {
            *commit = std::mem::take(commit).put(DEEDS_SHARD, index::indexed(copy.number), "");
            break;
        };
        (*next, limit, *reads) = (next_stop(&first.key), 1, *reads + 1);
        for timer in page.entries.iter().take_while(|it| timers::split(&it.key).is_some()) {
            if !is_adopted(store, copy, timer)? {
                let Item { key, value, .. } = timer.clone();
                let there =
                    std::mem::take(commit).when(copy.first_shard, key.clone(), Expect::Present);
                *commit = there.put(copy.first_shard, key, value);
            }
            *next = [&timer.key[..], &[0]].concat().into();
            (limit, *reads) = (TOGETHER.min(4 * page.entries.len()), *reads + 2);
        }
    }
    Ok(())
}

fn is_adopted(store: &Store, copy: Copy, timer: &Item) -> Result<bool> {
    let hint = Hint::of(&timer.key).ok_or_else(unreadable)?;
    if store.get(copy.first_shard, hint.key())?.is_none() {
        return Ok(false);
    }
    let (shard, key) = place_of(copy, timer);
    let Some(mark) = index::mark(&key) else { return Ok(true) };
    Ok(store.get(shard, mark)?.and_then(|it| Due::decode(&it.value)) == Due::of(&timer.key))
}

/// Deletes some overdue hints from `start` on that have no timer left, and says where that goes on.
fn sweep_hints(
    store: &Store,
    (survey, deed): (&Survey, &Saved<Part>),
    (now, start): (u64, &Bytes),
    (commit, reads): (&mut Commit, &mut usize),
) -> Result<Option<Bytes>> {
    let copy = deed.value.copy;
    let end = Hint::bound(copy.number, survey.skew(copy).to_copy(now).saturating_sub(SWEEP));
    let overdue = Scan { end: Some(end.max(start.clone())), ..hints(copy) };
    let page = store.scan(overdue.resume(start.clone()).limit(TOGETHER))?;
    *reads += 1 + 4 * page.entries.len();
    let parts = survey.parts.iter().map(|it| &it.value);
    let idle = Vec::from_iter(parts.filter(|it| it.copy == copy && !survey.serves(it)));
    for Item { key, .. } in page.entries {
        let hint = Hint::parse(&key).ok_or_else(unreadable)?;
        // No timer is ever set for a time that has passed, so none can come meanwhile.
        let is_its =
            |it: &Item| Due::of(&it.key).is_some_and(|it| it.deadline == hint.first.deadline);
        if !idle.iter().any(|it| it.positions.contains(Position(hint.position)))
            && !firsts_from(store, copy, hint)?.iter().any(is_its)
        {
            *commit = std::mem::take(commit).delete(copy.first_shard, key);
        }
    }
    Ok(page.cursor)
}
