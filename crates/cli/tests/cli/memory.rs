//! Each kind of request, at its limit and from many callers at once, against a node's memory bound.

use futures_util::future::join_all;
use shardroot_client::{Bytes, Client, Commit, Error, Expect, Group, Op, Read, Scan};
use shardroot_store::limits;
use shardroot_wire::pb::{self, store_client::StoreClient};
use tempfile::{TempDir, tempdir};
use tonic::Code;

use crate::support::{Cluster, Node, Signal};

const BUDGET_MIB: u64 = 64;
const FLAGS: [&str; 2] = ["--memory=64MiB", "--history=0"];
/// Shard 0 has tiny keys, and each later one two of the largest values.
const LARGE: u32 = 16;
const TINY: u32 = 100_000;
const CALLERS: u32 = 12;

#[derive(Clone, Copy, Debug)]
enum Way {
    Stream,
    SingleCall,
}

fn large(n: u32) -> (u32, String) {
    (1 + n % LARGE / 2, format!("photo/{}", n % LARGE))
}

fn client(node: &Node) -> Client {
    Client::new([&node.addr], Default::default()).unwrap()
}

fn rpc(node: &Node) -> StoreClient<tonic::transport::Channel> {
    let channel = shardroot_wire::dial(&node.addr, None).unwrap();
    StoreClient::new(channel).max_decoding_message_size(usize::MAX)
}

fn noise(seed: u32) -> Bytes {
    let mut value = vec![0; limits::VALUE_BYTES];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut value);
    value.into()
}

async fn fill() -> TempDir {
    let dir = tempdir().unwrap();
    let mut node = Node::start(&dir, &[FLAGS[0], FLAGS[1], "--shards=16"]);
    let client = client(&node);
    let tiny = (0..TINY).fold(Commit::new(), |all, n| all.put(0, n.to_string(), "1"));
    client.commit(tiny).await.unwrap();
    for n in 0..LARGE {
        let (shard, key) = large(n);
        client.commit(Commit::new().put(shard, key, noise(n))).await.unwrap();
    }
    node.process.stop(Signal::TERM);
    dir
}

/// Runs `load` against a new process, so that the peak is its own.
async fn within_bound(dir: &TempDir, what: &str, load: impl AsyncFnOnce(&Node)) {
    let mut node = Node::start(dir, &FLAGS);
    load(&node).await;
    assert_within_bound(node.process.pid().into(), what);
    node.process.stop(Signal::TERM);
}

