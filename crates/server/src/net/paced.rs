//! Gives h2 only so many small frames between two runs of the [pumps](super::inflow), since one read
//! of the socket can have thousands.

use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use hyper::body::Bytes;
use tokio::io::{AsyncRead, ReadBuf};

use super::greeting::{FRAME_HEADER, PREFACE};
use super::inflow::SMALL_FRAME;

/// h2 holds twice as many at most, since it may parse one turn's frames only in the next.
const SMALL_FRAMES_PER_TURN: usize = 48;
const DATA: u8 = 0;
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
    header: Vec<u8>,
}

impl<'a, R> Paced<'a, R> {
    /// `start` is what has been read of `reader` already.
    pub fn new(start: Bytes, reader: R, heard: &'a Heard) -> Self {
        let frames = Frames { heard, remaining: PREFACE.len(), header: Vec::new() };
        Self { reader, held: start, frames }
    }
}

impl Frames<'_> {
    fn turn_is_over(&self) -> bool {
        self.remaining == 0 && self.heard.small_frames.load(Relaxed) >= SMALL_FRAMES_PER_TURN
    }

    /// How many of the next `bytes` this turn has room for.
    fn pass(&mut self, bytes: &[u8]) -> usize {
        let mut rest = bytes;
        while !rest.is_empty() && !self.turn_is_over() {
            if self.remaining > 0 {
                let count = self.remaining.min(rest.len());
                (self.remaining, rest) = (self.remaining - count, &rest[count..]);
                continue;
            }
            let part;
            (part, rest) = rest.split_at(rest.len().min(FRAME_HEADER - self.header.len()));
            self.header.extend(part);
            if let [a, b, c, kind, _, _, _, _, _] = self.header[..] {
                self.header.clear();
                self.remaining = u32::from_be_bytes([0, a, b, c]) as usize;
                if kind == DATA && self.remaining < SMALL_FRAME + MOST_PADDING {
                    self.heard.small_frames.fetch_add(1, Relaxed);
                }
            }
        }
        self.heard.anything.store(true, Relaxed);
        bytes.len() - rest.len()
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
        if held.is_empty() {
            let start = buffer.filled().len();
            ready!(Pin::new(reader).poll_read(context, buffer))?;
            let end = start + frames.pass(&buffer.filled()[start..]);
            *held = Bytes::copy_from_slice(&buffer.filled()[end..]);
            buffer.set_filled(end);
        } else {
            let count = frames.pass(&held[..held.len().min(buffer.remaining())]);
            buffer.put_slice(&held.split_to(count));
        }
        Poll::Ready(Ok(()))
    }
}
