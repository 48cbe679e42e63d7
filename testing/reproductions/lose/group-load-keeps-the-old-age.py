"""A key is copied into a group that has a rule. Its source writes it again, and it is copied again.
It must then last as long as the rule says. With `control` the source gives it another value.
"""

import sys
import time

from pools import Pool

from rig import call, need, run, verdict, within

AGE_S = 12
pool = Pool(partitions=1).form()
source, target = (*pool.at, "--group", "old"), (*pool.at, "--group", "new")
run("retention", "set", *target, "--keys", "session/", "--after", f"{AGE_S}s")


def copy(value):
    run("put", *source, "session/ann", value)
    return run("load", *target, "--overwrite", stdin=call("dump", *source).stdout)[0]


def is_gone():
    return run("get", *target, "session/ann")[0]["value"] is None


copy("open")
time.sleep(AGE_S - 4)
renewed = time.monotonic()
copy("idle" if "control" in sys.argv else "open")
need(within(60, is_gone), "nothing expires")
lasted = time.monotonic() - renewed
verdict(
    lasted >= AGE_S,
    f"it went {lasted:.1f} s after its last write and load, under a rule of {AGE_S} s",
)
