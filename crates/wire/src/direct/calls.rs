//! The two halves of a direct call, which are the same at both ends.

use std::io::{self, ErrorKind};
use std::task::{Context, Poll, Waker};

use prost::bytes::Bytes;
use tonic::codegen::http::HeaderMap;

use super::frames::{END, KNOWN, OPEN, RESET, encode_trailers};
use super::{Connection, MOST_CALLS, Pieces, State, Window, Witness, register, wake};

/// It lasts as long as its [`Outgoing`].
pub struct Call {
    pub id: u32,
    pub unread: Pieces,
    pub window: Window,
    /// The payload of the other side's `END`.
    pub end: Option<Bytes>,
    pub is_known: bool,
    pub is_reset: bool,
    pub has_reader: bool,
    pub reader: Option<Waker>,
    pub credit: usize,
    pub unsent: Bytes,
    /// It goes with the last byte of `unsent`.
    pub witness: Option<Box<dyn Witness>>,
    pub has_ended: bool,
    pub sender: Option<Waker>,
    /// The sender waits for `unsent` to leave, and not only for a reset.
    pub wants_room: bool,
    /// On a client: the answers that it waits for.
    pub due: usize,
}

/// A call that a client has begun.
pub struct Opened {
    /// Its path, as gRPC has it.
    pub path: String,
    /// Its metadata.
    pub headers: HeaderMap,
    /// Its request's body.
    pub incoming: Incoming,
    /// Its response.
    pub outgoing: Outgoing,
}

/// What the other side sends on a call. Once this is dropped, that is thrown away.
pub struct Incoming {
    connection: Connection,
    id: u32,
}

/// What this side sends on a call. Dropping it resets the call, unless the node has ended that.
pub struct Outgoing {
    connection: Connection,
    id: u32,
}

/// The next thing that has come on a call.
pub enum Received {
    /// Some bytes of its messages.
    Data(Bytes),
    /// Its end. From a node, this has the trailers.
    End(Bytes),
}

impl Call {
    pub fn wake_all(&mut self) {
        wake(&mut self.reader);
        wake(&mut self.sender);
    }
}

impl Connection {
    /// Begins a call, unless this connection cannot have it. The `head` leaves with its first data.
    pub(crate) fn open(&self, head: &[u8]) -> Option<(Incoming, Outgoing)> {
        let mut state = self.0.lock();
        let id = state.last_call.checked_add(1)?;
        if !state.is_usable() || state.theirs.is_none() || state.calls.len() >= MOST_CALLS {
            return None;
        }
        state.add_call(id);
        state.writer.note(OPEN, id, head);
        Some(self.halves(id))
    }

    pub(super) fn halves(&self, id: u32) -> (Incoming, Outgoing) {
        (Incoming { connection: self.clone(), id }, Outgoing { connection: self.clone(), id })
    }
}

impl State {
    pub(super) fn add_call(&mut self, id: u32) {
        self.last_call = id;
        // Most connections have one or two.
        self.calls.reserve_exact(1);
        // One stream may bring all of a partition's reads from another region.
        let window = if self.is_client() { Window::growing } else { Window::new };
        self.calls.push(Call {
            id,
            unread: Pieces::default(),
            window: window(self.own.call),
            end: None,
            is_known: false,
            is_reset: false,
            has_reader: true,
            reader: None,
            credit: self.theirs.map_or(0, |it| it.call as usize),
            unsent: Bytes::new(),
            witness: None,
            has_ended: false,
            sender: None,
            wants_room: false,
            due: 0,
        });
    }

    pub(super) fn place_of(&self, id: u32) -> Option<usize> {
        self.calls.iter().position(|call| call.id == id)
    }

    /// The call of an [`Outgoing`].
    fn call(&mut self, id: u32) -> &mut Call {
        let at = self.place_of(id).expect("a call lasts as long as its sending half");
        &mut self.calls[at]
    }

    /// Throws away what the call at `at` has not read, and all that is yet to come. The other calls
    /// need that window.
    pub(super) fn stop_reading(&mut self, at: usize) {
        let call = &mut self.calls[at];
        call.has_reader = false;
        while let Some(data) = call.unread.pop() {
            self.window.release(data.len());
        }
        self.grant(None);
    }

    /// Whether a client waits for any answer.
    pub(super) fn is_due(&self) -> bool {
        self.http2.has_calls() || self.calls.iter().any(|it| it.due > 0 && it.end.is_none())
    }

    /// Call this before the request counts as [due](Self::is_due).
    pub(super) fn note_request(&mut self) {
        let was_due = self.is_due();
        let Some(pulse) = &mut self.pulse else { return };
        pulse.note_request(was_due);
        if !pulse.is_timed {
            self.driver.wake_by_ref();
        }
    }

