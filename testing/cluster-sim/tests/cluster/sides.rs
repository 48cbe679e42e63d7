//! A recovery ends only the histories that it names. Two that never met both stop when they do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use rayon::prelude::*;
use shardroot_cluster_sim::{Arbiter, Cluster, ms};
use shardroot_replication::{Input, Request, Role, Sides, era};
use shardroot_sim::{Rng, Survival};
use shardroot_store::Commit;

use crate::{FORCE, id};

const KEEP: Request =
    Request::ForceRecover { others_are_off: true, one_copy: true, keeps_its_side: true };

/// The era of the log of `node`, if that is open.
fn side_of(cluster: &Cluster, node: usize) -> Option<u64> {
    cluster.nodes[node].status().map(|status| era(status.last_term))
}

fn leads(cluster: &Cluster, node: usize) -> bool {
    !cluster.nodes[node].paused
        && cluster.nodes[node].status().is_some_and(|it| it.role == Role::Leader)
}

/// Whether the store of `node` confirms a commit of `key` soon.
fn put(cluster: &mut Cluster, node: usize, key: &str) -> bool {
    let is_saved = Arc::new(Mutex::new(false));
    let (slot, store) = (is_saved.clone(), cluster.nodes[node].store().unwrap());
    store.submit(Commit::new().put(0, key.to_owned(), "v"), move |it| *slot.lock() = it.is_ok());
    cluster.run_until(ms(100), |_| *is_saved.lock())
}

fn has(cluster: &Cluster, node: usize, key: &str) -> bool {
    cluster.nodes[node].store().unwrap().get(0, key).unwrap().is_some()
}

fn replace(cluster: &mut Cluster, leader: usize, old: usize) -> usize {
    let new = cluster.add_node();
    cluster.start(new);
    let request = Request::Replace { old: id(old), new: cluster.nodes[new].config.me.clone() };
    cluster.deliver(leader, Input::Request(request, Box::new(drop)));
    new
}

/// Nodes 0 and 1 are forced on in turn, each saves its number, and neither has heard of the other.
/// Node 0 has been `taken_away`. Half the seeds give it the higher era.
fn part(seed: u64, arbiter: Arbiter, taken_away: fn(&mut Cluster, usize)) -> Cluster {
    let mut cluster = Cluster::with(seed, arbiter);
    cluster.create();
    cluster.run_for(ms(500));
    (0..3).for_each(|node| cluster.kill(node));
    cluster.catalogue.iter_mut().for_each(|catalogue| catalogue.is_down = true);
    for node in [0, 1] {
        cluster.start(node);
        assert_eq!(cluster.request(node, FORCE), Ok(()));
        assert!(put(&mut cluster, node, &node.to_string()));
        if node == 0 {
            taken_away(&mut cluster, node);
            cluster.run_for(ms(100));
        }
    }
    cluster
}

fn assert_disputed(cluster: &mut Cluster, nodes: &[usize]) {
    for &node in nodes {
        let refusal = cluster.ask(node, Input::Read).unwrap_err().to_string();
        assert!(refusal.contains("force-recover --keep"), "{refusal}");
    }
}

#[test]
fn a_survivor_that_wakes_answers_nothing_and_either_side_can_be_kept() {
    let mut orders = BTreeSet::new();
    for (seed, arbiter) in (0..12).zip(Arbiter::BOTH.into_iter().cycle()) {
        let mut cluster = part(seed, arbiter, Cluster::pause);
        orders.insert(side_of(&cluster, 0) < side_of(&cluster, 1));
        cluster.resume(0);
        assert_disputed(&mut cluster, &[0, 1]);

        let kept = usize::from(seed % 4 < 2);
        let refusal = cluster.request(kept, FORCE).unwrap_err().to_string();
        assert!(refusal.contains("--keep"), "{refusal}");
        assert_eq!(cluster.request(kept, KEEP), Ok(()));
        cluster.catalogue.iter_mut().for_each(|catalogue| catalogue.is_down = false);
        cluster.run_for(ms(5000));
        assert_eq!(cluster.ask(kept, Input::Read), Ok(()));
        assert!(cluster.nodes[1 - kept].waiting().contains("holds saved commits"));
        assert!([0, 1].into_iter().all(|node| has(&cluster, node, &node.to_string())));
    }
    assert_eq!(orders.len(), 2, "the later recovery must have had either era");
}

