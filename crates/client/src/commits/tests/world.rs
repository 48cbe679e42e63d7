//! A partition and its network as a model. The client reaches it over loopback, on a paused clock.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use shardroot_wire::{PROTOCOL_VERSION, pb};
use tokio::net::TcpListener;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::{Sleep, sleep};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::server::Grpc;
use tonic::{Request, Response, Status, Streaming};
use tonic_prost::ProstCodec;
use tower::service_fn;

use crate::{Bytes, Cause, CommitError, Seq};

const ROOT: Bytes = Bytes::from_static(&[0; 32]);
/// The paused clock skips to its next timer whenever bytes are in a socket. This bounds that delay.
const HOP: Duration = Duration::from_millis(10);

/// It runs no number up to a client's highest. What changes nothing stays in memory, and the next
/// record lists its number, unless it was `born` or refused.
#[derive(Default)]
pub struct Store {
    term: u64,
    fence: u64,
    /// The term and the fence of the last leader, which may still claim to lead.
    deposed: Option<(u64, u64)>,
    receipts: HashMap<(Bytes, u64), Seq>,
    verdicts: HashMap<(Bytes, u64), Result<Seq, CommitError>>,
    /// By client: the highest number that a record has, and the one that the next will list.
    listed: HashMap<Bytes, u64>,
    owed: HashMap<Bytes, u64>,
    /// The key of each commit that ran.
    pub ran: Vec<Bytes>,
}

impl Store {
    pub fn restart(&mut self, is_election: bool) {
        if is_election {
            self.deposed = Some((self.term, self.fence));
            self.term += 1;
        }
        self.fence += 1;
        (self.verdicts, self.owed) = Default::default();
    }

    fn seq(&self) -> Seq {
        self.receipts.len() as Seq
    }

    fn judge(&mut self, commit: pb::Commit, fence: u64, rng: &mut Rng) -> Result<Seq, CommitError> {
        let refused = |cause| Err(CommitError::Refused(cause, String::new()));
        let Some(pb::Identity { client, number, born, .. }) = commit.id else {
            return Ok(self.seq());
        };
        if fence != self.fence {
            return Err(CommitError::Unknown(Cause::Fenced, String::new()));
        }
        let id = (client.clone(), number);
        let saved = self.receipts.get(&id).map(|&seq| Ok(seq));
        if let Some(known) = saved.or_else(|| self.verdicts.get(&id).cloned()) {
            return known;
        }
        let decided = self.verdicts.keys().filter(|it| it.0 == client).map(|it| &it.1);
        if decided.chain(self.listed.get(&client)).any(|&used| used >= number) {
            return refused(Cause::Superseded);
        }
        let verdict = if born.is_some_and(|born| born != self.fence) {
            refused(Cause::Superseded)
        } else if rng.f64() < 0.15 {
            refused(Cause::DiskError)
        } else if !commit.conditions.is_empty() && rng.bool() {
            Err(CommitError::Conflict(String::new()))
        } else {
            let Some(pb::op::Kind::Put(put)) = &commit.ops[0].kind else { panic!("it is no put") };
            self.ran.push(put.key.clone());
            Ok(self.seq())
        };
        if verdict.is_ok() && !commit.skip_unchanged {
            self.listed.extend(self.owed.drain().chain([id.clone()]));
            self.receipts.insert(id, self.seq() + 1);
            return Ok(self.seq());
        }
        if born.is_none() && !matches!(verdict, Err(CommitError::Refused(..))) {
            self.owed.insert(client, number);
        }
        self.verdicts.entry(id).or_insert(verdict).clone()
    }
}

/// Requests and answers may be lost, or come long after their callers have given up.
pub struct State {
    rng: Rng,
    pub store: Store,
    pub loss: f64,
    /// How much longer `Locate` may take each way, so that its answers pass each other.
    pub locate_seconds: f64,
}

#[derive(Clone)]
pub struct World(pub Arc<Mutex<State>>);

impl World {
    /// Also gives the partition's address.
    pub async fn start(seed: u64) -> (Self, String) {
        let store = Store { term: 1, fence: 1, ..Store::default() };
        let state = State { rng: Rng::with_seed(seed), store, loss: 0.0, locate_seconds: 0.0 };
        let world = Self(Arc::new(Mutex::new(state)));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addr = listener.local_addr().unwrap().to_string();
        tokio::spawn(world.clone().accept(listener));
        tokio::spawn(async {
            loop {
                sleep(HOP).await;
            }
        });
        (world, addr)
    }

    pub fn chance(&self, of: f64) -> bool {
        self.0.lock().rng.f64() < of
    }

    /// Lasts a random number of seconds.
    pub fn pause(&self, least: f64, most: f64) -> Sleep {
        sleep(Duration::from_secs_f64(least + (most - least) * self.0.lock().rng.f64()))
    }

