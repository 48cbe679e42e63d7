//! The terms of one connection.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hyper::HeaderMap;
use shardroot_wire::direct::Windows;
use shardroot_wire::{
    CONNECTION_WINDOW, FRAME_BYTES, Grants, HEADER_LIST_BYTES, PEER_FRAME_BYTES, STREAM_WINDOW,
    trailers,
};
use tonic::Status;
use tonic::metadata::MetadataValue;

use super::gate::Gate;
use super::greeting::Greeting;
use super::room::Holders;
use super::{Access, Who};
use crate::monitor::Metrics;
use crate::shares::{Share, Shares};

/// The most calls that one connection may have open.
const MAX_CALLS: usize = 1024;
/// It may have this many, divided by the number of connections open when it came. A refusal costs
/// the node half as much as an answer, so a flood of calls is better left to queue at its callers.
const SHARED_CALLS: usize = 32_768;
const FEWEST_CALLS: usize = 16;
/// A connection may send a sixteenth of the memory budget ahead of the node, within these, divided
/// by the number open when it came.
const SHARED_WINDOW: RangeInclusive<usize> = 4 << 20..=128 << 20;
/// HTTP/2 allows no smaller window for a connection.
const SMALLEST_WINDOW: usize = 64 << 10;
/// Where the streams are direct, the gRPC calls beside them get one part in this many of a window.
const BESIDE_DIRECT: usize = 16;
/// How long a connection beyond the limit has to show that it is a peer's.
const GRACE: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub(super) struct Caller {
    /// Its certificate's role. Without TLS there is nothing to check.
    pub access: Option<Access>,
    /// The groups that its certificate is limited to. Its role then counts for nothing.
    pub grants: Option<Arc<Grants>>,
    pub who: Who,
    /// Opened at its first call that needs one.
    pub share: OnceLock<Share>,
    /// How many connections were open when it came.
    pub open: usize,
    /// For one beyond the limit: whether it has made a peer's call. A crowd of clients must not
    /// keep a partition's nodes from each other.
    pub spare: Option<Arc<AtomicBool>>,
    pub holders: Holders,
}

/// Counts and logs that `request` is denied, and gives its status.
pub(super) fn deny(who: &Who, metrics: &Metrics, request: &str, why: String) -> Status {
    metrics.denied.inc();
    who.is_denied(request);
    let mut denial = Status::permission_denied(why);
    // This tells it from a proxy's. An earlier attempt at a commit may still have applied.
    denial.metadata_mut().insert(trailers::ERROR, MetadataValue::from_static("unknown"));
    denial
}

fn windows(share: usize) -> Windows {
    let all = share.clamp(SMALLEST_WINDOW, CONNECTION_WINDOW as usize) as u32;
    Windows { call: STREAM_WINDOW.min(all / 2), all }
}

impl Caller {
    /// One that may make any call, and found so many connections `open`.
    pub fn new(from: SocketAddr, open: usize) -> Self {
        Self {
            access: None,
            grants: None,
            who: Who::new(from, &[]),
            share: OnceLock::new(),
            open,
            spare: None,
            holders: Holders::default(),
        }
    }

    /// Lets a node's connection stay beyond the limit, though its first call only asks who this is.
    pub fn note(&self, greeting: &Greeting) {
        if greeting.is_a_peers() && self.access.is_none_or(|role| role == Access::Peer) {
            self.spare.as_ref().inspect(|is_peer| is_peer.store(true, Relaxed));
        }
    }

    /// Whether it gets a peer's windows and thread.
    pub fn is_peer(&self, greeting: &Greeting) -> bool {
        self.access.map_or(greeting.is_a_peers(), |role| role == Access::Peer)
    }

    /// Whether it may make the call at `path`, and what must then check its messages.
    pub fn admit(&self, path: &str, metrics: &Metrics) -> Result<Option<Gate>, Status> {
        let allowed = match &self.grants {
            Some(grants) => Gate::new(grants, path).map(Some),
            None => self.access.map_or(Ok(()), |access| access.check(path)).map(|()| None),
        };
        let gate = allowed.map_err(|why| deny(&self.who, metrics, path, why))?;
        self.who.calls(path);
        let Some(is_peer) = &self.spare else { return Ok(gate) };
        match Access::needed_for(path) {
            Access::Peer => is_peer.store(true, Relaxed),
            Access::Read | Access::Write if !is_peer.load(Relaxed) => {
                metrics.turned_away.inc();
                return Err(Status::unavailable(format!(
                    "the node has {} connections, which is too many: share clients, or raise its \
                     limit on open files",
                    self.open
                )));
            }
            _ => {}
        }
        Ok(gate)
    }

    pub fn share(&self, shares: &Arc<Shares>, headers: &HeaderMap) -> Share {
        self.share.get_or_init(|| shares.open(self.who.process(headers))).clone()
    }

    /// Ends if the connection has to go, and otherwise never.
    pub async fn outstays(&self) {
        if let Some(is_peer) = &self.spare {
            tokio::time::sleep(GRACE).await;
            if !is_peer.load(Relaxed) {
                return;
            }
        }
        std::future::pending().await
    }

    /// What a caller may send ahead is memory that the node holds while it pushes back, so the
    /// windows, and the calls, shrink as connections multiply. A peer's do not.
    fn among(&self, greeting: &Greeting) -> usize {
        if self.is_peer(greeting) { 1 } else { self.open + 1 }
    }

    /// For the calls that carry its commits and reads.
    pub fn windows(&self, greeting: &Greeting, memory: u64) -> Windows {
        let shared = (memory as usize / 16).clamp(*SHARED_WINDOW.start(), *SHARED_WINDOW.end());
        windows(shared / self.among(greeting))
    }

    pub fn settings(&self, greeting: &Greeting, memory: u64) -> h2::server::Builder {
        let (is_peer, among) = (self.is_peer(greeting), self.among(greeting));
        let mut given = self.windows(greeting, memory);
        if greeting.asks_for_direct_calls() {
            given = windows(given.all as usize / BESIDE_DIRECT);
        }
        // By how these are related, a client tells a node from a proxy: `wire/src/dial/signs.rs`.
        let mut settings = h2::server::Builder::new();
        settings
            .max_concurrent_streams((SHARED_CALLS / among).clamp(FEWEST_CALLS, MAX_CALLS) as u32)
            // A caller may cancel all of its calls at once.
            .max_pending_accept_reset_streams(MAX_CALLS)
            // h2 never refunds the frames of a call that has ended. `paced` bounds those that it holds.
            .data_frame_budget(usize::MAX)
            .initial_connection_window_size(given.all)
            .initial_window_size(given.call)
            .max_frame_size(if is_peer { PEER_FRAME_BYTES } else { FRAME_BYTES.min(given.all / 4) })
            .max_header_list_size(HEADER_LIST_BYTES);
        settings
    }
}
