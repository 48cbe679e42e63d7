//! Keeps two commands from giving out one partition's number at once.
//!
//! The nodes of one other partition judge, and only one command can win most of them. For a new
//! number, each keeps the first plan that it hears of. For a recreation, each grants one claim.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use shardroot_wire::pb::{ClaimRequest, ClusterMap, Host, Placement};
use tonic::{Code, Status};

use super::fleet::{ASKING, Fleet, before};
use super::topology::Machine;
use crate::map;

/// How many partitions are tried as the judges of a recreation.
const CANDIDATES: usize = 3;
/// How often a claim is renewed.
const RENEWAL: Duration = Duration::from_secs(5);

/// The nodes that judge. A lost partition can be recreated without any, since all may be down.
pub struct Judges(Vec<Host>);

impl Judges {
    /// The judges of new numbers.
    pub fn of_numbers(map: &ClusterMap) -> Self {
        Self(map::live(map).take(1).flat_map(|first| first.hosts.clone()).collect())
    }

    /// Runs `work`, which recreates `partition` on `machines`, unless another command is at that.
    pub async fn while_recreating<T>(
        fleet: &Fleet,
        map: &ClusterMap,
        (partition, machines): (u32, &[Machine]),
        work: impl AsyncFnOnce(&Self) -> Result<T>,
    ) -> Result<T> {
        // A command that was interrupted can be run again at once.
        let mut hasher = DefaultHasher::new();
        machines.iter().for_each(|machine| machine.addr.hash(&mut hasher));
        let claim = ClaimRequest { partition, token: hasher.finish(), release: false };
        let others =
            || map.placements.iter().filter(|it| it.partition != partition && it.retired.is_none());
        // If none can judge, a few of their nodes may still have news of the map.
        let first = others().next().map(|it| it.hosts.clone());
        let (mut judges, mut is_granted) = (Self(first.unwrap_or_default()), true);
        for other in others().take(CANDIDATES) {
            let candidates = Self(other.hosts.clone());
            let answers = candidates.ask(fleet, claim).await;
            let granted = answers.iter().flatten().count();
            let is_denied = answers
                .iter()
                .any(|it| it.as_ref().is_err_and(|it| it.code() == Code::AlreadyExists));
            if candidates.is_majority(granted) || is_denied {
                (is_granted, judges) = (candidates.is_majority(granted), candidates);
                break;
            }
            candidates.ask(fleet, ClaimRequest { release: true, ..claim }).await;
        }
        let done = async {
            ensure!(
                is_granted,
                "another command is recreating {}, or was within the last half \
                 minute: see `cluster status`, and try again",
                map::name(partition)
            );
            before(judges.renew(fleet, claim), work(&judges)).await.expect("renewals never end")
        };
        let done = done.await;
        judges.ask(fleet, ClaimRequest { release: true, ..claim }).await;
        done
    }

    async fn renew(&self, fleet: &Fleet, claim: ClaimRequest) {
        loop {
            fleet.sleep(RENEWAL).await;
            self.ask(fleet, claim).await;
        }
    }

    async fn ask(&self, fleet: &Fleet, claim: ClaimRequest) -> Vec<Result<(), Status>> {
        let ask = async |judge: &Host| {
            let call =
                fleet.call(&judge.addr, ASKING, |mut node| async move { node.claim(claim).await });
            call.await.map(drop)
        };
        join_all(self.0.iter().map(ask)).await
    }

    /// Adds what they know to `map`.
    pub async fn hear(&self, fleet: &Fleet, map: &mut ClusterMap) {
        fleet.learn_from(self.0.iter().map(|host| host.addr.as_str()), map).await;
    }

    /// Makes sure that nobody else is giving out the new number of `plan`, which is in `map`.
    pub async fn reserve(&self, fleet: &Fleet, map: &ClusterMap, plan: &Placement) -> Result<()> {
        join_all(self.0.iter().map(|judge| fleet.share(&judge.addr, map))).await;
        let copies = self.copies(fleet, map).await;
        let held = copies.iter().filter_map(|copy| map::placement(copy, plan.partition));
        // Each plan draws ids of its own.
        let agree = held.filter(|held| held.hosts == plan.hosts);
        ensure!(
            self.is_majority(agree.count()),
            "cannot reserve the number {}: most of partition {}'s nodes must be up, and nobody else \
             adding a partition. See `cluster status`, and try again",
            plan.partition,
            map::live(map).next().map_or(0, |first| first.partition)
        );
        Ok(())
    }

    fn is_majority(&self, count: usize) -> bool {
        count * 2 > self.0.len()
    }

    async fn copies(&self, fleet: &Fleet, map: &ClusterMap) -> Vec<ClusterMap> {
        let copies = join_all(self.0.iter().map(|host| fleet.map_of(&host.addr))).await;
        copies.into_iter().flatten().filter(|copy| copy.cluster == map.cluster).collect()
    }
}
