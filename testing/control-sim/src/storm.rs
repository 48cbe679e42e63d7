//! One storm: its cluster, and its course.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use clap::ValueEnum;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardroot_world::ROOT;
use shardroot_world::stage::Machine;

use crate::commands::Running;
use crate::episodes::{Episode, Moment};
use crate::fleet::{self, BACKUP_PERIOD, Fleet};
use crate::ledger::{Ledger, Loss};
use crate::story::{chance, now, pick};
use crate::tenants::{self, Board, Orders};
use crate::weather::Weather;

/// Stands for the catalogue among the partitions' numbers.
pub const CATALOGUE: u32 = u32::MAX;
const TICK: Duration = Duration::from_millis(200);

/// What is not left to the seed.
#[derive(clap::Args, Serialize, Deserialize)]
pub struct Choices {
    /// Draw only among these episodes
    #[arg(long, value_delimiter = ',')]
    only: Vec<Episode>,
    /// Draw only this kind of cluster
    #[arg(long)]
    kind: Option<Kind>,
    /// Begin with partitions of so many copies each
    #[arg(long, value_delimiter = ',')]
    copies: Vec<usize>,
    /// The most episodes in a storm
    #[arg(long, default_value_t = 4)]
    episodes: u32,
    /// Give each program this variable. More logs change a seed's course
    #[arg(long, value_name = "NAME=VALUE")]
    env: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize, Deserialize)]
pub enum Kind {
    /// Groups, with a catalogue
    Pool,
    /// Plain partitions, with a catalogue
    Listed,
    /// Plain partitions alone
    Bare,
}

pub struct Storm {
    pub kind: Kind,
    pub fleet: Fleet,
    pub weather: Weather,
    pub board: Arc<Mutex<Board>>,
    pub ledger: Ledger,
    /// Each partition's nodes, as the operator knows them.
    pub roster: BTreeMap<u32, Vec<Machine>>,
    /// Commands that nobody waits for.
    pub background: Vec<Running>,
    /// All that was saved before this time is known to be in the backups.
    pub backed_up: Duration,
    /// The partitions whose backups may have forked, by what the operator has done.
    pub may_fork: Vec<u32>,
    /// How many plain partitions the tenants are spread over.
    pub plain: Option<usize>,
    /// The catalogue is new, or has been recovered, and may not have each partition's list yet.
    pub may_lack_lists: bool,
    /// Nodes run that a recovery has gone on without.
    pub has_ghosts: bool,
    /// A restore or a recovery has begun, so ranges may be reconciled.
    pub has_recovered: bool,
    /// The partitions that are known to have backups.
    pub backed_up_partitions: Vec<u32>,
    pub moments: Vec<Moment>,
    /// History expires within a storm, so a partition can retire.
    pub has_short_history: bool,
    /// An episode has left the cluster unfit for others.
    pub is_over: bool,
    pub shards: u32,
}

impl Storm {
    pub fn run(seed: u64, choices: Choices) {
        fastrand::seed(seed);
        std::panic::set_hook(Box::new(|panic| fail!("the director {panic}")));
        std::fs::create_dir_all(fleet::path("backups")).expect("a new folder");
        let may = |episode| choices.only.is_empty() || choices.only.contains(&episode);
        let kind = pick(&[Kind::Pool, Kind::Pool, Kind::Pool, Kind::Listed, Kind::Bare]);
        let has_previous = Path::new(ROOT).join("previous").exists();
        let is_old =
            (chance(0.12) || !choices.only.is_empty()) && has_previous && may(Episode::Upgrade);
        let mut storm = Self::new(choices.kind.unwrap_or(kind), is_old, &choices.env);
        storm.found(&choices.copies);

        storm.settle();
        for _ in 0..fastrand::u32(1..=choices.episodes) {
            let mut fitting = Vec::from_iter(Episode::value_variants().iter().copied());
            fitting.retain(|it| may(*it) && it.fits(&storm) && !storm.is_over);
            let Some(episode) = fastrand::choice(fitting) else { break };
            tell!("== {episode:?}");
            storm.keep_snapshots();
            storm.note_moment();
            storm.stir();
            episode.play(&mut storm);
            storm.settle();
            storm.audit_ranges();
        }
        storm.finish();
        tell!("commits kept, and lost: {:?}", storm.ledger.totals());
        std::process::exit(0)
    }

    fn new(kind: Kind, is_old: bool, env: &[String]) -> Self {
        let has_short_history = chance(0.5);
        let flags = format!(
            "--cluster sim --insecure --memory 32MiB --history {}s --backup-to {} --backup-every {}s",
            if has_short_history { 40 } else { 3600 },
            fleet::path("backups"),
            BACKUP_PERIOD.as_secs()
        );
        let env = env.iter().filter_map(|it| it.split_once('=')).map(|(a, b)| (a.into(), b.into()));
        Self {
            kind,
            fleet: Fleet { nodes: BTreeMap::new(), flags, env: env.collect(), is_old },
            weather: Weather::draw(),
            board: Arc::default(),
            ledger: Ledger::new(tenants::COUNT, kind == Kind::Pool),
            roster: BTreeMap::new(),
            background: Vec::new(),
            backed_up: Duration::ZERO,
            may_fork: Vec::new(),
            plain: None,
            may_lack_lists: true,
            has_ghosts: false,
            has_recovered: false,
            backed_up_partitions: Vec::new(),
            moments: Vec::new(),
            has_short_history,
            is_over: false,
            shards: pick(&[16, 16, 4096]),
        }
    }

