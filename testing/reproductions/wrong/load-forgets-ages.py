"""One `load` of 200,000 chat messages, 1 to 365 days old, into a new store of 4,096 shards. All
must keep their ages, and a rule of 30 days must delete the older ones. `control` uses 64 of the
shards.
"""

import random
import sys

from rig import TMP, lines, need, run, serve, verdict, within

DAY, COUNT = 86400, 200_000
random.seed(1)
shards = 64 if "control" in sys.argv else 4096
keys = [
    {
        "shard": n % shards,
        "key": f"c/{n % 4096}/m/{n:020}",
        "value": "hi",
        "age_s": random.randrange(DAY, 365 * DAY),
    }
    for n in range(COUNT)
]
age = {it["key"]: it["age_s"] for it in keys}
node, addr = serve(TMP / "store")
need(run("load", "--addr", addr, stdin=lines(keys))[0]["loaded"] == COUNT, "the load fell short")
dumped = run("dump", "--addr", addr, "--ages")[1:]
young = sum(it["age_s"] < 0.9 * age[it["key"]] for it in dumped)

run("retention", "set", "--addr", addr, "--keys", "c/*/m/", "--after", "30d")
left = []


def has_settled():
    run("apply", "--addr", addr, stdin=lines([{"ops": []}]))
    left.append(sum(age[it["key"]] > 32 * DAY for it in run("dump", "--addr", addr)[1:]))
    return left[-1] == 0 or (len(left) > 8 and left[-1] == left[-8])


need(within(200, has_settled, 2), f"retention is still at work: {left[-3:]}")
verdict(
    not young and not left[-1],
    f"{young} of {COUNT} keys lost their age, and {left[-1]} outlive the rule",
)
