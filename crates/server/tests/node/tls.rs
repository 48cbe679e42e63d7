//! Mutual TLS, and what each role may do.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use shardroot_client::{Client, Commit, CommitError, Error};
use shardroot_server::certs::Authority;
use shardroot_server::{Access, Config, Replica, Standing, Tls, TlsFiles};
use shardroot_store::Store;
use shardroot_wire::pb::{self, store_client::StoreClient};
use shardroot_wire::{CONNECT_TIMEOUT, Right, Trusted};
use tempfile::TempDir;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::support::{Rig, assert_numbered, assert_says, eventually, loopback, numbered, serve};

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
    let timeout = Duration::from_secs(5);
    let config = shardroot_client::Config { tls, timeout, ..Default::default() };
    Client::connect([&rig.proxy.addr], config).await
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

/// A replica that only keeps the complaints that it hears.
struct Listening(Arc<Mutex<Vec<String>>>);

#[tonic::async_trait]
impl Replica for Listening {
    fn store(&self) -> Option<Store> {
        None
    }

    fn standing(&self) -> Standing {
        Standing::default()
    }

    async fn read_barrier(&self) -> Result<(), String> {
        Ok(())
    }

    fn hear_complaint(&self, addr: String, _: u64) {
        self.0.lock().push(addr);
    }
}

#[tokio::test]
async fn only_a_caller_who_may_write_every_group_is_heard_against_a_leader() {
    let (site, heard) = (Site::new(), Arc::default());
    let tls = Some(Tls::load(site.files(Access::Peer)).unwrap());
    let node = serve(Config { tls, ..loopback() }, Listening(Arc::clone(&heard))).await;
    let limited = |right| site.authority.issue_limited("bot", &[(right, b"a".into())]).unwrap();
    let complain = async |who: &str, files| {
        let tls = Tls::load(files).unwrap();
        let channel = shardroot_wire::dial(&node.addr().to_string(), Some(&tls)).unwrap();
        let request = pb::LocateRequest { unreached: who.into(), ..<_>::default() };
        StoreClient::new(channel).locate(request).await.unwrap();
    };
    complain("reads a group", limited(Right::Read)).await;
    complain("writes a group", limited(Right::Write)).await;
    for role in [Access::Read, Access::Write, Access::Admin] {
        complain(&role.to_string(), site.files(role)).await;
    }
    assert_eq!(*heard.lock(), ["write", "admin"]);
}

#[tokio::test]
async fn a_running_client_takes_up_the_role_of_its_new_certificate() {
    let site = Site::new();
    let rig = node(&site.files(Access::Peer)).await;
    let (own, new) = (site.files(Access::Read), site.files(Access::Write));
    let client = connect(&rig, Some(&own)).await.unwrap();
    let is_saved = async || client.commit(Commit::new().put(0, "k", "v")).await.is_ok();
    assert!(!is_saved().await);
    fs::copy(new.key, own.key).and(fs::copy(new.cert, own.cert)).unwrap();
    eventually("it may write", is_saved).await;
}

