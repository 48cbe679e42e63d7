"""A million range deletes in one shard should leave the node within --memory + 128 MiB."""

import os
import random
import time

from rig import TMP, call, lines, need, peak_mib, run, serve, verdict

memory, count = int(os.environ.get("MEMORY_MIB", 256)), int(os.environ.get("COUNT", 1_000_000))
node, addr = serve(TMP / "store", "--memory", f"{memory}MiB")
run("put", "--addr", addr, "--shard", 1, "a", "b")
run("compact", "--addr", addr)
ops = [
    {"op": "delete_range", "shard": 1, "start": f"c/{n:08}/n/", "end": f"c/{n:08}/n0"}
    for n in random.sample(range(count), count)
]
commits = lines({"ops": ops[at : at + 10]} for at in range(0, count, 10))
saved = 10 * call("apply", "--addr", addr, stdin=commits).stdout.count('"root"')
need(saved, "no range delete was saved")
began = time.monotonic()
need(
    run("get", "--addr", addr, "--shard", 1, "a")[0]["value"] == "b",
    "a key outside every range is gone",
)
print(f"the first get took {time.monotonic() - began:.1f} s")
time.sleep(6)
peak = peak_mib(node)
verdict(
    peak <= memory + 128,
    f"peak {peak} MiB after {saved} range deletes, against a limit of {memory + 128}",
)
