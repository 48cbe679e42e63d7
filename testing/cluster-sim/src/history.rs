//! All that clients and observers were told, checked against one serial order.
//!
//! Every answer names a `seq`, so there is no order to search for. A history is linearizable if
//! the saved commits, replayed by `seq`, give every root and answer that anyone saw, and nothing
//! took effect below the highest `seq` that had been shown when it began.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_sim::{Model, Verdict};
use shardroot_store::observer::Status;
use shardroot_store::{Commit, CommitError, Head, Outcome, Read, Reads, Receipt, Seq};

use crate::SHARDS;

/// A commit's place in the history.
pub(crate) type Ticket = usize;

/// The record of one run.
#[derive(Default)]
pub struct History {
    commits: Vec<Committed>,
    reads: Vec<(Vec<Read>, Reads)>,
    highest_read: Seq,
    pub(crate) returned: Arc<Mutex<Returned>>,
    leaders: BTreeMap<u64, usize>,
    /// The commits that the store held before the partition began.
    pub seed: Vec<Commit>,
}

struct Committed {
    client: usize,
    commit: Commit,
    /// The highest `seq` shown before it was first sent.
    floor: Seq,
    /// What any node ever said it was saved as, whether or not the client heard.
    receipts: Vec<Receipt>,
    /// What the client was told in the end.
    outcome: Option<Outcome>,
    /// The `seq` that the answering node had saved by then.
    ceiling: Seq,
}

/// The roots that commits have returned.
#[derive(Default)]
pub(crate) struct Returned {
    roots: BTreeSet<Seq>,
    /// The highest so far, after each return.
    timeline: Vec<(Duration, Seq)>,
}

impl Returned {
    pub fn push(&mut self, receipt: &Receipt, now: Duration) {
        self.roots.insert(receipt.root_seq);
        self.timeline.push((now, self.highest_by(now).max(receipt.root_seq)));
    }

    fn highest_by(&self, time: Duration) -> Seq {
        let before = self.timeline.partition_point(|&(at, _)| at <= time);
        self.timeline[..before].last().map_or(0, |&(_, seq)| seq)
    }
}

impl History {
    /// The highest `seq` that a commit or a linearizable read has shown.
    pub fn floor(&self) -> Seq {
        self.returned.lock().highest_by(Duration::MAX).max(self.highest_read)
    }

    /// How many times a commit has returned a root.
    pub fn returns(&self) -> usize {
        self.returned.lock().timeline.len()
    }

    /// The longest time, from `since` on, in which no commit returned a new root.
    pub fn longest_gap(&self, since: Duration, now: Duration) -> Duration {
        let returned = self.returned.lock();
        let rises = returned.timeline.windows(2).filter(|pair| pair[0].1 < pair[1].1);
        let times = rises.map(|pair| pair[1].0).filter(|&at| at > since);
        let times: Vec<Duration> = [since].into_iter().chain(times).chain([now]).collect();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().expect("there are two")
    }

    pub(crate) fn begin(&mut self, client: usize, commit: Commit) -> Ticket {
        let floor = self.floor();
        self.commits.push(Committed {
            client,
            commit,
            floor,
            receipts: Vec::new(),
            outcome: None,
            ceiling: 0,
        });
        self.commits.len() - 1
    }

    pub(crate) fn answered(&mut self, ticket: Ticket, outcome: &Outcome) {
        self.commits[ticket].receipts.extend(outcome.as_ref().ok());
    }

    pub(crate) fn decided(&mut self, ticket: Ticket, outcome: Outcome, ceiling: Seq) {
        let committed = &mut self.commits[ticket];
        (committed.outcome, committed.ceiling) = (Some(outcome), ceiling);
    }

    /// Records a read that began when `floor` had been shown. Give 0 for one that may be old.
    pub(crate) fn read(&mut self, floor: Seq, reads: Vec<Read>, found: Reads) {
        assert!(
            found.head.seq >= floor,
            "a read showed seq {} after {floor} was shown",
            found.head.seq
        );
        // Any saved state is committed, so no later answer may fall below it.
        self.highest_read = self.highest_read.max(found.head.seq);
        self.reads.push((reads, found));
    }

