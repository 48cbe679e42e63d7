//! A node's life: blank, then seated, then open, closed and open again until it is stopped.
//!
//! What a replica does once it has its seat is decided in [`life`]. This gives it the sockets,
//! threads and timers.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_groups as groups;
use shardroot_replication::life::{self, Exit, Fetching, Host, Opening};
use shardroot_replication::{Member, Replica, Status};
use shardroot_store::{Bytes, Error, Result, ShardId, Store};
use shardroot_wire::pb::Seat;

use super::driver::{Driver, member};
use super::transfer::Line;
use super::{Shared, blocking, gossip, level, lone, lone_listing, map, notes, seat, survivor};

/// The size of one request for part of an image.
const REQUEST_BYTES: u64 = 512 << 10;
/// How long a retired node puts off its exit for its purge.
const LAST_PURGE: Duration = Duration::from_secs(60);

pub async fn live(shared: &Arc<Shared>) -> Result<()> {
    if let Some(seat) = shared.seat.get() {
        survivor::check(shared, seat).await.map_err(|why| shared.give_up(why))?;
        gossip::check_in(shared, seat).await.map_err(|why| shared.give_up(why))?;
    }
    let seat = tokio::select! {
        biased;
        _ = shared.stopping.wait() => return lone::close(shared, lone::STOPPING).await,
        why = shared.outgrown.wait() => {
            tracing::error!("{why}");
            lone::close(shared, why).await?;
            shared.stopping.wait().await;
            return Ok(());
        }
        seat = shared.seat.wait() => seat,
        Err(why) = seat::read_again(shared) => return Err(Error::Invalid(why)),
    };
    if let Some(regained) = shared.until_stopped(gossip::regain_map(shared, seat)).await {
        regained.map_err(|why| shared.give_up(why))?;
    } else {
        return lone::close(shared, lone::STOPPING).await;
    }
    let mut store = std::pin::pin!(run(shared, seat));
    tokio::select! {
        biased;
        superseded = gossip::publish(shared, seat) => {
            let stop = async {
                purge_if_retired(shared, seat).await;
                let _ = shared.stopping.set(());
            };
            tokio::join!(stop, store).1.and(Err(shared.give_up(superseded)))
        }
        ended = &mut store => ended,
        never = notes::keep(shared, seat) => match never {},
        never = gossip::run(shared, seat) => match never {},
        never = lone_listing::call_all(shared, seat) => match never {},
        never = level::keep(shared, seat) => match never {},
        never = gossip::seek_witness(shared, seat) => match never {},
    }
}

/// No later purge visits a retired partition, and its leader waits for no follower's compaction or history.
async fn purge_if_retired(shared: &Arc<Shared>, seat: &Seat) {
    let is_retired = map::placement(&*shared.load_map().await, seat.partition)
        .is_some_and(|it| it.retired.is_some());
    let Some(store) = shared.view.borrow().store.clone().filter(|_| is_retired) else { return };
    let is_empty = |store: &Store| -> Result<bool> {
        Ok(groups::Host::served_shards(store)?.is_empty()
            && groups::Host::holders(store, &groups::Positions::all())?.is_empty())
    };
    let purge = blocking(move || match is_empty(&store)? {
        true => store.purge(None).map(|it| it.held_by.join("; ")),
        false => Ok("it is behind, and still has ranges".into()),
    });
    let why = match tokio::time::timeout(LAST_PURGE, purge).await {
        Ok(held_by) => held_by.unwrap_or_else(|error| error.to_string()),
        Err(_) => "its purge took too long".into(),
    };
    if !why.is_empty() {
        tracing::warn!("this directory may keep values that are erased later, so wipe it: {why}");
    }
}

/// What a replica's life takes from a server.
struct Server<'a> {
    shared: &'a Arc<Shared>,
    seat: &'a Seat,
    /// The store that the node has served alone, until the first replica takes it.
    enrolled: Mutex<Option<Store>>,
}

async fn run(shared: &Arc<Shared>, seat: &Seat) -> Result<()> {
    let env = shared.env.clone();
    let is_alone = shared.lone_store().is_some()
        || (seat.lone && !blocking(move || Replica::is_enrolled(&env)).await?);
    let enrolled = if is_alone { lone::run(shared, seat).await? } else { None };
    if is_alone && enrolled.is_none() {
        return Ok(());
    }
    notes::prepare(shared, seat).await;
    let fetching = Fetching { rate: shared.settings.fetch_rate, request_bytes: REQUEST_BYTES };
    life::live(&Server { shared, seat, enrolled: enrolled.into() }, &shared.env, fetching).await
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
        let enrolled = self.enrolled.lock().take();
        Driver::open(self.shared, self.seat, enrolled).await?.run().await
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

    fn show_progress(&self, detail: String, bytes: u64) {
        // Nobody needs waking for this.
        let view = &self.shared.view;
        view.send_if_modified(|view| {
            view.standing.fetched_bytes = bytes;
            view.standing.detail.replace(detail.into()).is_none()
        });
    }

    fn installed(&self, repaired: &[ShardId]) {
        self.shared.damage.lock().retain(|shard, _| !repaired.contains(shard));
    }
}
