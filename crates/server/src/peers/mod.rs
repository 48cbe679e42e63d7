//! The one way by which a node reaches any node, itself included.
//!
//! - **Nothing waits for ever.** Each step of connecting has a limit, and TCP gives up on a silent address.
//! - **A lookup is part of no limit,** and each new connection makes one. See [`Names`].
//! - **A call reaches the node that is meant, or none.** That node has said its name on the very
//!   connection, which is never made again behind the caller's back.
//! - **A node answers itself in memory,** since it may have no route to its own address.

mod connection;
mod meter;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use shardroot_wire::{Names, Target, Tls};
use tokio::io::DuplexStream;
use tokio::runtime::Handle;
use tokio::sync::{SetOnce, mpsc};
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;
use tonic::{Response, Status};

use crate::Replica;
use crate::runtimes::chores;
use connection::Connection;
pub(crate) use connection::Purpose;
pub(crate) use meter::Meter;

/// For a call that may take as long as its node lives. Pings still find one that does not.
pub(crate) const NO_LIMIT: Duration = Duration::MAX;
/// A connection that no call has begun on for this long is closed, once its calls have ended.
const IDLE: Duration = Duration::from_secs(10);
/// How long one of a name's addresses is tried alone.
const HEAD_START: Duration = Duration::from_millis(300);
/// Bytes on their way from a node to itself.
const OWN_BUFFER: usize = 64 << 10;

/// A node's connections to the nodes of its cluster.
#[derive(Clone)]
pub struct Peers {
    tls: Option<Tls>,
    names: Names,
    home: Arc<Mutex<Option<Home>>>,
    kept: Arc<Mutex<HashMap<String, Arc<Kept>>>>,
}

/// The node that calls, once it serves.
#[derive(Clone)]
struct Home {
    replica: Weak<dyn Replica>,
    door: mpsc::UnboundedSender<DuplexStream>,
    runtime: Handle,
}

/// Where a node is to be found.
enum Way {
    Own(mpsc::UnboundedSender<DuplexStream>),
    Network(Vec<SocketAddr>),
}

/// The connection that calls to one node share, from the start of the attempt to make it.
#[derive(Default)]
struct Kept {
    made: SetOnce<Result<Connection, Status>>,
    was_used: AtomicBool,
}

impl Peers {
    pub(crate) fn new(tls: Option<Tls>) -> Self {
        Self { tls, names: Names::default(), home: Arc::default(), kept: Arc::default() }
    }

    /// Makes `replica` the node that calls, and gives the connections that it makes to itself.
    pub(crate) fn settle(
        &self,
        replica: &Arc<dyn Replica>,
    ) -> mpsc::UnboundedReceiver<DuplexStream> {
        let (door, callers) = mpsc::unbounded_channel();
        let runtime = Handle::current();
        *self.home.lock() = Some(Home { replica: Arc::downgrade(replica), door, runtime });
        callers
    }

