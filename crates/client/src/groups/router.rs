//! Sends groups' requests on their [ways](super::routes), and again when a way has ended.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use shardroot_groups::{Position, Positions};
use shardroot_types::Origin;
use shardroot_wire::Right;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Location;
use super::pacing::{End, Pacing};
use super::restraint::{OVER_SHARE, Restraint};
use super::routes::{Fate, Out, Routes};
use super::seeker::{self, Knowledge};
use super::waiting::{Ticket, WayId};
use crate::commits::{Caller, Prepared, Unsaved};
use crate::identity::{Home, finding_out};
use crate::lane::{Load, TOO_FAST, stranded};
use crate::reads::{Query, held_up};
use crate::{
    Bytes, Cause, Client, Commit, CommitError, Error, Group, Identity, Read, Reads, Receipt,
    Result, Seq,
};

/// Roughly what a waiting request holds besides its keys and values.
const OVERHEAD: usize = 500;
/// The least and the most time before a read that was [held up](held_up) is sent again.
const REREAD_PAUSE: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(250)];

/// Each gets a result, and where that came from.
type Committed = Box<dyn FnOnce(Result<Receipt, Unsaved>, Option<u32>) + Send>;
type Answered = Box<dyn FnOnce(Result<Reads>, Option<Location>) + Send>;

pub(super) enum Job {
    Commit { commit: Prepared, caller: Option<Arc<Caller>>, done: Committed },
    Read { query: Query, done: Answered },
}

pub(super) struct Request {
    pub job: Job,
    pub submitted: Instant,
}

pub(super) struct Router {
    pub client: Client,
    is_loader: Arc<AtomicBool>,
    /// A loader's commits, wherever they are. It cannot say which partition its next is for.
    pub loaded: Arc<Load>,
    pub state: Mutex<State>,
    /// Tells the seeker that other requests may be waiting.
    pub stir: Notify,
}

pub(super) struct State {
    pub routes: Routes<Request>,
    pub knowledge: Knowledge,
    pub is_seeking: bool,
    /// When a loader's commit last ran.
    advanced: Option<Instant>,
    /// The same, as of when one last came back or waited for others to. No timeout counts from before
    /// this, since a lane's queue may be longer than that.
    pub counts_from: Option<Instant>,
    restraint: Restraint,
    pacing: Pacing<Request>,
    /// By partition. Whoever has taken them is sending, and the others leave that to it.
    clients: Option<HashMap<u32, Client>>,
}

impl Router {
    pub fn new(client: Client, is_loader: Arc<AtomicBool>) -> Arc<Self> {
        let (knowledge, is_seeking, restraint, advanced, counts_from) = Default::default();
        let (routes, pacing, clients) = (Routes::new(), Pacing::new(), Some(HashMap::new()));
        let state = Mutex::new(State {
            routes,
            knowledge,
            is_seeking,
            advanced,
            counts_from,
            restraint,
            pacing,
            clients,
        });
        let loaded = Arc::new(Load::new(client.route().clone(), 1));
        Arc::new(Self { client, is_loader, loaded, state, stir: Notify::new() })
    }

    pub fn commit(
        self: &Arc<Self>,
        mut commit: Commit,
        caller: Option<Arc<Caller>>,
        done: Committed,
    ) {
        let group = commit.group.as_deref().expect("it has a group");
        let receivers =
            commit.letters.iter().try_for_each(|it| self.admit(Right::Write, &it.to).map(drop));
        let position = match receivers.and_then(|()| self.admit(Right::Write, group)) {
            Ok(position) => position,
            Err(why) => {
                let id = commit.id.map(finding_out);
                return done(Err(unsent(id, Cause::Closed, why)), None);
            }
        };
        let name = commit.id.as_ref().map(|id| id.client.clone());
        let pinned = commit.id.as_mut().filter(|id| id.born.is_some()).and_then(|id| {
            let way = unpin(id);
            id.is_born_in_group = way.is_none();
            way
        });
        let home = Home::named_by(commit.id.as_ref());
        if let (Some(id), Ok(Some(home))) = (&mut commit.id, &home) {
            id.revived = home.revived;
        }
        match (home.and_then(|home| Ok((Prepared::new(commit)?, home))), pinned) {
            (Err(error), _) => done(Err(error.into()), None),
            (Ok((mut commit, home)), None) => {
                let done = match home {
                    Some(home) => self.doubting_other_clusters(home, done),
                    None => done,
                };
                let done = self.count_if_loaded(&mut commit, done);
                self.submit(Job::Commit { commit, caller, done }, position, name)
            }
            (Ok(sent), Some(way)) => self.look_up(sent, way, caller, done),
        }
    }