    fn loses(&self, share: f64) -> bool {
        let loss = self.0.lock().loss;
        self.chance(loss * share)
    }

    async fn accept(self, listener: TcpListener) {
        loop {
            let (socket, world) = (listener.accept().await.unwrap().0, self.clone());
            socket.set_nodelay(true).unwrap();
            // Thousands of runs would leave all ports in TIME_WAIT.
            socket.set_zero_linger().unwrap();
            let service = hyper::service::service_fn(move |call| world.clone().answer(call));
            let http = http2::Builder::new(TokioExecutor::new());
            tokio::spawn(http.serve_connection(TokioIo::new(socket), service));
        }
    }

    async fn answer(
        self,
        call: hyper::Request<Incoming>,
    ) -> Result<hyper::Response<tonic::body::Body>, Infallible> {
        let locate = service_fn(|_: Request<pb::LocateRequest>| self.clone().locate());
        let commit = service_fn(|batches: Request<Streaming<pb::CommitBatch>>| {
            let answers = self.clone().stream(batches.into_inner());
            std::future::ready(Ok(Response::new(UnboundedReceiverStream::new(answers))))
        });
        Ok(match call.uri().path().trim_start_matches("/shardroot.v1.Store/") {
            "Locate" => Grpc::new(ProstCodec::default()).unary(locate, call).await,
            "CommitStream" => Grpc::new(ProstCodec::default()).streaming(commit, call).await,
            other => Status::unavailable(format!("the model has no {other}")).into_http(),
        })
    }

    async fn locate(self) -> tonic::Result<Response<pb::NodeInfo>> {
        let slowest = 0.05 + self.0.lock().locate_seconds;
        let carry = || self.pause(0.001, if self.loses(0.25) { 20.0 } else { slowest });
        carry().await;
        let info = self.info(self.chance(0.1));
        carry().await;
        Ok(Response::new(info))
    }

    fn info(&self, is_stale: bool) -> pb::NodeInfo {
        let store = &self.0.lock().store;
        let (term, fence) = store.deposed.filter(|_| is_stale).unwrap_or((store.term, store.fence));
        let (version, role) = (PROTOCOL_VERSION, pb::Role::Leader.into());
        let head = Some(pb::Head { seq: store.seq(), root: ROOT });
        pb::NodeInfo { version, role, term, fence, head, shards: 1, ..Default::default() }
    }

    /// A stream keeps its order. At a loss it breaks, and what was sent may still arrive much later.
    fn stream(
        self,
        mut batches: Streaming<pb::CommitBatch>,
    ) -> UnboundedReceiver<tonic::Result<pb::OutcomeBatch>> {
        let ((sent, mut under_way), (answer, answers)) = (unbounded_channel(), unbounded_channel());
        tokio::spawn(async move {
            while let Ok(Some(batch)) = batches.message().await {
                _ = sent.send(batch);
            }
        });
        tokio::spawn(async move {
            let (mut positions, mut is_broken) = (0.., false);
            let break_off = || {
                let (noticed, answer) = (self.pause(0.0, 2.0), answer.clone());
                tokio::spawn(async move {
                    noticed.await;
                    _ = answer.send(Err(Status::unavailable("the stream broke")));
                });
                true
            };
            while let Some(batch) = under_way.recv().await {
                self.pause(0.001, 0.05).await;
                let mut outcomes = pb::OutcomeBatch::default();
                for (at, commit) in batch.commits.into_iter().enumerate() {
                    if self.loses(if at == 0 { 1.0 } else { 0.25 }) {
                        is_broken = break_off();
                        if self.chance(0.5) {
                            return;
                        }
                        self.pause(0.0, 20.0).await;
                    }
                    self.run(
                        commit,
                        batch.fence.unwrap(),
                        positions.next().unwrap(),
                        &mut outcomes,
                    );
                }
                self.pause(0.001, 0.05).await;
                is_broken = is_broken || (self.loses(1.0) && break_off());
                if !is_broken {
                    _ = answer.send(Ok(outcomes));
                }
            }
        });
        answers
    }

    fn run(&self, commit: pb::Commit, fence: u64, position: u64, outcomes: &mut pb::OutcomeBatch) {
        let State { store, rng, .. } = &mut *self.0.lock();
        match store.judge(commit, fence, rng) {
            Ok(root_seq) => {
                let (root, positions, seqs) = (ROOT, vec![position], vec![root_seq]);
                outcomes.saved.push(pb::Saved { root, root_seq, positions, seqs, ahead: None });
            }
            Err(error) => outcomes.unsaved.push(pb::Unsaved::new(position, error)),
        }
    }
}
