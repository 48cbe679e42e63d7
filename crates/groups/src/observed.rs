//! Reads groups from a snapshot, as an observer of a pooled directory does.

use std::time::Duration;

use bytes::Bytes;
use shardroot_store::catalog;
use shardroot_store::observer::Snapshot;
use shardroot_store::timers::Skew;
use shardroot_store::{
    Answer, DEEDS_SHARD, Error, Group, Item, Read, Result, Retention, Scan, Seq,
};

use crate::keeper::{DEPARTED, decided_key};
use crate::keys::{self, Copy};
use crate::loads::{self, KeyAges};
use crate::records::{self, Part, Pass, Saved, Site, Stage, State, Survey, decode};
use crate::timers::{self, Timer};
use crate::{Ages, Host, Letters, Outbox, Position, Positions, Translator};

/// The groups of one store at one root.
pub struct Observed {
    snapshot: Snapshot,
    survey: Survey,
    shows_sealed: bool,
    is_timeless: bool,
    /// For each part that it leaves out as replaced, the key of the record that says so.
    replaced: Vec<Bytes>,
}

/// A key of a group.
pub struct Entry {
    /// The group's name.
    pub group: Bytes,
    /// The lane's.
    pub lane: Bytes,
    /// With the key as its caller wrote it.
    pub item: Item,
    /// That of its copy.
    pub tenure: Seq,
    /// If it stands for a timer on that key, and so has no value: how long that had still to run, and
    /// its [id](Timer::id).
    pub timer: Option<(Duration, Option<u64>)>,
    /// The key's least age, if that was asked for.
    pub age: Option<Duration>,
}

/// What a store's records say of the time in one of its copies.
#[derive(Clone)]
pub struct Calendar {
    skew: Skew,
    /// The ages that it came with.
    came: Option<Saved<Ages>>,
    /// The rules that hold for all groups.
    pub pool_rules: Vec<Retention>,
}

/// The time in one copy.
pub struct Moment {
    /// On its clock, if that has started.
    now: Option<u64>,
    /// Those of its versions, if they are wanted.
    ages: Option<Ages>,
}

impl Calendar {
    /// The moment at which its partition has this `clock`, and its commits these `ages`.
    pub fn at(&self, clock: Option<u64>, ages: Option<&catalog::Ages>) -> Moment {
        let sample = |ages: &catalog::Ages| Ages::sample(|age| ages.seq_older_than(age));
        let ages = ages.map(|it| sample(it).of_copy(self.came.as_ref()));
        Moment { now: clock.map(|time| self.skew.to_copy(time)), ages }
    }
}

impl Observed {
    /// Shows the ranges that are served at the `snapshot`'s root. If it `shows_sealed`, it adds the other
    /// complete copies, which may be out of date.
    pub fn new(snapshot: Snapshot, shows_sealed: bool) -> Result<Self> {
        if !snapshot.info().is_pooled() {
            return Err(Error::Invalid("this store is plain, and holds no groups".into()));
        }
        let site = Site { partition: 0, origin: snapshot.info().into() };
        let entries = snapshot.items(Survey::scan()).collect::<Result<Vec<_>>>()?;
        Ok(Self {
            survey: Survey::new(site, snapshot.head().seq, &entries)?,
            snapshot,
            shows_sealed,
            is_timeless: false,
            replaced: Vec::new(),
        })
    }

    /// If it `is_timeless`, timers have the time that they had left at its root, and not now.
    pub fn timeless(self, is_timeless: bool) -> Self {
        Self { is_timeless, ..self }
    }

    /// Leaves out the copies that others have replaced, if their letters may not have arrived. Only their
    /// successors can ever show that. They count as [departed](Self::last_departure).
    pub fn without_frozen_letters(mut self) -> Result<Self> {
        let mut old = Vec::from_iter(self.shown().cloned());
        old.sort_by_key(|it| std::cmp::Reverse(it.tenure()));
        for part in old {
            let Some(proof) = self.replacement_of(&part)? else { continue };
            let (letters, mut have_arrived) =
                (Letters::new(part.value.copy, |it| self.snapshot.scan(it)), true);
            for outbox in letters.outboxes(&part.value.positions) {
                have_arrived = have_arrived && self.has_delivered(&outbox?, Seq::MAX)?;
            }
            if !have_arrived {
                self.survey.parts.retain(|it| *it != part);
                self.replaced.push(proof);
            }
        }
        Ok(self)
    }

