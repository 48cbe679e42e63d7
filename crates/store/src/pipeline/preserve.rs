//! The last step in resolving a commit of a group under a legal hold: it [keeps](preserved) each value
//! that the commit ends.
//!
//! Only what was saved counts as a value, so each key is read as earlier commits leave it. The caller's
//! operations are logged as they would be with no hold, so no feed can tell.

use std::collections::{BTreeMap, BTreeSet};

use shardroot_types::preserved::{self, REST, Record};
use shardroot_types::stored::{flag_of_entry, group_len};

use super::encoded::{Asked, Encoded};
use super::resolve::{Earlier, Need, Request, Stop, conflict};
use super::sweeps::{PAGE, Plan, Planned, Sweep, walk};
use crate::commit::split_number;
use crate::{Bytes, Cause, CommitError, Condition, Expect, Item, Seq, ShardId, limits};

/// A held group's commit begins a new batch behind so many bytes. What it preserves had no weight in
/// the queue, so one batch of small deletes could otherwise take any memory.
pub(super) const BATCH_BYTES: usize = 1 << 20;

/// What an entry of the index has in a log beside its key, or more. None counts toward a commit's size.
const ENTRY_REST: usize = 16;

/// The values that one commit ends.
struct Ended<'a> {
    group: &'a [u8],
    /// By shard and key, so that each is kept once.
    records: BTreeMap<(ShardId, Bytes), Vec<u8>>,
    /// What the commit has with them.
    size: usize,
    /// What its sweeps have read, and will not end.
    passed: usize,
}

impl Ended<'_> {
    /// Keeps the value of `key`, which an operation on the key `blamed` ends.
    fn keep(
        &mut self,
        (shard, key): (ShardId, &[u8]),
        (value, version): (&[u8], Seq),
        blamed: &[u8],
    ) -> Result<(), Stop> {
        let record = Record { key: &key[self.group.len()..], value, version }.encode();
        let size = preserved::size(key, value);
        match self.records.insert((shard, Bytes::copy_from_slice(key)), record) {
            Some(_) => self.pass((shard, blamed), size),
            None => grow(&mut self.size, size, limits::COMMIT_BYTES, (shard, blamed)),
        }
    }

    /// Other commits wait for a sweep, so even what it only reads is bounded.
    fn pass(&mut self, blamed: (ShardId, &[u8]), bytes: usize) -> Result<(), Stop> {
        grow(&mut self.passed, bytes, limits::READ_BYTES, blamed)
    }

    /// Keeps what `sweeps` end. With no `plan`, it waits for one if it may and they are long.
    fn sweep(
        &mut self,
        (sweeps, plan): (&[Sweep], Option<&Plan>),
        earlier: &mut impl Earlier,
    ) -> Result<(), Stop> {
        let is_unaided = plan.is_none() && earlier.may_wait();
        let (mut left, most_passed) =
            if is_unaided { (PAGE.0, self.passed + PAGE.1) } else { (usize::MAX, usize::MAX) };
        for (nth, sweep) in sweeps.iter().enumerate() {
            let blamed @ (shard, _) = (sweep.scan.shard, &sweep.key[..]);
            let stretches = match plan {
                Some(&Plan::TooLarge(nth, most)) => {
                    return Err(too_large((sweeps[nth].scan.shard, &sweeps[nth].key), most));
                }
                Some(Plan::Read(all)) => &all[nth][..],
                None => std::slice::from_ref(&sweep.scan),
            };
            for scan in stretches {
                let each = |item @ Item { key, value, version }: &Item| {
                    left -= 1;
                    match sweep.ends(item) {
                        true => self.keep((shard, key), (value, *version), blamed.1)?,
                        false => self.pass(blamed, key.len() + value.len())?,
                    }
                    Ok(left > 0 && self.passed <= most_passed)
                };
                if !walk(scan, |it| earlier.scan(it), each)? {
                    return Err(Stop::Cold);
                }
            }
        }
        Ok(())
    }
}

