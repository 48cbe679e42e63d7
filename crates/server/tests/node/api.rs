//! Each call does what the store does.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use shardroot_client::{Answer, Commit, CommitError, Expect, Op, Read, Scan};
use shardroot_store::Store;
use shardroot_wire::{pb, trailers};
use tonic::Code;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_request::MessageRequest,
};

use crate::support::{Rig, assert_says, eventually, open_store, request};

fn every_kind_of_commit() -> Vec<Commit> {
    let expire = Op::DeleteRange { shard: 2, start: "".into(), end: None, before_seq: Some(2) };
    vec![
        Commit::new().put(1, "a", "1").put(1, "b", "").put(2, vec![0, 255], vec![255, 0]),
        Commit::new().append(2, "m/", "hi").add(3, "n", -7),
        Commit::new().when(1, "a", Expect::Absent).put(1, "a", "no"),
        Commit::new().when(1, "zz", Expect::Present).put(1, "a", "no"),
        Commit::new().when(1, "a", Expect::Version(1)).put(1, "a", "2"),
        Commit::new().when(1, "b", Expect::Value("".into())).delete(1, "b"),
        Commit { skip_unchanged: true, ..Commit::new().put(1, "a", "2") },
        Commit::new(),
        Commit::new().op(expire).put(4, "x", "1").put(4, "y", "1").delete_range(4, "x", "y"),
    ]
}

fn every_kind_of_read() -> Vec<Read> {
    let gets = ["a", "b"].map(|key| Read::Get { shard: 1, key: key.into() });
    let scans =
        [Scan::all(2), Scan::all(3).reverse(), Scan::range(4, "a", "z"), Scan::all(1).limit(0)];
    gets.into_iter().chain(scans.map(Read::Scan)).collect()
}

#[tokio::test]
async fn the_client_gives_what_the_library_gives() {
    let (rig, dir) = (Rig::start().await, tempfile::tempdir().unwrap());
    let (client, library): (_, Store) = (rig.client(), open_store(&dir));
    for commit in every_kind_of_commit() {
        assert_eq!(client.commit(commit.clone()).await, library.commit(commit));
        let reads = every_kind_of_read();
        assert_eq!(client.read(reads.clone()).await.unwrap(), library.read(&reads).unwrap());
    }
    assert_eq!(client.status().await.unwrap().head, library.head());
    assert_eq!(client.seq_at(u64::MAX).await.unwrap(), library.head().seq);
    for (seconds, seq) in [(0, library.head().seq), (86_400, 0)] {
        assert_eq!(client.seq_older_than(Duration::from_secs(seconds)).await.unwrap(), seq);
    }
}

#[tokio::test]
async fn unary_calls_need_no_header() {
    let rig = Rig::start().await;
    let mut rpc = rig.rpc();
    let commit = Commit::new().put(1, "a", "1").put(1, "b", "2").id("script", 1);
    let receipt = rpc.commit(request(commit.clone())).await.unwrap().into_inner();
    assert_eq!(rpc.commit(request(commit)).await.unwrap().into_inner(), receipt);
    assert_eq!((receipt.seq, &receipt.root[..]), (1, &rig.store.head().root.0[..]));

    let get = Some(pb::Get { shard: 1, key: "b".into() });
    let got = rpc.get(pb::GetRequest { header: None, get }).await.unwrap().into_inner();
    assert_eq!(got.value, Some(pb::Value { value: Some("2".into()), version: 1 }));

    let mut scan = pb::Scan { shard: 1, reverse: true, limit: Some(1), ..Default::default() };
    for key in ["b", "a"] {
        let request = pb::ScanRequest { header: None, scan: Some(scan.clone()) };
        let page = rpc.scan(request).await.unwrap().into_inner().page.unwrap();
        assert_eq!(page.entries[0].key, key);
        scan.cursor = page.cursor;
    }
    assert_eq!(scan.cursor, None);

    let taken = Commit::new().when(1, "a", Expect::Absent);
    let conflict = rpc.commit(request(taken)).await.unwrap_err();
    assert_eq!(conflict.code(), Code::Aborted);
    assert_eq!(conflict.metadata().get(trailers::ERROR).unwrap(), "conflict");
}

#[tokio::test]
async fn a_stream_answers_every_commit_by_its_position() {
    let rig = Rig::start().await;
    let put = || pb::Commit::from(Commit::new().put(1, "k", "v"));
    let malformed = pb::Commit { ops: vec![pb::Op::default()], ..Default::default() };
    let batches = [vec![put(), malformed], vec![], vec![put()]];
    let batches = batches.map(|commits| pb::CommitBatch { commits, ..Default::default() });
    let replies = rig.rpc().commit_stream(stream::iter(batches)).await.unwrap().into_inner();

    let (mut saved, mut unsaved) = (Vec::new(), Vec::new());
    for batch in replies.map(Result::unwrap).collect::<Vec<_>>().await {
        saved.extend(
            batch.saved.into_iter().flat_map(|group| group.positions.into_iter().zip(group.seqs)),
        );
        unsaved.extend(batch.unsaved.iter().map(|one| (one.position, one.verdict())));
    }
    saved.sort();
    assert_eq!(saved, [(0, 1), (2, 2)]);
    assert_eq!(unsaved, [(1, pb::Verdict::Invalid)]);
}

