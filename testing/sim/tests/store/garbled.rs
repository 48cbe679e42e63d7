//! A crashed store's last record is dropped if it is torn, and never if it is garbled.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use rayon::prelude::*;
use shardroot_sim::{CARRY_LIMITS, CallKind, Fault, Model, Rig, Survival, tiny_options};
use shardroot_store::format::Dir;
use shardroot_store::image::Salvage;
use shardroot_store::observer::Observer;
use shardroot_store::{Error, Options, Scan, Store, audit};

use crate::{Context, on_commit_log, put_in, roomy_options};

/// A store that lost power just after a commit was saved. It has no marks, so its record must tell.
struct Crashed {
    rig: Rig,
    /// Without that commit.
    before: Model,
    segment: PathBuf,
    record: Range<usize>,
    /// What the segment held before the record was written, and after.
    old: Vec<u8>,
    new: Vec<u8>,
}

impl Crashed {
    fn new(carry_limit: u64, len: usize, over_old_records: bool) -> Self {
        let mut rig = Rig::opened(
            1,
            Options { memory: 16 << 20, history: Some(64 << 10), ..tiny_options(6, carry_limit) },
        );
        for _ in 0..500 {
            let (before, disk) = (rig.ledger().model().clone(), rig.disk().copy());
            let commit = put_in([1, 2]).put(3, "long", vec![7; len]);
            let (_, calls) = rig.process.trace(|| rig.commit(commit).unwrap().unwrap());
            rig.audit();
            let last = calls.iter().rfind(|call| on_commit_log(call, CallKind::Write)).unwrap();
            let (segment, record) =
                (last.path.to_path_buf(), last.range.start as usize..last.range.end as usize);
            let Some(old) = disk.read(&segment).filter(|_| before.head().seq > 2) else { continue };
            if old[record.clone()].iter().any(|&byte| byte != 0) == over_old_records {
                rig.power_loss(Survival::Nothing);
                crate::marks::unmark(&rig.disk());
                let new = rig.disk().read(&segment).unwrap();
                return Self { rig, before, segment, record, old, new };
            }
            rig.world.run_for(Duration::from_millis(20));
        }
        panic!("no segment was reused");
    }

    fn of_each_kind() -> impl ParallelIterator<Item = Self> {
        let kinds = [(0, 10), (1 << 20, 10), (1 << 20, 9000)].into_par_iter();
        kinds.flat_map_iter(|(limit, len)| {
            [false, true].map(|is_reused| Self::new(limit, len, is_reused))
        })
    }

    fn with(&self, segment: &[u8]) -> Rig {
        let rig = self.rig.fork();
        rig.disk().write(&self.segment, segment);
        rig
    }

    fn garbled(&self, range: Range<usize>) -> Rig {
        let (mut bytes, mut rng) = (self.new.clone(), self.rig.world.rng());
        bytes[self.record.start..][range].iter_mut().for_each(|byte| *byte ^= rng.u8(..) | 3);
        self.with(&bytes)
    }
}

fn open(rig: &Rig) -> Result<Store, Error> {
    Store::open_in(rig.process.env(), rig.options.clone())
}

#[track_caller]
fn assert_is_refused(rig: &Rig) {
    let observed = Observer::open_in(rig.process.env(), Default::default()).map(drop);
    for found in [observed, open(rig).map(drop)] {
        let is_refusal = matches!(&found, Err(Error::Damaged { detail, .. }) if detail.to_string().contains("salvage"));
        assert!(is_refusal, "{found:?}");
    }
}

#[track_caller]
fn assert_goes_on_from(rig: &Rig, model: &Model) -> Store {
    let store = open(rig).unwrap();
    assert_eq!(store.head(), model.head());
    for all in (0..model.shards()).map(Scan::all) {
        assert_eq!(store.scan(all.clone()).unwrap(), model.scan(&all));
    }
    store.commit(put_in([1, 2, 3])).unwrap();
    let observer = Observer::open_in(rig.process.env(), Default::default()).unwrap();
    assert_eq!(audit::verify(&observer.snapshot().unwrap(), drop).unwrap().damage, []);
    store
}

