//! A client's stream of commits or of reads: [direct](crate::direct) where its connection has that,
//! and otherwise gRPC's.

use std::task::{Context, Poll, ready};

use futures_util::future::{BoxFuture, FutureExt, TryFutureExt};
use futures_util::stream::{self, BoxStream, StreamExt};
use prost::bytes::{Buf, BufMut, Bytes};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::PollSender;
use tonic::codegen::http::HeaderMap;
use tonic::codegen::http::header::USER_AGENT;
use tonic::metadata::MetadataMap;
use tonic::transport::Channel;
use tonic::{Code, Request, Response, Result, Status};

use crate::direct::{Connection, Incoming, Outgoing, Received, Rest, encode_head, parse_headers};
use crate::encoded::{self, Batch};
use crate::target::user_agent;
use crate::{Line, MAX_MESSAGE_BYTES, PREFIX, Task, decode, pb};

/// A stream of batches, and of their answers. It moves only while [`poll_next`](Self::poll_next) is called.
pub struct Call<B: Batch> {
    way: Way<B>,
    is_closed: bool,
}

enum Way<B: Batch> {
    /// Only a connection can say which way it has.
    Connecting(BoxFuture<'static, Result<Way<B>>>),
    Direct(Direct),
    Grpc(Grpc<B>),
    Ended,
}

struct Direct {
    incoming: Incoming,
    outgoing: Outgoing,
    /// No batch may leave before the node knows the call.
    is_held: bool,
    has_ended: bool,
    /// Received, and not yet decoded.
    unread: Bytes,
    /// The start of a message that spans frames.
    gathered: Vec<u8>,
    /// A connection ends with its last channel.
    _channel: Channel,
}

/// It is read to its end even if it is dropped.
///
/// Dropping the answers does not cancel a call whose requests wait for flow control. The node would
/// stop taking requests once its answers went unread, and those that it had not taken would fill
/// their part of the connection's window for good. A few such calls block all others on it.
struct Grpc<B: Batch> {
    batches: PollSender<B>,
    answers: BoxStream<'static, Result<B::Answers>>,
    runtime: Handle,
    /// The connection that it began on, how many answers it waits for, and its rest if that is none.
    connection: Option<Connection>,
    due: usize,
    rest: Option<Rest>,
}

impl<B: Batch> Call<B> {
    /// With a `task`, no batch leaves before the node knows the stream. Call this within a runtime.
    pub fn open(line: &Line, task: Option<Task>) -> Self {
        let way = Way::on(line, task).unwrap_or_else(|| {
            let line = line.clone();
            Way::Connecting(Box::pin(async move {
                let mut rpc = pb::store_client::StoreClient::new(line.channel.clone());
                let located = rpc.locate(pb::LocateRequest::default()).await;
                let grpc = |_| Way::Grpc(Grpc::open(&line, task));
                Way::on(&line, task).map_or_else(|| located.map(grpc), Ok)
            }))
        });
        Self { way, is_closed: false }
    }

