//! A cluster as a model, which counts what it is asked. The client reaches it over loopback, on a paused clock.

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt};
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use shardroot_wire::{PROTOCOL_VERSION, pb};
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep};
use tonic::server::Grpc;
use tonic::{Request, Response, Status, Streaming};
use tonic_prost::ProstCodec;
use tower::service_fn;

use crate::{Bytes, Client, Config};

const ROOT: Bytes = Bytes::from_static(&[0; 32]);
/// The paused clock skips to its next timer whenever bytes are in a socket. This bounds that delay.
const HOP: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Health {
    #[default]
    Sound,
    /// Nothing moves, and nothing is closed.
    Silent,
    /// It closes each connection.
    Dead,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Counts {
    pub dials: usize,
    pub streams: usize,
    pub locates: usize,
    pub complaints: usize,
    /// The calls that it holds now.
    pub held: usize,
}

#[derive(Default)]
pub struct Member {
    addr: String,
    health: Health,
    is_walled: bool,
    /// So many of its first connections are silent.
    pub dropped: usize,
    /// How long a commit takes.
    pub delay: Duration,
    /// How long its answers to `Locate` take, in turn.
    pub lags: Vec<Duration>,
    /// So many of the last partitions are missing from its map.
    pub unheard_of: usize,
    pub counts: Counts,
}

pub struct State {
    /// Partition by partition.
    pub members: Vec<Member>,
    /// Each partition's term, and its leader's place in it.
    pub leaders: Vec<(u64, usize)>,
    copies: usize,
}

#[derive(Clone)]
pub struct Model(pub Arc<Mutex<State>>);

/// Counts a call for as long as it is held.
struct Held(Model, usize);

impl Drop for Held {
    fn drop(&mut self) {
        self.0.0.lock().members[self.1].counts.held -= 1;
    }
}

impl Model {
    pub async fn start(partitions: usize, copies: usize) -> Self {
        let state = State { members: Vec::new(), leaders: vec![(1, 0); partitions], copies };
        let model = Self(Arc::new(Mutex::new(state)));
        for at in 0..partitions * copies {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let addr = listener.local_addr().unwrap().to_string();
            model.0.lock().members.push(Member { addr, ..Member::default() });
            tokio::spawn(model.clone().accept(listener, at));
        }
        tokio::spawn(async {
            loop {
                sleep(HOP).await;
            }
        });
        model
    }

    pub fn client(&self, seeds: &[usize]) -> Client {
        self.client_with(seeds, Config::default())
    }

    pub fn client_with(&self, seeds: &[usize], config: Config) -> Client {
        Client::new(seeds.iter().map(|&at| self.addr(at)), config).unwrap()
    }

    pub fn addr(&self, at: usize) -> String {
        self.0.lock().members[at].addr.clone()
    }

    /// Gives another address for the member `at`, and its own then refuses.
    pub async fn tunnel(&self, at: usize) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addr = listener.local_addr().unwrap().to_string();
        self.set(at, |it| it.is_walled = true);
        tokio::spawn(self.clone().accept(listener, at));
        addr
    }

    pub fn set(&self, at: usize, change: impl FnOnce(&mut Member)) {
        change(&mut self.0.lock().members[at]);
    }

    /// Returns once their connections have noticed.
    pub async fn make(&self, members: RangeInclusive<usize>, health: Health) {
        members.for_each(|at| self.set(at, |it| it.health = health));
        sleep(20 * HOP).await;
    }

    pub fn counts(&self) -> Vec<Counts> {
        self.0.lock().members.iter().map(|it| it.counts).collect()
    }

    async fn until(&self, test: impl Fn(&State) -> bool) {
        while !test(&self.0.lock()) {
            sleep(5 * HOP).await;
        }
    }

    async fn accept(self, listener: TcpListener, at: usize) {
        for number in 0.. {
            let (socket, model) = (listener.accept().await.unwrap().0, self.clone());
            self.set(at, |it| it.counts.dials += 1);
            let is_direct = listener.local_addr().unwrap().to_string() == self.addr(at);
            if is_direct && self.0.lock().members[at].is_walled {
                continue;
            }
            socket.set_nodelay(true).unwrap();
            socket.set_zero_linger().unwrap();
            let service = hyper::service::service_fn(move |call| model.clone().answer(call, at));
            let http = http2::Builder::new(TokioExecutor::new());
            let mut connection = Box::pin(http.serve_connection(TokioIo::new(socket), service));
            let model = self.clone();
            tokio::spawn(async move {
                let health = |state: &State| match &state.members[at] {
                    member if number < member.dropped => Health::Silent,
                    member => member.health,
                };
                loop {
                    model.until(|it| health(it) != Health::Silent).await;
                    if health(&model.0.lock()) == Health::Dead {
                        return;
                    }
                    tokio::select! {
                        biased;
                        () = model.until(|it| health(it) != Health::Sound) => {}
                        _ = &mut connection => return,
                    }
                }
            });
        }
    }

    async fn answer(
        self,
        call: hyper::Request<Incoming>,
        at: usize,
    ) -> Result<hyper::Response<tonic::body::Body>, Infallible> {
        let locate = service_fn(|it: Request<_>| self.clone().locate(it.into_inner(), at));
        let map = service_fn(|_: Request<pb::MapRequest>| std::future::ready(Ok(self.map(at))));
        let commit = service_fn(|batches: Request<Streaming<pb::CommitBatch>>| {
            self.set(at, |it| it.counts.streams += 1);
            let (model, mut taken) = (self.clone(), 0);
            let answers = batches.into_inner().and_then(move |batch| {
                let positions = Vec::from_iter((taken..).take(batch.commits.len()));
                taken += positions.len() as u64;
                model.clone().save(positions, at)
            });
            std::future::ready(Ok(Response::new(answers.boxed())))
        });
        Ok(match call.uri().path().trim_start_matches("/shardroot.v1.Store/") {
            "Locate" => Grpc::new(ProstCodec::default()).unary(locate, call).await,
            "Map" => Grpc::new(ProstCodec::default()).unary(map, call).await,
            "CommitStream" => Grpc::new(ProstCodec::default()).streaming(commit, call).await,
            other => Status::unavailable(format!("the model has no {other}")).into_http(),
        })
    }

    async fn save(self, positions: Vec<u64>, at: usize) -> tonic::Result<pb::OutcomeBatch> {
        // In steps, so that it takes as long after a jump of the clock.
        let delay = self.0.lock().members[at].delay;
        for _ in 0..delay.as_millis() {
            sleep(HOP).await;
        }
        let seqs = vec![1; positions.len()];
        let saved = vec![pb::Saved { root: ROOT, root_seq: 1, positions, seqs, ahead: None }];
        Ok(pb::OutcomeBatch { saved, ..Default::default() })
    }

    async fn locate(
        self,
        request: pb::LocateRequest,
        at: usize,
    ) -> tonic::Result<Response<pb::NodeInfo>> {
        let mut lag = None;
        self.set(at, |Member { counts, lags, .. }| {
            lag = lags.iter().cycle().nth(counts.locates).copied();
            counts.locates += 1;
            counts.complaints += usize::from(!request.unreached.is_empty());
            counts.held += 1;
        });
        let _held = Held(self.clone(), at);
        let end = Instant::now() + Duration::from_millis(request.hold_ms.into());
        self.until(|it| Instant::now() >= end || Some(it.info(at)) != request.known).await;
        sleep(lag.unwrap_or_default()).await;
        Ok(Response::new(self.0.lock().info(at)))
    }

    fn map(&self, at: usize) -> Response<pb::PartitionMap> {
        let State { members, copies, .. } = &*self.0.lock();
        let member = |it: &Member| pb::Member { addr: it.addr.clone(), zone: String::new() };
        let known = &members[..members.len() - copies * members[at].unheard_of];
        let partitions = (0..).zip(known.chunks(*copies)).map(|(id, crew)| pb::Partition {
            id,
            members: crew.iter().map(member).collect(),
            ..Default::default()
        });
        Response::new(pb::PartitionMap { partitions: partitions.collect(), ..Default::default() })
    }
}

impl State {
    fn info(&self, at: usize) -> pb::NodeInfo {
        let (partition, place) = (at / self.copies, at % self.copies);
        let (crew, (term, leader)) =
            (&self.members[at - place..][..self.copies], self.leaders[partition]);
        pb::NodeInfo {
            version: PROTOCOL_VERSION,
            partition: partition as u32,
            role: if place == leader { pb::Role::Leader } else { pb::Role::Follower }.into(),
            term,
            fence: term,
            addr: crew[place].addr.clone(),
            leader: crew[leader].addr.clone(),
            members: crew.iter().map(|it| it.addr.clone()).collect(),
            cluster: 1,
            map_digest: 1 + self.members[at].unheard_of as u64,
            head: Some(pb::Head { seq: 1, root: ROOT }),
            shards: 1,
            ..Default::default()
        }
    }
}
