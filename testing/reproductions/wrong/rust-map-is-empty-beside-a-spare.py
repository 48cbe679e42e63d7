"""`Client::map` should list the cluster's partitions, or fail. Here the first of its addresses is a
blank spare, and the others are partition 0's healthy nodes. It builds a small caller with cargo.
With `control` the spare's address is left out.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from rig import TMP, Cluster, need, system, verdict

NAME, CALLER = (
    "asks-for-the-map",
    """
use shardroot_client::{Client, Config};

#[tokio::main(worker_threads = 2)]
async fn main() {
    let addrs = std::env::args().nth(1).unwrap();
    let client = Client::connect(addrs.split(','), Config::default()).await.unwrap();
    println!("{:?}", client.map().await.map(|map| map.partitions.len()));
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


cluster = Cluster(partitions=2, spares=1).form()
answer = caller(
    cluster.addr if sys.argv[1:] == ["control"] else f"{cluster.addrs[6]},{cluster.addr}"
)
verdict(
    answer == "Ok(2)" or answer.startswith("Err"),
    f"the cluster has 2 partitions, and `map` gave {answer}",
)
