//! Fetching the map of partitions. Every node has it, so it waits for no one partition or epoch.

use std::collections::HashSet;

use futures_util::stream::{FuturesUnordered, StreamExt};
use shardroot_wire::pb;
use tokio::time::{sleep, timeout};

use crate::budget::Why;
use crate::fleet::{Fleet, Located};
use crate::route::{Backoff, replaced};
use crate::search::serves;
use crate::{Client, Error, Result};

/// With so many yet to answer, it turns to no more of the cluster.
const MOST_UNHEARD: usize = 12;

/// What came of asking one address. Any map has been taken in.
enum Heard {
    /// From a node that serves.
    Current,
    /// From one that does not, and may have been left behind.
    Dated,
    Stranger(String),
}

impl Client {
    /// Fetches the map of partitions, from any node. A lone node's is empty.
    pub async fn map(&self) -> Result<pb::PartitionMap> {
        let (fleet, mut last) = (&self.route().fleet, String::new());
        let rounds = async {
            let mut pause = Backoff::default();
            loop {
                match self.ask_around().await {
                    Err(Error::Unavailable(why)) => last = format!(" (last: {why})"),
                    ended => return ended,
                }
                pause.wait().await;
            }
        };
        let limit = fleet.config.timeout;
        timeout(limit, rounds).await.unwrap_or_else(|_| {
            Err(Error::Unavailable(format!(
                "the cluster gave no answer in {limit:?}{last}: check its nodes' status, the \
                 addresses and any certificates"
            )))
        })?;
        Ok(fleet.known.map().as_ref().clone())
    }

    /// Asks each known address once, the likeliest first, until a node that serves has answered.
    async fn ask_around(&self) -> Result<()> {
        let (route, fleet) = (self.route(), &self.route().fleet);
        let (mut asked, mut asking) = (HashSet::new(), FuturesUnordered::new());
        let (mut has_map, mut trouble, mut stranger) = (false, None, String::new());
        loop {
            let is_new = |addr: &String| !asked.contains(addr);
            let next = route.candidates().into_iter().find(is_new).or_else(|| match has_map {
                _ if asking.len() >= MOST_UNHEARD => None,
                // This side's link works, and the rounds end with this one.
                true => fleet.everyone().into_iter().find(is_new),
                false => fleet.budget.detour(|| fleet.everyone(), is_new),
            });
            let (may_widen, why) =
                (next.is_some(), if asking.is_empty() { Why::Again } else { Why::Guess });
            asked.extend(next.clone());
            asking.extend(
                next.map(
                    |addr| async move { fleet.budget.ask(&addr, why, hear(fleet, &addr)).await },
                ),
            );
            tokio::select! {
                heard = asking.next() => match heard {
                    Some(Ok(Heard::Current)) => return Ok(()),
                    Some(Ok(Heard::Dated)) => has_map = true,
                    Some(Ok(Heard::Stranger(what))) => stranger = what,
                    Some(Err(error @ Error::Unavailable(_))) => trouble = Some(error),
                    Some(Err(error)) => return Err(error),
                    None if has_map => return Ok(()),
                    None => return Err(trouble.unwrap_or_else(|| replaced(stranger))),
                },
                () = sleep(fleet.pace.widen_after()), if may_widen => {}
            }
        }
    }
}

async fn hear(fleet: &Fleet, addr: &str) -> Result<Heard> {
    let info = match fleet.identify(addr, pb::LocateRequest::default()).await? {
        Located::Ours(info) => info,
        Located::Stranger(what) => return Ok(Heard::Stranger(what)),
    };
    let is_lone = serves(&info) && info.members.is_empty();
    let is_blank = !serves(&info) && info.members.is_empty();
    // A node that was rebuilt has no map at first.
    if is_blank || (fleet.fetch_map(addr).await?.partitions.is_empty() && !is_lone) {
        return Err(Error::Unavailable(format!("{addr} has no map yet")));
    }
    Ok(if serves(&info) { Heard::Current } else { Heard::Dated })
}
