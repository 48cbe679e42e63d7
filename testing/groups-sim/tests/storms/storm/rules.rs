//! Retention rules that come and go, expiries that arrive late, and erasures.

use std::collections::BTreeMap;
use std::time::Duration;

use shardroot_groups::feed::ALL_LANES;
use shardroot_groups::records::{self, Part, Stage, State};
use shardroot_groups::{Expirer, Host, keys};
use shardroot_store::{Commit, CommitError, DEEDS_SHARD, Op};

use super::Storm;
use crate::tenant::in_each_lane;

const PATTERN: &str = "k/*/v";

#[derive(Default)]
pub struct Rules {
    /// By tenant.
    own: BTreeMap<usize, Option<Duration>>,
    /// By partition, with the commits that it has found and not yet sent.
    expirers: BTreeMap<usize, (Expirer, Vec<Commit>)>,
}

impl Storm {
    pub(super) fn act_on_rules(&mut self, tenant: usize, index: usize) {
        let Some(mut rules) = self.rules.take() else { return };
        let after = self.rng.choice([None, Some(1), Some(3)]).unwrap().map(Duration::from_secs);
        let rule = Commit::new().op(Op::SetRetention { pattern: PATTERN.into(), after });
        match self.rng.u8(..40) {
            0..3 => rules.own.extend(self.save(tenant, rule).map(|_| (tenant, after))),
            3 => self.command(async move |pool| drop(pool.retain(&PATTERN.into(), after).await)),
            4 => {
                let erasure = Commit { group: None, ..Commit::erasing(<_>::default()) };
                if let Some(seq) = self.save(tenant, erasure.clone()) {
                    let commit = Commit { ops: in_each_lane(erasure.ops), ..Commit::new() };
                    self.tenants[tenant].apply(&commit, seq, self.world.now());
                    self.count("erased");
                }
            }
            _ => {
                let (mut expirer, mut commits) = rules.expirers.remove(&index).unwrap_or_default();
                if commits.is_empty() {
                    let (store, survey) =
                        (&self.partitions[index].store, self.partitions[index].survey());
                    let found = expirer.find(store, &survey, |it| self.may_thaw(&it.value));
                    commits = found.unwrap().into_iter().flat_map(Result::unwrap).collect();
                }
                if !self.rng.bool() {
                    for commit in commits.drain(..) {
                        if !self.expire(&rules, index, commit.clone()) {
                            expirer.failed(&commit.ops[0]);
                        }
                    }
                }
                rules.expirers.insert(index, (expirer, commits));
            }
        }
        self.rules = Some(rules);
    }

    /// Requires that each rule has followed its group, and removes it.
    pub(super) fn end_rules(&mut self) {
        for (at, after) in self.rules.take().into_iter().flat_map(|it| it.own) {
            let ((site, seat), tenant) = (self.routes[at].last().unwrap(), &self.tenants[at]);
            let store = &self.partitions[site.partition as usize].store;
            let found = Host::rules(store, seat.copy, &tenant.group.name).unwrap();
            assert_eq!(found.first().map(|rule| rule.after), after);
            tenant.send(store, seat, Commit::new().remove_retention(PATTERN)).unwrap();
        }
    }

    fn may_thaw(&self, part: &Part) -> bool {
        let State::Sealed(booked) = &part.state else { return false };
        let target = &self.partitions[booked.target.partition as usize].store;
        let stage = target.get(DEEDS_SHARD, Stage::key(booked.id)).unwrap().unwrap();
        !matches!(records::decode(&stage.value).unwrap(), Stage::Taken(_))
    }

    fn save(&mut self, tenant: usize, commit: Commit) -> Option<u64> {
        let (index, seat) = self.route(tenant).filter(|it| !self.partitions[it.0].is_full)?;
        let outcome = self.tenants[tenant].send(&self.partitions[index].store, &seat, commit);
        assert!(matches!(outcome, Ok(_) | Err(CommitError::Refused(..))), "{outcome:?}");
        outcome.ok().map(|receipt| receipt.seq)
    }

    /// It says whether `commit` was saved. That must then be as if each lane had it.
    fn expire(&mut self, rules: &Rules, index: usize, commit: Commit) -> bool {
        let (store, survey) =
            (self.partitions[index].store.clone(), self.partitions[index].survey());
        let Op::Expire { pattern, before_seq, .. } = commit.ops[0].clone() else {
            panic!("{commit:?}")
        };
        let is_pools = commit.conditions.iter().any(|it| it.key == "r/pool");
        let outcome = store.commit(commit);
        assert!(
            !matches!(outcome, Err(CommitError::Unknown(..) | CommitError::Invalid(_))),
            "{outcome:?}"
        );
        let Ok(receipt) = outcome else { return false };
        let (whose, now) = (&pattern[..keys::group_len(&pattern)], self.world.now());
        let mut news = Vec::new();
        for (at, tenant) in self.tenants.iter_mut().enumerate() {
            let deed = survey.deeds().find(|it| it.value.positions.contains(tenant.position));
            let Some(copy) = deed.map(|it| it.value.copy) else { continue };
            let is_its = [whose, b"/0"].concat() == copy.group_prefix(&tenant.group.name);
            let (what, after) = if *whose == copy.key(b"*") || (is_its && is_pools) {
                let pool = Host::pool_rules(&store).unwrap().unwrap().value;
                ("expired by the pool's rule", pool.rules.into_values().next())
            } else if is_its {
                ("expired by its own rule", rules.own[&at])
            } else {
                continue;
            };
            let after = after.expect("an expiry followed its rule's removal");
            for (_, version) in tenant.truth().values().filter(|it| it.1 < before_seq) {
                assert!(now - tenant.written[version] >= after, "a key expired early");
            }
            let op = Op::Expire { shard: ALL_LANES, pattern: PATTERN.into(), before_seq };
            tenant.apply(
                &Commit { ops: in_each_lane(vec![op]), ..Commit::new() },
                receipt.seq,
                now,
            );
            news.push(what);
        }
        news.into_iter().for_each(|what| self.count(what));
        true
    }
}

#[test]
fn no_key_expires_early_or_after_its_rule_and_feeds_see_what_went() {
    let storm = |seed| {
        let mut storm = crate::with_feeds(seed, false);
        storm.rules = Some(Rules::default());
        storm
    };
    crate::blow_on(
        storm,
        16,
        &["taken", "erased", "expired by its own rule", "expired by the pool's rule"],
    );
}
