//! The connections that a client's short calls and its lanes' streams share. Each is made on use.
//!
//! A client of a large pool comes back to each partition seldom, and a dial costs many times the
//! request that it is for. So a client in use keeps its idle connections, as far as the process can
//! spare their descriptors. One that is idle as a whole lets them go.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use shardroot_wire::Line;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::Result;

const SWEEP: Duration = Duration::from_secs(5);
/// A connection or a client is idle after so many sweeps. That is longer than the pause between two
/// questions about the members, so that those need no handshake.
const IDLE_AFTER: u32 = 5;
/// Idle ones are closed while the process's clients have more than this share of its descriptors.
const SHARE: u64 = 3;

/// How many they have.
static OPEN: AtomicUsize = AtomicUsize::new(0);

/// Every address that was ever dialled.
#[derive(Default)]
pub(crate) struct Connections(Mutex<HashMap<String, Connection>>);

#[derive(Default)]
struct Connection {
    line: Option<Counted>,
    usage: Arc<Usage>,
    map_turn: Arc<tokio::sync::Mutex<()>>,
}

impl Connection {
    fn close(&mut self) {
        self.line = None;
        std::mem::take(&mut self.usage).over.cancel();
    }
}

/// A line, how many bytes it had received at the last sweep, and for how many sweeps before that.
struct Counted(Line, u64, u32);

impl Counted {
    fn new(line: Line) -> Self {
        OPEN.fetch_add(1, Relaxed);
        Self(line, 0, 0)
    }

    fn note_sweep(&mut self) {
        let Self(line, received, sweeps) = self;
        let is_quiet = std::mem::replace(received, line.received()) == *received;
        *sweeps = if is_quiet { sweeps.saturating_add(1) } else { 0 };
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        OPEN.fetch_sub(1, Relaxed);
    }
}

/// How many sweeps ago an address was last used.
pub(crate) struct Usage {
    by_any_call: AtomicU32,
    by_request: AtomicU32,
    /// Cancelled once it has been let go. Its streams are then to end, when they have nothing to do.
    pub over: CancellationToken,
}

impl Default for Usage {
    fn default() -> Self {
        Self { by_any_call: 0.into(), by_request: u32::MAX.into(), over: CancellationToken::new() }
    }
}

impl Usage {
    pub fn note_request(&self) {
        self.by_any_call.store(0, Relaxed);
        self.by_request.store(0, Relaxed);
    }
}

impl Connections {
    pub fn addrs(&self) -> Vec<String> {
        self.0.lock().keys().cloned().collect()
    }

    /// The line to `addr`. It is dialled again for a new certificate, since a connection keeps its role.
    /// Calls end on the one that they began on.
    pub fn line(&self, addr: &str, dial: impl FnOnce() -> Result<Line>) -> Result<Line> {
        let mut all = self.0.lock();
        if let Some(Connection { line: Some(Counted(line, ..)), usage, .. }) = all.get(addr)
            && !line.is_outdated()
        {
            usage.by_any_call.store(0, Relaxed);
            return Ok(line.clone());
        }
        let (line, connection) = (dial()?, all.entry(addr.into()).or_default());
        connection.usage.by_any_call.store(0, Relaxed);
        connection.line = Some(Counted::new(line.clone()));
        Ok(line)
    }

    pub fn usage(&self, addr: &str) -> Arc<Usage> {
        self.0.lock().entry(addr.into()).or_default().usage.clone()
    }

    /// Gives later calls to `addr` a new connection.
    pub fn let_go(&self, addr: &str) {
        self.0.lock().get_mut(addr).into_iter().for_each(|it| it.line = None);
    }

    /// The same for one that seems dead, so its idle streams end too.
    pub fn give_up(&self, addr: &str) {
        self.0.lock().get_mut(addr).into_iter().for_each(Connection::close);
    }

    /// Whether nothing has come from `addr` for so long that a firewall may have forgotten its line.
    pub fn is_dormant(&self, addr: &str) -> bool {
        let all = self.0.lock();
        let counted = all.get(addr).and_then(|it| it.line.as_ref());
        counted.is_some_and(|Counted(line, received, sweeps)| {
            *sweeps >= IDLE_AFTER - 1 && line.received() == *received
        })
    }