#[tokio::test]
async fn streams_that_never_rest_give_up_the_role_of_a_replaced_certificate() {
    let site = Site::new();
    let rig = node(&site.files(Access::Peer)).await;
    let (own, reader) = (site.files(Access::Write), site.files(Access::Read));
    let client = connect(&rig, Some(&own)).await.unwrap();
    let install = |new: &TlsFiles| fs::copy(&new.key, &own.key).and(fs::copy(&new.cert, &own.cert));

    // Some are always in flight, and none of them is left in doubt.
    let mut commits = stream::iter(0..).map(|number| client.commit(numbered(number))).buffered(8);
    commits.next().await.unwrap().unwrap();
    install(&reader).unwrap();
    let mut saved = 1;
    let is_denied = async || match commits.next().await.unwrap() {
        Ok(_) => {
            saved += 1;
            false
        }
        Err(CommitError::Invalid(why)) => why.contains("OU=write"),
        Err(error) => panic!("{error}"),
    };
    eventually("it may not write", is_denied).await;
    assert_numbered(&rig.store, saved);

    let mut feed = client.watch(client.cursor(saved).unwrap(), Vec::new());
    feed.next().await.and(client.get(0, "k").await).unwrap();
    install(&site.files(Access::None)).unwrap();
    let is_denied = async || matches!(client.get(0, "k").await, Err(Error::Denied(_)));
    eventually("it may not read", is_denied).await;
    eventually("its feed ends", async || matches!(feed.next().await, Err(Error::Denied(_)))).await;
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
async fn the_commit_of_an_erasure_needs_the_admin_role() {
    let site = Site::new();
    let rig = node(&site.files(Access::Peer)).await;
    for role in [Access::Write, Access::Admin] {
        let files = site.files(role);
        let client = connect(&rig, Some(&files)).await.unwrap();
        // With no group it goes straight to this store, which then finds it invalid.
        let erasure = Commit { group: None, ..Commit::erasing(<_>::default()) };
        let why = client.commit(erasure).await.unwrap_err().to_string();
        assert_eq!(why.contains("OU=admin"), role == Access::Write, "{why}");
    }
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
    tokio::time::sleep(Duration::from_millis(250)).await;
    connect(&rig, Some(&old_client)).await.unwrap();

    fs::copy(&next.cert, &in_use.cert).unwrap();
    let as_saved_on_windows = fs::read_to_string(&next.ca).unwrap().replace('\n', "\r\n");
    fs::write(&in_use.ca, format!("\u{feff}{as_saved_on_windows}")).unwrap();
    eventually("it reloads", async || connect(&rig, Some(&new_client)).await.is_ok()).await;
    assert!(connect(&rig, Some(&old_client)).await.is_err());
    let is_cut = async || connected.commit(Commit::new()).await.is_err();
    eventually("the old authority's connection ends", is_cut).await;
}

#[tokio::test]
async fn a_client_leaves_a_node_whose_authority_it_has_dropped() {
    let (old, new) = (Site::new(), Site::new());
    let (serving, calling) = (old.files(Access::Peer), new.files(Access::Write));
    let pems = [&serving.ca, &calling.ca].map(|ca| fs::read(ca).unwrap());
    [&serving.ca, &calling.ca].iter().for_each(|ca| fs::write(ca, pems.concat()).unwrap());
    let rig = node(&serving).await;
    let client = connect(&rig, Some(&calling)).await.unwrap();
    fs::write(&calling.ca, &pems[1]).unwrap();
    eventually("it leaves", async || client.commit(Commit::new()).await.is_err()).await;
}

#[tokio::test]
async fn a_node_keeps_its_certificate_in_place_of_one_that_nobody_would_accept() {
    let (site, other) = (Site::new(), Site::new());
    let (issued, dir) = (site.files(Access::Peer), tempfile::tempdir().unwrap());
    let [ca, cert, key] = ["ca", "cert", "key"].map(|name| dir.path().join(name));
    let in_use = TlsFiles { ca, cert, key };
    let install = |files: TlsFiles| {
        fs::copy(&issued.ca, &in_use.ca).unwrap();
        fs::copy(files.cert, &in_use.cert).unwrap();
        fs::copy(files.key, &in_use.key).unwrap();
        // The files are read at most five times a second.
        std::thread::sleep(Duration::from_millis(250));
    };
    install(issued.clone());
    let tls = Tls::load(in_use.clone()).unwrap().for_node();
    let first = tls.certificate();
    let kept = [&in_use.cert, &in_use.key].map(|path| (path, fs::read(path).unwrap()));
    let misnamed = site.authority.issue(Access::Peer, &["elsewhere".into()]).unwrap();
    for files in [misnamed, other.files(Access::Peer), site.files(Access::Admin)] {
        install(files);
        eventually("they are refused", async || tls.has_refused_files()).await;
        assert!(tls.certificate() == first);
        kept.iter().for_each(|(path, pem)| fs::write(path, pem).unwrap());
        eventually("the first are back", async || !tls.has_refused_files()).await;
    }
    install(site.files(Access::Peer));
    eventually("they are taken up", async || tls.certificate() != first).await;
    assert!(!tls.has_refused_files());
}

#[tokio::test]
async fn a_node_that_knows_its_name_judges_a_renewal_by_that_alone() {
    let site = Site::new();
    let issue = |hosts: [&str; 2]| site.authority.issue(Access::Peer, &hosts.map(Into::into));
    let tls = Tls::load(issue(["*.pool.old", "localhost"]).unwrap()).unwrap();
    let error = tls.for_node_at("db2:7400").unwrap_err().to_string();
    assert!(error.contains(r#"peer.pem: it lacks the name "db2""#), "{error}");
    tls.for_node_at("db1.pool.old:7400").unwrap();
    let (tls, first) = (tls.clone().for_node(), tls.certificate());

    issue(["db2.pool.old", "localhost"]).unwrap();
    // The key is replaced first, and that alone is refused too. So this waits for whole readings.
    tokio::time::sleep(Duration::from_millis(600)).await;
    eventually("it is refused", async || tls.has_refused_files()).await;
    assert!(tls.certificate() == first);
    issue(["db1.pool.old", "elsewhere"]).unwrap();
    eventually("it is taken up", async || tls.certificate() != first).await;
}

#[tokio::test]
async fn a_file_that_hangs_stops_neither_a_node_nor_a_client() {
    let (site, dir) = (Site::new(), tempfile::tempdir().unwrap());
    let files = site.files(Access::Peer);
    let tls = Tls::load(files.clone()).unwrap();
    let rig = Rig::with(Config { tls: Some(tls.clone()), ..loopback() }).await;

    let pipe = dir.path().join("pipe");
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    fs::rename(pipe, &files.cert).unwrap();
    // It opens once the file is being read, and that read lasts until it is closed.
    let hung = files.cert.clone();
    let writer = tokio::task::spawn_blocking(|| fs::File::create(hung).unwrap());
    let is_read = async || !tls.certificate().is_empty() && writer.is_finished();
    eventually("the file is read", is_read).await;

    let config = shardroot_client::Config { tls: Some(tls.clone()), ..Default::default() };
    let client = Client::connect([&rig.proxy.addr], config).await.unwrap();
    client.commit(numbered(0)).await.unwrap();
    eventually("it says so", async || tls.has_refused_files()).await;
}

/// A name is looked up on a blocking thread, and here the only one is busy.
#[test]
fn a_slow_lookup_does_not_use_up_the_time_to_connect() {
    let site = Site::new();
    let files = site.authority.issue(Access::Peer, &["localhost".into()]).unwrap();
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
        let rig = node(&files).await;
        let addr = format!("localhost:{}", rig.node().addr().port());
        let channel = shardroot_wire::dial(&addr, Some(&Tls::load(files).unwrap())).unwrap();
        tokio::task::spawn_blocking(|| std::thread::sleep(CONNECT_TIMEOUT * 3 / 2));
        StoreClient::new(channel).locate(pb::LocateRequest::default()).await.unwrap();
    });
}

#[tokio::test]
async fn a_node_ends_a_connection_once_its_own_certificate_has_expired() {
    assert_ends_as_own_chain_expires(Brief::Own).await;
}

#[tokio::test]
async fn a_node_ends_a_connection_once_its_own_intermediate_has_expired() {
    assert_ends_as_own_chain_expires(Brief::Presented).await;
}

#[tokio::test]
async fn a_node_ends_a_connection_once_an_intermediate_that_it_only_lists_has_expired() {
    assert_ends_as_own_chain_expires(Brief::Listed).await;
}

/// An intermediate under the authority of `files`, which has just expired.
fn expired_spare(files: &TlsFiles) -> String {
    let read = |path| fs::read_to_string(path).unwrap();
    let key = rcgen::KeyPair::from_pem(&read(files.ca.with_extension("key"))).unwrap();
    let issuer = rcgen::Issuer::from_ca_cert_pem(&read(files.ca.clone()), key).unwrap();
    let mut spare = rcgen::CertificateParams::default();
    spare.not_after = time::OffsetDateTime::now_utc() - Duration::from_secs(1);
    spare.signed_by(&rcgen::KeyPair::generate().unwrap(), &issuer).unwrap().pem()
}

fn append(path: &Path, pem: &str) {
    fs::write(path, fs::read_to_string(path).unwrap() + pem).unwrap();
}

/// The accepting end of a connection. Nothing wakes the caller after its first call, so it never checks.
async fn accept(
    serving: &TlsFiles,
    calling: &TlsFiles,
) -> io::Result<Trusted<impl AsyncWrite + Unpin + use<>>> {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let (addr, caller) = (listener.local_addr()?.to_string(), Tls::load(calling.clone())?);
    let line = shardroot_wire::Line::dial_untimed(&addr, Some(&caller), &Default::default())?;
    let mut rpc = StoreClient::new(line.channel);
    tokio::spawn(async move { rpc.locate(pb::LocateRequest::default()).await });
    Tls::load(serving.clone())?.accept(listener.accept().await?.0).await
}

async fn assert_lasts(serving: &TlsFiles, calling: &TlsFiles) {
    let mut stream = accept(serving, calling).await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(stream.write(&[]).await.unwrap(), 0);
}

#[tokio::test]
async fn a_spare_certificate_that_has_expired_ends_no_later_connection() {
    let site = Site::new();
    let (serving, calling) = (site.files(Access::Peer), site.files(Access::Write));
    let mut unrelated = rcgen::CertificateParams::default();
    unrelated.not_after = time::OffsetDateTime::now_utc() - Duration::from_secs(1);
    let unrelated = unrelated.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap();
    append(&serving.cert, &(expired_spare(&serving) + &unrelated.pem()));
    assert_lasts(&serving, &calling).await;
}

#[tokio::test]
async fn a_spare_ends_no_later_connection_of_a_side_that_does_not_list_its_own_authority() {
    for is_listed in [true, false] {
        let (ours, theirs) = (Site::new(), Site::new());
        let (mut serving, mut calling) = (ours.files(Access::Peer), theirs.files(Access::Write));
        std::mem::swap(&mut serving.ca, &mut calling.ca);
        append(if is_listed { &serving.ca } else { &serving.cert }, &expired_spare(&serving));
        assert_lasts(&serving, &calling).await;
    }
}

/// A peer whose clock is behind could go by it, and keep the connection.
#[tokio::test]
async fn an_intermediate_that_has_expired_is_not_presented() {
    let site = Site::new();
    let (serving, calling) = (site.files(Access::Peer), site.files(Access::Write));
    append(&calling.cert, &expired_spare(&calling));
    assert_eq!(accept(&serving, &calling).await.unwrap().chain().len(), 1);
}

#[tokio::test]
async fn an_intermediate_among_the_authorities_is_trusted_only_until_it_expires() {
    let site = Site::new();
    let (serving, calling) = (site.files(Access::Peer), site.files(Access::Write));
    let read = |path| fs::read_to_string(path).unwrap();
    let key = |path| rcgen::KeyPair::from_pem(&read(path)).unwrap();
    let root = read(serving.ca.clone());
    let issuer = rcgen::Issuer::from_ca_cert_pem(&root, key(serving.ca.with_extension("key")));
    let (issuer, rig) = (issuer.unwrap(), node(&serving).await);

    // On a slow machine it may expire before the handshake. The caller does not present it.
    let mut seconds = 0;
    let connects = async || {
        seconds += 2;
        let mut middle = rcgen::CertificateParams::default();
        middle.distinguished_name.push(rcgen::DnType::CommonName, "middle");
        middle.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        middle.not_after = time::OffsetDateTime::now_utc() + Duration::from_secs(seconds);
        let middle_key = rcgen::KeyPair::generate().unwrap();
        let listed = middle.signed_by(&middle_key, &issuer).unwrap();
        fs::write(&serving.ca, root.clone() + &listed.pem()).unwrap();
        let mut own = rcgen::CertificateParams::default();
        own.distinguished_name.push(rcgen::DnType::OrganizationalUnitName, "read");
        let own = own.signed_by(&key(calling.key.clone()), &rcgen::Issuer::new(middle, middle_key));
        fs::write(&calling.cert, own.unwrap().pem()).unwrap();
        tokio::time::sleep(Duration::from_millis(250)).await;
        connect(&rig, Some(&calling)).await.is_ok()
    };
    eventually("it connects", connects).await;
    eventually("it is turned away", async || connect(&rig, Some(&calling)).await.is_err()).await;
    connect(&rig, Some(&serving)).await.unwrap();
}

#[tokio::test]
async fn a_root_that_has_expired_vouches_for_nobody() {
    let site = Site::new();
    let (serving, calling) = (site.files(Access::Peer), site.files(Access::Read));
    let first = fs::read_to_string(&serving.ca).unwrap();
    let own_key = rcgen::KeyPair::from_pem(&fs::read_to_string(&calling.key).unwrap()).unwrap();
    for days in [1, -1] {
        let (mut root, key) =
            (rcgen::CertificateParams::default(), rcgen::KeyPair::generate().unwrap());
        root.distinguished_name.push(rcgen::DnType::CommonName, "second");
        root.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        root.not_after = time::OffsetDateTime::now_utc() + time::Duration::days(days);
        fs::write(&serving.ca, first.clone() + &root.self_signed(&key).unwrap().pem()).unwrap();
        let mut own = rcgen::CertificateParams::default();
        own.distinguished_name.push(rcgen::DnType::OrganizationalUnitName, "read");
        let own = own.signed_by(&own_key, &rcgen::Issuer::new(root, key));
        fs::write(&calling.cert, own.unwrap().pem()).unwrap();
        assert_eq!(connect(&node(&serving).await, Some(&calling)).await.is_ok(), days > 0);
    }
}

/// Which certificate expires: the node's, or an intermediate in its own file or in the authorities'.
#[derive(PartialEq)]
enum Brief {
    Own,
    Presented,
    Listed,
}

async fn assert_ends_as_own_chain_expires(which: Brief) {
    let site = Site::new();
    let (serving, calling) = (site.files(Access::Peer), site.files(Access::Write));
    let read = |path| fs::read_to_string(path).unwrap();
    let key = |path| rcgen::KeyPair::from_pem(&read(path)).unwrap();
    let issuer = key(serving.ca.with_extension("key"));
    let issuer = rcgen::Issuer::from_ca_cert_pem(&read(serving.ca.clone()), issuer).unwrap();

    // On a slow machine the certificate may expire before the handshake.
    let mut accepted = None;
    let connect = async || {
        let mut params = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
        let mut middle = rcgen::CertificateParams::default();
        middle.distinguished_name.push(rcgen::DnType::CommonName, "middle");
        middle.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        let brief = if which == Brief::Own { &mut params } else { &mut middle };
        brief.not_after = time::OffsetDateTime::now_utc() + Duration::from_secs(2);
        let middle_key = rcgen::KeyPair::generate().unwrap();
        let above = middle.signed_by(&middle_key, &issuer).unwrap();
        let middle = rcgen::Issuer::new(middle, middle_key);
        let signed = params.signed_by(&key(serving.key.clone()), &middle).unwrap();
        fs::write(&serving.cert, signed.pem()).unwrap();
        append(if which == Brief::Listed { &serving.ca } else { &serving.cert }, &above.pem());
        accepted = accept(&serving, &calling).await.ok();
        accepted.is_some()
    };
    eventually("it connects", connect).await;
    let mut stream = accepted.unwrap();
    let is_ended =
        async || stream.write(&[]).await.is_err_and(|it| it.to_string().contains("this side"));
    eventually("the node ends it", is_ended).await;
}

#[test]
fn the_expiry_is_that_of_the_first_intermediate_above_the_certificate() {
    let site = Site::new();
    let files = site.files(Access::Peer);
    let read = |path| fs::read_to_string(path).unwrap();
    let key = |path| rcgen::KeyPair::from_pem(&read(path)).unwrap();
    let (root, now) = (read(files.ca.clone()), time::OffsetDateTime::now_utc());
    let hour = Duration::from_hours(1);
    for upper_ends in [now + hour, now - hour] {
        let issuer = rcgen::Issuer::from_ca_cert_pem(&root, key(files.ca.with_extension("key")));
        let (mut issuer, mut listed) = (issuer.unwrap(), root.clone());
        for (name, ends) in [("upper", upper_ends), ("middle", now + 9 * hour)] {
            let mut params = rcgen::CertificateParams::default();
            params.distinguished_name.push(rcgen::DnType::CommonName, name);
            params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
            params.not_after = ends;
            let its_key = rcgen::KeyPair::generate().unwrap();
            listed = params.signed_by(&its_key, &issuer).unwrap().pem() + &listed;
            issuer = rcgen::Issuer::new(params, its_key);
        }
        let own = rcgen::CertificateParams::default().signed_by(&key(files.key.clone()), &issuer);
        fs::write(&files.cert, own.unwrap().pem()).and(fs::write(&files.ca, listed)).unwrap();
        // A date that has passed counts only if the certificate is no longer trusted.
        let expiry = Tls::load(files.clone()).unwrap().expiry();
        assert_eq!(expiry, Some(upper_ends.unix_timestamp()));
    }
}

#[test]
fn a_renewal_prolongs_only_what_its_own_key_has_signed() {
    let site = Site::new();
    let files = site.files(Access::Peer);
    let read = |path| fs::read_to_string(path).unwrap();
    let key = |path| rcgen::KeyPair::from_pem(&read(path)).unwrap();
    let (root, now) = (read(files.ca.clone()), time::OffsetDateTime::now_utc());
    let top = rcgen::Issuer::from_ca_cert_pem(&root, key(files.ca.with_extension("key"))).unwrap();
    let [upper, renewed, middle] =
        [("upper", 1), ("upper", 9), ("middle", 5)].map(|(name, hours)| {
            let mut params = rcgen::CertificateParams::default();
            params.distinguished_name.push(rcgen::DnType::CommonName, name);
            params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
            params.not_after = now - Duration::from_hours(2) + Duration::from_hours(hours);
            params
        });
    let [upper_key, other_key, middle_key] = [(); 3].map(|()| rcgen::KeyPair::generate().unwrap());
    let below = middle.signed_by(&middle_key, &rcgen::Issuer::from_params(&upper, &upper_key));
    let listed = root + &upper.signed_by(&upper_key, &top).unwrap().pem() + &below.unwrap().pem();
    let issuer = rcgen::Issuer::from_params(&middle, &middle_key);
    let own = rcgen::CertificateParams::default().signed_by(&key(files.key.clone()), &issuer);
    fs::write(&files.cert, own.unwrap().pem()).unwrap();
    for (its_key, ends) in [(&upper_key, middle.not_after), (&other_key, upper.not_after)] {
        let renewed = renewed.signed_by(its_key, &top).unwrap();
        fs::write(&files.ca, listed.clone() + &renewed.pem()).unwrap();
        assert_eq!(Tls::load(files.clone()).unwrap().expiry(), Some(ends.unix_timestamp()));
    }
}
