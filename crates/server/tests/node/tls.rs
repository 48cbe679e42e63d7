//! Mutual TLS, and what each role may do.

use std::fs;

use shardroot_client::{Client, Commit, CommitError, Error};
use shardroot_server::certs::Authority;
use shardroot_server::{Access, Config, Tls, TlsFiles};
use tempfile::TempDir;
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::support::{Rig, assert_says, eventually, loopback};

struct Site {
    authority: Authority,
    _dir: TempDir,
}

impl Site {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        Self { authority: Authority::open(dir.path()).unwrap(), _dir: dir }
    }

    fn files(&self, role: Access) -> TlsFiles {
        self.authority.issue(role, &["127.0.0.1".into()]).unwrap()
    }
}

async fn node(files: &TlsFiles) -> Rig {
    Rig::with(Config { tls: Some(Tls::load(files.clone()).unwrap()), ..loopback() }).await
}

async fn connect(rig: &Rig, files: Option<&TlsFiles>) -> Result<Client, Error> {
    let tls = files.map(|files| Tls::load(files.clone()).unwrap());
    Client::connect([&rig.proxy.addr], shardroot_client::Config { tls, ..Default::default() }).await
}

/// Whether a call gets past the check of its role, whatever comes of it then.
async fn may_call(rig: &Rig, files: &TlsFiles, path: &str) -> bool {
    let tls = Tls::load(files.clone()).unwrap();
    let channel = shardroot_wire::dial(&rig.proxy.addr, Some(&tls)).unwrap();
    let request = hyper::Request::post(path).body(tonic::body::Body::empty()).unwrap();
    let response = channel.oneshot(request).await.unwrap();
    Status::from_header_map(response.headers())
        .is_none_or(|end| end.code() != Code::PermissionDenied)
}

#[tokio::test]
async fn each_role_may_do_its_part_and_no_more() {
    let site = Site::new();
    let rig = node(&site.files(Access::Peer)).await;
    let reads = [
        "Get",
        "Scan",
        "Read",
        "ReadStream",
        "Dump",
        "Watch",
        "Prove",
        "SeqAt",
        "Locate",
        "Map",
        "Status",
    ];
    let mut calls = reads.map(|call| (format!("Store/{call}"), Access::Read)).to_vec();
    calls.extend(
        [
            ("Store/Commit", Access::Write),
            ("Store/CommitStream", Access::Write),
            ("Store/Compact", Access::Admin),
            ("Store/Commit/Get", Access::Admin),
            ("Cluster/Anything", Access::Admin),
            ("Peer/Anything", Access::Peer),
        ]
        .map(|(call, role)| (call.into(), role)),
    );
    for role in [Access::None, Access::Read, Access::Write, Access::Admin, Access::Peer] {
        let files = site.files(role);
        assert!(may_call(&rig, &files, "/grpc.health.v1.Health/Check").await);
        for (call, needed) in &calls {
            let allowed = may_call(&rig, &files, &format!("/shardroot.v1.{call}")).await;
            assert_eq!(allowed, role >= *needed, "{role} calling {call}");
        }
    }
}

#[tokio::test]
async fn a_missing_role_is_named_and_nothing_is_saved() {
    let site = Site::new();
    let rig = node(&site.files(Access::Peer)).await;
    let writer = connect(&rig, Some(&site.files(Access::Write))).await.unwrap();
    let reader = connect(&rig, Some(&site.files(Access::Read))).await.unwrap();
    writer.commit(Commit::new().put(0, "k", "1")).await.unwrap();

    let denied = reader.commit(Commit::new().put(0, "k", "2")).await;
    assert!(
        matches!(&denied, Err(CommitError::Invalid(why)) if why.contains("OU=write")),
        "{denied:?}"
    );
    assert!(matches!(writer.compact(None).await, Err(Error::Denied(_))));
    assert_eq!(reader.get(0, "k").await.unwrap().unwrap().value, "1");
}

#[tokio::test]
async fn both_sides_need_the_same_authority() {
    let (site, other) = (Site::new(), Site::new());
    let rig = node(&site.files(Access::Peer)).await;
    let (ours, theirs) = (site.files(Access::Admin), other.files(Access::Admin));
    let stranger = TlsFiles { ca: ours.ca.clone(), ..theirs.clone() };
    let doubter = TlsFiles { ca: theirs.ca, ..ours.clone() };
    assert_says(connect(&rig, None).await.err(), "--tls-ca");
    assert_says(connect(&rig, Some(&stranger)).await.err(), "same authority");
    assert_says(connect(&rig, Some(&doubter)).await.err(), "invalid peer certificate");

    let misnamed = node(&site.authority.issue(Access::Peer, &["elsewhere".into()]).unwrap()).await;
    assert_says(connect(&misnamed, Some(&ours)).await.err(), "not valid for name");
    let impostor = node(&site.files(Access::Read)).await;
    assert_says(connect(&impostor, Some(&ours)).await.err(), "invalid peer certificate");
}

#[tokio::test]
async fn new_certificates_are_picked_up_and_broken_ones_are_not() {
    let (old, new) = (Site::new(), Site::new());
    let (in_use, next) = (old.files(Access::Peer), new.files(Access::Peer));
    let (old_client, new_client) = (old.files(Access::Write), new.files(Access::Write));
    let rig = node(&in_use).await;
    let connected = connect(&rig, Some(&old_client)).await.unwrap();

    fs::copy(&next.key, &in_use.key).unwrap();
    assert_says(Tls::load(in_use.clone()), "not a usable key");
    tokio::time::sleep(std::time::Duration::from_millis(250)).await;
    connect(&rig, Some(&old_client)).await.unwrap();

    fs::copy(&next.cert, &in_use.cert).unwrap();
    let as_saved_on_windows = fs::read_to_string(&next.ca).unwrap().replace('\n', "\r\n");
    fs::write(&in_use.ca, format!("\u{feff}{as_saved_on_windows}")).unwrap();
    eventually("it reloads", async || connect(&rig, Some(&new_client)).await.is_ok()).await;
    assert!(connect(&rig, Some(&old_client)).await.is_err());
    connected.commit(Commit::new()).await.unwrap();
}
