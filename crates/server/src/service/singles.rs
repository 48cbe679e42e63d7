//! Calls of one commit or one read, which is how most programs with no client of ours work.

use std::sync::Arc;

use hyper::body::Bytes;
use shardroot_store::{Memory, Use};
use shardroot_wire::decode;
use shardroot_wire::pb::{self, read};
use shardroot_wire::read_stream::{put_lone_response, put_response, wide_parts};
use tonic::Result;

use super::Service;
use super::answer_room::{room_to_decode, with_room};
use crate::net::outflow::holding;
use crate::net::{Carried, Framed, Who, frame};
use crate::shares::Share;
use crate::top::Asked;

/// Which call it is.
#[derive(Clone, Copy)]
pub(crate) enum Single {
    Commit,
    Get,
    Scan,
    Read,
}

impl Single {
    pub fn at(path: &str) -> Option<Self> {
        Some(match path.strip_prefix("/shardroot.v1.Store/")? {
            "Commit" => Self::Commit,
            "Get" => Self::Get,
            "Scan" => Self::Scan,
            "Read" => Self::Read,
            _ => return None,
        })
    }

    fn decode_read(self, request: Bytes) -> Result<pb::ReadRequest> {
        let (header, kind) = match self {
            Self::Get => decode(request)
                .map(|pb::GetRequest { header, get }| (header, get.map(read::Kind::Get)))?,
            Self::Scan => decode(request)
                .map(|pb::ScanRequest { header, scan }| (header, scan.map(read::Kind::Scan)))?,
            Self::Read | Self::Commit => return decode(request),
        };
        Ok(pb::ReadRequest { header, reads: vec![pb::Read { kind }] })
    }
}

impl Service {
    /// The framed reply to `request`, and any root that it returns. `received` is the room that it came in.
    pub async fn single(
        self: &Arc<Self>,
        call: Single,
        (who, share): (&Who, &Share),
        (request, received): (Bytes, impl Send),
    ) -> Result<(Bytes, Option<Carried>)> {
        let Single::Commit = call else {
            return Ok((self.single_read(call, who, request).await?, None));
        };
        let request: pb::CommitRequest = decode(request)?;
        request.commit.iter().for_each(|commit| self.top.note(who, Asked::Commit(commit)));
        drop(received);
        let (receipt, carried) = self.commit(request, who, share).await?;
        Ok((frame(&receipt), Some(carried)))
    }

    async fn single_read(
        self: &Arc<Self>,
        call: Single,
        who: &Who,
        request: Bytes,
    ) -> Result<Bytes> {
        // With no store, the read only learns why.
        let memory = self.replica.store().map_or_else(|| Memory::new(0), |it| it.memory().clone());
        let (memory, wide, mut is_first) = (&memory, wide_parts(&request)?, true);
        let attempt = |most| {
            let (request, is_first) = (request.clone(), std::mem::take(&mut is_first));
            async move {
                let room = match wide {
                    Some(parts) => Some(room_to_decode(memory, request.len(), parts).await),
                    None => None,
                };
                let pb::ReadRequest { header, reads } = call.decode_read(request)?;
                if is_first {
                    let group = header.as_ref().and_then(|header| header.group.as_ref());
                    self.top.note(who, Asked::Reads(group, &reads));
                }
                let built = self.read(header, reads, most).await?;
                Ok(built.map(|mut built| {
                    built.room.extend(room);
                    built
                }))
            }
        };
        let encode = |answers, len| {
            let mut framed = Framed::with_capacity(len);
            let put = if let Single::Read = call { put_response } else { put_lone_response };
            put(framed.buffer(), answers);
            framed
        };
        let (reply, room) =
            with_room((memory, None), (None, wide.unwrap_or(0)), attempt, encode).await?;
        let room = room.map_or_else(|| memory.force(Use::Readers, reply.len() as u64), |it| it.1);
        Ok(holding(reply.into_vec(), room))
    }
}
