//! Says which copy of a store makes the backups in a place, and how recent they are.
//!
//! ```text
//! leases/N.lease = seal("shardroot lease", version, postcard(Lease))
//! leases/current = seal(Covered)
//! ```
//!
//! The highest number counts. To renew the lease or to take it is to write the next number, which
//! only one can do. No backup relies on it to be correct: it only keeps copies from doing one job
//! twice. It names no deadline, so whoever waits for it to lapse needs no clock but its own.

use std::cmp::Ordering;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use shardroot_store::format::{Versioned, is_readable, seal, unseal};
use shardroot_store::observer::Snapshot;
use shardroot_store::{Head, Info};

use crate::encoding::{micros, serialized};
use crate::error::if_whole;
use crate::latest::OBSERVER_LAG;
use crate::layout::LEASES;
use crate::line;
use crate::owner::Owner;
use crate::record::{self, Numbers, Record, newest_readable};
use crate::{Error, Place, Result, history, newest};

/// Where a backup that found the store unchanged says so.
const CURRENT: &str = "leases/current";
const MAGIC: &str = "shardroot lease";
/// Leases name the earliest format that their readers must know, so that those can share a place.
const VERSION: u32 = 4;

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
    pub(crate) addr: String,
    pub(crate) owner: Owner,
    /// Releases up to 0.2.0 did not give it.
    pub(crate) epoch: Option<u64>,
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
        Ok(Self::new(addr, owner, snapshot.info().epoch))
    }

    fn new(addr: &str, owner: Owner, epoch: u64) -> Self {
        Self { addr: addr.into(), owner: owner.on(None), epoch: Some(epoch) }
    }

    /// Whether `other` is this node and directory.
    pub fn is(&self, other: &Self) -> bool {
        (&self.addr, self.owner) == (&other.addr, other.owner)
    }

    /// Whether it is a node of the same partition and generation as the directory of `snapshot`.
    pub fn is_peer_of(&self, snapshot: &Snapshot) -> Result<bool> {
        Ok(self.owner.generation_against(&Owner::of(snapshot)?) == Some(Ordering::Equal))
    }

    /// Greater if `other` is from before its partition was restored, recreated or forced to recover.
    /// Only nodes of one partition differ, since a restored directory's epoch is random.
    pub fn recency(&self, other: &Self) -> Ordering {
        let epoch = self.epoch.zip(other.epoch).map_or(Ordering::Equal, |(a, b)| a.cmp(&b));
        self.owner.generation_against(&other.owner).map_or(Ordering::Equal, |it| it.then(epoch))
    }
}

impl Covered {
    /// The backup of `head` has all that the store of `info` had saved by `until`.
    pub fn new(info: Info, head: Head, until: SystemTime) -> Self {
        Self { info, head, until: micros(until) }
    }

    /// That time, if this speaks of the store and epoch of `info`.
    pub fn until(&self, info: Info) -> Option<SystemTime> {
        (self.info == info).then(|| UNIX_EPOCH + Duration::from_micros(self.until))
    }

    /// The last `seq` in that backup, if this speaks of the store and epoch of `info`.
    pub fn seq(&self, info: Info) -> Option<shardroot_store::Seq> {
        (self.info == info).then_some(self.head.seq)
    }

    /// Whether `snapshot` has lost commits that came after that backup, and another copy may have
    /// them still. A purge takes them from every copy.
    pub fn is_nearer_to_others(&self, place: &Place, snapshot: &Snapshot) -> Result<bool> {
        let is_later = self.info == snapshot.info() && self.head.seq < snapshot.head().seq;
        if !is_later || history::batch_after(snapshot, self.head.seq)?.is_some() {
            return Ok(false);
        }
        let noted = newest_readable(place, &Numbers::list(place)?)?.and_then(|last| last.trailer);
        let purge = line::purge_of(snapshot)?;
        Ok(!noted.is_some_and(|it| it.copy == line::copy_of(snapshot) && it.purge != purge))
    }

    /// Notes in `place` that the root of `record` was still the store's at `until`.
    pub(crate) fn note(place: &Place, record: &Record, until: u64) -> Result<()> {
        place.put(CURRENT, seal(&Self { info: record.info, head: record.head, until }).into())
    }

    /// The latest time at which the root of `record` is known to have been the store's, or 0. An
    /// idle store makes no backups, so that may be long after the record's own.
    pub(crate) fn known_for(place: &Place, record: &Record) -> Result<u64> {
        let noted = if_whole(place.get(CURRENT))?.and_then(|bytes| unseal::<Self>(&bytes));
        // Releases up to 0.2.0 took a lease's time from an observer.
        let leased = (Lease::newest_whole(place)?.and_then(|lease| lease.covered))
            .map(|it| Self { until: it.until.saturating_sub(OBSERVER_LAG), ..it });
        // A time that has not come is from a clock that was ahead.
        let now = micros(SystemTime::now());
        let fits = |it: &Self| (it.info, it.head) == (record.info, record.head) && it.until <= now;
        Ok(noted.into_iter().chain(leased).filter(fits).map(|it| it.until).max().unwrap_or(0))
    }

