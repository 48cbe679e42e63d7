//! Which of a connection's bytes show that its node lives.
//!
//! All do, unless a proxy that speaks HTTP/2 is at its other end. That answers pings, gives credit and
//! makes error pages by itself, so only the messages that it passes on count.

use crate::direct::{Cursor, HELLO, Piece};
use crate::target::{FRAME_BYTES, HEADER_LIST_BYTES, PEER_FRAME_BYTES, STREAM_WINDOW};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const PADDED: u8 = 8;
/// A node's settings: the most calls, the window, the largest frame and the largest head.
const NODES_SETTINGS: [u16; 4] = [3, 4, 5, 6];
/// A setting is a two-byte identifier and a four-byte value.
const SETTING: usize = 6;

/// Who is at the other end.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum End {
    /// Its first frame has not come.
    #[default]
    Unknown,
    Node,
    Proxy,
}

/// Follows the frames that one connection receives. A node's are left alone after the first.
#[derive(Default)]
pub struct Signs {
    pub end: End,
    cursor: Cursor,
    /// The start of the first frame's payload.
    first: Vec<u8>,
    /// The call whose head was the last frame, and the last whose body was not gRPC's.
    headed: Option<u32>,
    page: Option<u32>,
}

impl Signs {
    /// Takes the next `bytes`, and says how many are of messages that a proxy has passed on.
    pub fn take(&mut self, mut bytes: &[u8]) -> usize {
        let mut passed = 0;
        while self.end != End::Node
            && let Some(piece) = self.cursor.next(&mut bytes)
        {
            match self.end {
                End::Unknown => self.take_first(&piece),
                _ => passed += self.take_proxys(&piece),
            }
        }
        passed
    }

    fn take_first(&mut self, piece: &Piece<'_>) {
        let room = (NODES_SETTINGS.len() + 1) * SETTING - self.first.len();
        self.first.extend(piece.payload.iter().take(room));
        if piece.is_last {
            let is_node = piece.header.kind == HELLO || are_a_nodes(&self.first);
            self.end = if is_node { End::Node } else { End::Proxy };
        }
    }

    fn take_proxys(&mut self, &Piece { header, payload, .. }: &Piece<'_>) -> usize {
        if header.kind != DATA {
            self.headed = (header.kind == HEADERS).then_some(header.call);
            return 0;
        }
        // A proxy writes its own page along with the head. A node's message begins with a zero.
        if let Some(&first) = payload.first()
            && self.headed.take() == Some(header.call)
            && header.flags & PADDED == 0
            && first != 0
        {
            self.page = Some(header.call);
        }
        if self.page == Some(header.call) { 0 } else { payload.len() }
    }
}

/// Settings pass no proxy, and every release makes its own by this rule. To take a node for a proxy
/// would cost only questions.
fn are_a_nodes(settings: &[u8]) -> bool {
    let (settings, _) = settings.as_chunks::<SETTING>();
    let Ok(settings) = <[_; 4]>::try_from(settings) else { return false };
    let [_, window, frame, head] = settings.map(|[_, _, value @ ..]| u32::from_be_bytes(value));
    settings.map(|[a, b, ..]| u16::from_be_bytes([a, b])) == NODES_SETTINGS
        && head == HEADER_LIST_BYTES
        && (frame == FRAME_BYTES.min(window / 2)
            || (window, frame) == (STREAM_WINDOW, PEER_FRAME_BYTES))
}

#[test]
fn only_the_messages_that_a_proxy_passes_on_count() {
    let frame = |kind, call, payload: &[u8]| {
        [&[0, 0, payload.len() as u8, kind, 0, 0, 0, 0, call], payload].concat()
    };
    let frames = [
        frame(4, 0, &[0, 3, 0, 0, 0, 100]),
        frame(6, 0, b"pingpong"),
        frame(8, 1, &[0, 0, 0, 5]),
        frame(HEADERS, 1, &[0x88]),
        frame(DATA, 1, &[0, 0, 0, 0, 2, 8]),
        frame(HEADERS, 3, b"503"),
        frame(DATA, 3, b"<html>"),
        frame(DATA, 1, &[1]),
        frame(DATA, 3, b"</html>"),
    ];
    for size in [1, 7, 1000] {
        let mut signs = Signs::default();
        let passed: usize = frames.concat().chunks(size).map(|it| signs.take(it)).sum();
        assert_eq!((signs.end, passed), (End::Proxy, 7));
    }
}
