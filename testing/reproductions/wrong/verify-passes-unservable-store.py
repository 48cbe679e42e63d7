"""If `verify` finds no damage, a node should be able to open the directory and serve every saved
commit.
"""

import os
from pathlib import Path

from rig import TMP, call, kill, run, serve, verdict


def serves(store: Path) -> str:
    opened = call("apply", "--dir", store, stdin='{"ops":[]}\n')
    done = opened if opened.returncode else call("dump", "--dir", store)
    return done.stderr.split("error: ")[-1].split(";")[0] if done.returncode else ""


def last_commit_damaged() -> tuple[int, str]:
    """After a crash. A value over the carry limit lies only in its shard's log."""
    store = TMP / "crashed"
    node, addr = serve(store, "--shards", 8)
    run("put", "--addr", addr, "--shard", 1, "small", "v")
    run("put", "--addr", addr, "--shard", 2, "large", stdin=os.urandom(1 << 20).hex())
    kill(node)
    with next((store / "logs").glob("00002-*.log")).open("r+b") as log:
        log.seek(1000)
        log.write(b"?")
    return call("verify", "--dir", store).returncode, serves(store)


def next_segment_damaged() -> tuple[int, str]:
    """Beside a live node. The segment after the one in use is shortened."""
    store = TMP / "live"
    node, addr = serve(store, "--shards", 8)
    run("put", "--addr", addr, "--shard", 1, "small", "v")
    os.truncate(sorted((store / "commits").glob("*.commits"))[1], 4096)
    verified = call("verify", "--dir", store).returncode
    kill(node)
    return verified, serves(store)


found = {"last commit": last_commit_damaged(), "next segment": next_segment_damaged()}
verdict(
    all(verified or not error for verified, error in found.values()),
    f"verify's exit status, and then the node's error: {found}",
)
