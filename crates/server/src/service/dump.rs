//! Dumps, in steps that each read a bounded amount and give one parcel of chunks.

use std::sync::Arc;

use shardroot_store::observer::{Selected, Selection};
use shardroot_store::{Bytes, Error, KeyAges, Memory, Scan, ShardId};
use shardroot_wire::{pb, repeated, status_of};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

use super::history::CHUNK_BYTES;
use super::parcel::Parcel;
use super::relay::{Copy, is_damage, pass_on};
use super::{Service, SharedSnapshot, blocking};
use crate::net::frame;

/// The most scans in a step, however little they find.
const STEP_SCANS: usize = 256;
/// HTTP/2 libraries end a connection on which many frames smaller than this are unread.
const SMALLEST_PARCEL: usize = 256;

struct Dumping {
    snapshot: SharedSnapshot,
    ages: Option<KeyAges>,
    ranges: Selected,
    last_key: Option<(ShardId, Bytes)>,
    /// What is left of the current range.
    rest: Option<Scan>,
    /// Framed chunks that have yet to be given out.
    framed: Vec<u8>,
    has_ended: bool,
}

impl Dumping {
    /// Goes on for a while, and gives the chunks that are worth sending. There may be none.
    fn step(&mut self) -> shardroot_store::Result<Bytes> {
        for _ in 0..STEP_SCANS {
            let Some(range) = self.rest.take().map(Ok).or_else(|| self.ranges.next()) else {
                self.framed.extend(frame(&pb::DumpChunk { last: true, ..Default::default() }));
                self.has_ended = true;
                break;
            };
            self.read_page(range?)?;
            if self.rest.is_some() || self.framed.len() >= CHUNK_BYTES {
                break;
            }
        }
        let is_due = self.has_ended || self.framed.len() >= SMALLEST_PARCEL;
        Ok(if is_due { std::mem::take(&mut self.framed).into() } else { Bytes::new() })
    }

    fn read_page(&mut self, range: Scan) -> shardroot_store::Result<()> {
        // The limit keeps a page of tiny entries, with their framing, near the chunk's size too.
        let max_bytes = CHUNK_BYTES - self.framed.len();
        let scan = Scan { max_bytes, limit: 1 + max_bytes / 32, ..range };
        let (shard, page) = (scan.shard, self.snapshot.scan(scan.clone())?);
        self.rest = page.cursor.map(|cursor| scan.resume(cursor));
        if !page.entries.is_empty() {
            let of = |ages| page.entries.iter().map(move |it| KeyAges::of_entry(ages, shard, it));
            let ages = self.ages.iter().flat_map(of).map(|age| age.as_secs());
            let (ages, entries) = (ages.collect(), repeated(page.entries));
            let chunk = pb::DumpChunk { shard, entries, ages, ..Default::default() };
            self.framed.extend_from_slice(&frame(&chunk));
        }
        Ok(())
    }
}

impl Service {
    pub async fn dump(
        self: &Arc<Self>,
        request: pb::DumpRequest,
    ) -> Result<ReceiverStream<Result<Bytes, Status>>, Status> {
        let header = request.header.clone().unwrap_or_default();
        crate::pool::check_plain(&self.serving(&header)?)?;
        let memory = self.serving(&header)?.memory().clone();
        let is_replicated = self.replica.standing().members.len() > 1;
        let opened = match self.open_dump(&request).await {
            Err(damage) if is_damage(&damage) && self.may_relay(&header) => Err(damage),
            opened => Ok(opened?),
        };
        Ok(self.spawn_stream(async move |service, sender| {
            // A dump cannot change copies half way, so it takes a step before it names a root.
            let begun = async { service.step(opened?, &memory).await };
            let (mut parcel, mut dumping) = match begun.await {
                Err(damage) if is_damage(&damage) && service.may_relay(&header) => {
                    let ask = |mut copy: Copy, header| {
                        let request = pb::DumpRequest { header, ..request.clone() };
                        async move { copy.dump(request).await }
                    };
                    let store = service.for_reads(&header).await?;
                    let chunks = service.relay_stream(&store, damage, ask).await?;
                    drop(store);
                    return pass_on(chunks, &memory, &sender).await;
                }
                begun => begun?,
            };
            let head = Some(dumping.snapshot.head().into());
            let (shard, last_key) = dumping.last_key.take().unzip();
            let shard = shard.unwrap_or_default();
            let first = pb::DumpChunk { head, shard, last_key, ..Default::default() };
            Parcel::of(&first, &memory).send(&sender).await?;
            loop {
                parcel.send(&sender).await?;
                if dumping.has_ended {
                    return Ok(());
                }
                (parcel, dumping) = match service.step(dumping, &memory).await {
                    Err(damage) if is_damage(&damage) && is_replicated => {
                        let why = format!("{}; another copy will serve the next", damage.message());
                        return Err(Status::unavailable(why));
                    }
                    stepped => stepped?,
                };
            }
        }))
    }

    /// Fails on a copy that is known to be damaged in a shard that `is_asked` for, if there are others.
    pub(crate) async fn check_sound(
        &self,
        header: &pb::Header,
        is_asked: impl Fn(ShardId) -> bool,
    ) -> Result<(), Status> {
        let store = self.serving(header)?;
        let known = blocking(move || Ok(store.damage())).await?;
        let is_in_the_way = |error: &Error| matches!(error, &Error::Damaged { shard: Some(it), .. } if is_asked(it));
        match known.into_iter().find(is_in_the_way) {
            Some(damage) if self.replica.standing().members.len() > 1 => Err(status_of(damage)),
            _ => Ok(()),
        }
    }

    async fn open_dump(&self, request: &pb::DumpRequest) -> Result<Dumping, Status> {
        let pb::DumpRequest { header, shards, prefixes, ages } = request.clone();
        let header = header.unwrap_or_default();
        self.check_sound(&header, |shard| shards.is_empty() || shards.contains(&shard)).await?;
        let snapshot = self.snapshot(&header).await?;
        let selection = Selection { shards, prefixes };
        let ranges = snapshot.select(&selection).map_err(status_of)?;
        let (read, is_plain) = (snapshot.clone(), !ages && selection == Selection::default());
        let outline = move || {
            // What comes before any damage is still given.
            let last_key = is_plain.then(|| read.last_key(&selection).ok()?).flatten();
            Ok((ages.then(|| read.ages()).transpose()?, last_key))
        };
        let (ages, last_key) = self.read_history(outline).await?;
        let (rest, framed, has_ended) = Default::default();
        Ok(Dumping { snapshot, ages, ranges, last_key, rest, framed, has_ended })
    }

    async fn step(
        &self,
        mut dumping: Dumping,
        memory: &Memory,
    ) -> Result<(Parcel, Dumping), Status> {
        self.build(memory, move || Ok((dumping.step()?, dumping))).await
    }
}
