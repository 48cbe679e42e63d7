//! Says which copy of a store makes the backups in a place, and how recent they are.
//!
//! ```text
//! leases/N.lease = seal("shardroot lease", version, postcard(Lease))
//! ```
//!
//! The highest number counts. To renew the lease or to take it is to write the next number, which
//! only one can do. No backup relies on it to be correct: it only keeps copies from doing one job
//! twice. It names no deadline, so whoever waits for it to lapse needs no clock but its own.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use shardroot_store::format::{VERSION, seal, unseal};
use shardroot_store::observer::Snapshot;
use shardroot_store::{Head, Info};

use crate::backup::newest_readable;
use crate::line::{self, Owner};
use crate::record::{self, Numbers};
use crate::{Error, Place, Result};

const DIR: &str = "leases";
const MAGIC: &str = "shardroot lease";

/// What the copy that makes the backups tells the others, and a restore.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lease {
    /// That copy.
    pub holder: Holder,
    /// What the newest backup is known to have.
    pub covered: Option<Covered>,
    /// The map of the holder's cluster, encoded. It is empty outside a cluster.
    pub map: Vec<u8>,
}

/// A node and its directory. It stays the same through a restart.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holder {
    addr: String,
    owner: Owner,
}

/// A backup has every commit that was saved before some time. While a store is idle, that time
/// advances with no new backup.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Covered {
    pub(crate) info: Info,
    pub(crate) head: Head,
    /// In microseconds since 1970.
    pub(crate) until: u64,
}

impl Holder {
    /// The node at `addr`, whose directory `snapshot` is of. It fails if `place` would refuse that
    /// directory's backups, so that a stranger neither takes the lease nor believes it.
    pub fn admitted(place: &Place, addr: &str, snapshot: &Snapshot) -> Result<Self> {
        let owner = Owner::of(snapshot)?;
        if let Some(last) = newest_readable(place, &Numbers::list(place)?)? {
            line::admit(place, &last, snapshot.info(), &owner)?;
        }
        Ok(Self { addr: addr.into(), owner })
    }
}

impl Covered {
    /// The backup of `head` has all that the store of `info` had saved by `until`.
    pub fn new(info: Info, head: Head, until: SystemTime) -> Self {
        Self { info, head, until: record::micros(until) }
    }

    /// That time, if this speaks of the store and epoch of `info`.
    pub fn until(&self, info: Info) -> Option<SystemTime> {
        (self.info == info).then(|| UNIX_EPOCH + Duration::from_micros(self.until))
    }
}

impl Lease {
    /// The number that counts, or 0 if there is none, and its lease if that can be read.
    pub fn read(place: &Place) -> Result<(u64, Option<Self>)> {
        let Some(number) = numbers(place)?.into_iter().max() else { return Ok((0, None)) };
        let bytes = match place.get(&name(number)) {
            Err(Error::Damaged { .. }) => return Ok((number, None)),
            bytes => bytes?,
        };
        let body =
            unseal::<(&str, u32, &[u8])>(&bytes).filter(|it| (it.0, it.1) == (MAGIC, VERSION));
        Ok((number, body.and_then(|(.., body)| postcard::from_bytes(body).ok())))
    }

    /// Makes this the lease that follows number `last`. False if another came first.
    pub fn succeed(&self, place: &Place, last: u64) -> Result<bool> {
        let sealed = seal(&(MAGIC, VERSION, record::serialized(self)));
        if !place.put_new(&name(last + 1), sealed.into())? {
            return Ok(false);
        }
        // A number is free again once it is removed, so to have written it is not enough.
        let numbers = numbers(place)?;
        // The last one stays for a reader that has just listed it.
        place.remove(numbers.iter().copied().filter(|&it| it < last).map(name).collect())?;
        Ok(numbers.into_iter().max() == Some(last + 1))
    }
}

fn name(number: u64) -> String {
    format!("{DIR}/{number:010}.lease")
}

fn numbers(place: &Place) -> Result<Vec<u64>> {
    let number = |(object, _): (String, u64)| {
        object.strip_prefix(DIR)?.strip_prefix('/')?.strip_suffix(".lease")?.parse().ok()
    };
    Ok(place.list(DIR)?.into_iter().filter_map(number).collect())
}
