//! Tells a leader's tasks of the letters and rules that commits have brought.

use std::sync::Arc;

use parking_lot::Mutex;
use shardroot_groups::Outbox;
use shardroot_store::{Bytes, Commit, Op};

use super::expiry::News;
use super::post::Due;
use crate::service::Service;

/// What some commits that are under way may change. Drop it once all those have their outcomes.
pub(crate) struct Posted {
    outboxes: (Arc<Due>, Mutex<Vec<Outbox>>),
    ruled: (Arc<News>, Mutex<Vec<Bytes>>),
}

impl Posted {
    pub fn new(Service { pooling, .. }: &Service) -> Self {
        Self {
            outboxes: (pooling.due.clone(), Mutex::default()),
            ruled: (pooling.expiry.clone(), Mutex::default()),
        }
    }

    /// Call it before `commit` is placed.
    pub fn note(&self, commit: &Commit) {
        let Some(group) = &commit.group else { return };
        for letter in &commit.letters {
            self.outboxes.1.lock().push(Outbox::new(&group.name, &letter.to.name));
        }
        if commit.ops.iter().any(|op| matches!(op, Op::SetRetention { .. } | Op::Backdate { .. })) {
            self.ruled.1.lock().push(Bytes::copy_from_slice(&group.name));
        }
    }
}

impl Drop for Posted {
    fn drop(&mut self) {
        self.outboxes.0.add(std::mem::take(self.outboxes.1.get_mut()));
        for name in self.ruled.1.get_mut().drain(..) {
            self.ruled.0.changed.lock().insert(name);
        }
    }
}
