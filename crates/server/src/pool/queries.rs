//! What callers ask about groups, besides their keys' values.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use shardroot_groups::keys::{self, Copy};
use shardroot_groups::loads::{self, KeyAges};
use shardroot_groups::records::{Part, State, Survey};
use shardroot_groups::timers::{self, Timer};
use shardroot_groups::{Finder, Fleet, Host, Letters, Outbox, Positions, Wanted};
use shardroot_store::observer::Snapshot;
use shardroot_store::{Bytes, Group, Item, Scan, Seq, Store};
use shardroot_wire::pb::groups_client::GroupsClient;
use shardroot_wire::{Malformed, pb, status_of};
use tokio::sync::Mutex;
use tokio::time::timeout;
use tonic::Status;

use super::check_plain;
use super::deeds::PLAIN;
use super::drain::Outboxes;
use super::rpc::check_size;
use crate::net::frame;
use crate::service::{Pages, Pieces, Service, SharedSnapshot, blocking};

/// How long routes are kept, and how long if there were none.
const KEPT_FOR: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(1)];
const CATALOGUE_WAIT: Duration = Duration::from_millis(500);
const CHUNK_BYTES: usize = 256 << 10;
const DROPS_TIMERS: &str = "this group has timers, and its keys would never expire if a dump left \
                            those out: upgrade the client, or set `takes_timers`";

/// The catalogue's routes or else each partition's own, and when to fetch them again. An idle node fetches none.
#[derive(Default)]
pub(super) struct Hints(Mutex<(pb::RouteList, Option<Instant>)>, Mutex<Option<Round>>);

/// What each partition said that it serves, if it answered.
struct Round {
    ended: Instant,
    served: BTreeMap<u32, Option<Positions>>,
}

impl Service {
    pub(super) async fn hints(self: &Arc<Self>) -> pb::RouteList {
        let (routes, due) = &mut *self.pooling.hints.0.lock().await;
        if due.is_none_or(|due| due <= Instant::now()) {
            let fetched = timeout(CATALOGUE_WAIT, self.pool().hints()).await;
            let served: Vec<(u32, Positions)> = if let Ok(Ok(catalogue)) = fetched {
                catalogue.listings.into_iter().map(|(at, it)| (at, it.serves)).collect()
            } else {
                let served = self.survey_all().await.served.into_iter();
                served.filter_map(|(at, it)| Some((at, it?))).collect()
            };
            let is_empty = served.iter().all(|it| it.1.is_empty());
            *due = Some(Instant::now() + KEPT_FOR[usize::from(is_empty)]);
            routes.positions.extend(served.iter().map(|(at, it)| (*at, it.to_string())));
            routes.positions.retain(|_, positions| !positions.is_empty());
        }
        routes.clone()
    }

    /// Who serves any of `lost`. One round answers all callers, each of which would otherwise make its own.
    pub(super) async fn look_for(self: &Arc<Self>, lost: Positions) -> pb::RouteList {
        let mut last = self.pooling.hints.1.lock().await;
        let round = match last.take_if(|it| it.ended.elapsed() < KEPT_FOR[1]) {
            Some(round) => last.insert(round),
            None => last.insert(self.survey_all().await),
        };
        let mut list = pb::RouteList { is_surveyed: true, ..<_>::default() };
        for (&at, served) in &round.served {
            match served {
                Some(it) if it.overlaps(&lost) => drop(list.positions.insert(at, it.to_string())),
                Some(_) => {}
                None => list.silent.push(at),
            }
        }
        list
    }

    async fn survey_all(self: &Arc<Self>) -> Round {
        let all = self.pool().0.partitions();
        let mut served = BTreeMap::from_iter(all.iter().map(|&it| (it, None)));
        let of = |it: &Survey| it.deeds().map(|it| &it.value.positions).collect();
        let surveys = self.surveys(all, CATALOGUE_WAIT).await;
        served.extend(surveys.iter().map(|it| (it.site.partition, Some(of(it)))));
        Round { ended: Instant::now(), served }
    }

    pub(super) async fn ranges(&self, request: pb::RangesRequest) -> Result<pb::RangeList, Status> {
        let store = self.for_stale_reads(&request.header.unwrap_or_default()).await?;
        let Some(view) = self.deeds.last(&store) else {
            return Ok(pb::RangeList { plain: true, ..<_>::default() });
        };
        let ranges = view.survey.parts.iter().map(|part| {
            let Part { copy, positions, state, revived, .. } = &part.value;
            let (state, peer) = match state {
                State::Incoming(it) => (pb::RangeState::Incoming, Some(it.source.partition)),
                State::Owned => (pb::RangeState::Owned, None),
                State::Sealed(it) => (pb::RangeState::Sealed, Some(it.target.partition)),
                State::Left(_) => (pb::RangeState::Left, None),
            };
            pb::Range {
                positions: positions.to_string(),
                state: state.into(),
                tenure: part.tenure().unwrap_or(0),
                shards: copy.shards,
                first_shard: copy.first_shard,
                bytes: if request.sizes { store.bytes_in(copy.all_shards()) } else { 0 },
                peer,
                revived: *revived,
                stale: view.survey.is_stale(&part.value),
            }
        });
        Ok(pb::RangeList { seq: view.survey.seq, ranges: ranges.collect(), plain: false })
    }

