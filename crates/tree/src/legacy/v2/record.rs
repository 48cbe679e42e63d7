//! The parts of a commit record, and of a batch in a backup. Format 1's read as these too.

use bytes::Bytes;
use serde::Deserialize;

use crate::catalog::RuleChanges;
use crate::format::Digest;
use crate::format::batch::{self, ClientCommits, Identified};
use crate::format::entry::take_varint;
use crate::format::record::{self, Place};
use crate::legacy::{Absent, Upgrade, Versioned};
use crate::{Head, Root, Seq, ShardId};

/// No shard has so high a number.
const LEAST_DATE: u64 = 1 << 16;

/// Where the commit log stands after some record.
#[derive(Clone, Copy, Deserialize)]
pub struct Position {
    index: u64,
    term: u64,
    pub(crate) head: Head,
    pub(crate) time: u64,
    checksum: u32,
    end: Place,
}

impl Upgrade<record::Position> for Position {
    fn upgrade(self) -> record::Position {
        let Self { index, term, head, time, checksum, end } = self;
        record::Position { index, term, head, time, checksum, end }
    }
}

/// All of a batch but its operations.
#[derive(Deserialize)]
pub struct Summary {
    head: Head,
    commits: u32,
    time: u64,
    returned_seq: Seq,
    clients: Vec<Listed>,
    /// Its last varint is a kept date, if it is at least [`LEAST_DATE`].
    op_shards: Bytes,
}

impl Versioned for batch::Summary {
    type V1 = Absent;
    type V2 = Summary;
}

impl Upgrade<batch::Summary> for Summary {
    fn upgrade(self) -> batch::Summary {
        let mut op_shards = self.op_shards;
        let before_last = op_shards.split_last().map_or(&[][..], |(_, before)| before);
        let start = before_last.iter().rposition(|byte| *byte < 0x80).map_or(0, |at| at + 1);
        let kept_date = take_varint(&mut &op_shards[start..]).filter(|&last| last >= LEAST_DATE);
        if kept_date.is_some() {
            op_shards.truncate(start);
        }
        batch::Summary {
            head: self.head,
            commits: self.commits,
            skipped: 0,
            line: 0,
            time: self.time,
            kept_date: kept_date.unwrap_or(0),
            returned_seq: self.returned_seq,
            // Nothing says when it was saved, so its date stands for that.
            saved: batch::Stamp { seq: self.head.seq, time: self.time },
            rising_after: None,
            rules: RuleChanges::unknown_through(self.head.seq),
            clients: self.clients.upgrade(),
            handovers: Vec::new(),
            op_shards,
            elapsed: 0,
        }
    }
}

/// A client's name, and its commits in a batch.
#[derive(Deserialize)]
struct Listed(Bytes, Listing);

/// A `settled_below`, then each commit's number, place and perhaps digest. Format 1 had a `bool`
/// for `transient` where the variant's tag is.
#[derive(Deserialize)]
enum Listing {
    NamedV1(u64, Vec<(u64, u32)>),
    TransientV1(u64, Vec<(u64, u32)>),
    Named(u64, Vec<(u64, u32, Digest)>),
    Transient(u64, Vec<(u64, u32, Digest)>),
}

impl Upgrade<ClientCommits> for Listed {
    fn upgrade(self) -> ClientCommits {
        let Self(name, listing) = self;
        let transient = matches!(listing, Listing::TransientV1(..) | Listing::Transient(..));
        let identified = |(number, place, digest)| Identified {
            number,
            place,
            digest,
            ahead: shardroot_types::Ahead::Unknown,
        };
        let undigested = |(number, place)| identified((number, place, Digest::UNKNOWN));
        let (settled_below, commits) = match listing {
            Listing::NamedV1(below, all) | Listing::TransientV1(below, all) => {
                (below, all.into_iter().map(undigested).collect())
            }
            Listing::Named(below, all) | Listing::Transient(below, all) => {
                (below, all.into_iter().map(identified).collect())
            }
        };
        ClientCommits { name, transient, settled_below, commits }
    }
}

/// Where a batch's part lies in its shard's log.
#[derive(Deserialize)]
pub struct Placed {
    shard: ShardId,
    root: Root,
    log: Seq,
    offset: u64,
    len: u32,
    carried: bool,
}

impl Versioned for Vec<record::Placed> {
    type V1 = Absent;
    type V2 = Vec<Placed>;
}

impl Upgrade<record::Placed> for Placed {
    fn upgrade(self) -> record::Placed {
        let Self { shard, root, log, offset, len, carried } = self;
        record::Placed { shard, root, log, offset, len, carried }
    }
}
