"""Three copies on disks of 128 MiB hold 60 MiB, which is rewritten with 1,024 puts in flight. None
should be refused as `disk_full`. With `control`, the disks have 512 MiB. With `lone`, there is one
node.
"""

from isolation import isolate

isolate()
import os
import sys
import time
from collections import Counter

from rig import Cluster, call, lines, mount, need, parse, put, serve, verdict

size = 512 if "control" in sys.argv else 128
disks = [mount(f"d{n}", "-t", "tmpfs", "-o", f"size={size}m", "tmpfs") for n in range(3)]
if "lone" in sys.argv:
    addr = serve(disks[0] / "s", "--shards", 8, "--memory", "16MiB")[1]
else:
    addr = Cluster("--memory", "16MiB", dirs=[disk / "s" for disk in disks]).form().addr
text = lines(
    {"ops": [put(shard, f"{key:05}", os.urandom(2000).hex())]}
    for key in range(2600)
    for shard in range(6)
)
began, rounds, errors = time.monotonic(), 0, Counter()
while not errors and time.monotonic() < began + 60:
    results = parse(call("apply", "--addr", addr, "--in-flight", 1024, stdin=text).stdout)
    need(len(results) == 15600, "apply ended early")
    errors.update(r["message"] for r in results if "error" in r)
    rounds += 1
need(all("disk_full" in message for message in errors), f"other errors: {errors}")
verdict(not errors, f"{errors.total()} puts refused in round {rounds}: {dict(errors)}")
