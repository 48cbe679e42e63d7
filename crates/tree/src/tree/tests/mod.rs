//! A tree against a plain map, through every mix of appends, flushes, merges and reopens.

mod conversations;
mod erasure;
mod indexing;
mod lanes;
mod large;
mod numbers;
mod pages;
mod scans;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed};

use super::merge::Stretch;
use super::*;
use crate::disk::{Files, OsDisk};
use crate::format::entry::LoggedOp;
use crate::format::{Dir, Extent, Name, entry};
use crate::{Error, Item, Root};

const SHARD: ShardId = 3;
const KEYS: u16 = 300;

type Model = BTreeMap<Bytes, Versioned>;

/// A tree in a directory of its own, beside the state after each of its commits.
struct Rig {
    forest: Arc<Forest>,
    tree: Tree,
    history: Vec<(Model, Vec<u8>)>,
    /// Each with the step that it has made and not yet applied.
    merges: Vec<(Merge, Option<Stretch>)>,
    scans: Vec<Scan>,
    ids: Cell<u64>,
    table_bytes: u64,
    block_bytes: usize,
    dir: tempfile::TempDir,
}

#[derive(Clone, Debug)]
enum Change {
    Put { keys: std::ops::Range<u16>, len: usize },
    Delete { keys: std::ops::Range<u16> },
    DeleteRange { start: u16, end: Option<u16>, age: Option<u64> },
    Floor { around: u16, age: u64 },
}

#[derive(Clone, Debug)]
enum Action {
    Commit(Vec<Change>),
    Read {
        start: u16,
        end: Option<u16>,
        reverse: bool,
        limit: usize,
        age: u64,
    },
    /// Repeats earlier reads, which the tree may recall.
    ReadAgain {
        which: usize,
        age: u64,
    },
    Flush {
        age: u64,
    },
    StartMerge {
        newest: usize,
        count: usize,
        /// It counts only if the merge has all the runs, which an ordinary one may have too.
        is_whole: bool,
    },
    StepMerge(usize),
    Expire,
    RollBack {
        age: u64,
    },
    Reopen,
}

/// Keys of several lengths, some of them prefixes of others, and the empty one.
fn key(number: u16) -> Bytes {
    let stem = format!("a key with a long start/{:03}", number / 3);
    match number % 3 {
        _ if number == 0 => Bytes::new(),
        0 => stem.into(),
        1 => format!("{stem}\0").into(),
        _ => format!("{stem}/with a tail that is longer than a digest").into(),
    }
}

impl Rig {
    fn new(memory: u64, table_bytes: u64) -> Self {
        // These tests sync thousands of small files, and cut no power.
        crate::disk::accept_power_loss();
        let dir = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let files = Arc::new(Files::new(Arc::new(OsDisk::new(dir.path())), 16));
        [Dir::Logs, Dir::Tables].into_iter().for_each(|dir| files.create_dir(dir).unwrap());
        let (forest, tree) =
            (Forest::new(files, memory, false), Tree::new(SHARD, <_>::default(), 0, None));
        let history = vec![Default::default()];
        let (merges, scans) = Default::default();
        Self {
            forest,
            tree,
            history,
            merges,
            scans,
            ids: 0.into(),
            table_bytes,
            block_bytes: 128,
            dir,
        }
    }

    fn last(&self) -> Seq {
        self.history.len() as Seq - 1
    }

    /// The `seq` that is `age` commits back, but not below the last flush.
    fn back(&self, age: u64) -> Seq {
        self.last().saturating_sub(age).max(self.tree.tables().1)
    }

