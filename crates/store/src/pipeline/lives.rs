//! Ties each [timer](timers) to one life of its key, which runs from a put until any delete.
//!
//! These hold in an [indexed](index) copy, after every commit that rests on a deed:
//!
//! 1. A key has at most one timer, and its mark names that. Each timer has its hint.
//! 2. A key that is there has no timer from an earlier life.
//! 3. No commit has read or written a key after its deadline, since that was deleted first.
//!
//! Until a copy is indexed, a delete cannot find every timer. So a key that is put anew gets a
//! [birth](index::birth), and no timer from before that is adopted or deletes it.
//!
//! A commit pays nothing until the partition's clock runs, and then a cached flag for each shard
//! and class of keys that has never had a timer.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use shardroot_types::stored::{self, Pieces};
use shardroot_types::timers::index::{self, Class, Due, Hint};
use shardroot_types::timers::{self, Skew};
use shardroot_types::{Ahead, Bytes};

use super::blanks::skew_at;
use super::encoded::{Asked, Encoded};
use super::own_writes::OwnWrites;
use super::resolve::{Earlier, Need, Request, Stop};
use crate::commit::split_number;
use crate::format::entry::{LoggedOp, take_varint};
use crate::table::Moment;
use crate::{Cause, CommitError, Condition, DEEDS_SHARD, Expect, Op, Page, Scan, Seq, ShardId};

/// So many of the timers that one commit has set are read first, to learn whether any is left.
const GLANCE: usize = 4;

/// What a commit's timers depend on.
#[derive(Clone, Copy)]
pub(super) struct Timing {
    /// The partition's clock, if that has started.
    pub now: Option<u64>,
    /// Whether the cluster's level lets any copy have marks and hints.
    pub may_index: bool,
}

/// The marks that a commit's keys have.
#[derive(Default)]
pub(super) struct Marks {
    are_any: bool,
    /// The keys that are past their deadlines, by what their timers share.
    pub overdue: BTreeMap<Vec<u8>, BTreeMap<Due, Vec<u8>>>,
}

/// A key, and its shard.
type Name<'a> = (ShardId, Cow<'a, [u8]>);

/// Where a copy lies.
#[derive(Clone, Copy)]
struct Layout {
    number: u32,
    first_shard: ShardId,
    shards: u32,
}

/// One key's timers, while a commit's operations are taken in turn.
#[derive(Default)]
struct Life {
    /// The one that its mark had, and whether that has ended.
    stored: Option<Due>,
    has_ended: bool,
    /// The earliest that the commit has set, and whether the key has been there since.
    new: Option<(Due, bool)>,
    /// All that it has set.
    set: Vec<Due>,
}

/// Remembers whether the last shard and the last class that it was asked about have their flags.
#[derive(Default)]
struct Flags {
    shard: Option<(ShardId, bool)>,
    class: Option<((ShardId, Class), bool)>,
}

impl Request {
    /// The keys whose deadlines it must not pass unnoticed, and those that it only deletes.
    fn keys_timed(&self) -> impl Iterator<Item = (ShardId, &[u8], bool)> {
        let by_ops = self.ops.ops().filter_map(|(shard, op)| match op {
            Asked::Logged(LoggedOp::Delete { key }) => Some((shard, key, self.skip_unchanged)),
            Asked::Logged(LoggedOp::Put { key, .. }) | Asked::Add { key, .. } => {
                Some((shard, key, true))
            }
            Asked::PutWith { key, blanks, .. } if !blanks.are_in_key() => Some((shard, key, true)),
            _ => None,
        });
        let read = self.conditions.iter().map(|it| (it.shard, &it.key[..], true));
        read.chain(by_ops).filter(|it| it.0 != DEEDS_SHARD)
    }

    /// Whether timers concern it. An expiry that deletes its keys' marks has seen to those itself.
    /// Its `ops` are passed in, since resolving it may take them.
    fn has_lives(&self, ops: &Encoded) -> bool {
        let has_marks = || ops.ops().filter_map(|it| it.1.key_written()).any(index::is_mark);
        self.deed().is_some() && !(self.conditions.len() > 1 && has_marks())
    }