    fn expect(&mut self, id: u32, answers: usize) {
        if self.is_client() {
            self.note_request();
            self.call(id).due += answers;
        }
    }
}

fn reset() -> io::Error {
    io::Error::new(ErrorKind::ConnectionReset, "the call was reset")
}

impl Incoming {
    /// The window opens only for what this has given.
    pub fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Received>> {
        let state = &mut *self.connection.0.lock();
        let Some(at) = state.place_of(self.id) else { return Poll::Ready(Err(reset())) };
        let call = &mut state.calls[at];
        if let Some(data) = call.unread.pop() {
            call.window.release(data.len());
            state.window.release(data.len());
            state.grant(Some(at));
            return Poll::Ready(Ok(Received::Data(data)));
        }
        Poll::Ready(match (&call.end, &state.socket) {
            _ if call.is_reset => Err(reset()),
            (Some(end), _) => Ok(Received::End(end.clone())),
            (None, Err(failure)) => Err(failure.into()),
            (None, Ok(_)) => {
                register(&mut call.reader, context.waker());
                return Poll::Pending;
            }
        })
    }
}

impl Drop for Incoming {
    fn drop(&mut self) {
        let mut state = self.connection.0.lock();
        if let Some(at) = state.place_of(self.id) {
            state.stop_reading(at);
        }
    }
}

impl Outgoing {
    /// Waits until all that was sent has found room in the windows. After an error nothing more will
    /// arrive. Also when it is ready, the task is woken if the call later fails.
    pub fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.connection.0.lock();
        state.failure()?;
        let call = state.call(self.id);
        if call.is_reset {
            return Poll::Ready(Err(reset()));
        }
        register(&mut call.sender, context.waker());
        call.wants_room = !call.unsent.is_empty();
        if call.wants_room { Poll::Pending } else { Poll::Ready(Ok(())) }
    }

    /// Sends `data`, which needs [`poll_ready`](Self::poll_ready) first. It is held until its last
    /// byte has been written or copied, and a `witness` sees that byte into the socket.
    pub fn send(&mut self, data: Bytes, witness: Option<Box<dyn Witness>>) {
        self.connection.0.lock().send(self.id, data, witness);
    }

    /// The same from a client, for messages that are owed so many `answers`.
    pub(crate) fn ask(&mut self, data: Bytes, answers: usize) {
        let mut state = self.connection.0.lock();
        state.expect(self.id, answers);
        state.send(self.id, data, None);
    }

    pub(crate) fn note_answers(&mut self, answers: usize) {
        let mut state = self.connection.0.lock();
        let call = state.call(self.id);
        call.due = call.due.saturating_sub(answers);
    }

    /// Sends the head at once. The node's word that it knows the call then counts as one answer.
    pub(crate) fn announce(&mut self) {
        let mut state = self.connection.0.lock();
        state.expect(self.id, 1);
        state.write_now();
    }

    /// Waits for that word.
    pub(crate) fn poll_known(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let mut state = self.connection.0.lock();
        let call = state.call(self.id);
        register(&mut call.sender, context.waker());
        if call.is_known { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Tells the client that this node knows its call.
    pub fn acknowledge(&mut self) {
        let mut state = self.connection.0.lock();
        state.writer.note(KNOWN, self.id, &[]);
        state.write_now();
    }

    /// Ends this half, which needs [`poll_ready`](Self::poll_ready) first. With trailers that cannot
    /// be made to fit a frame it does nothing, so the call is reset when this is dropped.
    pub fn end(&mut self, trailers: &HeaderMap) {
        let Some(trailers) = encode_trailers(trailers) else { return };
        let mut state = self.connection.0.lock();
        state.expect(self.id, usize::MAX / 2);
        let call = state.call(self.id);
        assert!(call.unsent.is_empty() && !call.has_ended, "a call ends once, behind its data");
        call.has_ended = true;
        state.writer.note(END, self.id, &trailers);
        state.write_now();
    }
}

impl State {
    fn send(&mut self, id: u32, data: Bytes, witness: Option<Box<dyn Witness>>) {
        let call = self.call(id);
        assert!(call.unsent.is_empty() && !call.has_ended, "a sender waits until it is ready");
        if !call.is_reset {
            (call.unsent, call.witness) = (data, witness);
            self.write();
        }
    }
}

impl Drop for Outgoing {
    fn drop(&mut self) {
        let mut state = self.connection.0.lock();
        let Some(at) = state.place_of(self.id) else { return };
        state.stop_reading(at);
        let mut call = state.calls.remove(at);
        call.wake_all();
        let is_over = if state.is_client() { call.end.is_some() } else { call.has_ended };
        if !is_over && !call.is_reset {
            state.writer.note(RESET, self.id, &[]);
            state.write_now();
        }
        if state.http2.is_gone {
            state.driver.wake_by_ref();
        }
    }
}
