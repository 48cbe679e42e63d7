//! What the catalogue's leader does by itself: it replaces dead nodes, balances, splits and retires.
//!
//! It only asks for what an operator could, and each partition keeps itself safe. So a controller that
//! is deposed or wrong may cost copying, and never a commit. It forces no recovery and wipes no disk.
//!
//! 1. A node is replaced only once it has been missing at every look for the set time.
//! 2. Nothing is begun while the brakes hold, and that time does not count.
//! 3. A spare goes to one partition, in its own zone, and at most 2% of partitions have one at a time.
//! 4. No move is begun until an upgrade has reached every node, and no spare that it has not is used.
//! 5. A partition leaves the map only when it is empty for good, and its history has expired.

mod balance;
mod machines;
mod roster;
mod spares;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::{join, join_all};
use shardroot_types::Level;

pub use balance::Balancer;
pub use machines::{Machines, Member, Node, Probed};
pub use roster::{Duty, Roster, Settings, Spare};

use crate::fleet::{Ask, Call, Reply};
use crate::records::{Move, Retirement, Saved, Stage};
use crate::{CATALOGUE, Fault, Order, Pool, Positions, Result, Weights};
use machines::Crew;
use spares::{Found, Look};

/// The pause after a round that did something, and the longest.
const PAUSE: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(10)];
/// No more of the time between two looks counts, since a node may have been back meanwhile.
const LONGEST_STEP: Duration = Duration::from_secs(20);
/// A node purges its store only if it runs when its partition is removed. So the removal waits this long for
/// one that may be restarting, and then no more, since nothing else depends on that node.
const GRACE: Duration = Duration::from_secs(25);

/// All that it remembers. A new leader starts afresh, which only delays what it does.
#[derive(Default)]
pub struct Controller {
    crews: BTreeMap<u32, Crew>,
    spares: BTreeMap<String, Found>,
    standby_zones: Vec<String>,
    balancer: Balancer,
    /// The moves that it began and has not seen end, each with its id.
    begun: Vec<(Order, u64)>,
    /// The positions that no partition served at the last look.
    unserved: Positions,
    /// Since when each emptied partition's history has been seen to have expired.
    removable: BTreeMap<u32, Duration>,
    looked: Option<Duration>,
    /// In the active region, and in the standby one.
    were_braked: [bool; 2],
    pause: Duration,
}

/// What a round found and did.
#[derive(Clone, Debug, Default)]
pub struct Overview {
    /// As the round left it.
    pub roster: Roster,
    /// The spares that could be used now.
    pub ready: BTreeSet<String>,
    /// Those that run an earlier release.
    pub outdated: BTreeSet<String>,
    /// Whether too many nodes are missing for anything to be begun.
    pub is_braked: bool,
    /// Each with its partition, and the time that counts toward its replacement.
    pub missing: Vec<(u32, Node, Duration)>,
    /// Those under way.
    pub moves: Vec<Move>,
    /// The partitions that are being retired, each with the number of ranges that it still serves.
    /// That is not 0 while it has a copy that no partition is seen to serve.
    pub retiring: BTreeMap<u32, usize>,
    /// Those that wait to be reconciled.
    pub held: Vec<u32>,
    /// Positions that nobody served at two looks, but for those of partitions that did not answer.
    pub unowned: Positions,
    /// The highest load and the highest size, each over the mean.
    pub peaks: [f64; 2],
    /// What holds back a move or a retirement, in words for an operator.
    pub waits: Vec<String>,
    /// What it began, or why it could not.
    pub actions: Vec<(String, Result<()>)>,
    /// How long to wait for the next round.
    pub pause: Duration,
}