    pub(crate) fn observed(&mut self, node: usize, status: Status, now: Duration) {
        let (returned, seq) = (self.returned.lock(), status.head.seq);
        let known = seq <= self.seed.len() as Seq || returned.roots.contains(&seq);
        assert!(known, "the observer of node {node} shows seq {seq}, which no commit has returned");
        let due = returned.highest_by(now.saturating_sub(Duration::from_secs(1)));
        assert!(
            status.stale.is_some() || seq >= due,
            "the observer of node {node} is fresh at seq {seq}, a second after {due} was returned"
        );
    }

    /// Records that `node` leads `term`. Says whether that is news.
    pub(crate) fn led(&mut self, term: u64, node: usize) -> bool {
        let earlier = self.leaders.insert(term, node);
        assert!(earlier.is_none_or(|earlier| earlier == node), "term {term} has two leaders");
        earlier.is_none()
    }

    /// Checks everything. Every commit must be decided.
    pub fn check(&self) {
        let models = self.replay();
        let mut heads = BTreeMap::new();
        let mut model_at = |head: Head| {
            let model = models.get(head.seq as usize);
            let model = model.unwrap_or_else(|| panic!("no saved commit has seq {}", head.seq));
            assert_eq!(
                head,
                *heads.entry(head.seq).or_insert_with(|| model.head()),
                "a wrong root"
            );
            model
        };
        for (reads, found) in &self.reads {
            let model = model_at(found.head);
            let expected: Vec<_> = reads.iter().map(|read| model.answer(read)).collect();
            assert!(
                found.answers == expected,
                "a wrong answer at seq {} to {reads:?}",
                found.head.seq
            );
        }
        for committed in &self.commits {
            for receipt in &committed.receipts {
                model_at(Head { seq: receipt.root_seq, root: receipt.root });
            }
            committed.check_unsaved(&models);
        }
    }

    /// The model at each `seq`, from the commits that their clients were told are saved.
    fn replay(&self) -> Vec<Model> {
        let mut saved = BTreeMap::new();
        let mut last_of_client = BTreeMap::new();
        for (ticket, committed) in self.commits.iter().enumerate() {
            let Some(seq) = committed.seq() else { continue };
            assert!(
                seq > committed.floor,
                "seq {seq} was given after {} was shown",
                committed.floor
            );
            assert!(
                last_of_client.insert(committed.client, seq) < Some(seq),
                "a stream was reordered"
            );
            let other = saved.insert(seq, &committed.commit);
            assert!(other.is_none(), "commit {ticket} and another were both saved as seq {seq}");
        }
        let mut models = vec![Model::new(SHARDS)];
        for (seq, commit) in (1..).zip(&self.seed).chain(saved) {
            let mut model = models[models.len() - 1].clone();
            let verdict = model.apply(commit);
            assert_eq!(
                verdict,
                Verdict::Changed(seq),
                "a commit ran twice, or though it was refused"
            );
            models.push(model);
        }
        models
    }
}

impl Committed {
    /// Its `seq`, if it changed anything. Every node that said so must have said the same.
    fn seq(&self) -> Option<Seq> {
        let outcome = self.outcome.as_ref().expect("every commit is decided");
        if self.commit.ops.is_empty() {
            return None;
        }
        for receipt in &self.receipts {
            assert_eq!(&Ok(*receipt), outcome, "one commit had two outcomes");
        }
        outcome.as_ref().ok().map(|receipt| receipt.seq)
    }

    /// A conflict or an empty commit must fit some state that it could have met.
    fn check_unsaved(&self, models: &[Model]) {
        let (verdict, last) = match &self.outcome {
            Some(Ok(receipt)) if self.commit.ops.is_empty() => {
                (Verdict::Unchanged, receipt.root_seq as usize)
            }
            Some(Err(CommitError::Conflict(_))) => (Verdict::Conflict, self.ceiling as usize),
            Some(Err(CommitError::Invalid(message))) => {
                panic!("a valid commit was refused: {message}")
            }
            _ => return,
        };
        let mut states = models.iter().take(last + 1).skip(self.floor as usize);
        let fits = states.any(|model| model.clone().apply(&self.commit) == verdict);
        assert!(fits, "no state from seq {} to {last} gives {:?}", self.floor, self.outcome);
    }
}
