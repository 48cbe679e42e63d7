//! What each release wrote opens whole, with the same roots.
//!
//! An archive's bytes come from its release's binary, and never change. A partition of three
//! took `requests.jsonl`, answered with `results.jsonl`, printed `dump.jsonl`, and was killed.
//! Copy 2 had been killed 20 commits earlier. `backups` has two backups of copy 0.
//! From 0.2.0 on, the requests also set rules, expire and backdate, and `scheduled` has what the
//! nodes' own schedule had made by then.
//! `VERSION-lone` has one lone store, both `crashed` and then `closed`, with its `backups`.
//! `0.2.0-pinned` has a closed `store` whose history has a gap behind a reader's pin.
//! `0.5.0-imported` has a crashed `store` and its `backups`. Each of 400 prefixes had a key with
//! another system's number, which `highest.jsonl` lists. Two in three were deleted, and half compacted.
//! `archive_release.py` makes these four kinds.
//! `0.3.0-busy` has a `store` that the release's library wrote on a simulated disk, which lost power.
//! Its manifest has long lists of tables, and unsynced logs whose bytes are gone.
//! `0.1.0-clients` has a lone store and its backup, whose requests have identities of the clients' own form.
//! That release's `apply` knew no `since`, and was given them without it.

mod interrupted;
mod pool;

use std::fs::{self, File};
use std::process::Command;

use serde_json::{Value, json};
use shardroot_backup::{Lease, Place};
use tempfile::TempDir;

use crate::support::{Call, Node, Running, Signal, eventually, shardroot};

/// The copies' names, which their directories hold.
const ADDRS: [&str; 3] = ["127.0.1.77:7411", "127.0.1.77:7412", "127.0.1.77:7413"];
const LAST: usize = 120;
const RELEASES: [&str; 6] = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"];
/// Those whose format is an earlier one.
const CONVERTED: [&str; 5] = *RELEASES.first_chunk().unwrap();

/// Its files, and whether a retry of its requests can be told from another commit.
struct Released(TempDir, bool);

