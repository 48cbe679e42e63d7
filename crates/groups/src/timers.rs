//! A group's [timers]. These always hold:
//!
//! 1. A key never goes early. Time is lost while no copy runs, and while its range is sealed.
//! 2. By the partition's clock, no read that begins 100 ms after the deadline shows it. If its delete
//!    is late, such a read waits. No commit sees it after the deadline at all.
//! 3. Only a saved delete hides it from a linearizable read, so all copies agree and nothing reappears.
//! 4. Nothing is written until a timer is due, and then only its key's shard and the copy's first.
//! 5. Any delete of the key ends its timer. The store sees to that, by the [index].

#[cfg(feature = "host")]
mod agenda;
#[cfg(feature = "host")]
mod first_load;
#[cfg(feature = "host")]
mod indexer;
#[cfg(feature = "host")]
mod search;
#[cfg(feature = "host")]
mod timekeeper;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use shardroot_types::timers::index::{self, Hint};
use shardroot_types::timers::{self, PLACE_DIGITS, QUEUE, Skew};
use shardroot_types::{
    Blank, DEEDS_SHARD, Fill, Group, Item, Op, Result, Scan, ShardId, Versioned,
};
use xxhash_rust::xxh3::xxh3_64;

#[cfg(feature = "host")]
pub use self::agenda::Agenda;
#[cfg(feature = "host")]
pub use self::first_load::FirstLoad;
#[cfg(feature = "host")]
pub use self::indexer::Indexer;
#[cfg(feature = "host")]
pub use self::timekeeper::{Expiry, Timekeeper};
use crate::keys::{self, Copy};
use crate::{Position, Positions};

/// A timer on a caller's key, as a dump has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Timer {
    /// The name of the key's lane.
    pub lane: Bytes,
    /// As its caller wrote it.
    pub key: Bytes,
    /// How long it had still to run, at most.
    pub left: Duration,
    /// A hash of its group, its deadline and the commit that set it, so no other history has it for another
    /// timer. A node of release 0.6.0 gives none.
    pub id: Option<u64>,
}

impl Timer {
    /// Whether it is in a lane that `group` lists, or that lists none.
    pub fn is_in(&self, group: &Group) -> bool {
        group.lanes.is_empty() || group.lanes.contains(&self.lane)
    }

    /// The one that is stored as `item`, when its copy's clock has `now`. `None` if it is on an own key.
    pub fn of(item: &Item, now: u64) -> Option<Self> {
        let ((_, deadline), key) = (timers::split(&item.key)?, target(item));
        let (lane, left) = (keys::lane_of(&key)?.into(), deadline.saturating_sub(now));
        let key = key.slice(keys::prefix_len(&key)..);
        let id = Some(xxh3_64(keys::split(&item.key)?.1.portable));
        Some(Self { lane, key, left: Duration::from_micros(left), id })
    }
}

/// Whether the stored `timer` is of an earlier life of its key, and has only yet to be dropped. `get` reads
/// the root that has it.
pub fn has_ended(
    copy: Copy,
    timer: &Item,
    get: impl Fn(ShardId, &[u8]) -> Result<Option<Versioned>>,
) -> Result<bool> {
    if get(DEEDS_SHARD, &index::indexed(copy.number))?.is_some() {
        return Ok(false);
    }
    let (shard, key) = place_of(copy, timer);
    let Some((birth, due)) = index::birth(&key).zip(index::Due::of(&timer.key)) else {
        return Ok(false);
    };
    Ok(get(shard, &birth)?.is_some_and(|it| due.is_before(&it.value)))
}

/// What the timers of the group `name` begin with.
pub fn queue(copy: Copy, (position, name): (Position, &[u8])) -> Bytes {
    copy.own_key(position, name, &QUEUE[1..])
}

/// All of them.
pub fn scan(copy: Copy, name: &[u8]) -> Scan {
    Scan::prefix(copy.first_shard, queue(copy, (Position::of(name), name)))
}

/// The marks of the group of the stored `key`, in each shard of `copy`.
pub(crate) fn marks(copy: Copy, key: &[u8]) -> impl Iterator<Item = Scan> {
    let prefix = Bytes::from(index::marks(key));
    copy.all_shards().map(move |shard| Scan::prefix(shard, prefix.clone()))
}

/// What a move to `to` makes of a `key` of the copy `from`, if that is a hint for any of `positions`.
pub(crate) fn moved_hint(
    key: &[u8],
    (from, positions): (Copy, &Positions),
    to: Copy,
) -> Option<Bytes> {
    let hint = Hint::parse(key).filter(|it| it.copy == from.number)?;
    positions.contains(Position(hint.position)).then(|| Hint { copy: to.number, ..hint }.key())
}

/// The operations that remove what the index of `copy` has apart from its groups.
pub(crate) fn end(copy: Copy) -> impl Iterator<Item = Op> {
    let (start, end) = (index::flag(copy.number), Some(index::end(copy.number)));
    let clear = move |shard| Op::DeleteRange {
        shard,
        start: start.clone(),
        end: end.clone(),
        before_seq: None,
    };
    let record = Op::Delete { shard: DEEDS_SHARD, key: index::indexed(copy.number) };
    copy.all_shards().map(clear).chain([record])
}

