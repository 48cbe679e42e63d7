//! Which bytes of the shards' logs history needs: the parts that its records do not carry.
//!
//! A log may hold far more than that, so a flushed one counts only with those stretches, and the rest
//! of it is given back. Nothing on the disk lists them, so an open learns them from the records.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use super::{Garbage, Reclaimer};
use crate::catalog::Catalog;
use crate::disk::{Mode, PAGE, STEP_BYTES};
use crate::env::Pool;
use crate::format::manifest::Manifest;
use crate::format::record::{Place, Record};
use crate::format::{Dir, Name};
use crate::governor::Backlog;
use crate::log::Reader;
use crate::shared::Part;
use crate::{Map, Result, Seq};

/// Parts that lie within this many bytes are taken together.
const GRAIN: u64 = 64 << 10;
const RETRY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Stretches {
    /// For each log, its stretches, each with the last record that needs it. Records that were taken
    /// back may have left some, which only keep too much.
    logs: Map<Name, Vec<(u64, Range<u64>)>>,
    /// Records from before the open are still to be read.
    is_partial: bool,
}

/// What is left to read of the history that an open found.
#[derive(Clone, Copy)]
struct Survey {
    /// No earlier record can name a log that matters.
    from: Seq,
    segment: u64,
    last_index: u64,
    last_segment: u64,
}

impl Stretches {
    fn add(&mut self, record: &Record, grain: u64) {
        let index = record.header.index;
        for part in record.parts.iter().filter(|part| !part.carried) {
            let stretches = self.logs.entry(part.extent().file).or_default();
            match stretches.last_mut() {
                Some((last, range))
                    if range.start <= part.offset && part.end() <= range.start + grain =>
                {
                    (*last, range.end) = (index.max(*last), range.end.max(part.end()));
                }
                _ => stretches.push((index, part.offset..part.end())),
            }
        }
    }

    fn needed(&self, log: Name, first_index: u64) -> impl Iterator<Item = &Range<u64>> {
        let all = self.logs.get(&log).into_iter().flatten();
        all.filter(move |(index, _)| *index >= first_index).map(|(_, range)| range)
    }

    /// How much of `file` is needed by history from `first_index` on.
    pub fn needed_bytes(&self, file: &Garbage, first_index: u64) -> u64 {
        let needed = self.needed(file.name, first_index).map(|range| range.end - range.start);
        if file.history_index < first_index { 0 } else { needed.sum::<u64>().min(file.size) }
    }

    pub fn forget(&mut self, log: Name) {
        self.logs.remove(&log);
    }
}

impl Reclaimer {
    /// Hears of each record that is written.
    pub fn note_parts(&self, record: &Record) {
        if record.parts.iter().any(|part| !part.carried) {
            self.stretches.lock().add(record, self.grain());
        }
    }

    fn grain(&self) -> u64 {
        GRAIN.min(self.shared.options.segment_bytes / 8)
    }

    /// Gives back the parts of `flushed` logs that history no longer needs. No reader may need them.
    pub(super) fn trim_logs(&self, flushed: Vec<&mut Garbage>) -> Result<()> {
        let (first_index, mut is_synced) = (self.shared.first_index.load(Ordering::SeqCst), false);
        for file in flushed {
            let stretches = self.stretches.lock();
            let bytes = stretches.needed_bytes(file, first_index);
            if stretches.is_partial || bytes + self.grain() > file.size {
                continue;
            }
            let mut needed: Vec<_> = stretches.needed(file.name, first_index).cloned().collect();
            drop(stretches);
            let Some(log) = self.shared.files.try_open(file.name, Mode::Write)? else { continue };
            let len = log.size()?;
            let dead = pages_outside(&mut needed, len);
            let kept = len - dead.iter().map(|range| range.end - range.start).sum::<u64>();
            // An earlier run may have done it, and an open with nothing to do must write nothing.
            if log.allocated()? > kept + self.grain().max(PAGE) {
                if !std::mem::replace(&mut is_synced, true) {
                    // A crash must not bring back a segment without the parts that it names.
                    self.shared.files.sync_dir(Dir::Commits)?;
                }
                dead.into_iter().try_for_each(|range| log.discard(range))?;
            }
            file.size = bytes;
        }
        Ok(())
    }

