//! The [`Timekeeper`].
//!
//! It learns of timers in two ways: it [searches](Search) each deed, and the store tells it of all that
//! are set. It keeps only the queues that are due soon, and nothing that cannot be read again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use shardroot_store::timers::{self, PLACE_DIGITS, TOGETHER, index};
use shardroot_store::{Bytes, Commit, Error, Expect, Item, Result, Scan, Seq, Store, limits};

use super::agenda::{Agenda, Queue};
use super::search::Search;
use super::{bound, place_of, unreadable};
use crate::keys::{self, Copy};
use crate::records::{Part, Saved, Survey};

/// The most timers that one commit ends: in a queue's first turn, and while it is behind. So a flood in
/// many groups holds up another's for little, and other groups' commits never wait for long.
const TURNS: [usize; 2] = [32, TOGETHER];
/// The same with its part of the [credit](MOST_CREDIT).
const LONGEST_TURN: usize = 8 * TOGETHER;
/// The most bytes of values that one commit ends in a held group. That leaves room for their keys.
const PRESERVED_BYTES: usize = 3 * limits::VALUE_BYTES;
/// How many are read first. Most looks find one that is due, and the next.
const GLANCE: usize = 4;
/// A slice takes no further queue once it has so many timers, and each look counts for some.
const SLICE: usize = 1024;
const LOOK: usize = 4;
/// Beyond that it may end as many as callers have set since the last, up to this. A slice waits in the
/// queue of commits, so one of a fixed size would fall behind without end while that queue is long.
const MOST_CREDIT: usize = 16 * SLICE;
/// The most steps of searches in one slice.
const STEPS: usize = 8;
/// Searches look so many microseconds ahead. That is far more than lies between two slices.
const AHEAD: u64 = 2_000_000;
/// They wait while so many queues that they have found are yet to be done.
const MOST_NEAR: usize = 1 << 15;
/// A follower looks at a queue so many microseconds after it fell due, when its leader should be done.
const FOLLOWERS_WAIT: u64 = 45_000;

/// Keeps the [`Agenda`], and on a leader finds the commits that carry out what is due.
pub struct Timekeeper {
    agenda: Arc<Agenda>,
    /// See [`Store::opening`].
    opening: Option<u64>,
    /// The queues that are neither behind nor in an [`Expiry`], by when they are due on the partition's clock.
    waiting: BTreeSet<(u64, Bytes)>,
    /// They take turns.
    behind: VecDeque<Bytes>,
    /// By their deeds' keys and tenures.
    searches: BTreeMap<(Bytes, Seq), Search>,
    /// On the partition's clock, how far they look.
    horizon: u64,
    /// One of them has yet to come that far, and could go on.
    is_searching: bool,
    /// The `seq` of the last survey.
    surveyed: Option<Seq>,
    /// When the first queue in an `Expiry` fell due.
    expiring: Option<u64>,
    /// The last slice had no room for all the queues that were due.
    is_cut_short: bool,
    /// How many timers this slice may still end beyond its size.
    credit: usize,
}

/// A commit that deletes some of one group's keys and their timers.
pub struct Expiry {
    /// It depends on the deed and on those timers, so it may be made at any time.
    pub commit: Commit,
    queue: Bytes,
    /// What is left once it is saved.
    rest: Option<Queue>,
}

impl Timekeeper {
    /// One that keeps `agenda`.
    pub fn new(agenda: Arc<Agenda>) -> Self {
        let (opening, waiting, behind, searches, horizon, surveyed, expiring) = Default::default();
        let (is_searching, is_cut_short) = (false, false);
        Self {
            agenda,
            opening,
            waiting,
            behind,
            searches,
            horizon,
            is_searching,
            surveyed,
            expiring,
            is_cut_short,
            credit: 0,
        }
    }

