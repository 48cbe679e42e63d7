//! A backup's work under one pin: copies what the place lacks, then writes the record.

use std::collections::BTreeSet;

use shardroot_store::catalog::Landmark;
use shardroot_store::image::{BlobKind, Image, Source};
use shardroot_store::observer::Snapshot;
use shardroot_store::{self as store, Seq};

use crate::copier::Copier;
use crate::error::unless_damaged;
use crate::fork::Dispute;
use crate::hardware::Hardware;
use crate::held::{Held, Unfinished};
use crate::latest::Latest;
use crate::layout::LEASES;
use crate::line;
use crate::owner::Owner;
use crate::pack::{self, Needs, PackId, Packer, Stock, unless_refused};
use crate::record::{self, Contents, History, Numbers, Record, Trailer, newest_readable};
use crate::work::Meter;
use crate::{
    Covered, Damage, Error, Lease, Made, Place, Result, Scope, Work, ages, descent, history,
    inherit, newest,
};

/// One in so many backups uses no shared pack that has anything dead, so that deleted values go with
/// no compaction on request. It is a day at the default period.
const REPACK_EVERY: u64 = 96;
/// A full backup that has copied nothing for this many microseconds is given up, and prunes take its packs.
const FULL_PATIENCE: u64 = 86_400_000_000;

/// One try at a backup.
pub struct Attempt<'a> {
    pub latest: &'a Latest,
    pub place: &'a Place,
    pub scope: Scope,
    pub work: &'a Work,
}

/// How a try ended, if it did not fail.
pub enum Ended {
    Made(Made),
    /// The place has a backup at this later `seq`.
    Behind(Seq),
    /// Another backup took its number.
    Overtaken,
    /// The store has [forked](crate::fork), or may have.
    Forked(Dispute),
}

/// What one try hands on to the next.
#[derive(Default)]
pub struct Progress {
    /// Bytes of the store that the last try began without.
    pub lacking: u64,
    unfinished: Unfinished,
    /// The commits copied so far, and the image that they lead to. The node may have dropped them.
    history: Option<(History, Image)>,
    /// The purge mark and the copy that the last try saw.
    marks: (Option<u64>, u64),
    damaged: BTreeSet<PackId>,
    /// The last erasure, and the packs that were there when it was first seen.
    before_erasure: Option<(Erasure, BTreeSet<PackId>)>,
    /// The number that a full backup names its packs for, and the place's last full one by then.
    full: Option<(u64, u64)>,
    /// The backup that the store was seen to go on from. It may have dropped that history since.
    followed: Option<u64>,
    /// The store was given time to reach the place's newest backup, and did not.
    pub is_behind: bool,
}

/// A purge's mark, and the [`Image::compactions`].
type Erasure = (Option<u64>, (u64, usize));

/// What a try found in the place and the directory.
struct Scene {
    snapshot: Snapshot,
    owner: Owner,
    hardware: Option<Hardware>,
    landmark: Option<(Landmark, bool)>,
    numbers: Numbers,
    /// The packs that `last` needs, and those of full or unfinished backups.
    stock: Stock,
    /// The newest record that can be read.
    last: Option<Record>,
    /// Its contents, if it is the newest of all and they are whole. A prune may take any other.
    contents: Option<Contents>,
    /// What is wrong with those contents, if they are proven to be damaged.
    damage: Option<String>,
    /// The line that this backup continues.
    line: Option<u64>,
    /// See [`Numbers::last_full`].
    last_full: u64,
    purge: Option<u64>,
    copy: u64,
    /// The place may have values that the store has been purged of since.
    was_purged: bool,
    /// Or that a compaction on request has removed.
    was_compacted: bool,
}

impl Progress {
    pub fn avoiding(damage: &[Damage]) -> Self {
        let damaged = damage.iter().filter_map(|it| PackId::parse(&it.object)).collect();
        Self { damaged, ..Self::default() }
    }
}

impl Scene {
    fn number(&self) -> u64 {
        self.numbers.newest() + 1
    }

    /// The backup whose packs may be used.
    fn parent(&self) -> Option<(&Record, &Contents)> {
        self.last.as_ref().zip(self.contents.as_ref())
    }

