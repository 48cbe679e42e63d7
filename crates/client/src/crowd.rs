//! Searches that a client's feeds share.
//!
//! Thousands of feeds lose their node at one moment. If each searched, the calls that nodes hold for
//! them would fill their one connection, and none would hear of the new leader for seconds.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::route::{Node, Route};
use crate::search::Want;
use crate::{Error, Result};

/// An older search is not joined, since it asks less and less often.
const OPEN_FOR: Duration = Duration::from_millis(250);

type Search = BoxFuture<'static, Result<Node>>;

/// A search that others may wait for too. It ends when nobody does.
pub(crate) struct Joinable(WeakShared<Search>);

impl Joinable {
    /// `None` once it has ended.
    pub fn join(&self) -> Option<Shared<Search>> {
        self.0.upgrade().filter(|search| search.peek().is_none())
    }
}

/// Runs `search` on a task of its own, since any of those who wait for it may be polled seldom.
pub(crate) fn share(
    route: &Route,
    search: impl Future<Output = Result<Node>> + Send + 'static,
) -> (Shared<Search>, Joinable) {
    let task = AbortOnDropHandle::new(route.fleet.runtime.spawn(search));
    let search = task.map(|it| it.unwrap_or(Err(Error::stopped()))).boxed().shared();
    let joinable = Joinable(search.downgrade().expect("it has not been polled"));
    (search, joinable)
}

/// The last search for each want, and when it began.
#[derive(Default)]
pub(crate) struct Crowd(Mutex<HashMap<(Want, bool), (Instant, Joinable)>>);

impl Route {
    /// As [`find`](Self::find), but what the node has said may be from just before this call.
    pub async fn find_in_crowd(self: &Arc<Self>, want: Want, is_named: bool) -> Result<Node> {
        self.seen.check()?;
        let search = {
            let mut all = self.crowd.0.lock();
            all.retain(|_, (began, _)| began.elapsed() < OPEN_FOR);
            all.get(&(want, is_named)).and_then(|(_, it)| it.join()).unwrap_or_else(|| {
                let route = self.clone();
                let (search, joinable) =
                    share(self, async move { route.find(want, is_named).await });
                all.insert((want, is_named), (Instant::now(), joinable));
                search
            })
        };
        search.await
    }
}
