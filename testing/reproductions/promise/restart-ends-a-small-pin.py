"""A dump should outlast a restart of its node if what it pins is far below --pin-cap.

The store has 9 MB. Its history has 150 MB of replaced values over the carry limit, none of which
the dump needs. The cap is 100 MiB. With `control` the node is not restarted.
"""

import base64
import os
import subprocess
import sys
import time

from rig import TMP, free_addrs, lines, need, next_line, put, run, serve, spawn, stop, verdict

control = sys.argv[1:] == ["control"]
store, (addr,) = TMP / "store", free_addrs(1)
flags = ("--shards", 64, "--history", "1GiB", "--pin-cap", "100MiB")
node, _ = serve(store, *flags, listen=addr)


def noise(size):
    return base64.b64encode(os.urandom(size * 3 // 4)).decode()


for _ in range(75):
    run("put", "--addr", addr, "--shard", 0, "photo", stdin=noise(2 << 20))
run(
    "apply",
    "--addr",
    addr,
    stdin=lines({"ops": [put(n % 64, f"k{n}", noise(10_000))]} for n in range(640)),
)
run("compact", "--addr", addr)
time.sleep(3)

dump = spawn("dump", "--dir", store, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
need(next_line(dump), "the dump did not start")
run("put", "--addr", addr, "--shard", 1, "later", "v")
time.sleep(4)  # until its checkpoint


def stats():
    return {
        key: value
        for key, value in run("status", "--addr", addr)[0]["nodes"][0].items()
        if key.startswith(("pin", "history"))
    }


before = stats()
if not control:
    stop(node)
    node, _ = serve(store, *flags, listen=addr)
time.sleep(4)
after = stats()
count = len(dump.stdout.read().splitlines())
error = dump.stderr.read().decode()
verdict(
    dump.wait() == 0 and count == 641,
    f"the dump gave {count} of 641 keys: {error[:40]!r}; before {before}, after {after}",
)
