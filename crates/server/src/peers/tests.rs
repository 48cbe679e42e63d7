//! Real nodes on loopback, behind a name server that each test drives.

use std::io;
use std::sync::atomic::AtomicUsize;

use shardroot_wire::pb::{self, store_client::StoreClient};
use tokio::net::{TcpListener, TcpStream};

use super::*;
use crate::{Config, Listener, Node, Standing};

const CLUSTER: u64 = 7;
const NAME: &str = "db1:7400";
/// Long enough for any machine.
const AMPLE: Duration = Duration::from_secs(60);

struct Named(Standing, Peers);

#[tonic::async_trait]
impl Replica for Named {
    fn store(&self) -> Option<shardroot_store::Store> {
        None
    }

    fn standing(&self) -> Standing {
        self.0.clone()
    }

    async fn read_barrier(&self) -> Result<(), String> {
        unreachable!("it is only asked who it is")
    }

    fn peers(&self) -> Option<Peers> {
        Some(self.1.clone())
    }
}

/// Gives every name the same addresses, once `turnstile` is free.
#[derive(Default)]
struct NameServer {
    places: Mutex<Vec<SocketAddr>>,
    turnstile: tokio::sync::Mutex<()>,
    asked: AtomicUsize,
}

/// A node that calls, and its name server.
struct Rig {
    peers: Peers,
    dns: Arc<NameServer>,
    _node: Node,
}

async fn listener() -> Listener {
    Listener::bind(Config { listen: "127.0.0.1:0".into(), ..Config::default() }).await.unwrap()
}

/// Its term tells it from others of its name.
fn serve(listener: Listener, peers: Peers, (addr, cluster, term): (&str, u64, u64)) -> Node {
    let standing = Standing { addr: addr.into(), cluster, term, ..Standing::default() };
    listener.serve(Arc::new(Named(standing, peers)))
}

async fn node(addr: &str, cluster: u64, term: u64) -> Node {
    serve(listener().await, Peers::new(None), (addr, cluster, term))
}

impl Rig {
    async fn start() -> Self {
        let dns = Arc::<NameServer>::default();
        let server = dns.clone();
        let names = Names::new(move |_| {
            server.asked.fetch_add(1, Relaxed);
            drop(server.turnstile.blocking_lock());
            let places = server.places.lock().clone();
            if places.is_empty() { Err(io::Error::other("no such name")) } else { Ok(places) }
        });
        let peers = Peers { names, ..Peers::new(None) };
        let _node = serve(listener().await, peers.clone(), ("own:7400", CLUSTER, 99));
        Self { peers, dns, _node }
    }

    /// It returns once the last answer is no longer fresh.
    async fn point_at(&self, places: impl IntoIterator<Item = SocketAddr>) {
        *self.dns.places.lock() = Vec::from_iter(places);
        sleep(Duration::from_millis(100)).await;
    }

    /// The term of whoever answers a call to `addr`, or why none does.
    async fn ask(&self, addr: &str, limit: Duration) -> Result<u64, String> {
        let call = |channel| async {
            StoreClient::new(channel).locate(pb::LocateRequest::default()).await
        };
        let answer = self.peers.call(addr, limit, call).await;
        answer.map(|info| info.term).map_err(|status| status.message().into())
    }

    /// Fails unless the node of `term` comes to answer. No node of another name or cluster ever may.
    async fn comes_to_reach(&self, term: u64, limit: Duration) {
        let tries = async {
            loop {
                match self.ask(NAME, limit).await {
                    Ok(found) if found == term => break,
                    answer => assert_ne!(answer, Ok(0), "a stranger was called"),
                }
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(AMPLE, tries).await.expect("the node is never reached");
    }
}

#[tokio::test]
async fn a_name_that_leads_to_another_node_is_refused_until_it_is_right() {
    let (rig, right) = (Rig::start().await, node(NAME, CLUSTER, 1).await);
    for (addr, cluster, why) in [
        ("db2:7400", CLUSTER, "leads to db2:7400"),
        ("db2:7400", 0, "leads to db2:7400"),
        ("", 0, "leads to a node of no cluster"),
        (NAME, CLUSTER + 1, "of another cluster"),
    ] {
        let wrong = node(addr, cluster, 0).await;
        rig.point_at([wrong.addr()]).await;
        rig.peers.look_up(NAME).await;
        assert!(rig.ask(NAME, AMPLE).await.unwrap_err().contains(why));
        assert!(rig.peers.open(NAME, Purpose::Relayed).await.is_err());
    }
    rig.point_at([right.addr()]).await;
    rig.comes_to_reach(1, AMPLE).await;
}

#[tokio::test]
async fn a_channel_does_not_follow_its_address_to_another_node() {
    let (rig, first) = (Rig::start().await, node(NAME, CLUSTER, 1).await);
    let place = first.addr();
    rig.point_at([place]).await;
    assert_eq!(rig.ask(NAME, AMPLE).await, Ok(1));
    let mut held = StoreClient::new(rig.peers.open(NAME, Purpose::Calls).await.unwrap());
    first.shutdown().await;
    let taken = Listener::bind(Config { listen: place.to_string(), ..Config::default() }).await;
    let _wrong = serve(taken.unwrap(), Peers::new(None), ("db2:7400", CLUSTER, 0));
    for _ in 0..3 {
        held.locate(pb::LocateRequest::default()).await.unwrap_err();
        rig.ask(NAME, AMPLE).await.unwrap_err();
    }
}

#[tokio::test]
async fn each_address_of_a_name_is_tried() {
    let (rig, right) = (Rig::start().await, node(NAME, CLUSTER, 1).await);
    let (frozen, wrong) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), node("", 0, 0).await);
    let closed = "127.0.0.1:1".parse().unwrap();
    rig.point_at([frozen.local_addr().unwrap(), closed, wrong.addr(), right.addr()]).await;
    assert_eq!(rig.ask(NAME, AMPLE).await, Ok(1));
}

