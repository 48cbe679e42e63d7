//! Orders of events that storms reach too rarely.

use std::collections::BTreeSet;
use std::time::Duration;

use shardroot_groups::fleet::{Ask, Call};
use shardroot_groups::records::{Pace, Part, Saved, encode};
use shardroot_groups::{Fault, Fleet, Order, Position, Positions, Verdict, keys};
use shardroot_store::{Cause, Commit, CommitError, Op, Scan};

use crate::storm::{Storm, Weather};

pub fn founded() -> Storm {
    let mut storm = Storm::new(1, Weather { restores: false, loses_catalogue: false });
    storm.found();
    storm
}

fn has_op(call: &Call, test: impl Fn(&Op) -> bool) -> bool {
    matches!(&call.ask, Ask::Commit { ops, .. } if ops.iter().any(test))
}

fn is_take(call: &Call) -> bool {
    has_op(call, |op| keys::of_op(op).is_some_and(|(_, key)| key.starts_with(b"a/")))
}

fn is_verdict(call: &Call) -> bool {
    has_op(call, |op| matches!(op, Op::Delete { key, .. } if key == "s/hold"))
}

#[test]
fn a_recovered_catalogue_revives_no_copy_beside_an_owner_that_it_forgot() {
    let mut storm = founded();
    storm.catalogue.back_up();
    let positions = storm.surveys()[0].parts[0].value.positions.clone();
    storm.finish(async move |pool| {
        pool.start(&positions, 1, Default::default()).await.unwrap();
        pool.carry_on(1).await.unwrap();
    });
    storm.catalogue.restore();
    storm.partitions[0].restore();
    storm.finish(async |pool| pool.tidy(0, &mut Default::default()).await.unwrap());
    let survey = &storm.surveys()[0];
    assert_eq!(survey.deeds().count() + 1, survey.parts.len());
}

#[test]
fn a_take_that_arrives_between_two_verdicts_does_not_apply() {
    let mut storm = founded();
    let positions = storm.surveys()[0].parts[0].value.positions.clone();
    storm.command(async move |pool| {
        pool.start(&positions, 1, Default::default()).await.unwrap();
        pool.carry_on(1).await.ok();
    });
    let take = storm.catch(|_, call| is_take(call));
    storm.partitions[0].restore();
    storm.command(async |pool| drop(pool.reconcile_all(false).await));
    // They are sent together, and either may arrive first.
    let mut verdicts = [None, None];
    while verdicts.iter().any(Option::is_none) {
        let at = std::cell::Cell::new(0);
        let call = storm.catch(|to, call| (at.set(to as usize), to < 2 && is_verdict(call)).1);
        verdicts[at.get()] = Some(call);
    }
    let [first, verdict] = verdicts.map(Option::unwrap);

    storm.deliver(0, first).unwrap();
    assert!(matches!(storm.deliver(1, take), Err(Fault::Changed(_))));
    storm.deliver(1, verdict).unwrap();
    assert!(storm.is_calm());
}

#[test]
fn a_verdict_does_not_apply_once_another_reconcile_has_read_its_store() {
    let mut storm = founded();
    storm.partitions[0].restore();
    let [first, second] = [(); 2].map(|()| {
        storm.command(async |pool| drop(pool.reconcile_all(false).await));
        storm.catch(|_, call| is_verdict(call))
    });
    assert!(matches!(storm.deliver(0, first), Err(Fault::Changed(_))));
    storm.deliver(0, second).unwrap();
    assert!(storm.is_calm());
}

/// Has each partition's leader tidy, until all serve.
fn tidy_all(storm: &mut Storm) {
    for partition in 0..3 {
        storm.command(async move |pool| {
            let mut patience = Default::default();
            while !pool.survey(partition).await.unwrap().unsettled().is_empty() {
                pool.tidy(partition, &mut patience).await.ok();
                pool.0.sleep(Duration::from_millis(100)).await;
            }
        });
    }
}

fn revivals(storm: &Storm) -> BTreeSet<u64> {
    storm.surveys().iter().flat_map(|it| it.deeds().map(|deed| deed.value.revived)).collect()
}

