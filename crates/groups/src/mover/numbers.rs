//! Gives a move's target the [numbers](crate::numbers) that its source's prefixes have had.
//!
//! One walk at any time is enough: every put since the feed began comes with the feed.

use std::time::Duration;

use shardroot_types::Commit;

use super::{COMMIT_BYTES, KEY_BYTES, Mover, page_bytes};
use crate::edits::Edits;
use crate::fleet::{Ask, Bookmark, NumberPage, Reply, reply};
use crate::numbers::raise;
use crate::records::{Move, Stage};
use crate::{Fleet, Result};

impl<F: Fleet> Mover<'_, F> {
    /// Copies those that are left, at the move's rate.
    pub(super) async fn numbers(&mut self) -> Result<()> {
        let (pool, Move { id, source, target, from: copy, positions, pace, .. }) =
            (self.pool, self.booked);
        let (_, saved) = pool.record(target.partition, Stage::numbers_key(*id)).await?;
        let mut place = saved.map_or(Some(Bookmark::default()), |it| it.value);
        while let Some(from) = place {
            let limit = (page_bytes(*pace) / KEY_BYTES) as u16;
            let ask = Ask::Numbers { copy: *copy, positions: positions.clone(), from, limit };
            let NumberPage { root, numbers, nameless, next } =
                reply!(pool.ask(*source, ask).await?, Reply::Numbers(page) => page);
            let (mut due, to) = (pool.0.now(), self.to());
            self.progress.value.read = self.progress.value.read.max(root).max(nameless);
            for marker in numbers.into_iter().flat_map(|(id, number)| raise(to, id, number)) {
                if self.draft_bytes >= COMMIT_BYTES {
                    self.flush().await?;
                }
                self.push(marker);
                due += Duration::from_secs_f64(KEY_BYTES as f64 / pace.rate.get() as f64);
            }
            place = next;
            self.draft.extend(Commit::new().record(Stage::numbers_key(*id), &place).ops);
            if place.is_some() {
                // The source keeps its history only for a mover that follows it.
                self.chase.begin_round(pool.0.now());
                self.follow_to(root).await?;
                self.flush().await?;
                self.chase.end_round(pool.0.now());
                pool.0.sleep(due.saturating_sub(pool.0.now())).await;
            }
        }
        Ok(())
    }
}
