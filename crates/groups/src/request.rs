//! Turns a group's request into one that a store can run.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use shardroot_types::{
    Blank, Commit, Condition, DEEDS_SHARD, Expect, Fill, Group, Level, Op, Read, Scan, Scope, Seq,
    ShardId, limits,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::keys::{self, Copy};
use crate::loads::{self, Backdates};
use crate::{Author, Position, once, post, rules, timers};

/// Keys are cut from buffers of this size.
const ARENA_BYTES: usize = 8 << 10;

/// A deed, as a node last saw it. The store checks it again with each request.
#[derive(Clone, Debug)]
pub struct Seat {
    /// The deed's key.
    pub deed: Bytes,
    /// Its version.
    pub tenure: Seq,
    /// Where its keys lie.
    pub copy: Copy,
    /// See [`Part::revived`](crate::records::Part::revived).
    pub revived: Seq,
    /// The names of its groups that are under a [legal hold](crate::legal).
    pub held: BTreeSet<Bytes>,
}

/// Keeps its buffers from one request to the next.
#[derive(Default)]
pub struct Translator {
    /// Set it before each commit.
    pub author: Author,
    /// The cluster's, while that is below the highest. Set it before each commit with letters.
    pub level: Option<Level>,
    /// Each lane's stored prefix, one after another.
    prefixes: Vec<u8>,
    lanes: Vec<Lane>,
    arena: BytesMut,
    /// The size of the keys that it has made for this request.
    spent: usize,
}

struct Lane {
    prefix: Range<usize>,
    hash: u64,
    shard: ShardId,
}

