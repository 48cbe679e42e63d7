//! A caller's clock that is ahead of the node's does not make `seq_at` late.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::{Duration, UNIX_EPOCH};

use shardroot_client::{Client, Commit, Config, Error};
use shardroot_server::Lone;
use shardroot_store::env::{Clock, Env};
use shardroot_store::{Options, Store};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::proxy::{Flow, Proxy};
use crate::support::{loopback, serve};

struct AnHourBehind(Arc<dyn Clock>);

impl Clock for AnHourBehind {
    fn monotonic(&self) -> Duration {
        self.0.monotonic()
    }

    fn wall_micros(&self) -> u64 {
        self.0.wall_micros() - 3_600_000_000
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_is_held_up_is_not_answered_for_a_later_date() {
    let dir = tempfile::tempdir().unwrap();
    let env = Env::os(dir.path());
    let env = Env { clock: Arc::new(AnHourBehind(env.clock.clone())), ..env };
    let store = Store::open_in(env, Options::creating()).unwrap();
    let (node, proxy) = (serve(loopback(), Lone::new(store)).await, Proxy::start().await);
    proxy.point_at(Some(node.addr()));
    let client = Client::new([&proxy.addr], Default::default()).unwrap();

    let old = client.commit(Commit::new().put(1, "old", "")).await.unwrap().seq;
    let date = UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    sleep(Duration::from_millis(1500)).await;
    client.commit(Commit::new().put(1, "new", "")).await.unwrap();
    proxy.set(Flow::Frozen);
    let thaw = async {
        sleep(Duration::from_secs(2)).await;
        proxy.set(Flow::Open);
    };
    let (seq, ()) = tokio::join!(client.seq_at(date), thaw);
    assert!(seq.unwrap() <= old);
}

/// Relays to `node`, and holds each request that has `mark` for longer than the last.
async fn slow_down(listener: TcpListener, node: SocketAddr, mark: &[u8], asked: Arc<AtomicU32>) {
    let (client, _) = listener.accept().await.unwrap();
    let (mut from_client, mut to_client) = client.into_split();
    let (mut from_node, mut to_node) = TcpStream::connect(node).await.unwrap().into_split();
    tokio::spawn(async move { tokio::io::copy(&mut from_node, &mut to_client).await });
    let mut buffer = vec![0; 64 << 10];
    while let Ok(count @ 1..) = from_client.read(&mut buffer).await {
        if buffer[..count].windows(mark.len()).any(|it| it == mark) {
            sleep(Duration::from_millis(300) * (asked.fetch_add(1, SeqCst) + 1)).await;
        }
        to_node.write_all(&buffer[..count]).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn asking_again_ends_with_the_timeout() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path(), Options::creating()).unwrap();
    let node = serve(loopback(), Lone::new(store)).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = Config { timeout: Duration::from_secs(2), ..Config::default() };
    let client = Client::new([listener.local_addr().unwrap().to_string()], config).unwrap();
    let (date, on_the_wire) = ((1 << 49) - 1, b"\xff\xff\xff\xff\xff\xff\x7f");
    let asked = Arc::new(AtomicU32::new(0));
    tokio::spawn(slow_down(listener, node.addr(), on_the_wire, asked.clone()));

    assert!(matches!(client.seq_at(date).await, Err(Error::Unavailable(_))));
    // The first four take three seconds.
    assert!(asked.load(SeqCst) <= 4, "it asked {asked:?} times");
}
