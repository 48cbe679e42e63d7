//! How threads begin, end and wait for one another.

use std::time::Duration;

use libc::*;

use crate::linux::{Answer, Call};
use crate::world::{Thread, Wait, World};

impl World {
    /// The next call of a thread that has just been given `answer`, unless it has ended.
    ///
    /// A new thread runs beside its parent, but only until its first call. glibc makes that before the
    /// thread touches anything that they share.
    pub fn next_call(&mut self, id: u32, answer: Answer) -> Option<Call> {
        let Thread { pid, machine, end_word, call, .. } = self.threads[&id];
        let real = matches!(answer, Answer::Real).then_some(call.number);
        if real == Some(SYS_exit) {
            // Its id must be free too, or it could still be giving up its stack.
            while std::fs::exists(format!("/proc/{pid}/task/{id}")).unwrap_or(false) {
                std::thread::yield_now();
            }
            self.threads.remove(&id);
            self.wake_futex(pid, end_word, u32::MAX);
            return None;
        }
        let mut own = None;
        for _ in 0..if real == Some(SYS_clone) { 2 } else { 1 } {
            match self.process(pid).guest.next_call() {
                Some(next) if next.thread == id => own = Some(next),
                Some(first) => {
                    assert_eq!(real, Some(SYS_clone), "{first:?} came out of turn");
                    self.add_thread(pid, machine, call.args[3], first);
                }
                None => {
                    self.end(pid, None);
                    return None;
                }
            }
        }
        own
    }

    pub fn futex(&mut self, id: u32, pid: u32, call: &Call) -> Option<Answer> {
        let [address, op, value, limit, ..] = call.args;
        let (op, guest) = (op as i32, self.guest(pid));
        match op & FUTEX_CMD_MASK {
            FUTEX_WAKE => Some(Answer::Value(self.wake_futex(pid, address, value as u32))),
            FUTEX_WAIT | FUTEX_WAIT_BITSET if guest.word(address) != value as u32 => {
                Some(Answer::error(EAGAIN))
            }
            kind @ (FUTEX_WAIT | FUTEX_WAIT_BITSET) => {
                let limit = (limit != 0).then(|| guest.time(limit)).map(|time| match kind {
                    FUTEX_WAIT => time,
                    _ => self.until(pid, op & FUTEX_CLOCK_REALTIME != 0, time),
                });
                self.process(pid).futexes.entry(address).or_default().push_back(id);
                self.block(id, Wait::Futex(address), limit)
            }
            other => panic!("the world has no futex operation {other}"),
        }
    }

    fn wake_futex(&mut self, pid: u32, address: u64, most: u32) -> i64 {
        let futexes = &mut self.process(pid).futexes;
        let Some(mut woken) = futexes.remove(&address) else { return 0 };
        if woken.len() > most as usize {
            futexes.insert(address, woken.split_off(most as usize));
        }
        woken.iter().for_each(|&id| self.wake(id, Wait::Turn(Answer::DONE)));
        woken.len() as i64
    }

    /// How long it is until a process's clock shows `time`.
    pub fn until(&self, pid: u32, is_wall: bool, time: Duration) -> Duration {
        let clock = self.clock(self.processes[&pid].machine);
        time.saturating_sub(if is_wall { clock.wall(self.now) } else { clock.monotonic(self.now) })
    }
}
