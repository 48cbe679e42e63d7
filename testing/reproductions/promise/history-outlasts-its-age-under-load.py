"""With --history 20s, a deleted value must leave the feed about a quarter later at most, while a
commit a second follows it. With `control` none does.
"""

import sys
import time

from rig import TMP, call, need, run, serve, verdict


def is_kept() -> bool:
    return "secret" in call("watch", "--addr", addr, "--from", 0, "--no-follow").stdout


_, addr = serve(TMP / "s", "--shards", 8, "--history", "20s")
run("put", "--addr", addr, "--shard", 1, "k", "secret")
run("delete", "--addr", addr, "--shard", 1, "k")
start = time.monotonic()
need(is_kept(), "the feed never had the value")
while is_kept() and time.monotonic() - start < 200:
    if "control" not in sys.argv:
        run("put", "--addr", addr, "--shard", 2, "k", "v")
    time.sleep(1)
took = time.monotonic() - start
verdict(took < 30, f"with --history 20s the feed gave a deleted value for {took:.0f} s")