    fn commit(&mut self, changes: &[Change]) {
        let (seq, mut log) = (self.last() + 1, Vec::new());
        let mut model = self.history.last().unwrap().0.clone();
        entry::begin(&mut log, seq);
        for change in changes {
            match change.clone() {
                Change::Put { keys, len } => keys.map(key).for_each(|key| {
                    let value = Bytes::from_iter(log.iter().rev().cycle().take(len).copied());
                    LoggedOp::put(&key, &value).encode(&mut log);
                    model.insert(key, Versioned { value, version: seq });
                }),
                Change::Delete { keys } => keys.map(key).for_each(|key| {
                    LoggedOp::Delete { key: &key }.encode(&mut log);
                    model.remove(&key);
                }),
                Change::DeleteRange { start, end, age } => {
                    let (start, end) = (key(start), end.map(key));
                    let before_seq = age.map_or(Seq::MAX, |age| (seq + 1).saturating_sub(age));
                    LoggedOp::DeleteRange { start: &start, end: end.as_deref(), before_seq }
                        .encode(&mut log);
                    let is_inside = |key| key >= start && end.as_ref().is_none_or(|end| key < end);
                    model.retain(|key, it| !is_inside(key.clone()) || it.version >= before_seq);
                }
                Change::Floor { around, age } => {
                    // It takes in thirty keys.
                    let pattern = key(around - around % 30 + 3).slice(..26);
                    let before_seq = seq.saturating_sub(age);
                    LoggedOp::Expire { pattern: &pattern, before_seq }.encode(&mut log);
                    model.retain(|key, it| !key.starts_with(&pattern) || it.version >= before_seq);
                }
            }
        }
        entry::finish(&mut log, SHARD);
        self.tree.append(&self.forest, &log);
        self.history.push((model, log));
    }

    fn with_output<T>(&self, work: impl FnOnce(&Output<'_>) -> T) -> T {
        work(&Output {
            seed: 0,
            next_id: &|| self.ids.replace(self.ids.get() + 1),
            table_bytes: self.table_bytes,
            block_bytes: self.block_bytes,
            packs: self.ids.get().is_multiple_of(2),
            spare_bytes: u64::MAX,
            pause: &|_| {},
            wrote: &|_| Ok(()),
            cancelled: &AtomicBool::new(false),
        })
    }

    /// Installs `tables`, and removes the files that they no longer name.
    fn install(&self, tables: TableSet, flushed: Seq) {
        let files = self.forest.files();
        for old in self.tree.tables().0.tables() {
            if tables.tables().all(|table| table.id != old.id) {
                files.remove(old.name(SHARD)).unwrap();
            }
        }
        self.tree.install(&self.forest, tables, flushed);
    }

    fn flush(&self, seq: Seq) {
        let (tables, flushed) = self.tree.tables();
        if seq > flushed {
            let run = self.with_output(|output| self.tree.flush(&self.forest, seq, output));
            let tables = run.unwrap().onto(&tables);
            assert!(
                tables.depth() > 0 || !tables.expiry.touches(&crate::table::Span::ALL),
                "a floor outlives all keys"
            );
            self.install(tables, seq);
        }
    }

    fn step(&self, merge: &Merge) -> Result<Stretch> {
        self.with_output(|output| self.tree.merge_step(&self.forest, merge, output))
    }

    fn apply(&self, merge: &mut Merge, stretch: Stretch) {
        let (tables, flushed) = self.tree.tables();
        match merge.accepts(&stretch, &tables) {
            true => self.install(merge.apply(stretch, &tables), flushed),
            false => stretch.discard(&self.forest, SHARD),
        }
    }

    /// Gives the bytes that it wrote.
    fn merge_all(&self) -> Result<u64> {
        let (mut merge, mut written) = (Merge::of(self.tree.tables().0.runs()), 0);
        while !merge.is_done() {
            let stretch = self.step(&merge)?;
            written += stretch.written;
            self.apply(&mut merge, stretch);
        }
        Ok(written)
    }

    fn expire(&self) {
        let (tables, flushed) = self.tree.tables();
        self.install(tables.expiring(&self.tree.expired(&self.forest).unwrap()), flushed);
    }

    fn reopen(&mut self) {
        let (tables, flushed) = self.tree.tables();
        let tables = postcard::from_bytes(&postcard::to_stdvec(&tables).unwrap()).unwrap();
        let log: Vec<u8> =
            self.history[flushed as usize + 1..].iter().flat_map(|it| it.1.clone()).collect();
        let file = Name::Log { shard: SHARD, first_seq: flushed + 1 };
        self.forest.files().write_whole(file, &log).unwrap();
        let (whole, start) = (Extent { file, offset: 0, len: log.len() as u64 }, Root::default());
        let ends = [(whole, entry::advance(start, &log))].into();
        let cold = ColdLog::new(start, ends, move || vec![whole]);
        let rollbacks = std::mem::take(&mut self.tree.rollbacks);
        self.tree = Tree { rollbacks, ..Tree::new(SHARD, tables, flushed, cold) };
        self.merges.clear();
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Commit(changes) => self.commit(&changes),
            Action::Read { start, end, reverse, limit, age } => {
                let (start, end) = (key(start), end.map(key));
                self.scans.push(Scan { start, end, reverse, limit, ..Scan::all(SHARD) });
                self.check(self.scans[self.scans.len() - 1].clone(), self.back(age));
                self.check_oldest(&self.scans[self.scans.len() - 1].start, self.back(age));
            }
            Action::ReadAgain { which, age } => {
                let scans = self.scans.iter().rev().skip(which).take(8);
                scans.for_each(|scan| self.check(scan.clone(), self.back(age)));
            }
            Action::Flush { age } => self.flush(self.back(age)),
            Action::StartMerge { newest, count, is_whole } => {
                let (tables, _) = self.tree.tables();
                let runs = &tables.runs()[newest.min(tables.depth())..];
                if let Some(runs) = runs.chunks(count).next() {
                    let mut new = Merge::of(runs);
                    new.is_whole = is_whole && runs.len() == tables.depth();
                    let is_apart = |(old, _): &(Merge, _)| {
                        old.runs.end() < new.runs.start() || new.runs.end() < old.runs.start()
                    };
                    self.merges.extend(self.merges.iter().all(is_apart).then_some((new, None)));
                }
            }
            Action::StepMerge(_) if self.merges.is_empty() => {}
            Action::StepMerge(which) => {
                let (mut merge, made) = self.merges.remove(which % self.merges.len());
                made.into_iter().for_each(|stretch| self.apply(&mut merge, stretch));
                if !merge.is_done() {
                    let next = self.step(&merge).unwrap();
                    self.merges.push((merge, Some(next)));
                }
            }
            Action::Expire => self.expire(),
            Action::RollBack { age } => {
                let seq = self.back(age);
                self.tree.bulk_view(&self.forest).unwrap();
                self.tree.truncate(&self.forest, seq);
                self.history.truncate(seq as usize + 1);
            }
            Action::Reopen => self.reopen(),
        }
    }