    /// Does a slice of work. Only if it `leads` does it give expiries, which must all be
    /// [settled](Self::settle) before the next. One queue's failure holds up no other.
    pub fn tend(&mut self, store: &Store, survey: &Survey, leads: bool) -> Vec<Result<Expiry>> {
        if self.opening != Some(store.opening()) {
            self.agenda.begin(store);
            *self = Self { opening: Some(store.opening()), ..Self::new(self.agenda.clone()) };
        }
        assert!(self.expiring.is_none(), "the last slice was settled");
        let Some(now) = store.clock() else { return Vec::new() };
        self.horizon = now + AHEAD;
        store.take_new_timers(|new| {
            if new.is_none() {
                self.agenda.known.write().reach.clear();
                self.searches.clear();
                self.surveyed = None;
            }
            self.follow(survey);
            let set = new.as_ref().map_or(usize::MAX, |new| new.iter().map(|it| it.count).sum());
            self.credit = set.min(MOST_CREDIT);
            for it in new.into_iter().flatten() {
                if self.must_remember(survey, &it.queue, it.deadline) {
                    self.note(survey, it.queue, it.deadline);
                }
            }
            self.publish(survey);
        });
        let urged = std::mem::take(&mut *self.agenda.urged.lock());
        urged.into_iter().for_each(|queue| self.note(survey, queue, 0));
        let mut found = Vec::from_iter(self.search(store, survey).into_iter().map(Err));

        let now = if leads { now } else { now.saturating_sub(FOLLOWERS_WAIT) };
        let (mut spent, mut turns_behind) = (0, self.behind.len());
        while spent < SLICE && self.waiting.first().is_some_and(|it| it.0 <= now) {
            let (_, queue) = self.waiting.pop_first().expect("it has a first");
            found.extend(self.turn(store, survey, (queue, leads.then_some(TURNS[0])), &mut spent));
        }
        self.is_cut_short = spent >= SLICE;
        spent = spent.min(SLICE - 1);
        while spent < SLICE && turns_behind > 0 {
            let queue = self.behind.pop_front().expect("they were counted");
            // A held group's commit has no room for more keys.
            let part = if survey.legal.cover(&queue) { 0 } else { self.credit / turns_behind };
            let most = (TURNS[1] + part).min(LONGEST_TURN);
            found.extend(self.turn(store, survey, (queue, leads.then_some(most)), &mut spent));
            turns_behind -= 1;
        }
        self.publish(survey);
        found
    }

    /// Takes back all of a slice's expiries, each with whether its commit is known to be saved.
    pub fn settle(&mut self, survey: &Survey, ended: impl IntoIterator<Item = (Expiry, bool)>) {
        for (Expiry { queue, rest, .. }, is_saved) in ended {
            if is_saved { self.place_rest(survey, queue, rest) } else { self.put_behind(queue) }
        }
        self.expiring = None;
        self.publish(survey);
    }

    /// How long it has nothing to do, unless new timers come. Those run for a second at least.
    pub fn rest(&self, store: &Store) -> Duration {
        let next =
            self.waiting.first().zip(store.clock()).map(|(it, now)| it.0.saturating_sub(now));
        match self.behind.is_empty() && !self.is_searching {
            true => next.map_or(Duration::MAX, Duration::from_micros),
            false => Duration::ZERO,
        }
    }

    /// Whether its last slice has left work that a leader should not put off.
    pub fn is_behind(&self) -> bool {
        self.is_cut_short || self.is_searching || !self.behind.is_empty()
    }

    /// How many queues it keeps in memory.
    pub fn queues(&self) -> usize {
        self.agenda.known.read().queues.len()
    }

    /// How long ago the oldest timer that it knows of fell due.
    pub fn lateness(&self, store: &Store, survey: &Survey) -> Duration {
        let known = self.agenda.known.read();
        let behind = self.behind.iter().map(|it| on_partition(survey, it, known.queues[it].due));
        let due =
            behind.chain(self.waiting.first().map(|it| it.0)).chain(self.unfound(survey)).min();
        Duration::from_micros(
            due.zip(store.clock()).map_or(0, |(due, now)| now.saturating_sub(due)),
        )
    }

