//! On a full disk, commits are refused as `disk_full`, and all else goes on.

mod last_room;
mod reviews;
mod rewrites;
mod tight;

use std::time::Duration;

use shardroot_sim::{CARRY_LIMITS, CallKind, Fault, Rig, Survival, tiny_options};
use shardroot_store::format::Name;
use shardroot_store::observer::Observer;
use shardroot_store::{Cause, Commit, CommitError, Op, Options, Scan};

use crate::Context;

/// Commits until one is refused, and gives how many were saved.
fn fill(rig: &mut Rig) -> usize {
    for saved in 0..100_000 {
        let mut value = vec![0; 20_000];
        rig.world.rng().fill(&mut value);
        let commit = rig.load.puts().append(saved as u32 % 4, "bulk/", value);
        match rig.commit(commit) {
            Some(Ok(_)) => {}
            Some(Err(CommitError::Refused(Cause::DiskFull, _))) => return saved,
            other => panic!("a full disk gave {other:?}"),
        }
    }
    panic!("the disk never filled")
}

/// Saves a commit that only deletes. The rig would add a put to it.
fn delete(rig: &Rig) {
    let commit = Commit::new().delete(1, "k");
    let receipt = rig.store().commit(commit.clone()).unwrap();
    rig.ledger().adopt(commit, receipt);
}

#[test]
fn commits_resume_each_time_that_space_is_freed() {
    for carry_limit in CARRY_LIMITS {
        let mut rig = Rig::opened(1, tiny_options(6, carry_limit));
        for round in 0..12 {
            let _context = Context(format!("carry limit {carry_limit}, round {round}"));
            rig.disk().set_free(round * 20_000);
            fill(&mut rig);
            rig.world.run_for(Duration::from_secs(round % 3 * 5));
            rig.audit();
            rig.disk().set_free(16 << 30);
            rig.await_health();
        }
        rig.power_loss(Survival::Nothing);
        rig.recover();
    }
}

#[test]
fn a_torn_store_opens_and_is_read_with_no_free_space() {
    for seed in 0..45 {
        let _context = Context(format!("seed {seed}"));
        let mut rig = Rig::opened(seed, tiny_options(6, CARRY_LIMITS[seed as usize % 3]));
        rig.burst(20 + seed as usize);
        rig.power_loss(Survival::Random);
        for _ in 0..3 {
            rig.disk().set_free(0);
            rig.recover();
            rig.kill();
        }
    }
}

#[test]
fn deletes_work_on_a_full_disk_and_make_room() {
    for carry_limit in CARRY_LIMITS {
        let mut rig = Rig::new(1, Options { memory: 1 << 20, ..tiny_options(6, carry_limit) });
        rig.disk().set_capacity(16 << 20);
        rig.open().unwrap();
        for round in 0..3 {
            let _context = Context(format!("carry limit {carry_limit}, round {round}"));
            let saved = fill(&mut rig);
            assert!(saved * 20_000 > 4 << 20, "only {saved} commits fitted");
            rig.world.run_for(Duration::from_secs(30));
            rig.audit();

            let all =
                |shard| Op::DeleteRange { shard, start: "".into(), end: None, before_seq: None };
            let deletes = Commit { ops: (0..4).map(all).collect(), ..Commit::new() };
            if round == 1 {
                rig.power_loss(Survival::Random);
                rig.recover();
            }
            let receipt = rig.store().commit(deletes.clone()).unwrap();
            rig.ledger().adopt(deletes, receipt);
            rig.await_health();
            rig.store().compact(None).unwrap();
        }
        rig.power_loss(Survival::Random);
        rig.recover();
    }
}

#[test]
fn a_full_disk_ends_a_readers_pin_only_once_that_holds_room() {
    let mut rig = Rig::new(1, Options { memory: 1 << 20, ..tiny_options(6, 1 << 20) });
    rig.disk().set_capacity(16 << 20);
    rig.open().unwrap();
    for _ in 0..3 {
        fill(&mut rig);
        rig.world.run_for(Duration::from_secs(60));
    }
    assert_eq!(fill(&mut rig), 0);
    let env = rig.machine.process().read_only_env();
    let snapshot = Observer::open_in(env, Default::default()).unwrap().snapshot().unwrap();
    let read = || snapshot.scan(Scan::prefix(0, "bulk/").limit(1));
    delete(&rig);
    rig.store().checkpoint().unwrap();
    assert_eq!(read().unwrap().entries.len(), 1);

    let all = |shard| Op::DeleteRange { shard, start: "".into(), end: None, before_seq: None };
    let deletes = Commit { ops: (0..4).map(all).collect(), ..Commit::new() };
    let receipt = rig.store().commit(deletes.clone()).unwrap();
    rig.ledger().adopt(deletes, receipt);
    rig.await_health();
    assert!(read().unwrap_err().to_string().contains("this snapshot is gone"));
}

#[test]
fn the_reserve_is_back_before_the_first_put_is() {
    for carry_limit in CARRY_LIMITS {
        let mut rig = Rig::new(1, tiny_options(6, carry_limit));
        let (disk, capacity) = (rig.disk(), 4 << 20);
        disk.set_capacity(capacity);
        rig.open().unwrap();
        let whole = disk.size(Name::Reserve.path()).unwrap();
        for _ in 0..4 {
            disk.write("filler", &vec![1; (capacity - disk.used()) as usize]);
            assert_eq!(fill(&mut rig), 0);
            delete(&rig);
            assert!(disk.size(Name::Reserve.path()) < Some(whole));
            disk.remove("filler");
            rig.commit(Commit::new().put(1, "k", "v")).unwrap().unwrap();
            assert_eq!(disk.size(Name::Reserve.path()), Some(whole));
        }
    }
}

#[test]
fn a_delete_is_saved_when_the_disk_fills_just_before_its_write() {
    for carry_limit in CARRY_LIMITS {
        let rig = Rig::opened(1, tiny_options(6, carry_limit));
        let (disk, filled) = (rig.disk(), std::sync::Once::new());
        let whole = disk.size(Name::Reserve.path()).unwrap();
        rig.process.set_hook(move |call| {
            if call.kind == CallKind::Write {
                filled.call_once(|| disk.set_free(0));
            }
            Fault::None
        });
        delete(&rig);
        assert!(rig.disk().size(Name::Reserve.path()) < Some(whole));
        rig.audit();
    }
}
