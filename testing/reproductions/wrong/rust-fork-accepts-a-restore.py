"""Once its store is restored, every request of a Rust client should fail, until the caller makes a
new one (clients.md).

A `fork` is "a client of the same partition" that the manual recommends for each bulk load. Here the
client saves a value, the store is restored from an earlier backup, and a `fork` and the first
`partition(0)` read the key and commit. Run it in the checkout: it builds a small program. With
`control` both were made and used before the restore.
"""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from rig import TMP, cleanup, free_addrs, kill, need, next_line, run, serve, stop, system, verdict

PROGRAM = """
use shardroot_client::{Client, Commit, Config};

async fn said(client: &Client) -> String {
    let read = client.get(1, "k").await.map(|it| String::from_utf8(it.unwrap().value.to_vec()).unwrap());
    let saved = client.commit(Commit::new().put(1, "other", "")).await.is_ok();
    format!(r#"[{:?},{saved}]"#, read.unwrap_or("error".into()))
}

#[tokio::main]
async fn main() {
    let args: Vec<String> = std::env::args().collect();
    let config = Config { timeout: std::time::Duration::from_secs(3), ..Config::default() };
    let client = Client::connect([&args[1]], config).await.unwrap();
    let both = || [client.fork(), client.partition(0)];
    client.commit(Commit::new().put(1, "k", "new")).await.unwrap();
    let early = (args.len() > 2).then(both);
    for other in early.iter().flatten() {
        other.get(1, "k").await.unwrap();
    }
    println!("{{}}");
    std::io::stdin().read_line(&mut String::new()).unwrap();
    let own = said(&client).await;
    let [fork, zero] = early.unwrap_or_else(both);
    println!(r#"{{"client":{own},"fork":{},"partition(0)":{}}}"#, said(&fork).await, said(&zero).await);
}
"""
(TMP / "app/src").mkdir(parents=True)
shutil.copy("Cargo.lock", TMP / "app")
(TMP / "app/Cargo.toml").write_text(f"""[package]
name = "app"
version = "0.0.0"
edition = "2024"
[workspace]
[dependencies]
shardroot-client = {{ path = "{Path("crates/client").resolve()}" }}
tokio = {{ version = "1", features = ["macros", "rt-multi-thread"] }}
""")
(TMP / "app/src/main.rs").write_text(PROGRAM)
target = Path(os.environ.get("CARGO_TARGET_DIR", TMP / "target"))
system(
    "cargo",
    "build",
    "--quiet",
    "-j6",
    "--manifest-path",
    TMP / "app/Cargo.toml",
    "--target-dir",
    target,
)
shutil.copy(target / "debug/app", TMP / "program")

[addr], store = free_addrs(1), TMP / "store"
node, _ = serve(store, "--shards", 8, listen=addr)
run("put", "--addr", addr, "--shard", 1, "k", "old")
time.sleep(1.2)
run("backup", "--dir", store, "--to", TMP / "place")
app = subprocess.Popen(
    [TMP / "program", addr, *sys.argv[1:]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
)
cleanup.callback(kill, app)
need(next_line(app) == {}, "the program did not start")
stop(node)
run("restore", "--from", TMP / "place", "--dir", TMP / "restored")
serve(TMP / "restored", listen=addr)
app.stdin.write(b"go\n")
ends = next_line(app)
need(
    ends and ends["client"] == ["error", False],
    f"the client itself took the restored store: {ends}",
)
verdict(
    all(it == ["error", False] for it in ends.values()),
    f"the client had saved 'new'; [value read, commit saved] after the restore: {ends}",
)