    /// Answers a `SeqAt` that names a group, and takes that from its `header`. A pooled store takes no
    /// other, since a moved key's version is no `seq` of its own.
    pub(crate) async fn seq_of_group(
        &self,
        header: &mut pb::Header,
        age_micros: Option<u64>,
    ) -> Result<Option<Seq>, Status> {
        let Some(group) = header.group.take().map(Group::from) else {
            return self.replica.store().map_or(Ok(()), |it| check_plain(&it)).map(|()| None);
        };
        let age =
            age_micros.ok_or(Malformed("a group knows ages and no dates: give age_micros"))?;
        let store = self.for_reads(header).await?;
        let (copy, store) = self.copy_of(store, &group)?;
        let ages = blocking(move || Host::ages(&store, copy)).await?;
        Ok(Some(ages.seq_older_than(Duration::from_micros(age))))
    }

    pub async fn dump_group(
        self: &Arc<Self>,
        request: pb::GroupDumpRequest,
    ) -> Result<Pieces, Status> {
        check_size(&request)?;
        let opened = self.open_group(request.clone()).await;
        let ask = |channel, header| {
            let mut copy = GroupsClient::new(channel).max_decoding_message_size(usize::MAX);
            let request = pb::GroupDumpRequest { header, ..request.clone() };
            async move { copy.dump(request).await }
        };
        self.stream_pages(&request.header.clone().unwrap_or_default(), opened, ask).await
    }

    async fn open_group(
        self: &Arc<Self>,
        pb::GroupDumpRequest { header, group, takes_timers, timers_at_root }: pb::GroupDumpRequest,
    ) -> Result<(pb::GroupChunk, Dumping), Status> {
        let (header, group) = (header.unwrap_or_default(), Group::from(group.unwrap_or_default()));
        let store = self.for_reads(&header).await?;
        // A hold keeps such keys' values anyway, and its export must work even while it stalls their timers.
        let seat = self.deeds.last(&store).and_then(|it| Some(it.seat(&group).ok()?.1.0.clone()));
        if seat.is_some_and(|it| !it.held.contains(&group.name)) {
            self.await_group(&store, &group).await?;
        }
        let (copy, store) = self.copy_of(store, &group)?;
        let awaits_letters = self.awaits_letters(&group.name);
        // No later dump has the letters that it sent to itself, so they must arrive before the snapshot.
        let (own, last) = (vec![Outbox::new(&group.name, &group.name)], store.head().seq);
        self.await_letters(&store, copy, own, last, super::drain::deadline()).await?;
        let snapshot = self.snapshot(&header).await?;
        let (live, skew) = (store.clone(), self.deeds.last(&store).map(|it| it.survey.skew(copy)));
        let now = skew.zip(live.clock()).map(|(skew, now)| skew.to_copy(now));
        let then = skew.zip(snapshot.clock_at_root()).map(|(skew, then)| skew.to_copy(then));
        let timers = (if timers_at_root { then } else { now })
            .map(|now| (timers::scan(copy, &group.name), now));
        // This checks the tenure again. It held before the snapshot too, and so at its root.
        let versions = blocking(move || Host::ages(&store, copy)).await?;
        let scans = VecDeque::from_iter(copy.scans(&group));
        self.check_sound(&header, |shard| {
            scans.iter().chain(timers.iter().map(|it| &it.0)).any(|it| it.shard == shard)
        })
        .await?;
        if let Some((all, _)) = timers.clone().filter(|_| !takes_timers) {
            let read = snapshot.clone();
            if !self.read_history(move || read.scan(all.limit(1))).await?.entries.is_empty() {
                return Err(Status::invalid_argument(DROPS_TIMERS));
            }
        }
        let (read, name) = (snapshot.clone(), group.name.clone());
        let lacked = self.read_history(move || {
            Letters::new(copy, |it| read.scan(it)).first_waiting(&Outbox::new(&name, &name))
        });
        let (read, last) = (snapshot.clone(), snapshot.head().seq);
        let sent = Finder::new(Wanted::From(group.name.clone()), Positions::all());
        let sent = Outboxes::of_copy(move |it| read.scan(it), copy, sent);
        let has_letters = lacked.await?.is_some()
            || !self.await_all(&live, sent, last, super::drain::deadline()).await?.is_empty();
        let (read, name) = (snapshot.clone(), group.name.clone());
        let aged = self.read_history(move || {
            let loads = read.items(loads::scan(copy, &copy.group_prefix(&name)));
            let has_rules = Host::has_rules(|it| read.scan(it), copy, &name);
            // Damage there must not keep the keys from being saved.
            Ok((Arc::new(KeyAges::new(versions, now, loads)?), has_rules.unwrap_or(true)))
        });
        let ((ages, has_rules), head) = (aged.await?, Some(snapshot.head().into()));
        let first =
            pb::GroupChunk { head, has_letters, awaits_letters, has_rules, ..<_>::default() };
        Ok((first, Dumping { snapshot, ages, scans, timers, copy, group: group.into() }))
    }

