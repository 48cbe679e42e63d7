//! Metrics, probes and the health service.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use shardroot_client::{Commit, Expect, pb};
use shardroot_server::certs::Authority;
use shardroot_server::{Access, Backups, Config, Listener, Lone, Node, Replica, Standing, Tls};
use shardroot_store::Store;
use shardroot_wire::pb::controller_client::ControllerClient;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::{HealthCheckRequest, health_client::HealthClient};

use crate::support::{Rig, assert_says, eventually, loopback, numbered, open_store, serve};

pub fn monitored() -> Config {
    Config { metrics: Some("127.0.0.1:0".into()), ..loopback() }
}

pub async fn fetch(node: &Node, path: &str) -> String {
    let mut socket = TcpStream::connect(node.metrics_addr().unwrap()).await.unwrap();
    socket.write_all(format!("GET {path} HTTP/1.1\r\nHost: x\r\n\r\n").as_bytes()).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    response
}

async fn health(node: &Node) -> ServingStatus {
    let mut client =
        HealthClient::new(shardroot_wire::dial(&node.addr().to_string(), None).unwrap());
    client.check(HealthCheckRequest::default()).await.unwrap().into_inner().status()
}

#[tokio::test]
async fn metrics_count_what_happened() {
    let rig = Rig::with(monitored()).await;
    let client = rig.client();
    client.commit(numbered(0)).await.unwrap();
    client.commit(numbered(1)).await.unwrap();
    client.commit(Commit::new().when(1, "count", Expect::Absent)).await.unwrap_err();
    client.get(1, "count").await.unwrap();

    let metrics = fetch(rig.node(), "/metrics").await;
    for line in [
        r#"shardroot_commits_total{partition="0",outcome="saved",cause=""} 2"#,
        r#"shardroot_commits_total{partition="0",outcome="conflict",cause=""} 1"#,
        r#"shardroot_reads_total{partition="0"} 1"#,
        r#"shardroot_commit_stage_seconds_count{partition="0",stage="sync"} 3"#,
        r#"shardroot_batches_total{partition="0"} 2"#,
        r#"shardroot_seq{partition="0"} 2.0"#,
        r#"shardroot_leader{partition="0"} 1.0"#,
    ] {
        assert!(metrics.lines().any(|found| found == line), "no {line} in {metrics}");
    }
    assert_says(fetch(rig.node(), "/readyz").await, "200 OK");
    assert_eq!(health(rig.node()).await, ServingStatus::Serving);
}

#[tokio::test]
async fn every_metric_in_the_alert_rules_exists() {
    let dir = tempfile::tempdir().unwrap();
    let authority = Authority::open(dir.path()).unwrap();
    let [files, lost] =
        [Access::Peer, Access::Read].map(|role| authority.issue(role, &[]).unwrap());
    let tls = Tls::load_with_crl(files, Some(authority.revoke(&[lost.cert]).unwrap()));
    let config = Config { tls: Some(tls.unwrap()), ..monitored() };
    let (to, period) = (dir.path().to_str().unwrap().into(), Duration::from_hours(1));
    let backups = Some(Backups { to, period, keep: period, rate: None });
    let store = tempfile::tempdir().unwrap();
    let listener = Listener::bind(config).await.unwrap().backups(backups);
    let node = listener.serve(Arc::new(Lone::new(open_store(&store))));
    let has_begun = async || fetch(&node, "/metrics").await.contains("shardroot_backup_lease");
    eventually("the schedule has begun", has_begun).await;
    let other = tempfile::tempdir().unwrap();
    let catalogue = serve(monitored(), Catalogue(open_store(&other))).await;
    let add = vec![pb::Host { addr: node.addr().to_string(), zone: "z".into(), id: 0 }];
    let channel = shardroot_wire::dial(&catalogue.addr().to_string(), None).unwrap();
    let enrolment = pb::SparesRequest { add, remove: Vec::new() };
    ControllerClient::new(channel).change_spares(enrolment).await.unwrap();
    let has_looked = async || fetch(&catalogue, "/metrics").await.contains("shardroot_spare{");
    eventually("the controller has looked", has_looked).await;
    let far = tempfile::tempdir().unwrap();
    let standby = serve(monitored(), Standby(open_store(&far))).await;
    let mut metrics = String::new();
    for node in [&node, &catalogue, &standby] {
        metrics += &fetch(node, "/metrics").await;
    }

    let rules = include_str!("../../../../deploy/alerts.yml");
    let words = rules.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    let names: Vec<_> = words.filter(|word| word.starts_with("shardroot_")).collect();
    assert!(names.len() > 10);
    for name in names {
        assert_says(&metrics, &format!("{name}{{"));
    }
}

/// The leader of a catalogue.
struct Catalogue(Store);

#[tonic::async_trait]
impl Replica for Catalogue {
    fn store(&self) -> Option<Store> {
        Some(self.0.clone())
    }

    fn standing(&self) -> Standing {
        let (partition, role) = (shardroot_groups::CATALOGUE, pb::Role::Leader);
        Standing { partition, role, ..Standing::default() }
    }

    async fn read_barrier(&self) -> Result<(), String> {
        Ok(())
    }

