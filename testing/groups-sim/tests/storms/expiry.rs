//! What must not hold up an expiry. Time counts in slices of an expirer's work.

use std::time::Duration;

use shardroot_groups::{Expirer, Host, Positions, Seat};
use shardroot_store::{Commit, DEEDS_SHARD, Op, Scan, Store};

use crate::races::founded;
use crate::storm::Storm;
use crate::tenant::Tenant;

/// One copy of partition 0.
struct Range {
    store: Store,
    seat: Seat,
    positions: Positions,
    expirer: Expirer,
    storm: Storm,
}

impl Range {
    fn new() -> Self {
        let storm = founded();
        let (store, deed) =
            (storm.partitions[0].store.clone(), storm.surveys()[0].parts[0].clone());
        Self {
            store,
            seat: storm.surveys()[0].seat(&deed),
            positions: deed.value.positions,
            expirer: <_>::default(),
            storm,
        }
    }

    /// In the order of their keys.
    fn groups(&self, count: usize) -> Vec<Tenant> {
        let all = (0..).map(|n| Tenant::new(format!("g{n}")));
        let mut own =
            Vec::from_iter(all.filter(|it| self.positions.contains(it.position)).take(count));
        own.sort_by_key(|it| it.position.0);
        own
    }

    fn save(&self, group: &Tenant, commit: Commit) {
        group.send(&self.store, &self.seat, commit).unwrap();
    }

    fn has_keys(&self, group: &Tenant) -> bool {
        let scan = |it| Scan::prefix(it, self.seat.copy.group_prefix(&group.group.name));
        self.seat.copy.all_shards().any(|it| !self.store.scan(scan(it)).unwrap().entries.is_empty())
    }

    /// In each, `meanwhile` runs between the search and its commits.
    fn slices(&mut self, may_thaw: bool, meanwhile: impl Fn(&Self)) {
        for _ in 0..50 {
            self.storm.world.run_for(Duration::from_millis(200));
            let survey = self.storm.partitions[0].survey();
            let found = self.expirer.find(&self.store, &survey, |_| may_thaw).unwrap();
            meanwhile(self);
            for commit in found.into_iter().flat_map(Result::unwrap) {
                if self.store.commit(commit.clone()).is_err() {
                    self.expirer.failed(&commit.ops[0]);
                }
            }
        }
    }
}

const AGE: Option<Duration> = Some(Duration::from_secs(2));

fn rule() -> Commit {
    Commit::new().op(Op::SetRetention { pattern: "m/".into(), after: AGE })
}

#[test]
fn a_rule_that_is_set_all_the_time_holds_up_no_commit_and_no_search() {
    // The last of the many lies beyond what one slice searches.
    for count in [2, 1500] {
        let mut range = Range::new();
        range.slices(false, |_| {});
        let groups = range.groups(count);
        groups.iter().for_each(|it| range.save(it, rule().put(0, "m/1", "")));
        range.slices(false, |range| range.save(&groups[0], rule()));
        assert!(!groups.iter().any(|it| range.has_keys(it)), "of {count}");
    }
}

#[test]
fn the_pools_rules_hold_beside_a_part_that_may_thaw_and_spare_that() {
    let mut range = Range::new();
    range.storm.finish(async |pool| pool.retain(&"m/".into(), AGE).await.unwrap());
    let groups = range.groups(21);
    groups.iter().for_each(|it| range.save(it, Commit::new().put(0, "m/1", "")));
    let leaves = groups[10].position;
    range.storm.finish(async move |pool| {
        pool.start(&leaves.into(), 1, <_>::default()).await.unwrap();
        pool.carry_on(1).await.unwrap();
    });
    range.slices(true, |_| {});
    let left = groups.iter().filter(|it| range.has_keys(it)).map(|it| it.position);
    assert_eq!(Vec::from_iter(left), [leaves]);
}

#[test]
fn a_change_for_an_earlier_edition_undoes_no_later_one() {
    founded().finish(async |pool| {
        let pattern = "m/".into();
        assert_eq!(pool.retain_in(Some(0), &pattern, AGE).await.unwrap(), None);
        assert_eq!(pool.retain_in(Some(0), &pattern, None).await.unwrap(), Some(1));
        assert_eq!(pool.retain_in(Some(1), &pattern, None).await.unwrap(), None);
        assert_eq!(pool.retain_in(Some(0), &pattern, AGE).await.unwrap(), Some(2));
        // Nor does it undo a later one that had nothing to change.
        assert_eq!(pool.retain_in(Some(2), &pattern, None).await.unwrap(), None);
        assert_eq!(pool.retain_in(Some(2), &pattern, AGE).await.unwrap(), Some(3));
        assert!(pool.rules(&pool.survey(0).await.unwrap()).await.unwrap().rules.is_empty());
    });
}

#[test]
fn rules_and_records_are_read_whole_beyond_32_mebibytes() {
    let mut range = Range::new();
    let group = range.groups(1).remove(0);
    let tally = range.seat.copy.own_key(group.position, &group.group.name, b"t");
    for first in (0..12_000).step_by(100) {
        // Release 0.4.0 kept none, and so took any number.
        range
            .store
            .commit(Commit::new().delete(range.seat.copy.first_shard, tally.clone()))
            .unwrap();
        let rule = |n| Op::SetRetention { pattern: format!("{n:03000}").into(), after: AGE };
        range.save(
            &group,
            Commit { ops: (first..first + 100).map(rule).collect(), ..Commit::new() },
        );
    }
    assert_eq!(
        Host::rules(&range.store, range.seat.copy, &group.group.name).unwrap().len(),
        12_000
    );

    // These sort before every part and listing.
    let parts = range.storm.surveys()[0].parts.clone();
    for (store, prefix) in [(&range.store, "s/a"), (&range.storm.catalogue.store, "pool/a")] {
        for _ in 0..34 {
            store.commit(Commit::new().append(DEEDS_SHARD, prefix, vec![0; 1 << 20])).unwrap();
        }
    }
    range.storm.finish(async move |pool| {
        assert_eq!(pool.survey(0).await.unwrap().parts, parts);
        assert_eq!(pool.hints().await.unwrap().listings.len(), 3);
    });
}
