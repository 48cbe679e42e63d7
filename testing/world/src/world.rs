//! Chooses the thread to run, and lets time pass once none can.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use crate::linux::{Answer, Call, Guest};
use crate::machine::{Clock, Time};
use crate::net::{Id, Net};
use crate::stage::{Machine, Program, State, Step};
use crate::vdso;

/// Every so many calls take this many nanoseconds, so that even threads which never wait see time pass.
const TICK: (u64, Time) = (64, 50_000);

/// How a world has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The director's status.
    pub status: u8,
    /// The simulated time that it took.
    pub time: Duration,
    /// How many calls the guests made.
    pub calls: u64,
    /// A hash of each call's time, thread and kind. A seed always gives the same, for the same programs.
    pub digest: u64,
}

pub struct World {
    pub now: Time,
    pub random: fastrand::Rng,
    pub clocks: Vec<Clock>,
    pub net: Net,
    pub processes: BTreeMap<u32, Process>,
    /// The statuses of those that have ended.
    pub ended: BTreeMap<u32, u8>,
    pub threads: BTreeMap<u32, Thread>,
    /// Threads whose calls have their answers.
    pub ready: Vec<u32>,
    /// By time, then by arrival.
    alarms: BTreeMap<(Time, u64), Alarm>,
    arrivals: u64,
    /// A thread gives way at one call in so many.
    patience: u32,
    calls: u64,
    digest: DefaultHasher,
    is_traced: bool,
}

pub struct Process {
    pub guest: Guest,
    pub machine: Machine,
    pub descriptors: BTreeMap<u32, Id>,
    /// The threads that wait on each address, in order.
    pub futexes: BTreeMap<u64, VecDeque<u32>>,
    /// While it is paused, those of its threads that could run.
    pub held: Option<Vec<u32>>,
    pub pause_before: Option<(Step, u32)>,
    /// The director's threads that wait for it to stop.
    pub watchers: Vec<u32>,
}

pub struct Thread {
    pub pid: u32,
    /// Where it connects from.
    pub machine: Machine,
    /// The word that Linux clears when it ends.
    pub end_word: u64,
    pub call: Call,
    pub wait: Wait,
    alarm: Option<(Time, u64)>,
}

/// What a thread's call waits for.
#[derive(Clone, Copy)]
pub enum Wait {
    /// Its turn.
    Turn(Answer),
    Time,
    Futex(u64),
    /// Whatever that `epoll` has when the thread runs again.
    Events(Id),
    Process(u32),
}

pub enum Alarm {
    Thread(u32),
    /// The first packet that this socket has sent is due.
    Packet(Id),
}

/// Runs a world until its `director` ends. The caller has been [furnished](crate::furnish).
/// With `WORLD_TRACE` set, it prints each call.
pub fn run(seed: u64, director: &Program) -> Outcome {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut world = World {
        now: 0,
        clocks: (0..=u8::MAX).map(Machine).map(Clock::of).collect(),
        net: Net::default(),
        processes: BTreeMap::new(),
        ended: BTreeMap::new(),
        threads: BTreeMap::new(),
        ready: Vec::new(),
        alarms: BTreeMap::new(),
        arrivals: 0,
        patience: 2 << random.u32(0..6),
        random,
        calls: 0,
        digest: DefaultHasher::new(),
        is_traced: std::env::var_os("WORLD_TRACE").is_some(),
    };
    let director = world.start(director);
    while !world.ended.contains_key(&director) {
        world.step();
    }
    let (time, digest) = (Duration::from_nanos(world.now), world.digest.finish());
    Outcome { status: world.ended[&director], time, calls: world.calls, digest }
}

impl World {
    fn step(&mut self) {
        if self.ready.is_empty() {
            let next = self.alarms.first_key_value().expect("all threads wait for one another");
            self.now = self.now.max(next.0.0);
        }
        while let Some(due) = self.alarms.first_entry().filter(|it| it.key().0 <= self.now) {
            match due.remove() {
                Alarm::Thread(id) => self.time_out(id),
                Alarm::Packet(socket) => self.deliver(socket),
            }
        }
        if !self.ready.is_empty() {
            let id = self.ready.swap_remove(self.random.usize(..self.ready.len()));
            self.run_thread(id);
        }
    }

    /// Runs a thread until it waits, gives way or ends.
    fn run_thread(&mut self, id: u32) {
        loop {
            let Thread { pid, call, wait, .. } = self.threads[&id];
            if let Some(held) = &mut self.process(pid).held {
                return held.push(id);
            }
            let answer = match wait {
                Wait::Turn(answer) => answer,
                Wait::Events(epoll) => self.report_events(pid, epoll, &call),
                _ => unreachable!("it is not ready"),
            };
            let times = self.times(self.processes[&pid].machine);
            let guest = &mut self.process(pid).guest;
            guest.clocks.show(times);
            guest.answer(&call, answer);
            let Some(next) = self.next_call(id, answer) else { return };

            self.calls += 1;
            self.now += if self.calls.is_multiple_of(TICK.0) { TICK.1 } else { 0 };
            (self.now, id, next.number).hash(&mut self.digest);
            if self.is_traced {
                eprintln!("{} {pid} {id} {} {:x?}", self.now, next.number, &next.args[..3]);
            }
            self.thread(id).call = next;
            let Some(answer) = self.take(id, pid, &next) else { return };
            self.thread(id).wait = Wait::Turn(answer);
            if self.calls.is_multiple_of(TICK.0) || self.random.u32(..self.patience) == 0 {
                return self.ready.push(id);
            }
        }
    }

