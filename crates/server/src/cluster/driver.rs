//! The loop around one opening of a replica.
//!
//! It is a task and not a thread: a message from a peer reaches it, and its answer reaches the
//! socket, on the thread that was woken for that message. It takes every waiting input before it
//! asks for outputs, so the busier it is, the more each turn does.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shardroot_replication::life::Exit;
use shardroot_replication::{
    Config, Input, MESSAGE_BYTES, Member, Message, Output, PACKETS_SPELL, Process, Question,
    Refusal, Replica, Reply, Request, Role, Status, Traffic,
};
use shardroot_store::{Options, Result, Store};
use shardroot_wire::pb::{self, Seat};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::core_watch::CoreWatch;
use super::link::{Accepted, Links};
use super::rides::{self, Departures, Rides};
use super::sync_watch::SyncWatch;
use super::{Shared, View, blocking, catalogue, gossip, lone, map, notes, seat};
use crate::Standing;
use crate::replica::Barrier;

/// The most inputs in one turn.
const TURN: usize = 256;
/// A byte of entries costs a disk about this many times what a byte of an image does: it is read
/// with its record, and written to a record, a shard's log and a table.
const REPLAY_COST: u64 = 4;
/// How long a stopping leader tries to hand over.
const HANDOVER: Duration = Duration::from_secs(2);
/// How long it first lets its followers warm up. Whoever sent the signal may not wait long.
const WARM_UP: Duration = Duration::from_secs(2);

/// The way to a running replica. Peers keep a bounded amount in flight and each client's request
/// waits for its answer, so the queue needs no bound of its own.
#[derive(Clone)]
pub struct Inbox(mpsc::UnboundedSender<Event>, Rides);

enum Event {
    Input(Input),
    /// With the link that brought it, if the peer opened that.
    Message(Message, Option<Arc<Accepted>>),
    /// A link that a peer opened has ended.
    Closed(Arc<Accepted>),
    Status(oneshot::Sender<Status>),
    Stop,
}

/// An open replica.
pub struct Driver {
    shared: Arc<Shared>,
    replica: Replica,
    links: Links,
    inbox: Inbox,
    events: mpsc::UnboundedReceiver<Event>,
    /// How the node stands before the replica has said anything.
    standing_by: Standing,
    leads_alone: bool,
}

impl Inbox {
    /// Queues `input`, or drops it if the replica has been closed.
    pub fn post(&self, input: Input) {
        let _ = self.0.send(Event::Input(input));
    }

    pub fn deliver(&self, message: Message, link: Option<Arc<Accepted>>) {
        let _ = self.0.send(Event::Message(message, link));
    }

    pub fn note_closed(&self, link: Arc<Accepted>) {
        let _ = self.0.send(Event::Closed(link));
    }

    pub fn coming_barrier(&self) -> Option<Barrier> {
        self.1.join()
    }

    pub async fn request(&self, request: Request) -> Result<(), Refusal> {
        self.ask(|reply| Input::Request(request, reply)).await
    }

    pub async fn status(&self) -> Option<Status> {
        let (sender, status) = oneshot::channel();
        self.0.send(Event::Status(sender)).ok()?;
        status.await.ok()
    }

    pub async fn ask<T: Send + 'static>(
        &self,
        input: impl FnOnce(Reply<T>) -> Input,
    ) -> Result<T, Refusal> {
        let (reply, answer) = rides::reply();
        self.post(input(reply));
        answer.await
    }
}

/// What the replica in `seat` is opened with.
pub fn configure(
    shared: &Shared,
    seat: &Seat,
    map: &pb::ClusterMap,
    process: Process,
) -> (Options, Config) {
    let cluster = seat.cluster.clone().unwrap_or_default().name;
    // Only a founder's seat has its zone.
    let zone = map::host(map, seat).map_or(&seat.zone, |host| &host.zone).clone();
    let me = Member { id: seat.id, address: seat.addr.clone(), zone };
    let (timing, replay_rate) = (Default::default(), shared.settings.fetch_rate / REPLAY_COST);
    let (partition, message_bytes) = (seat.partition, MESSAGE_BYTES);
    let options = Options { identity: seat.store.map(seat::info), ..shared.options.clone() };
    (options, Config { cluster, partition, me, process, timing, replay_rate, message_bytes })
}

