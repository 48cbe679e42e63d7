//! *Direct* calls: the streams of commits and of reads, in frames that pass HTTP/2's library by.
//!
//! A request that comes alone costs h2 and tonic more than it costs the kernel. So the project's
//! clients and nodes carry those two streams in extension frames, on the connection that has their
//! gRPC calls. A client asks for that in its settings, and a node agrees in its first frame. Neither
//! passes a proxy that speaks HTTP/2, so each connection knows for itself what the other end reads.
//! `docs/reference/direct-calls.md` has the frames.
//!
//! One [`Connection`] owns the socket. Whoever has something to send writes it there at once. Its
//! [driver](Connection::drive) reads, and finishes the writes that found the socket full.

mod calls;
mod driver;
mod frames;
mod http2;
mod pieces;
mod pulse;
mod reader;
#[cfg(test)]
mod tests;
mod window;
mod writer;

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};

use self::calls::Call;
pub use self::calls::{Incoming, Opened, Outgoing, Received};
pub use self::frames::SETTING;
pub(crate) use self::frames::{Cursor, HELLO, Piece, encode_head, parse_headers};
pub use self::http2::Http2;
pub(crate) use self::http2::Rest;
pub use self::pieces::{Pieces, SMALL_FRAME};
use self::pulse::Pulse;
use self::window::Window;
pub use self::writer::Witness;
use crate::{CONNECTION_WINDOW, STREAM_WINDOW};

/// The most direct calls that a client has on one connection. Any more are gRPC's.
const MOST_CALLS: usize = 16;

/// The bytes that one side may have on the way to the other.
#[derive(Clone, Copy, Debug)]
pub struct Windows {
    /// For one call.
    pub call: u32,
    /// For all direct calls together.
    pub all: u32,
}

/// What a node may send ahead of a client.
const CLIENTS_WINDOWS: Windows = Windows { call: STREAM_WINDOW, all: CONNECTION_WINDOW };

/// One end of a connection.
#[derive(Clone)]
pub struct Connection(Arc<Mutex<State>>);

trait Socket: AsyncRead + AsyncWrite + Send {}

impl<S: AsyncRead + AsyncWrite + Send> Socket for S {}

struct State {
    /// It is closed at the first failure, which then takes its place.
    socket: Result<Pin<Box<dyn Socket>>, Failure>,
    /// Every use of the socket leaves this waker with it, so no other task can take its wakeup.
    driver: Waker,
    /// Only a client has one.
    pulse: Option<Pulse>,
    /// What this side gives, and what the other has given if it takes direct calls.
    own: Windows,
    theirs: Option<Windows>,
    /// What all calls together may yet receive, and send.
    window: Window,
    credit: usize,
    calls: Vec<Call>,
    last_call: u32,
    reader: reader::Reader,
    writer: writer::Writer,
    http2: http2::Shared,
}

/// Why a connection has ended. An `io::Error` cannot be given to more than one.
#[derive(Clone)]
struct Failure(ErrorKind, Arc<str>);

impl Connection {
    /// A client's end, before anything was sent. It fails once the node has left a ping unanswered
    /// for `patience`.
    pub fn to_node(
        socket: impl AsyncRead + AsyncWrite + Send + 'static,
        patience: Duration,
    ) -> (Self, Http2) {
        Self::new(Box::pin(socket), CLIENTS_WINDOWS, Some(Pulse::new(patience)))
    }

    /// A node's end, after a preface and first settings that had [`SETTING`] were read from `socket`.
    pub fn to_client(
        socket: impl AsyncRead + AsyncWrite + Send + 'static,
        windows: Windows,
    ) -> (Self, Http2) {
        let (connection, http2) = Self::new(Box::pin(socket), windows, None);
        let mut state = connection.0.lock();
        state.agree(CLIENTS_WINDOWS);
        let hello = [windows.call, windows.all].map(u32::to_be_bytes);
        state.writer.note(frames::HELLO, 0, hello.as_flattened());
        state.write_now();
        drop(state);
        (connection, http2)
    }

    fn new(socket: Pin<Box<dyn Socket>>, own: Windows, pulse: Option<Pulse>) -> (Self, Http2) {
        let is_client = pulse.is_some();
        let connection = Self(Arc::new(Mutex::new(State {
            socket: Ok(socket),
            driver: Waker::noop().clone(),
            pulse,
            own,
            theirs: None,
            window: Window::new(own.all),
            credit: 0,
            calls: Vec::new(),
            last_call: 0,
            reader: Default::default(),
            writer: Default::default(),
            http2: Default::default(),
        })));
        (connection.clone(), Http2::new(connection, is_client))
    }

    /// Whether it is open, and the other side has shown whether it takes direct calls.
    pub fn is_settled(&self) -> bool {
        let state = self.0.lock();
        state.is_usable() && state.reader.has_begun
    }

    /// Whether a client waits for any answer.
    pub(crate) fn is_due(&self) -> bool {
        self.0.lock().is_due()
    }

    /// Whether anything has come since this was last asked.
    pub fn has_heard(&self) -> bool {
        std::mem::take(&mut self.0.lock().reader.has_heard)
    }

    /// Whether no gRPC call is open, and nothing waits to be sent.
    pub fn is_at_rest(&self) -> bool {
        let state = self.0.lock();
        !state.http2.has_calls()
            && state.writer.is_idle()
            && state.calls.iter().all(|call| call.unsent.is_empty())
    }
}

impl State {
    fn is_client(&self) -> bool {
        self.pulse.is_some()
    }

    /// Whether new calls may begin.
    fn is_usable(&self) -> bool {
        self.socket.is_ok() && !self.http2.is_gone
    }

    fn agree(&mut self, theirs: Windows) {
        (self.theirs, self.credit) = (Some(theirs), theirs.all as usize);
    }

    fn socket(&mut self) -> io::Result<Pin<&mut (dyn Socket + 'static)>> {
        self.socket.as_mut().map(Pin::as_mut).map_err(|failure| (&*failure).into())
    }

    fn failure(&self) -> io::Result<()> {
        let failure = self.socket.as_ref().err().or(self.writer.failure.as_ref());
        failure.map_or(Ok(()), |it| Err(it.into()))
    }

    /// Closes the socket. What has been received can still be taken.
    fn fail(&mut self, error: &io::Error) {
        if self.socket.is_ok() {
            self.socket = Err(error.into());
        }
        self.writer = Default::default();
        self.http2.wake_all();
        self.calls.iter_mut().for_each(Call::wake_all);
    }
}

impl From<&io::Error> for Failure {
    fn from(error: &io::Error) -> Self {
        Self(error.kind(), error.to_string().into())
    }
}

impl From<&Failure> for io::Error {
    fn from(Failure(kind, why): &Failure) -> Self {
        Self::new(*kind, &**why)
    }
}

fn wake(waker: &mut Option<Waker>) {
    waker.take().into_iter().for_each(Waker::wake);
}

fn register(slot: &mut Option<Waker>, waker: &Waker) {
    if !slot.as_ref().is_some_and(|it| it.will_wake(waker)) {
        *slot = Some(waker.clone());
    }
}

fn violation(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("the other side has sent {what}"))
}
