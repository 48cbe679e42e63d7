//! One seeded run: who acts, and what goes wrong.

mod rules;

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use fastrand::Rng;
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use shardroot_groups::fleet::{Ask, Call};
use shardroot_groups::records::{Pace, Site};
use shardroot_groups::{CATALOGUE, Fleet, Patience, Pool, Positions, Seat};
use shardroot_sim::World;
use shardroot_store::{Cause, CommitError, Error};

use crate::checks::Seen;
use crate::consumer::Consumer;
use crate::importer::Importer;
use crate::legal::Legal;
use crate::mail::Mail;
use crate::network::Network;
use crate::partition::Partition;
use crate::tenant::Tenant;
use crate::timers::Timers;

const PARTITIONS: u32 = 3;
const TENANTS: usize = 3;
const LENGTH: Duration = Duration::from_secs(40);
/// A copy that has lost a reconcile stays for five minutes.
const LONGEST_CALM: Duration = Duration::from_secs(500);
/// Two movers, of which one may have been deposed, and one each that thaws and tidies.
const TASKS_EACH: usize = 4;

#[derive(Clone, Copy)]
pub struct Weather {
    pub restores: bool,
    pub loses_catalogue: bool,
}

pub struct Storm {
    pub partitions: Vec<Partition>,
    pub catalogue: Partition,
    pub tenants: Vec<Tenant>,
    /// For each tenant, every seat that it ever had.
    pub routes: Vec<Vec<(Site, Seat)>>,
    pub seen: Seen,
    pub tally: HashMap<&'static str, u64>,
    pub world: World,
    /// How many think that they lead the catalogue.
    pub controllers: usize,
    /// The catalogue's only backup is from the founding, and a partition is lost whenever it is.
    pub forgets_moves: bool,
    pub mail: Option<Mail>,
    pub importer: Option<Importer>,
    pub timers: Option<Timers>,
    pub legal: Option<Legal>,
    pub consumers: Vec<Consumer>,
    rules: Option<rules::Rules>,
    seed: u64,
    weather: Weather,
    rng: Rng,
    pub network: Network,
    keepers: Vec<LocalBoxFuture<'static, ()>>,
    pub commands: Vec<LocalBoxFuture<'static, ()>>,
}

impl Storm {
    pub fn new(seed: u64, weather: Weather) -> Self {
        let (world, mut rng) = (World::new(seed), Rng::with_seed(seed));
        let mut partition = |number| {
            let history = if rng.u8(..6) == 0 { 256 << 10 } else { 1 << 30 };
            Partition::new(&world, number, rng.u32(12..40), history)
        };
        let (partitions, catalogue) =
            ((0..PARTITIONS).map(&mut partition).collect(), partition(CATALOGUE));
        let (slow_one_in, queue) = Default::default();
        let draws = std::rc::Rc::new(rng.fork().into());
        let network = Network {
            world: world.timeline(),
            partitions: PARTITIONS,
            slow_one_in,
            queue,
            rng: draws,
        };
        let tenants =
            Vec::from_iter((0..TENANTS).map(|_| Tenant::new(format!("t{}", rng.u32(..)))));
        let (routes, (seen, tally, keepers, commands)) =
            (vec![Vec::new(); TENANTS], Default::default());
        Self {
            partitions,
            catalogue,
            tenants,
            routes,
            seen,
            tally,
            world,
            controllers: 0,
            forgets_moves: false,
            rules: None,
            consumers: Vec::new(),
            mail: None,
            importer: None,
            timers: None,
            legal: None,
            seed,
            weather,
            rng,
            network,
            keepers,
            commands,
        }
    }

    /// Shares out the positions, and backs that up.
    pub fn found(&mut self) {
        self.finish(async |pool| pool.found().await.unwrap());
        self.seen.is_founded = true;
        (0..PARTITIONS as usize).for_each(|index| self.back_up(index));
    }

    /// Runs until a call is about to arrive that `test` holds of, and keeps that. Its caller waits for ever.
    pub fn catch(&mut self, test: impl Fn(u32, &Call) -> bool) -> Call {
        self.pass_until(LENGTH, test).expect("no such call was made")
    }

    pub fn run(mut self) -> BTreeMap<&'static str, u64> {
        self.found();
        if self.forgets_moves {
            self.catalogue.back_up();
        }
        self.keepers =
            (0..PARTITIONS as usize * TASKS_EACH).map(|index| self.keeper(index)).collect();
        self.network.slow_one_in.set(self.rng.choice([30, 100, 400]).unwrap());
        let end = self.world.now() + LENGTH;
        let controllers =
            (0..self.controllers).map(|_| Self::controller(self.network.clone(), end));
        self.commands.extend(controllers);
        while self.world.now() < end {
            self.act();
            self.stir_mail();
            self.stir_importer();
            self.stir_timers();
            self.stir_legal();
            self.consumers.iter_mut().for_each(|it| it.step(&self.partitions, &self.tenants));
            let pause = Duration::from_millis(self.rng.u64(..40));
            self.pass(pause);
        }

