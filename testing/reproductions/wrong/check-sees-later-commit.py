"""A Rust client's commits apply in the order that they were made, and one "waits for the answer to
any earlier one of another name that has conditions" (clients.md). So a commit that only checks a
key should never be judged against a later commit of its client.

The client checks that a key is present, which it is not, and then creates the key under an identity
of its own. The answers are lost, and the node restarts. Run it in the checkout: it builds a small
program. With `control` the check also has a put.
"""

import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

from rig import TMP, cleanup, free_addrs, kill, need, next_line, serve, system, verdict

from harness.proxy import Proxy, lose_while

(TMP / "app/src").mkdir(parents=True)
shutil.copy("Cargo.lock", TMP / "app")
(TMP / "app/Cargo.toml").write_text(f'''[package]
name = "app"
version = "0.0.0"
edition = "2024"
[workspace]
[dependencies]
shardroot-client = {{ path = "{Path("crates/client").resolve()}" }}
tokio = {{ version = "1", features = ["macros", "rt-multi-thread"] }}
[profile.dev]
debug = false
''')
(TMP / "app/src/main.rs").write_text("""
use shardroot_client::{Client, Commit, Config, Expect};

#[tokio::main]
async fn main() {
    let args: Vec<String> = std::env::args().collect();
    let client = Client::connect([&args[1]], Config::default()).await.unwrap();
    client.commit(Commit::new().put(1, "first", "")).await.unwrap();
    println!("{{}}");
    std::io::stdin().read_line(&mut String::new()).unwrap();

    let check = Commit::new().when(1, "member", Expect::Present);
    let check = client.commit(if args.len() > 2 { check.put(1, "other", "") } else { check });
    let create = client.commit(Commit::new().put(1, "member", "").id("api-7", 1));
    let said = |outcome: shardroot_client::Outcome| match outcome {
        Ok(receipt) => format!("saved at {}", receipt.seq),
        Err(error) => error.kind().into(),
    };
    println!(r#"{{"check":"{}","create":"{}"}}"#, said(check.await), said(create.await));
}
""")
system(
    "cargo",
    "build",
    "--quiet",
    "-j6",
    "--manifest-path",
    TMP / "app/Cargo.toml",
    "--target-dir",
    TMP / "target",
)

[addr], store = free_addrs(1), TMP / "store"
node, _ = serve(store, "--shards", 8, listen=addr)
losing = threading.Event()
proxy = Proxy(addr, down=lose_while(losing))
app = subprocess.Popen(
    [
        TMP / "target/debug/app",
        proxy.addr,
        *[a for a in sys.argv[1:] if a == "control"],
    ],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
)
cleanup.callback(kill, app)
need(next_line(app) == {}, "the program did not start")
losing.set()
app.stdin.write(b"go\n")
app.stdin.flush()
time.sleep(0.7)
kill(node)
time.sleep(0.1)
losing.clear()
serve(store, listen=addr)
ends = next_line(app)
need(ends and ends["create"].startswith("saved"), f"the key was not created: {ends}")
verdict(
    not ends["check"].startswith("saved"),
    f"the check for a key that only the client's next commit creates ended as {ends}",
)
