//! Serves an image's bytes from a pinned snapshot.

use super::describe::blobs_of;
use super::{Blob, BlobKind, Image, Piece, Request};
use crate::disk::Mode;
use crate::format::{Extent, Name};
use crate::observer::{Snapshot, TURN_BYTES};
use crate::{Map, Result, Root, ShardId};

/// The side that has the data. It holds its snapshot's pin until it is dropped.
pub struct Source {
    snapshot: Snapshot,
    image: Image,
    blobs: Map<(ShardId, Root), Blob>,
    trusts_logs: bool,
}

impl Source {
    /// Serves the state at the root of `snapshot`.
    pub fn new(snapshot: Snapshot) -> Self {
        let image = Image::of(&snapshot);
        let blobs = blobs_of(&image.catalog).map(|blob| ((blob.shard, blob.id), blob)).collect();
        Self { snapshot, image, blobs, trusts_logs: false }
    }

    /// Reads a log's unsynced bytes from its file, where it would gather each part from the commit
    /// log. That costs a small fraction, but after a power loss or a failed sync the bytes may be
    /// wrong. Whoever takes them then needs a source that does not trust its logs.
    pub fn trusting_logs(self) -> Self {
        Self { trusts_logs: true, ..self }
    }

    /// What it serves.
    pub fn image(&self) -> &Image {
        &self.image
    }

    /// The bytes that `request` asks for. They are not checked here: whoever takes them does that.
    pub fn read(&self, request: &Request) -> Result<Vec<u8>> {
        self.prefetch(request);
        let mut bytes = Vec::new();
        request.0.iter().try_for_each(|piece| self.read_piece(piece, &mut bytes))?;
        Ok(bytes)
    }

    /// Asks the disk for all the small blobs of `request` at once, so that reading them one by one
    /// waits for it only once.
    fn prefetch(&self, request: &Request) {
        let blobs = request.0.iter().filter_map(|piece| self.blobs.get(&(piece.shard, piece.blob)));
        let small = blobs.filter(|blob| blob.len <= TURN_BYTES as u64);
        for (name, len) in small.flat_map(|blob| self.files_of(blob)) {
            // The read will say what is wrong.
            if let Ok(file) = self.snapshot.files().open(name, Mode::Read) {
                file.prefetch(0..len);
            }
        }
    }

    /// All of `shard`'s log blob, checked against the shard's root. That check lets it trust the log's
    /// files, where a piece must gather each unsynced part from the commit log.
    pub fn read_log(&self, shard: ShardId) -> Result<Vec<u8>> {
        let logs = self.image.catalog.shard(shard).logs.iter();
        let mut files = logs.map(|log| self.snapshot.read_log(shard, log));
        // There is mostly one, which is not copied.
        let mut bytes = files.next().transpose()?.unwrap_or_default();
        files.try_for_each(|file| file.map(|file| bytes.extend(file)))?;
        Ok(bytes)
    }

    /// Appends the bytes of `piece` to `out`.
    pub fn read_piece(&self, piece: &Piece, out: &mut Vec<u8>) -> Result<()> {
        let blob = self.blobs.get(&(piece.shard, piece.blob));
        let end = piece.offset.saturating_add(piece.len);
        let blob = blob.filter(|blob| end <= blob.len).ok_or_else(|| piece.unknown())?;
        let mut start = 0;
        for (file, len) in self.files_of(blob) {
            let (from, to) = (piece.offset.max(start), end.min(start + len));
            if from < to {
                let mut bytes =
                    self.read_file(Extent { file, offset: from - start, len: to - from })?;
                if out.is_empty() { *out = bytes } else { out.append(&mut bytes) }
            }
            start += len;
        }
        Ok(())
    }

    fn read_file(&self, extent @ Extent { file, offset, len }: Extent) -> Result<Vec<u8>> {
        match self.trusts_logs.then(|| self.snapshot.files().read(extent)) {
            Some(Ok(bytes)) => self.snapshot.checked(Ok(bytes)),
            // A log may also be short or missing, with no damage.
            _ => self.snapshot.read_file(file, offset, len),
        }
    }

    /// The files that `blob` is made of, each with its length.
    fn files_of(&self, blob: &Blob) -> Vec<(Name, u64)> {
        match blob.kind {
            BlobKind::Table => vec![(blob.file, blob.len)],
            BlobKind::Log => {
                let logs = self.image.catalog.shard(blob.shard).logs.iter();
                logs.map(|log| (log.extent(blob.shard).file, log.len)).collect()
            }
        }
    }
}
