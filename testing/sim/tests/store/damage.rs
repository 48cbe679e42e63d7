//! Damage to saved bytes gives an error that names the file and shard: never an earlier root, a
//! wrong value or a panic.

use rayon::prelude::*;
use shardroot_sim::{
    CARRY_LIMITS, Call, CallKind, Fault, Model, Rig, Rng, SimDisk, Survival, tiny_options,
};
use shardroot_store::format::{Dir, Name};
use shardroot_store::observer::{Cursor, Observer};
use shardroot_store::{Commit, Error, Options, Scan, Store};

use crate::{Context, on_commit_log, put_in, roomy_options, strike_once};

#[derive(Clone, Copy, Debug)]
pub enum Harm {
    Flip(u64, u8),
    Cut(u64),
    ZeroSector(usize),
    Remove,
}

impl Harm {
    pub fn inflict(self, disk: &SimDisk, name: Name) {
        match self {
            Harm::Flip(offset, bit) => disk.flip_bit(name.path(), offset, bit),
            Harm::Cut(size) => disk.truncate(name.path(), size),
            Harm::Remove => disk.remove(name.path()),
            Harm::ZeroSector(index) => {
                let mut bytes = disk.read(name.path()).unwrap();
                bytes.chunks_mut(512).nth(index).unwrap().fill(0);
                disk.write(name.path(), &bytes);
            }
        }
    }

    /// Harm all over the part of a file that ends at `end`.
    pub fn many(bytes: &[u8], end: usize, rng: &mut Rng) -> Vec<Harm> {
        let used: Vec<u64> = (0..end).filter(|&at| bytes[at] != 0).map(|at| at as u64).collect();
        let (Some(&first), Some(&last)) = (used.first(), used.last()) else {
            return vec![Harm::Remove];
        };
        let mut harms =
            vec![Harm::Remove, Harm::Cut(0), Harm::Cut(last), Harm::Cut(last / 4096 * 4096)];
        let somewhere = (0..40).map(|_| used[rng.usize(..used.len())]).collect::<Vec<_>>();
        harms.extend(somewhere[..5].iter().map(|&at| Harm::Cut(at)));
        harms.extend(somewhere[..8].iter().map(|&at| Harm::ZeroSector(at as usize / 512)));
        let offsets = (first..last.min(first + 16)).chain(somewhere).chain([last]);
        harms.extend(offsets.map(|at| Harm::Flip(at, rng.u8(..8))));
        harms
    }
}

/// A store with tables, logs and records beyond its checkpoint.
fn lived_in(carry_limit: u64) -> Rig {
    let options =
        Options { memory: 16 << 20, checkpoint_bytes: 16 << 20, ..tiny_options(6, carry_limit) };
    let mut rig = Rig::opened(1, options);
    rig.save(20);
    rig.store().compact(None).unwrap();
    rig.save(8);
    rig.store().checkpoint().unwrap();
    rig.save(14);
    rig.audit();
    rig
}

fn assert_names(error: &Error, name: Name, harm: Harm) {
    let message = error.to_string();
    let (Error::Damaged { file, .. } | Error::Version { file, .. }) = error else {
        panic!("damage was reported as: {message}")
    };
    // Nothing records the full name of a missing manifest or commit-log file.
    let only_dir = matches!((harm, name), (Harm::Remove, Name::Manifest(_) | Name::Segment { .. }));
    assert!(
        message.contains(name.path().to_str().unwrap())
            || (only_dir && file.starts_with(name.dir().path())),
        "{message}"
    );
    name.shard().inspect(|shard| assert!(message.contains(&format!("shard {shard}")), "{message}"));
}

/// Opens and reads a damaged store, and says whether it noticed.
fn judge(rig: &Rig, model: &Model, name: Name, harm: Harm) -> bool {
    let store = match Store::open_in(rig.process.env(), rig.options.clone()) {
        Ok(store) => store,
        Err(error) => {
            assert_names(&error, name, harm);
            assert_eq!(name.shard(), None, "one shard's damage closed the whole store: {error}");
            return true;
        }
    };
    read_everything(&store, model, name, harm)
}

