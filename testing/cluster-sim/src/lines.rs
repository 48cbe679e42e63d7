//! The connections on which images are fetched. Like TCP, they lose nothing until they break.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, select};
use shardroot_replication::life::{self, Opening, Reader};
use shardroot_replication::{Input, Status};
use shardroot_sim::Process;
use shardroot_store::{Bytes, Error, Result};

use crate::life::SimHost;
use crate::{Cluster, Node, Release, ms};

/// How long a connection takes to notice that its peer is silent.
const PING_TIMEOUT: Duration = ms(1500);

/// One connection to the process of a peer.
pub(crate) struct Line {
    host: SimHost,
    peer: usize,
    process: Process,
    reader: Arc<Reader>,
}

impl Line {
    pub async fn open(
        host: SimHost,
        peer: usize,
        opening: Opening,
    ) -> Result<(Self, Bytes), String> {
        let caller = host.node.to_string();
        let is_old = host.release == Release::Last;
        let open = move |node: &Node, status: Status| {
            if is_old && node.release != Release::Last {
                return Err(Error::Invalid("its files are in a later format".into()));
            }
            let opened =
                node.pins.open(&node.process.read_only_env(), &status, &caller, opening)?;
            Ok((opened, node.process.clone()))
        };
        let ((reader, offer), process) = exchange(&host, peer, None, open).await?;
        if offer.len() > host.after(Duration::ZERO, |cluster| cluster.network.line_bytes).await {
            return Err("its message is too large".into());
        }
        Ok((Self { host, peer, process, reader: Arc::new(reader) }, offer.into()))
    }
}

impl life::Line for Line {
    async fn ask(&mut self, request: Bytes) -> Result<(Bytes, u32), String> {
        let (reader, node) = (self.reader.clone(), self.host.node);
        let (peer, process) = (self.peer, Some(self.process.clone()));
        let fetcher = reader.fetcher();
        let gear = self.host.call(move |cluster, reply| {
            let reply = Box::new(move |gear| drop(reply.send(gear)));
            cluster.deliver(peer, Input::Fetching(fetcher, reply));
        });
        let silence = Box::pin(self.host.after(PING_TIMEOUT, |_| ()));
        let Either::Left((gear, _)) = select(Box::pin(gear), silence).await else {
            return Err("it does not answer".into());
        };
        let gear = gear.map_err(|refusal| refusal.to_string())?;
        let read = move |_: &Node, _| reader.read(&request);
        let bytes = exchange(&self.host, peer, process, read).await?;
        let len = bytes.len() as u64;
        let count = move |cluster: &mut Cluster| {
            *cluster.network.image_bytes.entry(node).or_default() += len;
        };
        self.host.after(Duration::ZERO, count).await;
        Ok((bytes.into(), gear))
    }
}

/// Has `peer` do `work` after a round trip, in `process` if one is named.
async fn exchange<T: Send + 'static>(
    host: &SimHost,
    peer: usize,
    process: Option<Process>,
    work: impl FnOnce(&Node, Status) -> Result<T> + Send + 'static,
) -> Result<T, String> {
    let node = host.node;
    let answer = move |cluster: &mut Cluster| {
        let (source, cuts) = (&cluster.nodes[peer], &cluster.network.cuts);
        if source.paused || cuts.contains(&(node, peer)) || cuts.contains(&(peer, node)) {
            return None;
        }
        let status = source.status().filter(|_| process.is_none_or(|it| it == source.process));
        let Some(status) = status else { return Some(Err("its store is closed".into())) };
        let done = work(source, status);
        if let (Err(error), Some(store)) = (&done, source.store()) {
            store.report_damage(error);
        }
        Some(done.map_err(|error| error.to_string()))
    };
    let latency = host.after(Duration::ZERO, |cluster| cluster.network.latency).await;
    match host.after(latency, answer).await {
        Some(answer) => answer,
        None => host.after(PING_TIMEOUT, |_| Err("it does not answer".into())).await,
    }
}