impl Translator {
    /// Makes a commit of `group`, which is at `position`, one of its `seat`. With no seat it becomes one
    /// that the store refuses as moved, unless it has the receipt.
    pub fn commit(
        &mut self,
        (group, position): (&Group, Position),
        seat: Option<&Seat>,
        commit: &mut Commit,
    ) -> Result<(), String> {
        let nowhere = Copy { number: 0, first_shard: DEEDS_SHARD, shards: 1 };
        let copy = seat.map_or(nowhere, |seat| seat.copy);
        self.begin(group, position, copy)?;
        commit.check_counts()?;
        let files = self.level.is_none_or(|it| it >= Level::SIX);
        let (keyed, mut digest) = (once::take(commit)?, Digest(commit.skip_unchanged.into()));
        for Condition { shard, key, expect } in &mut commit.conditions {
            let (tag, number, value) = match expect {
                Expect::Absent => (1, 0, &[][..]),
                Expect::Present => (2, 0, &[][..]),
                Expect::Version(version) => (3, *version, &[][..]),
                Expect::Value(value) => (4, 0, &value[..]),
                Expect::Tenure(_) => return Err("a group's tenure goes beside its name".into()),
                Expect::Preserving => return Err("only a node says that a group is held".into()),
                Expect::Once(_) => return Err("an idempotency key is the last condition".into()),
            };
            digest.add(tag, self.lane(*shard)?, number, key, value);
            self.place(shard, key, 0)?;
        }
        if commit.is_erasure() {
            digest.add(12, self.lane(0)?, 0, &[], &[]);
            let Scan { start, end, .. } = Scan::prefix(0, copy.group_prefix(&group.name));
            let erase = |shard| Op::DeleteRange {
                shard,
                start: start.clone(),
                end: end.clone(),
                before_seq: None,
            };
            commit.ops = copy.all_shards().map(erase).collect();
            // Timers and loads have keys' names.
            for Scan { shard, start, end, .. } in timers::marks(copy, &start)
                .chain([loads::scan(copy, &start), timers::scan(copy, &group.name)])
            {
                commit.ops.push(Op::DeleteRange { shard, start, end, before_seq: None });
            }
        } else {
            let (mut rules, mut has_timers, mut backdates) = (Vec::new(), false, None);
            for op in &mut commit.ops {
                has_timers |= matches!(op, Op::DeleteAfter { .. });
                if let Op::Backdate { of_shard, first, last, age } = op {
                    digest.add(20, self.lane(*of_shard)?, age.as_micros() as u64, first, last);
                    check_key(first.len().max(last.len()))?;
                    let span = [
                        self.stored(*of_shard, Some(first))?.1,
                        self.stored(*of_shard, Some(last))?.1,
                    ];
                    backdates.get_or_insert_with(Backdates::default).add(span, *age);
                    continue;
                }
                let Op::SetRetention { pattern, after } = op else {
                    self.op(op, &mut digest)?;
                    continue;
                };
                let [count, rule, marks] =
                    rules::change(copy, (&group.name, position), pattern, *after)?;
                digest.add(
                    13,
                    self.lane(0)?,
                    shardroot_types::retention::micros(*after),
                    pattern,
                    &[],
                );
                // The caller's other operations keep their places.
                *op = marks;
                rules.extend([count, rule]);
            }
            if let Some(backdates) = backdates {
                let prefix = copy.group_prefix(&group.name);
                backdates.save(copy, &prefix[..keys::group_len(&prefix)], &mut commit.ops)?;
                rules.push(Op::Add { shard: DEEDS_SHARD, key: rules::mark(copy), by: 1 });
            }
            if has_timers {
                timers::set_all(copy, &mut commit.ops)?;
            }
            if files && !rules.is_empty() {
                rules.push(post::index::file_ruled(copy, position));
            }
            commit.ops.extend(rules);
        }
        let mut receivers = BTreeSet::new();
        for letter in std::mem::take(&mut commit.letters) {
            let name = letter.to.name.clone();
            let blame = |why| format!("the letter to \"{}\": {why}", name.escape_ascii());
            if !receivers.insert(name.clone()) {
                return Err(blame("a commit may have one for each group; join them".into()));
            }
            let revived = seat.map_or(0, |seat| seat.revived);
            let from = (&group.name[..], &mut *commit, keyed.as_ref().map(|it| &it.0));
            let own =
                post::post(from, (copy, files), (revived, self.author), letter).map_err(blame)?;
            digest.add(14, self.lane(0)?, 0, &name, &own);
        }
        if let Some((key, fate, flaw)) = keyed {
            let of_commit = digest.0;
            digest.add(21, self.lane(0)?, 0, &key, &fate);
            once::place(
                (copy, group, position),
                (key, fate, flaw),
                (of_commit, self.level),
                commit,
            );
        }

        if let Some(id) = &mut commit.id {
            let is_bare = id.is_bare();
            let copy = if id.follows_group() { copy.number } else { Scope::STAYS };
            if let Some(seat) = seat.filter(|_| {
                id.is_born_in_group && id.born != Some(shardroot_types::Identity::FINDS_OUT)
            }) {
                // Under one leader the fence and the tenure only rise, so their sum never returns.
                id.born = id.born.map(|sum| sum.wrapping_sub(seat.tenure));
            }
            // An identity that stays in its store is judged by that store's epoch.
            let is_revived = id.follows_group() && seat.is_some_and(|it| it.revived != id.revived);
            // Nodes that were lost may still have the commit, and a later recovery may go on from them.
            id.may_have_posted = is_revived && (!receivers.is_empty() || !is_bare);
            let group = self.lane(0)?.hash.to_le_bytes();
            id.scope = Some(Scope { copy, digest: digest.0.to_le_bytes(), group });
        }
        if seat.is_some_and(|it| it.held.contains(&group.name)) {
            let lane = &self.prefixes[self.lane(0)?.prefix.clone()];
            *commit =
                std::mem::take(commit).preserving(copy.first_shard, &lane[..keys::group_len(lane)]);
        }
        let (key, tenure) = match seat {
            Some(seat) => (seat.deed.clone(), seat.tenure),
            None => {
                commit.id.take_if(|id| id.follows_group());
                commit.conditions.clear();
                commit.ops.clear();
                (format!("of {position}").into(), group.tenure)
            }
        };
        let expect = Expect::Tenure(tenure);
        commit.conditions.push(Condition { shard: DEEDS_SHARD, key, expect });
        Ok(())
    }

    /// Makes `reads` of `group` reads of `copy`. The keys in their answers then have a
    /// [prefix](keys::prefix_len).
    pub fn reads(
        &mut self,
        (group, position): (&Group, Position),
        copy: Copy,
        reads: &mut [Read],
    ) -> Result<(), String> {
        self.begin(group, position, copy)?;
        reads.iter_mut().try_for_each(|read| match read {
            Read::Get { shard, key } => self.place(shard, key, 0),
            Read::Scan(Scan { shard, start, end, .. }) => self.place_range(shard, start, end),
        })
    }

