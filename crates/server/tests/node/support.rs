//! Nodes to test against.

use std::fmt::Debug;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use futures_util::stream::{self, BoxStream, Stream, StreamExt};
use shardroot_client::{Bytes, Client, Commit, Scan};
use shardroot_server::{Config, Listener, Lone, Node, Replica};
use shardroot_store::{Options, Store};
use shardroot_wire::pb::{self, store_client::StoreClient};
use shardroot_wire::{Batch, Call, EncodedBatch, Line};
use tempfile::TempDir;
use tonic::transport::Channel;

use crate::proxy::Proxy;

pub const SHARDS: u32 = 16;

pub fn open_store(dir: &TempDir) -> Store {
    Store::open(dir.path(), Options { shards: Some(SHARDS), ..Options::creating() }).unwrap()
}

pub fn loopback() -> Config {
    Config { listen: "127.0.0.1:0".into(), ..Config::default() }
}

pub async fn serve(config: Config, replica: impl Replica) -> Node {
    Listener::bind(config).await.unwrap().serve(Arc::new(replica))
}

/// How the streams of commits and of reads travel.
#[derive(Clone, Copy, PartialEq)]
pub enum Way {
    Direct,
    Grpc,
}

/// Makes two tests of each of these functions, which take a [`Way`].
macro_rules! both_ways {
    ($($name:ident),*) => {$(
        mod $name {
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn direct() {
                super::$name(crate::support::Way::Direct).await;
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn grpc() {
                super::$name(crate::support::Way::Grpc).await;
            }
        }
    )*};
}
pub(crate) use both_ways;

/// A lone node behind a proxy.
pub struct Rig {
    pub proxy: Proxy,
    pub store: Store,
    node: Option<Node>,
    pub dir: TempDir,
    pub way: Way,
}

impl Rig {
    pub async fn start() -> Self {
        Self::with(loopback()).await
    }

    pub async fn by(way: Way) -> Self {
        let rig = Self { way, ..Self::start().await };
        rig.proxy.hide_direct(way == Way::Grpc);
        rig
    }

    pub async fn with(config: Config) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let store = open_store(&dir);
        let mut rig =
            Self { proxy: Proxy::start().await, store, node: None, dir, way: Way::Direct };
        rig.serve(config).await;
        rig
    }

    pub fn node(&self) -> &Node {
        self.node.as_ref().unwrap()
    }

    pub async fn stop(&mut self) {
        self.proxy.point_at(None);
        self.node.take().unwrap().shutdown().await;
        self.store.close().unwrap();
    }

    /// Stops without answering what is in flight.
    pub fn abort(&mut self) {
        self.proxy.point_at(None);
        self.node = None;
        self.store.close().unwrap();
    }

    pub async fn resume(&mut self) {
        self.store = open_store(&self.dir);
        self.serve(loopback()).await;
    }

    pub fn client(&self) -> Client {
        self.client_with(Default::default())
    }

    pub fn client_with(&self, config: shardroot_client::Config) -> Client {
        Client::new([&self.proxy.addr], config).unwrap()
    }

    pub fn channel(&self) -> Channel {
        shardroot_wire::dial(&self.node().addr().to_string(), None).unwrap()
    }

    pub fn rpc(&self) -> StoreClient<Channel> {
        StoreClient::new(self.channel())
    }

    /// A stream that takes each of `batches` only when it has room, past the proxy.
    pub async fn commit_stream(
        &self,
        batches: impl Stream<Item = pb::CommitBatch> + Send + 'static,
    ) -> BoxStream<'static, tonic::Result<pb::OutcomeBatch>> {
        if self.way == Way::Grpc {
            return self.rpc().commit_stream(batches).await.unwrap().into_inner().boxed();
        }
        let (mut call, mut batches) = (self.call::<EncodedBatch>(), batches.boxed());
        let mut answers = stream::poll_fn(move |context| {
            while call.poll_ready(context).is_ready()
                && let Poll::Ready(batch) = batches.poll_next_unpin(context)
            {
                match batch {
                    Some(head) => call.send(EncodedBatch { head, commits: Vec::new() }),
                    None => call.close(),
                }
            }
            call.poll_next(context)
        });
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        tokio::spawn(async move {
            while answers.next().await.is_some_and(|it| sender.send(it).is_ok()) {}
        });
        stream::poll_fn(move |context| receiver.poll_recv(context)).boxed()
    }

    /// A direct call, past the proxy.
    pub fn call<B: Batch>(&self) -> Call<B> {
        let line = Line::dial(&self.node().addr().to_string(), None, &<_>::default());
        Call::open(&line.unwrap(), None)
    }

    async fn serve(&mut self, config: Config) {
        let node = serve(config, Lone::new(self.store.clone())).await;
        self.proxy.point_at(Some(node.addr()));
        self.node = Some(node);
    }
}

pub fn impatient() -> shardroot_client::Config {
    shardroot_client::Config { timeout: Duration::from_millis(300), ..Default::default() }
}

pub fn request(commit: Commit) -> pb::CommitRequest {
    pb::CommitRequest { commit: Some(commit.into()), ..Default::default() }
}

/// A message with gRPC's prefix.
pub fn framed(message: &[u8]) -> Vec<u8> {
    [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat()
}

/// A commit that shows in [`assert_numbered`] if it applies twice, never, or out of order.
pub fn numbered(number: u64) -> Commit {
    Commit::new().append(0, "log/", number.to_string()).add(1, "count", 1)
}

#[track_caller]
pub fn assert_numbered(store: &Store, count: u64) {
    let log = store.scan(Scan::prefix(0, "log/")).unwrap().entries;
    let found: Vec<Bytes> = log.into_iter().map(|item| item.value).collect();
    assert_eq!(found, (0..count).map(|number| number.to_string()).collect::<Vec<_>>());
    assert_eq!(store.get(1, b"count").unwrap().unwrap().value, count.to_string());
}

#[track_caller]
pub fn assert_says(error: impl Debug, words: &str) {
    let text = format!("{error:?}");
    assert!(text.contains(words), "expected \"{words}\" in {text}");
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let started = Instant::now();
    while !holds().await {
        assert!(started.elapsed() < Duration::from_secs(60), "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}
