//! A node's life: blank, then seated, then open, closed and open again until it is stopped.
//!
//! The process outlives its store. A disk error, damage or a long absence closes the store, and
//! the node says why to whoever asks until it is open again.

use std::sync::Arc;
use std::time::Duration;

use shardroot_store::{Error, Result, Store};
use shardroot_wire::pb::{self, Role, Seat};
use tokio::time::sleep;

use super::driver::{Driver, Exit};
use super::{Shared, View, blocking, gossip, scrub, transfer};
use crate::Standing;

/// The time between tries to open a store.
const RETRY: Duration = Duration::from_secs(1);

pub async fn live(shared: &Arc<Shared>) -> Result<()> {
    if let Some(seat) = shared.seat.get() {
        gossip::check_in(shared, seat).await.map_err(Error::Invalid)?;
    }
    let Some(seat) = shared.until_stopped(shared.seat.wait()).await else { return Ok(()) };
    let mut store = std::pin::pin!(async {
        if seat.lone { run_lone(shared, seat).await } else { run_replica(shared, seat).await }
    });
    tokio::select! {
        biased;
        superseded = gossip::publish(shared, seat) => {
            let _ = shared.stopping.set(());
            store.await.and(Err(Error::Invalid(superseded)))
        }
        ended = &mut store => ended,
        never = gossip::run(shared, seat) => match never {},
        never = scrub::run(shared) => match never {},
    }
}

/// A partition of one needs no replication. Its store was made before its seat was taken.
async fn run_lone(shared: &Arc<Shared>, seat: &Seat) -> Result<()> {
    let (env, options) = (shared.env.clone(), shared.options.clone());
    let store = blocking(move || Store::open_in(env, options)).await?;
    let leader = Some(seat.addr.as_str().into());
    shared.view.send_replace(View {
        standing: Standing { role: Role::Leader, leader, ..shared.standing_by() },
        store: Some(store.clone()),
        inbox: None,
        leads: Some(vec![pb::Host {
            id: seat.id,
            addr: seat.addr.clone(),
            zone: seat.zone.clone(),
        }]),
    });
    shared.stopping.wait().await;
    shared.show_closed("it is stopping".into());
    blocking(move || store.close()).await
}

async fn run_replica(shared: &Arc<Shared>, seat: &Seat) -> Result<()> {
    loop {
        let exit = match Driver::open(shared, seat).await {
            Ok(driver) => driver.run().await?,
            Err(error) => exit_for(error)?,
        };
        let why = match &exit {
            Exit::Stopped => return Ok(()),
            Exit::Restart { why, .. } | Exit::Fetch { why, .. } => why.clone(),
        };
        tracing::warn!("the store is closed for now: {why}");
        shared.show_closed(why);
        if shared.until_stopped(recover(shared, seat, exit)).await.is_none() {
            return Ok(());
        }
    }
}

/// What to do about a store that does not open. An error that only an operator can end is final.
fn exit_for(error: Error) -> Result<Exit> {
    let why = error.to_string();
    match error {
        Error::Damaged { shard, .. } => {
            Ok(Exit::Fetch { why, from: None, damaged: shard.into_iter().collect() })
        }
        Error::Io { .. } | Error::Unavailable(_) => Ok(Exit::Restart { why, after: RETRY }),
        error => Err(error),
    }
}

/// Does what must be done before the store is opened again.
async fn recover(shared: &Arc<Shared>, seat: &Seat, exit: Exit) {
    match exit {
        Exit::Stopped => {}
        Exit::Restart { after, .. } => sleep(after).await,
        Exit::Fetch { why, from, damaged } => {
            if let Err(failure) = transfer::fetch(shared, seat, from, &damaged).await {
                tracing::warn!("{failure}");
                shared.show_closed(format!("{why}; {failure}"));
                sleep(RETRY).await;
            }
        }
    }
}
