//! How a connection opens: how long it may stay silent, and how much it may send ahead.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use shardroot_client::{Commit, Expect};
use shardroot_server::certs::Authority;
use shardroot_server::{Access, Config, Listener, Lone, Tls};
use shardroot_wire::{Call, EncodedBatch, Line, STREAM_WINDOW, pb};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tonic::transport::Channel;

use crate::proxy::Flow;
use crate::support::{Rig, eventually, loopback, numbered};

#[tokio::test]
async fn a_caller_that_falls_silent_at_any_point_of_its_greeting_is_closed() {
    let certs = tempfile::tempdir().unwrap();
    let files = Authority::open(certs.path()).unwrap().issue(Access::Peer, &["127.0.0.1".into()]);
    let tls = Tls::load(files.unwrap()).unwrap();
    let plain = Rig::start().await;
    let secure = Rig::with(Config { tls: Some(tls), ..loopback() }).await;
    let idle = plain.client();
    idle.commit(numbered(0)).await.unwrap();

    let greeting = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\x06\x04\0\0\0\0\0\0\x02\0\0\0\0";
    let plain_starts = (0..greeting.len()).map(|sent| (&plain, &greeting[..sent]));
    let secure_starts = (0..=3).map(|sent| (&secure, &b"\x16\x03\x01"[..sent]));
    join_all(plain_starts.chain(secure_starts).map(async |(rig, start)| {
        let mut socket = TcpStream::connect(rig.node().addr()).await.unwrap();
        socket.write_all(start).await.unwrap();
        let end = timeout(Duration::from_secs(60), socket.read_to_end(&mut Vec::new())).await;
        assert!(end.is_ok(), "still open after {start:?}");
    }))
    .await;
    idle.commit(numbered(1)).await.unwrap();
}

/// The window that the node at `addr` gives each call of the channel that `dial` makes.
async fn window(addr: &str, dial: fn(&str, Option<&Tls>) -> std::io::Result<Channel>) -> u32 {
    let tap = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let channel = dial(&tap.local_addr().unwrap().to_string(), None).unwrap();
    let mut rpc = pb::store_client::StoreClient::new(channel);
    tokio::spawn(async move { rpc.locate(pb::LocateRequest::default()).await });
    let (mut caller, _) = tap.accept().await.unwrap();
    let (mut from_node, mut to_node) = TcpStream::connect(addr).await.unwrap().into_split();
    tokio::spawn(async move { tokio::io::copy(&mut caller, &mut to_node).await });

    let mut header = [0; 9];
    from_node.read_exact(&mut header).await.unwrap();
    let mut settings = vec![0; header[2].into()];
    from_node.read_exact(&mut settings).await.unwrap();
    let window = settings.chunks(6).find(|it| it[..2] == [0, 4]).unwrap();
    u32::from_be_bytes(window[2..].try_into().unwrap())
}

#[tokio::test]
async fn a_peer_that_connects_beside_a_crowd_gets_a_full_window_without_tls() {
    let rig = Rig::start().await;
    let listener = Listener::bind(loopback()).await.unwrap().memory(128 << 20);
    let node = listener.serve(Arc::new(Lone::new(rig.store.clone())));
    let addr = node.addr().to_string();
    let _crowd = join_all((0..100).map(|_| TcpStream::connect(&addr))).await;
    assert!(window(&addr, shardroot_wire::dial).await < 64 << 10);
    let as_peer = |addr: &str, _: Option<&Tls>| {
        let endpoint = shardroot_wire::Target::parse(addr)?.endpoint();
        Ok(endpoint.initial_stream_window_size(shardroot_wire::PEER_STREAM_WINDOW).connect_lazy())
    };
    assert_eq!(window(&addr, as_peer).await, STREAM_WINDOW);
}

#[tokio::test]
async fn a_burst_of_the_smallest_messages_keeps_its_connection() {
    let rig = Rig::start().await;
    let mut others = Vec::new();
    for _ in 0..100 {
        others.push(TcpStream::connect(rig.node().addr()).await.unwrap());
    }
    let socket = TcpStream::connect(rig.node().addr()).await.unwrap();
    let (mut calls, connection) = h2::client::handshake(socket).await.unwrap();
    let head = hyper::Request::post("http://node/shardroot.v1.Store/CommitStream");
    let (response, mut stream) = calls.send_request(head.body(()).unwrap(), false).unwrap();
    let commits = vec![shardroot_client::Commit::new().add(0, "n", 1).into()];
    let batch = prost::Message::encode_to_vec(&pb::CommitBatch { commits, ..<_>::default() });
    for byte in crate::support::framed(&batch).repeat(2000) {
        stream.send_data(vec![byte].into(), false).unwrap();
    }
    stream.send_data(<_>::default(), true).unwrap();
    tokio::spawn(connection);
    let mut answers = response.await.unwrap().into_body();
    while let Some(data) = answers.data().await {
        answers.flow_control().release_capacity(data.unwrap().len()).unwrap();
    }
    assert_eq!(rig.store.head().seq, 2000);
}

