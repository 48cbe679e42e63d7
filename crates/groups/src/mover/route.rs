//! Turns a move's keys and changes from its source's into its target's.

use std::collections::BTreeSet;

use bytes::Bytes;
use shardroot_types::commit::split_number;
use shardroot_types::numbers::PrefixId;
use shardroot_types::{Change, Commit, Op, ShardId};

use crate::keys::{self, Copy};
use crate::numbers::raise;
use crate::post::index;
use crate::{Positions, timers};

/// It borrows nothing, so that another thread can work with it.
#[derive(Clone)]
pub(super) struct Route {
    pub from: Copy,
    pub positions: Positions,
    pub to: Copy,
}

impl Route {
    /// What the target must do for `change`. Every release gives the same order, since a mover saves its place in that.
    pub fn replay(&self, change: Change) -> Vec<Op> {
        let is_entry = |op: &Op| keys::of_op(op).is_some_and(|it| index::is_entry(it.1));
        let (entries, others): (Vec<_>, _) = change.ops.into_iter().partition(is_entry);
        let change = Change { ops: self.adopt_all(others), ..change };
        let mut ops = Commit::new().replay(&change).ops;
        ops.extend(self.undone_numbers(&change));
        ops.extend(entries.into_iter().filter_map(|op| self.adopt_entry(op)));
        ops
    }

    /// Pages bring the entries of outboxes too, so those have the target's versions. Hence a delete that
    /// goes by version is left to its couriers.
    fn adopt_entry(&self, op: Op) -> Option<Op> {
        let moved = |key: &[u8]| index::moved(key, (self.from, &self.positions), self.to);
        let op = Some(op).filter(|it| !matches!(it, Op::DeleteRange { .. }))?;
        self.adopt_op(op, |key| Some((self.to.first_shard, moved(key)?)))
    }

    /// Where a `key` of the source goes, if it is one that moves.
    pub fn adopt(&self, key: &[u8]) -> Option<(ShardId, Bytes)> {
        let Self { from, positions, .. } = self;
        if let Some(hint) = timers::moved_hint(key, (*from, positions), self.to) {
            return Some((self.to.first_shard, hint));
        }
        let stored = from.holds(key, positions)?;
        let lane = crate::numbers::lane_of_marker(key).unwrap_or_else(|| keys::hash(stored.stem));
        Some((self.to.shard_of(lane), self.to.key(stored.portable)))
    }

    /// A commit that [spans lanes](Copy::spans_lanes) has such operations in several shards, and besides
    /// it changes only its group's own keys.
    fn adopt_all(&self, ops: Vec<Op>) -> Vec<Op> {
        let Self { from, positions, .. } = self;
        let spans = |op: &Op| keys::of_op(op).is_some_and(|it| from.spans_lanes(it.1, positions));
        let (wide, others): (Vec<_>, Vec<_>) = ops.into_iter().partition(spans);
        let mut all = Vec::new();
        let mut seen = BTreeSet::new();
        for op in &wide {
            let (_, key) = keys::of_op(op).expect("it changes keys");
            if seen.insert(key) {
                let key = self.to.key(&key[from.key(b"").len()..]);
                let adopt = |shard| self.adopt_op(op.clone(), |_| Some((shard, key.clone())));
                all.extend(self.to.all_shards().filter_map(adopt));
            }
        }
        all.extend(others.into_iter().filter_map(|op| self.adopt_op(op, |key| self.adopt(key))));
        all
    }

    /// An operation stays in one group, so a range's end is under the same copy's prefix.
    fn adopt_op(
        &self,
        mut op: Op,
        adopt: impl Fn(&[u8]) -> Option<(ShardId, Bytes)>,
    ) -> Option<Op> {
        let (shard, key) = keys::of_op_mut(&mut op)?;
        (*shard, *key) = adopt(key)?;
        if let Op::DeleteRange { end: Some(end), .. } = &mut op {
            *end = self.to.key(&end[self.from.key(b"").len()..]);
        }
        Some(op)
    }

    /// Markers for the puts that a replay of `change` may leave out, since it deletes their range.
    fn undone_numbers(&self, change: &Change) -> Vec<Op> {
        let last = change.ops.iter().rposition(|op| matches!(op, Op::DeleteRange { .. }));
        let marker = |op: &Op| {
            let Op::Put { key, .. } = op else { return None };
            let (prefix, number) = split_number(key).filter(|it| it.1 > change.seq.into())?;
            Some(raise(self.to, PrefixId::of(prefix, true), number))
        };
        change.ops[..last.unwrap_or(0)].iter().filter_map(marker).flatten().collect()
    }
}
