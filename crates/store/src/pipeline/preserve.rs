//! The last step in resolving a commit of a group under a legal hold: it [keeps](preserved) each value
//! that the commit's puts and deletes end.
//!
//! Only what was saved counts as a value, so each key is read once, as earlier commits leave it.

use std::collections::BTreeSet;

use shardroot_types::preserved::{self, REST, Record};
use shardroot_types::stored::group_len;

use super::encoded::{Asked, Encoded};
use super::resolve::{Earlier, Need, Stop};
use crate::commit::split_number;
use crate::format::entry::LoggedOp;
use crate::{Cause, CommitError, Condition, Seq, ShardId, limits};

/// Refuses what would end values without naming their keys.
pub(super) fn check(asked: &Encoded) -> Result<(), Stop> {
    let is_blind =
        |op| matches!(op, Asked::Logged(LoggedOp::DeleteRange { .. } | LoggedOp::Expire { .. }));
    match asked.ops().any(|(_, op)| is_blind(op)) {
        true => Err(held("it takes no delete_range, expire or erase: delete keys one by one")),
        false => Ok(()),
    }
}

/// What `logged`, which `asked` has come to as commit `seq`, becomes with its values on the `shelf`.
pub(super) fn preserve(
    (asked, logged): (&Encoded, Encoded),
    (Condition { shard, key: shelf, .. }, seq): (&Condition, Seq),
    earlier: &mut impl Earlier,
) -> Result<Encoded, Stop> {
    let group = &shelf[..group_len(shelf)];
    let (mut puts, mut bytes) = (Vec::new(), 0);
    for (place, (lane_shard, key)) in ended(asked, &logged, group).into_iter().enumerate() {
        let Some(old) = earlier.get(lane_shard, key, Need::Value)? else { continue };
        let mut record =
            Record { key: &key[group.len()..], value: old.value, version: old.version }.encode();
        let key = preserved::key(shelf, seq, place);
        bytes += (key.len() + record.len()) as u64;
        if logged.size() + bytes > limits::COMMIT_BYTES as u64 {
            return Err(held(&format!(
                "a commit and the values that it ends may have {} bytes: split it",
                limits::COMMIT_BYTES
            )));
        }
        if record.len() >= limits::VALUE_BYTES {
            puts.push(([&key[..], &[REST]].concat(), record.split_off(limits::VALUE_BYTES)));
        }
        puts.push((key, record));
    }
    if puts.is_empty() {
        return Ok(logged);
    }
    let before = earlier.get(*shard, shelf, Need::Value)?.map(|it| preserved::bytes_in(it.value));
    puts.push((shelf.to_vec(), (before.unwrap_or(0) + bytes).to_string().into()));
    Ok(logged.with_puts(*shard, &puts))
}

/// The keys in lanes of `group` that `logged` writes, but for counters and appended ones, which are new.
fn ended<'a>(asked: &Encoded, logged: &'a Encoded, group: &[u8]) -> BTreeSet<(ShardId, &'a [u8])> {
    let [mut named, mut counters, mut prefixes] = [(); 3].map(|()| BTreeSet::new());
    for (_, op) in asked.ops() {
        match op {
            Asked::Add { key, .. } => counters.insert(key),
            Asked::Append { prefix, .. } => prefixes.insert(prefix),
            Asked::PutWith { key, .. } => named.insert(key),
            Asked::Logged(_) => op.key_written().is_some_and(|key| named.insert(key)),
        };
    }
    let is_exempt = |key: &[u8]| {
        counters.contains(key) || split_number(key).is_some_and(|it| prefixes.contains(it.0))
    };
    let written = logged.ops().filter_map(|(shard, op)| Some((shard, op.key_written()?)));
    written
        .filter(|(_, key)| key.strip_prefix(group).is_some_and(|it| it.starts_with(b"/")))
        .filter(|(_, key)| named.contains(key) || !is_exempt(key))
        .collect()
}

fn held(rule: &str) -> Stop {
    let why = format!("the group is under a legal hold, so {rule}");
    Stop::Failed(CommitError::Refused(Cause::Held, why))
}
