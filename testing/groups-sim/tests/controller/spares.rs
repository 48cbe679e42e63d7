//! Machines die, blink and lose their zone, under two controllers that both think that they lead.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use rayon::prelude::*;
use shardroot_groups::control::{Controller, Node, Spare};
use shardroot_groups::{Fleet, Pool};

use crate::cluster::{Cluster, Machine, PATIENCE, Truth};

const STEP: Duration = Duration::from_secs(10);
const LENGTH: Duration = Duration::from_hours(3);
/// No controller can reach it, and it never fails.
const HIDDEN: &str = "m0";
/// A machine that returns stays for long enough to be seen, and so does a crowd of missing ones.
const NOTICED: Duration = Duration::from_mins(4);

struct Storm {
    cluster: Cluster,
    controllers: [LocalBoxFuture<'static, ()>; 2],
    /// When each machine that has been down returns, or returned.
    returns: BTreeMap<String, Duration>,
    /// Since when too many have been down.
    crowd: Option<Duration>,
}

impl Storm {
    fn new(seed: u64) -> Self {
        let mut truth = Truth { rng: Rng::with_seed(seed), unlucky: 30, ..Truth::default() };
        for partition in 0..[2, 30, 100][seed as usize % 3] {
            let nodes = [0, 1, 2].map(|zone| add_machine(&mut truth, zone, Some(partition)));
            truth.map.insert(partition, nodes.to_vec());
            truth.partitions.push(nodes.map(|node| (node, Duration::ZERO)).into());
        }
        let cluster =
            Cluster { truth: Rc::new(RefCell::new(truth)), blind_to: Some(HIDDEN.into()) };
        let controllers = [(); 2].map(|()| controller(cluster.clone()));
        Self { cluster, controllers, returns: BTreeMap::new(), crowd: None }
    }

    fn run(mut self) -> BTreeSet<&'static str> {
        while self.cluster.now() < LENGTH {
            self.blow();
            self.pass();
        }
        let truth = self.cluster.truth.clone();
        truth.borrow_mut().unlucky = u32::MAX;
        let is_whole =
            |truth: &Truth| truth.partitions.iter().flatten().all(|it| truth.is_sound(it));
        while !is_whole(&truth.borrow()) || self.cluster.now() < LENGTH + 3 * PATIENCE {
            assert!(self.cluster.now() < 2 * LENGTH, "a dead node was never replaced");
            self.pass();
        }
        let versions = [(); 2].map(|()| {
            (0..6).for_each(|_| self.pass());
            truth.borrow().version
        });
        assert_eq!(versions[0], versions[1], "an idle controller writes");
        assert!(truth.borrow().roster.spares.values().all(|spare| spare.duty.is_none()));
        truth.take().tally
    }

    fn blow(&mut self) {
        let truth = &mut *self.cluster.truth.borrow_mut();
        let members = Vec::from_iter(truth.partitions.iter().flatten());
        let is_dead = |it: &(Node, Duration)| self.returns.get(&it.0.addr) == Some(&Duration::MAX);
        // Half of the blows fall on the newest member.
        let newest = members.iter().max_by_key(|it| it.1).filter(|_| truth.rng.bool());
        let victim = *newest.unwrap_or(truth.rng.choice(&members).unwrap());
        let crew = truth.partitions.iter().find(|crew| crew.contains(victim)).unwrap();
        // Beyond this an operator is needed.
        let may_die = !crew.iter().any(|it| it != victim && (is_dead(it) || !truth.is_sound(it)))
            && members.iter().filter(|it| is_dead(it)).count() < (members.len() / 20).max(2);
        let (victim, outage) = (victim.0.clone(), (2 * PATIENCE).mul_f64(truth.rng.f64()));
        let mut fallen = Vec::new();
        match truth.rng.u32(..1000) {
            0..10 if may_die => {
                fallen.push((victim.addr, Duration::MAX));
            }
            10..18 => fallen.push((victim.addr, truth.now + outage)),
            18 => {
                for (addr, _) in truth.machines.iter().filter(|it| it.1.zone == victim.zone) {
                    fallen.push((
                        addr.clone(),
                        truth.now + outage + NOTICED.mul_f64(truth.rng.f64()),
                    ));
                }
            }
            19..22 => self.controllers[truth.rng.usize(..2)] = controller(self.cluster.clone()),
            _ => {}
        }
        for (addr, until) in fallen.into_iter().filter(|it| it.0 != HIDDEN) {
            if self.returns.get(&addr).is_none_or(|at| at.saturating_add(NOTICED) < truth.now) {
                truth.machines.get_mut(&addr).unwrap().down = Some(truth.now);
                self.returns.insert(addr, until);
            }
        }
    }