/// Each still knows the other's start, so they have no other cause to exchange hellos.
#[test]
fn two_that_were_only_cut_off_stop_as_well() {
    for seed in 0..6 {
        let mut cluster = Cluster::with(seed, Arbiter::Operator);
        cluster.create();
        (0..3).for_each(|node| cluster.network.isolate(node));
        cluster.run_for(ms(2000));
        [0, 1].into_iter().for_each(|node| assert_eq!(cluster.request(node, FORCE), Ok(())));
        cluster.network.heal();
        cluster.run_for(ms(500));
        assert_disputed(&mut cluster, &[0, 1]);
    }
}

#[test]
fn a_catalogue_takes_no_list_from_a_recovery_that_does_not_name_the_one_it_has() {
    for seed in 0..6 {
        let mut cluster = part(seed, Arbiter::Catalogue, |cluster, node| {
            cluster.catalogue.as_mut().unwrap().is_down = false;
            cluster.run_for(ms(3000));
            cluster.catalogue.as_mut().unwrap().is_down = true;
            cluster.kill(node);
        });
        cluster.catalogue.as_mut().unwrap().is_down = false;
        cluster.run_for(ms(3000));
        assert!(cluster.catalogue.as_ref().unwrap().list.as_ref().unwrap().names(id(0)));
        assert_disputed(&mut cluster, &[1]);
        assert_eq!(cluster.request(1, KEEP), Ok(()));
        cluster.run_for(ms(3000));
        assert!(cluster.catalogue.as_ref().unwrap().list.as_ref().unwrap().names(id(1)));
    }
}

/// Node 2 is forced on after the others have replaced it, and before the catalogue has heard so.
#[test]
fn a_side_that_has_replaced_the_survivor_disputes_it_unless_the_catalogue_has_fenced_it() {
    for arbiter in Arbiter::BOTH {
        let mut cluster = Cluster::with(3, arbiter);
        cluster.create();
        cluster.run_for(ms(1000));
        cluster.kill(2);
        cluster.wait_for("a leader", |it| it.leader().is_some_and(|node| node != 2));
        let leader = cluster.leader().unwrap();
        let listed = cluster.catalogue.as_ref().map(|catalogue| catalogue.list.clone());
        let new = cluster.replace(2);
        [0, 1, new].into_iter().for_each(|node| cluster.kill(node));
        cluster.run_for(ms(100));
        cluster.catalogue.iter_mut().zip(listed).for_each(|(it, list)| it.list = list);
        cluster.start(2);
        assert_eq!(cluster.request(2, FORCE), Ok(()));
        cluster.run_for(ms(1000));
        cluster.start(leader);
        cluster.run_for(ms(1000));
        match arbiter {
            Arbiter::Operator | Arbiter::Itself => assert_disputed(&mut cluster, &[2, leader]),
            Arbiter::Catalogue => assert_eq!(cluster.ask(2, Input::Read), Ok(())),
        }
    }
}

/// A node that is filled again passes through every era of the log, and none may look like a rival.
#[test]
fn a_recovery_ends_all_those_that_came_before_it() {
    let mut cluster = Cluster::with(4, Arbiter::Operator);
    cluster.create();
    let mut eras = Vec::new();
    for _ in 0..4 {
        (0..3).for_each(|node| cluster.kill(node));
        cluster.start(0);
        assert_eq!(cluster.request(0, FORCE), Ok(()));
        eras.push(side_of(&cluster, 0).unwrap());
    }
    let sides = cluster.nodes[0].config.process.sides();
    assert_eq!(sides.survivor_of(eras[3]), Some(id(0)));
    cluster.message_bytes = 1;
    cluster.empty_disk(1);
    (1..3).for_each(|node| cluster.start(node));
    let leader = cluster.await_health();
    assert_eq!(side_of(&cluster, leader), eras.pop());
}

/// Random recoveries, replacements and revivals, by an operator whose `--off` is often false.
#[test]
fn once_two_sides_meet_no_read_lacks_a_commit_that_no_recovery_gave_up() {
    let runs = std::env::var("SIDES_RUNS").map_or(60, |runs| runs.parse().unwrap());
    let disputes: u64 = (0..runs).into_par_iter().map(|seed| Trial::new(seed).run()).sum();
    assert!(disputes > runs / 2, "only {disputes} disputes");
}

