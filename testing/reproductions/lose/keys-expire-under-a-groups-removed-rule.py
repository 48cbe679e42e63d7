"""A group's rule is removed by a commit with `skip_unchanged`. A key that is put afterward must
stay. With `control` the commit has no such flag.
"""

import sys
import time

from pools import Pool

from rig import lines, need, run, verdict, within

at = (*Pool().form().at, "--group", "acme")


def has(key):
    return run("get", *at, key)[0]["value"] is not None


run("retention", "set", *at, "--keys", "m/", "--after", "1s")
run("put", *at, "m/1", "goes")
need(within(30, lambda: not has("m/1")), "the rule did nothing")
removal = {"op": "set_retention", "keys": "m/", "after": None}
run("apply", *at, stdin=lines([{"skip_unchanged": "control" not in sys.argv, "ops": [removal]}]))
need(not run("retention", "list", *at), "the rule is still listed")
run("put", *at, "m/2", "stays")
time.sleep(6)
verdict(has("m/2"), f"with no rule, the key {'stayed' if has('m/2') else 'expired'}")