    /// Takes in the deeds of `survey`. A queue that has left is forgotten when it falls due.
    fn follow(&mut self, survey: &Survey) {
        if self.surveyed.replace(survey.seq) == Some(survey.seq) {
            return;
        }
        let (mut earlier, known) =
            (std::mem::take(&mut self.searches), &mut *self.agenda.known.write());
        for deed in survey.deeds() {
            let (name, copy) = (name_of(deed), deed.value.copy);
            let is_indexed = survey.indexed.contains(&copy.number);
            let search = match earlier.remove(&name) {
                Some(search) if search.is_indexed == is_indexed => search,
                Some(_) => {
                    // Its walk has found queues however far off they are.
                    let start = copy.key(b"");
                    let is_its = |it: &(u64, Bytes)| {
                        it.1.starts_with(&start)
                            && copy.holds(&it.1, &deed.value.positions).is_some()
                    };
                    for (_, queue) in self.waiting.extract_if(.., is_its) {
                        known.queues.remove(&queue);
                    }
                    known.queues.shrink_to(2 * known.queues.len());
                    Search::new(deed.clone(), is_indexed)
                }
                None => Search::new(deed.clone(), is_indexed),
            };
            self.searches.insert(name, search);
        }
        known.reach = self.searches.iter().map(|(name, it)| (name.clone(), it.reach)).collect();
        // Reads must not go by what was published for the queues that it has just forgotten.
        self.agenda.publish(0, 0);
    }

    /// Takes the searches that are furthest behind some steps on. One's failure holds up no other.
    fn search(&mut self, store: &Store, survey: &Survey) -> Vec<Error> {
        let near = self.waiting.range(..(self.horizon + 1, Bytes::new()));
        let is_full = self.waiting.len() + self.behind.len() >= MOST_NEAR
            && near.take(MOST_NEAR).count() + self.behind.len() >= MOST_NEAR;
        let lag = |(name, it): (&(Bytes, Seq), &Search)| {
            let reach = survey.skew(it.deed.value.copy).to_partition(it.reach);
            let horizon = survey.skew(it.deed.value.copy).to_copy(self.horizon);
            (it.reach <= horizon && !is_full)
                .then(|| (!it.is_indexed, reach, name.clone(), horizon))
        };
        let mut open = BTreeSet::from_iter(self.searches.iter().filter_map(lag));
        let (mut errors, mut steps) = (Vec::new(), 0);
        while steps < STEPS + STEPS * self.credit / SLICE
            && let Some((is_walk, _, name, horizon)) = open.pop_first()
        {
            let search = self.searches.get_mut(&name).expect("it was just listed");
            let found = match search.step(store, horizon) {
                Ok(found) => found,
                Err(error) => {
                    errors.push(error);
                    continue;
                }
            };
            let (reach, skew) = (search.reach, survey.skew(search.deed.value.copy));
            steps += usize::from(reach <= horizon || !found.is_empty());
            found.into_iter().for_each(|(queue, deadline)| self.note(survey, queue, deadline));
            self.agenda.known.write().reach.insert(name.clone(), reach);
            open.extend(
                (reach <= horizon).then(|| (is_walk, skew.to_partition(reach), name, horizon)),
            );
        }
        self.is_searching = !open.is_empty();
        errors
    }

    /// On the partition's clock, the deadlines at which the searches that have begun stand.
    fn unfound(&self, survey: &Survey) -> impl Iterator<Item = u64> {
        let open = self.searches.values().filter(|it| (1..u64::MAX).contains(&it.reach));
        open.map(|it| survey.skew(it.deed.value.copy).to_partition(it.reach))
    }

    /// Whether no search will find `queue` in time for a timer with that `deadline`.
    fn must_remember(&mut self, survey: &Survey, queue: &[u8], deadline: u64) -> bool {
        let Some(deed) = deed_of(survey, queue) else { return false };
        let (name, horizon) = (name_of(deed), survey.skew(deed.value.copy).to_copy(self.horizon));
        let Some(search) = self.searches.get_mut(&name) else { return false };
        let (before, must) = (search.reach, search.leaves_to_memory(deadline, horizon));
        if search.reach != before {
            self.agenda.known.write().reach.insert(name, search.reach);
        }
        must
    }

    /// Takes in that `queue` has a timer with that `deadline`.
    fn note(&mut self, survey: &Survey, queue: Bytes, deadline: u64) {
        // A later deed is searched, and its skew is not known yet.
        if deed_of(survey, &queue).is_none() {
            return;
        }
        let before = self.agenda.known.read().queues.get(&queue).copied();
        match before {
            Some(before) if before.due <= deadline => {}
            Some(Queue { is_behind: true, .. }) => {
                let earlier = Queue { due: deadline, is_behind: true };
                self.agenda.known.write().queues.insert(queue, earlier);
            }
            _ => {
                if let Some(Queue { due, .. }) = before {
                    self.waiting.remove(&(on_partition(survey, &queue, due), queue.clone()));
                }
                self.place(survey, queue, Some(Queue { due: deadline, is_behind: false }));
            }
        }
    }

