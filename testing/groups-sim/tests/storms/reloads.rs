//! Replays of letters among every kind of load, on the real couriers and stores.
//!
//! Each letter has effects of its own, so the receiver's keys show which of them are there. That is the
//! model: a replay must leave each there, and add none that was, or else change nothing and be set aside.

use std::collections::BTreeMap;

use fastrand::Rng;
use shardroot_groups::{Covers, Reload, Reloaded, keys};
use shardroot_store::{Bytes, Commit, Group, Op, Scan};

use crate::keyed::{INTO_EMPTY, Tenant};
use crate::races::founded;
use crate::storm::Storm;

const LETTERS: usize = 5;
const LANES: [&str; 2] = ["x", "y"];

/// Values by lane and key.
type Keys = BTreeMap<(Bytes, Bytes), Bytes>;

#[derive(Clone, Copy, Debug)]
enum Kind {
    Append,
    Put,
    /// To a counter that all letters share, in a digit of its own.
    Add,
    Delete,
    DeleteRange,
}

#[derive(Default, Debug)]
struct Counts {
    applied: usize,
    dropped: usize,
    set_aside: usize,
}

struct Run {
    storm: Storm,
    rng: Rng,
    sender: Tenant,
    receiver: Tenant,
    /// Each one's operations, with their lanes' numbers.
    letters: Vec<Vec<(Kind, u32)>>,
    /// How many have been sent at all.
    sent: usize,
    dumps: Vec<(u64, Keys)>,
    /// Every load has been of a whole dump, into the empty group.
    is_simple: bool,
    story: Vec<String>,
}

impl Kind {
    fn op(self, nth: usize, shard: u32) -> Op {
        let key = Bytes::from(format!("{self:?}/{nth}"));
        match self {
            Self::Append => Op::Append { shard, prefix: "m/".into(), value: key },
            Self::Put => Op::Put { shard, key, value: "new".into() },
            Self::Add => Op::Add { shard, key: "n".into(), by: 10i64.pow(nth as u32) },
            Self::Delete => Op::Delete { shard, key },
            Self::DeleteRange => {
                let end = Some([&key[..], b"~"].concat().into());
                Op::DeleteRange { shard, start: key, end, before_seq: None }
            }
        }
    }

    /// How many times it shows in `keys`.
    fn count(self, nth: usize, lane: u32, keys: &Keys) -> usize {
        let (lane, own) = (Bytes::from(LANES[lane as usize - 1]), format!("{self:?}/{nth}"));
        let get = |key: &str| keys.get(&(lane.clone(), key.to_owned().into()));
        match self {
            Self::Append => keys.iter().filter(|it| it.0.0 == lane && *it.1 == own).count(),
            Self::Put => get(&own).is_some_and(|it| it == "new").into(),
            Self::Add => get("n").map_or(0, |it| {
                str::from_utf8(it).unwrap().parse::<usize>().unwrap() / 10usize.pow(nth as u32) % 10
            }),
            Self::Delete | Self::DeleteRange => get(&own).is_none().into(),
        }
    }
}

impl Run {
    fn new(seed: u64) -> Self {
        let (storm, mut rng) = (founded(), Rng::with_seed(seed));
        let [sender, mut receiver] = ["a", "b"].map(|it| Tenant::named(&storm, it));
        receiver.group.lanes = LANES.map(Bytes::from).into();
        let letter = |_| {
            let mut kinds = [Kind::Append, Kind::Put, Kind::Add, Kind::Delete, Kind::DeleteRange];
            rng.shuffle(&mut kinds);
            Vec::from_iter(kinds[..rng.usize(1..3)].iter().map(|&it| (it, rng.u32(1..3))))
        };
        let letters = Vec::from_iter((0..LETTERS).map(letter));
        let mut first = Commit::new().put(1, "name", "");
        for (nth, letter) in letters.iter().enumerate() {
            for (kind, lane) in letter.iter().filter(|_| rng.u8(..4) > 0) {
                first = first.put(*lane, format!("{kind:?}/{nth}"), "old");
            }
        }
        receiver.send(first).unwrap();
        let (dumps, story) = Default::default();
        Self { storm, rng, sender, receiver, letters, sent: 0, dumps, is_simple: true, story }
    }

    fn keys(&self) -> Keys {
        let scans = self.receiver.seat.copy.scans(&Group::new("b"));
        let all = |scan: Scan| self.receiver.store.scan(scan).unwrap().entries;
        let name =
            |key: Bytes| (keys::lane_of(&key).unwrap().into(), key.slice(keys::prefix_len(&key)..));
        scans.into_iter().flat_map(all).map(|it| (name(it.key), it.value)).collect()
    }

