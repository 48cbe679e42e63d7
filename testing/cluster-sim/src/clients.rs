//! Clients that send a few commits at a time down one stream, retry until each is decided, and
//! read from any node.

use std::time::Duration;

use shardroot_replication::Input;
use shardroot_sim::Workload;
use shardroot_store::{Cause, Commit, CommitError, Error, Identity, Outcome, Seq};

use crate::history::Ticket;
use crate::{Cluster, SHARDS, ms};

const TIMEOUT: Duration = ms(250);
const RETRY: Duration = ms(20);
/// So many unsaved commits of a client are repeated after an election.
const REPEATED: usize = 4;

pub(crate) struct Client {
    load: Workload,
    /// The longest pause between one group of commits and the next.
    pause: Duration,
    stopped: bool,
    number: u64,
    undecided: Vec<(Ticket, Commit)>,
    /// Counts its connections. A reply on an earlier one is never seen.
    attempt: u64,
    node: usize,
    fence: u64,
    /// The last commits that it was told are not saved, if it sends `born`. It repeats them.
    unsaved: Option<Vec<(Ticket, Commit)>>,
}

impl Cluster {
    /// From now on the clients send `born`, and repeat commits that they know are not saved.
    pub(crate) fn send_born(&mut self) {
        self.clients.iter_mut().for_each(|client| client.unsaved = Some(Vec::new()));
    }

    /// Adds a client, which pauses for up to `pause` between groups of commits.
    pub fn add_client(&mut self, pause: Duration) {
        let load = Workload::new(self.rng.u64(..), SHARDS);
        let (stopped, undecided) = (false, Vec::new());
        self.clients.push(Client {
            load,
            pause,
            stopped,
            number: 0,
            undecided,
            attempt: 0,
            node: 0,
            fence: 0,
            unsaved: None,
        });
        self.next_group(self.clients.len() - 1);
    }

    /// Lets each client finish what it has begun.
    pub fn stop_clients(&mut self) {
        self.clients.iter_mut().for_each(|client| client.stopped = true);
        self.wait_for("every commit to be decided", |cluster| {
            cluster.clients.iter().all(|client| client.undecided.is_empty())
        });
    }

    /// Sends a commit that changes nothing to `node`, with no retry.
    pub(crate) fn submit_loose(&mut self, node: usize, commit: Commit) {
        if let Some(store) = self.nodes[node].store().filter(|_| !self.nodes[node].paused) {
            store.submit(commit, self.returning(node, |_, _| {}));
        }
    }

    /// Makes empty commits until one returns the latest root.
    pub fn commit_nothing(&mut self) {
        for _ in 0..100 {
            let returns = self.history.returns();
            self.leader().into_iter().for_each(|leader| self.submit_loose(leader, Commit::new()));
            if self.run_until(TIMEOUT, |cluster| cluster.history.returns() > returns) {
                return;
            }
        }
        panic!("no empty commit was saved");
    }

