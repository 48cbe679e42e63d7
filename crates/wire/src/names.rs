//! Looks up nodes' names, so that a slow or dead name server stops no node that was found before.
//!
//! Each new connection asks again, since a node may come back at another address. An old answer is
//! safe to use meanwhile, because callers check who answers there.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, timeout_at};

use crate::dial::Inquiries;

/// How long a lookup may take before the last answer is used.
const GRACE: Duration = Duration::from_millis(250);
/// The same with no last answer. The system gives up sooner, unless it hangs.
const LIMIT: Duration = Duration::from_secs(60);
/// An answer that has just come serves the next connection too, so a name costs ten lookups a second at most.
const FRESH: Duration = Duration::from_millis(100);
/// A name that is in use is looked up this often.
const REFRESH: Duration = Duration::from_secs(10);
/// The most threads that such lookups hold. The store needs the same threads.
const REFRESHES: usize = 8;

/// Joins a name to one of its addresses.
const AT: &str = " at ";

type Resolver = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// What each `HOST:PORT` last stood for.
#[derive(Clone)]
pub struct Names {
    known: Arc<Mutex<HashMap<String, watch::Sender<Name>>>>,
    resolve: Arc<Resolver>,
    refreshes: Arc<Semaphore>,
    /// Shared by the lines that share the lookups.
    pub(crate) inquiries: Arc<Inquiries>,
}

#[derive(Default)]
struct Name {
    /// The last answer that had an address.
    found: Vec<SocketAddr>,
    /// Why the last lookup failed, if it did.
    failure: Option<String>,
    /// When the last lookup began.
    asked: Option<Instant>,
    /// When it ended, unless it is under way.
    ended: Option<Instant>,
}

impl Default for Names {
    fn default() -> Self {
        Self::new(|addr| addr.to_socket_addrs().map(Vec::from_iter))
    }
}

impl Names {
    /// With `resolve`, which may block, in place of the system's lookup.
    pub fn new(
        resolve: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) -> Self {
        let refreshes = Arc::new(Semaphore::new(REFRESHES));
        Self {
            known: Arc::default(),
            resolve: Arc::new(resolve),
            refreshes,
            inquiries: Arc::default(),
        }
    }

    /// The addresses of `addr`, of which there is at least one. It is slow only for a name that was
    /// never found. A lookup goes on when its callers leave, so that later ones have its answer.
    pub async fn look_up(&self, addr: &str) -> io::Result<Vec<SocketAddr>> {
        if let Some(place) = literal(addr) {
            return Ok(vec![place]);
        }
        let name = self.known.lock().entry(addr.into()).or_default().clone();
        let began = self.begin(addr, &name, ());
        let patience = if name.borrow().found.is_empty() { LIMIT } else { GRACE };
        timeout_at(began + patience, name.subscribe().wait_for(|it| it.ended.is_some())).await.ok();
        let Name { found, failure, .. } = &*name.borrow();
        if found.is_empty() {
            let why = failure.as_deref().unwrap_or("the name server does not answer");
            return Err(io::Error::new(io::ErrorKind::NotFound, why));
        }
        Ok(found.clone())
    }

    /// Waits for the first answer about `addr`, which a limit on a call should not cover.
    pub async fn await_first(&self, addr: &str) {
        if !self.is_known(addr) {
            self.look_up(addr).await.ok();
        } else if !self.aliases(addr).is_empty() {
            // Its aliases are dialled with no lookup.
            self.refresh(addr);
        }
    }

    /// Whether `addr` has been found, or needs no lookup.
    pub fn is_known(&self, addr: &str) -> bool {
        literal(addr).is_some() || !self.last(addr).is_empty()
    }

    /// If `addr` last stood for several machines, one `HOST:PORT at IP:PORT` for each. A client's dial
    /// takes those. One address of each family is taken for one machine.
    pub fn aliases(&self, addr: &str) -> Vec<String> {
        let found = self.last(addr);
        let old = found.iter().filter(|place| place.is_ipv4()).count();
        let several = found.iter().filter(|_| old > 1 || found.len() - old > 1);
        several.map(|place| format!("{addr}{AT}{place}")).collect()
    }

    /// The [aliases](Self::aliases) of `seed` once it has been looked up, or else `seed`.
    pub async fn spread(&self, seed: &str) -> Vec<String> {
        self.await_first(seed).await;
        Some(self.aliases(seed)).filter(|it| !it.is_empty()).unwrap_or_else(|| vec![seed.into()])
    }

    /// The name in an [alias](Self::aliases), or else `addr`.
    pub fn name_in(addr: &str) -> &str {
        addr.split_once(AT).filter(|_| literal(addr).is_some()).map_or(addr, |(name, _)| name)
    }

    /// Whether `addr` stood for `place` when it was last found. It never waits.
    pub fn still_gives(&self, addr: &str, place: SocketAddr) -> bool {
        self.refresh(addr);
        literal(addr).is_some() || self.last(addr).contains(&place)
    }

    fn last(&self, addr: &str) -> Vec<SocketAddr> {
        self.known.lock().get(addr).map(|name| name.borrow().found.clone()).unwrap_or_default()
    }

    fn refresh(&self, addr: &str) {
        let Some(name) = self.known.lock().get(addr).cloned() else { return };
        let is_due = name.borrow().ended.is_some_and(|ended| ended.elapsed() >= REFRESH);
        if is_due && let Ok(turn) = self.refreshes.clone().try_acquire_owned() {
            self.begin(addr, &name, turn);
        }
    }

    /// Starts a lookup that holds `turn`, unless the last will do, and says when it began.
    fn begin(&self, addr: &str, name: &watch::Sender<Name>, turn: impl Send + 'static) -> Instant {
        let mut began = Instant::now();
        let is_new = name.send_if_modified(|name| {
            let will_do = name.asked.filter(|_| name.ended.is_none_or(|it| it.elapsed() < FRESH));
            match will_do {
                Some(asked) => began = asked,
                None => (name.asked, name.ended) = (Some(began), None),
            }
            will_do.is_none()
        });
        if is_new {
            let (addr, name, resolve) = (addr.to_owned(), name.clone(), self.resolve.clone());
            tokio::task::spawn_blocking(move || {
                let answer = resolve(&addr);
                name.send_modify(|name| name.take_in(&addr, answer));
                drop(turn);
            });
        }
        began
    }
}

/// The address that `addr` spells out, if it needs no lookup.
fn literal(addr: &str) -> Option<SocketAddr> {
    addr.split_once(AT).map_or(addr, |(_, place)| place).parse().ok()
}

impl Name {
    fn take_in(&mut self, addr: &str, answer: io::Result<Vec<SocketAddr>>) {
        self.ended = Some(Instant::now());
        let why = match answer {
            Ok(found) if !found.is_empty() => return (self.found, self.failure) = (found, None),
            Ok(_) => "its name has no address".into(),
            Err(error) => error.to_string(),
        };
        if self.failure.is_none() && !self.found.is_empty() {
            tracing::warn!("cannot look up {addr}, so its last address is used: {why}");
        }
        self.failure = Some(why);
    }
}
