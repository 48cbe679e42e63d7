//! A place in the change feed that outlives the process that reached it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Info;
use crate::{Error, Result, Seq};

/// The epoch of a store that was never restored or forced to recover.
const FIRST_EPOCH: u64 = 1;

/// Where a feed resumes. As text it is `SEQ`, `SEQ@STORE.EPOCH`, `SEQ@STORE.EPOCH.LINE` or
/// `SEQ@STORE.EPOCH.pPARTITION`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// The last commit that was seen.
    pub seq: Seq,
    /// Whose `seq` that is. With none, only a store that is in its first epoch takes it.
    pub origin: Option<Origin>,
    /// The run of a writer that gave that `seq` or went on from it, or 0. It shows a rollback.
    pub line: u64,
    /// With no line, it tells apart the partitions that release 0.2.0 split from one store.
    pub partition: Option<u32>,
}

/// One line of history: within it, a `seq` always means the same commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// See [`Info::id`].
    pub id: u128,
    /// See [`Info::epoch`].
    pub epoch: u64,
}

impl From<Info> for Origin {
    fn from(Info { id, epoch, .. }: Info) -> Self {
        Self { id, epoch }
    }
}

impl Cursor {
    /// Starts after `seq` of the store and epoch that `origin` names.
    pub fn at(origin: impl Into<Origin>, seq: Seq) -> Self {
        Self { origin: Some(origin.into()), ..Self::after(seq) }
    }

    /// Starts after a bare `seq`. A store that was ever restored or forced to recover refuses any
    /// but 0, since it cannot tell which of its histories is meant.
    pub fn after(seq: Seq) -> Self {
        Self { seq, origin: None, line: 0, partition: None }
    }

    /// Fails if this lies beyond `head`, which must be the store's latest `seq`.
    pub fn check_reached(self, head: Seq) -> Result<()> {
        if self.seq <= head {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "cannot start after seq {}, since the store is only at {head}: it is another \
             partition, or was rolled back; check the target, or start again from a dump",
            self.seq
        )))
    }

    /// The error of a store that has given this `seq` to another commit.
    pub fn rolled_back(self) -> Error {
        Error::Invalid(format!(
            "the cursor {self} is of commits that the store has lost: it was rolled back; start \
             again from a dump"
        ))
    }

    /// The same place, tied to the store's `partition` if it has one, unless it is another's.
    pub fn in_partition(self, partition: Option<u32>) -> Result<Self> {
        match self.partition.zip(partition) {
            Some((own, other)) if own != other => Err(Error::Invalid(format!(
                "the cursor {self} belongs to partition {own}, and this is {other}: check the target"
            ))),
            _ => {
                Ok(Self { partition: partition.filter(|_| self.line == 0 && self.seq > 0), ..self })
            }
        }
    }

    /// The same place, tied to the store `info`, unless it is another's.
    pub fn within(self, info: Info) -> Result<Self> {
        let problem = match self.origin {
            Some(origin) if origin.id != info.id => "belongs to another store",
            Some(origin) if origin.epoch != info.epoch => {
                "belongs to another epoch: a restore or a forced recovery has since given its seq a \
                 new meaning"
            }
            None if self.seq > 0 && info.epoch != FIRST_EPOCH => {
                return Err(Error::Invalid(format!(
                    "seq {} names no epoch, and a restore or a forced recovery may have given it \
                     to another commit: start again from a dump, or give the cursor {} if it is \
                     a seq of this epoch",
                    self.seq,
                    Self::at(info, self.seq)
                )));
            }
            _ => return Ok(Self { origin: Some(info.into()), ..self }),
        };
        Err(Error::Invalid(format!("the cursor {self} {problem}; start again from a dump")))
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.seq)?;
        let Some(Origin { id, epoch }) = self.origin else { return Ok(()) };
        write!(formatter, "@{id:x}.{epoch:x}")?;
        match (self.line, self.partition) {
            (0, None) => Ok(()),
            (0, Some(partition)) => write!(formatter, ".p{partition}"),
            (line, _) => write!(formatter, ".{line:x}"),
        }
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let Some((seq, origin)) = text.split_once('@') else {
                return text.parse().ok().map(Cursor::after);
            };
            let (id, epoch) = origin.split_once('.')?;
            let (epoch, line) = epoch.split_once('.').unwrap_or((epoch, "0"));
            let (line, partition) = match line.strip_prefix('p') {
                Some(partition) => (0, Some(partition.parse().ok()?)),
                None => (u64::from_str_radix(line, 16).ok()?, None),
            };
            let id = u128::from_str_radix(id, 16).ok()?;
            let epoch = u64::from_str_radix(epoch, 16).ok()?;
            Some(Cursor {
                seq: seq.parse().ok()?,
                origin: Some(Origin { id, epoch }),
                line,
                partition,
            })
        };
        parse().ok_or_else(|| {
            Error::Invalid(format!("`{text}` is neither a seq nor a cursor that a feed gave"))
        })
    }
}