    /// A commit's callback on `node`. Its call is what returns the root.
    fn returning<F: FnOnce(&mut Self, Outcome) + Send + 'static>(
        &self,
        node: usize,
        then: F,
    ) -> impl FnOnce(Outcome) + Send + use<F> {
        let (timeline, history) = (self.agenda.timeline.clone(), self.history.returned.clone());
        let process = self.nodes[node].process.clone();
        let then = self.agenda.callback(&process, then);
        move |outcome| {
            if let (Ok(receipt), true) = (&outcome, process.is_alive()) {
                history.lock().push(receipt, timeline.now());
            }
            then(outcome);
        }
    }

    fn next_group(&mut self, at: usize) {
        if self.clients[at].stopped {
            return;
        }
        for _ in 0..=self.rng.u8(..4) >> self.rng.u8(..3) {
            let (client, floor) = (&mut self.clients[at], self.history.floor());
            client.number += 1;
            let mut commit = client.load.commit(floor);
            // With this, a receipt shows whether the commit took a `seq`.
            if !commit.ops.is_empty() {
                commit =
                    commit.put(at as u32 % SHARDS, format!("by/{at}"), client.number.to_string());
            }
            let id = Identity {
                since: Some(floor),
                ..Identity::new(format!("client {at}"), client.number)
            };
            let ticket = self.history.begin(at, commit.clone());
            client.undecided.push((ticket, Commit { id: Some(id), ..commit }));
        }
        self.attempt(at);
        self.read_somewhere(at);
    }

    /// The history notices if one gets a receipt, or takes a `seq`.
    fn repeat_unsaved(&mut self, at: usize) {
        let Some(node) = self.leader().filter(|&node| !self.nodes[node].paused) else { return };
        let Some(store) = self.nodes[node].store().cloned() else { return };
        let Some(unsaved) = &mut self.clients[at].unsaved else { return };
        let is_old = |id: &Identity| id.born.is_some_and(|born| born != store.fence());
        let old = Vec::from_iter(unsaved.extract_if(.., |it| it.1.id.as_ref().is_some_and(is_old)));
        for (ticket, mut commit) in old {
            self.count("unsaved commits repeated under a later fence");
            commit.id = commit.id.map(|id| Identity { fence: Some(store.fence()), ..id });
            let note = move |cluster: &mut Self, it| cluster.history.answered(ticket, &it);
            store.submit(commit, self.returning(node, note));
        }
    }

    fn attempt(&mut self, at: usize) {
        self.repeat_unsaved(at);
        let client = &mut self.clients[at];
        client.attempt += 1;
        let ids = client.undecided.iter_mut().filter_map(|(_, commit)| commit.id.as_mut());
        // Every other commit keeps its first fence, as one does that has a caller's identity.
        for id in ids.filter(|id| id.born.is_none() || id.number % 2 == 0) {
            let finds_out = id.born == Some(client.fence);
            id.born = (client.unsaved.is_some() || finds_out).then_some(client.fence);
        }
        let (attempt, node, mut commits) = (client.attempt, client.node, client.undecided.clone());
        let settled_below = commits[0].1.id.as_ref().map_or(0, |id| id.number);
        for id in commits.iter_mut().filter_map(|(_, commit)| commit.id.as_mut()) {
            (id.fence, id.settled_below) = (Some(client.fence), settled_below);
        }
        for delay in self.network.delays() {
            let commits = commits.clone();
            self.in_process(node, delay, move |cluster| cluster.serve(node, at, attempt, commits));
        }
        self.agenda.after(TIMEOUT, move |cluster| {
            if cluster.is_current(at, attempt) {
                let nodes = cluster.nodes.len();
                cluster.clients[at].node = (node + cluster.rng.usize(1..nodes)) % nodes;
                cluster.attempt(at);
            }
        });
    }

    fn is_current(&self, at: usize, attempt: u64) -> bool {
        self.clients[at].attempt == attempt && !self.clients[at].undecided.is_empty()
    }

    fn serve(&mut self, node: usize, at: usize, attempt: u64, commits: Vec<(Ticket, Commit)>) {
        if self.nodes[node].is_secluded {
            return;
        }
        self.nodes[node].callers.lock().heard.insert(at, self.world.now());
        let Some(store) = self.nodes[node].store() else { return self.hang_up(at, attempt) };
        let stream = store.stream();
        for (ticket, commit) in commits {
            let reply = move |cluster: &mut Self, outcome| {
                cluster.reply(node, at, attempt, ticket, outcome)
            };
            stream.submit(commit, self.returning(node, reply));
        }
    }

    fn reply(&mut self, node: usize, at: usize, attempt: u64, ticket: Ticket, outcome: Outcome) {
        tracing::debug!(node, client = at, attempt, ticket, ?outcome, at = ?self.world.now());
        // Only a repeat under a later fence could overturn this, and a client that has heard it sends none.
        let outcome = outcome.map_err(|error| match error {
            CommitError::Unknown(Cause::Forgotten, why) if why.contains("nothing (conflict") => {
                CommitError::Conflict(why)
            }
            error => error,
        });
        self.history.answered(ticket, &outcome);
        let Some(store) = self.nodes[node].store() else { return self.hang_up(at, attempt) };
        let Some(&delay) = self.network.delays().first() else { return };
        let leader = self.nodes[node].announced.as_ref().and_then(|status| status.leader.as_ref());
        let (fence, leader) = (store.fence(), leader.map(|leader| leader.id as usize - 1));
        let leader = leader.or(self.nodes[node].lone.as_ref().map(|_| node));
        // The answer may be a lone store's, and `store` the replica that it has since become. Until
        // that leads, its head may be short of what the lone store returned.
        let returned = if self.nodes[node].is_sole { self.history.floor() } else { 0 };
        let saved = store.head().seq.max(returned);
        self.agenda.after(delay, move |cluster| match outcome {
            _ if !cluster.is_current(at, attempt) => {}
            Err(CommitError::Unknown(Cause::Forgotten, why)) if why.contains("no `born`") => {
                cluster.find_out(at, ticket)
            }
            Err(CommitError::Unknown(cause, message)) => {
                assert_ne!(cause, Cause::Forgotten, "{message}");
                cluster.retry(at, leader, (leader == Some(node)).then_some(fence));
            }
            outcome => cluster.decide(at, ticket, outcome, saved),
        });
    }

    /// Asks for a verdict that no record has, under the identity that a real client's `Unknown` gives.
    fn find_out(&mut self, at: usize, ticket: Ticket) {
        let Client { undecided, fence, .. } = &mut self.clients[at];
        let Some((_, commit)) = undecided.iter_mut().find(|it| it.0 == ticket) else { return };
        commit.id.iter_mut().for_each(|id| id.born = Some(*fence));
        self.attempt(at);
    }

    /// A server whose store is closed ends the stream, so its client need not wait for a timeout.
    fn hang_up(&mut self, at: usize, attempt: u64) {
        let Some(&delay) = self.network.delays().first() else { return };
        self.agenda.after(delay, move |cluster| {
            if cluster.is_current(at, attempt) {
                cluster.retry(at, None, None);
            }
        });
    }

    fn retry(&mut self, at: usize, leader: Option<usize>, fence: Option<u64>) {
        self.count("retries");
        let client = &mut self.clients[at];
        let node = leader.unwrap_or_else(|| self.rng.usize(..self.nodes.len()));
        let news =
            (leader.is_some() && node != client.node) || fence.is_some_and(|it| it != client.fence);
        (client.node, client.fence) = (node, fence.unwrap_or(client.fence));
        client.attempt += 1;
        self.agenda.after(if news { ms(1) } else { RETRY }, move |cluster| cluster.attempt(at));
    }

    fn decide(&mut self, at: usize, ticket: Ticket, outcome: Outcome, saved: Seq) {
        let client = &mut self.clients[at];
        let Some(place) = client.undecided.iter().position(|(it, _)| *it == ticket) else { return };
        let decided = client.undecided.remove(place);
        if let Some(unsaved) = client.unsaved.as_mut().filter(|_| outcome.is_err()) {
            unsaved.insert(0, decided);
            unsaved.truncate(REPEATED);
        }
        if client.undecided.is_empty() {
            let pause = client.pause.mul_f64(self.rng.f64());
            self.agenda.after(pause, move |cluster| cluster.next_group(at));
        }
        self.count(outcome.as_ref().map_or_else(CommitError::kind, |_| "saved"));
        self.history.decided(ticket, outcome, saved);
    }

    fn read_somewhere(&mut self, at: usize) {
        let (node, floor) = (self.rng.usize(..self.nodes.len()), self.history.floor());
        let reads = vec![self.clients[at].load.read(), self.clients[at].load.read()];
        let served = move |cluster: &mut Self, ready: Result<(), _>| {
            let Some(store) = cluster.nodes[node].store().filter(|_| ready.is_ok()) else { return };
            match store.read(&reads) {
                Ok(found) => cluster.history.read(floor, reads, found),
                Err(Error::Io { .. }) => return,
                Err(Error::Damaged { shard: Some(shard), .. })
                    if cluster.nodes[node].damage == Some(shard) =>
                {
                    return;
                }
                Err(error) => panic!("a read of node {node} failed: {error}"),
            }
            cluster.count("reads");
        };
        let served = self.agenda.callback(&self.nodes[node].process, served);
        self.deliver(node, Input::Read(Box::new(served)));
    }
}
