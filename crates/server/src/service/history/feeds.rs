//! The change feed. A [fan](super::fan) reads history for it. It reads for itself only while it is given
//! more than a tray holds, so that its caller sets the pace, or when a fan has met an error.

use std::convert::Infallible;
use std::sync::Arc;

use prost::Message;
use shardroot_store::observer::{Cursor, Feed, Sieve};
use shardroot_store::{Bytes, Memory, Seq, Use};
use shardroot_wire::{pb, status_of};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

use super::fan::{Card, Dealt, End, Seat};
use super::{CHUNK_BYTES, View};
use crate::net::{Framed, frame};
use crate::pool::Form;
use crate::service::parcel::Parcel;
use crate::service::relay::{Copy, is_lack, pass_on};
use crate::service::rope::Rope;
use crate::service::{Sender, Service};

/// A feed that finds less than this in a read of some megabytes goes back to sharing its reads.
const WORTH_A_READ: usize = CHUNK_BYTES / 16;

/// Where a feed's changes come from.
enum Source {
    /// With the first that it was dealt.
    Fan(Arc<Seat>, Dealt),
    Own(Box<Feed>),
}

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
        let (form, sieve) = Form::of(&request, &self.streaming(&header)?)?;
        let opened = async {
            let (view, head) = self.view(&header).await?;
            from.check_reached(head).map_err(status_of)?;
            let store = self.serving(&header)?;
            from = from.within(store.info()).map_err(status_of)?;
            if !store.may_have_passed(from.seq, from.line) {
                return Err(status_of(from.rolled_back()));
            }
            sieve.check(store.info().shards).map_err(status_of)?;
            drop(store);
            Ok((self.join_fan(&view, (form.clone(), sieve), from, head).await?, view))
        };
        let opened = match opened.await {
            Err(lack) if is_lack(&lack) && self.may_relay(&header) => Err(lack),
            opened => Ok(opened?),
        };
        Ok(self.spawn_stream(async move |service, sender| {
            let ended = match opened {
                Ok((source, view)) => {
                    let (service, header, sender, sent) = (&service, &header, &sender, &mut from);
                    let Err(ended) =
                        Following { service, view, form, header, sender, sent }.run(source).await;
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

    /// Fails unless history reaches back to `from`. A caller takes any message for a sign of that.
    async fn join_fan(
        self: &Arc<Self>,
        view: &Arc<View>,
        wanted: (Form, Sieve),
        from: Cursor,
        head: Seq,
    ) -> Result<Source, Status> {
        let seat = self.take_seat(view, wanted, (from.seq, head));
        match seat.next().await {
            Dealt { end: Some(end), through, .. } if through == from.seq => {
                self.leave_fan(view, &seat, from, end).await
            }
            first => Ok(Source::Fan(seat, first)),
        }
    }

    async fn leave_fan(
        &self,
        view: &View,
        seat: &Seat,
        from: Cursor,
        end: End,
    ) -> Result<Source, Status> {
        if let End::Failed(status) = end {
            return Err(status);
        }
        let (observer, sieve) = (view.observer.clone(), seat.sieve.clone());
        let open = move || observer.sifted_feed(Cursor { line: 0, ..from }, sieve);
        self.read_history(open).await.map(Box::new).map(Source::Own)
    }

    /// The store's memory and head, if `view` still shows it and this copy keeps up. Otherwise a copy
    /// that has stopped would say that nothing is happening.
    pub(super) async fn vouch_for(
        &self,
        view: &View,
        header: &pb::Header,
    ) -> Result<(Memory, Seq), Status> {
        self.keeps_up().await?;
        let store = self.streaming(header)?;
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

    /// A batch with no changes yet, which goes on from what was sent to `cursor`.
    fn batch_to(&self, cursor: Cursor) -> pb::ChangeBatch {
        let (after_seq, line) = (Some(self.sent.seq), cursor.line);
        pb::ChangeBatch { cursor: text(cursor), line, after_seq, ..<_>::default() }
    }

    /// Sends the feed until it fails.
    async fn run(mut self, mut source: Source) -> Result<Infallible, Status> {
        loop {
            source = match source {
                Source::Fan(seat, mut dealt) => loop {
                    if let Some(end) = self.pass_on(dealt).await? {
                        break self.service.leave_fan(&self.view, &seat, *self.sent, end).await?;
                    }
                    dealt = seat.next().await;
                },
                Source::Own(feed) => {
                    let wanted = (self.form.clone(), feed.sieve().clone());
                    let head = self.read_alone(feed).await?;
                    self.service.join_fan(&self.view, wanted, *self.sent, head).await?
                }
            };
        }
    }

    /// Reads for itself while that is worth it, and sends all that it has read. Gives the store's head.
    async fn read_alone(&mut self, mut feed: Box<Feed>) -> Result<Seq, Status> {
        let _behind = self.service.count_as_behind();
        loop {
            let (memory, head) = self.service.vouch_for(&self.view, self.header).await?;
            let (form, after) = (self.form.clone(), self.sent.seq);
            let share = memory.limit(Use::Watchers) as usize;
            let next = move || {
                let batch = form.batch(feed.advance(CHUNK_BYTES)?);
                let (cursor, line) = (text(feed.cursor()), feed.cursor().line);
                let batch = pb::ChangeBatch { cursor, line, after_seq: Some(after), ..batch };
                // Shared values keep their whole records, so only the few messages beyond the share do that.
                let bytes = batch.encoded_len();
                let framed =
                    if bytes > share { Rope::framing(&batch) } else { frame(&batch).into() };
                Ok((framed, (bytes, feed)))
            };
            let (batch, bytes);
            (batch, (bytes, feed)) = self.service.build(&memory, next).await?;
            self.service.metrics.feed_commits_read.inc_by(feed.cursor().seq - after);
            // With no commit read it does not know its line.
            if feed.cursor().seq > after {
                batch.send(self.sender).await?;
                *self.sent = Cursor { partition: self.sent.partition, ..feed.cursor() };
            }
            if bytes < WORTH_A_READ || feed.is_caught_up() {
                return Ok(head);
            }
        }
    }

    /// Sends what it was dealt, and says why no more will be, if so.
    async fn pass_on(&mut self, dealt: Dealt) -> Result<Option<End>, Status> {
        let Dealt { cards, charge, through, end } = dealt;
        let (memory, _) = self.service.vouch_for(&self.view, self.header).await?;
        let last = self.at(Cursor { seq: through, ..*self.sent })?;
        // A batch's line is that of each of its changes.
        let batch = |run: &[Card], cursor: Cursor, this: &Self| {
            let rest = this.batch_to(cursor);
            let bytes: usize = run.iter().map(|card| card.encoded.len()).sum();
            let mut framed = Framed::with_capacity(bytes + rest.encoded_len());
            run.iter().for_each(|card| framed.buffer().extend_from_slice(&card.encoded));
            rest.encode_raw(framed.buffer());
            framed.finish()
        };
        let own = cards.iter().rposition(|card| card.line != last.line).map_or(0, |at| at + 1);
        for run in cards[..own].chunk_by(|a, b| a.line == b.line) {
            let Card { seq, line, .. } = run[run.len() - 1];
            let cursor = Cursor { seq, line, ..last };
            let framed = batch(run, cursor, self);
            Parcel::new(framed, &memory, memory.force(Use::Watchers, 0)).send(self.sender).await?;
            *self.sent = cursor;
        }
        let framed = batch(&cards[own..], last, self);
        drop(cards);
        let charge = charge.unwrap_or_else(|| memory.force(Use::Watchers, 0));
        Parcel::new(framed, &memory, charge).send(self.sender).await?;
        *self.sent = last;
        Ok(end)
    }
}
