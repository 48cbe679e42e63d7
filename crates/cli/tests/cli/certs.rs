//! `certs`, and a node that uses what it makes.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use serde_json::Value;

use crate::support::{Node, eventually, program, shardroot};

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

#[test]
fn a_revoked_certificate_is_shut_out_with_no_restart_and_the_log_names_who_did_what() {
    let (certs, data) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let made = shardroot(["certs"]).dir(&certs).run().success().lines();
    let path = |name| certs.path().join(name).display().to_string();
    let (crl, log) = (path("crl.pem"), path("log"));
    let serve = format!("exec \"$0\" serve --create --listen 127.0.0.1:0 \"$@\" 2> {log}");
    let node = program("sh").args(["-c", &serve, env!("CARGO_BIN_EXE_shardroot")]).dir(&data);
    let node = node.args(["--log", "info", "--log-format", "json", "--tls-crl", &crl]);
    let node = node.args(flags(&made, "peer")).spawn();
    let addr = node.line()["addr"].as_str().unwrap().to_owned();
    let call = |role, args: &[&str]| {
        shardroot(args).args(["--addr", &addr, "--timeout", "2s"]).args(flags(&made, role))
    };
    let logged = |message: &str, words: &[&str]| {
        let is_it = |line: &str| {
            line.contains("audit") && [message].iter().chain(words).all(|it| line.contains(it))
        };
        eventually(words[0], || {
            fs::read_to_string(&log).unwrap().lines().find(|it| is_it(it)).map(drop)
        });
    };

    call("admin", &["compact", "--purge"]).run().success();
    logged("asks", &["purge all shards", "OU=admin", "127.0.0.1:"]);
    call("write", &["retention", "set", "--keys", "caf\u{e9}\n/", "--after", "1d"]).run().success();
    logged("asks", &["expire caf\u{e9}\\n/ after 86400s", "OU=write"]);
    call("write", &["compact"]).run().fails_with("admin");
    logged("is denied", &["/shardroot.v1.", "OU=write"]);

    let revoke = |name| shardroot(["certs", "--revoke", &path(name)]).dir(&certs).run();
    revoke("write.key").fails_with("not a certificate");
    revoke("ca.pem").fails_with("no caller's");
    // Another file that is half replaced must not keep a revocation out.
    let key = fs::read(path("peer.key")).unwrap();
    fs::write(path("peer.key"), "").unwrap();
    revoke("write.pem").success();
    revoke("admin.pem").success();
    // The connection's reset can overtake the alert that says why.
    let is_shut_out = |role| {
        eventually(role, || call(role, &["status"]).run().stderr.contains("evoked").then_some(()));
    };
    ["write", "admin"].into_iter().for_each(is_shut_out);
    logged("is denied", &["evoked"]);
    call("read", &["status"]).run().success();
    revoke("peer.pem").success();
    call("read", &["status", "--tls-crl", &crl]).run().fails_with("evoked");

    // Another authority's list would undo all that.
    shardroot(["certs"]).dir(path("other")).run().success();
    fs::write(path("peer.key"), key).unwrap();
    fs::rename(path("other/crl.pem"), &crl).unwrap();
    let is_refused = || fs::read_to_string(&log).unwrap().contains("of none of these");
    eventually("it is refused", || is_refused().then_some(()));
    is_shut_out("write");
}

#[test]
fn a_list_that_would_revoke_nothing_in_silence_is_refused() {
    let ours = tempfile::tempdir().unwrap();
    let made = shardroot(["certs"]).dir(&ours).run().success().lines();
    let own = fs::read(ours.path().join("crl.pem")).unwrap();
    let path = ours.path().join("list");
    let cases = [(own.repeat(2), "two lists"), (vec![], "no revocation list")];
    for (list, why) in cases {
        fs::write(&path, list).unwrap();
        let serve = shardroot(["serve", "--tls-crl", path.to_str().unwrap()]);
        serve.dir(ours.path().join("data")).args(flags(&made, "peer")).run().fails_with(why);
    }
}

#[test]
fn a_revocation_keeps_every_other_entry_and_list() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let revoke = |dir: &tempfile::TempDir, name: &str| {
        let file = dir.path().join(name);
        shardroot(["certs", "--revoke", file.to_str().unwrap()]).dir(dir).run().success();
        fs::read_to_string(dir.path().join("crl.pem")).unwrap()
    };
    let [own, other] = dirs.each_ref().map(|dir| {
        shardroot(["certs"]).dir(dir).run().success();
        revoke(dir, "write.pem")
    });
    for both in [format!("{own}{other}"), format!("\u{feff}{other}{own}")] {
        fs::write(dirs[0].path().join("crl.pem"), both).unwrap();
        let after = revoke(&dirs[0], "read.pem");
        assert!(after.contains(&other), "the other authority's list is gone");
        assert_eq!(after.matches("BEGIN").count(), 2);
        assert!(after.len() > other.len() + own.len() + 30, "its own list has no second entry");
    }
}

#[test]
fn an_open_authority_keeps_others_out_of_its_folder() {
    let dir = tempfile::tempdir().unwrap();
    let _authority = shardroot_server::certs::Authority::open(dir.path()).unwrap();
    let other = fs::File::open(dir.path()).unwrap();
    assert!(matches!(other.try_lock(), Err(fs::TryLockError::WouldBlock)));
}

#[test]
fn a_renewal_keeps_the_hosts_and_a_node_starts_only_under_one_of_them() {
    let (certs, data) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    shardroot(["certs", "--hosts", "db1,*.pool.example,10.0.0.1,::2"]).dir(&certs).run().success();
    let made = shardroot(["certs"]).dir(&certs).run().success().lines();
    let hosts = shardroot_server::certs::Authority::open(certs.path()).unwrap().hosts().unwrap();
    assert_eq!(hosts.unwrap(), ["db1", "*.pool.example", "10.0.0.1", "::2"]);

    let tls =
        ["ca", "cert", "key"].map(|it| format!("--tls-{it}={}", made[0][it].as_str().unwrap()));
    let serve = ["serve", "--cluster=c", "--listen=127.0.0.1:0", "--advertise=db2:7400"];
    let serve = shardroot(serve.into_iter().chain(tls.iter().map(String::as_str)));
    serve.dir(&data).run().fails_with(r#"it lacks the name "db2""#);
}
