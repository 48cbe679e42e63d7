//! Watching for the successor of a leader that has gone silent.
//!
//! An overloaded leader is silent too, for every client and again at each request. If each silence
//! began a search, the searches would keep it overloaded. So all of a route's suspicions share one
//! search, which outlasts them, and whose calls the nodes hold until they have news.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::route::{Node, Route};
use crate::search::Want;
use crate::{Error, Result};

/// How long a search goes on after the last silence began.
const LINGER: Duration = Duration::from_secs(10);

/// The searches under way, by the term of the leader that they would replace.
#[derive(Default)]
pub(crate) struct Vigils(Mutex<HashMap<u64, Vigil>>);

struct Vigil {
    found: watch::Receiver<Option<Result<Node>>>,
    wanted: Instant,
}

/// Finds a leader of a later term than `term`, for as long as that takes.
pub(crate) async fn successor(route: &Arc<Route>, term: u64) -> Result<Node> {
    let mut found = {
        let mut vigils = route.vigils.0.lock();
        let vigil = vigils.entry(term).or_insert_with(|| {
            let (sender, found) = watch::channel(None);
            route.fleet.runtime.spawn(keep_vigil(route.clone(), term, sender));
            Vigil { found, wanted: Instant::now() }
        });
        vigil.wanted = Instant::now();
        vigil.found.clone()
    };
    let found = found.wait_for(Option::is_some).await.ok().and_then(|found| found.clone());
    found.unwrap_or_else(|| Err(Error::Failed("the client's runtime has stopped".into())))
}

async fn keep_vigil(route: Arc<Route>, term: u64, sender: watch::Sender<Option<Result<Node>>>) {
    let mut search = std::pin::pin!(route.find(Want::Leader { min_term: term + 1 }, true));
    loop {
        let found = tokio::select! {
            found = &mut search => Some(found),
            () = sleep(LINGER / 10) => None,
        };
        let mut vigils = route.vigils.0.lock();
        // The map holds one receiver. With only this task left, the client has been dropped.
        let is_wanted = sender.receiver_count() > 1 || vigils[&term].wanted.elapsed() < LINGER;
        if found.is_some() || !is_wanted || Arc::strong_count(&route) == 1 {
            vigils.remove(&term);
            sender.send_replace(found);
            return;
        }
    }
}
