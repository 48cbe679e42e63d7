//! A group that imports very many prefixes with other systems' numbers, appends to them and empties them.
//!
//! No appended key may repeat or fall, even below one that a revival has lost. Without a revival each is
//! exactly the next, but for one skip past an import in a store whose `seq`s have leapt. And whatever the numbers are, no `seq` follows them.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use shardroot_groups::records::Pace;
use shardroot_groups::{Position, Positions, Seat, Translator, keys};
use shardroot_store::{Answer, Commit, CommitError, Group, Op, Read, Scan, Seq, ShardId, Store};
use shardroot_types::commit::{Number, numbered_key, split_number};
use shardroot_types::numbers::{LEAP, PrefixId};

use crate::races::founded;
use crate::storm::Storm;

/// Each side of each bound that has mattered: a storm's `seq`s, a count, a leap, a time, and 64 bits.
const BASES: [Number; 8] = [
    50,
    20_000,
    2_000_000_000,
    100_000_000_000,
    500_000_000_000,
    1_512_085_950_000_216,
    1 << 64,
    40_817_810_099_910_004_312,
];

/// The lane with no name has a key for each import, which says whether a revival has kept that.
const LANES: Range<ShardId> = 1..6;

/// A storm has fewer commits.
const MOST_COMMITS: Seq = 1_000_000;

pub struct Importer {
    group: Group,
    imports: Vec<Vec<Prefix>>,
    /// It changes with each revival, and with each commit that may or may not be saved.
    doubts: u64,
    /// The partition, copy and `revived` that it last saw.
    home: (u32, u32, Seq),
    rng: Rng,
}

struct Prefix {
    lane: ShardId,
    name: String,
    /// The highest number that it ever had, even in a commit that was lost.
    highest: Number,
    /// An append has had its one skip.
    has_skipped: bool,
    /// The importer's, when it got that.
    doubts: u64,
    home: (u32, u32, Seq),
}

/// Where the group is served.
struct Owner {
    index: usize,
    store: Store,
    seat: Seat,
}

impl Importer {
    pub fn new(seed: u64) -> Self {
        let lanes = LANES.map(|lane| format!("c/{lane}").into()).collect();
        let group = Group { lanes, ..Group::new(format!("importer {seed}")) };
        Self { group, imports: Vec::new(), doubts: 0, home: (0, 0, 0), rng: Rng::with_seed(!seed) }
    }

    fn position(&self) -> Position {
        Position::of(&self.group.name)
    }

    fn find(&mut self, storm: &Storm) -> Option<Owner> {
        let surveys = storm.surveys();
        let mut deeds = surveys.iter().flat_map(|it| it.deeds().map(|deed| (it.site, deed)));
        let (site, deed) = deeds.find(|it| it.1.value.positions.contains(self.position()))?;
        let (index, seat) = (site.partition as usize, surveys[site.partition as usize].seat(deed));
        self.doubts += u64::from(seat.revived != self.home.2);
        self.home = (site.partition, seat.copy.number, seat.revived);
        Some(Owner { index, store: storm.partitions[index].store.clone(), seat })
    }

    fn send(&mut self, storm: &mut Storm, owner: &Owner, mut commit: Commit) -> Option<Seq> {
        let group = (&self.group, self.position());
        Translator::default().commit(group, Some(&owner.seat), &mut commit).unwrap();
        match owner.store.commit(commit) {
            Ok(receipt) => {
                let leap = storm.catalogue.store.get(0, "pool/revived").unwrap();
                let leap: Option<Seq> =
                    leap.map(|it| shardroot_groups::records::decode(&it.value).unwrap());
                assert!(receipt.seq < leap.unwrap_or(0) + MOST_COMMITS, "a number has moved a seq");
                return Some(receipt.seq);
            }
            Err(CommitError::Refused(..)) => {}
            Err(CommitError::Unknown(..)) => {
                self.doubts += 1;
                storm.partitions[owner.index].crash();
            }
            Err(error) => panic!("{error}"),
        }
        None
    }

    /// The last key under each prefix, if it has any.
    fn last_keys(&self, owner: &Owner, all: Vec<(ShardId, String)>) -> Vec<Option<Vec<u8>>> {
        let last =
            |(lane, name): (_, String)| Read::Scan(Scan::prefix(lane, name).reverse().limit(1));
        let (mut reads, group) =
            (Vec::from_iter(all.into_iter().map(last)), (&self.group, self.position()));
        Translator::default().reads(group, owner.seat.copy, &mut reads).unwrap();
        let key = |answer| {
            let Answer::Page(mut page) = answer else { panic!("a scan gave no page") };
            page.entries.pop().map(|it| it.key[keys::prefix_len(&it.key)..].to_vec())
        };
        owner.store.read(&reads).unwrap().answers.into_iter().map(key).collect()
    }