    /// Checks `scan`, and a point read of its start, with and without the disk.
    fn check(&self, scan: Scan, at: Seq) {
        self.check_against(&self.history[at as usize].0, scan, at);
    }

    fn check_against(&self, model: &Model, scan: Scan, at: Seq) {
        let in_range = |key: &Bytes| scan.end.as_ref().is_none_or(|end| key < end);
        let mut entries: Vec<Item> = (model.range(scan.start.clone()..))
            .filter(|(key, _)| in_range(key))
            .map(|(key, it)| Item {
                key: key.clone(),
                value: it.value.clone(),
                version: it.version,
            })
            .collect();
        if scan.reverse {
            entries.reverse();
        }
        let cursor = entries.get(scan.limit).map(|item| item.key.clone());
        entries.truncate(scan.limit);
        let page = Lookup::Found(Page { entries, cursor });
        let value = Lookup::Found(model.get(&scan.start).cloned());
        for reach in [Reach::Memory, Reach::Light, Reach::Disk, Reach::Memory] {
            let got = self.tree.get(&self.forest, &scan.start, at, reach).unwrap();
            if (reach, &got) != (Reach::Memory, &Lookup::NeedsDisk) {
                assert_eq!(got, value);
            }
            let got = self.tree.scan(&self.forest, &scan, at, reach).unwrap();
            if (reach, &got) != (Reach::Memory, &Lookup::NeedsDisk) {
                assert_eq!(got, page);
            }
        }
    }

    /// Runs a search for old keys to its end.
    fn oldest(&self, prefix: &[u8], seqs: [Seq; 3], kind: &dyn Fn(&[u8]) -> bool) -> Result<Found> {
        let [from, below, at] = seqs;
        let mut search = Oldest::new(prefix, from, at);
        let step = || self.tree.seek_oldest(&self.forest, &mut search, kind, (below, at));
        std::iter::repeat_with(step).find_map(Result::transpose).expect("it has no end")
    }

    /// Checks searches among the keys that are as long as `like`, and begin as it does.
    fn check_oldest(&self, like: &[u8], at: Seq) {
        let prefix = &like[..like.len().min(24 + at as usize % 3)];
        let kind = |key: &[u8]| key.len() == like.len();
        let live = self.history[at as usize].0.iter();
        let versions = live.filter(|it| it.0.starts_with(prefix) && kind(it.0));
        let lowest = versions.map(|it| it.1.version).fold(at + 1, Seq::min);
        for (from, below) in [(1, lowest / 2), (1, lowest), (lowest, lowest + 1), (1, at + 1)] {
            match self.oldest(prefix, [from, below.min(at + 1), at], &kind).unwrap() {
                Found::Due => assert!(lowest < below),
                Found::NoneBelow(bound) => assert!((below.min(at + 1)..=lowest).contains(&bound)),
            }
        }
    }

