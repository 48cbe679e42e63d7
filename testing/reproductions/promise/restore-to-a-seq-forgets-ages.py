"""A store that is restored with --seq or --at should keep the ages of its keys, so that they go
"late by about 4% of its age or a few seconds" (retention.md).

A key is 30 s old at the root that is restored, under a rule of 40 s. The machine is never down.
With `control` the root of the backup itself is restored, which is one commit later.
"""

import sys
import time

from rig import TMP, need, run, serve, stop, verdict, within

RULE, AGE, LATE = 40, 30, 12
store, place, restored = TMP / "store", TMP / "place", TMP / "restored"
node, addr = serve(store, "--shards", 8)


def save(key):
    return run("put", "--addr", addr, "--shard", 1, key, "v")[0]["root_seq"]


run("retention", "set", "--addr", addr, "--keys", "m/", "--after", f"{RULE}s")
run("backup", "--dir", store, "--to", place)
save("m/1")
written = time.monotonic()
time.sleep(AGE)
earlier, last = save("a"), save("b")
time.sleep(3)
run("backup", "--dir", store, "--to", place)
stop(node)

run(
    "restore",
    "--from",
    place,
    "--dir",
    restored,
    "--seq",
    last if "control" in sys.argv else earlier,
)
true_age = time.monotonic() - written
ages = [it["age_s"] for it in run("dump", "--dir", restored, "--ages")[1:] if it["key"] == "m/1"]
need(ages, "the key had expired before the backup")
_, addr = serve(restored)


def is_gone():
    return run("get", "--addr", addr, "--shard", 1, "m/1")[0]["value"] is None


need(within(70, is_gone, 0.5), "the key never went")
lived = time.monotonic() - written
verdict(
    lived < RULE + LATE,
    f"a key of {true_age:.0f} s is restored with age {ages[0]} s, and under a rule of {RULE} s it goes at {lived:.0f} s",
)