    /// Looks at `queue`, and ends at `most` so many of its timers.
    fn turn(
        &mut self,
        store: &Store,
        survey: &Survey,
        (queue, most): (Bytes, Option<usize>),
        spent: &mut usize,
    ) -> Option<Result<Expiry>> {
        *spent += LOOK;
        let Some(deed) = deed_of(survey, &queue) else {
            self.place(survey, queue, None);
            return None;
        };
        let (copy, from) = (deed.value.copy, self.agenda.known.read().queues[&queue].due);
        let all = Scan::prefix(copy.first_shard, queue.clone()).resume(bound(&queue, from));
        let (is_held, found) =
            (survey.legal.cover(&queue), read_due(store, survey, (copy, all), most));
        let (due, rest) =
            match found.and_then(|it| if is_held { bearable(store, copy, it) } else { Ok(it) }) {
                Ok(found) => found,
                Err(error) => {
                    self.put_behind(queue);
                    return Some(Err(error));
                }
            };
        if due.is_empty() {
            self.place_rest(survey, queue, rest);
            return None;
        }
        match self.credit.checked_sub(due.len()) {
            Some(left) => (self.credit, *spent) = (left, *spent - LOOK),
            None => *spent += due.len(),
        }
        let mut commit = Commit::new().under(deed.value.key(), deed.version);
        if is_held {
            commit = commit.preserving(copy.first_shard, &queue[..keys::group_len(&queue)]);
        }
        let is_indexed = survey.indexed.contains(&copy.number);
        match due.into_iter().try_fold(commit, |all, it| end(store, all, (copy, is_indexed), it)) {
            Ok(commit) => {
                let due = on_partition(survey, &queue, from);
                self.expiring = self.expiring.into_iter().chain([due]).min();
                Some(Ok(Expiry { commit, queue, rest }))
            }
            Err(error) => {
                self.put_behind(queue);
                Some(Err(error))
            }
        }
    }

    /// As [`place`](Self::place), after its turn.
    fn place_rest(&mut self, survey: &Survey, queue: Bytes, rest: Option<Queue>) {
        let rest = rest.filter(|it| it.is_behind || self.must_remember(survey, &queue, it.due));
        self.place(survey, queue, rest);
    }

    /// Says how a `queue` stands that is in neither line.
    fn place(&mut self, survey: &Survey, queue: Bytes, state: Option<Queue>) {
        let queues = &mut self.agenda.known.write().queues;
        let Some(state) = state else {
            queues.remove(&queue);
            return;
        };
        queues.insert(queue.clone(), state);
        match state.is_behind {
            true => self.behind.push_back(queue),
            false => _ = self.waiting.insert((on_partition(survey, &queue, state.due), queue)),
        }
    }

    fn put_behind(&mut self, queue: Bytes) {
        self.agenda.known.write().queues.get_mut(&queue).expect("it is known").is_behind = true;
        self.behind.push_back(queue);
    }

    fn publish(&self, survey: &Survey) {
        let unsearched = self.searches.values().filter(|it| it.reach == 0);
        let through = unsearched.map(|it| it.deed.version - 1).chain(self.surveyed).min();
        let due = self.waiting.first().map(|it| it.0).into_iter().chain(self.expiring);
        let due = due.chain(self.unfound(survey)).min();
        let calm_until = if self.behind.is_empty() { due.unwrap_or(u64::MAX) } else { 0 };
        self.agenda.publish(through.unwrap_or(0), calm_until);
    }
}

