//! The change feed. Each caller's reads history for itself until it has caught up with the fan.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use shardroot_store::observer::{Cursor, Feed, Sieve};
use shardroot_store::{Bytes, Memory, Seq, Use};
use shardroot_wire::{pb, status_of};
use tokio::time::{Instant, sleep};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

use super::fan::{Dealt, Seat};
use super::{CHUNK_BYTES, HEARTBEAT, View};
use crate::net::{Framed, frame};
use crate::pool::Form;
use crate::service::parcel::Parcel;
use crate::service::relay::{Copy, is_lack, pass_on};
use crate::service::{Sender, Service};

/// The pause of a feed that has caught up and has no seat yet.
const POLL: Duration = Duration::from_millis(5);

/// One caller's feed.
struct Following<'a> {
    service: &'a Arc<Service>,
    view: Arc<View>,
    form: Form,
    header: &'a pb::Header,
    sender: &'a Sender<Bytes>,
    /// It keeps up with what the caller has been given.
    sent: &'a mut Cursor,
}

impl Service {
    pub async fn watch(
        self: &Arc<Self>,
        request: pb::WatchRequest,
    ) -> Result<ReceiverStream<Result<Bytes, Status>>, Status> {
        let mut from = shardroot_wire::parse_cursor(&request.cursor)?;
        from.line = from.line.max(request.line);
        let header = request.header.clone().unwrap_or_default();
        let (form, sieve) = Form::of(&request, &self.serving(&header)?)?;
        let opened = async {
            let (view, head) = self.view(&header).await?;
            from.check_reached(head).map_err(status_of)?;
            let store = self.serving(&header)?;
            from.within(store.info()).map_err(status_of)?;
            if !store.may_have_passed(from.seq, from.line) {
                return Err(status_of(from.rolled_back()));
            }
            Ok((self.open_feed(&view, from, sieve).await?, view))
        };
        let opened = match opened.await {
            Err(lack) if is_lack(&lack) && self.may_relay(&header) => Err(lack),
            opened => Ok(opened?),
        };
        Ok(self.spawn_stream(async move |service, sender| {
            let ended = match opened {
                Ok((feed, view)) => {
                    let (service, header, sender, sent) = (&service, &header, &sender, &mut from);
                    let Err(ended) =
                        Following { service, view, form, header, sender, sent }.run(feed).await;
                    ended
                }
                Err(lack) => lack,
            };
            if !(is_lack(&ended) && service.may_relay(&header)) {
                return Err(ended);
            }
            let ask = |mut copy: Copy, header| {
                let request = pb::WatchRequest {
                    header,
                    cursor: text(from),
                    line: from.line,
                    ..request.clone()
                };
                async move { copy.watch(request).await }
            };
            let store = service.for_reads(&header).await?;
            let (batches, memory) =
                (service.relay_stream(&store, ended, ask).await?, store.memory().clone());
            drop(store);
            pass_on(batches, &memory, &sender).await
        }))
    }

    async fn open_feed(&self, view: &View, from: Cursor, sieve: Sieve) -> Result<Feed, Status> {
        let observer = view.observer.clone();
        self.read_history(move || observer.sifted_feed(Cursor { line: 0, ..from }, sieve)).await
    }

    /// The store's memory and head, if `view` still shows it and this copy keeps up. Otherwise a copy
    /// that has stopped would say that nothing is happening.
    pub(super) async fn vouch_for(
        &self,
        view: &View,
        header: &pb::Header,
    ) -> Result<(Memory, Seq), Status> {
        self.keeps_up().await?;
        let store = self.serving(header)?;
        if !view.is_of(&store) {
            return Err(Status::unavailable("the leader has changed: resume from the cursor"));
        }
        Ok((store.memory().clone(), store.head().seq))
    }
}

/// A cursor's line travels in a field of its own.
fn text(cursor: Cursor) -> String {
    Cursor { line: 0, ..cursor }.to_string()
}