impl Driver {
    /// Opens the store, unless the node has just served it alone and it is `enrolled`.
    pub async fn open(shared: &Arc<Shared>, seat: &Seat, enrolled: Option<Store>) -> Result<Self> {
        let map = shared.load_map().await;
        shared.brief_replica();
        let (options, config) = configure(shared, seat, &map, shared.process.clone());
        let (sender, events) = mpsc::unbounded_channel();
        let inbox = Inbox(sender, Rides::default());
        let env = shared.env.clone();
        let poster = inbox.clone();
        let post = move |input| poster.post(input);
        let mut replica = blocking(move || match enrolled {
            Some(store) => Replica::adopt(env, store, config, post),
            None => Replica::open(env, options, config, post),
        })
        .await?;
        let counter = shared.clone();
        replica.count_callers_by(Arc::new(move |span| {
            counter.attendance.get().map_or(0, |count| count(span))
        }));
        // It is open again with no repair if a fetch failed, or the disk did.
        shared.damage.lock().values().for_each(|error| replica.store().report_damage(error));
        let (links, standing_by) = (Links::new(shared.clone(), seat.clone()), shared.standing_by());
        Ok(Self {
            shared: shared.clone(),
            replica,
            links,
            inbox,
            events,
            standing_by,
            leads_alone: false,
        })
    }

    /// Drives the replica until it must be closed, and closes it.
    pub async fn run(mut self) -> Result<Exit> {
        let stopper = tokio::spawn(stop_when_told(self.shared.clone(), self.inbox.clone()));
        let task = tokio::spawn(async move { (self.drive().await, self) });
        let (exit, Self { shared, replica, links, .. }) = task.await.expect("a driver's panic");
        stopper.abort();
        drop(links);
        shared.show_closed("it is closing its store".into());
        let is_last = matches!(exit, Exit::Stopped) && replica.status().members.len() == 1;
        let only_copy = is_last.then(|| replica.store().clone());
        let closed = blocking(move || replica.close()).await;
        if let Some(store) = only_copy.filter(|_| closed.is_ok()) {
            lone::note_stop(&shared, store.head()).await;
        }
        // Whatever a failed close leaves behind, the next open deals with.
        if matches!(exit, Exit::Stopped) { closed.map(|()| exit) } else { Ok(exit) }
    }

    async fn drive(&mut self) -> Exit {
        self.show(self.replica.status());
        let mut events = Vec::with_capacity(TURN);
        let mut alarm = std::pin::pin!(sleep(Duration::ZERO));
        let (mut syncs, mut now) = (SyncWatch::new(), Instant::now());
        let (mut machine, mut departures) = (None, Departures::new(self.inbox.1.clone()));
        loop {
            tokio::select! {
                biased;
                _ = self.events.recv_many(&mut events, TURN) => {}
                () = &mut alarm => {}
            }
            self.replica.set_received(self.shared.received.load(Ordering::Relaxed));
            let are_quick = syncs.are_quick(self.replica.store(), now);
            self.replica.set_syncs_quick(are_quick);
            self.tell_of_machine(&mut machine);
            for event in events.drain(..) {
                match event {
                    Event::Input(input) => self.replica.handle(input),
                    Event::Message(message, link) => {
                        link.into_iter().for_each(|link| self.links.heard(link, &message));
                        self.replica.handle(Input::Message(message));
                    }
                    Event::Closed(link) => {
                        if let Some(address) = self.links.forget(&link) {
                            self.replica.handle(Input::HungUp(address));
                        }
                    }
                    Event::Status(reply) => drop(reply.send(self.replica.status())),
                    Event::Stop => return Exit::Stopped,
                }
            }
            let outputs = self.replica.poll();
            let has_acknowledged = outputs.iter().any(is_acknowledgement);
            if let Some(exit) = self.perform_all(outputs) {
                return exit;
            }
            now = Instant::now();
            if let Some(barrier) = departures.take(has_acknowledged, now) {
                self.replica.handle(Input::Read(barrier));
                let outputs = self.replica.poll();
                if let Some(exit) = self.perform_all(outputs) {
                    return exit;
                }
                now = Instant::now();
            }
            // An alarm that is too early costs one idle turn, which is less than moving it each time.
            let due = departures.deadline().into_iter().fold(now + self.replica.wait(), Ord::min);
            if alarm.is_elapsed() || due + Duration::from_millis(1) < alarm.deadline() {
                alarm.as_mut().reset(due);
            }
        }
    }

    /// Measures the cores and the links, for as long as the leader is examined.
    fn tell_of_machine(&mut self, watch: &mut Option<(CoreWatch, Instant)>) {
        if !self.replica.is_examining() {
            return *watch = None;
        }
        let now = Instant::now();
        let (cores, counted) = watch.get_or_insert_with(|| {
            self.links.take_packets();
            (CoreWatch::default(), now)
        });
        self.replica.set_cores(cores.look(now));
        if now >= *counted + PACKETS_SPELL {
            *counted = now;
            for (peer, packets) in self.links.take_packets() {
                self.replica.note_packets(peer, packets);
            }
        }
    }