impl Controller {
    /// Looks at the whole cluster, and begins what is due. It writes only if anything is.
    pub async fn round<M: Machines>(&mut self, pool: &Pool<M>) -> Result<Overview> {
        let (read, began) = (pool.read_roster().await?, pool.0.now());
        let passed = (began - self.looked.replace(began).unwrap_or(began)).min(LONGEST_STEP);
        let mut view = Overview { roster: read.roster(), ..Overview::default() };
        let settings = view.roster.settings;
        self.look(&pool.0, passed, &mut view).await;

        let look = self.last_look();
        let replaces = settings.replaces && !view.is_braked;
        look.review(&mut view.roster);
        if replaces {
            look.assign(&mut view.roster, || pool.0.random());
        }
        pool.save_roster(&read, &view.roster).await?;
        for (leader, old, new) in if replaces { look.requests(&view.roster) } else { Vec::new() } {
            let what = format!("replacing {} with the spare {}", old.addr, new.addr);
            view.actions.push((what, pool.0.replace(leader, old.id, new).await));
        }
        let free = view.roster.spares.iter().filter(|(_, spare)| spare.duty.is_none());
        view.ready = free.filter_map(|(addr, _)| look.ready(addr).map(|_| addr.clone())).collect();
        view.outdated =
            view.roster.spares.keys().filter(|it| look.is_outdated(it)).cloned().collect();

        let stores = self.weigh(pool, &settings).await;
        self.balancer.note(&stores, passed, settings.window, pool.0.random());
        self.describe(pool, &stores, &mut view).await?;
        // Otherwise the pool is still being founded, or some of it is lost.
        let is_whole =
            Positions::from_iter(stores.values().map(|it| &it.idle)).covers(&self.unserved);
        if !view.is_braked && is_whole {
            if !pool.0.is_mixed() {
                self.balance(pool, &stores, &mut view).await;
            } else if !view.retiring.is_empty() {
                view.waits.push("no move begins until the upgrade has reached every node".into());
            }
            self.retire(pool, &stores, &mut view).await;
        }

        let is_busy = view.actions.iter().any(|it| it.1.is_ok()) || !self.unserved.is_empty();
        let usual = (settings.replace_after / 4).min(settings.window / 32);
        // However large the cluster, it rests for longer than it works.
        let least = (2 * (pool.0.now() - began)).max(PAUSE[0]);
        self.pause = if is_busy { least } else { (2 * self.pause).min(usual).max(least) };
        let ends = self.removable.values().filter_map(|it| (*it + GRACE).checked_sub(pool.0.now()));
        Ok(Overview { pause: ends.fold(self.pause.min(PAUSE[1]), Duration::min), ..view })
    }

