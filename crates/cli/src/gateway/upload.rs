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
use super::room::{Held, Room};

/// Room for the largest commit in base64, and its punctuation.
const MOST_BYTES: usize = 2 * limits::COMMIT_BYTES;
/// A commit's operations, its conditions, and a few lists around them.
const MOST_PARTS: usize = 2 * limits::COMMIT_OPS + 16;
/// What a part takes while it is parsed, beside its strings. `{}` takes as much as any.
const PART_BYTES: usize = 1 << 10;
/// Each of these that has come earns a body another second.
const SLOWEST_BYTES: u32 = 256 << 10;

/// The whole of `body`, and the room to parse and send it. Room is taken only as bytes come, so a
/// length that is merely promised holds none.
pub async fn receive(mut body: Incoming, room: &Arc<Room>) -> Result<(Vec<u8>, Held), Trouble> {
    let (mut buffer, began) = (room.buffer(), Instant::now());
    loop {
        let length = buffer.as_ref().len();
        if body.size_hint().lower().saturating_add(length as u64) > MOST_BYTES as u64 {
            return Err(too_large(format!("the limit is {MOST_BYTES} bytes of JSON")));
        }
        if body.is_end_stream() {
            break;
        }
        let deadline = began + PATIENCE + Duration::from_secs(length as u64) / SLOWEST_BYTES;
        let frame = match body.frame().now_or_never() {
            Some(frame) => frame,
            None => timeout_at(deadline, body.frame()).await.map_err(|_| {
                let why = format!("the body came too slowly, and stopped at {length} bytes");
                Trouble::refused(why).with_status(StatusCode::REQUEST_TIMEOUT)
            })?,
        };
        let Some(frame) = frame else { break };
        let frame = frame.map_err(|error| Trouble::invalid(format!("bad body: {error}")))?;
        buffer.extend(frame.data_ref().map_or(&[], |it| it))?;
    }
    let (text, mut held) = buffer.into_parts();
    let parts = count_parts(&text);
    if parts > MOST_PARTS {
        let most = limits::COMMIT_OPS;
        return Err(too_large(format!("the limit is {most} operations, and as many conditions")));
    }
    // Its strings are copied once by the parser, and once more for the wire.
    held.grow(2 * text.len() + PART_BYTES * parts)?;
    Ok((text, held))
}

fn too_large(why: String) -> Trouble {
    Trouble::invalid(format!("request too large: {why}")).with_status(StatusCode::PAYLOAD_TOO_LARGE)
}

/// The objects and lists in a JSON `text`.
fn count_parts(text: &[u8]) -> usize {
    let (mut count, mut is_quoted, mut bytes) = (0, false, text.iter());
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_quoted = !is_quoted,
            b'\\' => drop(bytes.next()),
            b'{' | b'[' if !is_quoted => count += 1,
            _ => {}
        }
    }
    count
}

#[test]
fn brackets_in_strings_are_no_parts() {
    assert_eq!(count_parts(br#"{"a":"{[\"{\\","b":[{},[]]}"#), 4);
}
