//! What the catalogue knows of the pool: which stores may have a copy of which positions.
//!
//! | Key | Value |
//! |---|---|
//! | `pool/store/PARTITION` | A [`Listing`] |
//! | `pool/census` | The catalogue's own store and epoch, once every partition is listed in that |
//! | `pool/revived` | The highest `seq` that a revival has skipped to |
//! | `pool/turn` | The token of the reconcile that [stands for all](crate::turn) |
//! | `auto` | The controller's settings and spares |

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
#[cfg(feature = "host")]
use shardroot_types::Answer;
use shardroot_types::numbers::LEAP;
use shardroot_types::{Commit, DEEDS_SHARD, Origin, Read, Scan, Seq};

use crate::edits::Edits;
use crate::fleet::{Ask, Call, Carry, Reply, reply, together};
use crate::records::{self, CENSUS, Move, Saved, Site, Stage, Survey};
use crate::{CATALOGUE, Fault, Fleet, Pool, Positions, Result};

const STORES: &str = "pool/store/";
const COUNTED: &str = "pool/census";
pub(crate) const REVIVED: &str = "pool/revived";

/// More than a restored pool's `seq`s rise before its first backup. A leap is below two [`LEAP`]s, and
/// each reconcile that is cut short takes one.
pub const LEAPS_OF_A_RESTART: Seq = 16 * LEAP;

/// What one partition may hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// The store and epoch that were seen. A plain partition has none.
    pub origin: Option<Origin>,
    /// Those that it had a copy of, or a hold for.
    pub holds: Positions,
    /// Those that it served. This is only a hint.
    pub serves: Positions,
    /// Moves to it that it may yet open.
    pub booked: Vec<Move>,
    /// It takes no more. This fails any booking that was begun before.
    pub is_retiring: bool,
}

/// The catalogue at one root.
pub struct Catalogue {
    /// By partition.
    pub listings: BTreeMap<u32, Listing>,
    pub(crate) site: Site,
    /// If set, it has only the listings that have any of these.
    scope: Option<Positions>,
    counted: Option<Saved<Origin>>,
    revived: Option<Saved<Seq>>,
}

/// A store, and its listing as that was just checked.
pub(crate) struct Listed {
    pub survey: Survey,
    pub listing: Saved<Listing>,
    pub catalogue: Site,
}

/// Remembers the listings that it has decoded, so that the catalogue can pick out a few of hundreds.
#[cfg(feature = "host")]
#[derive(Default)]
pub(crate) struct Sieve(BTreeMap<Bytes, (Vec<u8>, Listing)>);

#[cfg(feature = "host")]
impl Sieve {
    /// Takes from what was `found` the listings that have none of `positions`.
    pub fn sift(
        &mut self,
        found: &mut shardroot_types::Reads,
        positions: &Positions,
    ) -> Result<()> {
        let entries = reply!(&mut found.answers[..], [Answer::Page(page)] => &mut page.entries);
        for item in entries.iter().filter(|item| item.key.starts_with(STORES.as_bytes())) {
            if self.0.get(&item.key).is_none_or(|(value, _)| *value != item.value) {
                let known = (item.value.to_vec(), records::decode(&item.value)?);
                self.0.insert(Bytes::copy_from_slice(&item.key), known);
            }
        }
        entries.retain(|item| self.0.get(&item.key).is_none_or(|it| it.1.may_hold(positions)));
        Ok(())
    }
}

impl Listing {
    fn may_hold(&self, positions: &Positions) -> bool {
        positions.overlaps(&self.holds)
            || self.booked.iter().any(|it| it.positions.overlaps(positions))
    }
}

impl Catalogue {
    pub(crate) fn scan() -> Scan {
        Scan::prefix(DEEDS_SHARD, "pool/")
    }

    /// Whether every store has been listed in it.
    pub(crate) fn is_complete(&self) -> bool {
        self.counted.as_ref().is_some_and(|it| it.value == self.site.origin)
    }

