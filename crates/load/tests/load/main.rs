//! The generator against a small model of a store, with and without planted faults.

mod model;

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use clap::{Parser, ValueEnum};
use model::{Fault, Model};
use shardroot_load::*;
use shardroot_store::{Bytes, Commit, Op, Read};

const SHARDS: u32 = 512;

fn drive(model: &dyn Target, workload: Workload, requests: u64) -> Report {
    drive_on(2, model, workload, requests)
}

fn drive_on(lanes: usize, model: &dyn Target, workload: Workload, requests: u64) -> Report {
    let plan = Plan { lanes, connections: 5, conversations: 32, ..Plan::new(workload, SHARDS, 7) };
    let mix = Mix { reads_per_commit: 2.0, recent: 0.5, ..workload.mix() };
    let phase = Phase { pace: Pace::InFlight(16), length: Length::Requests(requests), mix };
    let mut generator = Generator::new(&plan);
    let mut report = generator.run(model, phase, Control::default());
    report.include_faults(generator.read_back(model, 500, mix));
    report
}

#[test]
fn a_correct_store_passes_every_workload() {
    for &workload in Workload::value_variants() {
        let requests = if workload == Workload::Wide { 600 } else { 6000 };
        let report = drive(&Model::new(None), workload, requests);
        assert_eq!((report.wrong, report.errors), (0, 0), "{workload:?}: {report:?}");
        assert_eq!(report.commits + report.conflicts + report.reads, requests);
        assert_eq!(report.conflicts > 0, workload == Workload::Conditions);
    }
}

#[test]
fn each_planted_fault_is_caught() {
    for (fault, workload) in [
        (Fault::LosesACommit, Workload::Standard),
        (Fault::TearsACommit, Workload::Standard),
        (Fault::FlipsABit, Workload::Standard),
        (Fault::RepeatsASeq, Workload::Standard),
        (Fault::MisreportsAVersion, Workload::Standard),
        (Fault::AppliesARefusal, Workload::Customer),
        (Fault::AppliesTwice, Workload::Customer),
        (Fault::KeepsDeleted, Workload::Customer),
        (Fault::KeepsDeleted, Workload::Queue),
        (Fault::KeepsDeleted, Workload::Edits),
        (Fault::KeepsDeleted, Workload::EditsScattered),
        (Fault::KeepsDeleted, Workload::Fanout),
        (Fault::KeepsDeleted, Workload::Medley),
        (Fault::LosesAnAppend, Workload::Customer),
        (Fault::LosesAnAppend, Workload::Crowd),
        (Fault::PageLacksItsFirst, Workload::Crowd),
        (Fault::PageHasAGap, Workload::Crowd),
        (Fault::IgnoresConditions, Workload::Conditions),
    ] {
        // Reads sample what was written. On one lane the seed alone decides which commits are hit.
        let report = drive_on(1, &Model::new(Some(fault)), workload, 6000);
        assert!(report.wrong > 0 && report.first_wrong.is_some(), "{fault:?} got through");
    }
}

#[test]
fn archives_are_imported_and_deleted_in_bulk_and_checked() {
    let drive = |model: &Model| {
        let plan = Plan { conversations: 400, ..Plan::new(Workload::Archive, SHARDS, 7) };
        let mix = Mix { reads_per_commit: 2.0, scans: 0.5, ..Workload::Archive.mix() };
        let phase = Phase { pace: Pace::InFlight(16), length: Length::Requests(20_000), mix };
        Generator::new(&plan).run(model, phase, Control::default())
    };
    let model = Model::new(None);
    let report = drive(&model);
    assert_eq!((report.wrong, report.errors), (0, 0), "{report:?}");
    let most = |is_wanted: fn(&&Op) -> bool| {
        model.commits().iter().map(|it| it.ops.iter().filter(is_wanted).count()).max()
    };
    assert!(most(|op| matches!(op, Op::Put { .. })) > Some(100));
    assert_eq!(most(|op| matches!(op, Op::Delete { .. })), Some(200));
}

