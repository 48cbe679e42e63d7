//! For prefixes whose appends have had to wait: a number that none of their keys is above.
//!
//! Finding a prefix's highest number can take a walk over all its keys. That is done once, on
//! another thread, and later appends look only below what it found. Deletes leave a ceiling true.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use super::reads::TreeReader;
use crate::commit::{LAST_NUMBER, Number, split_number};
use crate::{Seq, ShardId};

/// Beyond this many prefixes, it forgets those that no commit waits for.
const MOST: usize = 1024;

#[derive(Default)]
pub(super) struct Ceilings {
    shards: BTreeMap<ShardId, BTreeMap<Vec<u8>, Ceiling>>,
    /// Prefixes that it has taken in since it last forgot any.
    added: usize,
    /// Those that it kept then. After a restart that may be all of a long queue's.
    kept: usize,
}

/// It holds for the numbers from the next `seq` up.
struct Ceiling {
    number: Number,
    /// A search that may lower it, and the highest number that was put since that began.
    search: Option<(Arc<Search>, Number)>,
}

/// One look for a prefix's highest number, which all commits that wait for it share.
pub(super) struct Search {
    shard: ShardId,
    prefix: Vec<u8>,
    seq: Seq,
    ceiling: Number,
    found: OnceLock<Number>,
}

impl Search {
    /// The order stage meets any error again, and answers with it.
    pub fn run(&self, trees: &TreeReader<'_>) {
        self.found.get_or_init(|| {
            let found = trees.last_number(self.shard, &self.prefix, self.seq.into()..=self.ceiling);
            found.map_or(self.ceiling, Option::unwrap_or_default)
        });
    }
}

impl Ceiling {
    fn settle(&mut self) -> &mut Self {
        if let Some((search, put)) = &self.search
            && let Some(&found) = search.found.get()
        {
            (self.number, self.search) = (self.number.min(found.max(*put)), None);
        }
        self
    }
}

impl Ceilings {
    pub fn is_empty(&self) -> bool {
        self.shards.is_empty()
    }

    pub fn get(&mut self, shard: ShardId, prefix: &[u8]) -> Number {
        self.find(shard, prefix).map_or(LAST_NUMBER, |ceiling| ceiling.settle().number)
    }

    /// Hears of a put that is ordered.
    pub fn raise(&mut self, shard: ShardId, key: &[u8]) {
        if let Some((prefix, number)) = split_number(key)
            && let Some(ceiling) = self.find(shard, prefix)
        {
            ceiling.number = ceiling.number.max(number);
            ceiling.search.iter_mut().for_each(|(_, put)| *put = number.max(*put));
        }
    }

    /// The search that commit `seq` must wait for. The shard's tree must have all that is ordered.
    pub fn search(&mut self, shard: ShardId, prefix: &[u8], seq: Seq) -> Arc<Search> {
        self.added += usize::from(self.find(shard, prefix).is_none());
        if self.added > MOST.max(self.kept) {
            let all = self.shards.values_mut();
            all.for_each(|prefixes| prefixes.retain(|_, it| it.settle().search.is_some()));
            self.shards.retain(|_, prefixes| !prefixes.is_empty());
            (self.added, self.kept) = (0, self.shards.values().map(BTreeMap::len).sum());
        }
        let ceiling = self.shards.entry(shard).or_default().entry(prefix.to_vec());
        let Ceiling { number, search } =
            ceiling.or_insert(Ceiling { number: LAST_NUMBER, search: None }).settle();
        let (prefix, found) = (prefix.to_vec(), OnceLock::new());
        let new = || (Arc::new(Search { shard, prefix, seq, ceiling: *number, found }), 0);
        search.get_or_insert_with(new).0.clone()
    }

    fn find(&mut self, shard: ShardId, prefix: &[u8]) -> Option<&mut Ceiling> {
        self.shards.get_mut(&shard)?.get_mut(prefix)
    }
}
