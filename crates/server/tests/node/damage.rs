//! Reads that meet damage in one copy are answered by another.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::Arc;

use shardroot_client::{Client, Commit, Cursor, Error, Scan};
use shardroot_server::{Config, Listener, Node, Replica, Standing};
use shardroot_store::format::Dir;
use shardroot_store::observer::Selection;
use shardroot_store::{Options, Store};
use shardroot_wire::pb::{self, Role, store_client::StoreClient};
use tempfile::TempDir;

use crate::support::{SHARDS, assert_says, eventually, loopback, open_store};

/// Over one batch of a feed, so that a feed has sent something before it meets the second commit.
const VALUE_BYTES: usize = 600_000;

struct Fixed(Store, Standing);

#[tonic::async_trait]
impl Replica for Fixed {
    fn store(&self) -> Option<Store> {
        Some(self.0.clone())
    }

    fn standing(&self) -> Standing {
        self.1.clone()
    }

    async fn read_barrier(&self) -> Result<(), String> {
        Ok(())
    }
}

/// Three copies of a store in which commit n has written `value(n)` to shard n. Node 0 leads.
struct Copies {
    nodes: Vec<Node>,
    stores: Vec<Store>,
    dirs: [TempDir; 3],
}

fn value(shard: u32) -> Vec<u8> {
    vec![shard as u8; VALUE_BYTES]
}

impl Copies {
    async fn start() -> Self {
        let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let options = Options { shards: Some(SHARDS), carry_limit: 0, ..Options::creating() };
        let store = Store::open(dirs[0].path(), options).unwrap();
        for shard in 1..=3 {
            store.commit(Commit::new().put(shard, "key", value(shard))).unwrap();
        }
        store.close().unwrap();
        for dir in &dirs[1..] {
            let from = dirs[0].path().join(".");
            assert!(
                Command::new("cp").arg("-r").arg(from).arg(dir.path()).status().unwrap().success()
            );
        }
        let mut listeners = Vec::new();
        for _ in &dirs {
            listeners.push(Listener::bind(loopback()).await.unwrap());
        }
        let members: Arc<[String]> = listeners.iter().map(|it| it.addr().to_string()).collect();
        let stores: Vec<_> = dirs.iter().map(open_store).collect();
        let serve = |(at, listener): (usize, Listener)| {
            let standing = Standing {
                role: if at == 0 { Role::Leader } else { Role::Follower },
                addr: members[at].as_str().into(),
                leader: Some(members[0].as_str().into()),
                members: members.clone(),
                ..Standing::default()
            };
            listener.serve(Arc::new(Fixed(stores[at].clone(), standing)))
        };
        Self { nodes: listeners.into_iter().enumerate().map(serve).collect(), stores, dirs }
    }

    /// Changes a byte of each of one node's files in `dir` whose name has `words`.
    fn damage(&self, node: usize, dir: Dir, words: &str) {
        for entry in self.dirs[node].path().join(dir.path()).read_dir().unwrap().map(Result::unwrap)
        {
            if entry.file_name().to_str().unwrap().contains(words) {
                let file = File::options().read(true).write(true).open(entry.path()).unwrap();
                let mut byte = [0];
                file.read_exact_at(&mut byte, 20).unwrap();
                file.write_all_at(&[!byte[0]], 20).unwrap();
            }
        }
    }

    fn client(&self) -> Client {
        Client::new([self.nodes[0].addr().to_string()], Default::default()).unwrap()
    }

    async fn dump(&self) -> Result<Vec<u32>, Error> {
        let (mut dump, mut shards) = (self.client().dump().await?, Vec::new());
        while let Some((shard, item)) = dump.next().await? {
            assert!(item.value == value(shard));
            shards.push(shard);
        }
        Ok(shards)
    }
}

#[tokio::test]
async fn gets_and_scans_find_the_one_healthy_copy() {
    let copies = Copies::start().await;
    copies.damage(0, Dir::Logs, "00002-");
    copies.damage(1, Dir::Logs, "00002-");
    let client = copies.client();
    assert!(client.get(2, "key").await.unwrap().unwrap().value == value(2));
    assert!(client.scan(Scan::all(2)).await.unwrap().entries[0].value == value(2));

    let status = client.status().await.unwrap();
    assert_says(&status.nodes[0].stats.as_ref().unwrap().damage, "logs/00002-");
    assert!(copies.stores[2].damage().is_empty());
}

#[tokio::test]
async fn damage_to_every_copy_is_an_error_and_not_a_circle() {
    let copies = Copies::start().await;
    (0..3).for_each(|node| copies.damage(node, Dir::Logs, "00002-"));
    let error = copies.client().get(2, "key").await.unwrap_err();
    assert!(matches!(&error, Error::Failed(why) if why.contains("is damaged")), "{error:?}");
    assert!(matches!(copies.dump().await, Err(Error::Failed(_))));
    assert!(copies.client().get(1, "key").await.unwrap().is_some());
}

