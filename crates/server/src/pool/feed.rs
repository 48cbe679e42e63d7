//! The `Feeds` service, and the form in which `Watch` gives a pooled store's commits.

use std::collections::VecDeque;
use std::sync::Arc;

use futures_util::stream::Empty;
use shardroot_groups::feed::{Answer, Deed, Scope, entries_of};
use shardroot_groups::records::{self, Part, Saved, Site, Stage, Survey};
use shardroot_groups::{Position, Positions};
use shardroot_store::observer::{Change, Cursor, Selection, Sieve, Snapshot};
use shardroot_store::{ByKey, Bytes, DEEDS_SHARD, Group, Scan, Seq, Store};
use shardroot_wire::pb::feeds_client::FeedsClient;
use shardroot_wire::pb::feeds_server::Feeds;
use shardroot_wire::pb::sight::Outcome;
use shardroot_wire::{parse_cursor, parse_positions, pb, status_of};
use tonic::{Request, Response, Result, Status};

use super::deeds::PLAIN;
use super::rpc::check_size;
use crate::net::frame;
use crate::service::{Pages, Pieces, Service, SharedSnapshot, blocking, misrouted, reached};

/// A snapshot takes no further range once it has this much. It pins its files until it has been read.
const SNAPSHOT_BYTES: u64 = 256_000_000;
const CHUNK_BYTES: usize = 256 << 10;
/// What an entry counts toward that, besides its key and value.
const ENTRY_BYTES: usize = 32;

pub(super) struct Rpc(pub Arc<Service>);

/// How one stream gives its commits: as they are stored, or else as notes.
#[derive(Clone)]
pub(crate) struct Form(Option<Arc<Scope>>);

impl Form {
    /// That which `request` asks of `store`, and the operations that it needs.
    pub fn of(request: &pb::WatchRequest, store: &Store) -> Result<(Self, Sieve)> {
        let asked =
            Selection { shards: request.shards.clone(), prefixes: request.prefixes.clone() };
        match (request.pool.clone(), store.info().is_pooled()) {
            (None, false) => Ok((Self(None), asked.into())),
            (Some(_), false) => Err(Status::invalid_argument(PLAIN)),
            (Some(pb::PoolFeed { group, copy }), true) if asked == Selection::default() => {
                let scope = scope_of(group)?;
                let selection = Selection { prefixes: scope.prefixes(copy), ..asked };
                Ok((Self(Some(scope.into())), selection.into()))
            }
            (_, true) => Err(Status::invalid_argument(
                "this partition holds groups, which move: watch one group, or all of them",
            )),
        }
    }

    /// A batch of `changes`, with no cursor yet.
    pub fn batch(&self, changes: impl IntoIterator<Item = Change>) -> pb::ChangeBatch {
        let changes = changes.into_iter();
        let Some(scope) = &self.0 else {
            return pb::ChangeBatch {
                changes: changes.map(Into::into).collect(),
                ..<_>::default()
            };
        };
        let notes = changes.flat_map(|change| scope.notes(change)).map(Into::into).collect();
        pb::ChangeBatch { notes, ..<_>::default() }
    }
}

#[tonic::async_trait]
impl Feeds for Rpc {
    type SnapshotStream = Empty<Result<pb::SnapshotChunk>>;

    async fn look(&self, request: Request<pb::LookRequest>) -> Result<Response<pb::Sight>> {
        let id = request.get_ref().r#move;
        let passed = request.get_ref().passed.iter().map(|it| parse_cursor(it));
        let passed = passed.collect::<Result<Vec<_>, _>>()?;
        let (header, _, positions) = parse(request.into_inner())?;
        let store = self.0.for_reads(&header).await?;
        let mut own = passed.into_iter().filter(|it| it.origin == Some(store.info().into()));
        if let Some(lost) = own.find(|it| !store.may_have_passed(it.seq, it.line)) {
            return Err(status_of(lost.rolled_back()));
        }
        if !store.info().is_pooled() {
            return Ok(Response::new(sight_of_plain(&store)));
        }
        // A view from an earlier root is kept only if no deed has changed up to this one.
        let head = store.head().seq;
        let survey = &self.0.deeds.refresh(&store, self.0.standing().partition).await?.survey;
        let mut sight = sight(survey.site, survey.seq.max(head), &deeds_for(survey, &positions));
        if let Some(id) = id {
            let store = store.clone();
            let read = move || {
                let found = store.get(DEEDS_SHARD, Stage::key(id))?;
                found.map(|it| records::saved(&it.value, it.version)).transpose()
            };
            sight.outcome = Answer::of_move(blocking(read).await?).map(|answer| match answer {
                Answer::Taken { tenure, copy } => {
                    Outcome::Taken(pb::Deed { tenure, copy, ..<_>::default() })
                }
                other => Outcome::Cancelled(matches!(other, Answer::Cancelled)),
            });
        }
        Ok(Response::new(pb::Sight { reached: Some(reached(&store)), ..sight }))
    }

    async fn snapshot(
        &self,
        _: Request<pb::LookRequest>,
    ) -> Result<Response<Self::SnapshotStream>> {
        Err(misrouted())
    }
}

/// Each with what it must leave out.
type Scans = VecDeque<(Scan, Option<ByKey>)>;

/// What a snapshot has yet to read. A plain partition's has nothing.
#[derive(Clone)]
struct Unread(Option<(SharedSnapshot, Scans)>);

impl Pages for Unread {
    type Chunk = pb::SnapshotChunk;