    /// Undoes [`reads`](Self::reads), and gives a group whose lanes they then name.
    pub fn unplace(reads: &mut [Read]) -> Option<Group> {
        let mut group = None;
        for read in reads {
            let (shard, key, end) = match read {
                Read::Get { shard, key } => (shard, key, &mut None),
                Read::Scan(Scan { shard, start, end, .. }) => (shard, start, end),
            };
            let (_, name) = keys::group_in(&key.slice_ref(key.split(|it| *it == b'/').nth(1)?))?;
            let (lanes, lane) =
                (&mut group.get_or_insert(Group::new(name)).lanes, keys::lane_of(key)?);
            if !lane.is_empty() && !lanes.iter().any(|it| *it == lane) {
                lanes.push(lane.clone().into());
            }
            *shard = lanes.iter().position(|it| *it == lane).map_or(0, |at| at as ShardId + 1);
            let prefix = key.split_to(keys::prefix_len(key));
            // The bound above a whole lane lies outside it.
            *end =
                end.take().filter(|it| it.starts_with(&prefix)).map(|it| it.slice(prefix.len()..));
        }
        group
    }

    fn begin(&mut self, group: &Group, position: Position, copy: Copy) -> Result<(), String> {
        group.check()?;
        let Self { prefixes, lanes, spent, .. } = self;
        prefixes.clear();
        lanes.clear();
        *spent = 0;
        copy.put_prefix(prefixes);
        let stem = prefixes.len();
        keys::put_group(prefixes, position, &group.name);
        let common = ..prefixes.len();
        for name in [&Bytes::new()].into_iter().chain(&group.lanes) {
            let start = prefixes.len();
            prefixes.extend_from_within(common);
            keys::put_lane(prefixes, name);
            let hash = keys::hash(&prefixes[start + stem..]);
            lanes.push(Lane { prefix: start..prefixes.len(), hash, shard: copy.shard_of(hash) });
            check_total(prefixes.len())?;
        }
        Ok(())
    }

    fn op(&mut self, op: &mut Op, digest: &mut Digest) -> Result<(), String> {
        let (tag, number, value, digits) = match &*op {
            Op::Put { value, .. } => (5, 0, &value[..], 0),
            Op::Delete { .. } => (6, 0, &[][..], 0),
            Op::DeleteRange { end, before_seq, .. } => {
                let (tag, end) = end.as_ref().map_or((8, &[][..]), |end| (7, end));
                (tag, before_seq.unwrap_or(Seq::MAX), end, 0)
            }
            Op::Add { by, .. } => (9, by.cast_unsigned(), &[][..], 0),
            Op::Append { value, .. } => (10, 0, &value[..], shardroot_types::commit::NUMBER_DIGITS),
            Op::Expire { pattern, before_seq, .. } => {
                rules::check(pattern)?;
                (11, *before_seq, &[][..], 0)
            }
            Op::DeleteAfter { is_appended, after, .. } => {
                let digits = if *is_appended { shardroot_types::commit::NUMBER_DIGITS } else { 0 };
                (15 + u64::from(*is_appended), after.as_micros() as u64, &[][..], digits)
            }
            Op::PutWith { value, blanks, .. } => {
                for Blank { in_key, at, fill } in blanks {
                    let Fill::Number(op) = fill else {
                        return Err("a blank in a group takes only an append's number".into());
                    };
                    let place = u64::from(*at) << 32 | u64::from(*op);
                    digest.add(17 + u64::from(*in_key), self.lane(0)?, place, &[], &[]);
                }
                (19, 0, &value[..], Blank::length(blanks, true))
            }
            Op::PutAt { .. } => return Err("a group takes no put_at: send a put".into()),
            Op::SetRetention { .. } | Op::Backdate { .. } => unreachable!("it changes no lane"),
        };
        let (lane, key) = keys::of_op(op).expect("it changes keys");
        digest.add(tag, self.lane(lane)?, number, key, value);
        if let Op::DeleteRange { shard, start, end, .. } = op {
            return self.place_range(shard, start, end);
        }
        let (shard, key) = keys::of_op_mut(op).expect("it changes keys");
        let length = key.len();
        self.place(shard, key, digits)?;
        if let Op::PutWith { key, blanks, .. } = op {
            let prefix = (key.len() - length) as u32;
            blanks
                .iter_mut()
                .filter(|it| it.in_key)
                .for_each(|it| it.at = it.at.saturating_add(prefix));
        }
        Ok(())
    }

