//! A shard's numbers against a plain map, through flushes that fail, merges, rollbacks and an upgrade.

use fastrand::Rng;
use shardroot_types::numbers::PrefixId;
use xxhash_rust::xxh3::xxh3_64;

use super::*;
use crate::Op;
use crate::commit::{Number, numbered_key};

const POSITIONS: u64 = 4;
const PREFIXES: usize = 120;

/// Each prefix's highest number after each commit, or 0.
struct Trial {
    rig: Rig,
    highest: Vec<Vec<Number>>,
    /// The number of the copy that has each position.
    copies: [u32; POSITIONS as usize],
    rng: Rng,
}

impl Trial {
    fn new(seed: u64, is_pooled: bool) -> Self {
        let mut rig = Rig::new(1 << 20, 1500);
        let files = Files::new(Arc::new(OsDisk::new(rig.dir.path())), 16);
        rig.forest = Forest::new(Arc::new(files), 1 << 20, is_pooled);
        Self { rig, highest: vec![vec![0; PREFIXES]], copies: [1; _], rng: Rng::with_seed(seed) }
    }

    fn prefix(&self, at: usize) -> Vec<u8> {
        let position = at as u64 % POSITIONS;
        format!("{:x}/{position:012x}g/0lane/c{at}/", self.copies[position as usize]).into()
    }

    fn id(&self, at: usize) -> PrefixId {
        PrefixId::of(&self.prefix(at), self.rig.forest.is_pooled)
    }

    /// Most are above any `seq` that a trial reaches.
    fn any_number(&mut self) -> Number {
        let base = self.rng.choice([0, 1 << 20, 1 << 20, 1 << 50, 1 << 65]).unwrap();
        base + self.rng.u128(1..400)
    }

    fn commit(&mut self, ops: impl FnOnce(&mut Self, &mut Vec<Number>, &mut Vec<u8>)) {
        let (mut log, mut highest) = (Vec::new(), self.highest.last().unwrap().clone());
        entry::begin(&mut log, self.rig.last() + 1);
        ops(self, &mut highest, &mut log);
        entry::finish(&mut log, SHARD);
        self.rig.tree.append(&self.rig.forest, &log);
        self.rig.history.push((Model::new(), log));
        self.highest.push(highest);
    }

    fn put(&mut self) {
        self.commit(|this, highest, log| {
            for _ in 0..this.rng.choice([1, 3, 30]).unwrap() {
                let (at, number) = (this.rng.usize(..PREFIXES), this.any_number());
                LoggedOp::put(&numbered_key(&this.prefix(at), number), b"v").encode(log);
                highest[at] = number.max(highest[at]);
            }
        });
    }

    fn delete(&mut self) {
        self.commit(|this, highest, log| {
            let at = this.rng.usize(..PREFIXES);
            match this.rng.u8(..3) {
                0 => LoggedOp::Delete { key: &numbered_key(&this.prefix(at), highest[at]) }
                    .encode(log),
                1 => LoggedOp::DeleteRange { start: b"", end: None, before_seq: Seq::MAX }
                    .encode(log),
                _ => LoggedOp::Expire { pattern: b"*/*/*/c", before_seq: Seq::MAX }.encode(log),
            }
        });
    }

    /// A marker, or a range like a dropped copy's. In a plain store they are only deletes.
    fn mark(&mut self) {
        let (at, number, kind) = (self.rng.usize(..PREFIXES), self.any_number(), self.rng.u8(..6));
        let (position, is_pooled) = (at as u64 % POSITIONS, self.rig.forest.is_pooled);
        let (copy, id) = (self.copies[position as usize], PrefixId::of(&self.prefix(at), true));
        self.commit(|_, highest, log| {
            let mut after = highest.clone();
            let own = after.iter_mut().skip(position as usize).step_by(POSITIONS as usize);
            let marker = match kind {
                0 => {
                    own.for_each(|it| *it = 0);
                    let [start, end] = ["", "~"].map(|it| format!("{copy:x}/{position:012x}{it}"));
                    let (start, end) = (start.as_bytes(), Some(end.as_bytes()));
                    LoggedOp::DeleteRange { start, end, before_seq: Seq::MAX }.encode(log);
                    None
                }
                // What the `seq` may have passed is shifted or not, as the flushes fall.
                1 => {
                    own.filter(|it| **it >= 1 << 20).for_each(|it| *it += 7);
                    Some(PrefixId::shift(SHARD, copy, position..position + 1, 7))
                }
                _ => {
                    after[at] = number.max(after[at]);
                    Some(id.raise(SHARD, number))
                }
            };
            if let Some(Op::Delete { key, .. }) = marker {
                LoggedOp::Delete { key: &key }.encode(log);
            }
            if is_pooled {
                *highest = after;
            }
        });
    }