    /// The partitions that may have a copy of any of `positions`.
    pub(crate) fn members(&self, positions: &Positions) -> Vec<u32> {
        assert!(self.scope.as_ref().is_none_or(|it| it.covers(positions)), "they were asked for");
        self.listings.iter().filter(|it| it.1.may_hold(positions)).map(|it| *it.0).collect()
    }
}

impl<F: Fleet> Pool<F> {
    /// The catalogue as it is, which may lack stores. That will do for hints.
    pub async fn hints(&self) -> Result<Catalogue> {
        self.hints_on(None).await
    }

    /// The same, with only the stores that may have any of `scope`.
    pub(crate) async fn hints_on(&self, scope: Option<&Positions>) -> Result<Catalogue> {
        let scope = scope.cloned();
        let ask = scope
            .clone()
            .map_or_else(|| Ask::Read(vec![Read::Scan(Catalogue::scan())]), Ask::Listings);
        let (origin, reply) = self.0.call(CATALOGUE, Call { origin: None, ask }).await?;
        let reads = reply!(reply, Reply::Read(reads) => reads);
        let entries = records::all_of(&reads)?;
        let mut listings = BTreeMap::new();
        for item in entries {
            let number = item.key.strip_prefix(STORES.as_bytes());
            if let Some(partition) = number.and_then(|it| str::from_utf8(it).ok()?.parse().ok()) {
                listings.insert(partition, records::decode(&item.value)?);
            }
        }
        let (counted, revived) =
            (records::find(entries, COUNTED)?, records::find(entries, REVIVED)?);
        Ok(Catalogue {
            listings,
            site: Site { partition: CATALOGUE, origin },
            scope,
            counted,
            revived,
        })
    }

    /// The catalogue, with every store in it. A new or recovered one first needs all to answer.
    pub(crate) async fn catalogue(&self) -> Result<Catalogue> {
        self.catalogue_on(None).await
    }

    /// The same, with only the stores that may have any of `scope`.
    pub(crate) async fn catalogue_on(&self, scope: Option<&Positions>) -> Result<Catalogue> {
        loop {
            let known = self.hints_on(scope).await?;
            if known.is_complete() {
                return Ok(known);
            }
            self.list_all().await?;
            let commit = Commit::new().record(COUNTED, &known.site.origin);
            self.commit(known.site, commit, Carry::Nothing).await?;
        }
    }

    /// Brings the listing of `partition` up to date. It writes only if there is news.
    pub(crate) async fn list(&self, partition: u32) -> Result<Listed> {
        self.list_if_pooled(partition).await?.ok_or(Fault::Plain(partition))
    }

    /// The same for all that are pooled.
    pub(crate) async fn list_all(&self) -> Result<Vec<Listed>> {
        self.list_each(&self.0.partitions()).await
    }

    /// The same for those of `partitions`.
    pub(crate) async fn list_each(&self, partitions: &[u32]) -> Result<Vec<Listed>> {
        let lists = Vec::from_iter(partitions.iter().map(|&it| self.list_if_pooled(it)));
        Ok(together(lists).await?.into_iter().flatten().collect())
    }

    pub(crate) async fn list_if_pooled(&self, partition: u32) -> Result<Option<Listed>> {
        // Each node lists its own store too, so to lose a race is usual.
        for _ in 0..3 {
            match self.try_to_list(partition).await {
                Err(Fault::Changed(_)) => {}
                listed => return listed,
            }
        }
        self.try_to_list(partition).await
    }

