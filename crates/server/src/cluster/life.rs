//! A node's life: blank, then seated, then open, closed and open again until it is stopped.
//!
//! What a replica does once it has its seat is decided in [`life`]. This gives it the sockets,
//! threads and timers.

use std::sync::Arc;
use std::time::Duration;

use shardroot_replication::life::{self, Exit, Fetching, Host, Opening};
use shardroot_replication::{Member, Status};
use shardroot_store::{Bytes, Error, Result, ShardId, Store};
use shardroot_wire::pb::{self, Role, Seat};

use super::driver::{Driver, member};
use super::transfer::Line;
use super::{Shared, View, blocking, gossip, map};
use crate::Standing;

/// The size of one request for part of an image.
const REQUEST_BYTES: u64 = 512 << 10;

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

/// What a replica's life takes from a server.
struct Server<'a> {
    shared: &'a Arc<Shared>,
    seat: &'a Seat,
}

async fn run_replica(shared: &Arc<Shared>, seat: &Seat) -> Result<()> {
    let fetching = Fetching { rate: shared.settings.fetch_rate, request_bytes: REQUEST_BYTES };
    life::live(&Server { shared, seat }, &shared.env, fetching).await
}

impl Host for Server<'_> {
    type Line = Line;

    async fn sleep(&self, span: Duration) {
        tokio::time::sleep(span).await;
    }

    async fn blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        blocking(work).await
    }

    async fn stopping(&self) {
        self.shared.stopping.wait().await;
    }

    async fn drive(&self) -> Result<Exit> {
        Driver::open(self.shared, self.seat).await?.run().await
    }

    async fn status(&self) -> Option<Status> {
        self.shared.inbox().ok()?.status().await
    }

    async fn peers(&self) -> Vec<Member> {
        let map = self.shared.load_map().await;
        let hosts = map::placement(&map, self.seat.partition).into_iter().flat_map(|it| &it.hosts);
        hosts.filter(|host| host.id != self.seat.id).cloned().map(member).collect()
    }

    async fn connect(&self, peer: &Member, opening: Opening) -> Result<(Line, Bytes), String> {
        let line = Line::open(self.shared, self.seat, peer, opening).await;
        line.map_err(|status| status.message().into())
    }

    fn show(&self, why: String) {
        self.shared.show_closed(why);
    }

    fn show_progress(&self, detail: String) {
        // Nobody needs waking for this.
        let view = &self.shared.view;
        view.send_if_modified(|view| view.standing.detail.replace(detail.into()).is_none());
    }

    fn installed(&self, repaired: &[ShardId]) {
        self.shared.damage.lock().retain(|shard, _| !repaired.contains(shard));
    }
}
