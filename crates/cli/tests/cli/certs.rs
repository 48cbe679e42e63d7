//! `certs`, and a node that uses what it makes.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use serde_json::Value;

use crate::support::{Node, shardroot};

/// The flags that present the certificate of `role`.
pub fn flags<'a>(made: &'a [Value], role: &str) -> Vec<&'a str> {
    let line = made.iter().find(|line| line["role"] == role).unwrap();
    let file = |name| line[name].as_str().unwrap();
    vec!["--tls-ca", file("ca"), "--tls-cert", file("cert"), "--tls-key", file("key")]
}

#[test]
fn an_authority_s_key_is_kept_when_its_certificate_was_moved_away() {
    let certs = tempfile::tempdir().unwrap();
    let make = || shardroot(["certs"]).dir(&certs).run();
    make().success();
    let read = || ["ca.key", "peer.pem"].map(|name| fs::read(certs.path().join(name)).unwrap());
    let before = read();
    fs::remove_file(certs.path().join("ca.pem")).unwrap();
    make().fails_with("put ca.pem back");
    assert_eq!(read(), before);
}

#[test]
fn another_authority_s_key_signs_nothing() {
    let [ours, theirs] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    for dir in [&ours, &theirs] {
        shardroot(["certs"]).dir(dir).run().success();
    }
    let read = || fs::read(ours.path().join("peer.pem")).unwrap();
    let before = read();
    fs::copy(theirs.path().join("ca.key"), ours.path().join("ca.key")).unwrap();
    shardroot(["certs"]).dir(&ours).run().fails_with("not the key of");
    assert_eq!(read(), before);
}

#[test]
fn an_authority_with_a_byte_order_mark_still_renews() {
    let certs = tempfile::tempdir().unwrap();
    shardroot(["certs"]).dir(&certs).run().success();
    let path = certs.path().join("ca.pem");
    fs::write(&path, format!("\u{feff}{}", fs::read_to_string(&path).unwrap())).unwrap();
    shardroot(["certs"]).dir(&certs).run().success();
}

#[test]
fn certificates_carry_their_roles_and_can_be_renewed_under_a_running_node() {
    let (certs, data) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let make = || shardroot(["certs"]).dir(&certs);
    let made = make().run().success().lines();
    let mode = fs::metadata(certs.path().join("ca.key")).unwrap().permissions().mode();
    assert_eq!(mode & 0o077, 0);

    let node = Node::start(&data, &flags(&made, "peer"));
    let commit = || node.call(["apply"]).input(r#"{"ops":[{"op":"delete","shard":1,"key":"k"}]}"#);
    commit().run().fails_with("--tls-ca");
    let denied = commit().args(flags(&made, "read")).run().last();
    assert!(denied["message"].as_str().unwrap().contains("needs the write role"), "{denied}");

    let authority = fs::read(certs.path().join("ca.pem")).unwrap();
    make().args(["--hosts", "db1:7400"]).run().fails_with("leave out any port");
    make().run().success();
    assert_eq!(fs::read(certs.path().join("ca.pem")).unwrap(), authority);
    assert_eq!(commit().args(flags(&made, "write")).run().success().last()["seq"], 1);
}
