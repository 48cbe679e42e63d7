//! Searches that a client's feeds share.
//!
//! Thousands of feeds lose their node at one moment. If each searched, the calls that nodes hold for
//! them would fill their one connection, and none would hear of the new leader for seconds.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, WeakShared};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::route::{Node, Route};
use crate::search::Want;
use crate::{Error, Result};

/// An older search is not joined, since it asks less and less often.
const OPEN_FOR: Duration = Duration::from_millis(250);

type Search = WeakShared<BoxFuture<'static, Result<Node>>>;

/// The last search for each want, and when it began. It ends when nobody waits for it.
#[derive(Default)]
pub(crate) struct Crowd(Mutex<HashMap<(Want, bool), (Instant, Search)>>);

impl Route {
    /// As [`find`](Self::find), but what the node has said may be from just before this call.
    pub async fn find_in_crowd(self: &Arc<Self>, want: Want, is_named: bool) -> Result<Node> {
        self.seen.check()?;
        let search = {
            let mut all = self.crowd.0.lock();
            all.retain(|_, (began, _)| began.elapsed() < OPEN_FOR);
            let open = all.get(&(want, is_named)).and_then(|(_, search)| search.upgrade());
            open.filter(|search| search.peek().is_none()).unwrap_or_else(|| {
                let route = self.clone();
                let task =
                    self.fleet.runtime.spawn(async move { route.find(want, is_named).await });
                let found =
                    AbortOnDropHandle::new(task).map(|it| it.unwrap_or(Err(Error::stopped())));
                let search = found.boxed().shared();
                all.extend(search.downgrade().map(|it| ((want, is_named), (Instant::now(), it))));
                search
            })
        };
        search.await
    }
}
