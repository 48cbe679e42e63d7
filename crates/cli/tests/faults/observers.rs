//! Observers in other processes, while the writer is paused, killed, restarted and out of space.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use shardroot_sim::Model;
use shardroot_store::disk::{Disk, Lock, Mode, OsDisk};
use shardroot_store::observer::{Observer, Stale};
use shardroot_store::{Answer, Commit, Head, Op, Read, Seq};

use crate::mounts::{Mount, skip};
use crate::support::{Node, Running, Signal, eventually, shardroot, signal};

/// Every commit is this one, so a `seq` alone says what the store must hold.
fn transfer() -> (Commit, String) {
    let note = "n".repeat(300);
    let mut commit = Commit::new().put(2, "note", note.clone());
    commit.ops.extend([(0, -1), (1, 1)].map(|(shard, by)| Op::Add {
        shard,
        key: "sum".into(),
        by,
    }));
    let add = |shard, by| json!({ "op": "add", "shard": shard, "key": "sum", "by": by });
    let ops =
        json!([{ "op": "put", "shard": 2, "key": "note", "value": note }, add(0, -1), add(1, 1)]);
    (commit, format!("{}\n", json!({ "ops": ops })))
}

fn head_of(line: &Value, seq: &str) -> Option<Head> {
    Some(Head { seq: line[seq].as_u64()?, root: line["root"].as_str()?.parse().unwrap() })
}

/// What an observer said. It was asked no earlier than `asked`.
struct Sighting {
    head: Head,
    is_fresh: bool,
    asked: Instant,
}

/// What the writers' callers were told.
#[derive(Default)]
struct Told {
    /// When each root was heard of, which is after it was returned.
    roots: BTreeMap<Seq, Instant>,
    /// A killed writer may have returned roots after this one, and not lived to print them.
    last_before_kills: Vec<Seq>,
}

impl Told {
    /// Listens to `count` results, and says how many were failures.
    fn hear(&mut self, writer: &Running, count: usize) -> usize {
        (0..count).filter(|_| !self.note(&writer.line())).count()
    }

    fn note(&mut self, line: &Value) -> bool {
        let head = head_of(line, "root_seq");
        head.map(|head| self.roots.entry(head.seq).or_insert_with(Instant::now)).is_some()
    }

    fn judge(&self, sightings: &[Sighting]) {
        let (mut model, (commit, _)) = (Model::new(8), transfer());
        for Sighting { head, is_fresh, asked } in sightings {
            assert!(head.seq >= model.seq(), "it went back from {} to {}", model.seq(), head.seq);
            (model.seq()..head.seq).for_each(|_| _ = model.apply(&commit));
            assert_eq!(*head, model.head());
            let (&heard, _) = self.roots.range(..=head.seq).next_back().unwrap();
            assert!(
                heard == head.seq || self.last_before_kills.contains(&heard),
                "{head:?} was never returned"
            );
            if let Some((_, &next)) = self.roots.range(head.seq + 1..).next().filter(|_| *is_fresh)
            {
                assert!(*asked < next + Duration::from_secs(1), "{head:?} was not fresh");
            }
        }
        assert!(
            sightings.iter().any(|seen| seen.is_fresh)
                && sightings.iter().any(|seen| !seen.is_fresh)
        );
    }
}

/// Reads both sums at one root, again and again.
fn audit_until(stop: &AtomicBool, dir: &Path) -> Vec<Sighting> {
    let observer = Observer::open(dir).unwrap();
    let reads = [0, 1].map(|shard| Read::Get { shard, key: "sum".into() });
    let look = |_| {
        thread::sleep(Duration::from_millis(1));
        let (asked, found) = (Instant::now(), observer.read(&reads).unwrap());
        let head = found.status.head;
        for (answer, sum) in found.value.into_iter().zip([-(head.seq as i64), head.seq as i64]) {
            let Answer::Value(Some(found)) = answer else { panic!("{answer:?}") };
            assert_eq!((&found.value[..], found.version), (sum.to_string().as_bytes(), head.seq));
        }
        Sighting { head, is_fresh: found.status.stale.is_none(), asked }
    };
    (0..).take_while(|_| !stop.load(Ordering::Relaxed)).map(look).collect()
}

