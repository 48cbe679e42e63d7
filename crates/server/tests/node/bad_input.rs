//! Bad requests get a clear error, change nothing, and leave the node serving.

use futures_util::stream;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use prost::Message;
use shardroot_client::{Bytes, Client, Commit, CommitError, Error};
use shardroot_server::{Config, Listener};
use shardroot_store::limits;
use shardroot_wire::pb;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::support::{Rig, SHARDS, assert_says, framed, loopback, request};

async fn assert_unharmed(rig: &Rig) {
    assert_eq!(rig.client().commit(Commit::new().put(0, "k", "v")).await.unwrap().seq, 1);
}

/// Sends `body` as it is, a few bytes to a frame at first, and gives the call's status.
async fn send_raw(rig: &Rig, call: &str, body: &[u8]) -> Status {
    let (start, rest) = body.split_at(body.len().min(64));
    let frames =
        start.chunks(3).chain([rest]).map(|piece| Frame::data(Bytes::from(piece.to_vec())));
    let frames = stream::iter(frames.map(Ok::<_, Status>).collect::<Vec<_>>());
    let request = hyper::Request::post(format!("/shardroot.v1.Store/{call}"))
        .header("content-type", "application/grpc")
        .body(tonic::body::Body::new(StreamBody::new(frames)));
    let response = rig.channel().oneshot(request.unwrap()).await.unwrap();
    let (head, body) = response.into_parts();
    let body = body.collect().await.unwrap();
    Status::from_header_map(body.trailers().unwrap_or(&head.headers)).unwrap()
}

#[tokio::test]
async fn each_limit_is_named() {
    let rig = Rig::start().await;
    let client = rig.client();
    let value = Bytes::from(vec![0; limits::VALUE_BYTES]);
    let puts = |count, value: Bytes| {
        (0..count).fold(Commit::new(), |commit, _| commit.put(0, "k", value.clone()))
    };
    for (commit, words) in [
        (Commit::new().put(SHARDS, "k", "v"), "shards 0 to 15"),
        (Commit::new().put(0, vec![0; limits::KEY_BYTES + 1], "v"), "key too large"),
        (puts(1, vec![0; limits::VALUE_BYTES + 1].into()), "value too large"),
        (puts(20, value), "commit too large"),
        (puts(limits::COMMIT_OPS + 1, "".into()), "100001 operations"),
        (Commit::new().id(vec![b'c'; 129], 1), "client name too large"),
    ] {
        let Err(CommitError::Invalid(message)) = client.commit(commit).await else {
            panic!("not invalid: {words}")
        };
        assert_says(message, words);
    }
    assert!(matches!(client.get(SHARDS, "k").await, Err(Error::Invalid(_))));
    assert_eq!(client.get(0, "k").await, Ok(None));
    assert_unharmed(&rig).await;
}

#[tokio::test]
async fn malformed_frames_are_refused() {
    let rig = Rig::start().await;
    let whole = framed(&request(Commit::new().put(0, "k", "v")).encode_to_vec());
    // Two million empty operations: 4 MB here, and 200 MB if they were decoded.
    let flood = Bytes::from([0x1a, 0].repeat(2_000_000));
    let mut flooded = vec![0x12];
    prost::encode_length_delimiter(flood.len(), &mut flooded).unwrap();
    for (body, words) in [
        (framed(&[0xff; 20]), "malformed message"),
        (framed(&[&flooded[..], &flood].concat()), "parts, and the limit is 201000"),
        (vec![0, 0xff, 0xff, 0xff, 0xff], "message too large"),
        ([&[7], &whole[1..]].concat(), "compression flag"),
    ] {
        for call in ["Commit", "CommitStream", "ReadStream"] {
            assert_says(send_raw(&rig, call, &body).await, words);
        }
    }
    for cut in 1..whole.len() {
        assert_says(send_raw(&rig, "Commit", &whole[..cut]).await, "Unexpected EOF");
        assert_says(send_raw(&rig, "CommitStream", &whole[..cut]).await, "cut short");
    }
    assert_says(send_raw(&rig, "Commit", &framed(&[])).await, "needs a commit");
    assert_unharmed(&rig).await;

    // A request and a batch of one are the same bytes.
    let several = [&whole[..], &framed(&[]), &whole.repeat(9)].concat();
    assert_eq!(send_raw(&rig, "CommitStream", &several).await.code(), Code::Ok);
    assert_eq!(rig.store.head().seq, 11);
}

