//! The override for a lone store whose commit log is damaged: go on from the last root that whole
//! records lead to, with a new log and in a new epoch.

mod setbacks;

use std::collections::BTreeMap;
use std::sync::Arc;

use self::setbacks::Gaps;
use super::install::{Destination, epoch_after, next_table};
use crate::catalog::Catalog;
use crate::disk::{Files, Mode};
use crate::env::Env;
use crate::error::Flaw;
use crate::format::manifest::Manifest;
use crate::format::record::{ALIGN, Place, Placed};
use crate::format::{Dir, Name, sectors};
use crate::layout::{Copies, Layout};
use crate::log::{MarkKey, Reader, list_segments, write_again};
use crate::{Error, Head, Result, Seq, ShardId};

/// What can be kept of a store that does not open. It holds the writer's lock, and has changed nothing.
pub struct Salvage {
    destination: Destination,
    manifest: Manifest,
    checkpointed: Catalog,
    kept: Catalog,
    copies: Copies,
    reader: Reader,
    highest_seen: Seq,
    setbacks: BTreeMap<ShardId, Seq>,
}

/// What to do about bytes that cannot be read now, and may yet be sound.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Unreadable {
    Refuse,
    Drop,
}

impl Salvage {
    /// Reads what is left of the commit log. It fails if that is sound, cannot be read, or is a replica's.
    pub fn begin(env: &Env) -> Result<Self> {
        Self::read(env, Unreadable::Refuse)
    }

    /// As [`begin`](Self::begin), but what cannot be read counts as lost, though it may be sound.
    pub fn begin_without_unreadable(env: &Env) -> Result<Self> {
        Self::read(env, Unreadable::Drop)
    }

    fn read(env: &Env, unreadable: Unreadable) -> Result<Self> {
        Layout::newest_generation(&Files::new(env.disk.clone(), 0))?;
        let destination = Destination::lock(env)?;
        let files = &destination.files;
        let manifest = Manifest::read(files, Layout::newest_generation(files)?)?;
        let checkpointed = manifest.catalog(files, None)?;
        check_is_needed(files, &manifest, unreadable)?;

        let mut reader = Reader::new(files.clone(), &manifest.overview);
        reader.is_salvaging = true;
        let mut salvage = Self {
            destination,
            manifest,
            kept: checkpointed.clone(),
            checkpointed,
            copies: Copies::default(),
            reader,
            highest_seen: 0,
            setbacks: BTreeMap::new(),
        };
        salvage.keep_records(&Gaps::new(), unreadable)?;
        let gaps = salvage.gaps_after_checkpoint(unreadable)?;
        if !gaps.is_empty() {
            salvage.keep_records(&gaps, unreadable)?;
        }
        salvage.highest_seen = salvage.find_highest(unreadable)?;
        let overview = &mut salvage.kept.overview;
        overview.info.epoch = epoch_after(env, overview.info.epoch);
        // As after a restore, observers of the new epoch start from its first root.
        overview.last_returned = None;
        salvage.set_shards_back(unreadable).map(|()| salvage)
    }

    /// Keeps the records before the first that is damaged, or has a part that reaches one of `gaps`.
    fn keep_records(&mut self, gaps: &Gaps, unreadable: Unreadable) -> Result<()> {
        let Self { destination, manifest, checkpointed, kept, copies, reader, .. } = self;
        (*copies, *kept) = (Copies::default(), checkpointed.clone());
        reader.mended.clear();
        // The manifest stands without the records that it covers. Only their copies are of use.
        let covered = places_from(&destination.files, manifest.synced().end)?;
        for place in covered.take_while(|&place| place < checkpointed.position().end) {
            unreadable.unless_damaged(reader.at(place))?.inspect(|(record, _)| copies.add(record));
        }
        let is_lost =
            |it: &Placed| gaps.get(&(it.shard, it.log)).is_some_and(|&gap| gap < it.end());
        while let Some((record, _)) =
            unreadable.unless_damaged(reader.next_or_mended(kept.position()))?
            && !record.parts.iter().any(is_lost)
        {
            kept.apply(&record);
            copies.add(&record);
        }
        Ok(())
    }

