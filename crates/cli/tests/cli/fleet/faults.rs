//! One machine at a time fails, in each way that it can, while commits go on.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use super::rig::{Rig, copy_dir, reports};
use crate::support::{Signal, eventually, shardroot};

#[test]
fn leaders_are_killed_and_paused() {
    let mut rig = Rig::three(&[]);
    let mut traffic = rig.traffic();
    let [leader, ..] = rig.roles();
    rig.kill(leader);
    traffic.flows();
    rig.start(leader);

    let [leader, follower, _] = rig.roles();
    rig.signal(leader, Signal::STOP);
    traffic.flows();
    let observed = eventually("the paused node's observer says stale", || {
        let observed = shardroot(["observe"]).dir(rig.path(leader)).run().success().last();
        (observed["stale"] == true).then_some(observed)
    });
    let live = rig.call_at(follower, &["status"]).run().success().last();
    assert!(observed["seq"].as_u64() < live["seq"].as_u64());
    rig.signal(leader, Signal::CONT);
    rig.check(traffic);
}

#[test]
fn all_three_are_killed_at_once() {
    let mut rig = Rig::three(&[]);
    let mut traffic = rig.traffic();
    (0..3).for_each(|machine| rig.kill(machine));
    rig.start_all(0..3);
    traffic.flows();
    rig.check(traffic);
}

#[test]
fn each_disk_is_emptied_in_turn() {
    empty_each_disk(&[]);
}

#[test]
fn each_disk_is_emptied_in_turn_with_no_history_to_replay() {
    empty_each_disk(&["--history", "0"]);
}

fn empty_each_disk(flags: &[&str]) {
    let mut rig = Rig::three(flags);
    let mut traffic = rig.traffic();
    for machine in rig.roles() {
        rig.destroy(machine);
        traffic.flows();
        rig.start(machine);
        rig.healthy();
    }
    rig.check(traffic);
}

/// The MiB done and the MiB in all, while a node is fetching.
fn fetch_progress(rig: &Rig) -> Option<(u64, u64)> {
    let status = rig.call(&["cluster", "status"]).run().success().stdout;
    let (before, after) = status.split_once(" MiB")?.0.rsplit_once(" of ")?;
    Some((before.rsplit(' ').next()?.parse().ok()?, after.parse().ok()?))
}

/// Fills a few shards of a partition with no history, and destroys a follower. Gives the leader
/// and that follower.
fn fill_and_lose_a_disk(rig: &mut Rig, shards: u32, commits: u32) -> [usize; 2] {
    let [leader, follower, _] = rig.roles();
    let (shards, commits) = (format!("--use-shards={shards}"), format!("--preload={commits}"));
    let bench = ["bench", "--workload=even", &shards, &commits, "--duration=100ms", "--rate=100"];
    rig.call(&bench).run().success();
    rig.destroy(follower);
    eventually("the leader's log no longer starts at the beginning", || {
        let mut names = fs::read_dir(rig.path(leader).join("commits")).unwrap().flatten();
        names.all(|it| !it.file_name().to_str().unwrap().starts_with("0000000001-")).then_some(())
    });
    [leader, follower]
}

#[test]
fn logs_that_are_split_between_connections_arrive_whole() {
    let mut rig = Rig::three(&["--history", "0"]);
    // Logs of about 6 MB, where a connection takes 8 MiB at a time.
    let [leader, follower] = fill_and_lose_a_disk(&mut rig, 8, 100_000);
    rig.start(follower);
    rig.healthy();
    let dump = |machine| shardroot(["dump"]).dir(rig.path(machine)).run();
    let original = dump(leader).success().stdout;
    eventually("the copy is fresh, and the same", || {
        (dump(follower).stdout == original).then_some(())
    });
}