fn read_everything(store: &Store, model: &Model, name: Name, harm: Harm) -> bool {
    assert_eq!(store.head(), model.head());
    let mut noticed = false;
    // Only what has been returned can be compacted.
    store.commit(Commit::new()).unwrap();
    // Compaction must not launder damage into a table with good checksums.
    for _ in 0..2 {
        for scan in (0..model.shards()).map(Scan::all) {
            match store.scan(scan.clone()) {
                Ok(page) => assert_eq!(page, model.scan(&scan)),
                Err(error) => {
                    assert_names(&error, name, harm);
                    assert!(name.shard().is_none_or(|shard| shard == scan.shard), "{error}");
                    noticed = true;
                }
            }
        }
        store.compact(None).err().inspect(|error| assert_names(error, name, harm));
    }
    noticed
}

/// Harms each file in turn, up to the end that `spared` gives for it.
fn harm_each_file(rig: &Rig, end: impl Fn(Name, &[u8]) -> usize) {
    let (disk, model, mut rng) = (rig.disk(), rig.ledger().model().clone(), rig.world.rng());
    for name in disk.names() {
        let bytes =
            if name == Name::Reserve { Vec::new() } else { disk.read(name.path()).unwrap() };
        let harms = Harm::many(&bytes, end(name, &bytes), &mut rng);
        let cases: Vec<_> = harms.into_iter().map(|harm| (harm, rig.fork())).collect();
        let noticed = cases.into_par_iter().filter(|(harm, rig)| {
            let carry_limit = rig.options.carry_limit;
            let _context = Context(format!("carry limit {carry_limit}, {harm:?} in {name:?}"));
            harm.inflict(&rig.disk(), name);
            judge(rig, &model, name, *harm)
        });
        let noticed = noticed.count();
        assert!(noticed > 0 || !matches!(name, Name::Table { .. }), "{name:?} was never read");
    }
}

#[test]
fn damage_to_any_file_of_a_closed_store() {
    for carry_limit in CARRY_LIMITS {
        let mut rig = lived_in(carry_limit);
        rig.close().unwrap();
        harm_each_file(&rig, |_, bytes| bytes.len());
    }
}

#[test]
fn damage_to_any_file_of_a_store_that_crashed_while_idle() {
    let mut rig = lived_in(CARRY_LIMITS[1]);
    rig.settle();
    rig.power_loss(Survival::Nothing);
    harm_each_file(&rig, |_, bytes| bytes.len());
}

#[test]
fn damage_to_anything_but_the_last_record_of_a_crashed_store() {
    for carry_limit in CARRY_LIMITS {
        let mut rig = lived_in(carry_limit);
        let ((), calls) = rig.process.clone().trace(|| rig.save(1));
        let is_record = |call: &&_| on_commit_log(call, CallKind::Write);
        let last = calls.iter().rfind(is_record).unwrap();
        rig.audit();
        rig.power_loss(Survival::Everything);
        harm_each_file(&rig, |name, bytes| match Some(name) == last.name() {
            true => last.range.start as usize,
            false => bytes.len(),
        });
    }
}

#[test]
fn damage_under_a_running_store() {
    for carry_limit in CARRY_LIMITS {
        let mut rig = lived_in(carry_limit);
        rig.kill();
        let (disk, model, mut rng) = (rig.disk(), rig.ledger().model().clone(), rig.world.rng());
        // These are the files that a store reads after it has opened.
        let is_read = |name: &Name| matches!(name.dir(), Dir::Commits | Dir::Logs | Dir::Tables);
        for name in disk.names().into_iter().filter(is_read) {
            let bytes = disk.read(name.path()).unwrap();
            for harm in Harm::many(&bytes, bytes.len(), &mut rng).into_iter().step_by(4) {
                let _context = Context(format!("carry limit {carry_limit}, {harm:?} in {name:?}"));
                let mut rig = rig.fork();
                rig.open().unwrap();
                harm.inflict(&rig.disk(), name);
                read_everything(rig.store(), &model, name, harm);
            }
        }
    }
}

#[test]
fn a_damaged_shard_does_not_stop_the_others() {
    for carry_limit in CARRY_LIMITS {
        let mut rig = lived_in(carry_limit);
        rig.kill();
        rig.options = tiny_options(6, carry_limit);
        for name in rig.disk().names().into_iter().filter(|name| name.shard() == Some(0)) {
            for harm in [Harm::Remove, Harm::Flip(20, 0)] {
                let _context = Context(format!("carry limit {carry_limit}, {harm:?} in {name:?}"));
                let mut rig = rig.fork();
                harm.inflict(&rig.disk(), name);
                rig.open().unwrap();
                for number in 0..300 {
                    let commit = put_in([number % 4]).put(1, "long", vec![1; 500]);
                    rig.commit(commit).unwrap().unwrap();
                }
                rig.store().checkpoint().unwrap();
                let head = rig.store().head();
                rig.power_loss(Survival::Nothing);
                rig.open().unwrap();
                assert_eq!(rig.store().head(), head);
                assert_eq!(rig.store().get(3, "key").unwrap().unwrap().version, head.seq);
            }
        }
    }
}