    /// Lets time pass, and the weather with it.
    pub fn pass(&mut self, span: Duration) {
        let end = now() + span;
        while now() < end {
            std::thread::sleep(TICK.min(end.saturating_sub(now())));
            self.tick();
        }
    }

    pub fn tick(&mut self) {
        self.fleet.check_exits();
        self.weather.tick(&mut self.fleet);
    }

    pub fn stir(&mut self) {
        self.weather.is_calm = false;
    }

    pub fn calm(&mut self) {
        self.weather.calm(&mut self.fleet);
    }

    /// Gives the tenants orders, and waits until none acts on earlier ones.
    pub fn order(&mut self, orders: Orders) {
        self.board.lock().orders = if orders == Orders::Write { orders } else { Orders::Rest };
        while orders != Orders::Write && self.board.lock().under_way > 0 {
            self.pass(TICK);
        }
        self.board.lock().orders = orders;
    }

    /// The partitions, without the catalogue.
    pub fn partitions(&self) -> Vec<u32> {
        self.roster.keys().copied().filter(|it| *it != CATALOGUE).collect()
    }

    /// Those with so many copies, and the catalogue if it has.
    pub fn with_copies(&self, count: usize) -> Vec<u32> {
        self.roster.iter().filter(|it| it.1.len() == count).map(|it| *it.0).collect()
    }

    pub fn members(&self) -> Vec<Machine> {
        self.roster.values().flatten().copied().collect()
    }

    /// Turns machines off, or on again. Some are only suspended, and come back with their memory.
    pub fn power(&mut self, machines: &[Machine], is_on: bool) {
        let keeps_memory = chance(0.4);
        let how = if is_on {
            "turned on"
        } else if keeps_memory {
            "suspended"
        } else {
            "turned off"
        };
        tell!("{} {how}", fleet::addrs(machines));
        machines.iter().for_each(|it| self.fleet.node(*it).is_off = !is_on);
        self.weather.recut(&self.fleet);
        for &machine in machines {
            let process = self.fleet.node(machine).process;
            process.into_iter().for_each(|it| it.pause(!is_on));
            match is_on {
                true => self.fleet.start(machine),
                false if keeps_memory => {}
                false => self.fleet.kill(machine),
            }
        }
    }

    /// Notes that a partition's nodes are now `machines`. Its others may exit.
    pub fn seat(&mut self, partition: u32, machines: Vec<Machine>) {
        for old in self.roster.insert(partition, machines.clone()).unwrap_or_default() {
            self.fleet.node(old).may_exit |= !machines.contains(&old);
        }
        self.roster.retain(|_, machines| !machines.is_empty());
        let running = self.fleet.nodes.iter().filter(|it| !it.1.is_off && it.1.may_exit);
        let seeds = self.members().into_iter().chain(running.map(|it| *it.0));
        self.board.lock().seeds = seeds.map(fleet::addr).collect();
    }

    /// Notes a loss that a command which has just ended has told of.
    pub fn give_up(&mut self, partition: u32, above: u64, since: Duration, revives: bool) {
        self.note_loss(Loss {
            partition,
            is_of_dealings: false,
            above,
            since,
            until: now(),
            revives,
        });
    }

    /// Notes that other partitions may have let go of ranges and letters that `partition` has lost.
    pub fn give_up_dealings(&mut self, partition: u32) {
        let (since, until) = (Duration::ZERO, now());
        self.note_loss(Loss {
            partition,
            is_of_dealings: true,
            above: 0,
            since,
            until,
            revives: true,
        });
    }

    fn note_loss(&mut self, loss: Loss) {
        tell!("{loss:?}");
        self.ledger.losses.push(loss);
    }

    /// Has the ledger judge all that the tenants were told.
    pub fn judge(&mut self) {
        let events = std::mem::take(&mut self.board.lock().events);
        let mut all =
            events.iter().enumerate().flat_map(|(at, all)| all.iter().map(move |it| (at, it)));
        let entered = all.try_for_each(|(tenant, event)| self.ledger.enter(tenant, event));
        entered.and_then(|()| self.ledger.check_refusals()).unwrap_or_else(|why| fail!("{why}"));
    }

    fn keep_snapshots(&mut self) {
        for machine in self.members() {
            let snapshot = self.fleet.snapshot(machine);
            self.fleet.node(machine).snapshots.push(snapshot);
        }
    }
}
