//! A bound on the memory of half-received messages.
//!
//! gRPC gathers a whole message before the service sees it, so a thousand callers could make a node
//! hold a thousand 32 MiB commits that it has not yet agreed to take. Here a large message is read
//! past its length prefix only once there is room for all of it. Until then, flow control keeps it
//! with its sender.

use std::sync::Arc;

use futures_util::stream;
use http_body_util::{BodyExt, StreamBody};
use hyper::Uri;
use hyper::body::{Buf, Bytes, Frame};
use shardroot_wire::{Malformed, PREFIX, check_length};
use tonic::{Status, body::Body};

use super::arrival::Arrival;
use super::inflow::Inflow;
use super::parts;
use super::room::{Held, Holders, Rooms};
use super::stay::Stay;

/// A message up to this size needs no room, so it never waits behind a large one.
pub(crate) const SMALL: usize = 16 << 10;

/// One call's request body.
pub(super) struct Meter {
    body: Inflow,
    call: Uri,
    rooms: Arc<Rooms>,
    holders: Holders,
    /// Received, and not yet passed on.
    unread: Bytes,
    /// What has arrived of the next prefix.
    prefix: Vec<u8>,
    /// What is left to pass on of the current message.
    remaining: usize,
    held: Option<Held>,
    /// Set for a stream of commits.
    pub arrival: Option<Arrival>,
    /// Set for a stream of reads, which takes over each message's room.
    pub stay: Option<Stay>,
}

impl Meter {
    pub fn new((call, body): (Uri, Inflow), rooms: &Arc<Rooms>, holders: &Holders) -> Self {
        let (rooms, holders) = (rooms.clone(), holders.clone());
        let (unread, prefix, remaining, held) = Default::default();
        Self {
            body,
            call,
            rooms,
            holders,
            unread,
            prefix,
            remaining,
            held,
            arrival: None,
            stay: None,
        }
    }

    /// The body of a call with one request, which holds its room until the body has ended.
    pub fn into_body(self) -> Body {
        Body::new(StreamBody::new(stream::try_unfold(self, async |mut meter| {
            Ok::<_, Status>(meter.gather_framed().await?.map(|data| (Frame::data(data), meter)))
        })))
    }

    /// A stream's next message. With no [`Stay`], it holds its room until the one after is asked for.
    pub async fn message(&mut self) -> Result<Option<Bytes>, Status> {
        self.held = None;
        match self.gather().await? {
            None if self.remaining > 0 || !self.prefix.is_empty() => {
                Err(Malformed("it was cut short").into())
            }
            message => {
                if let Some(stay) = &self.stay {
                    self.held.take().into_iter().for_each(|held| stay.begin(held));
                }
                Ok(message)
            }
        }
    }

    /// The request of a call that has one. With it comes its room.
    pub async fn only(mut self) -> Result<(Bytes, Option<Held>), Status> {
        let message = self.gather().await?;
        while self.next().await?.is_some() {}
        let cut_short = || Status::internal("Unexpected EOF: the request did not come whole");
        Ok((message.ok_or_else(cut_short)?, self.held))
    }

    /// `None` if the body ends first.
    async fn gather(&mut self) -> Result<Option<Bytes>, Status> {
        Ok(self.gather_framed().await?.map(|mut message| {
            message.advance(PREFIX);
            message
        }))
    }

    /// The same with its prefix. Every message of every caller passes here.
    async fn gather_framed(&mut self) -> Result<Option<Bytes>, Status> {
        let mut gathered = Vec::new();
        while let Some(piece) = self.next().await? {
            let whole = self.remaining == 0 && self.prefix.is_empty();
            if !(whole && gathered.is_empty()) {
                gathered.reserve_exact(piece.len() + self.remaining);
                gathered.extend_from_slice(&piece);
            }
            if whole {
                let message = if gathered.is_empty() { piece } else { gathered.into() };
                parts::check(self.call.path(), &message[PREFIX..])?;
                if self.held.is_some() {
                    self.arrival.iter().for_each(|it| it.resize(message.len()));
                }
                return Ok(Some(message));
            }
        }
        Ok(None)
    }

    /// The next bytes to pass on. They never reach past the end of a message.
    async fn next(&mut self) -> Result<Option<Bytes>, Status> {
        while self.unread.is_empty() {
            let frame = match &mut self.held {
                Some(held) => {
                    let more = held.await_more(self.remaining, self.body.frame());
                    Box::pin(Arrival::during(self.arrival.as_ref(), self.remaining, more)).await?
                }
                None => self.body.frame().await,
            };
            let Some(frame) = frame else { return Ok(None) };
            let frame = frame.map_err(|error| Status::from_error(error.into()))?;
            self.unread = frame.into_data().unwrap_or_default();
        }
        let mut passed = 0;
        if self.remaining == 0 {
            passed = self.unread.len().min(PREFIX - self.prefix.len());
            self.prefix.extend(&self.unread[..passed]);
            if let [flag, a, b, c, d] = self.prefix[..] {
                if flag != 0 {
                    return Err(Malformed("its compression flag is set: send it plain").into());
                }
                self.prefix.clear();
                self.start(u32::from_be_bytes([a, b, c, d]) as usize).await?;
            }
        }
        let payload = self.remaining.min(self.unread.len() - passed);
        self.remaining -= payload;
        Ok(Some(self.unread.split_to(passed + payload)))
    }

    async fn start(&mut self, length: usize) -> Result<(), Status> {
        check_length(length)?;
        self.remaining = length;
        if length > SMALL {
            // Waiting for room while holding some could leave every caller waiting.
            self.held = None;
            if let Some(arrival) = &self.arrival {
                arrival.begin(length).await;
            }
            let room = self.rooms.reserve(length, &self.holders);
            self.held = Some(Box::pin(Arrival::during(self.arrival.as_ref(), length, room)).await?);
        }
        Ok(())
    }
}