    fn map(&self) -> pb::PartitionMap {
        pb::PartitionMap { retired: [(1, 0)].into(), ..Default::default() }
    }

    fn cluster_map(&self) -> Arc<pb::ClusterMap> {
        pb::ClusterMap { cluster: None, placements: vec![Default::default()], ..<_>::default() }
            .into()
    }
}

/// It has every metric about regions, though no real node has both a lag and a leader's word.
struct Standby(Store);

#[tonic::async_trait]
impl Replica for Standby {
    fn store(&self) -> Option<Store> {
        Some(self.0.clone())
    }

    fn standing(&self) -> Standing {
        Standing { role: pb::Role::Standby, ..Standing::default() }
    }

    async fn read_barrier(&self) -> Result<(), String> {
        Ok(())
    }

    fn staleness(&self) -> Option<Duration> {
        Some(Duration::ZERO)
    }

    async fn can_take_over(&self) -> Option<bool> {
        Some(true)
    }

    fn map(&self) -> pb::PartitionMap {
        pb::PartitionMap::default()
    }

    fn cluster_map(&self) -> Arc<pb::ClusterMap> {
        pb::ClusterMap { regions: Some(Default::default()), ..<_>::default() }.into()
    }
}

pub struct Blank;

#[tonic::async_trait]
impl Replica for Blank {
    fn store(&self) -> Option<Store> {
        None
    }

    fn standing(&self) -> Standing {
        Standing { detail: Some("waiting for its peers".into()), ..Standing::default() }
    }

    async fn read_barrier(&self) -> Result<(), String> {
        Err("no leader".into())
    }
}

#[tokio::test]
async fn a_recovering_node_is_alive_but_not_ready() {
    let node = serve(monitored(), Blank).await;
    assert_says(fetch(&node, "/livez").await, "200 OK");
    let readiness = fetch(&node, "/readyz").await;
    assert!(
        readiness.contains("503") && readiness.contains("waiting for its peers"),
        "{readiness}"
    );
    assert!(fetch(&node, "/metrics").await.contains(r#"shardroot_ready{partition="0"} 0.0"#));
    assert_eq!(health(&node).await, ServingStatus::NotServing);
}

#[tokio::test]
async fn a_follower_is_not_ready_while_it_fails_its_reads_or_has_stalled() {
    let trio = crate::trio::Trio::start(0, &Arc::default()).await;
    let follower = &trio.members[1].0;
    let node = serve(monitored(), follower.clone()).await;
    let says = async |status| health(&node).await == status;
    assert!(says(ServingStatus::Serving).await);

    follower.lags.store(true, SeqCst);
    eventually("it says so", async || says(ServingStatus::NotServing).await).await;
    assert_says(fetch(&node, "/readyz").await, "too far behind");
    let not_ready = r#"shardroot_ready{partition="0"} 0.0"#;
    assert!(fetch(&node, "/metrics").await.contains(not_ready));
    follower.lags.store(false, SeqCst);
    assert!(says(ServingStatus::Serving).await);

    follower.standing.lock().stall = Some("its disk hangs".into());
    assert!(says(ServingStatus::NotServing).await);
    assert_says(fetch(&node, "/readyz").await, "its disk hangs");
    assert!(fetch(&node, "/metrics").await.contains(not_ready));
}

#[tokio::test]
async fn top_names_who_asks_for_most_and_where() {
    let rig = Rig::start().await;
    let (writer, mut single) = (rig.client(), rig.rpc());
    let asking = async {
        loop {
            let commit = Commit::new().put(2, "a", vec![0; 900]).put(2, "b", "").put(1, "c", "");
            writer.commit(commit).await.unwrap();
            writer.get(3, "a").await.unwrap();
            let get = Some(pb::Get { shard: 0, key: "k".into() });
            single.get(pb::GetRequest { header: None, get }).await.unwrap();
        }
    };
    let looking = async {
        loop {
            let (_, top) = writer.top(Duration::from_millis(50)).await.unwrap().remove(0);
            if let top = top.unwrap()
                && top.shards.len() == 4
            {
                break top;
            }
        }
    };
    let top = tokio::select! { top = looking => top, () = asking => unreachable!() };
    let total = top.total.unwrap();
    let [zero, one, two, three] = &top.shards[..] else { unreachable!() };
    assert_eq!([&zero.name, &one.name, &two.name, &three.name], ["0", "1", "2", "3"]);
    assert_eq!([one.commits, two.commits, three.commits], [total.commits, total.commits, 0]);
    assert_eq!((zero.reads + three.reads, one.bytes + two.bytes), (total.reads, total.bytes));
    assert!((900..940).contains(&(two.bytes / two.commits)), "{two:?}");
    let mut callers = Vec::from_iter(top.callers.iter().map(|it| (it.commits, it.reads)));
    callers.sort();
    assert_eq!(callers, [(0, zero.reads), (total.commits, three.reads)]);

    let endless = rig.rpc().top(pb::TopRequest { millis: u32::MAX }).await;
    assert_eq!(endless.unwrap_err().code(), tonic::Code::InvalidArgument);
}