    /// The order of the reads matters. A booking is struck only once its move shows, and the copy that
    /// this made shows in the survey after that.
    async fn try_to_list(&self, partition: u32) -> Result<Option<Listed>> {
        let (catalogue, old) = self.record::<Listing>(CATALOGUE, key(partition)).await?;
        let mut booked = Vec::new();
        let surveyed = async {
            self.take_census(partition, catalogue).await?;
            for booking in old.iter().flat_map(|it| &it.value.booked) {
                let (site, stage) = self.record::<Stage>(partition, Stage::key(booking.id)).await?;
                if (site, catalogue.origin) == (booking.target, booking.census) && stage.is_none() {
                    booked.push(booking.clone());
                }
            }
            self.survey(partition).await
        };
        let survey = match surveyed.await {
            Err(Fault::Plain(_)) if old.is_none() => return Ok(None),
            Err(Fault::Plain(_)) => None,
            survey => Some(survey?),
        };
        let value = survey.as_ref().map_or_else(Listing::default, |survey| {
            let parts = survey.parts.iter().map(|part| &part.value.positions);
            Listing {
                origin: Some(survey.site.origin),
                holds: parts.chain(survey.hold.as_ref().map(|it| &it.value.positions)).collect(),
                serves: survey.deeds().map(|deed| &deed.value.positions).collect(),
                booked,
                is_retiring: survey.retirement.is_some(),
            }
        });
        let listing = match old {
            Some(same) if same.value == value => same,
            old => {
                let commit = Commit::new().unchanged(key(partition), old.as_ref());
                let commit = commit.record(key(partition), &value);
                Saved { version: self.commit(catalogue, commit, Carry::Nothing).await?, value }
            }
        };
        Ok(survey.map(|survey| Listed { survey, listing, catalogue }))
    }

    /// Has `partition` refuse the bookings of any other `catalogue`.
    async fn take_census(&self, partition: u32, catalogue: Site) -> Result<()> {
        let (site, census) = self.record::<Origin>(partition, CENSUS.into()).await?;
        if census.as_ref().is_some_and(|it| it.value == catalogue.origin) {
            return Ok(());
        }
        // Otherwise what was read may be a later catalogue's word.
        self.read(CATALOGUE, Some(catalogue.origin), Vec::new()).await?;
        let commit = Commit::new().unchanged(CENSUS, census.as_ref());
        self.commit(site, commit.record(CENSUS, &catalogue.origin), Carry::Nothing).await.map(drop)
    }

    /// Lists the target of a move, before that may open it.
    pub(crate) async fn book(&self, target: &Listed, booking: &Move) -> Result<()> {
        let (key, mut listing) = (key(booking.target.partition), target.listing.value.clone());
        listing.booked.push(booking.clone());
        let commit = Commit::new().unchanged(key.clone(), Some(&target.listing));
        self.commit(target.catalogue, commit.record(key, &listing), Carry::Nothing).await.map(drop)
    }

    /// Differs from the last time if any group may have been revived since, or is about to be.
    /// The catalogue is told of that, and so is each `partition`.
    pub async fn last_revival(&self, partition: u32) -> Result<(Site, Option<Saved<Seq>>)> {
        self.record(partition, REVIVED.into()).await
    }

    /// A `seq` far above `seen`, and above any that an earlier revival can have reached. Every store
    /// records it too, since the catalogue and the revived store may both be recovered, and forget it.
    pub(crate) async fn leap(&self, catalogue: &Catalogue, seen: Seq) -> Result<Seq> {
        let ceiling = |partition| async move {
            match self.last_revival(partition).await {
                Err(Fault::Plain(_)) => Ok(None),
                found => found.map(Some),
            }
        };
        let found = together(Vec::from_iter(self.0.partitions().into_iter().map(ceiling))).await?;
        let mut ceilings = vec![(catalogue.site, catalogue.revived.clone())];
        ceilings.extend(found.into_iter().flatten());
        let seen = seen.max(self.0.backed_up_seq());
        let highest = ceilings.iter().flat_map(|it| &it.1).map(|it| it.value).fold(seen, Seq::max);
        let seq = highest + LEAP + self.0.random() % LEAP;
        let mut raises = Vec::from_iter(ceilings.into_iter().map(|(site, last)| {
            let commit = Commit::new().unchanged(REVIVED, last.as_ref()).record(REVIVED, &seq);
            self.commit(site, commit, Carry::Nothing)
        }));
        // Of two that leap at once, the catalogue lets one go on.
        raises.remove(0).await?;
        together(raises).await?;
        Ok(seq)
    }
}

fn key(partition: u32) -> Bytes {
    format!("{STORES}{partition}").into()
}