    /// Its keys may go in the same commit.
    fn import(&mut self, storm: &mut Storm, owner: &Owner, count: usize) {
        let (at, doubts, home) = (self.imports.len(), self.doubts, self.home);
        let prefix = |nth| {
            let highest = self.rng.choice(BASES).unwrap() + self.rng.u128(..1000);
            Prefix {
                lane: self.rng.u32(LANES),
                name: format!("m/{at}/{nth}/"),
                highest,
                has_skipped: false,
                doubts,
                home,
            }
        };
        let prefixes = Vec::from_iter((0..count).map(prefix));
        let put = |all: Commit, it: &Prefix| {
            all.put(it.lane, numbered_key(it.name.as_bytes(), it.highest), "")
        };
        let mut commit = prefixes.iter().fold(Commit::new().put(0, format!("{at}/"), ""), put);
        if self.rng.u8(..4) == 0 {
            commit = commit.delete_range(self.rng.u32(LANES), "m/", "m0");
        }
        self.imports.push(prefixes);
        self.send(storm, owner, commit);
    }

    /// Raises the last import's numbers as a move does for prefixes that 0.5.0 listed in another copy.
    fn inherit(&mut self, owner: &Owner) {
        let (group, mut markers) = ((&self.group, self.position()), Commit::new());
        for prefix in self.imports.last_mut().unwrap() {
            let mut put = Commit::new().put(prefix.lane, prefix.name.clone(), "");
            Translator::default().commit(group, Some(&owner.seat), &mut put).unwrap();
            let alias = PrefixId::carried_alias(keys::of_op(&put.ops[0]).unwrap().1, 77).unwrap();
            prefix.highest += 1 << 50;
            let shards = owner.seat.copy.all_shards();
            markers.ops.extend(shards.map(|shard| alias.raise(shard, prefix.highest)));
        }
        owner.store.commit(markers).unwrap();
    }

    fn empty(&mut self, storm: &mut Storm, owner: &Owner, lane: ShardId) {
        let expire = Op::Expire { shard: lane, pattern: "m/".into(), before_seq: Seq::MAX };
        let commit = match self.rng.bool() {
            true => Commit::new().op(expire),
            false => Commit::new().delete_range(lane, "m/", "m0"),
        };
        self.send(storm, owner, commit);
    }

    /// Appends to `some` of the prefixes of import `at`, unless that was lost.
    fn append(&mut self, storm: &mut Storm, owner: &Owner, at: usize, some: Range<usize>) {
        if self.last_keys(owner, vec![(0, format!("{at}/"))])[0].is_none() {
            return;
        }
        let names = Vec::from_iter(
            self.imports[at][some.clone()].iter().map(|it| (it.lane, it.name.clone())),
        );
        let before = self.last_keys(owner, names.clone());
        let append = |all: Commit, (lane, name): (_, String)| all.append(lane, name, "");
        let commit = names.iter().cloned().fold(Commit::new(), append);
        let Some(seq) = self.send(storm, owner, commit) else { return };
        let keys = self.last_keys(owner, names).into_iter().zip(before);
        for (prefix, (key, before)) in self.imports[at][some].iter_mut().zip(keys) {
            let number_of = |key: Option<Vec<u8>>| key.map(|it| split_number(&it).unwrap().1);
            let (number, Prefix { name, highest, .. }) = (number_of(key).unwrap(), &*prefix);
            assert!(number > *highest, "{name} has had {highest}, and now got {number}");
            let skips = seq >= LEAP && *highest > seq.into() && !prefix.has_skipped;
            if prefix.doubts == self.doubts {
                let skip = Number::from(if skips { seq / 4096 } else { 0 });
                assert_eq!(number, (highest + 1 + skip).max(seq.into()), "{name} has skipped");
            }
            let (is_ahead, is_revived) = (number > seq.into(), prefix.home.2 != self.home.2);
            let news = [
                ("appended after a move", !is_revived && prefix.home != self.home),
                ("appended after a revival", is_revived),
                ("lost an append", is_revived && number_of(before).is_some_and(|it| it < *highest)),
            ];
            news.into_iter().filter(|it| is_ahead && it.1).for_each(|it| storm.count(it.0));
            prefix.has_skipped = seq >= LEAP && number > Number::from(seq) + 1;
            (prefix.highest, prefix.doubts, prefix.home) = (number, self.doubts, self.home);
        }
    }

    fn append_to_all(&mut self, storm: &mut Storm) {
        let owner = self.find(storm).expect("the storm is over");
        for at in 0..self.imports.len() {
            self.append(storm, &owner, at, 0..self.imports[at].len());
        }
    }