#[test]
fn an_interrupted_fetch_goes_on_where_it_stopped_while_commits_continue() {
    let mut rig = Rig::three(&["--history", "0", "--fetch-rate", "2MiB"]);
    let [leader, follower] = fill_and_lose_a_disk(&mut rig, 64, 40_000);
    rig.start(follower);
    let (_, all) = eventually("some is fetched", || fetch_progress(&rig).filter(|it| it.0 >= 5));
    rig.put(leader, 0, "meanwhile").run().success();
    let purged = rig.call(&["compact", "--purge"]).run().stdout;
    assert!(purged.contains("a peer is fetching this node's store"), "{purged}");
    rig.kill(follower);

    rig.start(follower);
    let (_, rest) = eventually("it fetches again", || fetch_progress(&rig));
    assert!(rest + 3 <= all, "{rest} of {all} MiB were left");
    rig.kill(follower);
    rig.flags.truncate(2);
    rig.start(follower);
    rig.healthy();
    rig.destroy(leader);
    assert_eq!(rig.get(follower, 0), "meanwhile");
    shardroot(["verify"]).dir(rig.path(follower)).run().success();
}

#[test]
fn an_old_disk_does_not_outvote_a_commit_that_it_lost() {
    let mut rig = Rig::three(&[]);
    let [leader, old, behind] = rig.roles();
    rig.put(leader, 0, "first").run().success();
    rig.kill(old);
    copy_dir(&rig.path(old), &rig.path("copy"));
    rig.start(old);
    rig.healthy();

    // Only `leader` and `old` hold the second value, and then `old` forgets it.
    rig.signal(behind, Signal::STOP);
    rig.put(leader, 0, "second").run().success();
    rig.kill(behind);
    rig.kill(leader);
    rig.destroy(old);
    fs::rename(rig.path("copy"), rig.path(old)).unwrap();
    rig.start(old);
    rig.start(behind);
    rig.put(old, 0, "wrong").args(["--timeout", "3s"]).run().fails_with("gave no answer");
    rig.call(&["get", "--shard=1", "k", "--timeout=1s"]).run().fails_with("gave no answer");
    rig.status_when("status names the missing node", |it| reports(it, &rig.addr(leader)));

    rig.start(leader);
    assert_eq!(rig.get(old, 0), "second");
    rig.healthy();
}

#[test]
fn a_replica_heals_a_removed_folder_and_leaves_a_directory_that_is_not_its_own() {
    let mut rig = Rig::three(&[]);
    let [leader, follower, _] = rig.roles();
    rig.put(leader, 0, "first").run().success();
    fs::rename(rig.path(leader).join("commits"), rig.path("commits")).unwrap();
    rig.put(follower, 0, "second").run().success();
    eventually("its log is back", || rig.path(leader).join("commits").exists().then_some(()));
    rig.healthy();

    fs::rename(rig.path(follower), rig.path("aside")).unwrap();
    fs::create_dir(rig.path(follower)).unwrap();
    assert!(!rig.take(follower).wait().success());
    assert_eq!(fs::read_dir(rig.path(follower)).unwrap().count(), 0);
    assert_eq!(rig.get(leader, 0), "second");
}

#[test]
fn no_commit_fails_during_a_rolling_restart() {
    let mut rig = Rig::three(&[]);
    let mut traffic = rig.traffic();
    for machine in rig.roles() {
        rig.call(&["cluster", "drain", "--wait", "60s", &rig.addr(machine)]).run().success();
        assert!(rig.take(machine).stop(Signal::TERM).success());
        traffic.flows();
        let other = rig.addr((machine + 1) % 3);
        rig.status_when("the stop is noticed", |it| it["healthy"] == false);
        rig.call(&["cluster", "drain", &other]).run().fails_with(&rig.addr(machine));
        rig.start(machine);
    }
    rig.check(traffic);
}

#[test]
fn of_operators_who_drain_at_once_one_may_restart() {
    let rig = Rig::three(&[]);
    let drain = |machine| rig.call(&["cluster", "drain", &rig.addr(machine)]);
    let machines = [0, 0, 1, 2];
    let won = machines.map(|machine| drain(machine).spawn()).map(|mut it| it.wait().success());
    assert_eq!(won.iter().filter(|&&won| won).count(), 1, "{won:?}");
    let winner = machines[won.iter().position(|&won| won).unwrap()];
    drain((winner + 1) % 3).run().fails_with("has been drained");
    drain(winner).args(["--cancel"]).run().success();
    drain((winner + 1) % 3).run().success();
}