    pub fn read(self: &Arc<Self>, group: Group, reads: Vec<Read>, done: Answered) {
        let position = self.admit(Right::Read, &group);
        match position.and_then(|position| Ok((position, Query::new(reads, Some(group))?))) {
            Ok((position, query)) => self.submit(Job::Read { query, done }, position, None),
            Err(why) => done(Err(why), None),
        }
    }

    fn admit(&self, right: Right, group: &Group) -> Result<Position> {
        group.check().map_err(Error::Invalid)?;
        self.client.check_grant(right, Some(group))?;
        Ok(Position::of(&group.name))
    }

    fn count_if_loaded(&self, commit: &mut Prepared, done: Committed) -> Committed {
        if !self.is_loader.load(Relaxed) {
            return done;
        }
        let (loaded, cost) = (self.loaded.clone(), commit.cost + OVERHEAD);
        commit.has_room = loaded.has_room();
        loaded.add(cost);
        Box::new(move |outcome, partition| {
            loaded.remove(cost);
            done(outcome, partition)
        })
    }

    fn submit(self: &Arc<Self>, job: Job, position: Position, name: Option<Bytes>) {
        let (Job::Commit { commit: Prepared { cost: bytes, .. }, .. }
        | Job::Read { query: Query { cost: bytes, .. }, .. }) = job;
        let (is_commit, submitted) = (matches!(job, Job::Commit { .. }), Instant::now());
        let mut state = self.state.lock();
        let held = if is_commit { state.pacing.bytes_held_at(position) } else { 0 };
        let follows = is_commit && state.routes.would_follow(position, name.as_ref());
        let has_room = matches!(job, Job::Commit { commit: Prepared { has_room: true, .. }, .. });
        if !has_room
            && state.routes.bytes_waiting_at(position, follows) + held
                > self.client.route().fleet.config.queue_bytes
        {
            drop(state);
            return job.fail(Cause::Overloaded, Error::too_fast());
        }
        // A caller's own identity may be a retry, which only a node can answer.
        if is_commit && name.is_none() && state.restraint.holds(position, submitted) {
            drop(state);
            return job.fail(Cause::Overloaded, Error::Overloaded(OVER_SHARE.into()));
        }
        let (State { routes, pacing, .. }, bytes) = (&mut *state, bytes + OVERHEAD);
        // A caller's own name keeps its order across groups, and a loader has no light groups to spare.
        let is_urgent = name.is_some() || self.is_loader.load(Relaxed);
        let ticket = |job| Ticket {
            request: Request { job, submitted },
            position,
            name,
            is_commit,
            bytes,
            order: 0,
            sent: 0,
        };
        // A stranger's commit that waits for its name fills no stream, so it must take no group's room.
        let is_paced = !(follows && routes.serves_strangers);
        match job {
            Job::Commit { commit, caller, done }
                if is_paced && pacing.weigh(position, bytes, submitted) =>
            {
                let done = self.paced(done, (position, bytes), submitted);
                let job = Job::Commit { commit, caller, done };
                let ticket = Ticket { order: routes.next_order(), ..ticket(job) };
                pacing.submit(ticket, (submitted, is_urgent), |it| routes.submit(it));
            }
            job => routes.submit(ticket(job)),
        }
        self.flush(state);
    }

