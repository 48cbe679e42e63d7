//! A lone store that lacks what the catalogue has noted of it.
//!
//! The newer disk may still exist, so it waits. If an operator gives that up, it goes on in a new epoch, as
//! after a restore, and so no client, feed or other partition takes its commits for the lost ones.

use std::sync::Arc;

use parking_lot::Mutex;
use shardroot_groups::notes::Note;
use shardroot_replication::how_to_leave_old_disks;
use shardroot_store::{Head, Result, Store, image};
use shardroot_wire::pb::Seat;
use tokio::sync::oneshot;

use super::{Shared, blocking, lone_listing};

/// The root of the store that waits, and what ends that.
#[derive(Default)]
pub struct OldDisk(Mutex<Option<(Head, oneshot::Sender<()>)>>);

impl OldDisk {
    /// The root of the store, while it waits.
    pub fn head(&self) -> Option<Head> {
        self.0.lock().as_ref().map(|it| it.0)
    }

    /// Ends the wait. False if the node is not in it.
    pub fn accept(&self) -> bool {
        self.0.lock().take().is_some_and(|(_, accept)| accept.send(()).is_ok())
    }
}

/// Closes `store`, and starts its next epoch once an operator has accepted that it lacks `note`. It says
/// whether that came before the node was told to stop.
pub async fn give_up(shared: &Arc<Shared>, seat: &Seat, store: Store, note: Note) -> Result<bool> {
    let why = how_to_leave_old_disks(seat.partition, note.head.seq);
    tracing::error!("{why}");
    let ((accept, accepted), epoch) = (oneshot::channel(), store.info().epoch.max(note.epoch));
    shared.show_closed(why);
    let head = blocking(move || store.close().map(|()| store.head())).await?;
    *shared.old_disk.0.lock() = Some((head, accept));
    tokio::select! {
        biased;
        _ = shared.stopping.wait() => return Ok(false),
        outgrown = lone_listing::keep(shared, seat, false) => return Err(shared.give_up(outgrown)),
        _ = accepted => {}
    }
    shared.show_closed("it is starting a new epoch".into());
    let env = shared.env.clone();
    blocking(move || image::start_epoch_after(&env, epoch)).await.map(|()| true)
}