    fn pass(&mut self) {
        self.controllers.iter_mut().for_each(|it| assert!(it.now_or_never().is_none()));
        let truth = &mut *self.cluster.truth.borrow_mut();
        truth.now += STEP;
        for (addr, returns) in &self.returns {
            let machine = truth.machines.get_mut(addr).unwrap();
            if machine.down.is_some_and(|since| truth.now >= since + PATIENCE) {
                machine.overdue = Some(truth.now);
            }
            machine.down.take_if(|_| *returns <= truth.now);
        }
        let mut down = 0;
        for (partition, crew) in (0..).zip(&truth.partitions) {
            for (node, _) in crew {
                match truth.machines.get_mut(&node.addr).unwrap() {
                    Machine { down: None, seat, .. } => *seat = seat.or(Some((partition, node.id))),
                    _ => down += 1,
                }
            }
            if truth.rng.u8(..20) == 0 {
                truth.map.insert(partition, crew.iter().map(|it| it.0.clone()).collect());
            }
        }
        let is_crowd = down > 2 && 20 * down > 3 * truth.partitions.len();
        self.crowd = is_crowd.then(|| self.crowd.unwrap_or(truth.now));
        if self.crowd.is_some_and(|since| truth.now > since + NOTICED) {
            truth.braked = Some(truth.now);
            truth.tally.insert("braked");
        }
        // The operator keeps one at hand in each zone.
        for zone in 0..3 {
            let is_free = |spare: &Spare| spare.zone == format!("z{zone}") && spare.duty.is_none();
            if !truth.roster.spares.values().any(is_free) && truth.rng.u8(..10) == 0 {
                let Node { addr, zone, .. } = add_machine(truth, zone, None);
                truth.roster.spares.insert(addr, Spare { zone, duty: None });
                truth.version += 1;
            }
        }
    }
}

fn add_machine(truth: &mut Truth, zone: u32, partition: Option<u32>) -> Node {
    let (id, zone) = (truth.machines.len() as u64, format!("z{zone}"));
    let machine =
        Machine { zone: zone.clone(), seat: partition.zip(Some(id)), ..Machine::default() };
    truth.machines.insert(format!("m{id}"), machine);
    Node { id, addr: format!("m{id}"), zone }
}

fn controller(cluster: Cluster) -> LocalBoxFuture<'static, ()> {
    Box::pin(async move {
        let (pool, mut controller) = (Pool(cluster), Controller::default());
        loop {
            pool.0.sleep(controller.round(&pool).await.map_or(STEP, |view| view.pause)).await;
        }
    })
}

#[test]
fn spares_replace_dead_nodes_and_no_others() {
    let seeds = std::env::var("SEEDS").map_or(0..=47, |text| {
        let (first, last) = text.split_once('-').unwrap_or((&text, &text));
        first.parse().unwrap()..=last.parse().unwrap()
    });
    let run = |seed: u64| {
        let ended = std::panic::catch_unwind(|| Storm::new(seed).run());
        ended.unwrap_or_else(|_| panic!("that was seed {seed}"))
    };
    let tally: BTreeSet<_> = seeds.into_par_iter().flat_map(run).collect();
    assert_eq!(tally, ["braked", "replaced", "rivalled", "spare replaced", "two at once"].into());
}

#[test]
fn a_spare_replaces_a_node_that_has_been_behind_on_a_bad_disk_for_ten_minutes() {
    let mut storm = Storm::new(0);
    let truth = storm.cluster.truth.clone();
    truth.borrow_mut().unlucky = u32::MAX;
    truth.borrow_mut().machines.get_mut("m4").unwrap().has_a_bad_disk = true;
    while truth.borrow().partitions[1].iter().any(|it| it.0.addr == "m4") {
        let now = storm.cluster.now();
        assert!(now < PATIENCE + NOTICED, "it is still a member");
        truth.borrow_mut().machines.get_mut("m4").unwrap().overdue =
            (now >= PATIENCE).then_some(now);
        storm.pass();
    }
}
