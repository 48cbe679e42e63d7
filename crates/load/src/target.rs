//! What the generator needs from the system that it loads.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use shardroot_store::{Answer, Commit, Outcome, Read};

use crate::Usage;

/// A system under load.
pub trait Target: Sync {
    /// Opens a way in, with connections of its own if it has any.
    fn session(&self) -> Box<dyn Session>;

    /// Whether it numbers commits as Shardroot does: in a session's order, with a root in each
    /// receipt and a version on each value. Otherwise only keys and values are checked.
    fn numbers_commits(&self) -> bool {
        true
    }

    /// Whether all of its commits are in one order. Otherwise receipts are not compared.
    fn is_one_store(&self) -> bool {
        true
    }

    /// Whether its data is kept by other processes.
    fn has_servers(&self) -> bool {
        false
    }

    /// What those have used so far, if all of them can say.
    fn server_usage(&self) -> Option<Usage> {
        None
    }
}

/// One thread's way into a [`Target`]. Time spent in these calls delays later requests, and counts
/// toward their waits.
pub trait Session: Send {
    /// Starts a commit.
    fn commit(&mut self, commit: Commit, reply: Reply);

    /// Starts reads that are answered together.
    fn read(&mut self, reads: Vec<Read>, reply: Reply);

    /// Says that nothing more is due yet, so whatever is being batched should go.
    fn flush(&mut self) {}

    /// Keeps its connections in use while it waits for a run to start. It must not block.
    fn keep_warm(&mut self) {}
}

/// Something to ask of a store.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "a box would cost each commit an allocation")]
pub enum Request {
    /// A commit.
    Commit(Commit),
    /// Reads at one root.
    Reads(Vec<Read>),
}

/// How a [`Request`] ended.
#[derive(Debug)]
pub enum Response {
    /// A commit's outcome.
    Commit(Outcome),
    /// One answer for each read.
    Reads(Vec<Answer>),
    /// There is no answer, for this reason.
    Failed(String),
}

/// Where one request's response goes. Sending it stops that request's clock.
pub struct Reply {
    pub(crate) ticket: usize,
    pub(crate) mailbox: Arc<Mailbox>,
}

/// Responses that a lane has not yet looked at. Lanes poll, so answering never costs the target a
/// system call.
pub(crate) type Mailbox = Mutex<VecDeque<(usize, Instant, Response)>>;

impl Reply {
    /// Answers a commit.
    pub fn commit(self, outcome: Outcome) {
        self.send(Response::Commit(outcome));
    }

    /// Answers reads.
    pub fn reads(self, answers: Result<Vec<Answer>, impl ToString>) {
        self.send(
            answers.map_or_else(|error| Response::Failed(error.to_string()), Response::Reads),
        );
    }

    fn send(self, response: Response) {
        let now = Instant::now();
        self.mailbox.lock().push_back((self.ticket, now, response));
    }
}
