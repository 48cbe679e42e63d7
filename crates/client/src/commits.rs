//! Commits, in order and exactly once.
//!
//! A commit that comes without an identity gets this lane's random name and its own index, so the
//! store applies it once however often it is sent. The store also never runs a number below its
//! client's highest saved one, so a resent commit cannot land behind a later one.
//!
//! An attempt may outlast its caller's patience in the network, and then pass a later commit of
//! another name. So a commit that was sent keeps its place until it is decided or fenced off. If
//! its number is the lane's own, it is sent hollow and `born` under another fence, which spends it.

use std::time::Duration;

use shardroot_types::limits;
use shardroot_wire::{EncodedBatch, EncodedCommit, parse_root, pb};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Response, Streaming};

use crate::lane::{Lane, SLOWEST_BYTES, TOO_FAST, Traffic};
use crate::route::{Node, Route};
use crate::window::{Slot, Window};
use crate::{Bytes, Cause, Commit, CommitError, Error, Op, Outcome, Receipt, Result, Seq};

/// Roughly what a commit and each of its parts hold besides keys and values.
const OVERHEAD: usize = 100;

const OUTRUN: &str =
    "so many other clients came at once that the store forgot this one; send it anew";

pub(crate) struct Commits {
    name: Bytes,
    /// The index and client of the last commit sent that may end without a trace in the store.
    /// Only a later commit of the same client stops such a one from running when it is resent, so
    /// other clients' commits wait for its answer.
    traceless: Option<(u64, Bytes)>,
    /// The term and the fence of the current stream.
    under: (u64, u64),
}

pub(crate) struct Request {
    commit: EncodedCommit,
    /// It has nothing to check or to apply, so it is safe to repeat with no identity.
    is_empty: bool,
    /// The identity is the caller's, so an earlier process may have sent the commit already.
    foreign: bool,
    /// Whether it may change nothing, as when a condition fails.
    may_be_void: bool,
    /// Its time has run out, and only its identity is left.
    is_hollow: bool,
    /// The term and the fence of its last attempt, unless an earlier one went to a later leader.
    sent_under: (u64, u64),
    done: Box<dyn FnOnce(Outcome) + Send>,
}

impl Commits {
    pub fn new() -> Self {
        let mut random = [0; 12];
        getrandom::fill(&mut random).expect("the system gives random bytes");
        Self { name: hex::encode(random).into(), traceless: None, under: (0, 0) }
    }

    fn client<'a>(&'a self, request: &'a Request) -> &'a Bytes {
        request.commit.id.as_ref().map_or(&self.name, |id| &id.client)
    }
}

impl Lane<Commits> {
    pub fn submit(
        &self,
        commit: Commit,
        is_named: bool,
        done: impl FnOnce(Outcome) + Send + 'static,
    ) {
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
        let is_add = |op: &Op| matches!(op, Op::Add { .. });
        let may_be_void = !commit.conditions.is_empty()
            || commit.ops.iter().any(|op| commit.skip_unchanged || is_add(op));
        let is_empty = commit.ops.is_empty() && commit.conditions.is_empty();
        let (commit, done) = (commit.into(), Box::new(done));
        let (is_hollow, sent_under) = (false, (0, 0));
        let request =
            Request { commit, is_empty, foreign, may_be_void, is_hollow, sent_under, done };
        self.push(request, cost, is_named);
    }
}

impl Traffic for Commits {
    type Request = Request;
    type Batch = EncodedBatch;
    type Answers = pb::OutcomeBatch;

    const MESSAGES: u32 = 8;
    const ENOUGH: usize = 24;
    const LONGEST_HOLD: Duration = Duration::from_millis(5);
    // The new certificate may lack the role to ask how they ended.
    const DRAINS: bool = true;

    async fn open(
        node: &Node,
        batches: ReceiverStream<EncodedBatch>,
    ) -> tonic::Result<Response<Streaming<pb::OutcomeBatch>>> {
        shardroot_wire::commit_stream(node.line.channel.clone(), batches).await
    }

    fn may_send(&mut self, request: &Request, window: &Window<Request>) -> bool {
        // Each retry that was sent would have to arrive before any later commit.
        // Only an upload is worth a search.
        let is_upload = window.peek().is_some_and(|it| it.cost >= SLOWEST_BYTES);
        let oldest = window.oldest().filter(|_| window.in_flight() > 0);
        let others = is_upload.then(|| window.overdue_in_flight());
        let mut ahead = oldest.into_iter().chain(others.into_iter().flatten());
        if request.foreign && ahead.any(|it| it.request.commit.id == request.commit.id) {
            return false;
        }
        self.traceless.take_if(|(index, _)| *index < window.first_index());
        self.traceless.as_ref().is_none_or(|(_, client)| client == self.client(request))
    }

