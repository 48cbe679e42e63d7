//! The loop that drives a simulated partition, and an operator's hands on it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_replication::life::Fetching;
use shardroot_replication::{
    Input, MESSAGE_BYTES, Member, MemberStatus, Refusal, Regions, Request, Role, Status, Timing,
};
use shardroot_sim::{Process, Rng, Timeline, World};
use shardroot_store::{Info, Level, Options, Read, Scan};

use crate::clients::Client;
use crate::{Catalogue, History, Network, Node, Upgrade};

/// Shards in a simulated store.
pub const SHARDS: u32 = 6;

/// How long a partition may take to recover once nothing is wrong with it.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);

/// So many milliseconds.
pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub(crate) type Task = Box<dyn FnOnce(&mut Cluster) + Send>;

/// Lets jobs and callbacks, which cannot borrow the cluster, leave tasks for it.
#[derive(Clone)]
pub(crate) struct Agenda {
    pub timeline: Timeline,
    due: Arc<Mutex<VecDeque<Task>>>,
}

impl Agenda {
    pub fn now(&self, task: impl FnOnce(&mut Cluster) + Send + 'static) {
        self.due.lock().push_back(Box::new(task));
    }

    pub fn after(&self, delay: Duration, task: impl FnOnce(&mut Cluster) + Send + 'static) {
        let agenda = self.clone();
        self.timeline.after(delay, move || agenda.now(task));
    }

    /// Makes a callback that leaves `task`, unless `process` is dead by the time that it is called.
    pub fn callback<T: Send + 'static, F: FnOnce(&mut Cluster, T) + Send + 'static>(
        &self,
        process: &Process,
        task: F,
    ) -> impl FnOnce(T) + Send + use<T, F> {
        let (agenda, process) = (self.clone(), process.clone());
        move |value| {
            if process.is_alive() {
                agenda.now(move |cluster| task(cluster, value));
            }
        }
    }
}

/// One partition, with its clients and observers. Nodes are named by their place in `nodes`.
pub struct Cluster {
    /// Every node that ever was.
    pub nodes: Vec<Node>,
    /// What lies between them.
    pub network: Network,
    /// The cluster's catalogue, if it has one.
    pub catalogue: Option<Catalogue>,
    /// Whether the partition is itself a catalogue.
    pub(crate) is_catalogue: bool,
    /// What clients and observers have seen.
    pub history: History,
    /// How far its upgrade has come.
    pub upgrade: Upgrade,
    /// What the operator has last ordered about regions.
    pub(crate) regions: Regions,
    /// What stores are opened with.
    pub options: Options,
    /// The level of the cluster, as a process knows it when it starts.
    pub level: Level,
    /// What replicas are opened with.
    pub timing: Timing,
    /// See [`Config::replay_rate`](shardroot_replication::Config::replay_rate).
    pub replay_rate: u64,
    /// See [`Config::message_bytes`](shardroot_replication::Config::message_bytes).
    pub message_bytes: u64,
    /// How nodes fetch images.
    pub fetching: Fetching,
    /// How often each thing of note has happened.
    pub counts: BTreeMap<&'static str, u64>,
    /// The members, as a leader last announced them.
    pub(crate) last_members: Vec<usize>,
    pub(crate) clients: Vec<Client>,
    pub(crate) agenda: Agenda,
    pub(crate) rng: Rng,
    /// The world. It is dropped last.
    pub world: World,
}