/// A run, and a judge that knows nothing of lineages: only who could have heard of what.
struct Trial {
    seed: u64,
    cluster: Cluster,
    rng: Rng,
    /// The keys that each era has confirmed.
    confirmed: BTreeMap<u64, Vec<String>>,
    /// The eras of which news can have reached each node, and the catalogue.
    heard: BTreeMap<usize, BTreeSet<u64>>,
    /// Those that had reached the survivor of each recovery, when that began.
    known_to: BTreeMap<u64, BTreeSet<u64>>,
}

impl Trial {
    const MOST_NODES: usize = 7;
    const CATALOGUE: usize = shardroot_cluster_sim::Catalogue::PLACE;

    fn new(seed: u64) -> Self {
        let mut cluster = Cluster::with(seed, Arbiter::BOTH[seed as usize % 2]);
        cluster.options.history = Some(0).filter(|_| seed % 4 < 2);
        cluster.create();
        cluster.run_for(ms(500));
        let (rng, known_to) = (cluster.world.rng(), BTreeMap::from([(0, BTreeSet::from([0]))]));
        Self { seed, cluster, rng, confirmed: BTreeMap::new(), heard: BTreeMap::new(), known_to }
    }

    /// Gives how often the sides were disputed when they met.
    fn run(mut self) -> u64 {
        let mut disputes = 0;
        for _ in 0..3 {
            (0..self.rng.u8(2..7)).for_each(|_| self.disaster());
            disputes += u64::from(self.meet());
            self.choose_a_side();
        }
        disputes
    }

    fn nodes(&self) -> std::ops::Range<usize> {
        0..self.cluster.nodes.len()
    }

    fn is_up(&self, node: usize) -> bool {
        !self.cluster.nodes[node].paused && side_of(&self.cluster, node).is_some()
    }

    /// Most nodes go away, one or two return, and the operator makes do with those.
    fn disaster(&mut self) {
        self.cluster.network.heal();
        let back = [(); 2].map(|()| self.rng.usize(self.nodes()));
        let back = &back[..if self.rng.u8(..4) == 0 { 2 } else { 1 }];
        for node in self.nodes().filter(|node| !back.contains(node)) {
            match self.rng.u8(..6) {
                0 => {}
                1 | 2 => self.cluster.pause(node),
                _ => self.cluster.power_loss(node, Survival::Random),
            }
            self.cluster.network.isolate(node);
        }
        let is_down = self.rng.u8(..3) > 0;
        self.cluster.catalogue.iter_mut().for_each(|catalogue| catalogue.is_down = is_down);
        // What is on its way would be news that the judge has not counted.
        self.cluster.run_for(ms(10));
        back.iter().for_each(|&node| self.revive(node));
        self.pass(1200);
        let request = if self.rng.bool() { FORCE } else { KEEP };
        self.cluster.deliver(back[0], Input::Request(request, Box::new(drop)));
        let span = self.rng.u64(..6000) >> self.rng.u8(..3);
        self.pass(span);
        let old = self.rng.usize(self.nodes());
        if self.rng.bool() && self.nodes().len() < Self::MOST_NODES && leads(&self.cluster, back[0])
        {
            let new = replace(&mut self.cluster, back[0], old);
            self.nodes().filter(|it| !back.contains(it) && *it != new).for_each(|away| {
                self.cluster.network.isolate(away);
            });
            self.pass(2000);
        }
    }

    fn revive(&mut self, node: usize) {
        if self.cluster.nodes[node].paused {
            self.cluster.resume(node);
        }
        self.cluster.start(node);
    }

    /// Lets time pass, in which every leader takes commits and news spreads wherever it can.
    fn pass(&mut self, millis: u64) {
        for _ in 0..millis.div_ceil(200) {
            self.spread_news();
            self.cluster.run_for(ms(200));
            self.spread_news();
            for node in self.nodes().filter(|&it| leads(&self.cluster, it)).collect::<Vec<_>>() {
                let (side, key) = (side_of(&self.cluster, node), self.rng.u64(..).to_string());
                if put(&mut self.cluster, node, &key) {
                    self.confirmed.entry(side.unwrap()).or_default().push(key);
                }
            }
        }
        self.spread_news();
    }