    /// Held by whoever fetches the map from `addr`.
    pub fn map_turn(&self, addr: &str) -> Arc<tokio::sync::Mutex<()>> {
        self.0.lock().get(addr).map(|it| it.map_turn.clone()).unwrap_or_default()
    }

    /// Lets idle lines go, for as long as `all` live.
    pub async fn sweep(all: Weak<Self>) {
        loop {
            sleep(SWEEP).await;
            let Some(all) = all.upgrade() else { return };
            let most = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / SHARE;
            all.sweep_once((OPEN.load(Relaxed) as u64).saturating_sub(most) as usize);
        }
    }

    /// Closes up to `excess` idle lines, or all if the client is idle. Those with no stream go first,
    /// and then the longest unused.
    fn sweep_once(&self, excess: usize) {
        let age = |since: &AtomicU32| {
            since.fetch_update(Relaxed, Relaxed, |it| it.checked_add(1)).unwrap_or(u32::MAX)
        };
        let (mut all, mut idle, mut is_used) = (self.0.lock(), Vec::new(), false);
        for connection in all.values_mut() {
            connection.line.iter_mut().for_each(Counted::note_sweep);
            let Connection { line, usage, .. } = &*connection;
            is_used |= age(&usage.by_request) < IDLE_AFTER;
            let (unused, has_stream) = (age(&usage.by_any_call), Arc::strong_count(usage) > 1);
            if unused >= IDLE_AFTER && (line.is_some() || has_stream) {
                idle.push(((has_stream, u32::MAX - unused), connection));
            }
        }
        idle.sort_by_key(|it| it.0);
        for (_, connection) in idle.into_iter().take(if is_used { excess } else { usize::MAX }) {
            connection.close();
        }
    }
}

#[tokio::test]
async fn idle_lines_are_kept_while_there_is_room_and_the_client_is_used() {
    let all = Connections::default();
    let line = |addr| all.line(addr, || Ok(Line::dial(addr, None, &<_>::default()).unwrap()));
    let open = || {
        let all = all.0.lock();
        let mut open = Vec::from_iter(all.iter().filter(|it| it.1.line.is_some()).map(|it| it.0));
        open.sort();
        open.iter().map(|addr| &addr[..1]).collect::<String>()
    };
    _ = ["busy:1", "followed:1", "idle:1", "stream:1"].map(line);
    let (busy, stream) = (all.usage("busy:1"), all.usage("stream:1"));
    let sweep = |count, excess, is_used| {
        for _ in 0..count {
            line("followed:1").unwrap();
            if is_used {
                busy.note_request();
            }
            all.sweep_once(excess);
        }
    };
    sweep(IDLE_AFTER, usize::MAX, true);
    sweep(100, 0, true);
    assert_eq!(open(), "bfis");
    sweep(1, 1, true);
    sweep(IDLE_AFTER - 1, 0, false);
    assert_eq!((open(), stream.over.is_cancelled()), ("bfs".into(), false));
    sweep(1, 0, false);
    assert_eq!((open(), stream.over.is_cancelled()), ("f".into(), true));
    assert_eq!(all.addrs().len(), 4, "a search that is lost tries them all");
}

#[tokio::test(start_paused = true)]
async fn an_idle_clients_line_is_dialled_again_unless_it_was_still_called() {
    let all = Arc::<Connections>::default();
    tokio::spawn(Connections::sweep(Arc::downgrade(&all)));
    let is_dialled = |addr| {
        let mut is_dialled = false;
        let dial = || {
            is_dialled = true;
            Ok(Line::dial(addr, None, &<_>::default()).unwrap())
        };
        all.line(addr, dial).unwrap();
        is_dialled
    };
    assert_eq!(["called:1", "idle:1"].map(is_dialled), [true, true]);
    for _ in 0..IDLE_AFTER + 2 {
        sleep(SWEEP).await;
        assert!(!is_dialled("called:1"));
    }
    assert!(is_dialled("idle:1"));
}
