//! Holds all partitions of a destination to one operator's key, or to none.
//!
//! ```text
//! encrypted/N = nothing
//! ```
//!
//! A partition's first backup looks at every other's place. Two may begin at once, so each later one
//! looks again, but only where these marks point. The keys decide, so a mark that is left over is harmless.

use crate::record::Numbers;
use crate::{Error, Keys, Place, Result};

const DIR: &str = "encrypted";

/// What has the place of partition `own`.
pub struct Destination {
    all: Place,
    own: u32,
}

impl Destination {
    /// `None` unless `place` is named as a partition's.
    pub fn of(place: &Place) -> Result<Option<Self>> {
        let open = |(all, own)| Ok(Self { all: Place::open(all)?, own });
        place.as_partition().map(open).transpose()
    }

    /// Fails if other partitions' backups are not under `keys`, or with none, are encrypted.
    pub fn admit(&self, keys: Option<&Keys>, is_first: bool) -> Result<()> {
        let all = self.all.to_string();
        let others = if is_first { Place::partitions_under(&all)? } else { self.marked()? };
        let mut why = None;
        for number in others {
            // Of two that began at once with two keys, the lower goes on.
            if number == self.own && keys.is_some() && !is_first {
                break;
            }
            let Some(other) = Place::of_partition(&all, number)? else { continue };
            why = match (other.has_key()?, keys) {
                (true, Some(keys)) => match other.opens_with(keys)? {
                    Some(true) if number != self.own => return Ok(()),
                    Some(false) => Some(format!("no key in --backup-key opens {other}")),
                    _ => why,
                },
                (true, None) => Some(format!("{other} is encrypted, and there is no --backup-key")),
                (false, Some(_)) if is_first && !Numbers::list(&other)?.kept.is_empty() => {
                    Some(format!("{other} has backups that are not encrypted"))
                }
                (false, _) => why,
            };
        }
        why.map_or(Ok(()), |why| {
            Err(Error::Invalid(format!(
                "{why}: give all partitions of a destination one key, or none. If that one is \
                 left from another cluster, move it away"
            )))
        })
    }

    /// Tells the other partitions that this one is encrypted.
    pub fn mark(&self) -> Result<()> {
        if self.marked()?.contains(&self.own) {
            return Ok(());
        }
        self.all.put_new(&format!("{DIR}/{}", self.own), Default::default()).map(drop)
    }

    fn marked(&self) -> Result<Vec<u32>> {
        let number = |(name, _): (String, u64)| name.split_once('/')?.1.parse().ok();
        let mut numbers = Vec::from_iter(self.all.list(DIR)?.into_iter().filter_map(number));
        numbers.sort_unstable();
        Ok(numbers)
    }
}