    /// As [`copy_of`](Self::copy_of), but that handle has the bar of reads that begin now with this `header`.
    pub(crate) fn copy_to_read(
        &self,
        (store, header): (&Store, &pb::Header),
        group: &Group,
    ) -> Result<(Copy, Store), Status> {
        let view = self.deeds.last(store).ok_or_else(|| Status::invalid_argument(PLAIN))?;
        let (_, seat, handle) =
            self.deeds.handle(&view, (store, self.staleness_for(header)), group)?;
        Ok((seat.copy, handle))
    }

    /// Waits until `group` has none of the timers that are late now, so that a snapshot has none of
    /// their keys. Damage is left to what reads that.
    pub(super) async fn await_group(&self, store: &Store, group: &Group) -> Result<(), Status> {
        let (_, handle) = self.copy_to_read((store, &pb::Header::default()), group)?;
        match self.await_timers(handle, None).await {
            Err(late) if late.message() == shardroot_store::Bar::MESSAGE => Err(late),
            _ => Ok(()),
        }
    }

    /// The copy that serves `group`, and a handle whose reads require that it still does.
    pub(crate) fn copy_of(&self, store: Store, group: &Group) -> Result<(Copy, Store), Status> {
        let view = self.deeds.last(&store).ok_or_else(|| Status::invalid_argument(PLAIN))?;
        let (_, (seat, deed)) = view.seat(group).map_err(status_of)?;
        Ok((seat.copy, store.under_deed(deed.clone())))
    }
}

/// What a group's dump has yet to read.
#[derive(Clone)]
struct Dumping {
    snapshot: SharedSnapshot,
    ages: Arc<KeyAges>,
    scans: VecDeque<Scan>,
    /// With the time on their clock.
    timers: Option<(Scan, u64)>,
    copy: Copy,
    group: Arc<Group>,
}

impl Dumping {
    fn read_timers(
        mut self,
        (scan, now): (Scan, u64),
    ) -> shardroot_store::Result<(Bytes, Option<Self>)> {
        let page = self.snapshot.scan(chunk_of(&scan))?;
        let mut timers = Vec::new();
        for stored in &page.entries {
            if let Some(timer) = Timer::of(stored, now).filter(|it| it.is_in(&self.group))
                && !timers::has_ended(self.copy, stored, |shard, key| {
                    self.snapshot.get(shard, key)
                })?
            {
                timers.push(timer.into());
            }
        }
        self.timers = page.cursor.map(|cursor| (scan.resume(cursor), now));
        Ok((frame(&pb::GroupChunk { timers, ..<_>::default() }), Some(self)))
    }
}

fn chunk_of(scan: &Scan) -> Scan {
    Scan { max_bytes: CHUNK_BYTES, limit: CHUNK_BYTES / 32, ..scan.clone() }
}

impl Pages for Dumping {
    type Chunk = pb::GroupChunk;

    fn read(mut self) -> shardroot_store::Result<(Bytes, Option<Self>)> {
        if let Some(timers) = self.timers.take() {
            return self.read_timers(timers);
        }
        let Some(scan) = self.scans.pop_front() else {
            return Ok((frame(&pb::GroupChunk { last: true, ..<_>::default() }), None));
        };
        let (chunks, rest) = page_of(&self.snapshot, scan, &self.ages)?;
        rest.into_iter().for_each(|rest| self.scans.push_front(rest));
        Ok((Vec::from_iter(chunks.iter().map(frame)).concat().into(), Some(self)))
    }
}

/// One page in a chunk for each lane, and what is left of `scan`.
fn page_of(
    snapshot: &Snapshot,
    scan: Scan,
    ages: &KeyAges,
) -> shardroot_store::Result<(Vec<pb::GroupChunk>, Option<Scan>)> {
    let page = snapshot.scan(chunk_of(&scan))?;
    let prefix = |item: &Item| item.key.slice(..keys::prefix_len(&item.key));
    let chunks = page.entries.chunk_by(|left, right| prefix(left) == prefix(right)).map(|items| {
        let prefix = prefix(&items[0]);
        let entry = |it: &Item| Item { key: it.key.slice(prefix.len()..), ..it.clone() }.into();
        pb::GroupChunk {
            lane: keys::lane_of(&prefix).map(Bytes::from).unwrap_or_default(),
            entries: items.iter().map(entry).collect(),
            ages: items.iter().map(|item| ages.of(item.version).as_secs()).collect(),
            ..<_>::default()
        }
    });
    Ok((chunks.collect(), page.cursor.map(|cursor| scan.resume(cursor))))
}
