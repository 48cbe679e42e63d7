//! Puts frames in the socket. The calls and HTTP/2 take turns, a frame at a time.
//!
//! A frame is made only when the last has been flushed, so a connection buffers no more than one.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use prost::bytes::{Buf, Bytes};

use super::frames::{CREDIT, DATA, Header};
use super::{Failure, Socket, State, wake};
use crate::FRAME_BYTES;

/// Data up to this size is copied behind its header, since a plain write is the cheaper call.
const COPIED: usize = 4 << 10;
/// A buffer up to this size is kept for the next frame.
const KEPT: usize = 2 << 10;
/// A side that asks for so many bytes of pongs and resets, and does not read them, is not read either.
const BACKLOG: usize = 16 << 10;

/// What must know when some data has reached the socket.
pub trait Witness: Send {
    /// Runs each `write` that may put the last of it there. That never blocks, and says if it has.
    fn attend(&self, write: &mut dyn FnMut() -> bool);
}

#[derive(Default)]
pub struct Writer {
    /// Frames other than data. They go ahead of the next data, or alone once one is urgent.
    notes: Vec<u8>,
    is_urgent: bool,
    /// What is being written: `head` from `written` on, and then `tail`.
    head: Vec<u8>,
    written: usize,
    tail: Bytes,
    witness: Option<Box<dyn Witness>>,
    /// Those have not all been flushed.
    is_busy: bool,
    /// The call that sent last.
    turn: usize,
    /// A write has failed. The driver first reads what has come, which may be a node's last answers.
    pub failure: Option<Failure>,
}

impl Writer {
    pub fn note(&mut self, kind: u8, call: u32, payload: &[u8]) {
        self.note_raw(&Header::new(kind, call, payload.len()).bytes());
        self.note_raw(payload);
    }

    pub fn note_raw(&mut self, bytes: &[u8]) {
        self.notes.extend_from_slice(bytes);
    }

    /// Has the next [`State::write`] send it, with data or without.
    pub fn urge(&mut self, kind: u8, call: u32, payload: &[u8]) {
        self.note(kind, call, payload);
        self.is_urgent = true;
    }

    pub fn is_behind(&self) -> bool {
        self.notes.len() >= BACKLOG
    }

    pub fn is_idle(&self) -> bool {
        !self.is_busy && !self.is_urgent
    }

    fn poll_flush(
        &mut self,
        mut socket: Pin<&mut dyn Socket>,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            let (head, tail) = (&self.head[self.written..], &self.tail[..]);
            let count = ready!(match (head, tail) {
                ([], []) => return socket.poll_flush(context),
                (only, []) | ([], only) => socket.as_mut().poll_write(context, only),
                _ => socket.as_mut().poll_write_vectored(context, &[head, tail].map(IoSlice::new)),
            })?;
            if count == 0 {
                return Poll::Ready(Err(ErrorKind::WriteZero.into()));
            }
            let of_head = count.min(head.len());
            self.written += of_head;
            self.tail.advance(count - of_head);
        }
    }

    /// Whether all has been flushed.
    fn flush(
        &mut self,
        mut socket: Pin<&mut dyn Socket>,
        context: &mut Context<'_>,
    ) -> io::Result<bool> {
        let (witness, mut flushed) = (self.witness.take(), Poll::Pending);
        let mut write = || {
            flushed = self.poll_flush(socket.as_mut(), context);
            matches!(flushed, Poll::Ready(Ok(())))
        };
        match &witness {
            Some(witness) => witness.attend(&mut write),
            None => _ = write(),
        }
        if flushed?.is_pending() {
            self.witness = witness;
            return Ok(false);
        }
        (self.written, self.tail, self.is_busy) = (0, Bytes::new(), false);
        self.head.clear();
        if self.head.capacity() > KEPT {
            self.head = Vec::new();
        }
        Ok(true)
    }
}

impl State {
    /// Sends the notes too, even with no data.
    pub(super) fn write_now(&mut self) {
        self.writer.is_urgent |= !self.writer.notes.is_empty();
        self.write();
    }

    /// Writes all that the socket and the windows have room for. The driver goes on from there.
    pub(super) fn write(&mut self) {
        while !self.http2.has_turn && self.writer.failure.is_none() {
            if !self.writer.is_busy && !self.make_frame() {
                break;
            }
            let Ok(socket) = &mut self.socket else { return };
            match self.writer.flush(socket.as_mut(), &mut Context::from_waker(&self.driver)) {
                Ok(true) => self.http2.offer_turn(),
                Ok(false) => break,
                Err(error) => return self.fail_writing(&error),
            }
        }
    }

    pub(super) fn fail_writing(&mut self, error: &io::Error) {
        self.writer.failure.get_or_insert_with(|| error.into());
        self.driver.wake_by_ref();
    }

    /// Sends the credit that cannot wait, for the connection and for the call at `at`.
    pub(super) fn grant(&mut self, at: Option<usize>) {
        if self.note_credit(at, false) {
            self.write();
        }
    }

    pub(super) fn note_credit(&mut self, at: Option<usize>, is_beside_data: bool) -> bool {
        let call = at.map(|at| &mut self.calls[at]).map(|call| (call.id, &mut call.window));
        let mut is_any = false;
        for (id, window) in call.into_iter().chain([(0, &mut self.window)]) {
            if let Some(credit) = window.grant(is_beside_data) {
                self.writer.urge(CREDIT, id, &credit.to_be_bytes());
                is_any = true;
            }
        }
        is_any
    }

    /// Says whether there was anything to send.
    fn make_frame(&mut self) -> bool {
        let count = self.calls.len();
        let next = (1..=count).map(|step| (self.writer.turn + step) % count).find(|&at| {
            let call = &self.calls[at];
            !call.unsent.is_empty() && call.credit.min(self.credit) > 0
        });
        if next.is_some() {
            self.note_credit(next, true);
        } else if !self.writer.is_urgent {
            return false;
        }
        let writer = &mut self.writer;
        if writer.is_behind() {
            self.driver.wake_by_ref();
        }
        writer.head.extend_from_slice(&std::mem::take(&mut writer.notes));
        (writer.is_urgent, writer.is_busy) = (false, true);
        let (Some(at), Some(theirs)) = (next, self.theirs) else { return true };

        let call = &mut self.calls[at];
        // The window opens a frame at a time, so it must hold more than one.
        let most = FRAME_BYTES.min(theirs.call.div_ceil(2)) as usize;
        let length = call.unsent.len().min(most).min(call.credit).min(self.credit);
        let data = match length == call.unsent.len() {
            true => std::mem::take(&mut call.unsent),
            false => call.unsent.split_to(length),
        };
        (call.credit, self.credit, writer.turn) = (call.credit - length, self.credit - length, at);
        writer.head.extend_from_slice(&Header::new(DATA, call.id, length).bytes());
        match length {
            ..=COPIED => writer.head.extend_from_slice(&data),
            _ => writer.tail = data,
        }
        if call.unsent.is_empty() {
            writer.witness = call.witness.take();
            if std::mem::take(&mut call.wants_room) {
                wake(&mut call.sender);
            }
        }
        true
    }
}