/// With no shard file left, only the commit log shows that this is not a half-made store.
#[test]
fn a_store_that_lost_its_manifest_is_never_made_afresh() {
    let mut rig = Rig::opened(1, roomy_options(6, CARRY_LIMITS[2]));
    rig.save(3);
    rig.power_loss(Survival::Nothing);
    // A replica's power loss can leave only the records.
    let of_shards = rig.disk().names().into_iter().filter(|name| name.shard().is_some());
    of_shards.for_each(|name| rig.disk().remove(name.path()));
    Name::Manifest(1).twins().into_iter().for_each(|name| rig.disk().remove(name.path()));
    assert_names(&rig.open().unwrap_err(), Name::Manifest(1), Harm::Remove);
}

/// The one case that a lone node cannot tell from a torn tail.
#[test]
fn a_crash_that_blanks_a_sector_of_the_last_record_drops_it_and_says_so() {
    let mut rig = lived_in(0);
    let before = rig.store().head();
    let long = (0..1000).fold(Commit::new(), |commit, key| commit.put(1, key.to_string(), ""));
    let (_, calls) = rig.process.trace(|| rig.commit(long).unwrap().unwrap());
    let last = calls.iter().rfind(|call| on_commit_log(call, CallKind::Write)).unwrap();
    rig.power_loss(Survival::Nothing);
    crate::marks::unmark(&rig.disk());
    Harm::ZeroSector(last.range.start as usize / 512 + 1)
        .inflict(&rig.disk(), last.name().unwrap());
    let store = Store::open_in(rig.process.env(), rig.options.clone()).unwrap();
    assert_eq!((store.head(), store.recovery().dropped_records), (before, 1));
    assert!(store.recovery().dropped_bytes > 0);
}

#[test]
fn a_restart_forgets_damage_only_once_the_file_is_whole_again() {
    let mut rig = lived_in(150);
    let table = rig.disk().names().into_iter().find(|it| it.dir() == Dir::Tables).unwrap();
    rig.close().unwrap();
    rig.disk().flip_bit(table.path(), 20, 0);
    rig.open().unwrap();
    rig.store().scan(Scan::all(table.shard().unwrap())).unwrap_err();
    let mut damage_after_a_restart = || {
        rig.kill();
        rig.open().unwrap();
        rig.settle();
        (rig.store().damage(), rig.disk())
    };
    damage_after_a_restart();
    let (damage, disk) = damage_after_a_restart();
    assert_eq!(damage.len(), 1);
    assert_names(&damage[0], table, Harm::Flip(20, 0));
    disk.flip_bit(table.path(), 20, 0);
    assert!(damage_after_a_restart().0.is_empty());
    assert_eq!(disk.size(Name::Suspects.path()), None);
}

#[test]
fn damage_outlasts_a_power_loss_and_is_listed_from_the_start_of_the_next_run() {
    let mut rig = lived_in(150);
    let table = rig.disk().names().into_iter().find(|it| it.dir() == Dir::Tables).unwrap();
    rig.close().unwrap();
    rig.disk().flip_bit(table.path(), 20, 0);
    rig.open().unwrap();
    rig.store().scan(Scan::all(table.shard().unwrap())).unwrap_err();
    rig.world.run_for(std::time::Duration::from_millis(200));
    rig.power_loss(shardroot_sim::Survival::Nothing);
    assert!(rig.disk().size(Name::Suspects.path()) > Some(0), "the note is lost");
    rig.open().unwrap();
    assert_eq!(rig.store().damage().len(), 1, "the status is clean during the check");
    rig.settle();
    assert_names(&rig.store().damage()[0], table, Harm::Flip(20, 0));
}

