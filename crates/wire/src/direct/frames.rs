//! The frames' bytes. Each has HTTP/2's header, and a kind from the range that it leaves to extensions.

use tonic::Status;
use tonic::codegen::http::{HeaderMap, HeaderName, HeaderValue};

use crate::status::clipped;

/// The entry of its first settings by which a client asks for direct calls: an identifier, and a version.
pub const SETTING: [u8; 6] = [0xf5, 0x52, 0, 0, 0, 1];

pub const HEADER: usize = 9;
/// The most in a frame other than data. No window counts those.
pub const HEAD_BYTES: usize = 16 << 10;

/// A node's first frame, with its two windows.
pub const HELLO: u8 = 0xf0;
/// Begins a call, with its path and headers.
pub const OPEN: u8 = 0xf1;
/// The node knows the call.
pub const KNOWN: u8 = 0xf2;
/// Some of a call's messages, each behind gRPC's prefix.
pub const DATA: u8 = 0xf3;
/// The last of one side's frames for a call. A node's has the trailers.
pub const END: u8 = 0xf4;
/// Gives a call up.
pub const RESET: u8 = 0xf5;
/// Allows so many more bytes of data, to one call or, as call 0, to all.
pub const CREDIT: u8 = 0xf6;
pub const PING: u8 = 0xf7;
pub const PONG: u8 = 0xf8;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Header {
    pub length: usize,
    pub kind: u8,
    pub flags: u8,
    pub call: u32,
}

impl Header {
    pub fn new(kind: u8, call: u32, length: usize) -> Self {
        Self { length, kind, flags: 0, call }
    }

    pub fn parse([a, b, c, kind, flags, call @ ..]: [u8; HEADER]) -> Self {
        let length = u32::from_be_bytes([0, a, b, c]) as usize;
        Self { length, kind, flags, call: u32::from_be_bytes(call) }
    }

    pub fn bytes(self) -> [u8; HEADER] {
        let ([0, a, b, c], [d, e, f, g]) =
            ((self.length as u32).to_be_bytes(), self.call.to_be_bytes())
        else {
            panic!("a frame of {} bytes", self.length)
        };
        [a, b, c, self.kind, self.flags, d, e, f, g]
    }

    pub fn is_direct(self) -> bool {
        (HELLO..=PONG).contains(&self.kind)
    }
}

/// Where the bytes so far end among the frames.
#[derive(Default)]
pub struct Cursor {
    header: [u8; HEADER],
    /// How much of `header` has come. It is 0 between frames.
    filled: usize,
    /// What is left of the payload.
    remaining: usize,
}

/// As much of one frame's payload as has come.
pub struct Piece<'a> {
    pub header: Header,
    pub payload: &'a [u8],
    pub is_first: bool,
    pub is_last: bool,
}

impl Cursor {
    pub fn is_between_frames(&self) -> bool {
        self.filled == 0
    }

    /// Takes the next piece from `bytes`. With `None` it has taken them all.
    pub fn next<'a>(&mut self, bytes: &mut &'a [u8]) -> Option<Piece<'a>> {
        let is_first = self.filled < HEADER;
        let mut take = |most: usize| bytes.split_off(..most.min(bytes.len())).unwrap_or_default();
        if is_first {
            let part = take(HEADER - self.filled);
            self.header[self.filled..][..part.len()].copy_from_slice(part);
            self.filled += part.len();
            if self.filled < HEADER {
                return None;
            }
        }
        let header = Header::parse(self.header);
        if is_first {
            self.remaining = header.length;
        }
        let payload = take(self.remaining);
        self.remaining -= payload.len();
        let is_last = self.remaining == 0;
        if is_last {
            self.filled = 0;
        }
        (is_first || !payload.is_empty()).then_some(Piece { header, payload, is_first, is_last })
    }
}

/// The payload of [`OPEN`]: a line with the path, and then the headers.
pub fn encode_head(path: &str, headers: &HeaderMap) -> Vec<u8> {
    [path.as_bytes(), b"\n", &encode_headers(headers)].concat()
}

pub fn parse_head(payload: &[u8]) -> Option<(String, HeaderMap)> {
    let (path, headers) = split_at(b'\n', payload)?;
    Some((str::from_utf8(path).ok()?.into(), parse_headers(headers)?))
}

/// A line for each, with a colon behind the name. No name has a colon, and no value ends a line.
fn encode_headers(headers: &HeaderMap) -> Vec<u8> {
    let lines = headers
        .iter()
        .map(|(name, value)| [name.as_str().as_bytes(), b":", value.as_bytes(), b"\n"]);
    lines.flatten().flatten().copied().collect()
}

/// The payload of [`END`], unless no frame can have it. A status may quote its request, so one that
/// is too long loses the middle of its message.
pub fn encode_trailers(trailers: &HeaderMap) -> Option<Vec<u8>> {
    let fitting = |headers| Some(encode_headers(headers)).filter(|it| it.len() <= HEAD_BYTES);
    let mut shorter = HeaderMap::new();
    if let Some(whole) = fitting(trailers) {
        return Some(whole);
    }
    let status = Status::from_header_map(trailers)?;
    let (message, metadata) = (clipped(status.message().into()), status.metadata().clone());
    Status::with_metadata(status.code(), message, metadata).add_header(&mut shorter).ok()?;
    fitting(&shorter)
}

pub fn parse_headers(mut lines: &[u8]) -> Option<HeaderMap> {
    let mut headers = HeaderMap::new();
    while !lines.is_empty() {
        let line;
        (line, lines) = split_at(b'\n', lines)?;
        let (name, value) = split_at(b':', line)?;
        let (name, value) = (HeaderName::from_bytes(name), HeaderValue::from_bytes(value));
        headers.try_append(name.ok()?, value.ok()?).ok()?;
    }
    Some(headers)
}

fn split_at(mark: u8, bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let at = bytes.iter().position(|&byte| byte == mark)?;
    Some((&bytes[..at], &bytes[at + 1..]))
}