impl Following<'_> {
    /// `cursor`, with the line of its `seq`.
    fn at(&self, cursor: Cursor) -> Result<Cursor, Status> {
        Ok(Cursor { line: self.service.serving(self.header)?.line_of(cursor.seq), ..cursor })
    }

    /// Sends the feed until it fails.
    async fn run(mut self, mut feed: Feed) -> Result<Infallible, Status> {
        loop {
            let seat = self.catch_up(feed).await?;
            while self.pass_on(seat.next().await).await? {}
            feed = self.service.open_feed(&self.view, *self.sent, seat.sieve.clone()).await?;
        }
    }

    /// Reads for itself, until it has a seat and has sent all that came before that.
    async fn catch_up(&mut self, mut feed: Feed) -> Result<Arc<Seat>, Status> {
        let (mut heartbeat, mut seat) = (Instant::now(), None);
        loop {
            let (memory, head) = self.service.vouch_for(&self.view, self.header).await?;
            let (after_seq, mut news) = (Some(self.sent.seq), None);
            if head > feed.cursor().seq {
                let form = self.form.clone();
                let next = move || {
                    let batch = form.batch(feed.advance(CHUNK_BYTES)?);
                    let has_changes = !(batch.changes.is_empty() && batch.notes.is_empty());
                    let (cursor, line) = (text(feed.cursor()), feed.cursor().line);
                    Ok((
                        frame(&pb::ChangeBatch { cursor, line, after_seq, ..batch }),
                        (has_changes, feed),
                    ))
                };
                let (batch, has_changes);
                (batch, (has_changes, feed)) = self.service.build(&memory, next).await?;
                news = has_changes.then_some(batch);
            }
            let cursor = self.at(feed.cursor())?;
            let is_caught_up = cursor.seq >= head || feed.is_caught_up();
            let is_seated = seat.as_ref().is_some_and(|&(_, from)| cursor.seq >= from);
            // A seat goes on from what was sent, so that must not lag.
            let is_due = Instant::now() >= heartbeat || (is_seated && cursor != *self.sent);
            if news.is_some() || is_due {
                let empty = pb::ChangeBatch {
                    cursor: text(cursor),
                    line: cursor.line,
                    after_seq,
                    ..<_>::default()
                };
                news.unwrap_or_else(|| Parcel::of(&empty, &memory)).send(self.sender).await?;
                (*self.sent, heartbeat) = (cursor, Instant::now() + HEARTBEAT);
            }
            match seat {
                Some((seat, _)) if is_seated => return Ok(seat),
                _ if !is_caught_up => {}
                Some(_) => sleep(POLL).await,
                None => {
                    let wanted = (self.form.clone(), feed.sieve().clone());
                    seat = self.service.take_seat(&self.view, wanted, cursor).await;
                    sleep(if seat.is_some() { Duration::ZERO } else { POLL }).await;
                }
            }
        }
    }

    /// Sends what it has not read for itself. Says whether more will be dealt.
    async fn pass_on(&mut self, dealt: Dealt) -> Result<bool, Status> {
        let Dealt { changes, charge, through, is_last } = dealt;
        let (after, (memory, _)) =
            (self.sent.seq, self.service.vouch_for(&self.view, self.header).await?);
        let cursor = self.at(Cursor { seq: through.max(after), ..*self.sent })?;
        let rest = pb::ChangeBatch {
            cursor: text(cursor),
            line: cursor.line,
            after_seq: Some(after),
            ..<_>::default()
        };
        let bytes: usize = changes.iter().map(|(_, change)| change.len()).sum();
        let mut framed = Framed::with_capacity(bytes + rest.encoded_len());
        for (_, change) in changes.into_iter().filter(|&(seq, _)| seq > after) {
            framed.buffer().extend_from_slice(&change);
        }
        rest.encode_raw(framed.buffer());
        let charge = charge.unwrap_or_else(|| memory.force(Use::Watchers, 0));
        Parcel::new(framed.finish(), &memory, charge).send(self.sender).await?;
        *self.sent = cursor;
        Ok(!is_last)
    }
}
