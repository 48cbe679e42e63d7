"""After a crash a shard's log is missing. It held a large value, then a small one. The open must
notice, and append no more to it, so that putting it back mends the shard.

`control`: the small value comes first.
"""

import sys

from rig import TMP, call, kill, lines, need, parse, put, run, serve, stop, verdict

store, kept = TMP / "store", TMP / "kept.log"


def save(addr: str, key: str, value: str) -> None:
    run("apply", "--addr", addr, stdin=lines([{"ops": [put(1, key, value)]}]))


values = [("large", "x" * (2 << 20)), ("small", "y")]
node, addr = serve(store, "--shards", 4)
for key, value in reversed(values) if "control" in sys.argv else values:
    save(addr, key, value)
kill(node)
need(len(logs := list((store / "logs").glob("*.log"))) == 1, "the shard has not one log")
logs[0].rename(kept)

node, addr = serve(store)
noticed = "damaged" in (TMP / "serve.log").read_text()
save(addr, "later", "z")
stop(node)
kept.replace(logs[0])

node, addr = serve(store)
dump = call("dump", "--addr", addr)
keys = {line.get("key") for line in parse(dump.stdout)} - {None}
verdict(len(keys) == 3, f"open noticed: {noticed}; {len(keys)} of 3 saved keys read {dump.stderr}")
