//! Both ends of a connection, over a pipe and on a paused clock.

use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use futures_util::FutureExt;
use futures_util::future::{join, join_all};
use prost::bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tokio_util::io::{InspectReader, InspectWriter};
use tonic::codegen::http::HeaderMap;

use super::frames::{HEADER, Header};
use super::*;
use crate::{PING_AFTER, PING_TIMEOUT};

const GREETING: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
const SMALL: Windows = Windows { call: 1000, all: 2000 };
const LONG: Duration = Duration::from_secs(100);

struct Pair {
    client: Connection,
    node: Connection,
    http2: (Http2, Http2),
    opened: mpsc::UnboundedReceiver<Opened>,
    /// The node's reads and writes that moved bytes.
    packets: Arc<AtomicUsize>,
}

fn frame(kind: u8, call: u32, payload: &[u8]) -> Vec<u8> {
    [&Header::new(kind, call, payload.len()).bytes(), payload].concat()
}

/// A client that has greeted, and the other end of its pipe.
async fn greeted(capacity: usize) -> (Connection, Http2, DuplexStream) {
    let (near, mut far) = duplex(capacity);
    let (client, mut http2) = Connection::to_node(near, PING_TIMEOUT);
    tokio::spawn(client.drive(drop));
    for byte in GREETING {
        http2.write_all(&[*byte]).await.unwrap();
    }
    let mut greeting = vec![0; GREETING.len() + SETTING.len()];
    far.read_exact(&mut greeting).await.unwrap();
    assert_eq!(greeting[24..], frame(4, 0, &SETTING));
    (client, http2, far)
}

impl Pair {
    async fn new(capacity: usize, windows: Windows) -> Self {
        let ((client, clients, far), packets) = (greeted(capacity).await, Arc::default());
        let count = |packets: &Arc<AtomicUsize>| {
            let packets = packets.clone();
            move |bytes: &[u8]| _ = packets.fetch_add(usize::from(!bytes.is_empty()), SeqCst)
        };
        let far = InspectWriter::new(InspectReader::new(far, count(&packets)), count(&packets));
        let ((node, nodes), (found, opened)) =
            (Connection::to_client(far, windows), mpsc::unbounded_channel());
        tokio::spawn(node.drive(move |call| drop(found.send(call))));
        sleep(PING_AFTER).await;
        assert!(client.is_settled());
        Self { client, node, http2: (clients, nodes), opened, packets }
    }

    /// The client's halves, and the node's.
    async fn call(&mut self) -> [(Incoming, Outgoing); 2] {
        let (incoming, mut outgoing) = self.client.open(b"/path\nname:a:b\n").unwrap();
        outgoing.announce();
        let mut opened = self.opened.recv().await.unwrap();
        assert_eq!((&opened.path[..], opened.headers["name"].as_bytes()), ("/path", &b"a:b"[..]));
        opened.outgoing.acknowledge();
        poll_fn(|context| outgoing.poll_known(context)).await;
        [(incoming, outgoing), (opened.incoming, opened.outgoing)]
    }
}

async fn ready(outgoing: &mut Outgoing) -> io::Result<&mut Outgoing> {
    poll_fn(|context| outgoing.poll_ready(context)).await.map(|()| outgoing)
}

async fn next(incoming: &mut Incoming) -> io::Result<Option<Bytes>> {
    Ok(match poll_fn(|context| incoming.poll_next(context)).await? {
        Received::Data(data) => Some(data),
        Received::End(_) => None,
    })
}

fn messages(seed: u64) -> impl Iterator<Item = Vec<u8>> {
    let mut random = fastrand::Rng::with_seed(seed);
    (0..20).map(move |_| {
        let most = [10, 300, 9000][random.usize(..3)];
        (0..random.usize(1..most)).map(|_| random.u8(..)).collect()
    })
}

async fn pass(seed: u64, from: &mut Outgoing, to: &mut Incoming) {
    let send = async {
        for message in messages(seed) {
            ready(from).await.unwrap().send(message.into(), None);
        }
        ready(from).await.unwrap().end(&HeaderMap::new());
    };
    let receive = async {
        let mut all = Vec::new();
        while let Some(data) = next(to).await.unwrap() {
            all.extend(data);
        }
        all
    };
    assert!(join(send, receive).await.1 == messages(seed).flatten().collect::<Vec<_>>());
}

