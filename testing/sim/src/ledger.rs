//! The judge: what was asked of a store, what it answered, and whether what it holds agrees.
//!
//! After a crash nobody knows which unanswered commits were applied. So each commit also puts a
//! marker, and the marker's version gives its `seq`. The ledger replays that order on a [`Model`],
//! and then every root, value, receipt, conflict and read has exactly one right answer.

use std::collections::{BTreeMap, BTreeSet};

use shardroot_store::{
    Answer, Cause, Commit, CommitError, Head, Op, Outcome, Read, Reads, Receipt, Result, Scan, Seq,
    ShardId, Store,
};

use crate::{Model, Verdict};

/// How many of a store's last shards hold markers.
const MARKER_SHARDS: u32 = 2;
/// Starts the tag that a commit's marker and values carry. Its ticket and a `#` follow.
const TAG: &str = "#commit";

/// A commit's number in its [`Ledger`].
pub type Ticket = usize;

/// A record of one store's life. Its checks panic. A clone goes with a copy of the disk.
#[derive(Clone, Default)]
pub struct Ledger {
    entries: Vec<Entry>,
    unmarked: BTreeMap<Seq, Ticket>,
    /// The store after each `seq` that an audit has seen. It only grows.
    history: BTreeMap<Seq, Model>,
    /// The highest `seq` that the store has shown anyone.
    shown: Seq,
    /// Each `seq` whose root some commit returned.
    returned: BTreeSet<Seq>,
    /// Answers that the next audit has to check.
    unchecked: Vec<Ticket>,
    sightings: Vec<(Vec<Read>, Reads)>,
}

#[derive(Clone)]
struct Entry {
    commit: Commit,
    /// What had been shown when it was first sent.
    floor: Seq,
    /// Any answer but *unknown*.
    outcome: Option<Outcome>,
    seq: Option<Seq>,
    /// A reopened store did not have it, and it was not sent again.
    lost: bool,
    /// It was sent once, down the one stream, so no later such commit may pass it.
    ordered: bool,
}

impl Ledger {
    /// For a new store of `shards` shards, at least three.
    pub fn new(shards: u32) -> Self {
        assert!(shards > MARKER_SHARDS);
        Self { history: [(0, Model::new(shards))].into(), ..Self::default() }
    }

    /// Commits may use the shards below this.
    pub fn free_shards(&self) -> u32 {
        self.model().shards() - MARKER_SHARDS
    }

    /// The store as the last audit found it.
    pub fn model(&self) -> &Model {
        self.history.last_key_value().expect("it has the new store").1
    }

    /// The highest `seq` that the store has shown anyone.
    pub fn shown(&self) -> Seq {
        self.shown
    }

    /// Whether a commit after `seq` may have deleted something, as one under a retention rule may.
    pub fn may_have_deleted_after(&self, seq: Seq) -> bool {
        self.entries.iter().any(|entry| {
            let is_later = match (&entry.outcome, entry.seq) {
                (_, Some(saved)) | (&Some(Ok(Receipt { seq: saved, .. })), _) => saved > seq,
                (outcome, None) => outcome.is_none() && !entry.lost,
            };
            entry.commit.ops.iter().any(|op| match op {
                Op::Delete { .. } | Op::DeleteRange { .. } | Op::Expire { .. } => is_later,
                op => matches!(op, Op::SetRetention { .. }),
            })
        })
    }

    /// The next commit's ticket.
    pub fn next_ticket(&self) -> Ticket {
        self.entries.len()
    }

    /// How a commit ended, unless that is unknown.
    pub fn outcome(&self, ticket: Ticket) -> Option<&Outcome> {
        self.entries[ticket].outcome.as_ref()
    }

    /// Records `commit`, and gives it back tagged and with its marker. Send commits in this order.
    pub fn enter(&mut self, mut commit: Commit) -> (Ticket, Commit) {
        let ticket = self.next_ticket();
        let tag = format!("{TAG}{ticket}#");
        for op in &mut commit.ops {
            if let Op::Put { value, .. } | Op::PutAt { value, .. } | Op::Append { value, .. } = op
                && value.starts_with(b"<")
            {
                *value = [tag.as_bytes(), value].concat().into();
            }
        }
        if !commit.ops.is_empty() {
            commit = commit.put(self.free_shards() + ticket as u32 % MARKER_SHARDS, tag, "");
        }
        self.push(commit.clone());
        (ticket, commit)
    }

