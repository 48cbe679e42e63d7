//! A lone node's dealings with the catalogue.
//!
//! Its disk may be from before it grew. So it lists itself while it serves, and starts only if that list
//! still stands. A catalogue with no list proves nothing, since it may have been made again.
//! With no catalogue in its map, it first gives one that was added since a moment to call. After that it
//! can only notice that its directory is not the one that it last served in.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use shardroot_replication::{Listing, VoterList, how_to_confirm};
use shardroot_wire::pb::Seat;
use tokio::sync::{SetOnce, oneshot};
use tokio::time::{sleep, timeout};
use tonic::Status;

use super::driver::member;
use super::{Shared, catalogue, gossip, lone, map, notes, seat};

/// How long to wait before asking again, after no answer and after a list was taken.
const RETRY: Duration = Duration::from_millis(250);
const REFRESH: Duration = Duration::from_secs(10);
/// How long a node that knows of no catalogue listens for one as it starts.
const LISTENING: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct LoneListing {
    /// Set once an operator has asked this process to create the partition.
    pub is_new: SetOnce<()>,
    /// Ends the wait at its start.
    confirm: Mutex<Option<oneshot::Sender<()>>>,
    /// The generation and era of the last catalogue that had its list.
    listed_in: Mutex<Option<(u64, u64)>>,
}

impl LoneListing {
    /// Whether the node waits for leave to start.
    pub fn is_waiting(&self) -> bool {
        self.confirm.lock().as_ref().is_some_and(|wait| !wait.is_closed())
    }
}

/// Why the node is not known to be its partition's only copy.
pub enum Doubt {
    Outgrown(String),
    NoList(String),
}

impl From<Doubt> for Status {
    fn from(doubt: Doubt) -> Self {
        match doubt {
            Doubt::Outgrown(why) => Self::failed_precondition(why),
            Doubt::NoList(why) => Self::unavailable(why),
        }
    }
}

/// Asks any catalogue. Only a node that `is_sure` of being alone offers its list.
pub async fn check(shared: &Arc<Shared>, seat: &Seat, is_sure: bool) -> Result<(), Doubt> {
    let (map, own) = (shared.load_map().await, VoterList::alone(member(lone::host_of(seat))));
    let Some(catalogue) = catalogue::find(&map, seat) else { return Ok(()) };
    match notes::ask_voters(shared, &map, seat, is_sure.then_some(&own)).await {
        Listing::Listed(list) if list == own => {
            *shared.lone_listing.listed_in.lock() = Some((catalogue.generation, catalogue.era));
            Ok(())
        }
        Listing::Listed(_) => Err(Doubt::Outgrown(lone::outgrown(seat))),
        Listing::Unlisted => {
            Err(Doubt::NoList("the catalogue has no list of its partition".into()))
        }
        Listing::Unreachable(why) => {
            Err(Doubt::NoList(format!("the catalogue does not answer ({why})")))
        }
    }
}

/// Waits until the catalogue or an operator lets the node start.
pub async fn await_leave(shared: &Arc<Shared>, seat: &Seat) -> Result<(), String> {
    let (confirm, mut confirmed) = oneshot::channel();
    *shared.lone_listing.confirm.lock() = Some(confirm);
    let mut shown = String::new();
    listen(shared, seat).await;
    loop {
        let is_new = shared.lone_listing.is_new.initialized();
        let map = shared.map.load();
        let has_catalogue = catalogue::find(&map, seat).is_some();
        let checked = match !is_new && !has_catalogue && seat::is_copied(shared, seat).await {
            true => {
                lone::check_map(seat, map::placement(&map, seat.partition))?;
                let is =
                    if seat.home.is_some() { "is" } else { "is from 0.4.0 or earlier, and may be" };
                Err(Doubt::NoList(format!("its directory {is} a copy, with no catalogue to ask")))
            }
            false => check(shared, seat, is_new).await,
        };
        match checked {
            Ok(()) => return Ok(()),
            Err(Doubt::Outgrown(why)) => return Err(why),
            Err(Doubt::NoList(why)) if why != shown => {
                let way_out = how_to_confirm(&seat.addr);
                let detail =
                    format!("this node has restarted as the only copy, and {why}. {way_out}");
                tracing::warn!("{detail}");
                shared.show_closed(detail);
                shown = why;
            }
            Err(Doubt::NoList(_)) => {}
        }
        if timeout(RETRY, &mut confirmed).await.is_ok() {
            return Ok(());
        }
    }
}

/// Gives a catalogue or a peer that this disk has never heard of the time to [call](call_all).
async fn listen(shared: &Arc<Shared>, seat: &Seat) {
    let mut digests = shared.map.digest.subscribe();
    let hear = async {
        while catalogue::find(&shared.map.load(), seat).is_none() {
            shared.show_closed("it is starting, and listens for news of its cluster".into());
            digests.changed().await.ok();
        }
    };
    tokio::select! {
        biased;
        _ = shared.lone_listing.is_new.wait() => {}
        _ = timeout(LISTENING, hear) => {}
    }
}

/// On a node of the catalogue: compares maps with every node that is or was alone, twice in the time that
/// one listens.
pub async fn call_all(shared: &Arc<Shared>, seat: &Seat) -> ! {
    if seat.partition != map::CATALOGUE {
        std::future::pending().await
    }
    loop {
        let map = shared.map.load();
        let calls = map::once_alone(&map).map(|addr| gossip::exchange(shared, seat, addr));
        let calls = join_all(calls);
        tokio::join!(timeout(LISTENING / 2, calls), sleep(LISTENING / 2)).0.ok();
    }
}

/// Ends the wait for leave, unless the map shows a growth. False if the node is not in it.
pub fn confirm(shared: &Shared, seat: &Seat) -> Result<bool, Doubt> {
    let mut waiting = shared.lone_listing.confirm.lock();
    if waiting.as_ref().is_some_and(|wait| !wait.is_closed()) {
        lone::check_map(seat, map::placement(&shared.map.load(), seat.partition))
            .map_err(Doubt::Outgrown)?;
    }
    Ok(waiting.take().is_some_and(|wait| wait.send(()).is_ok()))
}

/// Keeps a node listed if it `serves`. It ends, with the reason, only if the partition has grown without it.
pub async fn keep(shared: &Arc<Shared>, seat: &Seat, serves: bool) -> String {
    let mut digests = shared.map.digest.subscribe();
    loop {
        let pause = match check(shared, seat, serves).await {
            Ok(()) => REFRESH,
            Err(Doubt::NoList(_)) => RETRY * 4,
            Err(Doubt::Outgrown(why)) => return why,
        };
        timeout(pause, digests.changed()).await.ok();
    }
}

/// On a lone node that serves: why the catalogue is not known to have its list.
pub fn unlisted(shared: &Shared) -> Option<String> {
    let seat = shared.lone_store().and(shared.seat.get())?;
    let present = catalogue::find(&shared.map.load(), seat).map(|it| (it.generation, it.era))?;
    let is_listed = *shared.lone_listing.listed_in.lock() == Some(present);
    (!is_listed).then(|| "the catalogue has not answered".into())
}
