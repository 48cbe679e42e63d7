"""A moved key should not expire before its rule's age has passed since it was last written.

A conversation is copied ahead of its move. A session key is then renewed at the source with the
same value, writes stop, and `dump` and `load --overwrite` run again. Both partitions keep sessions
for 30 s. The control leaves out the first copy.
"""

import sys
import time

from rig import TMP, Json, call, need, parse, run, serve, verdict, within

control = sys.argv[1:] == ["control"]
RULE = 30
(_, source), (_, target) = (
    serve(TMP / "source", "--shards", 8),
    serve(TMP / "target", "--shards", 8),
)
for addr in source, target:
    run("retention", "set", "--addr", addr, "--keys", "c/*/session/", "--after", f"{RULE}s")
KEY = "c/9/session/ann"


def move() -> tuple[Json, Json]:
    dump = call("dump", "--addr", source, "--shard", 1, "--prefix", "c/9/")
    need(dump.returncode == 0, "the dump failed")
    return parse(dump.stdout)[1], run("load", "--addr", target, "--overwrite", stdin=dump.stdout)[0]


def holds(addr: str) -> bool:
    return run("get", "--addr", addr, "--shard", 1, KEY)[0]["value"] is not None


run("put", "--addr", source, "--shard", 1, KEY, "active")
if not control:
    move()
time.sleep(RULE - 5)
renewed = time.monotonic()
run("put", "--addr", source, "--shard", 1, KEY, "active")
line, loaded = move()
need(holds(target), "the key did not arrive")
is_gone = within(RULE - 10, lambda: not holds(target), 0.25)
age = time.monotonic() - renewed
need(holds(source), "the key went at the source too")
verdict(
    not is_gone,
    f"the dump gave age_s {line['age_s']} and load exited 0 with unchanged={loaded['unchanged']}; {age:.0f} s after its "
    f"last write, under a rule of {RULE} s, the key is {'gone' if is_gone else 'still there'} at the destination",
)
