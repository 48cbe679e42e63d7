//! The simulation counts calls at the disk trait. This confirms the count from outside.

use std::path::Path;
use std::process::Command;

use crate::mounts::skip;
use crate::support::shardroot;

const CHANGES: &str =
    "trace=/^(p?write|f(data)?sync|sync|f?truncate|fallocate|rename|unlink|mkdir|mmap|process_vm)";

const FIRST: &str = r#"{"id":{"client":"c","n":1},"ops":[{"op":"put","shard":3,"key":"k","value":"v"},
    {"op":"put","shard":7,"key":"k","value":"v"},{"op":"put","shard":9,"key":"k","value":"v"}]}"#;

const RECORD_AND_MARK: [&str; 4] = [
    "pwrite64 commits",
    "fdatasync commits",
    "pwrite64 mark in logs/00003",
    "fdatasync mark in logs/00003",
];

/// Applies `requests` to a store that has had [`FIRST`]. Gives each system call that changed the
/// store, as `fdatasync logs/00003` and the like, with `reply` for each write of results.
fn traced(requests: &[&str], carry_limit: &str) -> Option<Vec<String>> {
    if Command::new("strace").arg("-V").output().is_err() {
        skip("strace is not installed");
        return None;
    }
    let home = tempfile::tempdir().unwrap();
    let [dir, input, trace] = ["store", "input", "trace"].map(|name| home.path().join(name));
    shardroot(["apply", "--create"]).dir(&dir).input(FIRST.replace('\n', "")).run().success();
    let lines: Vec<_> = requests.iter().map(|request| request.replace('\n', "")).collect();
    std::fs::write(&input, lines.join("\n")).unwrap();
    let output = Command::new("strace")
        .args(["-f", "-y", "-e", CHANGES, "-o"])
        .args([&trace, Path::new(env!("CARGO_BIN_EXE_shardroot"))])
        .args(["apply", "--in-flight", "1", "--carry-limit", carry_limit, "--dir"])
        .arg(&dir)
        .stdin(std::fs::File::open(input).unwrap())
        .output()
        .unwrap();
    assert_eq!(
        output.stdout.iter().filter(|&&byte| byte == b'\n').count(),
        requests.len(),
        "{output:?}"
    );
    let describe = |line: &str| {
        // A copy into a mapping names no file.
        if line.contains("process_vm_") {
            return Some("copy".to_owned());
        }
        let (call, arguments) = line.split_once(' ')?.1.trim().split_once('(')?;
        if arguments.starts_with("1<") {
            return Some("reply".to_owned());
        }
        let path = arguments.split_once("/store")?.1.trim_start_matches('/');
        if let Some((mark, _)) = path.split_once(".mark") {
            return Some(format!("{call} mark in {}", mark.split_once('-')?.0));
        }
        let end =
            if path.starts_with("logs/") { path.find('-') } else { path.find(['/', '>', '"']) };
        Some(format!("{call} {}", &path[..end?]))
    };
    Some(std::fs::read_to_string(trace).unwrap().lines().filter_map(describe).collect())
}

#[test]
fn commits_that_change_nothing_make_no_write_and_no_sync() {
    let conflict = r#"{"if":[{"shard":3,"key":"k","absent":true}],
        "ops":[{"op":"put","shard":4,"key":"k","value":"v"}]}"#;
    let Some(mut calls) = traced(&[r#"{"ops":[]}"#, conflict, FIRST], "0") else { return };
    calls.dedup();
    assert_eq!(calls, ["reply"]);
}

#[test]
fn a_commit_touches_its_shards_and_then_one_record() {
    let commit = r#"{"ops":[{"op":"put","shard":3,"key":"a","value":"v"},
        {"op":"put","shard":9,"key":"b","value":"v"}]}"#;
    let (writes, syncs) = (
        ["pwrite64 logs/00003", "pwrite64 logs/00009"],
        ["fdatasync logs/00003", "fdatasync logs/00009"],
    );
    for (carry_limit, shard_calls) in [("0", [syncs, writes].concat()), ("4KiB", writes.to_vec())] {
        let Some(mut calls) = traced(&[commit], carry_limit) else { return };
        calls.truncate(calls.iter().position(|call| call == "reply").unwrap());
        assert_eq!(calls.pop().unwrap(), "fsync logs", "the mark's file is new");
        assert_eq!(calls.split_off(calls.len() - 4), RECORD_AND_MARK);
        calls.sort();
        assert_eq!(calls, shard_calls);
    }
}

/// A write through a mapping would stop the whole process on a frozen file system.
#[test]
fn a_commit_to_busy_shards_writes_to_their_logs_and_maps_nothing() {
    let commit = r#"{"ops":[{"op":"put","shard":3,"key":"a","value":"v"},
        {"op":"put","shard":9,"key":"b","value":"v"}]}"#;
    let Some(calls) = traced(&[commit; 8], "4KiB") else { return };
    // A commit can begin before the result of the last is printed, so their syncs tell them apart.
    let mut disk_calls = calls[..calls.iter().rposition(|call| call == "reply").unwrap()].to_vec();
    disk_calls.retain(|call| call != "reply");
    let commits: Vec<_> = disk_calls.split_inclusive(|call| call == RECORD_AND_MARK[3]).collect();
    assert!(commits.len() >= 8, "each has a sync of its own before the last reply: {calls:?}");
    let writes = ["pwrite64 logs/00003", "pwrite64 logs/00009"];
    assert_eq!(commits[commits.len() - 1], [&writes[..], &RECORD_AND_MARK].concat());
    assert!(!calls.iter().any(|call| call.starts_with("mmap")), "{calls:?}");
}
