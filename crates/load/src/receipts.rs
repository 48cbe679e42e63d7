//! Checks that hold for receipts whatever the commits were.

use shardroot_store::{Receipt, Root, Seq};

/// How many batches' roots are remembered.
const ROOTS: usize = 1024;

/// What one lane has seen of receipts.
pub(crate) struct Receipts {
    highest: Seq,
    /// For each session, the place and the `seq` of the commit that was checked last.
    previous: Vec<Option<(u64, Seq)>>,
    roots: Vec<(Seq, Root)>,
}

/// What was known when a commit left.
#[derive(Clone, Copy)]
pub(crate) struct Sent {
    session: usize,
    place: u64,
    highest: Seq,
}

impl Receipts {
    pub fn new(sessions: usize) -> Self {
        let previous = vec![None; sessions];
        Self { highest: 0, previous, roots: vec![(0, Root::default()); ROOTS] }
    }

    /// Notes that a commit which must get a `seq` of its own leaves, at this place in the lane.
    pub fn sent(&self, session: usize, place: u64) -> Sent {
        Sent { session, place, highest: self.highest }
    }

    /// Says what is wrong with a receipt, if anything is.
    pub fn judge(&mut self, sent: Sent, receipt: &Receipt) -> Option<String> {
        let Receipt { seq, root, root_seq, .. } = *receipt;
        self.highest = self.highest.max(root_seq);
        let previous = self.previous[sent.session].replace((sent.place, seq));
        let known = std::mem::replace(&mut self.roots[root_seq as usize % ROOTS], (root_seq, root));
        let fault = if seq > root_seq {
            "its root does not cover it"
        } else if seq <= sent.highest {
            "that seq was returned before the commit was sent"
        } else if previous.is_some_and(|(place, other)| sent.place.cmp(&place) != seq.cmp(&other)) {
            "it is out of order with another commit of its stream"
        } else if known.0 == root_seq && known.1 != root {
            "another receipt has a different root at that seq"
        } else {
            return None;
        };
        Some(format!("{receipt:?}: {fault}"))
    }
}