    fn deed(&self) -> Option<&Condition> {
        self.conditions.iter().rfind(|it| matches!(it.expect, Expect::Tenure(_)))
    }

    /// For each key, what [`marks`](Self::marks) reads in turn until one is absent.
    pub fn marks_read(&self) -> impl Iterator<Item = (ShardId, [Bytes; 3])> {
        let keys = self.has_lives(&self.ops).then(|| self.keys_timed()).into_iter().flatten();
        keys.filter_map(|(shard, key, _)| {
            let copy = Pieces::of(key)?.copy;
            Some((shard, [index::flag(copy), Class::of(key)?.flag(copy), index::mark(key)?.into()]))
        })
    }

    /// Looks for the marks of its keys.
    pub fn marks(&self, timing: Timing, earlier: &mut impl Earlier) -> Result<Marks, Stop> {
        let (mut marks, mut flags, mut on_copy) = (Marks::default(), Flags::default(), None);
        let Some(now) = timing.now.filter(|_| self.has_lives(&self.ops)) else { return Ok(marks) };
        for (shard, key, is_used) in self.keys_timed() {
            let Some(due) = flags.due_of(shard, key, earlier)? else { continue };
            marks.are_any = true;
            let now = match (on_copy, Pieces::of(key)) {
                (None, Some(it)) => {
                    *on_copy.insert(skew_at(&Skew::key(it.copy), earlier)?.to_copy(now))
                }
                (known, _) => known.expect("a key with a mark is a group's"),
            };
            if is_used && due.deadline <= now {
                marks.overdue.entry(due.setting(key)).or_default().insert(due, key.to_vec());
            }
        }
        Ok(marks)
    }

    /// The commit that ends the timers of some overdue `keys`. Unless those are to go `alone`, it takes the
    /// others of their `setting` too, if they are few enough to go together.
    pub fn expiry(
        &self,
        (setting, keys): (&[u8], &BTreeMap<Due, Vec<u8>>),
        alone: bool,
        earlier: &mut impl Earlier,
    ) -> Result<Self, Stop> {
        let layout = self.layout(earlier)?;
        let mut ended = Vec::from_iter(keys.iter().map(|(due, key)| (due.timer(key), key.clone())));
        if !alone {
            let all = Scan::prefix(layout.first_shard, setting.to_vec()).reverse();
            let page = earlier.scan(&all.limit(timers::TOGETHER))?;
            let is_indexed = is_indexed(layout.number, earlier)?;
            for it in page.entries.iter().filter(|_| page.cursor.is_none()) {
                let key = index::target(&it.key, &it.value);
                let due = Due::of(&it.key).ok_or_else(|| unreadable("a timer"))?;
                if is_indexed || !is_outlived(due, (layout.shard_of(&key), &key), earlier)? {
                    ended.push((it.key.to_vec(), key));
                }
            }
        }
        let ops = BTreeSet::from_iter(ended).into_iter().flat_map(|(timer, key)| {
            let places = [(layout.shard_of(&key), key), (layout.first_shard, timer)];
            places.map(|(shard, key)| Op::Delete { shard, key: key.into() })
        });
        let is_the_nodes =
            |it: &&Condition| matches!(it.expect, Expect::Tenure(_) | Expect::Preserving);
        Ok(Self {
            conditions: self.conditions.iter().filter(is_the_nodes).cloned().collect(),
            ops: Encoded::new(&Vec::from_iter(ops)),
            skip_unchanged: false,
            is_held: self.is_held,
            planned: None,
            handover: None,
        })
    }