fn follow_until(stop: &AtomicBool, dir: &Path) -> Vec<Sighting> {
    // Its lines may have waited in the pipe, so their freshness is not timed.
    let (asked, follower) = (Instant::now(), shardroot(["observe", "--follow"]).dir(dir).spawn());
    let lines = (0..).take_while(|_| !stop.load(Ordering::Relaxed)).map(|_| follower.line());
    lines
        .map(|line| Sighting {
            head: head_of(&line, "seq").unwrap(),
            is_fresh: line["stale"] == false,
            asked,
        })
        .collect()
}

/// Ends the observers' threads, also when the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

fn write_through_faults(dir: &Path, mount: Option<&Mount>, told: &mut Told) {
    for (life, carry_limit) in ["1MiB", "0", "200", "1MiB"].into_iter().enumerate() {
        let flags = ["--in-flight=8", "--memory=1MiB", "--history=0", "--carry-limit", carry_limit];
        let mut writer = shardroot(["apply"]).dir(dir).args(flags).spawn();
        let mut stdin = writer.stdin();
        thread::spawn(move || while stdin.write_all(transfer().1.as_bytes()).is_ok() {});
        told.hear(&writer, 1500);
        if life == 0 {
            signal(writer.pid(), Signal::STOP);
            thread::sleep(Duration::from_millis(1200));
            signal(writer.pid(), Signal::CONT);
        }
        if let Some(mount) = mount.filter(|_| life == 2) {
            // The writer frees its own garbage, and could live on that room for ever.
            let mut filler = mount.fill();
            eventually("the full disk refuses a commit", || {
                std::io::copy(&mut std::io::repeat(1), &mut filler).unwrap_err();
                (0..100).find(|_| told.hear(&writer, 100) > 0)
            });
            drop(filler);
            eventually("commits are saved again", || {
                (0..1000).find(|_| told.hear(&writer, 100) == 0)
            });
        }
        told.hear(&writer, 1500);
        writer.stop(Signal::KILL);
        writer.last_lines().iter().for_each(|line| _ = told.note(line));
        told.last_before_kills.extend(told.roots.keys().next_back());
        thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn observers_show_only_returned_roots_and_their_exact_contents() {
    let (mount, plain) = (Mount::tmpfs("256m"), tempfile::tempdir().unwrap());
    let dir = mount.as_ref().map_or(plain.path().into(), Mount::path).join("store");
    let (mut told, stop) = (Told::default(), AtomicBool::new(false));
    told.note(
        &shardroot(["apply", "--create", "--shards=8"])
            .dir(&dir)
            .input(transfer().1)
            .run()
            .success()
            .last(),
    );
    thread::scope(|scope| {
        let observers = [audit_until, follow_until].map(|observe| {
            let (stop, dir) = (&stop, &dir);
            scope.spawn(move || observe(stop, dir))
        });
        let stopper = Stop(&stop);
        write_through_faults(&dir, mount.as_ref(), &mut told);
        drop(stopper);
        observers.into_iter().for_each(|observer| told.judge(&observer.join().unwrap()));
    });
}

#[test]
fn another_user_on_a_read_only_mount_can_run_every_reading_command() {
    let can_mount =
        Command::new("unshare").args(["--mount", "setpriv", "--reuid=65534", "true"]).output();
    if !can_mount.is_ok_and(|output| output.status.success()) {
        return skip("it needs root, unshare and setpriv");
    }
    let home = tempfile::tempdir().unwrap();
    let (dir, view) = (home.path().join("store"), home.path().join("view"));
    fs::set_permissions(&home, Permissions::from_mode(0o755)).unwrap();
    fs::create_dir(&view).unwrap();
    fs::write(home.path().join("shardroot"), "").unwrap();
    // The mounts are private to the command, and go with it. The second lets that user reach the binary.
    let script = r#"mount --bind -o ro store view && mount --bind "$0" shardroot &&
        exec setpriv --reuid=65534 --regid=65534 --clear-groups ./shardroot "$@" --dir view"#;
    let as_nobody = |args: &[&str]| {
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-c", script, env!("CARGO_BIN_EXE_shardroot")]).args(args);
        command.current_dir(&home).output().unwrap()
    };

    let node = Node::start(&dir, &["--shards=8"]);
    let receipt = node.call(["apply"]).input(transfer().1).run().success().last();
    let reading: [&[&str]; 8] = [
        &["status"],
        &["observe"],
        &["get", "--shard=1", "sum"],
        &["scan", "--shard=1"],
        &["dump"],
        &["verify"],
        &["prove", "--shard=1"],
        &["watch", "--from=0", "--until=1"],
    ];
    for args in reading {
        let output = as_nobody(args);
        assert!(output.status.success(), "{args:?}: {output:?}");
        let line: Value =
            serde_json::from_slice(output.stdout.split(|&byte| byte == b'\n').next().unwrap())
                .unwrap();
        assert_eq!((&line["seq"], &line["stale"]), (&receipt["seq"], &json!(false)), "{args:?}");
    }
    assert!(!as_nobody(&["put", "--shard=1", "k", "v"]).status.success());
}

#[test]
fn a_readers_locks_on_every_file_stall_neither_commits_nor_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let (disk, mut held) = (OsDisk::new(dir.path()), Vec::new());
    let mut lock_all = || {
        for folder in ["", "commits", "manifests", "logs", "tables"].map(Path::new) {
            // Only its owner can open `lock`.
            for name in disk.list(folder).unwrap().into_iter().filter(|name| name != "lock") {
                let Ok(file) = disk.open(&folder.join(name), Mode::Read) else { continue };
                for range in [0..i64::MAX as u64, 0..1] {
                    file.try_lock(Lock::Shared, range).unwrap();
                }
                held.push(file);
            }
        }
    };
    for _ in 0..3 {
        let mut node = Node::start(&dir, &["--shards=8"]);
        lock_all();
        let receipt = node.call(["apply"]).input(transfer().1.repeat(100)).run().success().last();
        let observer = Observer::open(dir.path()).unwrap();
        let is_current = || {
            observer.poll().ok().filter(|status| {
                status.stale.is_none() && Some(status.head) == head_of(&receipt, "root_seq")
            })
        };
        eventually("the observer shows the root", is_current);
        node.process.stop(Signal::KILL);
        lock_all();
        assert_eq!(observer.poll().unwrap().stale, Some(Stale::NoNode));
    }
}

#[test]
fn a_directory_swapped_for_an_older_copy_leaves_an_observer_stale_at_its_root() {
    let home = tempfile::tempdir().unwrap();
    let [dir, older, newer] = ["store", "older", "newer"].map(|name| home.path().join(name));
    let apply = |input: String| {
        shardroot(["apply", "--create", "--shards=8"]).dir(&dir).input(input).run().success().last()
    };
    apply(transfer().1);
    assert!(Command::new("cp").arg("-a").args([&dir, &older]).status().unwrap().success());
    let receipt = apply(transfer().1);
    let follower = shardroot(["observe", "--follow"]).dir(&dir).spawn();
    assert_eq!(follower.line()["stale"], false);
    let next_with = |stale: bool| {
        let lines = (0..1000).map(|_| follower.line());
        lines
            .inspect(|line| assert_eq!(line["root"], receipt["root"]))
            .find(|line| line["stale"] == stale)
            .unwrap()
    };

    fs::rename(&dir, &newer).unwrap();
    fs::rename(&older, &dir).unwrap();
    assert_eq!(next_with(true)["reason"], "replaced");
    apply(
        r#"{"ops":[{"op":"delete","shard":0,"key":"sum"}]}"#.to_owned()
            + "\n"
            + &transfer().1.repeat(5),
    );
    (0..5).for_each(|_| assert_eq!(follower.line()["reason"], "replaced"));
    fs::rename(&dir, &older).unwrap();
    fs::rename(&newer, &dir).unwrap();
    next_with(false);
}
