"""A dump should give a key's age, and a moved key should not expire early, also after a crash.

A conversation is copied ahead of its move, and the destination's node is then killed and started
again. A session key is renewed at the source with the same value, writes stop, and `dump` and
`load` run again. Both stores keep sessions for 30 s. The control stops the node with SIGTERM.
"""

import sys
import time

from rig import TMP, call, free_addrs, kill, need, run, serve, stop, verdict, within

RULE, KEY = 30, "c/9/session/ann"
source, target = free_addrs(2)
serve(TMP / "source", "--shards", 8, listen=source)
node, _ = serve(TMP / "target", "--shards", 8, listen=target)
for addr in source, target:
    run("retention", "set", "--addr", addr, "--keys", "c/*/session/", "--after", f"{RULE}s")


def move() -> int:
    dump = call("dump", "--addr", source, "--shard", 1, "--prefix", "c/9/")
    need(dump.returncode == 0, "the dump failed")
    return run("load", "--addr", target, "--overwrite", stdin=dump.stdout)[0]["seq"]


def holds(addr: str) -> bool:
    return run("get", "--addr", addr, "--shard", 1, KEY)[0]["value"] is not None


run("put", "--addr", source, "--shard", 1, KEY, "active")
first = move()
(stop if "control" in sys.argv else kill)(node)
serve(TMP / "target", listen=target)
time.sleep(RULE - 7)
said = run("dump", "--addr", target, "--ages")[1]["age_s"]
renewed = time.monotonic()
run("put", "--addr", source, "--shard", 1, KEY, "active")
is_put = move() > first
need(holds(target), "the key did not arrive")
is_gone = within(RULE - 10, lambda: not holds(target), 0.25)
age = time.monotonic() - renewed
need(holds(source), "the key went at the source too")
verdict(
    not is_gone and said >= RULE - 10,
    f"a key of {RULE - 7} s was dumped with age_s {said}, and load {'renewed' if is_put else 'skipped'} "
    f"it; {age:.0f} s after its last write, under a rule of {RULE} s, it is "
    f"{'gone' if is_gone else 'still there'} at the destination",
)
