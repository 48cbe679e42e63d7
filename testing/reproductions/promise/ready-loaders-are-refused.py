"""A bulk loader that awaits `ready()` before each commit should wait, and never be refused. Here
eight tasks share one client, and each awaits `ready()`, makes a commit of 1 MiB, and queues it. It
builds a small caller with cargo. With `control` one task makes them all.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from rig import TMP, need, serve, system, verdict

NAME, CALLER = (
    "loads-from-tasks",
    """
use shardroot_client::{Client, Commit, Config};

#[tokio::main(worker_threads = 4)]
async fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (client, tasks) = (Client::connect([&args[1]], Config::default()).await.unwrap(), args[2].parse::<u32>().unwrap());
    let load = |shard, client: Client| async move {
        let (mut outcomes, mut errors) = (Vec::new(), Vec::new());
        for n in 0..320 / tasks {
            client.ready().await;
            outcomes.push(client.commit(Commit::new().put(shard, format!("k{n}"), vec![1u8; 1 << 20])));
        }
        for outcome in outcomes {
            errors.extend(outcome.await.err());
        }
        errors
    };
    let mut errors = Vec::new();
    for task in Vec::from_iter((0..tasks).map(|shard| tokio::spawn(load(shard, client.clone())))) {
        errors.extend(task.await.unwrap());
    }
    println!("{} {:?}", errors.len(), errors.first());
}
""",
)

CLIENT = Path("crates/client").resolve()
need(CLIENT.exists(), "run this from the checkout")
(TMP / "caller/src").mkdir(parents=True)
(TMP / "caller/src/main.rs").write_text(CALLER)
(TMP / "caller/Cargo.toml").write_text(
    f'[package]\nname = "{NAME}"\nversion = "0.0.0"\nedition = "2024"\n[workspace]\n[profile.dev]\ndebug = false\n[dependencies]\n'
    f'shardroot-client = {{ path = "{CLIENT}" }}\ntokio = {{ version = "1", features = ["macros", "rt-multi-thread", "time"] }}\n'
)
shutil.copy("Cargo.lock", TMP / "caller")
target = Path(os.environ.get("CARGO_TARGET_DIR", "target/repro")).resolve()
system(
    "cargo",
    "build",
    "--offline",
    "--manifest-path",
    TMP / "caller/Cargo.toml",
    "--target-dir",
    target,
)


def caller(*args: object) -> str:
    done = subprocess.run(
        [target / "debug" / NAME, *map(str, args)], capture_output=True, text=True, timeout=120
    )
    need(done.returncode == 0, f"the caller failed: {done.stderr}")
    return done.stdout.strip()


_, addr = serve(TMP / "store", "--shards", 8)
count, first = caller(addr, 1 if sys.argv[1:] == ["control"] else 8).split(" ", 1)
verdict(count == "0", f"{count} of 320 commits failed: {first}")
