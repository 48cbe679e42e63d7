"""A lone node has a rule, and one wrong byte in the log of shard 0. Keys of other shards should
still expire. `missing` removes that log instead, and `control` damages the log of shard 3.
"""

import sys

from rig import TMP, lines, put, run, serve, stop, verdict, within

store = TMP / "s"
node, addr = serve(store, "--shards", 4)
run("retention", "set", "--addr", addr, "--keys", "m/", "--after", "3s")
puts = ({"ops": [put(s, f"k{n}", f"MARK{n}" + "x" * 100) for s in (0, 3)]} for n in range(50))
run("apply", "--addr", addr, stdin=lines(puts))
stop(node)
log = next((store / "logs").glob("00003-*" if "control" in sys.argv else "00000-*"))
if "missing" in sys.argv:
    log.unlink()
else:
    data = bytearray(log.read_bytes())
    data[data.index(b"MARK25")] ^= 1
    log.write_bytes(data)
node, addr = serve(store)
run(
    "apply",
    "--addr",
    addr,
    stdin=lines({"ops": [put(1 + n % 2, f"m/{n}", "v")]} for n in range(30)),
)


def left():
    run("put", "--addr", addr, "--shard", 1, "tick", "x")
    scans = (run("scan", "--addr", addr, "--shard", s, "--prefix", "m/") for s in (1, 2))
    return sum(len(scan[0]["entries"]) for scan in scans)


gone = within(30, lambda: left() == 0, 1)
verdict(gone, f"{left()} of 30 keys are left in sound shards, under a rule of 3 s")