    fn read(mut self) -> shardroot_store::Result<(Bytes, Option<Self>)> {
        let Some((snapshot, scans)) = self.0.as_mut().filter(|it| !it.1.is_empty()) else {
            return Ok((frame(&pb::SnapshotChunk { last: true, ..<_>::default() }), None));
        };
        let lanes = chunk(snapshot, scans)?;
        Ok((frame(&pb::SnapshotChunk { lanes, ..<_>::default() }), Some(self)))
    }
}

impl Service {
    pub async fn feed_snapshot(self: &Arc<Self>, request: pb::LookRequest) -> Result<Pieces> {
        check_size(&request)?;
        let opened = self.open_snapshot(request.clone()).await;
        let ask = |channel, header| {
            let mut copy = FeedsClient::new(channel).max_decoding_message_size(usize::MAX);
            let request = pb::LookRequest { header, ..request.clone() };
            async move { copy.snapshot(request).await }
        };
        self.stream_pages(&request.header.clone().unwrap_or_default(), opened, ask).await
    }

    async fn open_snapshot(&self, request: pb::LookRequest) -> Result<(pb::SnapshotChunk, Unread)> {
        let (header, scope, positions) = parse(request)?;
        let store = self.for_reads(&header).await?;
        let (mut first, mut rest) = (sight_of_plain(&store), None);
        if store.info().is_pooled() {
            // One that is not here gets no key.
            if let Scope::Group(group) = &scope
                && self.copy_of(store.clone(), group).is_ok()
            {
                self.await_group(&store, group).await?;
            }
            // One of the whole pool cannot wait for every group. Its feed goes on to give those deletes.
            let view = self.deeds.last(&store).filter(|_| matches!(scope, Scope::Pool));
            let late = view.map(|it| self.deeds.late_keys(&it, &store)).unwrap_or_default();
            let snapshot = self.snapshot(&header).await?;
            let site = Site { partition: 0, origin: snapshot.info().into() };
            let read = snapshot.clone();
            let survey = self.read_history(move || {
                Survey::new(
                    site,
                    read.head().seq,
                    &read.items(Survey::scan()).collect::<shardroot_store::Result<Vec<_>>>()?,
                )
            });
            let (survey, mut bytes) = (survey.await?, 0);
            let mut deeds = deeds_for(&survey, &positions);
            deeds.retain(|it| {
                let fits = bytes < SNAPSHOT_BYTES;
                bytes += store.bytes_in(it.value.copy.all_shards());
                fits
            });
            let scans = deeds.iter().flat_map(|Saved { value: it, .. }| {
                let by_key = late.get(&it.copy.number).copied();
                scope.scans(it.copy, &it.positions).into_iter().map(move |scan| (scan, by_key))
            });
            let scans = VecDeque::from_iter(scans);
            self.check_sound(&header, |shard| scans.iter().any(|it| it.0.shard == shard)).await?;
            (first, rest) = (sight(site, survey.seq, &deeds), Some((snapshot, scans)));
        }
        first.reached = Some(reached(&store));
        Ok((pb::SnapshotChunk { sight: Some(first), ..<_>::default() }, Unread(rest)))
    }
}

fn parse(request: pb::LookRequest) -> Result<(pb::Header, Scope, Positions)> {
    let pb::LookRequest { header, group, positions, .. } = request;
    let (scope, mut positions) = (scope_of(group)?, parse_positions(&positions)?);
    if let Scope::Group(group) = &scope {
        positions = positions.common(&Position::of(&group.name).into());
    }
    Ok((header.unwrap_or_default(), scope, positions))
}

fn scope_of(group: Option<pb::Group>) -> Result<Scope> {
    let Some(group) = group.map(Group::from) else { return Ok(Scope::Pool) };
    group.check().map(|()| Scope::Group(group)).map_err(Status::invalid_argument)
}

/// The deeds, each cut down to its share of `positions`.
fn deeds_for(survey: &Survey, positions: &Positions) -> Vec<Saved<Part>> {
    let mut deeds =
        Vec::from_iter(survey.deeds().filter(|it| it.value.positions.overlaps(positions)).cloned());
    deeds.iter_mut().for_each(|it| it.value.positions = it.value.positions.common(positions));
    deeds
}

fn sight(site: Site, seq: Seq, deeds: &[Saved<Part>]) -> pb::Sight {
    let cursor = Cursor::at(site.origin, seq).to_string();
    pb::Sight {
        cursor,
        deeds: deeds.iter().map(|it| Deed::from(it).into()).collect(),
        ..<_>::default()
    }
}

fn sight_of_plain(store: &Store) -> pb::Sight {
    pb::Sight { cursor: Cursor::at(store.info(), store.head().seq).to_string(), ..<_>::default() }
}

/// Reads on in `scans`, until it has enough for a message.
fn chunk(snapshot: &Snapshot, scans: &mut Scans) -> shardroot_store::Result<Vec<pb::LaneChunk>> {
    let (mut lanes, mut room) = (Vec::new(), CHUNK_BYTES);
    while let Some((scan, by_key)) = scans.pop_front_if(|_| room > 0) {
        let mut page = snapshot.scan(Scan {
            max_bytes: room,
            limit: 1 + room / ENTRY_BYTES,
            ..scan.clone()
        })?;
        let bytes = page.entries.iter().map(|it| ENTRY_BYTES + it.key.len() + it.value.len());
        room = room.saturating_sub(bytes.sum());
        if let Some(by_key) = by_key {
            by_key.thin((scan.shard, &mut page), |read| {
                Ok(snapshot.read(&[read])?.answers.remove(0))
            })?;
        }
        lanes.extend(entries_of(&page.entries).map(pb::LaneChunk::from));
        page.cursor
            .into_iter()
            .for_each(|cursor| scans.push_front((scan.clone().resume(cursor), by_key)));
    }
    Ok(lanes)
}