        self.network.slow_one_in.set(0);
        self.partitions.iter_mut().for_each(|partition| partition.fill(false));
        while !(self.commands.is_empty() && self.is_calm()) {
            assert!(self.world.now() < end + LONGEST_CALM, "it is stuck: {:#?}", self.surveys());
            self.pass(Duration::from_secs(2));
            (0..PARTITIONS as usize).for_each(|index| self.back_up(index));
            if self.is_only_lingering() {
                self.world.run_for(Duration::from_secs(60));
            }
        }
        self.end_importer();
        self.end_timers();
        self.end_legal();
        self.end_rules();
        self.check_all();
        for mut consumer in std::mem::take(&mut self.consumers) {
            consumer.finish(&self.partitions, &self.tenants);
            consumer.news.into_iter().for_each(|what| self.count(what));
        }
        self.tally.drain().collect()
    }

    pub fn count(&mut self, what: &'static str) {
        *self.tally.entry(what).or_default() += 1;
    }

    /// Lets the tasks run, and their calls arrive.
    pub fn pass(&mut self, span: Duration) {
        self.pass_until(span, |_, _| false);
    }

    fn pass_until(&mut self, span: Duration, test: impl Fn(u32, &Call) -> bool) -> Option<Call> {
        let end = self.world.now() + span;
        loop {
            self.commands.retain_mut(|command| command.now_or_never().is_none());
            self.keepers.iter_mut().for_each(|keeper| assert!(keeper.now_or_never().is_none()));
            let next = self
                .network
                .queue
                .borrow_mut()
                .first_entry()
                .filter(|it| it.key().0 <= end)
                .map(|it| it.remove_entry());
            let due = next.as_ref().map_or(end, |((due, _), _)| *due);
            self.world.run_for(due.saturating_sub(self.world.now()));
            match next {
                Some((_, Some((to, call, _)))) if test(to, &call) => return Some(call),
                Some((_, Some((partition, call, slot)))) => {
                    slot.set(Some(self.deliver(partition, call)))
                }
                Some(_) => {}
                None => return None,
            }
        }
    }

    pub fn deliver(
        &mut self,
        to: u32,
        call: Call,
    ) -> shardroot_groups::Result<(shardroot_store::observer::Origin, shardroot_groups::fleet::Reply)>
    {
        let is_commit = matches!(call.ask, Ask::Commit { .. });
        let crashes = is_commit && self.network.slow_one_in.get() > 0 && self.rng.u8(..60) == 0;
        let crash_after = crashes.then(|| Duration::from_micros(self.rng.u64(..2000)));
        let partition = self.partitions.get_mut(to as usize).unwrap_or(&mut self.catalogue);
        let answer = partition.answer(call, crash_after);
        if is_commit {
            self.check();
        }
        answer
    }

    fn keeper(&self, index: usize) -> LocalBoxFuture<'static, ()> {
        let (pool, partition) = (Pool(self.network.clone()), (index / TASKS_EACH) as u32);
        Box::pin(async move {
            let mut patience = Patience::default();
            loop {
                let (_, longest_pause) = match index % TASKS_EACH {
                    0 => (pool.carry_on(partition).await, 300),
                    1 => (pool.carry_on(partition).await, 3000),
                    2 => (pool.thaw(partition).await.map(drop), 600),
                    _ => (pool.tidy(partition, &mut patience).await, 1500),
                };
                pool.0.sleep(Duration::from_millis(pool.0.random() % longest_pause)).await;
            }
        })
    }

    pub fn command(&mut self, run: impl AsyncFnOnce(Pool<Network>) + 'static) {
        let pool = Pool(self.network.clone());
        self.commands.push(Box::pin(async move { run(pool).await }));
    }

    /// Runs a command to its end.
    pub fn finish(&mut self, run: impl AsyncFnOnce(Pool<Network>) + 'static) {
        self.command(run);
        while !self.commands.is_empty() {
            self.pass(Duration::from_millis(10));
        }
    }

    fn act(&mut self) {
        let (tenant, index) = (self.rng.usize(..TENANTS), self.rng.usize(..PARTITIONS as usize));
        let (position, to) = (Positions::from(self.tenants[tenant].position), index as u32);
        let Weather { restores, loses_catalogue } = self.weather;
        match self.rng.u32(..1000) {
            0..60 => {
                let deeds = self.surveys().into_iter().flat_map(|it| it.parts);
                let range = deeds.map(|it| it.value.positions).find(|it| it.overlaps(&position));
                let positions = range.filter(|_| self.rng.bool()).unwrap_or(position);
                let rate = self.rng.choice([500_000, 50_000_000]).unwrap().try_into().unwrap();
                let pace = Pace { rate, linger: Duration::from_millis(self.rng.u64(..2000)) };
                self.command(async move |pool| drop(pool.start(&positions, to, pace).await));
            }
            60..85 => self
                .command(async move |pool| drop(pool.cancel(&Positions::all(), to, "asked").await)),
            85..90 => self.partitions[index].crash(),
            90..100 => {
                let task = self.rng.usize(..self.keepers.len());
                self.keepers[task] = self.keeper(task);
            }
            100..102 => self.partitions[index].fill(true),
            102..130 => self.partitions[index].fill(false),
            130..145 => self.back_up(index),
            145..148 if !self.forgets_moves => self.catalogue.back_up(),
            148..150 if !self.partitions[index].is_full => {
                drop(self.partitions[index].store.compact(None))
            }
            150..155 if restores => self.restore(index),
            155..165 if restores => {
                self.command(async |pool| drop(pool.reconcile_all(false).await))
            }
            165..170 if loses_catalogue => {
                self.catalogue.restore();
                self.count("catalogue recovered");
                if self.forgets_moves {
                    self.restore(index);
                }
            }
            170..700 => self.write(tenant),
            700..800 => self.retry(tenant),
            800..850 => self.read(tenant),
            _ => self.act_on_rules(tenant, index),
        }
    }

    fn restore(&mut self, index: usize) {
        self.partitions[index].restore();
        self.mail.iter_mut().for_each(Mail::note_restore);
        for tenant in &mut self.tenants {
            tenant.holder.take_if(|holder| *holder as usize == index);
        }
        self.check();
    }

    fn back_up(&mut self, index: usize) {
        let survey = self.partitions[index].survey();
        self.partitions[index].back_up();
        for tenant in &mut self.tenants {
            if survey.deeds().any(|deed| deed.value.positions.contains(tenant.position)) {
                tenant.backed_up = tenant.history.len() - 1;
            }
        }
    }

    /// Mostly the tenant's latest seat. A node takes no request that was meant for another epoch.
    fn route(&mut self, tenant: usize) -> Option<(usize, Seat)> {
        let routes = &self.routes[tenant];
        let (site, seat) =
            if self.rng.u8(..6) == 0 { self.rng.choice(routes) } else { routes.last() }?;
        let index = site.partition as usize;
        (self.partitions[index].site() == *site).then(|| (index, seat.clone()))
    }

    fn write(&mut self, tenant: usize) {
        let Some((index, seat)) = self.route(tenant) else { return };
        let (caller, partition) = (&mut self.tenants[tenant], &mut self.partitions[index]);
        let (commit, conflicts) = caller.invent(&mut self.rng);
        let mut outcome = caller.settle(&partition.store, &seat, commit.clone());
        if let Err(CommitError::Unknown(..)) = outcome {
            partition.crash();
            outcome = caller.settle(&partition.store, &seat, commit.clone());
        }
        let copy = (partition.number, seat.copy.number);
        match outcome {
            Ok(receipt) => {
                assert!(!conflicts && caller.holder == Some(copy.0), "{commit:?} was saved");
                caller.apply(&commit, receipt.seq, self.world.now());
                caller.sent.push((commit, receipt, copy));
            }
            Err(CommitError::Conflict(why)) => assert!(conflicts, "a version has changed: {why}"),
            Err(CommitError::Refused(Cause::DiskFull, _)) => self.count("disk full"),
            Err(CommitError::Refused(Cause::Moved | Cause::DiskError | Cause::Overloaded, _)) => {}
            Err(error) => panic!("{error}"),
        }
    }

    fn retry(&mut self, tenant: usize) {
        let Some((index, seat)) = self.route(tenant) else { return };
        let (caller, partition) = (&self.tenants[tenant], &self.partitions[index]);
        let recent =
            &caller.sent[caller.sent.len().saturating_sub(self.rng.choice([2, 1000]).unwrap())..];
        let Some((commit, receipt, copy)) = self.rng.choice(recent).filter(|_| !partition.is_full)
        else {
            return;
        };
        match caller.send(&partition.store, &seat, commit.clone()) {
            Err(CommitError::Refused(Cause::Moved, _)) => {}
            outcome => {
                assert_eq!(outcome.ok(), Some(*receipt), "a retry got another receipt");
                if *copy != (partition.number, seat.copy.number) {
                    self.count("retried elsewhere");
                }
            }
        }
    }

    fn read(&mut self, tenant: usize) {
        let Some((index, seat)) = self.route(tenant) else { return };
        let caller = &self.tenants[tenant];
        match caller.read(&self.partitions[index].store, &seat) {
            Err(Error::Moved(_)) => {}
            found => assert!(found.unwrap() == *caller.truth(), "a stale read"),
        }
    }
}

impl Drop for Storm {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("that was seed {} at {:?}", self.seed, self.world.now());
        }
    }
}