    /// Waits for room for one batch. A call that has failed or was closed never has any.
    pub fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let is_ready = match &mut self.way {
            _ if self.is_closed => false,
            Way::Direct(direct) => direct.is_ready(context),
            Way::Grpc(grpc) => matches!(grpc.batches.poll_reserve(context), Poll::Ready(Ok(()))),
            Way::Connecting(_) | Way::Ended => false,
        };
        if is_ready { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Sends a batch for which there is room. On a direct call this thread writes it to the socket.
    pub fn send(&mut self, batch: B) {
        match &mut self.way {
            Way::Direct(direct) => {
                let length = batch.encoded_len();
                let mut message = Vec::with_capacity(PREFIX + length);
                message.put_u8(0);
                message.put_u32(length as u32);
                batch.encode(&mut message);
                assert_eq!(message.len(), PREFIX + length);
                direct.outgoing.ask(message.into(), batch.requests());
            }
            Way::Grpc(grpc) => {
                (grpc.due, grpc.rest) = (grpc.due + batch.requests(), None);
                grpc.batches.send_item(batch).ok();
            }
            Way::Connecting(_) | Way::Ended => {}
        }
    }

    /// Sends no more. The node ends the call once all that was sent is answered.
    pub fn close(&mut self) {
        self.is_closed = true;
    }

    /// The next answers. Nothing follows an error.
    pub fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Option<Result<B::Answers>>> {
        let next = ready!(self.poll_way(context));
        if !matches!(next, Ok(Some(_))) {
            self.way = Way::Ended;
        }
        Poll::Ready(next.transpose())
    }

    fn poll_way(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<B::Answers>>> {
        match &mut self.way {
            Way::Connecting(connecting) => {
                self.way = ready!(connecting.poll_unpin(context))?;
                // Its caller may have asked for room already.
                context.waker().wake_by_ref();
                Poll::Pending
            }
            Way::Direct(direct) => {
                if self.is_closed && !direct.has_ended && direct.is_ready(context) {
                    direct.outgoing.end(&HeaderMap::new());
                    direct.has_ended = true;
                }
                let answers = ready!(direct.poll_message(context))?.map(decode).transpose()?;
                answers.iter().for_each(|it| direct.outgoing.note_answers(B::answered(it)));
                Poll::Ready(Ok(answers))
            }
            Way::Grpc(grpc) => {
                if self.is_closed {
                    grpc.close();
                }
                let answers = ready!(grpc.answers.poll_next_unpin(context)).transpose()?;
                grpc.due = grpc.due.saturating_sub(answers.as_ref().map_or(0, B::answered));
                if grpc.due == 0 && !self.is_closed {
                    grpc.rest =
                        grpc.rest.take().or_else(|| grpc.connection.as_ref().map(Connection::rest));
                }
                Poll::Ready(Ok(answers))
            }
            Way::Ended => Poll::Ready(Ok(None)),
        }
    }
}

impl<B: Batch> Way<B> {
    /// `None` while `line` has no connection.
    fn on(line: &Line, task: Option<Task>) -> Option<Self> {
        let connection = line.connection().filter(|it| it.is_settled())?;
        let mut headers = metadata(task).into_headers();
        headers.insert(USER_AGENT, user_agent());
        let Some((incoming, mut outgoing)) = connection.open(&encode_head(B::PATH, &headers))
        else {
            return Some(Self::Grpc(Grpc::open(line, task)));
        };
        if task.is_some() {
            outgoing.announce();
        }
        Some(Self::Direct(Direct {
            incoming,
            outgoing,
            is_held: task.is_some(),
            has_ended: false,
            unread: Bytes::new(),
            gathered: Vec::new(),
            _channel: line.channel.clone(),
        }))
    }
}

fn metadata(task: Option<Task>) -> MetadataMap {
    let mut metadata = MetadataMap::new();
    task.into_iter().for_each(|task| task.put(&mut metadata));
    metadata
}

impl Direct {
    fn is_ready(&mut self, context: &mut Context<'_>) -> bool {
        self.is_held = self.is_held && self.outgoing.poll_known(context).is_pending();
        !self.is_held && matches!(self.outgoing.poll_ready(context), Poll::Ready(Ok(())))
    }

    fn poll_message(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Bytes>>> {
        loop {
            if let Some(message) = self.take_message() {
                return Poll::Ready(Ok(Some(message)));
            }
            self.unread = match ready!(self.incoming.poll_next(context)) {
                Ok(Received::Data(data)) => data,
                Ok(Received::End(trailers)) => {
                    return Poll::Ready(outcome(&trailers).map(|()| None));
                }
                Err(error) => return Poll::Ready(Err(Status::unavailable(error.to_string()))),
            };
        }
    }

    /// With `None`, it has taken all that was unread.
    fn take_message(&mut self) -> Option<Bytes> {
        let Self { unread, gathered, .. } = self;
        let length_of = |start: &[u8]| Some(PREFIX + start.get(1..PREFIX)?.get_u32() as usize);
        if gathered.is_empty()
            && let Some(length) = length_of(unread).filter(|&length| length <= unread.len())
        {
            let mut message = match length == unread.len() {
                true => std::mem::take(unread),
                false => unread.split_to(length),
            };
            message.advance(PREFIX);
            return Some(message);
        }
        while !unread.is_empty() {
            let lacking = length_of(gathered).unwrap_or(PREFIX) - gathered.len();
            gathered.reserve(lacking.min(MAX_MESSAGE_BYTES));
            gathered.extend_from_slice(&unread.split_to(lacking.min(unread.len())));
            if length_of(gathered) == Some(gathered.len()) {
                return Some(Bytes::from(std::mem::take(gathered)).slice(PREFIX..));
            }
        }
        None
    }
}

/// What a node's `trailers` say of a call.
fn outcome(trailers: &[u8]) -> Result<()> {
    match parse_headers(trailers).as_ref().and_then(Status::from_header_map) {
        Some(status) if status.code() == Code::Ok => Ok(()),
        Some(status) => Err(status),
        None => Err(Status::unknown("the call has ended with no status")),
    }
}

impl<B: Batch> Grpc<B> {
    fn open(line: &Line, task: Option<Task>) -> Self {
        let (channel, connection) = (line.channel.clone(), line.connection());
        let (sender, mut receiver) = mpsc::channel(2);
        let mut batches = Some(stream::poll_fn(move |context| receiver.poll_recv(context)));
        let opening = async move {
            let (release, held) = oneshot::channel();
            let mut release = Some(release);
            let mut let_go = || release.take().zip(batches.take()).map(|(to, it)| to.send(it).ok());
            if task.is_none() {
                let_go();
            }
            let mut request = Request::new(stream::once(held).flat_map(stream::iter).flatten());
            *request.metadata_mut() = metadata(task);
            encoded::open(channel, request).await.inspect(|_| _ = let_go())
        };
        let answers = opening.map_ok(Response::into_inner).try_flatten_stream().fuse().boxed();
        let (batches, runtime) = (PollSender::new(sender), Handle::current());
        Self { batches, answers, runtime, connection, due: 0, rest: None }
    }

    fn close(&mut self) {
        self.batches.abort_send();
        self.batches.close();
        self.rest = None;
    }
}

impl<B: Batch> Drop for Grpc<B> {
    fn drop(&mut self) {
        let mut answers = std::mem::replace(&mut self.answers, stream::empty().boxed());
        self.runtime.spawn(async move { while let Some(Ok(_)) = answers.next().await {} });
    }
}
