//! A process: the owner of jobs, open files and locks, and the place where faults are injected.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use shardroot_store::disk::Disk;
use shardroot_store::env::{Clock, Env, Job, Pool, Scheduler};

use super::Machine;
use crate::disk::View;
use crate::{Call, Fault, SimDisk};

const POOLS: usize = 4;
const USUAL_JOB_DELAY: Duration = Duration::from_micros(200);
/// A dead process's blocking calls must end within this many jobs.
const MOST_JOBS_AFTER_DEATH: u64 = 200_000;

type Hook = Arc<dyn Fn(&Call) -> Fault + Send + Sync>;

/// A simulated process. Clones are handles to the same one.
///
/// Rust cannot stop a job half way, so a killed process runs on as a ghost: its disk calls fail
/// and change nothing, and its jobs run only while one of its own blocking calls needs them to.
/// Whatever a ghost says was never said: callbacks should ask [`is_alive`](Self::is_alive).
#[derive(Clone)]
pub struct Process(Arc<Shared>);

struct Shared {
    id: usize,
    machine: Machine,
    state: Mutex<State>,
}

#[derive(Clone, Copy, PartialEq)]
enum Life {
    Running,
    Paused,
    Dead,
}

struct State {
    life: Life,
    rng: Rng,
    cores: usize,
    job_delays: [Duration; POOLS],
    /// Jobs that came due during a pause.
    parked: Vec<Job>,
    ghost: Ghost,
    calls: u64,
    hook: Option<Hook>,
    trace: Option<Vec<Call>>,
}

/// A dead process's own timeline, which starts at its death.
#[derive(Default)]
struct Ghost {
    died: Duration,
    now: Duration,
    queue: BTreeMap<(Duration, u64), Job>,
    queued: u64,
}

impl Ghost {
    fn push(&mut self, delay: Duration, job: Job) {
        self.queued += 1;
        self.queue.insert((self.now + delay, self.queued), job);
    }

    fn pop(&mut self) -> Option<Job> {
        let ((due, _), job) = self.queue.pop_first()?;
        self.now = due;
        (self.queued < MOST_JOBS_AFTER_DEATH).then_some(job)
    }
}

impl PartialEq for Process {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Process {
    pub(super) fn start(machine: Machine) -> Self {
        let world = machine.world().clone();
        let state = Mutex::new(State {
            life: Life::Running,
            rng: world.rng(),
            cores: 2,
            job_delays: [USUAL_JOB_DELAY; POOLS],
            parked: Vec::new(),
            ghost: Ghost::default(),
            calls: 0,
            hook: None,
            trace: None,
        });
        let processes = &mut world.0.lock().processes;
        processes.push(Self(Arc::new(Shared { id: processes.len(), machine, state })));
        processes[processes.len() - 1].clone()
    }

    /// The machine that it runs on.
    pub fn machine(&self) -> &Machine {
        &self.0.machine
    }

    /// What a store opens in.
    pub fn env(&self) -> Env {
        self.env_with(Arc::new(View::new(self.clone(), None, true)))
    }

    /// What an observer opens in. Any attempt to change the disk panics.
    pub fn read_only_env(&self) -> Env {
        self.env_with(Arc::new(View::new(self.clone(), None, false)))
    }

    /// As [`env`](Self::env), but for a second directory, on `disk`.
    pub fn env_on(&self, disk: &SimDisk) -> Env {
        self.machine().attach(disk.clone());
        self.env_with(Arc::new(View::new(self.clone(), Some(disk.clone()), true)))
    }

    fn env_with(&self, disk: Arc<dyn Disk>) -> Env {
        let (process, shared) = (self.clone(), Arc::new(self.clone()));
        let random = Arc::new(move || process.0.state.lock().rng.u64(..));
        Env { disk, clock: shared.clone(), scheduler: shared, random }
    }

    /// As `kill -9`: its files close and its locks go. The page cache stays.
    pub fn kill(&self) {
        if !self.is_alive() {
            return;
        }
        let (died, jobs) = (self.monotonic(), self.machine().world().withdraw(self));
        let mut state = self.0.state.lock();
        (state.life, state.ghost.died) = (Life::Dead, died);
        let parked = std::mem::take(&mut state.parked).into_iter().map(|job| (Duration::ZERO, job));
        parked.chain(jobs).for_each(|(delay, job)| state.ghost.push(delay, job));
        drop(state);
        self.machine().disks().iter().for_each(|disk| disk.close_all(self.id()));
    }

    /// False once it is killed, or its machine has lost power.
    pub fn is_alive(&self) -> bool {
        self.0.state.lock().life != Life::Dead
    }

    /// As `SIGSTOP`: its jobs wait, and it keeps its locks.
    pub fn pause(&self) {
        let mut state = self.0.state.lock();
        if state.life == Life::Running {
            state.life = Life::Paused;
        }
    }

