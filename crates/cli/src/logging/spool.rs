//! A node's way to its log. A write to the destination may fail, or never end, so only one thread
//! makes them, and the others leave their lines in a bounded queue.

use std::io::{self, Write};
use std::mem::take;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tracing::{Level, Metadata};
use tracing_subscriber::fmt::MakeWriter;

use super::repeats::Repeats;

/// Lines are lost while this many bytes wait for the destination.
const QUEUE_BYTES: usize = 1 << 20;
/// How long a process that is ending waits for its last lines.
const LAST_WAIT: Duration = Duration::from_secs(1);
/// How often held repeats are written, and losses reported.
const PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Spool {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    queue: Vec<Vec<u8>>,
    /// In the queue, or being written.
    bytes: usize,
    /// Lines that found the queue full or whose write failed, and that the log has yet to mention.
    lost: u64,
    repeats: Repeats,
}

/// Takes one event, which is written to it whole.
pub struct Line<'a> {
    spool: &'a Spool,
    is_trouble: bool,
}

impl Spool {
    /// Queues a line that must not be held back as a repeat.
    fn push(&self, line: &[u8]) {
        let mut state = self.state.lock();
        if state.bytes >= QUEUE_BYTES {
            state.lost += 1;
            return;
        }
        state.bytes += line.len();
        state.queue.push(line.into());
        self.changed.notify_all();
    }

    /// Writes lines as they come, for ever.
    pub fn drain(&self, mut destination: impl Write) -> ! {
        let mut due = Instant::now() + PERIOD;
        loop {
            let mut state = self.state.lock();
            self.changed.wait_while_until(&mut state, |state| state.queue.is_empty(), due);
            let lines = take(&mut state.queue);
            drop(state);
            let lost = lines.iter().filter(|line| destination.write_all(line).is_err()).count();

            let mut state = self.state.lock();
            state.bytes -= lines.iter().map(Vec::len).sum::<usize>();
            state.lost += lost as u64;
            // Only a destination that works again is told, so that the report is not lost too.
            let works = lost == 0 && !lines.is_empty();
            let lines = if works { take(&mut state.lost) } else { 0 };
            drop(state);
            if lines > 0 {
                tracing::error!(lines, "lines were lost: the log was too slow, or not writable");
            }
            self.changed.notify_all();
            if Instant::now() >= due {
                self.sum_up_repeats();
                due = Instant::now() + PERIOD;
            }
        }
    }

    /// Gives the destination a last moment to take what is queued, and then `last_words`.
    pub fn finish(&self, last_words: &str) {
        self.push(last_words.as_bytes());
        self.changed.wait_while_for(&mut self.state.lock(), |state| state.bytes > 0, LAST_WAIT);
    }

    /// Writes the last of each kind of line that was held back, and how many there were.
    pub fn sum_up_repeats(&self) {
        let held = self.state.lock().repeats.end_period();
        for (last, times) in held {
            self.push(&last);
            if times > 1 {
                tracing::error!(lines = times - 1, "left out more lines like the one above");
            }
        }
    }
}

impl<'a> MakeWriter<'a> for &'static Spool {
    type Writer = Line<'a>;

    fn make_writer(&'a self) -> Line<'a> {
        Line { spool: self, is_trouble: false }
    }

    fn make_writer_for(&'a self, event: &Metadata<'_>) -> Line<'a> {
        let is_trouble = *event.level() <= Level::WARN && event.target() != module_path!();
        Line { spool: self, is_trouble }
    }
}

impl Write for Line<'_> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let is_held = self.is_trouble && self.spool.state.lock().repeats.holds_back(line);
        if !is_held {
            self.spool.push(line);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::thread;

    use super::*;

    #[test]
    fn only_warnings_and_errors_are_summed_up() {
        let spool: &Spool = Box::leak(Box::default());
        let logs = tracing_subscriber::fmt().with_ansi(false).with_writer(spool).finish();
        tracing::subscriber::with_default(logs, || {
            for shard in 0..100 {
                tracing::warn!(target: "store", shard, "no room");
                tracing::info!(target: "store", shard, "opened");
            }
            spool.sum_up_repeats();
        });
        let log = String::from_utf8(spool.state.lock().queue.concat()).unwrap();
        assert_eq!(["no room", "opened"].map(|words| log.matches(words).count()), [6, 100]);
        assert!(log.contains("no room shard=99\n") && log.ends_with("lines=94\n"), "{log}");
    }

    #[test]
    fn a_destination_that_stalls_costs_only_lines_and_is_told_how_many() {
        let spool: &Spool = Box::leak(Box::default());
        let (reader, writer) = io::pipe().unwrap();
        let logs = tracing_subscriber::fmt().with_ansi(false).with_writer(spool).finish();
        thread::spawn(move || tracing::subscriber::with_default(logs, || spool.drain(writer)));
        let line = format!("{}\n", "x".repeat(1023));
        (0..4096).for_each(|_| spool.push(line.as_bytes()));
        assert!(spool.state.lock().bytes <= QUEUE_BYTES);

        let (mut lines, mut accounted) = (BufReader::new(reader).lines(), 0);
        while accounted < 4096 {
            let line = lines.next().unwrap().unwrap();
            accounted += line.split_once("lines=").map_or(1, |(_, lost)| lost.parse().unwrap());
        }
        assert_eq!(accounted, 4096);
    }
}
