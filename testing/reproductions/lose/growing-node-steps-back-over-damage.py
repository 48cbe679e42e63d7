"""Damage to a shard's log should be an error and never an earlier root, also on a lone node that
has begun to grow.

A node that is the only voter saves a value of 2 MiB, is killed, and one bit of that value flips in
the shard's log. The commit's record is whole. As a replica, the node drops that record for a leader
to send again, but it is the leader itself. The same holds for good after an abandoned growth
(ABANDON=1). With `control` the node has not begun to grow: it keeps its root, and names the damaged
file.
"""

import base64
import os
import subprocess
import sys
import time

from rig import (
    TMP,
    await_listening,
    call,
    fill,
    free_addrs,
    kill,
    lines,
    need,
    next_line,
    parse,
    put,
    run,
    serve,
    spawn,
    verdict,
    within,
)

store, (addr, *others) = TMP / "store", free_addrs(3)
node, _ = serve(store, "--shards", 8, listen=addr)
fill(addr, list(range(300)), 8)
run("put", "--addr", addr, "--shard", 1, "k", "old")

if sys.argv[1:] != ["control"]:
    # The copies are slow, as they are of a large store.
    new = [
        spawn(
            "serve",
            "--cluster",
            TMP.name,
            "--dir",
            TMP / f"new{n}",
            "--listen",
            other,
            "--fetch-rate",
            "16KiB",
        )
        for n, other in enumerate(others)
    ]
    await_listening(*others)
    growth = spawn(
        "cluster",
        "add-replicas",
        "--addr",
        addr,
        *(f"z{n}={other}" for n, other in enumerate(others)),
    )

    def members():
        return [m for s in parse(call("status", "--addr", addr).stdout) for m in s["nodes"]]

    need(within(20, lambda: len(members()) == 3), "the growth did not begin")
    time.sleep(1)
    kill(growth)
    if os.environ.get("ABANDON"):
        run("cluster", "add-replicas", "--addr", addr, "--abandon")
        for child in new:
            kill(child)

value = base64.b64encode(os.urandom(3 << 19)).decode()
saved = run(
    "apply", "--addr", addr, stdin=lines([{"ops": [put(1, "k", value), put(2, "other", "v")]}])
)[0]
kill(node)
[(log, at)] = [
    (file, at)
    for file in (store / "logs").iterdir()
    if (at := file.read_bytes().find(value[:64].encode())) >= 0
]
with log.open("r+b") as file:
    file.seek(at + 1000)
    file.write(bytes([ord(value[1000]) ^ 1]))

with (TMP / "serve.log").open("wb") as errors:
    node = spawn("serve", "--dir", store, "--listen", addr, stdout=subprocess.PIPE, stderr=errors)
# A restarted sole voter waits for this, unless it has refused its store.
within(15, lambda: call("cluster", "confirm", addr, "--addr", addr).returncode == 0)
if not (ready := next_line(node, 15)):
    verdict(True, "the node does not serve")


def get(shard, key):
    return call("get", "--addr", addr, "--timeout", "3s", "--shard", shard, key)


answers = [
    parse(done.stdout)[0]["value"] if done.returncode == 0 else "an error"
    for done in (get(1, "k"), get(2, "other"))
]
verdict(
    ready["seq"] >= saved["seq"] and answers[0] != "old",
    f"seq {saved['seq']} was saved, and the node serves seq {ready['seq']}; the damaged key reads {str(answers[0])[:20]!r}, "
    f"and the commit's other key {answers[1]!r}",
)
