//! Steps between whose calls others act.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shardroot_groups::fleet::{Ask, Call, Reply};
use shardroot_groups::records::{Pace, Stage};
use shardroot_groups::{Fault, Fleet, Host, Order, Pool, Position, Result};
use shardroot_store::Commit;
use shardroot_store::observer::Origin;

use crate::network::Network;
use crate::races::founded;
use crate::tenant::Tenant;

/// The network, and what happens before each call.
pub struct Interrupted<F>(pub Network, pub F);

impl<F: AsyncFn(u32, &Ask)> Fleet for Interrupted<F> {
    async fn call(&self, partition: u32, call: Call) -> Result<(Origin, Reply)> {
        self.1(partition, &call.ask).await;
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

/// In each round callers write more than two of the mover's commits hold, and it takes `longer` than the last.
fn move_a_busy_group(longer: Duration, is_automatic: bool) -> bool {
    let (mut storm, tenant) = (founded(), Tenant::new("a".into()));
    let (store, site, seat) = storm.home_of(b"a");
    let (to, rounds) = (u32::from(site.partition == 0), Cell::new(0));
    storm.finish(async move |pool| {
        let (positions, from) = (Position::of(b"a").into(), site.partition);
        let order = Order { positions, from, tenure: seat.tenure, to };
        match is_automatic {
            true => pool.obey(&order, Default::default()).await.unwrap(),
            false => pool.start(&order.positions, to, Default::default()).await.unwrap(),
        };
        let write = async |_, ask: &Ask| {
            if let Ask::Clients { .. } = ask {
                assert!(rounds.replace(rounds.get() + 1) < 30, "the move never ends");
                let puts = (0..5000).fold(Commit::new(), |all, n| all.put(0, n.to_string(), ""));
                tenant.send(&store, &seat, puts).ok();
                pool.0.sleep(longer * rounds.get()).await;
            }
        };
        Pool(Interrupted(pool.0.clone(), write)).carry_on(to).await.unwrap();
    });
    storm.home_of(b"a").1.partition == to
}

#[test]
fn a_move_ends_though_its_target_never_gains_on_the_callers() {
    assert_eq!(
        [false, true].map(|it| move_a_busy_group(Duration::from_millis(100), it)),
        [true; 2]
    );
}

#[test]
fn nothing_is_sealed_before_a_burst_has_been_copied() {
    let (mut storm, tenant) = (founded(), Tenant::new("b".into()));
    let (store, site, seat) = storm.home_of(b"b");
    let (to, rounds) = (u32::from(site.partition == 0), Cell::new(0));
    storm.finish(async move |pool| {
        let booked = pool.start(&Position::of(b"b").into(), to, Pace::default()).await.unwrap();
        let burst = async |_, ask: &Ask| match ask {
            Ask::Commit { .. } => pool.0.sleep(Duration::from_secs(1)).await,
            Ask::Clients { .. } => {
                for _ in 0..*[8, 40].get(rounds.replace(rounds.get() + 1)).unwrap_or(&0) {
                    tenant
                        .send(&store, &seat, Commit::new().put(0, "k", vec![1; 200_000]))
                        .unwrap();
                }
            }
            _ => {}
        };
        Pool(Interrupted(pool.0.clone(), burst)).carry_on(to).await.unwrap();
        let stage = pool.stage(to, booked.unwrap().id).await.unwrap().unwrap().value;
        let Stage::Taken(taken) = stage else { panic!("{stage:?}") };
        assert!(taken.report.unwrap().1.unwrap() < Duration::from_secs(8), "{taken:?}");
    });
}

/// Bug 1331. A command sends its request to another node, while the first still works on it.
#[test]
fn a_repeated_request_for_a_move_is_never_refused_for_that_move() {
    for place in 0.. {
        let (mut storm, was_repeated) = (founded(), Rc::new(Cell::new(false)));
        let (positions, calls) =
            (storm.surveys()[0].parts[0].value.positions.clone(), Cell::new(0));
        let is_repeated = was_repeated.clone();
        storm.finish(async move |pool| {
            let repeat = async |_, _: &Ask| {
                if calls.replace(calls.get() + 1) == place {
                    pool.start(&positions, 1, Pace::default()).await.unwrap();
                    is_repeated.set(true);
                }
            };
            let first = Pool(Interrupted(pool.0.clone(), repeat));
            // The command asks again after a change, and after a move that is outdated.
            let id = match first.start(&positions, 1, Pace::default()).await {
                Err(Fault::Changed(_)) => return,
                booked => booked.unwrap().unwrap().id,
            };
            match pool.stage(1, id).await.unwrap().unwrap().value {
                Stage::Cancelled(why) => assert_eq!(why, Stage::OUTDATED),
                stage => assert!(matches!(stage, Stage::Copying(_))),
            }
        });
        assert!(storm.surveys()[1].incoming().is_some());
        if !was_repeated.get() {
            break;
        }
    }
}

#[test]
fn a_move_that_an_operator_has_overridden_is_not_to_be_booked_anew() {
    override_a_move(&[1]);
}

#[test]
fn nor_is_one_whose_range_has_left_and_come_back() {
    override_a_move(&[1, 0]);
}

/// While the target of a move from partition 0 is silent, the range goes to each of `homes`.
fn override_a_move(homes: &'static [u32]) {
    let mut storm = founded();
    let positions = storm.surveys()[0].parts[0].value.positions.clone();
    let first = positions.clone();
    storm.finish(async move |pool| drop(pool.start(&first, 2, Pace::default()).await.unwrap()));
    let id = storm.surveys()[2].incoming().unwrap().1.id;
    storm.partitions[2].fault = Some(Fault::Unavailable("it is paused".into()));
    storm.finish(async move |pool| {
        for &home in homes {
            pool.start(&positions, home, Pace::default()).await.unwrap();
            pool.carry_on(home).await.unwrap();
        }
    });
    storm.partitions[2].fault = None;
    storm.finish(async move |pool| {
        pool.carry_on(2).await.unwrap();
        let stage = pool.stage(2, id).await.unwrap().unwrap().value;
        assert!(matches!(stage, Stage::Cancelled(why) if why != Stage::OUTDATED));
    });
}

#[test]
fn of_the_last_two_partitions_only_one_is_retired() {
    let mut storm = founded();
    storm.finish(async |pool| {
        pool.retire(2).await.unwrap();
        let rival = async |to, ask: &Ask| {
            if let (0, Ask::Commit { .. }) = (to, ask) {
                pool.retire(1).await.ok();
            }
        };
        Pool(Interrupted(pool.0.clone(), rival)).retire(0).await.unwrap_err();
        pool.retire(1).await.unwrap();
        assert!(matches!(pool.retire(0).await, Err(Fault::Refused(_))));
    });
    let leave = Vec::from_iter(storm.surveys().iter().map(|it| it.retirement.is_some()));
    assert_eq!(leave, [false, true, true]);
}

#[test]
fn a_move_overtakes_appends_that_come_faster_than_its_rate() {
    let (mut storm, tenant) = (founded(), Tenant::new("a".into()));
    let (store, site, seat) = storm.home_of(b"a");
    let (to, calls) = (u32::from(site.partition == 0), Cell::new(0));
    storm.finish(async move |pool| {
        let pace = Pace { rate: 100_000.try_into().unwrap(), ..Pace::default() };
        pool.start(&Position::of(b"a").into(), to, pace).await.unwrap();
        let append = async |_, _: &Ask| {
            assert!(calls.replace(calls.get() + 1) < 2000, "the move never ends");
            tenant.send(&store, &seat, Commit::new().append(0, "m/", vec![1; 2000])).ok();
        };
        Pool(Interrupted(pool.0.clone(), append)).carry_on(to).await.unwrap();
    });
    assert_eq!(storm.home_of(b"a").1.partition, to);
}

#[test]
fn a_slow_target_takes_little_off_an_age() {
    let (mut storm, tenant) = (founded(), Tenant::new("a".into()));
    let (store, site, seat) = storm.home_of(b"a");
    let version = tenant.send(&store, &seat, Commit::new().put(0, "k", "v")).unwrap().seq;
    let to = u32::from(site.partition == 0);
    storm.finish(async move |pool| {
        pool.0.sleep(Duration::from_secs(20)).await;
        pool.start(&Position::of(b"a").into(), to, Pace::default()).await.unwrap();
        let sync = async |_, ask: &Ask| {
            if let Ask::Commit { .. } = ask {
                pool.0.sleep(Duration::from_millis(500)).await;
            }
        };
        Pool(Interrupted(pool.0.clone(), sync)).carry_on(to).await.unwrap();
        pool.0.sleep(Duration::from_secs(5)).await;
    });
    let (home, _, moved) = storm.home_of(b"a");
    let [stayed, moved] = [(store, seat), (home, moved)]
        .map(|(store, seat)| Host::ages(&store, seat.copy).unwrap().of(version));
    assert!(moved <= stayed && stayed - moved < Duration::from_secs(3), "{stayed:?} {moved:?}");
}

#[test]
fn a_pass_gains_on_appends_as_fast_as_they_come() {
    let (mut storm, tenant) = (founded(), Tenant::new("a".into()));
    let (store, site, seat) = storm.home_of(b"a");
    let (to, commits) = (u32::from(site.partition == 0), Cell::new(0));
    let append = move |count| {
        for _ in 0..count {
            tenant.send(&store, &seat, Commit::new().append(0, "m/", vec![1; 1900])).ok();
        }
    };
    // It has 20 pages, and grows by ten for each that is copied.
    append(40);
    storm.finish(async move |pool| {
        let pace = Pace { rate: 100_000.try_into().unwrap(), ..Pace::default() };
        pool.start(&Position::of(b"a").into(), to, pace).await.unwrap();
        let callers = async |_, ask: &Ask| {
            if let Ask::Commit { .. } = ask {
                assert!(commits.replace(commits.get() + 1) < 150, "the move crawls");
                append(20);
            }
        };
        Pool(Interrupted(pool.0.clone(), callers)).carry_on(to).await.unwrap();
    });
    assert_eq!(storm.home_of(b"a").1.partition, to);
}

#[test]
fn a_commit_after_the_take_gets_no_age_from_the_source() {
    let (mut storm, tenant) = (founded(), Tenant::new("a".into()));
    let (store, site, _) = storm.home_of(b"a");
    let to = u32::from(site.partition == 0);
    storm.finish(async move |pool| {
        pool.start(&Position::of(b"a").into(), to, Pace::default()).await.unwrap();
        let others = async |_, ask: &Ask| {
            if let Ask::Ages = ask {
                store.commit(Commit::new().put_at(0, "leap", "", 100_000)).unwrap();
                pool.0.sleep(Duration::from_secs(5)).await;
            }
        };
        Pool(Interrupted(pool.0.clone(), others)).carry_on(to).await.unwrap();
        pool.0.sleep(Duration::from_secs(20)).await;
    });
    let (home, _, seat) = storm.home_of(b"a");
    let version = tenant.send(&home, &seat, Commit::new().put(0, "k", "v")).unwrap().seq;
    assert_eq!(Host::ages(&home, seat.copy).unwrap().of(version), Duration::ZERO);
}

/// The network, and how often work was done aside.
struct Busy<F>(Interrupted<F>, Cell<u32>);

impl<F: AsyncFn(u32, &Ask)> Fleet for Busy<F> {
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

    async fn aside<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.1.update(|it| it + 1);
        work()
    }

    fn random(&self) -> u64 {
        self.0.random()
    }
}

/// Bug 1907. On a node, the mover's thread also sends the leader's heartbeats.
#[test]
fn a_mover_replays_a_large_change_aside() {
    for (keys, expected) in [(10, 0), (5000, 1)] {
        let (mut storm, tenant) = (founded(), Tenant::new("a".into()));
        let (store, site, seat) = storm.home_of(b"a");
        let (to, has_written) = (u32::from(site.partition == 0), Cell::new(false));
        storm.finish(async move |pool| {
            pool.start(&Position::of(b"a").into(), to, Pace::default()).await.unwrap();
            let write = async |_, ask: &Ask| {
                if matches!(ask, Ask::Clients { .. }) && !has_written.replace(true) {
                    let puts =
                        (0..keys).fold(Commit::new(), |all, n| all.put(0, n.to_string(), ""));
                    tenant.send(&store, &seat, puts).unwrap();
                }
            };
            let busy = Pool(Busy(Interrupted(pool.0.clone(), write), Cell::new(0)));
            busy.carry_on(to).await.unwrap();
            assert_eq!(busy.0.1.get(), expected);
        });
        assert_eq!(storm.home_of(b"a").1.partition, to);
    }
}
