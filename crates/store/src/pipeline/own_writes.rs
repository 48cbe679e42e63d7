//! A commit's operations so far on one shard, which its later ones must see.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::Seq;
use crate::format::entry::LoggedOp;
use crate::table::Moment;
use crate::tree::{Deletes, LogFloors};

/// An index of encoded operations, which only grow. An operation is known by its offset in them.
#[derive(Default)]
pub(super) struct OwnWrites {
    /// How many bytes are indexed.
    indexed: usize,
    /// Each key's last put or delete.
    writes: HashTable<u32>,
    hasher: RandomState,
    deletes: Deletes,
    floors: LogFloors,
}

impl OwnWrites {
    /// Catches up with `ops`, which commit `seq` makes.
    pub fn index(&mut self, ops: &[u8], seq: Seq) {
        let mut rest = &ops[self.indexed..];
        while let Some(op) = LoggedOp::decode(&mut rest) {
            let at = std::mem::replace(&mut self.indexed, ops.len() - rest.len()) as u32;
            match op {
                LoggedOp::Put { key, .. } | LoggedOp::Delete { key } => {
                    let hash = |&at: &u32| self.hasher.hash_one(write_at(ops, at).0);
                    self.writes.entry(hash(&at), |&at| write_at(ops, at).0 == key, hash).insert(at);
                }
                LoggedOp::DeleteRange { start, end, before_seq } => {
                    self.deletes.push(Moment { seq, op: at }, start, end, before_seq);
                }
                LoggedOp::Expire { pattern, before_seq } => {
                    self.floors.push(pattern, before_seq, seq)
                }
                LoggedOp::SetRetention { .. } | LoggedOp::Backdate { .. } => {}
            }
        }
    }

    /// The moment of the last put or delete of `key` in commit `seq`, and the value that it leaves.
    pub fn last_write<'a>(
        &self,
        ops: &'a [u8],
        key: &[u8],
        seq: Seq,
    ) -> Option<(Moment, Option<&'a [u8]>)> {
        let at = *self.writes.find(self.hasher.hash_one(key), |&at| write_at(ops, at).0 == key)?;
        let (_, value, version) = write_at(ops, at);
        Some((version.map_or(Moment { seq, op: at }, Moment::of), value))
    }

    /// The range deletes and expiries have removed the versions of `key` below this.
    pub fn below(&self, key: &[u8], seq: Seq) -> Moment {
        self.deletes.below(key, seq).max(Moment::of(self.floors.below(key, seq)))
    }
}

fn write_at(ops: &[u8], at: u32) -> (&[u8], Option<&[u8]>, Option<Seq>) {
    match LoggedOp::decode(&mut &ops[at as usize..]) {
        Some(LoggedOp::Put { key, value, version }) => (key, Some(value), version),
        Some(LoggedOp::Delete { key }) => (key, None, None),
        _ => unreachable!("a put or a delete is there"),
    }
}