#[test]
fn partitions_that_are_restored_together_share_one_reconcile() {
    let mut storm = founded();
    storm.catalogue.restore();
    storm.partitions.iter_mut().for_each(|it| it.restore());
    tidy_all(&mut storm);
    storm.pass(Duration::from_secs(2));
    assert!(storm.is_calm());
    assert_eq!(revivals(&storm).len(), 1, "each has made a leap of its own");
}

#[test]
fn nobody_takes_over_from_a_slow_reconcile_until_it_has_died() {
    let mut storm = founded();
    storm.partitions.iter_mut().for_each(|it| it.restore());
    storm.command(async |pool| drop(pool.reconcile_all(false).await));
    let is_leap = |op: &Op| keys::of_op(op).is_some_and(|(_, key)| key == "pool/revived");
    storm.catch(|_, call| has_op(call, is_leap));
    let holds = |storm: &Storm| Vec::from_iter(storm.surveys().into_iter().map(|it| it.hold));
    let held = holds(&storm);
    assert!(held.iter().all(Option::is_some));

    tidy_all(&mut storm);
    storm.pass(Duration::from_secs(30));
    assert_eq!(holds(&storm), held);
    drop(storm.commands.remove(0));
    storm.pass(Duration::from_secs(10));
    assert!(storm.is_calm());
    assert_eq!(revivals(&storm).len(), 1);
}

#[test]
fn a_range_leaves_a_full_disk_and_none_goes_to_one() {
    let mut storm = founded();
    storm.partitions[0].fill(true);
    let refusal = storm.partitions[0].store.commit(Commit::new().put(1, "k", vec![1; 20_000]));
    assert!(matches!(refusal, Err(CommitError::Refused(Cause::DiskFull, _))), "{refusal:?}");

    let [leaves, stays] = [0, 1].map(|it| storm.surveys()[it].parts[0].value.positions.clone());
    let Saved { value: Part { copy, .. }, .. } = storm.surveys()[1].parts[0];
    let key = copy.key(format!("{}g/0/k", Position(stays.hull().start)).as_bytes());
    storm.partitions[1]
        .store
        .commit(Commit::new().put(copy.first_shard, key, vec![1; 100_000]))
        .unwrap();
    let pace = Pace { linger: Duration::ZERO, ..Pace::default() };
    storm.finish(async move |pool| {
        let refusal = pool.start(&stays, 0, pace).await.unwrap_err();
        assert!(refusal.to_string().contains("has no room"), "{refusal}");
        pool.start(&leaves, 1, pace).await.unwrap();
        pool.carry_on(1).await.unwrap();
    });
    storm.partitions[1].back_up();
    storm.world.run_for(Duration::from_secs(5));
    storm.finish(async |pool| pool.tidy(0, &mut Default::default()).await.unwrap());
    assert!(storm.is_calm());
}

#[test]
fn a_lone_source_that_starts_cancels_its_move() {
    let mut storm = founded();
    let positions = storm.surveys()[0].parts[0].value.positions.clone();
    storm.finish(async move |pool| {
        pool.start(&positions, 1, Default::default()).await.unwrap();
        pool.vouch(1).await.unwrap();
        assert!(pool.survey(1).await.unwrap().incoming().is_some());

        assert!(matches!(pool.vouch(0).await, Err(Fault::Changed(_))));
        assert!(pool.survey(1).await.unwrap().incoming().is_none());
        pool.vouch(0).await.unwrap();
    });
    assert!(storm.is_calm());
}

#[test]
fn a_digest_sums_every_key_of_its_stretch_whatever_the_sizes() {
    let world = shardroot_sim::World::new(1);
    let partition = crate::partition::Partition::new(&world, 0, 8, 1 << 30);
    let (store, copy) = (&partition.store, keys::Copy { number: 1, first_shard: 1, shards: 7 });
    for shard in copy.all_shards() {
        let key = |key| copy.key(format!("{}g/0{shard}/{key}", Position(1)).as_bytes());
        let commit = Commit::new().put(shard, key("a"), vec![1; 6 << 20]).put(shard, key("b"), "");
        store.commit(commit).unwrap();
    }
    let mebibytes = |budget| {
        let ask = Ask::Digest { copy, span: copy.span(1, 0..2), budget };
        match shardroot_groups::Host::default().answer(store, ask).unwrap() {
            shardroot_groups::fleet::Reply::Digest(digest) => digest.bytes >> 20,
            other => panic!("{other:?}"),
        }
    };
    assert_eq!([Some(1 << 20), None].map(mebibytes), [6, 42]);
}