/// At `most` so many of the timers in `rest` that are due, and how their queue stands without them. A
/// follower takes none.
fn read_due(
    store: &Store,
    survey: &Survey,
    (copy, mut rest): (Copy, Scan),
    most: Option<usize>,
) -> Result<(Vec<Item>, Option<Queue>)> {
    let (most, wait) = most.map_or((0, FOLLOWERS_WAIT), |most| (most, 0));
    let (mut due, mut limit) = (Vec::<Item>::new(), GLANCE.min(most + 1));
    loop {
        let page = store.scan(rest.clone().limit(limit))?;
        let now = store.clock().ok_or_else(Error::closed)?.saturating_sub(wait);
        let now = survey.skew(copy).to_copy(now);
        for timer in page.entries {
            let deadline = deadline_of(&timer)?;
            if deadline > now {
                return Ok((due, Some(Queue { due: deadline, is_behind: false })));
            } else if due.len() == most {
                // One commit's keys go together, unless they are too many for any turn.
                let whole = due.partition_point(|it| setting(it) != setting(&timer));
                due.truncate(if whole > 0 || most < TURNS[1] { whole } else { most });
                return Ok((due, Some(Queue { due: deadline, is_behind: true })));
            }
            due.push(timer);
        }
        let Some(cursor) = page.cursor else { return Ok((due, None)) };
        (rest, limit) = (rest.resume(cursor), (8 * limit).min(most + 1 - due.len()));
    }
}

/// As many of the `due` timers of a held group as one commit can preserve the values of.
fn bearable(
    store: &Store,
    copy: Copy,
    (mut due, rest): (Vec<Item>, Option<Queue>),
) -> Result<(Vec<Item>, Option<Queue>)> {
    let mut bytes = 0;
    for (at, timer) in due.iter().enumerate() {
        let (shard, key) = place_of(copy, timer);
        bytes += store.get(shard, key)?.map_or(0, |it| it.value.len());
        if bytes > PRESERVED_BYTES {
            let whole = due[..at].partition_point(|it| setting(it) != setting(timer));
            let kept = if whole > 0 { whole } else { at };
            let rest = Queue { due: deadline_of(&due[kept])?, is_behind: true };
            due.truncate(kept);
            return Ok((due, Some(rest)));
        }
    }
    Ok((due, rest))
}

/// Adds what deletes `timer` and its key. A delete, or another leader, may have ended it first.
///
/// In an indexed copy the key's mark is that timer's, so the store need read nothing in the key's shard.
/// In another it spares a key that was born after it was set.
fn end(
    store: &Store,
    commit: Commit,
    (copy, is_indexed): (Copy, bool),
    timer: Item,
) -> Result<Commit> {
    let (shard, key) = place_of(copy, &timer);
    let mark = index::mark(&key).filter(|_| is_indexed);
    let mut commit = commit.when(copy.first_shard, timer.key.clone(), Expect::Present);
    if !is_indexed && let Some(birth) = index::birth(&key) {
        let due = index::Due::of(&timer.key).ok_or_else(unreadable)?;
        let expect = match store.get(shard, birth.clone())? {
            Some(it) if due.is_before(&it.value) => {
                return Ok(commit.delete(copy.first_shard, timer.key));
            }
            found => found.map_or(Expect::Absent, |it| Expect::Version(it.version)),
        };
        commit = commit.when(shard, birth, expect);
    }
    let commit =
        mark.into_iter().fold(commit.delete(shard, key), |it, mark| it.delete(shard, mark));
    Ok(commit.delete(copy.first_shard, timer.key))
}

fn deadline_of(timer: &Item) -> Result<u64> {
    timers::split(&timer.key).map(|it| it.1).ok_or_else(unreadable)
}

/// What the timers share that one commit has set for one time.
fn setting(timer: &Item) -> &[u8] {
    &timer.key[..timer.key.len() - PLACE_DIGITS]
}

fn name_of(deed: &Saved<Part>) -> (Bytes, Seq) {
    (deed.value.key(), deed.version)
}

fn deed_of<'a>(survey: &'a Survey, queue: &[u8]) -> Option<&'a Saved<Part>> {
    let (copy, keys::Stored { position, .. }) = keys::split(queue)?;
    let mut parts = survey.parts.iter().filter(|it| it.value.copy.number == copy);
    parts.find(|it| survey.serves(&it.value) && it.value.positions.contains(position))
}

/// When the partition's clock reaches a `deadline` of `queue`.
fn on_partition(survey: &Survey, queue: &[u8], deadline: u64) -> u64 {
    let skew = keys::split(queue).and_then(|(copy, _)| survey.skews.get(&copy).copied());
    skew.unwrap_or_default().to_partition(deadline)
}
