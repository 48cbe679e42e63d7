//! Copies a snapshot's tables and logs into packs.

use std::cmp::Reverse;

use rayon::prelude::*;
use shardroot_store::Root;
use shardroot_store::image::{Blob, BlobKind, Piece, Source};

use crate::Result;
use crate::held::Held;
use crate::pack::{self, Chunk, Class, Packer};
use crate::record::Stored;
use crate::work::Meter;

/// The largest chunk of a table or a log.
const CHUNK_BYTES: u64 = 16 << 20;
/// Reads from the store are this small, so that a rate limit is smooth.
const READ_BYTES: u64 = 1 << 20;
/// Every backup lists all of a log's chunks, so those under this size are joined as the log grows.
const SMALL_BYTES: u64 = 16 << 10;

pub struct Copier<'a> {
    pub source: &'a Source,
    pub packer: &'a Packer<'a>,
    pub meter: &'a Meter<'a>,
    pub held: &'a Held,
}

impl Copier<'_> {
    /// The blobs that it has to read.
    pub fn lacking(&self) -> impl Iterator<Item = Blob> {
        self.source.image().blobs().filter(|blob| self.held.chunks_of(blob).is_none())
    }

    /// Stores every blob. Gives where they lie, in the image's order, and their size.
    pub fn blobs(&self) -> Result<(Vec<Stored>, u64)> {
        let mut blobs: Vec<(usize, Blob)> = self.source.image().blobs().enumerate().collect();
        // Large tables live longest, so they are the most likely to be of use if the pin ends.
        blobs.sort_by_key(|(_, blob)| (blob.kind == BlobKind::Log, Reverse(blob.len)));
        let stored = blobs.iter().par_bridge().map(|(at, blob)| Ok((*at, self.blob(blob)?)));
        let mut stored = stored.collect::<Result<Vec<_>>>()?;
        stored.sort_unstable_by_key(|&(at, _)| at);
        let size = blobs.iter().map(|(_, blob)| blob.len).sum();
        Ok((stored.into_iter().map(|(_, stored)| stored).collect(), size))
    }

    /// Each blob is checked as it is read, so damage in the store never enters a backup.
    fn blob(&self, blob: &Blob) -> Result<Stored> {
        let chunks = match (self.held.chunks_of(blob), blob.kind) {
            (Some(chunks), _) => chunks,
            (None, BlobKind::Table) => self.table(blob)?,
            (None, BlobKind::Log) => self.log(blob)?,
        };
        Ok(Stored::new(blob, chunks))
    }

    fn table(&self, blob: &Blob) -> Result<Vec<Chunk>> {
        // Even chunks, so that a large table has no small tail in a shared pack.
        let step = blob.len.div_ceil(blob.len.div_ceil(CHUNK_BYTES).max(1)).max(1);
        let (mut chunks, mut hasher, mut offset) = (Vec::new(), blake3::Hasher::new(), 0);
        while offset + step < blob.len {
            let bytes = self.read(blob, offset, step)?;
            hasher.update(&bytes);
            chunks.push(self.packer.add(Class::Table, &bytes)?);
            offset += step;
        }
        let bytes = self.read(blob, offset, blob.len - offset)?;
        let hash = Root(hasher.update(&bytes).finalize().into());
        if hash != blob.id {
            return Err(blob.file.damaged("it has the wrong hash").into());
        }
        chunks.push(self.packer.end_table(hash, &chunks, &bytes)?);
        Ok(chunks)
    }

    /// A log grows, so the last backup often has its start.
    fn log(&self, blob: &Blob) -> Result<Vec<Chunk>> {
        let bytes = self.source.read_log(blob.shard)?;
        self.meter.count(blob.len);
        let of_shard =
            self.held.blobs.range((blob.shard, Root([0; 32]))..=(blob.shard, Root([255; 32])));
        let earlier = of_shard.filter(|(_, held)| held.is_log).flat_map(|(_, held)| &held.chunks);
        let (mut chunks, mut rest) = (Vec::new(), &bytes[..]);
        for chunk in earlier {
            match rest.split_at_checked(chunk.len as usize) {
                Some((start, after)) if pack::hash(start) == chunk.hash => rest = after,
                _ => break,
            }
            chunks.push(*chunk);
        }
        // Each join doubles a chunk at least, so a byte is copied a few times and a log has few chunks.
        while let Some(last) = chunks.pop_if(|it| it.len <= SMALL_BYTES.min(rest.len() as u64)) {
            rest = &bytes[bytes.len() - rest.len() - last.len as usize..];
        }
        for new in rest.chunks(CHUNK_BYTES as usize) {
            chunks.push(self.packer.add(Class::Recent, new)?);
        }
        Ok(chunks)
    }

    fn read(&self, blob: &Blob, start: u64, len: u64) -> Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(len as usize);
        for offset in (start..start + len).step_by(READ_BYTES as usize) {
            let len = READ_BYTES.min(start + len - offset);
            let piece = Piece { shard: blob.shard, blob: blob.id, offset, len };
            self.source.read_piece(&piece, &mut bytes)?;
            self.meter.count(len);
        }
        Ok(bytes)
    }
}
