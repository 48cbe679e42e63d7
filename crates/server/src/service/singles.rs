//! Calls of one commit or one read, which is how most programs with no client of ours work.

use std::sync::Arc;

use hyper::body::Bytes;
use shardroot_wire::decode;
use shardroot_wire::pb::{self, answer, read};
use tonic::{Result, Status};

use super::Service;
use crate::net::{Carried, Who, frame, outflow};
use crate::shares::Share;
use crate::top::Asked;

/// Which call it is.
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
}

impl Service {
    /// The framed reply to `request`, and any root that it returns.
    pub async fn single(
        self: &Arc<Self>,
        call: Single,
        (who, share): (&Who, &Share),
        request: Bytes,
    ) -> Result<(Bytes, Option<Carried>)> {
        let reply = match call {
            Single::Commit => {
                let request: pb::CommitRequest = decode(request)?;
                request.commit.iter().for_each(|commit| self.top.note(who, Asked::Commit(commit)));
                let (receipt, carried) = self.commit(request, who, share).await?;
                return Ok((frame(&receipt), Some(carried)));
            }
            Single::Get => {
                let pb::GetRequest { header, get } = decode(request)?;
                match self.read_one(who, header, get.map(read::Kind::Get)).await? {
                    (head, Some(answer::Kind::Value(value))) => {
                        frame(&pb::GetResponse { head, value: Some(value) })
                    }
                    _ => return Err(Status::internal("a get gave no value")),
                }
            }
            Single::Scan => {
                let pb::ScanRequest { header, scan } = decode(request)?;
                match self.read_one(who, header, scan.map(read::Kind::Scan)).await? {
                    (head, Some(answer::Kind::Page(page))) => {
                        frame(&pb::ScanResponse { head, page: Some(page) })
                    }
                    _ => return Err(Status::internal("a scan gave no page")),
                }
            }
            Single::Read => {
                let pb::ReadRequest { header, reads } = decode(request)?;
                frame(&self.count_and_read(who, header, reads).await?)
            }
        };
        match self.replica.store() {
            Some(store) => Ok((outflow::charged(reply, store.memory())?, None)),
            None => Ok((reply, None)),
        }
    }

    async fn count_and_read(
        self: &Arc<Self>,
        who: &Who,
        header: Option<pb::Header>,
        reads: Vec<pb::Read>,
    ) -> Result<pb::ReadResponse> {
        let group = header.as_ref().and_then(|header| header.group.as_ref());
        self.top.note(who, Asked::Reads(group, &reads));
        self.read(header, reads).await
    }

    async fn read_one(
        self: &Arc<Self>,
        who: &Who,
        header: Option<pb::Header>,
        kind: Option<read::Kind>,
    ) -> Result<(Option<pb::Head>, Option<answer::Kind>)> {
        let mut response = self.count_and_read(who, header, vec![pb::Read { kind }]).await?;
        Ok((response.head, response.answers.pop().and_then(|answer| answer.kind)))
    }
}
