"""`shardroot_backup_age_seconds` should be the age of the oldest commit that may be in no backup,
also after a restart while the place is out of reach.
"""

import time
import urllib.request

from rig import TMP, free_addrs, run, serve, stop, verdict

store, metrics = TMP / "store", free_addrs(1)[0]
flags = (
    "--shards",
    8,
    "--metrics",
    metrics,
    "--backup-to",
    TMP / "not-mounted",
    "--backup-every",
    "2s",
)


def age() -> float:
    time.sleep(1)
    text = urllib.request.urlopen(f"http://{metrics}/metrics").read().decode()
    return next(
        float(line.split()[-1])
        for line in text.splitlines()
        if line.startswith("shardroot_backup_age_seconds")
    )


node, addr = serve(store, *flags)
run("put", "--addr", addr, "--shard", 1, "k", "v")
time.sleep(12)
before = age()
stop(node)
node, addr = serve(store, *flags)
after = age()
verdict(
    after >= 10,
    f"with no backup ever made, the age is {before:.0f} s before a restart and {after:.0f} s after it",
)