    /// The key of a record that was written after another copy took the place of `part`.
    fn replacement_of(&self, part: &Saved<Part>) -> Result<Option<Bytes>> {
        Ok(match &part.value.state {
            _ if self.survey.is_stale(&part.value) => None,
            State::Left(_) => Some(part.value.key()),
            State::Sealed(by) => {
                let key = decided_key(by.target.partition);
                let found = self.snapshot.get(DEEDS_SHARD, &key)?;
                let decided = found.map(|it| decode::<(Site, Seq)>(&it.value)).transpose()?;
                decided.filter(|it| it.0 == by.source && it.1 >= part.version).map(|_| key)
            }
            State::Owned | State::Incoming(_) => None,
        })
    }

    /// Whether the store is being retired, and has no copy left.
    pub fn is_retired(&self) -> bool {
        self.survey.retirement.is_some() && self.survey.parts.is_empty()
    }

    /// The part that it shows of `group`. Across stores, the one with the highest tenure counts.
    pub fn part(&self, group: &Group) -> Result<&Saved<Part>> {
        group.check().map_err(Error::Invalid)?;
        self.part_at(Position::of(&group.name)).ok_or_else(|| {
            let (name, seq) = (group.name.escape_ascii(), self.survey.seq);
            Error::Moved(format!("this store does not serve group \"{name}\" at seq {seq}"))
        })
    }

    /// Makes `reads` of `group`, whose shards are the numbers of its lanes.
    pub fn read(&self, group: &Group, mut reads: Vec<Read>) -> Result<Vec<Answer>> {
        let (copy, position) = (self.part(group)?.value.copy, Position::of(&group.name));
        Translator::default().reads((group, position), copy, &mut reads).map_err(Error::Invalid)?;
        let mut answers = self.snapshot.read(&reads)?.answers;
        for answer in &mut answers {
            let Answer::Page(page) = answer else { continue };
            for key in page.entries.iter_mut().map(|it| &mut it.key).chain(&mut page.cursor) {
                *key = key.slice(keys::prefix_len(key)..);
            }
        }
        Ok(answers)
    }

    /// That of `part`.
    pub fn calendar(&self, part: &Part) -> Result<Calendar> {
        let came = self.snapshot.get(DEEDS_SHARD, &records::ages_key(part.copy))?;
        Ok(Calendar {
            skew: self.survey.skew(part.copy),
            came: came.map(|it| records::saved(&it.value, it.version)).transpose()?,
            pool_rules: Host::shared_rules(|it| self.snapshot.scan(it))?,
        })
    }

    /// The retention rules that hold for `group`: its own, and then the pool's.
    pub fn rules(&self, group: &Group) -> Result<Vec<Retention>> {
        let own = Host::rules_at(&self.snapshot, self.part(group)?.value.copy, &group.name)?;
        Ok([own, Host::shared_rules(|it| self.snapshot.scan(it))?].concat())
    }

    /// The keys of the lanes that `group` lists, or of all its lanes, after their timers. With no
    /// group, those of every one.
    /// That is refused while some may be served nowhere, unless sealed copies are shown.
    pub fn entries(
        &self,
        group: Option<&Group>,
        has_ages: bool,
    ) -> Result<impl Iterator<Item = Result<Entry>>> {
        let mut scans = Vec::new();
        match group.map(|group| Ok::<_, Error>((group, self.part(group)?))).transpose()? {
            Some((group, part)) => scans.push((part, part.value.copy.scans(group))),
            None if !self.shows_sealed && self.awaits_reconcile() => {
                let why = "this store was restored or recovered, and serves no group until it is \
                           reconciled: add --sealed for the copies that it has";
                return Err(Error::Moved(why.into()));
            }
            None if !self.shows_sealed && self.awaits_take()? => {
                let why = "some groups are about to move here, and no directory may serve them \
                           just now: try again, or read every directory with --sealed";
                return Err(Error::Moved(why.into()));
            }
            None => {
                for (part, own) in self.latest() {
                    let spans = |at| own.intervals().map(move |it| part.value.copy.span(at, it));
                    scans.push((part, part.value.copy.all_shards().flat_map(spans).collect()));
                }
            }
        }
        let clock =
            if self.is_timeless { self.snapshot.clock_at_root() } else { self.snapshot.clock() };
        let ages = has_ages.then(|| self.snapshot.commit_ages());
        let mut all = Vec::new();
        for (part, scans) in scans {
            let moment = self.calendar(&part.value)?.at(clock, ages.as_ref());
            all.push(entries((&self.snapshot, moment), part, group.cloned(), scans)?);
        }
        Ok(all.into_iter().flatten())
    }

