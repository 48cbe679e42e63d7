//! A second copy of the changes to retention rules that are in shard 0's log.
//!
//! The rules hold in every shard, so damage to that one log must not hide them. A flush puts them
//! beside the shard's tables. Until then each record repeats its changes, and the manifest gathers them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::ShardState;
use crate::Seq;
use crate::format::entry::LoggedOp;
use crate::format::record::Record;
use crate::retention::RULES_SHARD;
use crate::tree::Expiry;

/// What some commits did to the retention rules.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleChanges {
    /// It says nothing of the commits up to this one: they are flushed, or of an earlier format.
    after: Seq,
    /// No later commit has loaded keys.
    last_load: Seq,
    /// Each pattern's last change: its commit, and the age in microseconds, or 0 for a removal.
    latest: Option<Arc<BTreeMap<Bytes, (Seq, u64)>>>,
}

impl RuleChanges {
    /// Nothing is known of the commits up to `seq`.
    pub fn unknown_through(seq: Seq) -> Self {
        Self { after: seq, last_load: seq, latest: None }
    }

    /// No later commit has loaded keys.
    pub fn last_load(&self) -> Seq {
        self.last_load
    }

    /// Takes in an operation of commit `seq`.
    pub fn take(&mut self, op: LoggedOp<'_>, seq: Seq) {
        match op {
            LoggedOp::SetRetention { pattern, after_micros } => {
                self.latest_mut().insert(Bytes::copy_from_slice(pattern), (seq, after_micros));
            }
            LoggedOp::Backdate { .. } => self.last_load = seq,
            _ => {}
        }
    }

    /// Takes in the next record. `shard` is the state of the rules' shard.
    pub fn follow(&mut self, record: &Record, shard: &ShardState) {
        let Self { after, last_load, latest } = &record.summary.rules;
        if record.part(RULES_SHARD).is_none() {
            return;
        }
        (self.after, self.last_load) = (self.after.max(*after), self.last_load.max(*last_load));
        if let Some(changes) = latest {
            self.after = self.after.max(shard.flushed_seq);
            let latest = self.latest_mut();
            latest.retain(|_, (seq, _)| *seq > shard.flushed_seq);
            latest.extend(BTreeMap::clone(changes));
        }
    }

    /// All the rules of `shard`, with only its flushed floors and loads. `None` if its log goes back
    /// further than these changes do.
    pub fn onto(&self, shard: &ShardState) -> Option<Expiry> {
        let mut expiry = shard.tables.expiry.clone();
        for (pattern, &(seq, after_micros)) in self.latest.iter().flat_map(|it| it.iter()) {
            if seq > shard.flushed_seq {
                expiry.apply(LoggedOp::SetRetention { pattern, after_micros }, seq);
            }
        }
        shard.logs.first().is_none_or(|log| log.first_seq > self.after).then_some(expiry)
    }

    fn latest_mut(&mut self) -> &mut BTreeMap<Bytes, (Seq, u64)> {
        Arc::make_mut(self.latest.get_or_insert_default())
    }
}