impl Released {
    fn unpack(release: &str) -> Self {
        println!("release {release}");
        let archive = format!("{}/tests/cli/release-{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        let home = TempDir::new().unwrap();
        let mut tar = Command::new("tar");
        tar.args(["--no-same-owner", "-xzf", &archive]).current_dir(&home);
        assert!(tar.status().unwrap().success());
        Self(home, !release.starts_with("0.1.0"))
    }

    fn path(&self, name: impl ToString) -> std::path::PathBuf {
        self.0.path().join(name.to_string())
    }

    fn lines(&self, name: &str) -> Vec<Value> {
        let text = fs::read_to_string(self.path(name)).unwrap();
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    fn serve(&self, more: &[&str]) -> [Running; 3] {
        [0, 1, 2].map(|copy| {
            let flags = ["--cluster", "test", "--history", "1GiB", "--listen", ADDRS[copy]];
            shardroot(["serve"]).args(flags).args(more).dir(self.path(copy)).spawn()
        })
    }

    /// Sends the first `count` requests again, and expects the receipts that they first got.
    /// With no digest to tell a retry by, it expects *unknown* and the `seq` that each one had.
    fn assert_retries(&self, apply: Call, count: usize) {
        let requests = self.lines("requests.jsonl");
        let input: String = requests[..count].iter().map(|line| format!("{line}\n")).collect();
        let (again, first) = (apply.input(input).run(), self.lines("results.jsonl"));
        if !self.1 {
            assert_eq!((again.status.code(), again.lines().len()), (Some(1), count));
            for (again, first) in again.lines().iter().zip(first) {
                let seq = format!("as seq {} under release 0.1.0", first["seq"]);
                assert!(again["message"].as_str().is_some_and(|it| it.contains(&seq)), "{again}");
                assert_eq!(again["error"], "unknown");
            }
            return;
        }
        let again = again.success().lines();
        let receipt = |line: &Value| ["seq", "root", "root_seq"].map(|name| line[name].clone());
        assert!(again.iter().map(receipt).eq(first[..count].iter().map(receipt)), "{again:?}");
    }

    fn assert_dump(&self, dump: Call) {
        let (found, expected) = (dump.run().success().lines(), self.lines("dump.jsonl"));
        assert_eq!(found[0]["root"], expected[0]["root"]);
        let entry = |line: &Value| ["shard", "key", "value"].map(|name| line[name].clone());
        assert!(found.iter().map(entry).eq(expected.iter().map(entry)));
    }
}

fn at_partition(args: &[&str]) -> Call {
    shardroot(args).args(["--addr", &ADDRS.join(",")])
}

/// The addresses are fixed, so tests that serve on one machine take turns.
fn take_turn() -> File {
    let turn = File::create(std::env::temp_dir().join("shardroot-upgrade-test.lock")).unwrap();
    turn.lock().unwrap();
    turn
}

#[test]
fn a_partition_goes_on_with_its_data_receipts_history_and_backups() {
    let _turn = take_turn();
    RELEASES.iter().for_each(|release| assert_goes_on(&Released::unpack(release)));
}

fn assert_goes_on(released: &Released) {
    let mut nodes = released.serve(&[]);
    nodes.iter().for_each(|node| drop(node.line()));
    released.assert_dump(at_partition(&["dump"]));
    released.assert_retries(at_partition(&["apply"]), LAST);

    // The tables of 0.1.0 do not say that a key is ahead of the store's `seq`.
    let append = r#"{"ops":[{"op":"append","shard":3,"prefix":"c/copied/m/","value":"later"}]}"#;
    at_partition(&["apply"]).input(append).run().success();
    let scan = at_partition(&["scan", "--shard", "3", "--prefix", "c/copied/m/"]);
    let page = scan.run().success().last();
    let keys = page["entries"].as_array().unwrap().iter().map(|entry| &entry["key"]);
    let expected = ["c/copied/m/00000000000000900000", "c/copied/m/00000000000000900001"];
    assert!(keys.eq(expected.iter()), "{page}");

    let saved = at_partition(&["put", "--shard", "1", "k", "v"]).run().success().last();

    // The log now holds records of both releases.
    nodes.iter_mut().for_each(|node| _ = node.stop(Signal::KILL));
    let nodes = released.serve(&[]);
    nodes.iter().for_each(|node| drop(node.line()));
    released.assert_retries(at_partition(&["apply"]), LAST);
    // The kill may have come before any disk said that the last root was returned.
    let again = at_partition(&["apply"]).input(r#"{"ops":[]}"#).run().success().last();
    assert_eq!(again["root"], saved["root"]);
    for dir in [0, 1, 2].map(|copy| released.path(copy)) {
        eventually("a copy shows the last commit", || {
            let shown = shardroot(["observe"]).dir(&dir).run().lines().pop()?;
            (shown["root"] == saved["root"] && shown["stale"] == false).then_some(())
        });
        shardroot(["verify"]).dir(&dir).run().success();
    }

    let place = released.path("backups");
    shardroot(["backup", "--to"]).args([&place]).dir(released.path(0)).run().success();
    let restore = shardroot(["restore", "--seq", &LAST.to_string(), "--from"]).args([&place]);
    restore.dir(released.path("restored")).run().success();
    released.assert_dump(shardroot(["dump"]).dir(released.path("restored")));
}

#[test]
fn a_copy_is_read_in_place_before_any_node_has_upgraded_it() {
    RELEASES.iter().for_each(|release| assert_is_read_in_place(&Released::unpack(release)));
}

fn assert_is_read_in_place(released: &Released) {
    let results = released.lines("results.jsonl");
    for dir in [0, 1, 2].map(|copy| released.path(copy)) {
        let shown = shardroot(["observe"]).dir(&dir).run().last();
        let seq = shown["seq"].as_u64().unwrap() as usize;
        assert!(seq >= 90, "{shown}");
        assert_eq!(shown["root"], results[seq - 1]["root"]);
        shardroot(["verify"]).dir(&dir).run().success();
    }
}

#[test]
fn the_backups_of_a_copy_restore_with_their_receipts() {
    RELEASES.iter().for_each(|release| assert_restores(&Released::unpack(release)));
}

fn assert_restores(released: &Released) {
    let results = released.lines("results.jsonl");
    for near in [30, 60, 80, 100] {
        let (root, seq) = (&results[near - 1]["root"], &results[near - 1]["root_seq"]);
        let restore = shardroot(["restore", "--seq", &seq.to_string(), "--from"]);
        let restore = restore.args([released.path("backups")]).dir(released.path(near + 1000));
        assert_eq!(&restore.run().success().last()["root"], root);
        let server = Node::start(released.path(near + 1000), &[]);
        released.assert_retries(server.call(["apply"]), near);
        assert_eq!(&server.call(["status"]).run().success().last()["root"], root);
    }
}

#[test]
fn what_the_clients_sent_to_the_first_release_is_named_and_never_runs_again() {
    let released = Released::unpack("0.1.0-clients");
    let restore = shardroot(["restore", "--from"]).args([released.path("backups")]);
    restore.dir(released.path("restored")).run().success();
    // The second time, this release has written the store.
    for dir in ["0", "0", "restored"] {
        let server = Node::start(released.path(dir), &[]);
        released.assert_retries(server.call(["apply"]), released.lines("results.jsonl").len());
        released.assert_dump(server.call(["dump"]));
    }
}

#[test]
fn a_partition_keeps_its_rules_and_ages_and_goes_on_with_its_schedule() {
    let _turn = take_turn();
    RELEASES[1..].iter().for_each(|release| assert_keeps_its_schedule(&Released::unpack(release)));
}

fn assert_keeps_its_schedule(released: &Released) {
    let places = released.path("scheduled");
    let place = Place::open(places.join("partition-0").to_str().unwrap()).unwrap();
    let lease = Lease::read(&place).unwrap().1.expect("the release's lease is read");
    assert!(lease.covered.is_some() && !lease.map.is_empty(), "{lease:?}");

    let nodes = released.serve(&["--backup-every", "1s", "--backup-to", places.to_str().unwrap()]);
    nodes.iter().for_each(|node| drop(node.line()));

    let rules = at_partition(&["retention", "list"]).run().success().lines();
    assert!(rules.iter().map(|rule| &rule["keys"]).eq(["c/*/m/", "s/"].iter()), "{rules:?}");
    let loaded = at_partition(&["dump", "--shard", "69", "--prefix", "loaded/"]).run().success();
    let loaded = loaded.lines().into_iter().find(|line| line["key"] == "loaded/a").unwrap();
    // It was loaded at 20 days, which may be rounded down by 3%.
    assert!(loaded["age_s"].as_u64().unwrap() > 19 * 86_400, "{loaded}");

    let saved = at_partition(&["put", "--shard", "1", "k", "v"]).run().success().last();
    let results = released.lines("results.jsonl");
    for wanted in [&saved, &results[49], &results[LAST - 1]] {
        let seq = wanted["seq"].to_string();
        let restored = eventually("the schedule covers the commit", || {
            let restore = shardroot(["restore", "--seq", &seq, "--from"]);
            let restore = restore.args([places.join("partition-0")]);
            restore.dir(released.path(format!("at-{seq}"))).run().lines().pop()
        });
        assert_eq!(restored["root"], wanted["root"]);
    }
}

#[test]
fn a_lone_store_goes_on_with_its_data_receipts_ages_history_and_backups() {
    for (release, state) in RELEASES.iter().flat_map(|it| [(it, "crashed"), (it, "closed")]) {
        let released = Released::unpack(&format!("{release}-lone"));
        let (dir, results) = (released.path(state), released.lines("results.jsonl"));
        shardroot(["verify"]).dir(&dir).run().success();
        // The second time, the log holds records of both releases.
        for added in 0..2 {
            let node = Node::start(&dir, &["--history", "1GiB"]);
            released.assert_retries(node.call(["apply"]), results.len());
            if added == 0 {
                released.assert_dump(node.call(["dump"]));
                let ages = node.call(["dump", "--prefix", "turns/"]).run().success().lines();
                for (at, line) in ages[1..].iter().enumerate() {
                    let is_old = line["age_s"].as_u64() > Some(29_000 * 86_400);
                    // Release 0.2.0 did not keep which loads had not named a range.
                    let is_lost = *release == "0.2.0" && at == 2;
                    assert_eq!(is_old, at % 2 == 0 && !is_lost, "{line}");
                }
            }
            let changes = node.call(["watch", "--from", "0", "--no-follow"]).run().success();
            assert_eq!(changes.lines().len(), results.len() + added);
            node.call(["put", "--shard", "1", "k", "v"]).run().success();
        }
        shardroot(["verify"]).dir(&dir).run().success();
        assert_restores(&released);
    }
}

#[test]
fn an_append_passes_each_number_that_a_release_had_imported() {
    let released = Released::unpack("0.5.0-imported");
    let restore = shardroot(["restore", "--from"]).args([released.path("backups")]);
    restore.dir(released.path("restored")).run().success();
    for dir in ["store", "restored"].map(|it| released.path(it)) {
        // That release may have kept nothing of a key that it deleted and then compacted away.
        let all = released.lines("highest.jsonl").into_iter().enumerate();
        let highest = Vec::from_iter(all.filter(|(n, _)| n % 3 == 0 || *n > 200).map(|it| it.1));
        // The second time, this release has written the store.
        for round in 0..2 {
            let node = Node::start(&dir, &[]);
            if round == 0 {
                released.assert_dump(node.call(["dump"]));
            }
            node.call(["compact"]).run().success();
            for it in highest.iter().skip(round).step_by(2) {
                let op = json!({"op": "append", "shard": it["shard"], "prefix": it["prefix"], "value": ""});
                let saved = node.call(["apply"]).input(json!({"ops": [op]}).to_string());
                let key = saved.run().success().last()["appended"][0].clone();
                assert!(
                    key.as_str().unwrap() > it["key"].as_str().unwrap(),
                    "{key} is not after {it}"
                );
            }
        }
        shardroot(["verify"]).dir(&dir).run().success();
    }
}

/// Gives two wrong bits to the byte so far `into` the last record in `dir`.
fn garble_last_record(dir: &std::path::Path, into: usize) {
    let mut records = Vec::new();
    for segment in fs::read_dir(dir.join("commits")).unwrap().map(|it| it.unwrap().path()) {
        for (block, bytes) in fs::read(&segment).unwrap().chunks(4096).enumerate() {
            let index = u64::from_le_bytes(bytes.as_chunks().0[2]);
            records.extend((index < 1000).then(|| (index, segment.clone(), block * 4096)));
        }
    }
    let (_, segment, start) = records.into_iter().max().unwrap();
    let mut bytes = fs::read(&segment).unwrap();
    bytes[start + into] ^= 3;
    fs::write(segment, bytes).unwrap();
}

#[test]
fn a_garbled_last_record_with_no_stamps_is_dropped_only_by_a_salvage() {
    // In the header's checksums and index, and in the body.
    for (release, into) in [("0.3.0", 60), ("0.3.0", 0), ("0.2.0", 12), ("0.1.0", 16)] {
        let released = Released::unpack(&format!("{release}-lone"));
        let (dir, results) = (released.path("crashed"), released.lines("results.jsonl"));
        garble_last_record(&dir, into);
        let open = || shardroot(["apply"]).dir(&dir).input(r#"{"ops":[]}"#).run();
        let opened = open();
        assert!(!opened.status.success(), "it stepped back to {:?}", opened.lines());
        opened.fails_with("start that release once");
        let consent = shardroot(["salvage"]).dir(&dir).run().consent();
        shardroot(["salvage", &consent]).dir(&dir).run().success();
        assert_eq!(open().success().last()["root"], results[results.len() - 2]["root"]);
        shardroot(["verify"]).dir(&dir).run().success();
    }
}

#[test]
fn an_only_voter_keeps_a_garbled_last_record_with_no_stamps() {
    use shardroot_store::env::Env;
    use shardroot_store::{Error, Options, Store};

    let released = Released::unpack("0.3.0");
    let dir = released.path(0);
    garble_last_record(&dir, 60);
    let open = |alone| Store::open_voter(Env::os(&dir), Options::default(), |_| (), &|_| alone);
    assert!(matches!(open(true), Err(Error::Damaged { .. })), "it stepped back");
    open(false).unwrap();
}

/// The partitions that 0.2.0 split from one store share its id and epoch, and have no lines.
#[test]
fn a_cursor_with_no_line_names_its_partition() {
    let (_turn, released) = (take_turn(), Released::unpack("0.2.0"));
    let nodes = released.serve(&[]);
    nodes.iter().for_each(|node| drop(node.line()));
    let first = at_partition(&["dump", "--cursor"]).run().success().lines().remove(0);
    let own = first["cursor"].as_str().unwrap();
    let nameless = own.strip_suffix(".p0").unwrap().replace(&format!("{LAST}@"), "100@");
    let targets = [format!("--addr={}", ADDRS[0]), format!("--dir={}", released.path(0).display())];
    for target in &targets {
        let watch = |from: &str| shardroot(["watch", "--until=101", target, "--from", from]).run();
        for from in [&nameless, &format!("{nameless}.p0")] {
            assert!(watch(from).success().last()["cursor"].as_str().unwrap().ends_with(".p0"));
        }
        watch(&format!("{nameless}.p1")).fails_with("belongs to partition 1");
    }
}
