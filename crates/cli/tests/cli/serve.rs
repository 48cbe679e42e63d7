use std::sync::Arc;

use serde_json::json;
use shardroot_store::disk::{Files, OsDisk};
use shardroot_store::layout::Layout;
use tempfile::tempdir;

use crate::support::{Node, Signal, eventually, shardroot};

#[test]
fn a_node_stops_cleanly_and_comes_back_at_its_root() {
    let dir = tempdir().unwrap();
    let mut node = Node::start(&dir, &["--shards=8", "--fsync-delay=1ms", "--carry-limit=0"]);
    assert_eq!(node.ready["seq"], 0);
    let saved = node.call(["put", "--shard=7", "k", "v"]).run().success().last();
    assert!(node.process.stop(Signal::TERM).success());
    assert_eq!(shardroot(["status"]).dir(&dir).run().success().last()["stale"], false);

    let serve = || shardroot(["serve", "--listen=127.0.0.1:0"]).dir(&dir);
    serve().args(["--shards=9"]).run().fails_with("8 shards");
    let node = Node::from(serve());
    assert_eq!([&node.ready["seq"], &node.ready["root"]], [&json!(1), &saved["root"]]);
    serve().run().fails_with("another writer");
}

#[test]
fn an_idle_node_whose_directory_is_moved_goes_down_and_says_why() {
    let home = tempdir().unwrap();
    let node = Node::start(home.path().join("store"), &[]);
    std::fs::rename(home.path().join("store"), home.path().join("aside")).unwrap();
    let get = || node.call(["get", "--shard=1", "k", "--timeout=1s"]).run();
    eventually("reads are refused", || get().stderr.contains("moved or replaced").then_some(()));
    node.call(["put", "--shard=1", "k", "v", "--timeout=1s"]).run().fails_with("moved or replaced");
}

#[test]
fn a_taken_port_leaves_no_store_behind() {
    let dir = tempdir().unwrap();
    let node = Node::start(dir.path().join("first"), &[]);
    let second = dir.path().join("second");
    shardroot(["serve", "--create", "--listen", &node.addr])
        .dir(&second)
        .run()
        .fails_with(&node.addr);
    assert!(!second.exists());
}

#[test]
fn a_config_file_gives_defaults_and_flags_win() {
    let dir = tempdir().unwrap();
    let file = dir.path().join("node.toml");
    let text = "\u{feff}# A node.\r\ndir = 'data'\r\n\r\nlisten = \"127.0.0.1:0\"\r\ncreate = true\r\n\
                shards = 8\r\ncarry-limit = 0\r\nlog_format = 'json'\r\nmemory = \"64 MiB\"";
    std::fs::write(&file, text).unwrap();
    let serve = || shardroot(["serve", "--config"]).args([&file]);
    let _from_file = Node::from(serve());
    let _from_flags = Node::from(serve().dir(dir.path().join("other")).args(["--shards=4"]));
    for (name, shards) in [("data", 8), ("other", 4)] {
        let status = shardroot(["status"]).dir(dir.path().join(name)).run().success().last();
        assert_eq!(status["shards"], shards);
    }
}

#[test]
fn a_mistake_in_a_config_file_gets_its_line_and_cause() {
    let dir = tempdir().unwrap();
    let file = dir.path().join("node.toml");
    for (mistake, cause) in [
        ("memroy = '1GiB'", "unknown setting `memroy`"),
        ("memory = 'lots'", "not a size"),
        ("memory = 8", "only 8 bytes"),
        ("log = 'warning'", "give error, warn"),
        ("fsync_delay = 5", "not a duration"),
        ("shards = 0", "`shards`"),
        ("create = 'yes'", "true or false"),
        ("memory = 1GiB", "not valid TOML"),
        ("dir = 'again'", "duplicate"),
    ] {
        std::fs::write(&file, format!("dir = 'data'\n\n{mistake}\n")).unwrap();
        let serve = shardroot(["serve", "--listen=127.0.0.1:0", "--config"]).args([&file]);
        serve.run().fails_with("line 3").fails_with(cause);
    }
}

#[test]
fn a_request_waits_for_a_node_that_is_restarting() {
    let dir = tempdir().unwrap();
    let mut node = Node::start(&dir, &[]);
    node.process.stop(Signal::KILL);
    node.call(["dump", "--timeout=100ms"]).run().fails_with("no node answered");
    let dump = node.call(["dump", "--timeout=60s"]).spawn();
    let _node = Node::from(shardroot(["serve", "--listen", &node.addr]).dir(&dir));
    assert_eq!(dump.line()["seq"], 0);
}

/// Its logs are long enough for a checkpoint to sum them, and for the open to load them meanwhile.
#[test]
fn a_node_that_is_killed_with_long_logs_comes_back_with_every_key() {
    let dir = tempdir().unwrap();
    let mut node = Node::start(&dir, &["--shards=64"]);
    let value = |round: u32, shard: u32| format!("{round:04}{shard:04}").repeat(500);
    let write = |node: &Node, rounds: std::ops::Range<u32>| {
        let put = |round, shard| json!({"op": "put", "shard": shard, "key": format!("{round:04}"), "value": value(round, shard)});
        let commit = |round| json!({"ops": Vec::from_iter((0..64).map(|shard| put(round, shard)))});
        node.call(["apply"])
            .input(String::from_iter(rounds.map(|it| format!("{}\n", commit(it)))))
            .run()
            .success();
    };
    write(&node, 0..150);
    let files = Arc::new(Files::new(Arc::new(OsDisk::new(dir.path())), 16));
    eventually("a checkpoint has summed the logs", || {
        Layout::open(&files).ok().filter(|it| it.manifest.log_sums.len() == 64)
    });
    for end in [155, 160] {
        write(&node, end - 5..end);
        node.process.stop(Signal::KILL);
        node = Node::start(&dir, &[]);
        let dumped = node.call(["dump"]).run().success().lines();
        let values = dumped.iter().filter_map(|line| line["value"].as_str());
        assert!(
            values.eq((0..64).flat_map(|shard| (0..end).map(move |round| value(round, shard))))
        );
    }
}
