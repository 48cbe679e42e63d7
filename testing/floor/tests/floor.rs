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

#[test]
fn no_commit_is_answered_before_a_follower_has_synced_it() {
    // A loopback address of its own has every port free.
    let [_, a, b, c] = std::process::id().to_be_bytes();
    let addr = |copy: u16| format!("127.{}.{b}.{c}:{}", a + 1, 9400 + copy);
    let start = |copy: u16, flag: String| {
        let file = std::env::temp_dir().join(format!("floor-{}", addr(copy)));
        let mut command = Command::new(FLOOR);
        command.args(["copy", "--listen", &addr(copy), &flag, "--file"]).arg(file);
        Running(command.spawn().unwrap())
    };
    let _copies = [
        start(0, format!("--followers={},{}", addr(1), addr(2))),
        start(1, "--fsync-delay=50ms".into()),
        start(2, "--fsync-delay=50ms".into()),
    ];
    let load = ["load", "--addr", &addr(0), "--rate=1000", "--warmup=0s", "--duration=1s"];
    let output = Command::new(FLOOR).args(load).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!((700..1300).contains(&report["commits"].as_u64().unwrap()), "{report}");
    assert!(report["commit_waits"][0][0].as_u64().unwrap() >= 50_000, "{report}");
}
