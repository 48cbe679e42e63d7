//! The demo's observer, which follows one node's directory through that node's crash.

use std::collections::HashSet;
use std::path::Path;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use shardroot_client::Client;
use shardroot_store::observer::Observer;
use shardroot_store::{Head, Receipt};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

const POLL: Duration = Duration::from_millis(5);
const CATCH_UP: Duration = Duration::from_secs(60);

pub struct Witness {
    last: Sender<Head>,
    seen: JoinHandle<Result<Vec<Head>>>,
}

impl Witness {
    pub fn start(dir: &Path) -> Result<Self> {
        let observer = Observer::open(dir)?;
        let (last, told) = channel::<Head>();
        let seen = spawn_blocking(move || {
            let mut seen = vec![observer.poll()?.head];
            let mut goal = None;
            while goal.is_none_or(|(head, _): (Head, Instant)| seen.last() != Some(&head)) {
                match told.recv_timeout(POLL) {
                    Ok(head) => goal = Some((head, Instant::now())),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => break,
                }
                let late = goal.is_some_and(|(_, since)| since.elapsed() > CATCH_UP);
                ensure!(!late, "the observer stopped at {:?}", seen.last());
                seen.push(observer.poll()?.head);
                seen.dedup();
            }
            Ok(seen)
        });
        Ok(Self { last, seen })
    }

    /// Waits until it has seen `last`, checks all that it saw, and counts those roots.
    pub async fn finish(
        self,
        last: Head,
        returned: impl Iterator<Item = Receipt>,
    ) -> Result<usize> {
        self.last.send(last).ok();
        let seen = self.seen.await??;
        let returned: HashSet<_> = returned.map(|it| (it.root_seq, it.root)).collect();
        ensure!(seen.is_sorted_by(|a, b| a.seq < b.seq), "the observer's root went backward");
        let unreturned = seen.iter().find(|head| !returned.contains(&(head.seq, head.root)));
        ensure!(unreturned.is_none(), "no commit returned the observer's {unreturned:?}");
        Ok(seen.len())
    }
}

/// Waits until every node reports `head`.
pub async fn all_nodes_reach(client: &Client, head: Head) -> Result<()> {
    let agree = async {
        while !client.status().await?.nodes.iter().all(|node| node.head == Some(head)) {
            sleep(POLL).await;
        }
        Ok(())
    };
    timeout(CATCH_UP, agree).await.context("the nodes did not reach the same root")?
}