impl Cluster {
    /// Three machines with empty disks, and nothing running.
    pub fn new(seed: u64) -> Self {
        let world = World::new(seed);
        let mut cluster = Self {
            nodes: Vec::new(),
            network: Network::new(world.rng()),
            catalogue: Some(Catalogue::new(seed)),
            is_catalogue: false,
            last_members: vec![0, 1, 2],
            history: History::default(),
            upgrade: Upgrade::default(),
            regions: Regions::default(),
            options: Options {
                identity: Some(Info { id: seed.into(), epoch: 1, shards: SHARDS }),
                memory: 256 << 10,
                checkpoint_bytes: 96 << 10,
                segment_bytes: 64 << 10,
                idle_checkpoint: ms(500),
                descriptors: Some(64),
                ..Options::default()
            },
            level: Level::HIGHEST,
            timing: Timing::default(),
            replay_rate: 128 << 20,
            message_bytes: MESSAGE_BYTES,
            fetching: Fetching { rate: 128 << 20, request_bytes: 2 << 10 },
            counts: BTreeMap::new(),
            clients: Vec::new(),
            agenda: Agenda { timeline: world.timeline(), due: Arc::default() },
            rng: world.rng(),
            world,
        };
        for _ in 0..3 {
            cluster.add_node();
        }
        cluster
    }

    /// A new partition of three healthy nodes.
    pub fn created(seed: u64) -> Self {
        let mut cluster = Self::new(seed);
        cluster.create();
        cluster
    }

    /// Starts the nodes, and has the first create the partition.
    pub fn create(&mut self) {
        (0..3).for_each(|node| self.start(node));
        assert_eq!(self.request(0, Request::Create(self.members())), Ok(()));
        self.await_health();
    }

    /// The first three nodes.
    pub fn members(&self) -> Vec<Member> {
        self.nodes[..3].iter().map(|node| node.config.me.clone()).collect()
    }

    /// Adds a machine with an empty disk, and gives its place.
    pub fn add_node(&mut self) -> usize {
        self.nodes.push(Node::new(self.nodes.len(), self.world.machine()));
        self.nodes.len() - 1
    }

    /// The same, in the region of `old`.
    pub fn add_node_beside(&mut self, old: usize) -> usize {
        let new = self.add_node();
        if self.network.west.contains(&old) {
            self.network.west.insert(new);
        }
        new
    }

    pub(crate) fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    /// Runs until `done` says true, or `limit` has passed. Says whether it was done.
    pub fn run_until(&mut self, limit: Duration, mut done: impl FnMut(&Self) -> bool) -> bool {
        let end = self.world.now() + limit;
        loop {
            let task = self.agenda.due.lock().pop_front();
            if let Some(task) = task {
                task(self);
            } else if done(self) {
                return true;
            } else if !self.world.run_until(end.saturating_sub(self.world.now()), || {
                !self.agenda.due.lock().is_empty()
            }) {
                return false;
            }
        }
    }