#[test]
fn faults_that_many_reads_meet_are_caught_on_two_lanes_too() {
    for (fault, workload) in [
        (Fault::FlipsABit, Workload::Standard),
        (Fault::LosesAnAppend, Workload::Crowd),
        (Fault::PageLacksItsFirst, Workload::Crowd),
        (Fault::PageHasAGap, Workload::Crowd),
    ] {
        assert!(drive(&Model::new(Some(fault)), workload, 6000).wrong > 0, "{fault:?} got through");
    }
}

#[test]
fn honest_failures_are_misses_and_not_wrong() {
    for fault in [Fault::Refuses, Fault::LosesAReply] {
        let report = drive(&Model::new(Some(fault)), Workload::Customer, 6000);
        assert_eq!(report.wrong, 0, "{report:?}");
        assert!(report.errors > 100 && report.p99_ms >= 600_000.0, "{report:?}");
    }
}

#[test]
fn a_stall_counts_against_every_request_that_it_held_up() {
    let phase =
        Phase { pace: Pace::Rate(2000.0), length: Length::Requests(400), mix: Mix::COMMITS };
    let mut generator = Generator::new(&Plan::new(Workload::Standard, SHARDS, 1));
    let report = generator.run(&Model::new(Some(Fault::StallsOnce)), phase, Control::default());
    // Only the first call is slow, for 400 ms, but all the others fall due in half that time.
    assert!(report.p50_ms > 200.0, "{report:?}");
    // It was the generator's thread that stalled, and the report owns up to it.
    assert!(report.late_p99_ms > 200.0, "{report:?}");
}

#[test]
fn the_standard_load_has_its_stated_shape() {
    let model = Model::new(None);
    let phase =
        Phase { pace: Pace::InFlight(64), length: Length::Requests(20_000), mix: Mix::COMMITS };
    Generator::new(&Plan::new(Workload::Standard, 4096, 3)).run(&model, phase, Control::default());
    let mut touches = vec![0; 4096];
    for commit in model.commits() {
        let shards: HashSet<_> = commit.ops.iter().map(Op::shard).collect();
        assert!((2..=5).contains(&shards.len()) && shards.len() == commit.ops.len());
        assert_eq!(commit.bytes(), 24 + 250 + (shards.len() - 1) * (24 + 40));
        shards.into_iter().for_each(|shard| touches[shard as usize] += 1);
    }
    touches.sort_unstable_by(|a, b| b.cmp(a));
    // Zipf(0.99) gives the first of 4,096 shards 10.8% of draws: 33% of commits of 3.5 keys.
    assert!((6200..7000).contains(&touches[0]), "{}", touches[0]);
    assert!((650..900).contains(&touches[9]), "{}", touches[9]);
}

#[test]
fn servers_that_cannot_say_what_they_used_get_no_figures() {
    struct Silent(Model);
    impl Target for Silent {
        fn session(&self) -> Box<dyn Session> {
            self.0.session()
        }
        fn has_servers(&self) -> bool {
            true
        }
    }
    let report = drive(&Silent(Model::new(None)), Workload::Standard, 100);
    assert_eq!((report.disk_bytes_per_commit, report.memory_bytes), (None, None));
    assert!(drive(&Model::new(None), Workload::Standard, 100).memory_bytes > Some(0));
}

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    load: LoadArgs,
}

fn bench(target: &dyn Target, flags: &str, control: Control) -> Report {
    Flags::parse_from(format!("bench {flags}").split(' ')).load.run(target, SHARDS, control)
}

#[test]
fn a_benchmarks_clients_connect_once_and_its_parts_share_them() {
    struct Counted(Model, AtomicU64);
    impl Target for Counted {
        fn session(&self) -> Box<dyn Session> {
            self.1.fetch_add(1, Ordering::Relaxed);
            self.0.session()
        }
    }
    let opened = ["1/3", "2/3", "3/3"].map(|part| {
        let target = Counted(Model::new(None), 0.into());
        let flags = format!("--connections=100 --preload=9 --duration=0 --seed=1 --part={part}");
        assert_eq!(bench(&target, &flags, Control::default()).wrong, 0);
        target.1.into_inner()
    });
    assert_eq!(opened, [34, 33, 33]);
}