    /// The backup that its history starts from, whether or not its packs can be read today. Another
    /// line's history leads elsewhere.
    fn base(&self) -> Option<&Record> {
        self.last.as_ref().filter(|_| self.line.is_some())
    }
}

impl Attempt<'_> {
    pub fn run(&self, progress: &mut Progress) -> Result<Ended> {
        let snapshot = self.latest.snapshot.clone().with_used_numbers();
        let (place, snapshot) = (self.place, snapshot.in_background()?);
        let numbers = Numbers::list(place)?;
        let mut last = newest_readable(place, &numbers)?;
        if let Some(last) = last.as_mut().filter(|it| progress.followed == Some(it.number)) {
            last.landmark = None;
        }
        let (known, may_wait) = (snapshot.head().seq, !self.scope.take_over && !progress.is_behind);
        let is_ahead = |last: &&Record| last.info == snapshot.info() && last.head.seq > known;
        if let Some(ahead) = last.as_ref().filter(is_ahead).filter(|_| may_wait) {
            return Ok(Ended::Behind(ahead.head.seq));
        }
        let mut scene = match self.survey(snapshot, numbers, last)? {
            Ok(scene) => scene,
            Err(fork) => return Ok(Ended::Forked(fork)),
        };
        progress.followed = scene.base().map(|base| base.number);
        scene.stock.0.retain(|pack, _| !progress.damaged.contains(pack));
        // The commits that an earlier try copied may have what has been purged since.
        let marks = (scene.purge, scene.copy);
        if std::mem::replace(&mut progress.marks, marks) != marks {
            progress.history = None;
        }
        if self.scope.take_over {
            // The lease may be alone in knowing for how long the earlier owner stayed idle, or that
            // it made a later backup.
            if let Some(last) = &scene.last {
                self.note_current(last, Covered::known_for(place, last)?);
                if Covered::leased_after(place, &place.list(LEASES)?, last)?.is_some() {
                    newest::note_missing(place, last.number + 1)?;
                }
            }
            Lease::cede(place, scene.owner, scene.snapshot.info().epoch)?;
        }
        if let Some(made) = self.repeated(&scene)? {
            return Ok(Ended::Made(made));
        }
        let is_overtaken = || Numbers::list(place).is_ok_and(|it| it.newest() >= scene.number());
        match self.work.run_in_background(|meter| self.make(&scene, progress, meter)) {
            // A prune then removes its packs, even one that is being written.
            Err(Error::Place(_) | Error::Damaged { .. } | Error::Refused { .. })
                if is_overtaken() =>
            {
                Ok(Ended::Overtaken)
            }
            ended => ended,
        }
    }

    /// The inner error is that of [`line::continued`].
    fn survey(
        &self,
        snapshot: Snapshot,
        numbers: Numbers,
        last: Option<Record>,
    ) -> Result<Result<Scene, Dispute>> {
        let (place, owner) = (self.place, Owner::of(&snapshot)?);
        let is_needed = |pack| last.as_ref().is_some_and(|last| last.needs.0.contains_key(&pack));
        let stock = Stock::list_some(place, |it| it.backup > numbers.newest() || is_needed(it))?;
        let newest = last.as_ref().filter(|last| last.number == numbers.newest());
        let read = newest.map_or(Ok(None), |it| unless_refused(it.contents(place, &stock)));
        let damage = read.as_ref().err().map(Error::to_string);
        let contents = unless_damaged(read)?.flatten();
        let image = contents.as_ref().map(|contents| &contents.image);
        let dir = snapshot.env().disk.location();
        let hardware = (!owner.replicated).then(|| Hardware::of(dir)).transpose()?;
        let ours = (&snapshot, &owner, hardware);
        let continued = |last| line::continued(place, (last, image), ours, self.scope.take_over);
        let line = match last.as_ref().map_or(Ok(Ok(None)), continued)? {
            Ok(line) => line,
            Err(fork) => return Ok(Err(fork)),
        };
        // A purge ends only once no pin is older, so the snapshot is from after the one that it marks.
        let purge = line::purge_of(&snapshot)?;
        let copy = line::copy_of(&snapshot);
        let noted = last.as_ref().and_then(|last| last.trailer);
        // A copy that was rebuilt has lost its mark. A purge would have ended its history too.
        let may_be_rebuilt = noted.is_none_or(|noted| noted.copy != copy);
        let was_purged = match last.as_ref().filter(|last| last.info == snapshot.info()) {
            _ if noted.and_then(|noted| noted.purge) != purge => true,
            _ if !may_be_rebuilt => false,
            Some(last) => history::start(&snapshot)? >= last.head.seq.max(1),
            // An unfinished first backup may have left packs. Only a replica is ever rebuilt.
            None => snapshot.catalog().overview.replicated && history::start(&snapshot)? > 0,
        };
        let none = Image::empty(snapshot.info());
        // Release 0.6.0 noted a compaction in its image, but kept the old values' packs.
        let has_repacked =
            !is_of_level_six(&snapshot) || last.as_ref().is_some_and(|it| it.is_of_level_six);
        let was_compacted =
            image.filter(|_| has_repacked).unwrap_or(&none).is_compacted_in(snapshot.catalog());
        let last_full = match &last {
            Some(last) if noted.is_some() && last.number == numbers.newest() => last.last_full(),
            _ => numbers.last_full(place),
        };
        Ok(Ok(Scene {
            snapshot,
            owner,
            hardware,
            // Also for a backup that is a repeat, in case the first had no answer.
            landmark: descent::landmark(self.latest),
            numbers,
            stock,
            last,
            contents,
            damage,
            line,
            last_full,
            purge,
            copy,
            was_purged,
            was_compacted,
        }))
    }

    /// The newest backup, if it is all that a new one would be.
    fn repeated(&self, scene: &Scene) -> Result<Option<Made>> {
        let Scene { snapshot, owner, stock, .. } = scene;
        let is_repeat = |base: &&Record| {
            let same_owner = (base.owner, base.hardware) == (Some(*owner), scene.hardware)
                || !self.scope.take_over;
            let is_wanted_anew = self.scope.full || scene.was_purged || scene.was_compacted;
            (base.head, base.label()) == (snapshot.head(), owner.label)
                && same_owner
                && !is_wanted_anew
        };
        let Some(same) = scene.base().filter(is_repeat) else { return Ok(None) };
        let has_all = |it: &Contents| it.image.has_used_numbers_of(snapshot);
        if !scene.contents.as_ref().is_some_and(has_all)
            || unless_damaged(stock.meets(&same.needs))?.is_none()
        {
            return Ok(None);
        }
        // A later record has gone missing, and only a new backup makes up for that.
        let noted = newest::noted(self.place)?;
        if noted > same.number {
            return Ok(None);
        }
        self.place.sync_records()?;
        if noted < same.number {
            newest::note(self.place, same.number);
        }
        self.note_current(same, self.latest.current_at);
        self.note_ages(scene, same);
        Ok(Some(Made::of(same, &scene.numbers, 0)))
    }

    /// The backup stands even in a place that is full, or takes no object twice.
    fn note_current(&self, record: &Record, until: u64) {
        if until > record.current_at
            && let Err(error) = Covered::note(self.place, record, until)
        {
            tracing::warn!("--at will not know for how long the store stayed unchanged: {error}");
        }
    }

    fn note_ages(&self, scene: &Scene, newest: &Record) {
        // The scene's snapshot cannot ask a node for its stopwatch.
        let (numbers, snapshot) = (&scene.numbers, &self.latest.snapshot);
        if let Err(error) = ages::note(self.place, numbers, newest, snapshot, self.scope.take_over)
        {
            tracing::warn!("old backups will be pruned late: {error}");
        }
    }

    fn make(&self, scene: &Scene, progress: &mut Progress, meter: &Meter) -> Result<Ended> {
        let (place, Scene { snapshot, last, line, .. }) = (self.place, scene);
        let source = Source::new(snapshot.clone());
        let (image, number) = (source.image(), scene.number());
        let (version, pages) = (shardroot_store::format::VERSION, image.pages());
        let named_for = self.name_packs(scene, progress);
        let trailer = self.trailer(scene, named_for)?;
        let held = self.held(scene, image, progress)?;
        let packer = Packer::new(place, snapshot, named_for, held.chunks.values().copied());
        let copier = Copier { source: &source, packer: &packer, meter, held: &held };
        progress.lacking = copier.lacking().map(|blob| blob.len).sum();
        // Logs and history are compressed, so only the tables' size is known.
        let tables = copier.lacking().filter(|blob| blob.kind == BlobKind::Table);
        place.expect_room(tables.map(|table| table.len).sum())?;
        meter.expect(progress.lacking);
        let mut copy = || {
            // History first, since the node drops it as it ages.
            let earlier = progress.history.as_ref();
            let history = (!self.scope.skip_history)
                .then(|| self.history(scene, earlier, &packer, meter))
                .transpose()?;
            if let Some(Ok(history)) = &history {
                progress.history = Some((history.clone(), image.clone()));
            }
            Ok((history, copier.blobs()?))
        };
        let (history, (stored, store_bytes)) = match copy() {
            // What was read is kept for the next pin.
            Err(lost @ Error::Store(store::Error::Unavailable(_))) => {
                return packer.finish().and(Err(lost));
            }
            copied => copied?,
        };
        let mut record = Record {
            version,
            is_of_level_six: is_of_level_six(snapshot),
            number,
            info: image.info(),
            head: image.head(),
            time: self.latest.now(),
            current_at: self.latest.current_at,
            line: line.unwrap_or(number),
            writer_line: image.line(),
            owner: Some(scene.owner),
            store_bytes,
            image: record::store_image(&packer, &pages)?,
            index: record::store_index(&packer, &stored)?,
            needs: Needs::default(),
            history: history.clone().and_then(Result::ok),
            trailer: Some(trailer),
            hardware: scene.hardware,
            landmark: scene.landmark.filter(|_| version > 4),
        };
        let blob_chunks = stored.iter().flat_map(|blob| &blob.chunks);
        record.needs = record.description().chain(blob_chunks).collect();
        let packed = packer.finish()?;
        let Some(written) = publish(place, &record)? else { return Ok(Ended::Overtaken) };
        self.note_ages(scene, &record);
        let made = Made::of(&record, &scene.numbers, packed + written);
        let after = last.as_ref().filter(|_| line.is_some()).map(|last| last.head.seq);
        let gap = history.and_then(|history| match history {
            Ok(history) => history.base.and(scene.damage.clone()),
            Err(why) => Some(why),
        });
        match (after.filter(|&after| after < made.head.seq), gap) {
            (Some(after), Some(why)) => Err(Error::Gap {
                made: Made { from_seq: made.head.seq, ..made }.into(),
                after,
                why,
            }),
            _ => Ok(Ended::Made(made)),
        }
    }

    /// The number that its packs are named for.
    fn name_packs(&self, scene: &Scene, progress: &mut Progress) -> u64 {
        if !self.scope.full {
            return scene.number();
        }
        // Once another backup has given its packs up, a prune may be removing them. So it starts over.
        if progress.full.take_if(|(_, seen)| *seen != scene.last_full).is_some() {
            progress.history = None;
        }
        progress.full.get_or_insert((pack::FULL + scene.number(), scene.last_full)).0
    }

    fn trailer(&self, scene: &Scene, named_for: u64) -> Result<Trailer> {
        let Scene { snapshot, owner, last, line, purge, .. } = scene;
        let now = self.latest.now();
        let (start, earlier_until) = match last {
            Some(last) if line.is_some() => (last.start(false), 0),
            Some(last) => (
                line::start(snapshot, owner, Some(last), now)?,
                Covered::known_for(self.place, last)?,
            ),
            None => (line::start(snapshot, owner, None, now)?, 0),
        };
        let bytes = scene.stock.of_unfinished_full(scene.last_full).map(|(_, len)| len).sum();
        let noted = last.as_ref().and_then(|last| last.trailer).map(|it| it.unfinished_full);
        let unfinished_full = noted.filter(|noted| noted.0 == bytes).unwrap_or((bytes, now));
        let is_abandoned = bytes > 0 && now.saturating_sub(unfinished_full.1) > FULL_PATIENCE;
        let last_full = match (self.scope.full, scene.was_purged || is_abandoned) {
            (true, _) => named_for,
            // What an interrupted full backup left may have the purged values too.
            (false, true) => pack::FULL + scene.number(),
            (false, false) => scene.last_full,
        };
        Ok(Trailer {
            start,
            earlier_until,
            last_full,
            purge: *purge,
            copy: scene.copy,
            unfinished_full,
        })
    }

    /// What need not be copied.
    fn held(&self, scene: &Scene, image: &Image, progress: &mut Progress) -> Result<Held> {
        let (mut held, full, stock) = (Held::default(), self.scope.full, &scene.stock);
        if let Some((record, contents)) = scene.parent().filter(|_| !full) {
            held.add_backup(stock, record, contents);
        }
        let (newest, last_full) = (scene.numbers.newest(), scene.last_full);
        let ours = |pack: PackId| match full {
            true => pack.is_pending(newest, last_full),
            false => pack.backup == newest + 1,
        };
        held.add_lists(progress.unfinished.read(self.place, stock, ours, full)?);
        if scene.was_purged || scene.was_compacted || scene.number().is_multiple_of(REPACK_EVERY) {
            let erasure = (scene.purge, image.compactions());
            progress.before_erasure.take_if(|(seen, _)| *seen != erasure);
            let all = || (erasure, stock.0.keys().copied().collect());
            let (_, old) = progress.before_erasure.get_or_insert_with(all);
            // To use one chunk of a pack is to keep all that shares it.
            let live = held.wholly_live(self.place, stock, image)?;
            let is_suspect = |pack| old.contains(&pack) && !live.contains(&pack);
            held.retain(|chunk| !(chunk.may_share() && is_suspect(chunk.pack)));
        }
        Ok(held)
    }

    /// The inner error says why the store cannot give the commits since the last backup.
    fn history(
        &self,
        scene: &Scene,
        earlier: Option<&(History, Image)>,
        packer: &Packer,
        meter: &Meter,
    ) -> Result<Result<History, String>> {
        let Scene { snapshot, numbers, .. } = scene;
        // A store that has all its commits needs no base that is in doubt.
        let needs_none = scene.contents.is_none() && history::start(snapshot)? == 0;
        let mut begun = History::after(scene.base().filter(|_| !needs_none));
        if scene.line.is_none() {
            // A copy of another line's commits goes with the backup that it starts from. With none it
            // outlasts that line, which a replica that may have lost its purge mark must not risk.
            let packer_for = |theirs: &History| {
                let is_safe = scene.purge.is_none() && (theirs.base.is_some() || !scene.was_purged);
                is_safe.then_some(packer)
            };
            let stock = Stock::list(self.place)?;
            let inherited = inherit::history(self.place, numbers, &stock, snapshot, packer_for)?;
            begun = inherited.unwrap_or(begun);
        }
        if let Some((copied, end)) = earlier
            && copied.base == begun.base
            && history::goes_on_from(snapshot, end)?
        {
            begun = copied.clone();
        }
        history::copy(snapshot, begun, packer, meter)
    }
}

