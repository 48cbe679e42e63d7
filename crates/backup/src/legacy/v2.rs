//! Format 2, which releases 0.2.0 and 0.3.0 wrote. The second added fields at the end.

use std::time::SystemTime;

use serde::{Deserialize, Deserializer};
use shardroot_store::legacy::v2::Label;
use shardroot_store::legacy::{Absent, Upgrade, Versioned};
use shardroot_store::{Head, Info, Seq};

use super::v1;
use crate::lease::{self, Covered};
use crate::pack::{Chunk, Needs};
use crate::{owner, record};

/// Reads a field that release 0.2.0 ends before. The bytes are sealed, so none was cut off.
fn if_present<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    rest: D,
) -> Result<Option<T>, D::Error> {
    Ok(T::deserialize(rest).ok())
}

#[derive(Deserialize)]
pub struct Record {
    pub number: u64,
    pub info: Info,
    pub head: Head,
    pub time: u64,
    pub current_at: u64,
    pub line: u64,
    pub owner: Option<Owner>,
    pub store_bytes: u64,
    pub image: Vec<Option<Chunk>>,
    pub index: Vec<Chunk>,
    pub needs: Needs,
    pub history: Option<History>,
    #[serde(deserialize_with = "if_present")]
    pub trailer: Option<Trailer>,
    /// A hash of the name of its volume's disk.
    #[serde(deserialize_with = "if_present")]
    pub disk: Option<Option<u64>>,
}

impl Versioned for record::Record {
    type V1 = v1::Record;
    type V2 = Record;

    /// It ends before `hardware`, and a zero is `None`.
    fn take_v3(bytes: &[u8]) -> Option<(Self, &[u8])> {
        Some((postcard::from_bytes(&[bytes, &[0]].concat()).ok()?, &[]))
    }
}

impl Upgrade<record::Record> for Record {
    fn upgrade(self) -> record::Record {
        let volume = self.trailer.and_then(|trailer| trailer.volume);
        let volume =
            volume.map(|(device, path)| owner::Volume { device, path, disk: self.disk.flatten() });
        record::Record {
            version: 2,
            is_of_level_six: false,
            number: self.number,
            info: self.info,
            head: self.head,
            time: self.time,
            current_at: self.current_at,
            line: self.line,
            writer_line: 0,
            owner: self.owner.map(|owner| owner.upgrade().on(volume)),
            store_bytes: self.store_bytes,
            image: self.image,
            index: self.index,
            needs: self.needs,
            history: self.history.upgrade(),
            trailer: self.trailer.upgrade(),
            hardware: None,
            landmark: None,
        }
    }
}

#[derive(Clone, Copy, Deserialize)]
pub struct Trailer {
    /// A `seq` and a time.
    start: (Seq, u64),
    earlier_until: u64,
    last_full: u64,
    purge: Option<u64>,
    /// A device, and the hash of a path.
    volume: Option<(u64, u64)>,
    copy: u64,
    unfinished_full: (u64, u64),
}

impl Upgrade<record::Trailer> for Trailer {
    fn upgrade(self) -> record::Trailer {
        record::Trailer {
            start: record::Start { seq: self.start.0, time: self.start.1 },
            earlier_until: self.earlier_until,
            last_full: self.last_full,
            purge: self.purge,
            copy: self.copy,
            unfinished_full: self.unfinished_full,
        }
    }
}

#[derive(Deserialize)]
pub struct History {
    base: Option<u64>,
    base_seq: Seq,
    runs: Vec<(Seq, Chunk)>,
}

impl Upgrade<record::History> for History {
    fn upgrade(self) -> record::History {
        record::History { base: self.base, base_seq: self.base_seq, runs: self.runs }
    }
}

#[derive(Deserialize)]
pub struct Owner {
    label: Option<Label>,
    seated: bool,
    replicated: bool,
    inode: u64,
    born: Option<SystemTime>,
}

impl Upgrade<owner::Owner> for Owner {
    fn upgrade(self) -> owner::Owner {
        owner::Owner {
            label: self.label.upgrade(),
            seated: self.seated,
            replicated: self.replicated,
            directory: owner::Directory(self.inode, self.born),
            volume: None,
        }
    }
}

#[derive(Deserialize)]
pub struct Lease {
    addr: String,
    owner: Owner,
    covered: Option<Covered>,
    map: Vec<u8>,
    #[serde(deserialize_with = "if_present")]
    epoch: Option<Option<u64>>,
}

impl Versioned for lease::Lease {
    type V1 = Absent;
    type V2 = Lease;
}

impl Upgrade<lease::Lease> for Lease {
    fn upgrade(self) -> lease::Lease {
        let Self { addr, owner, covered, map, epoch } = self;
        let holder = lease::Holder { addr, owner: owner.upgrade(), epoch: epoch.flatten() };
        lease::Lease { holder, covered, map }
    }
}
