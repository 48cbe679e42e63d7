//! Keeps both courses of a store that has taken two, until the operator chooses one.
//!
//! A perfect clone passes for the place's owner, and so does a directory that was rolled back. When
//! a copy with a claim to the place does not go on from its last backup, nothing says which of the
//! two is the real store. So that copy's backups go to a *branch*, which is a place inside the place.
//! Until a take-over, a restore must name its backup, and nothing is pruned.
//!
//! ```text
//! leases/fork-K         fork K was found
//! leases/doubt-K        or cannot be ruled out
//! leases/settled-K-N    and backup N took the place over
//! fork-K/               its branch
//! fork-K/leases/claimed which a store has since been given as its own place
//! ```
//!
//! The notes are empty and are never replaced or removed. So no damage hides one, and keys that may
//! not delete can settle a fork.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::error::if_whole;
use crate::layout::{KEYS, LEASES, PACKS, RECORDS};
use crate::record::{Numbers, Record};
use crate::{Error, Place, Result};

const CLAIMED: &str = "claimed";

/// Each fork of a place by its number. Only the last can be open.
pub struct Forks(BTreeMap<u64, Fork>);

#[derive(Default)]
struct Fork {
    is_proven: bool,
    /// The backup that took the place over.
    settled: Option<u64>,
}

/// Why a copy with a claim to a place cannot add to its backups.
pub struct Dispute {
    pub why: String,
    /// Otherwise the copy may be sound, and only unable to show it.
    pub is_proven: bool,
}

/// Fails while `place` has the backups of two copies of a store that have parted, or may have.
pub fn expect_no_fork(place: &Place) -> Result<()> {
    Forks::list(place)?.expect_settled(place)
}

/// What to do about `fork`.
pub fn advice(place: &Place, fork: u64, is_proven: bool) -> String {
    let branch = place.name_of(&branch(fork));
    let way_out = match is_proven {
        true => format!(
            "One copy's backups are in {place}, and the other's in {branch}. Stop the wrong copy, \
             and run `backup` on the right one"
        ),
        false => format!(
            "The earlier backups are in {place}, and the later in {branch}. If the store is the one \
             to keep, and no stray clone or rollback, run `backup` on it"
        ),
    };
    format!(
        "{way_out} with --take-over once. Until then nothing is pruned, and a restore must choose: \
         the first by --backup NUMBER, or the second by --from"
    )
}

/// Notes durably that `place` is forked. Gives the fork's number.
pub fn note(place: &Place, is_proven: bool) -> Result<u64> {
    let forks = Forks::list(place)?;
    let fork = forks.open().unwrap_or(forks.0.keys().last().map_or(1, |last| last + 1));
    if forks.0.get(&fork).is_none_or(|noted| is_proven && !noted.is_proven) {
        let kind = if is_proven { "fork" } else { "doubt" };
        place.put(&format!("{}/{kind}-{fork}", LEASES), Bytes::new())?;
    }
    Ok(fork)
}

/// Notes that `backup` has taken the place over.
pub fn settle(place: &Place, fork: u64, backup: u64) -> Result<()> {
    place.put(&format!("{}/settled-{fork}-{backup}", LEASES), Bytes::new())
}

/// The branch's name in the place.
pub fn branch(fork: u64) -> String {
    format!("fork-{fork}")
}

/// The names of the branches that `place` may have.
pub fn branches(place: &Place) -> Result<Vec<String>> {
    Ok(Forks::list(place)?.0.into_keys().map(branch).collect())
}

/// Removes the branches of forks that were settled by backup `oldest`, or before.
pub fn prune(place: &Place, oldest: u64) -> Result<()> {
    let mut forks = Forks::list(place)?.0;
    forks.retain(|_, fork| fork.settled.is_some_and(|it| it <= oldest));
    forks.into_keys().try_for_each(|fork| remove(place, &format!("{}/", branch(fork))))
}

/// Notes that `place` is a destination itself, in case it lies in another as a branch.
pub fn claim(place: &Place) -> Result<()> {
    match is_claimed(place, "")? {
        true => Ok(()),
        false => place.put(&format!("{}/{CLAIMED}", LEASES), Bytes::new()),
    }
}

fn is_claimed(place: &Place, prefix: &str) -> Result<bool> {
    Ok(place.list(&format!("{prefix}{}", LEASES))?.iter().any(|it| it.0.ends_with(CLAIMED)))
}

fn remove(place: &Place, prefix: &str) -> Result<()> {
    if is_claimed(place, prefix)? {
        return Ok(());
    }
    // A third copy forks the branch.
    for inner in Forks::list_under(place, prefix)?.0.into_keys() {
        remove(place, &format!("{prefix}{}/", branch(inner)))?;
    }
    [RECORDS, PACKS, KEYS].into_iter().try_for_each(|dir| {
        let objects = place.list(&format!("{prefix}{dir}"))?;
        place.remove(objects.into_iter().map(|(name, _)| name).collect())
    })
}

impl Forks {
    pub fn list(place: &Place) -> Result<Self> {
        Self::list_under(place, "")
    }

    fn list_under(place: &Place, prefix: &str) -> Result<Self> {
        Ok(Self::of(&place.list(&format!("{prefix}{}", LEASES))?))
    }

    /// `listed` is what [`LEASES`] holds.
    pub fn of(listed: &[(String, u64)]) -> Self {
        let parse =
            |(object, _): &(String, u64)| match object.rsplit_once('/')?.1.split_once('-')? {
                ("fork", fork) => Some((fork.parse().ok()?, true, None)),
                ("doubt", fork) => Some((fork.parse().ok()?, false, None)),
                ("settled", rest) => {
                    let (fork, backup) = rest.split_once('-')?;
                    Some((fork.parse().ok()?, false, Some(backup.parse().ok()?)))
                }
                _ => None,
            };
        let mut forks = BTreeMap::new();
        for (fork, is_proven, settled) in listed.iter().filter_map(parse) {
            let known: &mut Fork = forks.entry(fork).or_default();
            known.is_proven |= is_proven;
            known.settled = settled.max(known.settled);
        }
        Self(forks)
    }

    pub fn expect_settled(&self, place: &Place) -> Result<()> {
        self.open().map_or(Ok(()), |fork| {
            let is_proven = self.0[&fork].is_proven;
            let cause = match is_proven {
                true => "two copies of this store seem to have parted",
                false => {
                    "it is not known whether this store went on from its earlier backups, since its \
                     history no longer reaches them, or it may be on another machine or disk"
                }
            };
            Err(Error::Invalid(format!("{cause}. {}", advice(place, fork, is_proven))))
        })
    }

    /// Whether the line that begins with backup `first` may come from a rival of the copy that made
    /// `found`. A partition that is recreated from a branch begins its line before any take-over.
    pub fn may_have_displaced(&self, place: &Place, found: &Record, first: u64) -> Result<bool> {
        for (&fork, it) in self.0.iter().filter(|(_, it)| it.settled >= Some(first)) {
            let name = branch(fork);
            if it.settled == Some(first) || place.list(&format!("{name}/{}", RECORDS))?.is_empty() {
                return Ok(true);
            }
            let branch = place.inside(&name)?;
            let Some(&oldest) = Numbers::list(&branch)?.kept.first() else { return Ok(true) };
            if if_whole(Record::read(&branch, oldest))?.is_none_or(|it| it.info == found.info) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The fork that no take-over has settled.
    pub fn open(&self) -> Option<u64> {
        self.0.last_key_value().filter(|(_, it)| it.settled.is_none()).map(|(&fork, _)| fork)
    }
}