    /// Has the end of a heavy group's commit make room for its next ones.
    fn paced(
        self: &Arc<Self>,
        done: Committed,
        weight: (Position, usize),
        began: Instant,
    ) -> Committed {
        let router = self.clone();
        Box::new(move |outcome, partition| {
            use CommitError::{Refused, Unknown};
            let end = match outcome.as_ref().map_err(|it| &it.error) {
                Ok(_) => End::Saved(began.elapsed()),
                Err(Refused(Cause::Unreachable | Cause::Closed, _) | Unknown(..)) => {
                    End::Unanswered
                }
                Err(_) => End::Unsaved,
            };
            done(outcome, partition);
            let (mut state, now) = (router.state.lock(), Instant::now());
            let State { routes, pacing, .. } = &mut *state;
            pacing.ended(weight, (now, end), |it| routes.submit(it));
            router.flush(state);
        })
    }

    /// A receipt follows its group only within `home`'s cluster, so no other can refuse the commit.
    fn doubting_other_clusters(&self, home: Home, done: Committed) -> Committed {
        let known = self.client.route().fleet.known.clone();
        Box::new(move |mut outcome, partition| {
            if let Err(Unsaved { error: error @ CommitError::Refused(..), .. }) = &mut outcome
                && known.nonce() != home.cluster
            {
                let why =
                    "its identity is of another cluster, and this one has no receipt: ask there";
                *error = CommitError::Unknown(Cause::Forgotten, why.into());
            }
            done(outcome.map_err(|it| it.at(Some(home))), partition)
        })
    }

    /// Finds out about a commit that ended unknown, in the one place where it can have been saved.
    fn look_up(
        &self,
        (commit, home): (Prepared, Option<Home>),
        (partition, tenure): (u32, Seq),
        caller: Option<Arc<Caller>>,
        done: Committed,
    ) {
        let client = self.client.partition(partition);
        let known = client.route().fleet.known.clone();
        let seen = known.clone();
        // The answer comes by no way, so reads may still go to where the group was before.
        let done = move |outcome, partition| {
            seen.glimpses.note();
            done(outcome, partition)
        };
        // The group may have taken the commit elsewhere before this store went back. With no home to
        // compare, only a store that never has can tell.
        let would_know = move |it: Origin, _| match home {
            Some(home) => it == home.origin,
            None => it.epoch == 1 && known.generation(partition) == 0,
        };
        let (commit, fleet) = (commit.under(tenure), self.client.clone());
        client.send_home((commit.clone(), home), caller, would_know, move |outcome| match outcome
            .map_err(|it| pin(it.at(home), (partition, tenure)))
        {
            Err(unsaved) if unsaved.stopped_by == Some(Error::retired()) => {
                fleet.ask_heirs(commit, unsaved, move |it| done(it, Some(partition)))
            }
            outcome => done(outcome, Some(partition)),
        });
    }

    /// Notes that a feed has data of `positions` from `partition`. A stale read of them must not go to
    /// another, whose nearest copy may not know yet that they have left.
    pub fn note_fed(self: &Arc<Self>, partition: u32, positions: impl Iterator<Item = Positions>) {
        let fleet = &self.client.route().fleet;
        if fleet.config.max_stale.is_none() {
            return;
        }
        let mut state = self.state.lock();
        for positions in positions {
            state.routes.end_ways_that_miss(partition, &positions);
            fleet.known.glimpses.note_fed();
        }
        self.flush(state);
    }

    /// Has ways sought for the requests that wait, and sends what is due.
    fn flush(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        if state.routes.waiting.is_empty() {
        } else if std::mem::replace(&mut state.is_seeking, true) {
            self.stir.notify_one();
        } else {
            let seeking = seeker::seek(self.clone());
            MutexGuard::unlocked(&mut state, || {
                drop(self.client.route().fleet.runtime.spawn(seeking))
            });
        }
        self.send_due(state);
    }

    /// Sends in order, and outside the lock, since a lane may answer at once.
    pub fn send_due(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        let Some(mut clients) = state.clients.take() else { return };
        while let Some(out) = state.routes.out.pop_front() {
            MutexGuard::unlocked(&mut state, || match out {
                Out::Send(ticket, way, route) => {
                    let client =
                        clients.entry(route.0).or_insert_with(|| self.client.partition(route.0));
                    self.send(client, ticket, way, route);
                }
                Out::Passed(ticket) => {
                    let why = "its answer was lost, and a later commit ran first";
                    ticket.request.job.fail(Cause::Superseded, Error::Unavailable(why.into()));
                }
            });
        }
        // The next starts at the front again, which is in the processor's cache.
        state.routes.out.clear();
        state.clients = Some(clients);
    }

