//! The demo's traffic: a message in its room's shard, and an unread counter in each reader's.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use shardroot_client::Client;
use shardroot_store::{Bytes, Commit, Head, Op, Receipt, ShardId, appended_key};
use tokio::time::{Instant, sleep_until};

/// How long the messages are spread over.
pub const SENDING: Duration = Duration::from_secs(4);
const ROOMS: u32 = 100;
const USERS: u32 = 250;

/// A saved message.
pub struct Sent {
    pub receipt: Receipt,
    pub wait: Duration,
}

/// Neither `append` nor `add` could be applied twice without it showing.
fn message(number: u32, shards: u32) -> Commit {
    let room = number % ROOMS;
    let post =
        Commit::new().append(room % shards, format!("room/{room}/"), format!("hello #{number}"));
    let readers = (0..=room % 4).map(|seat| (room * 7 + seat * 61) % USERS);
    readers.fold(post, |commit, user| {
        commit.add((ROOMS + user) % shards, format!("unread/{user}/{room}"), 1)
    })
}

/// Sends on a schedule, whatever happens to the nodes.
pub async fn send(client: &Client, shards: u32, count: u32) -> Result<Vec<Sent>> {
    let start = Instant::now();
    let mut pending = Vec::new();
    for number in 0..count {
        let due = start + SENDING * number / count;
        sleep_until(due).await;
        client.ready().await;
        let outcome = client.commit(message(number, shards));
        pending.push(tokio::spawn(async move {
            outcome.await.map(|receipt| Sent { receipt, wait: due.elapsed() })
        }));
    }
    let mut sent = Vec::new();
    for outcome in pending {
        sent.push(outcome.await?.context("a message was not saved")?);
    }
    Ok(sent)
}

/// Checks that the store holds exactly what was sent, and gives its root.
pub async fn check(client: &Client, shards: u32, sent: &[Sent]) -> Result<Head> {
    let mut expected = BTreeMap::<(ShardId, Bytes), Bytes>::new();
    let mut counters = BTreeMap::<_, i64>::new();
    for (sent, number) in sent.iter().zip(0..) {
        for op in message(number, shards).ops {
            match op {
                Op::Append { shard, prefix, value } => {
                    let key = appended_key(&prefix, sent.receipt.seq).into();
                    ensure!(
                        expected.insert((shard, key), value).is_none(),
                        "a seq was given twice"
                    );
                }
                Op::Add { shard, key, by } => *counters.entry((shard, key)).or_default() += by,
                _ => unreachable!("messages only append and add"),
            }
        }
    }
    expected.extend(counters.into_iter().map(|(key, count)| (key, count.to_string().into())));

    let mut dump = client.dump().await?;
    while let Some((shard, item)) = dump.next().await? {
        let wanted = expected.remove(&(shard, item.key.clone()));
        ensure!(wanted.as_ref() == Some(&item.value), "shard {shard} has {item:?}, not {wanted:?}");
    }
    ensure!(expected.is_empty(), "lost: {:?}", expected.first_key_value());
    Ok(dump.head)
}
