"""`Watch::next` says: "After an error, calling again goes on from the same place". That should hold
for a batch that it cannot parse.

A proxy makes one operation of one batch look like a kind that this client does not know, as a later
release's would. Run it in the checkout: it builds a small program. With `control` the proxy cuts
the connection at that batch.
"""

import os
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

from rig import TMP, cleanup, kill, need, next_line, run, serve, system, verdict

from harness.proxy import Proxy

PROGRAM = """
use shardroot_client::{Client, Config};

#[tokio::main]
async fn main() {
    let client = Client::connect([std::env::args().nth(1).unwrap()], Config::default()).await.unwrap();
    let mut feed = client.watch("0".parse().unwrap(), vec![]);
    let (mut seqs, mut errors) = (Vec::new(), Vec::new());
    while seqs.last() != Some(&5) && errors.len() < 10 {
        match feed.next().await {
            Ok((changes, _)) => seqs.extend(changes.iter().map(|change| change.seq)),
            Err(error) => errors.push(error.to_string()),
        }
    }
    println!(r#"{{"seqs":{seqs:?},"errors":{errors:?}}}"#);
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

_, addr = serve(TMP / "store", "--shards", 8)
changed = threading.Event()
PUT = b"\x08\x01\x12\x02k3\x1a\x01v"  # shard 1, key k3, value v
KNOWN, UNKNOWN = (bytes([field << 3 | 2, len(PUT)]) + PUT for field in (1, 15))


def garble(_, chunks):
    for data in chunks:
        if KNOWN in data and not changed.is_set():
            changed.set()
            if sys.argv[1:] == ["control"]:
                return
            data = data.replace(KNOWN, UNKNOWN)
        yield data


proxy = Proxy(addr, garble, garble)
app = subprocess.Popen([TMP / "program", proxy.addr], stdout=subprocess.PIPE)
cleanup.callback(kill, app)
for number in range(1, 6):
    time.sleep(0.6)
    run("put", "--addr", addr, "--shard", 1, f"k{number}", "v")
ends = next_line(app, 30)
need(ends and changed.is_set(), f"no batch was changed: {ends}")
verdict(
    ends["seqs"] == list(range(1, len(ends["seqs"]) + 1)),
    f"the feed gave {ends['seqs']}, with the errors {ends['errors']}",
)