    fn send(
        self: &Arc<Self>,
        client: &Client,
        ticket: Ticket<Request>,
        way: WayId,
        route: (u32, Seq),
    ) {
        let (router, (partition, tenure)) = (self.clone(), route);
        match &ticket.request.job {
            Job::Commit { commit, caller, .. } => {
                let (mut commit, caller) = (commit.under(tenure), caller.clone());
                commit.is_routed = true;
                if self.is_loader.load(Relaxed) {
                    commit.began = Instant::now();
                    client.route().is_loader.store(true, Relaxed);
                }
                let answered = move |outcome| router.committed(ticket, way, route, outcome);
                client.commits().submit(commit, true, caller, answered);
            }
            Job::Read { query, .. } => {
                client.readers().submit(query.under(tenure), true, move |answers| {
                    if answers.as_ref().is_err_and(|it| it.is_moved() || *it == stranded()) {
                        return router.settle(way, false, Fate::Moved(ticket));
                    }
                    if answers.as_ref().is_err_and(|it| *it == held_up()) {
                        return router.read_later(ticket);
                    }
                    // An overload says nothing of where the range is, and must not hold up its commits.
                    if let Err(Error::Unavailable(_)) = answers {
                        router.settle(way, false, Fate::Unanswered(None));
                    }
                    let location = Location { position: ticket.position, partition, tenure };
                    let Job::Read { done, .. } = ticket.request.job else {
                        unreachable!("it was sent as one")
                    };
                    done(answers, Some(location));
                });
            }
        }
    }

    fn committed(
        self: &Arc<Self>,
        ticket: Ticket<Request>,
        way: WayId,
        route: (u32, Seq),
        outcome: Result<Receipt, Unsaved>,
    ) {
        use CommitError::{Refused, Unknown};
        // A caller's own receipts left a retired partition with its groups.
        if let Err(Unsaved { error, stopped_by, .. }) = &outcome
            && *stopped_by == Some(Error::retired())
            && (matches!(error, Refused(..)) || ticket.name.is_some())
        {
            return self.settle(way, true, Fate::Moved(ticket));
        }
        // Its tenure may not have ended, so a later commit on its way may yet run.
        if outcome.as_ref().is_err_and(|it| it.stopped_by == Some(stranded())) {
            return self.settle(way, true, Fate::Superseded(ticket));
        }
        let fate = match outcome.as_ref().map_err(|unsaved| &unsaved.error) {
            Err(Refused(Cause::Moved, _)) => return self.settle(way, true, Fate::Moved(ticket)),
            // It may have been refused as moved, by a leader whose answer was lost.
            Err(Refused(Cause::Superseded, _)) if ticket.name.is_none() => {
                return self.settle(way, true, Fate::Superseded(ticket));
            }
            Err(Refused(Cause::Unreachable, _)) => Fate::Unanswered(None),
            Err(Unknown(Cause::Unreachable, _)) => Fate::Unanswered(Some(ticket.sent)),
            Err(Refused(Cause::Overloaded, why))
                if why != TOO_FAST && !self.is_loader.load(Relaxed) =>
            {
                self.state.lock().restraint.note_refusal(ticket.position, Instant::now());
                Fate::Refused
            }
            Err(Refused(..)) => Fate::Refused,
            _ => Fate::Ran(ticket.sent),
        };
        self.settle(way, true, fate);
        let Job::Commit { done, .. } = ticket.request.job else {
            unreachable!("it was sent as one")
        };
        let here = || self.client.partition(route.0);
        let hand_out = |unsaved: Unsaved| match ticket.name {
            // An earlier process may have sent it before any revival.
            Some(_) => bind_to_tenure(unsaved, route.1).at(Home::in_pool(here().route(), 0)),
            None => pin(unsaved, route).at(Home::of(here().route())),
        };
        done(outcome.map_err(hand_out), Some(route.0));
    }