    /// Fails if a note or the lease knows of a later backup than `newest`, the last that `place` has.
    /// `listed` is what [`LEASES`] holds.
    pub(crate) fn expect_none_after(
        place: &Place,
        listed: &[(String, u64)],
        newest: &Record,
    ) -> Result<()> {
        let has_note = listed.iter().any(|(name, _)| name == newest::NOTE);
        let noted = if has_note { newest::noted(place)? } else { 0 };
        let later = match Self::leased_after(place, listed, newest)? {
            Some(later) => format!("a backup of seq {}", later.head.seq),
            None if noted > newest.number => format!("backup {noted}"),
            None => return Ok(()),
        };
        // It may have been made since the records were listed.
        if Numbers::list(place)?.newest() != newest.number {
            return Ok(());
        }
        let detail = format!(
            "it is missing, though {later} was made. Backup {} ends at seq {}",
            newest.number, newest.head.seq
        );
        Err(Error::damaged(record::name(newest.number + 1), detail))
    }

    /// What the lease says of a later backup than `newest`.
    pub(crate) fn leased_after(
        place: &Place,
        listed: &[(String, u64)],
        newest: &Record,
    ) -> Result<Option<Self>> {
        let Some(Lease { holder, covered, .. }) = Lease::newest_whole_of(place, listed)? else {
            return Ok(None);
        };
        let is_superseded =
            |owner| holder.recency(&Holder::new("", owner, newest.info.epoch)).is_lt();
        Ok(covered.filter(|it| match it.info == newest.info {
            true => it.head.seq > newest.head.seq && it.until > newest.current_at,
            // A new holder passes on what the last one covered until it has made a backup itself.
            false => {
                let is_own = holder.epoch.is_none_or(|epoch| epoch == it.info.epoch);
                is_own && it.until > newest.time && !newest.owner.is_some_and(is_superseded)
            }
        }))
    }
}

impl Lease {
    /// The number that counts, or 0 if there is none, and its lease if that can be read.
    pub fn read(place: &Place) -> Result<(u64, Option<Self>)> {
        let Some(number) = numbers(&place.list(LEASES)?).into_iter().max() else {
            return Ok((0, None));
        };
        Ok((number, Self::numbered(place, number)?))
    }

    /// The latest lease that can be read. Each says much the same as the one before it.
    pub fn newest_whole(place: &Place) -> Result<Option<Self>> {
        Self::newest_whole_of(place, &place.list(LEASES)?)
    }

    fn newest_whole_of(place: &Place, listed: &[(String, u64)]) -> Result<Option<Self>> {
        let mut numbers = numbers(listed);
        numbers.sort_unstable();
        let mut leases = numbers.into_iter().rev().map(|number| Self::numbered(place, number));
        leases.find_map(Result::transpose).transpose()
    }

    fn numbered(place: &Place, number: u64) -> Result<Option<Self>> {
        let bytes = if_whole(place.get(&name(number)))?.unwrap_or_default();
        let Some((MAGIC, version, body)) = unseal::<(&str, u32, &[u8])>(&bytes) else {
            return Ok(None);
        };
        if !is_readable(version) {
            let file = name(number).into();
            return Err(shardroot_store::Error::Version { file, found: version }.into());
        }
        Ok(Self::decode_as(version, body))
    }

    /// Puts the lease, if there is one, in the name of an `owner` that takes the place over. Else
    /// a later generation that once held it would keep that owner's nodes from it for good.
    pub(crate) fn cede(place: &Place, owner: Owner, epoch: u64) -> Result<()> {
        loop {
            let (number, Some(lease)) = Self::read(place)? else { return Ok(()) };
            let ceded = Self { holder: Holder::new("", owner, epoch), covered: None, ..lease };
            if ceded.succeed(place, number)? {
                return Ok(());
            }
        }
    }

    /// Makes this the lease that follows number `last`. False if another came first.
    pub fn succeed(&self, place: &Place, last: u64) -> Result<bool> {
        let sealed = seal(&(MAGIC, VERSION, serialized(self)));
        if !place.put_new(&name(last + 1), sealed.into())? {
            return Ok(false);
        }
        // A number is free again once it is removed, so to have written it is not enough.
        let numbers = numbers(&place.list(LEASES)?);
        // The last one stays for a reader that has just listed it.
        let old = numbers.iter().copied().filter(|&it| it < last).map(name);
        if let Err(error) = place.remove(old.collect()) {
            tracing::warn!("cannot remove old leases: {error}");
        }
        Ok(numbers.into_iter().max() == Some(last + 1))
    }
}

fn name(number: u64) -> String {
    format!("{LEASES}/{number:010}.lease")
}

fn numbers(listed: &[(String, u64)]) -> Vec<u64> {
    let number = |(object, _): &(String, u64)| {
        object.strip_prefix(LEASES)?.strip_prefix('/')?.strip_suffix(".lease")?.parse().ok()
    };
    // The next one must have a number too.
    listed.iter().filter_map(number).filter(|&it: &u64| it < u64::MAX).collect()
}
