//! Observers get a root only once a reply that carries it has been written to a socket.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use futures_util::stream::{self, StreamExt};
use shardroot_client::{Commit, Expect};
use shardroot_store::observer::Observer;
use shardroot_wire::pb::{self, store_client::StoreClient};
use shardroot_wire::{EncodedBatch, STREAM_WINDOW};
use tonic::transport::{Channel, Endpoint};

use crate::support::{Rig, eventually, numbered, request};

/// A connection whose flow control lets the node send only `window` bytes of each reply.
fn stalled(rig: &Rig, window: u32) -> StoreClient<Channel> {
    let endpoint = Endpoint::from_shared(format!("http://{}", rig.node().addr())).unwrap();
    StoreClient::new(endpoint.initial_stream_window_size(window).connect_lazy())
}

/// Saves a commit whose caller leaves without its reply.
async fn lose_a_reply(rig: &Rig) {
    let (mut rpc, seq) = (stalled(rig, 0), rig.store.head().seq);
    let call = tokio::spawn(async move { rpc.commit(request(numbered(seq))).await });
    eventually("it is saved", async || rig.store.head().seq > seq).await;
    call.abort();
}

/// Waits through several of the store's ticks, each of which releases all that it can.
async fn assert_stays_at(rig: &Rig, seq: u64) {
    tokio::time::sleep(Duration::from_millis(300)).await;
    let observer = Observer::open(rig.dir.path()).unwrap();
    eventually("the observer is fresh", async || observer.poll().unwrap().stale.is_none()).await;
    assert_eq!(observer.poll().unwrap().head.seq, seq);
}

async fn assert_reaches(rig: &Rig, seq: u64) {
    let observer = Observer::open(rig.dir.path()).unwrap();
    eventually("the root is shown", async || observer.poll().unwrap().head.seq == seq).await;
}

#[tokio::test]
async fn a_streams_root_is_hidden_until_the_last_byte_of_its_reply_is_written() {
    let rig = Rig::start().await;
    let batch = pb::CommitBatch { commits: vec![numbered(0).into()], ..Default::default() };
    let batches = stream::iter([batch]).chain(stream::pending());
    let mut replies = stalled(&rig, 20).commit_stream(batches).await.unwrap().into_inner();
    eventually("it is saved", async || rig.store.head().seq == 1).await;
    assert_stays_at(&rig, 0).await;

    // Reading opens the window.
    assert_eq!(replies.message().await.unwrap().unwrap().saved[0].root_seq, 1);
    assert_reaches(&rig, 1).await;
}

#[tokio::test]
async fn a_direct_calls_root_is_hidden_while_its_reply_waits_for_the_window() {
    let rig = Rig::start().await;
    let mut call = rig.call::<EncodedBatch>();
    let mut send = async |commits: Vec<Commit>| {
        poll_fn(|context| {
            let is_ready = call.poll_ready(context).is_ready();
            // It connects while it is asked for answers. None is taken after that.
            assert!(is_ready || rig.store.head().seq > 0 || call.poll_next(context).is_pending());
            if is_ready { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        let commits = commits.into_iter().map(Into::into).collect();
        call.send(EncodedBatch { head: <_>::default(), commits });
    };
    send(vec![numbered(0)]).await;
    assert_reaches(&rig, 1).await;
    // Each conflict's answer spells its key in 512 bytes, and together they are more than the window.
    let conflict = Commit::new().when(0, vec![0; 128], Expect::Present).put(0, "k", "v");
    send(vec![conflict; STREAM_WINDOW as usize / 512]).await;
    send(vec![numbered(1)]).await;
    eventually("it is saved", async || rig.store.head().seq == 2).await;
    assert_stays_at(&rig, 1).await;

    call.close();
    stream::poll_fn(|context| call.poll_next(context)).map(Result::unwrap).count().await;
    assert_reaches(&rig, 2).await;
}

#[tokio::test]
async fn a_lost_reply_returns_nothing_and_holds_up_nobody() {
    let rig = Rig::start().await;
    rig.rpc().commit(request(numbered(0))).await.unwrap();
    lose_a_reply(&rig).await;
    assert_stays_at(&rig, 1).await;
    rig.store.checkpoint().unwrap();

    rig.rpc().commit(request(numbered(2))).await.unwrap();
    assert_reaches(&rig, 3).await;
}

#[tokio::test]
async fn only_a_commit_returns_a_hidden_root() {
    let mut rig = Rig::start().await;
    rig.client().commit(numbered(0)).await.unwrap();
    lose_a_reply(&rig).await;
    rig.stop().await;
    rig.resume().await;
    let client = rig.client();

    // These are reads, so they show what is saved.
    assert_eq!(client.dump().await.unwrap().head.seq, 2);
    assert_eq!(client.prove(0).await.unwrap().head.seq, 2);
    let watch = pb::WatchRequest { cursor: "0".into(), ..Default::default() };
    let mut feed = rig.rpc().watch(watch).await.unwrap().into_inner();
    assert_eq!(feed.message().await.unwrap().unwrap().changes.len(), 2);
    client.compact(None).await.unwrap();
    let status = Observer::open(rig.dir.path()).unwrap().poll().unwrap();
    assert_eq!((status.head.seq, status.stale.is_some()), (1, true));

    client.commit(Commit::new()).await.unwrap();
    assert_reaches(&rig, 2).await;
}
