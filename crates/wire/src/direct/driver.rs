//! The task that reads a connection, finishes its writes and keeps its time.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::ReadBuf;
use tokio::time::{Sleep, sleep};

use super::pulse::Beat;
use super::{Connection, Opened, State, frames, http2};

/// The most that one read takes. The buffer is on the stack, so an idle connection has none.
const READ_BYTES: usize = 64 << 10;
/// After so many bytes it lets the thread's other work run.
const TURN_BYTES: usize = 4 * READ_BYTES;

/// Fails the connection if its driver is dropped.
struct Driving(Connection);

impl Drop for Driving {
    fn drop(&mut self) {
        self.0.0.lock().fail(&closed());
    }
}

fn closed() -> io::Error {
    io::Error::new(ErrorKind::UnexpectedEof, "the connection has closed")
}

impl Connection {
    /// Runs it until it has closed, and has `serve` take each call that the other side begins.
    ///
    /// Once HTTP/2 and the last call have gone, a client closes the socket. A node only shuts its own
    /// side, and reads on: to close with bytes unread would reset the connection, and lose answers.
    pub fn drive<F: FnMut(Opened)>(&self, mut serve: F) -> impl Future<Output = ()> + use<F> {
        let driving = Driving(self.clone());
        async move {
            let (Driving(connection), mut timer) = (&driving, pin!(sleep(Duration::ZERO)));
            let mut is_shut = false;
            poll_fn(|context| {
                let mut state = connection.0.lock();
                state.driver.clone_from(context.waker());
                let step = state.step(context, timer.as_mut(), &mut is_shut).err();
                step.iter().for_each(|error| state.fail(error));
                let opened = std::mem::take(&mut state.reader.opened);
                drop(state);
                for (id, path, headers) in opened {
                    let (incoming, outgoing) = connection.halves(id);
                    if step.is_none() {
                        serve(Opened { path, headers, incoming, outgoing });
                    }
                }
                if step.is_some() { Poll::Ready(()) } else { Poll::Pending }
            })
            .await;
        }
    }
}

impl State {
    /// Does all that can be done now. It fails when the connection has ended.
    fn step(
        &mut self,
        context: &mut Context<'_>,
        timer: Pin<&mut Sleep>,
        is_shut: &mut bool,
    ) -> io::Result<()> {
        let has_more = self.read(context)?;
        self.keep_time(context, timer)?;
        if !*is_shut {
            self.write();
        }
        if has_more {
            context.waker().wake_by_ref();
            return Ok(());
        }
        self.failure()?;
        if !self.http2.is_gone || !self.calls.is_empty() || *is_shut {
            return Ok(());
        }
        if self.writer.is_idle() {
            *is_shut = self.socket()?.poll_shutdown(context)?.is_ready();
        }
        if self.is_client() { Err(closed()) } else { Ok(()) }
    }

    /// Says whether it has left something for another turn.
    fn read(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let (mut buffer, mut total) = ([MaybeUninit::uninit(); READ_BYTES], 0);
        while total < TURN_BYTES {
            if self.writer.is_behind() {
                self.write();
            }
            // Each wakes the driver when it has caught up.
            if self.writer.is_behind() || self.http2.is_behind(READ_BYTES / 4) {
                return Ok(false);
            }
            let mut read = ReadBuf::uninit(&mut buffer);
            if self.socket()?.poll_read(context, &mut read)?.is_pending() {
                return Ok(false);
            }
            if read.filled().is_empty() {
                return Err(closed());
            }
            total += read.filled().len();
            self.receive(read.filled())?;
        }
        Ok(true)
    }

    fn keep_time(
        &mut self,
        context: &mut Context<'_>,
        mut timer: Pin<&mut Sleep>,
    ) -> io::Result<()> {
        let is_due = self.is_client() && self.is_due();
        let Some(pulse) = &mut self.pulse else { return Ok(()) };
        if !pulse.is_timed {
            pulse.start(is_due).into_iter().for_each(|at| timer.as_mut().reset(at));
        }
        while pulse.is_timed && timer.as_mut().poll(context).is_ready() {
            match pulse.beat(is_due) {
                Beat::Rest => {}
                Beat::Wait(until) => timer.as_mut().reset(until),
                Beat::Ping(until) => {
                    // A node that is stopping may have ended its HTTP/2, and still owe answers.
                    match self.theirs {
                        Some(_) => self.writer.urge(frames::PING, 0, &[]),
                        None => self.writer.urge(http2::PING, 0, &[0; 8]),
                    }
                    timer.as_mut().reset(until);
                }
                Beat::GiveUp => {
                    return Err(io::Error::new(ErrorKind::TimedOut, "the node answers no ping"));
                }
            }
        }
        Ok(())
    }
}