    /// Commits the `markers`, and then may flush, or start again.
    fn send(&mut self, markers: impl IntoIterator<Item = Op>) {
        self.commit(|_, _, log| {
            for marker in markers {
                match &marker {
                    Op::Delete { key, .. } => LoggedOp::Delete { key },
                    Op::DeleteRange { start, end, .. } => {
                        LoggedOp::DeleteRange { start, end: end.as_deref(), before_seq: Seq::MAX }
                    }
                    _ => panic!("{marker:?} is no marker"),
                }
                .encode(log);
            }
        });
        match self.rng.u8(..4) {
            0 | 1 => self.flush(),
            2 => self.rig.reopen(),
            _ => {}
        }
    }

    /// The disk may refuse one of its tables.
    fn flush(&mut self) {
        let (rig, seq) = (&self.rig, self.rig.back(self.rng.u64(..3)));
        let (left, spare_bytes) = (Cell::new(self.rng.u32(..12)), self.rng.choice([0, 1 << 30]));
        let wrote = |_| match left.replace(left.get().wrapping_sub(1)) {
            0 => Err(Error::Unavailable("the disk fails".into())),
            _ => Ok(()),
        };
        let flush = |usual: &Output<'_>| {
            let output = Output { wrote: &wrote, spare_bytes: spare_bytes.unwrap(), ..*usual };
            rig.tree.flush(&rig.forest, seq, &output)
        };
        if let Some(Ok(run)) = (seq > rig.tree.tables().1).then(|| rig.with_output(flush)) {
            rig.install(run.onto(&rig.tree.tables().0), seq);
        }
    }

    fn act(&mut self) {
        match self.rng.u8(..20) {
            0..7 => self.put(),
            7..9 => self.delete(),
            9..12 => self.mark(),
            12..16 => self.flush(),
            16 if self.rig.tree.tables().0.depth() > 0 => _ = self.rig.merge_all().unwrap(),
            17 => self.rig.expire(),
            18 => self.rig.reopen(),
            _ => {
                self.rig.act(Action::RollBack { age: self.rng.u64(..3) });
                self.highest.truncate(self.rig.history.len());
            }
        }
    }

    fn check(&self) {
        let (Rig { tree, forest, .. }, next) = (&self.rig, self.rig.last() + 1);
        let (tables, mut all) = (tree.tables().0, BTreeMap::new());
        for (at, &highest) in self.highest.last().unwrap().iter().enumerate() {
            let [quick, found] = [Reach::Memory, Reach::Disk]
                .map(|reach| tree.last_number(forest, &self.prefix(at), next, reach).unwrap());
            assert!(quick == Lookup::NeedsDisk || quick == found);
            let Lookup::Found(found) = found else { panic!("the disk is in reach") };
            let expected = Some(highest).filter(|&it| it >= next.into());
            match highest < 1 << 20 && forest.is_pooled {
                true => assert!(found >= expected && found < Some(1 << 20), "{at} has {found:?}"),
                false => assert_eq!(found, expected, "of prefix {at}"),
            }
            all.extend(found.map(|it| (self.id(at), it)));
        }
        let may_reach = tree.may_reach(forest, next, Reach::Disk).unwrap();
        assert!(all.is_empty() || may_reach == Lookup::Found(true));
        if !tables.numbers.is_unlearned() {
            let listed = tree.numbers(forest, PrefixId::ALL, next - 1, usize::MAX).unwrap();
            assert_eq!(listed, Vec::from_iter(all));
        }
        assert_eq!(self.rig.table_paths().len() as u64, tables.count(), "a file was left or lost");
    }

    /// Leaves the flushed numbers as release 0.5.0 would have, with only these `listed`.
    fn downgrade(&mut self, listed: Vec<(u64, Number)>, floors: [Number; 2]) {
        let (tables, flushed) = self.rig.tree.tables();
        let inherited = Inherited { highest: listed, floors, ..Inherited::default() };
        self.rig.install(inherited.beside(tables), flushed);
    }

    fn learn(&self) {
        let rig = &self.rig;
        let learned = rig.with_output(|it| rig.tree.learn_numbers(&rig.forest, it)).unwrap();
        let (tables, flushed) = rig.tree.tables();
        rig.install(learned.onto(&tables).unwrap(), flushed);
    }
}

#[test]
fn each_prefix_has_exactly_its_highest_number_whatever_became_of_its_keys() {
    for seed in 0..24 {
        println!("seed {seed}");
        let mut trial = Trial::new(seed, seed % 2 == 0);
        for _ in 0..150 {
            (0..trial.rng.u8(1..4)).for_each(|_| trial.act());
            trial.check();
        }
        let tables = trial.rig.tree.tables().0;
        tables.tables().for_each(|it| verify_table(trial.rig.forest.files(), SHARD, it).unwrap());
    }
}

