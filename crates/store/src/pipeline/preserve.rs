//! The last step in resolving a commit of a group under a legal hold: it [keeps](preserved) each value
//! that the commit ends.
//!
//! Only what was saved counts as a value, so each key is read as earlier commits leave it. The caller's
//! operations are logged as they would be with no hold, so no feed can tell.

use std::collections::{BTreeMap, BTreeSet};

use shardroot_tree::retention::pattern;
use shardroot_types::preserved::{self, REST, Record};
use shardroot_types::stored::group_len;

use super::encoded::{Asked, Encoded};
use super::resolve::{Earlier, Need, Stop, conflict};
use crate::commit::split_number;
use crate::format::entry::LoggedOp;
use crate::{Bytes, Cause, CommitError, Condition, Item, Scan, Seq, ShardId, limits};

/// A held group's commit begins a new batch behind so many bytes. What it preserves had no weight in
/// the queue, so one batch of small deletes could otherwise take any memory.
pub(super) const BATCH_BYTES: usize = 1 << 20;
/// A range is read in pages of about this size.
const PAGE_BYTES: usize = 1 << 20;

/// What a range delete or an expiry ends.
pub(super) struct Sweep<'a> {
    /// The first page of the keys that it may cover.
    pub scan: Scan,
    /// Its start or its pattern.
    key: &'a [u8],
    is_pattern: bool,
    before_seq: Seq,
}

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

impl<'a> Sweep<'a> {
    pub fn of((shard, op): (ShardId, Asked<'a>)) -> Option<Self> {
        let (scan, key, is_pattern, before_seq) = match op {
            Asked::Logged(LoggedOp::DeleteRange { start, end, before_seq }) => {
                let [first, end] = [Some(start), end].map(|it| it.map(Bytes::copy_from_slice));
                (Scan { start: first?, end, ..Scan::all(shard) }, start, false, before_seq)
            }
            Asked::Logged(LoggedOp::Expire { pattern, before_seq }) => {
                (Scan::prefix(shard, pattern::prefix(pattern).to_vec()), pattern, true, before_seq)
            }
            _ => return None,
        };
        Some(Self { scan: Scan { max_bytes: PAGE_BYTES, ..scan }, key, is_pattern, before_seq })
    }

    fn ends(&self, item: &Item) -> bool {
        item.version < self.before_seq
            && (!self.is_pattern || pattern::matched(self.key, &item.key).is_some())
    }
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
        let size = preserved::key_len(self.group) + record.len();
        match self.records.insert((shard, Bytes::copy_from_slice(key)), record) {
            Some(_) => self.pass((shard, blamed), size),
            None => grow(&mut self.size, size, limits::COMMIT_BYTES, (shard, blamed)),
        }
    }

    /// Other commits wait for a sweep, so even what it only reads is bounded.
    fn pass(&mut self, blamed: (ShardId, &[u8]), bytes: usize) -> Result<(), Stop> {
        grow(&mut self.passed, bytes, limits::READ_BYTES, blamed)
    }

    fn sweep(&mut self, sweep: &Sweep<'_>, earlier: &mut impl Earlier) -> Result<(), Stop> {
        let (shard, mut next) = (sweep.scan.shard, Some(sweep.scan.clone()));
        while let Some(scan) = next {
            let page = earlier.scan(&scan)?;
            for item @ Item { key, value, version } in &page.entries {
                match sweep.ends(item) {
                    true => self.keep((shard, key), (value, *version), sweep.key)?,
                    false => self.pass((shard, sweep.key), key.len() + value.len())?,
                }
            }
            next = page.cursor.map(|it| scan.resume(it));
        }
        Ok(())
    }
}

/// What `logged`, which `asked` has come to as commit `seq`, becomes with its values on the `shelf`.
pub(super) fn preserve(
    (asked, logged): (&Encoded, Encoded),
    (&Condition { shard, key: ref shelf, .. }, seq): (&Condition, Seq),
    earlier: &mut impl Earlier,
) -> Result<Encoded, Stop> {
    let group = &shelf[..group_len(shelf)];
    let sweeps = logged.ops().filter_map(Sweep::of).filter(|it| lane_key(it.key, group).is_some());
    let sweeps = Vec::from_iter(sweeps);
    // It names no lane. Only an admin may send it, so this tells no user of the hold.
    if sweeps.iter().any(|it| lane_key(it.key, group).is_some_and(|rest| !rest.contains(&b'/'))) {
        let why = "the group is under a legal hold, so it cannot be erased";
        return Err(Stop::Failed(CommitError::Refused(Cause::Held, why.into())));
    }
    let size = logged.size() as usize;
    let (mut ended, mut puts) =
        (Ended { group, records: BTreeMap::new(), size, passed: 0 }, Vec::new());
    for ((lane_shard, key), is_counted) in written(asked, &logged, group) {
        let mut added_at = None;
        if is_counted {
            let mark = preserved::counter_key(key);
            added_at = earlier.get(shard, &mark, Need::Version)?.map(|it| it.version);
            grow(&mut ended.size, mark.len(), limits::COMMIT_BYTES, (lane_shard, key))?;
            puts.push((mark, Vec::new()));
        }
        let old = earlier.get(lane_shard, key, Need::Value)?;
        if let Some(old) = old.filter(|it| Some(it.version) != added_at) {
            ended.keep((lane_shard, key), (old.value, old.version), key)?;
        }
    }
    sweeps.iter().try_for_each(|it| ended.sweep(it, earlier))?;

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

/// Adds `bytes` to a `total`. Any writer hears of a failure, so it does not name the hold.
fn grow(
    total: &mut usize,
    bytes: usize,
    most: usize,
    (shard, key): (ShardId, &[u8]),
) -> Result<(), Stop> {
    *total += bytes;
    if *total > most {
        let what = format!("makes the commit cover more than {most} bytes of values: split it");
        return Err(conflict(shard, key, what));
    }
    Ok(())
}
