//! Finds the patterns that match a key, without a look at most of those that do not.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;

use crate::retention::pattern::{self, STAR};
use crate::table::Edge;

/// Up to this many patterns are simply tried in turn.
const FEW: usize = 8;

/// Tells `each` the value of every pattern that matches `key`, and the start of `key` that it matches.
///
/// Patterns that begin alike are neighbours, so the map is walked as a trie. A *stem* is the start
/// of some patterns, and none of those matches unless it does.
pub(super) fn matching<'a, T>(
    patterns: &'a BTreeMap<Bytes, T>,
    key: &'a [u8],
    mut each: impl FnMut(&'a T, &'a [u8]),
) {
    if patterns.len() <= FEW {
        for (pattern, value) in patterns {
            pattern::matched(pattern, key).into_iter().for_each(|start| each(value, start));
        }
        return;
    }
    let under = |stem: &[u8], from: &[u8]| {
        let end = Edge::after_prefix(stem.to_vec());
        let end = end.key().map_or(Unbounded, |end| Excluded(&end[..]));
        patterns.range::<[u8], _>((Included(from), end))
    };
    let mut stems = vec![Vec::new()];
    while let Some(stem) = stems.pop() {
        let mut all = under(&stem, &stem);
        let Some((first, value)) = all.next() else { continue };
        let last = all.next_back().map_or(first, |(last, _)| last);
        let stem = &first[..first.iter().zip(last).take_while(|(a, b)| a == b).count()];
        let Some(start) = pattern::matched(stem, key) else { continue };
        if stem == first {
            each(value, start);
        }
        if first == last {
            continue;
        }
        let then = |byte: u8| [stem, &[byte]].concat();
        if stem.last() != Some(&STAR) {
            stems.push(then(STAR));
            stems.extend(key.get(start.len()).filter(|&&byte| byte != STAR).map(|&it| then(it)));
            continue;
        }
        // Where a part ends depends on the separator after its star, so each one is tried.
        let mut byte = Some(0);
        while let Some((next, _)) = byte.and_then(|byte| under(stem, &then(byte)).next()) {
            stems.push(then(next[stem.len()]));
            byte = next[stem.len()].checked_add(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_what_trying_every_pattern_does() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut text =
            || Bytes::from_iter((0..rng.usize(..8)).map(|_| b"ab//:**\xff"[rng.usize(..8)]));
        for _ in 0..300 {
            let valid = std::iter::repeat_with(&mut text).filter(|it| pattern::check(it).is_ok());
            let patterns = BTreeMap::from_iter(valid.take(80).map(|it| (it.clone(), it)));
            for key in std::iter::repeat_with(&mut text).take(100) {
                let mut found = Vec::new();
                matching(&patterns, &key, |pattern, start| found.push((pattern, start)));
                found.sort();
                let all = patterns.keys().filter_map(|it| Some((it, pattern::matched(it, &key)?)));
                assert_eq!(found, Vec::from_iter(all), "{key:?}");
            }
        }
    }
}