    /// Sends a letter, anew if its sender has done so before, and checks what that does.
    fn send(&mut self, nth: usize, counts: &mut Counts) {
        let (letter, before) = (self.letters[nth].clone(), self.keys());
        self.story.push(format!("letter {nth}: {letter:?}"));
        self.sender.take_back(0, INTO_EMPTY);
        let ops = letter.iter().map(|&(kind, lane)| kind.op(nth, lane)).collect();
        let commit = Commit::new().send(self.receiver.group.clone(), ops);
        self.sender.keyed(&commit, &nth.to_string()).unwrap();
        self.storm.run_round();
        let (after, is_first) = (self.keys(), nth == self.sent);
        self.sent += usize::from(is_first);
        let is_text = |name: &(Bytes, Bytes)| name.1.starts_with(b"undelivered/");
        let mut changes = after.iter().filter(|(name, value)| before.get(name) != Some(value));
        if changes.clone().any(|it| is_text(it.0)) {
            let is_all = changes.all(|it| is_text(it.0)) && after.len() == before.len() + 1;
            assert!(is_all && !is_first && !self.is_simple, "set aside: {:#?}", self.story);
            return counts.set_aside += 1;
        }
        for (kind, lane) in letter {
            let [before, after] = [&before, &after].map(|it| kind.count(nth, lane, it));
            assert_eq!(after, before.max(1), "{kind:?} in {:#?}", self.story);
        }
        counts.applied += usize::from(!is_first && after != before);
        counts.dropped += usize::from(after == before);
    }

    /// Loads some part of some dump as `shardroot load` does, with one key to a commit.
    fn load(&mut self) {
        let (seq, mut dump) = self.dumps[self.rng.usize(..self.dumps.len())].clone();
        let (lane, prefix) =
            (LANES[self.rng.usize(..2)], ["m/", "n", "D", "P"][self.rng.usize(..4)]);
        let part = self.rng.usize(..7);
        // The last three are dumps of release 0.6.0, or have a prefix.
        let covers = [Covers::Group, Covers::Group, Covers::Group, Covers::Lanes].get(part);
        dump.retain(|name, _| match part {
            3 | 4 => name.0 == lane,
            5 => name.1.starts_with(prefix.as_bytes()),
            _ => true,
        });
        if self.rng.bool() {
            self.receiver.send(Commit::erasing(Group::new("b"))).unwrap();
        }
        let (covers, overwrites) = (covers.copied().unwrap_or_default(), self.rng.bool());
        let load =
            Reload { seq, covers, is_empty: self.keys().is_empty(), overwrites, ..INTO_EMPTY };
        let (began, mut done) = (self.receiver.begin_load(load), Reloaded::default());
        let killed_at = (self.rng.u8(..8) == 0).then(|| self.rng.usize(..=dump.len()));
        let (there, mut left) = (self.keys(), dump.len());
        for (name, value) in dump.into_iter().take(killed_at.unwrap_or(usize::MAX)) {
            if !overwrites && there.get(&name).is_some_and(|it| *it != value) {
                break;
            }
            let lane = LANES.iter().position(|it| name.0 == it).map_or(0, |at| at as u32 + 1);
            let saved = self.receiver.send(Commit::new().put(lane, name.1, value)).unwrap();
            done.note(Some(saved.seq), [&name.0]);
            left -= 1;
        }
        if killed_at.is_none() {
            self.receiver.end_load(load, began, Reloaded { is_complete: left == 0, ..done });
        }
        self.is_simple &= load.is_empty && covers == Covers::Group && killed_at.is_none();
        self.story.push(format!("{load:?} of part {part}, {left} left, killed at {killed_at:?}"));
    }

    fn step(&mut self, counts: &mut Counts) {
        match self.rng.u8(..10) {
            0..2 if !self.dumps.is_empty() => self.load(),
            0..4 => {
                self.dumps.push((self.receiver.store.head().seq, self.keys()));
                self.story.push(format!("dump of {}", self.receiver.store.head().seq));
            }
            4 if self.rng.u8(..4) == 0 => {
                self.receiver.wait(&self.storm, 12);
                self.story.push("twelve minutes".into());
            }
            _ => {
                let nth = self.rng.usize(..LETTERS).min(self.sent);
                self.send(nth, counts);
            }
        }
    }
}

/// Bugs 1953, 1956, 1965 and 1966.
#[test]
fn no_load_makes_a_replayed_letter_vanish_or_apply_twice() {
    let mut counts = Counts::default();
    for seed in crate::seeds(150) {
        let mut run = Run::new(seed);
        run.story.push(format!("seed {seed}"));
        (0..40).for_each(|_| run.step(&mut counts));
    }
    println!("{counts:?}");
    let Counts { applied, dropped, set_aside } = counts;
    assert!(applied > 0 && set_aside > 0 && set_aside < applied + dropped);
}