    fn last_look(&self) -> Look<'_> {
        Look { crews: &self.crews, spares: &self.spares, standby_zones: &self.standby_zones }
    }

    async fn look(&mut self, fleet: &impl Machines, passed: Duration, view: &mut Overview) {
        let (placements, unseen) = (fleet.placements(), Crew::default());
        let numbers = Vec::from_iter(placements.keys().copied());
        let nodes = Vec::from_iter(placements.values().flatten().cloned());
        self.standby_zones = fleet.standby_zones();
        let crews = placements
            .into_iter()
            .map(|it| self.crews.get(&it.0).unwrap_or(&unseen).next(fleet, it, passed));
        let spares = view.roster.spares.keys().map(|addr| fleet.probe(addr));
        let (crews, answers) = join(join_all(crews), join_all(spares)).await;
        self.crews = numbers.into_iter().zip(crews).collect();

        let are_braked = [false, true].map(|it| self.last_look().calls_for_brakes(&nodes, it));
        view.is_braked = are_braked[0];
        // The brakes may have held for all but the end of the time that has passed.
        let were_braked = std::mem::replace(&mut self.were_braked, are_braked);
        let is_excused = |zone: &String| {
            let regions = ..=usize::from(self.standby_zones.contains(zone));
            [were_braked, are_braked].iter().any(|brakes| brakes[regions].contains(&true))
        };
        let found = |((addr, spare), answer): ((&String, &Spare), Option<Probed>)| {
            let counts =
                spare.duty.is_some() && view.roster.settings.replaces && !is_excused(&spare.zone);
            let before = self.spares.remove(addr).unwrap_or_default();
            (addr.clone(), before.next(answer, counts.then_some(passed)))
        };
        self.spares = view.roster.spares.iter().zip(answers).map(found).collect();
        for (&partition, crew) in &mut self.crews {
            for (node, time) in &mut crew.missing {
                // Or the last nodes of a zone that returns would be replaced at once.
                if is_excused(&node.zone) {
                    *time = Duration::ZERO;
                }
                view.missing.push((partition, node.clone(), *time));
            }
        }
    }

    /// The pooled partitions that answer.
    async fn weigh<M: Machines>(
        &self,
        pool: &Pool<M>,
        settings: &Settings,
    ) -> BTreeMap<u32, Weights> {
        let ask =
            Ask::Weigh { rest: settings.window, large: balance::SPLIT_ABOVE * M::SHARD_BYTES };
        let led = self.crews.iter().filter(|it| *it.0 != CATALOGUE && it.1.leader.is_some());
        let (led, call) = (Vec::from_iter(led.map(|it| *it.0)), Call { origin: None, ask });
        let replies = join_all(led.iter().map(|&it| pool.0.call(it, call.clone()))).await;
        let weighed = |(partition, reply)| match reply {
            Ok((_, Reply::Weigh(weights))) => Some((partition, *weights)),
            _ => None,
        };
        led.into_iter().zip(replies).filter_map(weighed).collect()
    }

    async fn describe<M: Machines>(
        &mut self,
        pool: &Pool<M>,
        stores: &BTreeMap<u32, Weights>,
        view: &mut Overview,
    ) -> Result<()> {
        let served: Positions =
            stores.values().flat_map(|it| &it.ranges).map(|it| &it.positions).collect();
        for (&partition, store) in stores {
            view.moves.extend(store.incoming.clone());
            view.held.extend(store.is_held.then_some(partition));
            let left = store.ranges.len().max((!served.covers(&store.idle)).into());
            view.retiring.extend(store.retirement.map(|_| (partition, left)));
        }
        view.peaks = self.balancer.peaks(stores);
        let mut unserved =
            if stores.is_empty() { served } else { Positions::all().without(&served) };
        if !unserved.is_empty() {
            let listings = pool.hints().await?.listings;
            let silent = listings.iter().filter(|(partition, _)| !stores.contains_key(partition));
            unserved = unserved.without(&silent.map(|(_, listing)| &listing.serves).collect());
        }
        // The stores answer at different moments, and a move may have ended between two of them.
        view.unowned = unserved.common(&self.unserved);
        self.unserved = unserved;
        Ok(())
    }

    async fn balance<M: Machines>(
        &mut self,
        pool: &Pool<M>,
        stores: &BTreeMap<u32, Weights>,
        view: &mut Overview,
    ) {
        self.review_moves(pool, stores, view).await;
        let is_standby = |node: &Node| self.standby_zones.contains(&node.zone);
        let settings = view.roster.settings;
        let (mut sources, mut targets) = (BTreeSet::new(), BTreeSet::new());
        let mut bars = Vec::new();
        for (&partition, store) in stores.iter().filter(|it| !it.1.is_held) {
            let crew = &self.crews[&partition];
            if let Some(why) = crew.bar_to_giving(is_standby) {
                bars.push(format!("no range leaves or enters partition {partition}: {why}"));
                continue;
            }
            sources.insert(partition);
            let lacks_standbys = !self.standby_zones.is_empty()
                && !crew.members.iter().any(|it| is_standby(&it.node));
            match crew
                .bar_to_taking(is_standby)
                .or(lacks_standbys.then(|| "it has no standbys".into()))
            {
                Some(_) if store.retirement.is_some() => {}
                Some(why) => bars.push(format!("partition {partition} takes no range: {why}")),
                None => _ = targets.insert(partition),
            }
        }
        if settings.balances || !view.retiring.is_empty() {
            view.waits.extend(bars);
        }
        let scale = (pool.0.now(), M::SHARD_BYTES);
        let orders = self.balancer.plan(stores, (sources, targets), &settings, scale);
        let started = join_all(orders.iter().map(|order| pool.obey(order, settings.pace))).await;
        for (order, started) in orders.into_iter().zip(started) {
            let what = moving(&order);
            match &started {
                Ok(booked) => self.begun.extend(booked.as_ref().map(|it| (order, it.id))),
                Err(Fault::Unavailable(_) | Fault::Changed(_)) => self.balancer.excuse(&order),
                Err(Fault::Refused(_) | Fault::Plain(_)) => {}
            }
            view.actions.push((what, started.map(|booked| view.moves.extend(booked))));
        }
    }

    /// Tells why moves were cancelled. One that gave way to an operator's is no less likely to succeed
    /// the next time.
    async fn review_moves<M: Machines>(
        &mut self,
        pool: &Pool<M>,
        stores: &BTreeMap<u32, Weights>,
        view: &mut Overview,
    ) {
        let has_ended = |(order, id): &mut (Order, u64)| {
            stores
                .get(&order.to)
                .is_some_and(|it| it.incoming.as_ref().is_none_or(|it| it.id != *id))
        };
        let ended = Vec::from_iter(self.begun.extract_if(.., has_ended));
        let stages = join_all(ended.iter().map(|(order, id)| pool.stage(order.to, *id))).await;
        for ((order, _), stage) in ended.iter().zip(stages) {
            let Ok(Some(Saved { value: Stage::Cancelled(why), .. })) = stage else { continue };
            if why == Stage::OVERRULED {
                self.balancer.excuse(order);
            } else {
                view.actions.push((moving(order), Err(Fault::Refused(why))));
            }
        }
    }

    async fn retire<M: Machines>(
        &mut self,
        pool: &Pool<M>,
        stores: &BTreeMap<u32, Weights>,
        view: &mut Overview,
    ) {
        for (&partition, store) in stores {
            let is_empty =
                store.ranges.is_empty() && store.idle.is_empty() && store.incoming.is_none();
            let mut wait =
                |what: &str| view.waits.push(format!("partition {partition} stays until {what}"));
            let (what, done) = match store.retirement {
                Some((Retirement::Begun, _)) if is_empty && !store.is_held => {
                    ("closing", pool.end_retirement(partition).await)
                }
                Some((Retirement::Begun, _))
                    if store.ranges.is_empty() && !store.idle.is_empty() =>
                {
                    wait(
                        "its moves are on all their targets' copies and backups, and --linger has passed",
                    );
                    continue;
                }
                Some((Retirement::Ended, last)) if last <= store.expired => {
                    // A restore to an earlier time needs its backups to reach this far.
                    let now = pool.0.now();
                    let is_patient = now < *self.removable.entry(partition).or_insert(now) + GRACE;
                    let (ask, what) = match is_patient || pool.0.level() < Level::SIX {
                        true => (Ask::Secured(Duration::ZERO), "its nodes and its backups have"),
                        false => (Ask::BackedUp, "its backups have"),
                    };
                    let secured = pool.0.call(partition, Call { origin: None, ask }).await;
                    if !matches!(secured, Ok((_, Reply::Secured(seq))) if seq >= last) {
                        wait(&format!("{what} its last commit"));
                        continue;
                    }
                    ("removing", pool.0.remove(partition, last).await)
                }
                Some((Retirement::Ended, _)) => {
                    wait("its --history has passed");
                    continue;
                }
                _ => continue,
            };
            if let Err(fault) = &done {
                wait(&format!("this passes: {fault}"));
            }
            view.actions.push((format!("{what} the empty partition {partition}"), done));
        }
    }
}

fn moving(Order { positions, from, to, .. }: &Order) -> String {
    format!("moving {positions} from partition {from} to {to}")
}