    /// The deed's record begins with its form's number, and then its copy.
    fn layout(&self, earlier: &mut impl Earlier) -> Result<Layout, Stop> {
        let Condition { shard, key, .. } = self.deed().expect("only a group has timers");
        let record = earlier.get(*shard, key, Need::Value)?.and_then(|it| it.value.get(1..));
        let mut record = record.unwrap_or_default();
        match [(); 3].map(|()| take_varint(&mut record).and_then(|it| u32::try_from(it).ok())) {
            [Some(number), Some(first_shard), Some(shards @ 1..)] => {
                Ok(Layout { number, first_shard, shards })
            }
            _ => Err(unreadable("this range's deed")),
        }
    }
}

impl Layout {
    fn shard_of(self, key: &[u8]) -> ShardId {
        let hash = Pieces::of(key).map_or(0, |it| stored::hash(it.stem));
        self.first_shard + (hash % u64::from(self.shards)) as u32
    }
}

impl Flags {
    fn is_up(
        &mut self,
        shard: ShardId,
        key: &[u8],
        earlier: &mut impl Earlier,
    ) -> Result<bool, Stop> {
        // Nearly every commit ends here, so this takes no memory and parses nothing.
        if self.shard.is_none_or(|it| it.0 != shard) {
            let mut room = [0; 9];
            let Some(flag) = index::flag_for(key, &mut room) else { return Ok(false) };
            self.shard = Some((shard, earlier.get(shard, flag, Need::Version)?.is_some()));
        }
        let class = self.shard.filter(|it| it.1).and_then(|_| Class::of(key));
        let Some(class) = class else { return Ok(false) };
        if self.class.is_none_or(|it| it.0 != (shard, class)) {
            let flag = class.flag(Pieces::of(key).expect("it is in a lane").copy);
            self.class =
                Some(((shard, class), earlier.get(shard, &flag, Need::Version)?.is_some()));
        }
        Ok(self.class.is_some_and(|it| it.1))
    }

    /// What the mark of `key` says, if it has one.
    fn due_of(
        &mut self,
        shard: ShardId,
        key: &[u8],
        earlier: &mut impl Earlier,
    ) -> Result<Option<Due>, Stop> {
        let mark = self.is_up(shard, key, earlier)?.then(|| index::mark(key)).flatten();
        let Some(mark) = mark else { return Ok(None) };
        let found = earlier.get(shard, &mark, Need::Value)?;
        found
            .map(|it| Due::decode(it.value).ok_or_else(|| unreadable("a key's deadline")))
            .transpose()
    }
}

impl Life {
    /// Takes in whether the key is there.
    fn see(&mut self, is_there: bool) {
        self.has_ended |= !is_there;
        self.new = self.new.filter(|it| is_there || !it.1).map(|it| (it.0, is_there));
    }

    fn is_at_stake(&self) -> bool {
        (self.stored.is_some() && !self.has_ended) || self.new.is_some()
    }

    /// The timer that it is left with.
    fn last(&self) -> Option<Due> {
        let new = self.new.filter(|it| it.1).map(|it| it.0);
        self.stored.filter(|_| !self.has_ended).into_iter().chain(new).min()
    }
}

