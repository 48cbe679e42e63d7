//! The deeds that this node last saw, by which it places a group's request.
//!
//! They may be out of date, since the store checks the tenure again. They are read before a request
//! is placed, so they lack none that its caller has seen.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use rangemap::RangeMap;
use shardroot_groups::doubts::may_lack_attempt;
use shardroot_groups::records::{Site, Survey};
use shardroot_groups::timers::Agenda;
use shardroot_groups::{Author, Position, Seat, Translator, keys};
use shardroot_store::{
    Answer, ByKey, Cause, Commit, CommitError, Deed, Error, Group, Page, Read, Reads, Result, Store,
};
use shardroot_wire::status_of;
use tonic::Status;

use super::meter::Meter;
use crate::Replica;
use crate::service::blocking;
use crate::upgrade::{Unfinished, Upgrade};

pub(super) const PLAIN: &str = "this partition is plain, and holds no groups: name a shard, or use a \
                     partition that was made with --groups";
const POOLED: &str = "this partition holds groups, so its shards have no numbers: name a group";
const UNBOUND: &str =
    "a group's commit with `born` needs `Group.tenure`, as Groups.Ranges gives it";

thread_local! {
    static TRANSLATOR: RefCell<Translator> = RefCell::default();
}

#[derive(Default)]
pub(crate) struct Deeds {
    /// Held by the one caller that builds a view, which has every legal hold, for all the others.
    building: tokio::sync::Mutex<()>,
    view: RwLock<Option<Arc<View>>>,
    pub(super) meter: Arc<Meter>,
    pub(super) agenda: Arc<Agenda>,
    pub(super) waiting: super::timers::Waiting,
    pub upgrade: Upgrade,
}

/// A store's deeds at one root.
pub(crate) struct View {
    pub survey: Survey,
    /// Indexes `seats`.
    positions: RangeMap<u64, usize>,
    seats: Vec<(Seat, Arc<Deed>)>,
    meter: Arc<Meter>,
}

/// The same for the commits of one message. A plain store has none.
pub(crate) struct Placer<'a>(Option<(Arc<View>, Store)>, &'a dyn Replica, Option<Unfinished>);

/// The same for reads that begin together. Those of one seat share a handle, since each clone of one
/// changes counts that every core uses.
pub(crate) struct Aimer<'a> {
    deeds: &'a Deeds,
    store: &'a Store,
    pub staleness: Option<Duration>,
    view: Option<Arc<View>>,
    pub handles: Vec<Store>,
    /// The deeds of those that are not one group's alone, each with its handle's number.
    unbarred: Vec<(Arc<Deed>, usize)>,
}

impl Deeds {
    /// Those of a pooled `store`, at its latest root, if they are known.
    pub fn current(&self, store: &Store, partition: u32) -> Option<Arc<View>> {
        self.as_of(Site { partition, origin: store.info().into() }, last_change(store))
    }

    fn as_of(&self, site: Site, seq: u64) -> Option<Arc<View>> {
        self.view.read().clone().filter(|view| view.survey.site == site && view.survey.seq >= seq)
    }

    /// The same, which it reads if it must.
    pub async fn refresh(&self, store: &Store, partition: u32) -> Result<Arc<View>, Status> {
        let (site, seq) = (Site { partition, origin: store.info().into() }, last_change(store));
        if let Some(view) = self.as_of(site, seq) {
            return Ok(view);
        }
        let _building = self.building.lock().await;
        if let Some(view) = self.as_of(site, seq) {
            return Ok(view);
        }
        let (scan, reader) = ([Read::Scan(Survey::scan())], store.clone());
        let found = match store.read_cached(&scan).map_err(status_of)? {
            Some(found)
                if matches!(found.answers[..], [Answer::Page(Page { cursor: None, .. })]) =>
            {
                found
            }
            _ => blocking(move || reader.read(&scan)).await?,
        };
        let view = Arc::new(View::new(site, &found, self.meter.clone()).map_err(status_of)?);
        let mut held = self.view.write();
        held.take_if(|held| held.survey.site != site || held.survey.seq < view.survey.seq);
        Ok(held.get_or_insert(view).clone())
    }