/// The operation, at `place` in its commit, that has the stored `key` deleted `after` that long. If the
/// append at the place `appended` is to complete it, `key` is that one's prefix.
pub fn set(copy: Copy, key: &Bytes, appended: Option<u32>, after: Duration, place: usize) -> Op {
    let group = keys::group_len(key);
    let mut own = Vec::with_capacity(group + QUEUE.len() + 2 + PLACE_DIGITS);
    own.extend(key[..group].iter().chain(&QUEUE).chain(b"--"));
    keys::put_hex(&mut own, place as u64, PLACE_DIGITS);
    let (at, value) = (group + QUEUE.len(), key.slice(group..));
    let deadline = Blank::of_key(at, Fill::Deadline(after, Skew::key(copy.number)));
    let number = appended.map(|op| Blank::of_value(value.len(), Fill::Number(op)));
    let blanks = [deadline, Blank::of_key(at + 1, Fill::Seq)].into_iter().chain(number).collect();
    Op::PutWith { shard: copy.first_shard, key: own.into(), value, blanks }
}

/// Turns each [`Op::DeleteAfter`] among `ops`, which have stored keys, into its timer.
pub(crate) fn set_all(copy: Copy, ops: &mut [Op]) -> Result<(), String> {
    let mut numbered = timers::numbered(ops).into_iter().peekable();
    for (place, op) in ops.iter_mut().enumerate() {
        let Op::DeleteAfter { key, after, .. } = &*op else { continue };
        timers::check(*after)?;
        let why = "a timer is for an appended key, but the commit has no append to that prefix";
        let writer = numbered.next_if(|it| it.timer == place).map(|it| it.writer.ok_or(why));
        let appended = writer.transpose()?.map(|(_, append)| append);
        *op = set(copy, key, appended, *after, place);
    }
    Ok(())
}

/// For each of a caller's `ops`, how long the value that it writes was to last. A timer on such a value
/// has the same, and any other operation has none.
pub(crate) fn lives<'a>(ops: &'a [Op]) -> Vec<Option<Duration>> {
    // Each written key, and each timer's: its lane, what was given of it, and the append that ends it.
    let mut names = Vec::from_iter((0..).zip(ops).map(|(at, op)| match op {
        Op::Put { shard, key, .. }
        | Op::Add { shard, key, .. }
        | Op::DeleteAfter { shard, key, .. } => Some((*shard, key, None)),
        Op::PutWith { shard, key, blanks, .. } if Blank::length(blanks, true) == 0 => {
            Some((*shard, key, None))
        }
        _ => op.numbered_by(at).map(|(prefix, append)| (op.shard(), prefix, Some(append))),
    }));
    for it in timers::numbered(ops) {
        names[it.timer] = it.writer.and_then(|(at, _)| names[at]);
    }
    // Each life's shortest timer and whether it has a value, and the lives that no delete has ended.
    let mut all = Vec::<(Option<Duration>, bool)>::new();
    let mut open = BTreeMap::<(u32, &Bytes, Option<u32>), usize>::new();
    let mut life_of = |(op, name): (&'a Op, Option<_>)| {
        match op {
            Op::Delete { shard, key } => _ = open.remove(&(*shard, key, None)),
            Op::DeleteRange { shard, start, end, before_seq } => {
                let inside = open.range((*shard, start, None)..).take_while(|(name, _)| {
                    name.0 == *shard && end.as_ref().is_none_or(|end| name.1 < end)
                });
                // One that goes by version spares the commit's own values.
                let ended = inside.filter(|it| before_seq.is_none() || !all[*it.1].1);
                for name in Vec::from_iter(ended.map(|it| *it.0)) {
                    open.remove(&name);
                }
            }
            _ => {}
        }
        let nth = *open.entry(name?).or_insert(all.len());
        all.resize(all.len().max(nth + 1), (None, false));
        match op {
            Op::DeleteAfter { after, .. } => {
                all[nth].0 = all[nth].0.into_iter().chain([*after]).min()
            }
            _ => all[nth].1 = true,
        }
        Some(nth)
    };
    let lives = Vec::from_iter(ops.iter().zip(names).map(&mut life_of));
    lives.into_iter().map(|nth| all[nth?].0.filter(|_| nth.is_some_and(|it| all[it].1))).collect()
}

/// The operation of a take that sets the clock of `copy` going from `time`.
pub(crate) fn resume(copy: Copy, time: u64) -> Op {
    let (key, value) = (Skew::key(copy.number), Bytes::copy_from_slice(&timers::spell(time)));
    let blanks = [Blank::of_value(value.len(), Fill::Now)].into();
    Op::PutWith { shard: DEEDS_SHARD, key, value, blanks }
}

/// Whether `op` ends a timer that has run out. An erasure ends them by a range.
pub(crate) fn has_run_out(op: &Op) -> bool {
    matches!(op, Op::Delete { key, .. } if timers::split(key).is_some())
}

/// The stored key that `timer` deletes.
fn target(timer: &Item) -> Bytes {
    index::target(&timer.key, &timer.value).into()
}

/// The same, with its shard.
fn place_of(copy: Copy, timer: &Item) -> (ShardId, Bytes) {
    let key = target(timer);
    let stem = keys::split(&key).map_or(&[][..], |(_, stored)| stored.stem);
    (copy.shard_of(keys::hash(stem)), key)
}

#[cfg(feature = "host")]
fn unreadable() -> shardroot_types::Error {
    let why = "a timer cannot be read by this release: use a newer one";
    shardroot_types::Error::Invalid(why.into())
}

/// The bound below the timers in `queue` with that `deadline` or a later one.
#[cfg(feature = "host")]
fn bound(queue: &[u8], deadline: u64) -> Bytes {
    [queue, &timers::spell(deadline)].concat().into()
}
