//! What a stretch of a shard's log has done to its numbers.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::Peekable;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shardroot_types::numbers::{Effect, PrefixId};

use crate::Seq;
use crate::commit::{LAST_NUMBER, Number, split_number};
use crate::format::entry::LoggedOp;
use crate::table::Step;

/// Numbers, in the order of their prefixes' ids.
pub(super) type Entries<'a> = Box<dyn Iterator<Item = Step<(PrefixId, Number)>> + 'a>;

/// It lies over all that is older. A prefix's number is the highest that any layer or run gives.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Layer {
    /// These have had the `changes` that came after them.
    pub highest: BTreeMap<PrefixId, Number>,
    /// None of those is higher.
    pub most: Number,
    /// Oldest first. They have yet to be made to what lies under the layer.
    pub changes: Vec<Change>,
    /// The copy and the origin of each [alias](PrefixId::alias) that it has, or has spilled.
    pub origins: BTreeSet<(u32, u32)>,
}

/// A shift or a drop of many prefixes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Change {
    pub seq: Seq,
    pub ids: Range<PrefixId>,
    /// `None` drops them.
    pub by: Option<Number>,
}

impl Change {
    /// The copy whose aliases it drops.
    pub fn drops_aliases(&self) -> Option<u32> {
        self.ids.start.alias_in().filter(|_| self.by.is_none())
    }

    fn apply(&self, id: &PrefixId, number: Number) -> Option<Number> {
        match self.ids.contains(id) {
            true => self.by.map(|by| LAST_NUMBER.min(number + by)),
            false => Some(number),
        }
    }
}

impl Layer {
    pub fn raise(&mut self, id: PrefixId, number: Number) {
        let highest = self.highest.entry(id).or_default();
        (*highest, self.most) = (number.max(*highest), number.max(self.most));
        self.origins.extend(id.alias_in().zip(id.origin()));
    }

    fn change(&mut self, change: Change) {
        let is_dropped = |id: &PrefixId, number: &mut Number| {
            change.apply(id, *number).map(|changed| *number = changed).is_none()
        };
        self.highest.extract_if(change.ids.clone(), is_dropped).for_each(drop);
        let changed = self.highest.range(change.ids.clone()).map(|it| *it.1);
        self.most = changed.fold(self.most, Number::max);
        self.origins.retain(|it| Some(it.0) != change.drops_aliases());
        self.changes.push(change);
    }

    /// Forgets the numbers up to `passed`.
    pub fn pass(&mut self, passed: Number) {
        self.highest.retain(|_, number| *number > passed);
        self.most = self.highest.values().copied().max().unwrap_or(0);
    }

    /// Takes in an operation of commit `seq`.
    pub fn take(&mut self, op: LoggedOp<'_>, seq: Seq, is_pooled: bool) {
        match op {
            LoggedOp::Put { key, .. } => {
                if let Some((prefix, number)) = split_number(key).filter(|it| it.1 > seq.into()) {
                    self.raise(PrefixId::of(prefix, is_pooled), number);
                }
            }
            _ => match effect_of(op, is_pooled) {
                Some(Effect::Raise(id, number)) => self.raise(id, number),
                Some(Effect::Shift(ids, by)) => self.change(Change { seq, ids, by: Some(by) }),
                Some(Effect::Drop(ids)) => self.change(Change { seq, ids, by: None }),
                None => {}
            },
        }
    }

    pub fn memory(&self) -> usize {
        // A B-tree's nodes have room for eleven, and are at least half full.
        let entries = 2 * self.highest.len().next_multiple_of(6) * size_of::<(PrefixId, Number)>();
        entries + self.changes.capacity() * size_of::<Change>()
    }

    pub fn changes_after(&self, seq: Seq) -> &[Change] {
        &self.changes[self.changes.partition_point(|change| change.seq <= seq)..]
    }

    /// What has become of a `number` that lies under it, and that held at `seq`.
    pub fn changed(&self, id: &PrefixId, number: Number, seq: Seq) -> Option<Number> {
        self.changes_after(seq).iter().try_fold(number, |number, change| change.apply(id, number))
    }

    /// The same for a bound on such numbers, which is 0 if there are none.
    pub fn changed_bound(&self, most: Number, seq: Seq) -> Number {
        let shifts = self.changes_after(seq).iter().filter_map(|change| change.by);
        if most == 0 { 0 } else { most + shifts.sum::<Number>() }
    }

    /// Its numbers for `ids`, with those `under` it, each as of a `seq`.
    pub fn over<'a>(&'a self, ids: Range<PrefixId>, under: Vec<(Seq, Entries<'a>)>) -> Entries<'a> {
        let changed = |(seq, entries): (Seq, Entries<'a>)| -> Entries<'a> {
            let change = move |(id, number)| Some((id, self.changed(&id, number, seq)?));
            Box::new(entries.filter_map(move |entry| entry.map(change).transpose()))
        };
        let own: Entries<'a> = Box::new(self.highest.range(ids).map(|(&id, &it)| Ok((id, it))));
        let all = under.into_iter().map(changed).chain([own]);
        let mut all = Vec::from_iter(all.map(Iterator::peekable));
        Box::new(std::iter::from_fn(move || next_of(&mut all)))
    }
}

/// What `op` does to numbers, unless it is a put.
#[inline]
pub(super) fn effect_of(op: LoggedOp<'_>, is_pooled: bool) -> Option<Effect> {
    match op {
        LoggedOp::Delete { key } if is_pooled => Effect::of_delete(key),
        LoggedOp::DeleteRange { start, end: Some(end), before_seq: Seq::MAX } if is_pooled => {
            Effect::of_range(start, end)
        }
        _ => None,
    }
}

/// Takes the first prefix of them all, with its highest number. An error comes before any prefix.
fn next_of(all: &mut [Peekable<Entries<'_>>]) -> Option<Step<(PrefixId, Number)>> {
    let id_of = |entry: &Step<(PrefixId, Number)>| entry.as_ref().ok().map(|it| it.0);
    let first = all.iter_mut().filter_map(|entries| entries.peek().map(id_of)).min()?;
    let taken = all.iter_mut().filter_map(|entries| entries.next_if(|it| id_of(it) == first));
    taken.reduce(|one, other| Ok(one?.max(other?)))
}
