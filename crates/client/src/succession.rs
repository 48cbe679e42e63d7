//! Watching for the successor of a leader that has gone silent.
//!
//! An overloaded leader is silent too, for every client and again at each request. So a route's
//! suspicions share one search, which asks the followers, and ends when the last of them does.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::Result;
use crate::crowd::{Joinable, share};
use crate::route::{Node, Route};
use crate::search::Search;

/// The searches under way, by the term of the leader that they would replace.
#[derive(Default)]
pub(crate) struct Vigils(Mutex<HashMap<u64, Joinable>>);

/// Finds a leader of a later term than the `silent` one's, for as long as that takes.
pub(crate) async fn successor(route: &Arc<Route>, silent: &Node) -> Result<Node> {
    route.seen.check()?;
    let term = silent.info.term;
    let vigil = {
        let mut vigils = route.vigils.0.lock();
        vigils.retain(|_, it| it.join().is_some());
        vigils.get(&term).and_then(Joinable::join).unwrap_or_else(|| {
            let (own, silent) = (route.clone(), silent.clone());
            let (vigil, joinable) =
                share(route, async move { Search::for_successor(&own, silent).run().await });
            vigils.insert(term, joinable);
            vigil
        })
    };
    vigil.await
}