fn assert_within_bound(pid: u64, what: &str) {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status.lines().find_map(|it| it.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    let peak = peak.unwrap().trim().parse::<u64>().unwrap() >> 10;
    eprintln!("{what}: {peak} MiB");
    assert!(peak <= BUDGET_MIB + 128, "{what} took the node to {peak} MiB");
}

/// How many answers it got. It asks again while the node is overloaded.
async fn read(node: &Node, way: Way, reads: &[Read]) -> usize {
    let (client, mut rpc) = (client(node), rpc(node));
    loop {
        match way {
            Way::Stream => match client.read(reads.to_vec()).await {
                Ok(found) => return found.answers.len(),
                Err(error) => assert!(
                    matches!(error, Error::Unavailable(_) | Error::Overloaded(_)),
                    "{error}"
                ),
            },
            Way::SingleCall => {
                let reads = reads.iter().cloned().map(Into::into).collect();
                match rpc.read(pb::ReadRequest { header: None, reads }).await {
                    Ok(found) => return found.into_inner().answers.len(),
                    Err(error) => assert_eq!(error.code(), Code::ResourceExhausted, "{error}"),
                }
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_kind_of_request_at_its_limit_keeps_a_node_within_its_bound() {
    let dir = fill().await;
    let get = |(shard, key): (u32, String)| Read::Get { shard, key: key.into() };
    let whole = |shard| Read::Scan(Scan { max_bytes: usize::MAX, ..Scan::all(shard) });
    let reads: [(&str, Vec<Read>); 4] = [
        ("the largest answers", (0..8).map(large).map(get).collect()),
        ("the largest pages", (1..=2).map(whole).collect()),
        ("the most gets", (0..TINY).map(|n| get((0, n.to_string()))).collect()),
        ("the most scans", (0..TINY).map(|_| Read::Scan(Scan::all(0).limit(1))).collect()),
    ];
    for (what, reads) in &reads {
        for way in [Way::Stream, Way::SingleCall] {
            within_bound(&dir, &format!("{what}, by {way:?}"), async |node| {
                let answered = join_all((0..CALLERS).map(|_| read(node, way, reads))).await;
                assert!(answered.iter().all(|it| *it == reads.len()));
            })
            .await;
        }
    }

    within_bound(&dir, "conditions on the largest values", async |node| {
        let client = client(node);
        let like = |n| {
            let (shard, key) = large(n);
            client.commit(Commit::new().when(shard, key, Expect::Present).add(shard, "likes", 1))
        };
        join_all((0..256).map(like)).await.into_iter().for_each(|it| _ = it.unwrap());
    })
    .await;

    within_bound(&dir, "too many blanks, and too many lanes", async |node| {
        let put = pb::PutWith { blanks: vec![<_>::default(); 5_000_000], ..<_>::default() };
        let ops = vec![pb::Op { kind: Some(pb::op::Kind::PutWith(put)) }];
        let commit = Some(pb::Commit { ops, ..<_>::default() });
        let refusal = rpc(node).commit(pb::CommitRequest { commit, ..<_>::default() }).await;
        assert_eq!(refusal.unwrap_err().code(), Code::InvalidArgument);
        let group = Some(pb::Group { lanes: vec![Bytes::new(); 5_000_000], ..<_>::default() });
        let header = Some(pb::Header { group, ..<_>::default() });
        let refusal = rpc(node).seq_at(pb::SeqAtRequest { header, ..<_>::default() }).await;
        assert_eq!(refusal.unwrap_err().code(), Code::InvalidArgument);
    })
    .await;

    within_bound(&dir, "puts of the largest values", async |node| {
        let value = noise(0);
        let put = async |n| {
            let (shard, key) = large(n);
            client(node).commit(Commit::new().put(shard, key, value.clone())).await.unwrap()
        };
        join_all((0..2 * CALLERS).map(put)).await;
    })
    .await;
}

/// Bug 1932, and on one copy the load of 1825.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn small_deletes_of_held_groups_keep_it_there_whatever_they_preserve_or_pass() {
    let dir = tempdir().unwrap();
    let pool = Cluster::start(&dir, 1, 1, &["--groups", "--shards=16", FLAGS[0]]);
    let client = Client::new([&pool.addr], Default::default()).unwrap();
    let commit = async |n: u32, commit: Commit| {
        client.commit(commit.in_group(Group::new(format!("g{n}")))).await.unwrap().seq
    };
    let value = noise(0);
    for n in 0..CALLERS {
        for key in 0..24 {
            commit(n, Commit::new().put(0, key.to_string(), value.slice(..1 << 20))).await;
        }
        pool.call(["legal-hold", "set", "--name=case", &format!("--group=g{n}")]).run().success();
    }
    let all = || (0..24).fold(Commit::new(), |all, key| all.delete(0, key.to_string()));
    join_all((0..CALLERS).map(|n| commit(n, all()))).await;
    assert_within_bound(pool.nodes[0]["pid"].as_u64().unwrap(), "deletes under a hold");

    let texts = (0..10).fold(Commit::new(), |all, n| all.put(0, format!("m/{n}"), "old"));
    let before_seq = Some(commit(0, texts).await + 1);
    for n in 0..10 {
        commit(0, Commit::new().put(0, format!("m/{n}/file"), value.clone())).await;
    }
    let (start, end) = ("m/".into(), Some("m0".into()));
    commit(0, Commit::new().op(Op::DeleteRange { shard: 0, start, end, before_seq })).await;
    let group = client.group(Group::new("g0"));
    assert!(group.get(0, "m/9").await.unwrap().is_none());
    assert!(group.get(0, "m/9/file").await.unwrap().is_some());
}