    fn check_all(&self) {
        self.check(Scan::all(SHARD), self.last());
        self.check(Scan::all(SHARD).reverse(), self.last());
        for start in (0..KEYS).map(key) {
            self.check(Scan { start, limit: 1, ..Scan::all(SHARD) }, self.last());
        }
    }

    fn table_paths(&self) -> Vec<std::path::PathBuf> {
        let names = self.forest.files().list(Dir::Tables).unwrap();
        names.into_iter().map(|name| self.dir.path().join(name.path())).collect()
    }
}

fn change() -> impl Strategy<Value = Change> {
    let keys = || (0..KEYS, prop_oneof![4 => 1..3u16, 1 => 30..120u16]).prop_map(|(a, n)| a..a + n);
    let len = prop_oneof![8 => 0..20usize, 1 => 100..500usize];
    let range = (keys(), prop::bool::weighted(0.9), prop::option::of(0..30u64));
    prop_oneof![
        6 => (keys(), len).prop_map(|(keys, len)| Change::Put { keys, len }),
        3 => keys().prop_map(|keys| Change::Delete { keys }),
        2 => range.prop_map(|(keys, ends, age)| {
            Change::DeleteRange { start: keys.start, end: ends.then_some(keys.end), age }
        }),
        1 => (0..KEYS, 0..30u64).prop_map(|(around, age)| Change::Floor { around, age }),
    ]
}

fn action() -> impl Strategy<Value = Action> {
    let limit = prop_oneof![0..5usize, Just(usize::MAX)];
    // Some ranges come up again and again, so that scans meet what earlier ones left.
    let bound = |usual| prop_oneof![0..KEYS, Just(usual)];
    let read = (bound(40), prop::option::of(bound(200)), any::<bool>(), limit, 0..4u64);
    prop_oneof![
        20 => prop::collection::vec(change(), 1..4).prop_map(Action::Commit),
        20 => read.prop_map(|(start, end, reverse, limit, age)| {
            Action::Read { start, end, reverse, limit, age }
        }),
        10 => (0..8usize, 0..4u64).prop_map(|(which, age)| Action::ReadAgain { which, age }),
        5 => (0..3u64).prop_map(|age| Action::Flush { age }),
        3 => (0..4usize, 1..6usize, any::<bool>())
            .prop_map(|(newest, count, is_whole)| Action::StartMerge { newest, count, is_whole }),
        10 => any::<usize>().prop_map(Action::StepMerge),
        2 => Just(Action::Expire),
        1 => (0..4u64).prop_map(|age| Action::RollBack { age }),
        1 => Just(Action::Reopen),
    ]
}

proptest! {
    #![proptest_config(Config {
        rng_seed: RngSeed::Fixed(4),
        failure_persistence: None,
        ..Config::default()
    })]

    #[test]
    fn a_tree_reads_like_a_map(
        memory in prop_oneof![Just(0), Just(8 << 10), Just(1 << 22)],
        table_bytes in prop_oneof![Just(200), Just(2000), Just(1 << 20)],
        actions in prop::collection::vec(action(), 0..200),
    ) {
        let mut rig = Rig::new(memory, table_bytes);
        actions.into_iter().for_each(|action| rig.act(action));
        rig.check_all();

        rig.flush(rig.last());
        if rig.tree.tables().0.depth() > 0 {
            rig.merge_all().unwrap();
        }
        rig.check(Scan::all(SHARD), rig.last());
        let (tables, _) = rig.tree.tables();
        tables.tables().for_each(|table| verify_table(rig.forest.files(), SHARD, table).unwrap());
        let records: u64 = tables.tables().map(|table| table.records).sum();
        prop_assert_eq!(records, rig.history.last().unwrap().0.len() as u64);
    }

    #[test]
    fn a_peers_newer_runs_complete_an_older_copy(
        actions in prop::collection::vec(action(), 0..60),
        later in prop::collection::vec(action(), 0..30),
    ) {
        let (mut own, mut peer) = (Rig::new(0, 2000), Rig::new(0, 500));
        own.ids.set(1 << 32);
        for action in actions.into_iter().filter(|it| !matches!(it, Action::RollBack { .. })) {
            if let Action::Commit(changes) = &action {
                own.commit(changes);
            }
            peer.act(action);
        }
        own.flush(own.last());
        later.into_iter().filter(|it| !matches!(it, Action::RollBack { .. })).for_each(|it| peer.act(it));
        peer.flush(peer.last());
        if let Some(both) = own.tree.tables().0.overlaid(own.last(), &peer.tree.tables().0) {
            for path in own.table_paths() {
                std::fs::copy(&path, peer.dir.path().join("tables").join(path.file_name().unwrap()))?;
            }
            peer.tree = Tree::new(SHARD, both, peer.last(), None);
            peer.check_all();
        }
    }
}

