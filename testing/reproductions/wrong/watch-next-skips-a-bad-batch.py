"""`Watch::next` says: "After an error, calling again goes on from the same place". That should hold
for a batch that it cannot parse.

A proxy makes one operation of one batch look like a kind that this client does not know, as a later
release's would. Run it in the checkout: it builds a small program. With `control` the proxy cuts
the connection at that batch.
"""

import os
import shutil
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

from rig import TMP, cleanup, kill, need, next_line, run, serve, system, verdict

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
listener, changed = socket.create_server(("127.0.0.1", 0)), threading.Event()
PUT = b"\x08\x01\x12\x02k3\x1a\x01v"  # shard 1, key k3, value v
KNOWN, UNKNOWN = (bytes([field << 3 | 2, len(PUT)]) + PUT for field in (1, 15))


def carry(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(1 << 16):
            if KNOWN in data and not changed.is_set():
                changed.set()
                if sys.argv[1:] == ["control"]:
                    break
                data = data.replace(KNOWN, UNKNOWN)
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def relay() -> None:
    while True:
        caller, far = (
            listener.accept()[0],
            socket.create_connection(("127.0.0.1", int(addr.split(":")[1]))),
        )
        for ends in (caller, far), (far, caller):
            threading.Thread(target=carry, args=ends, daemon=True).start()


threading.Thread(target=relay, daemon=True).start()
app = subprocess.Popen(
    [TMP / "program", f"127.0.0.1:{listener.getsockname()[1]}"], stdout=subprocess.PIPE
)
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
