//! Takes apart what has been read: HTTP/2's frames go to its library, and the others to their calls.

use std::borrow::Cow;
use std::io;

use prost::bytes::Bytes;
use tonic::codegen::http::HeaderMap;

use super::frames::{self, Cursor, HEAD_BYTES, Header, Piece, parse_head};
use super::{MOST_CALLS, SMALL_FRAME, State, Windows, violation, wake};

#[derive(Default)]
pub struct Reader {
    cursor: Cursor,
    /// What has come of a direct frame's payload.
    partial: Vec<u8>,
    /// A whole frame has come, so a node has had its one chance to agree.
    pub has_begun: bool,
    /// Something has come since this was last cleared.
    pub has_heard: bool,
    /// The calls that the driver has yet to hand over.
    pub opened: Vec<(u32, String, HeaderMap)>,
}

impl State {
    pub(super) fn receive(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        self.reader.has_heard = true;
        self.pulse.iter_mut().for_each(|pulse| pulse.note_heard(self.theirs.is_some()));
        while let Some(piece) = self.reader.cursor.next(&mut bytes) {
            let is_hello = piece.header.kind == frames::HELLO && !self.reader.has_begun;
            if piece.header.is_direct() && (self.theirs.is_some() || is_hello) {
                self.gather(&piece)?;
            } else {
                self.pass_to_http2(&piece);
            }
            self.reader.has_begun |= piece.is_last;
        }
        Ok(())
    }

    fn gather(&mut self, piece: &Piece<'_>) -> io::Result<()> {
        let &Piece { header, payload, is_first, is_last } = piece;
        if is_first {
            // So a node allocates nothing that its windows do not cover.
            match header.kind {
                frames::DATA => self.window.receive(header.length)?,
                _ if header.length > HEAD_BYTES => return Err(violation("too long a frame")),
                _ => {}
            }
            if is_last {
                return self.take(header, payload.into());
            }
            self.reader.partial.reserve_exact(header.length);
        }
        self.reader.partial.extend_from_slice(payload);
        if !is_last {
            return Ok(());
        }
        let whole = std::mem::take(&mut self.reader.partial);
        self.take(header, whole.into())
    }

    /// A frame for a call that has gone is no fault, since it may have crossed that call's end.
    fn take(&mut self, header: Header, payload: Cow<'_, [u8]>) -> io::Result<()> {
        let (at, is_client) = (self.place_of(header.call), self.is_client());
        match (header.kind, at) {
            (frames::DATA, _) => self.take_data(at, payload)?,
            (frames::CREDIT, _) => {
                let [more] = numbers(&payload)?;
                let credit = match at {
                    Some(at) => &mut self.calls[at].credit,
                    None if header.call == 0 => &mut self.credit,
                    None => return Ok(()),
                };
                *credit = credit.saturating_add(more as usize);
            }
            (frames::HELLO, _) if self.theirs.is_none() => {
                let [call @ (1..), all @ (1..)] = numbers(&payload)? else {
                    return Err(violation("an empty window"));
                };
                self.agree(Windows { call, all });
            }
            (frames::OPEN, _) if !is_client && header.call > self.last_call => {
                let (path, headers) =
                    parse_head(&payload).ok_or_else(|| violation("a bad head"))?;
                // Those that their client has reset may not have gone yet.
                if self.calls.len() < 4 * MOST_CALLS && self.is_usable() {
                    self.add_call(header.call);
                    self.reader.opened.push((header.call, path, headers));
                } else {
                    self.writer.urge(frames::RESET, header.call, &[]);
                }
            }
            (frames::KNOWN, Some(at)) if is_client => {
                let call = &mut self.calls[at];
                (call.is_known, call.due) = (true, call.due.saturating_sub(1));
                wake(&mut call.sender);
            }
            (frames::END, Some(at)) => {
                let call = &mut self.calls[at];
                call.end = Some(Bytes::copy_from_slice(if is_client { &payload } else { &[] }));
                wake(&mut call.reader);
            }
            (frames::RESET, Some(at)) => {
                self.stop_reading(at);
                let call = &mut self.calls[at];
                (call.is_reset, call.unsent, call.witness, call.due) =
                    (true, Bytes::new(), None, 0);
                call.wake_all();
            }
            (frames::PING, _) => self.writer.urge(frames::PONG, 0, &[]),
            (frames::KNOWN | frames::END | frames::RESET | frames::PONG, _) => {}
            _ => return Err(violation("a frame out of turn")),
        }
        Ok(())
    }

    fn take_data(&mut self, at: Option<usize>, data: Cow<'_, [u8]>) -> io::Result<()> {
        let at = at.filter(|&at| self.calls[at].has_reader && self.calls[at].end.is_none());
        match at.map(|at| &mut self.calls[at]) {
            Some(call) => {
                call.window.receive(data.len())?;
                match data {
                    Cow::Borrowed(data) if data.len() < SMALL_FRAME => call.unread.join(data),
                    data => call.unread.push(data.into_owned().into()),
                }
                wake(&mut call.reader);
            }
            None => self.window.release(data.len()),
        }
        self.note_credit(at, false);
        Ok(())
    }
}

fn numbers<const N: usize>(payload: &[u8]) -> io::Result<[u32; N]> {
    let (numbers, rest) = payload.as_chunks();
    let numbers = <[[u8; 4]; N]>::try_from(numbers).ok().filter(|_| rest.is_empty());
    Ok(numbers.ok_or_else(|| violation("a frame of the wrong length"))?.map(u32::from_be_bytes))
}