    pub fn times(&self, machine: Machine) -> vdso::Table {
        let clock = self.clock(machine);
        vdso::table(clock.wall(self.now), clock.monotonic(self.now))
    }

    pub fn clock(&self, machine: Machine) -> &Clock {
        &self.clocks[usize::from(machine.0)]
    }

    pub fn process(&mut self, pid: u32) -> &mut Process {
        self.processes.get_mut(&pid).expect("it runs")
    }

    pub fn guest(&self, pid: u32) -> &Guest {
        &self.processes[&pid].guest
    }

    pub fn thread(&mut self, id: u32) -> &mut Thread {
        self.threads.get_mut(&id).expect("it runs")
    }

    pub fn set_alarm(&mut self, time: Time, alarm: Alarm) -> (Time, u64) {
        self.arrivals += 1;
        self.alarms.insert((time, self.arrivals), alarm);
        (time, self.arrivals)
    }

    /// Has a thread wait, for at most `limit` by its machine's clock. Its call has no answer yet.
    pub fn block(&mut self, id: u32, wait: Wait, limit: Option<Duration>) -> Option<Answer> {
        let clock = self.clock(self.processes[&self.threads[&id].pid].machine);
        let due = limit.and_then(|limit| clock.after(self.now, limit));
        let alarm = due.map(|due| self.set_alarm(due, Alarm::Thread(id)));
        let thread = self.thread(id);
        (thread.wait, thread.alarm) = (wait, alarm);
        None
    }

    /// Ends the wait of a thread. What it waited on has forgotten it.
    pub fn wake(&mut self, id: u32, with: Wait) {
        let thread = self.thread(id);
        thread.wait = with;
        if let Some(alarm) = thread.alarm.take() {
            self.alarms.remove(&alarm);
        }
        self.ready.push(id);
    }

    fn time_out(&mut self, id: u32) {
        self.interrupt(id, Answer::error(libc::ETIMEDOUT));
    }

    /// Ends any wait of a thread early. A futex gives `error`, and other calls just return.
    pub fn interrupt(&mut self, id: u32, error: Answer) {
        let Thread { pid, wait, .. } = self.threads[&id];
        let answer = match wait {
            Wait::Turn(_) => return,
            Wait::Time => Answer::DONE,
            Wait::Futex(address) => {
                self.process(pid).leave_futex(address, id);
                error
            }
            Wait::Events(epoll) => return self.wake_poller(epoll),
            Wait::Process(other) => {
                self.process(other).watchers.retain(|it| *it != id);
                Answer::Value(State::Running.code())
            }
        };
        self.wake(id, Wait::Turn(answer));
    }

    /// Takes in a thread that has made its first call.
    pub fn add_thread(&mut self, pid: u32, machine: Machine, end_word: u64, call: Call) {
        let wait = Wait::Turn(Answer::Real);
        self.threads
            .insert(call.thread, Thread { pid, machine, end_word, call, wait, alarm: None });
        self.ready.push(call.thread);
    }

    pub fn start(&mut self, program: &Program) -> u32 {
        let started = Guest::start(program);
        let (guest, first) = started.unwrap_or_else(|why| panic!("{:?}: {why}", program.argv));
        assert_eq!(first.number, libc::SYS_set_robust_list, "glibc starts each thread with that");
        let (pid, machine) = (guest.pid(), program.machine);
        let (descriptors, futexes, held, pause_before, watchers) = Default::default();
        let process =
            Process { guest, machine, descriptors, futexes, held, pause_before, watchers };
        self.processes.insert(pid, process);
        self.add_thread(pid, machine, 0, first);
        pid
    }

    /// Ends a process, with `status` if it has asked to.
    pub fn end(&mut self, pid: u32, status: Option<u8>) {
        let Some(process) = self.processes.remove(&pid) else { return };
        for (id, thread) in Vec::from_iter(self.threads.extract_if(.., |_, it| it.pid == pid)) {
            thread.alarm.and_then(|alarm| self.alarms.remove(&alarm));
            self.ready.retain(|it| *it != id);
        }
        let status = status.into_iter().chain([process.guest.reap()]).next().expect("one or two");
        process.descriptors.values().for_each(|&object| self.net.forget_poller(object));
        process.descriptors.into_values().for_each(|object| self.release(object));
        self.ended.insert(pid, status);
        self.tell(process.watchers, State::Ended(status));
    }

    pub fn tell(&mut self, watchers: Vec<u32>, state: State) {
        watchers.into_iter().for_each(|id| self.wake(id, Wait::Turn(Answer::Value(state.code()))));
    }
}

impl Process {
    fn leave_futex(&mut self, address: u64, id: u32) {
        let waiters = self.futexes.entry(address).or_default();
        waiters.retain(|it| *it != id);
        if waiters.is_empty() {
            self.futexes.remove(&address);
        }
    }
}