#[test]
fn a_full_disk_takes_a_groups_rule_but_no_key_or_letter() {
    let (mut storm, tenant) = (founded(), crate::tenant::Tenant::new("a".into()));
    let (store, site, seat) = storm.home_of(b"a");
    storm.partitions[site.partition as usize].fill(true);
    let put = || Commit::new().put(0, "!r", vec![1; 1000]);
    while tenant.send(&store, &seat, put()).is_ok() {}
    let letter = Commit::new().send(shardroot_store::Group::new("b"), put().ops);
    let refusal = tenant.send(&store, &seat, letter);
    assert!(matches!(refusal, Err(CommitError::Refused(Cause::DiskFull, _))), "{refusal:?}");
    let rule = Op::SetRetention { pattern: "m/".into(), after: Some(Duration::from_secs(1)) };
    tenant.send(&store, &seat, Commit::new().op(rule)).unwrap();
}

#[test]
fn no_copy_is_revived_while_a_partition_that_may_have_a_later_one_is_unheard() {
    let mut storm = founded();
    let positions = storm.surveys()[0].parts[0].value.positions.clone();
    let pace = Pace { linger: Duration::ZERO, ..Pace::default() };
    let before = storm.partitions[0].saved();
    for (from, to) in [(0, 1), (1, 0)] {
        let positions = positions.clone();
        storm.finish(async move |pool| {
            pool.start(&positions, to, pace).await.unwrap();
            pool.carry_on(to).await.unwrap();
        });
        storm.partitions[to as usize].back_up();
        storm.world.run_for(Duration::from_secs(5));
        // The second lists what the first has dropped.
        for _ in 0..2 {
            storm.finish(async move |pool| pool.tidy(from, &mut Default::default()).await.unwrap());
        }
    }
    assert!(storm.is_calm());
    storm.partitions[0].backup = before;
    storm.partitions[..2].iter_mut().for_each(|partition| partition.restore());
    storm.finish(async |pool| pool.tidy(0, &mut Default::default()).await.unwrap());
    assert!(storm.surveys()[1].deeds().any(|deed| deed.value.positions.covers(&positions)));
}

#[test]
fn a_revival_passes_one_that_its_store_and_the_catalogue_have_forgotten() {
    let mut storm = founded();
    storm.catalogue.back_up();
    let mut last = 0;
    for _ in 0..8 {
        storm.catalogue.restore();
        storm.partitions[0].restore();
        storm.finish(async |pool| pool.tidy(0, &mut Default::default()).await.unwrap());
        let seq = storm.surveys()[0].seq;
        assert!(seq > last + (1 << 36), "{seq} does not leap past {last}");
        last = seq;
    }
}

#[test]
fn a_copy_keeps_its_linger_through_a_reconcile() {
    let mut storm = founded();
    let parts = storm.surveys()[0].parts.clone();
    let positions = parts[0].value.positions.clone();
    storm.finish(async move |pool| {
        let pace = Pace { linger: Duration::from_secs(1000), ..Pace::default() };
        pool.start(&positions, 1, pace).await.unwrap();
        pool.carry_on(1).await.unwrap();
    });
    storm.partitions[0].back_up();
    storm.partitions[0].restore();
    storm.finish(async |pool| drop(pool.reconcile_all(false).await.unwrap()));
    storm.partitions[1].back_up();
    let dropped = [600, 600].map(|seconds| {
        storm.world.run_for(Duration::from_secs(seconds));
        storm.finish(async |pool| pool.tidy(0, &mut Default::default()).await.unwrap());
        parts.len() - storm.surveys()[0].parts.len()
    });
    assert_eq!(dropped, [0, 1]);
}