/// It flushes within frames too, as a node does.
async fn pass_http2(seed: u64, mut from: impl AsyncWrite + Unpin, mut to: impl AsyncRead + Unpin) {
    let frames: Vec<_> = messages(seed).map(|it| frame(0, 1, &it)).collect();
    let send = async {
        for piece in frames.iter().flat_map(|it| it.chunks(seed as usize % 500 + 5)) {
            from.write_all(piece).await.unwrap();
            from.flush().await.unwrap();
        }
    };
    let mut all = vec![0; frames.concat().len()];
    join(send, to.read_exact(&mut all)).await.1.unwrap();
    assert!(all == frames.concat());
}

#[tokio::test(start_paused = true)]
async fn calls_and_http2_share_a_socket_however_it_cuts_their_bytes() {
    for seed in 0..40 {
        let windows = [SMALL, CLIENTS_WINDOWS][seed as usize % 2];
        let mut pair = Pair::new([3, 10, 100, 5000, 1 << 20][seed as usize % 5], windows).await;
        let calls = [pair.call().await, pair.call().await, pair.call().await];
        let direct = calls.into_iter().zip(0..).map(|([mut client, mut node], index)| {
            tokio::spawn(async move {
                let up = pass(10 * seed + index, &mut client.1, &mut node.0);
                join(up, pass(10 * seed + index + 5, &mut node.1, &mut client.0)).await;
            })
        });
        let direct = join_all(direct);
        let (mut client, mut node) =
            (tokio::io::split(pair.http2.0), tokio::io::split(pair.http2.1));
        let up = pass_http2(seed * 37, &mut client.1, &mut node.0);
        let http2 = join(up, pass_http2(seed * 91, &mut node.1, &mut client.0));
        let all = tokio::time::timeout(LONG, join(direct, http2)).await;
        all.expect("nothing is stuck").0.into_iter().for_each(Result::unwrap);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_request_is_one_packet_each_way_after_any_pause() {
    let mut pair = Pair::new(1 << 20, SMALL).await;
    let [mut client, mut node] = pair.call().await;
    pair.packets.store(0, SeqCst);
    for pause in (0..300).map(|it| Duration::from_millis(it * it)) {
        sleep(pause).await;
        ready(&mut client.1).await.unwrap().ask(vec![1; 100].into(), 1);
        next(&mut node.0).await.unwrap();
        sleep(PING_AFTER / 2).await;
        ready(&mut node.1).await.unwrap().send(vec![2; 20_000].into(), None);
        next(&mut client.0).await.unwrap();
        client.1.note_answers(1);
    }
    sleep(LONG).await;
    // The pipe is shown a large frame's header and its data apart.
    assert_eq!(pair.packets.load(SeqCst), 3 * 300);
    assert!(pair.node.is_at_rest());
}

#[tokio::test(start_paused = true)]
async fn a_node_that_holds_a_call_back_is_kept_and_its_other_calls_go_on() {
    let mut pair = Pair::new(1 << 20, SMALL).await;
    let ([mut held, mut unread], [mut client, mut node]) = (pair.call().await, pair.call().await);
    ready(&mut held.1).await.unwrap().ask(vec![1; 5000].into(), 1);
    sleep(LONG).await;
    assert!(ready(&mut held.1).now_or_never().is_none());
    pass(1, &mut client.1, &mut node.0).await;
    let unread = std::iter::from_fn(|| next(&mut unread.0).now_or_never()).take(2);
    assert_eq!(unread.map(|it| it.unwrap().unwrap().len()).sum::<usize>(), SMALL.call as usize);
}

#[tokio::test(start_paused = true)]
async fn a_busy_calls_answers_get_twice_the_window() {
    let (mut pair, window) = (Pair::new(1 << 20, SMALL).await, CLIENTS_WINDOWS.call as usize);
    let [mut client, mut node] = pair.call().await;
    ready(&mut node.1).await.unwrap().send(vec![1; 8 * window].into(), None);
    let mut taken = 0;
    while taken < window {
        taken += next(&mut client.0).await.unwrap().unwrap().len();
    }
    sleep(LONG).await;
    let ahead = std::iter::from_fn(|| next(&mut client.0).now_or_never());
    let ahead: usize = ahead.map(|it| it.unwrap().unwrap().len()).sum();
    assert!(window < ahead && ahead <= 2 * window, "{ahead}");
}

#[tokio::test(start_paused = true)]
async fn calls_that_are_given_up_give_their_window_back() {
    let mut pair = Pair::new(1 << 20, SMALL).await;
    for turn in 0..100 {
        let [mut client, mut node] = pair.call().await;
        ready(&mut client.1).await.unwrap().ask(vec![1; 5000].into(), 1);
        if turn % 2 == 0 {
            drop(node);
            assert!(next(&mut client.0).await.is_err());
        } else {
            drop(client);
            sleep(PING_AFTER).await;
            assert!(ready(&mut node.1).await.is_err() && next(&mut node.0).await.is_err());
        }
    }
    let [mut client, mut node] = pair.call().await;
    pass(1, &mut client.1, &mut node.0).await;
}

#[tokio::test(start_paused = true)]
async fn a_silent_node_is_given_up_four_seconds_after_a_request_and_not_before_one() {
    let (client, _http2, mut node) = greeted(1000).await;
    node.write_all(&frame(frames::HELLO, 0, &[0, 0, 1, 0, 0, 0, 1, 0])).await.unwrap();
    sleep(LONG).await;
    let (mut incoming, mut outgoing) = client.open(b"/\n").unwrap();
    sleep(LONG).await;
    let asked = Instant::now();
    outgoing.ask(vec![1].into(), 1);
    assert_eq!(next(&mut incoming).await.unwrap_err().kind(), ErrorKind::TimedOut);
    assert_eq!(asked.elapsed(), PING_AFTER + PING_TIMEOUT);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_not_agreed_gets_only_http2_and_is_pinged_in_that() {
    let (client, mut http2, mut node) = greeted(1000).await;
    let late = [frame(4, 0, &[]), frame(frames::HELLO, 0, &[1; 8])].concat();
    node.write_all(&late).await.unwrap();
    http2.read_exact(&mut vec![0; late.len()]).await.unwrap();
    assert!(client.is_settled() && client.open(b"/\n").is_none());

    // A call that is given up at once must still find a dead connection.
    let call = [frame(1, 1, b"head"), frame(3, 1, &[0; 4])].concat();
    http2.write_all(&call).await.unwrap();
    http2.flush().await.unwrap();
    let mut sent = Vec::new();
    node.read_to_end(&mut sent).await.unwrap();
    assert_eq!(sent, [call, frame(http2::PING, 0, &[0; 8])].concat());
}

#[tokio::test(start_paused = true)]
async fn a_grpc_call_is_not_pinged_while_it_rests() {
    let (client, mut http2, mut node) = greeted(1000).await;
    let call = frame(1, 1, b"head");
    http2.write_all(&call).await.unwrap();
    http2.flush().await.unwrap();
    node.write_all(&frame(0, 1, b"answer")).await.unwrap();
    let rest = client.rest();
    sleep(LONG).await;
    let asked = Instant::now();
    drop(rest);
    let mut sent = Vec::new();
    node.read_to_end(&mut sent).await.unwrap();
    assert_eq!(sent, [call, frame(http2::PING, 0, &[0; 8])].concat());
    assert_eq!(asked.elapsed(), PING_AFTER + PING_TIMEOUT);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_reads_no_pongs_is_read_again_once_it_does() {
    let (client, far) = duplex(100_000);
    let ((node, mut http2), (mut from_node, mut to_node)) =
        (Connection::to_client(far, SMALL), tokio::io::split(client));
    tokio::spawn(node.drive(drop));
    // HTTP/2 has the turn meanwhile, so the socket does not wake the driver.
    let (held, pings) = (frame(0, 1, b"held"), frame(frames::PING, 0, &[]).repeat(20_000));
    http2.write_all(&held).await.unwrap();
    let mut all = vec![0; HEADER + 8 + held.len() + pings.len()];
    let pinging = tokio::spawn(async move { to_node.write_all(&pings).await });
    sleep(LONG).await;
    assert!(!pinging.is_finished());
    let reading = tokio::spawn(async move { from_node.read_exact(&mut all).await });
    http2.flush().await.unwrap();
    tokio::time::timeout(LONG, reading).await.unwrap().unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_status_of_any_length_keeps_its_code_and_its_connection() {
    let mut pair = Pair::new(1 << 20, SMALL).await;
    for length in [10, 5000, 6000, 6 << 20] {
        let ([mut client, mut node], mut trailers) = (pair.call().await, HeaderMap::new());
        let mut status = tonic::Status::aborted(format!("start{}end", "\u{1}".repeat(length)));
        status.metadata_mut().insert("verdict", 7.into());
        status.add_header(&mut trailers).unwrap();
        node.1.end(&trailers);
        let Ok(Received::End(end)) = poll_fn(|context| client.0.poll_next(context)).await else {
            panic!("it has no end")
        };
        let got = tonic::Status::from_header_map(&parse_headers(&end).unwrap()).unwrap();
        assert!(got.message().starts_with("start") && got.message().ends_with("end"));
        assert!(got.code() == status.code() && got.metadata().contains_key("verdict"));
    }
}

struct Seen(Arc<AtomicBool>);

impl Witness for Seen {
    fn attend(&self, write: &mut dyn FnMut() -> bool) {
        self.0.store(write(), SeqCst);
    }
}

#[tokio::test(start_paused = true)]
async fn a_witness_is_told_when_the_last_byte_has_reached_the_socket() {
    for length in [500, 5000, 600_000] {
        let ((mut client, far), (found, mut opened)) = (duplex(100), mpsc::unbounded_channel());
        // As TLS does, it takes bytes that the socket has no room for.
        let (node, _http2) = Connection::to_client(tokio::io::BufWriter::new(far), SMALL);
        tokio::spawn(node.drive(move |call| drop(found.send(call))));
        client.write_all(&frame(frames::OPEN, 1, b"/\n")).await.unwrap();
        let (mut call, seen) = (opened.recv().await.unwrap(), Arc::<AtomicBool>::default());
        call.outgoing.send(vec![1; length].into(), Some(Box::new(Seen(seen.clone()))));
        let all = HEADER + 8 + length + HEADER * length.div_ceil(crate::FRAME_BYTES as usize);
        client.read_exact(&mut vec![0; all - 101]).await.unwrap();
        sleep(LONG).await;
        assert!(!seen.load(SeqCst) && !node.is_at_rest());
        client.read_u8().await.unwrap();
        sleep(LONG).await;
        assert!(seen.load(SeqCst) && node.is_at_rest());
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_outlasts_http2_and_then_the_connection_closes() {
    let mut pair = Pair::new(100, SMALL).await;
    let [mut client, mut node] = pair.call().await;
    drop(pair.http2);
    assert!(pair.client.open(b"/\n").is_none());
    pass(1, &mut node.1, &mut client.0).await;
    drop((client, node));
    assert!(pair.opened.recv().await.is_none(), "the node's driver has ended");
}

#[tokio::test(start_paused = true)]
async fn no_frames_make_a_node_panic_or_hold_more_than_its_window() {
    for seed in 0..3000 {
        let (mut random, (mut client, far)) = (fastrand::Rng::with_seed(seed), duplex(1 << 20));
        let ((node, _http2), (found, _opened)) =
            (Connection::to_client(far, SMALL), mpsc::unbounded_channel());
        tokio::spawn(node.drive(move |mut call| {
            call.outgoing.send(vec![1; 100].into(), None);
            found.send(call).ok();
        }));
        let mut bytes = Vec::new();
        for call in 1..80 {
            let (some, length) = (random.u32(..call + 1), random.usize(..400));
            bytes.extend(match random.u8(..100) {
                0..20 => frame(frames::OPEN, call, b"/\na:b\n"),
                20..50 => frame(frames::DATA, some, &vec![0; length]),
                50..65 => frame(frames::CREDIT, some, &random.u32(..).to_be_bytes()),
                65..90 => frame([frames::END, frames::RESET, frames::PING][length % 3], some, &[]),
                _ => frame(random.u8(..), some, &vec![random.u8(..); length % 12]),
            });
        }
        for _ in 0..random.u8(..3) {
            let at = random.usize(..bytes.len());
            bytes[at] = random.u8(..);
        }
        for piece in bytes.chunks(random.usize(100..4000)) {
            client.write_all(piece).await.ok();
            tokio::task::yield_now().await;
        }
        sleep(PING_AFTER).await;
        let mut state = node.0.lock();
        let unread = state.calls.iter_mut().flat_map(|it| std::iter::from_fn(|| it.unread.pop()));
        assert!(unread.map(|it| it.len()).sum::<usize>() <= SMALL.all as usize, "seed {seed}");
    }
}