    /// Lets `span` pass.
    pub fn run_for(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    /// Runs until `done` says true, which it must soon do. Gives how long that took.
    pub fn wait_for(&mut self, what: &str, done: impl FnMut(&Self) -> bool) -> Duration {
        let start = self.world.now();
        if !self.run_until(PATIENCE, done) {
            let statuses: Vec<_> =
                self.nodes.iter().map(|node| node.status().ok_or(&node.why_closed)).collect();
            panic!("waited in vain for {what}: {statuses:#?}");
        }
        self.world.now() - start
    }

    /// Gives `node` an input that takes a reply, and waits for the reply.
    pub fn ask(
        &mut self,
        node: usize,
        input: impl FnOnce(shardroot_replication::Reply<()>) -> Input,
    ) -> Result<(), Refusal> {
        let answer = Arc::new(Mutex::new(None));
        let slot = answer.clone();
        self.deliver(node, input(Box::new(move |result| *slot.lock() = Some(result))));
        self.wait_for("a reply", |_| Arc::strong_count(&answer) == 1);
        let closed = || Err(Refusal::Unavailable("the store was closed".into()));
        answer.lock().take().unwrap_or_else(closed)
    }

    /// Makes an operator's request, and waits for the reply.
    pub fn request(&mut self, node: usize, request: Request) -> Result<(), Refusal> {
        self.ask(node, |reply| Input::Request(request, reply))
    }

    /// The running node that leads the highest term.
    pub fn leader(&self) -> Option<usize> {
        let running = (0..self.nodes.len()).filter(|&node| !self.nodes[node].paused);
        let leads = |node: usize| {
            Some(self.nodes[node].announced.as_ref().filter(|it| it.role == Role::Leader)?.term)
        };
        running.filter_map(|node| Some((leads(node)?, node))).max().map(|(_, node)| node)
    }

    /// The leader's status.
    pub fn status(&self) -> Option<Status> {
        self.nodes[self.leader()?].status()
    }

    /// Waits for a leader with three healthy voters and no other member, but for any three standbys
    /// that were ordered. Gives it.
    pub fn await_health(&mut self) -> usize {
        self.wait_for("three healthy voters", Self::is_healthy);
        self.leader().expect("there is one")
    }

    fn is_healthy(&self) -> bool {
        let Some(Status { members, membership_index, last_index, term, .. }) = self.status() else {
            return false;
        };
        let serves = |member: &Member| {
            let status = self.nodes[member.id as usize - 1].status();
            status.is_some_and(|it| {
                it.waiting.is_none()
                    && !it.damaged
                    && (it.term, it.membership_index) == (term, membership_index)
                    && it.last_index + 20 > last_index
            })
        };
        let is_in_place = |it: &MemberStatus| {
            it.voter != it.standby
                && it.voter == self.is_in_active_region(it.member.id as usize - 1)
        };
        members.len() == if self.regions.standby.is_some() { 6 } else { 3 }
            && members
                .iter()
                .all(|it| is_in_place(it) && it.healthy == Some(true) && serves(&it.member))
    }

    /// Has a new machine take the place of `old`, and gives it once the partition is whole again.
    pub fn replace(&mut self, old: usize) -> usize {
        let new = self.add_node_beside(old);
        self.start(new);
        let [id, member] = [old, new].map(|node| self.nodes[node].config.me.clone());
        let is_recorded = (0..20).any(|_| {
            self.wait_for("a leader", |cluster| cluster.leader().is_some());
            let request = Request::Replace { old: id.id, new: member.clone() };
            self.request(self.leader().expect("there is one"), request).is_ok()
        });
        assert!(is_recorded, "node {old} cannot be replaced");
        self.wait_for("the swap", |it| {
            let is_saved = |it: Status| !it.changing && it.membership_index <= it.saved_index;
            it.is_healthy()
                && !it.member_nodes().contains(&old)
                && it.status().is_some_and(is_saved)
        });
        new
    }

    /// Empties a machine that was replaced, as the manual says. That loses nothing. When it runs
    /// again, it takes its old seat from anyone who calls it by that.
    pub fn make_spare(&mut self, node: usize) {
        self.empty_disk(node);
        (self.nodes[node].lost, self.nodes[node].watcher) = (false, None);
    }

    /// Lets the clients finish, then checks the history, and that every member holds all of it.
    pub fn finish(&mut self) {
        self.stop_clients();
        self.await_health();
        self.commit_nothing();
        let everything: Vec<Read> = (0..SHARDS).map(|shard| Read::Scan(Scan::all(shard))).collect();
        for node in self.member_nodes() {
            let floor = self.history.floor();
            let served = (0..20).any(|_| {
                self.run_for(ms(100));
                self.ask(node, Input::Read).is_ok()
            });
            assert!(served, "healthy node {node} serves no read");
            let store = self.nodes[node].store().expect("it is running");
            let found = store.read(&everything).expect("a healthy store can be read");
            self.history.read(floor, everything.clone(), found);
        }
        self.history.check();
    }

    /// The nodes that the leader counts as members.
    pub fn member_nodes(&self) -> Vec<usize> {
        let members = self.status().map(|status| status.members).unwrap_or_default();
        members.iter().map(|status| status.member.id as usize - 1).collect()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        (0..self.nodes.len()).for_each(|node| self.kill(node));
        let _tasks = std::mem::take(&mut *self.agenda.due.lock());
    }
}