/// Gives the record's length, unless its number is taken.
fn publish(place: &Place, record: &Record) -> Result<Option<u64>> {
    let of_history: Needs = record.history.iter().flat_map(History::chunks).collect();
    let is_needed = |pack| [&record.needs, &of_history].iter().any(|it| it.0.contains_key(&pack));
    let (bytes, stock) = (record.encode(place)?, Stock::list_some(place, is_needed)?);
    // Asking first covers a number that was taken so long ago that a prune has freed it again.
    if Numbers::list(place)?.newest() >= record.number {
        return Ok(None);
    }
    // In hours, a volume can be unmounted, or a bucket's own rules can expire packs.
    stock.meets(&record.needs)?;
    stock.meets(&of_history)?;
    let len = bytes.len() as u64;
    if !place.put_new(&record::name(record.number), bytes)? {
        return Ok(None);
    }
    newest::note(place, record.number);
    Ok(Some(len))
}

impl Made {
    fn of(record: &Record, numbers: &Numbers, bytes_copied: u64) -> Self {
        let from_seq = record.first_seq(&numbers.kept);
        Self { number: record.number, head: record.head, bytes_copied, from_seq }
    }
}

fn is_of_level_six(snapshot: &Snapshot) -> bool {
    snapshot.levels().level >= store::Level::SIX
}
