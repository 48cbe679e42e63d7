//! Keeps the [numbers](shardroot_types::numbers) of a range's prefixes rising when its copy changes.
//!
//! A move does not copy deleted keys, so it carries the numbers apart. A revival has lost some appends,
//! so it shifts the numbers past them. Neither lets a caller's number change a `seq`.

use serde::{Deserialize, Serialize};
use shardroot_types::commit::Number;
use shardroot_types::numbers::{Effect, PrefixId, SHARE_OF_LEAP};
use shardroot_types::{Op, Seq, ShardId};

use crate::fleet::{Ask, Reply, reply};
use crate::keys::Copy;
use crate::records::{Part, Site, Survey};
use crate::{Fleet, Pool, Positions, Result};

/// A commit's operations are limited, and a range may be in very many stretches.
const MOST_MARKERS: usize = 4096;

/// Where a walk through a copy's numbers goes on.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Bookmark {
    /// Among the copy's, from 0.
    shard: u32,
    id: PrefixId,
}

/// See [`Ask::Numbers`](crate::fleet::Ask::Numbers).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NumberPage {
    /// The `seq` that it was read at.
    pub root: Seq,
    /// The prefixes that have had a higher number.
    pub numbers: Vec<(PrefixId, Number)>,
    /// A count that an earlier release kept of no prefix in particular, which the target's `seq` must pass.
    pub nameless: Seq,
    /// `None` after the last page.
    pub next: Option<Bookmark>,
}

/// The markers that give `copy` a prefix's `number`. An alias has no lane, so it goes to every shard.
pub(crate) fn raise(copy: Copy, id: PrefixId, number: Number) -> impl Iterator<Item = Op> {
    let (id, own) = (id.carried_to(copy.number), copy.shard_of(id.lane().unwrap_or(0)));
    let shards = if id.origin().is_some() { copy.all_shards() } else { own..own + 1 };
    shards.map(move |shard| id.raise(shard, number))
}

/// The hash of the lane whose number `key` raises, if it is such a marker. It belongs in that one's shard.
pub(crate) fn lane_of_marker(key: &[u8]) -> Option<u64> {
    if let Effect::Raise(id, _) = Effect::of_delete(key)? { id.lane() } else { None }
}

impl<F: Fleet> Pool<F> {
    /// The shards of `copies` that have numbers ahead.
    async fn shards_to_shift(&self, site: Site, copies: Vec<Copy>) -> Result<Vec<ShardId>> {
        let mut ahead = Vec::new();
        // Only a copy's shards matter to the question, so neighbours share one.
        for run in rangemap::RangeSet::from_iter(copies.iter().map(|it| it.all_shards())) {
            let all = Copy { number: 0, first_shard: run.start, shards: run.len() as u32 };
            let reply = self.ask(site, Ask::Ahead(all)).await?;
            ahead.extend(reply!(reply, Reply::Ahead(shards) => shards));
        }
        Ok(ahead)
    }

    /// The markers for a commit of that store that revives these positions of parts, and leaps to `revived`.
    pub(crate) async fn shifts(
        &self,
        survey: &Survey,
        won: &[(&Part, &Positions)],
        revived: Seq,
    ) -> Result<Vec<Op>> {
        let share = |part: &Part| (revived.saturating_sub(part.revived) / SHARE_OF_LEAP).into();
        let copies = won.iter().map(|it| it.0.copy).collect();
        let (ahead, mut markers) = (self.shards_to_shift(survey.site, copies).await?, Vec::new());
        for (at, &(part, positions)) in won.iter().enumerate() {
            let (copy, by) = (part.copy, share(part));
            let shards = Vec::from_iter(copy.all_shards().filter(|it| ahead.contains(it)));
            // To shift too many only makes their appends skip.
            let hull = Positions::from_iter([positions.hull()]);
            let is_scattered = shards.len() * positions.intervals().count() > MOST_MARKERS;
            for stretch in if is_scattered { &hull } else { positions }.intervals() {
                let shift = |&shard| PrefixId::shift(shard, copy.number, stretch.clone(), by);
                markers.extend(shards.iter().map(shift));
            }
            // Aliases have no position, and their shift must not depend on which parts are revived.
            if won[..at].iter().all(|it| it.0.copy != copy) {
                let parts = survey.parts.iter().map(|it| &it.value).filter(|it| it.copy == copy);
                let by = parts.map(share).fold(by, Number::max);
                markers
                    .extend(shards.iter().map(|&it| PrefixId::shift_aliases(it, copy.number, by)));
            }
        }
        Ok(markers)
    }
}

/// See [`Ask::Ahead`](crate::fleet::Ask::Ahead). A damaged shard must not keep the others from their revival.
#[cfg(feature = "host")]
pub(crate) fn shards_ahead(
    store: &shardroot_store::Store,
    copy: Copy,
) -> Result<Vec<shardroot_types::ShardId>> {
    let (mut shards, damaged) = (Vec::new(), crate::Host::damaged(store));
    for shard in copy.all_shards().filter(|it| !damaged.contains(it)) {
        match store.has_numbers_ahead(shard) {
            Ok(true) => shards.push(shard),
            Ok(false) | Err(shardroot_types::Error::Damaged { .. }) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(shards)
}

#[cfg(feature = "host")]
impl NumberPage {
    /// Up to `limit` of the numbers of the `positions` in `copy`, `from` a place on.
    pub(crate) fn read(
        store: &shardroot_store::Store,
        (copy, positions): (Copy, &Positions),
        from: Bookmark,
        limit: usize,
    ) -> Result<Self> {
        let mut page =
            Self { root: store.head().seq, numbers: Vec::new(), nameless: 0, next: None };
        for (at, shard) in (0..).zip(copy.all_shards()).skip(from.shard as usize) {
            page.nameless = page.nameless.max(store.nameless_count(shard));
            let first = if at == from.shard { from.id } else { PrefixId::default() };
            let all = positions.intervals().map(|it| PrefixId::range(copy.number, it));
            // Every shard has the same carried aliases.
            let all = all.chain([PrefixId::aliases(copy.number, at == 0)]);
            for ids in all.filter(|ids| ids.end > first) {
                let (ids, wanted) = (ids.start.max(first)..ids.end, limit + 1 - page.numbers.len());
                page.numbers.extend(store.numbers(shard, ids, page.root, wanted)?);
                if page.numbers.len() > limit {
                    page.next = page.numbers.pop().map(|(id, _)| Bookmark { shard: at, id });
                    return Ok(page);
                }
            }
        }
        Ok(page)
    }
}
