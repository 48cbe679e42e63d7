//! What HTTP/2's library takes for its socket.
//!
//! Its writes go straight through, so its flush still means that the bytes have reached the socket.
//! It keeps the turn from a write until a flush that ends with a frame.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::frames::{Cursor, HEADER, Header, Piece, SETTING};
use super::{Connection, State, register, wake};

const PREFACE: usize = 24;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
pub const PING: u8 = 6;
const END_STREAM: u8 = 1;
const ACK: u8 = 1;

/// A connection without its direct frames.
pub struct Http2 {
    connection: Connection,
    /// A client's preface and first settings, until they are whole and [`SETTING`] can be added.
    greeting: Option<Vec<u8>>,
}

/// While this lasts, one of a client's gRPC calls waits for no answer, and so needs no pings.
pub(crate) struct Rest(Connection);

#[derive(Default)]
pub struct Shared {
    unread: Vec<u8>,
    taken: usize,
    /// The driver reads no more until that has been taken.
    holds_driver: bool,
    reader: Option<Waker>,
    /// Set while it waits for the turn.
    writer: Option<Waker>,
    pub has_turn: bool,
    written: Cursor,
    /// The gRPC calls that the node has not ended, and the last to begin.
    calls: BTreeSet<u32>,
    last_call: u32,
    /// How many of them have a [`Rest`].
    resting: usize,
    pub is_gone: bool,
}

impl Shared {
    /// Whether any is open, but for those that rest.
    pub fn has_calls(&self) -> bool {
        self.calls.len() > self.resting
    }

    /// Whether the driver must wait for HTTP/2 to read. It is woken when that has.
    pub fn is_behind(&mut self, most: usize) -> bool {
        self.holds_driver = self.unread.len() >= most;
        self.holds_driver
    }

    pub fn offer_turn(&mut self) {
        self.has_turn = self.writer.is_some();
        wake(&mut self.writer);
    }

    pub fn wake_all(&mut self) {
        wake(&mut self.reader);
        wake(&mut self.writer);
    }
}

impl State {
    pub(super) fn pass_to_http2(&mut self, piece: &Piece<'_>) {
        let (header, is_client) = (piece.header, self.is_client());
        // A client's library sends no ping, so that is the answer to one of the driver's.
        if let Some(pulse) = &mut self.pulse
            && header.kind == PING
            && header.flags & ACK != 0
        {
            return pulse.note_heard(true);
        }
        if self.http2.is_gone {
            return;
        }
        if piece.is_first {
            self.http2.unread.extend_from_slice(&header.bytes());
        }
        self.http2.unread.extend_from_slice(piece.payload);
        if piece.is_last {
            self.follow_calls(header, !is_client);
        }
        wake(&mut self.http2.reader);
    }

    fn follow_calls(&mut self, Header { kind, flags, call, .. }: Header, is_clients: bool) {
        match kind {
            HEADERS if is_clients && call > self.http2.last_call => {
                self.note_request();
                self.http2.last_call = call;
                self.http2.calls.insert(call);
            }
            DATA | HEADERS if is_clients || flags & END_STREAM == 0 => {}
            DATA | HEADERS | RESET => _ = self.http2.calls.remove(&call),
            _ => {}
        }
    }
}

impl Connection {
    pub(crate) fn rest(&self) -> Rest {
        self.0.lock().http2.resting += 1;
        Rest(self.clone())
    }
}

impl Drop for Rest {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.note_request();
        state.http2.resting -= 1;
    }
}

impl Http2 {
    pub(super) fn new(connection: Connection, is_client: bool) -> Self {
        Self { connection, greeting: is_client.then(Vec::new) }
    }
}

