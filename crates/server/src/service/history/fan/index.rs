//! Finds the few feeds that an operation may be for, among thousands.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Bound;

use shardroot_store::observer::{Sieve, Span};
use shardroot_store::{Bytes, Op, ShardId};

/// Feeds' numbers by shard, where `None` is any, and by prefix. It may name too many, never too few.
#[derive(Default)]
pub(super) struct Index(HashMap<Option<ShardId>, Prefixes>);

#[derive(Default)]
struct Prefixes {
    feeds: BTreeMap<Bytes, Vec<usize>>,
    /// So that a key is not tried at every length.
    lengths: BTreeSet<usize>,
}

impl Index {
    pub fn add(&mut self, feed: usize, sieve: &Sieve) {
        let any_key = [Bytes::new()];
        let prefixes = if sieve.prefixes().is_empty() { &any_key } else { sieve.prefixes() };
        // Every pair of many shards and many prefixes would be too many.
        let by_shard = sieve.shards().len() == 1 || prefixes.len() == 1;
        let mut shards =
            Vec::from_iter(sieve.shards().iter().filter(|_| by_shard).copied().map(Some));
        shards.extend(shards.is_empty().then_some(None));
        for shard in shards {
            let Prefixes { feeds, lengths } = self.0.entry(shard).or_default();
            for prefix in prefixes {
                feeds.entry(prefix.clone()).or_default().push(feed);
                lengths.insert(prefix.len());
            }
        }
    }

    /// Adds to `found` each feed that may keep `op`, perhaps more than once.
    pub fn find(&self, op: &Op, found: &mut Vec<usize>) {
        let span = Span::of(op);
        let first = span.as_ref().map_or(&[][..], |span| span.first);
        for Prefixes { feeds, lengths } in
            [None, Some(op.shard())].iter().flat_map(|it| self.0.get(it))
        {
            let starts =
                lengths.range(..=first.len()).flat_map(|&length| feeds.get(&first[..length]));
            found.extend(starts.flatten());
            if let Some(span) = span.as_ref().filter(|it| !matches!(it.end, Bound::Included(_))) {
                let above = feeds.range::<[u8], _>((Bound::Excluded(first), Bound::Unbounded));
                found.extend(above.take_while(|it| span.reaches(it.0)).flat_map(|it| it.1));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use shardroot_store::observer::{Change, Selection};

    use super::*;

    /// Every key of up to `length` bytes, over an alphabet with both ends of the byte's range.
    fn keys(length: usize) -> Vec<Bytes> {
        let longer = |keys: Vec<Bytes>, _| {
            let grown =
                keys.iter().flat_map(|key| [0, b'/', 255].map(|it| [key, &[it][..]].concat()));
            Vec::from_iter(grown.map(Bytes::from).chain([Bytes::new()]))
        };
        (0..length).fold(vec![Bytes::new()], longer)
    }

    #[test]
    fn a_feed_gets_exactly_the_operations_that_can_change_its_keys() {
        let (short, all) = (keys(2), keys(3));
        let mut selections = Vec::new();
        for shards in [vec![], vec![1], vec![0, 2], vec![1, 0]] {
            let pairs = short.iter().flat_map(|a| short.iter().map(|b| vec![a.clone(), b.clone()]));
            for prefixes in pairs.chain([vec![]]) {
                selections.push(Selection { shards: shards.clone(), prefixes });
            }
        }
        let sieves = Vec::from_iter(selections.iter().cloned().map(Sieve::from));
        let mut index = Index::default();
        sieves.iter().enumerate().for_each(|(feed, sieve)| index.add(feed, sieve));

        let mut cases = vec![(Op::SetRetention { pattern: "/".into(), after: None }, vec![])];
        let those =
            |is_in: &dyn Fn(&Bytes) -> bool| Vec::from_iter(all.iter().filter(|it| is_in(it)));
        for start in &short {
            cases.push((Op::Delete { shard: 1, key: start.clone() }, vec![start]));
            let (pattern, matched) =
                ([start, &b"*"[..]].concat().into(), those(&|it| it.starts_with(start)));
            cases.push((Op::Expire { shard: 1, pattern, before_seq: 9 }, matched));
            for end in short.iter().filter(|&end| end > start).cloned().map(Some).chain([None]) {
                let inside = those(&|it| it >= start && end.as_ref().is_none_or(|end| it < end));
                cases.push((
                    Op::DeleteRange { shard: 1, start: start.clone(), end, before_seq: None },
                    inside,
                ));
            }
        }
        for (op, changed) in cases {
            let mut found = Vec::new();
            index.find(&op, &mut found);
            let change = Change { seq: 1, wall_micros: 0, ops: vec![op.clone()] };
            for (feed, Selection { shards, prefixes }) in selections.iter().enumerate() {
                let has_key =
                    changed.iter().any(|key| prefixes.iter().any(|it| key.starts_with(it)));
                let is_due = (shards.is_empty() || shards.contains(&op.shard()))
                    && (prefixes.is_empty() || has_key);
                assert_eq!(sieves[feed].sift(&change).is_some(), is_due, "{op:?} {prefixes:?}");
                assert!(!is_due || found.contains(&feed), "{op:?} {shards:?} {prefixes:?}");
            }
        }
    }
}
