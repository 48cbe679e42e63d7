//! Scans that are too long for one read, at one root.

use std::sync::Arc;

use shardroot_groups::{Position, Translator, keys};
use shardroot_store::{ByKey, Bytes, DEEDS_SHARD, Group, Read, Scan};
use shardroot_wire::pb::store_client::StoreClient;
use shardroot_wire::{Malformed, pb, repeated, status_of};
use tonic::{Result, Status};

use super::history::CHUNK_BYTES;
use super::relay::is_damage;
use super::{Pages, Pieces, Service, SharedSnapshot, blocking};
use crate::net::frame;

/// A stale scan waits for its group if it could not tell of so many microseconds' deadlines, since it
/// cannot wait once it has begun.
const UNSURE: u64 = 200_000;

#[derive(Clone)]
struct Scanning {
    snapshot: SharedSnapshot,
    /// What is left, among the stored keys.
    rest: Scan,
    /// How much of each of those comes before the caller's key.
    prefix_len: usize,
    /// Set if its group has late timers that it has not waited for.
    by_key: Option<ByKey>,
}

impl Pages for Scanning {
    type Chunk = pb::ScanResponse;

    fn read(self) -> shardroot_store::Result<(Bytes, Option<Self>)> {
        let rest = self.rest;
        let (limit, max_bytes) =
            (rest.limit.min(CHUNK_BYTES / 32), rest.max_bytes.min(CHUNK_BYTES));
        let piece = Scan { limit, max_bytes, ..rest.clone() };
        let mut page = self.snapshot.scan(piece.clone())?;
        if let Some(by_key) = self.by_key {
            by_key.sift_at((&piece, &mut page), |read| {
                Ok(self.snapshot.read(&[read])?.answers.remove(0))
            })?;
        }
        // Limits count the keys as the caller has them, so that both ends agree on the last page.
        let stored_cursor = page.cursor.clone();
        let keys = page.entries.iter_mut().map(|it| &mut it.key).chain(&mut page.cursor);
        keys.for_each(|key| *key = key.slice(self.prefix_len..));
        let cursor = std::mem::replace(&mut page.cursor, stored_cursor);
        let next = rest.after(&page).map(|rest| Self { rest, ..self });
        let page = Some(pb::Page { entries: repeated(page.entries), cursor });
        Ok((frame(&pb::ScanResponse { head: None, page }), next))
    }
}

impl Service {
    pub async fn scan_stream(self: &Arc<Self>, request: pb::ScanRequest) -> Result<Pieces> {
        let scan = request.scan.ok_or(Malformed("a request needs a scan"))?;
        let mut header = request.header.unwrap_or_default();
        let group = header.group.take();
        let opened =
            self.open_scan(&header, group.clone().map(Group::from), scan.clone().into()).await;
        let ask = |channel, header: Option<pb::Header>| {
            let header = header.map(|it| pb::Header { group: group.clone(), ..it });
            let request = pb::ScanRequest { header, scan: Some(scan.clone()) };
            let mut copy = StoreClient::new(channel).max_decoding_message_size(usize::MAX);
            async move { copy.scan_stream(request).await }
        };
        self.stream_pages(&header, opened, ask).await
    }

    async fn open_scan(
        &self,
        header: &pb::Header,
        group: Option<Group>,
        scan: Scan,
    ) -> Result<(pb::ScanResponse, Scanning)> {
        let (mut store, mut reads) = (self.for_stale_reads(header).await?, [Read::Scan(scan)]);
        let mut by_key = None;
        match &group {
            Some(group) => {
                let (copy, barred) = self.copy_to_read((&store, header), group)?;
                let judged = barred.deed().and_then(|it| it.bar()?.by_key);
                let waited = match judged {
                    Some(it) if it.sure + UNSURE >= it.until => Err(None),
                    _ => self.await_timers(barred.clone(), None).await.map_err(Some),
                };
                (store, by_key) = match waited {
                    Ok(free) => (free, None),
                    Err(Some(late)) if judged.is_none() || !is_damage(&late) => return Err(late),
                    Err(_) => (barred, judged),
                };
                let placed = Translator::default().reads(
                    (group, Position::of(&group.name)),
                    copy,
                    &mut reads,
                );
                placed.map_err(Status::invalid_argument)?;
            }
            None => crate::pool::check_plain(&store)?,
        }
        reads[0].validate(store.shards()).map_err(status_of)?;
        let [Read::Scan(rest)] = reads else { unreachable!("a scan stays one") };
        self.check_sound(header, |shard| shard == rest.shard).await?;
        let snapshot = self.snapshot(header).await?;
        let mut prefix_len = 0;
        if group.is_some() {
            // This checks the tenure again. It held before the snapshot too, and so at its root.
            blocking(move || store.get(DEEDS_SHARD, "")).await?;
            prefix_len = keys::prefix_len(&rest.start);
        }
        let first = pb::ScanResponse { head: Some(snapshot.head().into()), page: None };
        Ok((first, Scanning { snapshot, rest, prefix_len, by_key }))
    }
}