/// Flips a byte of one of a node's files whose path has `words`.
pub fn damage(rig: &Rig, machine: usize, folder: &str, words: &str) -> PathBuf {
    let files = fs::read_dir(rig.path(machine).join(folder)).unwrap();
    let mut paths = files.map(|file| file.unwrap().path());
    let path = paths.find(|path| path.to_str().unwrap().contains(words)).unwrap();
    let file = fs::File::options().read(true).write(true).open(&path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, 20).unwrap();
    file.write_all_at(&[!byte[0]], 20).unwrap();
    path
}

#[test]
fn the_scrub_finds_damage_and_a_peer_repairs_it() {
    let mut rig = Rig::three(&["--scrub-period", "200ms"]);
    let mut traffic = rig.traffic();
    // A clean stop leaves the shards' own files as the only copy of what they hold.
    let [_, follower, _] = rig.roles();
    rig.take(follower).stop(Signal::TERM);
    damage(&rig, follower, "logs", "00003-");
    let verify = |rig: &Rig| shardroot(["verify"]).dir(rig.path(follower)).run();
    assert!(!verify(&rig).status.success());
    rig.start(follower);
    eventually("the shard is whole", || verify(&rig).status.success().then_some(()));
    traffic.flows();
    rig.check(traffic);
}

#[test]
fn a_store_too_damaged_to_open_is_fetched_again() {
    let mut rig = Rig::three(&[]);
    let mut traffic = rig.traffic();
    let [leader, ..] = rig.roles();
    rig.take(leader).stop(Signal::TERM);
    damage(&rig, leader, "manifests", ".manifest");
    traffic.flows();
    rig.start(leader);
    rig.check(traffic);
}

#[test]
fn a_rollback_that_later_commits_have_overtaken_fails_clients_and_cursors() {
    for is_rolled_back in [false, true] {
        let mut rig = Rig::blank(0, &["--shards=8"]);
        rig.start_alone(0);
        rig.put(0, 0, "first").run().success();
        rig.take(0).stop(Signal::TERM);
        super::rig::copy_dir(&rig.path(0), &rig.path("copy"));
        rig.start_alone(0);
        let put = r#"{"ops":[{"op":"put","shard":1,"key":"k","value":"v"}]}"#;
        let clients = [put, r#"{"get":{"shard":1,"key":"k"}}"#].map(|request| {
            let mut client = rig.call_at(0, &["apply"]).spawn();
            let mut input = client.stdin();
            let mut ask = move || {
                std::io::Write::write_all(&mut input, format!("{request}\n").as_bytes()).unwrap()
            };
            ask();
            client.line();
            crate::support::signal(client.pid(), Signal::STOP);
            (client, ask)
        });
        let targets =
            [format!("--addr={}", rig.addr(0)), format!("--dir={}", rig.path(0).display())];
        let run = |args: &[&str], target| crate::support::shardroot(args).args([target]).run();
        let mut cursors = Vec::new();
        for target in &targets {
            for args in [&["dump", "--cursor"][..], &["watch", "--from=1", "--no-follow"]] {
                let first = || run(args, target).lines().into_iter().find(|it| it["seq"] == 2);
                cursors.push(
                    eventually("the commit shows", first)["cursor"].as_str().unwrap().to_owned(),
                );
            }
        }
        rig.take(0).stop(Signal::KILL);
        if is_rolled_back {
            std::fs::remove_dir_all(rig.path(0)).unwrap();
            std::fs::rename(rig.path("copy"), rig.path(0)).unwrap();
        }
        rig.start_alone(0);
        (0..2).for_each(|_| drop(rig.put(0, 0, "later").run().success()));
        for (client, mut ask) in clients {
            crate::support::signal(client.pid(), Signal::CONT);
            ask();
            let answer = client.line().to_string();
            assert_eq!(answer.contains("rolled back"), is_rolled_back, "{answer}");
        }
        for (cursor, target) in cursors.iter().flat_map(|it| targets.iter().map(move |to| (it, to)))
        {
            let feed = run(&["watch", "--no-follow", "--from", cursor], target);
            if is_rolled_back {
                feed.fails_with("rolled back")
            } else {
                feed.success()
            };
        }
    }
}
