//! A place in the change feed that outlives the process that reached it.

use std::fmt;
use std::str::FromStr;

use crate::catalog::Info;
use crate::{Error, Result, Seq};

/// Where a feed resumes. As text it is `SEQ`, or `SEQ@STORE.EPOCH`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// The last commit that was seen.
    pub seq: Seq,
    /// Whose `seq` that is. With none, any store takes it for its own.
    pub origin: Option<Origin>,
}

/// One line of history: within it, a `seq` always means the same commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    /// Starts after `seq`, in whichever store is asked.
    pub fn after(seq: Seq) -> Self {
        Self { seq, origin: None }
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

    /// The same place, tied to the store `info`, unless it is another's.
    pub(super) fn within(self, info: Info) -> Result<Self> {
        let problem = match self.origin {
            Some(origin) if origin.id != info.id => "belongs to another store",
            Some(origin) if origin.epoch != info.epoch => {
                "belongs to another epoch: a restore or a forced recovery has since given its seq a \
                 new meaning"
            }
            _ => return Ok(Self { origin: Some(info.into()), ..self }),
        };
        Err(Error::Invalid(format!("the cursor {self} {problem}; start again from a dump")))
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.seq)?;
        self.origin.map_or(Ok(()), |Origin { id, epoch }| write!(formatter, "@{id:x}.{epoch:x}"))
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
            let id = u128::from_str_radix(id, 16).ok()?;
            let epoch = u64::from_str_radix(epoch, 16).ok()?;
            Some(Cursor { seq: seq.parse().ok()?, origin: Some(Origin { id, epoch }) })
        };
        parse().ok_or_else(|| {
            Error::Invalid(format!("`{text}` is neither a seq nor a cursor that a feed gave"))
        })
    }
}
