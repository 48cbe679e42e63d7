"""`watch --since T --shard N` should print that shard's part of what `watch --since T` prints, also
once dates have gone back.

After T comes a commit to shard 1. The node's clock then steps 30 s back, as at a failover, and
three commits go to shard 2. It needs a C compiler. With `control` the clock is left alone.
"""

import sys
import time

from rig import TMP, run, serve, verdict

from harness.clock import Clock

clock = Clock(TMP)
store = TMP / "store"
node, addr = serve(store, "--shards", 8, wrap=clock.wrap)


def save(shard):
    return run("put", "--addr", addr, "--shard", shard, "k", time.time())[0]["seq"]


save(1)
time.sleep(1.1)
moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
for _ in range(10):
    save(1)
clock.shift(0 if "control" in sys.argv else -30)
later = [save(2) for _ in range(3)]
time.sleep(1)


def seqs(*args):
    return [
        it["seq"]
        for it in run("watch", *args, "--since", moment, "--no-follow")
        if it["ops"][0]["shard"] == 2
    ]


got = {
    f"{place[0]} {'--shard 2' if only else 'all'}": seqs(*place, *only)
    for place in (("--dir", store), ("--addr", addr))
    for only in ((), ("--shard", 2))
}
verdict(
    all(it == later for it in got.values()),
    f"shard 2 got {later} after the time; watch exited 0 and printed {got}",
)
