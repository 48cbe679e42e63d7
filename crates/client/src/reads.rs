//! Reads, batched on a stream. They change nothing, so they are safe to send again.

use shardroot_store::limits;
use shardroot_wire::{pb, repeated};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Code, Response, Status, Streaming};

use crate::lane::{Lane, Traffic};
use crate::route::{Node, Route};
use crate::window::{Slot, Window};
use crate::{Error, Read, Reads, Result};

/// Roughly what a query and each of its reads hold besides keys.
const OVERHEAD: usize = 100;

pub(crate) struct Queries;

pub(crate) struct Request {
    reads: Vec<pb::Read>,
    done: Box<dyn FnOnce(Result<Reads>) + Send>,
}

impl Lane<Queries> {
    pub fn query(&self, reads: Vec<Read>, done: impl FnOnce(Result<Reads>) + Send + 'static) {
        match self.admit(&reads) {
            Ok(cost) => self.push(Request { reads: repeated(reads), done: Box::new(done) }, cost),
            Err(error) => done(Err(error)),
        }
    }

    /// What `reads` cost the queue, if it can take them.
    fn admit(&self, reads: &[Read]) -> Result<usize> {
        let keys = reads.iter().map(|read| match read {
            Read::Get { key, .. } => key.len(),
            Read::Scan(scan) => scan.start.len() + scan.end.as_ref().map_or(0, |end| end.len()),
        });
        let cost = keys.sum::<usize>() + OVERHEAD * (1 + reads.len());
        if cost > limits::COMMIT_BYTES {
            return Err(Error::Invalid(format!(
                "read too large: {cost} bytes, and the limit is {}; split it",
                limits::COMMIT_BYTES
            )));
        }
        if reads.len() > limits::COMMIT_OPS {
            let (count, limit) = (reads.len(), limits::COMMIT_OPS);
            return Err(Error::Invalid(format!(
                "too many reads: {count}, and the limit is {limit}"
            )));
        }
        if !self.has_room() {
            let why = "overloaded: the client's queue of reads is full; wait for some answers";
            return Err(Error::Unavailable(why.into()));
        }
        Ok(cost)
    }
}

impl Traffic for Queries {
    type Request = Request;
    type Batch = pb::ReadBatch;
    type Answers = pb::AnswerBatch;

    async fn open(
        node: &Node,
        batches: ReceiverStream<pb::ReadBatch>,
    ) -> tonic::Result<Response<Streaming<pb::AnswerBatch>>> {
        node.rpc().read_stream(batches).await
    }

    fn new_batch(route: &Route, _: &Node) -> pb::ReadBatch {
        pb::ReadBatch { header: route.header(), queries: Vec::new() }
    }

    fn add(&mut self, window: &mut Window<Request>, batch: &mut pb::ReadBatch) {
        if let Some((_, tag, request)) = window.advance() {
            batch.queries.push(pb::Query { tag, reads: request.reads.clone() });
        }
    }

    fn settle(answers: pb::AnswerBatch, window: &mut Window<Request>, route: &Route) -> Result<()> {
        let mut result = Ok(());
        for pb::Reply { tag, result: reply } in answers.replies {
            let reads = match reply {
                Some(pb::reply::Result::Response(response)) => Ok(Reads::try_from(response)?),
                Some(pb::reply::Result::Failure(failure)) => Err(Status::from(failure)),
                None => Err(Status::internal("a reply has no result")),
            };
            match &reads {
                Ok(reads) => route.saw(reads.head.seq),
                Err(status) if status.code() == Code::Unavailable => {
                    result = Err(Error::Unavailable(status.message().into()));
                    continue;
                }
                Err(_) => {}
            }
            if let Some(slot) = window.take(tag) {
                (slot.request.done)(reads.map_err(Error::from));
            }
        }
        result
    }

    fn abandon(slot: Slot<Request>, error: &Error) {
        (slot.request.done)(Err(error.clone()));
    }
}