    fn perform_all(&mut self, outputs: Vec<Output>) -> Option<Exit> {
        outputs.into_iter().map(|output| self.perform(output)).fold(None, Option::or)
    }

    fn perform(&mut self, output: Output) -> Option<Exit> {
        match output {
            Output::Send { .. } if self.may_have_old_deeds() => {}
            Output::Send { to, address, message } => {
                self.links.send(to, address, message, || self.replica.vouches_for_members())
            }
            Output::AskCatalogue(question) => self.ask_catalogue(question),
            Output::Redial(peer) => self.links.redial(peer),
            Output::Changed(status) => self.show(*status),
            output => return Exit::of(output),
        }
        None
    }

    /// Learners must then neither serve reads nor come to vote, since a partition of three checks nothing.
    fn may_have_old_deeds(&self) -> bool {
        self.leads_alone
            && !self.shared.vouched.initialized()
            && self.replica.store().info().is_pooled()
    }

    fn ask_catalogue(&self, question: Question) {
        let (shared, inbox) = (self.shared.clone(), self.inbox.clone());
        tokio::spawn(async move {
            let (map, seat) = (shared.load_map().await, shared.seat.wait().await);
            let catalogue = catalogue::find(&map, seat).filter(|_| question.has_slept);
            for host in catalogue.into_iter().flat_map(|it| it.hosts.clone()) {
                let (shared, seat) = (shared.clone(), seat.clone());
                tokio::spawn(async move { gossip::exchange(&shared, &seat, &host.addr).await });
            }
            let listing = notes::ask_voters(&shared, &map, seat, question.offer.as_ref()).await;
            inbox.post(question.answer(listing));
        });
    }

    fn show(&mut self, status: Status) {
        let stands_by = status.stands_by;
        let Status { role, term, leader, waiting, stall, mut members, awaits_copy, levels, .. } =
            status;
        let leader = leader.map(|leader| leader.address);
        tracing::info!(%role, term, leader, members = members.len(), waiting, stall);
        let is_sole_voter = members.iter().filter(|member| member.voter).count() == 1;
        self.leads_alone = is_sole_voter && role == Role::Leader;
        members.sort_by_key(|member| member.standby);
        let standbys = members.iter().filter(|member| member.standby).count();
        let is_switching = members.iter().any(|member| member.standby && member.voter);
        let hosts: Vec<_> = members.into_iter().map(|it| host(it.member)).collect();
        let mut standing = Standing {
            role: match role {
                _ if stands_by => pb::Role::Standby,
                Role::Leader => pb::Role::Leader,
                Role::Follower => pb::Role::Follower,
                Role::Recovering => pb::Role::Recovering,
                Role::Removed => pb::Role::Down,
            },
            term,
            leader: leader.map(Into::into),
            detail: waiting.map(Into::into),
            stall: stall.map(Into::into),
            is_sole_voter,
            standbys,
            is_switching,
            ..self.standing_by.clone()
        };
        if !hosts.is_empty() {
            standing.members = hosts.iter().map(|host| host.addr.clone()).collect();
            self.links.retain(|id| hosts.iter().any(|host| host.id == id));
        }
        self.shared.view.send_replace(View {
            leads: (standing.role == pb::Role::Leader).then_some(hosts),
            standing,
            awaits_copy,
            levels,
            store: (!self.replica.is_stand_in()).then(|| self.replica.store().clone()),
            freshness: self.replica.freshness(),
            inbox: Some(self.inbox.clone()),
        });
    }
}

fn is_acknowledgement(output: &Output) -> bool {
    matches!(output, Output::Send { message, .. } if message.traffic() == Traffic::Acks)
}

/// A leader hands over first, so that its clients wait for no election. Failing that, it still
/// answers the commits that it has ordered.
async fn stop_when_told(shared: Arc<Shared>, inbox: Inbox) {
    shared.stopping.wait().await;
    if shared.view.borrow().leads.is_some() {
        let me = shared.seat.wait().await.id;
        let _ = timeout(WARM_UP, inbox.request(Request::WarmUp(me))).await;
        let handed = timeout(HANDOVER, inbox.request(Request::HandOver(None))).await;
        if !matches!(handed, Ok(Ok(()))) {
            tracing::warn!("stopping with no node to hand over to");
            let _ = timeout(HANDOVER, inbox.request(Request::WindDown)).await;
        }
    }
    let _ = inbox.0.send(Event::Stop);
}

pub fn host(Member { id, address, zone }: Member) -> pb::Host {
    pb::Host { id, addr: address, zone }
}

pub fn member(pb::Host { id, addr, zone }: pb::Host) -> Member {
    Member { id, address: addr, zone }
}