    /// The outboxes of `group`, or of every one, that have letters, waiting or kept.
    pub fn outboxes(&self, group: Option<&Group>) -> Result<Vec<Outbox>> {
        let letters =
            |part: &Saved<Part>| Letters::new(part.value.copy, |it| self.snapshot.scan(it));
        if let Some(group) = group {
            return letters(self.part(group)?).outboxes_of(&group.name);
        }
        let mut all = Vec::new();
        for part in self.shown() {
            all.extend(letters(part).outboxes(&part.value.positions).collect::<Result<Vec<_>>>()?);
        }
        Ok(all)
    }

    /// Whether it shows that the letters of `outbox` up to the id `last` have arrived. A restored store
    /// can only if it has their receiver too, since any other may have gone further back.
    pub fn has_delivered(&self, outbox: &Outbox, last: Seq) -> Result<bool> {
        let part = self.part_at(outbox.position()).map(|it| &it.value);
        let Some(part) = part else { return Ok(false) };
        let letters_of = |part: &Part| Letters::new(part.copy, |it| self.snapshot.scan(it));
        let letters = letters_of(part);
        if self.survey.is_stale(part) {
            let Some(receiver) = self.part_at(Position::of(&outbox.to)) else { return Ok(false) };
            if !letters.are_in(outbox, &letters_of(&receiver.value))? {
                return Ok(false);
            }
        }
        Ok(letters.first_waiting(outbox)?.is_none_or(|id| id > last) && !self.doubts(outbox)?)
    }

    /// Whether the receiver of `outbox` may have gone back since it was seen to have those letters.
    pub fn doubts(&self, outbox: &Outbox) -> Result<bool> {
        let Some(part) = self.part_at(outbox.position()) else { return Ok(false) };
        Letters::new(part.value.copy, |it| self.snapshot.scan(it)).are_in_doubt(outbox)
    }

    /// Where the groups that it shows lie. Snapshots of a pool's stores are of different moments, so
    /// they have every group only if these cover all.
    pub fn positions(&self) -> Positions {
        self.shown().map(|it| &it.value.positions).collect()
    }

    /// The same by tenure. Across stores the highest counts, also for a group of which it has no key.
    pub fn tenures(&self) -> impl Iterator<Item = (Seq, Positions)> {
        self.latest()
            .filter(|it| !it.1.is_empty())
            .filter_map(|(it, own)| Some((it.tenure()?, own)))
    }

    /// How long ago, at least, it last ceased to show some groups. A snapshot of their target from before
    /// then may lack them too. A restored store is of a moment that its reader chose, and gives none.
    pub fn last_departure(&self) -> Result<Option<Duration>> {
        if self.awaits_reconcile() {
            return Ok(None);
        }
        let is_hidden = |it: &&Saved<Part>| {
            !self.shows_sealed && it.tenure().is_some() && !self.survey.serves(&it.value)
        };
        let keys = self.survey.parts.iter().filter(is_hidden).map(|it| it.value.key());
        let keys = keys.chain(self.replaced.iter().cloned());
        let found = keys.chain([DEPARTED.into()]).map(|key| self.snapshot.get(DEEDS_SHARD, &key));
        let last =
            found.collect::<Result<Vec<_>>>()?.into_iter().flatten().map(|it| it.version).max();
        let item = |version| Item { key: DEPARTED.into(), value: Bytes::new(), version };
        last.map(|it| Ok(self.snapshot.ages()?.of_entry(DEEDS_SHARD, &item(it)))).transpose()
    }

    /// Whether a move to this store has come so far that its source may have sealed.
    fn awaits_take(&self) -> Result<bool> {
        let Some((_, booked)) = self.survey.incoming() else { return Ok(false) };
        let found = self.snapshot.get(DEEDS_SHARD, &Stage::key(booked.id))?;
        let stage = found.map(|it| decode(&it.value)).transpose()?;
        Ok(matches!(stage, Some(Stage::Copying(it)) if it.pass == Pass::Follow))
    }

    /// An outbox with a letter that may not have arrived, whose receiver it shows too. With a `group`,
    /// that is both its sender and its receiver.
    pub fn waits_within(&self, group: Option<&Group>) -> Result<Option<Outbox>> {
        for outbox in self.outboxes(group)? {
            if group.is_none_or(|it| it.name == outbox.to)
                && self.part_at(Position::of(&outbox.to)).is_some()
                && !self.has_delivered(&outbox, Seq::MAX)?
            {
                return Ok(Some(outbox));
            }
        }
        Ok(None)
    }