    fn restart(&mut self, node: &Node, window: &mut Window<Request>) {
        let (term, fence) = (node.info.term, node.info.fence);
        (self.traceless, self.under) = (None, (term, fence));
        // After an election or a restart no earlier attempt can run, and nobody wants a new one.
        window.drop_overdue(|Request { sent_under, .. }| {
            sent_under.0 <= term && sent_under.1 != fence
        });
    }

    fn new_batch(route: &Route, node: &Node) -> EncodedBatch {
        let fence = Some(node.info.fence);
        let head = pb::CommitBatch { header: route.header(), commits: Vec::new(), fence };
        EncodedBatch { head, commits: Vec::new() }
    }

    fn add(&mut self, window: &mut Window<Request>, batch: &mut EncodedBatch) {
        let settled_below = window.first_index();
        let Some((number, _, request)) = window.advance() else { return };
        if self.under.0 >= request.sent_under.0 {
            request.sent_under = self.under;
        }
        if request.may_be_void {
            self.traceless = Some((number, self.client(request).clone()));
        }
        let commit = &mut request.commit;
        if !request.foreign && !request.is_empty {
            let since: Option<Seq> = batch.head.header.as_ref().map(|header| header.seen_seq);
            let client = || self.name.clone();
            let new = || pb::Identity { client: client(), number, since, ..<_>::default() };
            let (id, fence) = (commit.id.get_or_insert_with(new), self.under.1);
            id.settled_below = settled_below;
            id.born = Some(if request.is_hollow { !fence } else { fence });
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
            route.seen.saw(root_seq);
            for (position, seq) in positions.into_iter().zip(seqs) {
                if let Some(slot) = window.take(position) {
                    answer_with_retries(slot, Receipt { seq, root, root_seq }, window);
                }
            }
        }
        let mut result = Ok(());
        for unsaved in answers.unsaved {
            let position = unsaved.position;
            let mut error = CommitError::from(unsaved);
            let is_last = window.is_last_sent(position);
            if let CommitError::Unknown(Cause::Forgotten, why) = &error
                && let Some(slot) = window.get(position)
                && (slot.sends, slot.request.foreign) == (1, false)
            {
                // Only its `since` was too old, and its one attempt has not run. A new stream learns
                // the store's `seq`. It can start afresh there, unless it would pass a later one.
                result = result.and(Err(Error::Unavailable(why.clone())));
                if is_last {
                    slot.request.commit.id = None;
                    continue;
                }
                error = CommitError::Refused(Cause::Forgotten, OUTRUN.into());
            }
            if shardroot_wire::is_undecided(&error) {
                result = result.and(Err(Error::Unavailable(error.to_string())));
            } else if let Some(slot) = window.take(position) {
                (slot.request.done)(Err(error));
            }
        }
        result
    }

    fn has_rejection(answers: &pb::OutcomeBatch) -> bool {
        let mut verdicts = answers.unsaved.iter().map(pb::Unsaved::verdict);
        verdicts.any(|it| matches!(it, pb::Verdict::Conflict | pb::Verdict::Invalid))
    }

    fn abandon(Slot { request, sends, .. }: Slot<Request>, error: &Error) {
        (request.done)(Err(match error {
            Error::Invalid(why) | Error::Denied(why) if sends == 0 && !request.foreign => {
                CommitError::Invalid(why.clone())
            }
            _ => unsaved(request.foreign || sends > 0, Cause::Unreachable, error.to_string()),
        }));
    }

    fn outlast(request: &mut Request, error: &Error) -> bool {
        if request.is_empty {
            return false;
        }
        let done = std::mem::replace(&mut request.done, Box::new(drop));
        done(Err(unsaved(true, Cause::Unreachable, error.to_string())));
        // A caller's own number must stay good for its retry.
        if !request.foreign {
            let id = request.commit.id.take();
            (request.commit, request.is_hollow) = (Commit::new().into(), true);
            request.commit.id = id;
        }
        true
    }

    fn is_hollow(request: &Request) -> bool {
        request.is_hollow
    }

    fn shed(Slot { request, .. }: Slot<Request>) {
        (request.done)(Err(unsaved(request.foreign, Cause::Overloaded, TOO_FAST.into())));
    }
}

