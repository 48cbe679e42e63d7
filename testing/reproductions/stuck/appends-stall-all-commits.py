"""A few `append`s to one conversation should not hold up other clients' commits to other shards.

No fault and no setting. The conversation has 300,000 imported messages under their old ids, such as
c/8/m/1800000000123-ann, and new ones come by `append`. Its shard also has one unrelated key that
ends in a 64-bit id padded to 20 digits, as modelling.md advises. All is compacted. Another client
then puts to another shard, one commit at a time. With `control` the one key is left out.
"""

import sys
import time

from rig import TMP, lines, need, put, run, serve, spawn, verdict

MESSAGES, APPENDS = 300_000, 20
node, addr = serve(TMP / "store")
imported = (
    {"ops": [put(1, f"c/8/m/{1_800_000_000_000 + at + n}-ann", "v") for n in range(1000)]}
    for at in range(0, MESSAGES, 1000)
)
run("apply", "--addr", addr, stdin=lines(imported))
if sys.argv[1:] != ["control"]:
    run("put", "--addr", addr, "--shard", 1, f"device/{0x1234_5678_9ABC:020}", "v")
run("compact", "--addr", addr)

(TMP / "appends").write_text(
    lines([{"ops": [{"op": "append", "shard": 1, "prefix": "c/8/m/", "value": "hi"}]}] * APPENDS)
)
began, longest = time.monotonic(), 0.0
sender = spawn("apply", "--addr", addr, "--timeout", "90s", stdin=(TMP / "appends").open())
while sender.poll() is None:
    sent = time.monotonic()
    run("put", "--addr", addr, "--timeout", "90s", "--shard", 2, "k", "v")
    longest = max(longest, time.monotonic() - sent)
need(sender.returncode == 0, "the appends failed")
verdict(
    longest < 2,
    f"{APPENDS} appends took {time.monotonic() - began:.1f} s, and another client's put to another shard waited {longest:.1f} s",
)