    /// Has a read wait off its stream, where it holds up no other, and then take its way again.
    fn read_later(self: &Arc<Self>, ticket: Ticket<Request>) {
        let (router, fleet) = (self.clone(), &self.client.route().fleet);
        let (waited, timeout) = (ticket.request.submitted.elapsed(), fleet.config.timeout);
        if waited >= timeout {
            return ticket.request.job.fail(Cause::Unreachable, held_up());
        }
        fleet.runtime.spawn(async move {
            // A node that has too many waiting answers at once.
            tokio::time::sleep((waited / 8).clamp(REREAD_PAUSE[0], REREAD_PAUSE[1])).await;
            let mut state = router.state.lock();
            state.routes.submit(ticket);
            router.flush(state);
        });
    }

    fn settle(self: &Arc<Self>, way: WayId, was_commit: bool, fate: Fate<Request>) {
        let mut state = self.state.lock();
        if was_commit && self.is_loader.load(Relaxed) {
            if matches!(fate, Fate::Ran(_)) {
                state.advanced = Some(Instant::now());
            }
            if matches!(fate, Fate::Moved(_) | Fate::Superseded(_)) || state.routes.is_draining() {
                state.counts_from = state.advanced;
            }
        }
        state.routes.settle(way, was_commit, fate);
        self.flush(state);
    }
}

impl Job {
    /// Ends a request that no node has undecided.
    pub fn fail(self, cause: Cause, why: Error) {
        match self {
            Self::Commit { commit, done, .. } => {
                done(Err(unsent(commit.identity(), cause, why)), None)
            }
            Self::Read { done, .. } => done(Err(why), None),
        }
    }
}

pub(super) fn unsent(identity: Option<Identity>, cause: Cause, why: Error) -> Unsaved {
    let error = match &why {
        Error::Invalid(why) => CommitError::Invalid(why.clone()),
        // An earlier process may have sent it.
        _ if identity.is_some() => CommitError::Unknown(cause, why.to_string()),
        Error::Denied(why) => CommitError::Invalid(why.clone()),
        _ => CommitError::Refused(cause, why.to_string()),
    };
    Unsaved { identity, stopped_by: Some(why), ..error.into() }
}

/// The lane's own identities stay in their store, so one that a caller is given names its way.
fn pin(mut unsaved: Unsaved, (partition, tenure): (u32, Seq)) -> Unsaved {
    if let Some(id) = unsaved.identity.as_mut().filter(|id| id.born.is_some()) {
        id.client = [&id.client[..], format!("@{partition}.{tenure}").as_bytes()].concat().into();
    }
    unsaved
}

/// A caller's own identity follows its group, so its place lasts for one fence and one tenure.
fn bind_to_tenure(unsaved: Unsaved, tenure: Seq) -> Unsaved {
    Unsaved { bare_under: unsaved.bare_under.map(|fence| fence.wrapping_add(tenure)), ..unsaved }
}

fn unpin(id: &mut Identity) -> Option<(u32, Seq)> {
    let (name, way) = str::from_utf8(&id.client)
        .ok()?
        .rsplit_once('@')
        .filter(|it| Identity::is_drawn(it.0.as_bytes()))?;
    let (partition, tenure) = way.split_once('.')?;
    let (length, way) = (name.len(), (partition.parse().ok()?, tenure.parse().ok()?));
    id.client.truncate(length);
    Some(way)
}

#[cfg(test)]
mod tests {
    use super::super::routes::Way;
    use super::*;
    use crate::Config;

    /// Its one way is to the group `served`. Nothing leaves, since no test yields to its runtime.
    fn router() -> Arc<Router> {
        let config = Config { queue_bytes: 2000, ..Config::default() };
        let router = Router::new(Client::new(["127.0.0.1:1"], config).unwrap(), Arc::default());
        let at = Position::of(b"served").0;
        let positions = Positions::from_iter(Some(at..at + 1));
        router.state.lock().routes.learn([Way { partition: 0, tenure: 1, positions }]);
        router
    }

