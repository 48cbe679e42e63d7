"""`load --overwrite` says that it has put a lasting value back, so that value must stay.

A lasting status is dumped. It is deleted, and another is saved with a timer. The group is under a hold, so
the manual's recipe has no `erase`. With `dead` it is the dump that has the timer, of a key that a range delete
had ended, and the group has a later, lasting value. With `control` there is no timer.
"""

import sys
import time

from pools import Pool

from rig import call, lines, need, run, verdict

group = (*Pool(partitions=1).form().at, "--group", "u/eve")
timer = ["--expire-after", "8s"] * ("control" not in sys.argv)
began = time.monotonic()
if "dead" in sys.argv:
    run("put", *group, "status", "at lunch", *timer)
    run("apply", *group, stdin=lines([{"ops": [{"op": "delete_range", "prefix": "st"}]}]))
    dump = call("dump", *group).stdout
    run("put", *group, "status", "on leave", "--if-absent")
else:
    run("put", *group, "status", "on leave")
    run("legal-hold", "set", *group, "--name", "case-1", "--no-wait")
    dump, began = call("dump", *group).stdout, time.monotonic()
    run("delete", *group, "status")
    run("put", *group, "status", "at lunch", *timer)
loaded = run("load", *group, "--overwrite", stdin=dump)[0]
need(run("get", *group, "status")[0]["value"] == "on leave", "it is not there")
need(time.monotonic() - began < 7, "the machine is too slow")
time.sleep(10)
now = run("get", *group, "status")[0]["value"]
verdict(now == "on leave", f"the lasting status is now {now}, after {loaded}")
