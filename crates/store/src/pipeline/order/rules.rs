//! The retention rules as the commits that are ordered leave them. It keeps them within their
//! limits, and keeps retention's commits from following a change of a rule that they carry out.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::format::entry::LoggedOp;
use crate::pipeline::Basis;
use crate::pipeline::encoded::{Asked, Encoded};
use crate::pipeline::resolve::Stop;
use crate::pipeline::tally::too_many;
use crate::shared::Shared;
use crate::tree::Reach;
use crate::{CommitError, Seq, limits};

#[derive(Default)]
pub(super) struct Rules {
    /// The patterns that have a rule, and their bytes. Read when a commit first changes one.
    patterns: Option<(BTreeSet<Bytes>, usize)>,
    /// When each pattern's rule last changed, if that was after `forgotten`.
    changed: BTreeMap<Bytes, Seq>,
    forgotten: Seq,
}

impl Rules {
    pub fn are_known(&self) -> bool {
        self.patterns.is_some()
    }

    /// Reads them from their shard's tree, which must have been shown all that is ordered.
    pub fn learn(&mut self, shared: &Shared, reach: Reach) -> Result<(), Stop> {
        if reach != Reach::Disk {
            return Err(Stop::Cold);
        }
        let expiry = shared.rules_at(Seq::MAX);
        let rules = expiry.inspect_err(|error| shared.report(error))?.rules();
        let bytes = rules.iter().map(|rule| rule.pattern.len()).sum();
        self.patterns = Some((rules.into_iter().map(|rule| rule.pattern).collect(), bytes));
        Ok(())
    }

    /// Forgets the commits after `last`.
    pub fn rewind(&mut self, last: Seq) {
        // One of those may hide an earlier change that stays.
        self.changed.values_mut().for_each(|seq| *seq = last.min(*seq));
        (self.patterns, self.forgotten) = (None, self.forgotten.min(last));
    }

    pub fn have_changed(&self, basis: &Basis) -> bool {
        let has_changed = |pattern| self.changed.get(pattern).is_some_and(|&seq| seq > basis.seq);
        self.forgotten > basis.seq || basis.patterns.iter().any(has_changed)
    }

    /// Refuses a commit that adds to the rules and leaves them over a limit.
    pub fn check(&self, commit: &Encoded) -> Result<(), CommitError> {
        let Some((patterns, held)) = self.patterns.as_ref().filter(|_| commit.has_rules) else {
            return Ok(());
        };
        let (mut count, mut bytes) = (patterns.len(), *held);
        for (pattern, is_set) in changes(commit) {
            match (patterns.contains(pattern), is_set) {
                (false, true) => (count, bytes) = (count + 1, bytes + pattern.len()),
                (true, false) => (count, bytes) = (count - 1, bytes - pattern.len()),
                _ => {}
            }
        }
        if count > limits::RULES.max(patterns.len()) || bytes > limits::RULE_BYTES.max(*held) {
            return Err(too_many(count, bytes));
        }
        Ok(())
    }

    /// Takes in commit `seq`.
    pub fn apply(&mut self, commit: &Encoded, seq: Seq) {
        let (patterns, bytes) = self.patterns.as_mut().expect("they are read before a change");
        for (pattern, is_set) in changes(commit) {
            let pattern = Bytes::copy_from_slice(pattern);
            if is_set && patterns.insert(pattern.clone()) {
                *bytes += pattern.len();
            } else if !is_set && patterns.remove(&pattern) {
                *bytes -= pattern.len();
            }
            self.changed.insert(pattern, seq);
        }
        if self.changed.len() > limits::RULES {
            (self.changed, self.forgotten) = (BTreeMap::new(), seq);
        }
    }
}

/// The patterns that `commit` names, and whether it leaves each with a rule.
fn changes(commit: &Encoded) -> BTreeMap<&[u8], bool> {
    let change = |(_, op)| match op {
        Asked::Logged(LoggedOp::SetRetention { pattern, after_micros }) => {
            Some((pattern, after_micros > 0))
        }
        _ => None,
    };
    commit.ops().filter_map(change).collect()
}
