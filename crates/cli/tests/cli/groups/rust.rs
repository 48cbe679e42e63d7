//! What only callers of the Rust client can do.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use futures_util::TryStreamExt;
use futures_util::future::join_all;
use shardroot_client::{Client, Commit, CommitError, Config, Group, Transaction};

use super::Pool;

fn with_client(config: Config, test: impl AsyncFnOnce(Client, &Pool)) {
    let pool = Pool::start(1);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        test(Client::new(pool.cluster.addr.split(','), config).unwrap(), &pool).await
    });
}

fn put(group: &'static str, lane: &'static str, value: &'static str) -> Commit {
    let mut group = Group::new(group);
    Commit::new().put(group.lane(lane), "k", value).in_group(group)
}

async fn get(client: &Client, lane: &'static str) -> String {
    let mut acme = Group::new("acme");
    let lane = acme.lane(lane);
    let found = client.group(acme).get(lane, "k").await.unwrap();
    found.map_or(String::new(), |it| it.value.escape_ascii().to_string())
}

#[test]
fn a_transactions_commit_keeps_its_own_lanes_and_its_guards_keep_theirs() {
    with_client(Config::default(), async |client, _| {
        let mut runs = 0;
        let body = async |run: &mut Transaction| {
            let chat = run.lane("chat");
            run.get(chat, "k").await.unwrap();
            client.commit(put("acme", ["chat", "other"][runs], "lunch")).await?;
            runs += 1;
            Ok::<_, CommitError>(put("acme", "bob", "dr"))
        };
        client.transact(Some(Group::new("acme")), body).await.unwrap();
        assert_eq!([get(&client, "chat").await, get(&client, "bob").await], ["lunch", "dr"]);
        assert_eq!(runs, 2);

        let with_second = |it: Commit| it.put(2, "k", "second");
        let commits = [
            (put("other", "chat", "x"), false),
            (with_second(put("acme", "bob", "x")), false),
            (with_second(Commit::new().in_group(Group::new("acme"))), true),
        ];
        for (commit, is_valid) in commits {
            let body = async |run: &mut Transaction| {
                let (chat, _) = (run.lane("chat"), run.lane("second"));
                run.get(chat, "k").await.unwrap();
                Ok::<_, CommitError>(commit.clone())
            };
            let outcome = client.transact(Some(Group::new("acme")), body).await;
            assert_eq!(outcome.err().map(|it| it.kind()), (!is_valid).then_some("invalid"));
        }
        assert_eq!([get(&client, "chat").await, get(&client, "second").await], ["lunch", "second"]);
    });
}

#[test]
fn a_dump_and_a_mirror_have_the_lane_with_no_name_as_any_other() {
    with_client(Config::default(), async |client, _| {
        for lane in ["", "chat", "other"] {
            client.commit(put("acme", lane, "v")).await.unwrap();
        }
        let mut acme = Group::new("acme");
        for (lane, keys) in [("", 1), ("chat", 2)] {
            acme.lane(lane);
            let (mut mirror, mut mirrored) = (client.mirror(Some(acme.clone()), None).unwrap(), 0);
            loop {
                let batch = mirror.next().await.unwrap();
                mirrored += batch.updates.iter().filter(|it| it.key.is_some()).count();
                if batch.has_caught_up {
                    break;
                }
            }
            let (mut dump, mut dumped) = (client.group(acme.clone()).dump().await.unwrap(), 0);
            while let Some(lane) = dump.next().await.unwrap() {
                dumped += lane.entries.len();
            }
            assert_eq!([mirrored, dumped], [keys; 2]);
        }
    });
}

#[test]
fn a_keyed_commit_is_queued_by_its_call() {
    with_client(Config::default(), async |client, _| {
        let first = client.commit_keyed(put("acme", "chat", "first"), "key".into());
        client.commit(put("acme", "chat", "second")).await.unwrap();
        first.await.0.unwrap();
        assert_eq!(get(&client, "chat").await, "second");
    });
}

#[test]
fn loaders_that_await_room_are_never_refused_in_any_partition() {
    with_client(Config { queue_bytes: 2000, ..Config::default() }, async |client, _| {
        let load = async |group| {
            let mut all = Vec::new();
            for _ in 0..40 {
                client.ready().await;
                // The other tasks may be told of the same room meanwhile.
                tokio::task::yield_now().await;
                all.push(client.commit(put(group, "chat", "v").put(0, "large", vec![0; 1500])));
            }
            join_all(all).await.into_iter().filter_map(Result::err).next()
        };
        let failures = join_all(["a", "b", "c", "d", "e", "f"].map(load)).await;
        assert_eq!(failures.into_iter().flatten().next(), None);
    });
}

#[test]
fn groups_and_lanes_are_listed_while_the_leader_is_damaged() {
    let pool = Pool::start(3);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let client = Client::new(pool.cluster.addr.split(','), Config::default()).unwrap();
    runtime.block_on(client.commit(put("acme", "chat", "hi"))).unwrap();
    let home = format!("--partition={}", pool.home_of("acme"));
    pool.call(&format!("compact {home}")).run().success();

    let status = pool.last(&format!("status {home}"));
    let leader = status["nodes"].as_array().unwrap().iter().find(|it| it["role"] == "leader");
    let node = pool.cluster.nodes.iter().find(|it| it["addr"] == leader.unwrap()["addr"]).unwrap();
    let tables = fs::read_dir(Path::new(node["dir"].as_str().unwrap()).join("tables")).unwrap();
    // The leader would find damage in shard 0 by itself, and hand over before it is asked.
    let is_lane = |it: &fs::DirEntry| !it.file_name().as_bytes().starts_with(b"00000-");
    let table = tables.map(Result::unwrap).find(is_lane).unwrap().path();
    fs::File::options().write(true).open(table).unwrap().write_all_at(&[b'x'; 40], 0).unwrap();

    let lanes = client.group(Group::new("acme")).lanes(b"").try_collect::<Vec<_>>();
    assert_eq!(runtime.block_on(lanes).unwrap(), ["chat"]);
    assert_eq!(runtime.block_on(client.groups(b"").try_collect::<Vec<_>>()).unwrap(), ["acme"]);
}
