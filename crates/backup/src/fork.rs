//! Keeps both courses of a store that has taken two, until the operator chooses one.
//!
//! A perfect clone passes for the place's owner, and so does a directory that was rolled back. When
//! a copy with a claim to the place does not go on from its last backup, nothing says which of the
//! two is the real store. So that copy's backups go to a *branch*, which is a place inside the place.
//! Until a take-over, a restore must name its backup, and nothing is pruned.
//!
//! ```text
//! leases/fork-K         fork K was found
//! leases/settled-K-N    and backup N took the place over
//! fork-K/               its branch
//! ```
//!
//! The notes are empty and are never replaced or removed. So no damage hides one, and keys that may
//! not delete can settle a fork.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::{Error, Place, Result, lease, pack, record};

/// Each fork of a place by its number, with the backup that settled it. Only the last can be open.
pub struct Forks(BTreeMap<u64, Option<u64>>);

/// Fails while `place` has the backups of two copies of a store that have parted.
pub fn expect_no_fork(place: &Place) -> Result<()> {
    Forks::list(place)?.expect_settled(place)
}

/// What to do about `fork`.
pub fn advice(place: &Place, fork: u64) -> String {
    format!(
        "One copy's backups are in {place}, and the other's in {}. Stop the wrong copy, and run \
         `backup` on the right one with --take-over once. Until then nothing is pruned, and a \
         restore must choose: the first by --backup NUMBER, or the second by --from",
        place.name_of(&branch(fork))
    )
}

/// Notes durably that `place` is forked. Gives the fork's number.
pub fn note(place: &Place) -> Result<u64> {
    let forks = Forks::list(place)?;
    let fork = forks.open().unwrap_or(forks.0.keys().last().map_or(1, |last| last + 1));
    if forks.open().is_none() {
        place.put(&format!("{}/{}", lease::DIR, branch(fork)), Bytes::new())?;
    }
    Ok(fork)
}

/// Notes that `backup` has taken the place over.
pub fn settle(place: &Place, fork: u64, backup: u64) -> Result<()> {
    place.put(&format!("{}/settled-{fork}-{backup}", lease::DIR), Bytes::new())
}

/// The branch's name in the place.
pub fn branch(fork: u64) -> String {
    format!("fork-{fork}")
}

/// Removes the branches of forks that were settled before backup `oldest`.
pub fn prune(place: &Place, oldest: u64) -> Result<()> {
    let mut forks = Forks::list(place)?.0;
    forks.retain(|_, settled| settled.is_some_and(|it| it < oldest));
    forks.into_keys().try_for_each(|fork| remove(place, &format!("{}/", branch(fork))))
}

fn remove(place: &Place, prefix: &str) -> Result<()> {
    // A third copy forks the branch.
    for inner in Forks::list_under(place, prefix)?.0.into_keys() {
        remove(place, &format!("{prefix}{}/", branch(inner)))?;
    }
    [record::DIR, pack::DIR].into_iter().try_for_each(|dir| {
        let objects = place.list(&format!("{prefix}{dir}"))?;
        place.remove(objects.into_iter().map(|(name, _)| name).collect())
    })
}

impl Forks {
    pub fn list(place: &Place) -> Result<Self> {
        Self::list_under(place, "")
    }

    fn list_under(place: &Place, prefix: &str) -> Result<Self> {
        Ok(Self::of(&place.list(&format!("{prefix}{}", lease::DIR))?))
    }

    /// `listed` is what [`lease::DIR`] holds.
    pub fn of(listed: &[(String, u64)]) -> Self {
        let parse =
            |(object, _): &(String, u64)| match object.rsplit_once('/')?.1.split_once('-')? {
                ("fork", fork) => Some((fork.parse().ok()?, None)),
                ("settled", rest) => {
                    let (fork, backup) = rest.split_once('-')?;
                    Some((fork.parse().ok()?, Some(backup.parse().ok()?)))
                }
                _ => None,
            };
        let mut forks = BTreeMap::new();
        for (fork, settled) in listed.iter().filter_map(parse) {
            let known = forks.entry(fork).or_default();
            *known = settled.max(*known);
        }
        Self(forks)
    }

    pub fn expect_settled(&self, place: &Place) -> Result<()> {
        self.open().map_or(Ok(()), |fork| {
            let advice = advice(place, fork);
            Err(Error::Invalid(format!("two copies of this store seem to have parted. {advice}")))
        })
    }

    /// The fork that no take-over has settled.
    pub fn open(&self) -> Option<u64> {
        self.0.last_key_value().filter(|(_, settled)| settled.is_none()).map(|(&fork, _)| fork)
    }
}