    fn spread_news(&mut self) {
        let places = Vec::from_iter(self.nodes().chain([Self::CATALOGUE]));
        let is_up = |place: usize| match place {
            Self::CATALOGUE => self.cluster.catalogue.as_ref().is_some_and(|it| !it.is_down),
            node => self.is_up(node),
        };
        let pairs = places.iter().flat_map(|&from| places.iter().map(move |&to| (from, to)));
        let is_open = |pair: &(usize, usize)| !self.cluster.network.cuts.contains(pair);
        let pairs = Vec::from_iter(pairs.filter(|it| is_up(it.0) && is_up(it.1) && is_open(it)));
        let sides = self.nodes().filter_map(|node| Some((node, side_of(&self.cluster, node)?)));
        let sides = Vec::from_iter(sides);
        for &(node, side) in &sides {
            self.heard.entry(node).or_default().extend([0, side]);
        }
        for &(from, to) in pairs.iter().cycle().take(3 * pairs.len()) {
            let news = self.heard.get(&from).cloned().unwrap_or_default();
            self.heard.entry(to).or_default().extend(news);
        }
        for (node, side) in sides {
            self.known_to.entry(side).or_insert_with(|| self.heard[&node].clone());
        }
    }

    /// Brings every node back. Says whether that ends in a dispute.
    fn meet(&mut self) -> bool {
        self.cluster.network.heal();
        let (paused, others): (Vec<_>, Vec<_>) =
            self.nodes().partition(|&node| self.cluster.nodes[node].paused);
        others.into_iter().for_each(|node| self.cluster.start(node));
        self.pass(1000);
        // One that wakes may not answer even once.
        for node in paused {
            self.cluster.resume(node);
            if leads(&self.cluster, node) {
                self.check_read(node, false);
            }
            self.pass(1000);
        }
        self.nodes().for_each(|node| self.check_read(node, false));

        // As the map does, for sides that have no member in common.
        let mut sides = Sides::default();
        self.cluster.nodes.iter().for_each(|node| sides.merge(node.config.process.sides()));
        self.cluster.nodes.iter().for_each(|node| node.config.process.note_sides(sides.clone()));
        self.pass(400);
        self.nodes().for_each(|node| self.check_read(node, true));
        sides.are_disputed()
    }

    /// Judges a read of `node` by the sides of its members that run, or by those of `all` nodes.
    fn check_read(&mut self, node: usize, all: bool) {
        let Some(status) = self.cluster.nodes[node].status() else { return };
        let is_member = |it: usize| status.members.iter().any(|seat| seat.member.id == id(it));
        let met = self.nodes().filter(|&it| self.is_up(it) && (all || is_member(it)));
        let met = BTreeSet::from_iter(met.filter_map(|it| side_of(&self.cluster, it)));
        if self.cluster.ask(node, Input::Read).is_err() {
            return;
        }
        self.spread_news();
        let (seed, own) = (self.seed, side_of(&self.cluster, node).unwrap());
        for side in met.into_iter().filter(|it| *it == own || !self.known_to[&own].contains(it)) {
            let mut keys = self.confirmed.get(&side).into_iter().flatten();
            let lacking = keys.find(|key| !has(&self.cluster, node, key));
            assert_eq!(lacking, None, "seed {seed}: node {node} of era {own} has met era {side}");
        }
    }

    /// The one command, on any side, after which no node that runs can stop the partition again.
    fn choose_a_side(&mut self) {
        let is_down = self.rng.bool();
        self.cluster.catalogue.iter_mut().for_each(|catalogue| catalogue.is_down = is_down);
        self.pass(3000);
        if self.cluster.leader().is_some() {
            return;
        }
        let mut nodes = Vec::from_iter(self.nodes());
        self.rng.shuffle(&mut nodes);
        // A command explains the loss by the first node that does not say that it was replaced.
        let mut refusals = Vec::new();
        let kept = nodes.into_iter().find(|&node| {
            let answer = self.cluster.request(node, KEEP).map_err(|it| it.to_string());
            let status = self.cluster.nodes[node].status().filter(|it| !it.members.is_empty());
            let is_unfit = answer.as_ref().is_err_and(|it| it.contains("does not hold"));
            assert!(status.is_none_or(|it| it.is_replaced || !is_unfit), "seed {}", self.seed);
            answer.map_err(|why| refusals.push((node, why))).is_ok()
        });
        let seed = self.seed;
        let kept = kept.unwrap_or_else(|| panic!("seed {seed}: none can be kept: {refusals:#?}"));
        self.spread_news();
        let side = side_of(&self.cluster, kept);
        self.cluster.catalogue.iter_mut().for_each(|catalogue| catalogue.is_down = false);
        self.pass(4000);
        let leader = self.cluster.leader().and_then(|leader| side_of(&self.cluster, leader));
        assert_eq!(leader, side, "seed {seed}: {}", self.cluster.nodes[kept].waiting());
    }
}
