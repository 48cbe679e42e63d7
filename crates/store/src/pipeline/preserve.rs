//! The last step in resolving a commit of a group under a legal hold: it [keeps](preserved) each value
//! that the commit's puts and deletes end.
//!
//! Only what was saved counts as a value, so each key is read once, as earlier commits leave it.

use std::collections::{BTreeMap, BTreeSet};

use shardroot_types::preserved::{self, REST, Record};
use shardroot_types::stored::group_len;

use super::encoded::{Asked, Encoded};
use super::resolve::{Earlier, Need, Stop};
use crate::commit::split_number;
use crate::format::entry::LoggedOp;
use crate::{Cause, CommitError, Condition, Seq, ShardId, limits};

/// A held group's commit begins a new batch behind so many bytes. What it preserves had no weight in
/// the queue, so one batch of small deletes could otherwise take any memory.
pub(super) const BATCH_BYTES: usize = 1 << 20;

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

/// The keys in lanes of `group` that `logged` writes, but for those that only `add`s or an `append` do.
/// That is told by counting, since a put's key may have blanks.
fn ended<'a>(asked: &Encoded, logged: &'a Encoded, group: &[u8]) -> BTreeSet<(ShardId, &'a [u8])> {
    let is_in_lane = |key: &[u8]| key.strip_prefix(group).is_some_and(|it| it.starts_with(b"/"));
    let written = logged.ops().filter_map(|(shard, op)| Some((shard, op.key_written()?)));
    let written = Vec::from_iter(written.filter(|it| is_in_lane(it.1)));
    // By key and by prefix, how many writes those do not explain.
    let [mut counters, mut prefixes] = [(); 2].map(|()| BTreeMap::<&[u8], isize>::new());
    for (_, op) in asked.ops() {
        match op {
            // `skip_unchanged` may have dropped one of 0.
            Asked::Add { key, by } if by != 0 => *counters.entry(key).or_default() -= 1,
            Asked::Append { prefix, .. } => *prefixes.entry(prefix).or_default() -= 1,
            _ => {}
        }
    }
    for (_, key) in &written {
        counters.get_mut(key).into_iter().for_each(|it| *it += 1);
        split_number(key).and_then(|it| prefixes.get_mut(it.0)).into_iter().for_each(|it| *it += 1);
    }
    let is_exempt = |key: &[u8]| {
        counters.get(key).or(split_number(key).and_then(|it| prefixes.get(it.0))) == Some(&0)
    };
    written.iter().copied().filter(|it| !is_exempt(it.1)).collect()
}

fn held(rule: &str) -> Stop {
    let why = format!("the group is under a legal hold, so {rule}");
    Stop::Failed(CommitError::Refused(Cause::Held, why))
}
