//! Commits, in order and exactly once.
//!
//! A commit that comes without an identity gets this lane's random name and its own index, so the
//! store applies it once however often it is sent. The store also never runs a number below its
//! client's highest saved one, so a resent commit cannot land behind a later one.
//!
//! An attempt may outlast its caller's patience in the network, and then pass a later commit of
//! another name. So a commit that was sent keeps its place until it is decided or fenced off. If
//! its number is the lane's own, it is sent hollow and `born` under another fence, which spends it.
//!
//! The commits of a [`Hosted`](crate::hosted::Hosted) client are *independent*: those whose callers
//! wait at the same time have no order among them, and a caller may leave, or be given the identity.

mod blame;
mod caller;
mod prepared;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use shardroot_wire::{EncodedBatch, EncodedCommit, Task, parse_root, pb};
use tokio::time::Instant;

pub(crate) use self::caller::{Caller, Departures};
pub(crate) use self::prepared::Prepared;
use crate::identity::finding_out;
use crate::lane::{Lane, SLOWEST_BYTES, TOO_FAST, Traffic};
use crate::route::{Node, Route};
use crate::window::{Slot, Window};
use crate::{Bytes, Cause, Commit, CommitError, Error, Identity, Receipt, Result, Seq};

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
    /// The fence of the last stream that had an answer.
    answered_under: Option<u64>,
    /// Its node votes alone, and runs 0.5.0.
    is_lone: bool,
    /// The first so many callers who left have no attempt on its way.
    settled_departures: u64,
}

pub(crate) struct Request {
    commit: EncodedCommit,
    /// It has nothing to check or to apply, so it is safe to repeat with no identity.
    is_empty: bool,
    /// The identity is the caller's, so an earlier process may have sent the commit already.
    foreign: bool,
    /// See [`Unsaved::bare_under`].
    bare_under: Option<u64>,
    /// Whether it may change nothing, as when a condition fails.
    may_be_void: bool,
    has_letters: bool,
    /// Whether a router has chosen its partition.
    is_routed: bool,
    /// Its time has run out, and only its identity is left.
    is_hollow: bool,
    /// The term and the fence of its last attempt, unless an earlier one went to a later leader.
    sent_under: (u64, u64),
    /// The fence of its first attempt at a lone node, if a router has sent it to one.
    lone_fence: Option<u64>,
    /// Only an independent commit has one.
    caller: Option<Arc<Caller>>,
    done: Box<dyn FnOnce(Result<Receipt, Unsaved>) + Send>,
}

/// All that is known of a commit that has no receipt.
#[derive(Debug)]
pub(crate) struct Unsaved {
    pub error: CommitError,
    /// What to find out under. With none, no attempt can apply anything.
    pub identity: Option<Identity>,
    /// The one fence under which a commit that was given with no `born` keeps its place, and so may be
    /// sent with none again. Under any other, `identity` only finds out.
    pub bare_under: Option<u64>,
    /// What ended its attempts, if no verdict did.
    pub stopped_by: Option<Error>,
}

impl From<CommitError> for Unsaved {
    fn from(error: CommitError) -> Self {
        Self { error, identity: None, bare_under: None, stopped_by: None }
    }
}

impl Request {
    fn fail(&mut self, error: CommitError, stopped_by: Option<&Error>) {
        let error = match error {
            CommitError::Conflict(why) => {
                CommitError::Conflict(blame::reword(why, &self.commit.decode()))
            }
            error => error,
        };
        // It must not run where nothing keeps its place: under a later fence, if it was never
        // sent, or once a node has answered it and later commits have gone on.
        let fence = self.sent_under.1;
        let has_place = fence != 0 && !matches!(error, CommitError::Unknown(Cause::Forgotten, _));
        let mut bare_under = self.bare_under.filter(|_| has_place);
        let identity = self.commit.id.clone().map(|id| {
            let id = Identity { settled_below: 0, is_resent: None, ..id.into() };
            match id.born {
                _ if !has_place => finding_out(id),
                None => {
                    bare_under = Some(fence);
                    finding_out(id)
                }
                Some(_) if self.foreign => id,
                Some(_) => Identity { born: Some(fence), ..id },
            }
        });
        let done = std::mem::replace(&mut self.done, Box::new(drop));
        done(Err(Unsaved { error, identity, bare_under, stopped_by: stopped_by.cloned() }));
    }

    /// Leaves what shuts out its earlier attempts. A caller's own number must stay good for its retry.
    fn hollow_out(&mut self) {
        if !self.foreign {
            let id = self.commit.id.take();
            (self.commit, self.is_hollow) = (Commit::new().into(), true);
            self.commit.id = id;
        }
    }

    /// Whether an election or a restart, which has led to `term` and `fence`, stops all its attempts.
    fn is_fenced_off(&self, (term, fence): (u64, u64)) -> bool {
        self.sent_under.0 <= term && self.sent_under.1 != fence
    }
}

