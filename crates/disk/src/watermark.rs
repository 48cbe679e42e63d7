//! The node's word to its observers, carried by locks so that it costs no write.
//!
//! The node holds exclusive byte-range locks on an empty file. Where the first starts is the
//! `seq` of the last returned root. Where the second starts is a time on the machine's monotonic
//! clock: everything returned before then is at or below that `seq`. The node raises either by
//! unlocking a longer prefix, which nothing can block, and both vanish when it dies. A third lock
//! starts at a random number, which tells one run of the node from the next, and a fourth at the
//! store's epoch, which a forced recovery raises. Two more say that a `seq` had been saved by a date.
//!
//! A reader can ask one thing in return, by a read lock: that the node end its line, and so leave a
//! landmark. The last of the node's locks starts at a saved `seq` after which a line has ended.

use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::disk::{Files, Handle, Lock, Mode};
use crate::names::Name;
use crate::unfinished::Unfinished;
use crate::{Error, Result, Seq};

/// The gaps between them keep the kernel from joining them.
const SEQS: Range<u64> = 0..1 << 60;
const ASKED_ENDS: Range<u64> = 17 << 56..19 << 56;
const EPOCHS: Range<u64> = 5 << 58..7 << 58;
const LINE_ENDS: Range<u64> = 29 << 56..31 << 56;
const RUNS: Range<u64> = 1 << 61..3 << 60;
const SAVED_SEQS: Range<u64> = 25 << 57..29 << 57;
const SAVED_DATES: Range<u64> = 30 << 57..31 << 57;
const MICROS: Range<u64> = 1 << 62..i64::MAX as u64;

/// How many microseconds this process's time namespace sets its clock ahead of the machine's.
static CLOCK_OFFSET: LazyLock<i64> = LazyLock::new(|| {
    boottime_offset(&std::fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default())
        .unwrap_or(0)
});

fn boottime_offset(offsets: &str) -> Option<i64> {
    let line = offsets.lines().find_map(|line| line.strip_prefix("boottime"))?;
    let mut numbers = line.split_whitespace().map(str::parse::<i64>);
    Some(numbers.next()?.ok()? * 1_000_000 + numbers.next()?.ok()? / 1000)
}

/// What a live node says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    /// The last root that was returned.
    pub seq: Seq,
    /// When that was last known to be so, if ever.
    pub as_of: Option<Duration>,
    /// Names this run of the node. While it stays the same, so do the directory and its epoch.
    pub run: u64,
}

impl Files {
    /// The file that this writer uses.
    pub(crate) fn watermark(&self) -> Name {
        if self.has_second_watermark.load(Relaxed) {
            Name::SecondWatermark
        } else {
            Name::Watermark
        }
    }

    /// A file with a bad inode can be neither opened nor replaced. The error may pass, but by then
    /// the second has the word on what is [`Unfinished`].
    pub(crate) fn choose_watermark(&self) -> Result<()> {
        let is_bad = self.size(Name::Watermark).is_err_and(|error| error.is_unreadable());
        self.has_second_watermark
            .store(is_bad || self.size(Name::SecondWatermark)?.is_some(), Relaxed);
        if is_bad {
            self.note(Unfinished::Voiding, true)?;
            self.note(Unfinished::Cuts, true)?;
        }
        Ok(())
    }
}

/// The file that a live node holds, and its run.
fn held(files: &Files) -> Result<Option<(Handle, u64)>> {
    // By path each time: a starting node replaces the file.
    let ask = |name| {
        let Some(file) = files.try_open(name, Mode::Read)? else { return Ok(None) };
        Ok(file.exclusive_lock_start(RUNS)?.map(|run| (file, run)))
    };
    match ask(Name::Watermark) {
        first @ Ok(Some(_)) => first,
        first => ask(Name::SecondWatermark)?.map_or(first, |second| Ok(Some(second))),
    }
}

/// Asks the node. `None` if no node is live.
pub fn read(files: &Files) -> Result<Option<Mark>> {
    let Some((file, run)) = held_if_readable(files)? else { return Ok(None) };
    // The time first. Read second, it could vouch for a later `seq` than the one that was seen.
    let micros =
        file.exclusive_lock_start(MICROS)?.map_or(0, |start| start.saturating_sub(MICROS.start));
    let micros = micros.checked_add_signed(*CLOCK_OFFSET).filter(|_| micros > 0);
    let as_of = micros.map(Duration::from_micros);
    let seq = file.exclusive_lock_start(SEQS)?;
    // A restarted node may know of less that was returned than its last run's time vouches for.
    let same_run = file.exclusive_lock_start(RUNS)? == Some(run);
    Ok(seq.filter(|_| same_run).map(|seq| Mark { seq, as_of, run }))
}

/// The live node's epoch, which its manifest may not have yet. 0 if no node says.
pub fn epoch(files: &Files) -> Result<u64> {
    let Some((file, _)) = held(files)? else { return Ok(0) };
    Ok(file.exclusive_lock_start(EPOCHS)?.map_or(0, |start| start.saturating_sub(EPOCHS.start)))
}

/// A `seq`, and a date by which the live node had saved it.
pub fn stamp(files: &Files) -> Result<Option<(Seq, u64)>> {
    let Some((file, _)) = held_if_readable(files)? else { return Ok(None) };
    let read = |range: Range<u64>| {
        let start = file.exclusive_lock_start(range.clone())?;
        Ok::<_, Error>(start.and_then(|start| start.checked_sub(range.start)))
    };
    // The `seq` first, since it is raised last. A node that has just started has no date yet.
    Ok(read(SAVED_SEQS)?.zip(read(SAVED_DATES)?.filter(|&date| date > 0)))
}

