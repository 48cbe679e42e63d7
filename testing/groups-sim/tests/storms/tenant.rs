//! A group's caller, and all that the group should hold.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use shardroot_groups::feed::ALL_LANES;
use shardroot_groups::{Author, Position, Seat, Translator};
use shardroot_store::{
    Answer, Bytes, Commit, Expect, Group, Op, Outcome, Read, Receipt, Scan, Seq, ShardId, Store,
    appended_key,
};

const LANES: ShardId = 4;

/// Values and versions, by lane and key.
pub type Contents = BTreeMap<(ShardId, Bytes), (Bytes, Seq)>;

pub struct Tenant {
    pub group: Group,
    pub position: Position,
    /// What it held after each commit. The last is the truth.
    pub history: Vec<Contents>,
    /// No recovery may go back before this one, since a backup has it.
    pub backed_up: usize,
    /// The partition that must have the truth, or `None` once that was restored.
    pub holder: Option<u32>,
    /// The highest `seq` that it was ever given, even if that was lost.
    pub last_seq: Seq,
    /// Its commits since the last recovery, each with its receipt and its copy.
    pub sent: Vec<(Commit, Receipt, (u32, u32))>,
    /// When each version was written.
    pub written: BTreeMap<Seq, Duration>,
    /// Each commit ever saved, with the `seq` of the one before it, and what it left.
    pub commits: BTreeMap<Seq, (Seq, Contents)>,
    pub last_commit: Seq,
    /// With 1, it leaves the lane with no name to letters that are set aside.
    pub first_lane: ShardId,
    numbers: u64,
}

/// Replaces each operation on all lanes by one for each.
pub fn in_each_lane(ops: Vec<Op>) -> Vec<Op> {
    let spread = |mut op: Op| {
        let lanes = if op.shard() == ALL_LANES { 0..LANES } else { op.shard()..op.shard() + 1 };
        lanes.map(move |lane| {
            *shardroot_groups::keys::of_op_mut(&mut op).unwrap().0 = lane;
            op.clone()
        })
    };
    ops.into_iter().flat_map(spread).collect()
}

/// Does to `all` what a commit of `ops` does that is saved as `seq`.
pub fn apply(all: &mut Contents, ops: Vec<Op>, seq: Seq) {
    for op in ops {
        match op {
            Op::Put { shard, key, value } => drop(all.insert((shard, key), (value, seq))),
            Op::Delete { shard, key } => drop(all.remove(&(shard, key))),
            Op::Append { shard, prefix, value } => {
                all.insert((shard, appended_key(&prefix, seq).into()), (value, seq));
            }
            Op::Add { shard, key, .. } => {
                let count = all.get(&(shard, key.clone())).map(|it| str::from_utf8(&it.0).unwrap());
                let count = count.map_or(0, |text| text.parse().unwrap()) + 1;
                all.insert((shard, key), (count.to_string().into(), seq));
            }
            Op::DeleteRange { shard, start, end, before_seq } => all.retain(|(lane, key), it| {
                let is_inside = *key >= start && end.as_ref().is_none_or(|end| key < end);
                !(*lane == shard && is_inside && it.1 < before_seq.unwrap_or(Seq::MAX))
            }),
            Op::Expire { shard, before_seq, .. } => all.retain(|(lane, key), it| {
                !(*lane == shard && key.starts_with(b"k/") && it.1 < before_seq.min(seq))
            }),
            _ => unreachable!("it invents no others"),
        }
    }
}

impl Tenant {
    pub fn new(name: String) -> Self {
        let lanes = (1..LANES).map(|lane| format!("lane/{lane}").into()).collect();
        Self {
            position: Position::of(name.as_bytes()),
            group: Group { lanes, ..Group::new(name) },
            history: vec![Contents::new()],
            backed_up: 0,
            holder: None,
            last_seq: 0,
            sent: Vec::new(),
            written: BTreeMap::new(),
            commits: BTreeMap::new(),
            last_commit: 0,
            first_lane: 0,
            numbers: 0,
        }
    }

    pub fn truth(&self) -> &Contents {
        self.history.last().unwrap()
    }

