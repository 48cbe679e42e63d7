//! Prints millions of results in order, while several threads make them.

use std::collections::VecDeque;
use std::io::{self, BufWriter, Write};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use anyhow::Result;

use super::{Lines, Output, write_error};

/// These make about as much as a pipe or a file can take.
const THREADS: usize = 8;
/// Parts that may be under way, so that a long one does not leave the other threads idle.
const PARTS: usize = 32;
/// A part hands over its text in pieces of this size, and waits once this many are unprinted.
const PIECE_BYTES: usize = 64 << 10;
const PIECES: usize = 64;

/// The lines of one part.
pub type PartLines = Lines<BufWriter<Handover>>;

/// Where a part's text goes.
pub struct Handover(SyncSender<Result<Vec<u8>>>);

impl Output {
    /// Prints what `print` makes of each part in turn, up to the first error.
    pub fn in_parallel<T: Send>(
        self,
        parts: impl Iterator<Item = T>,
        print: impl Fn(T, &mut PartLines) -> Result<()> + Sync,
    ) -> Result<()> {
        let make = |part, sender| {
            let writer = BufWriter::with_capacity(PIECE_BYTES, Handover(sender));
            let mut lines = Lines { json: self.json, writer };
            if let Err(error) = print(part, &mut lines).and(lines.flush()) {
                // This fails only if an earlier error has ended the printing.
                let _ = lines.writer.get_ref().0.send(Err(error));
            }
        };
        let mut stdout = self.lines();
        let mut drain = |pieces: Receiver<Result<Vec<u8>>>| {
            pieces
                .iter()
                .try_for_each(|piece| stdout.writer.write_all(&piece?).map_err(write_error))
        };
        // Parts start in order, so the oldest never queues behind those that wait for it.
        rayon::ThreadPoolBuilder::new().num_threads(THREADS).build()?.in_place_scope_fifo(
            |scope| {
                let mut under_way = VecDeque::new();
                for part in parts {
                    let (sender, pieces) = sync_channel(PIECES);
                    scope.spawn_fifo(|_| make(part, sender));
                    under_way.push_back(pieces);
                    let is_full = under_way.len() == PARTS;
                    under_way.pop_front_if(|_| is_full).map_or(Ok(()), &mut drain)?;
                }
                under_way.into_iter().try_for_each(drain)
            },
        )?;
        stdout.flush()
    }
}

impl Write for Handover {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.send(Ok(bytes.to_vec())).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