    /// Records a commit that was saved with no marker, because it had to be exactly as it is.
    pub fn adopt(&mut self, commit: Commit, receipt: Receipt) {
        let ticket = self.next_ticket();
        self.push(commit);
        self.unmarked.insert(receipt.seq, ticket);
        self.answer(ticket, Ok(receipt));
    }

    fn push(&mut self, commit: Commit) {
        let floor = self.shown;
        let entry = Entry { commit, floor, outcome: None, seq: None, lost: false, ordered: true };
        self.entries.push(entry);
    }

    /// Says that a commit is sent outside the stream, and may pass others or be passed.
    pub fn loosen(&mut self, ticket: Ticket) {
        self.entries[ticket].ordered = false;
    }

    /// The commit, to be sent again. `None` if it has no identity, or writes nothing.
    pub fn resend(&mut self, ticket: Ticket) -> Option<Commit> {
        let entry = &mut self.entries[ticket];
        entry.commit.id.as_ref().filter(|_| !entry.commit.ops.is_empty())?;
        (entry.lost, entry.ordered) = (false, false);
        Some(entry.commit.clone())
    }

    /// Records an answer to any attempt of a commit.
    pub fn answer(&mut self, ticket: Ticket, outcome: Outcome) {
        self.returned.extend(outcome.as_ref().map(|saved| saved.root_seq));
        match (self.outcome(ticket), &outcome) {
            (_, Err(CommitError::Invalid(why))) => panic!("commit {ticket} is valid, but: {why}"),
            (_, Err(CommitError::Unknown(..))) | (Some(Err(_)), Err(_)) => {}
            (Some(first), _) => assert_eq!(*first, outcome, "commit {ticket} was decided twice"),
            (None, _) => {
                self.shown = self.shown.max(outcome.as_ref().map_or(0, |saved| saved.root_seq));
                self.entries[ticket].outcome = Some(outcome);
                self.unchecked.push(ticket);
            }
        }
    }

    /// Records what the store answered to `reads` just now.
    pub fn saw(&mut self, reads: Vec<Read>, found: Reads) {
        self.saw_since(self.shown, reads, found);
    }

    /// As [`saw`](Self::saw), for reads that began when [`shown`](Self::shown) gave `shown`.
    pub fn saw_since(&mut self, shown: Seq, reads: Vec<Read>, found: Reads) {
        let seq = found.head.seq;
        assert!(seq >= shown, "the store stepped back: it is at seq {seq}, and had shown {shown}");
        self.shown = self.shown.max(seq);
        self.sightings.push((reads, found));
    }

    /// Records what an observer answered to `reads`, at a root that must have been returned.
    pub fn observed(&mut self, reads: Vec<Read>, found: Reads) {
        let seq = found.head.seq;
        assert!(seq == 0 || self.returned.contains(&seq), "seq {seq} was never returned");
        self.sightings.push((reads, found));
    }

    /// Records a root that the store reported just now.
    pub fn saw_head(&mut self, head: Head) {
        self.saw(Vec::new(), Reads { head, answers: Vec::new() });
    }

    /// Reads all of `store`, which has no commit in flight, and checks everything recorded so far.
    pub fn audit(&mut self, store: &Store) -> Result<()> {
        let markers = self.free_shards()..self.model().shards();
        let reads: Vec<Read> = markers.map(|shard| Read::Scan(Scan::all(shard))).collect();
        let found = store.read(&reads)?;
        self.saw(reads, found.clone());
        self.replay(&found);
        let mut shards: Vec<ShardId> =
            self.entries.iter().flat_map(|entry| &entry.commit.ops).map(Op::shard).collect();
        shards.sort_unstable();
        shards.dedup();
        for shard in shards {
            let reads = vec![Read::Scan(Scan::all(shard))];
            let found = store.read(&reads)?;
            self.saw(reads, found);
        }
        self.check_sightings();
        std::mem::take(&mut self.unchecked).into_iter().for_each(|ticket| self.check(ticket));
        Ok(())
    }

    /// As [`audit`](Self::audit), for a store just opened: what it lacks must never come back.
    pub fn audit_reopened(&mut self, store: &Store) -> Result<()> {
        self.audit(store)?;
        self.entries.iter_mut().for_each(|entry| entry.lost = entry.seq.is_none());
        Ok(())
    }