    /// A commit under its next number, and whether that must conflict.
    pub fn invent(&mut self, rng: &mut Rng) -> (Commit, bool) {
        self.numbers += 1;
        let mut commit = Commit::new().id(self.group.name.clone(), self.numbers);
        let key = |rng: &mut Rng| Bytes::from(format!("k/{}/v", rng.u8(..12)));
        let before_seq = |rng: &mut Rng| rng.choice(self.written.keys()).map_or(1, |seq| seq + 1);
        for index in 0..rng.usize(1..5) {
            let (shard, size) =
                (rng.u32(self.first_lane..LANES), if rng.u8(..40) == 0 { 150_000 } else { 8 });
            let value = Bytes::from(rng.u64(..).to_le_bytes().repeat(size / 8));
            commit.ops.push(match rng.u8(..16) {
                0 => Op::Delete { shard, key: key(rng) },
                1 => {
                    let (start, end) = (key(rng), key(rng));
                    let (end, before_seq) =
                        (Some(end).filter(|it| *it > start), rng.bool().then(|| before_seq(rng)));
                    Op::DeleteRange { shard, start, end, before_seq }
                }
                2 => Op::Expire { shard, pattern: "k/*/v".into(), before_seq: before_seq(rng) },
                3 | 4 => Op::Add { shard, key: "count".into(), by: 1 },
                5 | 6 => Op::Append { shard, prefix: format!("m{index}/").into(), value },
                _ => Op::Put { shard, key: key(rng), value },
            });
        }
        let Some(((lane, key), (_, version))) = rng.choice(self.truth()).filter(|_| rng.bool())
        else {
            return (commit, false);
        };
        let conflicts = rng.u8(..4) == 0;
        (
            commit.when(*lane, key.clone(), Expect::Version(version + u64::from(conflicts))),
            conflicts,
        )
    }

    pub fn send(&self, store: &Store, seat: &Seat, mut commit: Commit) -> Outcome {
        let mut translator = Translator::default();
        translator.author = Author::of(store, false, commit.id.as_ref());
        translator.commit((&self.group, self.position), Some(seat), &mut commit).unwrap();
        store.commit(commit)
    }

    /// Sends it. If no record has its verdict, it asks under the identity that a client's `Unknown` has.
    pub fn settle(&self, store: &Store, seat: &Seat, mut commit: Commit) -> Outcome {
        use shardroot_store::{Cause, CommitError};
        let outcome = self.send(store, seat, commit.clone());
        let Err(CommitError::Unknown(Cause::Forgotten, _)) = outcome else { return outcome };
        let id = commit.id.as_mut().unwrap();
        (id.born, id.is_born_in_group) = (Some(store.fence().wrapping_add(seat.tenure)), true);
        self.send(store, seat, commit)
    }

    /// Takes in that `commit` was saved as `seq`.
    pub fn apply(&mut self, commit: &Commit, seq: Seq, now: Duration) {
        assert!(seq > self.last_seq, "a seq went back, from {} to {seq}", self.last_seq);
        let mut all = self.truth().clone();
        apply(&mut all, commit.ops.clone(), seq);
        self.commits.insert(seq, (std::mem::replace(&mut self.last_commit, seq), all.clone()));
        self.history.push(all);
        assert!(self.written.insert(seq, now).is_none(), "seq {seq} was used twice");
        self.last_seq = seq;
    }

    /// What `seat` has of it, unless that has moved.
    pub fn read(&self, store: &Store, seat: &Seat) -> shardroot_store::Result<Contents> {
        let mut scans = Vec::from_iter((self.first_lane..LANES).map(Scan::all).map(Read::Scan));
        Translator::default().reads((&self.group, self.position), seat.copy, &mut scans).unwrap();
        let answers = store.clone().under(seat.deed.clone(), seat.tenure).read(&scans)?.answers;
        let of_lane = |(lane, answer)| {
            let Answer::Page(page) = answer else { panic!("a scan gave no page") };
            page.entries.into_iter().map(move |it| {
                let key = it.key.slice(shardroot_groups::keys::prefix_len(&it.key)..);
                ((lane, key), (it.value, it.version))
            })
        };
        Ok((self.first_lane..).zip(answers).flat_map(of_lane).collect())
    }
}