    fn find_highest(&mut self, unreadable: Unreadable) -> Result<Seq> {
        let files = &self.destination.files;
        let marks = MarkKey::of(&self.manifest.overview).read_all(files)?;
        let mut highest =
            marks.into_iter().filter_map(|(_, seq)| seq).fold(self.head().seq, Seq::max);
        for place in places_from(files, self.kept.position().end)? {
            let header = unreadable.unless_damaged(self.reader.header(place))?;
            highest = highest.max(header.map_or(0, |header| header.seq));
        }
        Ok(highest)
    }

    /// The root that the store would go on from.
    pub fn head(&self) -> Head {
        self.kept.position().head
    }

    /// The last `seq` that any readable record names. The damaged bytes may have held later ones.
    pub fn highest_seen(&self) -> Seq {
        self.highest_seen
    }

    /// The shards that would also lose changes from before [`head`](Self::head), each with the `seq`
    /// that it would go back to. Other shards keep their parts of those commits. There are none
    /// unless the last writer was 0.4.0 or earlier, or had [`Options::defers_log_syncs`](crate::Options).
    pub fn setbacks(&self) -> &BTreeMap<ShardId, Seq> {
        &self.setbacks
    }

    /// Drops every commit after [`head`](Self::head), saved or not, and makes the
    /// [`setbacks`](Self::setbacks). After a crash or an error, the store is either still refused
    /// or salvaged.
    pub fn accept_loss(self) -> Result<()> {
        let Self { destination, manifest, checkpointed, kept, copies, reader, .. } = self;
        let files = &destination.files;
        write_again(files, manifest.overview.salt, &reader.mended)?;
        for (shard, state) in kept.written() {
            for log in &state.logs {
                if log.carried_end <= manifest.synced_len(&checkpointed, (shard, log.first_seq)) {
                    continue;
                }
                let file = files.open(log.extent(shard).file, Mode::Create)?;
                let own = copies.of(shard).filter(|copy| copy.log == log.first_seq);
                for copy in own.filter(|copy| copy.offset < log.len) {
                    file.write(&sectors::read(files, copy.source)?, copy.offset)?;
                }
                file.sync()?;
            }
        }
        files.sync_dir(Dir::Logs)?;
        destination.install(kept, manifest.next_table.max(next_table(files, None)?), true)
    }
}

fn check_is_needed(files: &Arc<Files>, manifest: &Manifest, unreadable: Unreadable) -> Result<()> {
    let dir = files.disk().location().display();
    if manifest.overview.replicated {
        return Err(Error::Invalid(format!(
            "{dir} is one copy of a partition: start its node, which repairs it from its peers. \
             If no other node has the data, restore a backup"
        )));
    }
    let read = Layout::open(files).and_then(|mut layout| layout.read_to_end());
    match unreadable.unless_damaged(read.map(Some))? {
        Some(_) => Err(Error::Invalid(format!("{dir} needs no salvage: its commit log is sound"))),
        None => Ok(()),
    }
}

/// Every place from `start` on at which a record could begin.
fn places_from(files: &Files, start: Place) -> Result<impl Iterator<Item = Place> + use<>> {
    let places_in = |name: Name| {
        let offsets = (0..name.segment_size()).step_by(ALIGN as usize);
        offsets.map(move |offset| Place { segment: name.segment_number(), offset })
    };
    Ok(list_segments(files)?.into_iter().flat_map(places_in).skip_while(move |&it| it < start))
}

impl Unreadable {
    /// Takes damage for the end of the log, if it may be given up.
    fn unless_damaged<T>(self, read: Result<Option<T>>) -> Result<Option<T>> {
        match read {
            Err(Error::Damaged { file, shard, detail: Flaw::Unreadable(why) })
                if self == Self::Refuse =>
            {
                let detail = Flaw::Unreadable(format!(
                    "{why}; a read error may pass, so nothing was dropped: try again, or give up \
                     what cannot be read with --drop-unreadable"
                ));
                Err(Error::Damaged { file, shard, detail })
            }
            Err(Error::Damaged { .. }) => Ok(None),
            read => read,
        }
    }
}