    /// Whether it was restored or recovered, and serves nothing yet.
    pub fn awaits_reconcile(&self) -> bool {
        let mut parts = self.survey.parts.iter().map(|it| &it.value);
        parts.any(|part| part.state == State::Owned && self.survey.is_stale(part))
    }

    fn shown(&self) -> impl Iterator<Item = &Saved<Part>> {
        self.survey.parts.iter().filter(|part| {
            self.survey.serves(&part.value) || (self.shows_sealed && part.tenure().is_some())
        })
    }

    /// Each part that it shows, with the positions of which it has no later one.
    fn latest(&self) -> impl Iterator<Item = (&Saved<Part>, Positions)> {
        self.shown().map(|part| {
            let later = self.shown().filter(|it| it.tenure() > part.tenure());
            (part, part.value.positions.without(&later.map(|it| &it.value.positions).collect()))
        })
    }

    fn part_at(&self, position: Position) -> Option<&Saved<Part>> {
        let parts = self.shown().filter(|part| part.value.positions.contains(position));
        parts.max_by_key(|part| part.tenure())
    }
}

impl Entry {
    /// What [`Observed::entries`] gives of `group`, from a `snapshot` that has only the shards of its
    /// `part`, at that `moment`.
    pub fn all_of(
        (snapshot, moment): (&Snapshot, Moment),
        part: &Saved<Part>,
        group: &Group,
    ) -> Result<impl Iterator<Item = Result<Self>>> {
        group.check().map_err(Error::Invalid)?;
        entries((snapshot, moment), part, Some(group.clone()), part.value.copy.scans(group))
    }
}

/// `scans` are those of `group`, or else of whole positions. Of own keys, only timers are given.
fn entries(
    (snapshot, Moment { now, ages }): (&Snapshot, Moment),
    part: &Saved<Part>,
    group: Option<Group>,
    scans: Vec<Scan>,
) -> Result<impl Iterator<Item = Result<Entry>>> {
    let copy = part.value.copy;
    // Only a partition whose clock has started has timers or loads.
    let own = |of_group: fn(Copy, &[u8]) -> Scan| match &group {
        _ if now.is_none() => Vec::new(),
        Some(group) => vec![of_group(copy, &group.name)],
        None => scans.iter().filter(|it| it.shard == copy.first_shard).cloned().collect(),
    };
    let items = |scans: Vec<Scan>| scans.into_iter().flat_map(|scan| snapshot.items(scan));
    let loads = items(own(|copy, name| loads::scan(copy, &copy.group_prefix(name))));
    let (ages, queues) =
        (ages.map(|it| KeyAges::new(it, now, loads)).transpose()?, own(timers::scan));
    let name = |key: &Bytes| {
        let start = key.iter().position(|byte| *byte == b'/')? + 1;
        Some(keys::group_in(&key.slice(start..keys::group_len(key)))?.1)
    };
    let entry = move |item: Item| {
        let (lane, group) = (keys::lane_of(&item.key)?.into(), name(&item.key)?);
        let key = item.key.slice(keys::prefix_len(&item.key)..);
        let age = ages.as_ref().map(|it| it.of(item.version));
        Some(Entry {
            group,
            lane,
            item: Item { key, ..item },
            tenure: part.tenure()?,
            timer: None,
            age,
        })
    };
    let timer = move |stored: &Item| {
        let is_wanted = |it: &Timer| group.as_ref().is_none_or(|group| it.is_in(group));
        let Timer { lane, key, left, id } = Timer::of(stored, now?).filter(is_wanted)?;
        let item = Item { key, value: Bytes::new(), version: stored.version };
        Some(Entry {
            group: name(&stored.key)?,
            lane,
            item,
            tenure: part.tenure()?,
            timer: Some((left, id)),
            age: None,
        })
    };
    let entries = items(scans).filter_map(move |item| item.map(&entry).transpose());
    let running = move |stored: Item| match timer(&stored) {
        Some(_) if timers::has_ended(copy, &stored, |shard, key| snapshot.get(shard, key))? => {
            Ok(None)
        }
        found => Ok(found),
    };
    Ok(items(queues).filter_map(move |item| item.and_then(&running).transpose()).chain(entries))
}