#[test]
fn a_garbled_last_record_is_refused_until_its_loss_is_accepted() {
    Crashed::of_each_kind().for_each(|crashed| {
        for range in [0..1, 20..21, 60..61, 0..512, 100..600, 0..4096, 0..crashed.record.len()] {
            let _context = Context(format!("{range:?} of {:?}", crashed.record));
            let rig = crashed.garbled(range);
            assert_is_refused(&rig);
            assert_eq!(Salvage::begin(&rig.process.env()).unwrap().head(), crashed.before.head());
            assert_is_refused(&rig);
            Salvage::begin(&rig.process.env()).unwrap().accept_loss().unwrap();
            assert!(assert_goes_on_from(&rig, &crashed.before).info().epoch > 1);
        }
    });
}

#[test]
fn so_is_one_with_any_single_sector_garbled_or_misplaced() {
    let crashed = Crashed::new(1 << 20, 9000, true);
    for start in (0..9000).step_by(512) {
        assert_is_refused(&crashed.garbled(start..start + 512));
        let (mut bytes, record) = (crashed.new.clone(), &crashed.record);
        bytes.copy_within(record.end - 512..record.end, record.start + start);
        assert_is_refused(&crashed.with(&bytes));
        bytes[record.start + start..][..512].fill(0xff);
        assert_is_refused(&crashed.with(&bytes));
    }
}

#[test]
fn a_write_that_stops_at_any_byte_and_loses_any_sectors_needs_no_operator() {
    Crashed::of_each_kind().for_each(|crashed| {
        let (Crashed { record, old, new, before, .. }, mut rng) =
            (&crashed, crashed.rig.world.rng());
        let ends = (0..60).step_by(7).chain(500..516).chain((516..record.len()).step_by(509));
        let short = ends.flat_map(|end| [(end, 0), (end, 30)]);
        for (end, percent_lost) in short.chain((0..100).step_by(3).map(|it| (record.len(), it))) {
            let _context = Context(format!("{end} bytes of {record:?}, {percent_lost}% lost"));
            let mut bytes = old.clone();
            for start in (0..end).step_by(512).filter(|_| rng.u8(..100) >= percent_lost) {
                let sector = record.start + start..record.start + end.min(start + 512);
                bytes[sector.clone()].copy_from_slice(&new[sector]);
            }
            let rig = crashed.with(&bytes);
            let head = open(&rig).unwrap().head();
            assert!(head == before.head() || head == rig.ledger().model().head());
        }
    });
}

#[test]
fn a_salvage_that_is_cut_short_leaves_the_store_refused_or_in_its_new_epoch() {
    let crashed = Crashed::new(1 << 20, 10, false);
    let rig = crashed.garbled(60..61);
    let (camera, scenes) = (rig.camera(), Arc::new(Mutex::new(Vec::new())));
    let film = scenes.clone();
    rig.process.set_hook(move |call| {
        film.lock().extend(call.kind.changes_disk().then(|| camera(call)));
        Fault::None
    });
    Salvage::begin(&rig.process.env()).unwrap().accept_loss().unwrap();
    for scene in scenes.lock().drain(..) {
        for survival in [Survival::Nothing, Survival::Random, Survival::Everything] {
            let _context = Context(format!("{survival:?} before {:?}", scene.before));
            let mut rig =
                Rig::with(1, rig.options.clone(), scene.disk.copy(), scene.ledger.clone());
            rig.power_loss(survival);
            if open(&rig).and_then(|store| store.close()).is_err() {
                Salvage::begin(&rig.process.env()).unwrap().accept_loss().unwrap();
            }
            assert!(assert_goes_on_from(&rig, &crashed.before).info().epoch > 1);
        }
    }
}

