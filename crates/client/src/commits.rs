//! Commits, in order and exactly once.
//!
//! A commit that comes without an identity gets this lane's random name and its own index, so the
//! store applies it once however often it is sent. The store also never runs a number below its
//! client's highest saved one, so a resent commit cannot land behind a later one.

use std::time::Duration;

use shardroot_store::limits;
use shardroot_wire::{EncodedBatch, EncodedCommit, parse_root, pb};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Response, Streaming};

use crate::lane::{Lane, TOO_FAST, Traffic};
use crate::route::{Node, Route};
use crate::window::{Slot, Window};
use crate::{Bytes, Cause, Commit, CommitError, Error, Op, Outcome, Receipt, Result, Seq};

/// Roughly what a commit and each of its parts hold besides keys and values.
const OVERHEAD: usize = 100;

pub(crate) struct Commits {
    name: Bytes,
    /// The index and client of the last commit sent that may end without a trace in the store.
    /// Only a later commit of the same client stops such a one from running when it is resent, so
    /// other clients' commits wait for its answer.
    traceless: Option<(u64, Bytes)>,
}

pub(crate) struct Request {
    commit: EncodedCommit,
    /// It has nothing to check or to apply, so it is safe to repeat with no identity.
    is_empty: bool,
    /// The identity is the caller's, so an earlier process may have sent the commit already.
    foreign: bool,
    /// Whether it may change nothing, as when a condition fails.
    may_be_void: bool,
    done: Box<dyn FnOnce(Outcome) + Send>,
}

impl Commits {
    pub fn new() -> Self {
        let mut random = [0; 12];
        getrandom::fill(&mut random).expect("the system gives random bytes");
        Self { name: hex::encode(random).into(), traceless: None }
    }

    fn client<'a>(&'a self, request: &'a Request) -> &'a Bytes {
        request.commit.id.as_ref().map_or(&self.name, |id| &id.client)
    }
}

impl Lane<Commits> {
    pub fn submit(&self, commit: Commit, done: impl FnOnce(Outcome) + Send + 'static) {
        let name = commit.id.as_ref().map_or(0, |id| id.client.len());
        let parts = 1 + commit.ops.len() + commit.conditions.len();
        let cost = commit.bytes() + name + OVERHEAD * parts;
        // The node checks every commit, but one that breaks the limits may not fit in a message.
        if cost > limits::VALUE_BYTES
            && let Err(error) = commit.validate(u32::MAX)
        {
            return done(Err(error));
        }
        let foreign = commit.id.is_some();
        if !self.has_room() {
            return done(Err(unsaved(foreign, Cause::Overloaded, TOO_FAST.into())));
        }
        let may_be_void = !commit.ops.is_empty()
            && (commit.skip_unchanged
                || !commit.conditions.is_empty()
                || commit.ops.iter().any(|op| matches!(op, Op::Add { .. })));
        let is_empty = commit.ops.is_empty() && commit.conditions.is_empty();
        let request =
            Request { commit: commit.into(), is_empty, foreign, may_be_void, done: Box::new(done) };
        self.push(request, cost);
    }
}

impl Traffic for Commits {
    type Request = Request;
    type Batch = EncodedBatch;
    type Answers = pb::OutcomeBatch;

    const MESSAGES: u32 = 8;
    const ENOUGH: usize = 24;
    const LONGEST_HOLD: Duration = Duration::from_millis(5);

    async fn open(
        node: &Node,
        batches: ReceiverStream<EncodedBatch>,
    ) -> tonic::Result<Response<Streaming<pb::OutcomeBatch>>> {
        shardroot_wire::commit_stream(node.channel.clone(), batches).await
    }

    fn may_send(&mut self, request: &Request, window: &Window<Request>) -> bool {
        self.traceless.take_if(|(index, _)| *index < window.first_index());
        self.traceless.as_ref().is_none_or(|(_, client)| client == self.client(request))
    }

    fn restart(&mut self) {
        self.traceless = None;
    }

    fn new_batch(route: &Route, node: &Node) -> EncodedBatch {
        let fence = Some(node.info.fence);
        let head = pb::CommitBatch { header: route.header(), commits: Vec::new(), fence };
        EncodedBatch { head, commits: Vec::new() }
    }

    fn add(&mut self, window: &mut Window<Request>, batch: &mut EncodedBatch) {
        let settled_below = window.first_index();
        let Some((number, _, request)) = window.advance() else { return };
        if request.may_be_void {
            self.traceless = Some((number, self.client(request).clone()));
        }
        let commit = &mut request.commit;
        if !request.foreign && !request.is_empty {
            let since: Option<Seq> = batch.head.header.as_ref().map(|header| header.seen_seq);
            let client = || self.name.clone();
            let new = || pb::Identity { client: client(), number, settled_below, since };
            commit.id.get_or_insert_with(new).settled_below = settled_below;
        }
        batch.commits.push(commit.clone());
    }

    fn settle(
        &mut self,
        answers: pb::OutcomeBatch,
        window: &mut Window<Request>,
        route: &Route,
    ) -> Result<()> {
        for pb::Saved { root, root_seq, positions, seqs } in answers.saved {
            let root = parse_root(&root)?;
            route.saw(root_seq);
            for (position, seq) in positions.into_iter().zip(seqs) {
                if let Some(slot) = window.take(position) {
                    (slot.request.done)(Ok(Receipt { seq, root, root_seq }));
                }
            }
        }
        let mut result = Ok(());
        for unsaved in answers.unsaved {
            let position = unsaved.position;
            let error = CommitError::from(unsaved);
            if shardroot_wire::is_undecided(&error) {
                result = result.and(Err(Error::Unavailable(error.to_string())));
            } else if let Some(slot) = window.take(position) {
                (slot.request.done)(Err(error));
            }
        }
        result
    }

    fn abandon(Slot { request, sends, .. }: Slot<Request>, error: &Error) {
        (request.done)(Err(match error {
            Error::Invalid(why) | Error::Denied(why) if sends == 0 => {
                CommitError::Invalid(why.clone())
            }
            _ => unsaved(request.foreign || sends > 0, Cause::Unreachable, error.to_string()),
        }));
    }

    fn shed(Slot { request, .. }: Slot<Request>) {
        (request.done)(Err(unsaved(request.foreign, Cause::Overloaded, TOO_FAST.into())));
    }
}

/// The client can say "refused" only of a commit that no one has sent.
fn unsaved(may_have_been_sent: bool, cause: Cause, why: String) -> CommitError {
    if may_have_been_sent {
        CommitError::Unknown(cause, why)
    } else {
        CommitError::Refused(cause, why)
    }
}
