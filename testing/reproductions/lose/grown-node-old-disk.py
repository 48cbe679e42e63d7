"""The first node of a grown partition should not serve from an old disk while its two peers are up
and can be asked.

The disk is a snapshot from the middle of the growth, so it names both peers as learners.
"""

import shutil
import signal
import subprocess
import time

from rig import TMP, call, free_addrs, kill, need, parse, run, serve, spawn, system, verdict, within

first, *others = free_addrs(3)
store, snapshot = TMP / "first", TMP / "snapshot"
node, _ = serve(store, "--shards", 8, listen=first)
run("put", "--addr", first, "--shard", 1, "k", "old")


def start_peers(*flags: object) -> list[subprocess.Popen[bytes]]:
    for n in range(2):
        (TMP / f"n{n}").mkdir(exist_ok=True)
    return [
        spawn("serve", "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addr, *flags)
        for n, addr in enumerate(others)
    ]


peers = start_peers("--fsync-delay", "500ms")  # so that the growth takes a while
time.sleep(1)
grow = [
    "cluster",
    "add-replicas",
    "--addr",
    first,
    *(f"z{n}={addr}" for n, addr in enumerate(others)),
]
growing = spawn(*grow)
need(within(30, (store / "replica").exists), "the growth did not begin")
time.sleep(0.5)
node.send_signal(signal.SIGSTOP)
time.sleep(0.1)
system("cp", "-a", store, snapshot)
node.send_signal(signal.SIGCONT)
for child in [growing, *peers]:
    kill(child)
start_peers()
time.sleep(1)
run(*grow)
kill(node)
run("put", "--addr", ",".join(others), "--shard", 1, "k", "new")

# It is a race between the node's own election and its peers' first word, so there are several starts.
for trial in range(1, 9):
    shutil.rmtree(store)
    system("cp", "-a", snapshot, store)
    node = spawn("serve", "--dir", store, "--listen", first)
    time.sleep(3)
    read, receipt = (
        (
            parse(call(verb, "--addr", first, "--timeout", "3s", "--shard", 1, *words).stdout)
            or [{}]
        )[0]
        for verb, *words in (["get", "k"], ["put", f"t{trial}", "v"])
    )
    kill(node)
    is_lost = (
        "root" in receipt
        and run("get", "--addr", ",".join(others), "--shard", 1, f"t{trial}")[0]["value"] is None
    )
    if read.get("value") == "old" or is_lost:
        verdict(
            False,
            f"3 s into start {trial} on the old disk, it read {read.get('value')!r}; it saved a commit that the partition lacks: {is_lost}",
        )
verdict(True, "8 starts on the old disk gave no stale read and lost no commit")