/// Only a direct call has its path in plain text, with a line's end.
#[tokio::test]
async fn each_connection_finds_out_for_itself_whether_its_streams_can_be_direct() {
    let rig = Rig::start().await;
    let client = rig.client();
    for (number, hides) in (0..).zip([false, true, false, true]) {
        rig.proxy.hide_direct(hides);
        rig.proxy.freeze_at(b"/CommitStream\n");
        rig.proxy.cut();
        let commit = client.commit(numbered(number));
        if !hides {
            eventually("a direct call begins", async || rig.proxy.flow() == Flow::Frozen).await;
            rig.proxy.set(Flow::Open);
        }
        commit.await.unwrap();
        assert!(rig.proxy.flow() == Flow::Open);
    }
}

#[tokio::test]
async fn a_connection_that_has_gone_unpinged_carries_no_keyed_commit() {
    let certs = tempfile::tempdir().unwrap();
    let files = Authority::open(certs.path()).unwrap().issue(Access::Peer, &["127.0.0.1".into()]);
    join_all([None, Some(Tls::load(files.unwrap()).unwrap())].map(rest_and_send_keys)).await;
}

/// A plain store calls a keyed commit invalid, which shows that the node has let it through.
async fn rest_and_send_keys(tls: Option<Tls>) {
    let rig = Rig::with(Config { tls: tls.clone(), ..loopback() }).await;
    let (plain, keyed) = (numbered(0), numbered(0).when(0, "key", Expect::Once("".into())));
    let ask = async |call: &mut Call<EncodedBatch>, commit: &Commit| {
        let mut commit = Some(commit.clone());
        let answer = std::future::poll_fn(|context| {
            if let Some(commit) = commit.take_if(|_| call.poll_ready(context).is_ready()) {
                call.send(EncodedBatch { head: <_>::default(), commits: vec![commit.into()] });
            }
            call.poll_next(context)
        });
        answer.await.unwrap().map(drop).map_err(|status| status.code())
    };
    let dial =
        || Line::dial(&rig.node().addr().to_string(), tls.as_ref(), &<_>::default()).unwrap();
    let line = dial();
    let (mut rests, mut has_keys) = (Call::open(&line, None), Call::open(&dial(), None));
    assert_eq!(ask(&mut rests, &plain).await, Ok(()));
    assert_eq!(ask(&mut has_keys, &keyed).await, Ok(()));
    let received = line.received();
    tokio::time::sleep(Duration::from_secs(40)).await;

    assert_eq!(line.received(), received, "it was pinged");
    assert_eq!(ask(&mut has_keys, &keyed).await, Ok(()));
    assert_eq!(ask(&mut rests, &plain).await, Ok(()));
    assert_eq!(ask(&mut rests, &keyed).await, Err(tonic::Code::Unavailable));
    let is_taken = async || ask(&mut Call::open(&line, None), &keyed).await.is_ok();
    eventually("a new connection takes it", is_taken).await;
}

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const PING: u8 = 6;

fn frame(kind: u8, flags: u8, stream: u8, payload: &[u8]) -> Vec<u8> {
    [&[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream], payload].concat()
}

async fn await_frame(socket: &mut TcpStream, kind: u8) {
    loop {
        let mut header = [0; 9];
        socket.read_exact(&mut header).await.expect("the connection stays");
        let length = u16::from_be_bytes([header[1], header[2]]);
        socket.read_exact(&mut vec![0; length.into()]).await.unwrap();
        if header[3] == kind {
            return;
        }
    }
}

#[tokio::test]
async fn small_frames_behind_a_call_that_the_node_has_ended_keep_their_connection() {
    let rig = Rig::start().await;
    let _crowd = join_all((0..100).map(|_| TcpStream::connect(rig.node().addr()))).await;
    let mut socket = TcpStream::connect(rig.node().addr()).await.unwrap();
    socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await.unwrap();
    // POST http://n/, which is no call.
    socket.write_all(&frame(HEADERS, 4, 1, b"\x83\x86\x84\x01\x01n")).await.unwrap();
    await_frame(&mut socket, RESET).await;
    let late = [frame(DATA, 0, 1, b"x").repeat(10_000), frame(PING, 0, 0, &[0; 8])];
    socket.write_all(&late.concat()).await.unwrap();
    await_frame(&mut socket, PING).await;
}
