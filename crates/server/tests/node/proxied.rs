//! Silent nodes behind a proxy that speaks HTTP/2, and so answers pings and gives credit by itself.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures_util::future::join_all;
use h2::{RecvStream, SendStream};
use hyper::{Request, Response};
use shardroot_client::{Bytes, Commit, Config, Error, Selection};
use shardroot_wire::pb::{self, store_client::StoreClient};
use shardroot_wire::{ChangeStream, Line, Names, PING_AFTER, PING_TIMEOUT};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout};

use crate::proxy::{Flow, Proxy};
use crate::support::{Rig, numbered};
use crate::trio::Trio;

/// Only a wait with no end takes so long.
const FOR_EVER: Duration = Duration::from_secs(60);

/// The proxy. It passes each call on, over one connection for each of its own.
struct Mesh {
    addr: SocketAddr,
    /// The way to the node.
    behind: Proxy,
    /// How many calls of `Locate` it has taken.
    asked: Arc<AtomicUsize>,
}

impl Mesh {
    /// Puts one between `front` and its `node`.
    async fn insert(front: &Proxy, node: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (addr, behind) = (listener.local_addr().unwrap(), Proxy::start().await);
        behind.point_at(Some(node));
        front.point_at(Some(addr));
        let mesh = Self { addr, behind, asked: Arc::default() };
        let (to, asked) = (mesh.behind.addr.clone(), mesh.asked.clone());
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay(client, to.clone(), asked.clone()));
            }
        });
        mesh
    }

    async fn before_each(trio: &Trio) -> Vec<Self> {
        join_all(trio.members.iter().map(|(_, front, node)| Self::insert(front, node.addr()))).await
    }
}

async fn relay(client: TcpStream, to: String, asked: Arc<AtomicUsize>) -> Option<()> {
    let (node, connection) =
        h2::client::handshake(TcpStream::connect(to).await.ok()?).await.ok()?;
    tokio::spawn(connection);
    let mut client = h2::server::handshake(client).await.ok()?;
    loop {
        let (request, mut reply) = client.accept().await?.ok()?;
        asked.fetch_add(request.uri().path().ends_with("/Locate").into(), SeqCst);
        // It gives credit for each call at once, as real ones do.
        client.set_target_window_size((1 << 20) + (asked.load(SeqCst) << 20) as u32);
        let (node, (head, body)) = (node.clone(), request.into_parts());
        tokio::spawn(async move {
            let request = Request::from_parts(head, ());
            let (response, upload) = node.ready().await.ok()?.send_request(request, false).ok()?;
            tokio::spawn(pass_on(body, upload));
            let (head, body) = response.await.ok()?.into_parts();
            let is_empty = body.is_end_stream();
            pass_on(body, reply.send_response(Response::from_parts(head, ()), is_empty).ok()?).await
        });
    }
}

async fn pass_on(mut from: RecvStream, mut to: SendStream<Bytes>) -> Option<()> {
    while let Some(data) = from.data().await {
        let data = data.ok()?;
        to.reserve_capacity(1);
        while to.capacity() == 0 {
            poll_fn(|context| to.poll_capacity(context)).await?.ok()?;
        }
        from.flow_control().release_capacity(data.len()).ok()?;
        to.send_data(data, false).ok()?;
    }
    match from.trailers().await.ok()? {
        Some(trailers) => to.send_trailers(trailers).ok(),
        None => to.send_data(Bytes::new(), true).ok(),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dump_outlasts_its_readers_pause_and_fails_once_its_node_is_silent() {
    let rig = Rig::start().await;
    let mesh = Mesh::insert(&rig.proxy, rig.node().addr()).await;
    for number in 0..32 {
        rig.store.commit(Commit::new().put(0, number.to_string(), vec![7; 1 << 20])).unwrap();
    }
    let patience = PING_AFTER + PING_TIMEOUT;
    let client = rig.client_with(Config { timeout: patience, ..Config::default() });
    let mut dump = client.dump().await.unwrap();
    sleep(2 * patience).await;
    for _ in 0..12 {
        dump.next().await.unwrap().unwrap();
    }

    mesh.behind.set(Flow::Frozen);
    let rest = async {
        while dump.next().await?.is_some() {}
        Ok(())
    };
    let ended = timeout(FOR_EVER, rest).await.expect("it waits for ever");
    assert!(matches!(ended, Err(Error::Unavailable(_))), "{ended:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn narrow_feeds_leave_a_silent_copy() {
    let trio = Trio::start(0, &Arc::default()).await;
    let meshes = Mesh::before_each(&trio).await;
    let client = trio.client(1, Config { follower_reads: true, ..Config::default() });
    let selection = Selection { shards: vec![0], prefixes: vec!["log/".into()] };
    let mut feed = client.watch_keys(shardroot_wire::parse_cursor("0").unwrap(), selection);
    feed.next().await.unwrap();

    meshes[0].behind.set(Flow::Frozen);
    trio.elect(1, 2, &[1, 2]);
    trio.store.commit(numbered(0)).unwrap();
    let news = async { while feed.next().await.unwrap().0.is_empty() {} };
    timeout(FOR_EVER, news).await.expect("it waits for ever");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proxys_own_bytes_are_no_sign_of_its_node() {
    let rig = Rig::start().await;
    let mesh = Mesh::insert(&rig.proxy, rig.node().addr()).await;
    let line = Line::dial(&mesh.addr.to_string(), None, &Names::default()).unwrap();
    let mut node = StoreClient::new(line.channel.clone());
    node.locate(pb::LocateRequest::default()).await.unwrap();
    let received = line.received();

    mesh.behind.set(Flow::Frozen);
    let answer = timeout(FOR_EVER, node.locate(pb::LocateRequest::default())).await;
    assert_eq!(line.received(), received);
    assert!(matches!(Error::from(answer.unwrap().unwrap_err()), Error::Unavailable(_)));
    mesh.behind.set(Flow::Open);
    // The first may still be given the connection that is ending.
    node.locate(pb::LocateRequest::default()).await.ok();
    node.locate(pb::LocateRequest::default()).await.unwrap();
    assert!(line.received() > received);
}

/// Opens many lines to `addr` whose feeds have nothing to say, and lets them wait.
async fn wait_on_lines(addr: &str) {
    let (names, request) =
        (Names::default(), pb::WatchRequest { cursor: "0".into(), ..<_>::default() });
    let open = async |_| {
        // Once a window of one byte is full, nothing more comes.
        let line = Line::dial_for_feeds(addr, None, &names, 1).unwrap();
        (ChangeStream::watch(line.channel.clone(), &request).await.unwrap(), line)
    };
    let _open = join_all((0..20).map(open)).await;
    sleep(4 * PING_AFTER).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn silent_lines_share_one_question_and_those_to_a_node_itself_ask_none() {
    let trio = Trio::start(0, &Arc::default()).await;
    let (_, front, node) = &trio.members[0];
    wait_on_lines(&front.addr).await;
    assert_eq!(front.accepted(), 20);

    let (mesh, began) = (Mesh::insert(front, node.addr()).await, Instant::now());
    wait_on_lines(&front.addr).await;
    let asked = mesh.asked.load(SeqCst);
    assert!((1..=began.elapsed().as_secs() as usize + 1).contains(&asked), "{asked}");
}
