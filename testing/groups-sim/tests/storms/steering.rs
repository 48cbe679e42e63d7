//! Two controllers that split, balance and retire through a storm.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::LocalBoxFuture;
use shardroot_groups::control::{Controller, Machines, Node, Probed, Roster};
use shardroot_groups::fleet::{Call, Reply};
use shardroot_groups::records::{Retirement, Survey};
use shardroot_groups::{Fleet, Pool, Result};
use shardroot_store::Seq;
use shardroot_store::observer::Origin;

use crate::network::Network;
use crate::storm::Storm;

/// The network, for a controller to which a few hundred bytes are a GB.
struct Small(Network, Releases);

#[derive(PartialEq)]
enum Releases {
    Alike,
    Mixed,
}

impl Storm {
    /// Runs one until `end`. Now and then an operator retires a partition, or keeps it after all.
    pub fn controller(network: Network, end: Duration) -> LocalBoxFuture<'static, ()> {
        Box::pin(async move {
            let (pool, mut controller) =
                (Pool(Small(network, Releases::Alike)), Controller::default());
            let hurry = |Roster { settings, .. }: &mut Roster| {
                (settings.window, settings.pace.linger) = (Duration::from_secs(2), Duration::ZERO);
            };
            while pool.0.now() < end {
                pool.amend(hurry).await.ok();
                controller.round(&pool).await.ok();
                let partition = (pool.0.random() % 3) as u32;
                match pool.0.random() % 40 {
                    0 => drop(pool.retire(partition).await),
                    1 => drop(pool.reinstate(partition).await),
                    _ => pool.0.sleep(Duration::from_millis(pool.0.random() % 500)).await,
                }
            }
        })
    }

    /// A store that may leave the map at any moment has nothing.
    pub fn check_steering(&mut self, surveys: &[Survey]) {
        for survey in surveys {
            if survey.retirement.as_ref().is_some_and(|it| it.value == Retirement::Ended) {
                assert!(survey.parts.is_empty(), "a retired store has a copy: {survey:#?}");
                self.count("retired");
            }
            if let Some((part, booked)) = survey.incoming().filter(|it| it.1.source == it.1.target)
            {
                self.count(if part.value.copy.shards > booked.from.shards {
                    "grew"
                } else {
                    "split"
                });
            }
        }
    }
}

impl Fleet for Small {
    const SHARD_BYTES: u64 = 500;

    async fn call(&self, partition: u32, call: Call) -> Result<(Origin, Reply)> {
        self.0.call(partition, call).await
    }

    fn partitions(&self) -> Vec<u32> {
        self.0.partitions()
    }

    fn now(&self) -> Duration {
        self.0.now()
    }

    async fn sleep(&self, span: Duration) {
        self.0.sleep(span).await;
    }

    fn random(&self) -> u64 {
        self.0.random()
    }
}

impl Machines for Small {
    fn placements(&self) -> BTreeMap<u32, Vec<Node>> {
        let node = |it: u32| Node { id: 1, addr: it.to_string(), zone: String::new() };
        self.partitions().into_iter().map(|it| (it, vec![node(it)])).collect()
    }

    fn is_mixed(&self) -> bool {
        self.1 == Releases::Mixed
    }

    async fn probe(&self, addr: &str) -> Option<Probed> {
        Some(Probed {
            seat: Some((addr.parse().ok()?, 1)),
            leads: Some((1, vec![])),
            ..Probed::default()
        })
    }

    async fn replace(&self, _: &str, _: u64, _: Node) -> Result<()> {
        panic!("no node is missing")
    }

    async fn remove(&self, _: u32, _: Seq) -> Result<()> {
        panic!("a partition was removed before its history had expired")
    }
}

#[test]
fn a_retirement_goes_on_however_often_it_gave_way() {
    let mut storm = crate::races::founded();
    let surveys = storm.surveys();
    storm.finish(async move |pool| {
        let (pool, mut controller) = (Pool(Small(pool.0, Releases::Alike)), Controller::default());
        pool.amend(|it| it.settings.balances = false).await.unwrap();
        for deed in surveys[0].deeds().skip(1) {
            pool.start(&deed.value.positions, 1, Default::default()).await.unwrap();
            pool.carry_on(1).await.unwrap();
        }
        pool.retire(0).await.unwrap();
        for turn in 0..20 {
            let mut rounds = 0..10;
            let to = loop {
                assert!(rounds.next().is_some(), "it has given way {turn} times, and rests");
                match controller.round(&pool).await.unwrap().moves.pop() {
                    Some(booked) => break booked.target.partition,
                    None => pool.0.sleep(Duration::from_secs(1)).await,
                }
            };
            let other = &surveys[3 - to as usize].parts[0].value.positions;
            pool.start(other, to, Default::default()).await.unwrap();
            pool.cancel(other, to, "asked").await.unwrap();
        }
    });
}

#[test]
fn no_move_is_begun_while_releases_are_mixed() {
    crate::races::founded().finish(async move |pool| {
        let (mut pool, mut controller) =
            (Pool(Small(pool.0, Releases::Mixed)), Controller::default());
        pool.retire(0).await.unwrap();
        for _ in 0..10 {
            assert!(controller.round(&pool).await.unwrap().moves.is_empty());
            pool.0.sleep(Duration::from_secs(1)).await;
        }
        pool.0.1 = Releases::Alike;
        assert!(!controller.round(&pool).await.unwrap().moves.is_empty());
    });
}