    /// Starts to learn what the history that the open found needs of `durable`'s logs, and of those
    /// that are flushed. Until then those are all kept, and count toward no cap.
    pub fn survey_history(self: &Arc<Self>, durable: &Catalog) {
        let first_index = self.shared.first_index.load(Ordering::SeqCst);
        let live = durable.written().flat_map(|(_, state)| &state.logs);
        let live = live.filter(|log| log.uncarried_index >= first_index).map(|log| log.first_seq);
        let retained = self.retained.lock();
        let flushed = retained.garbage.iter().filter_map(|file| match file.name {
            Name::Log { first_seq, .. } => Some(first_seq),
            _ => None,
        });
        let Some(from) = live.chain(flushed).min() else { return };
        self.stretches.lock().is_partial = true;
        let last = durable.position();
        let survey =
            Survey { from, segment: 0, last_index: last.index, last_segment: last.end.segment };
        self.survey_after(Duration::ZERO, survey);
    }

    fn survey_after(self: &Arc<Self>, rest: Duration, mut survey: Survey) {
        self.spawn_after(rest, Pool::Background, move |this| {
            let left = this.shared.segments.within(survey.segment..survey.last_segment + 1);
            let Some(segment) = left.front().map(|name| name.segment_number()) else {
                return this.end_survey();
            };
            let pacer = this.shared.pacer(Backlog::Space);
            match this.survey_segment(survey, segment) {
                Ok(bytes) => {
                    survey.segment = segment + 1;
                    this.survey_after(pacer.end_slice((bytes / STEP_BYTES) as usize), survey);
                }
                // If it has expired meanwhile, the next try passes over it.
                Err(_) if this.shared.segments.name(segment).is_none() => {
                    this.survey_after(Duration::ZERO, survey)
                }
                Err(_) => this.survey_after(RETRY, survey),
            }
        });
    }

    /// Gives how many bytes it read.
    fn survey_segment(&self, survey: Survey, segment: u64) -> Result<u64> {
        let mut reader =
            Reader::new(self.shared.files.clone(), &self.shared.published().manifest.overview);
        let next = reader.header(Place { segment: segment + 1, offset: 0 })?;
        if next.is_some_and(|next| next.seq < survey.from) {
            return Ok(0);
        }
        let mut place = Place { segment, offset: 0 };
        while let Some(header) = reader.header(place)?.filter(|it| it.index <= survey.last_index) {
            reader.at(place)?.iter().for_each(|(record, _)| self.note_parts(record));
            place.offset += header.record_size();
        }
        Ok(place.offset)
    }

    /// Tells each log that the open found flushed which records and which readers need it.
    fn end_survey(self: &Arc<Self>) {
        let (files, mut retained) = (&self.shared.files, self.retained.lock());
        let old: Vec<u64> =
            retained.manifests.range(..retained.current).map(|(&it, _)| it).collect();
        for generation in old {
            // One that cannot be read is taken to need them all.
            let Ok(catalog) =
                Manifest::read(files, generation).and_then(|it| it.catalog(files, None))
            else {
                continue;
            };
            for file in retained.garbage.iter_mut().filter(|file| file.is_guess) {
                if let Name::Log { shard, first_seq } = file.name
                    && first_seq <= catalog.shard(shard).flushed_seq
                {
                    file.retired = file.retired.min(generation);
                }
            }
        }
        let (mut stretches, first_index) =
            (self.stretches.lock(), self.shared.first_index.load(Ordering::SeqCst));
        stretches.is_partial = false;
        for file in retained.garbage.iter_mut().filter(|file| file.is_guess) {
            let indexes = stretches.logs.get(&file.name).into_iter().flatten().map(|it| it.0);
            // A record that has expired may have named it, and a crash could still bring that back.
            let expired = first_index.saturating_sub(1);
            (file.history_index, file.is_guess) = (indexes.max().unwrap_or(expired), false);
        }
        drop((stretches, retained));
        self.run(false);
    }
}

/// The whole pages of a file of `len` bytes that none of `needed` touches.
fn pages_outside(needed: &mut [Range<u64>], len: u64) -> Vec<Range<u64>> {
    needed.sort_unstable_by_key(|range| range.start);
    let (mut start, mut dead) = (0u64, Vec::new());
    for range in needed.iter().cloned().chain(std::iter::once(len..len)) {
        dead.push(start.next_multiple_of(PAGE)..range.start.min(len) / PAGE * PAGE);
        start = start.max(range.end);
    }
    dead.retain(|range| !range.is_empty());
    dead
}
