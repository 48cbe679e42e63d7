"""A node that grew from one copy to three and comes back on an empty disk should not serve a new,
empty store.

It is started with the command that it always had, --create included. Its two peers are up all the
time, and dial it.
"""

import shutil
import subprocess
import time

from rig import TMP, call, free_addrs, kill, need, next_line, parse, run, spawn, verdict

first, *others = addrs = free_addrs(3)
store = TMP / "first"


# The folder is missing both times, so the rig adds --create, as the README's command has.
def start():
    return spawn("serve", "--dir", store, "--listen", first, "--shards", 8, stdout=subprocess.PIPE)


node = start()
need(next_line(node), "the first node did not start")
run("put", "--addr", first, "--shard", 1, "k", "saved before")
for n, addr in enumerate(others):
    (TMP / f"n{n}").mkdir()
    spawn("serve", "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addr)
time.sleep(1)
run("cluster", "add-replicas", "--addr", first, *(f"z{n}={addr}" for n, addr in enumerate(others)))
kill(node)
run("put", "--addr", ",".join(others), "--shard", 1, "other", "v")
shutil.rmtree(store)
node = start()
time.sleep(12)  # longer than a round of gossip
everyone = ",".join(addrs)
reads = [
    parse(call("get", "--addr", to, "--timeout", "5s", "--shard", 1, "k").stdout)
    for to in (first, *[everyone] * 5)
]
wrong = sum(bool(read) and read[0].get("value", "") is None for read in reads)
saved = call("put", "--addr", first, "--timeout", "5s", "--shard", 1, "after", "v").returncode == 0
kept = run("get", "--addr", ",".join(others), "--shard", 1, "after")[0]["value"] is not None
verdict(
    not wrong and kept >= saved,
    f"12 s after its start: {wrong} of 6 reads lacked a saved key; a put there was saved: {saved}, and the partition has it: {kept}",
)
