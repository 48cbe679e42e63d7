//! Puts a conflict in its caller's terms. A store knows only its own shards and keys, and quotes only
//! the start of a long one.

use shardroot_groups::keys::Copy;
use shardroot_types::commit::{LAST_NUMBER, numbered_key};
use shardroot_types::{Conflict, Place};

use crate::{Bytes, Commit, Op, ShardId};

/// The `message` of a store's conflict with `commit`, as its caller should see it.
pub(super) fn reword(message: String, commit: &Commit) -> String {
    let Some(stored) = Conflict::parse(&message) else { return message };
    let found = match stored.condition() {
        Some(at) => commit.conditions.get(at).map(|it| (it.shard, it.key.clone())),
        None => failed_op(&stored, commit),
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
fn failed_op(stored: &Conflict, commit: &Commit) -> Option<(ShardId, Bytes)> {
    let copy = shardroot_groups::keys::split(&stored.key).map_or(1, |it| it.0);
    let is_meant = |(number, key): &(ShardId, Bytes)| {
        let spelled = match &commit.group {
            None if stored.place != Place::Shard(*number) => return false,
            None => key.to_vec(),
            Some(group) => {
                let copy = Copy { number: copy, first_shard: 0, shards: 1 };
                let lane = group.lane_name(*number).map_or(&[][..], |it| it);
                [&copy.lane_prefix(&group.name, lane), &key[..]].concat()
            }
        };
        spelled.starts_with(&stored.key) && stored.is_cut == (spelled.len() > stored.key.len())
    };
    let keys = commit.ops.iter().filter_map(|op| match op {
        Op::Add { shard, key, .. } => Some((*shard, key.clone())),
        Op::Append { shard, prefix, .. } => {
            Some((*shard, numbered_key(prefix, LAST_NUMBER).into()))
        }
        _ => None,
    });
    let mut meant = Vec::from_iter(keys.filter(is_meant));
    if meant.is_empty() {
        let all = commit.ops.iter().filter_map(shardroot_groups::keys::of_op);
        meant.extend(all.map(|(shard, key)| (shard, key.clone())).filter(is_meant));
    }
    let mut meant = meant.into_iter();
    meant.next().filter(|first| meant.all(|other| other == *first))
}