    /// Call it after [`refresh`](Self::refresh), and as late as may be.
    pub fn placer<'a>(&self, store: &Store, replica: &'a dyn Replica) -> Placer<'a> {
        let upgrade = self.upgrade.unfinished(store);
        Placer(self.last(store).map(|view| (view, store.clone())), replica, upgrade)
    }

    /// Call it after [`refresh`](Self::refresh), and just before the reads. Only stale ones have a `staleness`.
    pub fn aimer<'a>(&'a self, store: &'a Store, staleness: Option<Duration>) -> Aimer<'a> {
        Aimer {
            deeds: self,
            store,
            staleness,
            view: self.last(store),
            handles: Vec::new(),
            unbarred: Vec::new(),
        }
    }

    /// Where `group` is, and the handle for reads of its keys that begin now.
    pub(super) fn handle<'a>(
        &self,
        view: &'a View,
        (store, staleness): (&Store, Option<Duration>),
        group: &Group,
    ) -> Result<(Position, &'a Seat, Store), Status> {
        let (position, (seat, deed)) = view.seat(group).map_err(status_of)?;
        let barred = self.barred(view, (store, staleness), (position, group), (seat, deed));
        Ok((position, seat, store.clone().under_deed(barred.unwrap_or_else(|| deed.clone()))))
    }

    /// By copy, what a snapshot that is taken now must leave out.
    pub(super) fn late_keys(&self, view: &View, store: &Store) -> BTreeMap<u32, ByKey> {
        let late = |seat: &Seat| {
            Some((seat.copy.number, self.agenda.late_keys(store, (&view.survey, seat))?))
        };
        view.seats.iter().filter_map(|it| late(&it.0)).collect()
    }

    /// `deed` with a bar, if reads of `group` that begin now must wait for its timers.
    fn barred(
        &self,
        view: &View,
        store: (&Store, Option<Duration>),
        (position, group): (Position, &Group),
        (seat, deed): (&Seat, &Deed),
    ) -> Option<Arc<Deed>> {
        let bar = self.agenda.bar(store, (&view.survey, seat), (position, &group.name))?;
        Some(deed.with_bar(Some(bar)).into())
    }

    pub(crate) fn last(&self, store: &Store) -> Option<Arc<View>> {
        store.info().is_pooled().then(|| self.view.read().clone().expect("the caller refreshed it"))
    }
}

impl View {
    fn new(site: Site, found: &Reads, meter: Arc<Meter>) -> Result<Self> {
        let survey = Survey::of(site, found)?;
        let (mut positions, mut seats) = (RangeMap::new(), Vec::new());
        for deed in survey.deeds() {
            positions.extend(deed.value.positions.intervals().map(|it| (it, seats.len())));
            let seat = survey.seat(deed);
            let checked = Deed::new(seat.deed.clone(), seat.tenure).trimming(keys::prefix_len);
            seats.push((seat, Arc::new(checked)));
        }
        Ok(Self { survey, positions, seats, meter })
    }

    /// Where `group` is, unless its name is wrong or it has moved.
    pub fn seat(&self, group: &Group) -> Result<(Position, &(Seat, Arc<Deed>))> {
        group.check().map_err(Error::Invalid)?;
        let position = Position::of(&group.name);
        let seat = self.find(group, position).ok_or_else(|| Error::Moved(not_here(group)))?;
        Ok((position, seat))
    }

    pub fn seat_at(&self, position: Position) -> Option<&(Seat, Arc<Deed>)> {
        Some(&self.seats[*self.positions.get(&position.0)?])
    }

    /// The positions around `position` that one seat has.
    pub fn interval_at(&self, position: Position) -> Option<(std::ops::Range<u64>, &Seat)> {
        let (interval, at) = self.positions.get_key_value(&position.0)?;
        Some((interval.clone(), &self.seats[*at].0))
    }

    fn find(&self, group: &Group, position: Position) -> Option<&(Seat, Arc<Deed>)> {
        self.seat_at(position).filter(|it| [0, it.0.tenure].contains(&group.tenure))
    }
}

impl Aimer<'_> {
    /// Places `reads`. Those of a group get the number of the handle to make them with.
    pub fn aim(
        &mut self,
        group: Option<Group>,
        reads: &mut [Read],
    ) -> Result<Option<usize>, Status> {
        let Self { deeds, store, staleness, view, handles, unbarred } = self;
        let Some(group) = group else {
            return if reads.is_empty() { Ok(None) } else { check_plain(store).map(|()| None) };
        };
        let view = view.as_ref().ok_or_else(|| Status::invalid_argument(PLAIN))?;
        let (position, (seat, deed)) = view.seat(&group).map_err(status_of)?;
        TRANSLATOR
            .with_borrow_mut(|it| it.reads((&group, position), seat.copy, reads))
            .map_err(Status::invalid_argument)?;
        // A read of nothing only finds the way.
        let barred = || deeds.barred(view, (store, *staleness), (position, &group), (seat, deed));
        let deed = match (!reads.is_empty()).then(barred).flatten() {
            Some(barred) => barred,
            None => match unbarred.iter().find(|(known, _)| Arc::ptr_eq(known, deed)) {
                Some(&(_, at)) => return Ok(Some(at)),
                None => unbarred.push_mut((deed.clone(), handles.len())).0.clone(),
            },
        };
        handles.push(store.clone().under_deed(deed));
        Ok(Some(handles.len() - 1))
    }
}