#[tokio::test]
async fn a_dump_that_finds_damage_is_the_last_to_fail() {
    let mut copies = Copies::start().await;
    copies.damage(0, Dir::Logs, "00002-");
    copies.nodes.pop().unwrap().shutdown().await;
    assert!(matches!(copies.dump().await, Err(Error::Unavailable(_))));
    assert_eq!(copies.dump().await, Ok(vec![1, 2, 3]));
}

#[tokio::test]
async fn a_feed_goes_on_from_another_copy_with_no_gap_or_repeat() {
    let copies = Copies::start().await;
    copies.damage(0, Dir::Logs, "00002-");
    let (mut watch, mut seqs) = (copies.client().watch(Cursor::after(0), Vec::new()), Vec::new());
    while seqs.len() < 3 {
        seqs.extend(watch.next().await.unwrap().0.iter().map(|change| change.seq));
    }
    assert_eq!((seqs, copies.stores[0].damage().len()), (vec![1, 2, 3], 1));
}

#[tokio::test]
async fn a_damaged_manifest_fails_no_proof_or_dump() {
    let copies = Copies::start().await;
    copies.damage(0, Dir::Manifests, ".manifest");
    assert_eq!(copies.client().prove(2).await.unwrap().head, copies.stores[0].head());
    assert_eq!(copies.dump().await, Ok(vec![1, 2, 3]));
    // Damage is listed only until then. An idle store has no other reason for a checkpoint.
    eventually("it has replaced the manifest", async || copies.stores[0].stats().checkpoints > 0)
        .await;
    assert_eq!(copies.stores[1].stats().checkpoints, 0);
}

#[tokio::test]
async fn a_dump_that_finds_damage_before_it_has_given_anything_goes_to_another_copy() {
    let copies = Copies::start().await;
    copies.damage(0, Dir::Logs, "00001-");
    assert_eq!(copies.dump().await, Ok(vec![1, 2, 3]));
}

#[tokio::test]
async fn another_copy_can_answer_a_read_that_is_larger_than_any_request() {
    let copies = Copies::start().await;
    copies.damage(0, Dir::Logs, "00002-");
    let reads = vec![shardroot_client::Read::Get { shard: 2, key: "key".into() }; 80];
    assert_eq!(copies.client().read(reads).await.unwrap().answers.len(), 80);
}

#[tokio::test]
async fn a_feed_is_too_old_only_if_no_copy_has_its_history() {
    let copies = Copies::start().await;
    let purge = |node: usize| {
        copies.stores[node].commit(Commit::new()).unwrap();
        copies.stores[node].purge(None).unwrap();
    };
    let first = async || copies.client().watch(Cursor::after(0), Vec::new()).next().await;
    (0..2).for_each(purge);
    assert_eq!(first().await.unwrap().0[0].seq, 1);
    purge(2);
    assert!(matches!(first().await, Err(Error::TooOld(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_waits_for_a_while_for_the_only_copy_that_has_its_history() {
    let mut copies = Copies::start().await;
    for store in &copies.stores[..2] {
        store.commit(Commit::new()).unwrap();
        store.purge(None).unwrap();
    }
    let away = copies.nodes[2].addr().to_string();
    copies.nodes.pop().unwrap().shutdown().await;
    let channel = shardroot_wire::dial(&copies.nodes[0].addr().to_string(), None).unwrap();
    let first_error = async || {
        let request = pb::WatchRequest { cursor: "0".into(), ..Default::default() };
        let batches = StoreClient::new(channel.clone()).watch(request).await;
        batches.unwrap().into_inner().message().await.unwrap_err()
    };
    assert_eq!(first_error().await.code(), tonic::Code::Unavailable);

    let mut feed = copies.client().watch(Cursor::after(0), Vec::new());
    eventually("it is given up", async || matches!(feed.next().await, Err(Error::TooOld(_)))).await;

    // Once it has answered again, its next absence is a new one.
    let mut back = None;
    let config = || Config { listen: away.clone(), ..loopback() };
    eventually("its port is free", async || {
        back = Listener::bind(config()).await.ok();
        back.is_some()
    })
    .await;
    let standing = Standing { role: Role::Follower, addr: away.into(), ..Standing::default() };
    let node = back.unwrap().serve(Arc::new(Fixed(copies.stores[2].clone(), standing)));
    feed.next().await.unwrap();
    drop(feed);
    node.shutdown().await;
    assert_eq!(first_error().await.code(), tonic::Code::Unavailable);
}

#[tokio::test]
async fn a_sound_shard_is_dumped_though_every_copy_has_damage_in_another() {
    let copies = Copies::start().await;
    (0..3).for_each(|node| copies.damage(node, Dir::Logs, "00002-"));
    copies.stores.iter().for_each(|store| _ = store.get(2, "key").unwrap_err());
    let selection = Selection { shards: vec![3], ..Selection::default() };
    let mut dump = copies.client().dump_with_ages(&selection).await.unwrap();
    assert!(dump.next().await.unwrap().is_some_and(|(_, item)| item.value == value(3)));
    assert!(dump.next().await.unwrap().is_none());
}