    fn act(&mut self, storm: &mut Storm, owner: &Owner) {
        match self.rng.u8(..100) {
            0..2 => {
                let count = self.rng.choice([3, 100, 900]).unwrap();
                self.import(storm, owner, count);
            }
            2..4 => {
                let lane = self.rng.u32(LANES);
                self.empty(storm, owner, lane);
            }
            4..6 if !storm.partitions[owner.index].is_full => {
                drop(owner.store.compact(Some(self.rng.u32(owner.seat.copy.all_shards()))));
            }
            6 => {
                let (position, to) = (Positions::from(self.position()), self.rng.u32(..3));
                let rate = self.rng.choice([500_000, 50_000_000]).unwrap().try_into().unwrap();
                let pace = Pace { rate, linger: Duration::from_millis(self.rng.u64(..2000)) };
                storm.command(async move |pool| drop(pool.start(&position, to, pace).await));
            }
            7..30 if !self.imports.is_empty() => {
                // The first few of each are busy.
                let at = self.rng.usize(..self.imports.len());
                let (count, is_busy) = (self.imports[at].len(), self.rng.bool());
                let first = if is_busy { 0 } else { self.rng.usize(..count) };
                self.append(storm, owner, at, first..count.min(first + 8));
            }
            _ => {}
        }
    }
}

impl Storm {
    pub fn stir_importer(&mut self) {
        let Some(mut importer) = self.importer.take() else { return };
        importer.find(self).inspect(|owner| importer.act(self, owner));
        self.importer = Some(importer);
    }

    /// Checks every prefix, and leaves no key.
    pub fn end_importer(&mut self) {
        let Some(mut importer) = self.importer.take() else { return };
        importer.append_to_all(self);
        let owner = importer.find(self).expect("the storm is over");
        let empty = |all: Commit, lane| all.delete_range(lane, "", "~");
        importer.send(self, &owner, (0..LANES.end).fold(Commit::new(), empty)).unwrap();
    }
}

/// The stores have 16 MiB each. `PREFIXES=1000000` takes a few minutes.
#[test]
fn numbers_last_through_an_expiry_a_move_and_two_revivals_from_one_backup() {
    let count = std::env::var("PREFIXES").map_or(20_000, |it| it.parse().unwrap());
    let (mut storm, mut importer) = (founded(), Importer::new(0));
    let owner = importer.find(&storm).unwrap();
    (0..count / 1000).for_each(|_| importer.import(&mut storm, &owner, 1000));
    LANES.for_each(|lane| importer.empty(&mut storm, &owner, lane));
    owner.store.compact(None).unwrap();

    let (position, to) = (Positions::from(importer.position()), (owner.index + 1) % 3);
    storm.finish(async move |pool| {
        pool.start(&position, to as u32, Pace::default()).await.unwrap();
        pool.carry_on(to as u32).await.unwrap();
    });
    storm.partitions[to].back_up();
    importer.append_to_all(&mut storm);
    for _ in 0..2 {
        storm.partitions[to].restore();
        storm.finish(async |pool| drop(pool.reconcile_all(false).await.unwrap()));
        importer.append_to_all(&mut storm);
    }
    assert!(storm.tally["appended after a move"] > count / 2);
    assert!(storm.tally["appended after a revival"] > count / 2);
}

/// Bug 1290.
#[test]
fn so_do_those_that_are_known_only_by_an_alias() {
    let (mut storm, mut importer) = (founded(), Importer::new(0));
    let owner = importer.find(&storm).unwrap();
    importer.import(&mut storm, &owner, 3000);
    importer.inherit(&owner);
    let homes = [1, 2].map(|it| (owner.index + it) % 3);
    for to in homes {
        // A new copy's shards go by the bytes in tables.
        importer.find(&storm).unwrap().store.compact(None).unwrap();
        let position = Positions::from(importer.position());
        storm.finish(async move |pool| {
            pool.start(&position, to as u32, Pace::default()).await.unwrap();
            pool.carry_on(to as u32).await.unwrap();
        });
        assert!(importer.find(&storm).unwrap().seat.copy.shards > 1);
    }
    storm.partitions[homes[1]].back_up();
    importer.append_to_all(&mut storm);
    for _ in 0..2 {
        storm.partitions[homes[1]].restore();
        storm.finish(async |pool| drop(pool.reconcile_all(false).await.unwrap()));
        importer.append_to_all(&mut storm);
    }
    assert_eq!(storm.tally["appended after a revival"], 6000);
}

/// Bug 1748.
#[test]
fn an_import_that_is_made_again_after_each_revival_gets_no_lost_number() {
    let (mut storm, mut importer) = (founded(), Importer::new(0));
    let at = importer.find(&storm).unwrap().index;
    storm.partitions[at].back_up();
    let (imported, mut highest): (Number, Number) = (1_512_085_950_000_216, 0);
    for _ in 0..3 {
        let owner = importer.find(&storm).unwrap();
        let import = Commit::new().put(1, numbered_key(b"m/", imported), "");
        importer.send(&mut storm, &owner, import).unwrap();
        let [first, second] = [(); 2].map(|()| {
            importer.send(&mut storm, &owner, Commit::new().append(1, "m/", "")).unwrap();
            let key = importer.last_keys(&owner, vec![(1, "m/".into())]).remove(0).unwrap();
            split_number(&key).unwrap().1
        });
        assert!(first > highest, "{highest} was lost, and an append got {first}");
        assert_eq!(second, first + 1);
        highest = second;
        storm.partitions[at].restore();
        storm.finish(async |pool| drop(pool.reconcile_all(false).await.unwrap()));
    }
}