#[test]
fn a_restart_forgets_damage_to_history_only_once_it_is_whole_again() {
    // In the second record's header, and in its body.
    for offset in [4096 + 20, 4096 + 60] {
        let options =
            Options { history: Some(1 << 30), segment_bytes: 16 << 10, ..roomy_options(6, 150) };
        let mut rig = Rig::opened(1, options);
        (0..20).for_each(|_| _ = rig.commit(put_in([1])).unwrap().unwrap());
        rig.close().unwrap();
        let segment = rig.disk().names().into_iter().find(|it| it.dir() == Dir::Commits).unwrap();
        rig.disk().flip_bit(segment.path(), offset, 0);
        rig.open().unwrap();
        let observer = Observer::open_in(rig.process.env(), Default::default()).unwrap();
        let mut feed = observer.feed(Cursor::after(0), &[]).unwrap();
        rig.store().report_damage(&(0..20).find_map(|_| feed.next(1).err()).unwrap());
        wait_as_status_does(&rig);
        let mut damage_after_a_restart = || {
            rig.kill();
            rig.open().unwrap();
            rig.settle();
            (rig.store().damage(), rig.disk())
        };
        damage_after_a_restart();
        let (damage, disk) = damage_after_a_restart();
        assert_eq!(damage.len(), 1);
        assert_names(&damage[0], segment, Harm::Flip(offset, 0));
        disk.flip_bit(segment.path(), offset, 0);
        assert!(damage_after_a_restart().0.is_empty());
        assert_eq!(disk.size(Name::Suspects.path()), None);
    }
}

#[test]
fn a_read_that_fails_once_is_repeated_and_one_that_goes_on_failing_is_damage() {
    let mut rig = lived_in(150);
    let table = rig.disk().names().into_iter().find(|it| it.dir() == Dir::Tables).unwrap();
    let is_its_read = move |call: &Call| call.kind == CallKind::Read && call.name() == Some(table);
    let all = Scan::all(table.shard().unwrap());
    rig.close().and_then(|()| rig.open()).unwrap();
    let has_struck = strike_once(&rig.process, Fault::Fail, is_its_read);
    rig.store().scan(all.clone()).unwrap();
    assert!(has_struck());

    rig.close().and_then(|()| rig.open()).unwrap();
    rig.process.set_hook(move |call| if is_its_read(call) { Fault::Fail } else { Fault::None });
    assert_names(&rig.store().scan(all.clone()).unwrap_err(), table, Harm::ZeroSector(0));
    assert_eq!(rig.store().damage().len(), 1);
    rig.process.clear_hook();
    rig.store().scan(all).unwrap();
}

/// That may be a network thread, which a hung disk must not stop.
#[test]
fn whoever_reports_damage_waits_for_no_file_and_a_close_still_notes_it() {
    let mut rig = lived_in(150);
    let table = rig.disk().names().into_iter().find(|it| it.dir() == Dir::Tables).unwrap();
    let ((), calls) =
        rig.process.trace(|| rig.store().report_damage(&table.damaged("it is wrong")));
    assert!(calls.is_empty(), "{calls:?}");
    rig.close().unwrap();
    rig.power_loss(Survival::Nothing);
    assert!(rig.disk().size(Name::Suspects.path()) > Some(0), "the note is lost");
}

fn wait_as_status_does(rig: &Rig) {
    while rig.store().is_noting_damage() {
        rig.world.run_for(std::time::Duration::from_millis(1));
    }
}

#[test]
fn a_note_of_damage_that_fails_holds_nobody_up_and_is_tried_again() {
    for kind in [CallKind::Write, CallKind::Sync] {
        let mut rig = lived_in(150);
        let table = rig.disk().names().into_iter().find(|it| it.dir() == Dir::Tables).unwrap();
        rig.process.set_hook(move |call| {
            let fails = call.kind == kind && call.name() == Some(Name::Suspects);
            if fails { Fault::Fail } else { Fault::None }
        });
        rig.store().report_damage(&table.damaged("it is wrong"));
        wait_as_status_does(&rig);
        rig.world.run_for(std::time::Duration::from_secs(3));
        rig.process.clear_hook();
        rig.world.run_for(std::time::Duration::from_secs(3));
        rig.power_loss(Survival::Nothing);
        let list = rig.disk().read(Name::Suspects.path()).unwrap_or_default();
        let list = String::from_utf8_lossy(&list);
        assert!(list.lines().any(|line| table.path().as_os_str() == line), "{list:?}");
    }
}