/// Asks the live node to end the line of its saved commit `seq`, until the handle is dropped. `None`
/// if no node is live, or it was looking for such requests just then.
pub fn ask_line_end(files: &Files, seq: Seq) -> Result<Option<Handle>> {
    let Some((file, _)) = held_if_readable(files)? else { return Ok(None) };
    let at = offset_in(ASKED_ENDS, seq);
    Ok(file.try_lock(Lock::Shared, at..at + 1)?.then_some(file))
}

/// A saved `seq` after which the live node's next commit is in another line, or 0. `None` if no node
/// is live.
pub fn line_end(files: &Files) -> Result<Option<Seq>> {
    let Some((file, _)) = held_if_readable(files)? else { return Ok(None) };
    let start = file.exclusive_lock_start(LINE_ENDS)?;
    Ok(Some(start.map_or(0, |start| start.saturating_sub(LINE_ENDS.start))))
}

/// No node uses a bad inode, and the store must still be read and backed up.
fn held_if_readable(files: &Files) -> Result<Option<(Handle, u64)>> {
    held(files).or_else(|error| if error.is_unreadable() { Ok(None) } else { Err(error) })
}

/// The node's side.
pub struct Watermark {
    file: Handle,
    run: u64,
    stamped: Seq,
    /// A line has been ended at this `seq` or a later one, on request.
    served: Seq,
    line_end: Seq,
}

impl Watermark {
    /// Takes the locks, with `seq` returned and no time yet.
    pub fn take(files: &Files, seq: Seq, epoch: u64, random: u64) -> Result<Self> {
        let run = RUNS.start + (random >> 5);
        // A reader's lock on the old file is in the way, so start a new one. No other user can
        // open that until it is locked, and no observer looks at its name.
        let (own, draft) = (files.watermark(), Name::Draft(Name::Watermark.dir()));
        for name in std::iter::once(own).chain([draft; 100]) {
            if name == draft {
                files.remove(draft)?;
            }
            let file =
                files.open(name, if name == draft { Mode::CreatePrivate } else { Mode::Create })?;
            let lock = |range| file.try_lock(Lock::Exclusive, range);
            if lock(MICROS)?
                && lock(SAVED_DATES)?
                && lock(SAVED_SEQS)?
                && lock(LINE_ENDS)?
                && lock(seq..SEQS.end)?
                && lock(offset_in(EPOCHS, epoch)..EPOCHS.end)?
                && lock(run..RUNS.end)?
            {
                if name == draft {
                    files.copy_permissions(own, draft)?;
                    files.rename(draft, own)?;
                }
                return Ok(Self { file, run, stamped: 0, served: 0, line_end: 0 });
            }
        }
        Err(Error::Unavailable(
            "another process locks each new watermark file at once; stop it".into(),
        ))
    }

    /// Lets observers show the root at `seq`.
    pub fn raise(&self, seq: Seq) -> Result<()> {
        self.unlock(SEQS.start..seq)
    }

    /// It counts as a new run, so that a poll need not ask for the epoch.
    pub fn raise_epoch(&mut self, epoch: u64) -> Result<()> {
        self.unlock(EPOCHS.start..offset_in(EPOCHS, epoch))?;
        self.run += 1;
        self.unlock(RUNS.start..self.run)
    }

    /// Says that all which was returned before `as_of`, on the monotonic clock, has been released.
    pub fn publish_time(&self, as_of: Duration) -> Result<()> {
        let micros = (as_of.as_micros() as u64).saturating_add_signed(-*CLOCK_OFFSET);
        self.unlock(MICROS.start..MICROS.start + micros)
    }

    /// Says that the commits up to `seq` had been saved by `date`, or by any later date that it has given.
    pub fn stamp(&mut self, seq: Seq, date: u64) -> Result<()> {
        if seq > self.stamped {
            for (range, to) in [(SAVED_DATES, date), (SAVED_SEQS, seq)] {
                self.unlock(range.start..offset_in(range, to))?;
            }
            self.stamped = seq;
        }
        Ok(())
    }

    /// Whether a reader asks for the end of the line of a commit up to `saved`. It says so once, so a
    /// reader that has stalled uses up no lines.
    pub fn is_asked_to_end_line(&mut self, saved: Seq) -> Result<bool> {
        let asks = offset_in(ASKED_ENDS, self.served) + 1..offset_in(ASKED_ENDS, saved) + 1;
        if asks.is_empty() || self.file.try_lock(Lock::Exclusive, asks.clone())? {
            return self.unlock(asks).map(|()| false);
        }
        self.served = saved;
        Ok(true)
    }

    /// Says that the commit after the saved `seq` will be in another line.
    pub fn end_line(&mut self, seq: Seq) -> Result<()> {
        if seq > self.line_end {
            self.unlock(LINE_ENDS.start..offset_in(LINE_ENDS, seq))?;
            (self.line_end, self.served) = (seq, self.served.max(seq));
        }
        Ok(())
    }

    fn unlock(&self, range: Range<u64>) -> Result<()> {
        if range.is_empty() { Ok(()) } else { self.file.try_lock(Lock::None, range).map(drop) }
    }
}

/// Only a caller's own [`Options::identity`](crate::Options::identity) can be out of range.
fn offset_in(range: Range<u64>, number: u64) -> u64 {
    range.start.saturating_add(number).min(range.end - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_namespace_is_read_as_the_kernel_prints_it() {
        let offsets = "monotonic         100         0\nboottime           -6 250000000\n";
        assert_eq!(boottime_offset(offsets), Some(-5_750_000));
        assert_eq!(boottime_offset(""), None);
    }
}