/// Also answers the retries that have waited for this attempt, whose uploads might run out of time too.
fn answer_with_retries(saved: Slot<Request>, receipt: Receipt, window: &mut Window<Request>) {
    let Slot { request: Request { commit, foreign, done, .. }, is_named, .. } = saved;
    done(Ok(receipt));
    let is_retry = |it: &Slot<Request>| it.is_named == is_named && it.request.commit == commit;
    while foreign && let Some(retry) = window.take_next_if(is_retry) {
        (retry.request.done)(Ok(receipt));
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

#[cfg(test)]
mod tests {
    use shardroot_wire::Line;
    use tokio::time::Instant;

    use super::*;
    use crate::fleet::Fleet;

    fn slot(commit: Commit) -> Slot<Request> {
        let request = Request {
            foreign: commit.id.is_some(),
            commit: commit.into(),
            is_empty: false,
            may_be_void: false,
            is_hollow: false,
            sent_under: (0, 0),
            done: Box::new(drop),
        };
        Slot { request, cost: 1, deadline: Instant::now(), sends: 0, is_named: true }
    }

    #[tokio::test]
    async fn an_attempt_at_a_deposed_leader_fences_off_no_earlier_one() {
        let (mut commits, mut window) = (Commits::new(), Window::new());
        window.push(slot(Commit::new().put(0, "k", "v")));
        let mut is_sent_in = |term| {
            let info = pb::NodeInfo { term, fence: 100 + term, ..Default::default() };
            let line = Line::dial("127.0.0.1:1", None).unwrap();
            window.rewind();
            commits.restart(&Node { addr: String::new(), line, info }, &mut window);
            let mut batch = EncodedBatch { head: Default::default(), commits: Vec::new() };
            commits.add(&mut window, &mut batch);
            window.take_late(Instant::now(), |_| true);
            !batch.commits.is_empty()
        };
        assert_eq!([5, 4, 5, 6].map(&mut is_sent_in), [true, true, true, false]);
    }

    #[tokio::test]
    async fn a_retry_waits_for_the_attempt_that_is_on_its_way() {
        let (mut commits, mut window) = (Commits::new(), Window::new());
        let named = |number| slot(Commit::new().put(0, "k", "v").id("me", number));
        window.push(named(1));
        assert!(commits.may_send(&named(1).request, &window));
        window.advance();
        assert!(!commits.may_send(&named(1).request, &window));
        assert!(commits.may_send(&named(2).request, &window));
        window.take(0);
        assert!(commits.may_send(&named(1).request, &window));
    }

    #[tokio::test]
    async fn a_retry_that_has_waited_gets_the_receipt_of_its_attempt() {
        let runtime = tokio::runtime::Handle::current();
        let route = Route::new(Fleet::new(Vec::new(), Default::default(), runtime), 0);
        let (mut window, (sender, outcomes)) = (Window::new(), std::sync::mpsc::channel());
        for value in ["v", "v", "another"] {
            let (mut slot, sender) =
                (slot(Commit::new().put(0, "k", value).id("me", 1)), sender.clone());
            slot.request.done = Box::new(move |it| sender.send((value, it.unwrap().seq)).unwrap());
            window.push(slot);
        }
        window.advance();
        let saved =
            pb::Saved { root: vec![0; 32].into(), root_seq: 7, positions: vec![0], seqs: vec![7] };
        let answers = pb::OutcomeBatch { saved: vec![saved], ..Default::default() };
        Commits::new().settle(answers, &mut window, &route).unwrap();
        assert_eq!(Vec::from_iter(outcomes.try_iter()), [("v", 7), ("v", 7)]);
        assert_eq!(window.len(), 1, "a different commit is for the node to judge");
    }

    #[tokio::test]
    async fn a_large_retry_waits_also_for_an_attempt_that_is_behind_another() {
        let (mut commits, mut window) = (Commits::new(), Window::new());
        let named = |number| {
            let commit = Commit::new().put(0, "k", "v").id("me", number);
            Slot { cost: 1 << 20, ..slot(commit) }
        };
        for number in [1, 2] {
            window.push(named(number));
            window.advance();
        }
        window.take_late(Instant::now(), |_| true);
        window.push(named(2));
        let mut send_all = |window: &mut Window<Request>| {
            while window.peek().is_some_and(|next| commits.may_send(&next.request, window)) {
                window.advance();
            }
            window.in_flight()
        };
        assert_eq!(send_all(&mut window), 2);
        // On a new stream, neither attempt waits for itself.
        window.rewind();
        assert_eq!(send_all(&mut window), 2);
        window.take(0).and(window.take(1)).unwrap();
        assert_eq!(send_all(&mut window), 1);
    }
}