/// Adds what belongs to it of `bytes` to `greeting`. Gives their count, and whether it is now whole.
fn greet(greeting: &mut Vec<u8>, bytes: &[u8]) -> (usize, bool) {
    let settings =
        |greeting: &[u8]| greeting.get(PREFACE..)?.first_chunk().copied().map(Header::parse);
    let end = |greeting: &[u8]| PREFACE + HEADER + settings(greeting).map_or(0, |it| it.length);
    let count = bytes.len().min(end(greeting) - greeting.len());
    greeting.extend_from_slice(&bytes[..count]);
    let Some(header) = settings(greeting).filter(|_| greeting.len() == end(greeting)) else {
        return (count, false);
    };
    let longer = Header { length: header.length + SETTING.len(), ..header };
    greeting[PREFACE..][..HEADER].copy_from_slice(&longer.bytes());
    greeting.extend(SETTING);
    (count, true)
}

impl AsyncRead for Http2 {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let State { http2, socket, driver, .. } = &mut *self.connection.0.lock();
        let unread = &http2.unread[http2.taken..];
        if unread.is_empty() {
            return match socket {
                Ok(_) => {
                    register(&mut http2.reader, context.waker());
                    Poll::Pending
                }
                Err(failure) if failure.0 == ErrorKind::UnexpectedEof => Poll::Ready(Ok(())),
                Err(failure) => Poll::Ready(Err((&*failure).into())),
            };
        }
        let count = unread.len().min(buffer.remaining());
        buffer.put_slice(&unread[..count]);
        http2.taken += count;
        if http2.taken == http2.unread.len() {
            (http2.unread, http2.taken) = (Vec::new(), 0);
            if std::mem::take(&mut http2.holds_driver) {
                driver.wake_by_ref();
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Http2 {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { connection, greeting } = self.get_mut();
        let mut state = connection.0.lock();
        state.failure()?;
        if let Some(start) = greeting {
            let first = slices.iter().find(|it| !it.is_empty()).map_or(&[][..], |it| it);
            let (count, is_whole) = greet(start, first);
            if let Some(whole) = greeting.take_if(|_| is_whole) {
                state.writer.note_raw(&whole);
                state.write_now();
            }
            return Poll::Ready(Ok(count));
        }
        if !state.http2.has_turn && !state.writer.is_idle() {
            register(&mut state.http2.writer, context.waker());
            return Poll::Pending;
        }
        state.http2.has_turn = true;
        // Only the holder of the turn writes, so its waker may be the socket's.
        let written = state.socket()?.poll_write_vectored(context, slices);
        let Poll::Ready(count) = written? else { return state.wait_for_socket(context) };
        let (mut left, is_client) = (count, state.is_client());
        for slice in slices {
            let mut bytes = &slice[..left.min(slice.len())];
            left -= bytes.len();
            while let Some(piece) = state.http2.written.next(&mut bytes) {
                if piece.is_first {
                    state.follow_calls(piece.header, is_client);
                }
            }
        }
        Poll::Ready(Ok(count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.connection.0.lock();
        if !state.http2.has_turn {
            return Poll::Ready(Ok(()));
        }
        if state.socket()?.poll_flush(context)?.is_pending() {
            return state.wait_for_socket(context);
        }
        if state.http2.written.is_between_frames() {
            (state.http2.has_turn, state.http2.writer) = (false, None);
            state.write();
        }
        Poll::Ready(Ok(()))
    }

    /// The driver shuts the socket down, once the direct calls have ended too.
    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_flush(context)
    }
}

impl State {
    /// A socket that is closed meanwhile wakes no one.
    fn wait_for_socket<T>(&mut self, context: &mut Context<'_>) -> Poll<T> {
        register(&mut self.http2.writer, context.waker());
        Poll::Pending
    }
}

impl Drop for Http2 {
    fn drop(&mut self) {
        let mut state = self.connection.0.lock();
        if !state.http2.written.is_between_frames() {
            state.fail(&io::Error::other("HTTP/2 has ended within a frame"));
        }
        state.http2 = Shared { is_gone: true, resting: state.http2.resting, ..Shared::default() };
        state.driver.wake_by_ref();
    }
}
