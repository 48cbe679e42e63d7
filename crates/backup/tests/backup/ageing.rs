//! Prunes by age, among rival copies whose clocks are wild: never early, and never stuck.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use shardroot_backup::{Keep, Place, Scope, Work, age_backups, backup, prune};
use shardroot_sim::{Machine, Process, Rng, Survival, World};
use shardroot_store::env::{Clock, Env};
use shardroot_store::observer::{Observer, Snapshot};
use shardroot_store::{Commit, Store};
use tempfile::TempDir;

use crate::faulty::{hooked, plain};
use crate::moments::Scene;
use crate::support::{keep, seeds};
use crate::unreadable::Located;

const KEEP: Duration = Duration::from_secs(40);
const PERIOD: Duration = Duration::from_secs(4);
const YEAR: i64 = 365 * 86_400_000_000;

/// A machine's clock in one of its boots.
struct Booted(Arc<dyn Clock>, u64);

impl Clock for Booted {
    fn monotonic(&self) -> Duration {
        self.0.monotonic()
    }

    fn wall_micros(&self) -> u64 {
        self.0.wall_micros()
    }

    fn boot(&self) -> u64 {
        self.1
    }
}

/// A copy of the store.
struct Rival {
    machine: Machine,
    boot: u64,
    dir: TempDir,
    running: Option<(Process, Store)>,
}

impl Rival {
    /// Its dates are all long past or far ahead, so they never keep a backup.
    fn on(machine: Machine, rng: &mut Rng) -> Self {
        machine.jump_wall_clock([10, 500][rng.usize(..2)] * YEAR - machine.wall_micros() as i64);
        let mut rival =
            Self { machine, boot: rng.u64(..), dir: TempDir::new().unwrap(), running: None };
        rival.store();
        rival
    }

    fn env(&self, process: &Process) -> Env {
        let env = process.env();
        let disk = Arc::new(Located(env.disk.clone(), self.dir.path().into()));
        Env { clock: Arc::new(Booted(env.clock.clone(), self.boot)), disk, ..env }
    }

    fn store(&mut self) -> &Store {
        if self.running.is_none() {
            let process = self.machine.process();
            self.running = Some((process.clone(), Scene::open(self.env(&process))));
        }
        &self.running.as_ref().unwrap().1
    }

    fn stop(&mut self) {
        self.running.take().into_iter().for_each(|(_, store)| store.close().unwrap());
    }

    fn reboot(&mut self, rng: &mut Rng) {
        self.stop();
        self.machine.power_loss(Survival::Nothing);
        self.boot = rng.u64(..);
    }

    /// As its schedule sees it, or as a command does.
    fn snapshot(&self, is_own: bool) -> Snapshot {
        let observer = match self.running.as_ref().filter(|_| is_own) {
            Some((_, store)) => Observer::of_saved(store, Default::default()),
            None => Observer::open_in(self.env(&self.machine.process()), Default::default()),
        };
        observer.unwrap().snapshot().unwrap()
    }
}

/// The place, and when each of its backups was really made.
struct Judge {
    world: World,
    objects: Arc<InMemory>,
    made: BTreeMap<u64, Duration>,
}

impl Judge {
    fn back_up(&mut self, snapshot: Snapshot, place: &Place, take_over: bool) {
        let scope = Scope { take_over, skip_history: true, ..Scope::default() };
        let began = self.world.now();
        // One that was cut off may have left its record all the same.
        backup(snapshot, place, scope, &Work::default()).ok();
        for listed in shardroot_backup::list(&plain(&self.objects)).unwrap() {
            if let shardroot_backup::State::Complete { .. } = listed.state {
                self.made.entry(listed.number).or_insert(began);
            }
        }
    }

    fn prune(&self) -> Vec<u64> {
        let within = Keep { within: Some(KEEP), ..keep(1) };
        let pruned = prune(&plain(&self.objects), within, false).unwrap();
        let age = self.world.now() - self.made[&pruned.kept[0]];
        assert!(pruned.removed.is_empty() || age >= KEEP, "{pruned:?} at an age of {age:?}");
        pruned.kept
    }
}

fn storm(seed: u64) {
    let (world, objects) = (World::new(seed), Arc::new(InMemory::new()));
    let mut rng = world.rng();
    let mut rivals = vec![Rival::on(world.machine(), &mut rng)];
    let mut judge = Judge { world, objects: objects.clone(), made: BTreeMap::new() };
    let (place, mut owner) = (plain(&objects), 0);
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let (note, mut old_note) = ("leases/ages".into(), None);
    judge.back_up(rivals[0].snapshot(false), &place, false);
    for _ in 0..120 {
        let any = rng.usize(..rivals.len());
        match rng.u8(..16) {
            0..=2 => judge.world.run_for(Duration::from_millis(rng.u64(..15_000))),
            3 | 4 => rivals[any].machine.jump_wall_clock(rng.i64(-YEAR / 20..YEAR / 20)),
            5 => _ = rivals[any].store().commit(Commit::new().put(0, "k", "v")).unwrap(),
            6 => rivals[any].stop(),
            7 => {
                rivals[any].reboot(&mut rng);
                rivals[any].store();
            }
            8 if rivals.len() < 6 => {
                rivals[any].stop();
                let clone = judge.world.machine_with(rivals[any].machine.disk().copy());
                rivals.push(Rival::on(clone, &mut rng));
            }
            9 => {
                owner = any;
                rivals[owner].store().commit(Commit::new()).unwrap();
                judge.back_up(rivals[owner].snapshot(rng.bool()), &place, true);
            }
            10 => _ = age_backups(&place, &rivals[any].snapshot(rng.bool())).unwrap(),
            // A write that was held up for long, or damage.
            11 => runtime.block_on(async {
                let now = objects.get(&note).await.unwrap().bytes().await.unwrap();
                let earlier = old_note.replace(now).unwrap_or_default();
                objects.put(&note, earlier.into()).await.unwrap();
            }),
            12 => {
                let last = rng.usize(..30);
                let cut = hooked(&objects, move |request| request < last);
                judge.back_up(rivals[owner].snapshot(rng.bool()), &cut, false);
            }
            _ => judge.back_up(rivals[owner].snapshot(rng.bool()), &place, false),
        }
        judge.prune();
    }

    // The owner takes no more commits, and others have turns. A reboot costs no more than its period.
    let (mut kept, mut periods) = (Vec::new(), 0);
    while periods < KEEP.as_secs() / PERIOD.as_secs() + 2 {
        rivals[owner].store().commit(Commit::new()).unwrap();
        judge.back_up(rivals[owner].snapshot(true), &place, false);
        kept = judge.prune();
        judge.world.run_for(PERIOD);
        age_backups(&place, &rivals[rng.usize(..rivals.len())].snapshot(true)).unwrap();
        match rng.bool() {
            true => rivals[owner].reboot(&mut rng),
            false => periods += 1,
        }
    }
    assert_eq!(kept.len(), 1, "{kept:?}");
}

#[test]
fn no_backup_goes_early_and_all_go_in_time() {
    seeds(16, storm);
}