    /// Makes a call to the node named `addr`, on the connection that such calls share. `limit` covers
    /// all but the lookup. Wrap no shorter timeout round this, unless [`Peers::look_up`] came first.
    pub(crate) async fn call<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        addr: &str,
        limit: Duration,
        call: impl FnOnce(Channel) -> F,
    ) -> Result<T, Status> {
        let (kept, mut began) = (self.kept(addr).await?, None);
        let answer = async {
            let connection = kept.made.wait().await.as_ref().map_err(Status::clone)?;
            began = Some((connection, connection.received()));
            call(connection.channel.clone()).await.map(Response::into_inner)
        };
        timeout(limit, answer).await.unwrap_or_else(|_| {
            // A call that gives up sooner than a ping would leave a dead connection to each later one.
            if began.is_some_and(|(connection, before)| connection.received() == before) {
                self.forget(addr, &kept);
            }
            Err(Status::unavailable("it did not answer"))
        })
    }

    /// A connection to the node named `addr` for one stream, which no other call can hold up.
    pub(crate) async fn open(&self, addr: &str, purpose: Purpose) -> Result<Channel, Status> {
        Ok(self.open_metered(addr, purpose).await?.0)
    }

    /// The same, with a count of its packets.
    pub(crate) async fn open_metered(
        &self,
        addr: &str,
        purpose: Purpose,
    ) -> Result<(Channel, Meter), Status> {
        let (target, way) = self.find(addr).await?;
        let Connection { channel, meter, .. } = self.connect(addr, &target, way, &purpose).await?;
        Ok((channel, meter))
    }

    /// Waits until `addr` has been looked up, so that calls to it then take no longer than their limits.
    pub(crate) async fn look_up(&self, addr: &str) {
        self.find(addr).await.ok();
    }

    async fn kept(&self, addr: &str) -> Result<Arc<Kept>, Status> {
        let usable = |all: &HashMap<String, Arc<Kept>>| {
            let kept = all.get(addr).filter(|kept| self.is_usable(addr, kept))?;
            kept.was_used.store(true, Relaxed);
            Some(kept.clone())
        };
        if let Some(kept) = usable(&self.kept.lock()) {
            return Ok(kept);
        }
        let found = self.find(addr).await?;
        let mut all = self.kept.lock();
        Ok(usable(&all).unwrap_or_else(|| {
            let kept = Arc::<Kept>::default();
            all.insert(addr.into(), kept.clone());
            // No caller's limit ends the attempt, so a far node is reached by the next call.
            self.runtime().spawn(self.clone().keep(addr.into(), found, kept.clone()));
            kept
        }))
    }

    /// Where a shared connection lives. Replication calls the catalogue on it, so no chore may hold it up.
    fn runtime(&self) -> Handle {
        let home = self.home.lock().as_ref().map(|home| home.runtime.clone());
        home.filter(|_| chores::is_here()).unwrap_or_else(Handle::current)
    }

    fn is_usable(&self, addr: &str, kept: &Kept) -> bool {
        let is_sound = |it: &Connection| {
            it.is_open() && it.place.is_none_or(|place| self.names.still_gives(addr, place))
        };
        kept.made.get().is_none_or(|made| made.as_ref().is_ok_and(is_sound))
    }

    async fn keep(self, addr: String, (target, way): (Target, Way), kept: Arc<Kept>) {
        let made = self.connect(&addr, &target, way, &Purpose::Calls).await;
        let mut is_wanted = made.is_ok();
        kept.made.set(made).ok();
        while is_wanted {
            sleep(IDLE).await;
            is_wanted = kept.was_used.swap(false, Relaxed);
        }
        self.forget(&addr, &kept);
    }

    fn forget(&self, addr: &str, kept: &Arc<Kept>) {
        let mut all = self.kept.lock();
        if all.get(addr).is_some_and(|it| Arc::ptr_eq(it, kept)) {
            all.remove(addr);
        }
    }

    /// How this node stands, and the way into it.
    fn own(&self) -> Option<(crate::Standing, mpsc::UnboundedSender<DuplexStream>)> {
        let Home { replica, door, .. } = self.home.lock().clone()?;
        Some((replica.upgrade()?.standing(), door))
    }

    async fn find(&self, addr: &str) -> Result<(Target, Way), Status> {
        let target = Target::parse(addr)?;
        if let Some((_, door)) = self.own().filter(|(own, _)| *own.addr == *addr) {
            return Ok((target, Way::Own(door)));
        }
        let found = self.names.look_up(addr).await;
        let found =
            found.map_err(|why| Status::unavailable(format!("cannot look it up: {why}")))?;
        Ok((target, Way::Network(found)))
    }

    /// Tries each of a name's addresses, until the node that is meant answers at one.
    async fn connect(
        &self,
        addr: &str,
        target: &Target,
        way: Way,
        purpose: &Purpose,
    ) -> Result<Connection, Status> {
        let mut places = match way {
            Way::Network(places) => places.into_iter(),
            Way::Own(door) => {
                let (near, far) = tokio::io::duplex(OWN_BUFFER);
                door.send(far).map_err(|_| Status::unavailable("this node has stopped"))?;
                return Connection::in_memory(near, target).await;
            }
        };
        let cluster = self.own().map_or(0, |(own, _)| own.cluster);
        let attempt = |place| async move {
            let connection = Connection::to(place, target, self.tls.as_ref(), purpose).await?;
            if !purpose.opens_with_hello() {
                connection.check_node(addr, cluster).await?;
            }
            Ok(connection)
        };
        let mut attempts = FuturesUnordered::new();
        loop {
            attempts.extend(places.next().map(attempt));
            match timeout(HEAD_START, attempts.next()).await {
                Ok(Some(Ok(connection))) => return Ok(connection),
                Ok(Some(last)) if attempts.is_empty() && places.len() == 0 => return last,
                Ok(None) => unreachable!("a name that is found has an address"),
                _ => {}
            }
        }
    }
}