#[test]
fn a_source_remembers_that_its_seal_is_decided() {
    let mut storm = founded();
    let positions = storm.surveys()[0].parts[0].value.positions.clone();
    storm.finish(async move |pool| {
        pool.start(&positions, 1, Default::default()).await.unwrap();
        pool.carry_on(1).await.unwrap();
    });
    let (site, seq) = (storm.surveys()[0].site, storm.surveys()[0].seq);
    for _ in 0..2 {
        storm.finish(async move |pool| assert!(pool.decide_seals(site, 1, seq).await.unwrap()));
        // Its target can now tell nothing.
        let Scan { shard, start, end, .. } = Scan::prefix(0, "m/");
        let forget = Op::DeleteRange { shard, start, end, before_seq: None };
        storm.partitions[1].store.commit(Commit::new().op(forget)).unwrap();
    }
}

#[test]
fn a_lone_source_finds_a_move_that_a_recovered_catalogue_forgot() {
    let mut storm = founded();
    storm.finish(async |pool| pool.vouch(0).await.unwrap());
    storm.catalogue.back_up();
    let positions = storm.surveys()[0].parts[0].value.positions.clone();
    storm.finish(async move |pool| {
        pool.start(&positions, 1, Default::default()).await.unwrap();
    });
    storm.catalogue.restore();
    storm.finish(async |pool| assert!(matches!(pool.vouch(0).await, Err(Fault::Changed(_)))));
}

fn carry(storm: &mut Storm, positions: &Positions, to: u32) {
    let positions = positions.clone();
    storm.finish(async move |pool| {
        pool.start(&positions, to, Pace::default()).await.unwrap();
        pool.carry_on(to).await.unwrap();
    });
}

#[test]
fn a_reconcile_keeps_a_range_that_was_sealed_and_never_taken() {
    for is_cancelled in [true, false] {
        let mut storm = founded();
        let positions = storm.surveys()[0].parts[0].value.positions.clone();
        carry(&mut storm, &positions, 1);
        let moving = positions.clone();
        storm.command(async move |pool| {
            pool.start(&moving, 2, Pace::default()).await.unwrap();
            pool.carry_on(2).await.ok();
        });
        storm.catch(|_, call| is_take(call));
        storm.commands.clear();
        if !is_cancelled {
            storm.partitions[0].back_up();
            storm.partitions[0].restore();
        }
        storm.finish(async move |pool| {
            if is_cancelled {
                pool.cancel(&positions, 2, "asked").await.unwrap();
            }
            let rulings = pool.reconcile_all(false).await.unwrap();
            let own = rulings.iter().find(|it| it.positions == positions).unwrap();
            assert_eq!((own.verdict, own.owner.unwrap().0), (Verdict::Kept, 1));
        });
    }
}

#[test]
fn a_copy_from_an_undone_history_never_outranks_the_one_that_was_kept() {
    let mut storm = founded();
    let positions = storm.surveys()[0].parts[0].value.positions.clone();
    let old_tenure = storm.surveys()[0].parts[0].tenure().unwrap();
    let before = [0, 1].map(|it| storm.partitions[it].saved().0);
    carry(&mut storm, &positions, 1);
    // As a revival there would.
    let deed = storm.surveys()[1].deeds().find(|it| it.value.positions == positions).cloned();
    let deed = deed.unwrap().value;
    let leap = Commit::new().put_at(0, "leap", "", 1 << 40);
    storm.partitions[1].store.commit(leap.put(0, deed.key(), encode(&deed))).unwrap();
    storm.partitions[1].back_up();
    storm.partitions.iter_mut().zip(before).for_each(|(it, disk)| it.go_back_to(disk));
    storm.tenants.clear();

    storm.partitions[1].restore();
    storm.finish(async |pool| {
        pool.reconcile_all(false).await.unwrap();
        pool.vouch(0).await.unwrap();
    });
    // Had the reconcile stopped before the winner's verdict, that would still have its old tenure.
    let loser = storm.surveys()[1].parts.iter().find(|it| it.value.positions == positions).cloned();
    assert!(loser.unwrap().tenure().unwrap() < old_tenure, "the loser passes for the later copy");
    storm.partitions[0].back_up();
    storm.partitions[..2].iter_mut().for_each(|it| it.restore());
    storm.finish(async |pool| drop(pool.reconcile_all(false).await.unwrap()));
    assert!(storm.surveys()[0].deeds().any(|it| it.value.positions == positions));
}