#[test]
fn so_has_each_whose_keys_an_earlier_release_flushed() {
    for seed in 0..24 {
        println!("seed {seed}");
        let mut trial = Trial::new(seed, seed % 2 == 0);
        for _ in 0..4 {
            (0..4).for_each(|_| trial.put());
            trial.rig.flush(trial.rig.last());
        }
        trial.downgrade(Vec::new(), [0; 2]);
        for step in 0..30 {
            trial.check();
            if step == seed % 8 && seed % 3 == 0 {
                trial.learn();
            }
            trial.act();
        }
    }
}

#[test]
fn what_0_5_0_listed_still_holds_and_its_floors_hold_for_the_prefixes_that_have_keys() {
    for is_learned in [false, true] {
        let mut trial = Trial::new(0, false);
        let [gone, listed, crowded, new] = [0, 1, 2, 3].map(|at| trial.prefix(at));
        trial.commit(|_, _, log| {
            for prefix in [&listed, &crowded] {
                LoggedOp::put(&numbered_key(prefix, 50), b"").encode(log);
            }
        });
        trial.rig.flush(1);
        trial.downgrade(vec![(xxh3_64(&gone), 900), (xxh3_64(&listed), 800)], [700, 0]);
        if is_learned {
            trial.learn();
            assert_eq!(trial.rig.tree.tables().0.numbers.listed(), 3);
        }
        let Rig { tree, forest, .. } = &trial.rig;
        let found = [gone, listed, crowded, new]
            .map(|prefix| tree.last_number(forest, &prefix, 2, Reach::Disk).unwrap());
        assert_eq!(found, [Some(900), Some(800), Some(700), None].map(Lookup::Found));
        assert_eq!(tree.tables().0.numbers.nameless_count(), 900);
    }
}

/// Bug 1290. One shard stands for the source and the target of each move.
#[test]
fn what_0_5_0_listed_of_emptied_prefixes_passes_from_copy_to_copy_and_ends_with_the_last() {
    for seed in 0..24 {
        println!("seed {seed}");
        let mut trial = Trial::new(seed, true);
        trial.commit(|_, _, log| LoggedOp::put(b"k", b"").encode(log));
        trial.rig.flush(1);
        let mut highest = Vec::from_iter((0..20).map(|_| (1 << 40) + trial.rng.u128(..1 << 60)));
        let listed = (0..).zip(&highest).map(|(at, &it)| (xxh3_64(&trial.prefix(at)), it));
        trial.downgrade(listed.collect(), [0; 2]);
        for copy in 1..5 {
            trial.send([PrefixId::shift(SHARD, copy, 0..POSITIONS, 7)]);
            trial.send([PrefixId::shift_aliases(SHARD, copy, 7)]);
            highest.iter_mut().for_each(|it| *it += 7);
            let Rig { tree, forest, .. } = &trial.rig;
            for at in 0..PREFIXES {
                let found = tree.last_number(forest, &trial.prefix(at), 1000, Reach::Disk).unwrap();
                assert_eq!(found, Lookup::Found(highest.get(at).copied()), "{at} in copy {copy}");
            }
            let all = tree.numbers(forest, PrefixId::aliases(copy, true), 1000, 99).unwrap();
            assert_eq!(all.len(), highest.len());
            trial.send([PrefixId::drop_aliases(SHARD, copy)]);
            trial.copies = [copy + 1; _];
            if copy < 4 {
                trial.send(all.iter().map(|it| it.0.carried_to(copy + 1).raise(SHARD, it.1)));
            }
            if copy == 1 || copy == 4 {
                trial.rig.flush(trial.rig.last());
            }
        }
        assert!(trial.rig.tree.tables().0.numbers.is_empty());
    }
}

#[test]
fn numbers_take_no_space_once_the_seq_has_passed_them_or_their_copy_is_dropped() {
    for is_dropped in [false, true] {
        let mut trial = Trial::new(0, true);
        trial.commit(|this, _, log| {
            let keys = (0..PREFIXES).map(|at| numbered_key(&this.prefix(at), 9));
            keys.for_each(|key| LoggedOp::put(&key, b"").encode(log));
        });
        trial.rig.flush(1);
        assert!(trial.rig.tree.tables().0.numbers.tables().count() > 0);
        let (start, end) = (b"1/000000000000", Some(&b"1/ffffffffffff~"[..]));
        let before_seq = if is_dropped { Seq::MAX } else { 1 };
        for _ in 0..if is_dropped { 1 } else { 8 } {
            trial.commit(|_, _, log| LoggedOp::DeleteRange { start, end, before_seq }.encode(log));
        }
        trial.rig.flush(trial.rig.last());
        assert!(trial.rig.tree.tables().0.numbers.is_empty());
    }
}