/// What `logged`, which `request` has come to as commit `seq`, becomes with its values on the shelf.
pub(super) fn preserve(
    (request, logged): (&Request, Encoded),
    seq: Seq,
    earlier: &mut impl Earlier,
) -> Result<Encoded, Stop> {
    let &Condition { shard, key: ref shelf, .. } = request.shelf().expect("it is held");
    // Each hold begins a tenure, and must keep what a counter was then.
    let tenure = request.conditions.iter().find_map(|it| match it.expect {
        Expect::Tenure(tenure) => Some(tenure),
        _ => None,
    });
    let group = &shelf[..group_len(shelf)];
    let sweeps = request.sweeps();
    // It names no lane. Only an admin may send it, so this tells no user of the hold.
    if sweeps.iter().any(|it| lane_key(&it.key, group).is_some_and(|rest| !rest.contains(&b'/'))) {
        let why = "the group is under a legal hold, so it cannot be erased";
        return Err(Stop::Failed(CommitError::Refused(Cause::Held, why.into())));
    }
    let entries = logged.ops().filter_map(|(_, op)| op.key_written());
    let entries =
        entries.filter(|key| flag_of_entry(key).is_some()).map(|key| key.len() + ENTRY_REST);
    let size = (logged.size() as usize).saturating_sub(entries.sum());
    let (mut ended, mut puts) =
        (Ended { group, records: BTreeMap::new(), size, passed: 0 }, Vec::new());
    for ((lane_shard, key), is_counted) in written(&request.ops, &logged, group) {
        let mut added_at = None;
        if is_counted {
            let mark = preserved::counter_key(key);
            added_at = earlier.get(shard, &mark, Need::Version)?.map(|it| it.version);
            grow(&mut ended.size, mark.len(), limits::COMMIT_BYTES, (lane_shard, key))?;
            puts.push((mark, Vec::new()));
        }
        let old = earlier.get(lane_shard, key, Need::Value)?;
        if let Some(old) = old.filter(|it| Some(it.version) != added_at || added_at < tenure) {
            ended.keep((lane_shard, key), (old.value, old.version), key)?;
        }
    }
    ended.sweep((&sweeps, request.planned.as_ref().and_then(Planned::get)), earlier)?;

    let mut bytes = 0;
    for (place, mut record) in ended.records.into_values().enumerate() {
        let key = preserved::key(shelf, seq, place);
        bytes += (key.len() + record.len()) as u64;
        if record.len() >= limits::VALUE_BYTES {
            puts.push(([&key[..], &[REST]].concat(), record.split_off(limits::VALUE_BYTES)));
        }
        puts.push((key, record));
    }
    if bytes > 0 {
        let before =
            earlier.get(shard, shelf, Need::Value)?.map(|it| preserved::bytes_in(it.value));
        puts.push((shelf.to_vec(), (before.unwrap_or(0) + bytes).to_string().into()));
    }
    Ok(if puts.is_empty() { logged } else { logged.with_puts(shard, &puts) })
}

/// The keys in lanes of `group` that `logged` puts or deletes, each with whether only `add`s do. Those
/// that only an `append` does had no value. That is told by counting, since a put's key may have blanks.
fn written<'a>(
    asked: &Encoded,
    logged: &'a Encoded,
    group: &[u8],
) -> BTreeSet<((ShardId, &'a [u8]), bool)> {
    let written = logged.ops().filter_map(|(shard, op)| Some((shard, op.key_written()?)));
    let written = Vec::from_iter(written.filter(|it| lane_key(it.1, group).is_some()));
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
    let is_appended = |key| split_number(key).and_then(|it| prefixes.get(it.0)) == Some(&0);
    let written = written.into_iter().filter(|it| !is_appended(it.1));
    written.map(|it| (it, counters.get(it.1) == Some(&0))).collect()
}

/// What follows `group` in `key`, unless that is one of its own keys.
fn lane_key<'a>(key: &'a [u8], group: &[u8]) -> Option<&'a [u8]> {
    key.strip_prefix(group)?.strip_prefix(b"/")
}

/// Adds `bytes` to a `total`.
fn grow(
    total: &mut usize,
    bytes: usize,
    most: usize,
    blamed: (ShardId, &[u8]),
) -> Result<(), Stop> {
    *total += bytes;
    if *total > most { Err(too_large(blamed, most)) } else { Ok(()) }
}

/// Any writer hears of it, so it does not name the hold.
fn too_large((shard, key): (ShardId, &[u8]), most: usize) -> Stop {
    conflict(
        shard,
        key,
        format!("makes the commit cover more than {most} bytes of values: split it"),
    )
}
