//! Puts a conflict in its caller's terms. A store knows only its own shards and keys, and quotes only
//! the start of a long one.

use shardroot_groups::keys::Copy;
use shardroot_types::commit::{LAST_NUMBER, numbered_key};
use shardroot_types::stored::hex;
use shardroot_types::{Conflict, Place};

use crate::{Bytes, Commit, Op, ShardId};

/// The `message` of a store's conflict with `commit`, as its caller should see it.
pub(super) fn reword(message: String, commit: &Commit) -> String {
    let Some(mut stored) = Conflict::parse(&message) else { return message };
    let has_hash = stored.take_hash();
    let found = match stored.condition() {
        Some(at) => commit.conditions.get(at).map(|it| (it.shard, it.key.clone())),
        None => failed_op(&stored, has_hash, commit),
    };
    let own = found.and_then(|(number, key)| match &commit.group {
        Some(group) => Some((Place::Lane(group.lane_name(number)?.clone()), key)),
        None => Some((Place::Shard(number), key)),
    });
    match own {
        Some((place, key)) => Conflict { place, key, is_cut: false, ..stored }.to_string(),
        None => format!("a key of this commit {}", stored.what),
    }
}

/// The one key of an `add` or an `append` that the store can have meant, or else of an operation that
/// ends too much under a legal hold.
fn failed_op(
    stored: &Conflict,
    has_hash: impl Fn(&[u8]) -> bool,
    commit: &Commit,
) -> Option<(ShardId, Bytes)> {
    // A long lane's name is cut too, so only this much can be parsed.
    let copy = stored.key.split(|it| *it == b'/').next().and_then(hex);
    let copy = Copy { number: copy.unwrap_or(1) as u32, first_shard: 0, shards: 1 };
    let spelled = |(number, key): &(ShardId, Bytes)| {
        let spelled = match &commit.group {
            None if stored.place != Place::Shard(*number) => return None,
            None => key.to_vec(),
            Some(group) => {
                let lane = group.lane_name(*number).map_or(&[][..], |it| it);
                [&copy.lane_prefix(&group.name, lane), &key[..]].concat()
            }
        };
        (spelled.starts_with(&stored.key) && stored.is_cut == (spelled.len() > stored.key.len()))
            .then_some(spelled)
    };
    let counted = commit.ops.iter().filter_map(|op| match op {
        Op::Add { shard, key, .. } => Some((*shard, key.clone())),
        Op::Append { shard, prefix, .. } => {
            Some((*shard, numbered_key(prefix, LAST_NUMBER).into()))
        }
        _ => None,
    });
    let all = commit.ops.iter().filter_map(shardroot_groups::keys::of_op);
    let all = all.map(|(shard, key)| (shard, key.clone()));
    let is_exact = |it: &_| spelled(it).is_some_and(|it| has_hash(&it));
    if let Some(exact) = counted.clone().chain(all.clone()).find(is_exact) {
        return Some(exact);
    }
    let is_meant = |it: &_| spelled(it).is_some();
    let mut meant = Vec::from_iter(counted.filter(is_meant));
    if meant.is_empty() {
        meant.extend(all.filter(is_meant));
    }
    let mut meant = meant.into_iter();
    meant.next().filter(|first| meant.all(|other| other == *first))
}

#[test]
fn a_failed_add_is_named_however_long_its_names_are() {
    let copy = Copy { number: 0x2a, first_shard: 0, shards: 1 };
    for lane in [1, 40, 255].map(|length| Bytes::from(vec![b'l'; length])) {
        let mut group = crate::Group::new(vec![b'g'; 36]);
        let keys = ["a", "b"].map(|end| Bytes::from("k".repeat(200) + end));
        let number = group.lane(lane.clone());
        let mut commit = keys.iter().fold(Commit::new(), |it, key| it.add(number, key.clone(), 1));
        let prefix = copy.lane_prefix(&group.name, &lane);
        commit.group = Some(group.into());
        for key in keys {
            let stored = Conflict::in_store(3, &[&prefix, &key[..]].concat(), "is text".into());
            let (place, what) = (Place::Lane(lane.clone()), "is text".into());
            let wanted = Conflict { place, key, is_cut: false, what };
            assert_eq!(reword(stored.to_string(), &commit), wanted.to_string());
        }
    }
}