#[test]
fn a_salvage_keeps_all_before_damage_in_the_middle_of_the_log_and_says_how_far_it_went() {
    for carry_limit in CARRY_LIMITS {
        let mut rig = Rig::opened(1, roomy_options(6, carry_limit));
        let mut models = vec![rig.ledger().model().clone()];
        for shard in 0..5 {
            rig.commit(put_in([shard % 4])).unwrap().unwrap();
            rig.audit();
            models.push(rig.ledger().model().clone());
        }
        rig.power_loss(Survival::Nothing);
        assert!(matches!(Salvage::begin(&rig.process.env()), Err(Error::Invalid(_))));
        let path =
            rig.disk().names().into_iter().find(|it| it.dir() == Dir::Commits).unwrap().path();
        let [garbled, cut, removed] = [(); 3].map(|()| rig.fork());
        (0..2).for_each(|bit| garbled.disk().flip_bit(&path, 2 * 4096 + 60, bit));
        cut.disk().truncate(&path, 3 * 4096 + 10);
        removed.disk().remove(&path);
        for (rig, kept, seen) in [(garbled, 2, 5), (cut, 3, 5), (removed, 0, 5)] {
            assert_is_refused(&rig);
            let salvage = Salvage::begin(&rig.process.env()).unwrap();
            assert_eq!((salvage.head().seq, salvage.highest_seen()), (kept, seen));
            salvage.accept_loss().unwrap();
            assert_goes_on_from(&rig, &models[kept as usize]);
        }
    }
}

/// Zeros are written only where a punch has left the cache as it was.
#[test]
fn a_voiding_whose_write_stops_at_any_byte_needs_no_operator() {
    for end in [1, 4, 7, 8, 9, 100, 508] {
        let mut rig = Rig::opened(1, roomy_options(6, 0));
        rig.save(3);
        rig.disk().pin_cache();
        let has_failed = AtomicBool::new(false);
        rig.process.set_hook(move |call| match call.kind {
            kind if !on_commit_log(call, kind) => Fault::None,
            CallKind::Sync if !has_failed.swap(true, SeqCst) => Fault::Fail,
            CallKind::Punch => Fault::Lie,
            CallKind::Write
                if has_failed.load(SeqCst) && call.range.end - call.range.start > end =>
            {
                Fault::Torn(end as usize)
            }
            _ => Fault::None,
        });
        assert_eq!(rig.commit(put_in([1])), None, "its outcome is unknown");
        rig.kill();
        rig.recover();
    }
}

/// The cache shows a blank that the disk never got, until the kernel drops it.
#[test]
fn a_record_that_comes_back_during_an_open_is_not_garbled() {
    let hidden = || {
        let mut rig = Rig::opened(1, roomy_options(6, 1 << 20));
        rig.save(2);
        let has_synced = AtomicBool::new(false);
        rig.process.set_hook(move |call| match on_commit_log(call, CallKind::Sync) {
            true if has_synced.swap(true, SeqCst) => Fault::Fail,
            true => Fault::FailAfter,
            false => Fault::None,
        });
        assert_eq!(rig.commit(put_in([1])), None, "its outcome is unknown");
        rig.kill();
        rig
    };
    let mut rig = hidden();
    let (_, calls) = rig.process.clone().trace(|| rig.open().unwrap());
    let heads = BTreeSet::from_iter(calls.iter().map(|target| {
        let (mut rig, number) = (hidden(), target.number);
        let (disk, _context) = (rig.disk(), Context(format!("an eviction before {target}")));
        rig.process.set_hook(move |call| {
            if call.number == number {
                disk.evict();
            }
            Fault::None
        });
        rig.recover();
        let head = rig.store().head();
        rig.power_loss(Survival::Nothing);
        rig.recover();
        assert_eq!(rig.store().head(), head);
        head.seq
    }));
    assert_eq!(heads.len(), 2, "it is kept if it comes early, and else voided");
}
