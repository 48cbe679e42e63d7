//! Waits for the letters from and to a group, before its values are erased.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use futures_util::future::join_all;
use shardroot_client::{Client, Config, Error, pb};
use shardroot_groups::Positions;
use shardroot_store::Group;

use crate::args::Remote;

const UNDER_WAY: &str = "letters from or to this group may still be on their way";
const PAUSE: Duration = Duration::from_millis(100);
/// How often a release is tried, as ranges move and leaders change.
const TRIES: u32 = 5;

/// Why a [`drain`] fails whenever it is tried.
#[derive(Debug)]
pub struct NotUpgraded(u32);

impl std::fmt::Display for NotUpgraded {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "nothing was changed: upgrade partition {} first", self.0)
    }
}

/// Returns once each such letter that was sent before now has arrived, or fails after a timeout in
/// which none did. It says whether the group then had any key, if that is known.
pub async fn drain(client: &Client, group: &Group, remote: &Remote) -> Result<Option<bool>> {
    let patience = remote.timeout.map_or(Config::default().timeout, |span| span.0);
    let (mut rest, mut has_keys) = (Positions::all(), None);
    // By partition, the `seq` that its letters count up to, and how far they had come.
    let (mut heard, mut stirred) = (BTreeMap::<u32, (u64, u64)>::new(), Instant::now());
    loop {
        let map = client.map().await.context(UNDER_WAY)?;
        let live = map.partitions.iter().filter(|it| it.version > 0);
        let asks = live
            .map(|it| (it.id, heard.get(&it.id).map(|it| it.0)))
            .map(|(at, up_to)| async move { (at, client.partition(at).drain(group, up_to).await) });
        let (mut causes, mut old) = (BTreeSet::new(), None);
        for (at, reply) in join_all(asks).await {
            match reply {
                Ok(reply) => {
                    rest = rest.without(&reply.positions.parse().unwrap_or_default());
                    has_keys = has_keys.max(reply.has_keys);
                    let now = (reply.up_to, reply.progress);
                    if heard.insert(at, now).is_some_and(|before| before != now) {
                        stirred = Instant::now();
                    }
                    causes.extend(reply.waiting.iter().map(|it| format!("those {it} wait")));
                }
                Err(error @ (Error::Denied(_) | Error::Invalid(_))) => return Err(error.into()),
                Err(Error::Failed(why)) if why.contains("does not know this call") => {
                    causes.insert(format!("partition {at} runs a release that cannot tell"));
                    old = Some(NotUpgraded(at));
                }
                Err(error) => _ = causes.insert(format!("partition {at}: {error}")),
            }
        }
        if rest.is_empty() {
            return Ok(has_keys);
        }
        if stirred.elapsed() >= patience {
            causes.extend(causes.is_empty().then(|| format!("no partition serves {rest}")));
            let causes = Vec::from_iter(causes).join("; ");
            let error = anyhow!("{UNDER_WAY}: {causes}");
            return Err(old.into_iter().fold(error, anyhow::Error::context));
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// Has their senders delete those that have arrived: now, or in their time if `group` `is_erased`. It
/// gives the positions of all who ever wrote to it.
pub async fn release(client: &Client, group: &Group, is_erased: bool) -> Result<Positions> {
    let _spinner = crate::progress::spinner("waiting until its letters are backed up");
    let request = pb::ReleaseRequest { group: group.name.clone(), is_erased, ..<_>::default() };
    let senders = ask_all(client, &request).await?;
    if !is_erased {
        ask_all(client, &pb::ReleaseRequest { converts_marks: true, ..request }).await?;
    }
    Ok(senders)
}

async fn ask_all(client: &Client, request: &pb::ReleaseRequest) -> Result<Positions> {
    let (mut rest, mut senders, mut cause) = (Positions::all(), Positions::default(), None);
    for tried in 0..TRIES {
        tokio::time::sleep(PAUSE * tried * tried).await;
        let map = client.map().await?;
        let live = map.partitions.iter().filter(|it| it.version > 0);
        let asks = live.map(async |it| client.partition(it.id).release(request.clone()).await);
        for reply in join_all(asks).await {
            match reply {
                Ok(pb::Released { held_by: Some(why), .. }) => bail!("{why}"),
                Ok(reply) => {
                    rest = rest.without(&reply.positions.parse().unwrap_or_default());
                    senders.add(&reply.senders.iter().map(|&it| it..it + 1).collect());
                }
                Err(error) => cause = Some(error.to_string()),
            }
        }
        if rest.is_empty() {
            return Ok(senders);
        }
    }
    let cause = cause.unwrap_or_else(|| format!("no partition serves {rest}"));
    bail!("letters from or to this group may still be kept: {cause}")
}