fn put(keys: std::ops::Range<u16>) -> [Change; 1] {
    [Change::Put { keys, len: 10 }]
}

#[test]
fn thousands_of_range_deletes_read_right_at_every_seq() {
    let mut rig = Rig::new(1 << 22, 2000);
    rig.commit(&put(0..KEYS));
    rig.flush(1);
    for number in 0..4500u32 {
        let (start, again) = ((number * 7 % 290) as u16, (number * 11 % 300) as u16);
        let range = Change::DeleteRange { start, end: Some(start + 3), age: Some(40) };
        rig.commit(&[range, Change::Put { keys: again..again + 1, len: 3 }]);
    }
    for at in (1..rig.last()).step_by(97).chain(4090..4100) {
        rig.check(Scan { start: key(at as u16 % KEYS), ..Scan::all(SHARD) }, at);
    }
    rig.flush(rig.last());
    rig.check_all();
}

#[test]
fn expiry_drops_old_tables_and_keeps_young_ones() {
    let mut rig = Rig::new(1 << 20, 1000);
    for _ in 0..3 {
        rig.commit(&put(0..100));
        rig.flush(rig.last());
    }
    rig.commit(&[Change::DeleteRange { start: 0, end: None, age: Some(2) }]);
    rig.flush(4);
    rig.expire();
    assert_eq!(Vec::from_iter(rig.tree.tables().0.runs().iter().map(|run| run.seq)), [4, 3]);
    rig.check_all();
}

#[test]
fn runs_that_do_not_overlap_merge_without_a_write() {
    let mut rig = Rig::new(1 << 20, 1000);
    for start in [0, 15, 30] {
        rig.commit(&put(start..start + 15));
        rig.flush(rig.last());
    }
    assert_eq!(rig.merge_all().unwrap(), 0);
    assert_eq!(rig.tree.tables().0.depth(), 1);
    rig.check_all();
}

#[test]
fn a_survey_finds_garbage_of_every_kind() {
    let garbage_after = |change: Change| {
        let mut rig = Rig::new(1 << 20, 1 << 20);
        rig.commit(&put(0..2000));
        rig.flush(1);
        rig.commit(&[change]);
        let survey = |cancelled: bool| {
            rig.tree.survey(&rig.forest, Unreviewed::default(), |_| 0, &|| {}, &cancelled.into())
        };
        assert!(survey(true).unwrap().is_none());
        survey(false).unwrap().unwrap().garbage as f64 / rig.tree.tables().0.bytes() as f64
    };
    let range = |age| Change::DeleteRange { start: 0, end: Some(1000), age };
    assert!((0.4..0.6).contains(&garbage_after(range(None))));
    assert!((0.8..1.2).contains(&garbage_after(Change::Put { keys: 0..2000, len: 0 })));
    assert!(garbage_after(Change::Delete { keys: 0..2000 }) > 1.0);
    assert!(garbage_after(range(Some(2))) < 0.05);
    assert_eq!(garbage_after(Change::Put { keys: 2000..2500, len: 10 }), 0.0);
}

#[test]
fn every_damaged_byte_of_a_table_is_found_and_never_read_as_data() {
    let mut rig = Rig::new(0, 1 << 20);
    rig.commit(&put(0..1));
    rig.flush(1);
    rig.commit(&[
        put(1..30)[0].clone(),
        Change::DeleteRange { start: 9, end: Some(12), age: None },
    ]);
    rig.flush(2);
    let (tables, path) = (rig.tree.tables().0, rig.table_paths().pop().unwrap());
    let table = tables.tables().next().unwrap();
    let scan = || rig.tree.scan(&rig.forest, &Scan::all(SHARD), 2, Reach::Disk);
    let (intact, right) = (std::fs::read(&path).unwrap(), scan().unwrap());
    for at in 0..intact.len() {
        let mut flipped = intact.clone();
        flipped[at] ^= 0x10;
        for damaged in [&flipped[..], &intact[..at]] {
            std::fs::write(&path, damaged).unwrap();
            let error = verify_table(rig.forest.files(), SHARD, table).unwrap_err();
            assert!(matches!(error, Error::Damaged { shard: Some(SHARD), .. }), "{error}");
            match scan() {
                Ok(page) => assert_eq!(page, right),
                Err(error) => assert!(matches!(error, Error::Damaged { .. }), "{error}"),
            }
        }
    }
}

