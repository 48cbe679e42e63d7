//! The program, as three copies and their load.

use std::process::{Child, Command};

const FLOOR: &str = env!("CARGO_BIN_EXE_shardroot-floor");

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// A loopback address of this process's own has every port free.
fn addr(port: u16) -> String {
    let [_, a, b, c] = std::process::id().to_be_bytes();
    format!("127.{}.{b}.{c}:{port}", a + 1)
}

/// Three copies from the port `first` up, whose followers take 50 ms to sync.
fn start(first: u16, flags: impl Fn(u16) -> Vec<String>) -> [Running; 3] {
    [0, 1, 2].map(|copy| {
        let listen = addr(first + copy);
        let role = match copy {
            0 => format!("--followers={},{}", addr(first + 1), addr(first + 2)),
            _ => "--fsync-delay=50ms".into(),
        };
        let file = std::env::temp_dir().join(format!("floor-{listen}"));
        let mut command = Command::new(FLOOR);
        command.args(["copy", "--listen", &listen, &role, "--file"]).arg(file).args(flags(copy));
        Running(command.spawn().unwrap())
    })
}

/// The last line of a load of 1,000 commits, none of which was answered before a follower's sync.
fn load(command: &[&str]) -> serde_json::Value {
    let mut load = Command::new(FLOOR);
    let output = load.args(command).args(["--rate=1000", "--duration=1s"]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let last = output.stdout.trim_ascii_end().rsplit(|&byte| byte == b'\n').next().unwrap();
    let report: serde_json::Value = serde_json::from_slice(last).unwrap();
    assert!((700..1300).contains(&report["commits"].as_u64().unwrap()), "{report}");
    assert!(report["commit_waits"][0][0].as_u64().unwrap() >= 50_000, "{report}");
    report
}

#[test]
fn no_commit_is_answered_before_a_follower_has_synced_it() {
    let _copies = start(9400, |_| Vec::new());
    load(&["load", "--addr", &addr(9400), "--warmup=0s"]);
}

#[test]
fn nor_is_one_of_many_clients_and_all_their_reads_are_answered() {
    let callers = [9420, 9421, 9422].map(addr);
    let flags = |copy: u16| {
        vec![format!("--callers={}", callers[copy as usize]), format!("--barriers={}", addr(9430))]
    };
    let _copies = start(9410, flags);
    let report = load(&["clients", "--addr", &callers.join(","), "--clients=20"]);
    assert!((4300..5700).contains(&report["reads"].as_u64().unwrap()), "{report}");
    assert_eq!(report["errors"], 0, "{report}");
}
