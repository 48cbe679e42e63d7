//! Tells a leader's tasks of the letters and rules that commits have brought.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use shardroot_groups::Outbox;
use shardroot_store::{Bytes, Commit, Group, Op, limits};

use super::expiry::News;
use super::post::Due;
use crate::service::Service;

/// What some commits that are under way may change. Drop it once all those have their outcomes.
pub(crate) struct Posted {
    /// Each with how many letters its commit has.
    outboxes: (Arc<Due>, Mutex<Vec<(Outbox, usize)>>),
    early: OnceLock<Option<Arc<()>>>,
    ruled: (Arc<News>, Mutex<Vec<Bytes>>),
}

impl Posted {
    pub fn new(Service { pooling, .. }: &Service) -> Self {
        Self {
            outboxes: (pooling.due.clone(), Mutex::default()),
            early: OnceLock::new(),
            ruled: (pooling.expiry.clone(), Mutex::default()),
        }
    }

    /// Call it before `commit` is placed. No key can have an invalid name, so no task could end on one.
    pub fn note(&self, commit: &Commit) {
        let is_valid = |group: &Group| (1..=limits::GROUP_BYTES).contains(&group.name.len());
        let Some(group) = commit.group.as_deref().filter(|it| is_valid(it)) else { return };
        for letter in commit.letters.iter().filter(|it| is_valid(&it.to)) {
            self.early.get_or_init(|| self.outboxes.0.while_early());
            self.outboxes
                .1
                .lock()
                .push((Outbox::new(&group.name, &letter.to.name), commit.letters.len()));
        }
        if commit.ops.iter().any(|op| matches!(op, Op::SetRetention { .. } | Op::Backdate { .. })) {
            self.early.get_or_init(|| self.outboxes.0.while_early());
            self.ruled.1.lock().push(Bytes::copy_from_slice(&group.name));
        }
    }
}

impl Drop for Posted {
    fn drop(&mut self) {
        self.outboxes.0.add_each(self.outboxes.1.get_mut().drain(..));
        for name in self.ruled.1.get_mut().drain(..) {
            self.ruled.0.changed.lock().insert(name);
        }
    }
}

#[test]
fn a_name_that_no_key_can_have_is_not_noted() {
    let posted = Posted { outboxes: <_>::default(), early: OnceLock::new(), ruled: <_>::default() };
    for (from, to) in [(1, 5000), (5000, 1), (1, 64)] {
        let [from, to] = [from, to].map(|length| Group::new(vec![b'x'; length]));
        posted.note(&Commit::new().send(to, Vec::new()).in_group(from));
    }
    assert_eq!(posted.outboxes.1.lock().len(), 1);
}