#[test]
fn a_source_does_not_serve_again_because_its_target_has_forgotten_the_move() {
    let mut storm = founded();
    let positions = storm.surveys()[0].parts[0].value.positions.clone();
    let before = storm.partitions[1].saved().0;
    [1, 2].into_iter().for_each(|to| carry(&mut storm, &positions, to));
    storm.partitions[1].go_back_to(before);
    storm.tenants.clear();
    storm.finish(async |pool| assert!(pool.thaw(0).await.unwrap(), "the seal does not wait"));
    assert!(storm.surveys()[0].deeds().all(|it| !it.value.positions.overlaps(&positions)));
}

#[test]
fn a_retirement_cancels_no_move_between_others() {
    let mut storm = founded();
    let positions = storm.surveys()[0].parts[0].value.positions.clone();
    [1, 2].into_iter().for_each(|to| carry(&mut storm, &positions, to));
    storm.surveys()[1].deeds().for_each(|it| carry(&mut storm, &it.value.positions, 2));
    storm.finish(async move |pool| drop(pool.start(&positions, 0, Pace::default()).await.unwrap()));
    let Scan { shard, start, end, .. } = Scan::prefix(0, "s/part/");
    let empty = Op::DeleteRange { shard, start, end, before_seq: None };
    storm.partitions[1].store.commit(Commit::new().op(empty)).unwrap();
    storm.partitions[1].fault = Some(Fault::Plain(1));
    storm.finish(async |pool| pool.tidy(0, &mut Default::default()).await.unwrap());
    assert!(storm.surveys()[0].incoming().is_some());
}

#[test]
fn a_lone_source_starts_though_the_target_of_a_decided_move_is_down() {
    let mut storm = founded();
    let positions = storm.surveys()[0].parts[0].value.positions.clone();
    carry(&mut storm, &positions, 1);
    let (site, seq) = (storm.surveys()[0].site, storm.surveys()[0].seq);
    storm.finish(async move |pool| assert!(pool.decide_seals(site, 1, seq).await.unwrap()));
    storm.partitions[1].fault = Some(Fault::Unavailable("it is down".into()));
    storm.finish(async |pool| pool.vouch(0).await.unwrap());
}

#[test]
fn the_controller_s_move_gives_way_though_it_opened_after_the_operator_looked() {
    let mut storm = founded();
    let deed = storm.surveys()[0].parts[0].clone();
    let order = Order { positions: deed.value.positions, from: 0, tenure: deed.version, to: 1 };
    let is_opening = |to, call: &Call| to == 1 && has_op(call, |_| true);
    storm.command(async move |pool| drop(pool.obey(&order, Default::default()).await));
    let automatic = storm.catch(is_opening);
    let wanted = storm.surveys()[2].parts[0].value.positions.clone();
    let positions = wanted.clone();
    storm.command(async move |pool| drop(pool.start(&positions, 1, Default::default()).await));
    storm.catch(is_opening);
    storm.deliver(1, automatic).unwrap();
    assert!(storm.surveys()[1].incoming().unwrap().1.is_automatic);

    storm.command(async |pool| pool.tidy(1, &mut Default::default()).await.unwrap());
    storm.pass(Duration::from_secs(10));
    assert_eq!(storm.surveys()[1].incoming().unwrap().1.positions, wanted);
}

#[test]
fn the_controller_leaves_a_range_alone_that_a_silent_partition_may_be_taking() {
    let mut storm = founded();
    let deed = storm.surveys()[0].parts[0].clone();
    let order = Order { positions: deed.value.positions, from: 0, tenure: deed.version, to: 1 };
    let positions = order.positions.clone();
    storm.finish(async move |pool| drop(pool.start(&positions, 2, Pace::default()).await.unwrap()));
    storm.partitions[2].fault = Some(Fault::Unavailable("it is down".into()));
    storm.finish(async move |pool| drop(pool.obey(&order, Pace::default()).await.unwrap_err()));
    assert!(storm.surveys()[1].incoming().is_none());
}
