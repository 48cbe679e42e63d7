//! `backup` and `restore`, to a folder and to a real S3 server.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use serde_json::{Value, json};

use crate::support::{Call, Node, Signal, eventually, shardroot};

fn puts(numbers: std::ops::Range<u32>) -> String {
    let put = |n| json!({"op": "put", "shard": n % 16, "key": format!("k{n}"), "value": "v"});
    numbers.map(|n| format!("{}\n", json!({"ops": [put(n), put(n / 3)]}))).collect()
}

fn dump(dir: &Path) -> Vec<Value> {
    shardroot(["dump"]).dir(dir).run().success().lines()
}

/// Backs up a live node twice, and then uses every command. `run` adds what the place needs.
fn use_every_command(temp: &Path, place: &str, run: impl Fn(&[&str]) -> Call) {
    let dir = temp.join("store");
    let node = Node::start(&dir, &["--shards=16"]);
    let mut dumps = Vec::new();
    let mut saved = Vec::new();
    for (backup, numbers) in [(1, 0..40), (2, 40..50)] {
        let apply = node.call(["apply", "--in-flight=1"]).input(puts(numbers));
        saved.extend(apply.run().success().lines());
        let made = run(&["backup", "--to", place]).dir(&dir).run().success().last();
        let last = saved.last().unwrap();
        assert_eq!((&made["seq"], &made["root"]), (&last["seq"], &last["root"]));
        assert_eq!((&made["backup"], &made["stale"]), (&json!(backup), &json!(false)));
        assert!(made["bytes_copied"].as_u64().unwrap() > 0);
        dumps.push(dump(&dir));
    }
    let again = run(&["backup", "--to", place]).dir(&dir).run().success().last();
    assert_eq!((&again["backup"], &again["bytes_copied"]), (&json!(2), &json!(0)));
    let listed = run(&["backup", "list", "--from", place]).run().success().lines();
    let spans: Vec<_> = listed.iter().map(|it| json!([it["from_seq"], it["seq"]])).collect();
    assert_eq!(spans, [json!([0, 40]), json!([40, 50])]);

    let restore = |name: &str, more: &[&str]| {
        run(&["restore", "--from", place]).dir(temp.join(name)).args(more).run()
    };
    restore("first", &["--seq=40"]).success();
    assert_eq!(dump(&temp.join("first")), dumps[0]);
    assert_eq!(restore("between", &["--seq=45"]).success().last()["root"], saved[44]["root"]);
    restore("first", &[]).fails_with("is not empty");

    let pruned = run(&["backup", "prune", "--from", place, "--keep=1"]).run().success().last();
    assert_eq!(pruned["removed"], json!([1]));
    restore("gone", &["--seq=45"]).fails_with("choose from 50 to 50");
    assert!(!temp.join("gone").exists());
    let checked = run(&["backup", "check", "--from", place]).run().success().last();
    assert_eq!(checked["whole"], json!([2]));
    restore("latest", &["--at=2999-01-01 00:00:00"]).fails_with("make a new backup first");
    restore("latest", &[]).success();
    assert_eq!(dump(&temp.join("latest")), dumps[1]);
}

#[test]
fn every_command_takes_a_key_and_the_key_can_change() {
    let temp = tempfile::tempdir().unwrap();
    let [place, key] = ["place", "key"].map(|name| temp.path().join(name).display().to_string());
    let run = |args: &[&str]| shardroot(args).args(["--backup-key", &key]);
    let [old, new] = ["0a", "B1"].map(|digits| digits.repeat(32));
    fs::write(&key, format!("\u{feff}# the first\r\n{old} \r\n")).unwrap();
    use_every_command(temp.path(), &place, run);

    let rekey_with = |keys: &[&str]| {
        fs::write(&key, keys.join("\n")).unwrap();
        run(&["backup", "rekey", "--from", &place]).run()
    };
    rekey_with(&[&old]).fails_with("nothing was changed");
    rekey_with(&[&old, &new]).fails_with("nothing was changed");
    rekey_with(&[&new, &old]).success();
    // As after an interruption.
    rekey_with(&[&new, &old]).success();
    rekey_with(&[&new, &old, &"c2".repeat(32)]).fails_with("nothing was changed");
    let check_with = |text: &str| {
        fs::write(&key, text).unwrap();
        run(&["backup", "check", "--from", &place]).run()
    };
    check_with(&new).success();
    check_with(&old).fails_with("no key in --backup-key opens");
    assert!(!check_with("hunter2").fails_with("64 hex digits").stderr.contains("hunter2"));
}

#[test]
fn a_folder_takes_backups_and_names_its_damage() {
    let temp = tempfile::tempdir().unwrap();
    let folder = temp.path().join("new folder/backups");
    let place = folder.to_str().unwrap();
    shardroot(["backup", "list", "--from", place]).run().fails_with("no folder at");
    use_every_command(temp.path(), place, |args| shardroot(args));

    let pack = fs::read_dir(folder.join("packs")).unwrap().next().unwrap().unwrap();
    fs::remove_file(pack.path()).unwrap();
    let name = pack.file_name().into_string().unwrap();
    shardroot(["backup", "check", "--from", place]).run().fails_with(&name);
    shardroot(["restore", "--from", place]).dir(temp.path().join("none")).run().fails_with(&name);
    shardroot(["backup", "prune", "--from", place]).run().fails_with("--keep");
    shardroot(["restore", "--from=ftp://host/path", "--dir=none"]).run().fails_with("s3://");
    let mistyped = shardroot(["backup", "--allow-stale", "--to=s3:/bucket"]);
    mistyped.dir(temp.path().join("store")).run().fails_with("s3://BUCKET");
}

