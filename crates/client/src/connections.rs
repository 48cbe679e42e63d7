//! The connections that a client's short calls share. Each is made on use, and let go when idle.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_wire::Line;
use tokio::time::{Instant, sleep};

use crate::Result;

/// Longer than the pause between two questions about the members, so that those need no handshake.
const IDLE_FOR: Duration = Duration::from_secs(25);

/// Every address that was ever dialled.
#[derive(Default)]
pub(crate) struct Connections(Mutex<HashMap<String, Connection>>);

#[derive(Default)]
struct Connection {
    /// With when it was last used.
    line: Option<(Line, Instant)>,
    map_turn: Arc<tokio::sync::Mutex<()>>,
}

impl Connections {
    pub fn addrs(&self) -> Vec<String> {
        self.0.lock().keys().cloned().collect()
    }

    /// The line to `addr`. It is dialled again for a new certificate, since a connection keeps its role.
    /// Calls end on the one that they began on.
    pub fn line(&self, addr: &str, dial: impl FnOnce() -> Result<Line>) -> Result<Line> {
        let mut all = self.0.lock();
        let held = all.get_mut(addr).and_then(|it| it.line.as_mut());
        if let Some((line, used)) = held.filter(|it| !it.0.is_outdated()) {
            *used = Instant::now();
            return Ok(line.clone());
        }
        let line = dial()?;
        all.entry(addr.into()).or_default().line = Some((line.clone(), Instant::now()));
        Ok(line)
    }

    /// Gives later calls to `addr` a new connection.
    pub fn let_go(&self, addr: &str) {
        self.0.lock().get_mut(addr).into_iter().for_each(|it| it.line = None);
    }

    /// Held by whoever fetches the map from `addr`.
    pub fn map_turn(&self, addr: &str) -> Arc<tokio::sync::Mutex<()>> {
        self.0.lock().get(addr).map(|it| it.map_turn.clone()).unwrap_or_default()
    }

    /// Lets idle lines go, for as long as `all` live.
    pub async fn sweep(all: Weak<Self>) {
        loop {
            sleep(IDLE_FOR / 5).await;
            let Some(all) = all.upgrade() else { return };
            for Connection { line, .. } in all.0.lock().values_mut() {
                line.take_if(|(line, used)| !line.is_shared() && used.elapsed() > IDLE_FOR);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_line_that_is_neither_held_nor_used_is_let_go() {
    let (all, dialled) = (Arc::<Connections>::default(), Mutex::new(Vec::new()));
    tokio::spawn(Connections::sweep(Arc::downgrade(&all)));
    let line = |addr| {
        let dial = || {
            dialled.lock().push(addr);
            Ok(Line::dial(addr, None, &<_>::default()).unwrap())
        };
        all.line(addr, dial).unwrap()
    };
    let _held = line("held:1");
    line("idle:1");
    for _ in 0..4 {
        line("used:1");
        sleep(IDLE_FOR / 2).await;
    }
    assert_eq!(all.addrs().len(), 3, "a search that is lost tries them all");
    _ = ["held:1", "used:1", "idle:1"].map(line);
    assert_eq!(*dialled.lock(), ["held:1", "idle:1", "used:1", "idle:1"]);
}