    /// As `SIGCONT`.
    pub fn resume(&self) {
        let mut state = self.0.state.lock();
        if state.life == Life::Paused {
            state.life = Life::Running;
            let parked = std::mem::take(&mut state.parked);
            drop(state);
            parked.into_iter().for_each(|job| self.spawn(Pool::Commit, job));
        }
    }

    /// Each job of `pool` starts up to `delay` late, and one in 32 up to ten times that. The
    /// default is 200 µs.
    pub fn set_job_delay(&self, pool: Pool, delay: Duration) {
        self.0.state.lock().job_delays[pool as usize] = delay;
    }

    /// Sets what [`Scheduler::cores`] says. The default is 2.
    pub fn set_cores(&self, cores: usize) {
        self.0.state.lock().cores = cores;
    }

    /// Calls `hook` before each of its disk calls, with no lock held. The hook may step the world,
    /// copy the disk or cut the power, and says what becomes of the call.
    pub fn set_hook(&self, hook: impl Fn(&Call) -> Fault + Send + Sync + 'static) {
        let _old = self.0.state.lock().hook.replace(Arc::new(hook));
    }

    /// Removes the hook.
    pub fn clear_hook(&self) {
        let _old = self.0.state.lock().hook.take();
    }

    /// How many disk calls it has made, which is the [`Call::number`] of the next.
    pub fn calls(&self) -> u64 {
        self.0.state.lock().calls
    }

    /// Gives what `action` gave, and the disk calls that this process made meanwhile.
    pub fn trace<T>(&self, action: impl FnOnce() -> T) -> (T, Vec<Call>) {
        self.0.state.lock().trace = Some(Vec::new());
        let result = action();
        (result, self.0.state.lock().trace.take().expect("traces do not nest"))
    }

    pub(crate) fn id(&self) -> usize {
        self.0.id
    }

    /// Numbers and records a disk call, and asks the hook about it. `None` if the process is dead.
    pub(crate) fn admit(&self, mut call: Call) -> Option<Fault> {
        let mut state = self.0.state.lock();
        if state.life == Life::Dead {
            return None;
        }
        call.number = state.calls;
        state.calls += 1;
        if let Some(trace) = &mut state.trace {
            trace.push(call.clone());
        }
        let hook = state.hook.clone();
        drop(state);
        let fault = hook.map_or(Fault::None, |hook| hook(&call));
        if fault == Fault::Kill {
            self.kill();
        }
        self.is_alive().then_some(fault)
    }

    pub(super) fn run(&self, job: Job) {
        let mut state = self.0.state.lock();
        if state.life == Life::Paused {
            return state.parked.push(job);
        }
        drop(state);
        job();
    }

    /// Drops whatever may point back at this process.
    pub(super) fn release(&self) {
        let mut state = self.0.state.lock();
        let held = (std::mem::take(&mut state.parked), std::mem::take(&mut state.ghost.queue));
        let hook = state.hook.take();
        drop(state);
        drop((held, hook));
    }
}

impl Clock for Process {
    fn monotonic(&self) -> Duration {
        let state = self.0.state.lock();
        let ghostly = (state.life == Life::Dead).then_some(state.ghost.died + state.ghost.now);
        drop(state);
        ghostly.unwrap_or_else(|| self.machine().monotonic())
    }

    fn wall_micros(&self) -> u64 {
        self.machine().wall_micros()
    }
}

impl Scheduler for Process {
    fn spawn(&self, pool: Pool, job: Job) {
        self.spawn_after(Duration::ZERO, pool, job);
    }

    fn spawn_after(&self, delay: Duration, pool: Pool, job: Job) {
        let mut state = self.0.state.lock();
        let stretch = if state.rng.u8(..32) == 0 { 10 } else { 1 };
        // A sync is as late as the pipeline's other stages.
        let pool = if pool == Pool::Sync { Pool::Commit } else { pool };
        let most = state.job_delays[pool as usize].as_nanos() as u64 * stretch;
        let delay = delay + Duration::from_nanos(state.rng.u64(..=most));
        if state.life == Life::Dead {
            return state.ghost.push(delay, job);
        }
        drop(state);
        self.machine().world().push(delay, Some(self.clone()), job);
    }

    fn cores(&self) -> usize {
        self.0.state.lock().cores
    }

    fn is_simulated(&self) -> bool {
        true
    }

    fn run_one(&self) -> bool {
        if self.is_alive() {
            assert!(self.machine().world().step(), "a call waits, and no job is left to end it");
        } else {
            let job = self.0.state.lock().ghost.pop();
            job.expect("a call waits for ever on a disk that fails every request")();
        }
        true
    }
}