#[test]
fn a_crashed_nodes_directory_is_stale_unless_asked_for() {
    let temp = tempfile::tempdir().unwrap();
    let (dir, place) = (temp.path().join("store"), temp.path().join("place"));
    let backup = |more: &[&str]| shardroot(["backup", "--to"]).args([&place]).dir(&dir).args(more);
    let mut node = Node::start(&dir, &["--shards=16", "--carry-limit=64KiB"]);
    let last = node.call(["apply", "--in-flight=1"]).input(puts(0..20)).run().success().last();
    backup(&["--durable", "--in-flight=keep"]).run().fails_with("leave out --in-flight");
    node.process.stop(Signal::KILL);

    backup(&[]).run().fails_with("--allow-stale");
    assert_eq!(backup(&["--allow-stale"]).run().success().last()["stale"], true);
    assert_eq!(backup(&["--durable"]).run().success().last()["root"], last["root"]);
    let restore = shardroot(["restore", "--from"]).args([&place]).dir(temp.path().join("copy"));
    assert_eq!(restore.run().success().last()["root"], last["root"]);
}

/// A command that can reach `endpoint` and no other server.
fn with_s3(endpoint: &str, args: &[&str], secret: &str) -> Call {
    let call = shardroot(args).env("AWS_ACCESS_KEY_ID", "tester").env("NO_PROXY", "*");
    call.env("AWS_SECRET_ACCESS_KEY", secret).env("AWS_ENDPOINT_URL_S3", endpoint)
}

#[test]
fn an_s3_server_is_waited_for_only_once_it_has_answered() {
    // Lists an empty bucket, but is unavailable for more requests than object_store's own retries.
    let list_with_an_outage_from = |first| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for (number, mut stream) in listener.incoming().flatten().enumerate() {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                let status = if (first..first + 11).contains(&number) { 503 } else { 200 };
                let reply = "Connection: close\r\n\r\n<ListBucketResult></ListBucketResult>";
                write!(stream, "HTTP/1.1 {status} \r\n{reply}").unwrap();
            }
        });
        with_s3(&endpoint, &["backup", "list", "--from=s3://bucket/p"], "secret").run()
    };
    list_with_an_outage_from(0).fails_with("503");
    list_with_an_outage_from(1).success();
}

/// SeaweedFS on loopback, with one bucket and one key.
pub struct Seaweed {
    process: Child,
    endpoint: String,
}

impl Seaweed {
    pub fn start(dir: &Path) -> Self {
        let key = json!({"accessKey": "tester", "secretKey": "secret"});
        let user = json!({"name": "tester", "credentials": [key], "actions": ["Admin"]});
        fs::create_dir(dir).unwrap();
        fs::write(dir.join("s3.json"), json!({"identities": [user]}).to_string()).unwrap();
        let free = [(); 8].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let ports = free.map(|listener| listener.local_addr().unwrap().port());

        let mut server = Command::new("weed");
        server.current_dir(dir).args(["server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"]);
        server.args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-master.telemetry=false"]);
        server.args(["-master.volumeSizeLimitMB=64", "-volume.minFreeSpace=0"]);
        for (part, pair) in ["master", "volume", "filer", "s3"].iter().zip(ports.chunks(2)) {
            server.arg(format!("-{part}.port={}", pair[0]));
            server.arg(format!("-{part}.port.grpc={}", pair[1]));
        }
        let log = fs::File::create(dir.join("log")).unwrap();
        let process = server.stdout(Stdio::null()).stderr(log).spawn().expect("weed is on PATH");
        let seaweed = Self { process, endpoint: format!("http://127.0.0.1:{}", ports[6]) };

        eventually("S3 listens", || std::net::TcpStream::connect(("127.0.0.1", ports[6])).ok());
        fs::write(dir.join("commands"), "s3.bucket.create -name bucket\n").unwrap();
        let mut shell = Command::new("weed");
        shell.current_dir(dir).stdin(fs::File::open(dir.join("commands")).unwrap()).arg("shell");
        shell.arg(format!("-master=127.0.0.1:{}.{}", ports[0], ports[1]));
        shell.arg(format!("-filer=127.0.0.1:{}.{}", ports[4], ports[5]));
        let made = shell.output().unwrap();
        assert!(made.status.success(), "{made:?}");
        seaweed
    }

    pub fn call(&self, args: &[&str], secret: &str) -> Call {
        with_s3(&self.endpoint, args, secret)
    }
}

impl Drop for Seaweed {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on PATH"]
fn s3_takes_backups() {
    let temp = tempfile::tempdir().unwrap();
    let seaweed = Seaweed::start(&temp.path().join("seaweed"));
    let place = "s3://bucket/partition 0/";
    use_every_command(temp.path(), place, |args| seaweed.call(args, "secret"));
    seaweed.call(&["backup", "list", "--from", place], "wrong").run().fails_with("403");
    let missing = seaweed.call(&["backup", "list", "--from", "s3://absent/x"], "secret");
    missing.run().fails_with("NoSuchBucket");
    seaweed
        .call(&["backup", "list", "--from", "s3:///x"], "secret")
        .run()
        .fails_with("s3://BUCKET");
    let elsewhere = seaweed.call(&["backup", "check", "--from", "s3://bucket/partition"], "secret");
    elsewhere.run().fails_with("no complete backup");
}