/// What `logged`, which `request` has come to as commit `seq`, must become, unless it can stay as it is.
pub(super) fn amend(
    (request, marks, logged): (&Request, &Marks, &Encoded),
    (seq, timing): (Seq, Timing),
    earlier: &mut impl Earlier,
) -> Result<Option<Encoded>, Stop> {
    let is_timer = |(_, op): (_, Asked<'_>)| op.key_written().and_then(timers::split).is_some();
    if !(timing.now.is_some() || logged.is_timed) || request.deed().is_none() {
        return Ok(None);
    }
    let born = births((request, logged), (seq, timing), earlier)?;
    if born.is_empty() && !(marks.are_any || request.ops.has_blanks || logged.ops().any(is_timer)) {
        return Ok(None);
    }
    let (ops, layout) = (logged.in_order(), request.layout(earlier)?);
    let indexes = timing.may_index || is_indexed(layout.number, earlier)?;
    let (mut set, mut ended) = (BTreeSet::new(), BTreeSet::new());
    for (_, op) in &ops {
        match *op {
            LoggedOp::Put { key, .. } if indexes && Due::of(key).is_some() => {
                set.insert(key.to_vec())
            }
            LoggedOp::Delete { key } if Due::of(key).is_some() => ended.insert(key.to_vec()),
            _ => false,
        };
    }
    let is_expiry = !ended.is_empty();
    let lives = match request.has_lives(logged) {
        true => follow(&ops, (request, logged.ahead), (layout, seq, indexes), earlier)?,
        false => BTreeMap::new(),
    };

    let (first, mut flags) = (layout.first_shard, Flags::default());
    let (mut void, mut added, mut raised) = (BTreeSet::new(), born, BTreeSet::new());
    let delete = |shard, key: Vec<u8>| Op::Delete { shard, key: key.into() };
    for ((shard, key), life) in lives {
        let (shard, key) = (&shard, &key[..]);
        let (last, count) = (life.last(), added.len());
        for due in life.set.iter().copied().chain(life.stored).filter(|it| Some(*it) != last) {
            let timer = due.timer(key);
            void.extend(set.take(&timer));
            // One that this commit has set was never there.
            if due.seq != seq && ended.insert(timer.clone()) {
                added.push(delete(first, timer));
            }
        }
        let mark = index::mark(key).expect("it is in a lane");
        // Feeds take a commit for an expiry if its last delete is a timer's.
        if added.len() > count || (last.is_none() && life.stored.is_some()) {
            added.push(delete(*shard, mark.clone()));
        }
        if let Some(due) = last.filter(|_| added.len() > count || last != life.stored) {
            added.push(Op::Put { shard: *shard, key: mark.into(), value: due.encode().into() });
            if !flags.is_up(*shard, key, earlier)? {
                let class = Class::of(key).expect("it is in a lane");
                raised.extend(
                    [index::flag(layout.number), class.flag(layout.number)].map(|it| (*shard, it)),
                );
            }
        }
    }
    added.extend(raised.into_iter().map(|(shard, key)| Op::Put {
        shard,
        key,
        value: Bytes::new(),
    }));
    if indexes {
        added.extend(hints((&set, &ended), first, earlier)?);
    }
    if added.is_empty() && void.len() == ops.len() && !request.skip_unchanged {
        // Its caller must get a receipt that a retry can find.
        added.extend(void.first().cloned().map(|timer| delete(first, timer)));
    } else if added.is_empty() && void.is_empty() {
        return Ok(None);
    }
    let is_void =
        |op: &LoggedOp<'_>| matches!(op, LoggedOp::Put { key, .. } if void.contains(*key));
    let kept = ops.into_iter().filter(|it| !is_void(&it.1));
    let added = added.iter().map(|op| match op {
        Op::Put { shard, key, value } => (*shard, LoggedOp::put(key, value)),
        Op::Delete { shard, key } => (*shard, LoggedOp::Delete { key }),
        _ => unreachable!("no other is added"),
    });
    let all: Vec<_> =
        if is_expiry { added.chain(kept).collect() } else { kept.chain(added).collect() };
    Ok(Some(logged.rewritten(all)))
}

fn is_indexed(copy: u32, earlier: &mut impl Earlier) -> Result<bool, Stop> {
    Ok(earlier.get(DEEDS_SHARD, &index::indexed(copy), Need::Version)?.is_some())
}

/// Whether the timer that is `due` was set in an earlier life of `key`.
fn is_outlived(
    due: Due,
    (shard, key): (ShardId, &[u8]),
    earlier: &mut impl Earlier,
) -> Result<bool, Stop> {
    let Some(birth) = index::birth(key) else { return Ok(false) };
    Ok(earlier.get(shard, &birth, Need::Value)?.is_some_and(|it| due.is_before(it.value)))
}

/// Puts the births of the keys that `logged` puts anew, if their group may have timers with no mark.
fn births(
    (request, logged): (&Request, &Encoded),
    (seq, timing): (Seq, Timing),
    earlier: &mut impl Earlier,
) -> Result<Vec<Op>, Stop> {
    let mut puts = logged.ops().filter_map(|it| match it.1 {
        Asked::Logged(LoggedOp::Put { key, .. }) if timing.may_index => {
            Some((key, Pieces::of(key).filter(|it| it.stem.ends_with(b"/"))?.copy))
        }
        _ => None,
    });
    let Some((key, copy)) = puts.next() else { return Ok(Vec::new()) };
    if is_indexed(copy, earlier)? {
        return Ok(Vec::new());
    }
    let appends = BTreeSet::from_iter(request.appends());
    let is_appended = |shard, key| {
        split_number(key).is_some_and(|it| it.1 == seq.into() && appends.contains(&(shard, it.0)))
    };
    let (ops, mut shards) = (logged.in_order(), BTreeMap::<ShardId, Done>::new());
    let queue = [&key[..stored::group_len(key)], &timers::QUEUE].concat();
    let first = Scan::prefix(request.layout(earlier)?.first_shard, queue).limit(1);
    match earlier.scan(&first) {
        Ok(page) if page.entries.is_empty() && page.cursor.is_none() => return Ok(Vec::new()),
        // Damage there must not stop another shard's put.
        Ok(_) | Err(Stop::Failed(_)) => {}
        Err(stop) => return Err(stop),
    }
    let mut born = BTreeSet::new();
    for &(shard, op) in &ops {
        let done = shards.entry(shard).or_default();
        let LoggedOp::Put { key, .. } = op else {
            done.push(op);
            continue;
        };
        if let Some(birth) = index::birth(key).filter(|_| !is_appended(shard, key))
            && !done.has(&(shard, key.into()), seq, earlier)?
        {
            born.insert((shard, birth));
        }
        done.push(LoggedOp::put(key, &[]));
    }
    let value = Bytes::copy_from_slice(&timers::spell(seq));
    let put = |(shard, key): (_, Vec<u8>)| Op::Put { shard, key: key.into(), value: value.clone() };
    Ok(born.into_iter().map(put).collect())
}

/// The lives of the keys that have a mark or get a timer, after all of `ops`.
fn follow<'a>(
    ops: &[(ShardId, LoggedOp<'a>)],
    (request, ahead): (&Request, Ahead),
    (layout, seq, indexes): (Layout, Seq, bool),
    earlier: &mut impl Earlier,
) -> Result<BTreeMap<Name<'a>, Life>, Stop> {
    let named = |&(shard, op): &(ShardId, LoggedOp<'a>)| match op {
        LoggedOp::Put { key, value, .. }
            if indexes && value.starts_with(b"/") && Due::of(key).is_some() =>
        {
            let target = index::target(key, value);
            Some(((layout.shard_of(&target), Cow::Owned(target)), Due::of(key)))
        }
        LoggedOp::Put { key, .. } | LoggedOp::Delete { key } => Some(((shard, key.into()), None)),
        _ => None,
    };
    let names = Vec::from_iter(ops.iter().map(named));
    // An append that gets the `seq` shows that no key has had that number.
    let appends = BTreeSet::from_iter(request.appends().filter(|_| ahead == Ahead::None));
    let is_new = |shard, key| {
        split_number(key).is_some_and(|it| it.1 == seq.into() && appends.contains(&(shard, it.0)))
    };
    let mut wanted = BTreeMap::<_, bool>::new();
    names
        .iter()
        .flatten()
        .for_each(|(name, due)| *wanted.entry(name).or_default() |= due.is_some());
    let (mut lives, mut flags) = (BTreeMap::new(), Flags::default());
    for (name @ (shard, key), gets_timer) in wanted.into_iter().filter(|it| it.0.0 != DEEDS_SHARD) {
        let stored = if is_new(*shard, key) { None } else { flags.due_of(*shard, key, earlier)? };
        if gets_timer || stored.is_some() {
            lives.insert(name.clone(), Life { stored, ..Life::default() });
        }
    }
    if lives.is_empty() {
        return Ok(lives);
    }
    let mut shards = BTreeMap::<ShardId, Done>::new();
    for (&(shard, op), name) in ops.iter().zip(&names) {
        let Some((name, due)) = name else {
            shards.entry(shard).or_default().push(op);
            continue;
        };
        let Some(life) = lives.get_mut(name) else { continue };
        let done = shards.entry(name.0).or_default();
        if life.is_at_stake() {
            life.see(done.has(name, seq, earlier)?);
        }
        match (op, *due) {
            (_, Some(due)) if due.seq != seq && is_outlived(due, (name.0, &name.1), earlier)? => {
                life.set.push(due);
            }
            (_, Some(due)) => {
                life.new = life.new.into_iter().chain([(due, false)]).min();
                life.see(done.has(name, seq, earlier)?);
                life.set.push(due);
            }
            (LoggedOp::Put { key, .. }, _) => {
                done.push(LoggedOp::put(key, &[]));
                life.new = life.new.map(|it| (it.0, true));
            }
            _ => {
                done.push(op);
                (life.has_ended, life.new) = (true, None);
            }
        }
    }
    for (name, life) in lives.iter_mut().filter(|it| it.1.is_at_stake()) {
        life.see(shards.entry(name.0).or_default().has(name, seq, earlier)?);
    }
    Ok(lives)
}

/// A commit's operations so far on one shard, without their values.
#[derive(Default)]
struct Done {
    ops: Vec<u8>,
    own: OwnWrites,
}

impl Done {
    fn push(&mut self, op: LoggedOp<'_>) {
        op.encode(&mut self.ops);
    }

    /// Whether they leave that key there.
    fn has(
        &mut self,
        (shard, key): &Name<'_>,
        seq: Seq,
        earlier: &mut impl Earlier,
    ) -> Result<bool, Stop> {
        self.own.index(&self.ops, seq);
        let written = match self.own.last_write(&self.ops, key, seq) {
            Some((moment, value)) => value.map(|_| moment),
            None => earlier.get(*shard, key, Need::Version)?.map(|it| Moment::of(it.version)),
        };
        Ok(written.is_some_and(|moment| moment >= self.own.below(key, seq)))
    }
}

/// Puts the hints of the timers that are `set`, and deletes those that have no timer but `ended` ones.
fn hints(
    (set, ended): (&BTreeSet<Vec<u8>>, &BTreeSet<Vec<u8>>),
    shard: ShardId,
    earlier: &mut impl Earlier,
) -> Result<Vec<Op>, Stop> {
    let hint = |timer: &[u8]| Hint::of(timer).expect("it is a timer");
    let needed = BTreeSet::from_iter(set.iter().map(|it| hint(it).key()));
    let mut ops = Vec::new();
    for timers in Vec::from_iter(ended).chunk_by(|left, right| hint(left) == hint(right)) {
        let (hint, timer) = (hint(timers[0]), timers[0]);
        // They end from the first on, so the last is found at once.
        let all = Scan::prefix(shard, hint.first.setting(timer)).reverse();
        let is_ended = |page: &Page| page.entries.iter().all(|it| ended.contains(&it.key[..]));
        let mut scan = || match earlier.scan(&all.clone().limit(timers.len().min(GLANCE)))? {
            page if timers.len() <= GLANCE || page.cursor.is_none() || !is_ended(&page) => Ok(page),
            _ => earlier.scan(&all.clone().limit(timers.len())),
        };
        let is_last = !hint.is_named
            || match scan() {
                Ok(page) => page.cursor.is_none() && is_ended(&page),
                // A hint too many does no harm, and damage here must not stop another shard's delete.
                Err(Stop::Failed(_)) => false,
                Err(stop) => return Err(stop),
            };
        ops.extend(is_last.then(|| Op::Delete { shard, key: hint.key() }));
    }
    ops.extend(needed.into_iter().map(|key| Op::Put { shard, key, value: Bytes::new() }));
    Ok(ops)
}

fn unreadable(what: &str) -> Stop {
    Stop::Failed(CommitError::Refused(Cause::Damaged, format!("{what} cannot be read")))
}
