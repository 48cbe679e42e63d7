//! The demo's second part: a group moves between two partitions while it is written and followed.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use shardroot_client::{Client, Config, Event};
use shardroot_store::{Commit, Group, Scan, Seq};
use tokio::process::Command;
use tokio::time::sleep;

use crate::local_cluster::LocalCluster;

const GROUP: &str = "acme";
/// So many messages are saved before the move, and as many after it.
const AROUND: usize = 100;

#[derive(Clone, Copy, Serialize)]
pub struct Moved {
    pub moved_messages: usize,
    pub longest_wait_in_move_ms: u128,
}

pub async fn perform(cluster: &mut LocalCluster, say: impl Fn(String)) -> Result<Moved> {
    cluster.start().await?;
    let (client, group) =
        (Client::connect(cluster.addrs(), Config::default()).await?, Group::new(GROUP));
    let (reader, mut feed) = (client.group(group.clone()), client.watch_groups(None, None, false)?);
    let from = reader.locate().await?.partition;
    feed.next().await?;
    say(format!("started a pool of two partitions; the group {GROUP} is in partition {from}"));

    let (sent, goal) = (Cell::new(0), Cell::new(usize::MAX));
    let write = async {
        let (mut seqs, mut longest) = (Vec::<Seq>::new(), Duration::ZERO);
        while seqs.len() < goal.get() {
            let (message, began) = (Commit::new().append(0, "m/", "hello"), Instant::now());
            seqs.push(client.commit(message.in_group(group.clone())).await?.seq);
            longest = longest.max(began.elapsed());
            sent.set(seqs.len());
        }
        anyhow::Ok((seqs, longest))
    };
    let shift = async {
        while sent.get() < AROUND {
            sleep(Duration::from_millis(5)).await;
        }
        let (to, mut command) = ((1 - from).to_string(), Command::new(std::env::current_exe()?));
        command.args([
            "cluster",
            "move",
            "--group",
            GROUP,
            "--to",
            &to,
            "--addr",
            &cluster.addrs()[0],
        ]);
        let ran = command.kill_on_drop(true).output().await.context("cannot run `cluster move`")?;
        ensure!(ran.status.success(), "{}", String::from_utf8_lossy(&ran.stderr));
        say(format!("moved it to partition {}, in mid-traffic", reader.locate().await?.partition));
        goal.set(sent.get() + AROUND);
        Ok(())
    };
    let ((seqs, longest), ()) = tokio::try_join!(write, shift)?;

    let saved = reader.scan(Scan::all(0)).await?.entries;
    ensure!(saved.iter().map(|it| &it.version).eq(&seqs), "the move has changed the messages");
    let mut fed = Vec::new();
    while fed.last() < seqs.last() {
        for event in feed.next().await? {
            let Event::Commit { change, .. } = event else { bail!("the feed gave {event:?}") };
            fed.push(change.seq);
        }
    }
    ensure!(fed == seqs, "the feed has a gap or a duplicate");
    Ok(Moved {
        moved_messages: seqs.len(),
        longest_wait_in_move_ms: longest.as_micros().div_ceil(1000),
    })
}
