//! What a store remembers of the letters that it has let go of.
//!
//! It notes a `seq` of each partition by which all those had arrived there, before it deletes them. So
//! whoever would return that partition to an earlier one can tell that no sender will make up for it.
//!
//! Letters also reach a partition inside the groups that move there. So a store notes the take likewise,
//! before it drops its own copy of those.

use std::collections::{BTreeMap, HashMap};

use shardroot_types::{Commit, DEEDS_SHARD, Item, Read, Scan, Seq};

use crate::edits::Edits;
use crate::fleet::Carry;
use crate::keys::Copy;
use crate::records::{self, Site, TAKES};
use crate::{Ages, Fault, Fleet, Pool, Result};

const GONE: &str = "g/";

/// That `seq`, by the receivers' partition. That of its last take is under its number plus [`TAKES`].
pub type Gone = HashMap<u32, Seq>;

/// That of a pooled store, which gives the `items` of a scan.
pub fn letters_gone(
    items: impl FnOnce(Scan) -> shardroot_types::Result<Vec<Item>>,
) -> shardroot_types::Result<Gone> {
    let entry = |item: Item| {
        let partition = str::from_utf8(&item.key[GONE.len()..]).ok()?.parse().ok()?;
        Some(records::decode(&item.value).map(|seq| (partition, seq)))
    };
    items(Scan::prefix(DEEDS_SHARD, GONE))?.into_iter().filter_map(entry).collect()
}

impl<F: Fleet> Pool<F> {
    /// Call it before `site` deletes letters that had `come` to `partition` by that `seq`. If it must write,
    /// it covers those up to `secured` too, so that their outboxes need not.
    pub async fn let_go(&self, site: Site, partition: u32, come: Seq, secured: Seq) -> Result<()> {
        let key = format!("{GONE}{partition}");
        loop {
            let (now, seen) = self.record::<Seq>(site.partition, key.clone().into()).await?;
            if seen.as_ref().is_some_and(|it| it.value >= come) {
                return Ok(());
            }
            let commit = Commit::new().unchanged(key.clone(), seen.as_ref());
            let commit = commit.record(key.clone(), &come.max(secured));
            match self.commit(site, commit, Carry::Nothing).await {
                Err(Fault::Changed(_)) if now == site => {}
                saved => return saved.map(drop),
            }
        }
    }

    /// Call it before `site` drops groups that `owner` now serves from `copy`.
    pub(crate) async fn let_groups_go(&self, site: Site, owner: u32, copy: Copy) -> Result<()> {
        if owner == site.partition {
            return Ok(());
        }
        // A deed's version may be much later than its take.
        match self.record::<Ages>(owner, records::ages_key(copy)).await?.1 {
            Some(take) => self.let_go(site, owner | TAKES, take.version, take.version).await,
            None => Ok(()),
        }
    }

    async fn gone(&self, site: Site) -> Result<Gone> {
        let scan = vec![Read::Scan(Scan::prefix(DEEDS_SHARD, GONE))];
        let (_, found) = self.read(site.partition, Some(site.origin), scan).await?;
        Ok(letters_gone(|_| records::all_of(&found).map(Vec::from))?)
    }

    /// Has `target` note all that `source` has, since the senders that move there may outlive `source`.
    pub(crate) async fn pass_gone(&self, source: Site, target: Site) -> Result<()> {
        self.pass_lone(source, target).await?;
        let gone = self.gone(source).await?;
        if gone.is_empty() {
            return Ok(());
        }
        let known = self.gone(target).await?;
        // In order, so that a simulation repeats.
        for (partition, seq) in BTreeMap::from_iter(gone) {
            if known.get(&partition) < Some(&seq) {
                self.let_go(target, partition, seq, seq).await?;
            }
        }
        Ok(())
    }

    /// Leaves what `site` has noted to every other partition that answers, since it is to be retired.
    pub(crate) async fn bequeath_gone(&self, site: Site) -> Result<()> {
        let gone = self.gone(site).await?;
        let leave_to = async |heir| {
            let heir = self.survey(heir).await?.site;
            for (&partition, &seq) in &gone {
                self.let_go(heir, partition, seq, seq).await?;
            }
            Ok(())
        };
        let mut results = Vec::new();
        for heir in self.0.partitions() {
            if heir != site.partition && !gone.is_empty() {
                results.push(leave_to(heir).await);
            }
        }
        results.into_iter().reduce(Result::or).unwrap_or(Ok(()))
    }
}