#[test]
fn parts_post_to_one_room_and_their_slices_have_every_wait() {
    let (model, mut sliced, mut answered) = (Model::new(None), 0, 0);
    for part in ["1/2", "2/2"] {
        let mut each_second = |second: &Second| {
            let counts =
                second.slices.iter().map(|it| it.commit_waits.count() + it.read_waits.count());
            sliced += counts.sum::<u64>();
        };
        let (each_second, slices) = (Some(&mut each_second as _), 10.try_into().ok());
        let flags = "--workload=crowd --preload=50 --rate=400 --duration=250ms --seed=1";
        let control = Control { each_second, slices, ..Control::default() };
        let report = bench(&model, &format!("{flags} --part={part}"), control);
        assert_eq!(report.wrong, 0, "{report:?}");
        answered += report.commit_waits.count() + report.read_waits.count();
    }
    assert_eq!(sliced, answered);
    let room = |commit: &Commit| match &commit.ops[0] {
        Op::Append { prefix, .. } => Some(prefix.clone()),
        _ => None,
    };
    assert_eq!(HashSet::<_>::from_iter(model.commits().iter().filter_map(room)).len(), 1);
}

#[test]
fn a_replay_checks_what_it_put() {
    let trace = || {
        (0..200u32).flat_map(|n| {
            let key = format!("k{}", n % 150);
            let put = Commit::new().put(n % 3, key.clone(), format!("v{n}"));
            let commit = if n % 3 == 0 { put.delete(0, "k3") } else { put };
            let get = Read::Get { shard: n % 3, key: key.into() };
            [Request::Commit(commit), Request::Reads(vec![get])]
                .map(|request| Ok::<_, ()>((Duration::from_micros(100) * n, request)))
        })
    };
    let report = replay(&Model::new(None), trace(), Control::default()).unwrap();
    assert_eq!((report.commits, report.reads, report.wrong), (200, 200, 0), "{report:?}");
    for fault in [Fault::LosesACommit, Fault::FlipsABit] {
        assert!(replay(&Model::new(Some(fault)), trace(), Control::default()).unwrap().wrong > 0);
    }
}

#[test]
fn a_trace_that_is_longer_than_the_read_ahead_is_sent_whole_and_in_order() {
    // The commits share one buffer, but each weighs a deal of its own.
    let large = Bytes::from(vec![0; 1 << 20]);
    let commit = |n: u32| Commit::new().delete(n, large.clone());
    let trace = |last: Option<Result<_, &'static str>>| {
        (0..700).map(|n| Ok((Duration::ZERO, Request::Commit(commit(n))))).chain(last)
    };
    let model = Model::new(None);
    replay(&model, trace(None), Control::default()).unwrap();
    assert!(model.commits().iter().map(|commit| commit.ops[0].shard()).eq(0..700));
    let ended = replay(&Model::new(None), trace(Some(Err("a mistake"))), Control::default());
    assert_eq!(ended.err(), Some("a mistake"));
}

#[test]
fn a_read_back_ends_once_its_target_has_stopped_answering() {
    #[derive(Clone, Default)]
    struct Dead(Arc<AtomicU64>);

    impl Target for Dead {
        fn session(&self) -> Box<dyn Session> {
            Box::new(self.clone())
        }
    }

    impl Session for Dead {
        fn commit(&mut self, _: Commit, _: Reply) {
            unreachable!("a read-back only reads");
        }

        fn read(&mut self, _: Vec<Read>, reply: Reply) {
            self.0.fetch_add(1, Ordering::Relaxed);
            reply.reads(Err("no answer"));
        }
    }

    let mix = Workload::Standard.mix();
    let mut generator = Generator::new(&Plan::new(Workload::Standard, SHARDS, 7));
    let phase = Phase { pace: Pace::InFlight(16), length: Length::Requests(100), mix };
    generator.run(&Model::new(None), phase, Control::default());
    let dead = Dead::default();
    let report = generator.read_back(&dead, 2000, mix);
    // Each of these would have waited out a timeout.
    assert_eq!(dead.0.load(Ordering::Relaxed), 16);
    assert_eq!(report.errors, 2000);
}