#[tokio::test]
async fn a_scan_fills_its_limits_across_pages() {
    let rig = Rig::start().await;
    let put = |commit: Commit, key| commit.put(5, format!("{key:03}"), vec![key; 100_000]);
    rig.store.commit((0..60).fold(Commit::new(), put)).unwrap();
    let sized = Scan { max_bytes: 2_500_000, ..Scan::all(5) };
    for scan in [Scan::all(5), Scan::all(5).limit(45), Scan::all(5).reverse().limit(33), sized] {
        let page = rig.client().scan(scan.clone()).await.unwrap();
        assert!(page == rig.store.scan(scan.clone()).unwrap(), "{scan:?}");
    }
}

#[tokio::test]
async fn reads_from_disk_match_cached_ones() {
    let mut rig = Rig::start().await;
    for shard in 0..8 {
        rig.store.commit(Commit::new().put(shard, "k", shard.to_string())).unwrap();
    }
    rig.stop().await;
    rig.resume().await;
    let get = |turn: u32| vec![Read::Get { shard: turn % 8, key: "k".into() }];
    assert_eq!(rig.store.read_cached(&get(0)).unwrap(), None, "the test needs a cold store");

    let client = rig.client();
    let answers: Vec<_> = (0..200).map(|turn| client.read(get(turn))).collect();
    for (turn, answer) in answers.into_iter().enumerate() {
        let [Answer::Value(Some(found))] = &answer.await.unwrap().answers[..] else { panic!() };
        assert_eq!(found.value, (turn % 8).to_string());
    }
}

#[tokio::test]
async fn compaction_and_status_show_where_the_bytes_are() {
    let rig = Rig::start().await;
    let client = rig.client();
    // Bytes that no table can compress.
    let mut value = vec![0; 100_000];
    blake3::Hasher::new().finalize_xof().fill(&mut value);
    client.commit(Commit::new().put(2, "k", value).put(3, "k", "v")).await.unwrap();
    let stats = async || client.status().await.unwrap().nodes.remove(0).stats.unwrap();
    // The store answers a commit before it does its own accounts.
    eventually("shards are ranked", async || !stats().await.busiest.is_empty()).await;
    let stats = stats().await;
    assert_eq!((stats.saved, stats.largest[0].shard, stats.busiest[0].shard), (1, 2, 2));
    assert!(stats.largest[0].bytes > 100_000);

    let compact = async || client.compact(Some(2)).await.unwrap().remove(0).1;
    let kept = compact().await;
    assert!(kept.bytes_before > 100_000 && kept.bytes_after > 100_000, "{kept:?}");
    client.commit(Commit::new().delete(2, "k")).await.unwrap();
    let compacted = compact().await;
    assert!(compacted.bytes_before > 100_000 && compacted.bytes_after < 1000, "{compacted:?}");
    assert!(rig.store.storage_stats().largest[0].bytes < 1000);
}

#[tokio::test]
async fn a_dropped_client_still_answers_what_it_queued() {
    let rig = Rig::start().await;
    let outcome = rig.client().commit(Commit::new().put(1, "k", "v"));
    assert_eq!(outcome.await.unwrap().seq, 1);
}

#[test]
fn a_stopped_runtime_still_calls_back() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client = runtime.block_on(async { Rig::start().await.client() });
    let (sender, outcomes) = std::sync::mpsc::channel();
    let submit = |sender: std::sync::mpsc::Sender<_>| {
        client.submit(Commit::new(), move |outcome| sender.send(outcome).unwrap());
    };
    submit(sender.clone());
    drop(runtime);
    submit(sender);
    let refused =
        outcomes.iter().filter(|outcome| matches!(outcome, Err(CommitError::Refused(..))));
    assert_eq!(refused.count(), 2);
}

#[tokio::test]
async fn reflection_serves_the_schema_with_its_comments() {
    let rig = Rig::start().await;
    let asks = [
        MessageRequest::ListServices(String::new()),
        MessageRequest::FileContainingSymbol("shardroot.v1.Store".into()),
    ];
    let asks =
        asks.map(|ask| ServerReflectionRequest { host: String::new(), message_request: Some(ask) });
    let mut reflection = ServerReflectionClient::new(rig.channel());
    let mut answers =
        reflection.server_reflection_info(stream::iter(asks)).await.unwrap().into_inner();
    assert_says(answers.message().await.unwrap(), "shardroot.v1.Store");
    let file = prost::Message::encode_to_vec(&answers.message().await.unwrap().unwrap());
    assert!(String::from_utf8_lossy(&file).contains("Saves one commit."));
}

#[tokio::test]
async fn a_conflict_over_the_longest_key_still_fits_in_a_header() {
    let rig = Rig::start().await;
    let key = vec![0xff; shardroot_store::limits::KEY_BYTES];
    let commit = Commit::new().when(0, key, Expect::Present).put(0, "k", "v");
    let status = rig.rpc().commit(request(commit)).await.unwrap_err();
    assert_eq!(status.metadata().get(trailers::ERROR).unwrap(), "conflict");
    assert!(status.message().contains("is absent") && 3 * status.message().len() < 8 << 10);
}
