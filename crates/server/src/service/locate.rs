//! Holds a `Locate` until the node has news for its caller.
//!
//! Callers that wait for a leader would otherwise poll, and a crowd's polls can take the very
//! cores that the election and the commits need.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::BoxStream;
use parking_lot::Mutex;
use shardroot_wire::pb;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tonic::Request;

use super::Service;
use crate::net::Who;

/// The longest that a call is held.
const LONGEST_HOLD: Duration = Duration::from_secs(30);
/// While any call is held, the node looks at itself when its replica has changed, and this often.
/// Nothing announces that a leader's fence has moved, or that its directory is gone.
const LOOK_GAP: Duration = Duration::from_millis(500);
/// How long the news that a node has stopped serving is kept back. In an election better news is
/// about to come, and each caller would only ask again, and miss it while it paused.
const INTERREGNUM: Duration = Duration::from_millis(100);

/// What the node last saw of itself, while any call is held.
#[derive(Default)]
pub(super) struct Mirror(Mutex<Option<watch::Sender<pb::NodeInfo>>>);

impl Service {
    /// No node can check a complaint, and an election ends every tenant's `born`.
    pub(super) fn pass_complaint_on(&self, request: &Request<pb::LocateRequest>) {
        let (who, unreached) = (Who::of(request), &request.get_ref().unreached);
        if !unreached.is_empty() && who.may_write_all() {
            // The leader weighs these against the processes that have a share, so both must be named alike.
            let process = self.shares.number_of(who.process(request.metadata().as_ref()));
            self.replica.hear_complaint(unreached.clone(), process);
        }
    }

    pub(super) async fn locate(self: &Arc<Self>, request: pb::LocateRequest) -> pb::NodeInfo {
        if let Some(known) = request.known.map(gist) {
            let hold = Duration::from_millis(request.hold_ms.into()).min(LONGEST_HOLD);
            timeout(hold, self.await_news(known)).await.ok();
        }
        self.info()
    }

    async fn await_news(self: &Arc<Self>, known: pb::NodeInfo) {
        let mut mirror = self.follow_self();
        mirror.wait_for(|now| *now != known).await.ok();
        let serves = |now: &pb::NodeInfo| now.role().serves();
        timeout(INTERREGNUM, mirror.wait_for(serves)).await.ok();
    }

    fn follow_self(self: &Arc<Self>) -> watch::Receiver<pb::NodeInfo> {
        let mut mirror = self.mirror.0.lock();
        let sender = mirror.get_or_insert_with(|| {
            tokio::spawn(self.clone().look_while_wanted(self.replica.changes()));
            watch::Sender::default()
        });
        // Its caller may know of a later state than the last look saw, and would take that for news.
        self.look(sender);
        sender.subscribe()
    }

    /// The mirror is locked, so that no earlier look overwrites a later one.
    fn look(&self, mirror: &watch::Sender<pb::NodeInfo>) {
        let now = gist(self.info());
        mirror.send_if_modified(|seen| std::mem::replace(seen, now) != *seen);
    }

    async fn look_while_wanted(self: Arc<Self>, mut changes: BoxStream<'static, ()>) {
        loop {
            tokio::select! {
                Some(()) = changes.next() => {}
                () = self.stopping.cancelled() => {}
                () = sleep(LOOK_GAP) => {}
            }
            let mut mirror = self.mirror.0.lock();
            // Dropping the sender answers every held call, so none delays a stop.
            mirror.take_if(|sender| sender.is_closed() || self.stopping.is_cancelled());
            let Some(sender) = &*mirror else { return };
            self.look(sender);
        }
    }
}

/// Leaves out what changes all the time, and does not decide where a request goes.
fn gist(info: pb::NodeInfo) -> pb::NodeInfo {
    pb::NodeInfo {
        head: None,
        detail: String::new(),
        poll_ms: 0,
        map_digest: 0,
        lag_ms: None,
        ..info
    }
}