impl Commits {
    pub fn new() -> Self {
        Self {
            name: random_name(),
            traceless: None,
            under: (0, 0),
            answered_under: None,
            is_lone: false,
            settled_departures: 0,
        }
    }

    fn client<'a>(&'a self, request: &'a Request) -> &'a Bytes {
        request.commit.id.as_ref().map_or(&self.name, |id| &id.client)
    }
}

impl Lane<Commits> {
    pub fn submit(
        &self,
        commit: Prepared,
        is_named: bool,
        caller: Option<Arc<Caller>>,
        done: impl FnOnce(Result<Receipt, Unsaved>) + Send + 'static,
    ) {
        let foreign = commit.commit.id.is_some();
        if !self.has_room() && !commit.has_room {
            let error = unsaved(foreign, Cause::Overloaded, TOO_FAST.into());
            return done(Err(Unsaved { identity: commit.identity(), ..error.into() }));
        }
        let has_letters = commit.has_letters;
        let Prepared { commit, cost, began, is_routed, is_empty, may_be_void, bare_under, .. } =
            commit;
        let (is_hollow, sent_under, done) = (false, (0, 0), Box::new(done));
        let request = Request {
            commit,
            is_empty,
            foreign,
            bare_under,
            may_be_void,
            has_letters,
            is_routed,
            is_hollow,
            sent_under,
            lone_fence: None,
            caller,
            done,
        };
        self.push(request, cost, is_named, began);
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
    const CONFIRMS: bool = true;

    fn task(&self, route: &Route) -> Option<Task> {
        // Only once for each leader, or two runs that are both alive would never let each other commit.
        let takes_over = self.answered_under != Some(self.under.1);
        route.fleet.task.get().map(|&id| Task { id, takes_over })
    }

    fn may_send(&mut self, request: &Request, window: &Window<Request>) -> bool {
        // Each retry that was sent would have to arrive before any later commit.
        // Only an upload is worth a search.
        let is_upload = window.peek().is_some_and(|it| it.cost >= SLOWEST_BYTES);
        let oldest = window.oldest().filter(|_| window.in_flight() > 0);
        let others = is_upload.then(|| window.overdue_in_flight());
        let mut ahead = oldest.into_iter().chain(others.into_iter().flatten());
        if request.foreign && ahead.any(|it| it.request.commit.shares_identity(&request.commit)) {
            return false;
        }
        // Once it has been sent, its caller may have it run by another client, outside this stream.
        // So those that were given up before it began must be decided first.
        if let Some(caller) = &request.caller
            && window.peek().is_some_and(|slot| slot.sends == 0)
        {
            if window.in_flight() == 0 {
                self.settled_departures = caller.departures();
                return true;
            }
            return !window.has_overdue() && caller.departures_before <= self.settled_departures;
        }
        self.traceless.take_if(|(index, _)| *index < window.first_index());
        self.traceless.as_ref().is_none_or(|(_, client)| client == self.client(request))
    }

    fn restart(&mut self, node: &Node, window: &mut Window<Request>) {
        (self.traceless, self.under) = (None, (node.info.term, node.info.fence));
        self.is_lone = node.info.lone;
        // Nobody wants a new attempt.
        window.drop_overdue(|request| request.is_fenced_off(self.under));
    }

    fn new_batch(route: &Route, node: &Node) -> EncodedBatch {
        // The router paces a heavy group itself, and only it can tell a flood from a fixed number in flight.
        let (fence, waits) = (Some(node.info.fence), true);
        let head =
            pb::CommitBatch { header: route.leaders_header(), commits: Vec::new(), fence, waits };
        EncodedBatch { head, commits: Vec::new() }
    }

    fn add(&mut self, window: &mut Window<Request>, batch: &mut EncodedBatch) {
        let settled_below = window.first_index();
        let is_first = window.peek().is_some_and(|slot| slot.sends == 0);
        let Some((number, _, request)) = window.advance() else { return };
        if request.caller.as_ref().is_some_and(|it| !it.still_waits()) {
            if is_first || request.is_fenced_off(self.under) {
                (request.commit, request.is_empty) = (Commit::new().into(), true);
                request.foreign = false;
            }
            request.hollow_out();
        }
        if self.under.0 >= request.sent_under.0 {
            request.sent_under = self.under;
        }
        if request.may_be_void && request.caller.is_none() {
            self.traceless = Some((number, self.client(request).clone()));
        }
        let commit = &mut request.commit;
        if !request.foreign && !request.is_empty {
            let since: Option<Seq> = batch.head.header.as_ref().map(|header| header.seen_seq);
            let client = || self.name.clone();
            let new = || pb::Identity { client: client(), number, since, ..<_>::default() };
            let (id, fence) = (commit.id.get_or_insert_with(new), self.under.1);
            // An earlier name keeps its receipts, for those who find out under it.
            if id.client == self.name {
                id.settled_below = settled_below;
            }
            if request.lone_fence.is_some_and(|it| it != fence) {
                id.revived = Identity::OF_LONE_NODE;
            } else if self.is_lone && request.is_routed {
                request.lone_fence = Some(fence);
            }
            if request.has_letters {
                let is_moved = id.born.is_some_and(|it| it != fence);
                id.is_resent = Some(is_moved || id.is_resent == Some(true));
            }
            id.born = Some(if request.is_hollow { !fence } else { fence });
        }
        let mut attempt = commit.clone();
        // The batch's fence keeps it from running under any other.
        if let Some(id) = attempt.id.as_mut().filter(|_| request.bare_under == Some(self.under.1)) {
            (id.born, id.group_born) = (None, None);
        }
        batch.commits.push(attempt);
    }

    fn settle(
        &mut self,
        answers: pb::OutcomeBatch,
        window: &mut Window<Request>,
        route: &Route,
        _: Instant,
    ) -> Result<()> {
        route.seen.reach(answers.reached);
        self.answered_under = Some(self.under.1);
        for pb::Saved { root, root_seq, positions, seqs, ahead } in answers.saved {
            let (root, ahead) = (parse_root(&root)?, pb::Ahead::parse(ahead));
            route.seen.saw(root_seq);
            for (position, seq) in positions.into_iter().zip(seqs) {
                if let Some(slot) = window.take(position) {
                    answer_with_retries(slot, Receipt { seq, root, root_seq, ahead }, window);
                }
            }
        }
        let mut result = Ok(());
        for unsaved in answers.unsaved {
            let position = unsaved.position;
            let mut error = CommitError::from(unsaved);
            if let CommitError::Conflict(_) = error {
                route.fleet.known.glimpses.note();
            }
            let is_last = window.is_last_sent(position);
            if let Some(Slot { request, sends, .. }) = window.get(position)
                && !request.foreign
                && !request.is_hollow
            {
                // Only its `since` was too old, and its one attempt has not run.
                let is_outrun =
                    *sends == 1 && matches!(error, CommitError::Unknown(Cause::Forgotten, _));
                // It changed nothing, and that answer was lost with its leader.
                let is_passed = matches!(error, CommitError::Refused(Cause::Superseded, _));
                let is_free = request.caller.is_some() && (is_outrun || is_passed);
                // A new stream learns the store's `seq`. It can start afresh there, unless it must
                // not pass a later commit.
                if is_outrun || is_free {
                    result = result.and(Err(Error::Unavailable(error.to_string())));
                    if is_free {
                        self.name = random_name();
                    }
                    if is_free || is_last {
                        request.commit.id = None;
                        continue;
                    }
                    error = CommitError::Refused(Cause::Forgotten, OUTRUN.into());
                }
            }
            if shardroot_wire::is_undecided(&error) {
                result = result.and(Err(Error::Unavailable(error.to_string())));
            } else if let Some(mut slot) = window.take(position) {
                slot.request.fail(error, None);
            }
        }
        result
    }

    fn has_rejection(answers: &pb::OutcomeBatch) -> bool {
        answers.unsaved.iter().any(|it| !shardroot_wire::is_undecided(&it.clone().into()))
    }

    fn abandon(Slot { mut request, sends, .. }: Slot<Request>, stopped_by: &Error) {
        let error = match stopped_by {
            Error::Invalid(why) | Error::Denied(why) if sends == 0 && !request.foreign => {
                CommitError::Invalid(why.clone())
            }
            _ => unsaved(request.foreign || sends > 0, Cause::Unreachable, stopped_by.to_string()),
        };
        request.fail(error, Some(stopped_by));
    }

    fn outlast(&mut self, request: &mut Request, error: &Error) -> bool {
        if request.is_empty {
            return false;
        }
        if request.caller.is_some() && *self.client(request) == self.name {
            self.name = random_name();
        }
        request.fail(unsaved(true, Cause::Unreachable, error.to_string()), Some(error));
        request.hollow_out();
        true
    }

    fn is_hollow(request: &Request) -> bool {
        request.is_hollow
    }

    fn may_go_back(slot: &Slot<Request>) -> bool {
        slot.request.is_routed && slot.sends == 0
    }

    fn shed(Slot { mut request, .. }: Slot<Request>) {
        request.fail(unsaved(request.foreign, Cause::Overloaded, TOO_FAST.into()), None);
    }
}

fn random_name() -> Bytes {
    let mut random = [0; Identity::DRAWN_BYTES];
    getrandom::fill(&mut random).expect("the system gives random bytes");
    hex::encode(random).into()
}

/// Also answers the retries that have waited for this attempt, whose uploads might run out of time too.
fn answer_with_retries(saved: Slot<Request>, receipt: Receipt, window: &mut Window<Request>) {
    let Slot { request: Request { commit, foreign, done, .. }, is_named, .. } = saved;
    done(Ok(receipt));
    let is_retry =
        |it: &Slot<Request>| (it.is_named || !is_named) && it.request.commit.repeats(&commit);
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