#[tokio::test]
async fn a_connection_that_is_not_grpc_is_closed() {
    let rig = Rig::start().await;
    let bad_frame = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &[0xff; 64]].concat();
    for bytes in [b"GET / HTTP/1.1\r\nHost: here\r\n\r\n".to_vec(), bad_frame] {
        let mut socket = TcpStream::connect(rig.node().addr()).await.unwrap();
        socket.write_all(&bytes).await.unwrap();
        // This returns, with or without a reset, only once the node has closed the connection.
        socket.read_to_end(&mut Vec::new()).await.ok();
    }
    assert_unharmed(&rig).await;
}

#[tokio::test]
async fn a_header_that_does_not_match_stops_the_request() {
    let rig = Rig::start().await;
    let none = pb::Header::default;
    let store_id = format!("{:032x}", rig.store.info().id);
    for (header, words) in [
        (pb::Header { version: 2, ..none() }, "protocol version 2"),
        (pb::Header { partition: Some(3), ..none() }, "serves partition 0, not 3"),
        (pb::Header { store_id: "other".into(), ..none() }, "restored or replaced"),
        (pb::Header { store_id, epoch: rig.store.info().epoch + 1, ..none() }, "restored"),
        (pb::Header { seen_seq: 9, ..none() }, "rolled back"),
    ] {
        let header = Some(header);
        let commit = pb::CommitRequest {
            header: header.clone(),
            ..request(Commit::new().put(0, "k", "v").id("maybe-a-retry", 1))
        };
        let failed = rig.rpc().commit(commit).await.unwrap_err();
        assert_eq!(failed.metadata().get(shardroot_wire::trailers::ERROR).unwrap(), "unknown");
        assert_eq!(failed.code(), Code::FailedPrecondition);
        assert_says(failed, words);
        let failed = rig.rpc().read(pb::ReadRequest { header, reads: vec![] }).await.unwrap_err();
        assert_eq!(failed.code(), Code::FailedPrecondition);
    }
    assert_unharmed(&rig).await;
}

#[tokio::test]
async fn wrong_addresses_and_partitions_fail_at_once() {
    for addr in ["", "localhost", "127.0.0.1:99999", "http://127.0.0.1:1"] {
        assert_says(Client::new([addr], Default::default()).err(), "HOST:PORT");
    }
    let mut rig = Rig::start().await;
    assert_says(rig.client().partition(4).get(0, "k").await, "there is no partition 4");
    assert_says(rig.client().partition(4).commit(Commit::new()).await, "Invalid(\"there is no");

    let taken = Config { listen: rig.node().addr().to_string(), ..loopback() };
    assert_says(Listener::bind(taken).await.err(), "Address already in use");
    let open = Config { listen: "0.0.0.0:0".into(), ..loopback() };
    assert_says(Listener::bind(open).await.err(), "without TLS");

    rig.stop().await;
    let refused = Client::connect([&rig.proxy.addr], Default::default()).await;
    assert_says(refused.err(), "no node answered");
}

#[tokio::test]
async fn a_compressed_stream_is_told_to_come_plain() {
    let rig = Rig::start().await;
    for call in ["Commit", "CommitStream", "ReadStream", "Watch"] {
        let request = hyper::Request::post(format!("/shardroot.v1.Store/{call}"))
            .header("content-type", "application/grpc")
            .header("grpc-encoding", "gzip")
            .body(tonic::body::Body::empty());
        let response = rig.channel().oneshot(request.unwrap()).await.unwrap();
        assert_eq!(
            Status::from_header_map(response.headers()).unwrap().code(),
            Code::Unimplemented
        );
        assert_eq!(response.headers()["grpc-accept-encoding"], "identity");
    }
    assert_unharmed(&rig).await;
}