    fn lane(&self, number: ShardId) -> Result<&Lane, String> {
        self.lanes.get(number as usize).ok_or_else(|| {
            format!("lane {number} is out of range: the group lists {}", self.lanes.len() - 1)
        })
    }

    /// Replaces a lane's number and a caller's key, which is to grow by `digits`.
    fn place(&mut self, shard: &mut ShardId, key: &mut Bytes, digits: usize) -> Result<(), String> {
        check_key(key.len() + digits)?;
        (*shard, *key) = self.stored(*shard, Some(key))?;
        Ok(())
    }

    /// The bound just above the longest key is one byte longer.
    fn place_range(
        &mut self,
        shard: &mut ShardId,
        start: &mut Bytes,
        end: &mut Option<Bytes>,
    ) -> Result<(), String> {
        check_key(end.as_ref().map_or(0, |end| end.len().saturating_sub(1)))?;
        *end = Some(self.stored(*shard, end.as_deref())?.1);
        self.place(shard, start, 0)
    }

    /// Where `key` lies, or with none the bound above all of the lane's keys.
    fn stored(&mut self, lane: ShardId, key: Option<&[u8]>) -> Result<(ShardId, Bytes), String> {
        let Lane { prefix, shard, .. } = self.lane(lane)?;
        let (shard, prefix) = (*shard, &self.prefixes[prefix.clone()]);
        let (prefix, key) =
            key.map_or((&prefix[..prefix.len() - 1], &b"0"[..]), |key| (prefix, key));
        let length = prefix.len() + key.len();
        // Without the copy's number, so that what passes here passes in every copy.
        self.spent += length - prefix.iter().take_while(|byte| **byte != b'/').count();
        check_total(self.spent)?;
        if self.arena.capacity() < length {
            self.arena = BytesMut::with_capacity(length.max(ARENA_BYTES));
        }
        self.arena.extend_from_slice(prefix);
        self.arena.extend_from_slice(key);
        Ok((shard, self.arena.split().freeze()))
    }
}

/// Covers a commit as its caller meant it, whatever copy has it and however its lanes are numbered.
/// Digests are stored, so this may never change.
struct Digest(u64);

impl Digest {
    fn add(&mut self, tag: u64, lane: &Lane, number: u64, key: &[u8], value: &[u8]) {
        let head = [tag, lane.hash, number].map(u64::to_le_bytes);
        let strings = [head.as_flattened(), key, value];
        self.0 = strings.iter().fold(self.0, |seed, string| xxh3_64_with_seed(string, seed));
    }
}

fn check_key(length: usize) -> Result<(), String> {
    let most = limits::GROUP_KEY_BYTES;
    if length > most {
        return Err(format!("key too large: {length} bytes, and the limit in a group is {most}"));
    }
    Ok(())
}