    fn read_until_shed(router: &Arc<Router>, group: &'static str) -> Error {
        let (done, failures) = std::sync::mpsc::channel();
        let read = |_| {
            let done = done.clone();
            let done = Box::new(move |it: Result<_>, _| drop(done.send(it.unwrap_err())));
            router.read(Group::new(group), Vec::new(), done);
            failures.try_recv().ok()
        };
        (0..100).find_map(read).expect("its queue has a bound")
    }

    #[tokio::test]
    async fn a_shed_read_keeps_no_commit_back() {
        let router = router();
        let shed = read_until_shed(&router, "served");
        let commit = Commit::new().put(0, "k", "v").in_group(Group::new("served"));
        router.commit(commit, None, Box::new(|_, _| ()));
        assert!(router.state.lock().routes.waiting.is_empty());
        assert!(matches!(shed, Error::Overloaded(_)), "{shed:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_loaders_commit_that_comes_back_has_a_timeout_from_when_its_queue_last_moved() {
        let (router, (done, ended)) = (router(), std::sync::mpsc::channel());
        let quarter = router.client.route().fleet.config.timeout / 4;
        router.is_loader.store(true, Relaxed);
        // This test does the sending.
        router.state.lock().clients = None;
        let [first, second, third] = [(); 3].map(|()| {
            let (commit, done) = (Commit::new().put(0, "k", "v"), done.clone());
            let done = Box::new(move |_, _| done.send(()).unwrap());
            router.commit(commit.in_group(Group::new("served")), None, done);
            let Some(Out::Send(ticket, way, _)) = router.state.lock().routes.out.pop_front() else {
                panic!("it has a way")
            };
            (ticket, way)
        });
        // The third is answered first, so that the second waits for the first too.
        tokio::time::sleep(3 * quarter).await;
        router.settle(third.1, true, Fate::Ran(0));
        tokio::time::sleep(2 * quarter).await;
        router.settle(second.1, true, Fate::Moved(second.0));
        tokio::time::sleep(quarter).await;
        router.settle(first.1, true, Fate::Ran(0));
        tokio::time::sleep(3 * quarter).await;
        assert!(ended.try_recv().is_err());
        tokio::time::sleep(2 * quarter).await;
        assert!(ended.try_recv().is_ok());
    }

    #[tokio::test]
    async fn a_strangers_commits_that_wait_for_their_name_take_no_room_from_other_callers() {
        let (router, (done, failures)) = (router(), std::sync::mpsc::channel());
        router.state.lock().routes.serves_strangers = true;
        let commit = |group: &'static str, number: Option<u64>, bytes| {
            let commit = Commit::new().put(0, "k", vec![0; bytes]).in_group(Group::new(group));
            let (id, done) = (number.map(|it| Identity::new("api", it)), done.clone());
            router.commit(
                Commit { id, ..commit },
                None,
                Box::new(move |it, _| drop(done.send(it))),
            );
        };
        commit("lost", Some(1), 1);
        commit("served", Some(2), 3 << 20);
        // Pacing makes way for another group.
        commit("other", None, 1);
        commit("served", None, 1);
        assert!(failures.try_recv().is_err());
        assert_eq!(router.state.lock().pacing.bytes_held_at(Position::of(b"served")), 0);
        commit("served", Some(3), 1);
        assert!(failures.try_recv().unwrap().is_err(), "those that stand aside have a bound");
    }

    #[tokio::test(start_paused = true)]
    async fn a_locate_waits_out_a_full_queue_of_reads() {
        let router = router();
        read_until_shed(&router, "lost");
        let reader = super::super::GroupReader { router, group: Group::new("lost") };
        assert!(tokio::time::timeout(Duration::from_secs(1), reader.locate()).await.is_err());
    }

    #[tokio::test]
    async fn one_ranges_full_queue_takes_no_room_from_another() {
        let router = router();
        assert!(matches!(read_until_shed(&router, "lost"), Error::Overloaded(_)));
        let way = router.state.lock().routes.range_of(Position::of(b"served"));
        router.settle(way, false, Fate::Unanswered(None));
        read_until_shed(&router, "served");
        assert!(router.state.lock().routes.bytes_waiting_at(Position::of(b"served"), false) > 2000);
    }
}
