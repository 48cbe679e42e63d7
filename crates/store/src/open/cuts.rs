//! Takes what belongs to no saved commit off the ends of shard files.

use std::sync::Arc;

use futures_channel::oneshot;

use super::Recovery;
use crate::disk::{Files, Mode, PAGE};
use crate::env::{Env, Pool};
use crate::format::entry::MOST_PADDING;
use crate::format::{Dir, Name};
use crate::log::Unfinished;
use crate::{Error, Result};

/// A file, and how much of it is saved.
pub(super) type Cut = (Name, u64);

/// Works on up to `width` files at once.
pub(super) struct Cutter<'a> {
    pub env: &'a Env,
    pub files: &'a Arc<Files>,
    pub width: usize,
}

impl Cutter<'_> {
    /// Splits `cuts` into the files with unsaved work, and the logs that only have padding. After a
    /// crash under load nearly every log has some, and it needs no sync to go.
    pub fn set_padding_apart(
        &self,
        cuts: Vec<Cut>,
        recovery: &mut Recovery,
    ) -> Result<(Vec<Cut>, Vec<Cut>)> {
        let (mut unsaved, too_long): (Vec<_>, Vec<_>) =
            cuts.into_iter().partition(|&(_, len)| len == 0);
        let mut padded = Vec::new();
        for (cut, bytes) in self.each_readable(too_long, unsaved_bytes, recovery)? {
            recovery.dropped_bytes += bytes;
            if bytes == 0 { &mut padded } else { &mut unsaved }.push(cut);
        }
        Ok((unsaved, padded))
    }

    /// Cuts each file back to its length, or removes it if that is 0. The records that could name
    /// those bytes must be durably gone.
    ///
    /// This run may write where the last one has cut. If those cuts are not durable, it syncs all `logs`.
    pub fn cut(
        &self,
        cuts: Vec<Cut>,
        logs: impl Iterator<Item = Cut>,
        recovery: &mut Recovery,
    ) -> Result<()> {
        let is_unfinished = self.files.is_unfinished(Unfinished::Cuts)?;
        if cuts.is_empty() && !is_unfinished {
            return Ok(());
        }
        self.files.note(Unfinished::Cuts, true)?;
        let cut = |files: &Files, cut| match cut {
            (name, 0) => files.remove(name),
            _ => blank_and_cut(files, cut),
        };
        self.each_readable(cuts, cut, recovery)?;
        let sync = |files: &Files, (name, _)| {
            files.try_open(name, Mode::Write)?.map_or(Ok(()), |file| file.sync())
        };
        self.each_readable(logs.filter(|_| is_unfinished).collect(), sync, recovery)?;
        self.files.sync_dir(Dir::Logs)?;
        self.files.note(Unfinished::Cuts, false)
    }

    /// Hears of write-backs that failed under the last writer, so that no sync of this run fails for
    /// them. All that it left unsynced in `logs` will be written again in any case.
    pub fn take_old_errors(&self, logs: impl Iterator<Item = Cut>) {
        // Nothing lies this far out, so it waits for no write.
        const FAR: u64 = 1 << 40;
        drop(self.each(logs.collect(), |files, (name, _)| {
            files.open(name, Mode::Write)?.write_back(FAR..FAR + 1)
        }));
    }

    /// Cuts padding off. If a crash brings it back, it is still only zeros.
    pub fn trim(&self, padded: Vec<Cut>) -> Result<()> {
        let trim = |files: &Files, (name, len)| files.open(name, Mode::Write)?.set_size(len);
        self.each(padded, trim)?.into_iter().collect()
    }

    /// Does `work` to each file, and leaves out those that cannot be read.
    fn each_readable<T: Send + 'static>(
        &self,
        cuts: Vec<Cut>,
        work: fn(&Files, Cut) -> Result<T>,
        recovery: &mut Recovery,
    ) -> Result<Vec<(Cut, T)>> {
        let mut done = Vec::new();
        for (&cut, result) in cuts.iter().zip(self.each(cuts.clone(), work)?) {
            done.extend(recovery.unless_unreadable(result)?.map(|it| (cut, it)));
        }
        Ok(done)
    }

    fn each<T: Send + 'static>(
        &self,
        cuts: Vec<Cut>,
        work: fn(&Files, Cut) -> Result<T>,
    ) -> Result<Vec<Result<T>>> {
        let (files, count, (sender, receiver)) =
            (self.files.clone(), cuts.len(), oneshot::channel());
        // A simulation opens stores inside its jobs, where nothing may wait.
        let width = if self.env.scheduler.is_simulated() { 1 } else { self.width };
        let work = move |at: usize| work(&files, cuts[at]);
        self.env.fan_out(Pool::Wait, width, count, work, |results| drop(sender.send(results)));
        self.env.wait(receiver).ok_or_else(Error::closed)
    }
}

impl Recovery {
    /// Notes a log that cannot be read, so that the other shards go on. Nothing more is appended to
    /// it in this run, so whatever lies past its saved length stays there.
    pub(super) fn unless_unreadable<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(error) if error.is_unreadable() => {
                self.damaged.push(error);
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}

/// How much of a log lies past its saved length, or 0 if that is only padding.
fn unsaved_bytes(files: &Files, (name, len): Cut) -> Result<u64> {
    let file = files.open(name, Mode::Read)?;
    let size = file.size()?;
    let excess = size.saturating_sub(len);
    let is_padding = size.is_multiple_of(PAGE)
        && excess <= MOST_PADDING
        && file.read(len, excess as usize)?.iter().all(|&byte| byte == 0);
    Ok(if is_padding { 0 } else { excess })
}

/// The bytes are blanked durably first, or another power loss could show them again in place of
/// carried parts, and an open that died here would hide them from the next.
fn blank_and_cut(files: &Files, (name, len): Cut) -> Result<()> {
    let file = files.open(name, Mode::Write)?;
    let size = file.size()?.max(len + 1);
    if size.is_multiple_of(PAGE) {
        // While they are blank only in the cache, they must not pass for padding.
        file.set_size(size + 1)?;
    }
    file.blank(len..size)?;
    file.set_size(len)
}