fn check_total(bytes: usize) -> Result<(), String> {
    let most = limits::COMMIT_BYTES;
    if bytes > most {
        return Err(format!("request too large: with their lanes, its keys pass {most} bytes"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use shardroot_types::Identity;
    use shardroot_types::retention::pattern;

    use super::*;

    fn seat(number: u32, shards: u32) -> Seat {
        Seat {
            deed: "d".into(),
            tenure: 7,
            revived: 0,
            held: BTreeSet::new(),
            copy: Copy { number, first_shard: 1, shards },
        }
    }

    /// All groups get one position, as if their names collided.
    fn translated(group: &Group, seat: &Seat, mut commit: Commit) -> Result<Commit, String> {
        Translator::default().commit((group, Position(5)), Some(seat), &mut commit).map(|()| commit)
    }

    #[test]
    fn no_lane_reaches_the_keys_of_another_whatever_their_names() {
        let alphabet = [&b"a"[..], b"/", b"0", b"Z", b"Z2f", b"*", b"\xff", b"\0", b"/0"];
        let pairs = alphabet.iter().flat_map(|a| alphabet.map(|b| [*a, b].concat()));
        let names = std::collections::BTreeSet::from_iter(
            pairs.chain(alphabet.map(Vec::from)).map(Bytes::from),
        );
        let mut spans = Vec::new();
        for name in &names {
            for lane in names.iter().cloned().chain([Bytes::new()]) {
                let mut group = Group::new(name.clone());
                let shard = group.lane(lane.clone());
                let all = Op::DeleteRange { shard, start: "".into(), end: None, before_seq: None };
                let commit = Commit::new().op(all).put(shard, vec![0xff; 9], "");
                let ops = translated(&group, &seat(1, 1), commit).unwrap().ops;
                let [Op::DeleteRange { start, end: Some(end), .. }, Op::Put { key, .. }] = &ops[..]
                else {
                    panic!("{ops:?}")
                };
                assert!(start < key && key < end && !start.contains(&pattern::STAR));
                assert_eq!(key[keys::prefix_len(key)..], [0xff; 9]);
                assert_eq!(keys::lane_of(key).unwrap(), lane);
                spans.push((start.clone(), end.clone()));
            }
        }
        spans.sort();
        assert!(spans.windows(2).all(|pair| pair[0].1 <= pair[1].0));
    }

    #[test]
    fn a_digest_is_the_same_in_any_copy_and_differs_between_groups_and_lanes() {
        let digest = |name, lanes: &[&'static str], seat: Seat| {
            let mut group = Group::new(name);
            let last = lanes.iter().map(|&it| group.lane(it)).collect::<Vec<_>>().pop().unwrap();
            let commit = Commit { id: Some(Identity::new("c", 1)), ..Commit::new() };
            let commit = translated(&group, &seat, commit.add(last, "n", 1)).unwrap();
            commit.id.unwrap().scope.unwrap().digest
        };
        let first = digest("g", &["x"], seat(1, 1));
        assert_eq!(first, digest("g", &["y", "x"], seat(300, 16)));
        assert_ne!(first, digest("h", &["x"], seat(1, 1)));
        assert_ne!(first, digest("g", &["y"], seat(1, 1)));
    }

    #[test]
    fn the_index_uses_up_none_of_a_commits_bytes() {
        let placed = |level, value: usize| {
            let letter = |n: u8| shardroot_types::Letter {
                to: Group::new(vec![n; 64]),
                ops: Commit::new().put(0, "k", vec![0; 300_000]).ops,
            };
            let mut commit = Commit::new().put(0, "k", vec![0; value]);
            commit.letters = (0..100).map(letter).collect();
            let (group, seat) = (Group::new(vec![0; 64]), seat(1, 1));
            let mut translator = Translator { level, ..Translator::default() };
            translator.commit((&group, Position(5)), Some(&seat), &mut commit).unwrap();
            commit
        };
        let room = limits::COMMIT_BYTES - placed(Some(Level::FIVE), 0).bytes();
        for level in [Some(Level::FIVE), None] {
            assert_eq!(
                [room, room + 1].map(|it| placed(level, it).validate(2).is_ok()),
                [true, false]
            );
        }
        let mut entries = placed(None, 0);
        entries.ops = vec![Commit::new().put(1, "~1,w-.", vec![0; 1 << 20]).ops.remove(0); 64];
        assert!(entries.validate(2).is_err());
    }

    #[test]
    fn the_longest_names_and_key_fit_in_any_copy_and_no_longer_ones() {
        let check = |name: usize, lane: usize, key: usize| {
            let mut group = Group::new(vec![0; name]);
            let commit = Commit::new().put(group.lane(vec![0; lane]), vec![0; key], "");
            translated(&group, &seat(u32::MAX, 1), commit).map(|it| it.validate(2).unwrap()).is_ok()
        };
        assert!(check(64, 255, 3072));
        assert!(
            ![(0, 1, 1), (65, 1, 1), (1, 256, 1), (1, 1, 3073)]
                .iter()
                .any(|it| check(it.0, it.1, it.2))
        );
    }
}
