//! What each of a guest's calls does.

use std::time::Duration;

use libc::*;

use crate::linux::{Answer, Call};
use crate::stage::{self, Process, Request, State, Step};
use crate::world::{Wait, World};

impl World {
    /// Answers a call, or has its thread wait.
    #[expect(non_upper_case_globals, reason = "they are Linux's names")]
    pub fn take(&mut self, id: u32, pid: u32, call: &Call) -> Option<Answer> {
        let [first, second, third, ..] = call.args;
        Some(match call.number {
            SYS_futex => return self.futex(id, pid, call),
            SYS_epoll_wait | SYS_epoll_pwait => return self.poll(id, pid, call),
            // It gives way to all others, since it may be spinning until one has run.
            SYS_sched_yield => return self.block(id, Wait::Time, Some(Duration::from_nanos(1))),
            SYS_nanosleep => return self.block(id, Wait::Time, Some(self.guest(pid).time(first))),
            SYS_clock_nanosleep => {
                let span = match (second as i32, self.guest(pid).time(third)) {
                    (TIMER_ABSTIME, time) => self.until(pid, first as i32 == CLOCK_REALTIME, time),
                    (_, span) => span,
                };
                return self.block(id, Wait::Time, Some(span));
            }
            SYS_fsync | SYS_fdatasync | SYS_syncfs => {
                self.count(pid, Step::Sync);
                let most = if self.random.u32(..200) == 0 { 30_000 } else { 1000 };
                let span = Duration::from_micros(self.random.u64(50..most));
                return self.block(id, Wait::Time, Some(span));
            }
            SYS_clock_gettime => {
                let times = self.times(self.processes[&pid].machine);
                self.guest(pid).write(second, &times[first as usize % times.len()]);
                Answer::DONE
            }
            SYS_getrandom => {
                let mut bytes = vec![0; second as usize];
                self.random.fill(&mut bytes);
                self.guest(pid).write(first, &bytes);
                Answer::Value(second as i64)
            }
            // Each machine has one core.
            SYS_sched_getaffinity => {
                self.guest(pid).write(third, &1u64.to_le_bytes());
                Answer::Value(8)
            }
            // Only the director starts processes.
            SYS_clone if first & CLONE_THREAD as u64 == 0 => Answer::error(EAGAIN),
            SYS_clone | SYS_set_robust_list | SYS_exit => Answer::Real,
            SYS_exit_group => {
                self.end(pid, Some(first as u8));
                return None;
            }
            stage::CALL => {
                let request = self.guest(pid).bytes(first, second as usize);
                return self.direct(id, serde_json::from_slice(&request).expect("a request"));
            }
            _ => self.socket_call(id, pid, call).map_or_else(Answer::error, Answer::Value),
        })
    }

    /// Counts a step of a process, which may pause it.
    pub fn count(&mut self, pid: u32, step: Step) {
        let plan = &mut self.process(pid).pause_before;
        if plan.take_if(|it| *it == (step, 0)).is_some() {
            self.pause(pid, true);
        } else if let Some((_, left)) = plan.as_mut().filter(|it| it.0 == step) {
            *left -= 1;
        }
    }

    fn pause(&mut self, pid: u32, is_paused: bool) {
        let Some(process) = self.processes.get_mut(&pid) else { return };
        if is_paused {
            process.held.get_or_insert_default();
            let watchers = std::mem::take(&mut process.watchers);
            self.tell(watchers, State::Paused);
        } else {
            process.pause_before = None;
            self.ready.extend(process.held.take().unwrap_or_default());
        }
    }

    fn direct(&mut self, id: u32, request: Request) -> Option<Answer> {
        match request {
            Request::Start(program) => return Some(Answer::Value(self.start(&program).into())),
            Request::Kill(Process(pid)) => self.end(pid, None),
            Request::Terminate(Process(pid)) if self.processes.contains_key(&pid) => {
                if self.guest(pid).catches(SIGTERM) {
                    self.guest(pid).signal(pid, SIGTERM);
                    self.interrupt(pid, Answer::error(EINTR));
                } else {
                    // Linux would end it at once, in the midst of calls that the world has taken.
                    self.end(pid, Some(128 + SIGTERM as u8));
                }
            }
            Request::Pause(Process(pid), is_paused) => self.pause(pid, is_paused),
            Request::PauseBefore(Process(pid), step, count)
                if self.processes.contains_key(&pid) =>
            {
                self.process(pid).pause_before = Some((step, count));
            }
            Request::Terminate(_) | Request::PauseBefore(..) => {}
            Request::Wait(Process(pid), limit) => {
                let state = match self.processes.get_mut(&pid) {
                    None => State::Ended(self.ended[&pid]),
                    Some(process) if process.held.is_some() => State::Paused,
                    Some(_) if limit.is_zero() => State::Running,
                    Some(process) => {
                        process.watchers.push(id);
                        return self.block(id, Wait::Process(pid), Some(limit));
                    }
                };
                return Some(Answer::Value(state.code()));
            }
            Request::Cut(pairs) => self.net.cuts = pairs.into_iter().collect(),
            Request::Delay(machine, most) => _ = self.net.delays.insert(machine, most),
            Request::Clock { machine, step_micros, drift_ppm } => {
                self.clocks[usize::from(machine.0)].set(self.now, step_micros, drift_ppm);
            }
            Request::Enter(machine) => self.thread(id).machine = machine,
        }
        Some(Answer::DONE)
    }
}