#[tokio::test]
async fn a_node_answers_itself_with_no_lookup_and_no_socket() {
    let rig = Rig::start().await;
    assert_eq!(rig.ask("own:7400", AMPLE).await, Ok(99));
    assert_eq!(rig.dns.asked.load(Relaxed), 0);
}

#[tokio::test]
async fn the_first_lookup_is_no_part_of_a_limit() {
    let (rig, right) = (Rig::start().await, node(NAME, CLUSTER, 1).await);
    rig.point_at([right.addr()]).await;
    let (limit, slow) = (Duration::from_secs(20), rig.dns.turnstile.lock().await);
    let answers = async {
        tokio::time::pause();
        tokio::time::advance(2 * limit).await;
        tokio::time::resume();
        drop(slow);
    };
    assert_eq!(tokio::join!(biased; rig.ask(NAME, limit), answers).0, Ok(1));
}

#[tokio::test]
async fn a_name_server_that_hangs_or_fails_stops_no_node_that_was_found() {
    let (rig, right) = (Rig::start().await, node(NAME, CLUSTER, 1).await);
    assert!(rig.ask(NAME, AMPLE).await.unwrap_err().contains("no such name"));
    rig.point_at([right.addr()]).await;
    rig.peers.look_up(NAME).await;
    rig.point_at([]).await;
    rig.peers.open(NAME, Purpose::Calls).await.unwrap();

    let (_hung, before) = (rig.dns.turnstile.lock().await, rig.dns.asked.load(Relaxed));
    for _ in 0..5 {
        rig.peers.open(NAME, Purpose::Calls).await.unwrap();
    }
    assert!(rig.dns.asked.load(Relaxed) <= before + 1, "each waiter holds a thread");
}

#[tokio::test]
async fn a_connection_that_works_is_left_once_its_name_has_moved_on() {
    let rig = Rig::start().await;
    let (old, new) = (node(NAME, CLUSTER, 1).await, node(NAME, CLUSTER, 2).await);
    rig.point_at([old.addr()]).await;
    for _ in 0..5 {
        assert_eq!(rig.ask(NAME, AMPLE).await, Ok(1));
    }
    rig.point_at([new.addr()]).await;
    rig.comes_to_reach(2, AMPLE).await;
}

#[tokio::test]
async fn a_connection_that_falls_silent_is_left_by_calls_that_are_shorter_than_a_ping() {
    let (rig, right) = (Rig::start().await, node(NAME, CLUSTER, 1).await);
    let (proxy, place) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), right.addr());
    rig.point_at([proxy.local_addr().unwrap()]).await;
    let carry = async || {
        let (near, far) = (proxy.accept().await.unwrap().0, TcpStream::connect(place).await);
        (near, far.unwrap())
    };
    let (mut first, _) = tokio::join!(carry(), rig.ask(NAME, Duration::ZERO));
    tokio::select! {
        _ = tokio::io::copy_bidirectional(&mut first.0, &mut first.1) => panic!("it was closed"),
        answer = rig.ask(NAME, AMPLE) => assert_eq!(answer, Ok(1)),
    }
    // The first is still open, and carries nothing.
    let second = async {
        let (mut near, mut far) = carry().await;
        tokio::io::copy_bidirectional(&mut near, &mut far).await
    };
    for _ in 0..2 {
        rig.ask(NAME, Duration::from_millis(50)).await.unwrap_err();
    }
    tokio::select! {
        _ = second => panic!("it was closed"),
        answer = rig.ask(NAME, AMPLE) => assert_eq!(answer, Ok(1)),
    }
}

#[tokio::test]
async fn a_crowd_of_clients_keeps_no_node_from_another() {
    let rig = Rig::start().await;
    let full = serve(listener().await.max_connections(0), Peers::new(None), (NAME, CLUSTER, 1));
    rig.point_at([full.addr()]).await;
    rig.comes_to_reach(1, AMPLE).await;
}
