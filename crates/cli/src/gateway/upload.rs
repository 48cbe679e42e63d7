//! A request's body, within limits of size, time and memory.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use http_body_util::BodyExt;
use hyper::StatusCode;
use hyper::body::{Body, Incoming};
use shardroot_store::limits;
use tokio::time::{Instant, timeout_at};

use super::connection::PATIENCE;
use super::reply::Trouble;
use super::room::{Buffer, Held, Room};

/// Room for the largest commit in base64, and its punctuation.
const MOST_BYTES: usize = 2 * limits::COMMIT_BYTES;
/// A commit's operations, its conditions, and a few lists around them.
const MOST_PARTS: usize = 2 * limits::COMMIT_OPS + 16;
/// What a part takes while it is parsed, beside its strings. `{}` takes as much as any.
const PART_BYTES: usize = 1 << 10;
/// Each of these that has come earns a body another second.
const SLOWEST_BYTES: u32 = 256 << 10;
/// How long a body that is refused is read on, to see whether it may be a retry.
const GLANCE: Duration = Duration::from_secs(1);

/// What the bytes of a request show before it is parsed.
#[derive(Default)]
struct Outline {
    length: usize,
    /// Its objects and lists.
    parts: usize,
    depth: usize,
    is_quoted: bool,
    is_escaped: bool,
    /// How the last string begins.
    word: Vec<u8>,
    /// One of its own fields is `id`, or is spelled with an escape.
    may_have_id: bool,
}

/// The whole of `body`, and the room to parse and send it. Room is taken only as bytes come, so a
/// length that is merely promised holds none.
///
/// It fails as `refused` only if it has seen all of a request with no `id`. Any other may be the
/// retry of a commit that is saved.
pub async fn receive(
    mut body: Incoming,
    room: Result<&Arc<Room>, Trouble>,
) -> Result<(Vec<u8>, Held), Trouble> {
    let (mut buffer, mut outline) = (room.map(Room::buffer), Outline::default());
    let (began, mut refused_at) = (Instant::now(), None);
    loop {
        let length = outline.length as u64;
        if body.size_hint().lower().saturating_add(length) > MOST_BYTES as u64 {
            return Err(too_large(format!("the limit is {MOST_BYTES} bytes of JSON")));
        }
        if body.is_end_stream() {
            break;
        }
        let deadline = match buffer {
            Ok(_) => began + PATIENCE + Duration::from_secs(length) / SLOWEST_BYTES,
            Err(_) => *refused_at.get_or_insert_with(Instant::now) + GLANCE,
        };
        let frame = match body.frame().now_or_never() {
            Some(frame) => Ok(frame),
            None => Box::pin(timeout_at(deadline, body.frame())).await,
        };
        let frame = match frame {
            Ok(Some(frame)) => {
                frame.map_err(|it| Trouble::too_slow(format!("the body broke off: {it}")))?
            }
            Ok(None) => break,
            Err(_) => {
                let slow = || Trouble::too_slow(format!("the body stopped at {length} bytes"));
                return Err(buffer.err().map_or_else(slow, Trouble::of_a_possible_retry));
            }
        };
        let bytes = frame.into_data().unwrap_or_default();
        outline.read(&bytes);
        buffer = buffer.and_then(|mut it| Ok(it.extend(&bytes).map(|()| it)?));
    }
    if outline.parts > MOST_PARTS {
        let most = limits::COMMIT_OPS;
        return Err(too_large(format!("the limit is {most} operations, and as many conditions")));
    }
    let kept = buffer.map(Buffer::into_parts).and_then(|(text, mut held)| {
        // Its strings are copied once by the parser, and once more for the wire.
        held.grow(2 * text.len() + PART_BYTES * outline.parts)?;
        Ok((text, held))
    });
    kept.map_err(|it| if outline.may_have_id { it.of_a_possible_retry() } else { it })
}

fn too_large(why: String) -> Trouble {
    Trouble::invalid(format!("request too large: {why}")).with_status(StatusCode::PAYLOAD_TOO_LARGE)
}

impl Outline {
    fn read(&mut self, bytes: &[u8]) {
        self.length += bytes.len();
        let mut rest = bytes;
        while let [byte, after @ ..] = rest {
            let (byte, is_noted) = (*byte, self.depth == 1 && self.word.len() < 3);
            rest = after;
            if self.is_quoted {
                self.is_quoted = self.is_escaped || byte != b'"';
                self.is_escaped = !self.is_escaped && byte == b'\\';
                if is_noted {
                    self.word.push(byte);
                } else if self.is_quoted && !self.is_escaped {
                    rest = &rest[memchr::memchr2(b'"', b'\\', rest).unwrap_or(rest.len())..];
                }
                continue;
            }
            match byte {
                b'"' => {
                    self.is_quoted = true;
                    self.word.clear();
                }
                b'{' | b'[' => (self.parts, self.depth) = (self.parts + 1, self.depth + 1),
                b'}' | b']' => self.depth = self.depth.saturating_sub(1),
                b':' => self.may_have_id |= self.word == b"id\"" || self.word.contains(&b'\\'),
                _ => {}
            }
        }
    }
}

#[test]
fn an_outline_is_the_same_in_any_pieces_and_misses_no_id() {
    for (text, parts, has_id) in [
        (r#"{"a":"{[\"{\\","b":[{"id":1},[]],"idx":"id"}"#, 4, false),
        (r#"{"ops":[], "id" :{}}"#, 3, true),
        (r#"{"i\u0064":{}}"#, 2, true),
    ] {
        for size in 1..=text.len() {
            let mut outline = Outline::default();
            text.as_bytes().chunks(size).for_each(|piece| outline.read(piece));
            assert_eq!((outline.parts, outline.may_have_id), (parts, has_id), "{text}");
        }
    }
}