#[test]
fn a_merge_that_meets_damage_leaves_no_file() {
    let mut rig = Rig::new(0, 1 << 30);
    for _ in 0..2 {
        rig.commit(&[Change::Put { keys: 0..2900, len: 2000 }]);
        rig.flush(rig.last());
    }
    let before = rig.table_paths();
    let mut bytes = std::fs::read(&before[0]).unwrap();
    let late = bytes.len() * 9 / 10;
    bytes[late..late + 2000].fill(0);
    std::fs::write(&before[0], bytes).unwrap();
    assert!(matches!(rig.merge_all(), Err(Error::Damaged { .. })));
    assert_eq!(rig.table_paths(), before);
}

#[test]
fn a_damaged_cold_log_names_its_file_and_shard() {
    let mut rig = Rig::new(0, 1000);
    rig.commit(&put(0..5));
    rig.history[1].1[20] ^= 1;
    rig.reopen();
    assert_eq!(rig.tree.get(&rig.forest, b"", 1, Reach::Memory).unwrap(), Lookup::NeedsDisk);
    let error = rig.tree.get(&rig.forest, b"", 1, Reach::Disk).unwrap_err().to_string();
    assert!(error.starts_with("logs/00003-1.log (shard 3) is damaged"), "{error}");
}

#[test]
fn an_append_does_not_wait_for_a_reader() {
    let mut rig = Rig::new(1 << 20, 1000);
    let uses: [fn(&mut Rig); 4] = [
        |_| {},
        |rig| rig.commit(&put(3..9)),
        |rig| rig.flush(rig.last() - 1),
        |rig| {
            rig.tree.truncate(&rig.forest, rig.last() - 1);
            rig.history.pop();
        },
    ];
    for next_use in uses {
        let memtable = rig.tree.state.read().memtable.clone();
        let reading = memtable.read();
        rig.commit(&put(0..5));
        rig.commit(&put(4..7));
        drop(reading);
        next_use(&mut rig);
        rig.check_all();
    }
}

#[test]
fn memory_is_given_back() {
    let mut rig = Rig::new(1 << 20, 1000);
    rig.commit(&put(0..100));
    rig.check_all();
    assert!(rig.forest.log_memory() > 3000);
    rig.flush(1);
    assert_eq!(rig.forest.log_memory(), 0);
    assert_eq!(rig.tree.get(&rig.forest, b"", 0, Reach::Disk).unwrap(), Lookup::Gone);
}

#[test]
fn range_deletes_are_charged_before_a_read_makes_them_large() {
    let mut rig = Rig::new(1 << 24, 1000);
    rig.commit(&put(0..1));
    for start in (1..5000).map(|number| number % 500 * 6) {
        rig.commit(&[Change::DeleteRange { start, end: Some(start + 3), age: None }]);
    }
    for flushed in [1, 2500] {
        rig.flush(flushed);
        let charged = rig.forest.log_memory();
        rig.tree.get(&rig.forest, b"", rig.last(), Reach::Disk).unwrap();
        assert!(rig.forest.log_memory() < charged + charged / 8, "{charged}");
    }
}

#[test]
fn long_keys_that_differ_only_at_their_ends_fill_their_tables() {
    let (rig, mut log) = (Rig::new(1 << 24, 64 << 20), Vec::new());
    let key = |number| format!("{number:0len$}", len = crate::limits::KEY_BYTES).into_bytes();
    entry::begin(&mut log, 1);
    (0..2000).for_each(|number| LoggedOp::put(&key(number), b"v").encode(&mut log));
    entry::finish(&mut log, SHARD);
    rig.tree.append(&rig.forest, &log);
    rig.flush(1);
    assert!(rig.tree.tables().0.tables().count() <= 3);
    for number in 0..2000 {
        let found = rig.tree.get(&rig.forest, &key(number), 1, Reach::Disk).unwrap();
        assert_eq!(found, Lookup::Found(Some(Versioned { value: "v".into(), version: 1 })));
    }
}