impl Placer<'_> {
    /// Makes `commit` one that the store can run. Its caller had seen `seen_seq` when it sent it.
    pub fn place(&self, commit: &mut Commit, seen_seq: u64) -> Result<(), CommitError> {
        // Its retry may have been saved elsewhere, and no receipt of that comes back with the group.
        // So it must not run under a tenure that began after it was sent.
        let stays = commit.id.as_ref().is_some_and(|id| !id.follows_group());
        self.2.iter().try_for_each(|upgrade| upgrade.check(commit))?;
        // Release 0.6.0 may have saved it, so its record or its receipt comes first.
        match (commit.check_timers(), commit.is_keyed(), &mut commit.id) {
            (Ok(()), ..) | (_, true, _) => {}
            (Err(why), _, Some(id)) => id.flaw = Some(why.into()),
            (Err(why), _, None) => return Err(CommitError::Invalid(why)),
        }
        let placed = match (&self.0, commit.group.take()) {
            (None, None) if commit.is_keyed() => Err("an idempotency key needs a group".into()),
            (None, None) => Ok(()),
            (Some(_), None) if commit.parts() == 0 => Ok(()),
            (Some(_), None) => Err(POOLED.into()),
            (None, Some(_)) => Err(PLAIN.into()),
            (Some(_), Some(group)) if stays && group.tenure == 0 && seen_seq == 0 => {
                Err(UNBOUND.into())
            }
            (Some((view, store)), Some(mut group)) => {
                let position = Position::of(&group.name);
                let seat = view.find(&group, position).map(|(seat, _)| seat);
                if stays && group.tenure == 0 {
                    group.tenure = seen_seq;
                }
                let seat = seat.filter(|it| !stays || it.tenure <= group.tenure);
                // Its receipt is not here, so the store must not judge it, not even as overloaded.
                if seat.is_none() && commit.id.is_some() && !stays && group.check().is_ok() {
                    return Err(CommitError::Refused(Cause::Moved, not_here(&group)));
                }
                seat.inspect(|_| view.meter.count(position));
                self.bar_resent(store, commit);
                let is_in_doubt = seat.is_some_and(|it| {
                    may_lack_attempt((&view.survey, store), it, commit)
                        || self.may_be_of_lost_run(store, commit)
                });
                let placed = TRANSLATOR.with_borrow_mut(|it| {
                    if !commit.letters.is_empty() {
                        // A repeat that says so is barred, so only the others need a stub to stop them.
                        let tells = commit.id.as_ref().is_some_and(|id| id.is_resent.is_some());
                        let may_be_undone = is_in_doubt || !tells && self.1.standing().is_lone();
                        it.author = Author::of(store, may_be_undone, commit.id.as_ref());
                    }
                    // A listed copy may have come from a partition that heard of the level first.
                    let is_listed = |it: &Seat| view.survey.listed.contains(&it.copy.number);
                    let is_early = self.2.is_some() && !seat.is_some_and(is_listed);
                    it.level = is_early.then(|| store.levels().level);
                    it.commit((&group, position), seat, commit)
                });
                commit.id.iter_mut().for_each(|id| id.may_have_posted |= is_in_doubt);
                placed
            }
        };
        placed.map_err(CommitError::Invalid)
    }

    /// Has `commit` only looked up, if it was first sent to a run that this disk may lack. That run's
    /// letters left no stubs.
    fn bar_resent(&self, store: &Store, commit: &mut Commit) {
        if let Some(id) = commit.id.as_mut().filter(|id| id.is_resent == Some(true))
            && self.1.may_be_on_old_disk()
        {
            id.born = Some(!store.fence());
        }
    }

    /// Whether a run that this disk lacks may have posted the letters of `commit`.
    fn may_be_of_lost_run(&self, store: &Store, commit: &Commit) -> bool {
        !commit.letters.is_empty()
            && commit.id.as_ref().is_some_and(|id| id.born != Some(store.fence()))
            && self.1.may_be_on_old_disk()
    }
}

fn last_change(store: &Store) -> u64 {
    store.head().seq.min(store.surveyed_changed())
}

fn not_here(group: &Group) -> String {
    let name = group.name.escape_ascii();
    format!("group \"{name}\" is not here under that tenure: find the new route")
}

/// Refuses a request by shard, or about a whole store, if that holds groups. It would show keys that
/// have left or have yet to arrive, and the `seq`s and ages of other stores.
pub(crate) fn check_plain(store: &Store) -> Result<(), Status> {
    if store.info().is_pooled() { Err(Status::invalid_argument(POOLED)) } else { Ok(()) }
}
