//! Gives h2 only so many small frames between two runs of the [pumps](super::inflow), since one read
//! of the socket can have thousands.
//!
//! It also hides one kind from h2. That ignores a call which begins after its last ping is answered, but
//! takes a change of that call's window for an error of the whole connection.

use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use hyper::body::{Buf, Bytes};
use shardroot_wire::direct::SMALL_FRAME;
use tokio::io::{AsyncRead, ReadBuf};

use super::greeting::{FRAME_HEADER, PREFACE};

/// h2 holds twice as many at most, since it may parse one turn's frames only in the next.
const SMALL_FRAMES_PER_TURN: usize = 48;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
/// A receiver must ignore a kind that it does not know.
const UNKNOWN: u8 = 0xff;
const ACK: u8 = 1;
/// What h2 sends between its two `GOAWAY`s.
const LAST_PING: [u8; 8] = [0x0b, 0x7b, 0xa2, 0xf0, 0x8b, 0x9b, 0xfe, 0x54];
const MOST_PADDING: usize = 256;

/// What has been read of one connection, since each field was last cleared.
#[derive(Default)]
pub(super) struct Heard {
    pub anything: AtomicBool,
    pub small_frames: AtomicUsize,
}

pub(super) struct Paced<'a, R> {
    reader: R,
    /// Read, and left for a later turn.
    held: Bytes,
    frames: Frames<'a>,
}

/// Where the bytes so far end among the frames.
struct Frames<'a> {
    heard: &'a Heard,
    /// What is left of a payload, or of the preface.
    remaining: usize,
    /// The highest call that was opened before the caller answered h2's last ping.
    last_call: u32,
    is_closing: bool,
}

impl<'a, R> Paced<'a, R> {
    /// `start` is what has been read of `reader` already.
    pub fn new(start: Bytes, reader: R, heard: &'a Heard) -> Self {
        let frames = Frames { heard, remaining: PREFACE.len(), last_call: 0, is_closing: false };
        Self { reader, held: start, frames }
    }
}

/// Whether `bytes` have as much of the frame that they begin as must be seen, before h2 has any.
fn shows_frame(bytes: &[u8]) -> bool {
    let is_ping = bytes.get(..4) == Some(&[0, 0, LAST_PING.len() as u8, PING]);
    bytes.len() >= FRAME_HEADER + if is_ping { LAST_PING.len() } else { 0 }
}

impl Frames<'_> {
    fn turn_is_over(&self) -> bool {
        self.remaining == 0 && self.heard.small_frames.load(Relaxed) >= SMALL_FRAMES_PER_TURN
    }

    /// How many of the next `bytes` this turn has room for. They end with a whole header, or in a payload.
    fn pass(&mut self, bytes: &mut [u8]) -> usize {
        let mut at = 0;
        while at < bytes.len() && !self.turn_is_over() {
            if self.remaining == 0 {
                if !shows_frame(&bytes[at..]) {
                    break;
                }
                self.begin(&mut bytes[at..]);
            }
            let count = self.remaining.min(bytes.len() - at);
            (self.remaining, at) = (self.remaining - count, at + count);
        }
        at
    }

    fn begin(&mut self, frame: &mut [u8]) {
        let (header, payload) = frame.split_at_mut(FRAME_HEADER);
        let &mut [a, b, c, ref mut kind, flags, d, e, f, g] = header else { unreachable!() };
        let length = u32::from_be_bytes([0, a, b, c]) as usize;
        let call = u32::from_be_bytes([d & 0x7f, e, f, g]);
        self.remaining = FRAME_HEADER + length;
        match *kind {
            DATA if length < SMALL_FRAME + MOST_PADDING => {
                _ = self.heard.small_frames.fetch_add(1, Relaxed)
            }
            HEADERS if !self.is_closing => self.last_call = self.last_call.max(call),
            PING => self.is_closing |= flags & ACK != 0 && payload.starts_with(&LAST_PING),
            WINDOW_UPDATE if self.is_closing && call > self.last_call => *kind = UNKNOWN,
            _ => {}
        }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for Paced<'_, R> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { reader, held, frames } = self.get_mut();
        if frames.turn_is_over() {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let start = buffer.filled().len();
        while frames.remaining == 0 && !held.is_empty() && !shows_frame(held) {
            let mut more = [0; FRAME_HEADER];
            let mut more = ReadBuf::new(&mut more);
            ready!(Pin::new(&mut *reader).poll_read(context, &mut more))?;
            if more.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
            *held = [held, more.filled()].concat().into();
        }
        let passed = if held.is_empty() {
            ready!(Pin::new(reader).poll_read(context, buffer))?;
            let passed = frames.pass(&mut buffer.filled_mut()[start..]);
            *held = Bytes::copy_from_slice(&buffer.filled()[start + passed..]);
            passed
        } else {
            // h2's buffer may have less room than a header, so that is looked at here.
            let mut first = [0; FRAME_HEADER + LAST_PING.len()];
            let shown = first.len().min(held.len());
            if frames.remaining == 0 {
                first[..shown].copy_from_slice(&held[..shown]);
                frames.begin(&mut first[..shown]);
                if first[..shown] != held[..shown] {
                    *held = [&first[..shown], &held[shown..]].concat().into();
                }
            }
            buffer.put_slice(&held[..held.len().min(buffer.remaining())]);
            let passed = frames.pass(&mut buffer.filled_mut()[start..]);
            held.advance(passed);
            passed
        };
        buffer.set_filled(start + passed);
        frames.heard.anything.store(true, Relaxed);
        if passed == 0 && !held.is_empty() {
            // Only part of a header has come, and to give nothing would mean the end.
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    fn frame(kind: u8, flags: u8, call: u8, payload: &[u8]) -> Vec<u8> {
        [&[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, call], payload].concat()
    }

    #[tokio::test]
    async fn only_a_late_calls_window_is_hidden_however_the_bytes_are_cut() {
        let frames = |late| {
            let window = |kind, call| frame(kind, 0, call, &[0, 0, 0, 5]);
            let (keepalive, last) = (frame(PING, ACK, 0, &[1; 8]), frame(PING, ACK, 0, &LAST_PING));
            let before = [PREFACE.to_vec(), keepalive, frame(HEADERS, 4, 1, b"head"), last];
            let after = [
                frame(HEADERS, 4, 3, b""),
                window(late, 3),
                window(WINDOW_UPDATE, 1),
                window(WINDOW_UPDATE, 0),
            ];
            [before, after].concat().concat()
        };
        for (written, read) in (1..30).flat_map(|written| [1, 7, 200].map(|read| (written, read))) {
            let ((mut caller, node), heard) = (tokio::io::duplex(written), Heard::default());
            tokio::spawn(async move { caller.write_all(&frames(WINDOW_UPDATE)).await });
            let (mut paced, mut all, mut piece) =
                (Paced::new(Bytes::new(), node, &heard), Vec::<u8>::new(), vec![0; read]);
            while let count @ 1.. = paced.read(&mut piece).await.unwrap() {
                all.extend(&piece[..count]);
            }
            assert_eq!(all, frames(UNKNOWN), "written by {written}, read by {read}");
        }
    }
}