    /// A commit that the last audit did not find, but whose tag is in `bytes`.
    pub fn stray_in(&self, bytes: &[u8]) -> Option<Ticket> {
        let tickets = memchr::memmem::find_iter(bytes, TAG).filter_map(|at| {
            let rest = &bytes[at + TAG.len()..];
            str::from_utf8(&rest[..memchr::memchr(b'#', rest)?]).ok()?.parse().ok()
        });
        tickets
            .into_iter()
            .find(|&at: &Ticket| self.entries.get(at).is_some_and(|e| e.seq.is_none()))
    }

    /// Extends the history in the order that the markers give.
    fn replay(&mut self, markers: &Reads) {
        let mut order = self.unmarked.clone();
        for answer in &markers.answers {
            let Answer::Page(page) = answer else { panic!("a scan was answered with {answer:?}") };
            for item in &page.entries {
                let digits = str::from_utf8(&item.key[TAG.len()..item.key.len() - 1]);
                order.insert(item.version, digits.unwrap().parse().expect("a marker"));
            }
        }
        let mut previous = None;
        while self.model().seq() < markers.head.seq {
            // If the commit was not to skip to its `seq`, the model gives it another.
            let next = self.model().seq() + 1;
            let (&seq, &ticket) =
                order.range(next..).next().unwrap_or_else(|| panic!("no commit has seq {next}"));
            let mut model = self.model().clone();
            let entry = &mut self.entries[ticket];
            assert_eq!(entry.seq.replace(seq), None, "commit {ticket} was applied twice");
            assert!(!entry.lost, "commit {ticket} came back to life, as seq {seq}");
            if let Some(Err(error)) = &entry.outcome {
                panic!("commit {ticket} was applied as seq {seq}, after the answer {error:?}");
            }
            let verdict = model.apply(&entry.commit);
            assert_eq!(verdict, Verdict::Changed(seq), "commit {ticket} should not have applied");
            if entry.ordered {
                assert!(previous.replace(ticket) < Some(ticket), "commit {ticket} is out of order");
            }
            self.history.insert(seq, model);
        }
    }

    fn at(&self, head: Head) -> &Model {
        let Some(model) = self.history.get(&head.seq) else {
            panic!("the store stepped back to seq {} from {}", self.model().seq(), head.seq)
        };
        assert_eq!(head, model.head(), "the root is not that of its commits");
        model
    }

    fn check_sightings(&mut self) {
        let sightings = std::mem::take(&mut self.sightings);
        for same_head in sightings.chunk_by(|a, b| a.1.head == b.1.head) {
            let model = self.at(same_head[0].1.head);
            for (reads, found) in same_head {
                let expected: Vec<Answer> = reads.iter().map(|read| model.answer(read)).collect();
                assert_eq!(
                    found.answers,
                    expected,
                    "wrong answer at seq {} to {reads:?}",
                    model.seq()
                );
            }
        }
    }

    fn check(&self, ticket: Ticket) {
        let entry = &self.entries[ticket];
        let ever = |verdict, last: Seq| {
            let mut states = self.history.range(entry.floor..=last);
            states.any(|(_, state)| state.clone().apply(&entry.commit) == verdict)
        };
        match entry.outcome.as_ref().expect("it was answered") {
            Ok(saved) => {
                self.at(Head { seq: saved.root_seq, root: saved.root });
                assert!(saved.root_seq >= entry.floor, "commit {ticket} returned an old root");
                if entry.commit.ops.is_empty() {
                    assert_eq!(saved.seq, saved.root_seq);
                    assert!(ever(Verdict::Unchanged, saved.seq), "commit {ticket} should conflict");
                } else {
                    assert_eq!(entry.seq, Some(saved.seq), "saved commit {ticket} is not there");
                    assert!(saved.seq <= saved.root_seq);
                }
            }
            Err(CommitError::Conflict(why)) => assert!(
                ever(Verdict::Conflict, self.model().seq()),
                "commit {ticket} conflicts with no saved state: {why}"
            ),
            Err(CommitError::Refused(Cause::Moved, why)) => assert!(
                entry.seq.is_none() && ever(Verdict::Moved, self.model().seq()),
                "the tenure of commit {ticket} held in every saved state: {why}"
            ),
            Err(_) => assert_eq!(entry.seq, None, "commit {ticket} was refused, and is there"),
        }
    }
}
