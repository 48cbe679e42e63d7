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

/// How long a lookup may take before the last answer is used.
const GRACE: Duration = Duration::from_millis(250);
/// The same with no last answer. The system gives up sooner, unless it hangs.
const LIMIT: Duration = Duration::from_secs(60);
/// A name that is in use is looked up this often.
const REFRESH: Duration = Duration::from_secs(10);
/// The most threads that such lookups hold. The store needs the same threads.
const REFRESHES: usize = 8;

type Resolver = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// What each `HOST:PORT` last stood for.
#[derive(Clone)]
pub struct Names {
    known: Arc<Mutex<HashMap<String, watch::Sender<Name>>>>,
    resolve: Arc<Resolver>,
    refreshes: Arc<Semaphore>,
}

#[derive(Default)]
struct Name {
    /// The last answer that had an address.
    found: Vec<SocketAddr>,
    /// Why the last lookup failed, if it did.
    failure: Option<String>,
    /// When the last lookup began.
    asked: Option<Instant>,
    is_under_way: bool,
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
        Self { known: Arc::default(), resolve: Arc::new(resolve), refreshes }
    }

    /// The addresses of `addr`, of which there is at least one. It is slow only for a name that was
    /// never found. A lookup goes on when its callers leave, so that later ones have its answer.
    pub async fn look_up(&self, addr: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = addr.parse() {
            return Ok(vec![literal]);
        }
        let name = self.known.lock().entry(addr.into()).or_default().clone();
        let began = self.begin(addr, &name, ());
        let patience = if name.borrow().found.is_empty() { LIMIT } else { GRACE };
        timeout_at(began + patience, name.subscribe().wait_for(|it| !it.is_under_way)).await.ok();
        let Name { found, failure, .. } = &*name.borrow();
        if found.is_empty() {
            let why = failure.as_deref().unwrap_or("the name server does not answer");
            return Err(io::Error::new(io::ErrorKind::NotFound, why));
        }
        Ok(found.clone())
    }

    /// Whether `addr` stood for `place` when it was last found. It never waits.
    pub fn still_gives(&self, addr: &str, place: SocketAddr) -> bool {
        let Some(name) = self.known.lock().get(addr).cloned() else { return true };
        let is_due = name.borrow().asked.is_none_or(|asked| asked.elapsed() >= REFRESH);
        if is_due && let Ok(turn) = self.refreshes.clone().try_acquire_owned() {
            self.begin(addr, &name, turn);
        }
        name.borrow().found.contains(&place)
    }

    /// Starts a lookup that holds `turn`, unless one is under way, and says when that began.
    fn begin(&self, addr: &str, name: &watch::Sender<Name>, turn: impl Send + 'static) -> Instant {
        let mut began = Instant::now();
        let is_new = name.send_if_modified(|name| {
            began = name.asked.filter(|_| name.is_under_way).unwrap_or(began);
            name.asked = Some(began);
            !std::mem::replace(&mut name.is_under_way, true)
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

impl Name {
    fn take_in(&mut self, addr: &str, answer: io::Result<Vec<SocketAddr>>) {
        self.is_under_way = false;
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
