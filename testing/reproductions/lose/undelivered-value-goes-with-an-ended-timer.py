"""A letter that cannot apply is kept, with "one text for its lasting part" (deletion.md).

A letter puts a key with a timer, and then cancels that as the manual says, by a delete and a put. The
receiver's counter is no number, so it is undelivered. With `control` the first put has no timer.
"""

import sys
import time

from pools import Pool

from rig import lines, need, run, verdict, within

at = Pool(partitions=1).form().at
bob = (*at, "--group", "u/bob")
run("put", *bob, "unread", "")
ops = [
    {"op": "put", "key": "pin", "value": "draft"}
    | ({} if "control" in sys.argv else {"expire_after": "3s"}),
    {"op": "delete", "key": "pin"},
    {"op": "put", "key": "pin", "value": "lasting message"},
    {"op": "add", "key": "unread", "by": 1},
]
run(
    "apply",
    *at,
    "--group",
    "u/ann",
    stdin=lines([{"ops": [], "send": [{"group": "u/bob", "ops": ops}]}]),
)


def has_it() -> bool:
    return any("lasting message" in it.get("value", "") for it in run("dump", *bob))


need(within(30, has_it), "the letter did not come")
time.sleep(6)
verdict(is_kept := has_it(), f"6 s later the receiver {'has' if is_kept else 'has no trace of'} it")
